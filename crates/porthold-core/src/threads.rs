//! Keeps signals, `pthread_cancel` and a limit on threads from ending the process.
//! See `journal/design/threads-and-hosts.md`.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Handle, Runtime};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The kernel ends the process if a thread has blocked the signal of its own fault.
const FAULT_SIGNALS: [libc::c_int; 6] =
    [libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSEGV, libc::SIGSYS, libc::SIGTRAP];

const PTHREAD_CANCEL_DISABLE: libc::c_int = 1;

unsafe extern "C" {
    fn pthread_setcancelstate(state: libc::c_int, previous_state: *mut libc::c_int) -> libc::c_int;
}

/// While it lives, a `pthread_cancel` of the calling thread stays pending. The C library cancels a thread by
/// unwinding its stack, which aborts the process at a Rust frame.
#[must_use]
pub struct CancellationGuard {
    previous_state: libc::c_int,
    _is_not_send: std::marker::PhantomData<*const ()>,
}

impl CancellationGuard {
    /// Disables cancellation. It makes no system call.
    #[inline]
    #[expect(clippy::new_without_default, reason = "it has an effect")]
    pub fn new() -> Self {
        let mut previous_state = 0;
        // SAFETY: the state is valid, and the output is writable.
        unsafe { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut previous_state) };
        Self { previous_state, _is_not_send: std::marker::PhantomData }
    }
}

impl Drop for CancellationGuard {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: as above. With deferred cancellation, the call is no cancellation point.
        unsafe { pthread_setcancelstate(self.previous_state, &mut 0) };
    }
}

/// Blocks every signal on the calling thread, but those of its own faults.
pub fn block_signals() {
    // Miri has no signals.
    if cfg!(miri) {
        return;
    }
    // SAFETY: zeros are a valid set, which the calls only read and write.
    unsafe {
        let mut mask = std::mem::zeroed();
        libc::sigfillset(&mut mask);
        for signal in FAULT_SIGNALS {
            libc::sigdelset(&mut mask, signal);
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, &mask, std::ptr::null_mut());
    }
}

/// Runs `start_threads`, whose threads inherit the mask of [`block_signals`]. So a signal that the
/// application blocks later, as for `sigwait`, is not delivered to one of them.
pub fn run_with_signals_blocked<T>(start_threads: impl FnOnce() -> T) -> T {
    if cfg!(miri) {
        return start_threads();
    }
    // SAFETY: zeros are a valid set, and a null set changes nothing.
    let previous_mask = unsafe {
        let mut mask = std::mem::zeroed();
        libc::pthread_sigmask(libc::SIG_SETMASK, std::ptr::null(), &mut mask);
        mask
    };
    block_signals();
    let result = start_threads();
    // SAFETY: the call only reads the set.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &previous_mask, std::ptr::null_mut()) };
    result
}

/// Starts a thread that takes no signal.
///
/// # Errors
///
/// The operating system's error if it refuses a thread.
pub fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    run_with_signals_blocked(|| std::thread::Builder::new().name(name.into()).spawn(body))
}

/// As [`spawn_thread`], and waits until the operating system allows a thread.
pub async fn spawn_thread_with_retries(
    name: &str,
    body: impl FnOnce() + Send + 'static,
) -> JoinHandle<()> {
    // A failed attempt drops its closure.
    let body = Arc::new(Mutex::new(Some(body)));
    loop {
        let body = body.clone();
        let run_body = move || {
            let body = body.lock().take();
            body.expect("only one attempt succeeds")();
        };
        if let Ok(thread) = spawn_thread(name, run_body) {
            return thread;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Builds a runtime whose `spawn_blocking` never panics. At a limit on threads, Tokio queues blocking
/// work only if its pool has a thread. So one starts at once, and none ends before the runtime does.
///
/// # Errors
///
/// The operating system's error if it refuses a thread or a descriptor.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).build()?;
    start_blocking_thread(runtime)
}

/// Returns `runtime` with a thread in its blocking pool.
///
/// # Errors
///
/// If the operating system refuses a thread or a descriptor. The runtime is then shut down.
pub fn start_blocking_thread(runtime: Runtime) -> io::Result<Runtime> {
    match submit_empty_work(runtime.handle()) {
        Ok(()) => Ok(runtime),
        Err(error) => {
            // A drop would panic in async code.
            runtime.shutdown_background();
            Err(error)
        }
    }
}

/// Only Tokio's file writes report a refused thread as an error. `spawn_blocking` panics.
fn submit_empty_work(runtime: &Handle) -> io::Result<()> {
    let _context = runtime.enter();
    // The write fails on the pool's thread, since this is the pipe's read end.
    let mut file = tokio::fs::File::from_std(OwnedFd::from(io::pipe()?.0).into());
    match tokio::task::unconstrained(file.write(&[0])).now_or_never() {
        Some(Ok(_)) => Ok(()),
        _ => Err(io::Error::other("the operating system refused a thread")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_blocked(signal: libc::c_int) -> bool {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:\t")).unwrap();
        u64::from_str_radix(mask, 16).unwrap() & 1 << (signal - 1) != 0
    }

    #[test]
    #[cfg_attr(miri, ignore)]
    fn new_thread_takes_only_the_signals_of_its_faults() {
        let check_mask = || [libc::SIGTERM, libc::SIGBUS].map(is_blocked);
        let own_mask = check_mask();
        assert_eq!(spawn_thread("test", check_mask).unwrap().join().unwrap(), [true, false]);
        assert_eq!(check_mask(), own_mask);
    }
}
