//! The limit on the attempts of one priority at one endpoint. See `journal/design/request-routing.md`.
//!
//! A round starts with a new limit, and ends shortly after the first reply to an attempt sent under
//! it. A round is late if even its fastest reply exceeded the base latency by the priority's target.
//! Then the limit drops to what sustains the delivery rate with no queue. Otherwise it grows. A lower
//! priority has a lower target, so it yields first in any shared queue, the network's too.

use std::time::Duration;

use porthold_core::Priority;
use tokio::time::Instant;

const MIN_LIMIT: f64 = 2.0;
/// The limit returns to this even while it is unused, so that a burst does not queue.
const IDLE_LIMIT: f64 = 512.0;
const MAX_LIMIT: f64 = 4096.0;
/// The increase in each round beside the factor, which moves clients toward equal shares.
const ADDITIVE_INCREASE: f64 = 1.0;
const REFUSAL_FACTOR: f64 = 0.7;
/// The queueing delay that each priority tolerates, beside a share of the base latency.
const TARGET_SECONDS: [f64; 3] = [0.15, 0.025, 0.008];
const TARGET_BASE_SHARE: f64 = 0.25;
/// The queue that a lowered limit leaves, since the base latency errs low.
const RESIDUAL_SECONDS: f64 = 0.003;
/// How long a round continues after its first reply.
const SAMPLING_TIME: Duration = Duration::from_millis(20);
/// Latency that lasts this long under a lowered limit is not a queue: it becomes the base.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Debug)]
struct Round {
    start: Instant,
    end: Option<Instant>,
    reply_count: u32,
    max_in_flight: usize,
    /// Of the attempts that were sent in this round.
    sample_count: u32,
    total_seconds: f64,
    min_seconds: f64,
}

impl Round {
    fn new(start: Instant) -> Self {
        Self {
            start,
            end: None,
            reply_count: 0,
            max_in_flight: 0,
            sample_count: 0,
            total_seconds: 0.0,
            min_seconds: f64::INFINITY,
        }
    }
}

/// A series of late rounds.
#[derive(Debug)]
struct Drain {
    start: Instant,
    /// The delivery rate before it, and the lowest mean latency of its rounds.
    initial_rate: f64,
    min_seconds: f64,
}

#[derive(Debug)]
pub(crate) struct Window {
    pub in_flight: usize,
    limit: f64,
    target_seconds: f64,
    /// The latency with no queue: the lowest mean of a round.
    base_seconds: f64,
    /// The replies a second of the last round.
    last_rate: f64,
    round: Round,
    drain: Option<Drain>,
}

impl Window {
    pub fn new(priority: Priority, now: Instant) -> Self {
        Self {
            in_flight: 0,
            limit: IDLE_LIMIT,
            target_seconds: TARGET_SECONDS[priority as usize],
            base_seconds: f64::INFINITY,
            last_rate: 0.0,
            round: Round::new(now),
            drain: None,
        }
    }

    #[inline]
    pub fn has_slot(&self) -> bool {
        (self.in_flight as f64) < self.limit
    }

    /// Records the reply, after `seconds`, to an attempt that no longer counts in `in_flight`.
    pub fn record_reply(&mut self, sent_at: Instant, seconds: f64, now: Instant) {
        let round = &mut self.round;
        round.reply_count += 1;
        round.max_in_flight = round.max_in_flight.max(self.in_flight + 1);
        if sent_at >= round.start {
            round.sample_count += 1;
            round.total_seconds += seconds;
            round.min_seconds = round.min_seconds.min(seconds);
            if now >= *round.end.get_or_insert_with(|| now + SAMPLING_TIME) {
                self.finish_round(now);
            }
        }
    }

    /// Records that the endpoint was overloaded. An attempt from before this round says nothing
    /// about the current limit.
    pub fn record_refusal(&mut self, sent_at: Instant, now: Instant) {
        if sent_at >= self.round.start {
            self.start_round(self.limit.min(self.in_flight as f64 + 1.0) * REFUSAL_FACTOR, now);
        }
    }

    fn finish_round(&mut self, now: Instant) {
        let round = &self.round;
        let mean_seconds = round.total_seconds / f64::from(round.sample_count);
        let rate = f64::from(round.reply_count) / (now - round.start).as_secs_f64();
        // A stall lowers the rate of one round.
        let rate = rate.max(std::mem::replace(&mut self.last_rate, rate));
        self.base_seconds = self.base_seconds.min(mean_seconds);
        let target_seconds = self.target_seconds + TARGET_BASE_SHARE * self.base_seconds;
        let delay_ratio = (round.min_seconds - self.base_seconds).max(0.0) / target_seconds;
        let limit = if delay_ratio <= 1.0 {
            self.drain = None;
            let usable_limit = IDLE_LIMIT.max(2.0 * round.max_in_flight as f64);
            usable_limit.min(self.limit * (2.0 - 0.75 * delay_ratio) + ADDITIVE_INCREASE)
        } else {
            let first = Drain { start: now, initial_rate: rate, min_seconds: mean_seconds };
            let drain = self.drain.get_or_insert(first);
            drain.min_seconds = drain.min_seconds.min(mean_seconds);
            match self.drain.take_if(|drain| now >= drain.start + DRAIN_TIMEOUT) {
                None => self.limit.min(rate * (self.base_seconds + RESIDUAL_SECONDS)),
                Some(drain) => {
                    self.base_seconds = drain.min_seconds;
                    drain.initial_rate * drain.min_seconds
                }
            }
        };
        self.start_round(limit, now);
    }

    fn start_round(&mut self, limit: f64, now: Instant) {
        (self.limit, self.round) = (limit.clamp(MIN_LIMIT, MAX_LIMIT), Round::new(now));
    }
}
