//! Gives an end event to each write that opens a statement savepoint, whatever the trace callback is.
//!
//! The late reset of a busy write rolls back to that savepoint. In a write transaction, SQLite can run
//! such a write with no call to the VFS, but it reports each savepoint to the transaction's virtual
//! tables. So the library adds one, which has no schema and lasts until the transaction ends.
//! It also fails the commit of a statement or a transaction that has failed.
//! See journal/bugs/sqlite/busy-attached-file-defers-commit.md.

use std::ffi::{c_char, c_int};
use std::mem::offset_of;
use std::ptr::null;
use std::rc::{Rc, Weak};

use porthold_core::CancellationGuard;
use rusqlite::ffi::{SQLITE_IOERR_WRITE, SQLITE_OK, sqlite3, sqlite3_module, sqlite3_vtab};

use super::api::get_api;
use super::connection::RawConnection;
use super::lookaside::free_connection_memory;
use super::private_state::TraceLayout;
use super::report::report_error;
use super::trace::{Tracer, WriteCoverage};
use crate::error::{VfsError, VfsResult};

/// SQLite grows the array of a transaction's virtual tables when its length is a multiple of this.
const ARRAY_INCREMENT: usize = 5;

/// The start of SQLite's `VTable`.
#[repr(C)]
pub(super) struct TransactionEntry {
    connection: *mut sqlite3,
    module: *const CountedModule,
    table: *mut sqlite3_vtab,
    reference_count: c_int,
}

/// The start of SQLite's `Module`.
#[repr(C)]
struct CountedModule {
    methods: *const sqlite3_module,
    name: *const c_char,
    reference_count: c_int,
}

impl TransactionEntry {
    /// Returns whether an entry that SQLite made for `table` has this layout. The entry and its
    /// module each have one reference for their owner and one for their user.
    ///
    /// # Safety
    ///
    /// `self` is in the open transaction of `connection`, and `table` is connected.
    pub unsafe fn matches_table(
        &self,
        connection: RawConnection,
        table: *mut sqlite3_vtab,
    ) -> bool {
        // SAFETY: guaranteed by the caller. The module is read only if the fields around it match.
        unsafe {
            self.connection == connection.as_ptr()
                && self.table == table
                && self.reference_count == 2
                && (*self.module).methods == (*table).pModule
                && (*self.module).reference_count == 2
        }
    }
}

/// One allocation, which SQLite frees as the transaction ends.
#[repr(C)]
struct SavepointObserver {
    entry: TransactionEntry,
    /// Room for the other fields of `VTable`, which start as zero.
    other_entry_fields: [usize; 8],
    module: CountedModule,
    table: sqlite3_vtab,
    tracer: Weak<Tracer>,
}

static METHODS: sqlite3_module = sqlite3_module {
    iVersion: 2,
    xSavepoint: Some(observe_savepoint),
    xRelease: Some(observe_release),
    xSync: Some(check_commit),
    xRollback: Some(observe_rollback),
    xDisconnect: Some(disconnect_observer),
    // SAFETY: each other method of a transaction may be null.
    ..unsafe { std::mem::zeroed() }
};

/// Adds an observer to the transaction of `connection`, unless it has one or is ending.
pub(super) fn add_savepoint_observer(
    connection: RawConnection,
    tracer: &Rc<Tracer>,
) -> VfsResult<()> {
    let layout = TraceLayout::find().expect("a tracer has a layout");
    let (count_field, array_field) = layout.get_transaction_fields(connection);
    if layout.is_ending_transaction(connection) {
        tracer.set_write_coverage(WriteCoverage::Callback);
        return Ok(());
    }
    // SAFETY: the layout of the fields and of an entry was checked, and this thread has the connection.
    unsafe {
        let count = *count_field as usize;
        let is_observer = |index| {
            let entry = *(*array_field).add(index);
            std::ptr::eq((*(*entry).module).methods, &METHODS)
        };
        if (0..count).any(is_observer) {
            return Ok(());
        }
        let observer = allocate_array::<SavepointObserver>(1)?;
        // If a table's `xBegin` takes the lock, SQLite has already reserved an element for that table,
        // and appends it with no other check. The array must have room for the observer, that table,
        // and another that the same `xBegin` writes, wherever SQLite alone would have had room for the two.
        let capacity = (count + 3).next_multiple_of(ARRAY_INCREMENT);
        if capacity > count.next_multiple_of(ARRAY_INCREMENT) {
            let array = allocate_array::<*mut TransactionEntry>(capacity)
                .inspect_err(|_| (get_api().free)(observer.cast()))?;
            if count > 0 {
                array.copy_from_nonoverlapping(*array_field, count);
            }
            free_connection_memory(connection, array_field.replace(array).cast());
        }
        observer.write(SavepointObserver {
            entry: TransactionEntry {
                connection: connection.as_ptr(),
                module: &raw const (*observer).module,
                table: &raw mut (*observer).table,
                reference_count: 1,
            },
            other_entry_fields: [0; 8],
            // The second reference keeps SQLite from freeing the module by itself.
            module: CountedModule { methods: &METHODS, name: null(), reference_count: 2 },
            table: sqlite3_vtab { pModule: &METHODS, ..std::mem::zeroed() },
            tracer: Rc::downgrade(tracer),
        });
        (*array_field).add(count).write(observer.cast());
        *count_field += 1;
    }
    tracer.set_write_coverage(WriteCoverage::Observer);
    Ok(())
}

/// Returns zeroed memory for `length` values, which SQLite can free.
fn allocate_array<T>(length: usize) -> VfsResult<*mut T> {
    let byte_count = length * size_of::<T>();
    // SAFETY: SQLite is initialized, and aligns its allocations for pointers.
    unsafe {
        let array = (get_api().malloc)(byte_count as c_int).cast::<T>();
        if array.is_null() {
            return Err(VfsError::Refused(format!("SQLite cannot allocate {byte_count} bytes")));
        }
        array.write_bytes(0, length);
        Ok(array)
    }
}

/// # Safety
///
/// `table` is the field of a [`SavepointObserver`].
unsafe fn get_observer(table: *mut sqlite3_vtab) -> *mut SavepointObserver {
    // SAFETY: guaranteed by the caller.
    unsafe { table.byte_sub(offset_of!(SavepointObserver, table)).cast() }
}

unsafe extern "C" fn observe_savepoint(table: *mut sqlite3_vtab, _: c_int) -> c_int {
    // SAFETY: SQLite passes an observer's table, on the thread that is using its connection.
    unsafe {
        let observer = get_observer(table);
        if let Some(tracer) = (*observer).tracer.upgrade()
            && (tracer.is_replaced() || tracer.connection.has_attached_database())
        {
            tracer.request_end_events();
        }
    }
    SQLITE_OK
}

/// A later table can fail this release, and lose its pending changes.
unsafe extern "C" fn observe_release(table: *mut sqlite3_vtab, _: c_int) -> c_int {
    // SAFETY: SQLite passes an observer's table.
    let tracer = unsafe { (*get_observer(table)).tracer.upgrade() };
    tracer.filter(|tracer| tracer.is_replaced()).iter().for_each(Tracer::request_end_events);
    SQLITE_OK
}

unsafe extern "C" fn check_commit(table: *mut sqlite3_vtab) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: SQLite passes an observer's table.
    let Some(tracer) = (unsafe { (*get_observer(table)).tracer.upgrade() }) else {
        return SQLITE_OK;
    };
    if let Some(code) = tracer.repeat_failure() {
        return code;
    }
    if let Err(error) = tracer.check_transaction_usable() {
        return report_error(&error, SQLITE_IOERR_WRITE);
    }
    // A later table can fail the commit, and an interrupt can follow it.
    if tracer.is_replaced() {
        tracer.request_end_events();
    }
    SQLITE_OK
}

unsafe extern "C" fn observe_rollback(table: *mut sqlite3_vtab) -> c_int {
    // SAFETY: SQLite passes an observer's table.
    let tracer = unsafe { (*get_observer(table)).tracer.upgrade() };
    tracer.iter().for_each(Tracer::observe_rollback);
    SQLITE_OK
}

unsafe extern "C" fn disconnect_observer(table: *mut sqlite3_vtab) -> c_int {
    // SAFETY: SQLite passes an observer's table once, and then frees the observer.
    let tracer = unsafe { (&raw const (*get_observer(table)).tracer).read() };
    // The transaction continues if this is a `sqlite3_close` that returns `SQLITE_BUSY`.
    if let Some(tracer) = tracer.upgrade() {
        tracer.set_write_coverage(WriteCoverage::Callback);
    }
    SQLITE_OK
}
