//! One connection's buffers.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use porthold_net::Stream;
use porthold_protocol::resp::{
    PackedReply, Reply, RespBuffer, TaggedReply, parse_error, parse_tagged_reply,
};
use tokio::io::AsyncWrite;
use tokio_util::io::poll_read_buf;

use super::Pages;
use super::call::put_tag;
use super::state::Response;

const READ_BYTES: usize = 32 << 10;
/// What an idle buffer keeps of its capacity.
pub(super) const RETAINED_BYTES: usize = 2 * READ_BYTES;
/// Twice the longest reply that a port sends.
const MAX_REPLY_BYTES: usize = 64 << 20;
/// No request has this tag.
const PROBE_TAG: u64 = 1 << 59;
const TOKEN_TAG: u64 = PROBE_TAG + 1;

pub(super) struct Socket {
    stream: Stream,
    /// The start of an incomplete reply.
    input: Vec<u8>,
    output: Vec<u8>,
    /// The length of the start of `output` that the stream has accepted.
    written_bytes: usize,
    unanswered_probe_count: usize,
    /// Whether it has carried a batch for the primary that no heartbeat has followed.
    pub needs_heartbeat: bool,
}

impl Socket {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            input: Vec::new(),
            output: Vec::new(),
            written_bytes: 0,
            unanswered_probe_count: 0,
            needs_heartbeat: false,
        }
    }

    /// Returns the buffer for the next write, unless the last one is unfinished.
    pub fn get_free_output(&mut self) -> Option<&mut Vec<u8>> {
        self.output.is_empty().then_some(&mut self.output)
    }

    pub fn send_ping(&mut self, tag: u64) {
        put_tag(&mut self.output, tag, 1);
        self.output.put_bulk(b"PING");
    }

    /// Sends a `PING` whose reply marks the end of the bytes that are now queued, in both directions.
    pub fn send_probe(&mut self) {
        self.send_ping(PROBE_TAG);
        self.unanswered_probe_count += 1;
    }

    /// Keeps the connection open once the node has revoked the token with which it was opened.
    pub fn send_token(&mut self, token: &str) {
        put_tag(&mut self.output, TOKEN_TAG, 3);
        for word in ["CLIENT", "RENEW", token] {
            self.output.put_bulk(word.as_bytes());
        }
    }

    pub fn has_unanswered_probe(&self) -> bool {
        self.unanswered_probe_count > 0
    }

    pub fn is_path_broken(&mut self) -> bool {
        self.stream.get_socket_mut().is_path_broken()
    }

    pub fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written_bytes < self.output.len() {
            let rest = &self.output[self.written_bytes..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.written_bytes += length,
            }
        }
        self.output.clear();
        self.written_bytes = 0;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    /// Reads once, and appends the complete replies to `responses`, with their tags.
    pub fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        responses: &mut Vec<(u64, Response)>,
    ) -> Poll<io::Result<()>> {
        self.input.reserve(READ_BYTES);
        if ready!(poll_read_buf(Pin::new(&mut self.stream), context, &mut self.input))? == 0 {
            return Poll::Ready(Err(io::Error::other("the node closed it")));
        }
        let mut rest = &self.input[..];
        while let Some((reply, length)) = parse_tagged_reply(rest).map_err(io::Error::other)? {
            let bytes;
            (bytes, rest) = rest.split_at(length);
            let (tag, body) = match reply {
                TaggedReply::Tagged(PROBE_TAG, _) => {
                    self.unanswered_probe_count = self.unanswered_probe_count.saturating_sub(1);
                    continue;
                }
                // After a refusal, the node closes the connection when it revokes the old token.
                TaggedReply::Tagged(TOKEN_TAG, _) => continue,
                TaggedReply::Tagged(tag, body) => (tag, body),
                TaggedReply::Closing(text) => return Poll::Ready(Err(io::Error::other(text))),
            };
            let response = match body {
                Reply::Bulk(contents) if let Some(reply) = PackedReply::decode(contents) => {
                    Response::Pages(Pages(reply))
                }
                Reply::Integer(value @ 0..) => Response::Integer(value as u64),
                Reply::Error(text) => Response::Refused(parse_error(text)),
                _ => Response::Encoded(bytes.into()),
            };
            responses.push((tag, response));
        }
        if rest.len() > MAX_REPLY_BYTES {
            let text = format!("a reply exceeds {MAX_REPLY_BYTES} bytes");
            return Poll::Ready(Err(io::Error::other(text)));
        }
        self.input.drain(..self.input.len() - rest.len());
        Poll::Ready(Ok(()))
    }

    /// Frees the memory that a large request or reply left behind.
    pub fn shrink_buffers(&mut self) {
        for buffer in [&mut self.input, &mut self.output].into_iter().filter(|it| it.is_empty()) {
            buffer.shrink_to(RETAINED_BYTES);
        }
    }
}
