//! What the write lock changes in the sequencer: while it is held, only its holder's commits run.

use porthold_core::Result;

use super::LockedRecord;
use super::queue::Wakeups;
use crate::append_queue::Durability;
use crate::sequencer::{OVERLOADED, Sequencer};
use crate::shared::Shared;

/// The lock is not granted while more than this is not durable, since its holder needs a copy.
pub const MAX_GRANT_PENDING_BYTES: usize = 4 << 20;

impl Sequencer {
    pub(super) fn can_grant_lock(&self) -> bool {
        self.queue.get_bytes_in_flight() <= MAX_GRANT_PENDING_BYTES && !self.queue.is_full()
    }

    pub fn advance_lock_waiters(&mut self) -> Wakeups {
        self.lock.advance_waiters(self.can_grant_lock())
    }

    /// Returns whether commits without the lock must wait for it. It first ends an expired offer.
    pub fn check_lock_demand(&mut self) -> bool {
        if self.lock.end_expired_offer(None) {
            drop(self.advance_lock_waiters());
        }
        self.lock.is_in_demand()
    }

    /// Returns whether the lock is in demand, and not only because its waiters wait for the log.
    pub fn is_lock_busy(&self) -> bool {
        self.lock.is_held() || (self.lock.is_in_demand() && self.can_grant_lock())
    }

    /// Ends the hold `generation_number`, unless it has ended, and runs the commits that waited.
    pub(super) fn end_hold(&mut self, generation_number: u64, shared: &Shared) {
        if self.lock.is_held_by(generation_number) {
            self.lock.end_hold();
            self.run_waiting_commits(shared, usize::MAX);
        }
    }

    pub(super) fn remove_lock_waiter(&mut self, ticket: u64, shared: &Shared) {
        self.lock.remove_waiter(ticket);
        if !self.lock.is_in_demand() {
            self.run_waiting_commits(shared, usize::MAX);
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
