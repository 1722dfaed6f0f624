//! Observes the start and the end of each statement of a connection.
//!
//! While SQLite holds a lock, it can run a whole statement, and end a transaction, with no call to
//! the VFS. Only the trace callback sees that. A connection has one, so this module forwards the
//! application's events, and installs itself again after the application has replaced it.
//! See journal/design/sqlite-statement-trace.md.

use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_int, c_uint, c_void};
use std::rc::Rc;

use porthold_core::CancellationGuard;
use porthold_core::Lsn;
use rusqlite::ffi::{
    SQLITE_BUSY, SQLITE_INTERRUPT, SQLITE_IOERR_FSYNC, SQLITE_IOERR_READ, SQLITE_NOMEM, SQLITE_OK,
    SQLITE_PERM, SQLITE_SCHEMA, SQLITE_TRACE_CLOSE, SQLITE_TRACE_PROFILE, SQLITE_TRACE_ROW,
    SQLITE_TRACE_STMT, sqlite3_file, sqlite3_stmt,
};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::failed_call::CallFailures;
use super::failed_transaction::Transaction;
use super::file::find_file;
use super::fork::is_forked;
use super::lock_wait::cancel_lock_wait;
use super::private_state::{Flag, Trace, TraceLayout};
use super::report::report_error;
use super::statement_checks::{StatementStart, release_unused_lock};
use super::statement_end::StatementEnd;
use crate::error::VfsError;

const OBSERVED_EVENTS: c_uint = SQLITE_TRACE_STMT | SQLITE_TRACE_PROFILE | SQLITE_TRACE_CLOSE;
/// The bit of the mask that `sqlite3_trace` sets.
const LEGACY_TRACE: c_uint = 0x40;
/// The bit of the mask that `sqlite3_profile` sets. Its callback has a field of its own.
const LEGACY_PROFILE: c_uint = 0x80;

type TraceCallback = unsafe extern "C" fn(c_uint, *mut c_void, *mut c_void, *mut c_void) -> c_int;
type LegacyTraceCallback = unsafe extern "C" fn(*mut c_void, *const c_char);

/// A function can have several addresses, and a static has one value.
static CALLBACK: TraceCallback = receive_event;

/// Shared by the Porthold files of one connection.
pub(super) struct Tracer {
    pub connection: RawConnection,
    pub layout: &'static TraceLayout,
    pub transaction: Transaction,
    pub call_failures: CallFailures,
    files: RefCell<Vec<*mut sqlite3_file>>,
    application_trace: Cell<Trace>,
    /// Whether the running statements are the library's own.
    is_suspended: Cell<bool>,
    refusal: Cell<Option<Refusal>>,
    /// The running statements that have committed through an SQL function, with the last token.
    committed_statements: RefCell<Vec<(*mut sqlite3_stmt, Lsn)>>,
    /// The token of a commit whose statement has yet to end, and how many statements were executing.
    file_commit: Cell<Option<(Lsn, usize)>>,
    write_coverage: Cell<WriteCoverage>,
}

/// What gives an end event to each write of the current or last write transaction.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum WriteCoverage {
    /// The savepoint observer, whatever the trace callback is.
    Observer,
    /// Only the trace callback, which has been installed since the observer was lost or omitted.
    Callback,
    /// A write may have had no end event.
    Incomplete,
}

/// A statement that failed a check as it started.
#[derive(Clone, Copy)]
struct Refusal {
    statement: *mut sqlite3_stmt,
    /// The result code that it must return.
    code: c_int,
    /// The interrupt flag, if it is set for this statement alone.
    flag: Option<Flag>,
}

/// Keeps a file among those that a tracer checks.
pub(super) struct TraceRegistration {
    pub tracer: Rc<Tracer>,
    file: *mut sqlite3_file,
}

impl TraceRegistration {
    /// # Safety
    ///
    /// `file` is a Porthold file of `connection`, and drops the result as it closes. The state of no
    /// other file is borrowed.
    pub unsafe fn new(
        connection: RawConnection,
        file: *mut sqlite3_file,
        layout: &'static TraceLayout,
    ) -> Self {
        let mut schemas =
            connection.list_schemas().filter(|schema| connection.get_file(schema) != file);
        let tracer = schemas.find_map(|schema| {
            // SAFETY: guaranteed by the caller.
            unsafe { find_file(connection, schema) }?.as_ref().ok()?.get_tracer().cloned()
        });
        let tracer = tracer.unwrap_or_else(|| {
            Rc::new(Tracer {
                connection,
                layout,
                transaction: Transaction::default(),
                call_failures: CallFailures::default(),
                file_commit: Cell::new(None),
                files: RefCell::default(),
                application_trace: Cell::new(layout.get_trace(connection)),
                is_suspended: Cell::new(false),
                refusal: Cell::new(None),
                committed_statements: RefCell::default(),
                write_coverage: Cell::new(WriteCoverage::Callback),
            })
        });
        tracer.files.borrow_mut().push(file);
        tracer.install_callback();
        Self { tracer, file }
    }
}

impl Drop for TraceRegistration {
    fn drop(&mut self) {
        self.tracer.files.borrow_mut().retain(|&file| file != self.file);
    }
}

impl Tracer {
    fn owns_trace(&self, trace: Trace) -> bool {
        trace.callback == CALLBACK as *const c_void && std::ptr::addr_eq(trace.argument, self)
    }

    /// Returns whether the application has set a trace callback since [`Self::install_callback`].
    #[inline]
    pub fn is_replaced(&self) -> bool {
        !self.owns_trace(self.layout.get_trace(self.connection))
    }

    pub fn set_write_coverage(&self, coverage: WriteCoverage) {
        self.write_coverage.set(coverage);
    }

    /// Returns whether the late reset of a busy write may have undone other writes of the transaction.
    pub fn may_have_missed_write(&self) -> bool {
        match self.write_coverage.get() {
            WriteCoverage::Observer => false,
            WriteCoverage::Callback => self.is_replaced(),
            WriteCoverage::Incomplete => true,
        }
    }

    /// Returns whether the application has a trace or profile callback.
    pub fn has_application_callback(&self) -> bool {
        self.is_replaced()
            || self.application_trace.get().mask != 0
            || self.layout.get_trace(self.connection).mask & LEGACY_PROFILE != 0
    }

    pub fn is_compiling(&self) -> bool {
        self.layout.is_compiling(self.connection)
    }

    /// Returns whether the running statements are the library's own.
    pub fn is_suspended(&self) -> bool {
        self.is_suspended.get()
    }

    /// Makes each executing statement have an end event. SQLite omits that if the callback was not
    /// installed at the statement's start, or if the statement has resumed after `SQLITE_BUSY`.
    pub fn request_end_events(self: &Rc<Self>) {
        // A connection that is closing has no such statement, and accepts no callback.
        for statement in self.connection.list_executing_statements(self.layout) {
            self.install_callback();
            // SAFETY: the statement is running.
            unsafe { self.layout.start_profile_timer(statement) };
        }
    }

    /// Includes the statements of blobs and of schema loads, and those that may be between two rows.
    pub fn request_matching_end_events(
        self: &Rc<Self>,
        is_match: impl Fn(*mut sqlite3_stmt) -> bool,
    ) {
        // The callback of `sqlite3_profile` expects a text.
        let needs_text = self.layout.get_trace(self.connection).mask & LEGACY_PROFILE != 0;
        for statement in
            self.connection.list_running_statements().filter(|&handle| is_match(handle))
        {
            self.install_callback();
            // SAFETY: the statement is running.
            unsafe {
                if !needs_text || !(get_api().sql)(statement).is_null() {
                    self.layout.start_profile_timer(statement);
                }
            }
        }
    }

    /// Does nothing if the callback is installed.
    #[inline]
    pub fn install_callback(self: &Rc<Self>) {
        let current = self.layout.get_trace(self.connection);
        if !self.owns_trace(current) {
            self.application_trace.set(current);
            // These may have ended unobserved.
            self.committed_statements.borrow_mut().clear();
            self.file_commit.set(None);
            // `VACUUM` has a transaction of its own.
            let is_open = !self.connection.is_autocommit() && !self.connection.is_vacuum_running();
            self.transaction.resume_tracking(is_open);
            if self.write_coverage.get() == WriteCoverage::Callback {
                self.write_coverage.set(WriteCoverage::Incomplete);
            }
        } else if current.mask & !LEGACY_PROFILE
            == OBSERVED_EVENTS | self.application_trace.get().mask & SQLITE_TRACE_ROW
        {
            return;
        }
        let application = self.application_trace.get();
        // `VACUUM` clears the mask while it runs, and then restores it.
        if current.mask == 0 && !application.callback.is_null() {
            return;
        }
        let events = application.mask & !(LEGACY_TRACE | LEGACY_PROFILE) | OBSERVED_EVENTS;
        let trace = Trace {
            mask: events | current.mask & LEGACY_PROFILE,
            callback: CALLBACK as *const c_void,
            argument: Rc::as_ptr(self).cast_mut().cast(),
        };
        // SAFETY: the tracer removes the callback before it is freed.
        unsafe { self.layout.set_trace(self.connection, trace) };
    }

    fn remove_callback(&self) {
        let (current, mut trace) =
            (self.layout.get_trace(self.connection), self.application_trace.get());
        if self.owns_trace(current) {
            trace.mask = trace.mask & !LEGACY_PROFILE | current.mask & LEGACY_PROFILE;
            // SAFETY: the application set this callback.
            unsafe { self.layout.set_trace(self.connection, trace) };
        }
    }

    /// Runs statements that are neither checked nor shown to the application. A file's state may be
    /// borrowed meanwhile.
    pub fn run_untraced<T>(&self, run: impl FnOnce() -> T) -> T {
        let was_suspended = self.is_suspended.replace(true);
        let result = run();
        self.is_suspended.set(was_suspended);
        result
    }

    /// Records that the statement which is calling an SQL function has committed.
    pub fn record_commit(&self, token: Lsn) {
        let api = get_api();
        // SAFETY: SQLite has just listed the statement.
        let may_be_caller = |&handle: &_| unsafe {
            // One that is at a row may be an unrelated cursor.
            borrow_text((api.sql)(handle)).is_some_and(|sql| {
                (api.data_count)(handle) == 0
                    || sql.to_string_lossy().to_ascii_lowercase().contains("porthold_")
            })
        };
        let mut statements = self.committed_statements.borrow_mut();
        let running_count = self.layout.count_running_statements(self.connection);
        let running = self.connection.list_running_statements().take(running_count);
        for handle in running.filter(may_be_caller) {
            statements.retain(|&(other, _)| other != handle);
            statements.push((handle, token));
        }
    }

    /// Records that a file has committed. Only a statement that is executing has an end event left.
    pub fn record_file_commit(&self, token: Lsn) {
        let count = self.layout.count_executing_statements(self.connection);
        self.file_commit.set((count > 0).then_some((token, count)));
    }

    /// Returns the token of a commit of `statement`, which is at its end event.
    fn take_commit(&self, statement: *mut sqlite3_stmt) -> Option<Lsn> {
        let count = self.layout.count_executing_statements(self.connection);
        let file_commit = self.file_commit.get().filter(|&(_, commit_count)| count < commit_count);
        if let Some((token, _)) = file_commit {
            self.file_commit.set(None);
            return Some(token);
        }
        let mut statements = self.committed_statements.borrow_mut();
        statements.extract_if(.., |(handle, _)| *handle == statement).next().map(|(_, token)| token)
    }

    /// The list is not borrowed between two items.
    pub(super) fn list_files(&self) -> impl Iterator<Item = *mut sqlite3_file> {
        (0..).map_while(|index| self.files.borrow().get(index).copied())
    }

    /// # Safety
    ///
    /// The arguments are those of a `SQLITE_TRACE_STMT` event.
    unsafe fn handle_start(self: &Rc<Self>, statement: *mut sqlite3_stmt, text: *const c_char) {
        let Self { connection, layout, .. } = **self;
        // SAFETY: guaranteed by the caller.
        let sql = unsafe { (get_api().sql)(statement) };
        // A run that began before the callback was installed has had no event at its end.
        self.refusal.update(|refusal| refusal.filter(|refusal| refusal.statement != statement));
        self.committed_statements.borrow_mut().retain(|&(handle, _)| {
            // SAFETY: guaranteed by the caller. Only a write has triggers.
            handle != statement || text != sql && unsafe { (get_api().stmt_readonly)(handle) } == 0
        });
        // The events of a trigger and of a nested statement have another text.
        let is_outermost = text == sql;
        let is_only_statement = layout.count_running_statements(connection) == 1;
        if is_outermost && is_only_statement {
            self.forget_failure();
        }
        if self.get_depth() == 1 {
            self.discard_schema();
            // SAFETY: guaranteed by the caller.
            if let Err(error) = unsafe { self.prepare_transaction(statement) } {
                return self.refuse_statement(statement, &error, is_outermost);
            }
        }
        let start = StatementStart {
            statement,
            may_use_database: layout.has_running_reader(connection),
            is_outermost_autocommit: is_outermost && connection.is_autocommit(),
            is_only_statement,
            is_part_of_commit: layout.is_ending_transaction(connection),
        };
        // SAFETY: the files are open, and a method that runs a statement under a borrow suspends the tracer.
        let result = self.list_files().try_for_each(|file| unsafe { start.check_file(file) });
        if let Err(error) = result {
            self.refuse_statement(statement, &error, is_outermost);
        }
    }

    /// Makes a statement fail before its first read. SQLite ignores the callback's result.
    #[cold]
    fn refuse_statement(
        self: &Rc<Self>,
        statement: *mut sqlite3_stmt,
        error: &VfsError,
        is_outermost: bool,
    ) {
        let Self { connection, layout, .. } = **self;
        // The application's callback can run a statement at the end event of a refused one.
        if let Some(Refusal { flag: Some(flag), .. }) = self.refusal.take() {
            flag.clear_bit(connection);
        }
        let is_refused = matches!(error, VfsError::Refused(_));
        let code = report_error(error, if is_refused { SQLITE_PERM } else { SQLITE_IOERR_READ });
        // The caller of a nested read could ignore its error. Clearing the flag needs the end event.
        let fails_alone = is_outermost && !self.is_compiling() && !self.is_replaced();
        // Otherwise the flag would stay set while a cursor is open, and stop the application's `ROLLBACK`.
        if !fails_alone && self.transaction.has_failed() {
            self.record_failed_call(error, code);
        }
        let flag = layout.interrupt.filter(|flag| fails_alone && !flag.is_set(connection));
        connection.interrupt_statements();
        self.refusal.set(Some(Refusal { statement, code, flag }));
    }

    /// # Safety
    ///
    /// As for [`Self::handle_end`], with the refused statement.
    #[cold]
    unsafe fn complete_refusal(&self, Refusal { statement, code, flag }: Refusal) {
        let Self { connection, layout, .. } = *self;
        // SAFETY: guaranteed by the caller.
        let old_code = unsafe { layout.get_result_code(statement) };
        // After `SQLITE_SCHEMA`, the statement would run again with no flag and no event.
        if [SQLITE_INTERRUPT, SQLITE_SCHEMA].contains(&old_code) {
            // SAFETY: guaranteed by the caller.
            unsafe { self.set_result(statement, code) };
        }
        // SQLite rolls back at the interrupt of a write, which the new code may not show.
        if old_code == SQLITE_INTERRUPT && connection.is_autocommit() {
            self.transaction.record_failure("a write was refused as it started");
        }
        // A write must not continue in a transaction that the interrupt may have rolled back.
        if let Some(flag) = flag
            && (self.transaction.has_failed() || !connection.has_running_write())
        {
            flag.clear_bit(connection);
        }
        // Another database may have been busy, and a retry has no event.
        if old_code & 0xff == SQLITE_BUSY {
            connection.interrupt_statements();
        }
    }

    /// # Safety
    ///
    /// `statement` is that of a `SQLITE_TRACE_PROFILE` event. It has halted, or is about to be reset.
    unsafe fn handle_end(self: &Rc<Self>, statement: *mut sqlite3_stmt) {
        let Self { connection, layout, .. } = **self;
        let token = self.take_commit(statement);
        // SAFETY: as in `handle_start`.
        unsafe {
            if let Some(refusal) = self.refusal.get()
                && refusal.statement == statement
            {
                self.refusal.set(None);
                self.complete_refusal(refusal);
            }
            self.apply_failure(statement);
            if !(get_api().sql)(statement).is_null() {
                let end = StatementEnd { connection, layout, statement };
                self.list_files().for_each(|file| cancel_lock_wait(file));
                self.list_files().for_each(|file| end.reset_busy_write(file));
                self.list_files().for_each(|file| end.end_uncommitted_write(file));
            }
            let is_outermost = self.get_depth() == 0;
            if is_outermost {
                self.update_transaction(statement);
                self.discard_schema();
            } else {
                self.check_nested_statement(statement);
            }
            // A progress handler, an interrupt or a failed allocation can follow the commit.
            if let Some(token) = token
                && [SQLITE_INTERRUPT, SQLITE_NOMEM].contains(&layout.get_result_code(statement))
            {
                self.set_result(statement, SQLITE_IOERR_FSYNC);
                // The same cause can replace the code of a statement that encloses this one.
                if layout.count_executing_statements(connection) > 0 {
                    self.record_commit(token);
                }
                report_error(&create_late_interrupt_error(token).into(), SQLITE_IOERR_FSYNC);
            }
            if !layout.has_running_reader(connection) && connection.is_autocommit() {
                self.list_files().for_each(|file| release_unused_lock(file));
            }
            let code = layout.get_result_code(statement);
            if is_outermost && code != SQLITE_OK {
                self.restore_driver_mode(statement, code);
            }
            // The statements above have no events.
            if is_outermost {
                self.forget_failure();
            }
        }
    }

    /// # Safety
    ///
    /// The arguments are those of an event.
    unsafe fn forward_event(&self, event: c_uint, subject: *mut c_void, detail: *mut c_void) {
        let (api, Trace { mask, callback, argument }) = (get_api(), self.application_trace.get());
        // SAFETY: the mask tells the callback's type, and has neither bit if the callback is null.
        unsafe {
            if mask & event != 0 {
                let callback = std::mem::transmute::<*const c_void, TraceCallback>(callback);
                callback(event, argument, subject, detail);
            } else if mask & LEGACY_TRACE != 0 && event == SQLITE_TRACE_STMT {
                let callback = std::mem::transmute::<*const c_void, LegacyTraceCallback>(callback);
                if std::ptr::addr_eq(detail, (api.sql)(subject.cast())) {
                    let text = (api.expanded_sql)(subject.cast());
                    callback(argument, text);
                    (api.free)(text.cast());
                } else {
                    callback(argument, detail.cast());
                }
            }
        }
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        self.remove_callback();
    }
}

pub(super) fn create_late_interrupt_error(token: Lsn) -> porthold_core::Error {
    let text = format!("the statement was cancelled too late, and committed with token={token}");
    porthold_core::Error::Unknown(text)
}

unsafe extern "C" fn receive_event(
    event: c_uint,
    tracer: *mut c_void,
    subject: *mut c_void,
    detail: *mut c_void,
) -> c_int {
    let _cancellation = CancellationGuard::new();
    // SAFETY: SQLite passes the argument of `install_callback`, and those that it documents for the
    // event. The new reference keeps the tracer if the application's callback detaches its last file.
    unsafe {
        Rc::increment_strong_count(tracer.cast::<Tracer>());
        let tracer = Rc::from_raw(tracer.cast::<Tracer>());
        if tracer.is_suspended.get() {
            return 0;
        }
        // Only this library asks for the end event of a statement with no text.
        if event != SQLITE_TRACE_PROFILE || !(get_api().sql)(subject.cast()).is_null() {
            tracer.forward_event(event, subject, detail);
        }
        tracer.run_untraced(|| match event {
            // A connection that is closing its files accepts no call.
            SQLITE_TRACE_CLOSE => tracer.remove_callback(),
            _ if is_forked() => {}
            SQLITE_TRACE_STMT => tracer.handle_start(subject.cast(), detail.cast()),
            SQLITE_TRACE_PROFILE => tracer.handle_end(subject.cast()),
            _ => {}
        });
    }
    0
}
