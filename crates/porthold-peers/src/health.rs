//! Decides whether one link is worth using. A bypassed link is probed with empty frames, so that no query
//! pays for a probe.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use porthold_cache::FetchEstimate;
use tokio::time::Instant;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The weight of one frame or one read in the moving averages, and of one probe.
const SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
const PROBE_WEIGHT: f64 = 1.0 / 4.0;
/// A round trip counts as at most this many fetches, so that one stall does not make a peer distant.
const MAX_RELATIVE_LATENCY: f64 = 2.0;
/// A distant peer is used again once its round trip is under this share of a fetch.
const NEAR_RELATIVE_LATENCY: f64 = 0.8;
/// A peer that waits for a CPU at times is not distant. So one is only if this many round trips in a row have
/// each taken at least this share of an average fetch, and been no nearer than the fastest.
const DISTANT_RUN_LENGTH: u32 = 32;
const FAST_RELATIVE_LATENCY: f64 = 0.25;
const MAX_FAILURE_RATE: f64 = 0.5;

/// Which reads a link takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Availability {
    AllPages,
    /// The peer rarely hits. It gets only the reads from which it tells whether that has changed.
    SampledPages,
    /// None, because the peer is silent or unreachable.
    Silent,
    /// None, because most reads fail.
    Failing,
    /// None, because either replica needs its CPU time for its own queries, and a fetch takes less of it.
    Backlogged,
    /// None, because the peer is no nearer than the page service.
    Distant,
}

/// The number of a client's open connections that have each [`Availability`].
#[derive(Default)]
pub(crate) struct AvailabilityCounts([AtomicUsize; Availability::Distant as usize + 1]);

impl AvailabilityCounts {
    /// Counts a connection as `new` instead of `old`. A closed one is `None`.
    pub fn replace_availability(&self, old: Option<Availability>, new: Option<Availability>) {
        if old == new {
            return;
        }
        if let Some(new) = new {
            self.0[new as usize].fetch_add(1, Relaxed);
        }
        if let Some(old) = old {
            self.0[old as usize].fetch_sub(1, Relaxed);
        }
    }

    /// Returns whether every peer in use rarely hits, so that only sampled pages need their owner looked up.
    pub fn is_only_sampling(&self) -> bool {
        let get_count = |availability: Availability| self.0[availability as usize].load(Relaxed);
        get_count(Availability::AllPages) == 0 && get_count(Availability::SampledPages) > 0
    }
}

pub(crate) struct Health {
    /// The moving average of a round trip over the time of a fetch.
    relative_latency: f64,
    /// The moving average of the share of reads that were refused, abandoned or of another history.
    failure_rate: f64,
    /// The round trips since the last that was fast.
    slow_run_length: u32,
    is_distant: bool,
    /// Set from a missed acknowledgement to the next frame from the peer.
    pub is_silent: bool,
    /// Set from a fetch of the peer that was late to the next page that it has fetched. Only its hits are
    /// then waited for.
    pub is_stuck: bool,
    pub is_backlogged: bool,
    pub rarely_hits: bool,
    probe_interval: Duration,
    probed_at: Instant,
}

impl Health {
    pub fn new(now: Instant) -> Self {
        Self {
            relative_latency: 0.0,
            failure_rate: 0.0,
            slow_run_length: 0,
            is_distant: false,
            is_stuck: false,
            is_backlogged: false,
            is_silent: false,
            rarely_hits: false,
            probe_interval: MIN_PROBE_INTERVAL,
            probed_at: now,
        }
    }

    pub fn get_availability(&self) -> Availability {
        if self.is_distant {
            Availability::Distant
        } else if self.is_silent {
            Availability::Silent
        } else if self.failure_rate > MAX_FAILURE_RATE {
            Availability::Failing
        } else if self.is_backlogged {
            Availability::Backlogged
        } else if self.rarely_hits {
            Availability::SampledPages
        } else {
            Availability::AllPages
        }
    }

    /// Records that a frame was acknowledged after `round_trip`, while a fetch had `estimate`.
    pub fn record_round_trip(
        &mut self,
        round_trip: Duration,
        estimate: FetchEstimate,
        is_probe: bool,
    ) {
        let ratio = round_trip.div_duration_f64(estimate.expected_time).min(MAX_RELATIVE_LATENCY);
        let weight = if is_probe { PROBE_WEIGHT } else { SAMPLE_WEIGHT };
        self.relative_latency += weight * (ratio - self.relative_latency);
        let limit = if self.is_distant { NEAR_RELATIVE_LATENCY } else { 1.0 };
        let is_fast = ratio < FAST_RELATIVE_LATENCY
            || round_trip < estimate.min_time.mul_f64(NEAR_RELATIVE_LATENCY);
        self.slow_run_length = if is_fast { 0 } else { self.slow_run_length.saturating_add(1) };
        self.is_distant =
            self.relative_latency >= limit && self.slow_run_length >= DISTANT_RUN_LENGTH;
        if is_probe {
            // Only further reads can show whether they still fail.
            self.failure_rate -= PROBE_WEIGHT * self.failure_rate;
        }
    }

    pub fn record_read(&mut self, has_failed: bool) {
        self.failure_rate += SAMPLE_WEIGHT * (f64::from(has_failed) - self.failure_rate);
    }

    /// Returns when to send a probe, if the link needs one and has no unacknowledged frame.
    pub fn get_probe_time(&self) -> Option<Instant> {
        let is_bypassed =
            self.is_distant || self.is_backlogged || self.failure_rate > MAX_FAILURE_RATE;
        is_bypassed.then_some(self.probed_at + self.probe_interval)
    }

    /// Records that a probe is sent. The next follows twice as late, unless the link has long been in use.
    pub fn record_probe(&mut self, now: Instant) {
        self.probe_interval = if now > self.probed_at + 2 * MAX_PROBE_INTERVAL {
            MIN_PROBE_INTERVAL
        } else {
            MAX_PROBE_INTERVAL.min(2 * self.probe_interval)
        };
        self.probed_at = now;
    }
}
