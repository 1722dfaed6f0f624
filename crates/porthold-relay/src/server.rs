//! Serves one child: records from the relay's buffer, and the log's status.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use porthold_core::{DEMAND_DURATION, Error, LogBatch, LogPosition, Lsn, Result};
use porthold_protocol::relay::{MAX_CHUNK_BYTES, RelayMessage};
use porthold_routing::run_with_timeout;
use tokio::time::{Instant, sleep_until};

use crate::Link;
use crate::link::{create_pacer, describe_unexpected};
use crate::shared::Counter;
use crate::shared::Shared;
use crate::status::MAX_ROUND_COUNT;
use crate::topology::FAN_OUT;

/// The limit for a child to send its request or accept a message, and for the log to answer.
const CHILD_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit for a child to accept a chunk of a large batch, which its next source would repeat.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);
/// Answers are in order, so this bounds how long a request that the log lost delays later ones.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// The least time between two messages of records while the relay waits for a CPU, unless a read waits
/// for them. Each costs both ends a wake-up. See `journal/design/restart-cpu.md`.
const CONTENDED_INTERVAL: Duration = Duration::from_millis(8);

pub(crate) async fn serve_child(shared: &Shared, mut link: Link) {
    let result = tokio::select! {
        biased;
        error = shared.divergence.wait_for_error() => Err(error.clone()),
        result = serve_request(shared, &mut link) => result,
    };
    if let Err(error) = result {
        tracing::debug!(%error, "closing a child's connection");
        let _ = send_to_child(&mut link, RelayMessage::Refused(error)).await;
    }
}

async fn send_to_child(link: &mut Link, message: RelayMessage) -> Result<()> {
    run_with_timeout(CHILD_TIMEOUT, link.send_message(&message)).await
}

async fn serve_request(shared: &Shared, link: &mut Link) -> Result<()> {
    let request = run_with_timeout(CHILD_TIMEOUT, link.read_message()).await?;
    let RelayMessage::Subscribe { start_lsn, is_fallback } = request else {
        return Err(describe_unexpected("a request"));
    };
    // Fallback children never take the slots of the relay's own.
    let reserved_count = if is_fallback { FAN_OUT.min(shared.max_child_count / 3) } else { 0 };
    let slot = shared.child_slots.try_acquire();
    if slot.is_err() || shared.child_slots.available_permits() < reserved_count {
        let limit = shared.max_child_count - reserved_count;
        return Err(Error::Unavailable(format!("the relay is at its limit of {limit} children")));
    }
    // Invariant 12. After a restore, this relay may hold records that the log has lost, of an epoch
    // that is the newest in the child's lineage too. The log then refuses this request.
    shared.read_direct_status(Instant::now() + CHILD_TIMEOUT).await?;
    shared.buffer.get_end_lsn(start_lsn)?;
    stream_records(shared, link, start_lsn).await
}

async fn stream_records(shared: &Shared, link: &mut Link, mut position: Lsn) -> Result<()> {
    let describe_path = || {
        let path = shared.parent.lock().as_ref().map(|parent| parent.path.lock().clone());
        RelayMessage::Path(path.into_iter().flatten().chain([shared.tree.name.clone()]).collect())
    };
    let mut path_changed = pin!(shared.path_changed.notified());
    send_to_child(link, describe_path()).await?;
    let (mut pacer, mut answers, mut has_backlog) = (create_pacer(), FuturesOrdered::new(), true);
    // The rest of the batch that ends at `position`. Statuses are answered between its chunks.
    let mut unsent = LogBatch { start_lsn: position, bytes: Bytes::new() };
    let (mut demand_expiry, mut batch_read_at) = (Instant::now(), Instant::now());
    loop {
        let is_paced = !has_backlog && Instant::now() >= demand_expiry;
        let wait_for_records = async {
            // It precedes the wait for records, each of which would wake this thread.
            if is_paced && shared.network.is_cpu_contended() {
                sleep_until(batch_read_at + CONTENDED_INTERVAL).await;
            }
            let outcome = shared.buffer.wait_for_records(position).await;
            if is_paced {
                pacer.tick().await;
            }
            outcome
        };
        tokio::select! {
            biased;
            message = link.read_message() => match message? {
                RelayMessage::StatusRequest { held_lsn } if answers.len() < MAX_ROUND_COUNT => {
                    if let Some(lsn) = held_lsn {
                        shared.hold_snapshot(lsn);
                    }
                    answers.push_back(shared.answer_status(Instant::now() + STATUS_TIMEOUT));
                }
                RelayMessage::Demand => {
                    demand_expiry = Instant::now() + DEMAND_DURATION;
                    shared.signal_demand();
                }
                _ => return Err(describe_unexpected("a status request or a signal of demand")),
            },
            Some(answer) = answers.next() => {
                send_to_child(link, RelayMessage::Status(answer)).await?;
            }
            () = &mut path_changed => {
                path_changed.set(shared.path_changed.notified());
                send_to_child(link, describe_path()).await?;
            }
            () = async {}, if !unsent.bytes.is_empty() => {
                let epoch_id = shared.log.get_lineage().find_epoch_id(position)?;
                let (start_lsn, end) = (unsent.start_lsn, LogPosition { epoch_id, lsn: position });
                let chunk = unsent.bytes.split_to(unsent.bytes.len().min(MAX_CHUNK_BYTES));
                unsent.start_lsn.0 += chunk.len() as u64;
                shared.counters.add(Counter::SentBytes, chunk.len() as u64);
                shared.counters.increment(Counter::SentMessages);
                let message = RelayMessage::Records { start_lsn, end, chunk };
                let limit = if has_backlog { CHUNK_TIMEOUT } else { CHILD_TIMEOUT };
                run_with_timeout(limit, link.send_message(&message)).await?;
            }
            outcome = wait_for_records => {
                outcome?;
                unsent = shared.buffer.read_batch(position)?;
                batch_read_at = Instant::now();
                // A longer interval gives longer batches, which show no backlog.
                let backlog_divisor = if shared.network.is_cpu_contended() { 2 } else { 4 };
                has_backlog = unsent.bytes.len() >= MAX_CHUNK_BYTES / backlog_divisor;
                position = unsent.end_lsn();
            }
        }
    }
}
