//! The limit on the attempts of one priority at one endpoint. See `journal/design/request-routing.md`.
//!
//! A reply is late if it exceeds the base latency by the priority's target. A lower priority has a
//! lower target, so it yields first in any shared queue, the network's too.
//!
//! 1. Each timely reply raises the limit.
//! 2. A late reply holds it at what is in flight. A run of them starts a drain: the limit drops to
//!    almost nothing until one is timely.
//! 3. A queue grows gradually, keeps its order, and can be drained. So a step in the latency, the
//!    time by which replies overtake each other or wait unread, and what a drain leaves are not queueing.
//! 4. With many clients, even one request from each is a queue. So a base that a drain has left may
//!    be a queue, and a small limit then grows slowly.

use std::time::Duration;

use porthold_core::Priority;
use tokio::time::Instant;

const MIN_LIMIT: f64 = 1.0;
/// The limit returns to this even while it is unused, so that a burst does not queue.
const IDLE_LIMIT: f64 = 512.0;
const MAX_LIMIT: f64 = 4096.0;
/// A refusal multiplies the limit by this factor, and suspends the doubling for this time.
const REFUSAL_FACTOR: f64 = 0.7;
const REFUSAL_MEMORY: Duration = Duration::from_millis(100);
/// The queueing delay that each priority tolerates, beside a share of the base latency.
const TARGET_SECONDS: [f64; 3] = [0.15, 0.025, 0.008];
const TARGET_BASE_SHARE: f64 = 0.25;
/// The usual spread of the latency of a fetch.
const JITTER_SECONDS: f64 = 0.004;
/// The weight of a reply in the mean reordering, and the spread as a multiple of that mean.
const REORDERING_GAIN: f64 = 1.0 / 16.0;
const SPREAD_FACTOR: f64 = 3.0;
/// The mean reordering needs this many replies to follow a step. Until then the maximum counts.
const REORDERING_SAMPLES: u32 = 32;
/// A run of replies counts once it has this length and duration.
const MIN_RUN_COUNT: u32 = 5;
const MIN_RUN_TIME: Duration = Duration::from_millis(20);
/// A latency is stable while it stays within this share.
const STABLE_SHARE: f64 = 0.15;
/// An unstable step is given up only after this many replies, since a few may not show their jitter.
const MIN_UNSTABLE_COUNT: u32 = 10;
/// A step is a jump by this much, to a latency that is stable for a round trip. It is the same for
/// every priority, so that their bases agree.
const MIN_STEP_SECONDS: f64 = 0.01;
/// For this time after a drain no jump counts, since an oscillating queue has them too.
const DRAIN_MEMORY: Duration = Duration::from_secs(1);
/// The lowest latency of a run of late replies that lasts this long becomes the base.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// While that base may be a queue, a timely reply adds this times the limit's square root. It no longer may
/// once the limit has reached `CONFIRMING_LIMIT`, the base has fallen to the target, or replies overtake each other.
const PROBING_GAIN: f64 = 0.05;
const CONFIRMING_LIMIT: f64 = 8.0;

/// Consecutive replies, and the range of their latencies.
#[derive(Clone, Copy, Debug)]
struct Run {
    start: Instant,
    count: u32,
    min_seconds: f64,
    max_seconds: f64,
}

impl Run {
    fn new(start: Instant) -> Self {
        Self { start, count: 0, min_seconds: f64::INFINITY, max_seconds: 0.0 }
    }

    /// Adds a reply, and returns whether the run counts.
    fn extend(&mut self, seconds: f64, now: Instant) -> bool {
        self.min_seconds = self.min_seconds.min(seconds);
        self.max_seconds = self.max_seconds.max(seconds);
        self.count += 1;
        self.count >= MIN_RUN_COUNT && now >= self.start + MIN_RUN_TIME
    }
}

/// The replies since a jump, which become the base if their latency is stable after a round trip.
#[derive(Clone, Copy, Debug)]
struct Step {
    run: Run,
    /// The longest time by which one of them was overtaken, or was faster than a late one before it.
    max_reordering: Duration,
    /// It can become true again, since reordering shows only after the latencies that it explains.
    is_stable: bool,
}

/// A limit on unanswered attempts that keeps their queueing delay near a target.
#[derive(Debug, Default)]
pub(crate) struct Window {
    /// The unanswered attempts.
    pub in_flight: usize,
    pub drain_count: u64,
    limit: f64,
    /// An attempt from before this says nothing about the current limit.
    lowered_at: Option<Instant>,
    doubling_resumes_at: Option<Instant>,
    steps_resume_at: Option<Instant>,
    target_seconds: f64,
    base_seconds: f64,
    may_base_be_queue: bool,
    /// When the newest answered attempt was sent, and the moving average of how much older each was.
    newest_sent_at: Option<Instant>,
    reordering_seconds: f64,
    last_seconds: f64,
    step: Option<Step>,
    late_run: Option<Run>,
    /// During a drain, the replies a second at its start.
    drain_rate: Option<f64>,
}

impl Window {
    /// Creates an unused window with the target of `priority`.
    pub fn new(priority: Priority) -> Self {
        let target_seconds = TARGET_SECONDS[priority as usize];
        Self { limit: IDLE_LIMIT, target_seconds, ..Self::default() }
    }

    /// Returns the most attempts that may be unanswered.
    #[inline]
    pub fn get_limit(&self) -> usize {
        self.limit as usize
    }

    #[inline]
    pub fn has_slot(&self) -> bool {
        self.in_flight < self.get_limit()
    }

    /// Records the reply to an attempt that no longer counts in `in_flight`. It may have waited
    /// unread for `stall`.
    pub fn record_reply(&mut self, sent_at: Instant, stall: Duration, now: Instant) {
        let newest_sent_at = self.newest_sent_at.map_or(sent_at, |time| time.max(sent_at));
        let seconds = (now - *self.newest_sent_at.insert(newest_sent_at)).as_secs_f64();
        let reordering = newest_sent_at - sent_at;
        let change = stall.max(reordering).as_secs_f64() - self.reordering_seconds;
        self.reordering_seconds += REORDERING_GAIN * change;
        let spread_seconds = JITTER_SECONDS.max(SPREAD_FACTOR * self.reordering_seconds);
        // The spread of this process's own stall must not make a step stable.
        self.step.take_if(|step| !step.is_stable && stall.as_secs_f64() > JITTER_SECONDS);
        self.update_base(sent_at, seconds, spread_seconds, reordering, now);
        let base_share = if self.may_base_be_queue { 0.0 } else { TARGET_BASE_SHARE };
        let delay_ratio = (seconds - self.base_seconds - spread_seconds)
            / (self.target_seconds + base_share * self.base_seconds);
        if delay_ratio <= 1.0 {
            return self.raise_limit(delay_ratio, now);
        } else if reordering > MIN_RUN_TIME {
            // A reply that was overtaken by this much is no evidence of a queue.
            return;
        }
        let needed_limit = (self.in_flight + 1) as f64;
        let may_be_step = self.step.is_some_and(|step| step.is_stable);
        if self.late_run.is_none() && !may_be_step {
            self.limit = self.limit.min(needed_limit);
        }
        let run = self.late_run.get_or_insert(Run::new(now));
        if run.extend(seconds, now) && !may_be_step && self.drain_rate.is_none() {
            // The first is too high if replies come in bursts, and the second while a queue grows.
            let rate = (f64::from(run.count - 1) / (now - run.start).as_secs_f64())
                .min(needed_limit / seconds);
            self.drain_rate = Some(rate);
            self.drain_count += 1;
            self.lower_limit(rate * spread_seconds, now);
        }
    }

    /// Records that the endpoint was overloaded.
    pub fn record_refusal(&mut self, sent_at: Instant, now: Instant) {
        self.doubling_resumes_at = Some(now + REFUSAL_MEMORY);
        if Some(sent_at) >= self.lowered_at {
            self.lower_limit((self.in_flight + 1) as f64 * REFUSAL_FACTOR, now);
        }
    }

    fn update_base(
        &mut self,
        sent_at: Instant,
        seconds: f64,
        spread_seconds: f64,
        reordering: Duration,
        now: Instant,
    ) {
        self.base_seconds = self.base_seconds.min(seconds);
        let jump_seconds = seconds - std::mem::replace(&mut self.last_seconds, seconds);
        if jump_seconds >= MIN_STEP_SECONDS
            && Some(now) >= self.steps_resume_at
            && self.late_run.is_none()
        {
            let run = Run::new(now);
            self.step.get_or_insert(Step { run, max_reordering: reordering, is_stable: true });
        }
        if let Some(Step { run, max_reordering, is_stable }) = &mut self.step {
            let is_complete = run.extend(seconds, now) && sent_at >= run.start + MIN_RUN_TIME;
            // Requests that are sent far apart cannot overtake, so their jitter shows only as a decrease.
            let decrease_seconds = self.late_run.map_or(0.0, |_| (-jump_seconds).max(0.0));
            *max_reordering =
                reordering.max(Duration::from_secs_f64(decrease_seconds)).max(*max_reordering);
            let spread_seconds = match run.count {
                ..=REORDERING_SAMPLES => {
                    spread_seconds.max(SPREAD_FACTOR * max_reordering.as_secs_f64())
                }
                _ => spread_seconds,
            };
            *is_stable = run.max_seconds <= run.min_seconds * (1.0 + STABLE_SHARE) + spread_seconds;
            if is_complete && (*is_stable || run.count >= MIN_UNSTABLE_COUNT) {
                if *is_stable {
                    self.base_seconds = run.min_seconds;
                }
                self.step = None;
            }
        }
        if let Some(run) = self.late_run.take_if(|run| sent_at >= run.start + DRAIN_TIMEOUT) {
            self.base_seconds = run.min_seconds;
            self.may_base_be_queue = true;
        }
        self.may_base_be_queue &= self.limit < CONFIRMING_LIMIT
            && self.base_seconds > self.target_seconds
            && spread_seconds <= 2.0 * JITTER_SECONDS;
    }

    fn raise_limit(&mut self, delay_ratio: f64, now: Instant) {
        self.late_run = None;
        if let Some(rate) = self.drain_rate.take() {
            // The limit resumes at what the delivery rate needs with half of the queue.
            self.limit = (self.limit + rate * self.last_seconds / 2.0).min(MAX_LIMIT);
            self.steps_resume_at = Some(now + DRAIN_MEMORY);
        }
        if self.may_base_be_queue {
            self.limit += PROBING_GAIN * (1.0 - delay_ratio.max(0.0)) * self.limit.sqrt();
        } else if self.limit < (2.0 * self.in_flight as f64).clamp(IDLE_LIMIT, MAX_LIMIT) {
            let is_doubling = Some(now) >= self.doubling_resumes_at;
            let gain = f64::from(is_doubling) * (1.0 - 0.75 * delay_ratio.max(0.0));
            // A small limit grows by a larger factor, which moves clients toward equal shares.
            self.limit += gain + 2.0 / self.limit.sqrt();
        }
    }

    fn lower_limit(&mut self, limit: f64, now: Instant) {
        (self.limit, self.lowered_at) = (limit.clamp(MIN_LIMIT, self.limit), Some(now));
    }
}
