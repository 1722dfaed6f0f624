//! Who holds the write lock and who waits for it. It is part of the sequencer, and ends with its epoch.
//!
//! A free lock is offered to the oldest waiter, which then takes it. An offer expires, because an
//! embedded waiter may have left without saying so.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use porthold_core::{Error, LOCK_RESERVATION_TIMEOUT, Result};
use smallvec::SmallVec;
use tokio::time::Instant;

/// The most waiters. A further one is refused.
pub const MAX_LOCK_WAITER_COUNT: usize = 4096;
/// This many waiters are woken ahead of their offer, since waking takes as long as a short hold.
const NEAR_WAITER_COUNT: usize = 2;

/// Why a waiter is woken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockEvent {
    /// Few waiters precede it, so it should read the pending records and stay awake.
    Near = 1,
    /// The lock is offered to it, or the epoch has ended.
    Offer = 2,
}

/// The most urgent event that a waiter has not taken yet.
#[derive(Default)]
pub(crate) struct Signal {
    event: AtomicU8,
    waker: AtomicWaker,
}

impl Signal {
    fn raise_event(&self, event: LockEvent) {
        self.event.fetch_max(event as u8, Ordering::Release);
        self.waker.wake();
    }

    pub fn take_event(&self) -> Option<LockEvent> {
        if self.event.load(Ordering::Relaxed) == 0 {
            return None;
        }
        let is_near = self.event.swap(0, Ordering::Acquire) == LockEvent::Near as u8;
        Some(if is_near { LockEvent::Near } else { LockEvent::Offer })
    }

    pub fn poll_event(&self, context: &mut Context<'_>) -> Poll<LockEvent> {
        self.waker.register(context.waker());
        self.take_event().map_or(Poll::Pending, Poll::Ready)
    }
}

/// Events that are raised when this is dropped, which should be after the sequencer is unlocked.
#[derive(Default)]
pub(crate) struct Wakeups(SmallVec<[(Arc<Signal>, LockEvent); 1 + NEAR_WAITER_COUNT]>);

impl Drop for Wakeups {
    fn drop(&mut self) {
        self.0.iter().for_each(|(signal, event)| signal.raise_event(*event));
    }
}

struct Waiter {
    signal: Arc<Signal>,
    is_near: bool,
}

#[derive(Default)]
pub(crate) struct LockQueue {
    /// By ticket, which counts the requests.
    waiters: BTreeMap<u64, Waiter>,
    ticket_count: u64,
    /// The waiter that may take the lock, and since when.
    offer: Option<(u64, Instant)>,
    /// The number of the last generation.
    grant_count: u64,
    is_held: bool,
}

impl LockQueue {
    pub fn issue_ticket(&mut self) -> u64 {
        self.ticket_count += 1;
        self.ticket_count
    }

    pub fn is_used(&self) -> bool {
        self.ticket_count > 0
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Returns whether the lock is held or awaited.
    pub fn is_in_demand(&self) -> bool {
        self.is_held || !self.waiters.is_empty()
    }

    pub fn is_held_by(&self, generation_number: u64) -> bool {
        self.is_held && self.grant_count == generation_number
    }

    pub fn count_waiters(&self) -> usize {
        self.waiters.len()
    }

    pub fn get_grant_count(&self) -> u64 {
        self.grant_count
    }

    /// Returns a new generation's number if `ticket` may take the lock, and otherwise queues it.
    pub fn try_acquire(
        &mut self,
        ticket: u64,
        signal: &Arc<Signal>,
        can_grant: bool,
    ) -> Result<Option<u64>> {
        self.end_expired_offer(Some(ticket));
        let first_ticket = self.offer.map(|(ticket, _)| ticket);
        let first_ticket = first_ticket.or_else(|| self.waiters.keys().next().copied());
        if !self.is_held && can_grant && first_ticket.is_none_or(|first| first == ticket) {
            self.remove_waiter(ticket);
            self.is_held = true;
            self.grant_count += 1;
            return Ok(Some(self.grant_count));
        }
        if self.offer.is_some_and(|(offered_ticket, _)| offered_ticket == ticket) {
            self.offer = None;
        }
        if !self.waiters.contains_key(&ticket) {
            if self.waiters.len() >= MAX_LOCK_WAITER_COUNT {
                return Err(Error::Overloaded { retry_after_ms: 100 });
            }
            self.waiters.insert(ticket, Waiter { signal: signal.clone(), is_near: false });
        }
        Ok(None)
    }

    /// Removes a waiter other than `exempt_ticket` that has not taken its offer, and returns whether it has.
    pub fn end_expired_offer(&mut self, exempt_ticket: Option<u64>) -> bool {
        let Some((ticket, offered_at)) = self.offer else { return false };
        let is_expired =
            Some(ticket) != exempt_ticket && offered_at.elapsed() >= LOCK_RESERVATION_TIMEOUT;
        if is_expired {
            // Its event is still raised, so it returns to its position if it was only descheduled.
            self.remove_waiter(ticket);
        }
        is_expired
    }

    pub fn remove_waiter(&mut self, ticket: u64) {
        self.waiters.remove(&ticket);
        self.offer.take_if(|(offered_ticket, _)| *offered_ticket == ticket);
    }

    pub fn end_hold(&mut self) {
        self.is_held = false;
    }

    /// Offers a free lock to the oldest waiter, and returns the events of all that have advanced.
    pub fn advance_waiters(&mut self, can_grant: bool) -> Wakeups {
        let mut wakeups = Wakeups::default();
        if !self.is_held
            && can_grant
            && self.offer.is_none()
            && let Some((&ticket, waiter)) = self.waiters.iter_mut().next()
        {
            self.offer = Some((ticket, Instant::now()));
            waiter.is_near = true;
            wakeups.0.push((waiter.signal.clone(), LockEvent::Offer));
        }
        if can_grant {
            for waiter in self.waiters.values_mut().take(NEAR_WAITER_COUNT) {
                if !std::mem::replace(&mut waiter.is_near, true) {
                    wakeups.0.push((waiter.signal.clone(), LockEvent::Near));
                }
            }
        }
        wakeups
    }
}

impl Drop for LockQueue {
    fn drop(&mut self) {
        self.waiters.values().for_each(|waiter| waiter.signal.raise_event(LockEvent::Offer));
    }
}
