//! A node's lag behind the log, as a duration.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Registry;
use crate::Lsn;

/// At this count, every other sample is dropped.
const MAX_SAMPLE_COUNT: usize = 1024;

/// Remembers when each end of the log that the node has not applied was first seen.
#[derive(Debug, Default)]
pub struct LagMeter(Mutex<VecDeque<(Instant, Lsn)>>);

impl LagMeter {
    /// Records that the log has reached `end_lsn`, and the node `applied_lsn`.
    pub fn record_log_end(&self, end_lsn: Lsn, applied_lsn: Lsn) {
        let mut samples = self.0.lock();
        while samples.pop_front_if(|(_, lsn)| *lsn <= applied_lsn).is_some() {}
        if samples.len() == MAX_SAMPLE_COUNT {
            *samples = samples.iter().step_by(2).copied().collect();
        }
        if end_lsn > samples.back().map_or(applied_lsn, |&(_, lsn)| lsn) {
            samples.push_back((Instant::now(), end_lsn));
        }
    }

    /// Returns for how long the log is known to have been past `applied_lsn`.
    pub fn measure_lag(&self, applied_lsn: Lsn) -> Duration {
        let oldest = self.0.lock().iter().copied().find(|&(_, lsn)| lsn > applied_lsn);
        oldest.map_or(Duration::ZERO, |(seen_at, _)| seen_at.elapsed())
    }

    /// Adds `lag_seconds` to `registry`.
    pub fn collect_metrics(&self, applied_lsn: Lsn, registry: &mut Registry) {
        let help = "For how long the log is known to have had records that are not applied here.";
        registry.add_gauge("lag_seconds", help, self.measure_lag(applied_lsn));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn measures_the_age_of_the_oldest_unapplied_end_in_bounded_memory() {
        let meter = LagMeter::default();
        for second in 1..=5000 {
            meter.record_log_end(Lsn(10 * second), Lsn(0));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert!(meter.0.lock().len() <= MAX_SAMPLE_COUNT);
        assert_eq!(meter.measure_lag(Lsn(0)), Duration::from_secs(5000));
        assert_eq!(meter.measure_lag(Lsn(49_970)), Duration::from_secs(3));
        assert_eq!(meter.measure_lag(Lsn(50_000)), Duration::ZERO);
    }
}
