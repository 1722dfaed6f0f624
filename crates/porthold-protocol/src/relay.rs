//! The messages between a replica and its relay. Each is one frame, whose first byte is its kind.
//! Integers are little-endian.

use bytes::{Buf, BufMut, Bytes};
use porthold_core::{EpochId, Error, LogPosition, Lsn, Result};
use prost::Message;

use crate::wire;

/// The most bytes of records in one message.
pub const MAX_CHUNK_BYTES: usize = 256 << 10;
/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = 4 * MAX_CHUNK_BYTES;

const SUBSCRIBE: u8 = 1;
const ACCEPTED: u8 = 2;
const REFUSED: u8 = 3;
const RECORDS: u8 = 4;

/// One message, in either direction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RelayMessage {
    /// From a child, once.
    Subscribe {
        /// The start of the first record that the child requires.
        start_lsn: Lsn,
        /// The child's level in the tree. A relay serves only higher levels than its own.
        level: u8,
        /// Whether the relay is only a replacement for the child's parent.
        is_fallback: bool,
    },
    /// The answer to `Subscribe`, after the log has confirmed the relay's history.
    Accepted {
        /// The end of the records that the relay has received.
        end_lsn: Lsn,
    },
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
}

impl RelayMessage {
    /// Returns the body of the message's frame.
    pub fn encode(&self) -> Bytes {
        let mut output = Vec::with_capacity(32);
        match self {
            Self::Subscribe { start_lsn, level, is_fallback } => {
                output.put_u8(SUBSCRIBE);
                output.put_u64_le(start_lsn.0);
                output.put_slice(&[*level, (*is_fallback).into()]);
            }
            Self::Accepted { end_lsn } => {
                output.put_u8(ACCEPTED);
                output.put_u64_le(end_lsn.0);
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
                level: body.try_get_u8().ok()?,
                is_fallback: body.try_get_u8().ok()? != 0,
            },
            ACCEPTED => Self::Accepted { end_lsn: read_lsn(&mut body)? },
            REFUSED => Self::Refused(wire::decode_error(&body)),
            RECORDS => Self::Records {
                start_lsn: read_lsn(&mut body)?,
                end: LogPosition {
                    lsn: read_lsn(&mut body)?,
                    epoch_id: EpochId(body.try_get_u64_le().ok()?),
                },
                chunk: body,
            },
            _ => return None,
        })
    }
}
