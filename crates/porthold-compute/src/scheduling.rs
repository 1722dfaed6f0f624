//! Decides when a queued commit runs. A record cannot be overtaken once it has its LSN, so commits
//! wait in the inbox: for the write lock, and for room in the log's queue.
//!
//! While the lock is held or awaited, they run only as a hold ends. So neither side starves the other.
//! See `journal/design/commit-queue.md`.

use porthold_core::lock_spinning;

use crate::inbox::{ReplySender, Request};
use crate::sequencer::{OVERLOADED, PreparedCommit, Sequencer};
use crate::shared::Shared;
use crate::waiting_commits::WaitingCommit;

/// Bulk commits that wait get at least this fraction of the log, however many others there are.
const BULK_SHARE_DIVISOR: usize = 4;
/// The most of that share that they can save up.
const MAX_BULK_CREDIT_BYTES: isize = 1 << 20;

impl Sequencer {
    /// Runs the waiting commits that may run, and then the inbox's new requests, in order. It leaves the
    /// commits of each kind that follow `max_operation_count` operations.
    pub fn execute_requests(&mut self, shared: &Shared, max_operation_count: usize) {
        self.has_runnable_commits = false;
        if self.backlog.is_some() {
            self.backlog = lock_spinning(&shared.inbox).waiting.get_backlog();
            if !self.check_lock_demand() {
                self.run_waiting_commits(shared, max_operation_count);
            }
        }
        let buffer = std::mem::take(&mut self.request_buffer);
        let mut requests = lock_spinning(&shared.inbox).take_requests(buffer, max_operation_count);
        for request in &requests {
            if let Request::Commit(commit, _) = request {
                commit.transaction.lookup_ids.iter().for_each(|&id| self.ids.prefetch_entry(id));
            }
        }
        for request in requests.drain(..) {
            match request {
                Request::AddReaders(pages) => {
                    pages.iter().for_each(|&page| self.overlay.add_reader(page));
                }
                Request::RemoveReaders(pages) => self.remove_readers(&pages),
                Request::Commit(commit, sender) if self.must_wait(shared, &commit) => {
                    self.defer_commit(shared, commit, sender);
                }
                Request::Commit(commit, sender) => {
                    self.execute_commit(commit, sender, &shared.counters);
                }
            }
        }
        self.request_buffer = requests;
    }

    fn must_wait(&self, shared: &Shared, commit: &PreparedCommit) -> bool {
        let is_blocked = self.lock.is_in_demand()
            || self.queue.is_full()
            || (commit.has_long_timeout && !self.has_bulk_capacity())
            || (self.backlog.is_some()
                && lock_spinning(&shared.inbox).waiting.has_predecessor(commit));
        // A resend, and a commit that cannot run, append nothing.
        is_blocked && commit.read_error.is_none() && self.find_earlier_attempt(commit).is_none()
    }

    fn defer_commit(&mut self, shared: &Shared, mut commit: PreparedCommit, sender: ReplySender) {
        let mut inbox = lock_spinning(&shared.inbox);
        // A caller that leaves later withdraws its commit, under this lock.
        if sender.is_closed() || !inbox.has_waiting_capacity(&commit) {
            drop(inbox);
            commit.read_error = Some(OVERLOADED);
            return self.execute_commit(commit, sender, &shared.counters);
        }
        inbox.waiting.push_commit(commit, sender);
        self.backlog = inbox.waiting.get_backlog();
    }

    /// Runs waiting commits while the log's queue has room for them. The write lock must be free.
    pub fn run_waiting_commits(&mut self, shared: &Shared, max_operation_count: usize) {
        let mut operation_count = 0;
        while self.backlog.is_some() && !self.queue.is_full() {
            if operation_count >= max_operation_count {
                self.has_runnable_commits = true;
                return;
            }
            let allows_bulk = self.bulk_credit_bytes > 0 || self.has_bulk_capacity();
            let mut inbox = lock_spinning(&shared.inbox);
            let waiting = inbox.waiting.pop_commit(allows_bulk);
            self.backlog = inbox.waiting.get_backlog();
            drop(inbox);
            let Some(waiting) = waiting else { return };
            let WaitingCommit { mut commit, sender, .. } = *waiting;
            operation_count += commit.transaction.operations.len();
            if commit.has_long_timeout && self.is_too_late(&commit) {
                commit.read_error = Some(OVERLOADED);
            } else if commit.has_long_timeout {
                let record_bytes = commit.transaction.estimate_record_bytes() as isize;
                self.bulk_credit_bytes = self.bulk_credit_bytes.max(0) - record_bytes;
            }
            self.execute_commit(commit, sender, &shared.counters);
        }
    }

    /// Returns whether `commit` would use the log for nothing (invariant 14).
    fn is_too_late(&self, commit: &PreparedCommit) -> bool {
        !self.queue.estimate_wait(None, false).remove_bound().can_meet(commit.deadline)
    }

    pub fn has_bulk_capacity(&self) -> bool {
        self.queue.get_bytes_in_flight() < self.bulk_window_bytes
    }

    /// Accounts for `durable_bytes` that the log has acknowledged.
    pub fn update_bulk_capacity(&mut self, durable_bytes: usize) {
        let is_subscriber_behind = self.writer.is_subscriber_behind();
        self.bulk_window_bytes = self.queue.estimator.compute_bulk_window(is_subscriber_behind);
        let credit_bytes = self.bulk_credit_bytes + (durable_bytes / BULK_SHARE_DIVISOR) as isize;
        self.bulk_credit_bytes =
            if self.backlog.is_some() { credit_bytes.min(MAX_BULK_CREDIT_BYTES) } else { 0 };
    }
}
