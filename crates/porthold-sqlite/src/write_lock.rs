//! The single write lock, granted in order of first attempt.
//!
//! SQLite only ever tries a lock, and sleeps between attempts. A connection waits here instead of
//! sleeping, and a release reserves the lock for the oldest waiter. The reservation expires,
//! because SQLite does not promise another attempt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const RESERVATION_TIMEOUT: Duration = Duration::from_millis(50);

/// A position in the order of waiters, kept across attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
pub(crate) struct WriteLock(Mutex<State>);

#[derive(Default)]
struct State {
    is_held: bool,
    reservation: Option<(Ticket, Instant)>,
    /// At most one entry for each thread.
    waiters: BTreeMap<Ticket, Thread>,
    ticket_count: u64,
}

impl State {
    fn is_available_to(&self, ticket: Ticket) -> bool {
        !self.is_held
            && self.reservation.is_none_or(|(owner, reserved_at)| {
                owner == ticket || reserved_at.elapsed() >= RESERVATION_TIMEOUT
            })
    }
}

/// Holds the write lock until it is dropped.
pub(crate) struct WriteGuard(Arc<WriteLock>);

impl WriteLock {
    pub fn issue_ticket(&self) -> Ticket {
        let mut state = self.0.lock();
        state.ticket_count += 1;
        Ticket(state.ticket_count)
    }

    pub fn try_acquire(self: &Arc<Self>, ticket: Ticket) -> Option<WriteGuard> {
        let mut state = self.0.lock();
        state.is_available_to(ticket).then(|| {
            (state.is_held, state.reservation) = (true, None);
            WriteGuard(self.clone())
        })
    }

    /// Returns once the lock is reserved for `ticket`, or after `timeout`.
    pub fn wait_for_turn(&self, ticket: Ticket, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        let mut state = self.0.lock();
        state.waiters.insert(ticket, thread::current());
        loop {
            let now = Instant::now();
            if state.is_available_to(ticket) {
                state.reservation = Some((ticket, now));
                break;
            } else if now >= deadline {
                break;
            }
            parking_lot::MutexGuard::unlocked(&mut state, || thread::park_timeout(deadline - now));
        }
        state.waiters.remove(&ticket);
    }
}

impl WriteGuard {
    pub fn has_waiters(&self) -> bool {
        !self.0.0.lock().waiters.is_empty()
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.is_held = false;
        if let Some((&ticket, thread)) = state.waiters.first_key_value() {
            thread.unpark();
            state.reservation = Some((ticket, Instant::now()));
        }
    }
}
