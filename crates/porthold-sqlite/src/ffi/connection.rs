//! A connection of whichever SQLite loaded the VFS.

use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};

use rusqlite::ffi::{
    SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_WRITABLE_SCHEMA, SQLITE_FCNTL_FILE_POINTER,
    SQLITE_OK, SQLITE_OPEN_READWRITE, SQLITE_TXN_NONE, sqlite3, sqlite3_file, sqlite3_stmt,
};

use super::api::{borrow_text, get_api, get_authorizer_setter};

/// An open connection that the current thread is using. SQLite's mutexes are recursive, so these
/// calls are allowed inside a callback.
#[derive(Clone, Copy)]
pub(super) struct RawConnection(*mut sqlite3);

impl RawConnection {
    /// # Safety
    ///
    /// While the result and the names it returns are in use, `handle` is open, no other thread uses
    /// it, and no database is detached from it.
    pub unsafe fn new(handle: *mut sqlite3) -> Self {
        Self(handle)
    }

    pub fn as_ptr(self) -> *mut sqlite3 {
        self.0
    }

    pub fn list_schemas<'a>(self) -> impl Iterator<Item = &'a CStr> {
        // SAFETY: see `new`. An index past the end returns null.
        (0..).map_while(move |index| unsafe { borrow_text((get_api().db_name)(self.0, index)) })
    }

    /// Returns the result of a file control that stores a pointer, or null.
    pub fn get_pointer<T>(self, schema: &CStr, operation: c_int) -> *mut T {
        let mut pointer = null_mut::<T>();
        // SAFETY: see `new`. The `*_POINTER` operations only store a pointer.
        unsafe {
            (get_api().file_control)(self.0, schema.as_ptr(), operation, (&raw mut pointer).cast())
        };
        pointer
    }

    /// Returns the file of `schema`, or null.
    pub fn get_file(self, schema: &CStr) -> *mut sqlite3_file {
        self.get_pointer(schema, SQLITE_FCNTL_FILE_POINTER)
    }

    pub fn find_schema<'a>(self, file: *mut sqlite3_file) -> Option<&'a CStr> {
        self.list_schemas().find(|schema| self.get_file(schema) == file)
    }

    /// Returns whether a read or write transaction is open on `file`.
    pub fn has_transaction(self, file: *mut sqlite3_file) -> bool {
        self.find_schema(file).is_some_and(|schema| {
            // SAFETY: see `new`.
            unsafe { (get_api().txn_state)(self.0, schema.as_ptr()) != SQLITE_TXN_NONE }
        })
    }

    /// Makes every statement fail, until none is running.
    pub fn interrupt_statements(self) {
        // SAFETY: see `new`.
        unsafe { (get_api().interrupt)(self.0) }
    }

    /// Makes SQLite drop the cached pages that are neither changed nor in use.
    pub fn drop_cached_pages(self) {
        // SAFETY: see `new`.
        unsafe { (get_api().db_release_memory)(self.0) };
    }

    pub fn is_autocommit(self) -> bool {
        // SAFETY: see `new`.
        unsafe { (get_api().get_autocommit)(self.0) != 0 }
    }

    pub fn get_limit(self, category: c_int) -> c_int {
        self.replace_limit(category, -1)
    }

    /// Returns the previous value. A negative `value` changes nothing.
    pub fn replace_limit(self, category: c_int, value: c_int) -> c_int {
        // SAFETY: see `new`.
        unsafe { (get_api().limit)(self.0, category, value) }
    }

    pub fn get_last_rowid(self) -> i64 {
        // SAFETY: see `new`.
        unsafe { (get_api().last_insert_rowid)(self.0) }
    }

    pub fn set_last_rowid(self, rowid: i64) {
        // SAFETY: see `new`.
        unsafe { (get_api().set_last_insert_rowid)(self.0, rowid) }
    }

    /// Returns the prepared statements. None may be finalized meanwhile.
    pub fn list_statements(self) -> impl Iterator<Item = *mut sqlite3_stmt> {
        let api = get_api();
        // SAFETY: see `new`. Null asks for the first statement.
        let get_next = move |statement| unsafe {
            Some((api.next_stmt)(self.0, statement)).filter(|next| !next.is_null())
        };
        std::iter::successors(get_next(null_mut()), move |&statement| get_next(statement))
    }

    /// Returns the statements that have started and are not reset. None may be finalized meanwhile.
    pub fn list_running_statements(self) -> impl Iterator<Item = *mut sqlite3_stmt> {
        // SAFETY: SQLite has just listed the statement.
        self.list_statements().filter(|&statement| unsafe { (get_api().stmt_busy)(statement) } != 0)
    }

    pub fn has_mutex(self) -> bool {
        // SAFETY: see `new`.
        unsafe { !(get_api().db_mutex)(self.0).is_null() }
    }

    /// Applies `new_value`, if there is one, and returns whether foreign keys are enforced.
    pub fn configure_foreign_keys(self, new_value: Option<bool>) -> bool {
        self.configure_option(SQLITE_DBCONFIG_ENABLE_FKEY, new_value)
    }

    /// Applies `new_value`, if there is one, and returns whether `PRAGMA writable_schema` is on.
    pub fn configure_writable_schema(self, new_value: Option<bool>) -> bool {
        self.configure_option(SQLITE_DBCONFIG_WRITABLE_SCHEMA, new_value)
    }

    fn configure_option(self, option: c_int, new_value: Option<bool>) -> bool {
        let (request, mut value): (c_int, c_int) = (new_value.map_or(-1, c_int::from), 0);
        // SAFETY: see `new`. Both options take an integer and a pointer to one.
        unsafe { (get_api().db_config)(self.0, option, request, &raw mut value) };
        value != 0
    }

    /// Makes SQLite compile each prepared statement again, as any change of an option does.
    pub fn expire_statements(self) {
        let enforces_foreign_keys = self.configure_foreign_keys(None);
        self.configure_foreign_keys(Some(!enforces_foreign_keys));
        self.configure_foreign_keys(Some(enforces_foreign_keys));
    }

    /// Returns the error of the connection's last call.
    pub fn get_error(self) -> rusqlite::Error {
        let api = get_api();
        // SAFETY: see `new`. SQLite always returns a message, which is copied.
        unsafe {
            let message = CStr::from_ptr((api.errmsg)(self.0)).to_string_lossy();
            create_sql_error((api.extended_errcode)(self.0), message)
        }
    }
}

/// A connection that this crate opened. Dropping it closes it.
pub(super) struct OwnedConnection(pub RawConnection);

impl OwnedConnection {
    pub fn open(path: &CStr, flags: c_int) -> rusqlite::Result<Self> {
        let mut handle = null_mut();
        // SAFETY: the path is a C string. A failed open returns a handle or null, and SQLite accepts
        // either in the calls that report the error and close it.
        let code = unsafe { (get_api().open_v2)(path.as_ptr(), &mut handle, flags, null()) };
        let connection = Self(RawConnection(handle));
        if code == SQLITE_OK { Ok(connection) } else { Err(connection.0.get_error()) }
    }

    /// Opens an in-memory database for a probe, without the authorizer or the transaction that an
    /// automatic extension of the host may have left.
    pub fn open_scratch() -> rusqlite::Result<Self> {
        Self::open(c":memory:", SQLITE_OPEN_READWRITE)?.clear_host_state()
    }

    pub fn clear_host_state(self) -> rusqlite::Result<Self> {
        if let Some(set_authorizer) = get_authorizer_setter() {
            // SAFETY: the connection is open.
            unsafe { set_authorizer(self.0.as_ptr(), null(), null_mut()) };
        }
        if !self.0.is_autocommit() {
            self.0.query_rows(c"ROLLBACK", |_| {})?;
        }
        Ok(self)
    }
}

impl Drop for OwnedConnection {
    fn drop(&mut self) {
        // SAFETY: `sqlite3_open_v2` returned the handle.
        unsafe { (get_api().close)(self.0.0) };
    }
}

pub(super) fn create_sql_error(code: c_int, message: impl Into<String>) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), Some(message.into()))
}
