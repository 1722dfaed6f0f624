//! A subscription on one relay, whose records are verified.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::{self, StreamExt};
use porthold_core::{
    Error, LogBatch, LogPosition, Lsn, MAX_RECORD_BYTES, Result, count_skipped_lsns,
};
use porthold_protocol::relay::RelayMessage;
use porthold_routing::{Progress, ProgressStream, Round};
use tokio::time::{Instant, Interval};

use crate::Link;
use crate::link::{create_pacer, describe_unexpected};
use crate::shared::{Parent, Shared};
use crate::status::{Answer, MAX_ROUND_COUNT};

/// The limit for the log to name a new epoch, which includes an election.
const LINEAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Subscribes on the parent at `index`.
pub(crate) async fn open_relay(
    shared: Arc<Shared>,
    index: usize,
    start_lsn: Lsn,
) -> Result<(Arc<Parent>, ProgressStream<LogBatch>)> {
    let mut link = shared.network.connect_relay(&shared.tree.parents[index]).await?;
    link.send_message(&RelayMessage::Subscribe { start_lsn, is_fallback: index > 0 }).await?;
    let RelayMessage::Path(path) = link.read_message().await? else {
        return Err(describe_unexpected("a path"));
    };
    let parent = Arc::new(Parent { index, ..Parent::default() });
    let reader = RelayReader {
        shared,
        link,
        parent: parent.clone(),
        pacer: create_pacer(),
        rounds: VecDeque::new(),
        start_lsn,
        position: start_lsn,
        chunks: BytesMut::new(),
    };
    reader.record_path(path)?;
    let stream = stream::unfold(Box::new(reader), |mut reader| async move {
        let progress = reader.read_progress().await;
        if let Err(Error::Corrupt(_)) = progress {
            reader.shared.counters.rejected_messages.fetch_add(1, Ordering::Relaxed);
        }
        Some((progress, reader))
    });
    Ok((parent, stream.boxed()))
}

struct RelayReader {
    shared: Arc<Shared>,
    link: Link,
    parent: Arc<Parent>,
    pacer: Interval,
    /// Each unanswered status request and its send time, oldest first.
    rounds: VecDeque<(Round<(), Answer>, Instant)>,
    /// The end of the last whole batch.
    start_lsn: Lsn,
    /// What has arrived since, which ends at `position`.
    chunks: BytesMut,
    position: Lsn,
}

impl RelayReader {
    /// Fails on a cycle, which computes can form if their cluster files differ in order.
    /// If they closed it at the same time, only the first by name leaves, or all would retry in step.
    fn record_path(&self, path: Vec<String>) -> Result<()> {
        let old_path = std::mem::replace(&mut *self.parent.path.lock(), path.clone());
        let name = &self.shared.tree.name;
        let first_in_cycle = path.iter().skip_while(|other| *other != name).min();
        if first_in_cycle.is_some_and(|first| first == name || old_path.is_empty()) {
            return Err(Error::Unavailable(format!("the relays {path:?} form a cycle")));
        } else if path != old_path {
            self.shared.path_changed.notify_waiters();
        }
        Ok(())
    }

    /// Reads one chunk. If that ends a batch, checks its continuity, its checksums and its history.
    async fn read_progress(&mut self) -> Result<Progress<LogBatch>> {
        let (end, mut bytes) = self.read_chunk(self.chunks.is_empty()).await?;
        if self.position < end.lsn || !self.chunks.is_empty() {
            self.chunks.extend_from_slice(&bytes);
            if self.position < end.lsn {
                return Ok((self.position, None));
            }
            bytes = std::mem::take(&mut self.chunks).freeze();
        }
        let batch = LogBatch { start_lsn: std::mem::replace(&mut self.start_lsn, end.lsn), bytes };
        if batch.end_lsn() != end.lsn {
            let (actual, expected) = (batch.end_lsn(), end.lsn);
            return Err(Error::Corrupt(format!("relayed batch ends at {actual}, not {expected}")));
        }
        batch.records().try_for_each(|record| record.map(drop))?;
        self.shared.verify_position(end, Instant::now() + LINEAGE_TIMEOUT).await?;
        Ok((end.lsn, Some(batch)))
    }

    /// Answers the oldest request. `None` means that the parent could not reach the log.
    fn finish_round(&mut self, answer: Option<Answer>) -> Result<()> {
        let (round, sent_at) =
            self.rounds.pop_front().ok_or_else(|| describe_unexpected("no status"))?;
        let (index, now) = (self.parent.index, Instant::now());
        self.shared.status_endpoints.lock().record_latency(index, now - sent_at, now);
        if let Some(answer) = answer {
            round.send_reply(answer);
        }
        Ok(())
    }

    /// Returns the next part of a batch, and exchanges status messages meanwhile.
    async fn read_chunk(&mut self, is_first: bool) -> Result<(LogPosition, Bytes)> {
        let (start_lsn, end, chunk) = loop {
            let wait_for_round = async {
                self.parent.statuses.wait_for_caller().await;
                self.pacer.tick().await;
                self.parent.statuses.take_round()
            };
            tokio::select! {
                biased;
                Some(round) = wait_for_round, if self.rounds.len() < MAX_ROUND_COUNT => {
                    self.rounds.push_back((round, Instant::now()));
                    self.link.send_message(&RelayMessage::StatusRequest).await?;
                }
                message = self.link.read_message() => match message? {
                    RelayMessage::Records { start_lsn, end, chunk } => break (start_lsn, end, chunk),
                    RelayMessage::Status(answer) => self.finish_round(answer)?,
                    RelayMessage::Path(path) => self.record_path(path)?,
                    _ => return Err(describe_unexpected("records, a status or a path")),
                },
            }
        };
        let gap_length = if is_first { count_skipped_lsns(&chunk) } else { 0 };
        let remaining_bytes = end.lsn.0.saturating_sub(start_lsn.0).saturating_sub(gap_length);
        if start_lsn != self.position || remaining_bytes > 2 * MAX_RECORD_BYTES as u64 {
            return Err(Error::Corrupt(format!(
                "relayed records cover ({start_lsn}, {}], expected a batch from {}",
                end.lsn, self.position
            )));
        }
        self.position.0 += gap_length + chunk.len() as u64;
        self.shared.counters.received_bytes.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        Ok((end, chunk))
    }
}
