//! The connection of a writer queue: a `rusqlite::Connection`, or one of the extension's host.

use std::any::Any;
use std::cell::RefCell;
use std::ffi::{CStr, CString};

use rusqlite::Connection;
use rusqlite::ffi::{
    SQLITE_MISUSE, SQLITE_OPEN_FULLMUTEX, SQLITE_OPEN_READWRITE, SQLITE_OPEN_URI, SQLITE_RANGE,
};
use rustc_hash::FxHashMap;

use super::connection::{OwnedConnection, RawConnection, create_sql_error};
use super::library::{get_raw_connection, with_file};
use super::statement::{OwnedValue, Statement};
use crate::session::Session;
use crate::{Database, Result};

/// The cache of statements is emptied at this size.
const MAX_STATEMENT_COUNT: usize = 256;

pub(crate) struct QueueConnection {
    /// By the rest of the script that each one begins. Dropped before `owner`.
    statements: RefCell<FxHashMap<CString, Statement>>,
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
        Self { statements: RefCell::default(), raw, owner: Box::new(connection) }
    }

    /// Opens `uri` in the SQLite that loaded the VFS.
    pub fn open(uri: &CStr) -> rusqlite::Result<Self> {
        let flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_URI | SQLITE_OPEN_FULLMUTEX;
        let owner = OwnedConnection::open(uri, flags)?;
        if !owner.0.has_mutex() {
            return Err(create_sql_error(SQLITE_MISUSE, "SQLite is in single-thread mode"));
        }
        Ok(Self { statements: RefCell::default(), raw: owner.0, owner: Box::new(owner) })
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

    pub fn set_foreign_keys(&self, is_enforced: bool) {
        self.raw.configure_foreign_keys(Some(is_enforced));
    }

    /// Runs each statement of `script` with as many of the next `arguments` as it has parameters.
    pub fn execute_script(
        &self,
        mut script: &CStr,
        arguments: &[OwnedValue],
    ) -> rusqlite::Result<()> {
        let mut statements = self.statements.borrow_mut();
        let mut parameter_count = 0;
        while !script.is_empty() && parameter_count <= arguments.len() {
            let statement = match statements.get(script) {
                Some(statement) => statement,
                None => {
                    if statements.len() == MAX_STATEMENT_COUNT {
                        statements.clear();
                    }
                    // SAFETY: `statements` is dropped first, and is not shared between threads.
                    let statement = unsafe { Statement::prepare(self.raw, script) }?;
                    statements.entry(script.into()).or_insert(statement)
                }
            };
            let first_index = parameter_count;
            parameter_count += statement.get_parameter_count();
            if let Some(arguments) = arguments.get(first_index..parameter_count) {
                statement.execute(arguments)?;
            }
            script =
                CStr::from_bytes_with_nul(&script.to_bytes_with_nul()[statement.text_length..])
                    .expect("the terminator is not part of a statement");
        }
        if parameter_count != arguments.len() {
            let bound = if script.is_empty() { "" } else { "at least " };
            let text = format!(
                "the script has {bound}{parameter_count} parameters, but {} arguments were given",
                arguments.len()
            );
            return Err(create_sql_error(SQLITE_RANGE, text));
        }
        Ok(())
    }
}
