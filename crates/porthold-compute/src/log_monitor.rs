//! Learns the log's end (invariant 9): on demand for linearizable reads, and periodically for
//! staleness and failover.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use porthold_core::{Deadline, Epoch, Error, LogStatus, Lsn, Result};
use porthold_routing::{ATTEMPT_TIMEOUT, Rounds};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::Compute;
use crate::metrics::Counter;
use crate::shared::{RETRY_DELAY, Shared};
use crate::uptime::Expiry;

/// The timeout of one `read_status` call is twice the duration of the last, within these bounds. Its
/// waiters then join the next round.
const MIN_STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_STATUS_TIMEOUT: Duration = ATTEMPT_TIMEOUT;
/// A failure that lasts is logged again after this time, since its cause can change.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LogMonitor {
    rounds: CachePadded<Rounds<(), Result<LogStatus>>>,
    last_status: CachePadded<Mutex<(LogStatus, Option<Error>)>>,
    last_epoch: AtomicU64,
    /// Notifies all waiters when `last_epoch` changes.
    epoch_changes: Notify,
    /// When the last round that succeeded was sent. Each time here is of [`Shared::uptime`].
    pub confirmed_at: CachePadded<Mutex<Option<Duration>>>,
    /// The ends that replay had not reached at the last check, oldest first, with when each was
    /// requested. There are at most two for each `status_interval` of `max_staleness`.
    pub unreached_ends: Mutex<VecDeque<(Duration, Lsn)>>,
    /// When `MIN` reads become too stale.
    freshness: Expiry,
}

impl LogMonitor {
    /// Returns the last status received, or the default before the first.
    pub fn get_last_status(&self) -> LogStatus {
        self.last_status.lock().0.clone()
    }

    /// Returns the error of the last round, if it failed.
    pub fn get_last_error(&self) -> Option<Error> {
        self.last_status.lock().1.clone()
    }

    pub fn get_last_epoch(&self) -> Epoch {
        Epoch(self.last_epoch.load(Ordering::Acquire))
    }

    /// Starts a round without waiting for the next periodic one.
    pub fn request_round(&self) {
        drop(self.rounds.join_round(()));
    }
}

impl Compute {
    /// Waits until the epoch in [`Self::get_status`] exceeds `epoch`, or until `deadline`, and returns
    /// that status's epoch. It sends no request to the log. Cancel safe.
    pub async fn wait_for_epoch_above(&self, epoch: Epoch, deadline: Deadline) -> Epoch {
        let monitor = &self.shared.monitor;
        loop {
            let change = monitor.epoch_changes.notified();
            if monitor.get_last_epoch() > epoch || timeout_at(deadline, change).await.is_err() {
                return monitor.get_last_epoch();
            }
        }
    }
}

impl Shared {
    /// Returns `extract` of a status that was requested after this call began. Cancel safe.
    pub async fn confirm_status<T>(
        &self,
        deadline: Deadline,
        extract: impl FnOnce(&LogStatus) -> T,
    ) -> Result<T> {
        let confirm = async {
            loop {
                match &*self.monitor.rounds.fetch_reply(()).await {
                    Ok(status) => return Ok(extract(status)),
                    Err(error @ (Error::Unauthorized(_) | Error::Invalid(_))) => {
                        return Err(error.clone());
                    }
                    _ => {}
                }
            }
        };
        tokio::select! {
            biased;
            result = confirm => result,
            error = self.divergence.wait_for_error() => Err(error.clone()),
            () = sleep_until(deadline) => {
                Err(self.create_timeout_error("log", self.monitor.get_last_status().end_lsn))
            }
        }
    }

    /// Returns whether the visible LSN was the log's end at most `max_staleness` ago. It reads the
    /// clock, since a flag cleared by a timer would be wrong right after a process pause.
    #[inline]
    pub fn is_fresh(&self) -> bool {
        !self.monitor.freshness.get_remaining_time(&self.uptime).is_zero()
    }

    /// Resolves once replay has reached a recent end that a round has returned. It never resolves if
    /// there is none by `deadline`. On a congested link, the next round can take seconds.
    pub async fn wait_until_fresh(&self, deadline: Deadline) {
        loop {
            self.check_unreached_ends();
            if self.is_fresh() {
                return;
            }
            let oldest = self.monitor.unreached_ends.lock().front().copied();
            let Some((_, end_lsn)) = oldest else { break };
            if self.cache.wait_for_lsn(end_lsn, deadline).await.is_err() {
                break;
            }
        }
        std::future::pending().await
    }

    /// Extends the freshness by the ends that replay has reached, and drops those that are too old.
    fn check_unreached_ends(&self) {
        // `is_replay_behind` must find an end that is older than its limit.
        let max_end_age = self.config.max_staleness.max(4 * crate::confirmation::MIN_BEHIND_TIME);
        let mut unreached_ends = self.monitor.unreached_ends.lock();
        while let Some(&(sent_at, end_lsn)) = unreached_ends.front() {
            if end_lsn <= self.cache.visible_lsn() {
                self.extend_freshness(sent_at);
            } else if self.uptime.measure_age(sent_at) < max_end_age {
                break;
            }
            unreached_ends.pop_front();
        }
    }

    /// Records that the visible LSN has reached the end returned by a request sent at `sent_at`.
    pub fn extend_freshness(&self, sent_at: Duration) {
        self.monitor.freshness.extend_to(sent_at.saturating_add(self.config.max_staleness));
        if self.config.is_attachable {
            self.cache
                .publish_freshness(|| self.monitor.freshness.get_remaining_time(&self.uptime));
        }
    }
}

/// Sends one round at a time, for the life of the compute.
pub(crate) async fn run_log_monitor(shared: Arc<Shared>) {
    let (monitor, config) = (&shared.monitor, &shared.config);
    let (mut last_sample_at, mut interval) = (None, Duration::ZERO);
    let (mut status_timeout, mut warned_at) = (MIN_STATUS_TIMEOUT, Instant::now());
    loop {
        // A timeout starts a periodic round.
        let round = timeout(interval, monitor.rounds.wait_for_round()).await;
        interval = config.status_interval;
        let sent_at = shared.uptime.read();
        let result = shared.feed.read_status(Instant::now() + status_timeout).await;
        let duration = shared.uptime.measure_age(sent_at);
        status_timeout = (2 * duration).clamp(MIN_STATUS_TIMEOUT, MAX_STATUS_TIMEOUT);
        if duration > MIN_STATUS_TIMEOUT {
            // The reply is already old, so the next round is due.
            interval = Duration::ZERO;
        }
        let result = shared.divergence.check_result(result);
        shared.counters.increment(Counter::StatusRounds);
        let has_failed = result.is_err();
        match &result {
            Ok(status) => {
                let mut last_status = monitor.last_status.lock();
                shared.track_replaced_writers(&last_status.0, status);
                *last_status = (status.clone(), None);
                drop(last_status);
                let is_new_epoch = status.epoch != monitor.get_last_epoch();
                if is_new_epoch {
                    monitor.last_epoch.store(status.epoch.0, Ordering::Release);
                    monitor.epoch_changes.notify_waiters();
                }
                *monitor.confirmed_at.lock() = Some(sent_at);
                if is_new_epoch
                    || last_sample_at.is_none_or(|at| sent_at - at >= config.status_interval / 2)
                {
                    last_sample_at = Some(sent_at);
                    monitor.unreached_ends.lock().push_back((sent_at, status.end_lsn));
                    shared.timings.lag.record_log_end(status.end_lsn, shared.cache.visible_lsn());
                    shared.driver_wakeup.notify_one();
                }
            }
            Err(error) => {
                let is_first = monitor.last_status.lock().1.replace(error.clone()).is_none();
                if is_first || warned_at.elapsed() >= WARNING_INTERVAL {
                    warned_at = Instant::now();
                    tracing::warn!(%error, "cannot read the log's status");
                }
            }
        }
        shared.check_unreached_ends();
        if let Ok(round) = round {
            round.send_reply(result);
        }
        if has_failed {
            sleep(RETRY_DELAY).await;
        }
    }
}
