//! Spaces the messages of one kind on one connection, so that a busy log costs few packets.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// The least average time between two messages.
const INTERVAL: Duration = Duration::from_millis(1);

/// The first two messages after a pause never wait, so messages that an earlier hop has already
/// spaced gain no delay from their jitter.
pub(crate) struct Pacer {
    ready_at: Instant,
}

impl Pacer {
    pub fn new() -> Self {
        Self { ready_at: Instant::now() }
    }

    /// Waits until a message may be sent. Cancel safe.
    pub async fn wait_until_ready(&self) {
        if self.ready_at > Instant::now() + INTERVAL {
            sleep_until(self.ready_at - INTERVAL).await;
        }
    }

    pub fn record_message(&mut self) {
        self.ready_at = self.ready_at.max(Instant::now()) + INTERVAL;
    }
}
