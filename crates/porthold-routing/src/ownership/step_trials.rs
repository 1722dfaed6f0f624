//! Finds out whether the reads of queries that have no key are faster at the owners of their pages.
//!
//! They are if the data outgrows one cache and fits in all, since each then saves a peer read. Otherwise
//! spreading a query's reads only makes the client's batches smaller. See `journal/design/affinity.md`.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The mean number of reads from one trial to the next.
const TRIAL_INTERVAL: u32 = 32;
/// A client with fewer reads than this makes no trial.
const INITIAL_READ_COUNT: u32 = 256;
/// A mean follows about this many trials, and counts once it has had as many.
const MEAN_TRIAL_COUNT: u32 = 64;
/// Reads start going to their owners below the first of these ratios of latencies, and stop above the second.
const START_RATIO: f64 = 0.7;
const STOP_RATIO: f64 = 0.9;

/// Where a read of a query with no key goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepTarget {
    /// The replica of the query's last read, or for its first the least loaded.
    QueryReplica,
    /// The owner of the read's first page.
    Owner,
}

/// The choice for one read.
#[derive(Clone, Copy, Debug)]
pub struct StepPlan {
    /// Where it goes.
    pub target: StepTarget,
    /// Whether `target` was drawn at random, and its latency should be passed to [`StepTrials::record_trial`].
    pub is_trial: bool,
}

/// The moving geometric mean of latencies, which a few stalls do not dominate.
#[derive(Debug, Default)]
struct LatencyMean {
    log_seconds: f64,
    trial_count: u32,
}

/// One client's comparison of the two targets.
#[derive(Debug)]
pub struct StepTrials {
    target: StepTarget,
    /// By target.
    means: [LatencyMean; 2],
    reads_until_trial: u32,
    random: SmallRng,
}

impl StepTrials {
    /// Creates a comparison in which reads stay with their queries. `seed` selects the trials.
    pub fn new(seed: u64) -> Self {
        Self {
            target: StepTarget::QueryReplica,
            means: Default::default(),
            reads_until_trial: INITIAL_READ_COUNT,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Chooses the target of the next read.
    #[inline]
    pub fn plan_step(&mut self) -> StepPlan {
        if self.reads_until_trial > 0 {
            self.reads_until_trial -= 1;
            return StepPlan { target: self.target, is_trial: false };
        }
        // A fixed interval could select the same step of every query.
        self.reads_until_trial = self.random.random_range(0..2 * TRIAL_INTERVAL - 1);
        let is_owner = self.random.random();
        let target = if is_owner { StepTarget::Owner } else { StepTarget::QueryReplica };
        StepPlan { target, is_trial: true }
    }

    /// Records that a trial of `target` took `latency`.
    pub fn record_trial(&mut self, target: StepTarget, latency: Duration) {
        let mean = &mut self.means[target as usize];
        mean.trial_count = MEAN_TRIAL_COUNT.min(mean.trial_count + 1);
        let log_seconds = latency.max(Duration::from_micros(1)).as_secs_f64().ln();
        mean.log_seconds += (log_seconds - mean.log_seconds) / f64::from(mean.trial_count);
        if self.means.iter().any(|mean| mean.trial_count < MEAN_TRIAL_COUNT) {
            return;
        }
        let [replica_mean, owner_mean] = &self.means;
        let ratio = (owner_mean.log_seconds - replica_mean.log_seconds).exp();
        if ratio < START_RATIO {
            self.target = StepTarget::Owner;
        } else if ratio > STOP_RATIO {
            self.target = StepTarget::QueryReplica;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 20,000 reads, of which `miss_share` take 400 us longer away from their owners. Every latency varies by
    /// a factor of four. Returns the share of the last 10,000 that went to their owners.
    fn measure_owner_share(trials: &mut StepTrials, miss_share: f64) -> f64 {
        let mut random = SmallRng::seed_from_u64(2);
        let mut owner_count = 0;
        for index in 0..20_000 {
            let StepPlan { target, is_trial } = trials.plan_step();
            let is_miss = target == StepTarget::QueryReplica && random.random_bool(miss_share);
            let latency = Duration::from_micros(if is_miss { 550 } else { 150 });
            if is_trial {
                trials.record_trial(target, latency.mul_f64(random.random_range(0.5..2.0)));
            }
            owner_count += u32::from(index >= 10_000 && target == StepTarget::Owner);
        }
        f64::from(owner_count) / 10_000.0
    }

    #[test]
    fn reads_go_to_their_owners_only_while_that_is_faster() {
        let trials = &mut StepTrials::new(1);
        for (miss_share, expected_share) in [(0.0, 0.0), (0.8, 1.0), (0.5, 1.0), (0.0, 0.0)] {
            let share = measure_owner_share(trials, miss_share);
            assert!((share - expected_share).abs() < 0.03, "miss_share={miss_share} share={share}");
        }
    }
}
