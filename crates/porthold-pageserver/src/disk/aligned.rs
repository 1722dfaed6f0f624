//! Buffers for `O_DIRECT`.

use std::ops::{Deref, Range};

/// A multiple of the logical block size of common devices, as `O_DIRECT` requires.
const ALIGNMENT: usize = 4096;

/// Memory for the aligned range of a file that contains a requested range. It dereferences to the
/// requested bytes.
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
        let allocation = vec![0; requested.end.next_multiple_of(ALIGNMENT) + ALIGNMENT];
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

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.aligned_start..][self.requested.clone()]
    }
}
