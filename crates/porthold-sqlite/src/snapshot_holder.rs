//! Keeps the snapshots of long reads readable past `retention` (journal/design/snapshot-holds.md).
//!
//! A transaction only stores its LSN in its slot. A thread scans the slots, and holds the oldest
//! snapshot that it has seen twice, so a read keeps its snapshot while it is idle too.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use porthold_core::{Error, Lsn};

use crate::ffi::{ForkSafeMutex, get_fork_count};
use crate::store::Store;

const SCAN_INTERVAL: Duration = Duration::from_millis(250);
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
const NO_SNAPSHOT: u64 = u64::MAX;

/// The slots of one store.
#[derive(Default)]
pub(crate) struct SnapshotHolder(ForkSafeMutex<State>);

#[derive(Default)]
struct State {
    /// Each slot, and its value at the last scan.
    slots: Vec<(Weak<AtomicU64>, u64)>,
    /// The fork count of the process in which the thread runs. It exits once there is no slot.
    thread_fork_count: Option<u64>,
}

/// The snapshot of one connection or export.
pub(crate) struct SnapshotSlot {
    lsn: Arc<AtomicU64>,
    store: Weak<Store>,
    /// The fork count of the process in which the slot is registered.
    fork_count: Option<u64>,
}

impl SnapshotSlot {
    pub fn new(store: &Arc<Store>) -> Self {
        Self { lsn: Arc::new(NO_SNAPSHOT.into()), store: Arc::downgrade(store), fork_count: None }
    }

    /// Keeps `lsn` readable until the next call, or until the slot is dropped.
    #[inline]
    pub fn set_snapshot(&mut self, lsn: Option<Lsn>) {
        self.lsn.store(lsn.map_or(NO_SNAPSHOT, |lsn| lsn.0), Ordering::Relaxed);
        if lsn.is_some() && self.fork_count != Some(get_fork_count()) {
            self.register_slot();
        }
    }

    #[cold]
    fn register_slot(&mut self) {
        let Some(store) = self.store.upgrade() else { return };
        let fork_count = Some(get_fork_count());
        self.fork_count = fork_count;
        store.snapshot_holder.0.with_lock(|state| {
            if state.thread_fork_count != fork_count {
                // A child does not hold its parent's snapshots.
                if state.thread_fork_count.is_some() {
                    state.slots.clear();
                }
                let store = self.store.clone();
                // Without a thread, a read lasts for `retention`, and the next slot tries again.
                let thread =
                    porthold_core::spawn_thread("porthold-holder", move || run_holder(&store));
                state.thread_fork_count = fork_count.filter(|_| thread.is_ok());
            }
            if state.slots.len() == state.slots.capacity() {
                state.slots.retain(|(slot, _)| slot.strong_count() > 0);
            }
            state.slots.push((Arc::downgrade(&self.lsn), NO_SNAPSHOT));
        });
    }
}

impl State {
    /// Returns the snapshots that were open at the last scan too, ascending. `None` ends the thread.
    fn scan_slots(&mut self) -> Option<Vec<Lsn>> {
        let mut lsns = Vec::new();
        self.slots.retain_mut(|(slot, previous_lsn)| {
            let Some(lsn) = slot.upgrade().map(|slot| slot.load(Ordering::Relaxed)) else {
                return false;
            };
            if std::mem::replace(previous_lsn, lsn) == lsn && lsn != NO_SNAPSHOT {
                lsns.push(Lsn(lsn));
            }
            true
        });
        if self.slots.is_empty() {
            self.thread_fork_count = None;
            return None;
        }
        lsns.sort_unstable();
        lsns.dedup();
        Some(lsns)
    }
}

fn run_holder(store: &Weak<Store>) {
    loop {
        std::thread::sleep(SCAN_INTERVAL);
        let Some(store) = store.upgrade() else { return };
        let Some(lsns) = store.snapshot_holder.0.with_lock(State::scan_slots) else { return };
        // A hold covers every later LSN, unless its own has expired. The next scan repeats a failed one.
        for lsn in lsns {
            let result =
                store.open_reader().and_then(|mut reader| reader.hold_snapshot(lsn, HOLD_TIMEOUT));
            if !matches!(result, Err(Error::TooOld { .. })) {
                break;
            }
        }
    }
}
