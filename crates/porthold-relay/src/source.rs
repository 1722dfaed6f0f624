//! Where a subscription's records come from: the log, or a relay whose records are verified.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::stream::{self, BoxStream, StreamExt};
use porthold_core::{
    Error, LogBatch, LogPosition, Lsn, MAX_RECORD_BYTES, Result, count_skipped_lsns,
};
use porthold_protocol::relay::RelayMessage;
use tokio::time::Instant;

use crate::Link;
use crate::link::describe_unexpected;
use crate::shared::{Parent, Shared};
use crate::status::StatusRounds;

/// The limit for the log to name a new epoch, which includes an election.
const LINEAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// A stream of adjacent batches of committed records.
pub(crate) struct Source {
    /// `None` for the log.
    pub parent: Option<Parent>,
    pub batches: BoxStream<'static, Result<LogBatch>>,
}

impl Source {
    pub fn open_log(shared: &Shared, start_lsn: Lsn) -> Self {
        Self { parent: None, batches: shared.log.subscribe(start_lsn) }
    }

    /// Subscribes on a parent. Also returns the end of the records that it has received.
    pub async fn open_relay(
        shared: Arc<Shared>,
        parent_index: usize,
        start_lsn: Lsn,
    ) -> Result<(Self, Lsn)> {
        let mut link = shared.network.connect_relay(&shared.tree.parents[parent_index]).await?;
        let (level, is_fallback) = (shared.tree.level, parent_index > 0);
        link.send_message(&RelayMessage::Subscribe { start_lsn, level, is_fallback }).await?;
        let RelayMessage::Accepted { end_lsn } = link.read_message().await? else {
            return Err(describe_unexpected("an acceptance"));
        };
        let (status_queue, rounds) = StatusRounds::create();
        let parent = Some(Parent {
            index: parent_index,
            status_queue,
            is_history_confirmed: Arc::default(),
        });
        let reader = RelayReader { shared, link, rounds, position: start_lsn };
        let batches = stream::unfold(reader, |mut reader| async move {
            let batch = reader.read_batch().await;
            if let Err(Error::Corrupt(_)) = batch {
                reader.shared.counters.rejected_messages.fetch_add(1, Ordering::Relaxed);
            }
            Some((batch, reader))
        });
        Ok((Self { parent, batches: batches.boxed() }, end_lsn))
    }
}

struct RelayReader {
    shared: Arc<Shared>,
    link: Link,
    rounds: StatusRounds,
    /// The end of the last chunk.
    position: Lsn,
}

impl RelayReader {
    /// Returns the next batch, after checking its continuity, its checksums and its history.
    async fn read_batch(&mut self) -> Result<LogBatch> {
        let start_lsn = self.position;
        let (end, mut bytes) = self.read_chunk(true).await?;
        if self.position < end.lsn {
            let mut joined = BytesMut::from(bytes);
            while self.position < end.lsn {
                joined.extend_from_slice(&self.read_chunk(false).await?.1);
            }
            bytes = joined.freeze();
        }
        let batch = LogBatch { start_lsn, bytes };
        if batch.end_lsn() != end.lsn {
            let (actual, expected) = (batch.end_lsn(), end.lsn);
            return Err(Error::Corrupt(format!("relayed batch ends at {actual}, not {expected}")));
        }
        batch.records().try_for_each(|record| record.map(drop))?;
        self.shared.verify_position(end, Instant::now() + LINEAGE_TIMEOUT).await?;
        Ok(batch)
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
