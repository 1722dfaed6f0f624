//! What the start and the end of a statement do to a file.

use std::ffi::CStr;

use rusqlite::ffi::{SQLITE_TXN_WRITE, sqlite3_file, sqlite3_stmt};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::control_statement::ControlStatement;
use super::file::get_state_for_release;
use super::keyword::split_keyword;
use super::open_file::OpenFile;
use super::refusals::is_serialize_statement;
use super::statement::Instruction;
use crate::error::{VfsError, VfsResult};

/// Returns the state of a file, unless a writer queue manages its transactions.
///
/// # Safety
///
/// `file` is an open Porthold file, and the result is its only borrow.
#[inline]
pub(super) unsafe fn get_checked_state<'a>(file: *mut sqlite3_file) -> Option<&'a mut OpenFile> {
    // SAFETY: guaranteed by the caller.
    unsafe { get_state_for_release(file) }.filter(|state| state.session.pipeline.is_none())
}

/// A statement that is at its first instruction, or at that of a trigger.
pub(super) struct StatementStart {
    pub statement: *mut sqlite3_stmt,
    pub may_use_database: bool,
    /// Whether no other statement is executing, and no explicit transaction is open.
    pub is_outermost_autocommit: bool,
    /// Whether no other statement is executing or between two rows.
    pub is_only_statement: bool,
    /// Whether a virtual table is running it as the transaction ends.
    pub is_part_of_commit: bool,
}

impl StatementStart {
    /// Fails if the statement could give a wrong result that no method of `file` would prevent.
    ///
    /// # Safety
    ///
    /// The statement is running, and `file` is an open Porthold file whose state is not borrowed.
    #[inline]
    pub unsafe fn check_file(&self, file: *mut sqlite3_file) -> VfsResult<()> {
        // SAFETY: guaranteed by the caller. No result is used after a statement has been compiled.
        let get_state = || unsafe { get_checked_state(file) };
        // SAFETY: guaranteed by the caller.
        let get_sql =
            || unsafe { borrow_text((get_api().sql)(self.statement)) }.unwrap_or_default();
        let Some(state) = get_state() else { return Ok(()) };
        if state.unchecked_statement == self.statement.addr() {
            state.unchecked_statement = 0;
        }
        if !self.may_use_database {
            return Ok(());
        }
        let (connection, is_locked) =
            (state.get_connection(), state.session.get_snapshot_lsn().is_some());
        let starts_under_lock = is_locked && self.is_outermost_autocommit;
        let is_under_unchecked_statement = state.unchecked_statement != 0
            && connection
                .list_running_statements()
                .any(|it| it.addr() == state.unchecked_statement);
        // `porthold_token` runs a pragma.
        let is_nested_query = is_under_unchecked_statement
            && connection.is_autocommit()
            && split_keyword(get_sql().to_bytes()).0 != "PRAGMA";
        let needs_current_snapshot =
            starts_under_lock && state.refuses_cursor_snapshots || is_nested_query;
        if !is_under_unchecked_statement {
            state.unchecked_statement =
                if needs_current_snapshot { self.statement.addr() } else { 0 };
        }
        // The last transaction ended in `sqlite3_reset`, after its last event, or the release failed.
        state.has_inherited_lock |= starts_under_lock && self.is_only_statement;
        // Any other statement under a cursor is checked alone, so that `porthold_token` can name its snapshot.
        state.has_inherited_lock |= needs_current_snapshot
            && matches!(
                // SAFETY: guaranteed by the caller.
                unsafe { ControlStatement::parse_statement(self.statement) },
                Some(ControlStatement::Begin | ControlStatement::Savepoint(_))
            );
        let may_serialize = is_locked && state.may_serialize;
        // A statement that takes the shared lock gets this error there.
        let must_report_failure = state.has_unreported_failure()
            && self.is_outermost_autocommit
            && !self.is_part_of_commit;
        if is_locked
            && (must_report_failure
                || state.get_tracer().is_some_and(|tracer| tracer.transaction.has_failed())
                || state.has_inherited_lock
                || needs_current_snapshot
                || state.has_uncommitted_pages()
                || state.session.store.is_stopped())
            && connection.may_open_transaction(file, get_sql())
            && let Some(state) = get_state()
        {
            state.session.store.check_running()?;
            state.check_transaction_usable()?;
            if must_report_failure {
                state.check_earlier_commit()?;
            }
            if state.has_uncommitted_pages() {
                return Err(VfsError::UncommittedPages);
            }
            state.session.check_snapshot_is_current()?;
            state.has_inherited_lock = false;
            state.unchecked_statement = 0;
        }
        if may_serialize && is_serialize_statement(get_sql()) {
            return get_state().map_or(Ok(()), OpenFile::prepare_image);
        }
        Ok(())
    }
}

/// Makes SQLite release a lock that it has kept past the end of its transaction.
///
/// # Safety
///
/// `file` is an open Porthold file whose state is not borrowed. The connection has no explicit
/// transaction and no running reader.
#[inline]
pub(super) unsafe fn release_unused_lock(file: *mut sqlite3_file) {
    // SAFETY: guaranteed by the caller. The state is not used after a call of the connection.
    let Some(state) = (unsafe { get_checked_state(file) }) else { return };
    if state.session.get_snapshot_lsn().is_none() {
        return;
    }
    let connection = state.get_connection();
    let Some(schema) = connection.find_schema(file) else { return };
    // SAFETY: see `RawConnection::new`. Only a backup writes with no statement.
    if unsafe { (get_api().txn_state)(connection.as_ptr(), schema.as_ptr()) } == SQLITE_TXN_WRITE {
        return;
    }
    connection.release_leaked_lock(schema);
}

impl RawConnection {
    /// Returns whether `sql` may use `file`.
    #[cold]
    fn may_open_transaction(self, file: *mut sqlite3_file, sql: &CStr) -> bool {
        let index = self.list_schemas().position(|schema| self.get_file(schema) == file);
        let Ok((instructions, _)) = self.list_instructions(sql.to_bytes()) else {
            return split_keyword(sql.to_bytes()).0 != "ROLLBACK";
        };
        instructions.iter().any(|Instruction { opcode, operands: [database, ..], .. }| {
            opcode == "Transaction" && index == Some(*database as usize)
        })
    }
}
