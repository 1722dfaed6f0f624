//! Building and sending commits.

use std::ffi::{CString, c_char, c_void};

use porthold_local::{Error, Lsn, PAGE_SIZE, PageId, RequestId, Result};

use crate::arguments::{borrow_array, borrow_string, require_pointer};
use crate::attachment::{Reader, run_on_reader};
use crate::status::{Status, run_guarded, silence_panics};

/// An atomic commit: an id, and operations that apply in order. An id has one outcome, however often it
/// is sent. If adding an operation fails, so does sending, with the same error.
///
/// Adding one fails once the commit has been sent. If an attempt may have committed, without that
/// operation, sending then gives `PORTHOLD_UNKNOWN`, which only `porthold_resume_commit` can settle.
pub struct Commit {
    id: CString,
    /// The first error in building it, so that a commit is never sent without one of its operations.
    inner: Result<porthold_local::Commit>,
    was_sent: bool,
    /// Whether an operation was refused because of `was_sent`. `inner` still tracks the earlier attempts.
    has_late_operation: bool,
}

impl Commit {
    fn get_inner(&mut self) -> Result<&mut porthold_local::Commit> {
        self.inner.as_mut().map_err(|error| error.clone())
    }

    /// Returns the commit, unless it lacks an operation. No further one can be added.
    fn prepare_send(&mut self) -> Result<&mut porthold_local::Commit> {
        self.was_sent = true;
        self.check_operations()?;
        self.get_inner()
    }

    /// Fails if an operation was added after the commit had been sent.
    fn check_operations(&mut self) -> Result<()> {
        if self.has_late_operation {
            self.get_inner()?.resolve_outcome(Err(describe_late_operation()))?;
        }
        Ok(())
    }
}

fn describe_late_operation() -> Error {
    Error::Invalid("the commit has been sent, so no operation can be added".into())
}

fn store_commit(
    output: Option<&mut *mut Commit>,
    create: impl FnOnce() -> Result<porthold_local::Commit>,
) -> Status {
    run_guarded(|| {
        silence_panics();
        let output = require_pointer(output, "commit")?;
        *output = std::ptr::null_mut();
        let inner = create()?;
        let id = CString::new(inner.id()).expect("an id is a C string or a UUID");
        let commit = Commit { id, inner: Ok(inner), was_sent: false, has_late_operation: false };
        *output = Box::into_raw(Box::new(commit));
        Ok(())
    })
}

fn append_operation(
    commit: Option<&mut Commit>,
    append: impl FnOnce(porthold_local::Commit) -> Result<porthold_local::Commit>,
) -> Status {
    run_guarded(|| {
        let commit = require_pointer(commit, "commit")?;
        if commit.was_sent {
            commit.has_late_operation = true;
            return Err(describe_late_operation());
        }
        let inner =
            std::mem::replace(&mut commit.inner, Err(Error::Unsupported("a failed commit")));
        commit.inner = inner.and_then(append).and_then(|inner| inner.check_limits().map(|_| inner));
        commit.get_inner().map(drop)
    })
}

/// # Safety
///
/// As [`borrow_array`].
unsafe fn borrow_page_bytes<'a>(
    offset: usize,
    bytes: *const c_void,
    length: usize,
) -> Result<&'a [u8]> {
    if offset.saturating_add(length) > PAGE_SIZE {
        let text = format!("offset={offset} length={length} ends past page_size={PAGE_SIZE}");
        return Err(Error::Invalid(text));
    }
    // SAFETY: by the caller's contract.
    unsafe { borrow_array(bytes.cast(), length, "bytes") }
}

/// Creates an empty commit with an `id` that has never been sent. If `id` is NULL, it is a new UUIDv7,
/// which suits any rate of commits.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_create_commit(
    id: *const c_char,
    commit: Option<&mut *mut Commit>,
) -> Status {
    store_commit(commit, || {
        if id.is_null() {
            return Ok(porthold_local::Commit::new());
        }
        // SAFETY: by the header's contract.
        Ok(porthold_local::Commit::with_id(unsafe { borrow_string(id, "id") }?.to_bytes(), None))
    })
}

/// Creates an empty commit with an `id` that may have been sent, for example before a crash. Add the
/// operations of the first attempt, and send it to learn the outcome.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_resume_commit(
    id: *const c_char,
    commit: Option<&mut *mut Commit>,
) -> Status {
    store_commit(commit, || {
        // SAFETY: by the header's contract.
        Ok(porthold_local::Commit::resume(unsafe { borrow_string(id, "id") }?.to_bytes(), None))
    })
}

/// Frees `commit`, which may be NULL.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_free_commit(commit: Option<Box<Commit>>) {
    drop(commit);
}

/// Gets the commit's id, which is valid until the commit is freed.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_get_commit_id(
    commit: Option<&Commit>,
    id: Option<&mut *const c_char>,
) -> Status {
    run_guarded(|| {
        *require_pointer(id, "id")? = require_pointer(commit, "commit")?.id.as_ptr();
        Ok(())
    })
}

/// Adds an operation that stores `bytes` at `offset` in `page`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_write_bytes(
    commit: Option<&mut Commit>,
    page: u64,
    offset: usize,
    bytes: *const c_void,
    length: usize,
) -> Status {
    append_operation(commit, |commit| {
        // SAFETY: by the header's contract.
        let bytes = unsafe { borrow_page_bytes(offset, bytes, length) }?;
        Ok(commit.write_bytes(PageId(page), offset, bytes))
    })
}

/// Adds an operation that adds `delta` to the little-endian `int64_t` at `offset` in `page`. Overflow is
/// a conflict.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_add_int64(
    commit: Option<&mut Commit>,
    page: u64,
    offset: usize,
    delta: i64,
) -> Status {
    append_operation(commit, |commit| Ok(commit.add_i64(PageId(page), offset, delta)))
}

/// Adds an operation that sets `page_count` pages from `first_page` to zeros.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_discard_pages(
    commit: Option<&mut Commit>,
    first_page: u64,
    page_count: u64,
) -> Status {
    append_operation(commit, |commit| Ok(commit.discard_pages(PageId(first_page), page_count)))
}

/// Adds an operation that conflicts unless `page` has `bytes` at `offset`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_check_bytes(
    commit: Option<&mut Commit>,
    page: u64,
    offset: usize,
    bytes: *const c_void,
    length: usize,
) -> Status {
    append_operation(commit, |commit| {
        // SAFETY: by the header's contract.
        let bytes = unsafe { borrow_page_bytes(offset, bytes, length) }?;
        Ok(commit.check_bytes(PageId(page), offset, bytes))
    })
}

/// Adds an operation that conflicts if the little-endian `int64_t` at `offset` in `page` is below `minimum`.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_check_minimum(
    commit: Option<&mut Commit>,
    page: u64,
    offset: usize,
    minimum: i64,
) -> Status {
    append_operation(commit, |commit| Ok(commit.check_minimum(PageId(page), offset, minimum)))
}

/// Adds an operation that conflicts if another commit has changed `page` after `lsn`.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_check_lsn(commit: Option<&mut Commit>, page: u64, lsn: u64) -> Status {
    append_operation(commit, |commit| Ok(commit.check_lsn(PageId(page), Lsn(lsn))))
}

/// Commits, and returns once the commit is durable. A replica forwards it to the primary. Later
/// snapshots of `session`, which is as in `porthold_take_snapshot`, see it. `lsn`, which may be NULL,
/// gets its LSN.
///
/// After `PORTHOLD_UNKNOWN`, `PORTHOLD_EXPIRED` or `PORTHOLD_INTERNAL` the outcome is open. After any
/// other error of a valid call, no attempt of the commit has committed, or will.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_send_commit(
    reader: Option<&mut Reader>,
    session: Option<&mut u64>,
    commit: Option<&mut Commit>,
    lsn: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        let commit = require_pointer(commit, "commit")?;
        let inner = commit.prepare_send()?;
        store_lsn(lsn, reader.run_in_session(session, |it, session| it.commit(session, inner))?);
        Ok(())
    })
}

fn store_lsn(output: Option<&mut u64>, lsn: Lsn) {
    if let Some(output) = output {
        *output = lsn.0;
    }
}

/// As `porthold_send_commit`, without blocking. Call `porthold_finish_commit` next.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_start_commit(
    reader: Option<&mut Reader>,
    session: Option<&mut u64>,
    commit: Option<&mut Commit>,
    request: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        let commit = require_pointer(commit, "commit")?;
        let request = require_pointer(request, "request")?;
        let inner = commit.prepare_send()?;
        *request = reader.run_in_session(session, |it, session| it.start_commit(session, inner))?.0;
        Ok(())
    })
}

/// Gets the result of `porthold_start_commit`, which was given the same `session` and `commit`.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_finish_commit(
    reader: Option<&mut Reader>,
    request: u64,
    session: Option<&mut u64>,
    commit: Option<&mut Commit>,
    lsn: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        let commit = require_pointer(commit, "commit")?;
        let inner = commit.get_inner()?;
        let result = reader.run_in_session(session, |reader, session| {
            reader.finish_commit(RequestId(request), session, inner)
        });
        commit.check_operations()?;
        store_lsn(lsn, result?);
        Ok(())
    })
}
