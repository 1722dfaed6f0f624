//! A compute's measurements.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::Compute;

#[derive(Default)]
pub(crate) struct Counters {
    pub applied_commits: AtomicU64,
    pub appends: AtomicU64,
    pub conflicts: AtomicU64,
    pub duplicates: AtomicU64,
    pub future_ids: AtomicU64,
    pub latest_groups: AtomicU64,
    pub delayed_latest_groups: AtomicU64,
    pub refusals: AtomicU64,
    pub promotions: AtomicU64,
    pub replay_errors: AtomicU64,
    pub replay_skips: AtomicU64,
    pub status_rounds: AtomicU64,
}

impl Compute {
    /// Adds the compute's and the cache's measurements to `metrics`, by Prometheus name.
    pub fn collect_metrics(&self, metrics: &mut BTreeMap<String, f64>) {
        let shared = &*self.shared;
        shared.cache.collect_metrics(metrics);
        let mut add_metric = |name: &str, value: u64| metrics.insert(name.into(), value as f64);
        let counters = &shared.counters;
        for (name, counter) in [
            ("applied_commits_total", &counters.applied_commits),
            ("appends_total", &counters.appends),
            ("commit_conflicts_total", &counters.conflicts),
            ("commit_duplicates_total", &counters.duplicates),
            ("commit_future_ids_total", &counters.future_ids),
            ("commit_refusals_total", &counters.refusals),
            ("latest_groups_total", &counters.latest_groups),
            ("latest_groups_delayed_total", &counters.delayed_latest_groups),
            ("promotions_total", &counters.promotions),
            ("replay_errors_total", &counters.replay_errors),
            ("replay_skips_total", &counters.replay_skips),
            ("log_status_rounds_total", &counters.status_rounds),
        ] {
            add_metric(name, counter.load(Ordering::Relaxed));
        }
        let status = self.get_status();
        add_metric("is_primary", status.is_primary.into());
        add_metric("is_stale", (!shared.is_fresh()).into());
        add_metric("epoch", status.log.epoch.0);
        let lag_bytes =
            shared.log.get_lineage().gaps().count_log_bytes(status.visible_lsn, status.log.end_lsn);
        add_metric("replay_lag_bytes", lag_bytes);
        add_metric("retention_horizon_lsn", status.log.retention.horizon.0);
        add_metric("pins", status.log.retention.pins.len() as u64);
        // A large commit can hold the lock for a second, and a status request must not wait.
        if let Some(guard) = shared.sequencer.try_lock_for(Duration::from_millis(1))
            && let Some(sequencer) = &*guard
        {
            add_metric("commit_bytes_in_flight", sequencer.queue.get_bytes_in_flight() as u64);
            add_metric("overlay_pages", sequencer.get_overlay_page_count() as u64);
            add_metric("write_lock_grants_total", sequencer.lock.get_grant_count());
            add_metric("write_lock_waiters", sequencer.lock.count_waiters() as u64);
        }
    }
}
