//! The timers of calls, which any executor may poll. Tokio's own panic outside a runtime.

use futures::future::Either;
use futures_timer::Delay;
use tokio::runtime::Handle;
use tokio::time::{Instant, Sleep};

pub(super) type Timer = Either<Sleep, Delay>;

/// Returns a future that completes at `deadline`.
#[inline]
pub(super) fn sleep_until(deadline: Instant) -> Timer {
    match Handle::try_current() {
        Ok(_) => Either::Left(tokio::time::sleep_until(deadline)),
        Err(_) => Either::Right(Delay::new(deadline - Instant::now())),
    }
}

/// Returns the output of `future`, or `None` if it is still pending at `deadline`.
#[inline]
pub(super) async fn run_until<F: Future>(deadline: Instant, future: F) -> Option<F::Output> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = sleep_until(deadline) => None,
    }
}
