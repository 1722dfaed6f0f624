//! One Tokio timer for the deadlines of all links of a worker.
//!
//! Almost every deadline is cancelled within a millisecond. As a timer of its own, each would make Tokio write
//! to its event descriptor and wake itself, even from the worker's thread.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, Waker, ready};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub(crate) struct SharedTimer(Mutex<State>);

#[derive(Default)]
struct State {
    /// By the peer's index: a deadline, and the task to wake then.
    deadlines: Vec<Option<(Instant, Waker)>>,
    /// When the task of [`SharedTimer::run`] next looks at `deadlines`.
    armed_for: Option<Instant>,
    waker: Option<Waker>,
}

impl SharedTimer {
    /// Replaces the deadline of `index`.
    pub fn set_deadline(&self, index: usize, deadline: Option<Instant>, waker: &Waker) {
        let mut state = self.0.lock();
        if state.deadlines.len() <= index {
            state.deadlines.resize(index + 1, None);
        }
        state.deadlines[index] = deadline.map(|deadline| (deadline, waker.clone()));
        if deadline.is_some_and(|deadline| state.armed_for.is_none_or(|time| deadline < time))
            && let Some(waker) = state.waker.take()
        {
            waker.wake();
        }
    }

    /// Wakes each task at its deadline.
    pub async fn run(&self) -> Infallible {
        let mut sleep = pin!(sleep_until(Instant::now()));
        poll_fn(|context| {
            loop {
                let now = Instant::now();
                let mut state = self.0.lock();
                for entry in &mut state.deadlines {
                    if let Some((_, waker)) = entry.take_if(|(deadline, _)| *deadline <= now) {
                        waker.wake();
                    }
                }
                state.armed_for = state.deadlines.iter().flatten().map(|entry| entry.0).min();
                state.waker = Some(context.waker().clone());
                let Some(deadline) = state.armed_for else { return Poll::Pending };
                drop(state);
                sleep.as_mut().reset(deadline);
                ready!(sleep.as_mut().poll(context));
            }
        })
        .await
    }
}
