//! A counter of what waiting work holds, with a limit (invariant 11).

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub(super) struct Budget(AtomicUsize);

impl Budget {
    /// Reserves `amount` if less than `limit` is in use. The last reservation may exceed `limit`, so
    /// no `amount` is refused for its own size.
    pub(super) fn try_reserve(&self, amount: usize, limit: usize) -> Option<Reservation<'_>> {
        let add_amount = |used| (used < limit).then_some(used + amount);
        self.0.try_update(Relaxed, Relaxed, add_amount).ok()?;
        Some(Reservation { budget: self, amount })
    }

    pub(super) fn get_used_amount(&self) -> usize {
        self.0.load(Relaxed)
    }
}

/// A part of a [`Budget`]. Dropping it returns the amount.
pub(crate) struct Reservation<'a> {
    budget: &'a Budget,
    amount: usize,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.budget.0.fetch_sub(self.amount, Relaxed);
    }
}
