//! What the log last confirmed to a compute, for health checks.

use std::time::Duration;

use porthold_core::{Result, lock_spinning};
use tokio::time::Instant;

use crate::Compute;

/// Replacing a failed relay or log node takes less, and must not take a replica out of service.
pub(crate) const MIN_BEHIND_TIME: Duration = Duration::from_millis(500);

/// The last status that a compute received from the log's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogConfirmation {
    /// When its request was sent. A compute that reaches the log sends one each `status_interval`.
    pub requested_at: Instant,
    /// Whether the compute accepts commits, and the log had no newer writer.
    pub is_writer: bool,
}

impl Compute {
    /// Checks that the compute serves requests, without waiting.
    ///
    /// # Errors
    ///
    /// `Unavailable`, with the reason, if it is starting or [has stopped](Self::is_stopped), but
    /// `Diverged` if a restore has stopped it.
    pub fn check_ready(&self) -> Result<()> {
        self.shared.check_ready()
    }

    /// Returns the last confirmation without a request to the log, or `None` before the first.
    ///
    /// A primary that is cut off cannot learn that it was deposed, so check the confirmation's age.
    pub fn get_log_confirmation(&self) -> Option<LogConfirmation> {
        let monitor = &self.shared.monitor;
        // The monitor stores the epoch first, so this order never pairs a time with an older epoch.
        let age = self.shared.uptime.measure_age((*monitor.confirmed_at.lock())?);
        let requested_at = Instant::now().checked_sub(age)?;
        let own_epoch = lock_spinning(&self.shared.inbox).find_epoch(None);
        let is_writer = own_epoch.is_some_and(|epoch| monitor.get_last_epoch() <= epoch);
        Some(LogConfirmation { requested_at, is_writer })
    }

    /// Returns whether replay has lacked a confirmed end of the log for a quarter of
    /// `max_staleness`, which leaves a load balancer time to react before `Min` reads fail.
    pub fn is_replay_behind(&self) -> bool {
        let shared = &*self.shared;
        let limit = MIN_BEHIND_TIME.max(shared.config.max_staleness / 4);
        shared.monitor.unreached_ends.lock().front().is_some_and(|&(sent_at, end_lsn)| {
            end_lsn > shared.cache.visible_lsn() && shared.uptime.measure_age(sent_at) > limit
        })
    }
}
