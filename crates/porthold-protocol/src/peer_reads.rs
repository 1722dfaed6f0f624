//! The messages with which a replica reads pages from another's cache.
//!
//! A [frame](crate::frame) from the client has up to [`MAX_FRAME_MESSAGES`] requests, or none to measure
//! the round trip. The server acknowledges each with a frame that has the replies that are ready. It is
//! fetching the other pages, and sends those later, in any order. Integers are little-endian.
//!
//! | Part | Encoding |
//! |---|---|
//! | Request header | `u64` `clock_micros` |
//! | Request | `u64` id, page, `min_lsn` and `max_lsn`; `u32` timeout in microseconds; `u8` priority; `u8` `may_fetch` |
//! | Reply header | `u8` `is_acknowledgement`; `u8` `rarely_hits`; `u8` `is_backlogged` |
//! | Reply | `u64` id; `u8` 0 for an image, 1 if the page is absent, 2 for a refusal, or 3 for an overload |
//! | Image | `u64` page, `page_lsn`, `through_lsn` and epoch id; `u32` length; the bytes |

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use porthold_core::{EpochId, Error, Lsn, PAGE_SIZE, PageId, PageImage, Priority, Result};

use crate::decoding::{take_array, take_bytes};

/// The most requests or replies in a frame.
pub const MAX_FRAME_MESSAGES: usize = 32;
/// The longest body of a frame.
pub const MAX_FRAME_BYTES: usize = MAX_FRAME_MESSAGES * (PAGE_SIZE + 64);

const IMAGE_KIND: u8 = 0;
const ABSENT_KIND: u8 = 1;
const REFUSED_KIND: u8 = 2;
const OVERLOADED_KIND: u8 = 3;

/// The start of a frame of requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerRequestHeader {
    /// When the frame was sent, on a monotonic clock of the connection's client. It shows the server for how
    /// long the frame has waited unread.
    pub clock_micros: u64,
}

/// A read of one whole page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerRequest {
    /// Identifies the request on its connection.
    pub id: u64,
    /// The requested page.
    pub page: PageId,
    /// A server that has not replayed this LSN refuses the request.
    pub min_lsn: Lsn,
    /// The server reads at this LSN, or at its own if that is lower.
    pub max_lsn: Lsn,
    /// For how long the client waits. A fetch may queue for two thirds of it.
    pub timeout: Duration,
    /// The priority of a fetch.
    pub priority: Priority,
    /// If false, the server answers only from memory, and does not count the read as a use of the page.
    pub may_fetch: bool,
}

/// The start of a frame of replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerReplyHeader {
    /// Whether the frame acknowledges the oldest unacknowledged frame of requests.
    pub is_acknowledgement: bool,
    /// Whether the server has so few of the requested pages that asking it loses time.
    pub rarely_hits: bool,
    /// Whether the server's own queries queue for the CPU, so that it should be asked only in an overload of the
    /// page service.
    pub is_backlogged: bool,
}

/// How a request ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerOutcome {
    /// The page, and the epoch of its `through_lsn` in the server's history (invariant 12).
    Image(PageImage, EpochId),
    /// The page is not resident, and the server did not fetch it.
    Absent,
    /// The server is starting, behind or has too many fetches for peers, or its fetch failed.
    Refused,
    /// The page service's queue is too long for the request's timeout.
    Overloaded,
}

/// The answer to a [`PeerRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerReply {
    /// The request's id.
    pub id: u64,
    /// The result.
    pub outcome: PeerOutcome,
}

fn describe_truncated(error: TryGetError) -> Error {
    Error::Corrupt(format!("truncated peer message: {error}"))
}

impl PeerRequestHeader {
    /// Appends the header to `output`.
    pub fn encode(self, output: &mut BytesMut) {
        output.put_u64_le(self.clock_micros);
    }

    /// Removes a header from the start of `input`.
    pub fn decode(input: &mut impl Buf) -> Result<Self> {
        Ok(Self { clock_micros: input.try_get_u64_le().map_err(describe_truncated)? })
    }
}

impl PeerRequest {
    /// Appends the request to `output`.
    pub fn encode(&self, output: &mut BytesMut) {
        for field in [self.id, self.page.0, self.min_lsn.0, self.max_lsn.0] {
            output.put_u64_le(field);
        }
        output.put_u32_le(self.timeout.as_micros().try_into().unwrap_or(u32::MAX));
        output.put_u8(self.priority as u8);
        output.put_u8(self.may_fetch.into());
    }

    /// Removes a request from the start of `input`.
    pub fn decode(input: &mut Bytes) -> Result<Self> {
        let mut fields = &take_array::<38>(input).map_err(describe_truncated)?[..];
        Ok(Self {
            id: fields.get_u64_le(),
            page: PageId(fields.get_u64_le()),
            min_lsn: Lsn(fields.get_u64_le()),
            max_lsn: Lsn(fields.get_u64_le()),
            timeout: Duration::from_micros(fields.get_u32_le().into()),
            // A peer never gets the priority of commits.
            priority: if fields.get_u8() == Priority::Prefetch as u8 {
                Priority::Prefetch
            } else {
                Priority::Demand
            },
            may_fetch: fields.get_u8() != 0,
        })
    }
}

impl PeerReplyHeader {
    /// Appends the header to `output`.
    pub fn encode(self, output: &mut BytesMut) {
        output.put_slice(
            &[self.is_acknowledgement, self.rarely_hits, self.is_backlogged].map(u8::from),
        );
    }

    /// Removes a header from the start of `input`.
    pub fn decode(input: &mut Bytes) -> Result<Self> {
        let [is_acknowledgement, rarely_hits, is_backlogged] =
            take_array(input).map_err(describe_truncated)?.map(|byte| byte != 0);
        Ok(Self { is_acknowledgement, rarely_hits, is_backlogged })
    }
}

/// The fields of an image other than its bytes.
#[derive(Clone, Copy, Debug)]
pub struct ImageFields {
    /// The page.
    pub page: PageId,
    /// As [`PageImage::page_lsn`].
    pub page_lsn: Lsn,
    /// As [`PageImage::through_lsn`].
    pub through_lsn: Lsn,
    /// The epoch of `through_lsn`.
    pub epoch_id: EpochId,
}

impl PeerReply {
    /// Appends the reply to `output`.
    pub fn encode(&self, output: &mut BytesMut) {
        let kind = match self.outcome {
            PeerOutcome::Image(PageImage { page, page_lsn, through_lsn, ref bytes }, epoch_id) => {
                let fields = ImageFields { page, page_lsn, through_lsn, epoch_id };
                return Self::encode_image(self.id, fields, bytes, output);
            }
            PeerOutcome::Absent => ABSENT_KIND,
            PeerOutcome::Refused => REFUSED_KIND,
            PeerOutcome::Overloaded => OVERLOADED_KIND,
        };
        output.put_u64_le(self.id);
        output.put_u8(kind);
    }

    /// Appends a reply whose image has borrowed `bytes`.
    pub fn encode_image(id: u64, fields: ImageFields, bytes: &[u8], output: &mut BytesMut) {
        output.put_u64_le(id);
        output.put_u8(IMAGE_KIND);
        for field in [fields.page.0, fields.page_lsn.0, fields.through_lsn.0, fields.epoch_id.0] {
            output.put_u64_le(field);
        }
        output.put_u32_le(bytes.len() as u32);
        output.put_slice(bytes);
    }

    /// Removes a reply from the start of `input`. Its image shares the buffer.
    pub fn decode(input: &mut Bytes) -> Result<Self> {
        let mut fields = &take_array::<9>(input).map_err(describe_truncated)?[..];
        let id = fields.get_u64_le();
        let outcome = match fields.get_u8() {
            IMAGE_KIND => {
                let mut fields = &take_array::<36>(input).map_err(describe_truncated)?[..];
                let page = PageId(fields.get_u64_le());
                let page_lsn = Lsn(fields.get_u64_le());
                let through_lsn = Lsn(fields.get_u64_le());
                let epoch_id = EpochId(fields.get_u64_le());
                let bytes =
                    take_bytes(input, fields.get_u32_le() as usize).map_err(describe_truncated)?;
                PeerOutcome::Image(PageImage { page, page_lsn, through_lsn, bytes }, epoch_id)
            }
            ABSENT_KIND => PeerOutcome::Absent,
            REFUSED_KIND => PeerOutcome::Refused,
            OVERLOADED_KIND => PeerOutcome::Overloaded,
            kind => return Err(Error::Corrupt(format!("a peer's reply has kind={kind}"))),
        };
        Ok(Self { id, outcome })
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;

    fn check_round_trip<T: PartialEq + Debug>(
        message: T,
        encode: impl Fn(&T, &mut BytesMut),
        decode: impl Fn(&mut Bytes) -> Result<T>,
    ) {
        let mut output = BytesMut::new();
        encode(&message, &mut output);
        let mut bytes = output.freeze();
        assert!((0..bytes.len()).all(|length| decode(&mut bytes.slice(..length)).is_err()));
        assert_eq!(decode(&mut bytes), Ok(message));
        assert!(bytes.is_empty());
    }

    #[test]
    fn messages_round_trip_and_no_prefix_of_one_decodes() {
        for (priority, flag) in [(Priority::Demand, true), (Priority::Prefetch, false)] {
            let request = PeerRequest {
                id: 1,
                page: PageId(2),
                min_lsn: Lsn(3),
                max_lsn: Lsn(u64::MAX),
                timeout: Duration::from_micros(5),
                priority,
                may_fetch: flag,
            };
            check_round_trip(request, PeerRequest::encode, PeerRequest::decode);
            let header = PeerReplyHeader {
                is_acknowledgement: flag,
                rarely_hits: !flag,
                is_backlogged: flag,
            };
            check_round_trip(header, |it, output| it.encode(output), PeerReplyHeader::decode);
        }
        let image = PageImage {
            page: PageId(1),
            page_lsn: Lsn(2),
            through_lsn: Lsn(3),
            bytes: "ab".into(),
        };
        let outcomes = [
            PeerOutcome::Image(image, EpochId(4)),
            PeerOutcome::Absent,
            PeerOutcome::Refused,
            PeerOutcome::Overloaded,
        ];
        for outcome in outcomes {
            check_round_trip(PeerReply { id: 5, outcome }, PeerReply::encode, PeerReply::decode);
        }
    }
}
