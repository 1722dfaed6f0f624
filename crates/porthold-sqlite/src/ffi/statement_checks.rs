//! What the start and the end of a statement do to a file.

use std::ffi::CStr;

use rusqlite::ffi::{SQLITE_TXN_WRITE, sqlite3_file, sqlite3_stmt};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::file::get_state_for_release;
use super::open_file::OpenFile;
use super::refusals::{DEFERRED_COMMIT_REASON, LATER_CURSOR_REASON, is_unchecked_serialize};
use super::script::split_keyword;
use super::statement::Instruction;
use crate::error::{VfsError, VfsResult};

/// Returns the state of a file, unless a writer queue manages its transactions.
///
/// # Safety
///
/// `file` is an open Porthold file, and the result is its only borrow.
#[inline]
unsafe fn get_checked_state<'a>(file: *mut sqlite3_file) -> Option<&'a mut OpenFile> {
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
    pub has_virtual_table_writes: bool,
    /// Whether the autocommit write that took the write lock has returned a row, and is unfinished.
    pub is_behind_row: bool,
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
        if let Some(error) = state.find_unreported_rollback()
            && (self.may_use_database || split_keyword(get_sql().to_bytes()).0 == "PRAGMA")
        {
            // The application's own rollback replaces a deferred one.
            if !state.get_connection().is_autocommit()
                && split_keyword(get_sql().to_bytes()).0 == "ROLLBACK"
            {
                let _ = state.check_unreported_rollback();
                return Ok(());
            }
            return Err(error);
        } else if !self.may_use_database {
            return Ok(());
        }
        let (connection, is_locked) =
            (state.get_connection(), state.session.get_snapshot_lsn().is_some());
        if state.has_attached_exclusive_lock
            && ["COMMIT", "END", "RELEASE"]
                .contains(&split_keyword(get_sql().to_bytes()).0.as_str())
        {
            connection.check_before_commit(file)?;
        }
        // The last transaction ended in `sqlite3_reset`, after its last event, or the release failed.
        state.has_inherited_lock |=
            is_locked && self.is_outermost_autocommit && self.is_only_statement;
        let is_behind_returning =
            self.is_behind_row && state.session.options.allows_autocommit_returning;
        let may_serialize = is_locked && state.may_serialize;
        let may_be_unchecked_flush = state.has_attached_exclusive_lock && self.is_part_of_commit;
        // Any other write is checked as it takes the write lock.
        let may_share_write_lock = state.session.has_write_lock()
            && !self.is_only_statement
            && !self.is_part_of_commit
            && (self.is_outermost_autocommit || state.may_suspend_write);
        if is_locked
            && (state.has_inherited_lock
                || state.has_uncommitted_pages()
                || state.session.store.compute().is_stopped())
            && connection.may_open_transaction(file, get_sql(), false)
            && let Some(state) = get_state()
        {
            state.session.store.check_running()?;
            if state.has_uncommitted_pages() {
                return Err(VfsError::UncommittedPages);
            }
            state.session.check_snapshot_is_current()?;
            state.has_inherited_lock = false;
        }
        // A full-text index can make the first change as the commit flushes it, after the check above.
        // The refusal of that write fails the commit, before any file's phase one.
        if may_be_unchecked_flush
            && let Err(error) = connection.check_other_databases(file)
            && connection.may_open_transaction(file, get_sql(), true)
        {
            return Err(error);
        }
        // A write that is nested in the lock's owner commits with it. An index would drop its pending
        // terms after a refusal, and they belong to the owner's rows.
        let is_independent_write = || {
            self.is_outermost_autocommit
                || (self.is_behind_row || connection.has_busy_write())
                    && !(self.has_virtual_table_writes && connection.may_be_index_flush(get_sql()))
        };
        if may_share_write_lock && is_independent_write() && connection.is_commit_deferred() {
            if connection.may_open_transaction(file, get_sql(), true) {
                return Err(VfsError::Refused(DEFERRED_COMMIT_REASON.into()));
            } else if is_behind_returning && connection.is_write_with_rows(get_sql()) {
                return Err(VfsError::Refused(LATER_CURSOR_REASON.into()));
            }
        }
        match may_serialize && is_unchecked_serialize(get_sql()) {
            true => get_state().map_or(Ok(()), OpenFile::preload_image),
            false => Ok(()),
        }
    }
}

/// Records that a statement has failed with the error of [`StatementStart::check_file`], and
/// performs a deferred rollback.
///
/// # Safety
///
/// `file` is an open Porthold file whose state is not borrowed.
pub(super) unsafe fn record_reported_error(file: *mut sqlite3_file) {
    // SAFETY: guaranteed by the caller.
    if let Some(state) = unsafe { get_checked_state(file) }
        && state.check_unreported_rollback().is_err()
    {
        let connection = state.get_connection();
        // After a failure the transaction is open and complete, as SQLite allows after an I/O error.
        let _ = connection.force_rollback();
    }
}

/// Makes SQLite release a lock that it has kept past the end of its transaction.
///
/// # Safety
///
/// As for [`record_reported_error`]. The connection has no explicit transaction and no running reader.
#[inline]
pub(super) unsafe fn release_unused_lock(file: *mut sqlite3_file) {
    // SAFETY: guaranteed by the caller. The state is not used after a call of the connection.
    let Some(state) = (unsafe { get_checked_state(file) }) else { return };
    if state.session.get_snapshot_lsn().is_none() {
        return;
    }
    let (connection, may_be_exclusive) = (state.get_connection(), state.may_inherit_locking_mode);
    let Some(schema) = connection.find_schema(file) else { return };
    // SAFETY: see `RawConnection::new`. Only a backup writes with no statement.
    if unsafe { (get_api().txn_state)(connection.as_ptr(), schema.as_ptr()) } == SQLITE_TXN_WRITE {
        return;
    }
    if may_be_exclusive {
        // The connection's default stays, so the next lock is refused. So is this one, after a failure.
        let _ = connection.run_pragma(schema, "locking_mode=NORMAL");
    }
    connection.release_leaked_lock(schema);
}

impl RawConnection {
    /// Returns whether `sql` writes any database and returns rows. While it is at one, no other
    /// write commits as it ends.
    #[cold]
    fn is_write_with_rows(self, sql: &CStr) -> bool {
        self.list_instructions(sql.to_bytes()).is_ok_and(|(instructions, _)| {
            instructions.iter().any(|instruction| instruction.opcode == "ResultRow")
                && instructions.iter().any(
                    |Instruction { opcode, operands: [_, mode, ..], .. }| {
                        opcode == "Transaction" && *mode != 0
                    },
                )
        })
    }

    /// Returns whether `sql` may use `file`, or with `is_write`, may write it.
    #[cold]
    fn may_open_transaction(self, file: *mut sqlite3_file, sql: &CStr, is_write: bool) -> bool {
        let index = self.list_schemas().position(|schema| self.get_file(schema) == file);
        let Ok((instructions, _)) = self.list_instructions(sql.to_bytes()) else {
            return split_keyword(sql.to_bytes()).0 != "ROLLBACK";
        };
        instructions.iter().any(|Instruction { opcode, operands: [database, mode, ..], .. }| {
            opcode == "Transaction"
                && index == Some(*database as usize)
                && (*mode != 0 || !is_write)
        })
    }
}
