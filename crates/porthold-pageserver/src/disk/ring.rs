//! A task that submits a worker's file reads to io_uring in batches.
#![expect(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use io_uring::types::Fd;
use io_uring::{IoUring, opcode};
use porthold_net::check_io_uring_permission;
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};

use super::AlignedBuffer;

/// The most reads in one system call.
const RING_ENTRIES: usize = 64;

struct FileRead {
    file: Arc<File>,
    buffer: AlignedBuffer,
    completion: oneshot::Sender<AlignedBuffer>,
}

/// The task ends when this is dropped.
pub(super) struct RingHandle(mpsc::UnboundedSender<FileRead>);

impl RingHandle {
    /// Starts a task on the current runtime, or returns `None` if io_uring is unavailable.
    pub fn start(is_enabled: bool) -> Option<Self> {
        let ring = check_io_uring_permission(is_enabled)
            .and_then(|()| Ring::new())
            .inspect_err(|error| tracing::info!(%error, "reading pages without io_uring"))
            .ok()?;
        let (sender, reads) = mpsc::unbounded_channel();
        tokio::spawn(async {
            if let Err(error) = ring.serve_reads(reads).await {
                tracing::warn!(%error, "continuing without io_uring");
            }
        });
        Some(Self(sender))
    }

    /// Starts to fill `buffer` from `file`. After any failure, the receiver gets no value.
    pub fn submit_read(
        &self,
        file: Arc<File>,
        buffer: AlignedBuffer,
    ) -> oneshot::Receiver<AlignedBuffer> {
        let (completion, receiver) = oneshot::channel();
        self.0.send(FileRead { file, buffer, completion }).ok();
        receiver
    }
}

struct Ring {
    ring: AsyncFd<IoUring>,
    /// The reads that the kernel may be filling, by their `user_data`.
    in_flight: Slab<FileRead>,
}

impl Ring {
    fn new() -> io::Result<Self> {
        let ring = IoUring::new(RING_ENTRIES as u32)?;
        // SAFETY: An `IoUring` owns its descriptor, and keeps the same one until it is dropped.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        Ok(Self { ring, in_flight: Slab::new() })
    }

    async fn serve_reads(mut self, mut reads: mpsc::UnboundedReceiver<FileRead>) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            tokio::select! {
                biased;
                read_count = reads.recv_many(&mut batch, RING_ENTRIES) => {
                    if read_count == 0 {
                        return Ok(());
                    }
                }
                guard = self.ring.readable() => guard?.clear_ready(),
            }
            self.submit_batch(&mut batch)?;
            self.complete_reads();
        }
    }

    fn submit_batch(&mut self, batch: &mut Vec<FileRead>) -> io::Result<()> {
        let ring = self.ring.get_mut();
        for read in batch.drain(..) {
            let key = self.in_flight.insert(read);
            let FileRead { file, buffer, .. } = &mut self.in_flight[key];
            let (offset, target) = buffer.get_aligned_target();
            let entry =
                opcode::Read::new(Fd(file.as_raw_fd()), target.as_mut_ptr(), target.len() as u32)
                    .offset(offset)
                    .build()
                    .user_data(key as u64);
            // SAFETY: `in_flight` owns the descriptor and the buffer, whose bytes are on the heap and
            // do not move. Nothing accesses or frees those before the entry's completion.
            unsafe { ring.submission().push(&entry) }.expect("the queue was empty");
        }
        while !ring.submission().is_empty() {
            match ring.submit() {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn complete_reads(&mut self) {
        for entry in self.ring.get_mut().completion() {
            let read = self.in_flight.remove(entry.user_data() as usize);
            if usize::try_from(entry.result()).is_ok_and(|bytes| read.buffer.is_filled_by(bytes)) {
                read.completion.send(read.buffer).ok();
            }
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // Closing a ring does not wait for the device, which may still write to these buffers.
        for read in self.in_flight.drain() {
            std::mem::forget(read.buffer);
        }
    }
}
