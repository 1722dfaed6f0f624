//! What a reader asks of its node: the encoding of each attempt, and the meaning of its reply.

use std::time::Duration;

use porthold_client::{Commit, CommitCall, Slice};
use porthold_core::{Error, Lsn, Result};
use porthold_protocol::resp::{
    PackedPosition, PackedRead, PackedReply, PackedSlice, ReadMode, Reply, RespBuffer, parse_error,
};

use crate::{Position, Value};

/// The highest `TIMEOUT` that a port accepts.
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3600);

/// A slice that was not in shared memory.
pub(crate) struct Miss {
    pub slice: Slice,
    /// Its index in the caller's batch, and the offset of its bytes in the caller's output.
    pub index: usize,
    pub output_offset: usize,
}

pub(crate) struct PendingCommit {
    pub commit: Commit,
    pub call: CommitCall,
    pub session_token: Lsn,
    /// The attempts of the caller's `Commit`, this request included. Another request raises its count.
    pub caller_attempt_count: u64,
}

pub(crate) enum Command {
    /// Sends nothing, and succeeds once a handshake has.
    Attach,
    Snapshot {
        position: Position,
        token: Lsn,
    },
    Read {
        lsn: Lsn,
        mode: ReadMode,
        misses: Vec<Miss>,
    },
    Commit(Box<PendingCommit>),
    /// Any other command. `is_repeatable` says whether an attempt may follow one with no reply.
    Call {
        encoded_words: Vec<u8>,
        word_count: usize,
        is_repeatable: bool,
    },
}

/// The result of a command that succeeded.
pub(crate) enum Outcome {
    Lsn(Lsn),
    /// One slice for each miss.
    Pages(PackedReply),
    Value(Value),
}

impl Command {
    pub fn from_words(words: &[impl AsRef<[u8]>], is_repeatable: bool) -> Self {
        let mut encoded_words = Vec::new();
        for word in words {
            encoded_words.put_bulk(word.as_ref());
        }
        Self::Call { encoded_words, word_count: words.len(), is_repeatable }
    }

    /// Returns whether the outcome stays open if an attempt gets no reply.
    pub fn has_effect(&self) -> bool {
        matches!(self, Self::Commit(_) | Self::Call { is_repeatable: false, .. })
    }

    /// Appends an attempt with `tag`, which the node must answer within `timeout`. With `is_forwarded`,
    /// the node passes it to the primary.
    pub fn encode_attempt(
        &mut self,
        tag: u64,
        timeout: Duration,
        is_forwarded: bool,
        output: &mut Vec<u8>,
    ) {
        let timeout_ms = (timeout.min(MAX_ATTEMPT_TIMEOUT).as_micros() as u64).div_ceil(1000);
        let put_header = |output: &mut Vec<u8>, word_count: usize| {
            output.put_array_header(2 + 2 * usize::from(is_forwarded) + word_count);
            output.put_bulk(b"TAG");
            output.put_bulk_number(tag);
            if is_forwarded {
                output.put_bulk(b"PRIMARY");
                output.put_bulk_number(timeout_ms);
            }
        };
        match self {
            Self::Attach => {}
            Self::Snapshot { position, token } => {
                put_header(output, 9 - usize::from(*position == Position::Latest));
                put_read_options(output, *position, timeout_ms);
                output.put_bulk(b"SESSION");
                output.put_bulk_number(token.0);
                output.put_bulk(b"FORMAT");
                output.put_bulk(b"LSN");
            }
            Self::Read { lsn, mode, misses } => {
                put_header(output, PackedRead::WORD_COUNT);
                let position = PackedPosition::At(*lsn);
                let read = PackedRead {
                    position,
                    mode: *mode,
                    timeout_ms: timeout_ms as u32,
                    token: Lsn(0),
                };
                let slices = misses.iter().map(|Miss { slice, .. }| PackedSlice {
                    page: slice.page,
                    offset: slice.offset as u32,
                    length: slice.length as u32,
                });
                read.encode_command(slices, output);
            }
            Self::Commit(pending) => {
                let token = pending.call.start_attempt(&mut pending.commit, pending.session_token);
                put_header(output, pending.commit.count_words(token));
                pending.commit.encode_command(output, token, timeout_ms);
            }
            Self::Call { encoded_words, word_count, .. } => {
                put_header(output, *word_count);
                output.extend_from_slice(encoded_words);
            }
        }
    }

    /// Returns the result of the last attempt.
    pub fn decode_reply(&mut self, reply: Reply<'_>) -> Result<Outcome> {
        if let Reply::Error(text) = reply {
            let error = parse_error(text);
            if let Self::Commit(pending) = self {
                pending.call.record_refusal(&mut pending.commit, &error);
            }
            return Err(error);
        }
        let outcome = match (self, reply) {
            (Self::Snapshot { position, token }, Reply::Array(mut elements)) => {
                let lsn = elements.next().and_then(|element| element.into_number().ok()).map(Lsn);
                lsn.filter(|lsn| position.accepts_lsn(*lsn, *token)).map(Outcome::Lsn)
            }
            (Self::Read { lsn, misses, .. }, Reply::Bulk(bytes)) => {
                let pages = PackedReply::decode(bytes);
                pages.filter(|pages| are_pages_valid(pages, misses, *lsn)).map(Outcome::Pages)
            }
            (Self::Commit(_), Reply::Integer(lsn @ 0..)) => Some(Outcome::Lsn(Lsn(lsn as u64))),
            (Self::Call { .. }, _) => Some(Outcome::Value(Value::from_reply(reply))),
            _ => None,
        };
        outcome.ok_or_else(|| Error::Corrupt("the node's reply does not match the request".into()))
    }

    /// Returns the least delay before another attempt, or `None` if `error` must be reported.
    pub fn plan_retry(&self, error: &Error) -> Option<Duration> {
        match (self, error) {
            // Retries of a hint would sustain an overload (invariant 14).
            (Self::Read { mode: ReadMode::Prefetch, .. }, _) => None,
            (_, &Error::Overloaded { retry_after_ms }) => {
                Some(Duration::from_millis(retry_after_ms.into()))
            }
            // After `ReadOnly`, the next attempt is forwarded.
            (_, Error::Unavailable(_) | Error::ReadOnly { .. }) => Some(Duration::ZERO),
            (Self::Commit(_) | Self::Call { is_repeatable: true, .. }, Error::Unknown(_)) => {
                Some(Duration::ZERO)
            }
            (Self::Commit(pending), _) => {
                pending.call.must_resend_after(error).then_some(Duration::ZERO)
            }
            _ => None,
        }
    }

    /// Returns the error of an attempt that will get no reply because of `cause`.
    pub fn describe_lost_attempt(&self, cause: Error) -> Error {
        if self.has_effect() {
            return Error::Unknown(format!("the command was sent, and has no reply: {cause}"));
        }
        cause
    }
}

/// Appends the name, the position and the timeout of a read: five words, or four for `LATEST`.
fn put_read_options(output: &mut Vec<u8>, position: Position, timeout_ms: u64) {
    output.put_bulk(b"PAGE.READ");
    match position {
        Position::Latest => output.put_bulk(b"LATEST"),
        Position::Min(lsn) => {
            output.put_bulk(b"MIN");
            output.put_bulk_number(lsn.0);
        }
        Position::At(lsn) => {
            output.put_bulk(b"AT");
            output.put_bulk_number(lsn.0);
        }
    }
    output.put_bulk(b"TIMEOUT");
    output.put_bulk_number(timeout_ms);
}

fn are_pages_valid(pages: &PackedReply, misses: &[Miss], lsn: Lsn) -> bool {
    let is_valid = |(index, miss): (usize, &Miss)| {
        let (page_lsn, bytes) = pages.get_slice(index);
        bytes.len() == miss.slice.length && page_lsn <= lsn
    };
    pages.get_lsn() == lsn
        && pages.count_slices() == misses.len()
        && misses.iter().enumerate().all(is_valid)
}
