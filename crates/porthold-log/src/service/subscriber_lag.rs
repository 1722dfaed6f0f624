//! Whether a direct subscriber is behind, from the positions in its status requests. The writer
//! decides whether the log is the cause.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A subscriber is behind if it lacks an end that it was told this long ago.
const MAX_LAG: Duration = Duration::from_millis(350);
/// How long that counts. It spans two periodic status requests on a congested link.
const REPORT_LIFETIME: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct SubscriberLag {
    reported_at: Mutex<Option<Instant>>,
}

impl SubscriberLag {
    pub fn is_any_behind(&self) -> bool {
        self.reported_at.lock().is_some_and(|time| time.elapsed() < REPORT_LIFETIME)
    }

    /// Records that a client has received `received_lsn`, or has no subscription if that is 0. It
    /// was told `end_lsn` at `sent_at`.
    pub fn record_position(&self, received_lsn: u64, end_lsn: u64, sent_at: Instant) {
        if (1..end_lsn).contains(&received_lsn) && sent_at.elapsed() > MAX_LAG {
            *self.reported_at.lock() = Some(Instant::now());
        }
    }
}
