//! Tells the statements that ran under a lock which SQLite may leak from those that began later.

use rusqlite::ffi::{SQLITE_STMTSTATUS_RUN, sqlite3_file, sqlite3_stmt};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;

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
