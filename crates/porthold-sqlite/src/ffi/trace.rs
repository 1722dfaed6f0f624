//! Observes the start and the end of each statement of a connection.
//!
//! While SQLite holds a lock, it can run a whole statement, and end a transaction, with no call to
//! the VFS. Only the trace callback sees that. A connection has one, so this module forwards the
//! application's events, and installs itself again after the application has replaced it.
//! See journal/design/sqlite-statement-trace.md.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::rc::Rc;

use porthold_core::Lsn;
use rusqlite::ffi::{
    SQLITE_INTERRUPT, SQLITE_IOERR_FSYNC, SQLITE_IOERR_READ, SQLITE_PERM, SQLITE_READONLY,
    SQLITE_SCHEMA, SQLITE_TRACE_CLOSE, SQLITE_TRACE_PROFILE, SQLITE_TRACE_ROW, SQLITE_TRACE_STMT,
    sqlite3_file, sqlite3_stmt,
};

use super::api::{borrow_text, get_api};
use super::connection::RawConnection;
use super::file::find_file;
use super::fork::is_forked;
use super::private_state::{Flag, Trace, TraceLayout, replace_integer};
use super::report::report_error;
use super::script::split_keyword;
use super::statement_checks::{StatementStart, record_reported_error, release_unused_lock};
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
    connection: RawConnection,
    layout: &'static TraceLayout,
    files: RefCell<Vec<*mut sqlite3_file>>,
    application_trace: Cell<Trace>,
    /// Whether the running statements are the library's own.
    is_suspended: Cell<bool>,
    refusal: Cell<Option<Refusal>>,
    pending_commit: Cell<Option<PendingCommit>>,
    /// Whether the tracer has set `query_only` for `pending_commit`. SQLite then refuses each write that
    /// has no start event: a blob's, and any after the application has replaced the callback.
    is_blocking_writes: Cell<bool>,
    /// Whether it has ever done so. A statement that was compiled meanwhile can hold that value.
    has_blocked_writes: Cell<bool>,
    /// A read of `PRAGMA query_only` that has started since then, and has not reached its row.
    query_only_read: Cell<Option<*mut sqlite3_stmt>>,
    /// The running statements that have committed through an SQL function, with the last token.
    committed_statements: RefCell<Vec<(*mut sqlite3_stmt, Lsn)>>,
}

/// An autocommit write that has a file's write lock, and can return to the application before its commit.
#[derive(Clone, Copy)]
struct PendingCommit {
    statement: *mut sqlite3_stmt,
    file: *mut sqlite3_file,
    has_returned_row: bool,
}

/// A statement that failed a check as it started.
#[derive(Clone, Copy)]
struct Refusal {
    statement: *mut sqlite3_stmt,
    /// The result code that it must return.
    code: c_int,
    /// The result code that SQLite gives it.
    sqlite_code: c_int,
    /// The flag that causes `sqlite_code`, if it is set for this statement alone.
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
                files: RefCell::default(),
                application_trace: Cell::new(layout.get_trace(connection)),
                is_suspended: Cell::new(false),
                refusal: Cell::new(None),
                pending_commit: Cell::new(None),
                is_blocking_writes: Cell::new(false),
                has_blocked_writes: Cell::new(false),
                query_only_read: Cell::new(None),
                committed_statements: RefCell::default(),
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

    pub fn is_compiling(&self) -> bool {
        self.layout.is_compiling(self.connection)
    }

    /// Does nothing if the callback is installed.
    #[inline]
    pub fn install_callback(self: &Rc<Self>) {
        let current = self.layout.get_trace(self.connection);
        let needs_rows =
            self.pending_commit.get().is_some() || self.query_only_read.get().is_some();
        let row_event = if needs_rows { SQLITE_TRACE_ROW } else { 0 };
        let observed_events = OBSERVED_EVENTS | row_event;
        if !self.owns_trace(current) {
            self.application_trace.set(current);
            // These may have ended unobserved.
            self.committed_statements.borrow_mut().clear();
        } else if current.mask & !LEGACY_PROFILE
            == observed_events | self.application_trace.get().mask & SQLITE_TRACE_ROW
        {
            return;
        }
        let application = self.application_trace.get();
        // `VACUUM` clears the mask while it runs, and then restores it.
        if current.mask == 0 && !application.callback.is_null() {
            return;
        }
        let events = application.mask & !(LEGACY_TRACE | LEGACY_PROFILE) | observed_events;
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

    /// Records that `statement` has taken the write lock of `file`, and returns rows before its commit.
    pub fn begin_pending_commit(
        self: &Rc<Self>,
        file: *mut sqlite3_file,
        statement: *mut sqlite3_stmt,
    ) {
        self.pending_commit.set(Some(PendingCommit { statement, file, has_returned_row: false }));
        self.install_callback();
    }

    /// Records that `file` has released its write lock. Returns whether a virtual table may have been
    /// unable to write its part of the commit.
    pub fn end_pending_commit(&self, file: *mut sqlite3_file) -> bool {
        if self.pending_commit.get().is_none_or(|commit| commit.file != file) {
            return false;
        }
        let was_blocked = self.is_blocking_writes.get() && self.is_replaced();
        self.pending_commit.set(None);
        self.unblock_writes();
        was_blocked
    }

    /// Returns whether the write of the pending commit has returned a row, and is unfinished.
    #[inline]
    fn is_behind_row(&self) -> bool {
        self.pending_commit.get().is_some_and(|commit| commit.has_returned_row)
    }

    /// Like [`Self::is_behind_row`], but false for the library's own statements.
    pub fn is_application_behind_row(&self) -> bool {
        self.is_behind_row() && !self.is_suspended.get()
    }

    /// Blocks writes, if control is returning to the application ahead of a pending commit.
    #[inline]
    fn update_write_block(&self) {
        let Self { connection, layout, .. } = *self;
        if !self.is_behind_row() {
            return;
        }
        if !connection.is_autocommit() || layout.is_ending_transaction(connection) {
            self.unblock_writes();
        } else if !layout.query_only.is_set(connection) {
            layout.query_only.set_bit(connection);
            self.is_blocking_writes.set(true);
            self.has_blocked_writes.set(true);
        }
    }

    /// Restores the application's own value, until the next event.
    pub fn restore_query_only(self: &Rc<Self>) {
        if self.is_blocking_writes.get() {
            self.install_callback();
            self.unblock_writes();
        }
    }

    /// SQLite applies this pragma as it compiles it, and tells only the file of the pragma's schema.
    /// If that is another file, [`Self::unblock_writes`] has just cleared the application's value.
    #[cold]
    fn repeat_query_only_pragma(&self, sql: &CStr) {
        if split_keyword(sql.to_bytes()).0 == "PRAGMA"
            && sql.to_string_lossy().to_ascii_lowercase().contains("query_only")
            && self.connection.list_instructions(sql.to_bytes()).is_err()
        {
            self.layout.query_only.set_bit(self.connection);
        }
    }

    #[inline]
    fn unblock_writes(&self) {
        if self.is_blocking_writes.take() {
            self.layout.query_only.clear_bit(self.connection);
        }
    }

    fn handle_row(&self, statement: *mut sqlite3_stmt) {
        if self.query_only_read.get() == Some(statement) {
            self.query_only_read.set(None);
            if !self.layout.query_only.is_set(self.connection) {
                // SAFETY: the statement is that of a row event.
                unsafe { correct_query_only_row(statement) };
            }
        }
        if let Some(mut commit) = self.pending_commit.get() {
            commit.has_returned_row |= commit.statement == statement;
            self.pending_commit.set(Some(commit));
            self.update_write_block();
            if self.is_blocking_writes.get() && commit.statement != statement {
                // SAFETY: the statement is that of a row event.
                unsafe { correct_query_only_row(statement) };
            }
        }
    }

    /// The list is not borrowed between two items.
    fn list_files(&self) -> impl Iterator<Item = *mut sqlite3_file> {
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
        if self.is_blocking_writes.get() {
            self.unblock_writes();
            // SAFETY: the text lives as long as the statement.
            self.repeat_query_only_pragma(unsafe { borrow_text(sql) }.unwrap_or_default());
        }
        // SAFETY: guaranteed by the caller.
        if self.has_blocked_writes.get() && unsafe { is_query_only_read(statement) } {
            self.query_only_read.set(Some(statement));
            self.install_callback();
        }
        let start = StatementStart {
            statement,
            may_use_database: layout.has_running_reader(connection),
            is_outermost_autocommit: is_outermost && connection.is_autocommit(),
            is_only_statement: layout.count_running_statements(connection) == 1,
            is_part_of_commit: layout.is_ending_transaction(connection),
            has_virtual_table_writes: layout.has_virtual_table_writes(connection),
            is_behind_row: self.is_behind_row(),
        };
        // SAFETY: the files are open, and a method that runs a statement under a borrow suspends the tracer.
        let result = self.list_files().try_for_each(|file| unsafe { start.check_file(file) });
        if let Err(error) = result {
            self.refuse_statement(statement, &error, is_outermost);
        }
    }

    /// Makes a statement fail before its first read. SQLite ignores the callback's result.
    #[cold]
    fn refuse_statement(&self, statement: *mut sqlite3_stmt, error: &VfsError, is_outermost: bool) {
        let Self { connection, layout, .. } = *self;
        // The application's callback can run a statement at the end event of a refused one.
        if let Some(Refusal { flag: Some(flag), .. }) = self.refusal.take() {
            flag.clear_bit(connection);
        }
        let is_refused_write = matches!(error, VfsError::Refused(_));
        let code =
            report_error(error, if is_refused_write { SQLITE_PERM } else { SQLITE_IOERR_READ });
        // The caller of a nested read could ignore its error. Clearing a flag needs the end event.
        let fails_alone =
            (is_outermost || is_refused_write) && !self.is_compiling() && !self.is_replaced();
        // An interrupt would roll back the changes of the unfinished statement too.
        let query_only = (fails_alone && is_refused_write).then_some(layout.query_only);
        let flag =
            query_only.or(layout.interrupt).filter(|flag| fails_alone && !flag.is_set(connection));
        let sqlite_code = if let Some(query_only) = query_only {
            query_only.set_bit(connection);
            SQLITE_READONLY
        } else {
            connection.interrupt_statements();
            SQLITE_INTERRUPT
        };
        self.refusal.set(Some(Refusal { statement, code, sqlite_code, flag }));
    }

    /// # Safety
    ///
    /// As for [`Self::handle_end`], with the refused statement.
    #[cold]
    unsafe fn complete_refusal(&self, Refusal { statement, code, sqlite_code, flag }: Refusal) {
        let Self { connection, layout, .. } = *self;
        // SAFETY: as in `handle_start`.
        let has_failed = unsafe {
            // After `SQLITE_SCHEMA`, the statement would run again with no flag and no event.
            [sqlite_code, SQLITE_SCHEMA]
                .into_iter()
                .any(|old_code| layout.replace_result_code(statement, old_code, code))
        };
        if has_failed {
            // SAFETY: as in `handle_start`.
            self.list_files().for_each(|file| unsafe { record_reported_error(file) });
        }
        // A write must not continue in a transaction that the interrupt may have rolled back.
        if let Some(flag) = flag
            && (sqlite_code == SQLITE_READONLY || !connection.has_running_write())
        {
            flag.clear_bit(connection);
        }
        // Another database may have been busy, and a retry has no event.
        if !has_failed {
            connection.interrupt_statements();
        }
    }

    /// # Safety
    ///
    /// `statement` is that of a `SQLITE_TRACE_PROFILE` event. It has halted, or is about to be reset.
    unsafe fn handle_end(&self, statement: *mut sqlite3_stmt) {
        let Self { connection, layout, .. } = *self;
        let commit = (self.committed_statements.borrow_mut())
            .extract_if(.., |(handle, _)| *handle == statement)
            .next();
        // SAFETY: as in `handle_start`.
        unsafe {
            if let Some(refusal) = self.refusal.get()
                && refusal.statement == statement
            {
                self.refusal.set(None);
                self.complete_refusal(refusal);
            }
            if let Some(commit) = self.pending_commit.get()
                && commit.statement == statement
            {
                self.pending_commit.set(Some(PendingCommit { has_returned_row: false, ..commit }));
                self.unblock_writes();
            }
            // After `SQLITE_SCHEMA`, the statement runs again with no start event.
            if layout.get_result_code(statement) != SQLITE_SCHEMA {
                self.update_write_block();
            }
            if let Some((_, token)) = commit
                && layout.replace_result_code(statement, SQLITE_INTERRUPT, SQLITE_IOERR_FSYNC)
            {
                report_error(&create_late_interrupt_error(token).into(), SQLITE_IOERR_FSYNC);
            }
            if !layout.has_running_reader(connection) && connection.is_autocommit() {
                self.list_files().for_each(|file| release_unused_lock(file));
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

/// Makes a read of `PRAGMA query_only` return 0. SQLite has compiled the tracer's value into it, unless
/// the pragma's schema is a Porthold file.
///
/// # Safety
///
/// `statement` is at a row, and this thread has its connection.
#[cold]
unsafe fn correct_query_only_row(statement: *mut sqlite3_stmt) {
    // SAFETY: guaranteed by the caller.
    unsafe {
        if is_query_only_read(statement) {
            replace_integer((get_api().column_value)(statement, 0), 1, 0);
        }
    }
}

/// # Safety
///
/// `statement` is prepared, and this thread has its connection.
unsafe fn is_query_only_read(statement: *mut sqlite3_stmt) -> bool {
    let api = get_api();
    // SAFETY: guaranteed by the caller.
    unsafe {
        borrow_text((api.sql)(statement))
            .is_some_and(|sql| split_keyword(sql.to_bytes()).0 == "PRAGMA")
            && borrow_text((api.column_name)(statement, 0)) == Some(c"query_only")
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
    // SAFETY: SQLite passes the argument of `install_callback`, and those that it documents for the
    // event. The new reference keeps the tracer if the application's callback detaches its last file.
    unsafe {
        Rc::increment_strong_count(tracer.cast::<Tracer>());
        let tracer = Rc::from_raw(tracer.cast::<Tracer>());
        if tracer.is_suspended.get() {
            return 0;
        }
        tracer.forward_event(event, subject, detail);
        tracer.run_untraced(|| match event {
            // A connection that is closing its files accepts no call.
            SQLITE_TRACE_CLOSE => tracer.remove_callback(),
            _ if is_forked() => {}
            SQLITE_TRACE_STMT => tracer.handle_start(subject.cast(), detail.cast()),
            SQLITE_TRACE_PROFILE => tracer.handle_end(subject.cast()),
            SQLITE_TRACE_ROW => tracer.handle_row(subject.cast()),
            _ => {}
        });
    }
    0
}
