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
    /// Whether JDBC itself has begun a transaction, and has not returned to autocommit mode since.
    pub has_jdbc_transaction: Cell<bool>,
    /// The address of the last statement, if it had the text of Python's own `BEGIN`.
    python_begin: Cell<Option<usize>>,
    /// Whether Python itself has ever begun a transaction.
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
        if let Some(address) = self.python_begin.take()
            && !connection.list_statements().any(|it| it.addr() == address && has_python_text(it))
        {
            self.has_python_transaction.set(true);
        }
        if !connection.is_autocommit() {
            return;
        }
        let is_java = *self.is_java.get_or_init(is_java_thread);
        let may_be_python = *HAS_PYTHON_AUTOCOMMIT && has_python_text(statement);
        self.python_begin.set(may_be_python.then_some(statement.addr()));
        // SAFETY: guaranteed by the caller.
        let control = is_java.then(|| unsafe { ControlStatement::parse_statement(statement) });
        if !matches!(
            control.flatten(),
            Some(ControlStatement::Begin | ControlStatement::Savepoint(_))
        ) {
            return;
        }
        let is_probe = statement.addr() == self.jdbc_probe.get();
        match if is_probe { Some(JdbcMethod::EnsureAutoCommit) } else { JdbcMethod::find_caller() }
        {
            Some(JdbcMethod::EnsureAutoCommit) => {
                self.jdbc_probe.set(statement.addr());
                self.has_jdbc_transaction.set(false);
            }
            Some(_) => self.has_jdbc_transaction.set(true),
            // The application's own `BEGIN` does not change the driver's mode.
            None => {}
        }
    }
}
