//! A subscription on one relay, whose records are verified.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::{self, StreamExt};
use porthold_core::{
    Error, LogBatch, LogPosition, Lsn, MAX_RECORD_BYTES, Result, count_skipped_lsns,
};
use porthold_protocol::relay::RelayMessage;
use porthold_routing::{Progress, ProgressStream};
use tokio::time::Instant;

use crate::Link;
use crate::link::describe_unexpected;
use crate::shared::{Parent, Shared};
use crate::status::StatusRounds;

/// The limit for the log to name a new epoch, which includes an election.
const LINEAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Subscribes on the parent at `index`.
pub(crate) async fn open_relay(
    shared: Arc<Shared>,
    index: usize,
    start_lsn: Lsn,
) -> Result<(Parent, ProgressStream<LogBatch>)> {
    let mut link = shared.network.connect_relay(&shared.tree.parents[index]).await?;
    let (name, is_fallback) = (shared.tree.name.clone(), index > 0);
    link.send_message(&RelayMessage::Subscribe { start_lsn, is_fallback, name }).await?;
    if link.read_message().await? != RelayMessage::Accepted {
        return Err(describe_unexpected("an acceptance"));
    }
    let (status_queue, rounds) = StatusRounds::create();
    let reader = RelayReader {
        shared,
        link,
        rounds,
        start_lsn,
        position: start_lsn,
        chunks: BytesMut::new(),
    };
    let stream = stream::unfold(Box::new(reader), |mut reader| async move {
        let progress = reader.read_progress().await;
        if let Err(Error::Corrupt(_)) = progress {
            reader.shared.counters.rejected_messages.fetch_add(1, Ordering::Relaxed);
        }
        Some((progress, reader))
    });
    Ok((Parent { index, status_queue, is_history_confirmed: Arc::default() }, stream.boxed()))
}

struct RelayReader {
    shared: Arc<Shared>,
    link: Link,
    rounds: StatusRounds,
    /// The end of the last whole batch.
    start_lsn: Lsn,
    /// What has arrived since, which ends at `position`.
    chunks: BytesMut,
    position: Lsn,
}

impl RelayReader {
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

    /// Returns the next part of a batch, and exchanges status messages meanwhile.
    async fn read_chunk(&mut self, is_first: bool) -> Result<(LogPosition, Bytes)> {
        let (start_lsn, end, chunk) = loop {
            tokio::select! {
                biased;
                () = self.rounds.start_round() => {
                    self.link.send_message(&RelayMessage::StatusRequest).await?;
                }
                message = self.link.read_message() => match message? {
                    RelayMessage::Records { start_lsn, end, chunk } => break (start_lsn, end, chunk),
                    RelayMessage::Status(answer) => self.rounds.finish_round(answer)?,
                    _ => return Err(describe_unexpected("records or a status")),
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
