//! Prepared statements and their arguments, in whichever SQLite loaded the VFS.

use std::ffi::{CStr, c_int};
use std::ptr::{NonNull, null, null_mut};

use rusqlite::ffi::{
    SQLITE_DONE, SQLITE_NOMEM, SQLITE_OK, SQLITE_ROW, sqlite3_stmt, sqlite3_value,
};

use super::api::get_api;
use super::connection::{RawConnection, create_sql_error};

/// A copy of an SQL value.
pub(crate) struct OwnedValue(NonNull<sqlite3_value>);

// SAFETY: a copy refers to no connection.
unsafe impl Send for OwnedValue {}

impl OwnedValue {
    /// # Safety
    ///
    /// `value` is an argument of a running SQL function.
    pub(super) unsafe fn new(value: *mut sqlite3_value) -> rusqlite::Result<Self> {
        // SAFETY: guaranteed by the caller.
        let copy = NonNull::new(unsafe { (get_api().value_dup)(value) });
        copy.map(Self).ok_or_else(|| create_sql_error(SQLITE_NOMEM, "cannot copy an argument"))
    }
}

impl Drop for OwnedValue {
    fn drop(&mut self) {
        // SAFETY: `sqlite3_value_dup` returned the value.
        unsafe { (get_api().value_free)(self.0.as_ptr()) };
    }
}

/// The first statement of a script. It is reset whenever it is not running.
pub(super) struct Statement {
    connection: RawConnection,
    /// Null for text that has only spaces and comments.
    handle: *mut sqlite3_stmt,
    /// The length of its text in the script.
    pub text_length: usize,
}

impl Statement {
    /// # Safety
    ///
    /// The result is dropped before `connection` closes, and used only by the thread that has it.
    pub unsafe fn prepare(connection: RawConnection, script: &CStr) -> rusqlite::Result<Self> {
        let (mut handle, mut tail, start) = (null_mut(), null(), script.as_ptr());
        // SAFETY: the connection is open, and SQLite points `tail` into `script`.
        unsafe {
            match (get_api().prepare_v2)(connection.as_ptr(), start, -1, &mut handle, &mut tail) {
                SQLITE_OK => {
                    Ok(Self { connection, handle, text_length: tail.offset_from_unsigned(start) })
                }
                _ => Err(connection.get_error()),
            }
        }
    }

    pub fn get_parameter_count(&self) -> usize {
        // SAFETY: the statement is prepared or null.
        unsafe { (get_api().bind_parameter_count)(self.handle) as usize }
    }

    /// Runs the statement to its end and discards its rows.
    pub fn execute(&self, arguments: &[OwnedValue]) -> rusqlite::Result<()> {
        if self.handle.is_null() {
            return Ok(());
        }
        let api = get_api();
        // SAFETY: the statement is prepared and reset, and SQLite copies each value.
        unsafe {
            for (index, argument) in (1 as c_int..).zip(arguments) {
                if (api.bind_value)(self.handle, index, argument.0.as_ptr()) != SQLITE_OK {
                    return Err(self.connection.get_error());
                }
            }
            let mut code = SQLITE_ROW;
            while code == SQLITE_ROW {
                code = (api.step)(self.handle);
            }
            let result =
                if code == SQLITE_DONE { Ok(()) } else { Err(self.connection.get_error()) };
            (api.reset)(self.handle);
            result
        }
    }
}

impl Drop for Statement {
    fn drop(&mut self) {
        // SAFETY: the statement is prepared or null, and its connection is open.
        unsafe { (get_api().finalize)(self.handle) };
    }
}
