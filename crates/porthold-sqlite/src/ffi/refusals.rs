//! Inspects the connection that a file belongs to, to refuse uses that could give wrong results.
//!
//! The checks look at SQLite's state, not at SQL text, which misses abbreviations and
//! inherited settings.

use std::ffi::{CStr, c_int};

use rusqlite::ffi::{SQLITE_BUSY, SQLITE_OK, SQLITE_TXN_WRITE, sqlite3_file, sqlite3_stmt};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::keyword::split_keyword;
use super::private_state::TraceLayout;
use crate::error::{VfsError, VfsResult};
use crate::options::ATTACH_REMEDY;

impl RawConnection {
    /// Refuses a shared lock that SQLite would never release, because the connection's default
    /// locking mode is exclusive. SQLite has no C function for the mode, and rejects a schema's name
    /// while it loads a schema.
    pub fn check_locking_mode(self) -> VfsResult<()> {
        let mut is_exclusive = false;
        // The statement starts no transaction, so it locks no file.
        let result = self.query_rows(c"PRAGMA locking_mode", |row| {
            is_exclusive = row.get_text(0) == "exclusive";
        });
        match result {
            Ok(()) if is_exclusive => Err(VfsError::Refused(EXCLUSIVE_LOCKING_REASON.into())),
            Ok(()) => Ok(()),
            Err(error) => {
                Err(VfsError::Refused(format!("cannot run PRAGMA locking_mode: {error}")))
            }
        }
    }

    pub fn is_vacuum_running(self) -> bool {
        self.list_running_writes().any(|write| write.has_keyword("VACUUM"))
    }

    /// Refuses a file that is being attached, unless it is the target of `VACUUM INTO`, which ends
    /// before the application can run a pragma.
    pub fn check_attach(self) -> VfsResult<()> {
        if self.is_vacuum_running() {
            return Ok(());
        }
        Err(VfsError::Refused(format!(
            "ATTACH is refused, because the main database would commit ahead of this one, and its \
             pragmas would apply unchecked; {ATTACH_REMEDY}"
        )))
    }

    /// Refuses a write transaction on any named database but `file`.
    pub fn check_other_databases(self, file: *mut sqlite3_file) -> VfsResult<()> {
        for schema in self.list_written_schemas().filter(|schema| self.get_file(schema) != file) {
            // SAFETY: see `RawConnection::new`.
            let path =
                unsafe { borrow_text((get_api().db_filename)(self.as_ptr(), schema.as_ptr())) };
            // Temporary and in-memory databases have no name, and promise no atomicity.
            if path.is_some_and(|path| !path.is_empty()) {
                return Err(VfsError::Refused(MULTIPLE_DATABASES_REASON.into()));
            }
        }
        Ok(())
    }

    fn list_written_schemas<'a>(self) -> impl Iterator<Item = &'a CStr> {
        self.list_schemas().filter(move |schema| {
            // SAFETY: see `RawConnection::new`.
            unsafe { (get_api().txn_state)(self.as_ptr(), schema.as_ptr()) == SQLITE_TXN_WRITE }
        })
    }

    /// Returns the reason to refuse a write that reports success before its commit, which can still fail.
    pub fn find_early_result_refusal(self) -> Option<&'static str> {
        if !self.is_autocommit() {
            return None;
        }
        self.list_running_writes().find_map(|RunningWrite { sql, returns_rows, .. }| match sql {
            // Only the statement of `sqlite3_blob_open` has no text.
            None => Some(BLOB_REASON),
            Some(sql) => (returns_rows
                && DML_KEYWORDS.contains(&split_keyword(sql.to_bytes()).0.as_str()))
            .then_some(RETURNING_REASON),
        })
    }

    /// Returns whether an autocommit write is running while another statement that SQLite
    /// counts as a write is between two rows, or awaits a retry. Only the last of them to end commits.
    pub fn is_commit_deferred(self) -> bool {
        // SQLite itself fails the `COMMIT` that follows a `BEGIN IMMEDIATE`.
        let has_write_behind = |is_suspended: fn(&RunningWrite) -> bool| {
            self.list_running_writes().any(|write| is_suspended(&write))
                && (self.list_running_writes()).any(|write| {
                    !is_suspended(&write) && !write.is_busy() && !write.has_keyword("BEGIN")
                })
        };
        // An `incremental_vacuum` that is executing cannot be told from one between two rows.
        self.is_autocommit()
            && (has_write_behind(|write| write.may_defer_commit())
                || has_write_behind(|write| write.is_busy() || write.has_row))
    }

    /// Returns whether the commit can be left to the reset of a running write, because that
    /// returns rows, and so control, before it ends.
    pub fn may_commit_in_reset(self) -> bool {
        self.is_autocommit()
            && self
                .list_running_writes()
                .any(|write| write.returns_rows || write.may_defer_commit())
    }

    /// Returns the writes that have not failed, and may have changes left to make. One with
    /// `RETURNING` makes all before its first row, and a rollback ends a blob.
    pub fn list_incomplete_writes(self) -> impl Iterator<Item = *mut sqlite3_stmt> {
        // A write that got `SQLITE_BUSY` has the main database's lock only if another one was busy.
        let has_attached_database = self.has_attached_database();
        self.list_running_writes()
            .filter(|write| write.sql.is_some() && !write.has_row)
            .filter(move |write| {
                write.code == SQLITE_OK || write.is_busy() && has_attached_database
            })
            .map(|write| write.statement)
    }

    /// Returns the running statements that have text, and are neither at a row nor waiting for a retry.
    pub fn list_executing_statements(
        self,
        layout: &TraceLayout,
    ) -> impl Iterator<Item = *mut sqlite3_stmt> {
        let api = get_api();
        // SAFETY: see `RawConnection::new`. Statements are only inspected.
        self.list_running_statements().filter(move |&statement| unsafe {
            !(api.sql)(statement).is_null()
                && (api.data_count)(statement) == 0
                && layout.get_result_code(statement) & 0xff != SQLITE_BUSY
        })
    }

    /// Returns whether the only running writes are `incremental_vacuum` pragmas outside a transaction.
    pub fn is_autocommit_vacuum_running(self) -> bool {
        self.is_autocommit()
            && self.has_running_write()
            && self.list_running_writes().all(|write| write.is_incremental_vacuum())
    }

    /// Returns whether writes are running, and each waits for a call of the application.
    pub fn has_only_suspended_writes(self) -> bool {
        self.has_running_write()
            && self.list_running_writes().all(|write| write.may_defer_commit() || write.is_busy())
    }

    pub fn has_attached_database(self) -> bool {
        self.list_schemas().nth(2).is_some()
    }

    /// Returns whether a write is not reset that may have got `SQLITE_BUSY` from an attached file.
    pub fn has_busy_attached_write(self) -> bool {
        self.has_attached_database() && self.list_running_writes().any(|write| write.is_busy())
    }

    /// Returns whether the commit in progress is that of a `COMMIT` or `RELEASE`, which SQLite fails
    /// beside a running write. With `SQLITE_ENABLE_API_ARMOR`, a closed connection lists no statement.
    pub fn is_commit_explicit(self) -> bool {
        self.list_running_statements().next().is_some() && !self.has_running_write()
    }

    pub fn has_running_write(self) -> bool {
        self.list_running_writes().next().is_some()
    }

    /// Returns whether a `sqlite3_serialize` is running.
    pub fn is_serializing(self) -> bool {
        // SAFETY: see `RawConnection::new`. Statements are only inspected, and none is finalized meanwhile.
        let get_sql = |statement| unsafe { borrow_text((get_api().sql)(statement)) };
        self.list_running_statements().filter_map(get_sql).any(is_serialize_statement)
    }

    /// Returns the running statements that write. None may be finalized meanwhile.
    fn list_running_writes<'a>(self) -> impl Iterator<Item = RunningWrite<'a>> {
        let api = get_api();
        // SAFETY: see `RawConnection::new`. Statements are only inspected.
        self.list_running_statements().filter_map(|statement| unsafe {
            ((api.stmt_readonly)(statement) == 0).then(|| RunningWrite {
                statement,
                sql: borrow_text((api.sql)(statement)),
                returns_rows: (api.column_count)(statement) > 0,
                has_row: (api.data_count)(statement) > 0,
                code: TraceLayout::find()
                    .map_or(SQLITE_OK, |layout| layout.get_result_code(statement)),
            })
        })
    }
}

struct RunningWrite<'a> {
    statement: *mut sqlite3_stmt,
    sql: Option<&'a CStr>,
    returns_rows: bool,
    has_row: bool,
    code: c_int,
}

impl RunningWrite<'_> {
    /// Returns whether it got `SQLITE_BUSY`, and was neither reset nor stepped again.
    fn is_busy(&self) -> bool {
        self.code & 0xff == SQLITE_BUSY
    }

    fn may_defer_commit(&self) -> bool {
        // A blob's statement has no text. Neither it nor the pragma has a column, and so a row.
        self.has_row || self.sql.is_none() || self.is_incremental_vacuum()
    }

    fn is_incremental_vacuum(&self) -> bool {
        let has_name =
            |sql: &CStr| sql.to_string_lossy().to_ascii_lowercase().contains("incremental_vacuum");
        self.has_keyword("PRAGMA") && self.sql.is_some_and(has_name)
    }

    fn has_keyword(&self, keyword: &str) -> bool {
        self.sql.is_some_and(|sql| split_keyword(sql.to_bytes()).0 == keyword)
    }
}

/// These return rows with `RETURNING` or `PRAGMA count_changes`.
const DML_KEYWORDS: [&str; 5] = ["INSERT", "UPDATE", "DELETE", "REPLACE", "WITH"];

pub(super) const MULTIPLE_DATABASES_REASON: &str = "the transaction writes several databases and \
    could commit in only some; use one transaction for each, or attach the others with mode=ro";
pub(super) const DEFERRED_COMMIT_REASON: &str = "the write would commit only when an unfinished \
    PRAGMA or EXPLAIN, or a write that has rows left or got SQLITE_BUSY, is reset, where drivers \
    ignore a failure; first close that statement's cursor, and any writable blob";
pub(super) const BUSY_WRITE_REASON: &str = "the reset of an earlier write that got SQLITE_BUSY could \
    undo this one; reset that statement first";
pub(super) const UNOBSERVED_WRITE_REASON: &str = "the transaction may have lost writes, because it \
    continued after a failed sqlite3_close, or after a failed COMMIT and a change of the trace callback";
pub(super) const OPEN_CURSOR_REASON: &str = "a write was rolled back, because it could not end its \
    transaction while a writable blob or another write's cursor was open; close each of those \
    first, and before an SQL function returns";
pub(super) const PREPARED_VACUUM_REASON: &str = "incremental_vacuum would yield rows before its \
    commit; prepare it outside a transaction, or run it between BEGIN and COMMIT";
const BLOB_REASON: &str = "a writable blob would commit as it closes, where drivers ignore a \
    failure; open it between BEGIN and COMMIT, or add autocommit_returning=1";
const RETURNING_REASON: &str = "count_changes or RETURNING would yield rows before their commit, \
    which can still fail; put the statement between BEGIN and COMMIT, or add autocommit_returning=1";
const EXCLUSIVE_LOCKING_REASON: &str =
    "locking_mode=EXCLUSIVE would keep one snapshot for the life of the connection";
pub(super) const NO_TRACE_REASON: &str = "this SQLite cannot trace statements, so a transaction \
    could read an old snapshot or end with no error; it was built with SQLITE_OMIT_TRACE or \
    SQLITE_OMIT_VIRTUALTABLE, or its connections have an unknown layout";
const JOURNAL_OFF_REASON: &str = "journal_mode=OFF would commit statements that were rolled back";

/// Returns whether `sql` is the statement of a `sqlite3_serialize`.
pub(super) fn is_serialize_statement(sql: &CStr) -> bool {
    let sql = sql.to_bytes();
    sql.starts_with(b"PRAGMA \"") && sql.ends_with(b"\".page_count")
}

/// Returns whether every connection starts with `locking_mode=EXCLUSIVE`.
pub(super) fn is_exclusive_locking_compiled_in() -> bool {
    // SAFETY: the argument is a C string.
    let is_used = |option: &CStr| unsafe { (get_api().compileoption_used)(option.as_ptr()) } != 0;
    is_used(c"DEFAULT_LOCKING_MODE") && !is_used(c"DEFAULT_LOCKING_MODE=0")
}

/// Returns why a pragma is refused. SQLite reports to the main database each one that applies to it.
pub(super) fn find_pragma_refusal(name: &CStr, value: &CStr) -> Option<&'static str> {
    let [name, value] = [name, value].map(|text| text.to_bytes().to_ascii_lowercase());
    match &name[..] {
        // SQLite accepts any prefix of a journal mode.
        b"journal_mode" if !value.is_empty() && b"off".starts_with(&value) => {
            Some(JOURNAL_OFF_REASON)
        }
        b"locking_mode" if value == b"exclusive" => Some(EXCLUSIVE_LOCKING_REASON),
        _ => None,
    }
}
