//! Keeps a worker with a core of its own awake while requests arrive in quick succession.
//!
//! Waking a sleeping thread delays the request, and on loopback costs its sender more than the packet.
//! See `journal/design/serving-path-packets.md`.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

/// A connection is busy while the mean interval between its messages is below this.
const MAX_MEAN_INTERVAL: Duration = Duration::from_micros(500);
const AVERAGED_INTERVALS: u32 = 16;
/// How long a worker polls after a message of a busy connection.
pub(crate) const POLL_TIME: Duration = Duration::from_millis(1);

thread_local! {
    static POLL_END: Cell<Option<Instant>> = const { Cell::new(None) };
    /// Of [`run_polling`], while that sleeps.
    static POLLER: Cell<Option<Waker>> = const { Cell::new(None) };
}

/// Keeps the calling thread's runtime from sleeping whenever a [`PollingTrigger`] asks for that.
pub(crate) async fn run_polling() -> Infallible {
    poll_fn(|context| {
        if POLL_END.get().is_some_and(|end| Instant::now() < end) {
            // This lets the runtime run its tasks, and poll its sockets with no timeout.
            let _ = pin!(tokio::task::yield_now()).poll(context);
        } else {
            POLLER.set(Some(context.waker().clone()));
        }
        Poll::Pending
    })
    .await
}

/// The moving average of the intervals between messages.
#[derive(Debug)]
pub(crate) struct ArrivalRate {
    max_mean_interval: Duration,
    averaged_count: u32,
    last_message_at: Instant,
    mean_interval: Duration,
}

impl ArrivalRate {
    pub(crate) fn new(max_mean_interval: Duration, averaged_count: u32) -> Self {
        let mean_interval = 2 * max_mean_interval;
        Self { max_mean_interval, averaged_count, last_message_at: Instant::now(), mean_interval }
    }

    /// Records a message at `now`, and returns whether the mean interval is below `max_mean_interval`.
    pub(crate) fn record_message(&mut self, now: Instant) -> bool {
        let count = self.averaged_count;
        let interval = now - std::mem::replace(&mut self.last_message_at, now);
        // After a long pause, a few messages make the rate high again.
        let interval = interval.min(count * self.max_mean_interval);
        self.mean_interval = (self.mean_interval * (count - 1) + interval) / count;
        self.mean_interval < self.max_mean_interval
    }
}

/// Measures the rate of one connection's messages. It has no effect except on a pinned worker.
#[derive(Debug)]
pub struct PollingTrigger(ArrivalRate);

impl Default for PollingTrigger {
    fn default() -> Self {
        Self(ArrivalRate::new(MAX_MEAN_INTERVAL, AVERAGED_INTERVALS))
    }
}

impl PollingTrigger {
    /// Records a message at `now`. If the connection is busy, the calling worker polls for the next.
    pub fn record_message(&mut self, now: Instant) {
        if self.0.record_message(now) {
            POLL_END.set(Some(now + POLL_TIME));
            POLLER.take().into_iter().for_each(Waker::wake);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_only_after_a_message_of_a_busy_connection() {
        let mut trigger = PollingTrigger::default();
        let mut now = Instant::now();
        let mut send_messages = |count: u32, interval: Duration| {
            for _ in 0..count {
                now += interval;
                trigger.record_message(now);
            }
            POLL_END.get() == Some(now + POLL_TIME)
        };
        assert!(!send_messages(1000, MAX_MEAN_INTERVAL + Duration::from_micros(1)));
        assert!(send_messages(100, MAX_MEAN_INTERVAL / 2));
        assert!(!send_messages(1, Duration::from_secs(1)));
        assert!(!send_messages(2, Duration::ZERO), "a short burst does not start polling");
    }
}
