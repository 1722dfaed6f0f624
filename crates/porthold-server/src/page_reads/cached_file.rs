//! File reads for [`ReadHandler::start_read`](crate::ReadHandler::start_read), which must neither
//! block nor use the device.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use memmap2::{MmapOptions, MmapRaw};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use smallvec::{SmallVec, smallvec};

/// Tells which parts of a file are in the kernel's page cache. A read with `RWF_NOWAIT` cannot: it
/// starts the I/O for which it refuses to wait.
#[derive(Debug)]
pub struct CacheProbe {
    /// Only `mincore` uses it, so it takes no memory. Without it, nothing counts as cached.
    mapping: Option<MmapRaw>,
}

impl CacheProbe {
    /// Creates a probe for the first `size_bytes` of `file`, which may be shorter.
    pub fn new(file: &File, size_bytes: u64) -> Self {
        let mapping = MmapOptions::new().len(size_bytes as usize).map_raw_read_only(file);
        Self {
            mapping: mapping.inspect_err(|error| tracing::warn!(%error, "cannot map a file")).ok(),
        }
    }

    /// Fills `buffer` from the page cache of the probe's `file`, or returns false. A blocking read
    /// then reports any error.
    pub fn read_cached(&self, file: &File, offset: u64, buffer: &mut [u8]) -> bool {
        self.is_cached(offset as usize, buffer.len()) && read_cached(file, offset, buffer)
    }

    #[allow(unsafe_code)]
    fn is_cached(&self, offset: usize, length: usize) -> bool {
        let Some(mapping) = &self.mapping else { return false };
        let page_bytes = rustix::param::page_size();
        let start = offset - offset % page_bytes;
        let Some(end) = offset.checked_add(length).filter(|&end| end <= mapping.len()) else {
            return false;
        };
        let mut states: SmallVec<[u8; 16]> = smallvec![0; (end - start).div_ceil(page_bytes)];
        let address = mapping.as_mut_ptr().wrapping_add(start);
        // SAFETY: The range is aligned and within the mapping, and `states` has a byte for each page.
        let status = unsafe { libc::mincore(address.cast(), end - start, states.as_mut_ptr()) };
        status == 0 && states.iter().all(|state| state & 1 == 1)
    }
}

/// Fills `buffer` from the page cache, or returns false. A blocking read then reports any error.
fn read_cached(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    match preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
        Ok(length) => length == buffer.len(),
        // A file system that cannot tell, such as tmpfs, is assumed to be fast.
        Err(Errno::OPNOTSUPP) => file.read_exact_at(buffer, offset).is_ok(),
        Err(_) => false,
    }
}
