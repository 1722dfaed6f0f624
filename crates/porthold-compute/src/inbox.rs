//! The primary's one queue of commits, which hands them to the sequencer in groups.
//!
//! The sequencer's state spans dozens of cache lines for each commit. Callers therefore queue their
//! commits here under a short lock, and one task evaluates many at a time. See
//! `journal/design/commit-pipeline.md`.

use std::collections::VecDeque;

use porthold_core::{Epoch, Error, Lsn, PageId, Result};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::sequencer::{Decision, OVERLOADED, PreparedCommit};
use crate::waiting_commits::{Ticket, WaitingCommits};

/// The memory of the queued commits at which new ones are refused.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// The same for a commit that must wait. The rest is for resends, which are answered at once.
const MAX_WAITING_BYTES: usize = MAX_QUEUED_BYTES / 8 * 7;
/// The same if its timeout is long. The rest is for the commits that overtake it.
const MAX_BULK_WAITING_BYTES: usize = MAX_QUEUED_BYTES / 8 * 6;

pub(crate) type PageList = SmallVec<[PageId; 8]>;
pub(crate) type ReplySender = oneshot::Sender<Reply>;

/// The sequencer's answer to a queued commit. A closed channel leaves the outcome unknown.
pub(crate) enum Reply {
    /// The commit is durable and visible. This is the only wakeup of a successful commit.
    Durable(Lsn),
    /// The commit has no record of its own, and its outcome still has to be confirmed.
    Decided(Decision),
    Refused(Error),
    /// The epoch ended before the commit was evaluated.
    NotPrimary,
}

#[expect(clippy::large_enum_variant, reason = "boxing would cost an allocation for each commit")]
pub(crate) enum Request {
    /// Makes the overlay keep every change to the pages.
    ///
    /// The caller may take its snapshot as soon as this is queued. The overlay drops an LSN's
    /// changes only after publishing it and then draining the inbox, so either the drain finds
    /// this request or the snapshot includes those changes.
    AddReaders(PageList),
    RemoveReaders(PageList),
    /// Evaluates a commit and removes its readers.
    Commit(PreparedCommit, ReplySender),
}

/// The requests that the sequencer has not taken yet, in order. Locked after the sequencer.
#[derive(Default)]
pub(crate) struct Inbox {
    /// The epoch that accepts requests, if there is one.
    epoch: Option<Epoch>,
    requests: Vec<Request>,
    /// The commits that an earlier round has left. They precede `requests`.
    left_commits: VecDeque<(PreparedCommit, ReplySender)>,
    /// The commits of both.
    commit_count: usize,
    /// The operations of those commits.
    operation_count: usize,
    /// The value of `commit_count` that wakes the driver.
    wakeup_count: usize,
    /// The memory of those commits.
    memory_bytes: usize,
    ticket_count: u64,
    /// They precede `left_commits`.
    pub waiting: WaitingCommits,
}

impl Inbox {
    pub fn open(&mut self, epoch: Epoch) {
        *self = Self { epoch: Some(epoch), wakeup_count: 1, ..Self::default() };
    }

    /// Refuses later requests. The queued ones remain.
    pub fn close(&mut self) {
        self.epoch = None;
    }

    /// Returns the open epoch, if it matches `expected`.
    pub fn find_epoch(&self, expected: Option<Epoch>) -> Option<Epoch> {
        self.epoch.filter(|&epoch| expected.is_none_or(|expected| expected == epoch))
    }

    pub fn check_capacity(&self) -> Result<()> {
        let queued_bytes = self.memory_bytes + self.waiting.memory_bytes;
        if queued_bytes < MAX_QUEUED_BYTES { Ok(()) } else { Err(OVERLOADED) }
    }

    /// Returns whether `commit` may join the waiting ones.
    pub fn has_waiting_capacity(&self, commit: &PreparedCommit) -> bool {
        let limit =
            if commit.has_long_timeout { MAX_BULK_WAITING_BYTES } else { MAX_WAITING_BYTES };
        self.waiting.memory_bytes < limit
    }

    /// Queues a request about readers.
    pub fn push_request(&mut self, request: Request) {
        self.requests.push(request);
    }

    /// Queues `commit` in the open `epoch`. Returns its ticket, and whether the driver must be woken.
    pub fn push_commit(
        &mut self,
        epoch: Epoch,
        mut commit: PreparedCommit,
        sender: ReplySender,
    ) -> (Ticket, bool) {
        self.ticket_count += 1;
        let ticket = Ticket(epoch, self.ticket_count);
        commit.ticket = ticket;
        self.commit_count += 1;
        self.operation_count += commit.transaction.operations.len();
        self.memory_bytes += commit.estimate_memory_bytes();
        self.requests.push(Request::Commit(commit, sender));
        (ticket, self.commit_count == self.wakeup_count)
    }

    /// Removes and returns the commit of `ticket` if it is waiting, so that it never runs.
    pub fn withdraw_commit(&mut self, ticket: Ticket) -> Option<PreparedCommit> {
        let mut commit = self.waiting.remove_commit(ticket)?.commit;
        if !commit.pages.is_empty() {
            self.requests.push(Request::RemoveReaders(std::mem::take(&mut commit.pages)));
        }
        Some(commit)
    }

    /// Answers every queued commit of an epoch that has ended.
    pub fn refuse_commits(mut self) {
        let waiting = std::iter::from_fn(|| Some(self.waiting.pop_commit(true)?.sender));
        let new = self.requests.into_iter().filter_map(|request| match request {
            Request::Commit(_, sender) => Some(sender),
            _ => None,
        });
        let left = self.left_commits.into_iter().map(|(_, sender)| sender);
        // A caller may have timed out.
        waiting.chain(left).chain(new).for_each(|sender| drop(sender.send(Reply::NotPrimary)));
    }

    /// Sets how many commits wake the driver, and returns whether that many are queued already.
    pub fn set_wakeup_count(&mut self, wakeup_count: usize) -> bool {
        self.wakeup_count = wakeup_count;
        self.commit_count >= wakeup_count
    }

    /// Exchanges the queued requests for the empty `buffer`. The commits that follow the first
    /// `max_operation_count` operations stay, in order. Requests about readers never do.
    pub fn take_requests(
        &mut self,
        mut buffer: Vec<Request>,
        max_operation_count: usize,
    ) -> Vec<Request> {
        if self.operation_count <= max_operation_count && self.left_commits.is_empty() {
            (self.commit_count, self.operation_count, self.memory_bytes) = (0, 0, 0);
            return std::mem::replace(&mut self.requests, buffer);
        }
        for request in self.requests.drain(..) {
            match request {
                Request::Commit(commit, sender) => self.left_commits.push_back((commit, sender)),
                request => buffer.push(request),
            }
        }
        let mut taken_count = 0;
        while taken_count < max_operation_count
            && let Some((commit, sender)) = self.left_commits.pop_front()
        {
            taken_count += commit.transaction.operations.len();
            self.commit_count -= 1;
            self.memory_bytes -= commit.estimate_memory_bytes();
            buffer.push(Request::Commit(commit, sender));
        }
        self.operation_count -= taken_count;
        buffer
    }
}
