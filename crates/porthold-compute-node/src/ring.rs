//! Receives from or sends to many sockets in one system call, through io_uring.
//!
//! No operation waits, so none outlives its call. Whatever the ring has not transferred, for any
//! reason, is left to the ordinary system calls. See `journal/design/port-batches.md`.
#![expect(unsafe_code)]

use std::io::ErrorKind;
use std::os::fd::RawFd;

use io_uring::IoUring;
use io_uring::opcode::{Recv, Send};
use io_uring::squeue::Entry;
use io_uring::types::Fd;
use porthold_net::check_io_uring_permission;

/// The most operations in one call.
pub(crate) const RING_ENTRIES: usize = 64;

/// One socket's part of a call.
pub(crate) struct Operation<Buffer> {
    pub(crate) descriptor: RawFd,
    pub(crate) buffer: Buffer,
}

pub(crate) struct Ring {
    is_enabled: bool,
    /// Set by the first batch that has an operation, so never on a port whose clients all use TLS.
    /// It holds `None` where io_uring is unavailable, as under most container runtimes.
    ring: Option<Option<IoUring>>,
}

impl Ring {
    /// `is_enabled` is the setting `io_uring`.
    pub(crate) fn new(is_enabled: bool) -> Self {
        Self { is_enabled, ring: None }
    }

    /// Returns the length that each buffer received, by its index in `operations`.
    pub(crate) fn receive_batch<'a>(
        &mut self,
        operations: impl ExactSizeIterator<Item = Option<Operation<&'a mut [u8]>>>,
    ) -> [u32; RING_ENTRIES] {
        let create_entry = |Operation { descriptor, buffer }: Operation<&mut [u8]>| {
            let receive = Recv::new(Fd(descriptor), buffer.as_mut_ptr(), buffer.len() as u32);
            receive.flags(libc::MSG_DONTWAIT).build()
        };
        // SAFETY: the buffers are borrowed exclusively for longer than this call.
        unsafe { self.run_entries(operations.map(|operation| operation.map(create_entry))) }
    }

    /// Returns the length that each socket accepted, by its index in `operations`.
    pub(crate) fn send_batch<'a>(
        &mut self,
        operations: impl ExactSizeIterator<Item = Option<Operation<&'a [u8]>>>,
    ) -> [u32; RING_ENTRIES] {
        let create_entry = |Operation { descriptor, buffer }: Operation<&[u8]>| {
            let send = Send::new(Fd(descriptor), buffer.as_ptr(), buffer.len() as u32);
            send.flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL).build()
        };
        // SAFETY: the buffers are borrowed for longer than this call.
        unsafe { self.run_entries(operations.map(|operation| operation.map(create_entry))) }
    }

    /// # Safety
    ///
    /// The buffers of `entries` must stay valid until this returns.
    unsafe fn run_entries(
        &mut self,
        entries: impl ExactSizeIterator<Item = Option<Entry>>,
    ) -> [u32; RING_ENTRIES] {
        let mut lengths = [0; RING_ENTRIES];
        // One operation is cheaper as a system call of its own.
        if entries.len() <= 1 || matches!(self.ring, Some(None)) {
            return lengths;
        }
        let entries = entries.zip(0..RING_ENTRIES as u64);
        let mut entries =
            entries.filter_map(|(entry, index)| Some(entry?.user_data(index))).peekable();
        if entries.peek().is_none() {
            return lengths;
        }
        let Some(ring) = self.ring.get_or_insert_with(|| create_ring(self.is_enabled)) else {
            return lengths;
        };
        let mut queue = ring.submission();
        for entry in entries {
            // SAFETY: the entry completes, or is dropped unsubmitted, before this returns.
            unsafe { queue.push(&entry) }.expect("the queue was empty");
        }
        let mut pending_count = queue.len();
        drop(queue);
        while pending_count > 0 {
            let result = ring.submit_and_wait(pending_count);
            for completion in ring.completion() {
                lengths[completion.user_data() as usize] = completion.result().max(0) as u32;
                pending_count -= 1;
            }
            if let Err(error) = result
                && error.kind() != ErrorKind::Interrupted
                && ring.submission().len() == pending_count
            {
                tracing::warn!(%error, "continuing without io_uring");
                self.ring = Some(None);
                break;
            }
        }
        lengths
    }
}

#[cold]
fn create_ring(is_enabled: bool) -> Option<IoUring> {
    let ring =
        check_io_uring_permission(is_enabled).and_then(|()| IoUring::new(RING_ENTRIES as u32));
    ring.inspect_err(|error| tracing::info!(%error, "serving clients without io_uring")).ok()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    /// The sockets are blocking, so that an operation that waited would hang the test.
    #[test]
    fn transfers_nothing_on_a_socket_that_would_block_or_is_closed() {
        for is_enabled in [true, false] {
            let mut ring = Ring::new(is_enabled);
            let [(ready, mut peer), (blocked, _idle_peer), (closed, closed_peer)] =
                [(); 3].map(|()| UnixStream::pair().unwrap());
            drop(closed_peer);
            blocked.set_nonblocking(true).unwrap();
            while (&blocked).write(&[0; 4096]).is_ok() {}
            blocked.set_nonblocking(false).unwrap();
            peer.write_all(b"ping").unwrap();
            let descriptors = [Some(&blocked), None, Some(&ready), Some(&closed)]
                .map(|socket| socket.map(UnixStream::as_raw_fd));
            let length = if is_enabled && create_ring(true).is_some() { 4 } else { 0 };

            let mut buffers = [[0; 8]; 4];
            let receives = descriptors.iter().zip(&mut buffers).map(|(descriptor, buffer)| {
                descriptor.map(|descriptor| Operation { descriptor, buffer: &mut buffer[..] })
            });
            assert_eq!(ring.receive_batch(receives)[..4], [0, 0, length as u32, 0]);
            assert_eq!(buffers[2][..length], b"ping"[..length]);

            let create_send = |descriptor| Operation { descriptor, buffer: &b"pong"[..] };
            let sends = descriptors.iter().map(|descriptor| descriptor.map(create_send));
            assert_eq!(ring.send_batch(sends)[..4], [0, 0, length as u32, 0]);
            let mut reply = vec![0; length];
            peer.read_exact(&mut reply).unwrap();
            assert_eq!(reply, b"pong"[..length]);
        }
    }
}
