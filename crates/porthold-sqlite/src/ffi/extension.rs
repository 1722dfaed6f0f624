//! The entry points: one for loading the extension, and one that runs for each new connection.

use std::ffi::{c_char, c_int};
use std::sync::OnceLock;
use std::sync::atomic::Ordering;

use porthold_core::CancellationGuard;
use rusqlite::ffi::{
    SQLITE_CANTOPEN, SQLITE_ERROR, SQLITE_OK, SQLITE_OK_LOAD_PERMANENTLY, sqlite3,
    sqlite3_api_routines,
};

use super::api::{allocate_message, get_api, load_api};
use super::connection::RawConnection;
use super::file::find_file;
use super::functions::register_functions;
use super::mistaken_file::{reject_mistaken_file, wrap_local_open};
use super::report::{PRINTS_REFUSALS, format_message};
use super::vfs::{has_other_copy, register_vfs_object};

/// Loads the extension. SQLite derives this name from the library's file name.
///
/// # Safety
///
/// Only SQLite may call it.
#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_portholdsqlite_init(
    handle: *mut sqlite3,
    message: *mut *mut c_char,
    table: *const sqlite3_api_routines,
) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: SQLite passes an open connection, a writable message and its table.
    unsafe {
        // Every later connection uses that copy.
        if load_api(table).is_ok() && has_other_copy() {
            return SQLITE_OK_LOAD_PERMANENTLY;
        }
        if let Err(reason) = install_extension(table) {
            *message = allocate_message(table, &format_message(reason));
            return SQLITE_ERROR;
        }
        PRINTS_REFUSALS.store(true, Ordering::Relaxed);
        // This fails if the functions exist and a statement is running, which does no harm.
        register_functions(RawConnection::new(handle));
    }
    // The VFS outlives the connection that loaded it.
    SQLITE_OK_LOAD_PERMANENTLY
}

/// Registers the VFS and the per-connection entry point, once.
///
/// # Safety
///
/// `table` is the one that SQLite passed to an entry point.
pub(super) unsafe fn install_extension(table: *const sqlite3_api_routines) -> Result<(), String> {
    static CODE: OnceLock<c_int> = OnceLock::new();
    // SAFETY: guaranteed by the caller. The library is never unloaded.
    let code = unsafe {
        load_api(table)?;
        if has_other_copy() {
            return Err("another copy of this library has registered the VFS porthold".into());
        }
        match *CODE.get_or_init(register_vfs_object) {
            SQLITE_OK => (get_api().auto_extension)(prepare_connection),
            code => code,
        }
    };
    if code != SQLITE_OK {
        return Err(format!("cannot register the VFS: code={code}"));
    }
    wrap_local_open();
    Ok(())
}

/// Runs at the end of every `sqlite3_open`, and unlike `xOpen` can fail it with a message.
unsafe extern "C" fn prepare_connection(
    handle: *mut sqlite3,
    message: *mut *mut c_char,
    table: *const sqlite3_api_routines,
) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: SQLite passes an open connection, a writable message and its table. The file's state
    // is not used after SQL runs.
    unsafe {
        let connection = RawConnection::new(handle);
        let reason = match find_file(connection, c"main") {
            Some(Err(error)) => Some(error.to_string()),
            Some(Ok(file)) => {
                let result = file.complete_open();
                // Any positive size makes SQLite borrow cached pages through `xFetch`. If the
                // pragma fails, it copies them.
                let _ = connection.query_rows(c"PRAGMA mmap_size=1073741824", |_| {});
                result.err().map(|error| error.to_string())
            }
            None => reject_mistaken_file(connection),
        };
        if let Some(reason) = reason {
            let text = format_message(format_args!("unable to open database file: {reason}"));
            *message = allocate_message(table, &text);
            return SQLITE_CANTOPEN;
        }
        register_functions(connection)
    }
}
