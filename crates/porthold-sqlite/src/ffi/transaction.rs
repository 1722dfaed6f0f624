//! Ends a transaction that this crate began on an application's connection.
//!
//! `ROLLBACK` and `COMMIT` are statements, so an interrupt, a progress handler, an authorizer or a
//! failed allocation can stop them, or replace their result. See journal/design/sqlite-interrupts.md.

use std::ffi::CStr;

use porthold_core::Error;
use rusqlite::ErrorCode;
use rusqlite::ffi::SQLITE_ERROR;

use super::connection::{RawConnection, create_sql_error};
use super::statement::Statement;
use crate::Result;

/// A write statement that does nothing in a transaction and asks no authorizer. It has no white
/// space, at which the parser would check for an interrupt.
pub(super) const ABORT_SQL: &CStr = c"VACUUM;";

/// Returns whether `error` can end any statement at any point, even after it has taken effect.
pub(super) fn is_interruption(error: &rusqlite::Error) -> bool {
    let code = error.sqlite_error_code();
    matches!(code, Some(ErrorCode::OperationInterrupted | ErrorCode::OutOfMemory))
}

/// Rolls back without `ROLLBACK`: SQLite ends the transaction of an interrupted write statement.
pub(super) struct AbortStatement(RawConnection, Statement);

impl AbortStatement {
    /// # Safety
    ///
    /// As for [`Statement::prepare`].
    pub unsafe fn prepare(connection: RawConnection) -> rusqlite::Result<Self> {
        // SAFETY: guaranteed by the caller.
        Ok(Self(connection, unsafe { Statement::prepare(connection, ABORT_SQL) }?))
    }

    /// Needs no allocation. Another statement must be running, or SQLite clears the interrupt.
    pub fn abort_transaction(&self) {
        let Self(connection, statement) = self;
        if !connection.is_autocommit() {
            connection.interrupt_statements();
            statement.execute(|_| {}).expect_err("VACUUM fails in a transaction");
        }
    }
}

impl RawConnection {
    /// Ends a transaction that `ROLLBACK` has left open, and returns whether none is open.
    #[must_use]
    pub fn force_rollback(self) -> bool {
        let abort_transaction = || {
            // SAFETY: the statement is dropped here.
            if let Ok(statement) = unsafe { AbortStatement::prepare(self) } {
                statement.abort_transaction();
            }
        };
        if self.is_autocommit() {
            return true;
        } else if self.list_running_statements().next().is_some() {
            abort_transaction();
        } else {
            // `EXPLAIN` keeps a statement running with no call of a progress handler. It is interrupted too.
            let _ = self.query_rows(c"EXPLAIN VACUUM", |_| abort_transaction());
        }
        self.is_autocommit()
    }

    /// Ends the read transaction that SQLite leaves open if a statement rolls back while a virtual
    /// table has a blob open. Any statement that reads does so as it ends.
    pub fn release_leaked_lock(self, schema: &CStr) {
        // After a failure the lock is refused at its next use.
        let _ = self.run_pragma(schema, "schema_version");
    }

    /// Returns the outcome of a `COMMIT` whose result was `result`.
    pub fn get_commit_outcome(self, result: rusqlite::Result<()>) -> Result<()> {
        match (result, self.is_autocommit()) {
            (Ok(()), false) => {
                let text = "the connection's authorizer ignores COMMIT";
                Err(create_sql_error(SQLITE_ERROR, text).into())
            }
            (Err(error), true) if is_interruption(&error) => {
                Err(Error::Unknown(format!("COMMIT ran, but its result was lost: {error}")).into())
            }
            (result, _) => Ok(result?),
        }
    }
}
