//! Loads the pages of a write before it takes the write lock, where each fetch would delay every writer.
//!
//! A connection that has recently fetched under the lock first runs its SQL on a private connection,
//! with no lock, and rolls it back. That is only a hint: any failure is ignored. SQLite writes each
//! failure to the application's error log, so a run that is known to fail is skipped.
//! See journal/design/sqlite-group-commit.md.

use std::ffi::{CStr, CString, c_int, c_void};
use std::ptr::{null, null_mut};
use std::time::{Duration, Instant};

use rusqlite::ffi::{
    SQLITE_DETERMINISTIC, SQLITE_OK, SQLITE_OPEN_READWRITE, SQLITE_OPEN_URI, SQLITE_UTF8,
    SQLITE_UTF16BE, SQLITE_UTF16LE, sqlite3_context, sqlite3_file, sqlite3_value,
};

use super::api::{borrow_text, get_api, get_progress_setter};
use super::callbacks::CallbackLayout;
use super::connection::{OwnedConnection, RawConnection};
use super::file::get_state_for_release;
use super::keyword::{is_data_statement, list_called_names, may_name_several_tables};
use super::library::with_file;
use super::private_state::TraceLayout;
use super::script::Script;
use crate::Database;

/// A dry run stops after this long, or after its caller's `timeout_ms` if that is shorter. It also
/// bounds each wait for the cluster.
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the work that the write itself repeats.
const MAX_INSTRUCTION_COUNT: c_int = 1 << 20;
/// A dry run checks its [`Limits`] after this many of SQLite's instructions.
const INSTRUCTIONS_PER_CHECK: c_int = 64;

struct Limits {
    deadline: Instant,
    remaining_instruction_count: c_int,
    /// An interrupt of this connection stops the run too.
    caller: RawConnection,
}

/// A connection that never commits, and calls no function of the application.
pub(super) struct DryRunConnection(OwnedConnection);

impl DryRunConnection {
    fn open(database: &Database, timeout: Duration) -> Option<Self> {
        let uri = format!("{}&timeout_ms={}", database.get_uri(), timeout.as_millis());
        let flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_URI;
        let owner = OwnedConnection::open(&CString::new(uri).ok()?, flags).ok()?;
        let owner = owner.clear_host_state().ok()?;
        with_file(owner.0, |file| file.session.begin_dry_runs()).ok()?;
        disable_added_functions(owner.0).then_some(Self(owner))
    }

    /// Runs the leading data statements of `sql`. Returns `None` if the connection is no longer usable.
    fn run_statements(
        self,
        sql: &CStr,
        arguments: &[*mut sqlite3_value],
        mut limits: Limits,
    ) -> Option<Self> {
        let (connection, set_progress_handler) = (self.0.0, get_progress_setter()?);
        let mut script = Script::new(connection, sql, arguments);
        connection.query_rows(c"BEGIN", |_| {}).ok()?;
        // SAFETY: the connection is open, and the handler is removed while its argument is alive.
        unsafe {
            let (handle, argument) = (connection.as_ptr(), (&raw mut limits).cast());
            set_progress_handler(handle, INSTRUCTIONS_PER_CHECK, Some(must_stop), argument);
            // The read reloads a changed schema, without which a valid statement could fail to compile.
            let _ = (connection.begin_read(c"main"))
                .and_then(|()| script.compile_ahead())
                .and_then(|()| script.execute_compiled());
            set_progress_handler(handle, 0, None, null_mut());
        }
        drop(script);
        if !connection.is_autocommit() {
            // The connection's state tells whether it took effect, and its result does not.
            let _ = connection.query_rows(c"ROLLBACK", |_| {});
        }
        connection.is_autocommit().then_some(self)
    }
}

unsafe extern "C" fn must_stop(limits: *mut c_void) -> c_int {
    // SAFETY: the argument is that of `run_statements`.
    let limits = unsafe { &mut *limits.cast::<Limits>() };
    limits.remaining_instruction_count -= INSTRUCTIONS_PER_CHECK;
    let interrupt = TraceLayout::find().and_then(|layout| layout.interrupt);
    let is_interrupted = interrupt.is_some_and(|flag| flag.is_set(limits.caller));
    let is_expired = Instant::now() >= limits.deadline;
    (limits.remaining_instruction_count < 0 || is_interrupted || is_expired).into()
}

/// Returns whether `sql` names a function that a private connection lacks or has disabled.
fn calls_added_function(caller: RawConnection, sql: &CStr) -> bool {
    CallbackLayout::get().is_ok_and(|layout| {
        list_called_names(sql.to_bytes())
            .any(|name| layout.has_added_function(caller, name.as_bytes()))
    })
}

/// Returns whether `caller` has a temporary or an attached database, which a private connection lacks.
fn has_other_database(caller: RawConnection) -> bool {
    !caller.get_file(c"temp").is_null() || caller.has_attached_database()
}

/// Makes each function fail that is not SQLite's own, such as `porthold_export` or one of an automatic
/// extension. Returns whether it succeeded.
fn disable_added_functions(connection: RawConnection) -> bool {
    unsafe extern "C" fn refuse_call(
        context: *mut sqlite3_context,
        _: c_int,
        _: *mut *mut sqlite3_value,
    ) {
        // SAFETY: the call is running.
        unsafe { (get_api().result_error)(context, c"disabled in a dry run".as_ptr(), -1) };
    }
    let mut functions = Vec::new();
    let sql = c"SELECT name, enc, narg FROM pragma_function_list WHERE NOT builtin";
    let result = connection.query_rows(sql, |row| {
        let encoding = match &*row.get_text(1) {
            "utf16le" => SQLITE_UTF16LE,
            "utf16be" => SQLITE_UTF16BE,
            _ => SQLITE_UTF8,
        };
        let name = CString::new(&*row.get_text(0)).expect("a C string has no NUL");
        functions.push((name, encoding, row.get_integer(2) as c_int));
    });
    let disable_function = |(name, encoding, argument_count): (CString, c_int, c_int)| {
        // SAFETY: the connection is open, and a scalar function has no other callbacks.
        let code = unsafe {
            (get_api().create_function_v2)(
                connection.as_ptr(),
                name.as_ptr(),
                argument_count,
                // An index may name it.
                encoding | SQLITE_DETERMINISTIC,
                null_mut(),
                refuse_call,
                null(),
                null(),
                null(),
            )
        };
        code == SQLITE_OK
    };
    result.is_ok() && functions.into_iter().all(disable_function)
}

/// Runs `sql` on the private connection of `file`, if the file's writes are missing the cache.
///
/// # Safety
///
/// `file` is an open Porthold file whose state is not borrowed, and `arguments` are those of a running
/// SQL function.
pub(super) unsafe fn prefetch_script(
    file: *mut sqlite3_file,
    sql: &CStr,
    arguments: &[*mut sqlite3_value],
) {
    // SAFETY: guaranteed by the caller.
    unsafe { prefetch_pages(file, sql, arguments, true) };
}

/// # Safety
///
/// As for [`prefetch_script`].
unsafe fn prefetch_pages(
    file: *mut sqlite3_file,
    sql: &CStr,
    arguments: &[*mut sqlite3_value],
    may_use_other_database: bool,
) {
    // SAFETY: guaranteed by the caller. The private connection calls no method of this file.
    let Some(state) = (unsafe { get_state_for_release(file) }) else { return };
    if state.session.dry_run_count == 0 || !is_data_statement(sql.to_bytes()) {
        return;
    }
    let caller = state.get_connection();
    if calls_added_function(caller, sql) || may_use_other_database && has_other_database(caller) {
        return;
    }
    let timeout = state.session.options.timeout.min(MAX_TIMEOUT);
    let private = state.dry_run_connection.take();
    let Some(private) = private.or_else(|| DryRunConnection::open(&state.database, timeout)) else {
        state.session.dry_run_count = 0;
        return;
    };
    let connection = private.0.0;
    connection.configure_foreign_keys(Some(caller.configure_foreign_keys(None)));
    let deadline = Instant::now() + timeout;
    let limits = Limits { deadline, remaining_instruction_count: MAX_INSTRUCTION_COUNT, caller };
    state.dry_run_connection = private.run_statements(sql, arguments, limits);
    state.session.dry_run_count -= 1;
    if state.dry_run_connection.is_some()
        && let Ok(count) =
            with_file(connection, |file| std::mem::take(&mut file.session.dry_run_count))
    {
        state.session.dry_run_count = state.session.dry_run_count.max(count);
    }
}

/// Like [`prefetch_script`], for the statement that is about to wait for the lock of `file`.
///
/// # Safety
///
/// `file` is an open Porthold file whose state is not borrowed.
pub(super) unsafe fn prefetch_statement(file: *mut sqlite3_file, layout: &TraceLayout) {
    let api = get_api();
    // SAFETY: guaranteed by the caller. SQLite has just listed the statement, and allocates its text.
    unsafe {
        let Some(state) = get_state_for_release(file) else { return };
        if state.session.dry_run_count == 0 {
            return;
        }
        let mut statements = state.get_connection().list_executing_statements(layout);
        let Some(write) = statements.find(|&statement| (api.stmt_readonly)(statement) == 0) else {
            return;
        };
        let text = (api.expanded_sql)(write);
        if let Some(sql) = borrow_text(text) {
            prefetch_pages(file, sql, &[], may_name_several_tables(sql.to_bytes()));
        }
        (api.free)(text.cast());
    }
}
