//! Estimates the delay of a link's queue, and the bulk rate that keeps it short. No I/O and no clock.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A queue counts only if it delays this many probes in a row, which a burst does not.
const STANDING_SAMPLE_COUNT: usize = 3;
/// A peer that has not answered for this long is lost, and says nothing about the link.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(1500);
/// The delay of an empty queue is the minimum of one to two such periods.
const BASELINE_PERIOD: Duration = Duration::from_secs(30);

const TARGET_DELAY: Duration = Duration::from_millis(15);
/// Bytes a second. Bulk traffic never stops, so that its clients see a live node.
const MIN_LIMIT: f64 = 200_000.0;
const DECREASE_FACTOR: f64 = 0.8;
/// The time for a decrease to show in the probes.
const DECREASE_INTERVAL: Duration = Duration::from_millis(100);
/// The limit grows by the first factor in each update, and by the second once congestion is this old.
const INCREASE_FACTORS: [f64; 2] = [1.05, 1.25];
const CONGESTION_MEMORY: Duration = Duration::from_millis(1500);
/// A limit of this many times the rate is removed.
const UNUSED_LIMIT_FACTOR: f64 = 4.0;
/// A delay that stays for this long at [`MIN_LIMIT`] has another cause.
const INEFFECTIVE_TIMEOUT: Duration = Duration::from_millis(500);

/// One probe, in microseconds. `outbound` includes the offset between the two clocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub outbound: i64,
    pub round_trip: i64,
}

impl Sample {
    fn take_minimum(self, other: Self) -> Self {
        let outbound = self.outbound.min(other.outbound);
        Self { outbound, round_trip: self.round_trip.min(other.round_trip) }
    }
}

/// The queueing delay on the way to one peer.
#[derive(Debug, Default)]
pub(super) struct DelayEstimate {
    /// The start of the current period, its minimum, and the previous period's.
    baseline: Option<(Instant, Sample, Sample)>,
    recent: VecDeque<(Instant, Duration)>,
}

impl DelayEstimate {
    pub fn record_sample(&mut self, now: Instant, sample: Sample) {
        let (started_at, current, previous) = self.baseline.get_or_insert((now, sample, sample));
        if now - *started_at > BASELINE_PERIOD {
            (*started_at, *previous) = (now, std::mem::replace(current, sample));
        }
        *current = current.take_minimum(sample);
        let baseline = current.take_minimum(*previous);
        // The round trip bounds the effect of a clock that drifts or is set.
        let micros = (sample.outbound.saturating_sub(baseline.outbound))
            .min(sample.round_trip - baseline.round_trip);
        self.recent.push_front((now, Duration::from_micros(micros as u64)));
        self.recent.truncate(STANDING_SAMPLE_COUNT);
    }

    pub fn get_delay(&self, now: Instant) -> Option<Duration> {
        self.recent.front().filter(|(sampled_at, _)| now - *sampled_at < SAMPLE_LIFETIME)?;
        self.recent.iter().map(|(_, delay)| *delay).min()
    }
}

/// Multiplicative decrease while the queue stands, and multiplicative increase while it does not.
#[derive(Debug)]
pub(super) struct RateController {
    /// Bytes a second, as is `rate`.
    limit: Option<f64>,
    rate: f64,
    /// The time of the last update, and the bytes sent by then.
    updated: (Instant, u64),
    decreased_at: Instant,
    congested_at: Instant,
    previous_delay: Duration,
    /// Since when the delay has stayed above the target at [`MIN_LIMIT`].
    exhausted_at: Option<Instant>,
}

impl RateController {
    pub fn new(now: Instant, sent_bytes: u64) -> Self {
        Self {
            limit: None,
            rate: 0.0,
            updated: (now, sent_bytes),
            decreased_at: now,
            congested_at: now,
            previous_delay: Duration::ZERO,
            exhausted_at: None,
        }
    }

    pub fn get_limit(&self) -> Option<f64> {
        self.limit
    }

    pub fn is_busy(&self) -> bool {
        self.limit.is_some() || self.rate > MIN_LIMIT
    }

    pub fn is_ineffective(&self, now: Instant) -> bool {
        self.exhausted_at.is_some_and(|since| now - since > INEFFECTIVE_TIMEOUT)
    }

    /// `sent_bytes` counts all bulk traffic so far. `delay` is `None` if no peer answers.
    pub fn update(&mut self, now: Instant, sent_bytes: u64, delay: Option<Duration>) {
        let (updated_at, previous_bytes) = std::mem::replace(&mut self.updated, (now, sent_bytes));
        let rate = (sent_bytes - previous_bytes) as f64 / (now - updated_at).as_secs_f64();
        self.rate = self.rate.midpoint(rate);
        let delay = delay.unwrap_or_default();
        let is_draining = delay < std::mem::replace(&mut self.previous_delay, delay).mul_f64(0.9);
        if delay <= TARGET_DELAY {
            let is_calm = now - self.congested_at > CONGESTION_MEMORY;
            let max_limit = UNUSED_LIMIT_FACTOR * self.rate.max(MIN_LIMIT);
            self.limit = (self.limit.map(|limit| limit * INCREASE_FACTORS[usize::from(is_calm)]))
                .filter(|limit| !is_calm || *limit < max_limit);
            self.exhausted_at = None;
            return;
        }
        self.congested_at = now;
        if self.limit == Some(MIN_LIMIT) {
            self.exhausted_at.get_or_insert(now);
        } else if !is_draining && now - self.decreased_at >= DECREASE_INTERVAL {
            let rate = self.limit.map_or(self.rate, |limit| limit.min(self.rate));
            (self.limit, self.decreased_at) = (Some(MIN_LIMIT.max(DECREASE_FACTOR * rate)), now);
        }
    }
}

#[cfg(test)]
#[path = "controller_tests.rs"]
mod tests;
