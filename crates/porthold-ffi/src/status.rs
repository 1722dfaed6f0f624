//! Turns errors and panics into a status and a message.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Once;

use porthold_core::CancellationGuard;
use porthold_local::{Error, Result};

/// The outcome of a call. Each error's message starts with its kind in the client protocol.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::enum_variant_names, reason = "C has one namespace for all variants")]
pub enum Status {
    /// Success.
    PortholdOk = 0,
    /// An argument is wrong or past a limit. Do not retry.
    PortholdInvalid = 1,
    /// The timeout passed. Retry.
    PortholdTimeout = 2,
    /// The node is down, starting or cut off from the log. Retry.
    PortholdUnavailable = 3,
    /// The node refused the request before doing any work. Retry after a delay.
    PortholdOverloaded = 4,
    /// The LSN is past retention, or a restore has lost it. Take a new snapshot in a new session.
    PortholdTooOld = 5,
    /// A check failed, and the commit's id never commits.
    PortholdConflict = 6,
    /// The cluster has no primary that accepts commits, and nothing was committed.
    PortholdReadOnly = 7,
    /// The commit may or may not be durable. Send the same commit again to learn which.
    PortholdUnknown = 8,
    /// As `PORTHOLD_UNKNOWN`, but the id is too old to settle. Read the data.
    PortholdExpired = 9,
    /// The token is missing or wrong, or does not permit the request.
    PortholdUnauthorized = 10,
    /// The node has another history, as after a restore. Discard what was read, and attach again.
    PortholdDiverged = 11,
    /// Data failed validation, and was not used.
    PortholdCorrupt = 12,
    /// A bug in the library. Detach the reader. The outcome of its commits in flight is unknown.
    PortholdInternal = 13,
}

thread_local! {
    static MESSAGE: RefCell<CString> = RefCell::default();
    static CONFLICT_INDEX: Cell<usize> = const { Cell::new(0) };
}

/// Returns the message of this thread's last error, or an empty string. It is valid until the thread's
/// next error.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_get_error_message() -> *const c_char {
    MESSAGE.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// Returns the index, from 0, of the operation that gave this thread's last `PORTHOLD_CONFLICT`.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_get_conflict_index() -> usize {
    CONFLICT_INDEX.get()
}

/// Runs the body of an exported function.
#[inline]
pub fn run_guarded(body: impl FnOnce() -> Result<()>) -> Status {
    let _cancellation = CancellationGuard::new();
    run_catching_panics(body)
}

/// As [`run_guarded`], for a `body` that reaches no cancellation point with cancellation enabled.
#[inline]
pub fn run_catching_panics(body: impl FnOnce() -> Result<()>) -> Status {
    let run_body = || body().map_or_else(report_error, |()| Status::PortholdOk);
    catch_unwind(AssertUnwindSafe(run_body)).unwrap_or_else(report_panic)
}

/// Stops panics from printing, which would raise `SIGPIPE` if standard error is a closed pipe.
pub fn silence_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| std::panic::set_hook(Box::new(|_| {})));
}

/// Does nothing once the thread's storage is destroyed, as in an `atexit` handler.
fn store_message(text: &str) {
    let text = CString::new(text.replace('\0', "\\0")).unwrap_or_default();
    let _ = MESSAGE.try_with(|message| message.replace(text));
}

#[cold]
fn report_error(error: Error) -> Status {
    store_message(&error.to_string());
    match error {
        Error::Invalid(_) | Error::Unsupported(_) => Status::PortholdInvalid,
        Error::Timeout { .. } => Status::PortholdTimeout,
        Error::Unavailable(_) => Status::PortholdUnavailable,
        Error::Overloaded { .. } | Error::IdBudgetFull => Status::PortholdOverloaded,
        Error::TooOld { .. } => Status::PortholdTooOld,
        Error::Conflict { operation, .. } => {
            CONFLICT_INDEX.set(operation);
            Status::PortholdConflict
        }
        Error::ReadOnly { .. } => Status::PortholdReadOnly,
        Error::Unknown(_) | Error::Fenced { .. } => Status::PortholdUnknown,
        Error::Expired(_) => Status::PortholdExpired,
        Error::Unauthorized(_) => Status::PortholdUnauthorized,
        Error::Diverged(_) => Status::PortholdDiverged,
        Error::Corrupt(_) => Status::PortholdCorrupt,
    }
}

#[cold]
fn report_panic(payload: Box<dyn Any + Send>) -> Status {
    let formatted_text = payload.downcast_ref::<String>().map(String::as_str);
    let text = formatted_text.or(payload.downcast_ref::<&str>().copied());
    report_bug(text.unwrap_or("a panic without a message"))
}

#[cold]
pub fn report_bug(text: &str) -> Status {
    store_message(&format!("ERR internal error: {text}"));
    Status::PortholdInternal
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_message() -> String {
        MESSAGE.with_borrow(|message| message.to_str().unwrap().into())
    }

    #[test]
    fn a_panic_becomes_a_status_and_a_message() {
        let index = std::hint::black_box(7);
        assert_eq!(run_guarded(|| panic!("index={index}")), Status::PortholdInternal);
        assert_eq!(get_message(), "ERR internal error: index=7");
        assert_eq!(run_guarded(|| panic!("constant")), Status::PortholdInternal);
        assert_eq!(get_message(), "ERR internal error: constant");
    }

    #[test]
    fn a_message_keeps_the_text_after_a_nul_byte() {
        assert_eq!(run_guarded(|| Err(Error::Invalid("a\0b".into()))), Status::PortholdInvalid);
        assert_eq!(get_message(), "ERR a\\0b");
    }
}
