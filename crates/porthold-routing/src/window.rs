//! The limit on the attempts of one priority at one endpoint. See `journal/request-routing.md`.
//!
//! A reply is late if it exceeds the base latency by the priority's target. A lower priority has a
//! lower target, so it yields first in any shared queue, the network's too.
//!
//! 1. Each timely reply raises the limit.
//! 2. A run of late replies starts a drain: the limit drops to almost nothing until one is timely.
//! 3. A queue grows gradually, keeps its order, and can be drained. So a step in the latency, the
//!    time by which replies overtake each other, and what a drain leaves are not queueing.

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
/// A run of replies counts once it has this length and duration.
const MIN_RUN_COUNT: u32 = 3;
const MIN_RUN_TIME: Duration = Duration::from_millis(20);
/// A latency is stable while it stays within this share.
const STABLE_SHARE: f64 = 0.15;
/// A step is a jump by this much, to a latency that is stable for a round trip. It is the same for
/// every priority, so that their bases agree.
const MIN_STEP_SECONDS: f64 = 0.01;
/// For this time after a drain only a large jump counts, since an oscillating queue has small ones.
const DRAIN_MEMORY: Duration = Duration::from_secs(1);
const LARGE_STEP_SECONDS: f64 = 0.15;
/// A drain also ends once the latency has been stable for this time, or at the timeout.
const STABLE_DRAIN_TIME: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Consecutive replies.
#[derive(Debug)]
struct Run {
    start: Instant,
    count: u32,
}

impl Run {
    /// Adds a reply, and returns whether the run counts.
    fn extend(&mut self, now: Instant) -> bool {
        self.count += 1;
        self.count >= MIN_RUN_COUNT && now >= self.start + MIN_RUN_TIME
    }
}

/// The replies since a jump in the latency.
#[derive(Debug)]
struct Step {
    run: Run,
    min_seconds: f64,
    max_seconds: f64,
}

#[derive(Debug)]
enum Phase {
    Timely,
    Late(Run),
    Draining {
        /// The replies a second when it started.
        rate: f64,
        /// The send time and latency of the first attempt since then that all later ones match.
        probes: Option<(Instant, f64)>,
    },
}

#[derive(Debug)]
pub(crate) struct Window {
    pub in_flight: usize,
    pub drain_count: u64,
    limit: f64,
    /// An attempt from before this says nothing about the current limit.
    lowered_at: Instant,
    doubling_resumes_at: Instant,
    steps_resume_at: Instant,
    target_seconds: f64,
    base_seconds: f64,
    /// When the newest answered attempt was sent, and the moving average of how much older each was.
    newest_sent_at: Instant,
    reordering_seconds: f64,
    last_seconds: f64,
    step: Option<Step>,
    phase: Phase,
}

impl Window {
    pub fn new(priority: Priority, now: Instant) -> Self {
        Self {
            in_flight: 0,
            drain_count: 0,
            limit: IDLE_LIMIT,
            lowered_at: now,
            doubling_resumes_at: now,
            steps_resume_at: now,
            target_seconds: TARGET_SECONDS[priority as usize],
            base_seconds: 0.0,
            newest_sent_at: now,
            reordering_seconds: 0.0,
            last_seconds: 0.0,
            step: None,
            phase: Phase::Timely,
        }
    }

    #[inline]
    pub fn has_slot(&self) -> bool {
        self.in_flight < self.limit as usize
    }

    /// Records the reply, after `seconds`, to an attempt that no longer counts in `in_flight`.
    pub fn record_reply(
        &mut self,
        sent_at: Instant,
        seconds: f64,
        stall_seconds: f64,
        now: Instant,
    ) {
        self.newest_sent_at = self.newest_sent_at.max(sent_at);
        let ordered_seconds = (now - self.newest_sent_at).as_secs_f64();
        // It falls slowly, because a small limit hides reordering.
        let difference = stall_seconds.max(seconds - ordered_seconds) - self.reordering_seconds;
        self.reordering_seconds += difference / if difference > 0.0 { 4.0 } else { 32.0 };
        self.detect_step(sent_at, ordered_seconds, now);
        self.base_seconds = self.base_seconds.min(seconds);
        let delay_seconds = ordered_seconds - self.base_seconds - self.get_spread_seconds();
        let delay_ratio =
            delay_seconds / (self.target_seconds + TARGET_BASE_SHARE * self.base_seconds);
        if delay_ratio > 1.0 {
            return self.record_late_reply(sent_at, ordered_seconds, now);
        }
        self.finish_drain(now);
        if self.limit < (2.0 * self.in_flight as f64).clamp(IDLE_LIMIT, MAX_LIMIT) {
            let gain =
                f64::from(now >= self.doubling_resumes_at) * (1.0 - 0.75 * delay_ratio.max(0.0));
            // A small limit grows by a larger factor, which moves clients toward equal shares.
            self.limit += gain + 1.0 / self.limit.sqrt();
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
        JITTER_SECONDS.max(1.5 * self.reordering_seconds)
    }

    fn detect_step(&mut self, sent_at: Instant, seconds: f64, now: Instant) {
        let spread_seconds = self.get_spread_seconds();
        let jump_seconds = seconds - std::mem::replace(&mut self.last_seconds, seconds);
        if jump_seconds >= MIN_STEP_SECONDS
            && self.step.is_none()
            && matches!(self.phase, Phase::Timely)
            && (now >= self.steps_resume_at || jump_seconds >= LARGE_STEP_SECONDS)
        {
            self.step = Some(Step {
                run: Run { start: now, count: 0 },
                min_seconds: seconds,
                max_seconds: seconds,
            });
        }
        let Some(step) = &mut self.step else { return };
        (step.min_seconds, step.max_seconds) =
            (step.min_seconds.min(seconds), step.max_seconds.max(seconds));
        if step.run.extend(now) {
            if step.max_seconds > step.min_seconds * (1.0 + STABLE_SHARE) + spread_seconds {
                self.step = None;
            } else if sent_at >= step.run.start + MIN_RUN_TIME {
                (self.base_seconds, self.step) = (step.min_seconds, None);
            }
        }
    }

    fn record_late_reply(&mut self, sent_at: Instant, seconds: f64, now: Instant) {
        let spread_seconds = self.get_spread_seconds();
        match &mut self.phase {
            Phase::Timely => self.phase = Phase::Late(Run { start: now, count: 1 }),
            Phase::Late(run) => {
                if run.extend(now) && self.step.is_none() {
                    let rate = f64::from(run.count - 1) / (now - run.start).as_secs_f64();
                    self.phase = Phase::Draining { rate, probes: None };
                    self.drain_count += 1;
                    self.lower_limit(rate * spread_seconds, now);
                }
            }
            Phase::Draining { probes, .. } if sent_at >= self.lowered_at => {
                probes.take_if(|(_, first_seconds)| {
                    (seconds - *first_seconds).abs()
                        > STABLE_SHARE * *first_seconds + spread_seconds
                });
                let (first_sent_at, _) = *probes.get_or_insert((sent_at, seconds));
                if sent_at
                    >= (first_sent_at + STABLE_DRAIN_TIME).min(self.lowered_at + DRAIN_TIMEOUT)
                {
                    self.base_seconds = seconds;
                    self.finish_drain(now);
                }
            }
            Phase::Draining { .. } => {}
        }
    }

    /// The limit resumes at what the delivery rate needs with half of the queue.
    fn finish_drain(&mut self, now: Instant) {
        if let Phase::Draining { rate, .. } = std::mem::replace(&mut self.phase, Phase::Timely) {
            self.limit = (self.limit + rate * self.last_seconds / 2.0).min(MAX_LIMIT);
            self.steps_resume_at = now + DRAIN_MEMORY;
        }
    }

    fn lower_limit(&mut self, limit: f64, now: Instant) {
        (self.limit, self.lowered_at) = (limit.clamp(MIN_LIMIT, self.limit), now);
    }
}
