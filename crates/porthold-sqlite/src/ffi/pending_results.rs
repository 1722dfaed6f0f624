//! Keeps changes that are not durable out of a write transaction's results (invariant 7).
//!
//! A write that returns no rows may read such changes. Whatever could show them first waits until they
//! are durable, and fails if they are lost: a read under a statement with rows or under an update hook,
//! the start of such a statement or of `ROLLBACK`, an error, a write that has changed no row, an SQL
//! function of this library, and the commit. See journal/design/sqlite-group-commit.md.

use rusqlite::ffi::{
    SQLITE_BUSY, SQLITE_INTERRUPT, SQLITE_IOERR_WRITE, SQLITE_NOMEM, SQLITE_OK, sqlite3_file,
    sqlite3_stmt,
};

use super::api::{borrow_text, get_api};
use super::callbacks::CallbackLayout;
use super::connection::RawConnection;
use super::keyword::split_keyword;
use super::open_file::OpenFile;
use super::private_state::TraceLayout;
use super::report::report_error;
use super::statement_checks::get_checked_state;
use super::statement_end::StatementEnd;
use crate::error::{VfsError, VfsResult};
use crate::session::Dependency;

impl OpenFile {
    /// Waits if a running statement could show or keep what the transaction has read.
    #[inline]
    pub fn check_pending_read(&mut self) -> VfsResult<()> {
        let must_wait = match self.session.get_dependency() {
            None | Some(Dependency::Counters) => false,
            Some(Dependency::Rows) => self.has_visible_results(),
            Some(Dependency::Schema) => true,
        };
        if must_wait {
            self.session.wait_for_base()?;
        }
        Ok(())
    }

    fn has_read_pending_changes(&self) -> bool {
        self.session.get_dependency() > Some(Dependency::Counters)
    }

    fn has_visible_results(&self) -> bool {
        let connection = self.get_connection();
        let has_running_query = || {
            !self.get_tracer().is_some_and(|tracer| tracer.is_running_without_rows())
                && connection.has_running_query()
        };
        // A script returns no rows. A queued transaction must have no effect outside the database.
        if self.session.is_lock_reserved {
            return self.session.pipeline.is_none() && connection.may_have_row_hooks();
        }
        // An attached file can commit without this one.
        has_running_query() || connection.has_attached_database() || connection.may_have_row_hooks()
    }

    /// Waits if `statement` could show what the transaction has read. SQLite has cached those pages,
    /// so it may call no method of the file.
    ///
    /// # Safety
    ///
    /// `statement` is at its start event.
    pub unsafe fn check_pending_start(&mut self, statement: *mut sqlite3_stmt) -> VfsResult<()> {
        if self.session.is_lock_reserved {
            return Ok(());
        }
        // SAFETY: guaranteed by the caller.
        let sql = unsafe { borrow_text((get_api().sql)(statement)) }.unwrap_or_default().to_bytes();
        let has_read_changes = self.has_read_pending_changes();
        let (keyword, rest) = split_keyword(sql);
        let must_wait = match keyword.as_str() {
            // FTS5 runs it in `xBegin`, where SQLite does not survive a rollback. Its result is a
            // counter of the connection, and no part of the file.
            "PRAGMA" => !is_data_version_pragma(rest),
            "ROLLBACK" => {
                // The next writer need not wait too.
                if !has_savepoint_name(rest) && !self.get_connection().is_autocommit() {
                    self.session.release_lock();
                }
                has_read_changes
            }
            _ => has_read_changes && self.has_visible_results(),
        };
        if must_wait { self.wait_before_result() } else { Ok(()) }
    }

    /// Waits until the transaction's base is durable. After a failure, it is rolled back.
    fn wait_before_result(&mut self) -> VfsResult<()> {
        self.session.wait_for_base().map_err(|error| {
            let reason = error.to_string();
            if !self.get_connection().is_autocommit() {
                self.defer_rollback(&reason);
            }
            VfsError::LostBase(reason)
        })
    }
}

/// Returns whether `clauses`, which follow the keyword `PRAGMA`, are `'SCHEMA'.data_version`.
fn is_data_version_pragma(clauses: &[u8]) -> bool {
    let schema = clauses.strip_prefix(b" '").and_then(|rest| rest.strip_suffix(b"'.data_version"));
    // A quote in the name is doubled.
    schema.is_some_and(|name| {
        String::from_utf8_lossy(name).split("''").all(|part| !part.contains('\''))
    })
}

/// Returns whether `clauses`, which follow the keyword `ROLLBACK`, may name a savepoint.
fn has_savepoint_name(clauses: &[u8]) -> bool {
    let (mut keyword, rest) = split_keyword(clauses);
    if keyword == "TRANSACTION" {
        keyword = split_keyword(rest).0;
    }
    !keyword.is_empty()
}

impl RawConnection {
    fn may_have_row_hooks(self) -> bool {
        CallbackLayout::get().map_or(true, |layout| layout.may_have_row_hooks(self))
    }

    /// Returns whether a statement that returns rows is running, or a blob is open.
    fn has_running_query(self) -> bool {
        let api = get_api();
        let count = TraceLayout::find().map_or(0, |layout| layout.count_running_statements(self));
        // SAFETY: SQLite has just listed the statement. Only that of a blob or a schema load has no text.
        self.list_running_statements().take(count).any(|statement| unsafe {
            (api.column_count)(statement) > 0 || (api.sql)(statement).is_null()
        })
    }
}

impl StatementEnd {
    /// Delays an error, or the result of a write that has changed no row, until the changes that may
    /// have caused it are durable. Replaces it if they are lost.
    ///
    /// # Safety
    ///
    /// The statement is that of an end event, and `file` is an open Porthold file whose state is not borrowed.
    #[inline]
    pub unsafe fn check_pending_result(&self, file: *mut sqlite3_file) {
        // SAFETY: guaranteed by the caller. The state is not used after the reset.
        unsafe {
            let Some(state) = get_checked_state(file) else { return };
            if state.session.get_dependency().is_none() || state.session.is_lock_reserved {
                return;
            }
            let code = self.layout.get_result_code(self.statement) & 0xff;
            let must_wait = match code {
                SQLITE_OK => state.has_read_pending_changes() && self.is_unmatched_write(),
                SQLITE_BUSY | SQLITE_INTERRUPT | SQLITE_NOMEM => false,
                _ => true,
            };
            let result = if must_wait { state.wait_before_result() } else { Ok(()) };
            if self.layout.count_running_statements(self.connection) == 0 {
                state.session.forget_base();
            }
            let Err(error) = result else { return };
            let new_code = if code == SQLITE_OK {
                // SQLite lets only this code replace `SQLITE_DONE`.
                report_error(&VfsError::Refused(error.to_string()), SQLITE_NOMEM)
            } else {
                // This frees the message, which can name a constraint.
                (get_api().reset)(self.statement);
                report_error(&error, SQLITE_IOERR_WRITE)
            };
            self.layout.replace_result_code(self.statement, SQLITE_OK, new_code);
        }
    }

    /// Returns whether the statement is a write of the application that has changed no row.
    ///
    /// An application takes that for a fact, such as "already paid", and acts on it with no commit.
    /// Most drivers then ignore the error of the rollback.
    ///
    /// # Safety
    ///
    /// The statement is that of an end event.
    unsafe fn is_unmatched_write(&self) -> bool {
        let api = get_api();
        // SAFETY: guaranteed by the caller.
        unsafe {
            (api.changes)(self.connection.as_ptr()) == 0
                && (api.stmt_readonly)(self.statement) == 0
                && !self.connection.is_autocommit()
                && self.layout.count_running_statements(self.connection) == 0
        }
    }
}
