//! Reads the settings of a connection that SQLite's interface can replace but not return.
//!
//! Every connection of one library has the same layout. Each field is located by setting it on a
//! scratch connection and finding the change, whatever SQLite's version is. Only a statement's result
//! code and start time, three [`Flag`]s, the busy handler, the authorizer, the
//! error of a compilation, the methods of some virtual table modules and the list of a transaction's
//! virtual tables are ever written.
//! See journal/design/sqlite-statement-trace.md.

mod probes;

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use rusqlite::ffi::{SQLITE_ERROR, sqlite3, sqlite3_module, sqlite3_stmt};

use super::api::{TraceSetter, get_api};
use super::connection::{OwnedConnection, RawConnection};
use super::hash_table::{HashTable, NamedValue};
use super::savepoint_observer::TransactionEntry;

/// SQLite counts time from the start of the Julian period.
const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;

static LAYOUT: OnceLock<Option<TraceLayout>> = OnceLock::new();

/// The start of SQLite's `Module`.
#[repr(C)]
struct Module {
    methods: *const sqlite3_module,
    name: *const c_char,
}

impl NamedValue for Module {
    fn get_name(&self) -> *const c_char {
        self.name
    }
}

/// The fields of `struct sqlite3` from `nVTrans` to `aVTrans`.
struct VirtualTableState {
    transaction_count: c_int,
    modules: HashTable,
    /// Null while the tables commit or roll back.
    transactions: *mut *mut TransactionEntry,
}

impl VirtualTableState {
    /// One more pointer follows `modules`.
    const MAX_BYTES: usize = size_of::<HashTable>() + 3 * size_of::<usize>();

    fn get_modules_offset(offset: usize) -> usize {
        (offset + size_of::<c_int>()).next_multiple_of(align_of::<HashTable>())
    }

    fn get_transactions_offset(offset: usize) -> usize {
        Self::get_modules_offset(offset) + size_of::<HashTable>() + size_of::<usize>()
    }

    /// # Safety
    ///
    /// `offset` is aligned for an integer, and the connection's structure has `MAX_BYTES` from there.
    unsafe fn read_fields(connection: RawConnection, offset: usize) -> Self {
        let modules = Self::get_modules_offset(offset);
        let transactions = Self::get_transactions_offset(offset);
        // SAFETY: guaranteed by the caller.
        unsafe {
            Self {
                transaction_count: connection.read_field(offset),
                modules: connection.read_field(modules),
                transactions: connection.read_field(transactions),
            }
        }
    }
}

/// The start of SQLite's `Parse`.
#[repr(C)]
struct Parser {
    connection: *mut sqlite3,
    message: *mut c_char,
    statement: *mut sqlite3_stmt,
    code: c_int,
}

/// SQLite's `BusyHandler`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct BusyHandler {
    pub callback: Option<unsafe extern "C" fn(*mut c_void, c_int) -> c_int>,
    pub argument: *mut c_void,
    /// Negative once the callback has returned 0 for the running statement.
    pub call_count: c_int,
}

/// The arguments of `sqlite3_trace_v2`.
#[derive(Clone, Copy)]
pub(super) struct Trace {
    pub mask: c_uint,
    pub callback: *const c_void,
    pub argument: *mut c_void,
}

/// The byte offsets of fields in `struct sqlite3`.
pub(super) struct TraceLayout {
    setter: TraceSetter,
    mask: usize,
    callback: usize,
    argument: usize,
    running_count: usize,
    /// The number of running statements, and of blobs, that use a database or end a transaction.
    reader_count: usize,
    /// The number of statements that are inside `sqlite3_step`.
    executing_count: usize,
    /// The authorizer's callback, unless SQLite has none.
    authorizer: Option<usize>,
    /// A pointer that is null unless a statement is being compiled.
    pub parser: usize,
    /// In a prepared statement.
    result_code: usize,
    /// In a prepared statement. Its run has an end event only if this is positive.
    start_time: usize,
    /// A [`VirtualTableState`].
    virtual_tables: usize,
    /// A [`BusyHandler`].
    pub busy_handler: usize,
    /// An integer of milliseconds, which is 0 unless the busy handler is SQLite's own.
    busy_timeout: usize,
    /// Set by `sqlite3_interrupt`. SQLite clears it only when no statement is running.
    pub interrupt: Option<Flag>,
    /// The result of `sqlite3_get_autocommit`.
    pub autocommit: Flag,
    /// Set by `PRAGMA writable_schema`, beside the flag that allows writes.
    pub ignores_schema_errors: Flag,
}

/// One bit of a word in `struct sqlite3`.
#[derive(Clone, Copy)]
pub(super) struct Flag {
    offset: usize,
    mask: u32,
}

impl Flag {
    fn get_word(self, connection: &RawConnection) -> &AtomicU32 {
        // SAFETY: the word is aligned and within the structure. Only `sqlite3_interrupt` accesses it
        // from another thread, with an atomic store.
        unsafe { AtomicU32::from_ptr(connection.as_ptr().byte_add(self.offset).cast()) }
    }

    pub fn is_set(self, connection: RawConnection) -> bool {
        self.get_word(&connection).load(Ordering::Relaxed) & self.mask != 0
    }

    pub fn set_bit(self, connection: RawConnection) {
        self.get_word(&connection).fetch_or(self.mask, Ordering::Relaxed);
    }

    pub fn clear_bit(self, connection: RawConnection) {
        self.get_word(&connection).fetch_and(!self.mask, Ordering::Relaxed);
    }
}

/// Only its address is used, and no connection calls it.
pub(super) extern "C" fn mark_field() {}

impl TraceLayout {
    /// Returns `None` if a field was not found. Fails only if the scratch connection does, as it can
    /// for lack of memory.
    pub fn get() -> rusqlite::Result<Option<&'static Self>> {
        if let Some(layout) = LAYOUT.get() {
            return Ok(layout.as_ref());
        }
        let layout = Self::locate_fields(&OwnedConnection::open_scratch()?)?;
        Ok(LAYOUT.get_or_init(|| layout).as_ref())
    }

    /// Returns the layout if an earlier [`Self::get`] has located it.
    pub fn find() -> Option<&'static Self> {
        LAYOUT.get()?.as_ref()
    }

    fn get_virtual_table_state(&self, connection: RawConnection) -> VirtualTableState {
        // SAFETY: the offset is that of these fields.
        unsafe { VirtualTableState::read_fields(connection, self.virtual_tables) }
    }

    /// Returns whether virtual tables are committing or rolling back, as `sqlite3VtabInSync` does.
    pub fn is_ending_transaction(&self, connection: RawConnection) -> bool {
        let state = self.get_virtual_table_state(connection);
        state.transaction_count > 0 && state.transactions.is_null()
    }

    /// Returns how many virtual tables the transaction has written, with the savepoint observer.
    pub fn count_transaction_tables(&self, connection: RawConnection) -> usize {
        self.get_virtual_table_state(connection).transaction_count as usize
    }

    /// Returns the fields that hold the number and the array of the transaction's virtual tables.
    pub fn get_transaction_fields(
        &self,
        connection: RawConnection,
    ) -> (*mut c_int, *mut *mut *mut TransactionEntry) {
        let offset = self.virtual_tables;
        let get_field = |offset| connection.as_ptr().wrapping_byte_add(offset);
        let array_offset = VirtualTableState::get_transactions_offset(offset);
        (get_field(offset).cast(), get_field(array_offset).cast())
    }

    /// Returns the field that points to the methods of the module `name`, if there is one.
    pub fn find_module_methods(
        &self,
        connection: RawConnection,
        name: &CStr,
    ) -> Option<*mut *const sqlite3_module> {
        let modules = self.get_virtual_table_state(connection).modules;
        // SAFETY: the table's structure was checked, and this thread has the connection.
        unsafe { Some(&raw mut (*modules.find_value::<Module>(name.to_bytes())?).methods) }
    }

    pub fn get_busy_timeout(&self, connection: RawConnection) -> Duration {
        // SAFETY: the offset is that of an integer.
        let timeout_ms = unsafe { connection.read_field::<c_int>(self.busy_timeout) };
        Duration::from_millis(timeout_ms.try_into().unwrap_or(0))
    }

    pub fn get_busy_handler(&self, connection: RawConnection) -> BusyHandler {
        // SAFETY: the offset is that of these fields.
        unsafe { connection.read_field(self.busy_handler) }
    }

    /// Unlike `sqlite3_busy_handler`, it keeps the busy timeout.
    ///
    /// # Safety
    ///
    /// The callback accepts the argument, for as long as it is set.
    pub unsafe fn set_busy_handler(&self, connection: RawConnection, handler: BusyHandler) {
        // SAFETY: the offset is that of these fields, and this thread has the connection.
        unsafe {
            connection.as_ptr().byte_add(self.busy_handler).cast::<BusyHandler>().write(handler)
        };
    }

    pub fn is_compiling(&self, connection: RawConnection) -> bool {
        // SAFETY: the offset is that of a pointer.
        unsafe { connection.read_field::<usize>(self.parser) != 0 }
    }

    /// Replaces the error of a compilation that has already failed, such as `no such table`. SQLite then
    /// locks the file to check that its schema is current, and ignores a failure.
    pub fn replace_parser_error(&self, connection: RawConnection, code: c_int) {
        // SAFETY: the offset is that of a pointer to a larger structure, which is written only if its
        // fields have the expected values. SQLite returns a static C string for every code.
        unsafe {
            let parser = connection.read_field::<*mut Parser>(self.parser);
            if parser.is_null()
                || (*parser).connection != connection.as_ptr()
                || (*parser).code != SQLITE_ERROR
                || (*parser).message.is_null()
            {
                return;
            }
            // No public function frees the message, so it is overwritten.
            let (message, text) = ((*parser).message, CStr::from_ptr((get_api().errstr)(code)));
            let length = CStr::from_ptr(message).count_bytes().min(text.count_bytes());
            message.copy_from_nonoverlapping(text.as_ptr(), length);
            message.add(length).write(0);
            (*parser).code = code;
        }
    }

    /// `run` must not set an authorizer.
    pub fn run_without_authorizer<T>(
        &self,
        connection: RawConnection,
        run: impl FnOnce() -> T,
    ) -> T {
        let Some(offset) = self.authorizer else { return run() };
        // SAFETY: the offset is that of a nullable pointer, and this thread has the connection.
        unsafe {
            let field = connection.as_ptr().byte_add(offset).cast::<*const c_void>();
            let callback = field.replace(std::ptr::null());
            let result = run();
            field.write(callback);
            result
        }
    }

    #[inline]
    pub fn count_executing_statements(&self, connection: RawConnection) -> usize {
        // SAFETY: the offset is that of an integer.
        unsafe { connection.read_field::<c_int>(self.executing_count) as usize }
    }

    #[inline]
    pub fn get_trace(&self, connection: RawConnection) -> Trace {
        // SAFETY: each offset is that of a field of this type.
        unsafe {
            Trace {
                mask: connection.read_field::<u8>(self.mask).into(),
                callback: connection.read_field(self.callback),
                argument: connection.read_field(self.argument),
            }
        }
    }

    /// # Safety
    ///
    /// The callback accepts the argument and the events of the mask, for as long as it is set.
    pub unsafe fn set_trace(&self, connection: RawConnection, trace: Trace) {
        // With a null callback SQLite would clear the mask, and so the bit of `sqlite3_profile`.
        let callback =
            if trace.callback.is_null() { mark_field as *const c_void } else { trace.callback };
        // SAFETY: guaranteed by the caller.
        unsafe { (self.setter)(connection.as_ptr(), trace.mask, callback, trace.argument) };
    }

    #[inline]
    pub fn count_running_statements(&self, connection: RawConnection) -> usize {
        // SAFETY: the offset is that of an integer.
        unsafe { connection.read_field::<c_int>(self.running_count) as usize }
    }

    #[inline]
    pub fn has_running_reader(&self, connection: RawConnection) -> bool {
        // SAFETY: the offset is that of an integer.
        unsafe { connection.read_field::<c_int>(self.reader_count) != 0 }
    }

    /// # Safety
    ///
    /// As for [`Self::replace_result_code`].
    pub unsafe fn get_result_code(&self, statement: *mut sqlite3_stmt) -> c_int {
        // SAFETY: the offset is that of an integer.
        unsafe { statement.byte_add(self.result_code).cast::<c_int>().read() }
    }

    /// Does nothing if the timer of this run has started.
    ///
    /// # Safety
    ///
    /// `statement` is running, and this thread has its connection.
    pub unsafe fn start_profile_timer(&self, statement: *mut sqlite3_stmt) {
        // SAFETY: the offset is that of a 64-bit integer.
        let start_time_ms = unsafe { &mut *statement.byte_add(self.start_time).cast::<i64>() };
        if *start_time_ms == 0 {
            let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
            *start_time_ms = UNIX_EPOCH_JULIAN_MS + unix_ms;
        }
    }

    /// Returns whether `statement` has failed with `old_code`, and makes it return `new_code` if so.
    ///
    /// # Safety
    ///
    /// `statement` is prepared, and this thread has its connection.
    pub unsafe fn replace_result_code(
        &self,
        statement: *mut sqlite3_stmt,
        old_code: c_int,
        new_code: c_int,
    ) -> bool {
        // SAFETY: the offset is that of an integer.
        let code = unsafe { &mut *statement.byte_add(self.result_code).cast::<c_int>() };
        let is_match = *code == old_code;
        if is_match {
            *code = new_code;
        }
        is_match
    }
}

impl RawConnection {
    /// # Safety
    ///
    /// The connection's structure has an aligned `T` at `offset`.
    pub unsafe fn read_field<T>(self, offset: usize) -> T {
        // SAFETY: guaranteed by the caller.
        unsafe { self.as_ptr().byte_add(offset).cast::<T>().read_volatile() }
    }
}
