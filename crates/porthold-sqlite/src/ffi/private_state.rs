//! Reads the settings of a connection that SQLite's interface can replace but not return.
//!
//! Every connection of one library has the same layout. Each field is located by setting it on a
//! scratch connection and finding the change, whatever SQLite's version is. Only a statement's result
//! code and start time, the interrupt [`Flag`], the busy handler, the methods of some virtual table
//! modules and the list of a transaction's virtual tables are ever written.
//! See journal/design/sqlite-statement-trace.md.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use rusqlite::ffi::{
    SQLITE_MISMATCH, SQLITE_OK, SQLITE_ROW, SQLITE_TOOBIG, SQLITE_TRACE_PROFILE, sqlite3,
    sqlite3_module, sqlite3_stmt, sqlite3_value, sqlite3_vtab,
};

use super::api::{TableDeclarer, TraceSetter, get_api, get_module_functions, get_trace_setter};
use super::connection::{OwnedConnection, RawConnection};
use super::hash_table::{HashTable, NamedValue};
use super::savepoint_observer::TransactionEntry;
use super::statement::Statement;

/// A prepared statement's structure is larger than this, and has its result code within it.
const STATEMENT_PREFIX_BYTES: usize = 96;
/// Its pointer to its text follows its start time, at a smaller offset than this.
const MAX_TEXT_OFFSET: usize = 512;
/// SQLite counts time from the start of the Julian period.
const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;

static LAYOUT: OnceLock<Option<TraceLayout>> = OnceLock::new();

type HookSetter = unsafe extern "C" fn(*mut sqlite3, *const c_void, *mut c_void) -> *mut c_void;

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
}

/// One bit of a word in `struct sqlite3`.
#[derive(Clone, Copy)]
pub(super) struct Flag {
    offset: usize,
    mask: u32,
}

impl Flag {
    /// Returns the only bit that follows `set_flag`, and leaves it clear.
    fn locate_bit(
        scratch: RawConnection,
        set_flag: impl Fn(bool) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<Option<Self>> {
        // SAFETY: SQLite allocates a connection with its own allocator.
        let length = unsafe { (get_api().msize)(scratch.as_ptr().cast()) } as usize;
        let mut candidates: Vec<_> = (0..length - length % size_of::<u32>())
            .step_by(size_of::<u32>())
            .flat_map(|offset| (0..u32::BITS).map(move |bit| Self { offset, mask: 1 << bit }))
            .collect();
        // Each call also advances counters, such as the lookaside's. The runs of a counter's bit differ
        // in length by at most one, so none follows this sequence.
        for (value, run_length) in (1..=4).flat_map(|length| [(true, length), (false, length)]) {
            for _ in 0..run_length {
                set_flag(value)?;
                candidates.retain(|flag| flag.is_set(scratch) == value);
            }
        }
        Ok(get_only_offset(&candidates))
    }

    fn get_word(self, connection: &RawConnection) -> &AtomicU32 {
        // SAFETY: the word is aligned and within the structure. Only `sqlite3_interrupt` accesses it
        // from another thread, with an atomic store.
        unsafe { AtomicU32::from_ptr(connection.as_ptr().byte_add(self.offset).cast()) }
    }

    pub fn is_set(self, connection: RawConnection) -> bool {
        self.get_word(&connection).load(Ordering::Relaxed) & self.mask != 0
    }

    pub fn clear_bit(self, connection: RawConnection) {
        self.get_word(&connection).fetch_and(!self.mask, Ordering::Relaxed);
    }
}

/// Only its address is used, and no connection calls it.
pub(super) extern "C" fn mark_field() {}

fn get_only_offset<T: Copy>(candidates: &[T]) -> Option<T> {
    <[_; 1]>::try_from(candidates).ok().map(|[offset]| offset)
}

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

    fn locate_fields(
        &OwnedConnection(scratch): &OwnedConnection,
    ) -> rusqlite::Result<Option<Self>> {
        let Some(setter) = get_trace_setter() else { return Ok(None) };
        // The parser's field follows the commit hook's, and those of the trace precede it.
        let length = scratch.locate_hook(get_api().commit_hook).unwrap_or(0);
        let list_offsets = |length, size| (0..length).step_by(size).collect::<Vec<usize>>();
        let [mut mask, mut callback, mut argument, mut running_count, mut reader_count] =
            [1, size_of::<usize>(), size_of::<usize>(), size_of::<c_int>(), size_of::<c_int>()]
                .map(|size| list_offsets(length, size));
        let mut result_code = list_offsets(STATEMENT_PREFIX_BYTES, size_of::<c_int>());
        let (api, marker) = (get_api(), mark_field as *const c_void);
        // SAFETY: each read is aligned and within its structure. No statement runs while the callback is set.
        unsafe {
            for value in [5_u8, 10] {
                let pointer = std::ptr::without_provenance_mut(usize::from(!value));
                setter(scratch.as_ptr(), value.into(), marker, pointer);
                mask.retain(|&offset| scratch.read_field::<u8>(offset) == value);
                callback.retain(|&offset| scratch.read_field::<usize>(offset) == marker.addr());
                argument.retain(|&offset| scratch.read_field::<usize>(offset) == pointer.addr());
            }
            setter(scratch.as_ptr(), 0, null(), null_mut());

            let mut match_counts = |running: c_int, readers: c_int| {
                running_count.retain(|&offset| scratch.read_field::<c_int>(offset) == running);
                reader_count.retain(|&offset| scratch.read_field::<c_int>(offset) == readers);
            };
            let mut statements = Vec::new();
            for (sql, running, readers) in [
                (c"SELECT 1", 1, 0),
                (c"PRAGMA user_version", 2, 1),
                (c"PRAGMA user_version", 3, 2),
            ] {
                let statement = Statement::prepare(scratch, sql)?;
                if (api.step)(statement.as_ptr()) != SQLITE_ROW {
                    return Err(scratch.get_error());
                }
                match_counts(running, readers);
                statements.push(statement);
            }
            drop(statements);
            match_counts(0, 0);

            for (sql, code) in [
                (c"SELECT 1 LIMIT 'a'", SQLITE_MISMATCH),
                (c"SELECT zeroblob(1 << 40)", SQLITE_TOOBIG),
            ] {
                let statement = Statement::prepare(scratch, sql)?;
                if (api.step)(statement.as_ptr()) != code {
                    return Err(scratch.get_error());
                }
                let fields = statement.as_ptr().cast::<c_int>();
                result_code.retain(|&offset| fields.byte_add(offset).read_volatile() == code);
            }
        }
        let parser = Self::locate_parser(scratch, length)?;
        let interrupt = Flag::locate_bit(scratch, |is_set| {
            scratch.query_rows(c"SELECT 1", |_| {})?;
            if is_set {
                scratch.interrupt_statements();
            }
            Ok(())
        })?;
        let start_time = Self::locate_start_time(scratch, setter)?;
        let virtual_tables = Self::locate_virtual_tables(scratch)?;
        let busy_fields = Self::locate_busy_fields(scratch);
        let create_layout = || {
            let (busy_handler, busy_timeout) = busy_fields?;
            Some(Self {
                setter,
                mask: get_only_offset(&mask)?,
                callback: get_only_offset(&callback)?,
                argument: get_only_offset(&argument)?,
                running_count: get_only_offset(&running_count)?,
                reader_count: get_only_offset(&reader_count)?,
                parser: parser?,
                result_code: get_only_offset(&result_code)?,
                virtual_tables: get_only_offset(&virtual_tables)?,
                busy_handler,
                busy_timeout,
                interrupt,
                start_time: start_time?,
            })
        };
        Ok(create_layout())
    }

    /// Returns the offsets of the busy handler and of the busy timeout.
    fn locate_busy_fields(scratch: RawConnection) -> Option<(usize, usize)> {
        const TIMEOUT_MARKER: c_int = 0x1234_5678;
        let (api, handle, marker) = (get_api(), scratch.as_ptr(), mark_field as *const c_void);
        // SAFETY: no statement runs while either is set. The handler's fields precede the timeout.
        unsafe {
            (api.busy_timeout)(handle, TIMEOUT_MARKER);
            let timeout = scratch.locate_value(TIMEOUT_MARKER);
            (api.busy_handler)(handle, marker, handle.cast());
            let offsets = scratch.locate_value(marker.addr()).zip(timeout);
            let offsets = offsets.filter(|&(handler, timeout)| {
                handler + size_of::<BusyHandler>() <= timeout
                    && scratch.read_field::<BusyHandler>(handler).argument == handle.cast()
                    && scratch.read_field::<c_int>(timeout) == 0
            });
            (api.busy_timeout)(handle, 0);
            offsets
        }
    }

    /// Compares a statement at its first row, with and without profile events.
    fn locate_start_time(
        scratch: RawConnection,
        setter: TraceSetter,
    ) -> rusqlite::Result<Option<usize>> {
        extern "C" fn ignore_event(_: c_uint, _: usize, _: usize, _: usize) -> c_int {
            0
        }
        let api = get_api();
        // SAFETY: each read is aligned, and precedes the statement's pointer to its text.
        unsafe {
            let statement = Statement::prepare(scratch, c"SELECT 1")?;
            let handle = statement.as_ptr();
            let is_text = |offset| {
                handle.byte_add(offset).cast::<*const c_char>().read_volatile() == (api.sql)(handle)
            };
            let mut candidates: Vec<_> = (0..MAX_TEXT_OFFSET)
                .step_by(align_of::<i64>())
                .take_while(|&offset| !is_text(offset))
                .collect();
            for mask in [SQLITE_TRACE_PROFILE, 0] {
                setter(scratch.as_ptr(), mask, ignore_event as *const c_void, null_mut());
                if (api.step)(handle) != SQLITE_ROW {
                    return Err(scratch.get_error());
                }
                candidates.retain(|&offset| {
                    let time_ms = handle.byte_add(offset).cast::<i64>().read_volatile();
                    if mask == 0 { time_ms == 0 } else { time_ms >= UNIX_EPOCH_JULIAN_MS }
                });
                (api.reset)(handle);
            }
            Ok(get_only_offset(&candidates))
        }
    }

    /// Compares the words from `start` on, inside and outside a callback of the parser.
    fn locate_parser(scratch: RawConnection, start: usize) -> rusqlite::Result<Option<usize>> {
        unsafe extern "C" fn copy_words(
            words: *mut Vec<usize>,
            handle: *mut sqlite3,
            _: c_int,
            _: *const c_char,
        ) {
            // SAFETY: the arguments are a vector and an open connection, which is read within its allocation.
            unsafe {
                let count = (get_api().msize)(handle.cast()) as usize / size_of::<usize>();
                let read_word =
                    |index| RawConnection::new(handle).read_field(index * size_of::<usize>());
                *words = (0..count).map(read_word).collect();
            }
        }
        let (mut inside, mut outside) = (Vec::new(), Vec::new());
        let (api, handle, callback) = (get_api(), scratch.as_ptr(), copy_words as *const c_void);
        // SAFETY: the callback is removed while its vector is alive.
        let result = unsafe {
            (api.collation_needed)(handle, (&raw mut inside).cast(), callback);
            let result = scratch.query_rows(c"SELECT 'a' < 'b' COLLATE porthold_missing", |_| {});
            (api.collation_needed)(handle, null_mut(), null());
            copy_words(&raw mut outside, handle, 0, null());
            result
        };
        if inside.is_empty() {
            result?;
        }
        // The field precedes that of the callback.
        let words =
            inside.into_iter().take_while(|&word: &usize| word != callback.addr()).zip(outside);
        let candidates: Vec<_> = (0..)
            .step_by(size_of::<usize>())
            .zip(words)
            .filter(|&(offset, (inside, outside))| offset >= start && inside != 0 && outside == 0)
            .map(|(offset, _)| offset)
            .collect();
        Ok(get_only_offset(&candidates))
    }

    /// Returns the offsets at which a [`VirtualTableState`] follows a write to a virtual table and
    /// lists its module. There is none if SQLite has no virtual tables.
    fn locate_virtual_tables(scratch: RawConnection) -> rusqlite::Result<Vec<usize>> {
        let Some((create_module, declare_table)) = get_module_functions() else {
            return Ok(Vec::new());
        };
        // SAFETY: SQLite allocates a connection with its own allocator. The table is never freed, and
        // zero is valid for the fields of its base.
        unsafe {
            let length = (get_api().msize)(scratch.as_ptr().cast()) as usize;
            let candidates = (0..length.saturating_sub(VirtualTableState::MAX_BYTES))
                .step_by(size_of::<c_int>())
                .collect();
            let table = ProbeTable { base: std::mem::zeroed(), scratch, declare_table, candidates };
            let (table, name) = (Box::into_raw(Box::new(table)), c"porthold_probe".as_ptr());
            if create_module(scratch.as_ptr(), name, &PROBE_MODULE, table.cast()) != SQLITE_OK {
                return Err(scratch.get_error());
            }
            scratch.query_rows(c"INSERT INTO porthold_probe VALUES (1)", |_| {})?;
            ProbeTable::match_state(table.cast(), 0, false);
            scratch.query_rows(c"BEGIN", |_| {})?;
            scratch.query_rows(c"INSERT INTO porthold_probe VALUES (1)", |_| {})?;
            let mut offsets = Vec::new();
            for offset in std::mem::take(&mut (*table).candidates) {
                let VirtualTableState { modules, transactions, .. } =
                    VirtualTableState::read_fields(scratch, offset);
                if modules.has_structure::<Module>()?
                    && let Some(module) = modules.find_value::<Module>(b"porthold_probe")
                    && std::ptr::eq((*module).methods, &PROBE_MODULE)
                    && (**transactions).matches_table(scratch, table.cast())
                {
                    offsets.push(offset);
                }
            }
            scratch.query_rows(c"ROLLBACK", |_| {})?;
            Ok(offsets)
        }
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
    /// `statement` is running and has text, and this thread has its connection.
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

/// A virtual table that compares its connection with a [`VirtualTableState`] at each step of a write.
#[repr(C)]
struct ProbeTable {
    base: sqlite3_vtab,
    scratch: RawConnection,
    declare_table: TableDeclarer,
    /// The offsets that have matched so far.
    candidates: Vec<usize>,
}

static PROBE_MODULE: sqlite3_module = sqlite3_module {
    iVersion: 1,
    xConnect: Some(ProbeTable::connect_table),
    xDisconnect: Some(ProbeTable::ignore_request),
    xBegin: Some(ProbeTable::ignore_request),
    xUpdate: Some(ProbeTable::update_row),
    xSync: Some(ProbeTable::sync_table),
    // SAFETY: each method may be null, and an `INSERT` calls no other.
    ..unsafe { std::mem::zeroed() }
};

impl ProbeTable {
    /// # Safety
    ///
    /// `table` is a `ProbeTable` that is not borrowed.
    unsafe fn match_state(table: *mut sqlite3_vtab, count: c_int, has_array: bool) -> c_int {
        // SAFETY: guaranteed by the caller. Each candidate is aligned and within the connection.
        unsafe {
            let Self { scratch, candidates, .. } = &mut *table.cast();
            candidates.retain(|&offset| {
                let state = VirtualTableState::read_fields(*scratch, offset);
                (state.transaction_count, !state.transactions.is_null()) == (count, has_array)
                    && state.modules.element_count > 0
            });
        }
        SQLITE_OK
    }

    unsafe extern "C" fn connect_table(
        handle: *mut sqlite3,
        table: *mut c_void,
        _: c_int,
        _: *const *const c_char,
        output: *mut *mut sqlite3_vtab,
        _: *mut *mut c_char,
    ) -> c_int {
        // SAFETY: SQLite passes an open connection, the module's argument and a writable result.
        unsafe {
            *output = table.cast();
            ((*table.cast::<Self>()).declare_table)(handle, c"CREATE TABLE probe (value)".as_ptr())
        }
    }

    extern "C" fn ignore_request(_: *mut sqlite3_vtab) -> c_int {
        SQLITE_OK
    }

    unsafe extern "C" fn update_row(
        table: *mut sqlite3_vtab,
        _: c_int,
        _: *mut *mut sqlite3_value,
        _: *mut i64,
    ) -> c_int {
        // SAFETY: SQLite passes the result of `connect_table`.
        unsafe { Self::match_state(table, 1, true) }
    }

    unsafe extern "C" fn sync_table(table: *mut sqlite3_vtab) -> c_int {
        // SAFETY: SQLite passes the result of `connect_table`.
        unsafe { Self::match_state(table, 1, false) }
    }
}

impl RawConnection {
    /// Returns the offset of the callback that `set_hook` sets, and leaves it unset.
    pub fn locate_hook(self, set_hook: HookSetter) -> Option<usize> {
        let marker = mark_field as *const c_void;
        // SAFETY: no statement runs while the hook is set, and the offset is that of a pointer.
        unsafe {
            set_hook(self.as_ptr(), marker, null_mut());
            let offset = self.locate_value(marker.addr());
            set_hook(self.as_ptr(), null(), null_mut());
            offset.filter(|&offset| self.read_field::<usize>(offset) == 0)
        }
    }

    /// Returns the first aligned offset at which the connection's structure has `value`.
    ///
    /// # Safety
    ///
    /// `T` is an integer.
    unsafe fn locate_value<T: PartialEq>(self, value: T) -> Option<usize> {
        // SAFETY: SQLite allocates a connection with its own allocator. Each read is within that allocation.
        unsafe {
            let count = (get_api().msize)(self.as_ptr().cast()) as usize / size_of::<T>();
            let mut offsets = (0..count).map(|index| index * size_of::<T>());
            offsets.find(|&offset| self.read_field::<T>(offset) == value)
        }
    }

    /// # Safety
    ///
    /// The connection's structure has an aligned `T` at `offset`.
    pub unsafe fn read_field<T>(self, offset: usize) -> T {
        // SAFETY: guaranteed by the caller.
        unsafe { self.as_ptr().byte_add(offset).cast::<T>().read_volatile() }
    }
}

#[test]
fn locates_every_field_in_the_linked_sqlite() {
    super::register_vfs().unwrap();
    assert!(TraceLayout::get().unwrap().unwrap().interrupt.is_some());
}

#[test]
fn tells_a_flag_from_the_bits_of_a_counter() {
    super::register_vfs().unwrap();
    let connection = OwnedConnection::open_scratch().unwrap();
    let run_sql = |sql| connection.0.query_rows(sql, |_| {});
    let add_changes = |count| (0..count).try_for_each(|_| run_sql(c"INSERT INTO ids VALUES (1)"));
    run_sql(c"CREATE TABLE ids (id)").unwrap();
    for stride in 1..=8 {
        for _ in 0..8 {
            add_changes(1).unwrap();
            let flag = Flag::locate_bit(connection.0, |is_set| {
                run_sql(c"PRAGMA query_only=0")?;
                add_changes(stride)?;
                run_sql(if is_set { c"PRAGMA query_only=1" } else { c"PRAGMA query_only=0" })
            });
            assert!(flag.unwrap().is_some(), "stride={stride}");
        }
    }
}

#[test]
fn locates_the_trace_fields_after_an_automatic_extension_began_a_transaction() {
    super::register_vfs().unwrap();
    let connection = OwnedConnection::open_scratch().unwrap();
    connection.0.query_rows(c"BEGIN", |_| {}).unwrap();
    let connection = connection.clear_host_state().unwrap();
    assert!(TraceLayout::locate_fields(&connection).unwrap().is_some());
}
