//! What a forked child may use.
//!
//! An attached node has no threads, and its shared state is behind [`ForkSafeMutex`], so a child can use
//! it. Every use is refused in a child that was forked while an embedded compute was running.
//! The child has the parent's cache and log connection but none of its threads, so it would read
//! stale data and commit at the parent's LSN. It cannot start afresh either: the missing threads
//! may have held process-wide locks.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

use crate::error::{VfsError, VfsResult};

static GUARD_COUNT: AtomicUsize = AtomicUsize::new(0);
static FORK_COUNT: AtomicU64 = AtomicU64::new(0);
static IS_FORKED: AtomicBool = AtomicBool::new(false);
/// Held by the forking thread during `fork`, and by every user of a [`ForkSafeMutex`]. Unlike
/// `parking_lot`'s, this mutex has no state outside itself.
static FORK_LOCK: Mutex<()> = Mutex::new(());

thread_local! {
    static HELD_FORK_LOCK: RefCell<Option<MutexGuard<'static, ()>>> = const { RefCell::new(None) };
}

/// A mutex that is never locked in a new child. All share one lock, so keep its sections short, and
/// do not nest them.
#[derive(Default)]
pub(crate) struct ForkSafeMutex<T>(Mutex<T>);

impl<T> ForkSafeMutex<T> {
    pub const fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn with_lock<R>(&self, access: impl FnOnce(&mut T) -> R) -> R {
        register_handlers();
        let _guard = FORK_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        access(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

fn register_handlers() {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        // SAFETY: the child's handler only uses atomics, and the library is never unloaded.
        let status = unsafe {
            libc::pthread_atfork(Some(acquire_fork_lock), Some(release_fork_lock), Some(mark_child))
        };
        assert_eq!(status, 0, "cannot register a fork handler");
    });
}

extern "C" fn acquire_fork_lock() {
    let guard = FORK_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let _ = HELD_FORK_LOCK.try_with(|held_lock| held_lock.replace(Some(guard)));
}

extern "C" fn release_fork_lock() {
    let _ = HELD_FORK_LOCK.try_with(RefCell::take);
}

/// While one exists, a forked child is refused.
pub(crate) struct ForkGuard(());

impl ForkGuard {
    pub fn new() -> VfsResult<Self> {
        check_process()?;
        register_handlers();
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
    FORK_COUNT.fetch_add(1, Ordering::Relaxed);
    release_fork_lock();
    if GUARD_COUNT.load(Ordering::SeqCst) > 0 {
        IS_FORKED.store(true, Ordering::Relaxed);
    }
}

/// Returns a number that differs between a child and its parent.
#[inline]
pub(crate) fn get_fork_count() -> u64 {
    FORK_COUNT.load(Ordering::Relaxed)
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
