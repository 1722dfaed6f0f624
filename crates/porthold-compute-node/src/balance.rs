//! Decides when an event loop hands connections to a less busy one.
//!
//! Workers steal no work, and equal numbers of connections are not equal loads: clients differ, and
//! the first worker also runs replay or the sequencer. See `journal/design/thread-per-core.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;

use crate::port::LoopState;

pub(crate) const BALANCE_INTERVAL: Duration = Duration::from_millis(100);
/// A thread below this load delays nobody, and keeps its connections.
const MIN_LOAD_PERCENT: usize = 50;
/// A smaller difference between two threads is noise.
const MIN_GAP_PERCENT: usize = 6;
/// What each doubling of a loop's queue adds to its load. Near saturation every thread is always
/// busy, and only the queues differ.
const QUEUE_DOUBLING_PERCENT: f32 = 10.0;

/// The next `count` connections that finish a request go to loop `target_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Transfer {
    pub(crate) target_index: usize,
    pub(crate) count: usize,
}

/// Measures the share of its time that the calling worker spends in any task, and its queue.
pub(crate) struct LoadMeter {
    pub(crate) measured_at: Instant,
    busy_duration: Duration,
}

impl LoadMeter {
    pub(crate) fn new() -> Self {
        let busy_duration = Handle::current().metrics().worker_total_busy_duration(0);
        Self { measured_at: Instant::now(), busy_duration }
    }

    /// Returns the load since the last call, in which turns waited for `wait_seconds` in total.
    pub(crate) fn take_load_percent(&mut self, wait_seconds: f32) -> usize {
        let last = std::mem::replace(self, Self::new());
        let seconds = (self.measured_at - last.measured_at).as_secs_f32();
        let busy_share = (self.busy_duration - last.busy_duration).as_secs_f32() / seconds;
        let mean_queue_length = wait_seconds / seconds;
        (100.0 * busy_share + QUEUE_DOUBLING_PERCENT * (1.0 + mean_queue_length).log2()) as usize
    }
}

/// Plans to close a quarter of the gap to the least busy of `loops`, so that several busy loops
/// that choose the same target do not overload it.
pub(crate) fn plan_transfer(own: &LoopState, loops: &[LoopState]) -> Transfer {
    let get_load = |state: &LoopState| state.load_percent.load(Relaxed);
    let (lowest_load, target_index) =
        loops.iter().map(get_load).zip(0..).min().expect("a port has a loop");
    let (load, connection_count) = (get_load(own), own.connection_count.load(Relaxed));
    if load < MIN_LOAD_PERCENT || load < lowest_load + MIN_GAP_PERCENT || connection_count < 2 {
        return Transfer::default();
    }
    Transfer { target_index, count: (connection_count * (load - lowest_load)).div_ceil(8 * load) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_first(loads: &[usize], connection_count: usize) -> Transfer {
        let create_state = |&load: &usize| LoopState {
            load_percent: load.into(),
            connection_count: connection_count.into(),
            ..LoopState::default()
        };
        let loops: Vec<_> = loads.iter().map(create_state).collect();
        plan_transfer(&loops[0], &loops)
    }

    #[test]
    fn moves_connections_only_from_a_busy_loop_to_a_clearly_less_busy_one() {
        assert_eq!(plan_first(&[100, 70, 60], 128), Transfer { target_index: 2, count: 7 });
        assert_eq!(plan_first(&[100, 96, 97], 128).count, 0);
        assert_eq!(plan_first(&[40, 0], 128).count, 0);
        assert_eq!(plan_first(&[60, 100], 128).count, 0);
        assert_eq!(plan_first(&[100, 0], 1).count, 0);
    }
}
