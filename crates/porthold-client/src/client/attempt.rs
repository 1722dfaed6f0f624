//! One attempt of a read: its request, and the check of its reply.

use std::time::Duration;

use porthold_core::{Error, Lsn, Result};
use porthold_protocol::resp::RespBuffer;
use tokio::time::Instant;

use super::call::{PendingResponse, Reservation, convert_timeout};
use super::query::{Pages, Position, Session, Slice, count_token_words, put_token};

/// An estimate of a slice's length in a request.
const ENCODED_SLICE_BYTES: usize = 40;

/// What the attempts of one read have in common.
pub(super) struct Read<'a, F> {
    pub session: &'a Session,
    pub position: Position,
    pub slices: &'a [Slice],
    /// When the node must answer.
    pub deadline: Instant,
    /// When the caller stops waiting.
    pub expires_at: Instant,
    /// Called before each attempt is sent, with the index of its node.
    pub trace_attempt: F,
}

/// A read that was sent to one node.
pub(super) struct Attempt<'a> {
    pub node_index: usize,
    /// The session's token when it was sent.
    pub token: Lsn,
    pub response: PendingResponse<'a>,
}

impl<F: FnMut(usize)> Read<'_, F> {
    pub fn estimate_request_bytes(&self) -> usize {
        self.slices.len() * ENCODED_SLICE_BYTES
    }

    /// Sends the read to the node of `reservation`, unless its deadline has passed.
    #[inline]
    pub fn send_attempt<'a>(&mut self, reservation: Reservation<'a>) -> Result<Attempt<'a>> {
        self.send_timed_attempt(reservation, self.deadline - Instant::now())
    }

    /// As [`Self::send_attempt`], for a caller that knows the `remaining_time` until the deadline.
    #[inline]
    pub fn send_timed_attempt<'a>(
        &mut self,
        reservation: Reservation<'a>,
        remaining_time: Duration,
    ) -> Result<Attempt<'a>> {
        let node_index = reservation.node_index;
        let timeout_ms = convert_timeout(remaining_time)?;
        (self.trace_attempt)(node_index);
        let token = self.session.get_token();
        // `MIN` checks the token itself, and a read at or below the token cannot raise it.
        let checked_token = match self.position {
            Position::Session => Lsn(0),
            Position::At(lsn) if lsn <= token => Lsn(0),
            _ => token,
        };
        let word_count = 5 - usize::from(matches!(self.position, Position::Latest))
            + count_token_words(checked_token)
            + 3 * self.slices.len();
        let response = reservation.send_expiring_command(
            self.deadline,
            self.expires_at,
            word_count,
            |output| {
                encode_read(output, self.position, token, checked_token, timeout_ms, self.slices);
            },
        );
        Ok(Attempt { node_index, token, response })
    }

    /// Checks that `pages` answers an attempt that was sent with `token`.
    pub fn check_pages(&self, pages: &Pages, token: Lsn) -> Result<()> {
        let lsn = pages.lsn();
        let lengths = pages.iter().map(|it| it.bytes.len());
        let defect = match self.position {
            Position::At(expected_lsn) if lsn != expected_lsn => {
                format!("a read at lsn={expected_lsn} returned lsn={lsn}")
            }
            Position::Session if lsn < token => {
                format!("a read with token={token} returned lsn={lsn}")
            }
            _ if lengths.eq(self.slices.iter().map(|it| it.length)) => return Ok(()),
            _ => format!(
                "a reply does not match the lengths of the {} requested slices",
                self.slices.len()
            ),
        };
        Err(Error::Corrupt(defect))
    }
}

fn encode_read(
    output: &mut Vec<u8>,
    position: Position,
    token: Lsn,
    checked_token: Lsn,
    timeout_ms: u64,
    slices: &[Slice],
) {
    output.extend_from_slice(b"$9\r\nPAGE.READ\r\n");
    match position {
        Position::Latest => output.extend_from_slice(b"$6\r\nLATEST\r\n"),
        Position::Session => {
            output.extend_from_slice(b"$3\r\nMIN\r\n");
            output.put_bulk_number(token.0);
        }
        Position::At(lsn) => {
            output.extend_from_slice(b"$2\r\nAT\r\n");
            output.put_bulk_number(lsn.0);
        }
    }
    put_token(output, checked_token);
    output.extend_from_slice(b"$7\r\nTIMEOUT\r\n");
    output.put_bulk_number(timeout_ms);
    for slice in slices {
        output.put_bulk_number(slice.page.0);
        output.put_bulk_number(slice.offset);
        output.put_bulk_number(slice.length);
    }
}
