//! A connection, with or without TLS.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::UnixStream;

use crate::{Socket, TlsStream};

/// An established connection. TLS buffers writes, so flush after the last write of a message.
#[derive(Debug)]
pub enum Stream {
    /// Without TLS.
    Plain(Socket),
    /// After a TLS handshake.
    Tls(TlsStream<Socket>),
}

impl Stream {
    /// Returns the socket below any TLS.
    pub fn get_socket_mut(&mut self) -> &mut Socket {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(stream) => &mut stream.socket,
        }
    }
}

/// Sets up a connected socket for small, latency-sensitive messages.
///
/// # Errors
///
/// The operating system's error if it refuses `TCP_NODELAY`.
pub fn configure_socket(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    // Loopback has no congestion, and a model-based algorithm such as BBR costs CPU and paces.
    if socket
        .peer_addr()
        .ok()
        .and_then(|peer| peer.as_socket())
        .is_some_and(|peer| peer.ip().is_loopback())
    {
        let _ = socket.set_tcp_congestion(b"reno");
    }
    socket.set_tcp_nodelay(true)
}

/// Returns `stream` as the type of a TCP socket. The two are read, written, polled and shut down by
/// the same system calls, so one code path serves both. Set no TCP option on it.
///
/// # Errors
///
/// The runtime's error if it cannot release the descriptor.
pub fn convert_unix_stream(stream: UnixStream) -> io::Result<std::net::TcpStream> {
    Ok(OwnedFd::from(stream.into_std()?).into())
}

macro_rules! delegate {
    ($self:ident.$method:ident($($argument:ident),*)) => {
        match $self.get_mut() {
            Stream::Plain(stream) => Pin::new(stream).$method($($argument),*),
            Stream::Tls(stream) => Pin::new(stream).$method($($argument),*),
        }
    };
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        delegate!(self.poll_read(context, buffer))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        delegate!(self.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        delegate!(self.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        delegate!(self.poll_shutdown(context))
    }
}
