//! Makes a failed file method fail the statement that it ran under, and discards the schema that SQLite
//! may have loaded without it.
//!
//! SQLite takes an I/O error for a broken disk. Its modules, its checks and its compiler drop one, retry
//! it or report it as corruption. See journal/design/sqlite-failed-transactions.md.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;
use std::rc::Rc;

use rusqlite::ffi::{SQLITE_FULL, SQLITE_IOERR, SQLITE_NOMEM, SQLITE_OK, sqlite3_stmt};

use super::api::get_api;
use super::control_statement::ControlStatement;
use super::private_state::Flag;
use super::report::set_last_error;
use super::savepoint_observer::add_savepoint_observer;
use super::statement::Statement;
use super::trace::Tracer;
use crate::error::{VfsError, VfsResult};

#[derive(Default)]
pub(super) struct CallFailures {
    /// The first failure under the outermost statement that is executing.
    pending: RefCell<Option<CallFailure>>,
    /// A failure during a compilation, which may have left an incomplete schema or virtual table.
    schema_failure: RefCell<Option<String>>,
    /// How many executing statements enclose the running SQL function of this library.
    base_depth: Cell<usize>,
}

struct CallFailure {
    code: c_int,
    reason: String,
    /// The interrupt flag, if it is set for this failure alone.
    flag: Option<Flag>,
}

impl Tracer {
    /// Returns how many statements are executing. An outermost one has 1 at its start and 0 at its end.
    #[inline]
    pub fn get_depth(&self) -> usize {
        let count = self.layout.count_executing_statements(self.connection);
        count.saturating_sub(self.call_failures.base_depth.get())
    }

    /// Runs an SQL function whose statements count as outermost, because it reports their errors itself.
    pub fn run_as_application<T>(&self, run: impl FnOnce() -> T) -> T {
        let count = self.layout.count_executing_statements(self.connection);
        let old_depth = self.call_failures.base_depth.replace(count);
        let result = run();
        self.call_failures.base_depth.set(old_depth);
        result
    }

    /// Records that a file method has returned `code` for `error`.
    #[cold]
    pub fn record_failed_call(self: &Rc<Self>, error: &VfsError, code: c_int) {
        let (connection, layout) = (self.connection, self.layout);
        layout.replace_parser_error(connection, code);
        if ![SQLITE_IOERR, SQLITE_FULL].contains(&(code & 0xff)) {
            return;
        }
        let reason = error.to_string();
        self.request_matching_end_events(|_| true);
        self.transaction.record_failure(&reason);
        self.expire_header_pragmas();
        if self.is_compiling() && layout.count_running_statements(connection) > 0 {
            self.call_failures.schema_failure.replace(Some(reason.clone()));
            // SQLite would keep the part of the schema that it has read. `discard_schema` restores the flag.
            layout.ignores_schema_errors.clear_bit(connection);
        }
        // With no statement, the caller of the method returns its code to the application.
        if self.get_depth() > 0 && !self.has_pending_failure() {
            let flag = layout.interrupt.filter(|flag| !flag.is_set(connection));
            connection.interrupt_statements();
            self.call_failures.pending.replace(Some(CallFailure { code, reason, flag }));
            self.prevent_commit();
        }
    }

    /// Makes a statement fail that runs to its end in autocommit mode. A rollback removes the observer.
    fn prevent_commit(self: &Rc<Self>) {
        // Without the observer, the statement fails at its end event.
        let _ = add_savepoint_observer(self.connection, self);
    }

    /// Returns the code of the executing statement's failure, with which its other calls fail too.
    #[inline]
    pub fn repeat_failure(&self) -> Option<c_int> {
        self.call_failures.pending.borrow().as_ref()?;
        // The statement may have had no end event.
        if self.is_replaced() || self.layout.count_running_statements(self.connection) == 0 {
            self.forget_failure();
        }
        let pending = self.call_failures.pending.borrow();
        let CallFailure { code, reason, .. } = pending.as_ref()?;
        set_last_error(reason.clone(), *code);
        Some(*code)
    }

    /// Returns whether the outermost statement will fail, because a call under it has.
    #[inline]
    pub fn has_pending_failure(&self) -> bool {
        self.call_failures.pending.borrow().is_some()
    }

    #[inline]
    pub fn forget_failure(&self) {
        self.take_failure();
    }

    #[inline]
    fn take_failure(&self) -> Option<CallFailure> {
        let failure = self.call_failures.pending.take()?;
        failure.flag.into_iter().for_each(|flag| flag.clear_bit(self.connection));
        Some(failure)
    }

    /// Gives an outermost statement the result of the call that failed under it.
    ///
    /// # Safety
    ///
    /// `statement` is at its end event.
    #[inline]
    pub unsafe fn apply_failure(self: &Rc<Self>, statement: *mut sqlite3_stmt) {
        let api = get_api();
        // SAFETY: guaranteed by the caller.
        unsafe {
            let old_code = self.layout.get_result_code(statement);
            // A blob keeps the code of a failed read, at which its close would roll back after this event.
            if old_code != SQLITE_OK
                && (api.sql)(statement).is_null()
                && (api.stmt_busy)(statement) != 0
                && !self.connection.is_autocommit()
            {
                self.layout.replace_result_code(statement, old_code, SQLITE_OK);
            }
            if !self.has_pending_failure() {
                return;
            } else if self.get_depth() > 0 {
                return self.prevent_commit();
            }
            let Some(CallFailure { mut code, reason, .. }) = self.take_failure() else { return };
            if (api.stmt_busy)(statement) != 0 {
                // It is about to be reset, which must not commit it.
                if self.connection.is_autocommit() {
                    self.layout.replace_result_code(statement, old_code, code);
                }
            } else if old_code != SQLITE_OK {
                self.set_result(statement, code);
            } else if ControlStatement::parse_statement(statement)
                != Some(ControlStatement::Rollback)
            {
                // SQLite lets only this code replace `SQLITE_DONE`, and only in a transaction.
                code = SQLITE_NOMEM;
                self.layout.replace_result_code(statement, SQLITE_OK, code);
                self.force_failed_transaction(&reason);
            }
            set_last_error(reason, code);
        }
    }

    /// Makes a statement that has failed return `code`, and drops its message, which may name another cause.
    ///
    /// # Safety
    ///
    /// `statement` has halted, and is at its end event.
    pub unsafe fn set_result(&self, statement: *mut sqlite3_stmt, code: c_int) {
        // SAFETY: guaranteed by the caller.
        unsafe {
            // The caller of a statement with no text takes its message from the reset.
            if self.layout.get_result_code(statement) & 0xff != code & 0xff
                || !(get_api().sql)(statement).is_null()
            {
                (get_api().reset)(statement);
            }
            let old_code = self.layout.get_result_code(statement);
            self.layout.replace_result_code(statement, old_code, code);
        }
    }

    /// Fails if the executing statement may have been compiled with an incomplete schema.
    #[inline]
    pub fn check_schema(&self) -> VfsResult<()> {
        match &*self.call_failures.schema_failure.borrow() {
            Some(reason) if self.get_depth() > 0 && !self.is_compiling() => {
                Err(VfsError::IncompleteSchema(reason.clone()))
            }
            _ => Ok(()),
        }
    }

    /// Makes SQLite load its schema and connect its virtual tables again, if a compilation had a failure.
    /// A statement that is starting is then compiled again.
    #[inline]
    pub fn discard_schema(&self) {
        if self.call_failures.schema_failure.borrow().is_none() || self.is_compiling() {
            return;
        }
        let connection = self.connection;
        let is_writable = connection.configure_writable_schema(None);
        // SAFETY: the statement is dropped at once. The pragma takes effect as it is compiled.
        let reset_schema =
            || unsafe { Statement::prepare(connection, c"PRAGMA writable_schema=RESET") }.is_ok();
        if self.layout.run_without_authorizer(connection, reset_schema) {
            self.call_failures.schema_failure.take();
        }
        connection.configure_writable_schema(Some(is_writable));
    }
}
