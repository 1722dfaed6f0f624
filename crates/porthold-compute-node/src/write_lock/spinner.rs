//! Keeps the lock's thread awake at the start of each hold, whose commit usually follows sooner than
//! a sleeping thread would wake.

use parking_lot::Mutex;
use porthold_core::Spin;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Spinner {
    spin: Mutex<Option<Spin>>,
    wakeup: Notify,
}

impl Spinner {
    pub fn start_spinning(&self) {
        *self.spin.lock() = Spin::start();
        self.wakeup.notify_one();
    }

    pub fn stop_spinning(&self) {
        *self.spin.lock() = None;
    }

    /// Makes its runtime poll the sockets instead of sleeping, whenever that is requested.
    pub async fn run(&self) {
        loop {
            self.wakeup.notified().await;
            tokio::task::yield_now().await;
            while self.spin.lock().is_some_and(Spin::yield_core) {
                tokio::task::yield_now().await;
            }
        }
    }
}
