//! The disk budget of the undated ids: its size, whether it is full, and when it will be.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use porthold_core::{CommitIdEntry, Lsn};
use porthold_protocol::wire::LogCommitIdFile;

use super::archive::FILES_PER_RETENTION;
use crate::shared::Shared;

const ENTRY_BYTES: u64 = CommitIdEntry::BYTES as u64;
/// The default budget is this fraction of the disk space that is free or holds undated ids.
const DEFAULT_DISK_DIVISOR: u64 = 4;
/// More than a day at 30,000 commits a second. It bounds the index, which is 8% of it, in memory.
const MAX_DEFAULT_BYTES: u64 = 128 << 30;
/// The rate of new ids is the mean of this period.
const RATE_WINDOW: Duration = Duration::from_secs(60);
/// A shorter period counts as this long, so that one batch after a start predicts no full budget.
const MIN_RATE_WINDOW: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct BudgetMonitor {
    /// The bytes by which the ids have grown since this process started.
    added_bytes: u64,
    previous_used_bytes: Option<u64>,
    /// The values of `added_bytes` in the last [`RATE_WINDOW`], oldest first.
    samples: VecDeque<(Instant, u64)>,
    warned_at: Option<Instant>,
}

impl BudgetMonitor {
    /// Updates the budget's flag and metrics. `pending_count` undated ids are not in `files` yet.
    pub fn check_budget(
        &mut self,
        shared: &Shared,
        files: &[LogCommitIdFile],
        pending_count: u64,
        free_bytes: u64,
    ) {
        let measure_ids_after = |Lsn(expired_lsn)| {
            let kept_files = files.iter().filter(|file| file.through_lsn > expired_lsn);
            (kept_files.map(|file| file.entry_count).sum::<u64>() + pending_count) * ENTRY_BYTES
        };
        let used_bytes = measure_ids_after(Lsn(0));
        let budget_bytes = match shared.cluster.settings.commit_id_budget {
            Some(size) => size.as_u64(),
            None => compute_default_budget(free_bytes, used_bytes),
        };
        let retention = shared.options.undated_id_retention;
        let bytes_per_second = self.measure_growth(used_bytes);
        let remaining_time =
            predict_full_budget(budget_bytes, bytes_per_second, retention, |elapsed| {
                let age = retention.saturating_sub(elapsed);
                let expired_lsn = shared.retention_clocks.lock().archived.find_lsn_older_than(age);
                measure_ids_after(expired_lsn)
            });
        let remaining_seconds = remaining_time.unwrap_or(retention).as_secs();
        shared.undated_id_bytes.store(used_bytes, Ordering::Relaxed);
        shared.id_budget_bytes.store(budget_bytes, Ordering::Relaxed);
        shared.id_budget_remaining_seconds.store(remaining_seconds, Ordering::Relaxed);
        let is_full = used_bytes >= budget_bytes;
        let was_full = shared.is_id_budget_full.swap(is_full, Ordering::Relaxed);
        let is_warning_due = self.warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL);
        if (is_full && !was_full) || (remaining_time.is_some() && is_warning_due) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                used_bytes,
                budget_bytes,
                remaining_seconds,
                "undated commit ids fill commit_id_budget in remaining_seconds, and new ones are \
                 then refused: use ids of the form since-lsn:LSN:SUFFIX or UUIDv7 ids, or raise \
                 that setting"
            );
        }
    }

    /// Returns the bytes of new ids in each second. Expired ids do not reduce it.
    fn measure_growth(&mut self, used_bytes: u64) -> f64 {
        let now = Instant::now();
        let previous_used_bytes = self.previous_used_bytes.replace(used_bytes);
        self.added_bytes += used_bytes.saturating_sub(previous_used_bytes.unwrap_or(used_bytes));
        self.samples.retain(|(time, _)| now - *time <= RATE_WINDOW);
        self.samples.push_back((now, self.added_bytes));
        let (start, start_bytes) = self.samples[0];
        (self.added_bytes - start_bytes) as f64 / (now - start).max(MIN_RATE_WINDOW).as_secs_f64()
    }
}

fn compute_default_budget(free_bytes: u64, used_bytes: u64) -> u64 {
    ((free_bytes + used_bytes) / DEFAULT_DISK_DIVISOR).min(MAX_DEFAULT_BYTES)
}

/// Returns the time until the ids reach `budget_bytes`, or `None` if they do not within `retention`,
/// and so never do at this rate. `measure_kept_ids` returns what remains of today's ids after a time.
fn predict_full_budget(
    budget_bytes: u64,
    bytes_per_second: f64,
    retention: Duration,
    measure_kept_ids: impl Fn(Duration) -> u64,
) -> Option<Duration> {
    let span = retention / FILES_PER_RETENTION;
    (0..FILES_PER_RETENTION).find_map(|index| {
        let start = span * index;
        let spare_bytes = budget_bytes.saturating_sub(measure_kept_ids(start));
        if spare_bytes == 0 {
            return Some(start);
        }
        let time = Duration::try_from_secs_f64(spare_bytes as f64 / bytes_per_second).ok()?;
        (time < start + span).then_some(time)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const DAY: Duration = Duration::from_secs(24 * 3600);

    #[test]
    fn default_budget_does_not_shrink_as_ids_fill_it() {
        assert_eq!(compute_default_budget(400, 0), 100);
        assert_eq!(compute_default_budget(300, 100), 100);
        assert_eq!(compute_default_budget(1 << 50, 0), MAX_DEFAULT_BYTES);
    }

    #[test]
    fn prediction_counts_the_ids_that_expire_meanwhile() {
        // Each case adds 3,600 bytes an hour.
        assert_eq!(predict_full_budget(7200, 1.0, DAY, |_| 0), Some(2 * HOUR));
        assert_eq!(predict_full_budget(100_000, 1.0, DAY, |_| 0), None);
        assert_eq!(predict_full_budget(100_000, 1.0, DAY, |_| 96_400), Some(HOUR));
        let measure_steady_ids = |elapsed| DAY.saturating_sub(elapsed).as_secs();
        assert_eq!(predict_full_budget(100_000, 1.0, DAY, measure_steady_ids), None);
    }

    #[test]
    fn idle_log_fills_no_budget_unless_it_is_full() {
        assert_eq!(predict_full_budget(100, 0.0, DAY, |_| 99), None);
        assert_eq!(predict_full_budget(100, 0.0, DAY, |_| 100), Some(Duration::ZERO));
    }
}
