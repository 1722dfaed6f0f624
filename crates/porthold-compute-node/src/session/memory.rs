//! What one connection holds of the port's memory budgets.

use crate::limits::{PRIVATE_BUFFER_BYTES, PRIVATE_WAITING_BYTES, Reservation};
use crate::port::PortState;

/// An estimate of the memory of a running command, besides its request and reply.
pub(super) const COMMAND_OVERHEAD_BYTES: usize = 2048;

pub(crate) struct SessionMemory<'a> {
    /// What the running commands hold.
    pub(super) running_bytes: usize,
    /// What the connection holds in its own input and output buffers.
    buffered_bytes: usize,
    reservation: Reservation<'a>,
    waiting_reservation: Reservation<'a>,
}

impl<'a> SessionMemory<'a> {
    pub(super) fn new(port: &'a PortState) -> Self {
        Self {
            running_bytes: 0,
            buffered_bytes: 0,
            reservation: Reservation::new(&port.budget),
            waiting_reservation: Reservation::new(&port.waiting_budget),
        }
    }

    pub(crate) fn uses_shared_buffers(&self) -> bool {
        !self.reservation.is_empty()
    }

    /// Returns whether the port's shared buffers are mostly free.
    pub(crate) fn has_spare_buffers(&self) -> bool {
        self.reservation.is_budget_spare()
    }

    /// Returns whether the connection may hold `extra_bytes` more, and reserves them if so.
    #[inline]
    pub(crate) fn try_reserve(&mut self, extra_bytes: usize) -> bool {
        self.reservation.try_grow(self.buffered_bytes + self.running_bytes + extra_bytes)
    }

    /// Returns whether commands of `extra_bytes` more may wait, and reserves them if so.
    pub(super) fn try_reserve_waiting(&mut self, extra_bytes: usize) -> bool {
        self.waiting_reservation.try_grow(compute_waiting_bytes(self.running_bytes + extra_bytes))
    }

    /// Records the size of the connection's buffers, and releases any excess reservation.
    #[inline]
    pub(crate) fn set_buffered_bytes(&mut self, buffered_bytes: usize) {
        self.buffered_bytes = buffered_bytes;
        self.reservation.shrink_to(buffered_bytes + self.running_bytes);
        self.waiting_reservation.shrink_to(compute_waiting_bytes(self.running_bytes));
    }
}

/// Returns the part of `running_bytes` that the budget of buffers does not bound. It is rounded up, so
/// that a pipeline changes the shared counter only once in several commands.
#[inline]
fn compute_waiting_bytes(running_bytes: usize) -> usize {
    running_bytes.next_multiple_of(PRIVATE_WAITING_BYTES).min(PRIVATE_BUFFER_BYTES)
}
