//! Shared state with condition waits.

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

/// A mutex whose waiters wake in arrival order. `tokio::sync::watch` wakes them in a random order,
/// which a simulation cannot replay.
#[derive(Default)]
pub(crate) struct Monitor<T> {
    value: Mutex<T>,
    modified: Notify,
}

impl<T> Monitor<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), modified: Notify::new() }
    }

    /// Locks the value. A change made through the guard wakes no waiter.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.value.lock()
    }

    pub fn modify<R>(&self, modify: impl FnOnce(&mut T) -> R) -> R {
        let result = modify(&mut self.value.lock());
        self.modified.notify_waiters();
        result
    }

    /// Waits until `select` returns a value. Cancel safe.
    pub async fn wait_for<R>(&self, mut select: impl FnMut(&mut T) -> Option<R>) -> R {
        loop {
            let modified = self.modified.notified();
            if let Some(result) = select(&mut self.value.lock()) {
                return result;
            }
            modified.await;
        }
    }
}
