//! Running time, which every expiry needs (invariant 16). See `journal/design/running-time.md`.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::Lsn;

/// Counts the time in which its owner runs. It never reads the wall clock.
///
/// A long gap between two readings is a pause or a jump of the monotonic clock, and counts only as
/// two tick intervals, or as a second if that is more.
#[derive(Debug)]
pub struct RunningClock {
    max_step: Duration,
    read_at: Instant,
    running_time: Duration,
}

impl RunningClock {
    /// Returns a clock at zero, whose owner calls [`Self::advance`] every `tick_interval` or sooner.
    pub fn new(tick_interval: Duration) -> Self {
        let max_step = tick_interval.saturating_mul(2).max(Duration::from_secs(1));
        Self { max_step, read_at: Instant::now(), running_time: Duration::ZERO }
    }

    /// Returns the running time since [`Self::new`].
    pub fn advance(&mut self) -> Duration {
        let previous = std::mem::replace(&mut self.read_at, Instant::now());
        self.running_time += (self.read_at - previous).min(self.max_step);
        self.running_time
    }
}

/// States that `lsn` was reached at least `age` ago. That stays true later, and on any machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LsnAge {
    /// The LSN.
    pub lsn: Lsn,
    /// The running time since it was reached.
    pub age: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    /// The running time at which `lsn` was reached. Negative if that was before the clock's start.
    reached_ns: i128,
    lsn: Lsn,
}

/// Maps a retention period to an LSN, by running time.
///
/// [`Self::list_ages`] and [`Self::merge_ages`] carry that time to another process.
#[derive(Debug)]
pub struct RetentionClock {
    clock: RunningClock,
    period: Duration,
    sample_interval: Duration,
    /// Ascending in both fields. After [`Self::advance`], only the first may be a period old.
    samples: VecDeque<Sample>,
}

fn convert_to_ns(duration: Duration) -> i128 {
    duration.as_nanos() as i128
}

impl RetentionClock {
    /// Returns a clock that keeps one sample for each `sample_interval` of `period`, and so may be
    /// that much late.
    pub fn new(clock: RunningClock, period: Duration, sample_interval: Duration) -> Self {
        Self { clock, period, sample_interval, samples: VecDeque::new() }
    }

    /// Records that `lsn` has been reached, and returns an LSN that was reached a period ago, or 0.
    pub fn advance(&mut self, lsn: Lsn) -> Lsn {
        let reached_ns = convert_to_ns(self.clock.advance());
        self.add_sample(Sample { reached_ns, lsn });
        let expired_lsn = self.find_lsn_older_than(self.period);
        while self.samples.pop_front_if(|sample| sample.lsn < expired_lsn).is_some() {}
        expired_lsn
    }

    /// Returns an LSN that was reached at least `age` before the last call to [`Self::advance`], or 0.
    pub fn find_lsn_older_than(&self, age: Duration) -> Lsn {
        let limit_ns = convert_to_ns(self.clock.running_time) - convert_to_ns(age);
        let count = self.samples.partition_point(|sample| sample.reached_ns <= limit_ns);
        count.checked_sub(1).map_or(Lsn(0), |index| self.samples[index].lsn)
    }

    /// Returns the samples, oldest first. Ages stop at the period, so that those of an idle log
    /// stop changing.
    pub fn list_ages(&mut self) -> impl Iterator<Item = LsnAge> {
        let (now_ns, period) = (convert_to_ns(self.clock.advance()), self.period);
        self.samples.iter().map(move |&Sample { reached_ns, lsn }| {
            let age_ns = u64::try_from(now_ns - reached_ns).unwrap_or(u64::MAX);
            LsnAge { lsn, age: Duration::from_nanos(age_ns).min(period) }
        })
    }

    /// Adds the `ages` of another clock of the same history. An LSN gets the greater of its two
    /// ages, never their sum.
    pub fn merge_ages(&mut self, ages: impl IntoIterator<Item = LsnAge>) {
        let now_ns = convert_to_ns(self.clock.advance());
        let mut samples = Vec::from(std::mem::take(&mut self.samples));
        for LsnAge { lsn, age } in ages {
            samples.push(Sample { reached_ns: now_ns - convert_to_ns(age), lsn });
        }
        samples.sort_unstable_by_key(|sample| (sample.reached_ns, Reverse(sample.lsn)));
        let newest = samples.iter().copied().min_by_key(|sample| Reverse(sample.lsn));
        samples.into_iter().for_each(|sample| self.add_sample(sample));
        // No later sample may come to cover the newest, so it stays even within `sample_interval`.
        let last_lsn = self.samples.back().map(|sample| sample.lsn);
        self.samples.extend(newest.filter(|sample| Some(sample.lsn) > last_lsn));
    }

    fn add_sample(&mut self, sample: Sample) {
        let interval_ns = convert_to_ns(self.sample_interval);
        if self.samples.back().is_none_or(|last| {
            sample.lsn > last.lsn && sample.reached_ns - last.reached_ns >= interval_ns
        }) {
            self.samples.push_back(sample);
        }
    }
}
