//! Registration with the SQLite that `rusqlite` links, and access to a connection's file.

use std::ffi::{c_char, c_int};
use std::sync::OnceLock;

use porthold_core::Error;
use rusqlite::Connection;
use rusqlite::ffi::{
    SQLITE_OK, sqlite3, sqlite3_api_routines, sqlite3_auto_extension, sqlite3_cancel_auto_extension,
};

use super::connection::RawConnection;
use super::extension::install_extension;
use super::file::find_file;
use super::open_file::OpenFile;
use crate::options::ConnectionOptions;
use crate::{Database, Result};

static INSTALLATION: OnceLock<Result<(), String>> = OnceLock::new();

/// Registers the VFS `porthold` and its SQL functions with the linked SQLite, for connections
/// opened afterwards. [`Database`] calls it, and further calls do nothing.
///
/// # Errors
///
/// If SQLite is older than 3.39 or was built without extension support, or if another copy of this
/// library has registered the VFS.
pub fn register_vfs() -> Result<()> {
    static REGISTRATION: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    // A later call takes no lock, which a forked child could inherit locked.
    if INSTALLATION.get().is_none() {
        let _registration = REGISTRATION.lock();
        // SQLite hands its table only to entry points, so one connection is opened to run one.
        // SAFETY: `receive_table` has an entry point's signature.
        unsafe {
            sqlite3_auto_extension(Some(receive_table));
            let connection = Connection::open_in_memory();
            sqlite3_cancel_auto_extension(Some(receive_table));
            connection?;
        }
    }
    let result = INSTALLATION.get().expect("the entry point has run");
    Ok(result.clone().map_err(Error::Invalid)?)
}

unsafe extern "C" fn receive_table(
    _: *mut sqlite3,
    _: *mut *mut c_char,
    table: *const sqlite3_api_routines,
) -> c_int {
    INSTALLATION.get_or_init(|| match table.is_null() {
        true => Err("SQLite was built with SQLITE_OMIT_LOAD_EXTENSION".into()),
        // SAFETY: SQLite passed the table.
        false => unsafe { install_extension(table) },
    });
    SQLITE_OK
}

/// The result must not outlive `connection`, or leave the thread that has it.
pub(super) fn get_raw_connection(connection: &Connection) -> RawConnection {
    // SAFETY: the connection is open and this thread has it.
    unsafe { RawConnection::new(connection.handle()) }
}

/// `access` must not use `connection`, which its `Send` bound enforces: no connection is `Sync`.
pub(super) fn with_file<T>(
    connection: RawConnection,
    access: impl FnOnce(&mut OpenFile) -> T + Send,
) -> Result<T> {
    // SAFETY: no file method is running, since none calls code of this crate's users.
    match unsafe { find_file(connection, c"main") } {
        Some(Ok(file)) => Ok(access(file)),
        _ => Err(Error::Invalid("the main database does not use vfs=porthold".into()).into()),
    }
}

pub(crate) fn get_connection_options(connection: &Connection) -> Result<ConnectionOptions> {
    with_file(get_raw_connection(connection), |file| file.session.options)
}

pub(crate) fn get_database(connection: &Connection) -> Result<Database> {
    with_file(get_raw_connection(connection), |file| file.database.clone())
}
