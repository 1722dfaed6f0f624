//! A new primary's wait for the read lease of a primary of 0.5.0 or earlier, which a rolling upgrade needs.
//!
//! This release takes no lease, since a pause that stops the clock would extend it. An older primary's lease
//! ends within [`LEASE_DURATION`] of the next epoch's start, and before the log shows the writer as closed.
//! A compute with a client port takes a shorter one. See `journal/design/read-leases.md`.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::{LogStatus, LogWriter, encode_epoch};
use tokio::time::{Instant, sleep_until};

use crate::shared::Shared;
use crate::uptime::Expiry;

/// How long a new primary waits if the one that it replaced is embedded, and may be of a release with read leases.
pub const LEASE_DURATION: Duration = Duration::from_millis(800);
/// The same for a compute with a client port. Each failover from a running node takes this much longer.
const NODE_LEASE_DURATION: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Lease {
    /// Bounds the leases of all epochs before that of the last status.
    earlier_expiry: Expiry,
}

fn can_take_long_lease(status: &LogStatus) -> bool {
    status.epoch.0 > 0 && status.writer.as_ref().is_none_or(|writer| writer.address.is_none())
}

impl Shared {
    /// Accounts for the writers that were replaced between two consecutive statuses.
    pub fn track_replaced_writers(&self, previous: &LogStatus, status: &LogStatus) {
        // Nothing is known of a writer that neither status shows.
        if status.epoch.0 > previous.epoch.0 + u64::from(!can_take_long_lease(previous)) {
            self.lease.earlier_expiry.extend_to(self.uptime.read() + LEASE_DURATION);
        }
    }

    /// Returns how long a lease may remain once the writer of `replaced` is fenced.
    /// `may_have_returned` is whether it may have reconnected since that status showed it as closed.
    pub fn compute_lease_wait(&self, replaced: &LogStatus, may_have_returned: bool) -> Duration {
        let is_open = replaced.epoch.0 > 0
            && (may_have_returned || replaced.is_writer_active || replaced.is_writer_silent);
        if is_open && can_take_long_lease(replaced) {
            LEASE_DURATION
        } else if is_open && !self.has_writer_appended(replaced) {
            // The replaced writer may itself have been waiting.
            self.lease.earlier_expiry.get_remaining_time(&self.uptime).max(NODE_LEASE_DURATION)
        } else if is_open {
            NODE_LEASE_DURATION
        } else {
            Duration::ZERO
        }
    }

    /// Returns when `writer`, which has just replaced the writer of `replaced`, may first append.
    ///
    /// `writer` stays open until then even if the compute stops, since a closed writer tells the
    /// next one that no lease remains.
    pub fn start_lease_wait(&self, replaced: &LogStatus, writer: &Arc<dyn LogWriter>) -> Instant {
        let delay = self.compute_lease_wait(replaced, writer.was_previous_writer_open());
        let end = Instant::now() + delay;
        if !delay.is_zero() {
            let writer = writer.clone();
            tokio::spawn(async move {
                sleep_until(end).await;
                drop(writer);
            });
        }
        end
    }

    /// Returns whether the epoch of `status` is known to have more than its epoch record.
    fn has_writer_appended(&self, status: &LogStatus) -> bool {
        let record_bytes = encode_epoch(&mut Vec::new(), status.epoch) as u64;
        let start = self.log.get_lineage().keep_through(status.end_lsn).get_last_epoch();
        start.is_some_and(|start| status.end_lsn.0 > start.after_lsn.0 + record_bytes)
    }
}
