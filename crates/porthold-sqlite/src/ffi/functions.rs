//! The SQL functions.

use std::ffi::{CStr, OsStr, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::{null, null_mut};
use std::rc::Rc;
use std::time::Duration;

use porthold_core::CancellationGuard;
use porthold_core::Lsn;
use porthold_embed::Position;
use rusqlite::ffi::{
    SQLITE_DIRECTONLY, SQLITE_ERROR, SQLITE_FLOAT, SQLITE_INTEGER, SQLITE_IOERR_FSYNC, SQLITE_OK,
    SQLITE_PERM, SQLITE_READONLY, SQLITE_UTF8, sqlite3_context, sqlite3_value,
};

use super::api::{SqlFunction, borrow_text, get_api};
use super::connection::{RawConnection, create_sql_error};
use super::file::find_file;
use super::fork::check_process;
use super::import::import_file;
use super::open_file::OpenFile;
use super::permissions::{check_file_permission, check_write_permission};
use super::report::{add_vfs_reason, format_message, get_last_error, report_error};
use super::script::{execute_script, explain_script};
use super::trace::{Tracer, create_late_interrupt_error};
use crate::error::{VfsError, VfsResult};
use crate::export::export_file;
use crate::options::ConnectionOptions;
use crate::{Database, Error, Result};

/// `SQLITE_TRANSIENT`: SQLite copies the text.
const COPY_TEXT: isize = -1;
/// A larger float may be the rounded value of another integer.
const MAX_EXACT_FLOAT: f64 = ((1_u64 << f64::MANTISSA_DIGITS) - 1) as f64;

/// Wraps a function that returns an [`Output`] in a callback.
macro_rules! create_callback {
    ($function:ident) => {{
        unsafe extern "C" fn callback(
            context: *mut sqlite3_context,
            count: c_int,
            values: *mut *mut sqlite3_value,
        ) {
            // SAFETY: these are the arguments of a callback.
            unsafe { run_function(context, count, values, $function) }
        }
        callback
    }};
}

pub(super) fn register_functions(connection: RawConnection) -> c_int {
    let functions: [(&CStr, &[c_int], SqlFunction); 8] = [
        (c"porthold_token", &[0], create_callback!(get_token)),
        (c"porthold_wait", &[1, 2], create_callback!(wait_for_token)),
        (c"porthold_execute", &[-1], create_callback!(execute_script)),
        (c"porthold_explain", &[1], create_callback!(explain_script)),
        (c"porthold_import", &[1], create_callback!(import_database)),
        (c"porthold_export", &[1, 2], create_callback!(export_database)),
        (c"porthold_metrics", &[0], create_callback!(format_metrics)),
        (c"porthold_last_error", &[0], return_last_error),
    ];
    for (name, argument_counts, function) in functions {
        for &argument_count in argument_counts {
            // Triggers and views of an untrusted database must not block or touch local files.
            let flags = SQLITE_UTF8 | SQLITE_DIRECTONLY;
            // SAFETY: the connection is open, and a scalar function has no other callbacks.
            let code = unsafe {
                (get_api().create_function_v2)(
                    connection.as_ptr(),
                    name.as_ptr(),
                    argument_count,
                    flags,
                    null_mut(),
                    function,
                    null(),
                    null(),
                    null(),
                )
            };
            if code != SQLITE_OK {
                return code;
            }
        }
    }
    SQLITE_OK
}

/// One call of a function, and the Porthold database of its connection.
pub(super) struct Call<'a> {
    pub connection: RawConnection,
    pub schema: &'a CStr,
    pub tracer: Rc<Tracer>,
    pub database: Database,
    pub options: ConnectionOptions,
    /// The LSN of the connection's open transaction, or of its `lsn` parameter.
    pub snapshot_lsn: Option<Lsn>,
    pub values: &'a [*mut sqlite3_value],
}

impl Call<'_> {
    /// `access` must not use the connection, which its `Send` bound enforces.
    pub fn with_file<T>(&self, access: impl FnOnce(&mut OpenFile) -> T + Send) -> T {
        // SAFETY: no file method is running, since none calls an SQL function.
        let file = unsafe { find_file(self.connection, self.schema) };
        access(file.and_then(|state| state.as_mut().ok()).expect("the call has a database"))
    }

    fn get_number(&self, index: usize, name: &str) -> VfsResult<Option<u64>> {
        let Some(&value) = self.values.get(index) else { return Ok(None) };
        let api = get_api();
        // SAFETY: the value is an argument of the running call.
        unsafe {
            let is_integer = match (api.value_numeric_type)(value) {
                SQLITE_INTEGER => true,
                // JavaScript drivers bind every number as a float.
                SQLITE_FLOAT => {
                    let number = (api.value_double)(value);
                    number.fract() == 0.0 && number <= MAX_EXACT_FLOAT
                }
                _ => false,
            };
            match u64::try_from((api.value_int64)(value)) {
                Ok(number) if is_integer => Ok(Some(number)),
                _ => Err(VfsError::Refused(format!(
                    "{name}={} is not a non-negative integer",
                    borrow_text((api.value_text)(value)).unwrap_or(c"NULL").to_string_lossy()
                ))),
            }
        }
    }

    /// Returns the first argument.
    pub fn get_text(&self, name: &str) -> VfsResult<&CStr> {
        // SAFETY: the value is an argument of the running call.
        let get_text = |&value| unsafe { borrow_text((get_api().value_text)(value)) };
        let text = (self.values.first().and_then(get_text).filter(|text| !text.is_empty()))
            .ok_or_else(|| VfsError::Refused(format!("the {name} is NULL or empty")))?;
        let offset = text.count_bytes();
        // SAFETY: as above. The value is UTF-8 text by now, so `text` stays valid.
        if unsafe { (get_api().value_bytes)(self.values[0]) } as usize != offset {
            return Err(VfsError::Refused(format!("the {name} has a NUL at offset={offset}")));
        }
        Ok(text)
    }

    /// Returns the `token` of a commit. If the calling statement is interrupted, its next step would
    /// fail with `SQLITE_INTERRUPT`, as after a rollback, and drivers then discard the row.
    pub fn report_commit(&self, token: Lsn) -> Result<Lsn> {
        // A statement that started under the application's trace callback has no end event otherwise.
        self.tracer.request_end_events();
        self.tracer.record_commit(token);
        let result = self.connection.check_interrupt();
        result.map(|()| token).map_err(|_| create_late_interrupt_error(token).into())
    }

    pub fn check_interrupt(&self) -> Result<()> {
        Ok(self.connection.check_interrupt()?)
    }

    /// Waits until `position` is visible, or the call is interrupted, and returns the visible LSN.
    pub fn wait_for_position(&self, position: Position, timeout: Duration) -> Result<Lsn> {
        let mut reader = self.database.store().open_reader()?;
        reader.take_snapshot_cancellable(position, timeout, || self.check_interrupt())
    }

    pub fn get_visible_lsn(&self) -> Lsn {
        self.with_file(|file| file.session.reader.get_mut().get_visible_lsn())
    }
}

fn get_token(call: &Call<'_>) -> Result<Lsn> {
    let mut snapshot_lsn = call.snapshot_lsn;
    // After a deferred `BEGIN`, the first read takes the snapshot.
    if snapshot_lsn.is_none() && !call.connection.is_autocommit() {
        call.connection.begin_read(call.schema).map_err(add_vfs_reason)?;
        snapshot_lsn = call.with_file(|file| file.session.get_snapshot_lsn());
    }
    Ok(snapshot_lsn.unwrap_or_else(|| call.get_visible_lsn()))
}

fn format_metrics(call: &Call<'_>) -> Result<String> {
    let store = call.database.store();
    if store.is_attached() {
        let reason = "with node=, the metrics are at /metrics on that node's admin port";
        return Err(VfsError::Refused(reason.into()).into());
    }
    Ok(store.compute().gather_metrics().encode_text())
}

fn wait_for_token(call: &Call<'_>) -> Result<Lsn> {
    let token = Lsn(call.get_number(0, "token")?.expect("the argument is required"));
    let timeout_ms = call.get_number(1, "timeout_ms")?;
    let timeout =
        timeout_ms.map_or(call.options.timeout, |ms| Duration::from_millis(ms.min(1 << 32)));
    // A snapshot after a restore is above the tokens that it has dropped, and lacks their commits.
    call.with_file(|file| file.session.reader.get_mut().check_token(token, timeout))?;
    match call.snapshot_lsn {
        Some(lsn) if lsn >= token => Ok(lsn),
        Some(lsn) => Err(VfsError::Refused(format!(
            "the connection's snapshot is fixed at lsn={lsn}, before token={token}; \
             wait in a statement of its own, outside a transaction"
        ))
        .into()),
        // The visible LSN never decreases, so every later transaction includes the token.
        None => call.wait_for_position(Position::Min(token), timeout),
    }
}

fn import_database(call: &Call<'_>) -> Result<Lsn> {
    let path = call.get_text("path")?;
    check_write_permission(call)?;
    check_file_permission(call, path)?;
    import_file(call, path)?;
    call.report_commit(call.get_visible_lsn())
}

fn export_database(call: &Call<'_>) -> Result<Lsn> {
    let (store, path) = (call.database.store(), call.get_text("path")?);
    if !call.options.allows_export
        && let Err(error) = check_write_permission(call)
    {
        let text = format!("porthold_export needs allow_export=1 in the URI, because {error}");
        return Err(create_sql_error(SQLITE_PERM, text).into());
    }
    check_file_permission(call, path)?;
    // The snapshot of an open cursor or transaction can lack acknowledged commits.
    let lsn = match (call.get_number(1, "lsn")?.map(Lsn), call.options.position) {
        (Some(lsn), _) | (None, Position::At(lsn)) => lsn,
        (None, _) => call.wait_for_position(Position::Latest, call.options.timeout)?,
    };
    let path = Path::new(OsStr::from_bytes(path.to_bytes()));
    export_file(store, lsn, path, call.options.timeout, || call.check_interrupt())?;
    Ok(lsn)
}

/// What a function returns to SQL.
trait Output {
    /// # Safety
    ///
    /// `context` is that of a running callback.
    unsafe fn set_result(self, context: *mut sqlite3_context);
}

impl Output for Lsn {
    unsafe fn set_result(self, context: *mut sqlite3_context) {
        // SAFETY: guaranteed by the caller.
        unsafe { (get_api().result_int64)(context, self.0 as i64) }
    }
}

impl Output for String {
    unsafe fn set_result(self, context: *mut sqlite3_context) {
        let length = self.len() as c_int;
        // SAFETY: guaranteed by the caller, and SQLite copies the text.
        unsafe { (get_api().result_text)(context, self.as_ptr().cast(), length, COPY_TEXT) }
    }
}

/// # Safety
///
/// The first three arguments are those of a running callback.
unsafe fn run_function<T: Output>(
    context: *mut sqlite3_context,
    count: c_int,
    values: *mut *mut sqlite3_value,
    function: fn(&Call<'_>) -> Result<T>,
) {
    let _cancellation = CancellationGuard::new();
    let api = get_api();
    // SAFETY: guaranteed by the caller. SQLite copies the message.
    unsafe {
        let connection = RawConnection::new((api.context_db_handle)(context));
        let values = match count {
            0 => &[],
            _ => std::slice::from_raw_parts(values, count as usize),
        };
        let run_call = |call: Call<'_>| call.tracer.run_as_application(|| function(&call));
        match create_call(connection, values).and_then(run_call) {
            Ok(output) => output.set_result(context),
            Err(error) => {
                (api.result_error)(context, format_message(&error).as_ptr(), -1);
                (api.result_error_code)(context, get_result_code(&error));
            }
        }
    }
}

fn get_result_code(error: &Error) -> c_int {
    match error {
        Error::Sql(error) => {
            error.sqlite_error().map_or(SQLITE_ERROR, |error| error.extended_code.get())
        }
        Error::Cluster(porthold_core::Error::Unknown(_)) => SQLITE_IOERR_FSYNC,
        Error::Cluster(porthold_core::Error::ReadOnly { .. }) => SQLITE_READONLY,
        Error::Cluster(porthold_core::Error::Unauthorized(_)) => SQLITE_PERM,
        Error::Cluster(_) => SQLITE_ERROR,
    }
}

/// Selects the main database if it is Porthold's, and otherwise the only attached one that is.
fn create_call(connection: RawConnection, values: &[*mut sqlite3_value]) -> Result<Call<'_>> {
    check_process()?;
    let mut calls = connection.list_schemas().filter_map(|schema| {
        // SAFETY: no file method runs during a function, and the borrow ends here.
        let file = unsafe { find_file(connection, schema) }?.as_ref().ok()?;
        let options = file.session.options;
        let snapshot_lsn = match options.position {
            Position::At(lsn) => Some(lsn),
            _ => file.session.get_snapshot_lsn(),
        };
        Some(Call {
            connection,
            schema,
            tracer: file.get_tracer()?.clone(),
            database: file.database.clone(),
            options,
            snapshot_lsn,
            values,
        })
    });
    let call = calls.next().filter(|call| call.schema == c"main" || calls.next().is_none());
    let text = "the main database, or exactly one attached, must use vfs=porthold";
    let mut call = call.ok_or_else(|| VfsError::Refused(text.into()))?;
    call.database.store().check_running()?;
    let result = call.with_file(OpenFile::check_earlier_commit).and_then(|()| {
        call.with_file(|file| file.check_transaction_usable())?;
        if matches!(call.options.position, Position::At(_)) {
            return Ok(());
        }
        // A token must not name a commit that may be lost.
        if call.snapshot_lsn.is_some() {
            let result = call.with_file(|file| file.session.wait_for_base());
            result.map_err(|error| VfsError::LostBase(error.to_string()))?;
            call.snapshot_lsn = call.with_file(|file| file.session.get_snapshot_lsn());
        }
        // SQLite keeps a lock that a running statement needs.
        if call.with_file(|file| file.has_autocommit_lock()) {
            connection.release_leaked_lock(call.schema);
            call.snapshot_lsn = call.with_file(|file| file.session.get_snapshot_lsn());
        }
        match call.snapshot_lsn {
            Some(_) => call.with_file(OpenFile::check_held_lock),
            None => call.with_file(|file| file.restore_tracer()),
        }
    });
    match result {
        Ok(()) => Ok(call),
        Err(error) => {
            Err(create_sql_error(report_error(&error, SQLITE_ERROR), error.to_string()).into())
        }
    }
}

unsafe extern "C" fn return_last_error(
    context: *mut sqlite3_context,
    _: c_int,
    _: *mut *mut sqlite3_value,
) {
    if let Some(text) = get_last_error() {
        // SAFETY: the call is running.
        unsafe { text.set_result(context) };
    }
}
