//! The connection of a writer queue.

use rusqlite::{Connection, ErrorCode};

use super::connection::RawConnection;
use super::library::{get_raw_connection, with_file};
use crate::session::Session;
use crate::{Database, Result};

pub(crate) struct QueueConnection(pub Connection);

impl QueueConnection {
    fn get_raw(&self) -> RawConnection {
        get_raw_connection(&self.0)
    }

    pub fn get_database(&self) -> Result<Database> {
        with_file(self.get_raw(), |file| file.database.clone())
    }

    /// Panics unless [`Self::get_database`] succeeds.
    pub fn with_session<T>(&self, access: impl FnOnce(&mut Session<'_>) -> T + Send) -> T {
        with_file(self.get_raw(), |file| access(&mut file.session)).expect("the VFS was checked")
    }

    /// Refuses a transaction that has written a named database other than `main`.
    pub fn check_other_databases(&self) -> Result<()> {
        Ok(self.get_raw().check_other_databases(self.get_raw().get_file(c"main"))?)
    }

    pub fn execute_cached(&self, sql: &str) -> rusqlite::Result<()> {
        self.0.prepare_cached(sql)?.raw_execute().map(drop)
    }

    pub fn commit_transaction(&self) -> Result<()> {
        self.get_raw().get_commit_outcome(self.execute_cached("COMMIT"))
    }

    /// Ends the open transaction, if there is one, and returns whether none is open.
    #[must_use]
    pub fn roll_back_transaction(&self) -> bool {
        if !self.0.is_autocommit() {
            // The connection's state tells whether it took effect, and its result does not.
            let _ = self.execute_cached("ROLLBACK");
        } else if self.with_session(|session| session.get_snapshot_lsn()).is_some() {
            self.get_raw().release_leaked_lock(c"main");
        }
        self.get_raw().force_rollback()
    }

    /// Reloads the schema if another connection has changed it. SQLite does so only when a statement
    /// runs or names an unknown object, so a valid one could fail to compile.
    pub fn validate_schema(&self) -> rusqlite::Result<()> {
        match self.execute_cached("SELECT 1 FROM main.sqlite_schema LIMIT 0") {
            Err(error)
                if error.sqlite_error_code()
                    == Some(ErrorCode::AuthorizationForStatementDenied) =>
            {
                self.0.execute_batch("PRAGMA writable_schema=RESET")
            }
            result => result,
        }
    }
}
