//! Snapshots, reads, prefetches and pins.

use std::ffi::c_void;
use std::time::Duration;

use porthold_local::{Error, Lsn, PAGE_SIZE, PageId, Position, RequestId, Result, Snapshot};

use crate::arguments::{borrow_array, borrow_output, require_pointer};
use crate::attachment::{Reader, run_on_reader, run_read_on_reader};
use crate::status::Status;

/// The size of a page, in bytes.
pub const PORTHOLD_PAGE_SIZE: usize = 8192;
/// The most slices in one batch.
pub const PORTHOLD_MAX_SLICES: usize = 4096;

/// A position: the node's newest LSN, which is at least `lsn` and the session's token. It needs no
/// request while the node has confirmed the log's end within `max_staleness`.
pub const PORTHOLD_MIN: u32 = 0;
/// A position: at least every commit acknowledged before the call. It takes a round trip to the log,
/// and ignores `lsn`.
pub const PORTHOLD_LATEST: u32 = 1;
/// A position: exactly `lsn`.
pub const PORTHOLD_AT: u32 = 2;

const _: () = assert!(PORTHOLD_PAGE_SIZE == PAGE_SIZE);

/// A range of bytes in a page.
#[repr(C)]
pub struct Slice {
    /// The page's number, from 0.
    pub page: u64,
    /// The offset of the first byte.
    pub offset: u32,
    /// The number of bytes. With 0, only the page's LSN is read.
    pub length: u32,
}

#[inline]
fn convert_position(position: u32, lsn: u64) -> Result<Position> {
    match position {
        PORTHOLD_MIN => Ok(Position::Min(Lsn(lsn))),
        PORTHOLD_LATEST => Ok(Position::Latest),
        PORTHOLD_AT => Ok(Position::At(Lsn(lsn))),
        _ => Err(Error::Invalid(format!(
            "position={position} is not PORTHOLD_MIN, PORTHOLD_LATEST or PORTHOLD_AT"
        ))),
    }
}

/// Chooses the LSN of a snapshot at `position`, one of the three constants. A snapshot is only that
/// number. It stays readable for the cluster's `retention`, or while it is pinned.
///
/// `session` points to a token, at first 0, which each snapshot and commit advances so that the session
/// never goes backwards. If it is NULL, the reader's own token is used.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_take_snapshot(
    reader: Option<&mut Reader>,
    session: Option<&mut u64>,
    position: u32,
    lsn: u64,
    snapshot: Option<&mut u64>,
) -> Status {
    run_read_on_reader(reader, |reader| {
        let snapshot = require_pointer(snapshot, "snapshot")?;
        let position = convert_position(position, lsn)?;
        let result = reader.run_in_session(session, |it, session| it.snapshot(session, position));
        *snapshot = result?.lsn().0;
        Ok(())
    })
}

/// Copies `length` bytes from `offset` in `page`, as of `snapshot`. A hit makes no system call.
/// `page_lsn`, which may be NULL, gets the LSN of the page's last change, or 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_read_page(
    reader: Option<&mut Reader>,
    snapshot: u64,
    page: u64,
    offset: usize,
    output: *mut c_void,
    length: usize,
    page_lsn: Option<&mut u64>,
) -> Status {
    run_read_on_reader(reader, |reader| {
        // SAFETY: by the header's contract.
        let output = unsafe { borrow_output(output.cast(), length, "output") }?;
        let snapshot = Snapshot::from_lsn(Lsn(snapshot));
        let lsn = reader.inner.read(snapshot, PageId(page), offset, output)?;
        if let Some(page_lsn) = page_lsn {
            *page_lsn = lsn.0;
        }
        Ok(())
    })
}

/// The buffers of a batch.
struct BatchOutput<'a> {
    bytes: &'a mut [u8],
    page_lsns: &'a mut [Lsn],
}

impl BatchOutput<'_> {
    /// # Safety
    ///
    /// As [`borrow_output`], for both arrays.
    #[inline]
    unsafe fn borrow(
        output: *mut c_void,
        output_length: usize,
        page_lsns: *mut u64,
        slice_count: usize,
    ) -> Result<Self> {
        // SAFETY: by the caller's contract, and `Lsn` is a transparent `u64`.
        unsafe {
            Ok(Self {
                bytes: borrow_output(output.cast(), output_length, "output")?,
                page_lsns: borrow_output(page_lsns.cast(), slice_count, "page_lsns")?,
            })
        }
    }
}

/// Stores `slices` in `reader.slices`.
///
/// # Safety
///
/// As [`borrow_array`].
#[inline]
unsafe fn load_slices(reader: &mut Reader, slices: *const Slice, slice_count: usize) -> Result<()> {
    if slice_count > PORTHOLD_MAX_SLICES {
        let text = format!("slice_count={slice_count} exceeds {PORTHOLD_MAX_SLICES}");
        return Err(Error::Invalid(text));
    }
    // SAFETY: by the caller's contract.
    let slices = unsafe { borrow_array(slices, slice_count, "slices") }?;
    reader.slices.clear();
    reader.slices.extend(slices.iter().map(|slice| {
        porthold_local::Slice::new(PageId(slice.page), slice.offset as usize, slice.length as usize)
    }));
    Ok(())
}

/// Copies `slices`, packed in order, to `output`, and one LSN for each to `page_lsns`. The node fetches
/// their misses in parallel.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_read_batch(
    reader: Option<&mut Reader>,
    snapshot: u64,
    slices: *const Slice,
    slice_count: usize,
    output: *mut c_void,
    output_length: usize,
    page_lsns: *mut u64,
) -> Status {
    run_read_on_reader(reader, |reader| {
        // SAFETY: by the header's contract.
        unsafe { load_slices(reader, slices, slice_count) }?;
        // SAFETY: by the header's contract.
        let output = unsafe { BatchOutput::borrow(output, output_length, page_lsns, slice_count) }?;
        let snapshot = Snapshot::from_lsn(Lsn(snapshot));
        reader.inner.read_batch(snapshot, &reader.slices, output.bytes, output.page_lsns)
    })
}

/// Asks the node to load up to 65,536 `pages` if it has spare capacity. It is only a hint, and never waits.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_prefetch_pages(
    reader: Option<&mut Reader>,
    pages: *const u64,
    page_count: usize,
) -> Status {
    run_on_reader(reader, |reader| {
        // SAFETY: by the header's contract, and `PageId` is a transparent `u64`.
        reader.inner.prefetch(unsafe { borrow_array(pages.cast(), page_count, "pages") }?)
    })
}

/// Keeps `snapshot` readable on every node for at least `ttl_ms`, and gets the pin's id.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_pin_snapshot(
    reader: Option<&mut Reader>,
    snapshot: u64,
    ttl_ms: u64,
    pin: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        let pin = require_pointer(pin, "pin")?;
        *pin = reader.inner.pin(Lsn(snapshot), Duration::from_millis(ttl_ms))?;
        Ok(())
    })
}

/// Makes `pin` expire `ttl_ms` from now, at the earliest.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_renew_pin(reader: Option<&mut Reader>, pin: u64, ttl_ms: u64) -> Status {
    run_on_reader(reader, |reader| reader.inner.renew_pin(pin, Duration::from_millis(ttl_ms)))
}

/// Removes `pin`.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_release_pin(reader: Option<&mut Reader>, pin: u64) -> Status {
    run_on_reader(reader, |reader| reader.inner.unpin(pin))
}

/// As `porthold_take_snapshot`, without blocking. If `*request` is then 0, `*snapshot` is set.
/// Otherwise call `porthold_finish_snapshot`.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_start_snapshot(
    reader: Option<&mut Reader>,
    session: Option<&mut u64>,
    position: u32,
    lsn: u64,
    snapshot: Option<&mut u64>,
    request: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        let snapshot = require_pointer(snapshot, "snapshot")?;
        let request = require_pointer(request, "request")?;
        let position = convert_position(position, lsn)?;
        *request = 0;
        reader.run_in_session(session, |reader, session| {
            match reader.try_snapshot(session, position) {
                Some(chosen) => *snapshot = chosen.lsn().0,
                None => *request = reader.start_snapshot(session, position)?.0,
            }
            Ok(())
        })
    })
}

/// Gets the result of `porthold_start_snapshot`, which was given the same `session`.
#[unsafe(no_mangle)]
pub extern "C" fn porthold_finish_snapshot(
    reader: Option<&mut Reader>,
    request: u64,
    session: Option<&mut u64>,
    snapshot: Option<&mut u64>,
) -> Status {
    run_on_reader(reader, |reader| {
        let snapshot = require_pointer(snapshot, "snapshot")?;
        let result = reader
            .run_in_session(session, |it, session| it.finish_snapshot(RequestId(request), session));
        *snapshot = result?.lsn().0;
        Ok(())
    })
}

/// As `porthold_read_batch`, without blocking: copies the hits, and asks the node for the misses. If
/// `*request` is then 0, there was no miss. Otherwise call `porthold_finish_read`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_start_read(
    reader: Option<&mut Reader>,
    snapshot: u64,
    slices: *const Slice,
    slice_count: usize,
    output: *mut c_void,
    output_length: usize,
    page_lsns: *mut u64,
    request: Option<&mut u64>,
) -> Status {
    run_read_on_reader(reader, |reader| {
        let request = require_pointer(request, "request")?;
        // SAFETY: by the header's contract.
        unsafe { load_slices(reader, slices, slice_count) }?;
        // SAFETY: by the header's contract.
        let output = unsafe { BatchOutput::borrow(output, output_length, page_lsns, slice_count) }?;
        let snapshot = Snapshot::from_lsn(Lsn(snapshot));
        let started =
            reader.inner.start_read(snapshot, &reader.slices, output.bytes, output.page_lsns)?;
        *request = started.map_or(0, |id| id.0);
        Ok(())
    })
}

/// Adds the misses of `porthold_start_read` to the buffers that it was given.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn porthold_finish_read(
    reader: Option<&mut Reader>,
    request: u64,
    slice_count: usize,
    output: *mut c_void,
    output_length: usize,
    page_lsns: *mut u64,
) -> Status {
    run_on_reader(reader, |reader| {
        // SAFETY: by the header's contract.
        let output = unsafe { BatchOutput::borrow(output, output_length, page_lsns, slice_count) }?;
        reader.inner.finish_read(RequestId(request), output.bytes, output.page_lsns)
    })
}
