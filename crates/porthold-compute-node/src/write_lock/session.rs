//! The primary's side of one writer's connection.

use std::future::poll_fn;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use porthold_compute::{
    Compute, LockEvent, LockSession, MAX_GRANT_RECORD_BYTES, RecordCursor, SequencedRecord,
};
use porthold_core::{
    AfterCommit, Error, LockedCommitId, Lsn, MAX_COMMIT_TICKET_COUNT, MAX_RECORD_BYTES, Result,
    compute_deadline, describe_discarded_changes, describe_lost_hold,
};
use porthold_net::run_blocking;
use porthold_protocol::write_lock::{
    HEARTBEAT_INTERVAL, LockReply, LockRequest, MAX_REPLY_BYTES, SILENCE_TIMEOUT,
};
use tokio::time::{MissedTickBehavior, interval, timeout_at};

use super::contention::Contention;
use super::holds::{HoldGuard, Holds};
use super::link::Link;

const _: () = assert!(MAX_GRANT_RECORD_BYTES + 1024 <= MAX_REPLY_BYTES);
/// Counting ticks instead of time keeps a pause of this node from looking like a writer's silence.
const MAX_SILENT_TICKS: u128 = SILENCE_TIMEOUT.as_millis() / HEARTBEAT_INTERVAL.as_millis();
/// A writer's commits, and the requests that it has stopped waiting for.
const MAX_WATCH_COUNT: usize = 2 * MAX_COMMIT_TICKET_COUNT;

struct Session<'a> {
    link: &'a mut Link,
    contention: &'a Contention,
    holds: &'a Holds,
    /// Present from a grant until the hold has ended and its commits are answered.
    hold_guard: Option<HoldGuard<'a>>,
    lock: LockSession,
    is_forwarded: bool,
    cursor: RecordCursor,
    /// The tag of the last `Acquire`.
    acquire_tag: u64,
    /// The chunks of the next commit.
    writes: Vec<u8>,
    /// Each ends with its request's tag, and its LSN if that has become durable.
    watches: FuturesUnordered<BoxFuture<'static, (u64, Option<Lsn>)>>,
}

/// Serves a writer until it leaves or falls silent, or the epoch ends. Its hold ends with that.
pub(super) async fn serve_writer(
    compute: &Compute,
    contention: &Contention,
    holds: &Holds,
    mut link: Link,
    is_forwarded: bool,
) {
    let serve = async {
        let mut lock = compute.open_lock_session()?;
        lock.set_batching(true);
        let mut session = Session {
            link: &mut link,
            contention,
            holds,
            hold_guard: None,
            lock,
            is_forwarded,
            cursor: RecordCursor::default(),
            acquire_tag: 0,
            writes: Vec::new(),
            watches: FuturesUnordered::new(),
        };
        session.serve_requests().await
    };
    if let Err(error) = serve.await {
        tracing::debug!(%error, "a writer's connection ended");
        link.close_with_error(error);
    }
}

impl Session<'_> {
    async fn serve_requests(&mut self) -> Result<()> {
        let mut ticks = interval(HEARTBEAT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut silent_tick_count = 0;
        loop {
            let is_waiting = self.lock.is_waiting();
            let is_holding = self.lock.get_next_commit_id().is_some();
            self.hold_guard.take_if(|_| !is_holding && self.watches.is_empty());
            tokio::select! {
                biased;
                event = poll_fn(|context| self.lock.poll_event(context)), if is_waiting => {
                    match event {
                        LockEvent::Near => self.send_records().await?,
                        LockEvent::Offer => self.try_grant()?,
                    }
                }
                body = self.link.receiver.recv() => {
                    let Some(body) = body else { return Ok(()) };
                    silent_tick_count = 0;
                    self.handle_request(LockRequest::decode(&body)?).await?;
                }
                Some((tag, lsn)) = self.watches.next() => {
                    // Only the next primary knows the outcome.
                    let lsn = lsn.ok_or(Error::ReadOnly { primary: None })?;
                    self.send_reply(&LockReply::Outcome { tag, result: Ok(lsn) })?;
                }
                _ = ticks.tick(), if is_waiting || is_holding => {
                    silent_tick_count += 1;
                    if silent_tick_count > MAX_SILENT_TICKS {
                        tracing::warn!(is_holding, "a writer has lost the write lock by silence");
                        let text = format!("the writer was silent for {SILENCE_TIMEOUT:?}");
                        return Err(Error::Unavailable(text));
                    }
                    if is_waiting {
                        self.try_grant()?;
                    }
                }
            }
            if let Some(flush) = self.lock.take_flush() {
                self.contention.run_wakeup(flush);
            }
        }
    }

    async fn handle_request(&mut self, request: LockRequest<'_>) -> Result<()> {
        match request {
            LockRequest::Acquire { tag, visible_lsn, needs_reply } => {
                self.acquire_tag = tag;
                self.cursor.replica_lsn = self.is_forwarded.then_some(visible_lsn);
                self.try_grant()?;
                if needs_reply && self.lock.is_waiting() {
                    self.send_reply(&LockReply::Queued { tag })?;
                }
            }
            LockRequest::Release | LockRequest::Yield => {
                self.writes = Vec::new();
                self.lock.release();
            }
            LockRequest::Heartbeat => {}
            LockRequest::Chunk(chunk) => self.add_chunk(chunk)?,
            LockRequest::Commit { tag, id, after, timeout, writes } => {
                let result = self.sequence_commit(id, after, timeout, writes).await;
                self.writes = Vec::new();
                if result.is_err() {
                    self.lock.release();
                }
                self.watch_record(tag, result)?;
            }
            LockRequest::Resolve { tag, id } => {
                let result = match self.lock.resolve_commit(id) {
                    Ok(record) => record.ok_or_else(|| describe_lost_hold(id.generation)),
                    Err(Error::Expired(reason)) => Err(Error::Unknown(reason)),
                    Err(error) => return Err(error),
                };
                self.watch_record(tag, result)?;
            }
            LockRequest::Watch { tag, epoch, lsn } if epoch == self.lock.get_epoch() => {
                self.watch_record(tag, Ok(self.lock.watch_lsn(lsn)?))?;
            }
            LockRequest::Watch { tag, lsn, .. } => {
                self.watch_record(tag, Err(describe_discarded_changes(lsn)))?;
            }
        }
        Ok(())
    }

    fn try_grant(&mut self) -> Result<()> {
        let Some(start) = self.lock.try_acquire(&mut self.cursor)? else { return Ok(()) };
        self.hold_guard = Some(self.holds.begin_hold()?);
        let records = self.take_records();
        self.send_reply(&LockReply::Grant { tag: self.acquire_tag, start, records })
    }

    async fn send_records(&mut self) -> Result<()> {
        // While the cores are busy, an early wake-up only adds work.
        if !self.contention.expect_hand_over() {
            return Ok(());
        }
        // The grant that has advanced this waiter is sent first.
        tokio::task::yield_now().await;
        if !self.lock.prefetch_records(&mut self.cursor) {
            return Ok(());
        }
        let start_lsn = self.cursor.get_start_lsn();
        let records = self.take_records();
        self.send_reply(&LockReply::Records { start_lsn, records })
    }

    fn take_records(&mut self) -> Bytes {
        std::mem::take(&mut self.cursor.records).into()
    }

    /// Only a holder's chunks are kept, so that all sessions together buffer one commit.
    fn add_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        if self.writes.len() + chunk.len() > MAX_RECORD_BYTES {
            return Err(Error::Invalid(format!("a commit exceeds {MAX_RECORD_BYTES} bytes")));
        }
        if self.lock.get_next_commit_id().is_some() {
            self.writes.extend_from_slice(chunk);
        }
        Ok(())
    }

    async fn sequence_commit(
        &mut self,
        id: LockedCommitId,
        after: AfterCommit,
        timeout: Duration,
        last_chunk: &[u8],
    ) -> Result<SequencedRecord> {
        if self.lock.get_next_commit_id() != Some(id) {
            return Err(describe_lost_hold(id.generation));
        }
        let deadline = compute_deadline(timeout);
        while let Some(record) = self.lock.find_blocking_record() {
            let result = timeout_at(deadline, record.wait_until_durable()).await;
            result.map_err(|_| Error::from_no_reply("log", record.get_lsn(), None))?;
        }
        let builder = self.lock.begin_record(true)?;
        let record = if self.writes.is_empty() {
            builder.build_record(last_chunk)?
        } else {
            // This thread serves every writer, and sends the heartbeats of their connections.
            self.add_chunk(last_chunk)?;
            let writes = std::mem::take(&mut self.writes);
            run_blocking(move || builder.build_record(&writes)).await?
        };
        self.lock.submit_record(record, after).map_err(|error| match error {
            Error::ReadOnly { .. } => describe_lost_hold(id.generation),
            error => error,
        })
    }

    /// Answers the request `tag` once `record` is durable.
    fn watch_record(&mut self, tag: u64, record: Result<SequencedRecord>) -> Result<()> {
        let record = match record {
            Ok(record) => record,
            Err(error) => return self.send_reply(&LockReply::Outcome { tag, result: Err(error) }),
        };
        self.watches.push(Box::pin(async move {
            (tag, record.wait_until_durable().await.then(|| record.get_lsn()))
        }));
        if self.watches.len() > MAX_WATCH_COUNT {
            return Err(Error::Unavailable(format!("{MAX_WATCH_COUNT} requests wait for the log")));
        }
        Ok(())
    }

    fn send_reply(&self, reply: &LockReply) -> Result<()> {
        let result = self.link.sender.try_send(reply.encode());
        result.map_err(|_| Error::Unavailable("the writer does not read its replies".into()))
    }
}
