//! A non-blocking socket under edge-triggered readiness, with optional TLS.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::task::Poll;
use std::time::Duration;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use porthold_net::{ConnectionPermit, TlsSession, TrafficGuard, has_queued_output, reset_on_close};
use socket2::SockRef;
use tokio::io::ReadBuf;

/// A TCP stream that fails with `WouldBlock`, with no system call, until its next event.
#[derive(Debug)]
struct TrackedStream {
    stream: TcpStream,
    is_readable: bool,
    is_writable: bool,
    has_peer_closed: bool,
    read_bytes: u64,
}

impl TrackedStream {
    fn record_read(&mut self, length: usize, buffer_length: usize) {
        // A short read has drained the socket (epoll(7)), which saves the read that would return
        // EAGAIN. An end of file that is already signalled has no further event.
        self.is_readable = length == buffer_length || self.has_peer_closed;
        self.read_bytes += length as u64;
    }

    fn poll_send(&mut self, slices: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        if !self.is_writable {
            return Poll::Pending;
        }
        let poll = convert_would_block(match slices {
            [bytes] => self.stream.write(bytes),
            _ => SockRef::from(&self.stream).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL),
        });
        self.is_writable = poll.is_ready();
        poll
    }
}

impl Read for TrackedStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.is_readable {
            return Err(ErrorKind::WouldBlock.into());
        }
        let result = self.stream.read(buffer).inspect_err(|_| self.is_readable = false);
        result.inspect(|&length| self.record_read(length, buffer.len()))
    }
}

/// The transport of one connection.
#[derive(Debug)]
pub(crate) struct Socket {
    traffic: TrafficGuard,
    tcp: TrackedStream,
    tls: Option<Box<TlsSession>>,
    /// Last, so that it is released after the descriptor.
    pub(crate) permit: ConnectionPermit,
}

impl Socket {
    /// Wraps a non-blocking `stream` whose handshake is complete.
    pub(crate) fn new(
        stream: std::net::TcpStream,
        permit: ConnectionPermit,
        tls: Option<Box<TlsSession>>,
    ) -> Self {
        let stream = TcpStream::from_std(stream);
        let tcp = TrackedStream {
            stream,
            is_readable: false,
            is_writable: true,
            has_peer_closed: false,
            read_bytes: 0,
        };
        permit.get_memory_account().allow_abort(&tcp.stream);
        Self { traffic: TrafficGuard::new(&tcp.stream), tcp, tls, permit }
    }

    /// Input that has already arrived causes an event too.
    pub(crate) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.tcp.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub(crate) fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.tcp.stream)
    }

    pub(crate) fn handle_event(&mut self, event: &Event) {
        self.tcp.has_peer_closed |= event.is_read_closed() || event.is_error();
        self.tcp.is_readable |= event.is_readable() || self.tcp.has_peer_closed;
        self.tcp.is_writable |= event.is_writable() || event.is_error();
    }

    pub(crate) fn has_peer_closed(&self) -> bool {
        self.tcp.has_peer_closed
    }

    /// Returns whether [`receive`](Self::receive) can make progress before the next event.
    pub(crate) fn is_readable(&self) -> bool {
        self.tcp.is_readable || self.tls.as_ref().is_some_and(|tls| tls.has_read_result())
    }

    /// Returns whether everything that [`send`](Self::send) accepted has reached the kernel.
    pub(crate) fn is_flushed(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.is_flushed())
    }

    /// Returns the memory of the TLS records that it holds.
    #[inline]
    pub(crate) fn measure_buffers(&self) -> usize {
        self.tls.as_ref().map_or(0, |tls| tls.measure_buffers())
    }

    /// Keeps the kernel from queueing much more than `bytes` of input, or of output that it cannot send
    /// yet. A Unix socket refuses the second option, and has a small buffer.
    pub(crate) fn limit_queues(&self, bytes: u32) {
        let socket = SockRef::from(&self.tcp.stream);
        // The kernel doubles the value.
        let _ = socket.set_recv_buffer_size(bytes as usize / 2);
        let _ = socket.set_tcp_notsent_lowat(bytes);
    }

    /// Returns whether a close would leave the kernel with replies for a client without the read-write
    /// token, outside the port's limits.
    pub(crate) fn has_untrusted_output(&self) -> bool {
        self.permit.get_memory_account().is_untrusted() && has_queued_output(&self.tcp.stream)
    }

    /// Returns how long ago the newest input arrived, or zero on a Unix socket. It is a system call.
    pub(crate) fn measure_input_age(&self) -> Duration {
        self.traffic.measure_input_age()
    }

    /// Returns whether the kernel still holds replies, after [`Self::shut_down_writes`].
    pub(crate) fn has_undelivered_output(&self) -> bool {
        self.traffic.has_undelivered_output()
    }

    /// Returns the CPU that delivered the last packet. It is a system call.
    pub(crate) fn read_incoming_cpu(&self) -> u16 {
        SockRef::from(&self.tcp.stream).cpu_affinity().map_or(0, |cpu| cpu as u16)
    }

    /// Returns the descriptor, unless the bytes on it are encrypted.
    pub(crate) fn get_plain_descriptor(&self) -> Option<RawFd> {
        self.tls.is_none().then(|| self.tcp.stream.as_raw_fd())
    }

    /// Records a read of that descriptor.
    pub(crate) fn record_read(&mut self, length: usize, buffer_length: usize) {
        self.tcp.record_read(length, buffer_length);
    }

    /// Fills `buffer` with what has arrived. Returns `Some(0)` at the end of the stream, and `None`
    /// if there is no plaintext.
    pub(crate) fn receive(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        let (mut length, max_read_bytes) = (0, self.tcp.read_bytes + buffer.len() as u64);
        while length < buffer.len() && self.tcp.read_bytes < max_read_bytes && self.is_readable() {
            match self.receive_once(&mut buffer[length..])? {
                Some(0) => return Ok(Some(length)),
                received_length => length += received_length.unwrap_or(0),
            }
        }
        Ok((length > 0).then_some(length))
    }

    /// As [`Self::receive`], with at most one system call.
    fn receive_once(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        let Some(tls) = &mut self.tls else {
            return Ok(match convert_would_block(self.tcp.read(buffer))? {
                Poll::Ready(length) => Some(length),
                Poll::Pending => None,
            });
        };
        let mut buffer = ReadBuf::new(buffer);
        let poll = tls.poll_read(&mut buffer, |buffer| {
            let poll = convert_would_block(self.tcp.read(buffer.initialize_unfilled()));
            poll.map_ok(|length| buffer.advance(length))
        });
        match poll {
            Poll::Ready(Ok(true)) => Ok(Some(buffer.filled().len())),
            Poll::Ready(Ok(false)) | Poll::Pending => Ok(None),
            // Requests are self-delimiting, so a missing close_notify cannot truncate one unseen.
            Poll::Ready(Err(error)) if error.kind() == ErrorKind::UnexpectedEof => Ok(Some(0)),
            Poll::Ready(Err(error)) => {
                // The alert tells the client why, if the socket takes it.
                let _ = tls.poll_flush(|slices| self.tcp.poll_send(slices));
                Err(error)
            }
        }
    }

    /// Writes until the socket is full, and returns how many of `bytes` it accepted.
    pub(crate) fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut sent_length = 0;
        loop {
            let rest = &bytes[sent_length..];
            let poll = match &mut self.tls {
                Some(tls) if !tls.is_flushed() => {
                    tls.poll_flush(|slices| self.tcp.poll_send(slices)).map_ok(|()| 0)
                }
                _ if rest.is_empty() => return Ok(sent_length),
                Some(tls) => Poll::Ready(tls.queue_plaintext(&[rest])),
                None => self.tcp.poll_send(&[IoSlice::new(rest)]),
            };
            let Poll::Ready(length) = poll? else { return Ok(sent_length) };
            sent_length += length;
        }
    }

    /// Ends the outgoing stream.
    pub(crate) fn shut_down_writes(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.queue_close();
            self.send(&[])?;
        }
        self.tcp.stream.shutdown(std::net::Shutdown::Write)
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.permit.get_memory_account().forbid_abort();
        if self.has_untrusted_output() {
            reset_on_close(&self.tcp.stream);
        }
    }
}

/// The socket's next event ends the wait, so no waker is registered.
fn convert_would_block(result: io::Result<usize>) -> Poll<io::Result<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    }
}
