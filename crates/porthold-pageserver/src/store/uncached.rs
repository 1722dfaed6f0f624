//! Reads that come from the device, since the kernel's page cache can hide damage there.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::fs::{Advice, Mode, OFlags};

/// A multiple of the logical block size of common devices, as `O_DIRECT` requires.
const ALIGNMENT: usize = 4096;

/// Returns `range` of `file`. Fails with `UnexpectedEof` if the file ends earlier.
pub(super) fn read_uncached(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let length = range.end.saturating_sub(range.start) as usize;
    let padding = range.start as usize % ALIGNMENT;
    let aligned_start = range.start - padding as u64;
    let aligned_length = (padding + length).next_multiple_of(ALIGNMENT);
    let mut buffer = vec![0; aligned_length + ALIGNMENT];
    let buffer_start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
    let aligned = &mut buffer[buffer_start..][..aligned_length];
    if read_directly(file, aligned_start, aligned).is_ok_and(|count| count >= padding + length) {
        buffer.drain(..buffer_start + padding);
    } else {
        // The file system may lack `O_DIRECT`. This read reports any other error again.
        let evicted_length = (aligned_length as u64).try_into().ok();
        rustix::fs::fadvise(file, aligned_start, evicted_length, Advice::DontNeed).ok();
        file.read_exact_at(&mut buffer[..length], range.start)?;
    }
    buffer.truncate(length);
    Ok(buffer)
}

fn read_directly(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    // The file's name may have been removed, or given to another file.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
    File::from(rustix::fs::open(path, flags, Mode::empty())?).read_at(buffer, offset)
}
