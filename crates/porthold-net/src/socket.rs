//! A TCP socket whose writes raise no signal.

mod fork;

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use self::fork::CloseOnFork;
use crate::TrafficGuard;

/// A connected socket on which a write after the peer's close fails without `SIGPIPE`, whose
/// default action would kill a process that embeds the library.
#[derive(Debug)]
pub struct Socket {
    traffic: TrafficGuard,
    _close_on_fork: CloseOnFork,
    pub(crate) stream: TcpStream,
    is_polled: bool,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self {
            traffic: TrafficGuard::new(&stream),
            _close_on_fork: CloseOnFork::new(&stream),
            stream,
            is_polled: false,
        }
    }

    /// While `is_polled`, input wakes no thread until 64 KiB are unread, and each read is a system
    /// call. The caller must then read periodically.
    #[allow(unsafe_code)]
    pub fn set_polled(&mut self, is_polled: bool) {
        if std::mem::replace(&mut self.is_polled, is_polled) == is_polled {
            return;
        }
        let min_bytes: libc::c_int = if is_polled { 64 << 10 } else { 1 };
        let (value, length) = ((&raw const min_bytes).cast(), size_of_val(&min_bytes) as u32);
        let descriptor = self.stream.as_raw_fd();
        // SAFETY: the kernel reads `length` bytes of `value`. Linux accepts any on a TCP socket.
        unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
    }

    /// Registers a duplicate of the descriptor with the calling thread's runtime, and closes the
    /// original.
    pub(crate) fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let duplicate = TcpStream::from_std(self.stream.as_fd().try_clone_to_owned()?.into())?;
        self.traffic.replace_descriptor(&duplicate);
        self._close_on_fork = CloseOnFork::new(&duplicate);
        self.stream = duplicate;
        Ok(())
    }
}

impl AsyncRead for Socket {
    #[allow(unsafe_code)]
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_polled {
            // SAFETY: `recv` writes only initialized bytes.
            match SockRef::from(&self.stream).recv(unsafe { buffer.unfilled_mut() }) {
                Ok(length) => {
                    // SAFETY: it has written `length` of them.
                    unsafe { buffer.assume_init(length) };
                    buffer.advance(length);
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    /// The standard library passes `MSG_NOSIGNAL` to `send`.
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    /// The standard library calls `writev`, which takes no flags.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let slices = &slices[..slices.len().min(libc::UIO_MAXIOV as usize)];
        let send =
            || SockRef::from(&self.stream).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL);
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::measure_traffic;

    #[tokio::test]
    async fn a_polled_socket_returns_input_without_an_event_and_signals_it_again_afterwards() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = Socket::new(listener.accept().await.unwrap().0);
        server.set_polled(true);
        assert!(server.read_u8().now_or_never().is_none());
        client.write_all(&[1, 2]).await.unwrap();
        let read_both = async {
            let first = loop {
                tokio::task::yield_now().await;
                if let Some(byte) = server.read_u8().now_or_never() {
                    break byte.unwrap();
                }
            };
            assert!(server.stream.readable().now_or_never().is_none());
            server.set_polled(false);
            [first, server.read_u8().await.unwrap()]
        };
        let timeout = std::time::Duration::from_secs(60);
        assert_eq!(tokio::time::timeout(timeout, read_both).await, Ok([1, 2]));
    }

    #[tokio::test]
    async fn counts_the_traffic_of_a_socket_that_has_moved() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = Socket::new(listener.accept().await.unwrap().0);
        server.move_to_current_runtime().unwrap();
        let earlier_bytes = measure_traffic().received_bytes;
        client.write_all(&[0; 10_000]).await.unwrap();
        server.read_exact(&mut [0; 10_000]).await.unwrap();
        assert!(measure_traffic().received_bytes >= earlier_bytes + 10_000);
    }
}
