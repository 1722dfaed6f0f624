//! Refuses every use in a child that was forked while a compute was running.
//!
//! The child has the parent's cache and log connection but none of its threads, so it would read
//! stale data and commit at the parent's LSN. It cannot start afresh either: the missing threads
//! may have held process-wide locks.

use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use crate::error::{VfsError, VfsResult};

static GUARD_COUNT: AtomicUsize = AtomicUsize::new(0);
static IS_FORKED: AtomicBool = AtomicBool::new(false);

/// While one exists, a forked child is refused.
pub(crate) struct ForkGuard(());

impl ForkGuard {
    pub fn new() -> VfsResult<Self> {
        static REGISTRATION: Once = Once::new();
        check_process()?;
        REGISTRATION.call_once(|| {
            // SAFETY: the handler only uses atomics, and the library is never unloaded.
            let status = unsafe { libc::pthread_atfork(None, None, Some(mark_child)) };
            assert_eq!(status, 0, "cannot register a fork handler");
        });
        GUARD_COUNT.fetch_add(1, Ordering::SeqCst);
        Ok(Self(()))
    }
}

impl Drop for ForkGuard {
    fn drop(&mut self) {
        GUARD_COUNT.fetch_sub(1, Ordering::SeqCst);
    }
}

extern "C" fn mark_child() {
    if GUARD_COUNT.load(Ordering::SeqCst) > 0 {
        IS_FORKED.store(true, Ordering::Relaxed);
    }
}

#[inline]
pub(crate) fn is_forked() -> bool {
    IS_FORKED.load(Ordering::Relaxed)
}

#[inline]
pub(crate) fn check_process() -> VfsResult<()> {
    if !is_forked() {
        return Ok(());
    }
    Err(VfsError::Refused(
        "this process was forked while a database was open; fork before opening one, or spawn"
            .into(),
    ))
}
