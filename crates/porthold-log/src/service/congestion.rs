//! The leader's two signals of overload (invariant 14). See `journal/design/congested-log.md`.
//!
//! The writer learns whether a direct subscriber is behind, and decides whether the log is the
//! cause. Subscribers learn whether appends queue, and then add no subscription to the leader.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A subscriber is behind if it lacks an end that it was told this long ago.
const MAX_LAG: Duration = Duration::from_millis(350);
/// An append that takes longer from its arrival to its commit has waited in a queue.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(100);
/// How long either counts. It spans two periodic status requests on a congested link.
const SIGNAL_LIFETIME: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct Congestion {
    subscriber_behind_at: Mutex<Option<Instant>>,
    append_late_at: Mutex<Option<Instant>>,
    /// The end and the arrival of the one uncommitted append that is being timed.
    timed_append: Mutex<Option<(u64, Instant)>>,
}

impl Congestion {
    pub fn is_subscriber_behind(&self) -> bool {
        self.subscriber_behind_at.lock().is_some_and(|time| time.elapsed() < SIGNAL_LIFETIME)
    }

    /// Records that a client has received `received_lsn`, or has no subscription if that is 0. It
    /// was told `end_lsn` at `sent_at`.
    pub fn record_position(&self, received_lsn: u64, end_lsn: u64, sent_at: Instant) {
        if (1..end_lsn).contains(&received_lsn) && sent_at.elapsed() > MAX_LAG {
            *self.subscriber_behind_at.lock() = Some(Instant::now());
        }
    }

    pub fn is_append_late(&self) -> bool {
        self.append_late_at.lock().is_some_and(|time| time.elapsed() < SIGNAL_LIFETIME)
    }

    pub fn record_append(&self, end_lsn: u64) {
        self.timed_append.lock().get_or_insert_with(|| (end_lsn, Instant::now()));
    }

    /// Call it with every acknowledgement, heartbeats included.
    pub fn record_commit(&self, committed_lsn: u64) {
        let mut append = self.timed_append.lock();
        if append.is_some_and(|(_, arrived_at)| arrived_at.elapsed() > MAX_COMMIT_DELAY) {
            *self.append_late_at.lock() = Some(Instant::now());
        }
        append.take_if(|(end_lsn, _)| *end_lsn <= committed_lsn);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_wait_of_an_uncommitted_append_counts_and_it_expires() {
        let congestion = Congestion::default();
        for (end_lsn, delay_ms, committed_lsn, is_late) in
            [(10, 90, 10, false), (20, 110, 10, true), (30, 0, 30, true), (40, 0, 40, false)]
        {
            congestion.record_append(end_lsn);
            sleep(Duration::from_millis(delay_ms)).await;
            congestion.record_commit(committed_lsn);
            assert_eq!(congestion.is_append_late(), is_late, "end_lsn={end_lsn}");
            sleep(SIGNAL_LIFETIME).await;
        }
    }
}
