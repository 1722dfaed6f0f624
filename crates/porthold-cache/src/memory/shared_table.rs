//! Table memory in the shared file, which the next process reuses with none of its contents.
//!
//! The kernel frees a killed process's private memory before it closes its sockets, so that time is
//! part of every restart's outage. See `journal/design/restart-outage.md`.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::sync::Arc;

use rustix::fs::FallocateFlags;

use super::region::Region;

/// A table is prepared in multiples of this, which is a multiple of every base page size.
pub(super) const CHUNK_BYTES: usize = 256 << 10;

/// Reserves space in the file system for `length` bytes of `file` from `offset`.
pub(crate) fn allocate_range(file: &File, offset: u64, length: usize) -> io::Result<()> {
    let allocate = || rustix::fs::fallocate(file, FallocateFlags::empty(), offset, length as u64);
    Ok(rustix::io::retry_on_intr(allocate)?)
}

/// A mapped part of the shared file, of which only a prefix may be accessed. The rest holds an earlier
/// process's bytes, or has no space in the file system, so that touching it could raise SIGBUS.
pub(crate) struct SharedTable {
    pub(super) region: Arc<Region>,
    pub(super) file: Arc<File>,
    file_offset: u64,
    prepared_bytes: usize,
}

impl SharedTable {
    pub(crate) fn map(file: Arc<File>, file_offset: u64, length: usize) -> io::Result<Self> {
        let region = Arc::new(Region::map_file(&file, file_offset, length)?);
        region.disable_recency_tracking();
        Ok(Self { region, file, file_offset, prepared_bytes: 0 })
    }

    /// Extends the accessible prefix with zeros to cover `used_bytes`, and returns its length.
    pub(super) fn prepare_prefix(&mut self, used_bytes: usize) -> usize {
        let start = self.prepared_bytes;
        let bytes = self.region.as_raw_slice();
        let end = used_bytes.next_multiple_of(CHUNK_BYTES).clamp(start, bytes.len());
        if allocate_range(&self.file, self.file_offset + start as u64, end - start).is_err() {
            return self.prepare_all();
        }
        // SAFETY: the range is mapped, and nothing accesses the bytes beyond the prefix.
        unsafe { bytes.cast::<u8>().add(start).write_bytes(0, end - start) };
        self.prepared_bytes = end;
        end
    }

    /// As [`Self::prepare_prefix`] for the whole table, with private memory that is not yet committed.
    /// Panics if the address space cannot be reserved.
    pub(super) fn prepare_all(&mut self) -> usize {
        // SAFETY: nothing accesses the bytes beyond the prefix.
        unsafe { self.region.make_suffix_private(self.prepared_bytes) }.expect("out of memory");
        self.prepared_bytes = self.region.as_raw_slice().len();
        self.prepared_bytes
    }
}
