//! What one request has waited for.
//!
//! The list is task-local, so that a wait deep inside a read or a commit needs no parameter.

use std::cell::RefCell;
use std::time::Duration;

use futures::FutureExt;

/// A shorter wait is not listed, so that a fast request allocates nothing.
pub const MIN_LISTED_WAIT: Duration = Duration::from_millis(1);

/// Each source that a request has waited for, with the duration.
pub type WaitList = Vec<(&'static str, Duration)>;

tokio::task_local! {
    static WAITS: RefCell<WaitList>;
}

/// Runs `request`, and returns its output with the waits that it passed to [`report_wait`].
pub fn track_waits<F: Future>(request: F) -> impl Future<Output = (F::Output, WaitList)> {
    WAITS.scope(RefCell::default(), request.map(|output| (output, WAITS.with(RefCell::take))))
}

/// Adds a wait for `source` to the request that is being polled, if it is tracked.
#[inline]
pub fn report_wait(source: &'static str, duration: Duration) {
    if duration >= MIN_LISTED_WAIT {
        let _ = WAITS.try_with(|waits| waits.borrow_mut().push((source, duration)));
    }
}
