//! The limit on one node's unanswered commits, which keeps a slow link's queue short. Without it, a
//! burst fills the link with commits that expire before they arrive.

use std::sync::Arc;

use porthold_core::Priority;
use porthold_routing::Window;
use tokio::sync::Semaphore;
use tokio::time::{Duration, Instant};

pub(super) struct CommitWindow {
    /// One permit for each commit that may be sent.
    pub slots: Arc<Semaphore>,
    window: Window,
    /// The permits in `slots`, and those that reservations and commits hold.
    slot_count: usize,
}

impl CommitWindow {
    pub fn new() -> Self {
        let window = Window::with_max_limit(Priority::Commit);
        let slot_count = window.get_limit();
        Self { slots: Arc::new(Semaphore::new(slot_count)), window, slot_count }
    }

    /// Counts a commit that holds a slot.
    pub fn record_send(&mut self) {
        self.window.in_flight += 1;
    }

    /// Takes back the slot of a commit that has arrived. [`Self::update_slots`] must follow.
    ///
    /// Only `link_delay`, the latency of a heartbeat, counts: the node limits its own queues.
    pub fn record_reply(&mut self, sent_at: Instant, link_delay: Duration, now: Instant) {
        self.release_slot();
        self.window.record_reply(sent_at.max(now - link_delay), Duration::ZERO, now);
    }

    /// Takes back the slot of an unanswered commit. [`Self::update_slots`] must follow.
    pub fn release_slot(&mut self) {
        self.window.in_flight -= 1;
        self.slot_count -= 1;
    }

    /// Forgets the measurements of a connection whose slots have all been released.
    pub fn reset_window(&mut self) {
        self.window = Window::with_max_limit(Priority::Commit);
    }

    /// Adds or removes free slots, to follow the window's limit.
    pub fn update_slots(&mut self) {
        let limit = self.window.get_limit();
        if let Some(missing_count) = limit.checked_sub(self.slot_count) {
            self.slots.add_permits(missing_count);
            self.slot_count = limit;
        } else {
            self.slot_count -= self.slots.forget_permits(self.slot_count - limit);
        }
    }
}
