//! When a client first saw each LSN on any replica, which shows how far another replica lags.

use std::collections::VecDeque;
use std::time::Duration;

use porthold_core::Lsn;
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
/// The samples cover at least 256 ms.
const MAX_SAMPLE_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(super) struct LsnHistory {
    /// Ascending in both fields.
    samples: VecDeque<(Lsn, Instant)>,
}

impl LsnHistory {
    #[inline]
    pub fn record_lsn(&mut self, lsn: Lsn, now: Instant) {
        if let Some(&(last_lsn, seen_at)) = self.samples.back()
            && (lsn <= last_lsn || now < seen_at + SAMPLE_INTERVAL)
        {
            return;
        }
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((lsn, now));
    }

    /// Returns a lower bound on how long before `time` a replica had passed `lsn`.
    #[inline]
    pub fn measure_lag(&self, lsn: Lsn, time: Instant) -> Duration {
        let index = self.samples.partition_point(|&(sample_lsn, _)| sample_lsn <= lsn);
        self.samples.get(index).map_or(Duration::ZERO, |&(_, seen_at)| time - seen_at)
    }
}
