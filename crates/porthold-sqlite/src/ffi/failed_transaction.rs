//! Keeps a transaction that an error has ended open, and unusable, until the application ends it too.
//!
//! SQLite returns to autocommit mode after an I/O error, so the rest of the transaction would commit
//! alone. Drivers then also skip `COMMIT` and `ROLLBACK`, and send their own `BEGIN`.
//! See journal/design/sqlite-failed-transactions.md.

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_int};
use std::rc::Rc;

use rusqlite::ffi::{
    SQLITE_FULL, SQLITE_INTERRUPT, SQLITE_IOERR, SQLITE_NOMEM, SQLITE_OK, SQLITE_PERM,
    SQLITE_TOOBIG, sqlite3_stmt,
};

use super::api::{borrow_text, get_api};
use super::control_statement::ControlStatement;
use super::savepoint_observer::add_savepoint_observer;
use super::trace::Tracer;
use crate::error::{VfsError, VfsResult};

/// The codes at which SQLite rolls back although the statement has not asked for it.
const ROLLBACK_CODES: [c_int; 5] =
    [SQLITE_IOERR, SQLITE_FULL, SQLITE_NOMEM, SQLITE_INTERRUPT, SQLITE_TOOBIG];

/// The explicit transaction as the application knows it, which only its outermost statements change.
#[derive(Default)]
pub(super) struct Transaction {
    is_open: Cell<bool>,
    /// Why it has failed.
    failure: RefCell<Option<String>>,
    /// Whether the library began it. The application sends no `ROLLBACK` then, so the next error ends it.
    is_implicit: Cell<bool>,
    /// The names, from the outermost on.
    savepoints: RefCell<Vec<Vec<u8>>>,
    /// Whether the first savepoint began the transaction.
    began_with_savepoint: Cell<bool>,
    /// Whether SQLite's rollback has dropped the savepoints.
    has_lost_savepoints: Cell<bool>,
}

impl Transaction {
    #[inline]
    pub fn has_failed(&self) -> bool {
        self.failure.borrow().is_some()
    }

    /// Does nothing outside a transaction.
    pub fn record_failure(&self, reason: &str) {
        if self.is_open.get() {
            self.failure.borrow_mut().get_or_insert_with(|| reason.into());
        }
    }

    /// Forgets what statements with no event may have changed.
    pub fn resume_tracking(&self, is_open: bool) {
        if !self.has_failed() {
            self.clear_state();
            self.is_open.set(is_open);
        }
    }

    fn clear_state(&self) {
        self.is_open.set(false);
        self.failure.take();
        self.is_implicit.set(false);
        self.savepoints.borrow_mut().clear();
        self.began_with_savepoint.set(false);
        self.has_lost_savepoints.set(false);
    }

    fn find_savepoint(&self, name: &[u8]) -> Option<usize> {
        self.savepoints.borrow().iter().rposition(|other| other == name)
    }

    fn began_with(&self, name: &[u8]) -> bool {
        self.began_with_savepoint.get() && self.find_savepoint(name) == Some(0)
    }

    /// Records a statement that has succeeded, and has left the transaction open.
    fn record_statement(&self, statement: ControlStatement) {
        match statement {
            ControlStatement::Savepoint(name) => {
                self.began_with_savepoint.update(|began| began || !self.is_open.get());
                self.savepoints.borrow_mut().push(name);
            }
            ControlStatement::Release(name) => {
                let index = self.find_savepoint(&name).unwrap_or(0);
                self.savepoints.borrow_mut().truncate(index);
            }
            ControlStatement::RollbackTo(name) => {
                // The application has now undone as much as the error did.
                if self.began_with(&name) {
                    self.failure.take();
                }
                let count = self.find_savepoint(&name).map_or(0, |index| index + 1);
                self.savepoints.borrow_mut().truncate(count);
            }
            _ => {}
        }
    }
}

impl Tracer {
    #[inline]
    pub fn check_transaction_usable(&self) -> VfsResult<()> {
        match &*self.transaction.failure.borrow() {
            // A failed compilation has no end event, at which the transaction could end.
            Some(_) if self.transaction.is_implicit.get() && self.is_compiling() => Ok(()),
            Some(reason) => Err(VfsError::FailedTransaction(reason.clone())),
            None => Ok(()),
        }
    }

    /// Fails the open transaction, or a new one that the library begins.
    pub fn force_failed_transaction(self: &Rc<Self>, reason: &str) {
        if !self.transaction.is_open.replace(true) {
            self.transaction.is_implicit.set(true);
        }
        self.transaction.record_failure(reason);
        // The next statement tries again.
        let _ = self.keep_transaction_open();
    }

    /// Fails a transaction that the library began and could not roll back.
    pub fn abandon_transaction(self: &Rc<Self>, reason: &str) {
        self.transaction.is_open.set(false);
        self.force_failed_transaction(reason);
    }

    /// Does what `BEGIN` does, which an authorizer or an interrupt could stop. The observer then fails
    /// the commit, whatever the trace callback is.
    fn keep_transaction_open(self: &Rc<Self>) -> VfsResult<()> {
        if self.connection.is_autocommit() {
            self.layout.autocommit.clear_bit(self.connection);
            self.transaction.has_lost_savepoints.set(true);
        }
        add_savepoint_observer(self.connection, self)
    }

    /// Lets a statement end a failed transaction, or one of its savepoints.
    ///
    /// # Safety
    ///
    /// `statement` is an outermost one at its start event.
    #[inline]
    pub unsafe fn prepare_transaction(
        self: &Rc<Self>,
        statement: *mut sqlite3_stmt,
    ) -> VfsResult<()> {
        if !self.transaction.has_failed() {
            return Ok(());
        }
        // SAFETY: guaranteed by the caller.
        let control = unsafe { ControlStatement::parse_statement(statement) };
        if let Some(
            ControlStatement::Savepoint(_)
            | ControlStatement::Release(_)
            | ControlStatement::RollbackTo(_),
        ) = control
        {
            self.restore_savepoints();
        }
        let result = self.keep_transaction_open();
        match control {
            // No driver sends its own `BEGIN` in an open transaction.
            Some(ControlStatement::Begin) => {
                self.roll_back_transaction();
                Ok(())
            }
            Some(ControlStatement::Commit | ControlStatement::Release(_)) => result,
            _ => Ok(()),
        }
    }

    /// Creates the savepoints again, in the empty transaction.
    fn restore_savepoints(&self) {
        let Self { connection, layout, transaction, .. } = self;
        if !transaction.has_lost_savepoints.take() {
            return;
        }
        if transaction.began_with_savepoint.get() {
            layout.autocommit.set_bit(*connection);
        }
        let create_savepoint = |name: &Vec<u8>| {
            let parts: Vec<_> = name.split(|&byte| byte == b'"').collect();
            let sql = [b"SAVEPOINT \"", &parts.join(&b"\"\""[..])[..], b"\""].concat();
            connection.query_rows(&CString::new(sql).expect("a name has no NUL"), |_| {})
        };
        if transaction.savepoints.borrow().iter().try_for_each(create_savepoint).is_err() {
            // Only the end of the transaction clears the failure then.
            transaction.began_with_savepoint.set(false);
        }
    }

    fn roll_back_transaction(&self) {
        // The connection's state tells whether it took effect, and its result does not.
        let _ = self.connection.query_rows(c"ROLLBACK", |_| {});
        if self.connection.force_rollback() {
            self.transaction.clear_state();
        }
    }

    /// Records what a statement did to the transaction, and keeps one open that an error has ended.
    ///
    /// # Safety
    ///
    /// `statement` is an outermost one at its end event.
    #[inline]
    pub unsafe fn update_transaction(self: &Rc<Self>, statement: *mut sqlite3_stmt) {
        let transaction = &self.transaction;
        let is_autocommit = self.connection.is_autocommit();
        if is_autocommit && !transaction.is_open.get() {
            return;
        }
        // SAFETY: guaranteed by the caller.
        let (code, control) = unsafe {
            let code = self.layout.get_result_code(statement) & 0xff;
            (code, ControlStatement::parse_statement(statement))
        };
        if !is_autocommit {
            if code == SQLITE_OK {
                control.into_iter().for_each(|control| transaction.record_statement(control));
            } else if is_failed_release(control.as_ref(), code)
                // That is the code of the statement for which it was begun.
                || transaction.is_implicit.get() && code != SQLITE_NOMEM
            {
                return self.roll_back_transaction();
            }
            return transaction.is_open.set(true);
        }
        if ROLLBACK_CODES.contains(&code) {
            // SAFETY: SQLite returns a static C string for every code.
            let text = unsafe { borrow_text((get_api().errstr)(code)) }.unwrap_or_default();
            transaction.record_failure(&text.to_string_lossy());
        }
        let has_ended = match &control {
            Some(ControlStatement::Commit | ControlStatement::Rollback) => true,
            Some(ControlStatement::Release(name)) => transaction.began_with(name),
            _ => transaction.is_implicit.get(),
        };
        if has_ended || !transaction.has_failed() {
            transaction.clear_state();
        } else {
            // The next statement tries again.
            let _ = self.keep_transaction_open();
        }
    }
}

/// SQLite leaves an empty transaction open after it has rolled back a `RELEASE` whose commit failed.
/// A retry would succeed with nothing to commit.
fn is_failed_release(control: Option<&ControlStatement>, code: c_int) -> bool {
    matches!(control, Some(ControlStatement::Release(_)))
        && [SQLITE_PERM, SQLITE_IOERR, SQLITE_FULL].contains(&code)
}
