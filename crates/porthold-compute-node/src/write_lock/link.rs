//! A writer's messages inside a node, and on the connection that a replica's writers share.

use std::collections::HashMap;
use std::io;

use bytes::{Buf, BufMut, Bytes};
use futures::StreamExt;
use futures::stream::{self, BoxStream, SelectAll};
use porthold_core::{Epoch, Error, MAX_COMMIT_TICKET_COUNT};
use porthold_net::{Credentials, FramedConnection, RELOAD_INTERVAL};
use porthold_protocol::frame::{FrameCodec, begin_frame, end_frame};
use porthold_protocol::write_lock::{HEARTBEAT_INTERVAL, LockReply, LockRequest, MAX_REPLY_BYTES};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;
use tokio_util::codec::FramedRead;

use super::liveness::{HEARTBEAT_NUMBER, encode_heartbeat};

/// Further requests wait in their socket.
const REQUEST_QUEUE_LENGTH: usize = 16;
/// A writer that leaves more replies unread is disconnected, so that it delays no other.
const REPLY_QUEUE_LENGTH: usize = 2 * MAX_COMMIT_TICKET_COUNT;

/// One end of a writer's connection, which ends when either is dropped.
pub(super) struct Link {
    pub sender: mpsc::Sender<Bytes>,
    pub receiver: mpsc::Receiver<Bytes>,
}

impl Link {
    /// Returns the end that sends requests, and the end that sends replies.
    pub fn create_pair() -> (Self, Self) {
        let (request_sender, requests) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let (reply_sender, replies) = mpsc::channel(REPLY_QUEUE_LENGTH);
        let writer_end = Self { sender: request_sender, receiver: replies };
        (writer_end, Self { sender: reply_sender, receiver: requests })
    }

    /// Ends the connection from the end that sends replies.
    pub fn close_with_error(self, error: Error) {
        // The writer may have left.
        let _ = self.sender.try_send(LockReply::Closing(error).encode());
    }
}

/// Which end of a shared connection this node is.
pub(super) enum Side<'a> {
    /// A replica, which adds these links.
    Replica(BoxStream<'a, Link>),
    /// The primary, which calls this for the link of each new writer.
    Primary(&'a (dyn Fn() -> Link + Sync)),
}

/// Carries many links over `connection`, until it fails.
///
/// Each frame starts with a `u64` that the replica numbers its writers with, and which alone ends
/// that writer's link. A first byte of [`OPEN`] after it starts one. A frame with [`TOKEN_NUMBER`]
/// has the replica's token, so that a rotation ends no writer's hold.
///
/// Both ends send heartbeats with `epoch`. After its first, the primary sends one only if a byte has
/// arrived since, so the replica notices a stall in either direction.
pub(super) async fn share_connection(
    mut connection: FramedConnection,
    side: Side<'_>,
    epoch: Epoch,
    credentials: &Credentials,
) -> io::Result<()> {
    let input_counter = connection.get_mut().count_input();
    let parts = connection.into_parts();
    let grant = parts.io.get_grant();
    let (input, mut output) = tokio::io::split(parts.io);
    let codec = FrameCodec { max_body_bytes: MAX_REPLY_BYTES + size_of::<u64>() };
    let mut input = FramedRead::new(input, codec);
    *input.read_buffer_mut() = parts.read_buf;
    let senders = parking_lot::Mutex::new(HashMap::<u64, mpsc::Sender<Bytes>>::new());
    let (opened_sender, mut opened_receiver) = mpsc::channel(1);
    let (mut new_links, accept_writer) = match side {
        Side::Replica(links) => (Some(links), None),
        Side::Primary(accept_writer) => (None, Some(accept_writer)),
    };
    let receive_frames = async {
        while let Some(mut body) = input.next().await.transpose()? {
            let number = body.try_get_u64_le().map_err(io::Error::other)?;
            let sender = senders.lock().get(&number).cloned();
            match (sender, accept_writer) {
                (None, Some(_)) if number == TOKEN_NUMBER => {
                    credentials.authenticate_connection(Some(&body), &grant);
                }
                (None, Some(accept_writer)) if body[..] == [OPEN] => {
                    let Link { sender, receiver } = accept_writer();
                    senders.lock().insert(number, sender);
                    opened_sender.send((number, receiver)).await.map_err(io::Error::other)?;
                }
                (None, _) => {}
                (Some(_), _) if body.is_empty() => _ = senders.lock().remove(&number),
                // The session is busy, and the queued request shows that its writer is running.
                (Some(sender), Some(_))
                    if LockRequest::is_heartbeat(&body)
                        && sender.capacity() < REQUEST_QUEUE_LENGTH => {}
                // A writer sends no more than the log's queue takes, so its session does not wait.
                (Some(sender), Some(_)) => _ = sender.send(body).await,
                (Some(sender), None) => {
                    if sender.try_send(body).is_err() {
                        senders.lock().remove(&number);
                    }
                }
            }
        }
        Ok(())
    };
    let send_frames = async {
        let (mut messages, mut buffer) = (SelectAll::new(), bytes::BytesMut::new());
        let mut writer_count = 0;
        let mut token_timer = tokio::time::interval(RELOAD_INTERVAL / 4);
        token_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut heartbeat_timer = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeat_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut answered_byte_count = None;
        let mut sent_token = None;
        let sends_token = accept_writer.is_none() && credentials.get_token().is_some();
        loop {
            let new_link = async { new_links.as_mut()?.next().await };
            let (number, body) = tokio::select! {
                biased;
                Some((number, receiver)) = opened_receiver.recv() => {
                    messages.push(list_messages(number, receiver));
                    continue;
                }
                Some(Link { sender, receiver }) = new_link => {
                    writer_count += 1;
                    senders.lock().insert(writer_count, sender);
                    messages.push(list_messages(writer_count, receiver));
                    (writer_count, Bytes::from_static(&[OPEN]))
                }
                _ = heartbeat_timer.tick() => {
                    let byte_count = input_counter.get_byte_count();
                    let has_input = answered_byte_count.replace(byte_count) != Some(byte_count);
                    if accept_writer.is_some() && !has_input {
                        continue;
                    }
                    (HEARTBEAT_NUMBER, encode_heartbeat(epoch))
                }
                _ = token_timer.tick(), if sends_token => {
                    let token = credentials.get_token();
                    if token == sent_token {
                        continue;
                    }
                    sent_token.clone_from(&token);
                    (TOKEN_NUMBER, token.unwrap_or_default().into())
                }
                Some(message) = messages.next() => message,
            };
            if body.is_empty() {
                senders.lock().remove(&number);
            }
            let offset = begin_frame(&mut buffer);
            buffer.put_u64_le(number);
            buffer.put_slice(&body);
            end_frame(&mut buffer, offset);
            output.write_all_buf(&mut buffer).await?;
            output.flush().await?;
        }
    };
    tokio::select! {
        biased;
        result = send_frames => result,
        result = receive_frames => result,
    }
}

/// No message of the write lock is of this kind.
const OPEN: u8 = 0;
/// Writers are numbered from 1. A primary of release 0.5.0 ignores these frames.
const TOKEN_NUMBER: u64 = 0;

/// Returns the messages of the writer `number`, and then an empty one.
fn list_messages(
    number: u64,
    mut receiver: mpsc::Receiver<Bytes>,
) -> impl futures::Stream<Item = (u64, Bytes)> + Unpin {
    let bodies = stream::poll_fn(move |context| receiver.poll_recv(context));
    bodies.chain(stream::iter([Bytes::new()])).map(move |body| (number, body))
}
