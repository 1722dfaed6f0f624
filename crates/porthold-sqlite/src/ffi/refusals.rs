//! Inspects the connection that a file belongs to, to refuse uses that could give wrong results.
//!
//! The checks look at SQLite's state, not at SQL text, which misses abbreviations and settings
//! inherited by attached databases.

use std::ffi::{CStr, c_int};

use rusqlite::ffi::{
    SQLITE_BUSY, SQLITE_FCNTL_JOURNAL_POINTER, SQLITE_TXN_WRITE, sqlite3_file, sqlite3_stmt,
};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::journal::is_journal_inactive;
use super::private_state::TraceLayout;
use super::script::split_keyword;
use crate::error::{VfsError, VfsResult};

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

    /// Makes SQLite call `xFetch` for the pages of `file`, even those that it has cached, and returns
    /// whether it does. No method of `file` may be borrowing its state.
    pub fn enable_fetch(self, file: *mut sqlite3_file) -> bool {
        self.find_schema(file)
            .is_some_and(|schema| self.run_pragma(schema, "mmap_size=1073741824").is_ok())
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
        Err(VfsError::Refused(
            "ATTACH is refused, because PRAGMA locking_mode=EXCLUSIVE could then fix the snapshot \
             undetected; open this database as main and attach the others, or add allow_attach=1"
                .into(),
        ))
    }

    /// Refuses a commit of `file` that would not be atomic.
    pub fn check_commit(self, file: *mut sqlite3_file) -> VfsResult<()> {
        if self.has_open_journal(file) == Some(false) {
            return Err(VfsError::Refused(JOURNAL_OFF_REASON.into()));
        }
        self.check_other_databases(file)
    }

    /// Refuses a transaction that has changed `file` and locked another named database, before any
    /// file's commit. A WAL file of an earlier schema commits ahead of [`Self::check_commit`].
    pub fn check_before_commit(self, file: *mut sqlite3_file) -> VfsResult<()> {
        if self.has_open_journal(file) == Some(true) && self.check_other_databases(file).is_err() {
            return Err(VfsError::RefusedCommit(MULTIPLE_DATABASES_REASON));
        }
        Ok(())
    }

    /// Returns `None` unless `file` has a write transaction. Its first change opens the journal, or
    /// writes the header of one that has stayed open.
    fn has_open_journal(self, file: *mut sqlite3_file) -> Option<bool> {
        let schema = self.list_written_schemas().find(|schema| self.get_file(schema) == file)?;
        let journal: *mut sqlite3_file = self.get_pointer(schema, SQLITE_FCNTL_JOURNAL_POINTER);
        // SAFETY: a pager always has a journal object, whose methods are null if closed.
        Some(unsafe { !(*journal).pMethods.is_null() && !is_journal_inactive(journal) })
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
                    !is_suspended(&write) && !write.is_busy && !write.has_keyword("BEGIN")
                })
        };
        // An `incremental_vacuum` that is executing cannot be told from one between two rows.
        self.is_autocommit()
            && (has_write_behind(|write| write.may_defer_commit())
                || has_write_behind(|write| write.is_busy || write.has_row))
    }

    /// Returns a running write that can return rows, and so control, before it ends. A blob is at a row.
    pub fn find_write_with_rows(self) -> Option<*mut sqlite3_stmt> {
        self.list_running_writes()
            .find(|write| write.returns_rows || write.may_defer_commit())
            .map(|write| write.statement)
    }

    /// Returns whether a write got `SQLITE_BUSY`, and awaits a retry.
    pub fn has_busy_write(self) -> bool {
        self.list_running_writes().any(|write| write.is_busy)
    }

    pub fn has_running_write(self) -> bool {
        self.list_running_writes().next().is_some()
    }

    /// Returns whether a query is running whose error the compiler may ignore. It reports that of the
    /// schema table's, which has no text.
    pub fn has_unchecked_query(self) -> bool {
        self.list_running_statements().next().is_some() && !self.has_schema_query(b"type")
    }

    /// Returns whether a schema load is reading `sqlite_stat1` or `sqlite_stat4`. It ignores an error.
    pub fn is_loading_statistics(self) -> bool {
        self.has_schema_query(b"tbl") || self.has_schema_query(b"idx")
    }

    /// Returns whether a schema load, whose queries have no text, is running one with `first_column`.
    fn has_schema_query(self, first_column: &[u8]) -> bool {
        let api = get_api();
        // SAFETY: see `RawConnection::new`. Statements are only inspected.
        self.list_running_statements().any(|statement| unsafe {
            // `PRAGMA full_column_names` adds a prefix.
            (api.sql)(statement).is_null()
                && borrow_text((api.column_name)(statement, 0))
                    .is_some_and(|name| name.to_bytes().ends_with(first_column))
        })
    }

    /// Returns whether a `sqlite3_serialize` is running that replaces unreadable pages with zeros.
    pub fn is_serializing_unchecked(self) -> bool {
        // SAFETY: see `RawConnection::new`. Statements are only inspected, and none is finalized meanwhile.
        let get_sql = |statement| unsafe { borrow_text((get_api().sql)(statement)) };
        self.list_running_statements().filter_map(get_sql).any(is_unchecked_serialize)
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
                is_busy: TraceLayout::find()
                    .is_some_and(|layout| layout.get_result_code(statement) & 0xff == SQLITE_BUSY),
            })
        })
    }
}

struct RunningWrite<'a> {
    statement: *mut sqlite3_stmt,
    sql: Option<&'a CStr>,
    returns_rows: bool,
    has_row: bool,
    /// Whether it got `SQLITE_BUSY`, and was neither reset nor stepped again.
    is_busy: bool,
}

impl RunningWrite<'_> {
    fn may_defer_commit(&self) -> bool {
        // The rows of this pragma have no column, so `has_row` is false for them.
        let is_incremental_vacuum =
            |sql: &CStr| sql.to_string_lossy().to_ascii_lowercase().contains("incremental_vacuum");
        match self.has_keyword("PRAGMA") {
            true => self.has_row || self.sql.is_some_and(is_incremental_vacuum),
            // A blob's statement has no text, and no column.
            false => self.has_row || self.sql.is_none(),
        }
    }

    fn has_keyword(&self, keyword: &str) -> bool {
        self.sql.is_some_and(|sql| split_keyword(sql.to_bytes()).0 == keyword)
    }
}

/// These return rows with `RETURNING` or `PRAGMA count_changes`.
const DML_KEYWORDS: [&str; 5] = ["INSERT", "UPDATE", "DELETE", "REPLACE", "WITH"];
/// The oldest version whose `sqlite3_serialize` is known to fail after a failed read.
const CHECKED_SERIALIZE_VERSION_NUMBER: c_int = 3_055_000;

pub(super) const MULTIPLE_DATABASES_REASON: &str = "the transaction writes several databases and \
    could commit in only some; use one transaction for each, or attach the others with mode=ro";
pub(super) const DEFERRED_COMMIT_REASON: &str = "the write would commit only when an unfinished \
    PRAGMA or EXPLAIN, or a write that has rows left or got SQLITE_BUSY, is reset, where drivers \
    ignore a failure; first close that statement's cursor, and any writable blob";
pub(super) const LATER_CURSOR_REASON: &str = "a cursor on PRAGMA journal_mode, or on a write that \
    returns rows, would defer the commit of an unfinished write; first close that write's cursor, \
    and any writable blob";
const BLOB_REASON: &str = "a writable blob would commit as it closes, where drivers ignore a \
    failure; open it between BEGIN and COMMIT, or add autocommit_returning=1";
const RETURNING_REASON: &str = "count_changes or RETURNING would yield rows before their commit, \
    which can still fail; put the statement between BEGIN and COMMIT, or add autocommit_returning=1";
pub(super) const EXCLUSIVE_LOCKING_REASON: &str =
    "locking_mode=EXCLUSIVE would keep one snapshot for the life of the connection";
pub(super) const NO_TRACE_REASON: &str = "this SQLite cannot trace statements, so a transaction \
    could read an old snapshot or end with no error; it was built with SQLITE_OMIT_TRACE, or its \
    connections have an unknown layout";
const JOURNAL_OFF_REASON: &str = "journal_mode=OFF would commit statements that were rolled back";

/// Returns whether `sql` is the statement of a `sqlite3_serialize` that ignores read errors.
pub(super) fn is_unchecked_serialize(sql: &CStr) -> bool {
    let sql = sql.to_bytes();
    sql.starts_with(b"PRAGMA \"")
        && sql.ends_with(b"\".page_count")
        // SAFETY: the function has no precondition.
        && unsafe { (get_api().libversion_number)() } < CHECKED_SERIALIZE_VERSION_NUMBER
}

/// Returns whether every connection starts with `locking_mode=EXCLUSIVE`.
pub(super) fn is_exclusive_locking_compiled_in() -> bool {
    // SAFETY: the argument is a C string.
    let is_used = |option: &CStr| unsafe { (get_api().compileoption_used)(option.as_ptr()) } != 0;
    is_used(c"DEFAULT_LOCKING_MODE") && !is_used(c"DEFAULT_LOCKING_MODE=0")
}

/// Returns why a pragma is refused. This only gives an early, clear message: a write is checked
/// again, by [`RawConnection::check_commit`] and by the session's lock state.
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
