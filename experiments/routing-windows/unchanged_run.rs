//! The limit on the attempts of one priority at one endpoint. See `journal/design/request-routing.md`.
//!
//! A reply is late if it exceeds the base latency by the priority's target. A lower priority has a
//! lower target, so it yields first in any shared queue, the network's too.
//!
//! 1. Each timely reply raises the limit.
//! 2. A run of late replies starts a drain: the limit drops to almost nothing until one is timely.
//! 3. A queue rises and falls, and keeps its order. So latency that a drain leaves unchanged is the
//!    endpoint's own, as is the time by which replies overtake each other.

use std::time::Duration;

use porthold_core::Priority;
use tokio::time::Instant;

const MIN_LIMIT: f64 = 1.0;
/// The limit returns to this even while it is unused, so that a burst does not queue.
const IDLE_LIMIT: f64 = 512.0;
const MAX_LIMIT: f64 = 4096.0;
/// The slots added in each round trip beside the doubling, which move clients toward equal shares.
const ADDITIVE_INCREASE: f64 = 0.5;
/// A refusal multiplies the limit by this factor, and suspends the doubling for this time.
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
/// Latency is unchanged if a run stays within this ratio for this time.
const MAX_UNCHANGED_RATIO: f64 = 1.15;
const MIN_UNCHANGED_TIME: Duration = Duration::from_millis(150);
/// A drain ends after sending for this long, which exceeds a cycle of a higher priority's window.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// Consecutive late replies.
#[derive(Debug)]
struct LateRun {
    start: Instant,
    count: u32,
    min_seconds: f64,
    max_seconds: f64,
    /// The replies a second when its drain started.
    drain_rate: Option<f64>,
    /// Of the attempts that were sent in the drain: the time of the first, and the lowest latency.
    probes: Option<(Instant, f64)>,
}

#[derive(Debug)]
pub(crate) struct Window {
    pub in_flight: usize,
    limit: f64,
    /// An attempt from before this says nothing about the current limit.
    lowered_at: Instant,
    doubling_resumes_at: Instant,
    target_seconds: f64,
    base_seconds: f64,
    /// When the newest answered attempt was sent, and the moving average of how much older each was.
    newest_sent_at: Instant,
    reordering_seconds: f64,
    late_run: Option<LateRun>,
}

impl Window {
    pub fn new(priority: Priority, now: Instant) -> Self {
        Self {
            in_flight: 0,
            limit: IDLE_LIMIT,
            lowered_at: now,
            doubling_resumes_at: now,
            target_seconds: TARGET_SECONDS[priority as usize],
            base_seconds: 0.0,
            newest_sent_at: now,
            reordering_seconds: 0.0,
            late_run: None,
        }
    }

    #[inline]
    pub fn has_slot(&self) -> bool {
        self.in_flight < self.limit as usize
    }

    /// Records the reply, after `seconds`, to an attempt that no longer counts in `in_flight`.
    pub fn record_reply(&mut self, sent_at: Instant, seconds: f64, now: Instant) {
        self.newest_sent_at = self.newest_sent_at.max(sent_at);
        let ordered_seconds = (now - self.newest_sent_at).as_secs_f64();
        self.reordering_seconds += (seconds - ordered_seconds - self.reordering_seconds) / 32.0;
        self.base_seconds = self.base_seconds.min(seconds);
        let delay_seconds = ordered_seconds - self.base_seconds - self.get_spread_seconds();
        let delay_ratio =
            delay_seconds / (self.target_seconds + TARGET_BASE_SHARE * self.base_seconds);
        if delay_ratio > 1.0 {
            return self.record_late_reply(sent_at, seconds, now);
        }
        self.finish_run();
        if self.limit < (2.0 * self.in_flight as f64).clamp(IDLE_LIMIT, MAX_LIMIT) {
            let gain =
                f64::from(now >= self.doubling_resumes_at) * (1.0 - 0.75 * delay_ratio.max(0.0));
            self.limit += gain + ADDITIVE_INCREASE / self.limit;
        }
    }

    /// Records that the endpoint was overloaded.
    pub fn record_refusal(&mut self, sent_at: Instant, now: Instant) {
        self.doubling_resumes_at = now + REFUSAL_MEMORY;
        if sent_at >= self.lowered_at {
            self.lower_limit((self.in_flight + 1) as f64 * REFUSAL_FACTOR, now);
        }
    }

    fn get_spread_seconds(&self) -> f64 {
        JITTER_SECONDS.max(2.0 * self.reordering_seconds)
    }

    fn record_late_reply(&mut self, sent_at: Instant, seconds: f64, now: Instant) {
        let spread_seconds = self.get_spread_seconds();
        let first = LateRun {
            start: now,
            count: 0,
            min_seconds: seconds,
            max_seconds: seconds,
            drain_rate: None,
            probes: None,
        };
        let run = self.late_run.get_or_insert(first);
        run.count += 1;
        (run.min_seconds, run.max_seconds) =
            (run.min_seconds.min(seconds), run.max_seconds.max(seconds));
        if run.drain_rate.is_none() {
            if run.count >= MIN_LATE_COUNT && now >= run.start + MIN_LATE_TIME {
                let rate = f64::from(run.count - 1) / (now - run.start).as_secs_f64();
                run.drain_rate = Some(rate);
                self.lower_limit(rate * spread_seconds, now);
            }
        } else if sent_at >= self.lowered_at {
            let (first_sent_at, min_seconds) = run.probes.get_or_insert((sent_at, seconds));
            *min_seconds = min_seconds.min(seconds);
            let is_unchanged = now >= run.start + MIN_UNCHANGED_TIME
                && run.max_seconds <= run.min_seconds * MAX_UNCHANGED_RATIO + spread_seconds;
            if is_unchanged || sent_at >= *first_sent_at + DRAIN_TIMEOUT {
                self.base_seconds = *min_seconds;
                self.finish_run();
            }
        }
    }

    /// After a drain, the limit resumes at what the delivery rate needs with no queue.
    fn finish_run(&mut self) {
        if let Some(LateRun { drain_rate: Some(rate), .. }) = self.late_run.take() {
            self.limit = (self.limit + rate * self.base_seconds).min(MAX_LIMIT);
        }
    }

    fn lower_limit(&mut self, limit: f64, now: Instant) {
        (self.limit, self.lowered_at) = (limit.clamp(MIN_LIMIT, self.limit), now);
    }
}
