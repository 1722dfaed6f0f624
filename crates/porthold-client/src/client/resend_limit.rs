//! Limits the resends of commits while they are refused or time out (invariant 14).
//!
//! A caller must resend an open commit until it is settled, so an overload leaves thousands of them.
//! Each call is new to the retry budget, and without this limit they alone can keep a primary full.

use parking_lot::Mutex;
use porthold_core::Error;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Duration, Instant};

use super::state::{Response, WINDOW_PERMITS};
use super::timer::sleep_until;

const MAX_LIMIT: usize = WINDOW_PERMITS as usize;
/// After a refusal at the limit of one, the next resend waits for this long.
const REFUSAL_DELAY: Duration = Duration::from_millis(200);

/// A limit on unanswered resends. Each one that is refused or times out lowers it by one, and each
/// other raises it by one.
pub(super) struct ResendLimit {
    slots: Semaphore,
    state: Mutex<LimitState>,
}

struct LimitState {
    limit: usize,
    resumes_at: Instant,
}

impl ResendLimit {
    pub fn new(now: Instant) -> Self {
        let state = LimitState { limit: MAX_LIMIT, resumes_at: now };
        Self { slots: Semaphore::new(MAX_LIMIT), state: Mutex::new(state) }
    }

    /// Waits until a resend may start. Cancel safe.
    pub async fn acquire_slot(&self) -> SemaphorePermit<'_> {
        let slot = self.slots.acquire().await.expect("the semaphore is never closed");
        let resumes_at = self.state.lock().resumes_at;
        if Instant::now() < resumes_at {
            sleep_until(resumes_at).await;
        }
        slot
    }

    /// Takes back the `slot` of a resend that got `response`.
    pub fn release_slot(&self, slot: SemaphorePermit<'_>, response: &Response, deadline: Instant) {
        let mut state = self.state.lock();
        let is_refused = matches!(response, Response::Refused(Error::Overloaded { .. }));
        let now = Instant::now();
        let is_wasted = is_refused || now >= deadline;
        if is_wasted && state.limit > 1 {
            state.limit -= 1;
            slot.forget();
        } else if is_refused {
            state.resumes_at = now + REFUSAL_DELAY;
        } else if !is_wasted && state.limit < MAX_LIMIT {
            state.limit += 1;
            self.slots.add_permits(1);
        }
    }
}
