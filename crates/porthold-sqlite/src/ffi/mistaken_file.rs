//! Detects a connection that was meant for a cluster, and would silently commit to a local file.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::sync::{Once, OnceLock};

use rusqlite::ffi::{
    SQLITE_FCNTL_VFS_POINTER, SQLITE_OK, SQLITE_OPEN_MAIN_DB, SQLITE_OPEN_URI, sqlite3_file,
    sqlite3_vfs,
};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::file::{FileObject, initialize_file};
use super::vfs::VFS_NAME;
use crate::error::VfsError;

type OpenMethod = unsafe extern "C" fn(
    *mut sqlite3_vfs,
    *const c_char,
    *mut sqlite3_file,
    c_int,
    *mut c_int,
) -> c_int;

/// The original `xOpen` of the `unix` VFS.
static LOCAL_OPEN: OnceLock<OpenMethod> = OnceLock::new();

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
        reject_mistaken_path((api.db_filename)(connection.as_ptr(), c"main".as_ptr()), true)
    }
}

/// Makes the `unix` VFS refuse a mistaken path. A local connection's `ATTACH` and `VACUUM INTO`
/// call nothing else of this library. The library must never be unloaded afterwards.
pub(super) fn wrap_local_open() {
    static WRAPPING: Once = Once::new();
    // SAFETY: SQLite's own VFS is static and writable. A concurrent open calls either function.
    WRAPPING.call_once(|| unsafe {
        let vfs = (get_api().vfs_find)(c"unix".as_ptr());
        if !vfs.is_null()
            && (*vfs).szOsFile as usize >= size_of::<FileObject>()
            && let Some(open) = (*vfs).xOpen
        {
            LOCAL_OPEN.get_or_init(|| open);
            let wrapper = open_local_file as OpenMethod as *mut ();
            AtomicPtr::from_ptr((&raw mut (*vfs).xOpen).cast()).store(wrapper, Ordering::SeqCst);
        }
    });
}

unsafe extern "C" fn open_local_file(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: the arguments are those of `xOpen`, and `file` has room for a `FileObject`.
    unsafe {
        if flags & SQLITE_OPEN_MAIN_DB != 0
            && let Some(reason) = reject_mistaken_path(path, flags & SQLITE_OPEN_URI != 0)
        {
            initialize_file(file, Err(VfsError::Refused(reason)));
            output_flags.as_mut().into_iter().for_each(|output| *output = flags);
            return SQLITE_OK;
        }
        LOCAL_OPEN.wait()(vfs, path, file, flags, output_flags)
    }
}

/// # Safety
///
/// `pointer` is null or a C string. With `has_parameters`, it is SQLite's own name of a database.
unsafe fn reject_mistaken_path(pointer: *const c_char, has_parameters: bool) -> Option<String> {
    let api = get_api();
    // SAFETY: guaranteed by the caller.
    unsafe {
        let path = borrow_text(pointer).filter(|path| !path.is_empty())?;
        let has_parameter =
            |key: &CStr| has_parameters && !(api.uri_parameter)(pointer, key.as_ptr()).is_null();
        if has_vfs_parameter(path) {
            // An open on another VFS has just created the file, unless it holds data.
            let path = OsStr::from_bytes(path.to_bytes());
            let is_empty = std::fs::metadata(path).is_ok_and(|metadata| metadata.len() == 0);
            let note =
                match !Path::new(path).exists() || is_empty && std::fs::remove_file(path).is_ok() {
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
