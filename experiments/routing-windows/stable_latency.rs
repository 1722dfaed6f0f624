//! The limit on the attempts of one priority at one endpoint. See `journal/design/request-routing.md`.
//!
//! A reply is late if it exceeds the base latency by the priority's target. A lower priority has a
//! lower target, so it yields first in any shared queue, the network's too.
//!
//! 1. Each timely reply raises the limit.
//! 2. A run of late replies starts a drain: the limit drops below what the delivery rate needs.
//! 3. A queue then shrinks. Latency that stays is the endpoint's own, and becomes the base.

use std::time::Duration;

use porthold_core::Priority;
use tokio::time::Instant;

const MIN_LIMIT: f64 = 2.0;
/// The limit returns to this even while it is unused, so that a burst does not queue.
const IDLE_LIMIT: f64 = 512.0;
const MAX_LIMIT: f64 = 4096.0;
/// A refusal multiplies the limit by this factor, and slows its growth for this time.
const REFUSAL_FACTOR: f64 = 0.7;
const REFUSAL_MEMORY: Duration = Duration::from_millis(100);
/// The queueing delay that each priority tolerates, beside a share of the base latency.
const TARGET_SECONDS: [f64; 3] = [0.15, 0.025, 0.008];
const TARGET_BASE_SHARE: f64 = 0.25;
/// The usual spread of the latency of a fetch.
const JITTER_SECONDS: f64 = 0.004;
/// A run of late replies counts once it has this length and duration.
const MIN_LATE_COUNT: u32 = 3;
const MIN_LATE_TIME: Duration = Duration::from_millis(20);
/// Latency has stayed if it is within this share for this time, or is late for the timeout.
const STABLE_SHARE: f64 = 0.1;
const STABLE_TIME: Duration = Duration::from_millis(100);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Consecutive late replies.
#[derive(Debug)]
struct LateRun {
    start: Instant,
    count: u32,
    /// The latency that all replies have been near, and when the first of them was sent.
    level: (f64, Instant),
    /// The replies a second when its drain started.
    drain_rate: Option<f64>,
}

#[derive(Debug)]
pub(crate) struct Window {
    pub in_flight: usize,
    limit: f64,
    /// An attempt from before this says nothing about the current limit.
    lowered_at: Instant,
    fast_growth_at: Instant,
    target_seconds: f64,
    /// The moving average of the latency, and its lowest value.
    average_seconds: Option<f64>,
    base_seconds: f64,
    late_run: Option<LateRun>,
}

impl Window {
    pub fn new(priority: Priority, now: Instant) -> Self {
        Self {
            in_flight: 0,
            limit: IDLE_LIMIT,
            lowered_at: now,
            fast_growth_at: now,
            target_seconds: TARGET_SECONDS[priority as usize],
            average_seconds: None,
            base_seconds: 0.0,
            late_run: None,
        }
    }

    #[inline]
    pub fn has_slot(&self) -> bool {
        (self.in_flight as f64) < self.limit
    }

    /// Records the reply, after `seconds`, to an attempt that no longer counts in `in_flight`.
    pub fn record_reply(&mut self, sent_at: Instant, seconds: f64, now: Instant) {
        let average_seconds = self.average_seconds.get_or_insert(seconds);
        *average_seconds += (seconds - *average_seconds) / 4.0;
        self.base_seconds = self.base_seconds.min(*average_seconds);
        let target_seconds = self.target_seconds + TARGET_BASE_SHARE * self.base_seconds;
        let delay_ratio = (seconds - self.base_seconds - JITTER_SECONDS).max(0.0) / target_seconds;
        if delay_ratio > 1.0 {
            return self.record_late_reply(sent_at, seconds, now);
        }
        self.late_run = None;
        // The second term adds a slot in each round trip, which moves clients toward equal shares.
        let increase =
            f64::from(now >= self.fast_growth_at) * (1.0 - 0.75 * delay_ratio) + 1.0 / self.limit;
        if self.limit < (2.0 * self.in_flight as f64).clamp(IDLE_LIMIT, MAX_LIMIT) {
            self.limit += increase;
        }
    }

    /// Records that the endpoint was overloaded.
    pub fn record_refusal(&mut self, sent_at: Instant, now: Instant) {
        self.fast_growth_at = now + REFUSAL_MEMORY;
        if sent_at >= self.lowered_at {
            self.lower_limit((self.in_flight + 1) as f64 * REFUSAL_FACTOR, now);
        }
    }

    fn record_late_reply(&mut self, sent_at: Instant, seconds: f64, now: Instant) {
        let first = LateRun { start: now, count: 0, level: (seconds, sent_at), drain_rate: None };
        let run = self.late_run.get_or_insert(first);
        run.count += 1;
        if (seconds - run.level.0).abs() > STABLE_SHARE * seconds + JITTER_SECONDS {
            run.level = (seconds, sent_at);
        }
        match run.drain_rate {
            None if run.count >= MIN_LATE_COUNT && now >= run.start + MIN_LATE_TIME => {
                let rate = f64::from(run.count - 1) / (now - run.start).as_secs_f64();
                run.drain_rate = Some(rate);
                self.lower_limit(rate * (self.base_seconds / 2.0 + JITTER_SECONDS), now);
            }
            Some(rate) if sent_at >= self.lowered_at => {
                if sent_at >= (run.level.1 + STABLE_TIME).min(self.lowered_at + DRAIN_TIMEOUT) {
                    (self.base_seconds, self.average_seconds) = (seconds, Some(seconds));
                    (self.limit, self.late_run) =
                        ((rate * seconds).clamp(MIN_LIMIT, MAX_LIMIT), None);
                } else {
                    self.limit = (self.limit - 0.5).max(MIN_LIMIT);
                }
            }
            _ => {}
        }
    }

    fn lower_limit(&mut self, limit: f64, now: Instant) {
        (self.limit, self.lowered_at) = (limit.clamp(MIN_LIMIT, self.limit), now);
    }
}
