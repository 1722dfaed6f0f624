//! The connection of a writer queue: a `rusqlite::Connection`, or one of the extension's host.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString};
use std::rc::Rc;

use porthold_core::Lsn;
use rusqlite::ffi::{SQLITE_MISUSE, SQLITE_OPEN_FULLMUTEX, SQLITE_OPEN_READWRITE, SQLITE_OPEN_URI};
use rusqlite::{Connection, ErrorCode};
use rustc_hash::FxHashMap;

use super::connection::{OwnedConnection, RawConnection, create_sql_error};
use super::library::{get_raw_connection, with_file};
use super::statement::{OwnedValue, Statement, execute_statements};
use crate::session::Session;
use crate::{Database, Result};

/// The cache of statements is emptied at this size.
const MAX_STATEMENT_COUNT: usize = 256;

pub(crate) struct QueueConnection {
    /// By the rest of the script that each one begins. Dropped before `owner`.
    statements: RefCell<FxHashMap<CString, Rc<Statement>>>,
    /// A version of the file, and that of its schema.
    schema_version: Cell<(Option<Lsn>, Option<i64>)>,
    /// The version of the file for which SQLite last validated its parsed schema.
    validated_lsn: Cell<Option<Lsn>>,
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
            validated_lsn: Cell::default(),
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
            validated_lsn: Cell::default(),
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
    pub fn execute_script(&self, script: &CStr, arguments: &[OwnedValue]) -> rusqlite::Result<()> {
        execute_statements(script, arguments, |rest| self.prepare_cached(rest))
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

    /// Reloads the schema if another connection has changed it. SQLite does so only when a statement
    /// runs or names an unknown object, so a valid one could fail to compile.
    pub fn validate_schema(&self) -> rusqlite::Result<()> {
        let commit_lsn = self.with_session(|session| session.get_commit_lsn());
        if self.validated_lsn.get() != commit_lsn {
            match self.execute_script(c"SELECT 1 FROM main.sqlite_schema LIMIT 0", &[]) {
                Err(error)
                    if error.sqlite_error_code()
                        == Some(ErrorCode::AuthorizationForStatementDenied) =>
                {
                    self.reload_schema()?;
                }
                result => result?,
            }
            self.validated_lsn.set(commit_lsn);
        }
        Ok(())
    }

    /// Reads it once for each hold of the write lock, so the queue itself must not change the schema.
    pub fn read_schema_version(&self) -> rusqlite::Result<Option<i64>> {
        let commit_lsn = self.with_session(|session| session.get_commit_lsn());
        let (read_at, mut version) = self.schema_version.get();
        if read_at != commit_lsn {
            let statement = self.prepare_cached(c"PRAGMA schema_version")?;
            statement.execute(&[], |row| version = Some(row.get_integer(0)))?;
            self.schema_version.set((commit_lsn, version));
        }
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
