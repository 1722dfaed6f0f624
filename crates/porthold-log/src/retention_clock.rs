//! Maps a retention period to an LSN, across restarts and lost disks.
//!
//! The samples use the wall clock, are saved in the manifest, and are copied by recovery. If each
//! process started from no samples, restarts that come more often than the period would keep the
//! log and every page version for ever. A wrong clock changes only how long those are kept.

use std::time::{Duration, SystemTime};

use porthold_config::Settings;
use porthold_core::Lsn;
use porthold_protocol::wire::LogRetentionSamples;
use porthold_protocol::wire::log_retention_samples::Sample;

/// Bounds the number of samples, and so the resolution.
const SAMPLES_PER_PERIOD: u64 = 64;

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(crate) struct RetentionClock {
    period_ms: u64,
    /// Ascending in both fields. Only the first may be older than the period.
    samples: Vec<Sample>,
}

impl RetentionClock {
    fn new(period: Duration) -> Self {
        Self { period_ms: period.as_millis().try_into().unwrap_or(u64::MAX), samples: Vec::new() }
    }

    /// Records that `lsn` has been reached, and returns an LSN that was reached a period ago.
    pub fn advance(&mut self, lsn: Lsn) -> Lsn {
        self.advance_at(get_unix_ms(), lsn)
    }

    fn advance_at(&mut self, now_ms: u64, Lsn(lsn): Lsn) -> Lsn {
        // After the clock is set back, a sample from the future would block all later ones.
        self.samples.iter_mut().for_each(|sample| sample.unix_ms = sample.unix_ms.min(now_ms));
        self.add_sample(Sample { unix_ms: now_ms, lsn });
        let is_expired = |sample: &Sample| now_ms - sample.unix_ms >= self.period_ms;
        let Some(index) = self.samples.iter().rposition(is_expired) else { return Lsn(0) };
        self.samples.drain(..index);
        Lsn(self.samples[0].lsn)
    }

    fn add_sample(&mut self, sample: Sample) {
        let interval_ms = self.period_ms / SAMPLES_PER_PERIOD;
        if self.samples.last().is_none_or(|last| {
            sample.lsn > last.lsn && sample.unix_ms >= last.unix_ms.saturating_add(interval_ms)
        }) {
            self.samples.push(sample);
        }
    }

    fn merge_samples(&mut self, others: &[Sample]) {
        let mut samples = [&std::mem::take(&mut self.samples), others].concat();
        samples.sort_unstable_by_key(|sample| (sample.unix_ms, sample.lsn));
        samples.into_iter().for_each(|sample| self.add_sample(sample));
    }
}

pub(crate) struct RetentionClocks {
    /// What every page node holds durably, over `log_retention`. It bounds truncation.
    pub applied: RetentionClock,
    /// The last commit, over `retention`. A primary that has just started takes its horizon from it.
    pub committed: RetentionClock,
}

impl RetentionClocks {
    pub fn new(settings: &Settings) -> Self {
        Self {
            applied: RetentionClock::new(settings.log_retention),
            committed: RetentionClock::new(settings.retention),
        }
    }

    pub fn encode(&self) -> LogRetentionSamples {
        let (applied, committed) = (self.applied.samples.clone(), self.committed.samples.clone());
        LogRetentionSamples { applied, committed }
    }

    /// Adds the samples of a manifest or of another node.
    pub fn merge_samples(&mut self, samples: &LogRetentionSamples) {
        self.applied.merge_samples(&samples.applied);
        self.committed.merge_samples(&samples.committed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trails_by_one_period_across_copies_and_keeps_few_samples() {
        let period = Duration::from_secs(64);
        let mut clock = RetentionClock::new(period);
        for now_ms in (0..300_000_u64).step_by(250) {
            if now_ms % 10_000 == 0 {
                let previous = std::mem::replace(&mut clock, RetentionClock::new(period));
                clock.merge_samples(&previous.samples);
                clock.merge_samples(&previous.samples);
            }
            let expected = Lsn(now_ms.saturating_sub(64_000) / 1000 * 1000);
            assert_eq!(clock.advance_at(now_ms, Lsn(now_ms)), expected);
            assert!(clock.samples.len() <= 65);
        }
    }

    #[test]
    fn resumes_one_period_after_the_clock_is_set_back() {
        let mut clock = RetentionClock::new(Duration::from_secs(1));
        clock.advance_at(9_000_000, Lsn(10));
        assert_eq!(clock.advance_at(5_000, Lsn(20)), Lsn(0));
        assert_eq!(clock.advance_at(6_000, Lsn(30)), Lsn(10));
        assert_eq!(clock.advance_at(7_000, Lsn(30)), Lsn(30));
    }
}
