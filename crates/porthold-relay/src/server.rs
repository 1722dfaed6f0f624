//! Serves one child from the relay's buffer.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Error, LogPosition, Lsn, Result};
use porthold_protocol::relay::{MAX_CHUNK_BYTES, RelayMessage};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Link;
use crate::buffer::RecordBuffer;
use crate::link::describe_unexpected;
use crate::shared::Shared;
use crate::topology::FAN_OUT;

/// The limit for a child to send its request or accept a message, and for the log to answer.
const CHILD_TIMEOUT: Duration = Duration::from_secs(5);
/// The least average time between two messages to a child. The first two after a pause do not wait.
const SEND_INTERVAL: Duration = Duration::from_millis(1);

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
    if let Err(error) = serve_request(shared, &mut link).await {
        tracing::debug!(%error, "closing a child's connection");
        let _ = run_with_timeout(link.send_message(&RelayMessage::Refused(error))).await;
    }
}

async fn run_with_timeout<T>(operation: impl Future<Output = Result<T>>) -> Result<T> {
    let describe = |_| Error::Unavailable(format!("the child stalled for {CHILD_TIMEOUT:?}"));
    timeout(CHILD_TIMEOUT, operation).await.map_err(describe)?
}

fn describe_unsubscribed() -> Error {
    Error::Unavailable("the relay does not follow the log".into())
}

async fn serve_request(shared: &Shared, link: &mut Link) -> Result<()> {
    let RelayMessage::Subscribe { start_lsn, level, is_fallback } =
        run_with_timeout(link.read_message()).await?
    else {
        return Err(describe_unexpected("a request"));
    };
    // Computes whose cluster files differ could otherwise form a cycle.
    if level <= shared.tree.level {
        return Err(Error::Invalid(format!("this compute does not relay to level={level}")));
    }
    shared.is_relay.store(true, Ordering::Relaxed);
    let _slot = ChildSlot::acquire(shared, is_fallback)?;
    // Invariant 12. After a restore, this relay may hold records that the log has lost, of an epoch
    // that is the newest in the child's lineage too. The log then refuses this request.
    shared.log.read_status(Instant::now() + CHILD_TIMEOUT).await?;
    let buffer = shared.buffer.lock().clone().filter(|buffer| buffer.has_changed().is_ok());
    let buffer = buffer.ok_or_else(describe_unsubscribed)?;
    buffer.borrow().check_start(start_lsn)?;
    let accepted = RelayMessage::Accepted { end_lsn: buffer.borrow().end_lsn };
    run_with_timeout(link.send_message(&accepted)).await?;
    stream_records(shared, link, buffer, start_lsn).await
}

async fn stream_records(
    shared: &Shared,
    link: &mut Link,
    mut buffer: watch::Receiver<RecordBuffer>,
    mut position: Lsn,
) -> Result<()> {
    let mut send_at = Instant::now();
    loop {
        tokio::select! {
            biased;
            is_open = async { buffer.wait_for(|it| it.end_lsn > position).await.is_ok() } => {
                is_open.then_some(()).ok_or_else(describe_unsubscribed)?;
            }
            message = link.read_message() => return message.and(Err(describe_unexpected("none"))),
        }
        let now = Instant::now();
        if send_at > now + SEND_INTERVAL {
            sleep_until(send_at - SEND_INTERVAL).await;
        }
        let parts = buffer.borrow().read_records(position)?;
        let mut bytes: Bytes =
            if let [part] = &*parts { part.clone() } else { parts.concat().into() };
        // A backlog is sent without pauses.
        if bytes.len() < MAX_CHUNK_BYTES / 4 {
            send_at = send_at.max(now) + SEND_INTERVAL;
        }
        let lsn = Lsn(position.0 + bytes.len() as u64);
        let end = LogPosition { epoch_id: shared.log.get_lineage().find_epoch_id(lsn)?, lsn };
        while !bytes.is_empty() {
            let chunk = bytes.split_to(bytes.len().min(MAX_CHUNK_BYTES));
            let chunk_bytes = chunk.len() as u64;
            let message = RelayMessage::Records { start_lsn: position, end, chunk };
            run_with_timeout(link.send_message(&message)).await?;
            position.0 += chunk_bytes;
            shared.counters.sent_bytes.fetch_add(chunk_bytes, Ordering::Relaxed);
            shared.counters.sent_messages.fetch_add(1, Ordering::Relaxed);
        }
    }
}
