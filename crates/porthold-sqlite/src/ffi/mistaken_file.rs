//! Detects a connection that was meant for a cluster, and would silently commit to a local file.

use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;

use rusqlite::ffi::{SQLITE_FCNTL_VFS_POINTER, sqlite3_vfs};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::vfs::VFS_NAME;

const EXAMPLE_URI: &str = "file:NAME?vfs=porthold&dir=DIR&role=primary";

/// Returns why a new connection, whose main database is not Porthold's, must not open.
pub(super) fn reject_mistaken_file(connection: RawConnection) -> Option<String> {
    let api = get_api();
    let vfs: *mut sqlite3_vfs = connection.get_pointer(c"main", SQLITE_FCNTL_VFS_POINTER);
    // SAFETY: the connection is open, its VFS is registered, and the path is SQLite's own.
    unsafe {
        // With an empty name, this would be a temporary database.
        if vfs.as_ref().is_some_and(|vfs| borrow_text(vfs.zName) == Some(VFS_NAME)) {
            return Some(format!("the name must be a URI such as {EXAMPLE_URI}"));
        }
        let pointer = (api.db_filename)(connection.as_ptr(), c"main".as_ptr());
        let path = borrow_text(pointer).filter(|path| !path.is_empty())?;
        let has_parameter = |key: &CStr| !(api.uri_parameter)(pointer, key.as_ptr()).is_null();
        if has_vfs_parameter(path) {
            // The open has just created the file, unless it holds data.
            let path = OsStr::from_bytes(path.to_bytes());
            let is_empty = std::fs::metadata(path).is_ok_and(|metadata| metadata.len() == 0);
            let note = match is_empty && std::fs::remove_file(path).is_ok() {
                true => "",
                false => ". That file exists: rename it to read or import it",
            };
            Some(format!(
                "SQLite took the URI for the name of the local file {path:?}; start it with file: \
                 and enable URIs in the driver, such as with SQLITE_USE_URI=1 in the environment of \
                 better-sqlite3 or uri=True in Python{note}"
            ))
        } else if !has_parameter(c"vfs")
            && [c"dir", c"cluster", c"address"].into_iter().any(has_parameter)
        {
            Some(format!("without vfs=porthold, the URI names the local file {path:?}"))
        } else {
            None
        }
    }
}

fn has_vfs_parameter(path: &CStr) -> bool {
    let mut parameters = path.to_bytes().split(|byte| b"?&".contains(byte)).skip(1);
    parameters.any(|parameter| parameter.strip_prefix(b"vfs=") == Some(VFS_NAME.to_bytes()))
}
