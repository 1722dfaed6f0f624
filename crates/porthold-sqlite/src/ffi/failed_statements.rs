//! Makes a read error last as long as the statement that got it.
//!
//! SQLite rolls back at an I/O error, and expects a retry to fail too. An R-tree drops the error of
//! a nested read and retries, so after a brief one its statement would go on outside the transaction.

use rusqlite::ffi::{SQLITE_STMTSTATUS_RUN, sqlite3_file, sqlite3_stmt};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;

/// The statements that were running at the last read error, except those of blobs.
#[derive(Default)]
pub(super) struct FailedStatements(Vec<FailedStatement>);

struct FailedStatement {
    handle: *mut sqlite3_stmt,
    /// Whether it may be an unrelated cursor between two rows. Any other was executing.
    has_row: bool,
}

impl FailedStatements {
    pub fn record_error(&mut self, connection: RawConnection) {
        let api = get_api();
        connection.mark_running_statements();
        // SAFETY: SQLite has just listed the statement.
        let describe_statement = |handle| unsafe {
            let has_row = (api.data_count)(handle) > 0;
            (!(api.sql)(handle).is_null()).then_some(FailedStatement { handle, has_row })
        };
        self.0 = connection.list_running_statements().filter_map(describe_statement).collect();
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a statement under which the last read error occurred may still be running.
    #[cold]
    pub fn is_error_pending(&mut self, connection: RawConnection) -> bool {
        let marked: Vec<_> = connection.list_marked_statements().collect();
        let old_count = self.0.len();
        self.0.retain(|statement| marked.contains(&statement.handle));
        if self.0.len() < old_count {
            // The one that ended is taken to be the one that failed.
            self.0.retain(|statement| !statement.has_row);
        }
        !self.0.is_empty()
    }
}

impl RawConnection {
    /// Zeroes each one's count of runs, which tells this run from any later one at its address.
    pub fn mark_running_statements(self) {
        for handle in self.list_running_statements() {
            // SAFETY: SQLite has just listed the statement.
            unsafe { (get_api().stmt_status)(handle, SQLITE_STMTSTATUS_RUN, 1) };
        }
    }

    /// Returns the statements that are still in a marked run.
    pub fn list_marked_statements(self) -> impl Iterator<Item = *mut sqlite3_stmt> {
        // SAFETY: SQLite has just listed the statement.
        let is_marked =
            |&handle: &_| unsafe { (get_api().stmt_status)(handle, SQLITE_STMTSTATUS_RUN, 0) } == 0;
        self.list_running_statements().filter(is_marked)
    }

    /// Returns whether only reads are running, outside an explicit transaction, and all began after
    /// the last mark. A write's mark is unreliable, since a trigger counts as a run.
    pub fn has_only_unmarked_reads(self) -> bool {
        // SAFETY: SQLite has just listed the statement.
        let is_read = |handle| unsafe { (get_api().stmt_readonly)(handle) } != 0;
        self.is_autocommit()
            && self.list_marked_statements().next().is_none()
            && self.list_running_statements().all(is_read)
    }

    /// Returns whether an R-tree is connected in a database other than `file`. SQLite has no list of
    /// them, but each keeps a statement that writes its nodes.
    pub fn has_rtree_outside(self, file: *mut sqlite3_file) -> bool {
        self.list_schemas().any(|schema| {
            let other_file = self.get_file(schema);
            if other_file.is_null() || other_file == file {
                return false;
            }
            let name = schema.to_string_lossy().replace('\'', "''");
            let prefix = format!("INSERT OR REPLACE INTO '{name}'.'");
            // SAFETY: SQLite has just listed the statement.
            self.list_statements()
                .filter_map(|handle| unsafe { borrow_text((get_api().sql)(handle)) })
                .map(|sql| sql.to_bytes())
                .any(|sql| {
                    sql.starts_with(prefix.as_bytes()) && sql.ends_with(b"_node' VALUES(?1, ?2)")
                })
        })
    }

    pub fn has_open_blob(self) -> bool {
        // SAFETY: SQLite has just listed the statement. Only that of a blob has no text.
        self.list_running_statements().any(|handle| unsafe { (get_api().sql)(handle) }.is_null())
    }
}
