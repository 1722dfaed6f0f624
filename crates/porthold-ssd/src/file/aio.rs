//! Batched asynchronous reads with Linux's native AIO (`io_submit(2)`), which unlike io_uring is allowed in
//! containers by default.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use bytes::BytesMut;
use libc::{c_long, c_ulong, iocb};
use rustix::event::{EventfdFlags, eventfd};
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};

/// The most reads that the kernel has at once.
const QUEUE_DEPTH: usize = 128;
/// From `linux/aio_abi.h`, as is [`IoEvent`].
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_FLAG_RESFD: u32 = 1;

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct IoEvent {
    data: u64,
    object: u64,
    result: i64,
    second_result: i64,
}

/// Fills `buffer`, which is aligned as `offset` and its length are.
pub(super) struct FileRead {
    pub offset: u64,
    pub buffer: BytesMut,
    pub reply: oneshot::Sender<io::Result<BytesMut>>,
}

pub(super) struct AioContext {
    id: c_ulong,
    file: Arc<File>,
    /// The kernel signals it for each completion. It is edge-triggered, so it is never read.
    completions: AsyncFd<OwnedFd>,
    /// The kernel may write to their buffers. One is removed only once it has completed or was refused.
    reads: Slab<FileRead>,
}

fn check_result(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

impl AioContext {
    pub fn new(file: Arc<File>) -> io::Result<Self> {
        let descriptor = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces it.
        let completions =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        let mut id: c_ulong = 0;
        // SAFETY: the kernel writes one `aio_context_t` to `id`.
        check_result(unsafe { libc::syscall(libc::SYS_io_setup, QUEUE_DEPTH, &raw mut id) })?;
        Ok(Self { id, file, completions, reads: Slab::with_capacity(QUEUE_DEPTH) })
    }

    /// Submits what has arrived on `receiver` in batches, until it is closed.
    pub async fn serve_reads(mut self, mut receiver: mpsc::UnboundedReceiver<FileRead>) {
        let mut batch = Vec::new();
        loop {
            let free_count = QUEUE_DEPTH - self.reads.len();
            tokio::select! {
                biased;
                guard = self.completions.readable() => {
                    let Ok(mut guard) = guard else { return };
                    guard.clear_ready();
                    self.complete_reads();
                }
                count = receiver.recv_many(&mut batch, free_count), if free_count > 0 => {
                    if count == 0 {
                        return;
                    }
                    self.submit_reads(&mut batch);
                }
            }
        }
    }

    fn submit_reads(&mut self, batch: &mut Vec<FileRead>) {
        let mut blocks = Vec::with_capacity(batch.len());
        for mut read in batch.drain(..) {
            // SAFETY: `iocb` consists of integers.
            let mut block: iocb = unsafe { std::mem::zeroed() };
            block.aio_lio_opcode = IOCB_CMD_PREAD;
            block.aio_fildes = self.file.as_raw_fd() as u32;
            block.aio_buf = read.buffer.as_mut_ptr().expose_provenance() as u64;
            block.aio_nbytes = read.buffer.len() as u64;
            block.aio_offset = read.offset as i64;
            block.aio_flags = IOCB_FLAG_RESFD;
            block.aio_resfd = self.completions.as_raw_fd() as u32;
            block.aio_data = self.reads.insert(read) as u64;
            blocks.push(block);
        }
        let keys = Vec::from_iter(blocks.iter().map(|block| block.aio_data as usize));
        let pointers = Vec::from_iter(blocks.iter_mut().map(std::ptr::from_mut));
        let mut submitted_count = 0;
        while submitted_count < pointers.len() {
            let rest = &pointers[submitted_count..];
            // SAFETY: the kernel uses the control blocks only during the call. Their buffers are on the heap,
            // and stay in `self.reads`, untouched, until their events are taken or the context is destroyed.
            let result =
                unsafe { libc::syscall(libc::SYS_io_submit, self.id, rest.len(), rest.as_ptr()) };
            match check_result(result) {
                Ok(count) => submitted_count += count,
                // The error is that of the first block, and none was submitted.
                Err(error) => {
                    _ = self.reads.remove(keys[submitted_count]).reply.send(Err(error));
                    submitted_count += 1;
                }
            }
        }
    }

    fn complete_reads(&mut self) {
        let mut events = [IoEvent::default(); QUEUE_DEPTH];
        let timeout = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        let min_count: c_long = 0;
        // SAFETY: the kernel reads `timeout`, and writes at most `QUEUE_DEPTH` events.
        let result = unsafe {
            let output = events.as_mut_ptr();
            libc::syscall(
                libc::SYS_io_getevents,
                self.id,
                min_count,
                QUEUE_DEPTH,
                output,
                &raw const timeout,
            )
        };
        // With no event, a pending signal gives `EINTR`.
        for event in &events[..check_result(result).unwrap_or(0)] {
            let FileRead { buffer, reply, .. } = self.reads.remove(event.data as usize);
            _ = reply.send(match usize::try_from(event.result) {
                Ok(length) if length == buffer.len() => Ok(buffer),
                Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
                Err(_) => Err(io::Error::from_raw_os_error(-event.result as i32)),
            });
        }
    }
}

impl Drop for AioContext {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointer. It waits for the reads in progress, whose buffers are then freed.
        if unsafe { libc::syscall(libc::SYS_io_destroy, self.id) } != 0 {
            std::mem::forget(std::mem::take(&mut self.reads));
        }
    }
}
