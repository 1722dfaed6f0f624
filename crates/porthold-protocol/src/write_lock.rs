//! The messages between a writer and the primary's write lock. Each is one [frame](crate::frame),
//! whose first byte is its kind. The other fields are little-endian `u64`s, then any bytes.
//!
//! A connection belongs to one epoch. Its end releases the lock, and leaves its unanswered commits to
//! [`LockRequest::Resolve`] on the next one.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use porthold_core::{
    AfterCommit, Epoch, Error, HoldStart, LockGeneration, LockedCommitId, Lsn, Result,
};
use prost::Message;

use crate::wire;

/// A writer that holds or awaits the lock sends a message at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The primary closes the connection of such a writer once it has sent nothing for this long.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most bytes of a commit's writes in one request.
pub const MAX_CHUNK_BYTES: usize = 256 << 10;
/// The longest request.
pub const MAX_REQUEST_BYTES: usize = MAX_CHUNK_BYTES + 128;
/// The longest reply.
pub const MAX_REPLY_BYTES: usize = 6 << 20;

const ACQUIRE: u8 = 1;
const RELEASE: u8 = 2;
const HEARTBEAT: u8 = 3;
const CHUNK: u8 = 4;
const COMMIT: u8 = 5;
const RESOLVE: u8 = 6;
const WATCH: u8 = 7;

const QUEUED: u8 = 65;
const RECORDS: u8 = 66;
const GRANT: u8 = 67;
const DURABLE: u8 = 68;
const FAILED: u8 = 69;
const CLOSING: u8 = 70;

/// A writer's message. A `tag` is chosen by the writer, and returned in the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockRequest<'a> {
    /// Joins the queue, until [`LockReply::Grant`].
    Acquire {
        /// Names the request.
        tag: u64,
        /// The newest LSN in the cache that the writer reads.
        visible_lsn: Lsn,
        /// Whether the primary sends [`LockReply::Queued`] unless it grants the lock at once.
        needs_reply: bool,
    },
    /// Releases the lock, or leaves the queue.
    Release,
    /// Releases the lock because the writer waits for its node, until its next `Acquire` or `Release`.
    /// Release 0.5.0 decodes it as `Release`.
    Yield,
    /// Shows that the writer is running.
    Heartbeat,
    /// A part of the next commit's writes.
    Chunk(&'a [u8]),
    /// Commits, unless the hold has ended. It is never sent twice.
    Commit {
        /// Names the request.
        tag: u64,
        /// Names the hold and the commit.
        id: LockedCommitId,
        /// Whether the hold continues.
        after: AfterCommit,
        /// How long it may wait for room in the log's queue.
        timeout: Duration,
        /// The last part of an encoding of [`PageWrites`](porthold_core::PageWrites).
        writes: &'a [u8],
    },
    /// Asks for the final outcome of a commit of an earlier connection.
    Resolve {
        /// Names the request.
        tag: u64,
        /// The commit.
        id: LockedCommitId,
    },
    /// Asks to be told when a grant's changes are durable.
    Watch {
        /// Names the request.
        tag: u64,
        /// The epoch of the grant.
        epoch: Epoch,
        /// The end of those changes.
        lsn: Lsn,
    },
}

/// The primary's message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LockReply {
    /// The writer is in the queue.
    Queued {
        /// That of the request.
        tag: u64,
    },
    /// Few waiters precede the writer, which gets most of its records ahead of the grant.
    Records {
        /// The end of the records sent so far, or else a durable LSN.
        start_lsn: Lsn,
        /// Whole log records.
        records: Bytes,
    },
    /// The writer holds the lock.
    Grant {
        /// That of the request.
        tag: u64,
        /// The state that it builds on.
        start: HoldStart,
        /// The remaining records, which end at `start.end_lsn`.
        records: Bytes,
    },
    /// The answer to `Commit`, `Resolve` or `Watch`.
    Outcome {
        /// That of the request.
        tag: u64,
        /// A durable LSN. A commit with an error other than [`Error::Unknown`] never commits.
        result: Result<Lsn>,
    },
    /// The last message of the connection.
    Closing(Error),
}

fn put_fields(output: &mut impl BufMut, kind: u8, fields: &[u64], bytes: &[u8]) {
    output.put_u8(kind);
    fields.iter().for_each(|&field| output.put_u64_le(field));
    output.put_slice(bytes);
}

fn take_fields<const N: usize>(input: &mut impl Buf) -> Option<[u64; N]> {
    (input.remaining() >= N * size_of::<u64>()).then(|| [(); N].map(|()| input.get_u64_le()))
}

fn put_commit_id(output: &mut impl BufMut, id: LockedCommitId) {
    let fields = [id.generation.epoch.0, id.generation.number, id.after_lsn.0, id.index];
    fields.into_iter().for_each(|field| output.put_u64_le(field));
}

fn take_commit_id(input: &mut impl Buf) -> Option<LockedCommitId> {
    let [epoch, number, after_lsn, index] = take_fields(input)?;
    let generation = LockGeneration { epoch: Epoch(epoch), number };
    Some(LockedCommitId { generation, after_lsn: Lsn(after_lsn), index })
}

fn describe_malformed(body: &[u8]) -> Error {
    let (kind, length) = (body.first(), body.len());
    Error::Corrupt(format!("malformed write lock message with kind={kind:?} length={length}"))
}

impl<'a> LockRequest<'a> {
    /// Appends the body of the message's frame.
    pub fn encode(self, output: &mut impl BufMut) {
        match self {
            Self::Acquire { tag, visible_lsn, needs_reply } => {
                put_fields(output, ACQUIRE, &[tag, visible_lsn.0, needs_reply.into()], &[]);
            }
            Self::Release => output.put_u8(RELEASE),
            Self::Yield => output.put_slice(&[RELEASE, 1]),
            Self::Heartbeat => output.put_u8(HEARTBEAT),
            Self::Chunk(writes) => put_fields(output, CHUNK, &[], writes),
            Self::Commit { tag, id, after, timeout, writes } => {
                let timeout_ms = timeout.as_millis().try_into().unwrap_or(u64::MAX);
                let keeps_lock = after == AfterCommit::Keep;
                put_fields(output, COMMIT, &[tag, keeps_lock.into(), timeout_ms], &[]);
                put_commit_id(output, id);
                output.put_slice(writes);
            }
            Self::Resolve { tag, id } => {
                put_fields(output, RESOLVE, &[tag], &[]);
                put_commit_id(output, id);
            }
            Self::Watch { tag, epoch, lsn } => {
                put_fields(output, WATCH, &[tag, epoch.0, lsn.0], &[]);
            }
        }
    }

    /// Returns whether `body` encodes [`Self::Heartbeat`].
    pub fn is_heartbeat(body: &[u8]) -> bool {
        body == [HEARTBEAT]
    }

    /// Decodes the result of [`Self::encode`].
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if `body` is truncated or of an unknown kind.
    pub fn decode(body: &'a [u8]) -> Result<Self> {
        Self::parse(body).ok_or_else(|| describe_malformed(body))
    }

    fn parse(mut body: &'a [u8]) -> Option<Self> {
        Some(match body.try_get_u8().ok()? {
            ACQUIRE => {
                let [tag, visible_lsn, needs_reply] = take_fields(&mut body)?;
                Self::Acquire { tag, visible_lsn: Lsn(visible_lsn), needs_reply: needs_reply != 0 }
            }
            RELEASE if body.is_empty() => Self::Release,
            RELEASE => Self::Yield,
            HEARTBEAT => Self::Heartbeat,
            CHUNK => Self::Chunk(body),
            COMMIT => {
                let [tag, keeps_lock, timeout_ms] = take_fields(&mut body)?;
                let id = take_commit_id(&mut body)?;
                let after = if keeps_lock == 0 { AfterCommit::Release } else { AfterCommit::Keep };
                let timeout = Duration::from_millis(timeout_ms);
                Self::Commit { tag, id, after, timeout, writes: body }
            }
            RESOLVE => {
                let [tag] = take_fields(&mut body)?;
                Self::Resolve { tag, id: take_commit_id(&mut body)? }
            }
            WATCH => {
                let [tag, epoch, lsn] = take_fields(&mut body)?;
                Self::Watch { tag, epoch: Epoch(epoch), lsn: Lsn(lsn) }
            }
            _ => return None,
        })
    }
}

impl LockReply {
    /// Returns whether `body` encodes [`Self::Grant`].
    pub fn is_grant(body: &[u8]) -> bool {
        body.first() == Some(&GRANT)
    }

    /// Returns whether `body` encodes [`Self::Records`].
    pub fn announces_grant(body: &[u8]) -> bool {
        body.first() == Some(&RECORDS)
    }

    /// Returns the body of the message's frame.
    pub fn encode(&self) -> Bytes {
        let encode_error = |error: &Error| wire::Error::from(error.clone()).encode_to_vec();
        let mut output = Vec::with_capacity(64);
        match self {
            Self::Queued { tag } => put_fields(&mut output, QUEUED, &[*tag], &[]),
            Self::Records { start_lsn, records } => {
                put_fields(&mut output, RECORDS, &[start_lsn.0], records);
            }
            Self::Grant { tag, start, records } => {
                let HoldStart { generation, durable_lsn, end_lsn, commit_count } = *start;
                let LockGeneration { epoch, number } = generation;
                let fields = [*tag, epoch.0, number, durable_lsn.0, end_lsn.0, commit_count];
                put_fields(&mut output, GRANT, &fields, records);
            }
            Self::Outcome { tag, result: Ok(lsn) } => {
                put_fields(&mut output, DURABLE, &[*tag, lsn.0], &[]);
            }
            Self::Outcome { tag, result: Err(error) } => {
                put_fields(&mut output, FAILED, &[*tag], &encode_error(error));
            }
            Self::Closing(error) => put_fields(&mut output, CLOSING, &[], &encode_error(error)),
        }
        output.into()
    }

    /// Decodes the result of [`Self::encode`].
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if `body` is truncated or of an unknown kind.
    pub fn decode(body: &Bytes) -> Result<Self> {
        Self::parse(body.clone()).ok_or_else(|| describe_malformed(body))
    }

    fn parse(mut body: Bytes) -> Option<Self> {
        Some(match body.try_get_u8().ok()? {
            QUEUED => Self::Queued { tag: body.try_get_u64_le().ok()? },
            RECORDS => Self::Records { start_lsn: Lsn(body.try_get_u64_le().ok()?), records: body },
            GRANT => {
                let [tag, epoch, number, durable_lsn, end_lsn, commit_count] =
                    take_fields(&mut body)?;
                if durable_lsn > end_lsn || body.len() as u64 > end_lsn {
                    return None;
                }
                let generation = LockGeneration { epoch: Epoch(epoch), number };
                let (durable_lsn, end_lsn) = (Lsn(durable_lsn), Lsn(end_lsn));
                let start = HoldStart { generation, durable_lsn, end_lsn, commit_count };
                Self::Grant { tag, start, records: body }
            }
            DURABLE => {
                let [tag, lsn] = take_fields(&mut body)?;
                Self::Outcome { tag, result: Ok(Lsn(lsn)) }
            }
            FAILED => {
                let [tag] = take_fields(&mut body)?;
                Self::Outcome { tag, result: Err(wire::decode_error(&body)) }
            }
            CLOSING => Self::Closing(wire::decode_error(&body)),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GENERATION: LockGeneration = LockGeneration { epoch: Epoch(3), number: 4 };

    #[test]
    fn decodes_every_request_and_no_truncated_one_as_itself() {
        let id = LockedCommitId { generation: GENERATION, after_lsn: Lsn(5), index: 6 };
        let timeout = Duration::from_millis(7);
        for request in [
            LockRequest::Acquire { tag: 1, visible_lsn: Lsn(2), needs_reply: true },
            LockRequest::Release,
            LockRequest::Yield,
            LockRequest::Heartbeat,
            LockRequest::Chunk(b"abc"),
            LockRequest::Commit { tag: 1, id, after: AfterCommit::Keep, timeout, writes: b"de" },
            LockRequest::Commit { tag: 1, id, after: AfterCommit::Release, timeout, writes: b"" },
            LockRequest::Resolve { tag: 1, id },
            LockRequest::Watch { tag: 1, epoch: Epoch(2), lsn: Lsn(3) },
        ] {
            let mut body = Vec::new();
            request.encode(&mut body);
            assert_eq!(LockRequest::decode(&body), Ok(request));
            for length in 0..body.len() {
                assert_ne!(LockRequest::decode(&body[..length]), Ok(request));
            }
        }
    }

    #[test]
    fn decodes_every_reply_and_no_truncated_one_as_itself() {
        let (durable_lsn, end_lsn, records) = (Lsn(5), Lsn(9), Bytes::from_static(b"abc"));
        let start = HoldStart { generation: GENERATION, durable_lsn, end_lsn, commit_count: 7 };
        for reply in [
            LockReply::Queued { tag: 1 },
            LockReply::Records { start_lsn: Lsn(2), records: records.clone() },
            LockReply::Grant { tag: 1, start, records },
            LockReply::Outcome { tag: 1, result: Ok(Lsn(2)) },
            LockReply::Outcome { tag: 1, result: Err(Error::Unavailable("lost".into())) },
            LockReply::Closing(Error::ReadOnly { primary: None }),
        ] {
            let body = reply.encode();
            assert_eq!(LockReply::decode(&body).as_ref(), Ok(&reply));
            for length in 0..body.len() {
                assert_ne!(LockReply::decode(&body.slice(..length)).as_ref(), Ok(&reply));
            }
        }
    }
}
