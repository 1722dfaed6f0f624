//! Real time since a run was created, and the scenario's clock, which can stop.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// An interval in which the scenario's clock runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interval {
    /// Real time minus scenario time.
    pub offset_us: u64,
    /// The scenario time at which the clock stops. Requests scheduled for it are not sent yet.
    pub limit_us: u64,
}

/// A time at which the scenario's clock started to run.
#[derive(Clone, Copy, Debug)]
pub struct ClockStart {
    pub scenario_us: u64,
    pub unix_us: u64,
}

impl std::fmt::Display for ClockStart {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [scenario_s, unix_s] = [self.scenario_us, self.unix_us].map(|time| time as f64 / 1e6);
        write!(formatter, "{scenario_s:.2} s: the clock runs from Unix time {unix_s:.3}")
    }
}

/// The scenario's clock is stopped at 0 until the first interval is set.
#[derive(Debug)]
pub struct Clock {
    origin: Instant,
    origin_us: u64,
    offset_us: AtomicU64,
    limit_us: AtomicU64,
}

impl Clock {
    /// Creates a clock whose real time is `origin_us` at `origin`.
    pub fn new(origin: Instant, origin_us: u64) -> Self {
        Self { origin, origin_us, offset_us: AtomicU64::new(0), limit_us: AtomicU64::new(0) }
    }

    pub fn get_real_us(&self) -> u64 {
        self.origin_us + self.origin.elapsed().as_micros() as u64
    }

    pub fn to_instant(&self, real_us: u64) -> Instant {
        self.origin + Duration::from_micros(real_us.saturating_sub(self.origin_us))
    }

    pub fn get_scenario_us(&self) -> u64 {
        let interval = self.get_interval();
        self.get_real_us().saturating_sub(interval.offset_us).min(interval.limit_us)
    }

    pub fn get_interval(&self) -> Interval {
        // A reader that sees a limit also sees the offset that was stored before it.
        let limit_us = self.limit_us.load(Acquire);
        Interval { offset_us: self.offset_us.load(Relaxed), limit_us }
    }

    /// Returns when the clock starts to run, if `interval` restarts it.
    pub fn set_interval(&self, interval: Interval) -> Option<ClockStart> {
        let previous = self.get_interval();
        self.offset_us.store(interval.offset_us, Relaxed);
        self.limit_us.store(interval.limit_us, Release);
        (interval.offset_us != previous.offset_us).then(|| {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let real_us = previous.limit_us + interval.offset_us;
            let unix_us = (now.as_micros() as u64 + real_us).saturating_sub(self.get_real_us());
            ClockStart { scenario_us: previous.limit_us, unix_us }
        })
    }

    /// Sleeps until `scenario_us`, which must not be past the current interval's limit.
    pub async fn sleep_until(&self, scenario_us: u64) {
        let instant = self.to_instant(scenario_us + self.get_interval().offset_us);
        tokio::time::sleep_until(instant.into()).await;
    }
}
