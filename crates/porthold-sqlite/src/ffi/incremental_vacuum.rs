//! Runs an autocommit `PRAGMA incremental_vacuum` to its end as SQLite compiles it.
//!
//! SQLite's own statement returns a row for each page while it holds the write lock. Its commit would
//! wait for a reset, and so would each write behind it. See journal/design/sqlite-commit-timing.md.

use std::ffi::CStr;

use rusqlite::ffi::sqlite3_file;

use super::file::get_state_for_release;

/// Runs the pragma `name` with `value` if it is such a vacuum, and returns whether it did.
///
/// # Safety
///
/// SQLite is compiling the pragma for `file`, an open Porthold file whose state is not borrowed.
pub(super) unsafe fn run_incremental_vacuum(
    file: *mut sqlite3_file,
    name: &CStr,
    value: Option<&CStr>,
) -> rusqlite::Result<bool> {
    if !name.to_bytes().eq_ignore_ascii_case(b"incremental_vacuum") {
        return Ok(false);
    }
    // SAFETY: guaranteed by the caller. No result is used after a statement has run.
    let get_state = || unsafe { get_state_for_release(file) };
    let Some(state) = get_state() else { return Ok(false) };
    let connection = state.get_connection();
    let options = state.session.options;
    // A statement check compiles the pragma only to read its bytecode.
    let is_checking = state.get_tracer().is_some_and(|tracer| tracer.is_suspended());
    if options.allows_autocommit_returning
        || options.is_read_only
        || state.is_running_incremental_vacuum
        || is_checking
        || !connection.is_autocommit()
    {
        return Ok(false);
    }
    let Some(schema) = connection.find_schema(file) else { return Ok(false) };
    let page_limit = value.unwrap_or_default().to_string_lossy().replace('\'', "''");
    state.is_running_incremental_vacuum = true;
    let result = connection.run_pragma(schema, &format!("incremental_vacuum('{page_limit}')"));
    if let Some(state) = get_state() {
        state.is_running_incremental_vacuum = false;
    }
    result.map(|()| true)
}
