//! What one connection holds of the port's memory budgets.

use porthold_net::Access;

use crate::limits::{Claimant, PRIVATE_BUFFER_BYTES, PRIVATE_WAITING_BYTES, Reservation};
use crate::port::PortState;

/// An estimate of the memory of a running command, besides its request and reply.
pub(super) const COMMAND_OVERHEAD_BYTES: usize = 2048;

pub(crate) struct SessionMemory<'a> {
    /// What the running commands hold.
    pub(super) running_bytes: usize,
    /// What the connection holds in its own input and output buffers.
    buffered_bytes: usize,
    /// Whether tagged commands wait, and the connection's own buffers stay reserved beside them.
    has_headroom: bool,
    /// For any command but a commit.
    claimant: Claimant,
    reservation: Reservation<'a>,
    waiting_reservation: Reservation<'a>,
}

impl<'a> SessionMemory<'a> {
    pub(super) fn new(port: &'a PortState) -> Self {
        Self {
            running_bytes: 0,
            buffered_bytes: 0,
            has_headroom: false,
            claimant: Claimant::ReadOnlyToken,
            reservation: Reservation::new(&port.budget),
            waiting_reservation: Reservation::new(&port.waiting_budget),
        }
    }

    pub(super) fn set_access(&mut self, access: Option<Access>) {
        self.claimant = match access {
            Some(Access::ReadWrite) => Claimant::ReadWriteToken,
            _ => Claimant::ReadOnlyToken,
        };
    }

    pub(crate) fn uses_shared_buffers(&self) -> bool {
        self.reservation.get_shared_bytes() > 0
    }

    /// Returns the buffered bytes that the shared buffers do not cover.
    #[inline]
    pub(crate) fn count_private_bytes(&self) -> usize {
        let spare_bytes = self.reservation.get_shared_bytes().saturating_sub(self.running_bytes);
        self.buffered_bytes.saturating_sub(spare_bytes)
    }

    /// Returns whether the port's shared buffers are mostly free.
    pub(crate) fn has_spare_buffers(&self) -> bool {
        self.reservation.is_budget_spare()
    }

    /// Only the read-write token may use the commits' reserve.
    #[inline]
    fn get_claimant(&self, is_commit: bool) -> Claimant {
        match self.claimant {
            Claimant::ReadWriteToken if is_commit => Claimant::Commit,
            claimant => claimant,
        }
    }

    /// Returns whether the connection may hold `extra_bytes` more, and reserves them if so.
    #[inline]
    pub(crate) fn try_reserve(&mut self, extra_bytes: usize, is_commit: bool) -> bool {
        let total_bytes = self.buffered_bytes + self.running_bytes + extra_bytes;
        self.reservation.try_grow(total_bytes, self.get_claimant(is_commit))
    }

    /// Returns whether commands of `extra_bytes` more may wait, and reserves them if so.
    #[inline]
    pub(super) fn try_reserve_waiting(&mut self, extra_bytes: usize, is_commit: bool) -> bool {
        let total_bytes = compute_waiting_bytes(self.running_bytes + extra_bytes);
        self.waiting_reservation.try_grow(total_bytes, self.get_claimant(is_commit))
    }

    /// Returns whether tagged commands of `extra_bytes` more leave the connection room to receive and
    /// answer hits. If so, that room stays reserved for as long as they need it.
    #[inline]
    pub(super) fn try_reserve_headroom(&mut self, extra_bytes: usize, is_commit: bool) -> bool {
        if self.running_bytes + extra_bytes <= PRIVATE_WAITING_BYTES {
            return true;
        }
        let is_reserved = self.try_reserve(extra_bytes + PRIVATE_BUFFER_BYTES, is_commit);
        self.has_headroom |= is_reserved;
        is_reserved
    }

    /// Records the size of the connection's buffers, and releases any excess reservation.
    #[inline]
    pub(crate) fn set_buffered_bytes(&mut self, buffered_bytes: usize) {
        self.buffered_bytes = buffered_bytes;
        self.has_headroom &= self.running_bytes > PRIVATE_WAITING_BYTES;
        let headroom_bytes = if self.has_headroom { PRIVATE_BUFFER_BYTES } else { 0 };
        self.reservation.shrink_to(buffered_bytes.max(headroom_bytes) + self.running_bytes);
        self.waiting_reservation.shrink_to(compute_waiting_bytes(self.running_bytes));
    }
}

/// Returns the part of `running_bytes` that the budget of buffers does not bound. It is rounded up, so
/// that a pipeline changes the shared counter only once in several commands.
#[inline]
fn compute_waiting_bytes(running_bytes: usize) -> usize {
    running_bytes.next_multiple_of(PRIVATE_WAITING_BYTES).min(PRIVATE_BUFFER_BYTES)
}
