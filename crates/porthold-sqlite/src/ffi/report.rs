//! Gives the reason for an error. A VFS can return only a code to SQLite.

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_int};
use std::io::{ErrorKind, Write};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering};

use porthold_core::{CancellationGuard, Error};
use rusqlite::ffi::{
    ErrorCode, SQLITE_BUSY, SQLITE_BUSY_SNAPSHOT, SQLITE_FULL, SQLITE_IOERR_READ,
    SQLITE_IOERR_WRITE, SQLITE_READONLY,
};

use super::api::get_api;
use crate::error::VfsError;

/// Set in the loadable extension, whose hosts seldom show SQLite's error log.
pub(super) static PRINTS_REFUSALS: AtomicBool = AtomicBool::new(false);

thread_local! {
    static LAST_ERROR: RefCell<Option<String>> = const { RefCell::new(None) };
    static LAST_ERROR_CODE: Cell<c_int> = const { Cell::new(0) };
}

/// Returns the reason for the last error that the VFS gave SQLite on this thread, other than
/// `SQLITE_BUSY`. The SQL function `porthold_last_error()` returns the same.
pub fn get_last_error() -> Option<String> {
    LAST_ERROR.try_with(|last_error| last_error.borrow().clone()).ok().flatten()
}

/// Adds the VFS's reason to the message of an error that it can cause.
pub(super) fn add_vfs_reason(error: rusqlite::Error) -> rusqlite::Error {
    match (error, get_last_error()) {
        (rusqlite::Error::SqliteFailure(error, Some(message)), Some(reason))
            if matches!(error.code, ErrorCode::SystemIoFailure | ErrorCode::PermissionDenied) =>
        {
            rusqlite::Error::SqliteFailure(error, Some(format!("{message}: {reason}")))
        }
        (error, _) => error,
    }
}

pub(super) fn format_message(reason: impl std::fmt::Display) -> CString {
    CString::new(format!("porthold: {reason}").replace('\0', "\\0")).expect("no NUL is left")
}

/// Writes to standard error. If that is a closed pipe, the `SIGPIPE` is discarded, not delivered.
fn print_line(text: &str) {
    let _cancellation = CancellationGuard::new();
    // SAFETY: each set is initialized before it is read, and this thread's mask is restored.
    unsafe {
        let [mut signals, mut old_mask]: [libc::sigset_t; 2] = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, &mut old_mask);
        let result = writeln!(std::io::stderr(), "{text}");
        if result.is_err_and(|error| error.kind() == ErrorKind::BrokenPipe) {
            libc::sigtimedwait(&signals, null_mut(), &std::mem::zeroed());
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, &old_mask, null_mut());
    }
}

/// Records `error` and returns its result code, which is `code` unless the error has its own.
#[cold]
pub(super) fn report_error(error: &VfsError, code: c_int) -> c_int {
    let code = match error {
        VfsError::Locked => return SQLITE_BUSY,
        VfsError::StaleSnapshot => return SQLITE_BUSY_SNAPSHOT,
        VfsError::Miss(_) => return code,
        VfsError::TooLarge(_) => SQLITE_FULL,
        VfsError::ReadOnlyToken(_) => SQLITE_READONLY,
        VfsError::EarlierCommit { code, .. } => *code,
        VfsError::IncompleteImage(_)
        | VfsError::IncompleteSchema(_)
        | VfsError::UncommittedPages => SQLITE_IOERR_READ,
        VfsError::FailedTransaction(_) | VfsError::LostBase(_) => SQLITE_IOERR_WRITE,
        VfsError::Refused(_) | VfsError::RefusedSync(_) | VfsError::Cluster(_) => code,
    };
    let reason = match error {
        VfsError::Cluster(Error::ReadOnly { .. }) => {
            "READONLY this process is no longer the primary".into()
        }
        _ => error.to_string(),
    };
    let message = format_message(&reason);
    // SAFETY: the format takes one string.
    unsafe { (get_api().log)(code, c"%s".as_ptr(), message.as_ptr()) };
    if PRINTS_REFUSALS.load(Ordering::Relaxed) && !matches!(error, VfsError::Cluster(_)) {
        print_line(&message.to_string_lossy());
    }
    set_last_error(reason, code);
    code
}

/// Sets the results of [`get_last_error`] and `porthold_sqlite_take_error_code`.
pub(super) fn set_last_error(reason: String, code: c_int) {
    // A connection may be closed while the thread's locals are destroyed.
    let _ = LAST_ERROR.try_with(|last_error| last_error.replace(Some(reason)));
    LAST_ERROR_CODE.set(code);
}

/// Returns the result code of this thread's last error from the VFS, and then 0 until the next one.
/// A driver calls it after a failure, to learn whether `porthold_last_error()` describes that failure.
#[unsafe(no_mangle)]
extern "C" fn porthold_sqlite_take_error_code() -> c_int {
    LAST_ERROR_CODE.take()
}
