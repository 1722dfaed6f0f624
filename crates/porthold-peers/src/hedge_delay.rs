//! How long a read waits for a silent peer.
//!
//! On a fleet that is short of CPU time, every peer is often silent for longer than a fetch takes. Abandoning
//! those reads would repeat their fetches, and add to the shortage. So the delay follows about the 99.8th
//! percentile of the peers' answers.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::Duration;

use porthold_cache::FetchEstimate;
use porthold_core::Priority;

const MIN_MICROS: u32 = 5_000;
const MAX_MICROS: u32 = 50_000;
/// Most shorter silences are a scheduler's, and end before a fetch would.
pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_micros(MIN_MICROS as u64);
/// No query waits for a prefetch, so it is not worth a second fetch.
const MIN_PREFETCH_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A late answer raises the delay by the first of these shares, and a timely one lowers it by the second.
const RAISE_DIVISOR: u32 = 4;
const LOWER_DIVISOR: u32 = 2048;

/// Shared by the links of one client. A lost update does no harm.
pub(crate) struct HedgeDelay {
    micros: AtomicU32,
    last_late_peer_index: AtomicUsize,
}

impl HedgeDelay {
    pub fn new() -> Self {
        Self { micros: MIN_MICROS.into(), last_late_peer_index: usize::MAX.into() }
    }

    /// Returns the delay for a read of `priority`, which is at least the time that its fetch would take.
    pub fn compute_delay(&self, priority: Priority, estimate: FetchEstimate) -> Duration {
        let min_delay = match priority {
            Priority::Prefetch => MIN_PREFETCH_HEDGE_DELAY,
            _ => Duration::from_micros(self.micros.load(Relaxed).into()),
        };
        min_delay.max(estimate.expected_time).max(estimate.pending_time)
    }

    pub fn record_timely_answer(&self) {
        let micros = self.micros.load(Relaxed);
        if micros > MIN_MICROS {
            self.micros.store(MIN_MICROS.max(micros - micros / LOWER_DIVISOR), Relaxed);
        }
    }

    /// Records that a peer has answered after a read was abandoned. One slow peer alone raises nothing.
    pub fn record_late_answer(&self, peer_index: usize) {
        let last_index = self.last_late_peer_index.swap(peer_index, Relaxed);
        if last_index != peer_index && last_index != usize::MAX {
            let micros = self.micros.load(Relaxed);
            self.micros.store(MAX_MICROS.min(micros + micros / RAISE_DIVISOR), Relaxed);
        }
    }
}
