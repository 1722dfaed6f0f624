//! A file that is read from the kernel's page cache, or past it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};

use porthold_server::CacheProbe;
use rustix::fs::{Advice, Mode, OFlags};

use super::AlignedBuffer;

#[derive(Debug)]
pub(crate) struct ImmutableFile {
    /// Has no readahead, which would read up to megabytes that no queue has admitted.
    pub(super) buffered: Arc<File>,
    /// The same file with `O_DIRECT`, once it was needed.
    direct: OnceLock<Arc<File>>,
    probe: CacheProbe,
}

impl ImmutableFile {
    pub fn new(file: File, size_bytes: u64) -> Self {
        rustix::fs::fadvise(&file, 0, None, Advice::Random).ok();
        let probe = CacheProbe::new(&file, size_bytes);
        Self { buffered: Arc::new(file), direct: OnceLock::new(), probe }
    }

    /// Fills `buffer` through the page cache. Blocks.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.buffered.read_exact_at(buffer, offset)
    }

    /// Returns `range` if all of it is in the page cache. It starts no I/O on the device.
    pub fn read_cached(&self, range: Range<u64>) -> Option<AlignedBuffer> {
        let mut buffer = AlignedBuffer::new(range);
        let (offset, requested) = buffer.get_requested_target();
        self.probe.read_cached(&self.buffered, offset, requested).then_some(buffer)
    }

    /// Reads `range` from the device, since the page cache can hide damage there. Blocks. Fails with
    /// `UnexpectedEof` if the file ends earlier.
    pub fn read_uncached(&self, range: Range<u64>) -> io::Result<AlignedBuffer> {
        let mut buffer = AlignedBuffer::new(range);
        let (aligned_offset, aligned) = buffer.get_aligned_target();
        let aligned_length = aligned.len() as u64;
        let outcome = self.open_direct().and_then(|file| file.read_at(aligned, aligned_offset));
        if !outcome.is_ok_and(|read_bytes| buffer.is_filled_by(read_bytes)) {
            // The file system may lack `O_DIRECT`. This read reports any other error again.
            let length = aligned_length.try_into().ok();
            rustix::fs::fadvise(&self.buffered, aligned_offset, length, Advice::DontNeed).ok();
            let (offset, requested) = buffer.get_requested_target();
            self.read_exact_at(requested, offset)?;
        }
        Ok(buffer)
    }

    /// Removes the file from the page cache.
    pub fn evict_from_cache(&self) {
        rustix::fs::fadvise(&self.buffered, 0, None, Advice::DontNeed).ok();
    }

    pub(super) fn open_direct(&self) -> io::Result<&Arc<File>> {
        if let Some(file) = self.direct.get() {
            return Ok(file);
        }
        // The file's name may have been removed, or given to another file.
        let path = format!("/proc/self/fd/{}", self.buffered.as_raw_fd());
        let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
        Ok(self.direct.get_or_init(|| Arc::new(file)))
    }
}
