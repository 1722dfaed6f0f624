//! The connection between the coordinator and another share: messages, heartbeats and timeouts.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc::{Receiver, UnboundedReceiver, UnboundedSender, channel, unbounded_channel};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::Message;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a share waits for a byte from the coordinator.
pub const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer, so that a share that is cut off has stopped before its commits are taken over.
pub const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_MESSAGE_BYTES: usize = 1 << 30;

pub struct Link {
    sender: UnboundedSender<Message>,
    receiver: Receiver<Result<Message>>,
    writer: JoinHandle<Result<()>>,
    /// The other end's name in errors.
    peer_name: String,
}

impl Link {
    /// The link fails once the peer has sent nothing for `idle_timeout`.
    pub fn new(stream: TcpStream, peer_name: String, idle_timeout: Duration) -> Result<Self> {
        stream.set_nodelay(true)?;
        let (mut input, output) = stream.into_split();
        let ((sender, outgoing), (incoming, receiver)) = (unbounded_channel(), channel(1));
        tokio::spawn(async move {
            loop {
                let result = read_message(&mut input, idle_timeout).await;
                let is_error = result.is_err();
                if !matches!(result, Ok(Message::Heartbeat))
                    && (incoming.send(result).await.is_err() || is_error)
                {
                    return;
                }
            }
        });
        Ok(Self {
            sender,
            receiver,
            writer: tokio::spawn(write_messages(output, outgoing)),
            peer_name,
        })
    }

    /// Queues `message`. A failure of the connection is reported by [`Self::receive_message`].
    pub fn send_message(&self, message: Message) {
        let _ = self.sender.send(message);
    }

    /// Returns a function that does the same as [`Self::send_message`], for another thread.
    pub fn create_sender(&self) -> impl Fn(Message) + Send + use<> {
        let sender = self.sender.clone();
        move |message| drop(sender.send(message))
    }

    /// Cancel safe.
    pub async fn receive_message(&mut self) -> Result<Message> {
        let result = self.receiver.recv().await.context("it is closed").flatten();
        result.with_context(|| format!("lost the connection to {}", self.peer_name))
    }

    /// Sends the queued messages, and waits for the peer to close its end.
    pub async fn close(mut self) {
        drop(self.sender);
        // Closing a socket with unread heartbeats resets it, which may discard the last message.
        while let Some(Ok(_)) = self.receiver.recv().await {}
        self.writer.abort();
    }
}

async fn write_messages(
    mut output: OwnedWriteHalf,
    mut messages: UnboundedReceiver<Message>,
) -> Result<()> {
    while let Some(message) =
        timeout(HEARTBEAT_INTERVAL, messages.recv()).await.unwrap_or(Some(Message::Heartbeat))
    {
        let mut frame = postcard::to_extend(&message, vec![0; 4])?;
        let length = u32::try_from(frame.len() - 4)?;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        output.write_all(&frame).await?;
    }
    Ok(())
}

async fn read_message(input: &mut OwnedReadHalf, idle_timeout: Duration) -> Result<Message> {
    let describe_timeout = || format!("it sent nothing for {idle_timeout:?}");
    let length = timeout(idle_timeout, input.read_u32()).await.with_context(describe_timeout)??;
    ensure!(length as usize <= MAX_MESSAGE_BYTES, "it sent a message of {length} bytes");
    let (mut body, mut input) = (Vec::new(), input.take(length.into()));
    while input.limit() > 0 {
        let read = timeout(idle_timeout, input.read_buf(&mut body));
        ensure!(read.await.with_context(describe_timeout)?? > 0, "it closed within a message");
    }
    Ok(postcard::from_bytes(&body)?)
}
