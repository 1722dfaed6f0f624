//! What recent fetches show of the path to the page service, for work that is optional.

use std::time::Duration;

use tokio::time::Instant;

/// Fetches are late if their average latency exceeds twice the lowest by this.
const LATE_SECONDS: f64 = 0.02;
/// The lowest latency rises by this share of the elapsed time, in case the service has become slower.
const MIN_LATENCY_DRIFT: f64 = 1e-4;

pub(crate) struct Congestion {
    /// The moving average of successful fetches that did not queue in their source.
    latency_seconds: f64,
    min_latency_seconds: f64,
    sampled_at: Instant,
}

impl Congestion {
    pub(super) fn new() -> Self {
        Self {
            latency_seconds: 0.003,
            min_latency_seconds: f64::INFINITY,
            sampled_at: Instant::now(),
        }
    }

    pub(super) fn record_latency(&mut self, started_at: Instant, now: Instant) {
        let seconds = (now - started_at).as_secs_f64();
        self.latency_seconds += (seconds - self.latency_seconds) / 32.0;
        let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
        self.min_latency_seconds =
            seconds.min(self.min_latency_seconds + MIN_LATENCY_DRIFT * elapsed.as_secs_f64());
    }

    /// Returns whether fetches queue on the network or at the service, which precedes a full window.
    /// A slow link delays the replies that would show it, so `pending_age`, of one in flight, counts too.
    pub(crate) fn are_fetches_late(&self, pending_age: Duration) -> bool {
        self.latency_seconds.max(pending_age.as_secs_f64())
            > 2.0 * self.min_latency_seconds + LATE_SECONDS
    }

    pub(crate) fn get_min_latency(&self) -> Duration {
        Duration::try_from_secs_f64(self.min_latency_seconds).unwrap_or_default()
    }

    pub(crate) fn get_fetch_latency(&self) -> Duration {
        Duration::from_secs_f64(self.latency_seconds)
    }
}
