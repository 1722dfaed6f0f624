//! Writing a large file with a bound on its dirty pages.

use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};

/// The most bytes of one file that a log's fdatasync can find ahead of it in the device's queue.
const CHUNK_BYTES: usize = 256 << 10;

/// A buffered writer that waits for the device to accept each 256 KiB before it writes the next.
///
/// It makes nothing durable: the caller flushes it and then syncs the file. After an error, the
/// caller must discard the file, because a later sync does not report that error again. Dropping
/// the writer discards its buffer.
#[derive(Debug)]
pub struct BackgroundWriter<F> {
    file: F,
    buffer: Vec<u8>,
}

impl<F: Write + AsFd> BackgroundWriter<F> {
    /// Returns a writer that appends to `file`.
    pub fn new(file: F) -> Self {
        Self { file, buffer: Vec::new() }
    }

    /// Returns the file, which lacks the bytes that are not flushed.
    pub fn get_ref(&self) -> &F {
        &self.file
    }

    /// Returns the file, and discards the bytes that are not flushed.
    pub fn into_inner(self) -> F {
        self.file
    }

    /// Flushes the buffer, and waits for the device to accept it. Unlike fdatasync, this neither
    /// commits the file system's journal nor flushes the device.
    ///
    /// # Errors
    ///
    /// If the write fails.
    #[allow(unsafe_code)]
    pub fn write_back(&mut self) -> io::Result<()> {
        self.flush()?;
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: The descriptor is open, and the call takes no pointer. Length 0 is the whole file.
        if unsafe { libc::sync_file_range(self.file.as_fd().as_raw_fd(), 0, 0, flags) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }
}

impl<F: Write + AsFd> Write for BackgroundWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == CHUNK_BYTES {
            self.write_back()?;
        }
        let length = bytes.len().min(CHUNK_BYTES - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_every_byte_in_order_and_buffers_at_most_one_chunk() {
        let mut writer = BackgroundWriter::new(tempfile::NamedTempFile::new().unwrap());
        let mut expected = Vec::new();
        for length in [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, 7, 3 * CHUNK_BYTES + 5] {
            let start = expected.len();
            expected.extend((start..start + length).map(|offset| (offset % 251) as u8));
            writer.write_all(&expected[start..]).unwrap();
            let file_bytes = writer.get_ref().as_file().metadata().unwrap().len() as usize;
            assert!(expected.len() - file_bytes <= CHUNK_BYTES, "file_bytes={file_bytes}");
        }
        writer.flush().unwrap();
        assert!(std::fs::read(writer.into_inner()).unwrap() == expected);
    }
}
