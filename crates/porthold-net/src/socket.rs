//! A TCP socket whose writes raise no signal.

mod fork;

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use self::fork::CloseOnFork;
use crate::TrafficGuard;

/// At the minimum retransmission timeout of 200 ms, this many take 3 s.
const BROKEN_PATH_RETRANSMISSION_COUNT: u8 = 4;

/// The most bytes in one packet of a socket with short packets.
const SHORT_PACKET_BYTES: usize = 16 << 10;

/// Counts the bytes that are read from a socket. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct InputCounter(Arc<AtomicU64>);

impl InputCounter {
    /// Returns the count, which includes the bytes of incomplete frames and TLS records.
    pub fn get_byte_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// A connected socket on which a write after the peer's close fails without `SIGPIPE`, whose
/// default action would kill a process that embeds the library.
#[derive(Debug)]
pub struct Socket {
    traffic: TrafficGuard,
    _close_on_fork: CloseOnFork,
    pub(crate) stream: TcpStream,
    pub(crate) input_counter: Option<InputCounter>,
    /// Keeps the kernel from joining writes into packets of 64 KiB, which a traffic shaper releases whole.
    pub(crate) has_short_packets: bool,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self {
            traffic: TrafficGuard::new(&stream),
            _close_on_fork: CloseOnFork::new(&stream),
            stream,
            input_counter: None,
            has_short_packets: false,
        }
    }

    /// Returns whether the peer is on this machine, as far as the addresses show.
    pub fn is_peer_local(&self) -> bool {
        let Ok((local, peer)) =
            self.stream.local_addr().and_then(|it| Ok((it, self.stream.peer_addr()?)))
        else {
            return SockRef::from(&self.stream).local_addr().is_ok_and(|address| address.is_unix());
        };
        peer.ip().is_loopback() || peer.ip() == local.ip()
    }

    /// Returns whether TCP's exponential backoff has reached seconds, as in a partition. A new connection
    /// then recovers sooner. A slow link and a peer that reads slowly both keep acknowledging.
    pub fn is_path_broken(&self) -> bool {
        self.traffic.count_unanswered_retransmissions() >= BROKEN_PATH_RETRANSMISSION_COUNT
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
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if let Some(InputCounter(count)) = &self.input_counter {
            count.fetch_add((buffer.filled().len() - initial_length) as u64, Ordering::Relaxed);
        }
        result
    }
}

impl AsyncWrite for Socket {
    /// The standard library passes `MSG_NOSIGNAL` to `send`.
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.has_short_packets {
            return self.poll_write_vectored(context, &[IoSlice::new(bytes)]);
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    /// The standard library calls `writev`, which takes no flags.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let slices = &slices[..slices.len().min(libc::UIO_MAXIOV as usize)];
        let prefix = self.has_short_packets.then(|| take_prefix(slices, SHORT_PACKET_BYTES));
        let (slices, flags) = match &prefix {
            Some(prefix) => (&prefix[..], libc::MSG_NOSIGNAL | libc::MSG_EOR),
            None => (slices, libc::MSG_NOSIGNAL),
        };
        let send = || SockRef::from(&self.stream).send_vectored_with_flags(slices, flags);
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

/// Returns the first `max_bytes` of `slices`.
fn take_prefix<'a>(slices: &'a [IoSlice<'_>], mut max_bytes: usize) -> Vec<IoSlice<'a>> {
    let parts = slices.iter().map(|slice| {
        let part = &slice[..slice.len().min(max_bytes)];
        max_bytes -= part.len();
        IoSlice::new(part)
    });
    parts.filter(|part| !part.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::measure_traffic;

    #[tokio::test]
    async fn a_peer_on_loopback_or_a_unix_socket_is_local() {
        let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        assert!(Socket::new(client).is_peer_local());
        let (unix, _peer) = tokio::net::UnixStream::pair().unwrap();
        let unix = TcpStream::from_std(crate::convert_unix_stream(unix).unwrap()).unwrap();
        assert!(Socket::new(unix).is_peer_local());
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
