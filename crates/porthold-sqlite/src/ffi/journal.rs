//! The rollback journal, in memory. It serves only rollbacks: a crash commits nothing.
//!
//! It is faster than a temporary file, and than `journal_mode=MEMORY`, which allocates 1 KiB at a
//! time (journal/design/sqlite-writer-queue.md).

use std::cell::Cell;
use std::ffi::{c_int, c_void};

use rusqlite::ffi::{
    SQLITE_IOERR_SHORT_READ, SQLITE_NOTFOUND, SQLITE_OK, sqlite3_file, sqlite3_io_methods,
};

use super::file::{get_device_characteristics, get_sector_size, ignore_request};

/// A larger buffer is freed with its journal.
const MAX_SPARE_BYTES: usize = 256 << 10;

thread_local! {
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The memory that SQLite allocates for a journal.
#[repr(C)]
pub(super) struct JournalObject {
    base: sqlite3_file,
    bytes: Vec<u8>,
}

/// SQLite never locks or maps a journal.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_journal),
    xRead: Some(read_journal),
    xWrite: Some(write_journal),
    xTruncate: Some(truncate_journal),
    xSync: Some(ignore_request),
    xFileSize: Some(get_journal_size),
    xLock: Some(ignore_request),
    xUnlock: Some(ignore_request),
    xCheckReservedLock: None,
    xFileControl: Some(control_journal),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

/// # Safety
///
/// `file` has room for a [`JournalObject`].
pub(super) unsafe fn open_journal(file: *mut sqlite3_file) {
    let bytes = SPARE_BUFFER.try_with(Cell::take).unwrap_or_default();
    let journal = JournalObject { base: sqlite3_file { pMethods: &METHODS }, bytes };
    // SAFETY: guaranteed by the caller.
    unsafe { file.cast::<JournalObject>().write(journal) };
}

/// # Safety
///
/// `file` is an open journal, and the result is its only borrow.
unsafe fn get_bytes<'a>(file: *mut sqlite3_file) -> &'a mut Vec<u8> {
    // SAFETY: guaranteed by the caller.
    unsafe { &mut (*file.cast::<JournalObject>()).bytes }
}

unsafe extern "C" fn close_journal(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite passes an open journal. What is left in it owns no memory.
    let mut bytes = std::mem::take(unsafe { get_bytes(file) });
    if bytes.capacity() <= MAX_SPARE_BYTES {
        bytes.clear();
        // A connection may be closed while the thread's locals are destroyed.
        let _ = SPARE_BUFFER.try_with(|spare| spare.set(bytes));
    }
    SQLITE_OK
}

unsafe extern "C" fn read_journal(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open journal and a buffer of `length` bytes, which is only written.
    let (bytes, output) = unsafe {
        (get_bytes(file), std::slice::from_raw_parts_mut(buffer.cast(), length as usize))
    };
    let available = bytes.get(offset as usize..).unwrap_or_default();
    let (filled, rest) = output.split_at_mut(available.len().min(length as usize));
    filled.copy_from_slice(&available[..filled.len()]);
    rest.fill(0);
    if rest.is_empty() { SQLITE_OK } else { SQLITE_IOERR_SHORT_READ }
}

unsafe extern "C" fn write_journal(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open journal and `length` bytes.
    let (bytes, input) =
        unsafe { (get_bytes(file), std::slice::from_raw_parts(buffer.cast(), length as usize)) };
    let offset = offset as usize;
    bytes.resize(bytes.len().max(offset), 0);
    let (overwritten, appended) = input.split_at(input.len().min(bytes.len() - offset));
    bytes[offset..][..overwritten.len()].copy_from_slice(overwritten);
    bytes.extend_from_slice(appended);
    SQLITE_OK
}

unsafe extern "C" fn truncate_journal(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: SQLite passes an open journal.
    unsafe { get_bytes(file) }.truncate(size as usize);
    SQLITE_OK
}

unsafe extern "C" fn get_journal_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open journal and a writable result.
    unsafe { *size = get_bytes(file).len() as i64 };
    SQLITE_OK
}

extern "C" fn control_journal(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    SQLITE_NOTFOUND
}
