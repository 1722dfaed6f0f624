//! What the write lock changes in the sequencer: while it is held, only its holder's commits run.

use porthold_core::Result;

use super::LockedRecord;
use super::queue::Wakeups;
use crate::append_queue::Durability;
use crate::inbox::{Reply, ReplySender};
use crate::metrics::Counters;
use crate::sequencer::{OVERLOADED, PreparedCommit, Sequencer};

/// The lock is not granted while more than this is not durable, since its holder needs a copy.
pub const MAX_GRANT_PENDING_BYTES: usize = 4 << 20;
/// The most commits without the lock that wait for a hold to end. A further one is refused.
const MAX_DEFERRED_COMMIT_COUNT: usize = 1 << 16;

impl Sequencer {
    pub(super) fn can_grant_lock(&self) -> bool {
        self.queue.get_bytes_in_flight() <= MAX_GRANT_PENDING_BYTES && !self.queue.is_full()
    }

    pub fn advance_lock_waiters(&mut self) -> Wakeups {
        self.lock.advance_waiters(self.can_grant_lock())
    }

    /// Keeps a commit without the lock until the hold has ended.
    pub fn defer_commit(&mut self, commit: PreparedCommit, sender: ReplySender) {
        while self.deferred_commits.front().is_some_and(|(_, sender)| sender.is_closed()) {
            let (abandoned, _) = self.deferred_commits.pop_front().expect("it has a front");
            self.remove_readers(&abandoned.pages);
        }
        if self.deferred_commits.len() < MAX_DEFERRED_COMMIT_COUNT {
            self.deferred_commits.push_back((commit, sender));
        } else {
            self.remove_readers(&commit.pages);
            // The caller may have timed out.
            let _ = sender.send(Reply::Refused(OVERLOADED));
        }
    }

    /// Ends the hold `generation_number`, unless it has ended, and runs the commits that waited.
    pub(super) fn end_hold(&mut self, generation_number: u64, counters: &Counters) {
        if self.lock.is_held_by(generation_number) {
            self.lock.end_hold();
            while let Some((commit, sender)) = self.deferred_commits.pop_front() {
                self.execute_commit(commit, sender, counters);
            }
        }
    }

    /// Appends the holder's commit, and takes the bytes and the patches of `record`.
    pub(super) fn append_locked_record(&mut self, record: &mut LockedRecord) -> Result<Durability> {
        if self.writer.is_overloaded() {
            return Err(OVERLOADED);
        }
        let LockedRecord { outcome, bytes, discards, changes, .. } = record;
        let durability = self.queue.push_encoded_record(std::mem::take(bytes), |batch| {
            batch.pages.extend(changes.list_patches().map(|(page, _)| page));
            batch.has_discards |= !discards.is_empty();
        });
        self.record_outcome(*outcome, discards, durability.lsn);
        self.overlay.take_patches(changes, durability.lsn.0);
        Ok(durability)
    }
}
