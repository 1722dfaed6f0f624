//! The deadlines of the requests for copies. The cache enforces them itself, so that a source that never
//! replies costs a bounded time (invariant 19).

use std::sync::Arc;

use porthold_routing::{DeadlineKey, DeadlineSet};
use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct CopyDeadlines {
    /// Each with the tag of its load.
    deadlines: DeadlineSet,
    /// When the timer's task next looks at `deadlines`.
    timer_deadline: Option<Instant>,
    /// Makes that task look sooner.
    pub(crate) timer_wakeup: Arc<Notify>,
}

impl CopyDeadlines {
    /// Changes the deadline of the load with `tag` from `old` to `new`, and updates its `key`.
    #[inline]
    pub(super) fn replace_deadline(
        &mut self,
        tag: u64,
        key: &mut Option<DeadlineKey>,
        old: Option<Instant>,
        new: Option<Instant>,
    ) {
        if old == new {
            return;
        }
        if let Some(old_key) = key.take() {
            self.deadlines.remove(old_key, tag);
        }
        let Some(new) = new else { return };
        *key = Some(self.deadlines.append(new, tag));
        if self.timer_deadline.is_none_or(|deadline| new < deadline) {
            self.timer_deadline = Some(new);
            self.timer_wakeup.notify_one();
        }
    }

    /// Returns the tags of the loads whose deadline is at or before `now`.
    pub(crate) fn list_expired_tags(&self, now: Instant) -> impl Iterator<Item = u64> {
        self.deadlines.list_expired_ids(now)
    }

    /// Returns the earliest deadline. The timer's task then waits for it or for `timer_wakeup`.
    pub(crate) fn arm_timer(&mut self) -> Option<Instant> {
        self.timer_deadline = self.deadlines.get_first().map(|(deadline, _)| deadline);
        self.timer_deadline
    }
}

impl Drop for CopyDeadlines {
    fn drop(&mut self) {
        // The task then finds that the cache is gone.
        self.timer_wakeup.notify_one();
    }
}
