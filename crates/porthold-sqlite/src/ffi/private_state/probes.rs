//! Locates each field of a [`TraceLayout`], by setting it on a scratch connection and finding the change.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::ptr::{null, null_mut};

use rusqlite::ffi::{
    SQLITE_CONSTRAINT, SQLITE_CONSTRAINT_COMMITHOOK, SQLITE_DONE, SQLITE_OK, SQLITE_ROW,
    SQLITE_TRACE_PROFILE, SQLITE_TRACE_STMT, SQLITE_UTF8, sqlite3, sqlite3_module, sqlite3_value,
    sqlite3_vtab,
};

use super::{
    BusyHandler, Flag, Module, TraceLayout, UNIX_EPOCH_JULIAN_MS, VirtualTableState, mark_field,
};
use crate::ffi::api::{
    TableDeclarer, TraceSetter, get_api, get_authorizer_setter, get_module_functions,
    get_trace_setter,
};
use crate::ffi::connection::{OwnedConnection, RawConnection};
use crate::ffi::statement::Statement;

/// A prepared statement's structure is larger than this, and has its result code within it.
const STATEMENT_PREFIX_BYTES: usize = 96;
/// Its pointer to its text follows its start time, at a smaller offset than this.
const MAX_TEXT_OFFSET: usize = 512;

type HookSetter = unsafe extern "C" fn(*mut sqlite3, *const c_void, *mut c_void) -> *mut c_void;

fn get_only_offset<T: Copy>(candidates: &[T]) -> Option<T> {
    <[_; 1]>::try_from(candidates).ok().map(|[offset]| offset)
}

impl Flag {
    /// Returns the only bit that follows `set_flag`, and leaves it clear.
    fn locate_bit(
        scratch: RawConnection,
        set_flag: impl Fn(bool) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<Option<Self>> {
        // SAFETY: SQLite allocates a connection with its own allocator.
        let length = unsafe { (get_api().msize)(scratch.as_ptr().cast()) } as usize;
        Ok(get_only_offset(&Self::list_bits(scratch, length, set_flag)?))
    }

    /// Returns the bits in the first `length` bytes that follow `set_flag`, in order.
    fn list_bits(
        scratch: RawConnection,
        length: usize,
        set_flag: impl Fn(bool) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<Vec<Self>> {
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
        Ok(candidates)
    }
}

impl TraceLayout {
    pub(super) fn locate_fields(
        &OwnedConnection(scratch): &OwnedConnection,
    ) -> rusqlite::Result<Option<Self>> {
        let Some(setter) = get_trace_setter() else { return Ok(None) };
        // The parser's field follows the commit hook's, and those of the trace precede it.
        let length = scratch.locate_hook(get_api().commit_hook).unwrap_or(0);
        let list_offsets = |length, size| (0..length).step_by(size).collect::<Vec<usize>>();
        let [mut mask, mut callback, mut argument, mut running_count, mut reader_count] =
            [1, size_of::<usize>(), size_of::<usize>(), size_of::<c_int>(), size_of::<c_int>()]
                .map(|size| list_offsets(length, size));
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
        }
        let result_code = Self::locate_result_code(scratch)?;
        let parser = Self::locate_parser(scratch, length)?;
        let interrupt = Flag::locate_bit(scratch, |is_set| {
            scratch.query_rows(c"SELECT 1", |_| {})?;
            if is_set {
                scratch.interrupt_statements();
            }
            Ok(())
        })?;
        // The counters of the lookaside, which follow the hooks, change with each of these statements.
        let autocommit =
            Flag::list_bits(scratch, length, |is_set| match (is_set, scratch.is_autocommit()) {
                (true, false) => scratch.query_rows(c"ROLLBACK", |_| {}),
                (false, true) => scratch.query_rows(c"BEGIN", |_| {}),
                _ => Ok(()),
            })?;
        scratch.query_rows(c"ROLLBACK", |_| {})?;
        // The lower of these two bits allows writes.
        let schema_flags = Flag::list_bits(scratch, length, |is_set| {
            scratch.configure_writable_schema(Some(is_set));
            Ok(())
        })?;
        let executing_count = Self::locate_executing_count(scratch, setter, length)?;
        let authorizer = Self::locate_authorizer(scratch);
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
                executing_count: executing_count?,
                authorizer,
                autocommit: get_only_offset(&autocommit)?,
                ignores_schema_errors: <[_; 2]>::try_from(schema_flags)
                    .ok()?
                    .into_iter()
                    .max_by_key(|flag| flag.mask)?,
                parser: parser?,
                result_code: result_code?,
                virtual_tables: get_only_offset(&virtual_tables)?,
                busy_handler,
                busy_timeout,
                interrupt,
                start_time: start_time?,
            })
        };
        Ok(create_layout())
    }

    /// Compares the first `length` bytes of the connection at a statement's start and at its first row.
    fn locate_executing_count(
        scratch: RawConnection,
        setter: TraceSetter,
        length: usize,
    ) -> rusqlite::Result<Option<usize>> {
        type Probe = (RawConnection, Vec<usize>);
        /// # Safety
        ///
        /// `probe` is not borrowed, and each of its offsets is aligned and within the connection.
        unsafe fn match_count(probe: *mut Probe, count: c_int) {
            // SAFETY: guaranteed by the caller.
            unsafe {
                let (scratch, candidates) = &mut *probe;
                candidates.retain(|&offset| scratch.read_field::<c_int>(offset) == count);
            }
        }
        unsafe extern "C" fn handle_start(
            _: c_uint,
            probe: *mut Probe,
            _: usize,
            _: usize,
        ) -> c_int {
            // SAFETY: SQLite passes the callback's argument.
            unsafe { match_count(probe, 1) };
            0
        }
        let mut probe: Probe = (scratch, (0..length).step_by(size_of::<c_int>()).collect());
        let (pointer, callback) = (&raw mut probe, handle_start as *const c_void);
        // SAFETY: the callback is removed while its argument is alive.
        unsafe {
            setter(scratch.as_ptr(), SQLITE_TRACE_STMT, callback, pointer.cast());
            let result = scratch.query_rows(c"SELECT 1", |_| match_count(pointer, 0));
            setter(scratch.as_ptr(), 0, null(), null_mut());
            result?;
        }
        Ok(get_only_offset(&probe.1))
    }

    fn locate_authorizer(scratch: RawConnection) -> Option<usize> {
        let (set_authorizer, marker) = (get_authorizer_setter()?, mark_field as *const c_void);
        // SAFETY: no statement is compiled while the marker is set, and the offset is that of a pointer.
        unsafe {
            set_authorizer(scratch.as_ptr(), marker, null_mut());
            let offset = scratch.locate_value(marker.addr());
            set_authorizer(scratch.as_ptr(), null(), null_mut());
            offset.filter(|&offset| scratch.read_field::<usize>(offset) == 0)
        }
    }

    /// Compares a statement whose commit a hook refuses with one that commits. SQLite writes most
    /// other failures to the application's error log.
    fn locate_result_code(scratch: RawConnection) -> rusqlite::Result<Option<usize>> {
        extern "C" fn refuse_commit(_: *mut c_void) -> c_int {
            1
        }
        let api = get_api();
        let mut candidates: Vec<_> =
            (0..STATEMENT_PREFIX_BYTES).step_by(size_of::<c_int>()).collect();
        for (hook, step_code, stored_code) in [
            (refuse_commit as *const c_void, SQLITE_CONSTRAINT, SQLITE_CONSTRAINT_COMMITHOOK),
            (null(), SQLITE_DONE, SQLITE_OK),
        ] {
            // SAFETY: the hook has the type that SQLite calls. Each read is aligned and within the statement.
            unsafe {
                (api.commit_hook)(scratch.as_ptr(), hook, null_mut());
                let statement = Statement::prepare(scratch, c"PRAGMA user_version=1")?;
                if (api.step)(statement.as_ptr()) & 0xff != step_code {
                    return Err(scratch.get_error());
                }
                let fields = statement.as_ptr().cast::<c_int>();
                candidates.retain(|&offset| fields.byte_add(offset).read_volatile() == stored_code);
            }
        }
        Ok(get_only_offset(&candidates))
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
        /// It defines the collation, since SQLite writes a failed compilation to its error log.
        unsafe extern "C" fn handle_missing_collation(
            words: *mut Vec<usize>,
            handle: *mut sqlite3,
            _: c_int,
            name: *const c_char,
        ) {
            let compare = mark_field as *const c_void;
            // SAFETY: the arguments are a vector, an open connection and a C string. No statement
            // that uses the collation runs.
            unsafe {
                *words = RawConnection::new(handle).copy_words();
                (get_api().create_collation_v2)(
                    handle,
                    name,
                    SQLITE_UTF8,
                    null_mut(),
                    compare,
                    null(),
                );
            }
        }
        let mut inside = Vec::new();
        let (api, handle) = (get_api(), scratch.as_ptr());
        let callback = handle_missing_collation as *const c_void;
        // SAFETY: the callback is removed while its vector is alive.
        unsafe {
            (api.collation_needed)(handle, (&raw mut inside).cast(), callback);
            let result = Statement::prepare(scratch, c"SELECT 'a' < 'b' COLLATE porthold_missing");
            (api.collation_needed)(handle, null_mut(), null());
            result?;
        }
        let outside = scratch.copy_words();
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

    /// Copies the connection's structure.
    fn copy_words(self) -> Vec<usize> {
        // SAFETY: SQLite allocates a connection with its own allocator. Each read is within that allocation.
        unsafe {
            let count = (get_api().msize)(self.as_ptr().cast()) as usize / size_of::<usize>();
            (0..count).map(|index| self.read_field(index * size_of::<usize>())).collect()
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
}

#[test]
fn locates_every_field_in_the_linked_sqlite() {
    crate::ffi::register_vfs().unwrap();
    let layout = TraceLayout::get().unwrap().unwrap();
    assert!(layout.interrupt.is_some() && layout.authorizer.is_some());
}

#[test]
fn tells_a_flag_from_the_bits_of_a_counter() {
    crate::ffi::register_vfs().unwrap();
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
    crate::ffi::register_vfs().unwrap();
    let connection = OwnedConnection::open_scratch().unwrap();
    connection.0.query_rows(c"BEGIN", |_| {}).unwrap();
    let connection = connection.clear_host_state().unwrap();
    assert!(TraceLayout::locate_fields(&connection).unwrap().is_some());
}
