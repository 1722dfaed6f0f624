//! One attempt of a read: its request, and the check of its reply.

use std::time::Duration;

use porthold_core::{Error, Lsn, Result};
use porthold_protocol::resp::{PackedPosition, PackedRead, PackedSlice, ReadMode};
use tokio::time::Instant;

use super::call::{PendingResponse, Reservation, convert_timeout};
use super::query::{Pages, Position, Session, Slice};

/// An estimate of what a slice occupies in a request, and on the node while that runs.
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
        let read = PackedRead {
            position: self.pack_position(token),
            mode: ReadMode::Ordinary,
            timeout_ms: timeout_ms as u32,
            token: checked_token,
        };
        let response = reservation.send_expiring_command(
            self.deadline,
            self.expires_at,
            matches!(self.position, Position::Latest),
            PackedRead::WORD_COUNT,
            |output| read.encode_command(self.slices.iter().map(pack_slice), output),
        );
        Ok(Attempt { node_index, token, response })
    }

    #[inline]
    fn pack_position(&self, token: Lsn) -> PackedPosition {
        match self.position {
            Position::Latest => PackedPosition::Latest,
            Position::Session => PackedPosition::Min(token),
            Position::At(lsn) => PackedPosition::At(lsn),
        }
    }

    /// Checks that `pages` answers an attempt that was sent with `token`.
    pub fn check_pages(&self, pages: &Pages, token: Lsn) -> Result<()> {
        let (lsn, position) = (pages.lsn(), self.pack_position(token));
        if !position.accepts_lsn(lsn, token) {
            let text = format!("a read at {position:?} with token={token} returned lsn={lsn}");
            return Err(Error::Corrupt(text));
        }
        if !pages.iter().map(|it| it.bytes.len()).eq(self.slices.iter().map(|it| it.length)) {
            return Err(Error::Corrupt(format!(
                "a reply does not match the lengths of the {} requested slices",
                self.slices.len()
            )));
        }
        Ok(())
    }
}

/// A value that does not fit is past the end of a page either way, which the node reports.
#[inline]
fn pack_slice(slice: &Slice) -> PackedSlice {
    let convert = |value: usize| u32::try_from(value).unwrap_or(u32::MAX);
    PackedSlice { page: slice.page, offset: convert(slice.offset), length: convert(slice.length) }
}
