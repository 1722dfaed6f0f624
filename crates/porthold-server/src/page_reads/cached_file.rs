//! File reads for [`ReadHandler::try_read`](crate::ReadHandler::try_read), which must not block.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// Fills `buffer` from the page cache, or returns false. A blocking read then reports any error.
pub fn read_cached(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    match preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
        Ok(length) => length == buffer.len(),
        // A file system that cannot tell, such as tmpfs, is assumed to be fast.
        Err(Errno::OPNOTSUPP) => file.read_exact_at(buffer, offset).is_ok(),
        Err(_) => false,
    }
}
