//! The `sqlite3_io_methods` of a database file.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use porthold_core::{CancellationGuard, Error};
use rusqlite::ffi::*;

use super::api::{allocate_message, borrow_text, get_table};
use super::connection::RawConnection;
use super::fork::{check_process, is_forked};
use super::incremental_vacuum::run_incremental_vacuum;
use super::open_file::OpenFile;
use super::refusals::find_pragma_refusal;
use super::report::{format_message, report_error};
use super::vfs::VFS_NAME;
use crate::error::{VfsError, VfsResult};
use crate::write_set::SECTOR_BYTES;

/// The memory that SQLite allocates for a file.
#[repr(C)]
pub(super) struct FileObject {
    base: sqlite3_file,
    /// A failed open is reported later, by a callback that can return a message.
    state: *mut VfsResult<OpenFile>,
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 3,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    // Not the commit point: SQLite skips it with `synchronous=OFF`, calls it in a rollback, and
    // truncates the file afterwards.
    xSync: Some(ignore_request),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    // Without shared memory, SQLite ignores `journal_mode=WAL`.
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: Some(fetch_page),
    xUnfetch: Some(unfetch_page),
};

/// Initializes `file` and returns the flags that it was opened with.
///
/// # Safety
///
/// `file` has room for a [`FileObject`].
pub(super) unsafe fn open_database_file(
    file: *mut sqlite3_file,
    name: &str,
    parameters: &[(String, String)],
    flags: c_int,
) -> c_int {
    let state = OpenFile::new(file, name, parameters, flags & SQLITE_OPEN_READONLY != 0);
    let is_read_only = state.as_ref().is_ok_and(|file| file.session.options.is_read_only);
    // SAFETY: guaranteed by the caller.
    unsafe { initialize_file(file, state) };
    match is_read_only {
        true => flags & !(SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE) | SQLITE_OPEN_READONLY,
        false => flags,
    }
}

/// # Safety
///
/// `file` has room for a [`FileObject`].
pub(super) unsafe fn initialize_file(file: *mut sqlite3_file, state: VfsResult<OpenFile>) {
    let (base, state) = (sqlite3_file { pMethods: &METHODS }, Box::into_raw(Box::new(state)));
    // SAFETY: guaranteed by the caller.
    unsafe { file.cast::<FileObject>().write(FileObject { base, state }) };
}

/// Returns the state of a schema's file, if it is a Porthold database.
///
/// # Safety
///
/// No file method of `connection` runs while the result is in use.
pub(super) unsafe fn find_file<'a>(
    connection: RawConnection,
    schema: &CStr,
) -> Option<&'a mut VfsResult<OpenFile>> {
    let file = connection.get_file(schema);
    // SAFETY: only `open_database_file` installs these methods.
    unsafe { std::ptr::eq(file.as_ref()?.pMethods, &METHODS).then(|| get_state(file)) }
}

/// # Safety
///
/// `file` is an open database file, and the result is its only borrow. SQLite calls the methods of
/// a file from one thread at a time.
#[inline]
unsafe fn get_state<'a>(file: *mut sqlite3_file) -> &'a mut VfsResult<OpenFile> {
    // SAFETY: guaranteed by the caller.
    unsafe { &mut *(*file.cast::<FileObject>()).state }
}

/// Returns the state for a method that only releases resources, and so cannot fail. A forked child
/// gets none: the locks are its parent's.
///
/// # Safety
///
/// As for [`get_state`].
#[inline]
pub(super) unsafe fn get_state_for_release<'a>(
    file: *mut sqlite3_file,
) -> Option<&'a mut OpenFile> {
    // SAFETY: guaranteed by the caller.
    unsafe { get_state(file) }.as_mut().ok().filter(|_| !is_forked())
}

/// Runs a method, and maps its error to a result code with `get_code`.
///
/// # Safety
///
/// As for [`get_state`].
#[inline]
unsafe fn run_method(
    file: *mut sqlite3_file,
    get_code: impl FnOnce(&VfsError) -> c_int,
    method: impl FnOnce(&mut OpenFile) -> VfsResult<()>,
) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: guaranteed by the caller.
    let file = match unsafe { get_state(file) } {
        Ok(file) => file,
        Err(error) => return report_error(error, SQLITE_CANTOPEN),
    };
    // This also ends an open transaction: SQLite calls `xFetch` before it looks in its own cache.
    let result = check_process().and_then(|()| Ok(file.session.store.check_running()?));
    let Err(error) = result.and_then(|()| method(file)) else { return SQLITE_OK };
    let code = report_error(&error, get_code(&error));
    // The connection of a forked child is its parent's.
    if !is_forked() {
        file.record_failure(error, code);
    }
    code
}

/// Like [`run_method`], for a method that a rollback does not need: a lock, a read or a commit. It is
/// refused for a statement or a transaction that has failed.
///
/// # Safety
///
/// As for [`get_state`].
#[inline]
unsafe fn run_checked_method(
    file: *mut sqlite3_file,
    get_code: impl FnOnce(&VfsError) -> c_int,
    method: impl FnOnce(&mut OpenFile) -> VfsResult<()>,
) -> c_int {
    // SAFETY: guaranteed by the caller.
    unsafe {
        if let Ok(state) = get_state(file)
            && let Some(code) = state.get_tracer().and_then(|tracer| tracer.repeat_failure())
        {
            return code;
        }
        run_method(file, get_code, |state| {
            state.check_transaction_usable()?;
            state.get_tracer().map_or(Ok(()), |tracer| tracer.check_schema())?;
            method(state)
        })
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    let _cancellation = CancellationGuard::new();
    // A forked child leaks the state, whose destructors would take the parent's locks.
    if !is_forked() {
        // SAFETY: `open_database_file` allocated the state, and SQLite closes a file once.
        drop(unsafe { Box::from_raw(get_state(file)) });
    }
    SQLITE_OK
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file and a buffer of `length` bytes, which is only written.
    unsafe {
        let output = std::slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize);
        if get_state(file).is_err() {
            output.fill(0);
            return SQLITE_IOERR_SHORT_READ;
        }
        let mut is_complete = true;
        let read = |file: &mut OpenFile| {
            file.check_held_lock()?;
            is_complete = file.read_bytes(offset as u64, output)?;
            Ok(())
        };
        let code = run_checked_method(file, |_| SQLITE_IOERR_READ, read);
        if is_complete { code } else { SQLITE_IOERR_SHORT_READ }
    }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file and `length` bytes.
    unsafe {
        let bytes = std::slice::from_raw_parts(buffer.cast::<u8>(), length as usize);
        let write = |file: &mut OpenFile| file.session.write_bytes(offset as u64, bytes);
        run_method(file, |_| SQLITE_IOERR_WRITE, write)
    }
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    let truncate = |file: &mut OpenFile| file.session.set_file_size(size as u64);
    // SAFETY: SQLite passes an open file.
    unsafe { run_method(file, |_| SQLITE_IOERR_TRUNCATE, truncate) }
}

pub(super) extern "C" fn ignore_request(_: *mut sqlite3_file, _: c_int) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file and a writable result.
    unsafe {
        let get_size = |file: &mut OpenFile| {
            *size = file.session.get_file_size() as i64;
            Ok(())
        };
        run_method(file, |_| SQLITE_IOERR_FSTAT, get_size)
    }
}

unsafe extern "C" fn lock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    let get_code = |error: &VfsError| match error {
        VfsError::Refused(_) | VfsError::Cluster(Error::Unauthorized(_)) => SQLITE_PERM,
        VfsError::Cluster(Error::ReadOnly { .. }) => SQLITE_READONLY,
        _ => SQLITE_IOERR_LOCK,
    };
    let lock = |file: &mut OpenFile| match level {
        SQLITE_LOCK_SHARED => file.acquire_shared_lock(),
        SQLITE_LOCK_RESERVED => file.acquire_reserved_lock(),
        _ => Ok(()),
    };
    // SAFETY: SQLite passes an open file.
    unsafe {
        if level == SQLITE_LOCK_RESERVED
            && get_state_for_release(file).is_some_and(OpenFile::take_restart_request)
        {
            // `sqlite3_step` runs the statement again.
            return SQLITE_SCHEMA;
        }
        run_checked_method(file, get_code, lock)
    }
}

unsafe extern "C" fn unlock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: SQLite passes an open file.
    if let Some(file) = unsafe { get_state_for_release(file) } {
        file.release_lock(level != SQLITE_LOCK_NONE);
    }
    SQLITE_OK
}

/// SQLite asks only to tell whether a journal is hot, and none ever is.
unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, is_reserved: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a writable result.
    unsafe { *is_reserved = 1 };
    SQLITE_OK
}

unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    // Only an I/O error makes SQLite drop the pages of a transaction that it has written.
    let get_commit_code = |error: &VfsError| match error {
        VfsError::Cluster(Error::Unknown(_) | Error::Fenced { .. }) => SQLITE_IOERR_FSYNC,
        _ => SQLITE_IOERR_WRITE,
    };
    // SAFETY: SQLite passes an open file, and the argument that it documents for the operation.
    unsafe {
        match operation {
            SQLITE_FCNTL_SYNC => {
                let get_code = |error: &VfsError| match error {
                    VfsError::RefusedSync(_) => SQLITE_IOERR_WRITE,
                    _ => SQLITE_PERM,
                };
                run_method(file, get_code, OpenFile::check_commit)
            }
            SQLITE_FCNTL_COMMIT_PHASETWO => {
                let code = run_checked_method(file, get_commit_code, OpenFile::commit_changes);
                if code != SQLITE_OK
                    && let Some(file) = get_state_for_release(file)
                {
                    file.record_failed_commit();
                }
                code
            }
            SQLITE_FCNTL_PDB => {
                if let Ok(file) = get_state(file) {
                    file.connection = argument.cast();
                }
                SQLITE_OK
            }
            SQLITE_FCNTL_PRAGMA => handle_pragma(file, &mut *argument.cast()),
            SQLITE_FCNTL_MMAP_SIZE if let Ok(file) = get_state(file) => {
                let requested_size = argument.cast::<i64>().replace(file.mmap_size);
                if requested_size >= 0 {
                    file.mmap_size = requested_size;
                }
                SQLITE_OK
            }
            SQLITE_FCNTL_VFSNAME => {
                *argument.cast() = allocate_message(get_table(), VFS_NAME);
                SQLITE_OK
            }
            _ => SQLITE_NOTFOUND,
        }
    }
}

/// Tells the wheel whether other greenlets must wait for this connection.
const HOLDS_LOCK_PRAGMA: &std::ffi::CStr = c"porthold_holds_lock";

/// # Safety
///
/// The arguments are those of `SQLITE_FCNTL_PRAGMA`.
unsafe fn handle_pragma(
    file: *mut sqlite3_file,
    [message, name_buffer, value]: &mut [*mut c_char; 3],
) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: guaranteed by the caller. SQLite allocates the name of a statement's pragma for this call.
    unsafe {
        let Some(name) = borrow_text(*name_buffer) else { return SQLITE_NOTFOUND };
        let value = borrow_text(*value);
        if let Ok(state) = get_state(file) {
            if name == HOLDS_LOCK_PRAGMA {
                let result = if state.session.has_write_lock() { c"1" } else { c"0" };
                *message = allocate_message(get_table(), result);
                return SQLITE_OK;
            }
            if let Err(error) = state.check_pragma(name) {
                *message = allocate_message(get_table(), &format_message(&error));
                return report_error(&error, SQLITE_IOERR_READ);
            }
            state.record_pragma(name, value);
        }
        if let Some(reason) = value.and_then(|value| find_pragma_refusal(name, value)) {
            *message = allocate_message(get_table(), &format_message(reason));
            return SQLITE_ERROR;
        }
        match run_incremental_vacuum(file, name, value) {
            Ok(false) => SQLITE_NOTFOUND,
            Ok(true) => {
                // An unknown pragma does nothing. With `SQLITE_OK`, the statement would have a
                // column with no name, at which Python raises `MemoryError`.
                name_buffer.write(0);
                SQLITE_NOTFOUND
            }
            Err(error) => {
                let text = CString::new(error.to_string()).unwrap_or_default();
                *message = allocate_message(get_table(), &text);
                error.sqlite_extended_error_code().unwrap_or(SQLITE_ERROR)
            }
        }
    }
}

pub(super) extern "C" fn get_sector_size(_: *mut sqlite3_file) -> c_int {
    SECTOR_BYTES as c_int
}

/// These spare SQLite from syncing its journal.
pub(super) extern "C" fn get_device_characteristics(_: *mut sqlite3_file) -> c_int {
    SQLITE_IOCAP_POWERSAFE_OVERWRITE | SQLITE_IOCAP_SAFE_APPEND | SQLITE_IOCAP_SEQUENTIAL
}

/// Lends SQLite a cached page. With a null result, it calls `read_file` instead.
unsafe extern "C" fn fetch_page(
    file: *mut sqlite3_file,
    offset: i64,
    length: c_int,
    output: *mut *mut c_void,
) -> c_int {
    // SAFETY: SQLite passes an open file and a writable result. It never writes to a fetched page,
    // whose guard is kept until `unfetch_page`.
    unsafe {
        *output = std::ptr::null_mut();
        let fetch = |file: &mut OpenFile| {
            file.check_held_lock()?;
            if let Some(page) = file.try_pin_page(offset as u64, length as usize) {
                *output = page.cast_mut().cast();
            }
            Ok(())
        };
        run_checked_method(file, |_| SQLITE_IOERR_READ, fetch)
    }
}

/// A null `page` asks to unmap the whole file, when no page is lent.
unsafe extern "C" fn unfetch_page(file: *mut sqlite3_file, _: i64, page: *mut c_void) -> c_int {
    // SAFETY: SQLite passes an open file.
    if let Some(file) = unsafe { get_state_for_release(file) } {
        file.unpin_page(page);
    }
    SQLITE_OK
}
