//! Interception points at which a test forces the order of events.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Error, Result};
use tokio::sync::{Notify, oneshot};

type Predicate<T> = Box<dyn Fn(&T) -> bool + Send>;

/// Counts, delays, holds or fails the messages of one kind. `T` describes a message.
pub struct Gate<T> {
    state: Mutex<State<T>>,
    message_held: Notify,
}

struct State<T> {
    message_count: u64,
    delay: Duration,
    hold_predicate: Option<Predicate<T>>,
    next_failures: VecDeque<Error>,
    persistent_failure: Option<Error>,
    held: VecDeque<HeldMessage<T>>,
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        let state = State {
            message_count: 0,
            delay: Duration::ZERO,
            hold_predicate: None,
            next_failures: VecDeque::new(),
            persistent_failure: None,
            held: VecDeque::new(),
        };
        Self { state: Mutex::new(state), message_held: Notify::new() }
    }
}

impl<T: Clone> Gate<T> {
    /// Returns how many messages have arrived, whatever their outcome.
    pub fn get_count(&self) -> u64 {
        self.state.lock().message_count
    }

    /// Returns how many held messages [`Self::wait_for_held`] has not returned yet.
    pub fn get_held_count(&self) -> usize {
        self.state.lock().held.len()
    }

    /// Delays each later message that does not fail by `delay`.
    pub fn set_delay(&self, delay: Duration) {
        self.state.lock().delay = delay;
    }

    /// Holds every later message.
    pub fn hold_all(&self) {
        self.hold_if(|_| true);
    }

    /// Holds each later message for which `predicate` is true.
    pub fn hold_if(&self, predicate: impl Fn(&T) -> bool + Send + 'static) {
        self.state.lock().hold_predicate = Some(Box::new(predicate));
    }

    /// Fails the next message with `error`. Calls accumulate.
    pub fn fail_next(&self, error: Error) {
        self.state.lock().next_failures.push_back(error);
    }

    /// Fails every later message with `error`, until [`Self::open`].
    pub fn fail_all(&self, error: Error) {
        self.state.lock().persistent_failure = Some(error);
    }

    /// Stops holding and failing messages, and releases those that [`Self::wait_for_held`] has
    /// not returned.
    pub fn open(&self) {
        let mut state = self.state.lock();
        state.hold_predicate = None;
        state.persistent_failure = None;
        state.next_failures.clear();
        state.held.clear();
    }

    /// Waits for the oldest held message and hands it to the caller. Cancel safe.
    pub async fn wait_for_held(&self) -> HeldMessage<T> {
        loop {
            let notified = self.message_held.notified();
            if let Some(held) = self.state.lock().held.pop_front() {
                return held;
            }
            notified.await;
        }
    }

    pub(crate) async fn pass(&self, message: &T) -> Result<()> {
        let (delay, outcome) = {
            let mut state = self.state.lock();
            state.message_count += 1;
            if let Some(error) =
                state.next_failures.pop_front().or_else(|| state.persistent_failure.clone())
            {
                return Err(error);
            }
            let is_held = state.hold_predicate.as_ref().is_some_and(|holds| holds(message));
            let outcome = is_held.then(|| {
                let (failure, outcome) = oneshot::channel();
                state.held.push_back(HeldMessage { message: message.clone(), failure });
                self.message_held.notify_waiters();
                outcome
            });
            (state.delay, outcome)
        };
        // A dropped sender releases the message.
        if let Some(outcome) = outcome
            && let Ok(error) = outcome.await
        {
            return Err(error);
        }
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        Ok(())
    }
}

/// A message stopped at a [`Gate`]. Dropping it releases the message.
pub struct HeldMessage<T> {
    /// The request that the message carries or answers.
    pub message: T,
    failure: oneshot::Sender<Error>,
}

impl<T> HeldMessage<T> {
    /// Lets the message continue.
    pub fn release(self) {}

    /// Makes the call return `error`.
    pub fn fail(self, error: Error) {
        // The caller may have been cancelled.
        let _ = self.failure.send(error);
    }

    /// Returns whether the caller has timed out or dropped the call.
    pub fn is_cancelled(&self) -> bool {
        self.failure.is_closed()
    }
}

/// The two gates of one kind of call.
pub struct CallGates<T> {
    /// Passed before the service sees the request.
    pub requests: Gate<T>,
    /// Passed after the service has executed the request and fixed its reply.
    pub replies: Gate<T>,
}

impl<T> Default for CallGates<T> {
    fn default() -> Self {
        Self { requests: Gate::default(), replies: Gate::default() }
    }
}

impl<T: Clone> CallGates<T> {
    pub(crate) async fn call<R>(
        &self,
        request: T,
        execute: impl Future<Output = Result<R>>,
    ) -> Result<R> {
        self.requests.pass(&request).await?;
        let reply = execute.await;
        self.replies.pass(&request).await?;
        reply
    }
}
