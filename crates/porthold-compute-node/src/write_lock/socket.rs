//! An attached writer's socket.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BytesMut};
use futures::StreamExt;
use parking_lot::Mutex;
use porthold_protocol::frame::FrameCodec;
use porthold_protocol::write_lock::{LockReply, MAX_REQUEST_BYTES};
use tokio::net::UnixStream;
use tokio::net::unix::OwnedWriteHalf;
use tokio::sync::Notify;
use tokio_util::codec::{Encoder, FramedRead};

use super::contention::Contention;
use super::holds::ForwardedHold;
use super::link::Link;

const CODEC: FrameCodec = FrameCodec { max_body_bytes: MAX_REQUEST_BYTES };
/// An empty buffer that a large reply has grown past this is freed.
const MAX_IDLE_BUFFER_BYTES: usize = 256 << 10;

/// The replies that have not been sent. Either of the lock's threads may send them.
struct Output {
    socket: OwnedWriteHalf,
    frames: Mutex<BytesMut>,
    /// Has the connection's task wait for the socket, or find its error.
    failure: Notify,
}

impl Output {
    fn try_flush(&self) -> io::Result<()> {
        let mut frames = self.frames.lock();
        let is_large = frames.capacity() > MAX_IDLE_BUFFER_BYTES;
        while !frames.is_empty() {
            let sent_bytes = self.socket.try_write(&frames)?;
            frames.advance(sent_bytes);
        }
        if is_large {
            *frames = BytesMut::new();
        }
        Ok(())
    }

    async fn flush(&self) -> io::Result<()> {
        loop {
            match self.try_flush() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.socket.writable().await?;
                }
                result => return result,
            }
        }
    }
}

/// Copies between a writer's socket and its `link`, until either ends. `hold` is present on a replica.
pub(super) async fn connect_socket(
    socket: UnixStream,
    link: Link,
    contention: &Contention,
    hold: Option<ForwardedHold<'_>>,
) -> io::Result<()> {
    let Link { sender, mut receiver } = link;
    let hold = hold.map(Mutex::new);
    let (input, socket) = socket.into_split();
    let mut input = FramedRead::new(input, CODEC);
    let output = Arc::new(Output { socket, frames: Mutex::default(), failure: Notify::new() });
    let copy_requests = async {
        while let Some(request) = input.next().await.transpose()? {
            if let Some(hold) = &hold {
                hold.lock().observe_request(&request);
            }
            if sender.send(request).await.is_err() {
                // The last reply says why.
                std::future::pending::<()>().await;
            }
        }
        Ok(())
    };
    let copy_replies = async {
        loop {
            let reply = tokio::select! {
                biased;
                () = output.failure.notified() => {
                    output.flush().await?;
                    continue;
                }
                reply = receiver.recv() => reply,
            };
            let Some(reply) = reply else { return output.flush().await };
            if let Some(Err(error)) = hold.as_ref().map(|hold| hold.lock().observe_reply(&reply)) {
                // The end of the link releases the lock.
                { CODEC }
                    .encode(&LockReply::Closing(error).encode()[..], &mut output.frames.lock())?;
                return output.try_flush();
            }
            { CODEC }.encode(&reply[..], &mut output.frames.lock())?;
            if LockReply::is_grant(&reply) {
                output.flush().await?;
                continue;
            }
            if LockReply::announces_grant(&reply) {
                contention.expect_hand_over();
            }
            let output = output.clone();
            contention.run_wakeup(move || {
                if output.try_flush().is_err() {
                    output.failure.notify_one();
                }
            });
        }
    };
    tokio::select! {
        biased;
        result = copy_replies => result,
        result = copy_requests => result,
    }
}
