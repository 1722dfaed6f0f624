//! Buffers for `O_DIRECT`.

use std::cell::RefCell;
use std::ops::{Deref, Range};

/// A multiple of the logical block size of common devices, as `O_DIRECT` requires.
const ALIGNMENT: usize = 4096;
/// Allocations of this size are reused, which saves zeroing them. It fits a block with a whole page.
const REUSED_BYTES: usize = 5 * ALIGNMENT;
const MAX_SPARE_ALLOCATIONS: usize = 64;

thread_local! {
    static SPARE_ALLOCATIONS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Memory for the aligned range of a file that contains a requested range. It dereferences to the
/// requested bytes, which are arbitrary until a read has filled them.
pub(crate) struct AlignedBuffer {
    allocation: Vec<u8>,
    /// Where the aligned range starts in `allocation`, and in the file.
    aligned_start: usize,
    aligned_file_offset: u64,
    /// The requested bytes, within the aligned range.
    requested: Range<usize>,
}

impl AlignedBuffer {
    pub(super) fn new(range: Range<u64>) -> Self {
        let padding = range.start as usize % ALIGNMENT;
        let requested = padding..padding + range.end.saturating_sub(range.start) as usize;
        let size_bytes = requested.end.next_multiple_of(ALIGNMENT) + ALIGNMENT;
        let allocation = if size_bytes <= REUSED_BYTES {
            SPARE_ALLOCATIONS.with_borrow_mut(Vec::pop).unwrap_or_else(|| vec![0; REUSED_BYTES])
        } else {
            vec![0; size_bytes]
        };
        Self {
            aligned_start: allocation.as_ptr().addr().wrapping_neg() % ALIGNMENT,
            aligned_file_offset: range.start - padding as u64,
            allocation,
            requested,
        }
    }

    /// Returns the file offset and the memory of the aligned range.
    pub(super) fn get_aligned_target(&mut self) -> (u64, &mut [u8]) {
        let length = self.requested.end.next_multiple_of(ALIGNMENT);
        (self.aligned_file_offset, &mut self.allocation[self.aligned_start..][..length])
    }

    /// Returns the file offset and the memory of the requested range.
    pub(super) fn get_requested_target(&mut self) -> (u64, &mut [u8]) {
        let offset = self.aligned_file_offset + self.requested.start as u64;
        (offset, &mut self.allocation[self.aligned_start..][self.requested.clone()])
    }

    /// Returns whether a read of the aligned range that returned `read_bytes` has every requested byte.
    pub(super) fn is_filled_by(&self, read_bytes: usize) -> bool {
        read_bytes >= self.requested.end
    }
}

impl Drop for AlignedBuffer {
    fn drop(&mut self) {
        // The list is gone if the thread is exiting.
        _ = SPARE_ALLOCATIONS.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if self.allocation.len() == REUSED_BYTES && spares.len() < MAX_SPARE_ALLOCATIONS {
                spares.push(std::mem::take(&mut self.allocation));
            }
        });
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.aligned_start..][self.requested.clone()]
    }
}
