//! Keeps changes that are not durable out of a write transaction's results (invariant 7).
//!
//! A write that returns no rows may read such changes. Whatever could show them first waits until they
//! are durable, and fails if they are lost: a read under a statement with rows, the start of such a
//! statement or of `ROLLBACK`, an error, an SQL function of this library, and the commit.

use rusqlite::ffi::{
    SQLITE_BUSY, SQLITE_INTERRUPT, SQLITE_IOERR_WRITE, SQLITE_NOMEM, SQLITE_OK, sqlite3_file,
    sqlite3_stmt,
};

use super::api::{borrow_text, get_api};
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

    fn has_visible_results(&self) -> bool {
        let connection = self.get_connection();
        let has_running_query = || {
            !self.get_tracer().is_some_and(|tracer| tracer.is_running_without_rows())
                && connection.has_running_query()
        };
        // An attached file can commit without this one.
        !self.session.is_lock_reserved
            && (has_running_query() || connection.has_attached_database())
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
        let has_read_changes = self.session.get_dependency() > Some(Dependency::Counters);
        let (keyword, rest) = split_keyword(sql);
        let must_wait = match keyword.as_str() {
            "PRAGMA" => true,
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

/// Returns whether `clauses`, which follow the keyword `ROLLBACK`, may name a savepoint.
fn has_savepoint_name(clauses: &[u8]) -> bool {
    let (mut keyword, rest) = split_keyword(clauses);
    if keyword == "TRANSACTION" {
        keyword = split_keyword(rest).0;
    }
    !keyword.is_empty()
}

impl RawConnection {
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
    /// Delays an error until the changes that may have caused it are durable, and replaces it if they
    /// are lost.
    ///
    /// # Safety
    ///
    /// The statement is that of an end event, and `file` is an open Porthold file whose state is not borrowed.
    #[inline]
    pub unsafe fn check_pending_error(&self, file: *mut sqlite3_file) {
        // SAFETY: guaranteed by the caller. The state is not used after the reset.
        unsafe {
            let Some(state) = get_checked_state(file) else { return };
            if state.session.get_dependency().is_none() || state.session.is_lock_reserved {
                return;
            }
            let code = self.layout.get_result_code(self.statement) & 0xff;
            let is_independent =
                [SQLITE_OK, SQLITE_BUSY, SQLITE_INTERRUPT, SQLITE_NOMEM].contains(&code);
            let result = if is_independent { Ok(()) } else { state.wait_before_result() };
            if self.layout.count_running_statements(self.connection) == 0 {
                state.session.forget_base();
            }
            if let Err(error) = result {
                // This frees the message, which can name a constraint.
                (get_api().reset)(self.statement);
                let code = report_error(&error, SQLITE_IOERR_WRITE);
                self.layout.replace_result_code(self.statement, SQLITE_OK, code);
            }
        }
    }
}
