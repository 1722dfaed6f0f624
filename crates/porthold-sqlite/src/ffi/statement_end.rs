//! Keeps the result of a statement that has just ended from misstating its transaction.
//!
//! By default, no call returns to the application with an autocommit write uncommitted, so no later
//! write can join one. See journal/design/sqlite-commit-timing.md.

use rusqlite::ffi::{SQLITE_BUSY, SQLITE_NOMEM, SQLITE_OK, sqlite3_file, sqlite3_stmt};

use super::api::get_api;
use super::connection::RawConnection;
use super::private_state::TraceLayout;
use super::refusals::OPEN_CURSOR_REASON;
use super::report::report_error;
use super::statement_checks::get_checked_state;
use crate::error::VfsError;

/// A statement that is not executing, and whose result the application has yet to get.
pub(super) struct StatementEnd {
    pub connection: RawConnection,
    pub layout: &'static TraceLayout,
    pub statement: *mut sqlite3_stmt,
}

impl StatementEnd {
    /// Resets a write that may have got `SQLITE_BUSY` from an attached file. A later reset would undo
    /// the writes that succeed meanwhile, in every database. A retry starts anew, as in SQLite 3.55.
    ///
    /// # Safety
    ///
    /// As for [`Self::end_uncommitted_write`].
    #[inline]
    pub unsafe fn reset_busy_write(&self, file: *mut sqlite3_file) {
        let api = get_api();
        // SAFETY: guaranteed by the caller.
        unsafe {
            let code = self.layout.get_result_code(self.statement);
            if code & 0xff == SQLITE_BUSY
                && (api.stmt_readonly)(self.statement) == 0
                && (api.stmt_busy)(self.statement) != 0
                && self.connection.has_attached_database()
                && get_checked_state(file).is_some_and(|state| state.must_reset_busy_writes())
            {
                (api.reset)(self.statement);
                self.layout.replace_result_code(self.statement, SQLITE_OK, code);
            }
        }
    }

    /// Ends a write that has the write lock of `file`, and that SQLite should have committed.
    ///
    /// # Safety
    ///
    /// The statement is that of an end event, and `file` is an open Porthold file whose state is not borrowed.
    #[inline]
    pub unsafe fn end_uncommitted_write(&self, file: *mut sqlite3_file) {
        let api = get_api();
        // SAFETY: guaranteed by the caller.
        unsafe {
            let has_write_lock = get_checked_state(file).is_some_and(|state| {
                state.session.has_write_lock() && !state.session.options.allows_autocommit_returning
            });
            if has_write_lock
                && (api.stmt_readonly)(self.statement) == 0
                && (api.stmt_busy)(self.statement) == 0
                && self.connection.is_autocommit()
                && !self.layout.is_ending_transaction(self.connection)
                && self.connection.has_only_suspended_writes()
            {
                self.roll_back_write(file);
            }
        }
    }

    /// Fails a write whose transaction waits for a cursor: one that its SQL function has left open,
    /// or one that precedes a failed `BEGIN IMMEDIATE`.
    ///
    /// SQLite lets only `SQLITE_NOMEM` replace `SQLITE_DONE`, and only in an explicit transaction. So
    /// an empty one stays open, which the next statement reports and ends.
    ///
    /// # Safety
    ///
    /// As for [`Self::end_uncommitted_write`].
    #[cold]
    unsafe fn roll_back_write(&self, file: *mut sqlite3_file) {
        for sql in [c"BEGIN", c"ROLLBACK"] {
            // If only the first succeeds, the next statement rolls back.
            let _ = self.connection.query_rows(sql, |_| {});
        }
        // SAFETY: guaranteed by the caller.
        unsafe {
            self.layout.replace_result_code(self.statement, SQLITE_OK, SQLITE_NOMEM);
            if let Some(tracer) = get_checked_state(file).and_then(|state| state.get_tracer()) {
                tracer.force_failed_transaction(OPEN_CURSOR_REASON);
            }
        }
        report_error(&VfsError::Refused(OPEN_CURSOR_REASON.into()), SQLITE_NOMEM);
    }
}
