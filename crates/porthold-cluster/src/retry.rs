//! Repeats an operation on another process while that is unavailable.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{Error, Result};

/// The interval between two checks of a condition on another process.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A bulk command fails once transient errors have stopped its progress for this long.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns how long a bulk command waits for a full log, which frees no record before `log_retention`.
pub(crate) fn compute_capacity_timeout(log_retention: Duration) -> Duration {
    STALL_TIMEOUT + log_retention
}

/// Returns the first result of `attempt` that is not [`Error::Unavailable`], or the first of any
/// kind after `deadline`. Each attempt must bound its own time.
pub(crate) async fn retry_until<T, F: Future<Output = Result<T>>>(
    deadline: Instant,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    loop {
        match attempt().await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}
