//! The messages between a replica and its relay. Each is one frame, whose first byte is its kind.
//! Integers are little-endian.

use bytes::{Buf, BufMut, Bytes};
use porthold_core::{
    EpochId, Error, LogPosition, LogStatus, Lsn, Result, WriterIdentity, encode_retention,
};
use prost::Message;

use crate::log_codec::decode_status_reply;
use crate::wire;

/// The most bytes of records in one message.
pub const MAX_CHUNK_BYTES: usize = 256 << 10;
/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = 4 * MAX_CHUNK_BYTES;

const SUBSCRIBE: u8 = 1;
const PATH: u8 = 2;
const REFUSED: u8 = 3;
const RECORDS: u8 = 4;
const STATUS_REQUEST: u8 = 5;
const STATUS: u8 = 6;
const DEMAND: u8 = 7;

/// One message, in either direction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RelayMessage {
    /// From a child, once.
    Subscribe {
        /// The start of the first record that the child requires.
        start_lsn: Lsn,
        /// Whether the relay is only a replacement for the child's parent.
        is_fallback: bool,
    },
    /// The answer to `Subscribe`, after the log has confirmed the relay's history, and sent again
    /// at each change: the computes that its records pass through, from the log to the relay itself.
    Path(Vec<String>),
    /// The relay's last message.
    Refused(Error),
    /// A part of the whole records that end at `end`.
    Records {
        /// The offset of `chunk` in the log.
        start_lsn: Lsn,
        /// The end of a record, at or after the end of `chunk`.
        end: LogPosition,
        /// At most [`MAX_CHUNK_BYTES`].
        chunk: Bytes,
    },
    /// From a child, at any time after `Accepted`.
    StatusRequest {
        /// The lowest LSN that the child's subtree has held since its last request. It is an optional
        /// suffix, which a relay of protocol version 7 ignores.
        held_lsn: Option<Lsn>,
    },
    /// The answer to the oldest unanswered request: a status and the id of the epoch of its end, or
    /// `None` if the log did not answer.
    Status(Option<(LogStatus, EpochId)>),
    /// From a child, as [`LogService::signal_demand`](porthold_core::LogService::signal_demand).
    Demand,
}

impl RelayMessage {
    /// Returns the body of the message's frame.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::with_capacity(32);
        match self {
            Self::Subscribe { start_lsn, is_fallback } => {
                output.put_u8(SUBSCRIBE);
                output.put_u64_le(start_lsn.0);
                output.put_u8((*is_fallback).into());
            }
            Self::Path(names) => {
                output.put_u8(PATH);
                output.put_slice(names.join("\n").as_bytes());
            }
            Self::Refused(error) => {
                output.put_u8(REFUSED);
                output.put_slice(&wire::Error::from(error.clone()).encode_to_vec());
            }
            Self::Records { start_lsn, end, chunk } => {
                output.put_u8(RECORDS);
                output.put_u64_le(start_lsn.0);
                output.put_u64_le(end.lsn.0);
                output.put_u64_le(end.epoch_id.0);
                output.put_slice(chunk);
            }
            Self::StatusRequest { held_lsn } => {
                output.put_u8(STATUS_REQUEST);
                if let Some(lsn) = held_lsn {
                    output.put_u64_le(lsn.0);
                }
            }
            Self::Demand => output.put_u8(DEMAND),
            Self::Status(answer) => {
                output.put_u8(STATUS);
                if let Some((status, epoch_id)) = answer {
                    output.put_u64_le(epoch_id.0);
                    encode_log_status(&mut output, status);
                }
            }
        }
        output.into()
    }

    /// Decodes the result of [`Self::encode`].
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if `body` is truncated or of an unknown kind.
    pub fn decode(body: Bytes) -> Result<Self> {
        let (kind, length) = (body.first().copied(), body.len());
        Self::parse(body).ok_or_else(|| {
            Error::Corrupt(format!("malformed relay message with kind={kind:?} length={length}"))
        })
    }

    fn parse(mut body: Bytes) -> Option<Self> {
        let read_lsn = |body: &mut Bytes| body.try_get_u64_le().ok().map(Lsn);
        Some(match body.try_get_u8().ok()? {
            SUBSCRIBE => Self::Subscribe {
                start_lsn: read_lsn(&mut body)?,
                is_fallback: body.try_get_u8().ok()? != 0,
            },
            PATH => Self::Path(str::from_utf8(&body).ok()?.lines().map(String::from).collect()),
            REFUSED => Self::Refused(wire::decode_error(&body)),
            RECORDS => Self::Records {
                start_lsn: read_lsn(&mut body)?,
                end: LogPosition {
                    lsn: read_lsn(&mut body)?,
                    epoch_id: EpochId(body.try_get_u64_le().ok()?),
                },
                chunk: body,
            },
            STATUS_REQUEST => Self::StatusRequest { held_lsn: read_lsn(&mut body) },
            DEMAND => Self::Demand,
            STATUS if body.is_empty() => Self::Status(None),
            STATUS => {
                let epoch_id = EpochId(body.try_get_u64_le().ok()?);
                let reply = wire::LogStatusReply::decode_length_delimited(body).ok()?;
                Self::Status(Some((decode_status_reply(reply).ok()?, epoch_id)))
            }
            _ => return None,
        })
    }
}

/// Appends a `LogStatusReply` with its length.
fn encode_log_status(output: &mut Vec<u8>, status: &LogStatus) {
    let writer = status.writer.clone().map(|WriterIdentity { name, address }| {
        let claim =
            wire::LogWriterClaim { epoch: status.epoch.0, name, address, ..Default::default() };
        wire::log_state::Writer { claim: Some(claim), ..Default::default() }
    });
    let mut record = Vec::new();
    encode_retention(&mut record, &status.retention);
    let state = wire::LogState { writer, retention_record: record.into(), ..Default::default() };
    let reply = wire::LogStatusReply {
        end_lsn: status.end_lsn.0,
        state: Some(state),
        is_writer_active: status.is_writer_active,
        is_writer_silent: status.is_writer_silent,
        is_writer_assumed: status.is_writer_assumed,
        is_writer_address_unconfirmed: status.is_writer_address_unconfirmed,
        ..Default::default()
    };
    output.extend(reply.encode_length_delimited_to_vec());
}

#[cfg(test)]
mod tests {
    use porthold_core::{Epoch, Pin, Retention};

    use super::*;

    #[test]
    fn decodes_every_message_and_never_panics_on_a_truncated_one() {
        let pins = vec![Pin { id: 1, lsn: Lsn(70), expires_unix_ms: 5, remaining_ms: 4 }];
        let status = LogStatus {
            end_lsn: Lsn(900),
            epoch: Epoch(3),
            writer: Some(WriterIdentity { name: "primary".into(), address: Some("a:1".into()) }),
            is_writer_active: false,
            is_writer_silent: true,
            is_writer_assumed: true,
            is_writer_address_unconfirmed: true,
            retention: Retention { horizon: Lsn(60), pins },
        };
        let end = LogPosition { epoch_id: EpochId(7), lsn: Lsn(12) };
        for message in [
            RelayMessage::Subscribe { start_lsn: Lsn(9), is_fallback: true },
            RelayMessage::Path(vec!["replica-0".into(), "replica-3".into()]),
            RelayMessage::Refused(Error::TooOld { lsn: Lsn(1), horizon: Lsn(2) }),
            RelayMessage::Records { start_lsn: Lsn(9), end, chunk: Bytes::from_static(b"abc") },
            RelayMessage::StatusRequest { held_lsn: None },
            RelayMessage::StatusRequest { held_lsn: Some(Lsn(7)) },
            RelayMessage::Demand,
            RelayMessage::Status(None),
            RelayMessage::Status(Some((LogStatus::default(), EpochId(0)))),
            RelayMessage::Status(Some((status, EpochId(7)))),
        ] {
            let body = message.encode();
            assert_eq!(RelayMessage::decode(body.clone()).as_ref(), Ok(&message));
            for length in 0..body.len() {
                assert_ne!(RelayMessage::decode(body.slice(..length)).as_ref(), Ok(&message));
            }
        }
    }
}
