//! The limit on one node's unanswered commits, which keeps a slow link's queue short. Without it, a
//! burst fills the link with commits that expire before they arrive.
//!
//! Only the latency of heartbeats counts, since the node limits its own queues.
//! See `journal/design/client-overload.md`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::time::{Duration, Instant};

use super::backoff::Backoff;
use super::heartbeat::{Heartbeat, LATE_COMMIT_AGE};
use super::state::WINDOW_PERMITS;

const MAX_LIMIT: f64 = WINDOW_PERMITS as f64;
/// The queueing delay that the window aims for.
const TARGET_DELAY: Duration = Duration::from_millis(150);
/// What one heartbeat may multiply the limit by.
const LIMIT_FACTORS: RangeInclusive<f64> = 0.25..=8.0;
/// Each heartbeat also adds this, which moves clients toward equal shares.
const LIMIT_INCREMENT: f64 = 2.0;
/// A client that gets this many replies within `RATE_INTERVAL` has no backoff for as long again.
/// Its window is large enough to shrink, and a pause after every stall would build a backlog.
const HIGH_RATE_REPLY_COUNT: u32 = 64;
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two replies uses only this much of that exemption, so it outlasts any stall.
const MAX_COUNTED_REPLY_GAP: Duration = Duration::from_millis(100);

/// Returns half of the correction for `delay`, since the next heartbeat waits behind the same commits.
fn compute_limit_factor(delay: Duration) -> f64 {
    let factor = TARGET_DELAY.div_duration_f64(delay).sqrt();
    factor.clamp(*LIMIT_FACTORS.start(), *LIMIT_FACTORS.end())
}

/// [`Self::update_slots`] must follow each method that takes a reply, a heartbeat or a slot.
pub(super) struct CommitWindow {
    /// One permit for each commit that may be sent.
    pub slots: Arc<Semaphore>,
    /// The permits in `slots`, and those that reservations and commits hold.
    slot_count: usize,
    limit: f64,
    /// The commits that hold a slot, and their highest number since the last heartbeat's reply.
    in_flight_count: usize,
    peak_in_flight_count: usize,
    /// It outlasts a connection, since congestion breaks connections too.
    pub backoff: Backoff,
    /// The replies since `counted_since`.
    reply_count: u32,
    counted_since: Instant,
    replied_at: Instant,
    /// What remains of the exemption from the backoff.
    exemption_time: Duration,
}

impl CommitWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            slots: Arc::new(Semaphore::new(WINDOW_PERMITS as usize)),
            slot_count: WINDOW_PERMITS as usize,
            limit: MAX_LIMIT,
            in_flight_count: 0,
            peak_in_flight_count: 0,
            backoff: Backoff::new(now),
            reply_count: 0,
            counted_since: now,
            replied_at: now,
            exemption_time: Duration::ZERO,
        }
    }

    /// Counts a commit that holds a slot.
    pub fn record_send(&mut self) {
        self.in_flight_count += 1;
        self.peak_in_flight_count = self.peak_in_flight_count.max(self.in_flight_count);
    }

    /// Takes back the slot of a commit that has arrived.
    pub fn record_reply(&mut self, sent_at: Instant, now: Instant) {
        self.release_slot();
        self.backoff.record_reply(sent_at);
        let reply_gap = MAX_COUNTED_REPLY_GAP.min(now - self.replied_at);
        self.exemption_time = self.exemption_time.saturating_sub(reply_gap);
        self.replied_at = now;
        self.reply_count += 1;
        if self.reply_count == HIGH_RATE_REPLY_COUNT {
            if now - self.counted_since <= RATE_INTERVAL {
                self.exemption_time = RATE_INTERVAL;
                self.backoff = Backoff::new(now);
            }
            self.reply_count = 0;
            self.counted_since = now;
        }
    }

    /// Records bytes from the node. If a heartbeat is late although they arrive, the link has a queue
    /// and not a stall. The window then shrinks at once, since the reply may be seconds away.
    pub fn record_input(&mut self, heartbeat: &Heartbeat, now: Instant) {
        let delay = heartbeat.measure_queue_delay(now);
        if heartbeat.is_unanswered() && delay > TARGET_DELAY {
            self.lower_limit(delay);
        }
    }

    fn lower_limit(&mut self, delay: Duration) {
        let limit = self.peak_in_flight_count as f64 * compute_limit_factor(delay);
        self.limit = limit.clamp(1.0, self.limit);
    }

    /// Records the reply to a heartbeat.
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, now: Instant) {
        self.backoff.record_heartbeat(heartbeat.sent_at, heartbeat.has_queued(now), now);
        let delay = heartbeat.measure_queue_delay(now);
        if delay > TARGET_DELAY {
            self.lower_limit(delay);
        } else {
            self.limit *= compute_limit_factor(delay);
        }
        self.limit = (self.limit + LIMIT_INCREMENT).min(MAX_LIMIT);
        self.peak_in_flight_count = self.in_flight_count;
    }

    /// Finds out whether a late commit waits on the link or in the node. `slot_sent_at` is its send
    /// time, for as long as it holds a slot.
    pub fn check_late_commit(
        &mut self,
        slot_sent_at: &mut Option<Instant>,
        heartbeat: &Heartbeat,
        now: Instant,
    ) {
        let Some(sent_at) = *slot_sent_at else { return };
        if self.exemption_time.is_zero()
            && heartbeat.sent_at >= sent_at
            && heartbeat.has_queued(now)
        {
            self.backoff.record_late_commit(sent_at, now);
        }
        // A commit that a heartbeat has overtaken waits in the node, for example for a page, and no
        // longer delays other commits.
        if heartbeat.answered_sent_at >= sent_at + LATE_COMMIT_AGE {
            *slot_sent_at = None;
            self.record_reply(sent_at, now);
        }
    }

    /// Takes back the slot of an unanswered commit.
    pub fn release_slot(&mut self) {
        self.in_flight_count -= 1;
        self.slot_count -= 1;
    }

    /// Forgets the limit of a connection whose slots have all been released.
    pub fn reset_limit(&mut self) {
        self.limit = MAX_LIMIT;
    }

    /// Adds or removes free slots, to follow the limits of the window and of the backoff.
    pub fn update_slots(&mut self, now: Instant) {
        let limit = self.backoff.get_limit(now).min(self.limit as usize);
        if let Some(missing_count) = limit.checked_sub(self.slot_count) {
            self.slots.add_permits(missing_count);
            self.slot_count = limit;
        } else {
            self.slot_count -= self.slots.forget_permits(self.slot_count - limit);
        }
    }
}

#[cfg(test)]
#[path = "commit_window_tests.rs"]
mod tests;
