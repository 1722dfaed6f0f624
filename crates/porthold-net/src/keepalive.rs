//! Closes a gRPC connection on which no byte arrives.
//!
//! HTTP/2's pings would also close a slow one: the reply to a ping waits behind the data, and until
//! it is written, the `h2` crate reads nothing. So each end sends heartbeats that need no reply.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};
use tonic::transport::server::Connected;

/// An empty HTTP/2 frame of the unassigned type `0xf0`, which a receiver must ignore.
const HEARTBEAT: &[u8] = &[0, 0, 0, 0xf0, 0, 0, 0, 0, 0];
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A connection outlasts any shorter stall of its peer, such as starvation on a busy machine.
pub const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(4);
/// A stall can start one interval after the last heartbeat, and the first tick can follow that at once.
const MAX_SILENT_TICKS: u128 = KEEPALIVE_TIMEOUT.as_millis() / HEARTBEAT_INTERVAL.as_millis() + 2;

/// The stream below HTTP/2. One task must drive both directions, and flush only between frames.
pub(crate) struct KeepaliveStream<S> {
    stream: S,
    /// Silence is counted in ticks, so that a pause of this process does not count against the peer.
    ticks: Interval,
    silent_ticks: u128,
    is_between_frames: bool,
    /// The unwritten part of a heartbeat, until it is flushed.
    heartbeat: Option<&'static [u8]>,
}

impl<S: AsyncWrite + Unpin> KeepaliveStream<S> {
    pub(crate) fn new(stream: S) -> Self {
        let mut ticks = interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { stream, ticks, silent_ticks: 0, is_between_frames: false, heartbeat: None }
    }

    /// Queues a heartbeat if one is due, and fails if the peer has been silent for too long.
    fn handle_ticks(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.ticks.poll_tick(context).is_ready() {
            self.silent_ticks += 1;
            // Otherwise the rest of the frame serves as the heartbeat.
            if self.is_between_frames {
                self.heartbeat.get_or_insert(HEARTBEAT);
            }
        }
        if self.silent_ticks >= MAX_SILENT_TICKS {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "keepalive timed out"));
        }
        Ok(())
    }

    fn poll_heartbeat(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Some(bytes) = self.heartbeat {
            let stream = Pin::new(&mut self.stream);
            self.heartbeat = if bytes.is_empty() {
                ready!(stream.poll_flush(context))?;
                None
            } else {
                match ready!(stream.poll_write(context, bytes))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    length => Some(&bytes[length..]),
                }
            };
        }
        Poll::Ready(Ok(()))
    }

    /// Polls `operation` after any heartbeat. Its caller may not read while it is pending.
    fn poll_output<T>(
        &mut self,
        context: &mut Context<'_>,
        is_between_frames: bool,
        operation: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.is_between_frames = is_between_frames;
        if self.poll_heartbeat(context)?.is_ready()
            && let Poll::Ready(result) = operation(Pin::new(&mut self.stream), context)
        {
            return Poll::Ready(result);
        }
        self.handle_ticks(context)?;
        Poll::Pending
    }
}

impl<S: Connected> Connected for KeepaliveStream<S> {
    type ConnectInfo = S::ConnectInfo;

    fn connect_info(&self) -> Self::ConnectInfo {
        self.stream.connect_info()
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for KeepaliveStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_ready() {
            self.silent_ticks = 0;
        }
        self.handle_ticks(context)?;
        // The input that arrived before a write failed is still returned.
        if let Poll::Ready(Err(error)) = self.poll_heartbeat(context)
            && result.is_pending()
        {
            return Poll::Ready(Err(error));
        }
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for KeepaliveStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(context, false, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(context, false, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_output(context, true, S::poll_flush)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_output(context, false, S::poll_shutdown)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::{advance, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn writes_whole_heartbeats_and_only_between_frames() {
        let (stream, mut peer) = duplex(6);
        let (mut stream, period) = (KeepaliveStream::new(stream), HEARTBEAT_INTERVAL * 5 / 4);
        stream.write_all(b"ab").await.unwrap();
        timeout(period, stream.read_u8()).await.unwrap_err();
        stream.write_all(b"c").await.unwrap();
        stream.flush().await.unwrap();
        // The pipe takes a third of the heartbeat.
        timeout(period, stream.read_u8()).await.unwrap_err();
        let mut bytes = [0; 13];
        tokio::try_join!(stream.write_all(b"d"), peer.read_exact(&mut bytes)).unwrap();
        assert_eq!(bytes[..], [b"abc", HEARTBEAT, b"d"].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn fails_a_read_or_a_blocked_write_after_five_silent_seconds() {
        for is_read in [true, false] {
            let ((stream, _peer), start) = (duplex(1), Instant::now());
            let mut stream = KeepaliveStream::new(stream);
            let result =
                if is_read { stream.read_u8().await.map(drop) } else { stream.write_u16(0).await };
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
            assert_eq!(start.elapsed(), Duration::from_secs(5));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn does_not_count_its_own_pause_as_silence() {
        let (stream, _peer) = duplex(1);
        let mut stream = KeepaliveStream::new(stream);
        advance(10 * KEEPALIVE_TIMEOUT).await;
        timeout(KEEPALIVE_TIMEOUT, stream.read_u8()).await.unwrap_err();
    }
}
