//! The `sqlite3_vfs` object. Files other than Porthold databases go to the default VFS: a
//! connection opens its temporary files, attached files and `VACUUM INTO` targets through its own.

use std::ffi::{CStr, c_char, c_int};
use std::sync::atomic::{AtomicU64, Ordering};

use porthold_core::CancellationGuard;
use rusqlite::ffi::{
    SQLITE_CANTOPEN, SQLITE_ERROR, SQLITE_OK, SQLITE_OPEN_MAIN_DB, SQLITE_OPEN_MAIN_JOURNAL,
    SQLITE_OPEN_SUPER_JOURNAL, SQLITE_PERM, sqlite3_file, sqlite3_vfs,
};

use super::api::{borrow_text, get_api};
use super::file::{FileObject, open_database_file};
use super::journal::{JournalObject, open_journal};
use super::refusals::MULTIPLE_DATABASES_REASON;
use super::report::report_error;
use crate::error::VfsError;
use crate::layout::derive_database_name;

pub(super) const VFS_NAME: &CStr = c"porthold";
/// The same text. A static has one address, which identifies this copy of the library.
static REGISTERED_NAME: [u8; 9] = *b"porthold\0";
/// Starts the path of a database and of its journals. The default VFS's paths start with `/`.
const PATH_PREFIX: &str = "porthold:";
/// A URI with one of these is meant for this VFS. The others name local files.
const DATABASE_PARAMETERS: [&CStr; 7] =
    [c"vfs", c"dir", c"cluster", c"address", c"node", c"handle", c"role"];

/// Returns whether another copy of this library has registered the VFS. Each copy would refuse the
/// other's files.
pub(super) fn has_other_copy() -> bool {
    // SAFETY: the name is a C string, and a registered VFS stays valid.
    let vfs = unsafe { (get_api().vfs_find)(VFS_NAME.as_ptr()).as_ref() };
    vfs.is_some_and(|vfs| vfs.zName != REGISTERED_NAME.as_ptr().cast())
}

/// Registers the VFS, not as the default. Call it once.
pub(super) fn register_vfs_object() -> c_int {
    let api = get_api();
    // SAFETY: a registered VFS stays valid. The methods that are copied from the default one do
    // not depend on its application data, and the new object is never freed.
    unsafe {
        let Some(default) = (api.vfs_find)(std::ptr::null()).as_mut() else { return SQLITE_ERROR };
        let vfs = sqlite3_vfs {
            iVersion: default.iVersion.min(2),
            szOsFile: default
                .szOsFile
                .max(size_of::<FileObject>().max(size_of::<JournalObject>()) as c_int),
            pNext: std::ptr::null_mut(),
            zName: REGISTERED_NAME.as_ptr().cast(),
            pAppData: std::ptr::from_mut(default).cast(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(resolve_path),
            ..*default
        };
        (api.vfs_register)(Box::into_raw(Box::new(vfs)), 0)
    }
}

/// Calls a method of the default VFS.
macro_rules! call_default {
    ($vfs:ident.$method:ident($($argument:expr),*)) => {{
        let default = (*$vfs).pAppData.cast::<sqlite3_vfs>();
        (*default).$method.map_or(SQLITE_ERROR, |method| method(default, $($argument),*))
    }};
}

/// # Safety
///
/// `path` is null or a C string.
#[inline]
unsafe fn is_database_path(path: *const c_char) -> bool {
    // SAFETY: the comparison stops at the terminator, which differs from every byte of the prefix.
    !path.is_null()
        && (PATH_PREFIX.bytes().enumerate())
            .all(|(index, byte)| unsafe { path.add(index).read() } as u8 == byte)
}

/// Gives a database the path `porthold:<number>/<name>`. The number is unique, because SQLite's
/// shared-cache mode would take equal paths for one file, even on different clusters.
unsafe extern "C" fn resolve_path(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    static PATH_COUNT: AtomicU64 = AtomicU64::new(0);
    // SAFETY: the pager passes the name that it then reads the URI parameters from, and a buffer of
    // `capacity` bytes.
    unsafe {
        let has_parameter = |key: &CStr| !(get_api().uri_parameter)(name, key.as_ptr()).is_null();
        if !DATABASE_PARAMETERS.into_iter().any(has_parameter) {
            return call_default!(vfs.xFullPathname(name, capacity, output));
        }
        let number = PATH_COUNT.fetch_add(1, Ordering::Relaxed);
        let mut path = format!("{PATH_PREFIX}{number}/").into_bytes();
        path.extend_from_slice(CStr::from_ptr(name).to_bytes_with_nul());
        if path.len() > capacity as usize {
            return SQLITE_CANTOPEN;
        }
        output.copy_from_nonoverlapping(path.as_ptr().cast(), path.len());
    }
    SQLITE_OK
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: `file` has `szOsFile` bytes, enough for either VFS. `path` has URI parameters if it is
    // a database's, and `output_flags` is null or writable.
    unsafe {
        if !is_database_path(path) {
            return call_default!(vfs.xOpen(path, file, flags, output_flags));
        }
        if flags & SQLITE_OPEN_MAIN_DB != 0 {
            let full_path = CStr::from_ptr(path).to_string_lossy();
            let name = derive_database_name(full_path.split_once('/').unwrap_or_default().1);
            let flags = open_database_file(file, &name, &list_parameters(path), flags);
            output_flags.as_mut().into_iter().for_each(|output| *output = flags);
            return SQLITE_OK;
        }
        if flags & SQLITE_OPEN_MAIN_JOURNAL != 0 {
            open_journal(file);
            output_flags.as_mut().into_iter().for_each(|output| *output = flags);
            return SQLITE_OK;
        }
        (*file).pMethods = std::ptr::null();
    }
    let reason = match flags & SQLITE_OPEN_SUPER_JOURNAL {
        0 => "journal_mode=WAL is not supported",
        _ => MULTIPLE_DATABASES_REASON,
    };
    report_error(&VfsError::Refused(reason.into()), SQLITE_PERM)
}

/// # Safety
///
/// `path` is one that SQLite passed to `xOpen` for a database.
unsafe fn list_parameters(path: *const c_char) -> Vec<(String, String)> {
    let api = get_api();
    // SAFETY: an index past the end returns null, and every listed key has a value.
    let read_parameter = |index| unsafe {
        let key = borrow_text((api.uri_key)(path, index))?;
        let value = borrow_text((api.uri_parameter)(path, key.as_ptr()))?;
        Some((key.to_string_lossy().into(), value.to_string_lossy().into()))
    };
    (0..).map_while(read_parameter).collect()
}

unsafe extern "C" fn delete_file(vfs: *mut sqlite3_vfs, path: *const c_char, sync: c_int) -> c_int {
    // SAFETY: SQLite passes a C string.
    unsafe {
        if is_database_path(path) { SQLITE_OK } else { call_default!(vfs.xDelete(path, sync)) }
    }
}

/// No journal outlives its transaction, so SQLite never finds a hot one, nor a WAL.
unsafe extern "C" fn check_access(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    flags: c_int,
    is_accessible: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a C string and a writable result.
    unsafe {
        if !is_database_path(path) {
            return call_default!(vfs.xAccess(path, flags, is_accessible));
        }
        *is_accessible = 0;
    }
    SQLITE_OK
}
