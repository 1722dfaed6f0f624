//! Keeps per-page log reads from crowding out the page sets that end them (invariant 14).
//!
//! While sets are loading, nearly every miss would read the log only to learn that its page is
//! unchanged. So a few at a time do, and the others wait for the sets. See `journal/page-sets.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use porthold_core::{Error, Lsn, Priority, Result};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::ReadOptions;

const REFUSAL: Error = Error::Overloaded { retry_after_ms: 100 };

pub(crate) struct PageSetGate {
    /// The gate is open while there is no [`ClosedGate`].
    guard_count: AtomicUsize,
    opened: Notify,
    /// One for each load that may read the log while the gate is closed.
    slots: Semaphore,
    /// The lowest position of the page service that a miss has found too low, or `u64::MAX`.
    lowest_applied_lsn: AtomicU64,
}

/// Keeps the gate closed until it is dropped.
pub(crate) struct ClosedGate(Arc<PageSetGate>);

impl PageSetGate {
    pub(crate) fn new(slot_count: u16) -> Arc<Self> {
        Arc::new(Self {
            guard_count: AtomicUsize::new(0),
            opened: Notify::new(),
            slots: Semaphore::new(slot_count.into()),
            lowest_applied_lsn: AtomicU64::new(u64::MAX),
        })
    }

    pub(crate) fn close(self: &Arc<Self>) -> ClosedGate {
        self.guard_count.fetch_add(1, SeqCst);
        ClosedGate(self.clone())
    }

    pub(super) fn is_closed(&self) -> bool {
        self.guard_count.load(SeqCst) > 0
    }

    /// Notes the position of a shard that was behind what a miss required.
    pub(super) fn record_applied_lsn(&self, Lsn(lsn): Lsn) {
        if lsn < self.lowest_applied_lsn.load(Relaxed) {
            self.lowest_applied_lsn.fetch_min(lsn, Relaxed);
        }
    }

    /// Returns the lowest position that was noted since the last call.
    pub(crate) fn take_lowest_applied_lsn(&self) -> Option<Lsn> {
        Some(Lsn(self.lowest_applied_lsn.swap(u64::MAX, Relaxed))).filter(|lsn| lsn.0 < u64::MAX)
    }

    /// Waits until the gate opens or a slot is free, which the load then holds while it reads the
    /// log. Refuses once half of the time is gone. A prefetch takes no slot. Cancel safe.
    pub(super) async fn admit_load(
        &self,
        options: ReadOptions,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        let opened = self.opened.notified();
        if !self.is_closed() {
            return Ok(None);
        }
        let wait = async {
            tokio::select! {
                biased;
                () = opened => None,
                slot = self.slots.acquire(), if options.priority != Priority::Prefetch => slot.ok(),
            }
        };
        let now = Instant::now();
        timeout_at(now + (options.deadline - now) / 2, wait).await.map_err(|_| REFUSAL)
    }
}

impl Drop for ClosedGate {
    fn drop(&mut self) {
        if self.0.guard_count.fetch_sub(1, SeqCst) == 1 {
            self.0.opened.notify_waiters();
        }
    }
}
