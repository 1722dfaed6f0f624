//! Repeats the writes that a full disk refuses, so that the node continues once there is space.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio_util::sync::CancellationToken;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Returns whether `error` is from a full file system or an exceeded quota.
pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// The default never waits, as a command must not.
#[derive(Clone, Debug, Default)]
pub(crate) struct SpaceWait {
    stop: Option<CancellationToken>,
    waiter_count: Arc<AtomicUsize>,
}

impl SpaceWait {
    /// Returns one that waits until `stop` is cancelled.
    pub fn new(stop: CancellationToken) -> Self {
        Self { stop: Some(stop), waiter_count: Arc::default() }
    }

    /// Returns whether a write is waiting for space.
    pub fn has_waiter(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// Calls `write` until it does not fail for lack of space. It blocks.
    ///
    /// A failed fsync may drop the dirty pages, so each call must write all that it syncs.
    pub(super) fn retry_write<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let must_wait = |outcome: &io::Result<T>| {
            outcome.as_ref().is_err_and(is_out_of_space)
                && self.stop.as_ref().is_some_and(|stop| !stop.is_cancelled())
        };
        let mut outcome = write();
        if !must_wait(&outcome) {
            return outcome;
        }
        if self.waiter_count.fetch_add(1, Ordering::Relaxed) == 0 {
            tracing::error!(
                "the disk has no space left, so this node takes no entries until it has"
            );
        }
        while must_wait(&outcome) {
            std::thread::park_timeout(RETRY_INTERVAL);
            outcome = write();
        }
        if self.waiter_count.fetch_sub(1, Ordering::Relaxed) == 1 && outcome.is_ok() {
            tracing::info!("the disk has space again");
        }
        outcome
    }
}
