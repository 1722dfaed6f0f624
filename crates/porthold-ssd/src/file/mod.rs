//! The tier's file. It is read and written with direct I/O, so that it takes none of the kernel's page cache.

mod aio;
mod buffer;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, FallocateFlags, StatxFlags, fallocate, fstatvfs, statx};
use rustix::io::Errno;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use self::aio::{AioContext, FileRead};
use self::buffer::allocate_aligned;
use crate::disk::Disk;
use crate::layout::BLOCK_BYTES;

const OPEN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The free space that the file leaves to other programs, and that a log node needs. On a file system
/// that is no larger than this, it leaves as much as it allocates.
const MIN_FREE_BYTES: u64 = 1 << 30;

pub(crate) struct DirectFile {
    writer: Arc<FileWriter>,
    /// Bounded by the tier's own limits on reads.
    reads: mpsc::UnboundedSender<FileRead>,
    read_alignment: usize,
}

struct FileWriter {
    file: Arc<File>,
    file_bytes: u64,
    budget_path: PathBuf,
    is_allocated: Mutex<bool>,
}

impl DirectFile {
    /// Opens and locks the file at `path`, which grows to `file_bytes` at its first write.
    pub async fn wait_until_open(path: &Path, file_bytes: u64) -> Arc<dyn Disk> {
        let mut has_failed = false;
        loop {
            match Self::open(path, file_bytes) {
                Ok(file) => return Arc::new(file),
                Err(error) if !has_failed => {
                    let path = path.display();
                    tracing::warn!(%error, %path, "the SSD tier is off until its file can be opened");
                }
                Err(_) => {}
            }
            has_failed = true;
            sleep(OPEN_RETRY_DELAY).await;
        }
    }

    fn open(path: &Path, file_bytes: u64) -> io::Result<Self> {
        if let Some(directory) = path.parent() {
            fs::create_dir_all(directory)?;
        }
        let file = Arc::new(open_private_file(path)?);
        if file.metadata()?.len() > file_bytes {
            file.set_len(file_bytes)?;
        }
        // It is 0 if the kernel or the file system does not report it.
        let status = statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?;
        let read_alignment = match status.stx_dio_offset_align.max(status.stx_dio_mem_align) {
            0 => BLOCK_BYTES,
            alignment => alignment as usize,
        };
        let (reads, receiver) = mpsc::unbounded_channel();
        tokio::spawn(AioContext::new(file.clone())?.serve_reads(receiver));
        let mut budget_path = path.to_owned();
        budget_path.as_mut_os_string().push(".budget");
        let writer =
            Arc::new(FileWriter { file, file_bytes, budget_path, is_allocated: Mutex::new(false) });
        Ok(Self { writer, reads, read_alignment })
    }

    fn run_blocking<T: Send + 'static>(
        &self,
        call: impl FnOnce(&FileWriter) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let writer = self.writer.clone();
        spawn_blocking(move || call(&writer)).map(|result| result?).boxed()
    }
}

/// Opens or creates `path` and locks it. No other user can have the returned file open.
fn open_private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    let mut file = options.custom_flags(libc::O_DIRECT | libc::O_NOFOLLOW).open(path)?;
    file.try_lock()?;
    let metadata = file.metadata()?;
    let (owner_uid, own_uid) = (metadata.uid(), rustix::process::geteuid().as_raw());
    if owner_uid != own_uid {
        let text = format!("it has owner_uid={owner_uid}, and this process has uid={own_uid}");
        return Err(io::Error::other(text));
    } else if metadata.mode() & 0o077 != 0 {
        // A new mode would not close the descriptors that other users already have.
        fs::remove_file(path)?;
        file = options.create_new(true).open(path)?;
        file.try_lock()?;
    }
    Ok(file)
}

impl FileWriter {
    /// Reserves the whole file. A write into a hole would lock out the reads, and could fill the disk.
    /// Without `fallocate` the file stays sparse, and each write repeats the check of the free space.
    fn allocate_file(&self) -> io::Result<()> {
        let mut is_allocated = self.is_allocated.lock();
        if *is_allocated {
            return Ok(());
        }
        let metadata = self.file.metadata()?;
        let allocated_bytes = metadata.blocks() * 512;
        // XFS needs free space for the whole range of `fallocate`, even where it is allocated.
        let offset = if allocated_bytes >= metadata.len() { metadata.len() } else { 0 };
        if offset >= self.file_bytes {
            *is_allocated = true;
            return Ok(());
        }
        let missing_bytes = self.file_bytes.saturating_sub(allocated_bytes);
        let reserved_bytes = self.compute_reserved_bytes(missing_bytes)?;
        self.check_free_bytes(missing_bytes + reserved_bytes)?;
        let length = self.file_bytes - offset;
        let outcome = match fallocate(&self.file, FallocateFlags::empty(), offset, length) {
            Err(Errno::OPNOTSUPP) => return self.file.set_len(self.file_bytes),
            Err(error) => Err(error.into()),
            // Another tier may have passed the same check concurrently.
            Ok(()) => self.check_free_bytes(reserved_bytes),
        };
        if outcome.is_err() {
            // A failed `fallocate` keeps what it has allocated.
            self.file.set_len(offset)?;
        }
        *is_allocated = outcome.is_ok();
        outcome
    }

    /// Returns the space that must stay free after the allocation of `missing_bytes`.
    fn compute_reserved_bytes(&self, missing_bytes: u64) -> io::Result<u64> {
        let status = fstatvfs(&self.file)?;
        let can_hold_log = status.f_blocks * status.f_frsize > MIN_FREE_BYTES;
        Ok(if can_hold_log { MIN_FREE_BYTES } else { missing_bytes })
    }

    fn check_free_bytes(&self, required_bytes: u64) -> io::Result<()> {
        let status = fstatvfs(&self.file)?;
        let free_bytes = status.f_bavail * status.f_frsize;
        if free_bytes < required_bytes {
            return Err(io::Error::new(
                io::ErrorKind::StorageFull,
                format!(
                    "the file system has free_bytes={free_bytes}, and the tier needs {required_bytes}"
                ),
            ));
        }
        Ok(())
    }

    fn write_parts(&self, offset: u64, parts: &[Bytes]) -> io::Result<()> {
        self.allocate_file()?;
        let length = parts.iter().map(Bytes::len).sum::<usize>().next_multiple_of(BLOCK_BYTES);
        let mut buffer = allocate_aligned(length, BLOCK_BYTES);
        for part in parts {
            buffer.extend_from_slice(part);
        }
        buffer.resize(length, 0);
        self.file.write_all_at(&buffer, offset)
    }
}

impl Disk for DirectFile {
    fn read_bytes(&self, offset: u64, length: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let skipped_bytes = (offset % self.read_alignment as u64) as usize;
        let aligned_length = (skipped_bytes + length).next_multiple_of(self.read_alignment);
        let mut buffer = allocate_aligned(aligned_length, self.read_alignment);
        buffer.resize(aligned_length, 0);
        let (reply, receiver) = oneshot::channel();
        // After a failure, `receiver` fails too.
        _ = self.reads.send(FileRead { offset: offset - skipped_bytes as u64, buffer, reply });
        Box::pin(async move {
            let mut buffer = receiver.await.map_err(io::Error::other)??;
            buffer.advance(skipped_bytes);
            buffer.truncate(length);
            Ok(buffer.freeze())
        })
    }

    fn write_bytes(&self, offset: u64, parts: Vec<Bytes>) -> BoxFuture<'static, io::Result<()>> {
        self.run_blocking(move |writer| writer.write_parts(offset, &parts))
    }

    fn write_budget(&self, block: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.run_blocking(move |writer| {
            let mut buffer = allocate_aligned(BLOCK_BYTES, BLOCK_BYTES);
            buffer.extend_from_slice(&block);
            open_private_file(&writer.budget_path)?.write_all_at(&buffer, 0)
        })
    }

    fn read_budget(&self) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run_blocking(|writer| {
            let mut buffer = allocate_aligned(BLOCK_BYTES, BLOCK_BYTES);
            buffer.resize(BLOCK_BYTES, 0);
            open_private_file(&writer.budget_path)?.read_exact_at(&mut buffer, 0)?;
            Ok(buffer.freeze())
        })
    }

    fn sync_writes(&self) -> BoxFuture<'static, io::Result<()>> {
        self.run_blocking(|writer| writer.file.sync_data())
    }
}
