//! Maps the retention period to an LSN.

use std::collections::VecDeque;
use std::time::Duration;

use porthold_core::Lsn;
use tokio::time::Instant;

/// Samples of the last commit's LSN over the retention period.
///
/// A sample says only that every lower LSN was superseded by its time, so it is valid on any
/// compute, however late. Replicas keep samples too, so that a failover does not stall the horizon.
pub(crate) struct RetentionClock {
    retention: Duration,
    sample_interval: Duration,
    /// At most `retention / sample_interval + 1` samples, oldest first.
    samples: VecDeque<(Instant, Lsn)>,
    expired_lsn: Lsn,
}

impl RetentionClock {
    pub fn new(retention: Duration, sample_interval: Duration) -> Self {
        Self { retention, sample_interval, samples: VecDeque::new(), expired_lsn: Lsn(0) }
    }

    /// Records that `commit_lsn` is durable now, and returns an LSN below which every LSN was
    /// superseded at least `retention` ago.
    pub fn advance(&mut self, commit_lsn: Lsn) -> Lsn {
        let now = Instant::now();
        let is_due =
            |&(at, lsn): &(Instant, Lsn)| commit_lsn > lsn && now - at >= self.sample_interval;
        if self.samples.back().is_none_or(is_due) {
            self.samples.push_back((now, commit_lsn));
        }
        while let Some((_, lsn)) = self.samples.pop_front_if(|(at, _)| now - *at >= self.retention)
        {
            self.expired_lsn = lsn;
        }
        self.expired_lsn
    }
}
