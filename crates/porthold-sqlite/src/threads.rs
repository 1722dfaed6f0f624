//! Runs a call on a temporary thread, where the caller's own cannot use Tokio.

use std::time::Duration;

use porthold_core::{Error, Result, run_with_signals_blocked};

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The caller's thread may belong to a Tokio runtime, in which no other runtime can start.
/// Fails if no thread can start.
pub(crate) fn run_outside_runtime<T: Send>(function: impl FnOnce() -> T + Send) -> Result<T> {
    std::thread::scope(|scope| {
        let thread =
            run_with_signals_blocked(|| std::thread::Builder::new().spawn_scoped(scope, function))
                .map_err(|error| Error::Unavailable(format!("cannot start a thread: {error}")))?;
        Ok(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// Runs `function` on a new thread if this one's Tokio context is destroyed, as it is in an exit
/// handler and in a `pthread_key_create` destructor. Fails if that thread cannot start.
pub(crate) fn try_with_thread_locals<T: Send>(function: impl FnOnce() -> T + Send) -> Result<T> {
    match tokio::runtime::Handle::try_current() {
        Err(error) if error.is_thread_local_destroyed() => run_outside_runtime(function),
        _ => Ok(function()),
    }
}

/// As [`try_with_thread_locals`], and waits until the operating system allows a thread.
pub(crate) fn run_with_thread_locals<T: Send>(function: impl FnOnce() -> T + Send) -> T {
    let mut function = Some(function);
    loop {
        match try_with_thread_locals(|| function.take().expect("only one attempt succeeds")()) {
            Ok(output) => return output,
            Err(_) => std::thread::sleep(RETRY_DELAY),
        }
    }
}
