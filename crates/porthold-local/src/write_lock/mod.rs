//! The primary's write lock, for a process that is attached to any compute.

mod channel;
mod connection;

use std::time::{Duration, Instant};

use porthold_core::{
    AfterCommit, CommitTicket, Error, HoldStart, LockGrant, LockedCommitId, Lsn,
    MAX_COMMIT_TICKET_COUNT, MAX_RECORD_BYTES, PageWrites, Result, WriteLock, compute_deadline,
    describe_discarded_changes, describe_lost_hold,
};
use porthold_protocol::write_lock::{LockRequest, MAX_CHUNK_BYTES};

use self::channel::{Channel, Claim, Query};
use self::connection::{Activity, STALL_TIMEOUT};
use crate::Reader;
use crate::channel::describe_resource_error;
use crate::fork::ForkDetector;

/// A holder sends no further commit while this much of its earlier ones has no outcome. That is half of
/// the primary's queue, so no request waits there, where it would delay the other writers of a replica.
const MAX_UNFINISHED_BYTES: usize = 32 << 20;

/// A [`WriteLock`] through a compute node on this machine. A replica passes it to the primary.
///
/// It has its own connection. While it holds or awaits the lock, a background thread sends heartbeats,
/// and a process that is silent for 2 s loses the lock. After a failover or a lost connection, it
/// reconnects and asks for the outcome of its commits.
///
/// After `fork`, both processes may use it. The child has neither the lock nor the commits.
pub struct AttachedWriteLock {
    channel: Channel,
    fork_detector: ForkDetector,
    /// How long a try waits for the primary's answer.
    timeout: Duration,
    /// The last grant that the caller has received.
    last_start: Option<HoldStart>,
    /// Present while the caller takes the lock to be held.
    next_commit: Option<LockedCommitId>,
    /// Whether a release must tell the node that the wait after a `Yield` has ended.
    has_yielded: bool,
}

impl Reader {
    /// Returns a handle to the primary's write lock. It connects when it is first used.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the process is out of memory.
    pub fn create_write_lock(&self) -> Result<AttachedWriteLock> {
        Ok(AttachedWriteLock {
            channel: Channel::new(self.channel.target.clone(), self.channel.view.clone()),
            fork_detector: ForkDetector::new().map_err(describe_resource_error)?,
            timeout: self.timeout,
            last_start: None,
            next_commit: None,
            has_yielded: false,
        })
    }
}

fn create_deadline(timeout: Duration) -> Instant {
    compute_deadline(timeout).into_std()
}

impl AttachedWriteLock {
    fn handle_fork(&mut self) {
        if self.fork_detector.is_child() {
            self.fork_detector.reset();
            self.channel.abandon_connection();
            self.last_start = None;
            self.next_commit = None;
        }
    }

    /// Sets the activity of the open connection, and returns the previous one.
    fn replace_activity(&mut self, activity: Activity) -> Activity {
        let connection = self.channel.get_connection();
        connection.map_or(Activity::Idle, |connection| connection.replace_activity(activity))
    }

    /// Ends the hold or the wait with `request`.
    fn send_release(&mut self, request: LockRequest<'_>) {
        self.handle_fork();
        self.next_commit = None;
        self.channel.claim = Claim::None;
        let had_yielded = std::mem::replace(&mut self.has_yielded, request == LockRequest::Yield);
        if self.replace_activity(Activity::Idle) != Activity::Idle || had_yielded {
            // An error has closed the connection, which releases the lock too.
            let _ = self.channel.send_request(request, Instant::now());
        }
    }

    fn accept_grant(&mut self, start: HoldStart) -> LockGrant {
        let HoldStart { generation, durable_lsn, end_lsn, .. } = start;
        self.last_start = Some(start);
        self.next_commit = Some(LockedCommitId { generation, after_lsn: end_lsn, index: 0 });
        let Channel { view, changes, .. } = &mut self.channel;
        // Above `durable_lsn`, the cache may hold the records of another primary.
        let snapshot_lsn = view.get_visible_lsn().clamp(changes.get_start_lsn(), durable_lsn);
        LockGrant::new(start, snapshot_lsn, changes)
    }

    fn wait_for_grant(&mut self, timeout: Duration) -> Result<Option<HoldStart>> {
        // A try is answered by the primary, unless the writer has a position already.
        let mut is_try = timeout.is_zero() && matches!(self.channel.claim, Claim::None);
        let mut deadline = create_deadline(if is_try { self.timeout } else { timeout });
        loop {
            match self.channel.claim {
                Claim::Granted(start) => return Ok(Some(start)),
                Claim::Requested { is_queued: true, .. } if is_try => {
                    (is_try, deadline) = (false, Instant::now());
                }
                Claim::Requested { .. } => {}
                Claim::None => self.channel.request_lock(is_try),
            }
            let has_event = self.channel.handle_event(deadline);
            if let Some(error) = self.channel.take_final_error() {
                return Err(error);
            }
            if !has_event {
                return self.channel.last_error.clone().map_or(Ok(None), Err);
            }
        }
    }

    fn send_commit(
        &mut self,
        id: LockedCommitId,
        writes: &[u8],
        after: AfterCommit,
        timeout: Duration,
    ) -> Result<CommitTicket> {
        if self.channel.queries.len() >= MAX_COMMIT_TICKET_COUNT {
            let text = format!("{MAX_COMMIT_TICKET_COUNT} commits are not finished");
            return Err(Error::Invalid(text));
        }
        if writes.len() > MAX_RECORD_BYTES {
            let text = format!("write_bytes={} exceeds {MAX_RECORD_BYTES}", writes.len());
            return Err(Error::Invalid(text));
        }
        let (tag, deadline) = (self.channel.issue_tag(), create_deadline(timeout));
        self.wait_for_capacity(id, deadline)?;
        let write_bytes = writes.len();
        let mut chunks = writes.chunks(MAX_CHUNK_BYTES);
        let writes = chunks.next_back().unwrap_or_default();
        let commit = LockRequest::Commit { tag, id, after, timeout, writes };
        for request in chunks.map(LockRequest::Chunk).chain([commit]) {
            let result = self.channel.send_request(request, deadline);
            result.map_err(|_| describe_lost_hold(id.generation))?;
        }
        let retry = LockRequest::Resolve { tag, id };
        self.channel.queries.insert(tag, Query { retry, deadline, write_bytes, result: None });
        Ok(CommitTicket(tag))
    }

    /// Waits until the commit `id` may be sent, and fails if its hold has ended.
    fn wait_for_capacity(&mut self, id: LockedCommitId, deadline: Instant) -> Result<()> {
        while matches!(self.channel.claim, Claim::Granted(_)) {
            let unfinished = self.channel.queries.values().filter(|query| query.result.is_none());
            // A grant leaves room for the first commit.
            if id.index == 0
                || unfinished.map(|query| query.write_bytes).sum::<usize>() < MAX_UNFINISHED_BYTES
            {
                return Ok(());
            }
            if !self.channel.handle_event(deadline) {
                return Err(Error::from_no_reply("log", Lsn(0), None));
            }
        }
        Err(describe_lost_hold(id.generation))
    }

    /// Waits for the query `tag` until `end`. Frees it once it has a result, or the inner error says
    /// why it has none by its deadline.
    fn wait_for_query(&mut self, tag: u64, end: Instant) -> Option<Result<Result<Lsn>>> {
        let deadline = self.channel.queries[&tag].deadline;
        let result = loop {
            if let Some(result) = &self.channel.queries[&tag].result {
                break Ok(result.clone());
            }
            if let Some(error) = self.channel.take_final_error() {
                break Err(error);
            }
            if self.channel.handle_event(end.min(deadline)) {
                continue;
            }
            if end < deadline {
                return None;
            }
            let last_refusal = self.channel.last_error.as_ref().map(Error::to_string);
            break Err(Error::from_no_reply("primary", Lsn(0), last_refusal));
        };
        self.channel.queries.remove(&tag);
        Some(result)
    }
}

impl WriteLock for AttachedWriteLock {
    fn acquire(&mut self, timeout: Duration) -> Result<Option<LockGrant>> {
        self.handle_fork();
        if self.next_commit.is_some() {
            return Err(Error::Invalid("this writer holds the write lock already".into()));
        }
        if self.replace_activity(Activity::Active) == Activity::Idle {
            self.channel.claim = Claim::None;
        }
        self.channel.view.observe_position();
        let seen_lsn = self.channel.view.position().lsn;
        let result = self.wait_for_grant(timeout);
        if let Ok(Some(start)) = result {
            let grant = self.accept_grant(start);
            self.confirm_grant(&grant, seen_lsn, self.timeout)?;
            return Ok(Some(grant));
        }
        self.replace_activity(match self.channel.claim {
            Claim::None => Activity::Idle,
            _ => Activity::Absent(Instant::now()),
        });
        result.map(|_| None)
    }

    fn release(&mut self) {
        self.send_release(LockRequest::Release);
    }

    fn yield_lock(&mut self) {
        self.send_release(LockRequest::Yield);
    }

    fn submit(
        &mut self,
        writes: &PageWrites,
        after: AfterCommit,
        timeout: Duration,
    ) -> Result<CommitTicket> {
        self.handle_fork();
        let Some(id) = self.next_commit else {
            return Err(Error::Unavailable("this writer does not hold the write lock".into()));
        };
        let result = self.send_commit(id, writes.as_bytes(), after, timeout);
        let ticket = result.inspect_err(|_| self.release())?;
        if after == AfterCommit::Keep {
            self.next_commit = Some(LockedCommitId { index: id.index + 1, ..id });
        } else {
            self.next_commit = None;
            self.channel.claim = Claim::None;
            self.replace_activity(Activity::Idle);
        }
        Ok(ticket)
    }

    fn poll_commit(&mut self, ticket: CommitTicket, timeout: Duration) -> Option<Result<Lsn>> {
        self.handle_fork();
        if !self.channel.queries.contains_key(&ticket.0) {
            return Some(Err(Error::Unknown(format!("{ticket:?} is not an unfinished commit"))));
        }
        let result = self.wait_for_query(ticket.0, create_deadline(timeout))?;
        Some(result.unwrap_or_else(|cause| {
            Err(Error::Unknown(format!("the commit's outcome is open: {cause}")))
        }))
    }

    fn wait_until_durable(&mut self, lsn: Lsn, timeout: Duration) -> Result<()> {
        self.handle_fork();
        let start = self.last_start.ok_or_else(|| describe_discarded_changes(lsn))?;
        if lsn <= start.durable_lsn {
            return Ok(());
        }
        if lsn > start.end_lsn {
            return Err(Error::Invalid(format!("lsn={lsn} is past end_lsn={}", start.end_lsn)));
        }
        let (tag, deadline) = (self.channel.issue_tag(), create_deadline(timeout));
        let retry = LockRequest::Watch { tag, epoch: start.generation.epoch, lsn };
        self.channel.queries.insert(tag, Query { retry, deadline, write_bytes: 0, result: None });
        // The next connection sends it otherwise.
        let _ = self.channel.send_request(retry, deadline.min(Instant::now() + STALL_TIMEOUT));
        self.wait_for_query(tag, deadline).expect("its deadline has passed")??;
        self.last_start = Some(HoldStart { durable_lsn: lsn, ..start });
        Ok(())
    }
}

impl Drop for AttachedWriteLock {
    fn drop(&mut self) {
        self.handle_fork();
        self.channel.close_connection(Error::Unavailable(String::new()));
    }
}
