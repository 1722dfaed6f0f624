//! A [`TlsSession`] on an asynchronous socket.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::TlsSession;

/// One write takes at most this many slices.
const MAX_SLICES: usize = 64;

/// An established TLS connection. A write may leave records unsent until the next write or flush.
#[derive(Debug)]
pub struct TlsStream<S> {
    pub(crate) socket: S,
    pub(crate) session: Box<TlsSession>,
}

impl<S: AsyncWrite + Unpin> TlsStream<S> {
    /// Returns the socket, and the state of its TLS.
    pub fn get_ref(&self) -> (&S, &TlsSession) {
        (&self.socket, &self.session)
    }

    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.session.poll_flush(|slices| match slices {
            [record] => Pin::new(&mut self.socket).poll_write(context, record),
            _ => Pin::new(&mut self.socket).poll_write_vectored(context, slices),
        })
    }

    fn poll_write_slices(
        &mut self,
        context: &mut Context<'_>,
        slices: &[&[u8]],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_output(context))?;
        let length = self.session.queue_plaintext(slices)?;
        let _ = self.poll_output(context)?;
        Poll::Ready(Ok(length))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            let receive =
                |buffer: &mut ReadBuf<'_>| Pin::new(&mut this.socket).poll_read(context, buffer);
            match ready!(this.session.poll_read(buffer, receive)) {
                Ok(true) => return Poll::Ready(Ok(())),
                Ok(false) => {}
                Err(error) => {
                    if error.kind() == ErrorKind::InvalidData {
                        // The alert tells the peer why, if the socket takes it.
                        let _ = this.poll_output(context);
                    }
                    return Poll::Ready(Err(error));
                }
            }
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().poll_write_slices(context, &[bytes])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut plain_slices: [&[u8]; MAX_SLICES] = [&[]; MAX_SLICES];
        let mut slice_count = 0;
        for slice in slices.iter().filter(|slice| !slice.is_empty()).take(MAX_SLICES) {
            plain_slices[slice_count] = slice;
            slice_count += 1;
        }
        self.get_mut().poll_write_slices(context, &plain_slices[..slice_count])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll_output(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        this.session.queue_close();
        ready!(this.poll_output(context))?;
        match ready!(Pin::new(&mut this.socket).poll_shutdown(context)) {
            // The peer may close as soon as it has read `close_notify`.
            Err(error) if error.kind() == ErrorKind::NotConnected => Poll::Ready(Ok(())),
            result => Poll::Ready(result),
        }
    }
}
