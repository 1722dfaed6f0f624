//! The deadlines of the requests for copies. The cache enforces them itself, so that a source that never
//! replies costs a bounded time (invariant 19).

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct CopyDeadlines {
    /// Each with the tag of its load.
    deadlines: BTreeSet<(Instant, u64)>,
    /// When the timer's task next looks at `deadlines`.
    timer_deadline: Option<Instant>,
    /// Makes that task look sooner.
    pub(crate) timer_wakeup: Arc<Notify>,
}

impl CopyDeadlines {
    /// Changes the deadline of the load with `tag` from `old` to `new`.
    #[inline]
    pub(super) fn replace_deadline(
        &mut self,
        tag: u64,
        old: Option<Instant>,
        new: Option<Instant>,
    ) {
        if old == new {
            return;
        }
        if let Some(old) = old {
            self.deadlines.remove(&(old, tag));
        }
        let Some(new) = new else { return };
        self.deadlines.insert((new, tag));
        if self.timer_deadline.is_none_or(|deadline| new < deadline) {
            self.timer_deadline = Some(new);
            self.timer_wakeup.notify_one();
        }
    }

    /// Returns the tags of the loads whose deadline is at or before `now`.
    pub(crate) fn list_expired_tags(&self, now: Instant) -> impl Iterator<Item = u64> {
        self.deadlines.range(..=(now, u64::MAX)).map(|&(_, tag)| tag)
    }

    /// Returns the earliest deadline. The timer's task then waits for it or for `timer_wakeup`.
    pub(crate) fn arm_timer(&mut self) -> Option<Instant> {
        self.timer_deadline = self.deadlines.first().map(|&(deadline, _)| deadline);
        self.timer_deadline
    }
}

impl Drop for CopyDeadlines {
    fn drop(&mut self) {
        // The task then finds that the cache is gone.
        self.timer_wakeup.notify_one();
    }
}
