//! The messages of per-page reads: images from the page service, and changes from the log service.
//!
//! Each [frame](crate::frame) is a header and any number of messages. Every request gets one reply,
//! in any order. Integers are little-endian.
//!
//! | Part | Encoding |
//! |---|---|
//! | Request header | `u32` clock and `u32` batch interval, in microseconds |
//! | Request | `u64` id, page, `need_lsn`, `low_lsn` and `high_lsn`; `u32` timeout in microseconds; `u16` offset and length; `u8` priority |
//! | Reply header | `u32` echo, or 0; `u64` applied LSN, or all ones while the node refuses reads; `u64` durable LSN; `u32` shard and shard count, or zeros from a log node |
//! | Reply | `u64` id, page, `low_lsn`, `high_lsn` and epoch id; `u32` length, whose top bit marks an error; the bytes or the `Error` message |

use std::num::NonZeroU32;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use porthold_core::{Deadline, EpochId, Error, Lsn, PageId, Priority, Result, Shard};
use prost::Message;

use crate::decoding::{take_array, take_bytes};
use crate::wire;

/// A node that owes a reply sends a frame in every second interval of this length, at least.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// An idle node sends a frame after this many intervals.
pub const IDLE_HEARTBEAT_INTERVALS: u32 = 20;
/// An idle client sends a frame after this many intervals.
pub const KEEPALIVE_INTERVALS: u32 = 100;
/// The longest that either side holds a message to share a packet with later ones.
pub const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(16);
/// A request with a later deadline times out after this long, and its client sends it again.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);
const ERROR_FLAG: u32 = 1 << 31;

/// A read of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    /// The requested page.
    pub page: PageId,
    /// The node waits until it has applied this LSN.
    pub need_lsn: Lsn,
    /// The start of an interval whose meaning the service defines.
    pub low_lsn: Lsn,
    /// The end of that interval.
    pub high_lsn: Lsn,
    /// The first byte of the page that the caller needs.
    pub offset: u16,
    /// The number of bytes that it needs, or 0 for the whole page.
    pub length: u16,
    /// The request's priority under overload.
    pub priority: Priority,
    /// When the request fails.
    pub deadline: Deadline,
}

/// The answer to a [`ReadRequest`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadReply {
    /// The start of the interval that `bytes` covers completely (invariant 6).
    pub low_lsn: Lsn,
    /// The end of that interval.
    pub high_lsn: Lsn,
    /// The epoch of `high_lsn` in the node's history (invariant 12).
    pub epoch_id: EpochId,
    /// The payload, in the service's own encoding.
    pub bytes: Bytes,
}

/// How far a node has followed the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The highest LSN that the node can serve.
    pub applied_lsn: Lsn,
    /// The highest LSN that the node would still have after a power loss.
    pub durable_lsn: Lsn,
}

/// The start of a frame of requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestHeader {
    /// The client's clock in microseconds, which wraps.
    pub clock_micros: u32,
    /// The least time that the node leaves between two frames that are not full.
    pub batch_interval: Duration,
}

/// The start of a frame of replies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplyHeader {
    /// In the first frame after a request header: its clock, plus the time since it arrived. The
    /// client subtracts it from its clock to get the round trip without the node's work.
    pub echo_micros: Option<NonZeroU32>,
    /// `None` while the node refuses reads.
    pub progress: Option<Progress>,
    /// The shard of a page node. A client ends a connection that names another than it expects.
    pub shard: Option<Shard>,
}

/// The answer to the request `id` (invariant 6).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplyMessage {
    /// The request's id.
    pub id: u64,
    /// The request's page.
    pub page: PageId,
    /// The result.
    pub outcome: Result<ReadReply>,
}

fn describe_truncated(error: TryGetError) -> Error {
    Error::Corrupt(format!("truncated read message: {error}"))
}

impl RequestHeader {
    /// Appends the header to `output`.
    pub fn encode(self, output: &mut BytesMut) {
        output.put_u32_le(self.clock_micros);
        output.put_u32_le(self.batch_interval.as_micros() as u32);
    }

    /// Removes a header from the start of `input`.
    pub fn decode(input: &mut Bytes) -> Result<Self> {
        let mut fields = &take_array::<8>(input).map_err(describe_truncated)?[..];
        let (clock_micros, interval_micros) = (fields.get_u32_le(), fields.get_u32_le());
        let batch_interval = Duration::from_micros(interval_micros.into()).min(MAX_BATCH_INTERVAL);
        Ok(Self { clock_micros, batch_interval })
    }
}

impl ReadRequest {
    /// Appends the request to `output`. Its deadline is sent as the time left, so clocks need not agree.
    pub fn encode(&self, id: u64, now: Deadline, output: &mut BytesMut) {
        let mut bytes = [0; 49];
        let mut fields = &mut bytes[..];
        for field in [id, self.page.0, self.need_lsn.0, self.low_lsn.0, self.high_lsn.0] {
            fields.put_u64_le(field);
        }
        fields.put_u32_le((self.deadline - now).min(MAX_TIMEOUT).as_micros() as u32 + 1);
        fields.put_u16_le(self.offset);
        fields.put_u16_le(self.length);
        fields.put_u8(self.priority as u8);
        output.put_slice(&bytes);
    }

    /// Removes a request from the start of `input`, and returns it with its id.
    pub fn decode(input: &mut Bytes, now: Deadline) -> Result<(u64, Self)> {
        let mut fields = &take_array::<49>(input).map_err(describe_truncated)?[..];
        let id = fields.get_u64_le();
        let request = Self {
            page: PageId(fields.get_u64_le()),
            need_lsn: Lsn(fields.get_u64_le()),
            low_lsn: Lsn(fields.get_u64_le()),
            high_lsn: Lsn(fields.get_u64_le()),
            deadline: now + Duration::from_micros(fields.get_u32_le().into()).min(MAX_TIMEOUT),
            offset: fields.get_u16_le(),
            length: fields.get_u16_le(),
            priority: match fields.get_u8() {
                0 => Priority::Commit,
                1 => Priority::Demand,
                _ => Priority::Prefetch,
            },
        };
        Ok((id, request))
    }
}

impl ReplyHeader {
    /// Appends the header to `output`.
    pub fn encode(self, output: &mut BytesMut) {
        output.put_u32_le(self.echo_micros.map_or(0, NonZeroU32::get));
        output.put_u64_le(self.progress.map_or(u64::MAX, |progress| progress.applied_lsn.0));
        output.put_u64_le(self.progress.map_or(0, |progress| progress.durable_lsn.0));
        output.put_u32_le(self.shard.map_or(0, |shard| shard.index));
        output.put_u32_le(self.shard.map_or(0, |shard| shard.count));
    }

    /// Removes a header from the start of `input`.
    pub fn decode(input: &mut Bytes) -> Result<Self> {
        let mut fields = &take_array::<28>(input).map_err(describe_truncated)?[..];
        let echo_micros = NonZeroU32::new(fields.get_u32_le());
        let progress = Progress {
            applied_lsn: Lsn(fields.get_u64_le()),
            durable_lsn: Lsn(fields.get_u64_le()),
        };
        let shard = Shard { index: fields.get_u32_le(), count: fields.get_u32_le() };
        Ok(Self {
            echo_micros,
            progress: (progress.applied_lsn.0 != u64::MAX).then_some(progress),
            shard: (shard.count > 0).then_some(shard),
        })
    }
}

impl ReplyMessage {
    /// Appends the reply to `output`.
    pub fn encode(self, output: &mut BytesMut) {
        let (reply, flag) = match self.outcome {
            Ok(reply) => (reply, 0),
            Err(error) => {
                let bytes = wire::Error::from(error).encode_to_vec().into();
                (ReadReply { bytes, ..ReadReply::default() }, ERROR_FLAG)
            }
        };
        let mut bytes = [0; 44];
        let mut fields = &mut bytes[..];
        for field in [self.id, self.page.0, reply.low_lsn.0, reply.high_lsn.0, reply.epoch_id.0] {
            fields.put_u64_le(field);
        }
        fields.put_u32_le(reply.bytes.len() as u32 | flag);
        output.put_slice(&bytes);
        output.put_slice(&reply.bytes);
    }

    /// Removes a reply from the start of `input`. Its bytes share the buffer.
    pub fn decode(input: &mut Bytes) -> Result<Self> {
        let mut fields = &take_array::<44>(input).map_err(describe_truncated)?[..];
        let [id, page, low_lsn, high_lsn, epoch_id] = [(); 5].map(|()| fields.get_u64_le());
        let length = fields.get_u32_le();
        let bytes =
            take_bytes(input, (length & !ERROR_FLAG) as usize).map_err(describe_truncated)?;
        let outcome = if length & ERROR_FLAG == 0 {
            Ok(ReadReply {
                low_lsn: Lsn(low_lsn),
                high_lsn: Lsn(high_lsn),
                epoch_id: EpochId(epoch_id),
                bytes,
            })
        } else {
            Err(wire::decode_error(&bytes))
        };
        Ok(Self { id, page: PageId(page), outcome })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_round_trip_and_no_prefix_of_one_decodes() {
        let now = Deadline::now();
        for priority in [Priority::Commit, Priority::Demand, Priority::Prefetch] {
            let [need_lsn, low_lsn, high_lsn] = [2, 3, u64::MAX].map(Lsn);
            let (page, deadline) = (PageId(1), now + Duration::from_millis(7));
            let request = ReadRequest {
                page,
                need_lsn,
                low_lsn,
                high_lsn,
                offset: 8184,
                length: 8,
                priority,
                deadline,
            };
            let mut output = BytesMut::new();
            request.encode(9, now, &mut output);
            let expected = ReadRequest { deadline: deadline + Duration::from_micros(1), ..request };
            assert_eq!(ReadRequest::decode(&mut output.freeze(), now), Ok((9, expected)));
        }
        let reply = ReadReply {
            low_lsn: Lsn(3),
            high_lsn: Lsn(4),
            epoch_id: EpochId(5),
            bytes: "page".into(),
        };
        for outcome in [Ok(reply), Err(Error::TooOld { lsn: Lsn(6), horizon: Lsn(7) })] {
            let (message, mut output) =
                (ReplyMessage { id: 1, page: PageId(2), outcome }, BytesMut::new());
            message.clone().encode(&mut output);
            let mut bytes = output.freeze();
            assert!(
                (0..bytes.len())
                    .all(|length| ReplyMessage::decode(&mut bytes.slice(..length)).is_err())
            );
            assert_eq!((ReplyMessage::decode(&mut bytes), bytes.len()), (Ok(message), 0));
        }
    }
}
