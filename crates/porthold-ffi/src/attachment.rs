//! A reader's lifetime and settings.

use std::ffi::{OsStr, c_char};
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use porthold_core::CancellationGuard;
use porthold_local::{AttachOptions, Lsn, Result, Session};

use crate::arguments::{borrow_string, borrow_text, require_pointer};
use crate::status::{Status, report_bug, run_catching_panics, run_guarded, silence_panics};

/// One thread's attachment to a node's cache. It reconnects by itself after the node restarts.
pub struct Reader {
    pub(crate) inner: porthold_local::Reader,
    /// The session of calls that pass none.
    session: Session,
    /// Reused for each batch.
    pub(crate) slices: Vec<porthold_local::Slice>,
    has_panicked: bool,
}

impl Reader {
    fn new(inner: porthold_local::Reader, session: Session) -> Box<Self> {
        Box::new(Self { inner, session, slices: Vec::new(), has_panicked: false })
    }

    /// Runs `call` in the session of `token`, which it advances, or else in the reader's own.
    #[inline]
    pub(crate) fn run_in_session<T>(
        &mut self,
        token: Option<&mut u64>,
        call: impl FnOnce(&mut porthold_local::Reader, &Session) -> T,
    ) -> T {
        let Some(token) = token else { return call(&mut self.inner, &self.session) };
        let session = Session::from_token(Lsn(*token));
        let result = call(&mut self.inner, &session);
        *token = session.get_token().0;
        result
    }
}

/// As [`run_guarded`], for a call on `reader`. A panic may have broken its invariants, so every later
/// call fails too.
#[inline]
pub(crate) fn run_on_reader(
    reader: Option<&mut Reader>,
    body: impl FnOnce(&mut Reader) -> Result<()>,
) -> Status {
    let _cancellation = CancellationGuard::new();
    run_read_on_reader(reader, body)
}

/// As [`run_on_reader`], without the cost of disabling cancellation in a hit. Starting and finishing a
/// request disable it.
#[inline]
pub(crate) fn run_read_on_reader(
    reader: Option<&mut Reader>,
    body: impl FnOnce(&mut Reader) -> Result<()>,
) -> Status {
    let Some(reader) = reader else { return run_guarded(|| require_pointer(None, "reader")) };
    if reader.has_panicked {
        return report_bug("an earlier call on this reader failed; detach it");
    }
    let status = run_catching_panics(|| body(reader));
    if status == Status::PortholdInternal {
        reader.has_panicked = true;
    }
    status
}

/// The settings of `porthold_attach`. A field that is 0 or NULL has its default.
#[repr(C)]
pub struct Options {
    /// One of the cluster's tokens. By default it is read from the credentials that the cluster file names.
    pub token: *const c_char,
    /// The time limit of each request, with its retries. The default is 1,000.
    pub timeout_ms: u32,
    /// How long `porthold_attach` waits for the node. The default is 10,000.
    pub attach_timeout_ms: u32,
}

/// Counts since a reader attached. A forked child starts with those of its parent.
#[repr(C)]
pub struct Statistics {
    /// Slices that were copied from shared memory.
    pub hit_count: u64,
    /// Slices that were requested from the node.
    pub miss_count: u64,
    /// Requests sent, retries included.
    pub request_count: u64,
    /// Attempts that followed a failed one.
    pub retry_count: u64,
    /// Completed handshakes: one, and another after each lost connection or `fork`.
    pub attach_count: u64,
}

fn convert_timeout(timeout_ms: u32, default: Duration) -> Duration {
    if timeout_ms == 0 { default } else { Duration::from_millis(timeout_ms.into()) }
}

/// # Safety
///
/// `options.token` is null or a valid string.
unsafe fn convert_options(options: Option<&Options>) -> Result<AttachOptions> {
    let mut converted = AttachOptions::default();
    let Some(options) = options else { return Ok(converted) };
    if !options.token.is_null() {
        // SAFETY: by the caller's contract.
        converted.token = Some(unsafe { borrow_text(options.token, "token") }?.into());
    }
    converted.timeout = convert_timeout(options.timeout_ms, converted.timeout);
    converted.attach_timeout = convert_timeout(options.attach_timeout_ms, converted.attach_timeout);
    Ok(converted)
}

/// Attaches to the compute `node_name`, which runs on this machine. `cluster_path` is a cluster file or
/// a directory of `porthold up`. `options` may be NULL. After an error, `*reader` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_attach(
    cluster_path: *const c_char,
    node_name: *const c_char,
    options: Option<&Options>,
    reader: Option<&mut *mut Reader>,
) -> Status {
    run_guarded(|| {
        silence_panics();
        let reader = require_pointer(reader, "reader")?;
        *reader = std::ptr::null_mut();
        // SAFETY: by the header's contract.
        let cluster_path = unsafe { borrow_string(cluster_path, "cluster_path") }?;
        // SAFETY: by the header's contract.
        let node_name = unsafe { borrow_text(node_name, "node_name") }?;
        // SAFETY: by the header's contract.
        let options = unsafe { convert_options(options) }?;
        let cluster_path = OsStr::from_bytes(cluster_path.to_bytes());
        let inner = porthold_local::Reader::attach(cluster_path, node_name, options)?;
        *reader = Box::into_raw(Reader::new(inner, Session::default()));
        Ok(())
    })
}

/// Creates a reader for another thread. It shares the mapping of `reader`, and starts with its session.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_clone_reader(
    reader: Option<&mut Reader>,
    clone: Option<&mut *mut Reader>,
) -> Status {
    run_on_reader(reader, |reader| {
        let clone = require_pointer(clone, "clone")?;
        *clone = std::ptr::null_mut();
        let session = Session::from_token(reader.session.get_token());
        *clone = Box::into_raw(Reader::new(reader.inner.try_clone()?, session));
        Ok(())
    })
}

/// Frees `reader`, which may be NULL, and its requests. Its pins stay until they expire.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_detach(reader: Option<Box<Reader>>) {
    run_guarded(|| {
        drop(reader);
        Ok(())
    });
}

/// Sets the time limit of each later request. As in `porthold_options`, 0 means the default.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_set_timeout(reader: Option<&mut Reader>, timeout_ms: u32) -> Status {
    run_on_reader(reader, |reader| {
        reader.inner.set_timeout(convert_timeout(timeout_ms, AttachOptions::default().timeout));
        Ok(())
    })
}

/// Gets the number of pages in the database.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_get_page_count(
    reader: Option<&mut Reader>,
    page_count: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        *require_pointer(page_count, "page_count")? = reader.inner.page_count();
        Ok(())
    })
}

/// Gets the reader's counters.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_get_statistics(
    reader: Option<&mut Reader>,
    statistics: Option<&mut Statistics>,
) -> Status {
    run_on_reader(reader, |reader| {
        let counts = reader.inner.get_statistics();
        *require_pointer(statistics, "statistics")? = Statistics {
            hit_count: counts.hit_count,
            miss_count: counts.miss_count,
            request_count: counts.request_count,
            retry_count: counts.retry_count,
            attach_count: counts.attach_count,
        };
        Ok(())
    })
}
