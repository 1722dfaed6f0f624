//! A log node's measurements.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use porthold_core::metrics::{Histogram, Registry};

use crate::shared::Shared;

/// Times the writes of the log's disk.
#[derive(Default)]
pub(crate) struct SyncTimer {
    durations: Histogram,
    /// A write that hangs adds nothing to `durations`.
    started_at: Mutex<Option<Instant>>,
}

impl SyncTimer {
    /// Runs `write`, which one thread at a time does.
    pub fn measure_write<T>(&self, write: impl FnOnce() -> T) -> T {
        let started_at = *self.started_at.lock().insert(Instant::now());
        let output = write();
        *self.started_at.lock() = None;
        self.durations.record_duration(started_at.elapsed());
        output
    }

    fn collect_metrics(&self, registry: &mut Registry) {
        let help = "The time to write and sync each group of entries.";
        registry.add_histogram("log_sync_seconds", help, [&self.durations]);
        let age = self.started_at.lock().map_or(Duration::ZERO, |time| time.elapsed());
        registry.add_gauge("log_pending_sync_seconds", "The age of the write in progress.", age);
    }
}

impl Shared {
    pub(crate) fn collect_metrics(&self, registry: &mut Registry) {
        self.collect_consensus_metrics(registry);
        self.collect_id_metrics(registry);
        self.collect_subscription_metrics(registry);
        self.collect_storage_metrics(registry);
        self.sync_timer.collect_metrics(registry);
        self.index.collect_metrics(registry);
    }

    fn collect_consensus_metrics(&self, registry: &mut Registry) {
        let is_leader = self
            .get_consensus()
            .is_ok_and(|consensus| consensus.view.borrow().leadership.is_some());
        registry.add_gauge("log_term", "The consensus term.", &self.term);
        registry.add_gauge("log_is_leader", "1 on the log's leader.", is_leader);
        registry.add_gauge(
            "log_is_current",
            "1 while this node is in step with the leader.",
            self.is_current(),
        );
        registry.add_gauge(
            "log_observed_lsn",
            "The highest LSN that another node has reported.",
            self.observations.get_highest_lsn(),
        );
    }

    fn collect_id_metrics(&self, registry: &mut Registry) {
        registry.add_gauge(
            "log_undated_id_bytes",
            "The size of the undated commit ids.",
            &self.undated_id_bytes,
        );
        registry.add_gauge(
            "log_dated_id_bytes",
            "The size of the dated commit ids.",
            &self.dated_id_bytes,
        );
        registry.add_gauge(
            "log_id_budget_bytes",
            "The budget of undated ids.",
            &self.id_budget_bytes,
        );
        registry.add_gauge(
            "log_id_budget_remaining_seconds",
            "The time until undated ids fill their budget, at the last minute's rate.",
            &self.id_budget_remaining_seconds,
        );
    }

    fn collect_subscription_metrics(&self, registry: &mut Registry) {
        registry.add_gauge(
            "log_forwarded_streams",
            "Streams that this follower carries to the leader.",
            Arc::strong_count(&self.forwarded_streams) - 1,
        );
        registry.add_gauge(
            "log_subscribers",
            "Subscriptions to the log.",
            self.subscribers.receiver_count(),
        );
        registry.add_gauge(
            "log_shard_subscribers",
            "Subscriptions to one shard's records.",
            self.shard_subscribers.receiver_count(),
        );
        registry.add_counter(
            "log_shard_split_bytes_total",
            "Log bytes split by shard.",
            &self.shard_cache.split_bytes,
        );
        registry.add_gauge(
            "log_max_bytes_per_second",
            "The rate to which flow control slows commits, or 0.",
            self.flow_control.compute_max_rate().unwrap_or(0.0) as u64,
        );
    }

    fn collect_storage_metrics(&self, registry: &mut Registry) {
        registry.add_gauge(
            "log_is_disk_low",
            "1 while disk space or descriptors are low.",
            self.is_short_of_space(),
        );
        registry.add_gauge(
            "log_is_disk_full",
            "1 while the node takes no entries for lack of disk space.",
            self.lacks_space(),
        );
        let Some(storage) = self.storage.get() else { return };
        let table = storage.table.read();
        let (start_lsn, segment_count) = (table.get_checkpoint().end_lsn, table.count_segments());
        let entry_count = table.get_committed().index;
        let gap = table.get_committed().get_gaps().last();
        let (after_lsn, through_lsn) = gap.map_or((0, 0), |gap| (gap.after_lsn, gap.through_lsn));
        drop(table);
        registry.add_gauge("log_start_lsn", "The LSN to which the log is truncated.", start_lsn);
        registry.add_gauge(
            "log_gap_after_lsn",
            "The LSN before the last restore's gap.",
            after_lsn,
        );
        registry.add_gauge(
            "log_gap_through_lsn",
            "The last LSN of the last restore's gap.",
            through_lsn,
        );
        registry.add_counter("log_entries_total", "Committed consensus entries.", entry_count);
        registry.add_gauge("log_segments", "Segment files.", segment_count);
    }
}
