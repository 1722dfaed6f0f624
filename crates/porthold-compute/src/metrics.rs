//! A compute's measurements.

use std::time::Duration;

use porthold_core::Lsn;
use porthold_core::metrics::{Histogram, LagMeter, Registry, WaitHistogram};

use crate::Compute;

porthold_core::define_counters! {
    /// Commits applied from the log.
    AppliedCommits => "applied_commits_total",
    /// Batches appended to the log.
    Appends => "appends_total",
    /// Commits whose check failed.
    Conflicts => "commit_conflicts_total",
    /// Resent commits that got their earlier outcome.
    Duplicates => "commit_duplicates_total",
    /// Commit ids dated in the future.
    FutureIds => "commit_future_ids_total",
    /// Commits refused for the log's queue or the id budget.
    Refusals => "commit_refusals_total",
    /// Waits for the log's end, each shared by a group of LATEST reads.
    LatestGroups => "latest_groups_total",
    /// Groups of LATEST reads that also waited for replay.
    DelayedLatestGroups => "latest_groups_delayed_total",
    /// Times that this compute became the primary.
    Promotions => "promotions_total",
    /// Errors of the log subscription.
    ReplayErrors => "replay_errors_total",
    /// Times that replay skipped to the log's end.
    ReplaySkips => "replay_skips_total",
    /// Requests for the log's status.
    StatusRounds => "log_status_rounds_total",
}

/// The durations that a compute measures, besides its cache's.
pub(crate) struct Timings {
    /// From queueing a commit to its outcome.
    pub commit_waits: WaitHistogram,
    pub log_end_waits: WaitHistogram,
    pub replay_waits: WaitHistogram,
    pub appends: Histogram,
    pub lag: LagMeter,
}

impl Timings {
    pub fn new() -> Self {
        Self {
            commit_waits: WaitHistogram::new("commit"),
            log_end_waits: WaitHistogram::new("log_end"),
            replay_waits: WaitHistogram::new("replay"),
            appends: Histogram::new(),
            lag: LagMeter::default(),
        }
    }

    fn collect_metrics(&self, visible_lsn: Lsn, registry: &mut Registry) {
        for waits in [&self.commit_waits, &self.log_end_waits, &self.replay_waits] {
            waits.collect_metrics(registry);
        }
        let help = "The time from sending a batch to the log's acknowledgement.";
        registry.add_histogram("append_seconds", help, [&self.appends]);
        self.lag.collect_metrics(visible_lsn, registry);
    }
}

impl Compute {
    /// Returns the compute's and the cache's metrics. [`Registry::encode_text`] formats them for Prometheus.
    pub fn gather_metrics(&self) -> Registry {
        let mut registry = Registry::new();
        self.collect_metrics(&mut registry);
        registry
    }

    /// Adds the compute's and the cache's measurements to `registry`.
    pub fn collect_metrics(&self, registry: &mut Registry) {
        let shared = &*self.shared;
        shared.cache.collect_metrics(registry);
        shared.counters.collect_metrics(registry);
        if let Some(ssd) = &shared.ssd {
            ssd.collect_metrics(registry);
        }
        let status = self.get_status();
        shared.timings.collect_metrics(status.visible_lsn, registry);
        let retention = &status.log.retention;
        let lag_bytes =
            shared.log.get_lineage().gaps().count_log_bytes(status.visible_lsn, status.log.end_lsn);
        registry.add_gauge("is_primary", "1 on the compute that commits.", status.is_primary);
        registry.add_gauge(
            "is_stale",
            "1 while the log's end is not recently known.",
            !shared.is_fresh(),
        );
        registry.add_gauge(
            "epoch",
            "The log's epoch, which each promotion raises.",
            status.log.epoch.0,
        );
        registry.add_gauge("replay_lag_bytes", "Log bytes that are not applied yet.", lag_bytes);
        registry.add_gauge("retention_horizon_lsn", "The oldest readable LSN.", retention.horizon);
        registry.add_gauge("pins", "Pinned snapshots.", retention.pins.len());
        // A large commit can hold the lock for a second, and a status request must not wait.
        let Some(guard) = shared.sequencer.try_lock_for(Duration::from_millis(1)) else { return };
        if let Some(sequencer) = &*guard {
            let (byte_count, page_count) =
                (sequencer.queue.get_bytes_in_flight(), sequencer.get_overlay_page_count());
            let (grant_count, waiter_count) =
                (sequencer.lock.get_grant_count(), sequencer.lock.count_waiters());
            drop(guard);
            registry.add_gauge("commit_bytes_in_flight", "Unacknowledged log bytes.", byte_count);
            registry.add_gauge("overlay_pages", "Pages with unacknowledged changes.", page_count);
            registry.add_counter(
                "write_lock_grants_total",
                "Grants of the write lock.",
                grant_count,
            );
            registry.add_gauge("write_lock_waiters", "Waiters for the write lock.", waiter_count);
        }
    }
}
