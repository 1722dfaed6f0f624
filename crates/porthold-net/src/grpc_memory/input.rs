//! Paces and charges the HTTP/2 frames of a client without the read-write token.
//!
//! The `h2` crate decodes all of the input that it can get before it reports any call.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, yield_now};
use tonic::transport::server::Connected;

use super::scanner::HeaderScanner;
use super::{CallMemory, TABLE_ENTRY_BYTES};
use crate::memory::Share;
use crate::{ConnectionPermit, MemoryCharge, PeerStream};

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const CONTINUATION_TYPE: u8 = 9;
/// The state, the header tables and the first buffers of a connection.
const CONNECTION_BYTES: usize = 32 << 10;
/// The input after which the connection's task yields, so that its calls are charged and others run.
const UNAUTHENTICATED_TURN_BYTES: usize = 256;
const READ_ONLY_TURN_BYTES: usize = 1024;
/// What the kernel may queue, so that every connection that fits in the read-only share can be behind.
const READ_ONLY_UNSENT_BYTES: u32 = 32 << 10;
/// An unauthenticated connection that holds more is not read, until the socket takes its refusals.
const MAX_UNAUTHENTICATED_BYTES: usize = 128 << 10;

thread_local! {
    /// The connections that have used up a turn wait here, so that together they get one turn for each
    /// of the worker's other tasks.
    static TURN_QUEUE: Arc<Mutex<()>> = Arc::default();
}

/// Resolves when the caller may read again. It is a task, so that a connection that HTTP/2 has stopped
/// reading delays no other.
fn queue_turn() -> JoinHandle<()> {
    let queue = TURN_QUEUE.with(Arc::clone);
    tokio::spawn(async move {
        let _turn = queue.lock().await;
        yield_now().await;
    })
}

/// An accepted stream below HTTP/2.
pub(crate) struct MeteredStream {
    stream: PeerStream,
    calls: CallMemory,
    scanner: HeaderScanner<FRAME_HEADER_BYTES>,
    /// The length of the last frame, together with those that it continues.
    frame_bytes: usize,
    turn_bytes: usize,
    turn_frame_count: usize,
    next_turn: Option<JoinHandle<()>>,
    buffers: MemoryCharge,
    /// Whether the socket has the limit of [`READ_ONLY_UNSENT_BYTES`].
    has_short_queue: bool,
}

impl MeteredStream {
    pub fn new(stream: PeerStream) -> porthold_core::Result<Self> {
        let account = stream.get_memory_account();
        Ok(Self {
            buffers: account.charge(CONNECTION_BYTES)?,
            calls: CallMemory::new(account),
            stream,
            scanner: HeaderScanner::new(PREFACE_BYTES),
            frame_bytes: 0,
            turn_bytes: 0,
            turn_frame_count: 0,
            next_turn: None,
            has_short_queue: false,
        })
    }

    /// Reads what remains of a turn of `max_turn_bytes`.
    fn poll_turn(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
        max_turn_bytes: usize,
    ) -> Poll<io::Result<()>> {
        if self.turn_bytes >= max_turn_bytes || self.next_turn.is_some() {
            ready!(Pin::new(self.next_turn.get_or_insert_with(queue_turn)).poll(context))?;
            (self.next_turn, self.turn_bytes, self.turn_frame_count) = (None, 0, 0);
        }
        let max_length = buffer.remaining().min(max_turn_bytes - self.turn_bytes);
        let mut input = ReadBuf::new(buffer.initialize_unfilled_to(max_length));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut input))?;
        let mut max_frame_bytes = 0;
        self.scanner.scan_input(input.filled(), |[high, middle, low, frame_type, ..]| {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            let earlier_bytes = if frame_type == CONTINUATION_TYPE { self.frame_bytes } else { 0 };
            self.frame_bytes = earlier_bytes + length;
            max_frame_bytes = max_frame_bytes.max(self.frame_bytes);
            self.turn_frame_count += 1;
            length
        });
        let length = input.filled().len();
        buffer.advance(length);
        self.turn_bytes += length;
        // A buffer grows by doubling.
        let bytes =
            CONNECTION_BYTES + 2 * max_frame_bytes + self.turn_frame_count * TABLE_ENTRY_BYTES;
        Poll::Ready(self.buffers.grow_to(bytes).map_err(io::Error::other))
    }
}

impl Connected for MeteredStream {
    /// The permit is weak, because a request can outlive its connection.
    type ConnectInfo = (Weak<ConnectionPermit>, CallMemory);

    fn connect_info(&self) -> Self::ConnectInfo {
        (self.stream.downgrade_permit(), self.calls.clone())
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let max_turn_bytes = match this.calls.account.get_share() {
            Share::Unauthenticated => {
                ready!(this.calls.account.poll_release(context, MAX_UNAUTHENTICATED_BYTES));
                UNAUTHENTICATED_TURN_BYTES
            }
            Share::ReadOnly => {
                if !std::mem::replace(&mut this.has_short_queue, true) {
                    this.stream.limit_unsent_bytes(READ_ONLY_UNSENT_BYTES)?;
                }
                READ_ONLY_TURN_BYTES
            }
            _ => return Pin::new(&mut this.stream).poll_read(context, buffer),
        };
        let result = this.poll_turn(context, buffer, max_turn_bytes);
        if result.is_pending() {
            (this.turn_bytes, this.turn_frame_count) = (0, 0);
        }
        result
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
