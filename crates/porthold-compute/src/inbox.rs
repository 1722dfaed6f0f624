//! Hands commits to the sequencer in groups.
//!
//! The sequencer's state spans dozens of cache lines for each commit. Callers therefore queue their
//! commits here under a short lock, and one task evaluates many at a time. See
//! `journal/design/commit-pipeline.md`.

use porthold_core::{Epoch, Error, Lsn, PageId, Result};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::sequencer::{Decision, OVERLOADED, PreparedCommit};

/// The queued requests at which new commits are refused.
const MAX_REQUEST_COUNT: usize = 1 << 16;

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
    commit_count: usize,
    /// The operations of those commits.
    operation_count: usize,
    /// The value of `commit_count` that wakes the driver.
    wakeup_count: usize,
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
        if self.requests.len() < MAX_REQUEST_COUNT { Ok(()) } else { Err(OVERLOADED) }
    }

    /// Queues `request`, and returns whether the driver must be woken.
    pub fn push_request(&mut self, request: Request) -> bool {
        let is_commit = matches!(request, Request::Commit(..));
        if let Request::Commit(commit, _) = &request {
            self.operation_count += commit.transaction.operations.len();
        }
        self.requests.push(request);
        self.commit_count += usize::from(is_commit);
        is_commit && self.commit_count == self.wakeup_count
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
        if self.operation_count <= max_operation_count {
            (self.commit_count, self.operation_count) = (0, 0);
            return std::mem::replace(&mut self.requests, buffer);
        }
        let mut taken_count = 0;
        buffer.extend(self.requests.extract_if(.., |request| {
            let Request::Commit(commit, _) = request else { return true };
            let is_taken = taken_count < max_operation_count;
            if is_taken {
                taken_count += commit.transaction.operations.len();
                self.commit_count -= 1;
            }
            is_taken
        }));
        self.operation_count -= taken_count;
        buffer
    }
}
