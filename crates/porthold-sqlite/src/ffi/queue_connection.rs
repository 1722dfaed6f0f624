//! The connection of a writer queue: a `rusqlite::Connection`, or one of the extension's host.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString};
use std::rc::Rc;

use rusqlite::ffi::{SQLITE_MISUSE, SQLITE_OPEN_FULLMUTEX, SQLITE_OPEN_READWRITE, SQLITE_OPEN_URI};
use rusqlite::{Connection, ErrorCode};
use rustc_hash::FxHashMap;

use super::connection::{OwnedConnection, RawConnection, create_sql_error};
use super::library::{get_raw_connection, with_file};
use super::statement::{OwnedValue, Statement, check_parameter_count};
use crate::session::Session;
use crate::{Database, Result};

/// The cache of statements is emptied at this size.
const MAX_STATEMENT_COUNT: usize = 256;

pub(crate) struct QueueConnection {
    /// By the rest of the script that each one begins. Dropped before `owner`.
    statements: RefCell<FxHashMap<CString, Rc<Statement>>>,
    /// Read once for each hold of the write lock.
    schema_version: Cell<Option<Option<i64>>>,
    /// Whether SQLite has validated its parsed schema in this hold.
    is_schema_validated: Cell<bool>,
    raw: RawConnection,
    /// Keeps `raw` open. Its type is erased, so that the extension does not link `rusqlite`'s SQLite.
    owner: Box<dyn Any>,
}

// SAFETY: the connection and its statements move together, and both constructors require a SQLite
// that has mutexes.
unsafe impl Send for QueueConnection {}

impl QueueConnection {
    pub fn new(connection: Connection) -> Self {
        let raw = get_raw_connection(&connection);
        Self {
            statements: RefCell::default(),
            schema_version: Cell::default(),
            is_schema_validated: Cell::default(),
            raw,
            owner: Box::new(connection),
        }
    }

    /// Opens `uri` in the SQLite that loaded the VFS.
    pub fn open(uri: &CStr) -> rusqlite::Result<Self> {
        let flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_URI | SQLITE_OPEN_FULLMUTEX;
        let owner = OwnedConnection::open(uri, flags)?;
        if !owner.0.has_mutex() {
            return Err(create_sql_error(SQLITE_MISUSE, "SQLite is in single-thread mode"));
        }
        Ok(Self {
            statements: RefCell::default(),
            schema_version: Cell::default(),
            is_schema_validated: Cell::default(),
            raw: owner.0,
            owner: Box::new(owner),
        })
    }

    /// Returns the argument of [`Self::new`]. Panics after [`Self::open`].
    pub fn get_linked(&self) -> &Connection {
        self.owner.downcast_ref().expect("the queue was started on a rusqlite connection")
    }

    pub fn get_database(&self) -> Result<Database> {
        with_file(self.raw, |file| file.database.clone())
    }

    /// Panics unless [`Self::get_database`] succeeds.
    pub fn with_session<T>(&self, access: impl FnOnce(&mut Session<'_>) -> T + Send) -> T {
        with_file(self.raw, |file| access(&mut file.session)).expect("the VFS was checked")
    }

    pub fn is_autocommit(&self) -> bool {
        self.raw.is_autocommit()
    }

    /// Refuses a transaction that has written a named database other than `main`.
    pub fn check_other_databases(&self) -> Result<()> {
        Ok(self.get_raw().check_other_databases(self.get_raw().get_file(c"main"))?)
    }

    pub fn set_foreign_keys(&self, is_enforced: bool) {
        self.raw.configure_foreign_keys(Some(is_enforced));
    }

    pub(super) fn get_raw(&self) -> RawConnection {
        self.raw
    }

    /// Runs each statement of `script` with as many of the next `arguments` as it has parameters.
    pub fn execute_script(
        &self,
        mut script: &CStr,
        arguments: &[OwnedValue],
    ) -> rusqlite::Result<()> {
        let mut parameter_count = 0;
        while !script.is_empty() {
            let statement = self.prepare_cached(script)?;
            let first_index = parameter_count;
            parameter_count += statement.get_parameter_count();
            script = &script[statement.text_length..];
            check_parameter_count(parameter_count, script, arguments.len())?;
            let arguments = OwnedValue::as_pointers(&arguments[first_index..parameter_count]);
            // SAFETY: the values are copies.
            unsafe { statement.bind_arguments(arguments) }?;
            statement.execute(|_| {})?;
        }
        Ok(())
    }

    pub fn commit_transaction(&self) -> Result<()> {
        self.raw.get_commit_outcome(self.execute_script(c"COMMIT", &[]))
    }

    /// Ends the open transaction, if there is one, and returns whether none is open.
    #[must_use]
    pub fn roll_back_transaction(&self) -> bool {
        if !self.is_autocommit() {
            // The connection's state tells whether it took effect, and its result does not.
            let _ = self.execute_script(c"ROLLBACK", &[]);
        } else if self.with_session(|session| session.get_snapshot_lsn()).is_some() {
            self.raw.release_leaked_lock(c"main");
        }
        self.raw.force_rollback()
    }

    /// Forgets what is known of the schema, which another holder of the lock may have changed.
    pub fn begin_hold(&self) {
        self.schema_version.set(None);
        self.is_schema_validated.set(false);
    }

    /// Reloads the schema if another connection has changed it. SQLite does so only when a statement
    /// runs or names an unknown object, so a valid one could fail to compile.
    pub fn validate_schema(&self) -> rusqlite::Result<()> {
        if !self.is_schema_validated.get() {
            match self.execute_script(c"SELECT 1 FROM main.sqlite_schema LIMIT 0", &[]) {
                Err(error)
                    if error.sqlite_error_code()
                        == Some(ErrorCode::AuthorizationForStatementDenied) =>
                {
                    self.reload_schema()?;
                }
                result => result?,
            }
            self.is_schema_validated.set(true);
        }
        Ok(())
    }

    /// Reads it once for each hold of the write lock, so the queue itself must not change the schema.
    pub fn read_schema_version(&self) -> rusqlite::Result<Option<i64>> {
        if let Some(version) = self.schema_version.get() {
            return Ok(version);
        }
        let mut version = None;
        let statement = self.prepare_cached(c"PRAGMA schema_version")?;
        statement.execute(|row| version = Some(row.get_integer(0)))?;
        self.schema_version.set(Some(version));
        Ok(version)
    }

    /// Makes the next statement read the schema and the statistics again.
    pub fn reload_schema(&self) -> rusqlite::Result<()> {
        self.execute_script(c"PRAGMA writable_schema=RESET", &[])
    }

    fn prepare_cached(&self, script: &CStr) -> rusqlite::Result<Rc<Statement>> {
        let mut statements = self.statements.borrow_mut();
        if let Some(statement) = statements.get(script) {
            return Ok(statement.clone());
        }
        if statements.len() == MAX_STATEMENT_COUNT {
            statements.clear();
        }
        // SAFETY: `statements` is dropped first, and no clone outlives a method's call.
        let statement = Rc::new(unsafe { Statement::prepare(self.raw, script) }?);
        Ok(statements.entry(script.into()).or_insert(statement).clone())
    }
}
