//! Finds out whether the connection's driver assumes an open transaction at all times.
//!
//! JDBC does without autocommit, and Python with `autocommit=False`. Both skip their next `BEGIN` after an
//! error. See journal/design/jdbc-transactions.md.

use std::cell::{Cell, OnceCell};
use std::ffi::CStr;
use std::sync::LazyLock;

use rusqlite::ffi::sqlite3_stmt;

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::control_statement::ControlStatement;
use super::jdbc::{JdbcMethod, is_java_thread};

const PYTHON_BEGIN_TEXT: &CStr = c"BEGIN";

/// Whether the process runs Python 3.12 or later, which added `autocommit` and this function.
static HAS_PYTHON_AUTOCOMMIT: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: the name is a C string, and the symbol is not used.
    !unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"PyErr_GetRaisedException".as_ptr()) }.is_null()
});

#[derive(Default)]
pub(super) struct DriverMode {
    is_java: OnceCell<bool>,
    /// The address of the `BEGIN` with which JDBC follows each statement in autocommit mode.
    jdbc_probe: Cell<usize>,
    /// Whether JDBC itself began the current or last transaction.
    pub has_jdbc_transaction: Cell<bool>,
    /// Whether the last statement had the text of Python's own `BEGIN`.
    follows_python_text: Cell<bool>,
    /// Whether Python itself has begun a transaction, and no statement has run outside one since.
    pub has_python_transaction: Cell<bool>,
}

impl DriverMode {
    /// # Safety
    ///
    /// `statement` is an outermost one of `connection` at its start event.
    #[inline]
    pub unsafe fn record_start(&self, connection: RawConnection, statement: *mut sqlite3_stmt) {
        // SAFETY: the statements of `connection` are prepared, and this thread has it.
        let has_python_text =
            |statement| unsafe { borrow_text((get_api().sql)(statement)) } == Some(PYTHON_BEGIN_TEXT);
        // The module finalizes its own `BEGIN` at once, and keeps an application's in its statement cache.
        if self.follows_python_text.take() && !connection.list_statements().any(has_python_text) {
            self.has_python_transaction.set(true);
        }
        if !connection.is_autocommit() {
            return;
        }
        let is_java = *self.is_java.get_or_init(is_java_thread);
        if !is_java && !*HAS_PYTHON_AUTOCOMMIT {
            return;
        }
        // SAFETY: guaranteed by the caller.
        let is_begin = unsafe { ControlStatement::parse_statement(statement) }
            == Some(ControlStatement::Begin);
        self.has_python_transaction.update(|is_set| is_set && is_begin);
        self.follows_python_text.set(*HAS_PYTHON_AUTOCOMMIT && has_python_text(statement));
        let needs_stack = is_java && is_begin && statement.addr() != self.jdbc_probe.get();
        let caller = needs_stack.then(JdbcMethod::find_caller).flatten();
        if caller == Some(JdbcMethod::EnsureAutoCommit) {
            self.jdbc_probe.set(statement.addr());
        }
        self.has_jdbc_transaction.set(caller.is_some_and(|it| it != JdbcMethod::EnsureAutoCommit));
    }
}
