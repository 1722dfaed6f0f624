//! Serves one child: records from the relay's buffer, and the log's status.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use porthold_core::{Error, LogBatch, LogPosition, Lsn, Result};
use porthold_protocol::relay::{MAX_CHUNK_BYTES, RelayMessage};
use tokio::time::{Instant, timeout};

use crate::Link;
use crate::link::describe_unexpected;
use crate::pacer::Pacer;
use crate::shared::Shared;
use crate::status::MAX_ROUND_COUNT;
use crate::topology::FAN_OUT;

/// The limit for a child to send its request or accept a message, and for the log to answer.
const CHILD_TIMEOUT: Duration = Duration::from_secs(5);
/// Answers are in order, so this bounds how long a request that the log lost delays later ones.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

/// Counts one child until it is dropped.
struct ChildSlot<'a>(&'a AtomicU64);

impl<'a> ChildSlot<'a> {
    /// Fallback children never take the slots of the relay's own.
    fn acquire(shared: &'a Shared, is_fallback: bool) -> Result<Self> {
        let reserved_count = if is_fallback { FAN_OUT.min(shared.max_child_count / 3) } else { 0 };
        let limit = (shared.max_child_count - reserved_count) as u64;
        let children = &shared.counters.children;
        let slot = Self(children);
        if children.fetch_add(1, Ordering::Relaxed) >= limit {
            return Err(Error::Unavailable(format!(
                "the relay is at its limit of {limit} children"
            )));
        }
        Ok(slot)
    }
}

impl Drop for ChildSlot<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(crate) async fn serve_child(shared: &Shared, mut link: Link) {
    let result = tokio::select! {
        biased;
        error = shared.divergence.wait_for_error() => Err(error.clone()),
        result = serve_request(shared, &mut link) => result,
    };
    if let Err(error) = result {
        tracing::debug!(%error, "closing a child's connection");
        let _ = run_with_timeout(link.send_message(&RelayMessage::Refused(error))).await;
    }
}

async fn run_with_timeout<T>(operation: impl Future<Output = Result<T>>) -> Result<T> {
    let describe = |_| Error::Unavailable(format!("the child stalled for {CHILD_TIMEOUT:?}"));
    timeout(CHILD_TIMEOUT, operation).await.map_err(describe)?
}

async fn serve_request(shared: &Shared, link: &mut Link) -> Result<()> {
    let RelayMessage::Subscribe { start_lsn, is_fallback, name } =
        run_with_timeout(link.read_message()).await?
    else {
        return Err(describe_unexpected("a request"));
    };
    // Two computes whose cluster files differ in order could otherwise form a cycle. A longer one
    // needs three different orders, and its members leave it as they would a stalled relay.
    if shared.tree.parents.contains(&name) {
        return Err(Error::Invalid(format!("{name:?} precedes this compute in its cluster file")));
    }
    shared.is_relay.store(true, Ordering::Relaxed);
    let _slot = ChildSlot::acquire(shared, is_fallback)?;
    // Invariant 12. After a restore, this relay may hold records that the log has lost, of an epoch
    // that is the newest in the child's lineage too. The log then refuses this request.
    shared.read_direct_status(Instant::now() + CHILD_TIMEOUT).await?;
    shared.buffer.get_end_lsn(start_lsn)?;
    run_with_timeout(link.send_message(&RelayMessage::Accepted)).await?;
    stream_records(shared, link, start_lsn).await
}

async fn stream_records(shared: &Shared, link: &mut Link, mut position: Lsn) -> Result<()> {
    let (mut pacer, mut answers) = (Pacer::new(), FuturesOrdered::new());
    // The rest of a batch. Statuses are answered between its chunks.
    let mut unsent = LogBatch { start_lsn: position, bytes: Bytes::new() };
    loop {
        let wait_for_records = async {
            let outcome = shared.buffer.wait_for_records(position).await;
            pacer.wait_until_ready().await;
            outcome
        };
        tokio::select! {
            biased;
            message = link.read_message() => match message? {
                RelayMessage::StatusRequest if answers.len() < MAX_ROUND_COUNT => {
                    answers.push_back(shared.answer_status(Instant::now() + STATUS_TIMEOUT));
                }
                _ => return Err(describe_unexpected("a status request")),
            },
            Some(answer) = answers.next() => {
                run_with_timeout(link.send_message(&RelayMessage::Status(answer))).await?;
            }
            () = async {}, if !unsent.bytes.is_empty() => {
                send_chunk(shared, link, &mut unsent, position).await?;
            }
            outcome = wait_for_records => {
                outcome?;
                unsent = shared.buffer.read_batch(position)?;
                // A backlog is sent without pauses.
                if unsent.bytes.len() < MAX_CHUNK_BYTES / 4 {
                    pacer.record_message();
                }
                position = unsent.end_lsn();
            }
        }
    }
}

/// Sends and removes the first chunk of `unsent`, which is the rest of a batch that ends at `lsn`.
async fn send_chunk(
    shared: &Shared,
    link: &mut Link,
    unsent: &mut LogBatch,
    lsn: Lsn,
) -> Result<()> {
    let end = LogPosition { epoch_id: shared.log.get_lineage().find_epoch_id(lsn)?, lsn };
    let chunk = unsent.bytes.split_to(unsent.bytes.len().min(MAX_CHUNK_BYTES));
    let (start_lsn, chunk_bytes) = (unsent.start_lsn, chunk.len() as u64);
    run_with_timeout(link.send_message(&RelayMessage::Records { start_lsn, end, chunk })).await?;
    unsent.start_lsn.0 += chunk_bytes;
    shared.counters.sent_bytes.fetch_add(chunk_bytes, Ordering::Relaxed);
    shared.counters.sent_messages.fetch_add(1, Ordering::Relaxed);
    Ok(())
}
