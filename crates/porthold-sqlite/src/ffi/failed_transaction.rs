//! Keeps a transaction that an error has ended open, and unusable, until the application ends it too.
//!
//! SQLite returns to autocommit mode after an I/O error, so the rest of the transaction would commit
//! alone. Drivers then also skip `COMMIT` and `ROLLBACK`, and send their own `BEGIN`.
//! See journal/design/sqlite-failed-transactions.md.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_int};
use std::ptr::null;
use std::rc::Rc;

use rusqlite::ffi::{
    SQLITE_AUTH, SQLITE_DONE, SQLITE_ERROR, SQLITE_FULL, SQLITE_INTERRUPT, SQLITE_IOERR,
    SQLITE_IOERR_FSYNC, SQLITE_NOMEM, SQLITE_OK, SQLITE_PERM, SQLITE_READONLY, SQLITE_TOOBIG,
    SQLITE_TXN_NONE, sqlite3_stmt,
};

use super::api::{borrow_text, get_api};
use super::control_statement::ControlStatement;
use super::driver_mode::DriverMode;
use super::jdbc::JdbcMethod;
use super::report::get_last_error;
use super::savepoint_observer::add_savepoint_observer;
use super::statement_checks::get_checked_state;
use super::trace::Tracer;
use crate::error::{VfsError, VfsResult};

/// The codes at which SQLite rolls back although the statement has not asked for it.
const ROLLBACK_CODES: [c_int; 5] =
    [SQLITE_IOERR, SQLITE_FULL, SQLITE_NOMEM, SQLITE_INTERRUPT, SQLITE_TOOBIG];

/// With [`ROLLBACK_CODES`], the codes with which a full-text table can fail to write its pending terms.
const DENIED_WRITE_CODES: [c_int; 2] = [SQLITE_AUTH, SQLITE_READONLY];

const REPEATED_COMMIT_REASON: &str = "its COMMIT has failed, so repeat its statements";

const JDBC_BEGIN_TEXTS: [&CStr; 2] = [c"begin immediate;", c"begin exclusive;"];

/// The pragmas that use only the header. While the lock is held, their runs call no file method.
const HEADER_PRAGMAS: [&str; 5] =
    ["application_id", "data_version", "freelist_count", "schema_version", "user_version"];
/// The first version in which they check for an interrupt, and so can be refused as they start.
const INTERRUPTIBLE_PRAGMA_VERSION_NUMBER: c_int = 3_040_000;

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
    /// Whether a `BEGIN` is known to have begun it.
    began_with_begin: Cell<bool>,
    /// Whether SQLite's rollback has dropped the savepoints.
    has_lost_savepoints: Cell<bool>,
    /// Whether SQLite has rolled back a write transaction since the last outermost statement ended.
    has_rolled_back: Cell<bool>,
    /// Whether nothing has started since the failure, or since a later error.
    follows_error: Cell<bool>,
    /// Whether the last transaction ended with a failed commit, after which many drivers send `ROLLBACK`.
    /// It stays set in the transaction that the library then begins for a driver, until that uses a database.
    has_failed_commit: Cell<bool>,
    /// The outermost statements that have started since its `BEGIN`.
    statement_count: Cell<u32>,
    driver_mode: DriverMode,
}

impl Transaction {
    #[inline]
    pub fn has_failed(&self) -> bool {
        self.failure.borrow().is_some()
    }

    pub fn may_have_begun_with_savepoint(&self) -> bool {
        !self.began_with_begin.get()
    }

    /// Does nothing outside a transaction.
    pub fn record_failure(&self, reason: &str) {
        if self.is_open.get() {
            self.failure.borrow_mut().get_or_insert_with(|| reason.into());
            self.follows_error.set(true);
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
        self.began_with_begin.set(false);
        self.has_lost_savepoints.set(false);
        self.has_rolled_back.set(false);
        self.has_failed_commit.set(false);
    }

    fn find_savepoint(&self, name: &[u8]) -> Option<usize> {
        self.savepoints.borrow().iter().rposition(|other| other == name)
    }

    fn began_with(&self, name: &[u8]) -> bool {
        self.began_with_savepoint.get() && self.find_savepoint(name) == Some(0)
    }

    /// Returns false if that is unknown.
    fn is_inner_savepoint(&self, name: &[u8]) -> bool {
        self.began_with_begin.get() || self.find_savepoint(name).is_some() && !self.began_with(name)
    }

    /// Records a statement that has succeeded, and has left the transaction open.
    fn record_statement(&self, statement: ControlStatement) {
        match statement {
            ControlStatement::Begin => self.began_with_begin.set(true),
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

fn describe_code(code: c_int) -> String {
    // SAFETY: SQLite returns a static C string for every code.
    let text = unsafe { borrow_text((get_api().errstr)(code)) };
    text.unwrap_or_default().to_string_lossy().into_owned()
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

    fn must_refuse_header_pragmas(&self) -> bool {
        self.transaction.has_failed()
            // SAFETY: the function has no precondition.
            && unsafe { (get_api().libversion_number)() } < INTERRUPTIBLE_PRAGMA_VERSION_NUMBER
    }

    /// Makes the pragmas that are compiled already pass [`Self::check_header_pragma`].
    pub fn expire_header_pragmas(&self) {
        if self.must_refuse_header_pragmas() {
            self.connection.expire_statements();
        }
    }

    /// Keeps the pragma `name` from compiling if its run could succeed in a failed transaction.
    pub fn check_header_pragma(&self, name: &CStr) -> VfsResult<()> {
        let is_match = |other: &str| name.to_bytes().eq_ignore_ascii_case(other.as_bytes());
        if !self.must_refuse_header_pragmas() || !HEADER_PRAGMAS.into_iter().any(is_match) {
            return Ok(());
        }
        self.check_transaction_usable().inspect_err(|_| self.transaction.follows_error.set(true))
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
            self.expire_header_pragmas();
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
        let transaction = &self.transaction;
        // SAFETY: guaranteed by the caller.
        unsafe { transaction.driver_mode.record_start(self.connection, statement) };
        if self.connection.is_autocommit() {
            transaction.statement_count.set(0);
        } else {
            transaction.statement_count.update(|count| count.saturating_add(1));
            if self.has_error_code() {
                // An empty text clears the last statement's code, which `may_have_lost_terms` must not see.
                let _ = self.connection.query_rows(c"", |_| {});
            }
        }
        if !transaction.has_failed() && !transaction.has_failed_commit.get() {
            return Ok(());
        }
        // SAFETY: guaranteed by the caller.
        let control = unsafe { ControlStatement::parse_statement(statement) };
        if !transaction.has_failed() {
            // If it failed, JDBC would skip its next `BEGIN`, and PDO would begin no other transaction.
            if control == Some(ControlStatement::Rollback) {
                self.layout.autocommit.clear_bit(self.connection);
                transaction.is_open.set(true);
            }
            if control != Some(ControlStatement::Commit) || !transaction.is_open.get() {
                return Ok(());
            }
            // The success of an empty transaction would acknowledge the one that has failed.
            transaction.record_failure(REPEATED_COMMIT_REASON);
        }
        let follows_error = transaction.follows_error.take();
        if let Some(
            ControlStatement::Savepoint(_)
            | ControlStatement::Release(_)
            | ControlStatement::RollbackTo(_),
        ) = control
        {
            self.restore_savepoints();
        }
        let result = self.keep_transaction_open();
        // JDBC tests for an open transaction with a `BEGIN` after each statement that succeeds, and after any batch.
        let is_retry =
            || follows_error && JdbcMethod::find_caller() != Some(JdbcMethod::EnsureAutoCommit);
        match control {
            Some(ControlStatement::Begin) if transaction.is_implicit.get() || is_retry() => {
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
        if !self.connection.is_autocommit() {
            // The connection's state tells whether it took effect, and its result does not.
            let _ = self.connection.query_rows(c"ROLLBACK", |_| {});
        }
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
        let has_rolled_back = transaction.has_rolled_back.take();
        // SAFETY: guaranteed by the caller.
        let code = unsafe { self.layout.get_result_code(statement) } & 0xff;
        if is_autocommit && !transaction.is_open.get() {
            return;
        }
        // SAFETY: guaranteed by the caller. The text of a write that has succeeded does not matter.
        let control = unsafe {
            let needs_text = code != SQLITE_OK || (get_api().stmt_readonly)(statement) != 0;
            needs_text.then(|| ControlStatement::parse_statement(statement)).flatten()
        };
        transaction.follows_error.update(|follows_error| follows_error || code != SQLITE_OK);
        // If its commit fails, SQLite leaves an empty transaction open, in which a retry would succeed.
        let is_refused = [SQLITE_PERM, SQLITE_IOERR, SQLITE_FULL].contains(&code);
        let has_failed_commit = is_refused
            && match &control {
                Some(ControlStatement::Commit) => true,
                Some(ControlStatement::Release(name)) => {
                    let is_unknown = !transaction.is_inner_savepoint(name);
                    !is_autocommit
                        && (transaction.began_with(name) || is_unknown && has_rolled_back)
                }
                _ => false,
            };
        // `SQLITE_NOMEM` is the code of the statement for which an implicit transaction was begun.
        let has_reported_failure =
            transaction.is_implicit.get() && ![SQLITE_OK, SQLITE_NOMEM].contains(&code);
        if has_failed_commit || has_reported_failure {
            self.roll_back_transaction();
            transaction.has_failed_commit.set(has_failed_commit);
        } else if is_autocommit {
            self.handle_transaction_end(control, code);
        } else {
            // The `RELEASE` of an unknown savepoint may have been a commit.
            let has_lost_writes = matches!(&control, Some(ControlStatement::Release(name))
                if has_rolled_back || is_refused && !transaction.is_inner_savepoint(name));
            if let (Some(control), SQLITE_OK) = (control, code) {
                transaction.record_statement(control);
            }
            let was_open = transaction.is_open.replace(true);
            transaction.has_failed_commit.update(|is_set| is_set && was_open && !self.has_lock());
            if code != SQLITE_OK && (has_lost_writes || self.may_have_lost_terms(code)) {
                self.force_failed_transaction(&describe_code(code));
                self.expire_header_pragmas();
            }
        }
    }

    /// A full-text table writes its pending terms under a savepoint, a query or another table's write. It
    /// drops them if that fails with `code`, although SQLite undoes at most that statement.
    fn may_have_lost_terms(&self, code: c_int) -> bool {
        // The connection does not have the outermost statement's code yet, so any is that of a table's own query.
        (ROLLBACK_CODES.contains(&code)
            || DENIED_WRITE_CODES.contains(&code)
            || code == SQLITE_ERROR && self.has_error_code())
            && self.layout.count_transaction_tables(self.connection) > 1
    }

    /// Returns whether the connection's code is `SQLITE_ERROR`.
    #[inline]
    fn has_error_code(&self) -> bool {
        // SAFETY: this thread has the connection.
        unsafe { (get_api().extended_errcode)(self.connection.as_ptr()) == SQLITE_ERROR }
    }

    /// Returns whether the transaction has used any database.
    fn has_lock(&self) -> bool {
        // SAFETY: this thread has the connection. A null name selects all of its databases.
        unsafe { (get_api().txn_state)(self.connection.as_ptr(), null()) != SQLITE_TXN_NONE }
    }

    /// Keeps a transaction open that a nested statement's error has ended. Its caller can ignore or replace the code.
    ///
    /// # Safety
    ///
    /// `statement` is a nested one at its end event.
    #[inline]
    pub unsafe fn check_nested_statement(self: &Rc<Self>, statement: *mut sqlite3_stmt) {
        let Self { connection, layout, transaction, .. } = &**self;
        // SAFETY: guaranteed by the caller.
        let code = unsafe { layout.get_result_code(statement) } & 0xff;
        if ROLLBACK_CODES.contains(&code)
            && transaction.is_open.get()
            && connection.is_autocommit()
            && !layout.is_ending_transaction(*connection)
            && !self.has_pending_failure()
        {
            transaction.record_failure(&describe_code(code));
            // Only the result of the outermost statement reaches the driver.
            transaction.follows_error.set(false);
            // The next statement tries again.
            let _ = self.keep_transaction_open();
        }
    }

    /// Gives an end event to the statement under which SQLite is rolling back. Only that event tells the
    /// application's own end of a transaction from an error.
    pub fn observe_rollback(self: &Rc<Self>) {
        if self.transaction.has_failed() {
            self.request_end_events();
        }
        if !self.connection.is_autocommit()
            && self.layout.count_executing_statements(self.connection) > 0
        {
            self.request_matching_end_events(|statement| {
                // SAFETY: the statement is running.
                ROLLBACK_CODES.contains(&(unsafe { self.layout.get_result_code(statement) } & 0xff))
            });
        }
        self.transaction.has_rolled_back.set(true);
    }

    /// SQLite has ended the transaction under a statement whose result is `code`.
    fn handle_transaction_end(self: &Rc<Self>, control: Option<ControlStatement>, code: c_int) {
        let transaction = &self.transaction;
        if ROLLBACK_CODES.contains(&code) {
            transaction.record_failure(&describe_code(code));
        }
        let is_requested = match &control {
            Some(ControlStatement::Commit | ControlStatement::Rollback) => true,
            Some(ControlStatement::Release(name)) => transaction.began_with(name),
            _ => transaction.is_implicit.get(),
        };
        // After `OR ROLLBACK`, JDBC would commit each statement alone, and a pool would pass that mode on.
        if !is_requested && code != SQLITE_OK && transaction.driver_mode.has_jdbc_transaction.get()
        {
            transaction.record_failure(&describe_code(code));
        }
        if is_requested || !transaction.has_failed() {
            transaction.clear_state();
        } else {
            // The next statement tries again.
            let _ = self.keep_transaction_open();
        }
    }

    /// Puts the connection in the mode that its driver assumes. JDBC, and Python with `autocommit=False`, end `commit` and `rollback` with a
    /// `BEGIN`, which they skip after an error. JDBC sets its mode before `setAutoCommit` runs a statement.
    /// A pool ignores a call that fails, so only a lost commit fails one that leaves a transaction open.
    ///
    /// # Safety
    ///
    /// `statement` is an outermost one that has failed with `code`, and is at its end event.
    #[cold]
    pub unsafe fn restore_driver_mode(self: &Rc<Self>, statement: *mut sqlite3_stmt, code: c_int) {
        use ControlStatement::{Begin, Commit, Rollback};
        let is_autocommit = self.connection.is_autocommit();
        // SAFETY: guaranteed by the caller.
        let control = match unsafe { ControlStatement::parse_statement(statement) } {
            Some(control @ (Begin | Rollback)) if is_autocommit => control,
            Some(Commit) => Commit,
            _ => return,
        };
        match (JdbcMethod::find_caller(), control) {
            (Some(JdbcMethod::SetAutoCommit), Commit) => {
                self.transaction.driver_mode.has_jdbc_transaction.set(false);
                self.roll_back_transaction();
                // The driver began this transaction itself, so an error would seem to be that of the last commit.
                if self.transaction.statement_count.get() == 1 {
                    // SAFETY: guaranteed by the caller.
                    unsafe { self.set_result(statement, SQLITE_DONE) };
                }
            }
            (Some(JdbcMethod::EnsureAutoCommit), _) => {}
            (Some(JdbcMethod::EnforceTransactionMode), Begin) => self.begin_deferred_transaction(),
            (Some(_), Begin) => {
                // SAFETY: guaranteed by the caller.
                unsafe { self.set_result(statement, SQLITE_DONE) };
                self.begin_deferred_transaction();
            }
            // SAFETY: guaranteed by the caller. The driver's `BEGIN` follows.
            (Some(_), Rollback) => unsafe {
                self.set_result(statement, SQLITE_DONE);
            },
            // The mode is inferred, so a usable transaction could hold a write that its caller takes for committed.
            (None, Commit) if is_autocommit && self.has_plain_python_transaction() => {
                self.begin_deferred_transaction();
                self.force_failed_transaction(REPEATED_COMMIT_REASON);
            }
            (Some(_), Commit) if is_autocommit => {
                self.begin_deferred_transaction();
                self.transaction.has_failed_commit.set(true);
            }
            // SAFETY: guaranteed by the caller.
            (None, Begin) if code & 0xff == SQLITE_IOERR => unsafe {
                self.fail_chained_transaction(statement);
            },
            _ => {}
        }
    }

    /// The wheel, which alone refuses the snapshots of cursors, restores its own mode.
    fn has_plain_python_transaction(&self) -> bool {
        // SAFETY: the files are open, and no state is borrowed at an end event.
        let is_wheel_file =
            |file| unsafe { get_checked_state(file) }.is_some_and(|it| it.refuses_cursor_snapshots);
        self.transaction.driver_mode.has_python_transaction.get()
            && !self.list_files().any(is_wheel_file)
    }

    /// Does what `BEGIN` does, which an authorizer or an interrupt could stop.
    fn begin_deferred_transaction(&self) {
        self.layout.autocommit.clear_bit(self.connection);
        self.transaction.clear_state();
        self.transaction.is_open.set(true);
        self.transaction.began_with_begin.set(true);
    }

    /// In a native image of a Java program, only the text tells the driver's `BEGIN` from another.
    ///
    /// # Safety
    ///
    /// `statement` has failed with an I/O error, and is at its end event.
    #[cold]
    unsafe fn fail_chained_transaction(self: &Rc<Self>, statement: *mut sqlite3_stmt) {
        // SAFETY: guaranteed by the caller.
        let sql = unsafe { borrow_text((get_api().sql)(statement)) };
        if !sql.is_some_and(|sql| JDBC_BEGIN_TEXTS.contains(&sql)) {
            return;
        }
        self.transaction.clear_state();
        self.transaction.is_open.set(true);
        self.force_failed_transaction(&get_last_error().unwrap_or_default());
        // SAFETY: guaranteed by the caller. The application may get this code from a `commit` that succeeded.
        unsafe { self.set_result(statement, SQLITE_IOERR_FSYNC) };
    }
}
