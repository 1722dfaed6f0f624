//! Inspects the connection that a file belongs to, to refuse uses that could give wrong results.
//!
//! The checks look at SQLite's state, not at SQL text, which misses abbreviations and settings
//! inherited by attached databases.

use std::ffi::CStr;

use rusqlite::ffi::{SQLITE_FCNTL_JOURNAL_POINTER, SQLITE_TXN_WRITE, sqlite3_file};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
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

    /// Refuses a file that is being attached, unless it is the target of `VACUUM INTO`, which ends
    /// before the application can run a pragma.
    pub fn check_attach(self) -> VfsResult<()> {
        if self.has_running_write(b"vacuum", false) {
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
        let api = get_api();
        for schema in self.list_schemas() {
            // SAFETY: see `RawConnection::new`.
            if unsafe { (api.txn_state)(self.as_ptr(), schema.as_ptr()) } != SQLITE_TXN_WRITE {
                continue;
            }
            if self.get_file(schema) == file {
                let journal: *mut sqlite3_file =
                    self.get_pointer(schema, SQLITE_FCNTL_JOURNAL_POINTER);
                // SAFETY: a pager always has a journal object, whose methods are null if closed.
                if unsafe { (*journal).pMethods.is_null() } {
                    return Err(VfsError::Refused(JOURNAL_OFF_REASON.into()));
                }
                continue;
            }
            // SAFETY: see `RawConnection::new`.
            let path = unsafe { borrow_text((api.db_filename)(self.as_ptr(), schema.as_ptr())) };
            // Temporary and in-memory databases have no name, and promise no atomicity.
            if path.is_some_and(|path| !path.is_empty()) {
                return Err(VfsError::Refused(MULTIPLE_DATABASES_REASON.into()));
            }
        }
        Ok(())
    }

    /// Returns whether a statement will return rows and only then commit, which can still fail.
    pub fn has_autocommit_returning(self) -> bool {
        // The keyword tells `RETURNING` from the pragmas that write and return rows.
        self.is_autocommit() && self.has_running_write(b"returning", true)
    }

    /// Returns whether a running statement writes, contains `keyword`, and matches `returns_rows`.
    fn has_running_write(self, keyword: &[u8], returns_rows: bool) -> bool {
        let api = get_api();
        let contains_keyword = |sql: &CStr| {
            sql.to_bytes().windows(keyword.len()).any(|word| word.eq_ignore_ascii_case(keyword))
        };
        // SAFETY: see `RawConnection::new`. Statements are only inspected, and none is finalized meanwhile.
        self.list_running_statements().any(|statement| unsafe {
            (api.stmt_readonly)(statement) == 0
                && ((api.column_count)(statement) > 0) == returns_rows
                && borrow_text((api.sql)(statement)).is_some_and(contains_keyword)
        })
    }
}

pub(super) const MULTIPLE_DATABASES_REASON: &str = "the transaction writes several databases and \
    could commit in only some; use one transaction for each, or attach the others with mode=ro";
pub(super) const RETURNING_REASON: &str = "RETURNING would yield rows before their commit, which \
    can still fail; put the statement between BEGIN and COMMIT, or add autocommit_returning=1";
const EXCLUSIVE_LOCKING_REASON: &str =
    "locking_mode=EXCLUSIVE would keep one snapshot for the life of the connection";
const JOURNAL_OFF_REASON: &str = "journal_mode=OFF would commit statements that were rolled back";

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
