//! The log's retention periods, measured in running time (invariant 16).
//!
//! The ages are saved in the manifest, and are copied by recovery. If each process started from
//! none, restarts that come more often than a period would keep its data for ever.

use std::time::Duration;

use porthold_config::Settings;
use porthold_core::{Lsn, LsnAge, RetentionClock, RunningClock};
use porthold_protocol::wire::LogRetentionSamples;
use porthold_protocol::wire::log_retention_samples::Sample;

use crate::LogOptions;
use crate::replicated_holds::ReplicatedHolds;

/// Bounds the number of samples, and so the resolution.
const SAMPLES_PER_PERIOD: u32 = 64;

pub(crate) struct RetentionClocks {
    /// What every page node holds durably, over `log_retention`. It bounds truncation.
    pub applied: RetentionClock,
    /// The last commit, over `retention`. A primary that has just started takes its horizon from it.
    pub committed: RetentionClock,
    /// The last commit, over `max_snapshot_age`. It limits the holds of long reads.
    pub held: RetentionClock,
    /// The end of the newest archive file, over `undated_id_retention`.
    pub archived: RetentionClock,
    pub holds: ReplicatedHolds,
}

impl RetentionClocks {
    pub fn new(settings: &Settings, options: &LogOptions) -> Self {
        let create_clock = |period| {
            let clock = RunningClock::new(options.maintenance_interval);
            RetentionClock::new(clock, period, period / SAMPLES_PER_PERIOD)
        };
        Self {
            applied: create_clock(settings.log_retention),
            committed: create_clock(settings.retention),
            held: create_clock(settings.max_snapshot_age),
            archived: create_clock(options.undated_id_retention),
            holds: ReplicatedHolds::Paused(Vec::new()),
        }
    }

    pub fn encode(&mut self) -> LogRetentionSamples {
        LogRetentionSamples {
            applied: self.applied.list_ages().map(encode_sample).collect(),
            committed: self.committed.list_ages().map(encode_sample).collect(),
            held: self.held.list_ages().map(encode_sample).collect(),
            archived: self.archived.list_ages().map(encode_sample).collect(),
            holds: self.holds.encode(),
        }
    }

    /// Adds the samples of a manifest or of another node.
    pub fn merge_samples(&mut self, samples: &LogRetentionSamples) {
        self.applied.merge_ages(samples.applied.iter().map(decode_sample));
        self.committed.merge_ages(samples.committed.iter().map(decode_sample));
        self.held.merge_ages(samples.held.iter().map(decode_sample));
        self.archived.merge_ages(samples.archived.iter().map(decode_sample));
        self.holds.merge_holds(&samples.holds);
    }
}

fn encode_sample(LsnAge { lsn: Lsn(lsn), age }: LsnAge) -> Sample {
    Sample { lsn, age_ms: age.as_millis() as u64 }
}

fn decode_sample(sample: &Sample) -> LsnAge {
    LsnAge { lsn: Lsn(sample.lsn), age: Duration::from_millis(sample.age_ms) }
}
