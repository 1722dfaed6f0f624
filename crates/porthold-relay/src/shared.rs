//! The state that a compute's subscription and its children share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use porthold_core::metrics::Registry;
use porthold_core::{Deadline, DivergenceLatch, Error, LogPosition, LogService, Lsn, Result};
use porthold_routing::{DemandLimiter, EndpointSet, Rounds};
use tokio::sync::{Notify, Semaphore};

use crate::buffer::RecordBuffer;
use crate::status::Answer;
use crate::{RelayNetwork, TreePosition};

pub(crate) struct Shared {
    /// The compute's own handle, from which alone it learns the log's lineage.
    pub log: Arc<dyn LogService>,
    /// Ends the subscription and every child's connection, and fails every later status request.
    pub divergence: DivergenceLatch,
    pub network: Arc<dyn RelayNetwork>,
    pub tree: TreePosition,
    pub max_child_count: usize,
    pub child_slots: Semaphore,
    pub buffer: RecordBuffer,
    /// The relay that supplies the records, if one does.
    pub parent: Mutex<Option<Arc<Parent>>>,
    /// Notified when `parent` or its path changes.
    pub path_changed: Notify,
    /// The latency of the statuses of each of the tree's parents.
    pub status_endpoints: Mutex<EndpointSet>,
    /// The highest LSN that this compute has been given, in a record or a status.
    pub known_lsn: AtomicU64,
    /// For this compute's signals and those of its children together.
    pub demand_limiter: DemandLimiter,
    pub counters: Counters,
}

/// One connection to a relay.
#[derive(Default)]
pub(crate) struct Parent {
    /// The index in the tree's parents.
    pub index: usize,
    /// The computes that its records pass through, itself included.
    pub path: Mutex<Vec<String>>,
    pub statuses: Rounds<(), Answer>,
    /// The lowest LSN that was held since the last status request.
    pub unsent_held_lsn: Mutex<Option<Lsn>>,
    /// Makes the connection send a signal of demand.
    pub demand: Notify,
    /// Whether the log has answered a request that this compute sent after the parent accepted it.
    pub is_history_confirmed: AtomicBool,
}

porthold_core::define_counters! {
    /// Changes of the log's source below level 0, the first included.
    Switches => "relay_switches_total",
    /// Bytes of records received from a parent.
    ReceivedBytes => "relay_received_bytes_total",
    /// Bytes of records sent to children.
    SentBytes => "relay_sent_bytes_total",
    /// Messages of records sent to children.
    SentMessages => "relay_sent_messages_total",
    /// Status requests that went to the log.
    DirectStatusReads => "relay_direct_status_reads_total",
    /// Relayed messages that failed a check.
    RejectedMessages => "relay_rejected_messages_total",
}

impl Shared {
    /// Fails unless a relayed `position` belongs to this compute's history (invariant 12).
    pub async fn verify_position(&self, position: LogPosition, deadline: Deadline) -> Result<()> {
        if !self.log.adopt_position(position) {
            // The epoch may be newer than this handle's lineage, which a status updates.
            self.read_direct_status(deadline).await?;
            if !self.log.adopt_position(position) {
                let lsn = position.lsn;
                return Err(Error::Corrupt(format!("relayed lsn={lsn} is of another history")));
            }
        }
        Ok(())
    }

    /// Sends a hold to the log and through the parent, since only one of them may be reachable.
    pub fn hold_snapshot(&self, lsn: Lsn) {
        self.log.hold_snapshot(lsn);
        if let Some(parent) = &*self.parent.lock() {
            let mut unsent_lsn = parent.unsent_held_lsn.lock();
            *unsent_lsn = unsent_lsn.iter().copied().chain([lsn]).min();
        }
    }

    /// Asks the source of the records not to batch them.
    pub fn signal_demand(&self) {
        if !self.demand_limiter.try_pass_signal() {
            return;
        }
        let parent = self.parent.lock().clone();
        match parent {
            Some(parent) => parent.demand.notify_one(),
            None => self.log.signal_demand(),
        }
    }

    pub fn count_children(&self) -> usize {
        self.max_child_count - self.child_slots.available_permits()
    }

    pub fn collect_metrics(&self, registry: &mut Registry) {
        self.counters.collect_metrics(registry);
        let parent_index = self.parent.lock().as_ref().map(|parent| parent.index);
        let parent_number = parent_index
            .and_then(|index| self.tree.parents[index].rsplit_once('-')?.1.parse::<u32>().ok());
        let is_subscribed = self.buffer.get_end_lsn(Lsn(u64::MAX)).is_ok();
        let is_on_fallback = is_subscribed && self.tree.level > 0 && parent_index != Some(0);
        registry.add_gauge(
            "relay_children",
            "Computes that this one relays the log to.",
            self.count_children(),
        );
        registry.add_gauge(
            "relay_level",
            "The level in the relay tree.",
            f64::from(self.tree.level),
        );
        registry.add_gauge(
            "relay_parent",
            "The N of the parent replica-N, or -1 for the log.",
            parent_number.map_or(-1.0, f64::from),
        );
        registry.add_gauge(
            "relay_is_on_fallback",
            "1 while the log does not come from the assigned parent.",
            is_on_fallback,
        );
    }
}
