//! The state of one open database file, and what each of SQLite's requests does to it.

use std::ffi::{CStr, c_int, c_void};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use porthold_embed::{OpenMode, PageGuard, Position};
use rusqlite::ffi::{
    SQLITE_FULL, SQLITE_IOERR_TRUNCATE, SQLITE_IOERR_WRITE, sqlite3, sqlite3_file, sqlite3_stmt,
};

use super::connection::RawConnection;
use super::dry_run::DryRunConnection;
use super::lock_wait::LockWait;
use super::module_blobs::{check_modules, wrap_modules};
use super::private_state::TraceLayout;
use super::refusals::{
    BUSY_WRITE_REASON, DEFERRED_COMMIT_REASON, NO_TRACE_REASON, PREPARED_VACUUM_REASON,
    UNOBSERVED_WRITE_REASON, is_exclusive_locking_compiled_in,
};
use super::savepoint_observer::add_savepoint_observer;
use super::script::{SharedQueue, VerifiedScripts};
use super::trace::{TraceRegistration, Tracer};
use crate::Database;
use crate::error::{VfsError, VfsResult};
use crate::layout::BLOCK_BYTES;
use crate::options::UriOptions;
use crate::prefetch::FileFormat;
use crate::session::Session;
use crate::snapshot_holder::SnapshotSlot;

/// The header fields that SQLite compares after each shared lock, to validate its page cache.
const VERSION_FIELDS: (u64, usize) = (24, 16);
/// Differs from every real value of those fields, since no file has `u32::MAX` pages, and from the
/// all-ones value that SQLite keeps after a read error.
const UNMATCHED_VERSION: [u8; 16] = *b"\0\0\0\0\xff\xff\xff\xff\0\0\0\0\0\0\0\0";
/// The wheel sets it to `refuse`, since it cannot end a cursor that `sqlite3.Cursor` has made.
const CURSOR_SNAPSHOTS_PRAGMA: &CStr = c"porthold_cursor_snapshots";
/// SQLite allocates no more than this, so it cannot serialize a larger file.
const MAX_ALLOCATION_BYTES: u64 = i32::MAX as u64;

/// Returns whether `bytes`, from offset 0, has the page size that its header states. Otherwise SQLite
/// takes no page count from it: it unlocks the file, and reads page 1 again.
fn is_whole_header_page(bytes: &[u8]) -> bool {
    FileFormat::parse(bytes).is_some_and(|format| format.page_size == bytes.len() as u64)
}

/// The fields are dropped in order, and the first two borrow from `database`.
pub(super) struct OpenFile {
    guards: Vec<PageGuard<'static>>,
    pub session: Session<'static>,
    /// Present once the connection has called `porthold_execute`.
    pub script_queue: Option<Arc<SharedQueue>>,
    pub verified_scripts: VerifiedScripts,
    pub lock_wait: LockWait,
    pub dry_run_connection: Option<DryRunConnection>,
    pub database: Database,
    /// The object that SQLite knows this file by.
    object: *mut sqlite3_file,
    /// Where SQLite keeps the connection that uses the file.
    pub connection: *const *mut sqlite3,
    /// Only reported back to `PRAGMA mmap_size`: a page at any offset can be fetched.
    pub mmap_size: i64,
    must_invalidate_page_cache: bool,
    /// Whether SQLite's b-tree has read or committed page 1, and so has a positive page count.
    has_loaded_header: bool,
    /// Whether it had done so before the current request to begin a transaction.
    has_page_count: bool,
    /// The result of the current write transaction's commit checks, once they have run.
    is_commit_allowed: Option<bool>,
    /// Whether the library is running that pragma to its end for the application.
    pub is_running_incremental_vacuum: bool,
    /// Whether the current write transaction can return results before its commit.
    returns_rows_early: bool,
    /// The failure of such a commit. It is the result of `sqlite3_reset`, which drivers ignore, so
    /// the next statement fails with it too.
    unreported_failure: Option<VfsError>,
    /// Whether a write has failed, and SQLite has not completed a rollback since.
    has_failed_write: bool,
    /// Whether a commit has failed under this shared lock. SQLite had already dropped its journal.
    has_failed_commit: bool,
    /// The writes that were incomplete at a rollback under this shared lock.
    rolled_back_writes: Vec<*mut sqlite3_stmt>,
    /// Whether a rollback has kept the shared lock for a blob. If that was a virtual table's, SQLite
    /// closes it and still keeps the lock, for the next transaction.
    may_have_leaked_lock: bool,
    /// Whether a transaction began under an earlier one's lock, and has not used the file yet.
    pub has_inherited_lock: bool,
    /// Whether a statement must not read the outdated snapshot of an unfinished cursor or blob.
    pub refuses_cursor_snapshots: bool,
    /// The address of a statement that started under such a cursor and does not use the file, or 0. While
    /// it runs, the queries of its functions must not share that snapshot.
    pub unchecked_statement: usize,
    /// Whether another database's R-tree can leak the lock, which this file is not told of. Every
    /// read then marks the running statements.
    has_foreign_rtree: bool,
    /// The role to take once the connection is known to be allowed: a refusal must fence nobody.
    pending_mode: Option<OpenMode>,
    /// Whether the connection's locking mode can be exclusive without a pragma that the VFS refuses.
    may_inherit_locking_mode: bool,
    /// Whether the connection has compiled `PRAGMA page_count`, as `sqlite3_serialize` does.
    pub may_serialize: bool,
    /// SQLite's page size at that time, by which the call multiplies the page count.
    image_page_size: Option<i64>,
    /// Present once the open is complete.
    trace_registration: Option<TraceRegistration>,
}

impl OpenFile {
    pub fn new(
        object: *mut sqlite3_file,
        name: &str,
        parameters: &[(String, String)],
        is_read_only: bool,
    ) -> VfsResult<Self> {
        let uri_options = UriOptions::parse(parameters)?;
        if is_read_only && uri_options.mode == OpenMode::TakeOver {
            return Err(VfsError::Refused("takeover=1 requires a writable connection".into()));
        }
        let database = Database::resolve_uri(name, &uri_options)?;
        let mut options = uri_options.connection;
        options.is_read_only |= is_read_only || database.is_read_only();
        // SAFETY: the store is on the heap, and `database` keeps it alive longer than its borrowers.
        let store = unsafe { &*Arc::as_ptr(database.store()) };
        let mut session = Session::new(store, options, SnapshotSlot::new(database.store()))?;
        // SQLite takes the page size from a read of the header that holds no lock.
        session.preload_header()?;
        Ok(Self {
            guards: Vec::new(),
            session,
            script_queue: None,
            verified_scripts: VerifiedScripts::default(),
            lock_wait: LockWait::default(),
            dry_run_connection: None,
            database,
            object,
            connection: std::ptr::null(),
            mmap_size: 0,
            must_invalidate_page_cache: false,
            has_loaded_header: false,
            has_page_count: false,
            is_commit_allowed: None,
            is_running_incremental_vacuum: false,
            returns_rows_early: false,
            unreported_failure: None,
            has_failed_write: false,
            has_failed_commit: false,
            may_have_leaked_lock: false,
            has_inherited_lock: false,
            refuses_cursor_snapshots: false,
            unchecked_statement: 0,
            has_foreign_rtree: false,
            rolled_back_writes: Vec::new(),
            pending_mode: Some(uri_options.mode),
            may_inherit_locking_mode: false,
            may_serialize: false,
            image_page_size: None,
            trace_registration: None,
        })
    }

    pub fn get_connection(&self) -> RawConnection {
        // SAFETY: SQLite sends `SQLITE_FCNTL_PDB` as it opens the file, and calls a method of the
        // file only on the thread that is using that connection.
        unsafe { RawConnection::new(*self.connection.as_ref().expect("SQLite named the owner")) }
    }

    /// Completes the open, once SQLite has made the file one of its connection's databases.
    pub fn complete_open(&mut self) -> VfsResult<()> {
        let Some(mode) = self.pending_mode else { return Ok(()) };
        let (connection, options) = (self.get_connection(), self.session.options);
        let is_attached = connection.get_file(c"main") != self.object;
        let describe =
            |error| VfsError::Refused(format!("cannot open a scratch connection: {error}"));
        let trace_layout = TraceLayout::get().map_err(describe)?;
        let trace_layout = trace_layout.ok_or_else(|| VfsError::Refused(NO_TRACE_REASON.into()))?;
        // A database at a fixed LSN cannot become stale.
        if !matches!(options.position, Position::At(_)) {
            check_modules(trace_layout)?;
            if is_attached {
                connection.check_attach()?;
            }
            self.may_inherit_locking_mode = is_attached || is_exclusive_locking_compiled_in();
        }
        if self.trace_registration.is_none() {
            wrap_modules(connection, trace_layout);
            // SAFETY: this state is dropped as the file closes, and no other file's method is running.
            self.trace_registration =
                Some(unsafe { TraceRegistration::new(connection, self.object, trace_layout) });
        }
        self.check_locking_mode()?;
        self.database.acquire_role(mode, options.timeout)?;
        self.pending_mode = None;
        Ok(())
    }

    fn check_locking_mode(&self) -> VfsResult<()> {
        if !self.may_inherit_locking_mode {
            return Ok(());
        }
        self.run_untraced(|| self.get_connection().check_locking_mode())
    }

    fn run_untraced<T>(&self, run: impl FnOnce() -> T) -> T {
        match self.get_tracer() {
            Some(tracer) => tracer.run_untraced(run),
            None => run(),
        }
    }

    pub fn get_tracer(&self) -> Option<&Rc<Tracer>> {
        self.trace_registration.as_ref().map(|registration| &registration.tracer)
    }

    /// Resumes tracing after the application has set its own callback. Fails if a transaction may have
    /// ended meanwhile and left its snapshot.
    #[inline]
    pub fn restore_tracer(&self) -> VfsResult<()> {
        let Some(tracer) = self.get_tracer() else { return Ok(()) };
        if tracer.is_replaced()
            && self.session.get_snapshot_lsn().is_some()
            && self.session.pipeline.is_none()
            && !self.get_connection().is_vacuum_running()
            && self.get_connection().has_rtree_outside(self.object)
        {
            self.session.check_snapshot_is_current()?;
        }
        tracer.install_callback();
        Ok(())
    }

    /// Refuses a read under a lock that SQLite has kept from an earlier transaction.
    #[inline]
    pub fn check_held_lock(&mut self) -> VfsResult<()> {
        self.restore_tracer()?;
        if !self.rolled_back_writes.is_empty() {
            self.check_rolled_back_writes()?;
        }
        if self.may_have_leaked_lock {
            if self.get_connection().list_marked_statements().next().is_none() {
                self.session.check_snapshot_is_current()?;
            }
            self.may_have_leaked_lock = false;
        }
        if self.has_foreign_rtree {
            if !self.session.has_write_lock() && self.get_connection().has_only_unmarked_reads() {
                self.session.check_snapshot_is_current()?;
            }
            self.get_connection().mark_running_statements();
        }
        Ok(())
    }

    /// Refuses a read while a write is running that has lost its transaction. SQLite lets it go on,
    /// and it would change a page that `xFetch` has lent from the shared cache.
    #[cold]
    fn check_rolled_back_writes(&mut self) -> VfsResult<()> {
        let running: Vec<_> = self.get_connection().list_incomplete_writes().collect();
        self.rolled_back_writes.retain(|statement| running.contains(statement));
        if self.rolled_back_writes.is_empty() || self.session.is_writing() {
            return Ok(());
        }
        let text = "a write is unfinished whose transaction was rolled back; close its cursor";
        Err(VfsError::Refused(text.into()))
    }

    /// Returns whether the file is locked outside an explicit transaction, by a statement or by a leak.
    pub fn has_autocommit_lock(&self) -> bool {
        self.session.get_snapshot_lsn().is_some() && self.get_connection().is_autocommit()
    }

    /// Records a pragma that SQLite is compiling for this file.
    pub fn record_pragma(&mut self, name: &CStr, value: Option<&CStr>) {
        if name == CURSOR_SNAPSHOTS_PRAGMA {
            self.refuses_cursor_snapshots = value == Some(c"refuse");
        } else if value.is_some() {
            self.verified_scripts.record_pragma(name);
        }
        if name.to_bytes().eq_ignore_ascii_case(b"page_count") {
            self.may_serialize = true;
            self.image_page_size = self.get_page_size();
        }
    }

    fn get_page_size(&self) -> Option<i64> {
        let connection = self.get_connection();
        let schema = connection.find_schema(self.object)?;
        self.run_untraced(|| connection.get_page_size(schema))
    }

    /// Notes whether the failure of the open write transaction may go to a reset alone.
    fn record_early_results(&mut self) {
        self.returns_rows_early |= self.session.options.allows_autocommit_returning
            && self.session.has_write_lock()
            && self.get_connection().may_commit_in_reset();
    }

    /// Records the failure of a file method, whose code is `code`.
    #[cold]
    pub fn record_failure(&mut self, error: VfsError, code: c_int) {
        // The read of the header during the open has no connection yet.
        if let Some(tracer) = self.get_tracer() {
            tracer.record_failed_call(&error, code);
        }
        if [SQLITE_IOERR_WRITE, SQLITE_IOERR_TRUNCATE, SQLITE_FULL].contains(&code)
            && self.session.has_write_lock()
        {
            self.has_failed_write = true;
            self.guard_uncommitted_pages();
        }
        self.record_early_results();
        if let Some(pipeline) = &mut self.session.pipeline {
            pipeline.failure.get_or_insert(error);
        } else if std::mem::take(&mut self.returns_rows_early) {
            let reason = error.to_string();
            self.unreported_failure.get_or_insert(VfsError::EarlierCommit { code, reason });
        } else if self.session.get_snapshot_lsn().is_some() && self.is_serializing() {
            self.unreported_failure = Some(VfsError::IncompleteImage(error.to_string()));
        }
    }

    pub fn record_failed_commit(&mut self) {
        self.has_failed_commit = true;
        self.guard_uncommitted_pages();
    }

    /// Makes each later statement pass a check: at its start event, or at [`Self::check_pragma`].
    fn guard_uncommitted_pages(&self) {
        self.get_tracer().into_iter().for_each(Tracer::install_callback);
        self.request_end_events();
        self.get_connection().expire_statements();
    }

    /// Keeps a pragma from compiling while it could read an uncommitted header. Its run calls no
    /// file method, and has no start event after a change of the trace callback.
    pub fn check_pragma(&mut self, name: &CStr) -> VfsResult<()> {
        if let Some(tracer) = self.get_tracer() {
            if tracer.is_suspended() {
                return Ok(());
            }
            tracer.check_header_pragma(name)?;
        }
        if !self.has_uncommitted_pages() {
            return Ok(());
        }
        self.check_earlier_commit()?;
        Err(VfsError::UncommittedPages)
    }

    fn request_end_events(&self) {
        if let Some(tracer) = self.get_tracer() {
            tracer.request_end_events();
        }
    }

    /// Returns whether SQLite's pager is in its error state. Until the last cursor closes, it serves the
    /// changed header, and fails other reads with no call to the VFS.
    #[inline]
    pub fn has_uncommitted_pages(&self) -> bool {
        self.has_failed_commit || self.has_failed_write
    }

    #[inline]
    pub fn check_transaction_usable(&self) -> VfsResult<()> {
        self.get_tracer().map_or(Ok(()), |tracer| tracer.check_transaction_usable())
    }

    fn is_serializing(&self) -> bool {
        self.may_serialize && self.get_connection().is_serializing()
    }

    /// Loads the file for a `sqlite3_serialize`, which may ignore a read error. Fails if the call,
    /// which takes the page size before it locks the file, has an old one.
    pub fn prepare_image(&mut self) -> VfsResult<()> {
        let Some((old_size, new_size)) = self.image_page_size.zip(self.get_page_size()) else {
            let text = "sqlite3_serialize is refused, because PRAGMA page_size cannot run";
            return Err(VfsError::Refused(text.into()));
        };
        if old_size != new_size {
            return Err(VfsError::Refused(format!(
                "page_size has changed from {old_size} to {new_size}; repeat sqlite3_serialize"
            )));
        }
        if self.session.get_file_size() > MAX_ALLOCATION_BYTES {
            return Ok(());
        }
        self.session.preload_bytes(MAX_ALLOCATION_BYTES)
    }

    #[inline]
    pub fn has_unreported_failure(&self) -> bool {
        self.unreported_failure.is_some()
    }

    /// Fails, once, if the application may have missed the failure of a commit.
    pub fn check_earlier_commit(&mut self) -> VfsResult<()> {
        self.unreported_failure.take().map_or(Ok(()), Err)
    }

    pub fn acquire_shared_lock(&mut self) -> VfsResult<()> {
        self.lock_wait.check_failure()?;
        self.check_earlier_commit()?;
        self.check_locking_mode()?;
        self.complete_open()?;
        self.restore_tracer()?;
        self.session.begin_read()?;
        self.must_invalidate_page_cache |= self.session.take_page_cache_staleness();
        // The lock is the last request whose failure `sqlite3_serialize` reports.
        if self.is_serializing() {
            self.prepare_image().inspect_err(|_| self.session.end_read())?;
        }
        // A schema load or a backup locks with no running statement, and releases the lock itself.
        let connection = self.get_connection();
        self.has_foreign_rtree = self.session.pipeline.is_none()
            && connection.has_rtree_outside(self.object)
            && connection.list_running_statements().next().is_some();
        if self.has_foreign_rtree {
            connection.mark_running_statements();
        }
        Ok(())
    }

    /// Returns false where `autocommit_returning=1` asks for the behavior of a local file. That concerns
    /// only a write that delays a commit of this file.
    pub fn must_reset_busy_writes(&self) -> bool {
        !self.session.options.allows_autocommit_returning
            || !self.session.has_write_lock()
            || !self.get_connection().is_autocommit()
    }

    /// Returns true, once, if the statement that asks for the write lock must run again.
    ///
    /// SQLite decides whether the file is empty from the page count of its previous transaction, which
    /// is 0 at first. A `ROLLBACK TO` the savepoint that began the transaction then drops every table.
    pub fn take_restart_request(&mut self) -> bool {
        // `PRAGMA journal_mode` asks for the lock with no read of page 1.
        if self.has_page_count || !self.has_loaded_header {
            return false;
        }
        self.has_page_count = true;
        let connection = self.get_connection();
        self.session.pipeline.is_none()
            && !connection.is_autocommit()
            && !connection.has_transaction(self.object)
            && self.get_tracer().is_some_and(|tracer| {
                tracer.transaction.may_have_begun_with_savepoint()
                    && tracer.layout.count_executing_statements(connection) > 0
            })
    }

    pub fn acquire_reserved_lock(&mut self) -> VfsResult<()> {
        self.check_earlier_commit()?;
        let connection = self.get_connection();
        let must_commit_first = !self.session.options.allows_autocommit_returning;
        if must_commit_first {
            if connection.is_commit_deferred() {
                return Err(VfsError::Refused(DEFERRED_COMMIT_REASON.into()));
            }
            if let Some(reason) = connection.find_early_result_refusal() {
                return Err(VfsError::Refused(reason.into()));
            }
            if !self.is_running_incremental_vacuum && connection.is_autocommit_vacuum_running() {
                return Err(VfsError::Refused(PREPARED_VACUUM_REASON.into()));
            }
        }
        if self.session.pipeline.is_none()
            && let Some(tracer) = self.get_tracer()
        {
            if (must_commit_first || !connection.is_autocommit())
                && connection.has_busy_attached_write()
            {
                return Err(VfsError::Refused(BUSY_WRITE_REASON.into()));
            }
            add_savepoint_observer(connection, tracer)?;
        }
        self.is_commit_allowed = None;
        if !self.session.holds_lock() && !self.session.is_lock_reserved {
            self.acquire_write_lock()?;
        }
        self.session.begin_write().inspect_err(|_| self.session.end_write())?;
        self.may_have_leaked_lock = false;
        self.record_early_results();
        if must_commit_first {
            self.request_end_events();
        }
        Ok(())
    }

    /// Takes the write lock for a transaction that has read. Any other waits for it in the busy
    /// handler, where it has no snapshot that could become stale.
    fn acquire_write_lock(&mut self) -> VfsResult<()> {
        let connection = self.get_connection();
        if !connection.has_transaction(self.object) {
            // `PRAGMA journal_mode` asks for the lock too, and calls no busy handler.
            self.request_end_events();
            // SAFETY: this state is that of `object`, and is dropped as the file closes.
            unsafe { self.lock_wait.install_handler(connection, self.object) };
        } else if self.session.wait_for_lock(Duration::ZERO)? {
            return Ok(());
        } else {
            self.session.release_lock();
        }
        Err(VfsError::Locked)
    }

    /// Ends the write transaction, and the read transaction unless `keeps_snapshot`.
    #[inline]
    pub fn release_lock(&mut self, keeps_snapshot: bool) {
        self.returns_rows_early = false;
        self.has_failed_write = false;
        self.has_failed_commit &= keeps_snapshot;
        self.has_inherited_lock &= keeps_snapshot;
        self.has_foreign_rtree &= keeps_snapshot;
        if !keeps_snapshot {
            self.has_page_count = self.has_loaded_header;
            // With no `xFetch`, such a write may have changed SQLite's own cached pages.
            self.must_invalidate_page_cache |= !self.rolled_back_writes.is_empty();
            self.rolled_back_writes.clear();
        } else if self.session.has_write_lock() {
            // A commit has released the write lock by now.
            let connection = self.get_connection();
            self.request_end_events();
            self.rolled_back_writes = connection.list_incomplete_writes().collect();
            // With no `xFetch`, such a write would call no method for a page that SQLite has cached.
            if !self.rolled_back_writes.is_empty() {
                connection.drop_cached_pages();
            }
        }
        self.may_have_leaked_lock = keeps_snapshot
            && self.session.has_write_lock()
            && self.get_connection().has_open_blob();
        if self.may_have_leaked_lock {
            self.get_connection().mark_running_statements();
        }
        if keeps_snapshot { self.session.end_write() } else { self.session.end_read() }
    }

    /// As for [`Session::read_durable_bytes`].
    pub fn read_bytes(&mut self, offset: u64, output: &mut [u8]) -> VfsResult<bool> {
        // If SQLite has cached pages, this is its first read under the lock. The LSN decides, not
        // the header's change counter, which can repeat after a failover.
        if std::mem::take(&mut self.must_invalidate_page_cache)
            && (offset, output.len()) == VERSION_FIELDS
        {
            output.copy_from_slice(&UNMATCHED_VERSION);
            return Ok(true);
        }
        let is_complete = self.session.read_durable_bytes(offset, output)?;
        self.has_loaded_header |= offset == 0 && is_complete && is_whole_header_page(output);
        Ok(is_complete)
    }

    /// Returns cached bytes, which stay valid until [`Self::unpin_page`].
    #[inline]
    pub fn try_pin_page(&mut self, offset: u64, length: usize) -> Option<*const u8> {
        let guard = self.session.try_pin_block(offset, length)?;
        let page = guard[(offset % BLOCK_BYTES) as usize..].as_ptr();
        self.guards.push(guard);
        Some(page)
    }

    #[inline]
    pub fn unpin_page(&mut self, page: *const c_void) {
        let contains_page = |guard: &PageGuard<'_>| guard.as_ptr_range().contains(&page.cast());
        if let Some(index) = self.guards.iter().rposition(contains_page) {
            self.guards.swap_remove(index);
        }
    }

    /// Phase one of a commit. SQLite ignores errors in phase two of a commit to several databases.
    pub fn check_commit(&mut self) -> VfsResult<()> {
        // The rollback of a refused commit syncs again.
        if self.is_commit_allowed.is_some() {
            return Ok(());
        }
        let result = self.check_transaction();
        self.is_commit_allowed = Some(result.is_ok());
        // A rollback syncs too, and keeps the write lock if that fails. Phase two would still be refused.
        let Err(refusal) = result else { return Ok(()) };
        match self.session.has_original_change_counter() {
            Ok(true) => Ok(()),
            Ok(false) => Err(refusal),
            Err(_) => Err(VfsError::RefusedSync(refusal.to_string())),
        }
    }

    fn check_transaction(&self) -> VfsResult<()> {
        let connection = self.get_connection();
        if self.session.pipeline.is_none()
            && self.get_tracer().is_some_and(|tracer| tracer.may_have_missed_write())
            // With this option, a cursor that outlives `sqlite3_close` commits as on a local file.
            && (!self.session.options.allows_autocommit_returning || connection.is_commit_explicit())
        {
            return Err(VfsError::Refused(UNOBSERVED_WRITE_REASON.into()));
        }
        connection.check_other_databases(self.object)
    }

    pub fn commit_changes(&mut self) -> VfsResult<()> {
        if self.is_commit_allowed == Some(false) {
            return Err(VfsError::Refused("the transaction was refused earlier".into()));
        }
        self.record_early_results();
        self.session.commit_changes()?;
        self.has_loaded_header |= self.session.get_file_size() > 0;
        if self.session.pipeline.is_none()
            && let Some(tracer) = self.get_tracer()
        {
            tracer.record_file_commit(self.session.get_view_lsn());
        }
        Ok(())
    }
}
