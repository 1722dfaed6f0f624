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
const POLL_TIME: Duration = Duration::from_millis(1);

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

/// Measures the rate of one connection's messages. It has no effect except on a pinned worker.
#[derive(Debug)]
pub struct PollingTrigger {
    last_message_at: Instant,
    mean_interval: Duration,
}

impl Default for PollingTrigger {
    fn default() -> Self {
        Self { last_message_at: Instant::now(), mean_interval: 2 * MAX_MEAN_INTERVAL }
    }
}

impl PollingTrigger {
    /// Records a message at `now`. If the connection is busy, the calling worker polls for the next.
    pub fn record_message(&mut self, now: Instant) {
        let interval = now - std::mem::replace(&mut self.last_message_at, now);
        // After a long pause, a few messages make the connection busy again.
        let interval = interval.min(AVERAGED_INTERVALS * MAX_MEAN_INTERVAL);
        self.mean_interval =
            (self.mean_interval * (AVERAGED_INTERVALS - 1) + interval) / AVERAGED_INTERVALS;
        if self.mean_interval < MAX_MEAN_INTERVAL {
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
