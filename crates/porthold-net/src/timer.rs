//! A one-shot timer that is precise to microseconds.
//!
//! Tokio's timer rounds up to a millisecond and then sleeps in whole milliseconds. A timerfd wakes
//! the runtime's `epoll_wait` directly, with no hand-over between threads.

use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use porthold_core::{Error, Result};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A reusable one-shot timer of the Tokio runtime that created it.
#[derive(Debug)]
pub struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    armed_for: Option<Instant>,
}

impl Timer {
    /// Creates a timer that is not armed.
    pub fn new() -> Result<Self> {
        Self::create()
            .map_err(|error| Error::Unavailable(format!("cannot create a timer: {error}")))
    }

    fn create() -> std::io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open until the `AsyncFd` that owns it drops.
        #[allow(unsafe_code)]
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, armed_for: None })
    }

    /// Resolves once `expiry` has passed. Each call may name a different instant.
    pub fn poll_until(&mut self, context: &mut Context<'_>, expiry: Instant) -> Poll<()> {
        loop {
            let remaining = expiry.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return Poll::Ready(());
            }
            // Arming resets the expiration count, so the descriptor is never read.
            if self.armed_for.replace(expiry) != Some(expiry) {
                let setting = Itimerspec {
                    it_interval: Timespec::default(),
                    it_value: remaining.try_into().expect("a delay fits a timespec"),
                };
                timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
                    .expect("the descriptor and the setting are valid");
            }
            match ready!(self.descriptor.poll_read_ready(context)) {
                Ok(mut readiness) => readiness.clear_ready(),
                // The runtime is shutting down and is about to drop this task.
                Err(_) => return Poll::Pending,
            }
        }
    }
}

/// A [`Timer`] that takes a descriptor only once it has to wait.
#[derive(Debug, Default)]
pub struct LazyTimer(Option<Timer>);

impl LazyTimer {
    /// As [`Timer::poll_until`]. Fails if the process has no descriptor left.
    pub fn poll_until(&mut self, context: &mut Context<'_>, expiry: Instant) -> Poll<Result<()>> {
        let timer = match &mut self.0 {
            Some(timer) => timer,
            None if expiry <= Instant::now() => return Poll::Ready(Ok(())),
            None => self.0.insert(Timer::new()?),
        };
        timer.poll_until(context, expiry).map(Ok)
    }
}
