//! What the log last confirmed to a compute, for health checks.

use porthold_core::lock_spinning;
use tokio::time::Instant;

use crate::Compute;

/// The last status that a compute received from the log's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogConfirmation {
    /// When its request was sent. A compute that reaches the log sends one each `status_interval`.
    pub requested_at: Instant,
    /// Whether the compute accepts commits, and the log had no newer writer.
    pub is_writer: bool,
}

impl Compute {
    /// Returns the last confirmation without a request to the log, or `None` before the first.
    ///
    /// A primary that is cut off cannot learn that it was deposed, so check the confirmation's age.
    pub fn get_log_confirmation(&self) -> Option<LogConfirmation> {
        let monitor = &self.shared.monitor;
        // The monitor stores the epoch first, so this order never pairs a time with an older epoch.
        let requested_at = (*monitor.confirmed_at.lock())?;
        let own_epoch = lock_spinning(&self.shared.inbox).find_epoch(None);
        let is_writer = own_epoch.is_some_and(|epoch| monitor.get_last_epoch() <= epoch);
        Some(LogConfirmation { requested_at, is_writer })
    }
}
