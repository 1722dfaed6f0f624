//! One descriptor that an event loop can poll: an epoll instance of the socket and a timer.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::socket::Socket;

const NO_DATA: EventData = EventData::new_u64(0);
/// A timer of zero would be disarmed.
const MIN_DELAY: Duration = Duration::from_nanos(1);

/// A forked child shares the kernel's objects with its parent, so it may only [abandon](Self::abandon) this.
pub(crate) struct Descriptor {
    epoll: OwnedFd,
    timer: OwnedFd,
    /// The events for which the current socket is registered.
    socket_events: Option<EventFlags>,
    timer_expiry: Option<Instant>,
}

impl Descriptor {
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        epoll::add(&epoll, &timer, NO_DATA, EventFlags::IN)?;
        Ok(Self { epoll, timer, socket_events: None, timer_expiry: None })
    }

    /// Forgets both descriptors in a forked child. The child may have reused their numbers, and `fstat`
    /// cannot tell, since all such objects share one inode.
    pub fn abandon(self) {
        std::mem::forget(self);
    }

    pub fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }

    pub fn watch_socket(&mut self, socket: &Socket, is_blocked: bool) -> io::Result<()> {
        let events = if is_blocked { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        match self.socket_events {
            None => epoll::add(&self.epoll, socket, NO_DATA, events)?,
            Some(old) if old != events => epoll::modify(&self.epoll, socket, NO_DATA, events)?,
            Some(_) => {}
        }
        self.socket_events = Some(events);
        Ok(())
    }

    /// Closing `socket` is not enough, since a forked child may hold it open.
    pub fn remove_socket(&mut self, socket: &Socket) {
        if self.socket_events.take().is_some() {
            // It fails only for a socket that is not registered.
            let _ = epoll::delete(&self.epoll, socket);
        }
    }

    /// Makes the descriptor readable by `expiry`. An earlier timer that has not expired stays, so a
    /// stream of requests sets it about once in each timeout.
    pub fn set_timer(&mut self, expiry: Option<Instant>, now: Instant) {
        let is_sufficient = match self.timer_expiry {
            None => expiry.is_none(),
            Some(old) if old <= now => expiry.is_some_and(|expiry| expiry <= now),
            Some(old) => expiry.is_none_or(|expiry| old <= expiry),
        };
        if is_sufficient {
            return;
        }
        let delay = expiry.map_or(Duration::ZERO, |expiry| (expiry - now).max(MIN_DELAY));
        let timer =
            Itimerspec { it_interval: Timespec::default(), it_value: convert_duration(delay) };
        // It fails only for invalid arguments. Setting a timer also clears its readiness.
        let _ = timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &timer);
        self.timer_expiry = expiry;
    }
}

pub(crate) fn convert_duration(duration: Duration) -> Timespec {
    Timespec::try_from(duration).unwrap_or(Timespec { tv_sec: i64::MAX, tv_nsec: 0 })
}
