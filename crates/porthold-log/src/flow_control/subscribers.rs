//! How fast a node's subscribers receive the log, from the positions that they report.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::Lsn;
use tokio::time::Instant;

/// A subscriber is behind if it waits for the network, and its backlog takes this long at its rate.
const MAX_LAG_SECONDS: f64 = 0.5;
/// It starves once it has been behind for this long. By then it has moved to a faster node, if it can.
const STARVATION_DELAY: Duration = Duration::from_millis(700);
/// For this long after two have starved together, one is enough. TCP can leave a single connection
/// with too small a share of a full link for many seconds.
const SHARED_STARVATION_MEMORY: Duration = Duration::from_secs(15);
/// A subscriber that has not reported for this long is frozen or dead.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// The time constant of a subscriber's rate.
const RATE_WINDOW: Duration = Duration::from_millis(400);
/// The log gets this share of the rate that the link can carry, and the rest shrinks the backlog. It
/// falls from the maximum by `SHARE_PER_LAG_SECOND`.
const MAX_SHARE: f64 = 0.9;
const MIN_SHARE: f64 = 0.5;
const SHARE_PER_LAG_SECOND: f64 = 0.25;

#[derive(Default)]
pub(crate) struct Subscribers {
    list: Mutex<Vec<Weak<Subscriber>>>,
    /// When two last starved together.
    shared_starvation_at: Mutex<Option<Instant>>,
}

/// One subscription. It counts until it is dropped.
pub(crate) struct Subscriber(Mutex<Progress>);

#[derive(Clone, Copy)]
struct Progress {
    /// How much of the log's bytes it is sent.
    log_share: f64,
    received_lsn: Lsn,
    reported_at: Instant,
    /// How fast `received_lsn` rises.
    bytes_per_second: f64,
    /// How long its backlog takes at that rate.
    lag_seconds: f64,
    /// When a report last showed that it was not behind.
    timely_at: Instant,
}

impl Progress {
    fn is_starving(&self, now: Instant) -> bool {
        self.timely_at < self.reported_at && now - self.timely_at >= STARVATION_DELAY
    }
}

impl Subscribers {
    /// Adds a subscription that is sent about `log_share` of the log's bytes.
    pub fn add_subscriber(&self, start_lsn: Lsn, log_share: f64) -> Arc<Subscriber> {
        let now = Instant::now();
        let subscriber = Arc::new(Subscriber(Mutex::new(Progress {
            log_share,
            received_lsn: start_lsn,
            reported_at: now,
            bytes_per_second: 0.0,
            lag_seconds: 0.0,
            timely_at: now,
        })));
        let mut subscribers = self.list.lock();
        subscribers.retain(|subscriber| subscriber.strong_count() > 0);
        subscribers.push(Arc::downgrade(&subscriber));
        subscriber
    }

    /// If subscribers starve, returns the log's rate at which all would catch up.
    ///
    /// What the node sends is then all that its link can carry. TCP divides that unevenly, so no
    /// single subscriber's rate is a measure of it.
    pub fn compute_max_rate(&self) -> Option<f64> {
        let now = Instant::now();
        let mut sent_bytes_per_second = 0.0;
        let mut copy_count = 0.0;
        let mut lags = Vec::new();
        for subscriber in self.list.lock().iter().filter_map(Weak::upgrade) {
            let progress = *subscriber.0.lock();
            if now - progress.reported_at < REPORT_LIFETIME {
                sent_bytes_per_second += progress.log_share * progress.bytes_per_second;
                copy_count += progress.log_share;
                if progress.is_starving(now) {
                    lags.push(progress.lag_seconds);
                }
            }
        }
        let mut shared_starvation_at = self.shared_starvation_at.lock();
        if lags.len() >= 2 {
            *shared_starvation_at = Some(now);
        }
        if shared_starvation_at.is_none_or(|time| now - time >= SHARED_STARVATION_MEMORY) {
            return None;
        }
        let lag_seconds = lags.into_iter().max_by(f64::total_cmp)?;
        let share = MAX_SHARE - SHARE_PER_LAG_SECOND * (lag_seconds - MAX_LAG_SECONDS);
        Some(share.max(MIN_SHARE) * sent_bytes_per_second / copy_count)
    }
}

impl Subscriber {
    /// Records a report. One that is not `is_waiting` spends its time on the records that it has.
    pub fn record_report(&self, received_lsn: Lsn, is_waiting: bool, committed_lsn: Lsn) {
        let now = Instant::now();
        let progress = &mut *self.0.lock();
        let interval = (now - progress.reported_at).max(Duration::from_millis(1));
        let received_bytes = received_lsn.0.saturating_sub(progress.received_lsn.0);
        let weight = 1.0 - (-interval.div_duration_f64(RATE_WINDOW)).exp();
        let rate = received_bytes as f64 / interval.as_secs_f64();
        progress.bytes_per_second += weight * (rate - progress.bytes_per_second);
        progress.received_lsn = received_lsn;
        progress.reported_at = now;
        let backlog_bytes = committed_lsn.0.saturating_sub(received_lsn.0);
        progress.lag_seconds = backlog_bytes as f64 / progress.bytes_per_second.max(1.0);
        if !is_waiting || progress.lag_seconds <= MAX_LAG_SECONDS {
            progress.timely_at = now;
        }
    }
}
