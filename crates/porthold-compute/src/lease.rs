//! The read lease of a primary, and its successors' wait for that lease to end.
//!
//! A lease starts when a status request is sent, if the reply shows the compute as the active
//! writer. So it ends within [`LEASE_DURATION`] of the next epoch's start, and before the log shows
//! the writer as closed. A compute with a client port takes a shorter one, for its attached readers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use porthold_core::{Deadline, LogStatus, LogWriter, Result, encode_epoch, lock_spinning};
use tokio::time::{Instant, sleep_until};

use crate::Compute;
use crate::shared::Shared;
use crate::uptime::Expiry;

/// How long a new primary waits if the one that it replaced may [have a lease](Compute::has_lease).
pub const LEASE_DURATION: Duration = Duration::from_millis(800);
/// The same for a compute with a client port. Each failover from a running node takes this much longer,
/// and its attached readers wait for the log once in this time (journal/design/sqlite-node-backend.md).
const NODE_LEASE_DURATION: Duration = Duration::from_millis(50);
/// The holder's lease is this much shorter, for the clocks' resolution and their different rates.
const CLOCK_MARGIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Lease {
    own_expiry: Expiry,
    /// That of a compute with a client port.
    node_expiry: Expiry,
    /// Bounds the leases of all epochs before that of the last status.
    earlier_expiry: Expiry,
}

fn can_take_long_lease(status: &LogStatus) -> bool {
    status.epoch.0 > 0 && status.writer.as_ref().is_none_or(|writer| writer.address.is_none())
}

impl Compute {
    /// Asks the log whether this compute is still the primary. If it is, its visible LSN includes
    /// every commit acknowledged before the call, and its [lease](Self::has_lease) is renewed.
    ///
    /// # Errors
    ///
    /// `Timeout` if the log does not answer by the deadline.
    pub async fn confirm_primary(&self, deadline: Deadline) -> Result<bool> {
        let (shared, identity) = (&self.shared, &self.shared.config.identity);
        shared.check_ready()?;
        let requested_at = shared.uptime.read();
        let inspect = |status: &LogStatus| {
            (status.writer.as_ref() == Some(identity), status.is_writer_active)
        };
        let (is_writer, is_active) = shared.confirm_status(deadline, inspect).await?;
        let is_primary = is_writer && shared.is_primary.load(Ordering::Acquire);
        if is_primary && is_active && identity.address.is_none() {
            shared.lease.own_expiry.extend_to(requested_at + LEASE_DURATION - CLOCK_MARGIN);
        }
        Ok(is_primary)
    }

    /// Returns whether the visible LSN is known to include every acknowledged commit, without a
    /// request to the log.
    ///
    /// That holds for almost [`LEASE_DURATION`] after [`Self::confirm_primary`] on a primary whose
    /// identity has no `address`, because every successor waits that long before it commits.
    #[inline]
    pub fn has_lease(&self) -> bool {
        let shared = &*self.shared;
        !shared.lease.own_expiry.get_remaining_time(&shared.uptime).is_zero()
            && shared.is_primary.load(Ordering::Acquire)
    }
}

impl Shared {
    /// Renews the attached readers' lease by `status`, which was requested at `requested_at`.
    pub fn renew_node_lease(&self, status: &LogStatus, requested_at: Duration) {
        if self.config.is_attachable
            && status.is_writer_active
            && lock_spinning(&self.inbox).find_epoch(None) == Some(status.epoch)
        {
            let expiry = &self.lease.node_expiry;
            expiry.extend_to(requested_at + NODE_LEASE_DURATION - CLOCK_MARGIN);
            self.cache.publish_lease(|| expiry.get_remaining_time(&self.uptime));
        }
    }

    /// Asks the log for a new lease if that of the attached readers has ended.
    pub fn request_node_lease(&self) {
        if self.config.is_attachable
            && self.is_primary.load(Ordering::Relaxed)
            && self.lease.node_expiry.get_remaining_time(&self.uptime).is_zero()
        {
            self.monitor.request_round();
        }
    }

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
