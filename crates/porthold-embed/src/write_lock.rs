//! The write lock of a primary in this process.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use porthold_compute::{Compute, LockEvent, LockSession, RecordCursor, SequencedRecord};
use porthold_core::{
    AfterCommit, CommitTicket, Error, LockGrant, Lsn, MAX_COMMIT_TICKET_COUNT, PageWrites,
    PendingChanges, Result, Spin, WriteLock, compute_deadline, describe_discarded_changes,
};

/// Nothing wakes a waiter when the offer to an earlier one expires, so it tries this often.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A [`WriteLock`] on a [`Compute`] of this process, whose runtime must run on other threads.
///
/// A commit that is in flight when the compute loses the primary role ends with [`Error::Unknown`].
pub struct EmbeddedWriteLock {
    compute: Compute,
    /// Replaced once its epoch has ended, together with `cursor` and `changes`.
    session: Option<LockSession>,
    cursor: RecordCursor,
    changes: Arc<PendingChanges>,
    /// The `durable_lsn` of the last grant of `session`.
    durable_lsn: Option<Lsn>,
    /// Each unfinished commit and its deadline.
    commits: BTreeMap<CommitTicket, (SequencedRecord, Instant)>,
    ticket_count: u64,
}

impl EmbeddedWriteLock {
    /// Creates one writer's handle. It follows the compute's changes of role.
    pub fn new(compute: &Compute) -> Self {
        Self {
            compute: compute.clone(),
            session: None,
            cursor: RecordCursor::default(),
            changes: Arc::default(),
            durable_lsn: None,
            commits: BTreeMap::new(),
            ticket_count: 0,
        }
    }

    fn try_acquire(&mut self) -> Result<Option<LockGrant>> {
        let result = self.session.as_mut().map(|session| session.try_acquire(&mut self.cursor));
        let start = match result {
            None | Some(Err(Error::ReadOnly { .. } | Error::Unavailable(_))) => {
                self.session = None;
                self.cursor = RecordCursor::default();
                self.changes = Arc::default();
                self.durable_lsn = None;
                let session = self.session.insert(self.compute.open_lock_session()?);
                session.try_acquire(&mut self.cursor)?
            }
            Some(result) => result?,
        };
        let Some(start) = start else { return Ok(None) };
        self.add_records();
        self.durable_lsn = Some(start.durable_lsn);
        Ok(Some(LockGrant::new(start, start.durable_lsn, &mut self.changes)))
    }

    fn add_records(&mut self) {
        let start_lsn = self.cursor.get_start_lsn();
        let result = Arc::make_mut(&mut self.changes).add_records(start_lsn, &self.cursor.records);
        result.expect("the sequencer's records are valid");
    }

    /// Returns once the lock may be free for this waiter, or at `deadline`.
    fn wait_for_offer(&mut self, deadline: Instant) {
        let session = self.session.as_ref().expect("a waiter has a session");
        if block_until(poll_fn(|context| session.poll_event(context)), deadline)
            != Some(LockEvent::Near)
        {
            return;
        }
        if session.prefetch_records(&mut self.cursor) {
            self.add_records();
        }
        let session = self.session.as_ref().expect("a waiter has a session");
        let spin = Spin::start();
        while spin.is_some_and(Spin::yield_core) {
            if session.take_event().is_some() {
                return;
            }
        }
        block_until(poll_fn(|context| session.poll_event(context)), deadline);
    }

    fn sequence_commit(
        &mut self,
        writes: &PageWrites,
        after: AfterCommit,
        deadline: Instant,
    ) -> Result<SequencedRecord> {
        if self.commits.len() >= MAX_COMMIT_TICKET_COUNT {
            let text = format!("{MAX_COMMIT_TICKET_COUNT} commits are not finished");
            return Err(Error::Invalid(text));
        }
        let Some(session) = &mut self.session else {
            return Err(Error::Unavailable("this writer does not hold the write lock".into()));
        };
        while let Some(record) = session.find_blocking_record() {
            if block_until(record.wait_until_durable(), deadline).is_none() {
                return Err(Error::from_no_reply("log", record.get_lsn(), None));
            }
        }
        session.submit(writes.as_bytes(), after, false)
    }
}

impl WriteLock for EmbeddedWriteLock {
    fn acquire(&mut self, timeout: Duration) -> Result<Option<LockGrant>> {
        let deadline = compute_deadline(timeout).into_std();
        loop {
            if let Some(grant) = self.try_acquire()? {
                return Ok(Some(grant));
            }
            let now = Instant::now();
            if now >= deadline {
                return Ok(None);
            }
            self.wait_for_offer(deadline.min(now + RETRY_INTERVAL));
        }
    }

    fn release(&mut self) {
        self.session.iter_mut().for_each(LockSession::release);
    }

    fn submit(
        &mut self,
        writes: &PageWrites,
        after: AfterCommit,
        timeout: Duration,
    ) -> Result<CommitTicket> {
        let deadline = compute_deadline(timeout).into_std();
        let record =
            self.sequence_commit(writes, after, deadline).inspect_err(|_| self.release())?;
        self.ticket_count += 1;
        let ticket = CommitTicket(self.ticket_count);
        self.commits.insert(ticket, (record, deadline));
        Ok(ticket)
    }

    fn poll_commit(&mut self, ticket: CommitTicket, timeout: Duration) -> Option<Result<Lsn>> {
        let Some((record, deadline)) = self.commits.get(&ticket) else {
            return Some(Err(Error::Unknown(format!("{ticket:?} is not an unfinished commit"))));
        };
        let end = compute_deadline(timeout).into_std();
        let describe_unknown =
            |event| Err(Error::Unknown(format!("{event} before the log acknowledged the record")));
        let result = match block_until(record.wait_until_durable(), end.min(*deadline)) {
            Some(true) => Ok(record.get_lsn()),
            Some(false) => describe_unknown("the compute stopped being the primary"),
            None if end < *deadline => return None,
            None => describe_unknown("the deadline passed"),
        };
        self.commits.remove(&ticket);
        Some(result)
    }

    fn wait_until_durable(&mut self, lsn: Lsn, timeout: Duration) -> Result<()> {
        let describe_discard = || describe_discarded_changes(lsn);
        let (session, durable_lsn) =
            self.session.as_ref().zip(self.durable_lsn).ok_or_else(describe_discard)?;
        if lsn <= durable_lsn {
            return Ok(());
        }
        let record = session.watch_lsn(lsn)?;
        match block_until(record.wait_until_durable(), compute_deadline(timeout).into_std()) {
            Some(true) => Ok(()),
            Some(false) => Err(describe_discard()),
            None => Err(Error::from_no_reply("log", lsn, None)),
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Runs `future`, which uses no runtime, on this thread until `deadline`.
fn block_until<T>(future: impl Future<Output = T>, deadline: Instant) -> Option<T> {
    let mut future = pin!(future);
    let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Some(output);
        }
        thread::park_timeout(deadline.checked_duration_since(Instant::now())?);
    }
}
