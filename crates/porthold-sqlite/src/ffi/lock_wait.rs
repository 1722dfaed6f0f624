//! Waits for the write lock in place of the connection's busy handler.
//!
//! SQLite takes its snapshot before it asks for the write lock, and under load that snapshot is always
//! stale. After `SQLITE_BUSY` it drops the snapshot, calls the busy handler and starts again. So the VFS
//! refuses the first request, and for that one call installs a handler that waits in the lock's queue.
//! The second attempt then reads what the previous holder has written.

use std::ffi::{c_int, c_void};
use std::time::{Duration, Instant};

use porthold_core::CancellationGuard;
use rusqlite::ffi::sqlite3_file;

use super::connection::RawConnection;
use super::dry_run::prefetch_statement;
use super::file::get_state_for_release;
use super::private_state::{BusyHandler, TraceLayout};
use crate::error::{VfsError, VfsResult};

#[derive(Default)]
pub(super) struct LockWait {
    /// Present while this module's handler is installed.
    replacement: Option<Replacement>,
    /// A busy handler can return no error, so the next attempt does.
    failure: Option<VfsError>,
}

/// Restores the application's handler as it is dropped.
struct Replacement {
    connection: RawConnection,
    file: *mut sqlite3_file,
    application_handler: BusyHandler,
}

impl Drop for Replacement {
    fn drop(&mut self) {
        // The application may have set another handler since.
        if get_layout().get_busy_handler(self.connection).argument == self.file.cast() {
            // SAFETY: the application set this handler, and a connection outlives its files.
            unsafe { get_layout().set_busy_handler(self.connection, self.application_handler) };
        }
    }
}

fn get_layout() -> &'static TraceLayout {
    TraceLayout::find().expect("an open file has a layout")
}

impl LockWait {
    /// # Safety
    ///
    /// `self` is part of the state of `file`, an open Porthold file of `connection`.
    pub unsafe fn install_handler(&mut self, connection: RawConnection, file: *mut sqlite3_file) {
        self.replacement = None;
        let application_handler = get_layout().get_busy_handler(connection);
        let handler =
            BusyHandler { callback: Some(wait_for_lock), argument: file.cast(), call_count: 0 };
        // SAFETY: the handler is removed before the file's state is freed.
        unsafe { get_layout().set_busy_handler(connection, handler) };
        self.replacement = Some(Replacement { connection, file, application_handler });
    }

    /// Fails, once, if the last wait did.
    #[inline]
    pub fn check_failure(&mut self) -> VfsResult<()> {
        self.failure.take().map_or(Ok(()), Err)
    }
}

/// Undoes a wait that a statement has prepared or completed, and has not used.
///
/// # Safety
///
/// `file` is an open Porthold file whose state is not borrowed.
#[inline]
pub(super) unsafe fn cancel_lock_wait(file: *mut sqlite3_file) {
    // SAFETY: guaranteed by the caller.
    let Some(state) = (unsafe { get_state_for_release(file) }) else { return };
    state.lock_wait = LockWait::default();
    if state.session.holds_lock() && !state.session.is_writing() {
        state.session.end_write();
    }
}

/// Returns 1, for another attempt, once the session has the lock or the wait has failed.
unsafe extern "C" fn wait_for_lock(file: *mut c_void, _: c_int) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: the argument is an open file, of which no method is running. No result is used after
    // the application's handler has run.
    let get_state = || unsafe { get_state_for_release(file.cast()) };
    let Some(replacement) = get_state().and_then(|state| state.lock_wait.replacement.take()) else {
        return 0;
    };
    let (connection, handler) = (replacement.connection, replacement.application_handler);
    drop(replacement);
    // SAFETY: as above.
    unsafe { prefetch_statement(file.cast(), get_layout()) };
    let busy_timeout = get_layout().get_busy_timeout(connection);
    let deadline = Instant::now() + busy_timeout;
    for call_count in 0.. {
        let Some(state) = get_state() else { break };
        match state.session.wait_for_lock(deadline.saturating_duration_since(Instant::now())) {
            Ok(false) => {}
            result => {
                state.lock_wait.failure = result.err();
                return 1;
            }
        }
        let may_retry = match handler.callback {
            // SAFETY: this is the call that SQLite would have made.
            Some(callback) if busy_timeout == Duration::ZERO => unsafe {
                callback(handler.argument, call_count) != 0
            },
            _ => Instant::now() < deadline,
        };
        if !may_retry {
            break;
        }
    }
    if let Some(state) = get_state() {
        state.session.release_lock();
    }
    0
}
