//! Keeps a worker awake while it exchanges frames with its peers in quick succession.
//!
//! A peer read wakes each of two threads, and on a virtual machine a wake-up costs more than the read. See
//! `journal/design/peer-read-costs.md`.

use std::cell::Cell;
use std::pin::pin;
use std::task::Context;
use std::time::{Duration, Instant};

use porthold_core::{Spin, has_cpu_quota};

/// A worker polls while the mean interval between the frames of all its peers is below this.
const MAX_MEAN_INTERVAL: Duration = Duration::from_micros(250);
const AVERAGED_INTERVALS: u32 = 64;
/// Several connections of a worker may poll at once, and share its offers of the core.
const MIN_YIELD_INTERVAL: Duration = Duration::from_micros(20);

thread_local! {
    /// When the last frame arrived, and the mean interval until then.
    static ARRIVALS: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    static YIELDED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Records a frame at `now`, and returns whether the calling thread receives enough to poll.
fn record_arrival(now: Instant) -> bool {
    let (arrived_at, mean) = ARRIVALS.get().unwrap_or((now, 2 * MAX_MEAN_INTERVAL));
    let interval = (now - arrived_at).min(AVERAGED_INTERVALS * MAX_MEAN_INTERVAL);
    let mean = (mean * (AVERAGED_INTERVALS - 1) + interval) / AVERAGED_INTERVALS;
    ARRIVALS.set(Some((now, mean)));
    mean < MAX_MEAN_INTERVAL
}

/// One connection's period of polling.
#[derive(Default)]
pub(super) struct Poller(Option<Spin>);

impl Poller {
    /// Starts a period after a frame, if the worker receives many and cores are idle. Under a CPU
    /// quota an idle core is not free: polling would use up the quota, and stop every thread.
    pub(super) fn record_frame(&mut self) {
        let now = Instant::now();
        let is_busy = record_arrival(now);
        let should_poll = is_busy && !has_cpu_quota();
        self.0 = should_poll.then(Spin::start).flatten();
    }

    /// During a period, has the task of `context` polled again once the runtime has polled its sockets.
    /// Returns whether it did.
    pub(super) fn schedule_poll(&mut self, context: &mut Context<'_>) -> bool {
        let Some(spin) = self.0 else { return false };
        let now = Instant::now();
        if YIELDED_AT.get().is_none_or(|time| now >= time + MIN_YIELD_INTERVAL) {
            if !spin.yield_core() {
                self.0 = None;
                return false;
            }
            YIELDED_AT.set(Some(now));
        }
        _ = pin!(tokio::task::yield_now()).poll(context);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_only_while_frames_keep_arriving_in_quick_succession() {
        let mut now = Instant::now();
        let mut receive_frames = |count: u32, interval: Duration| {
            let mut is_busy = false;
            for _ in 0..count {
                now += interval;
                is_busy = record_arrival(now);
            }
            is_busy
        };
        assert!(!receive_frames(1000, 2 * MAX_MEAN_INTERVAL));
        assert!(!receive_frames(10, Duration::ZERO));
        assert!(receive_frames(1000, MAX_MEAN_INTERVAL / 2));
        assert!(!receive_frames(1, Duration::from_secs(1)));
    }
}
