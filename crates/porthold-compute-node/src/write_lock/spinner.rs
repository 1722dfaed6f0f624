//! Keeps the lock's thread awake at the start of each hold, whose commit usually follows sooner than
//! a sleeping thread would wake.

use std::time::Instant;

use parking_lot::Mutex;
use porthold_core::LOCK_SPIN_DURATION;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Spinner {
    end: Mutex<Option<Instant>>,
    wakeup: Notify,
}

impl Spinner {
    pub fn start_spinning(&self) {
        *self.end.lock() = Some(Instant::now() + LOCK_SPIN_DURATION);
        self.wakeup.notify_one();
    }

    pub fn stop_spinning(&self) {
        *self.end.lock() = None;
    }

    /// Makes its runtime poll the sockets instead of sleeping, whenever that is requested.
    pub async fn run(&self) {
        loop {
            self.wakeup.notified().await;
            tokio::task::yield_now().await;
            while self.end.lock().is_some_and(|end| Instant::now() < end) {
                // The holder may be waiting for this core.
                std::thread::yield_now();
                tokio::task::yield_now().await;
            }
        }
    }
}
