//! The requests in flight, and the connection that carries them.
//!
//! Nothing runs in the background. The caller's thread connects, sends, receives, retries and expires
//! requests whenever it polls or waits. A lost connection is replaced only when a request needs one.

mod connection;

use std::collections::VecDeque;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use porthold_cache::AttachedCache;
use porthold_core::{CancellationGuard, Error, Lsn, Result};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, poll};

use crate::descriptor::{Descriptor, convert_duration};
use crate::fork::ForkDetector;
use crate::link::{Link, describe_loss};
use crate::request::{Command, Outcome};
use crate::target::Target;
use crate::view::View;
use crate::{ReaderStatistics, RequestId};

/// The most requests that have been started and not finished.
const MAX_REQUEST_COUNT: usize = 65_536;
/// Lets the node's own `TIMEOUT` arrive, which names the cause and proves that a commit did not run.
const REPLY_GRACE: Duration = Duration::from_millis(50);
const MIN_BACKOFF: Duration = Duration::from_millis(5);
const MAX_BACKOFF: Duration = Duration::from_millis(160);
/// After `READONLY`, commits are forwarded for this long before one tries the node itself again.
const FORWARDING_PERIOD: Duration = Duration::from_secs(1);
/// Requests that expire within this time share one reading of the cluster file.
const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A longer timeout could overflow an `Instant`.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// Who learns that a request has completed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Consumer {
    /// [`Channel::take_completion`].
    Queue,
    /// A blocking call, or a caller that has taken its completion.
    Caller,
    /// It is freed at once.
    Nobody,
}

enum State {
    /// The next attempt starts at `retry_at`, or once there is a connection.
    Unsent {
        retry_at: Instant,
        last_error: Option<Error>,
    },
    Sent,
    Completed(Result<Outcome>),
}

struct Request {
    command: Command,
    state: State,
    consumer: Consumer,
    /// When the node must give up, and when the reader does.
    deadline: Instant,
    expires_at: Instant,
    failure_count: u32,
    /// Whether the node passes its attempts to the primary.
    is_forwarded: bool,
}

pub(crate) struct Channel {
    pub target: Arc<Target>,
    pub view: View,
    pub statistics: ReaderStatistics,
    pub is_batching: bool,
    fork_detector: ForkDetector,
    link: Option<Link>,
    /// The failures since the last handshake, the last of them, and the end of their backoff.
    link_failure_count: u32,
    link_error: Option<Error>,
    reconnect_at: Instant,
    /// Until then, the node is taken to be a replica.
    forwards_until: Instant,
    next_file_check: Instant,
    /// Set for good once the node is known to have another history.
    divergence: Option<Error>,
    /// By id, which is also the tag of each attempt.
    requests: FxHashMap<u64, Request>,
    last_id: u64,
    /// The requests of [`Consumer::Nobody`].
    detached_count: usize,
    completions: VecDeque<RequestId>,
    /// No request or reconnection is due earlier.
    next_timer: Option<Instant>,
    descriptor: Option<Descriptor>,
}

impl Channel {
    pub fn new(target: Arc<Target>, view: View) -> Result<Self> {
        Ok(Self {
            target,
            view,
            statistics: ReaderStatistics::default(),
            is_batching: false,
            fork_detector: ForkDetector::new().map_err(describe_resource_error)?,
            link: None,
            link_failure_count: 0,
            link_error: None,
            reconnect_at: Instant::now(),
            forwards_until: Instant::now(),
            next_file_check: Instant::now(),
            divergence: None,
            requests: FxHashMap::default(),
            last_id: 0,
            detached_count: 0,
            completions: VecDeque::new(),
            next_timer: None,
            descriptor: None,
        })
    }

    /// In a forked child, drops the parent's connection and requests, with no effect on the parent.
    #[inline]
    fn handle_fork(&mut self) {
        if self.fork_detector.is_child() {
            self.fork_detector.reset();
            self.link = None;
            if let Some(descriptor) = self.descriptor.take() {
                descriptor.abandon();
            }
            self.requests.clear();
            self.detached_count = 0;
            self.completions.clear();
            self.next_timer = None;
        }
    }

    /// Returns the number of running requests whose results nobody takes.
    pub fn count_detached_requests(&mut self) -> usize {
        self.handle_fork();
        self.detached_count
    }

    /// Starts `command`, which ends within `timeout`.
    pub fn start_request(
        &mut self,
        command: Command,
        timeout: Duration,
        consumer: Consumer,
    ) -> Result<RequestId> {
        let _cancellation = CancellationGuard::new();
        self.handle_fork();
        if self.requests.is_empty() {
            AttachedCache::prepare_for_faults();
        }
        // Written to the socket of a node that has exited, it would have an unknown outcome.
        if command.has_effect() && self.requests.is_empty() {
            self.receive_messages();
        }
        // A new connection maps the cache again, and repeats the requests that have no effect.
        if (self.view.is_mapping_outdated() || self.view.may_be_revoked())
            && self.link.as_ref().is_some_and(Link::is_open)
            && !self.requests.values().any(|request| request.command.has_effect())
        {
            self.close_link(describe_loss(
                "the mapping of the cache is outdated, or a token was revoked",
            ));
        }
        if let Some(error) = &self.divergence {
            return Err(error.clone());
        }
        if self.requests.len() >= MAX_REQUEST_COUNT {
            return Err(Error::Invalid(format!("{MAX_REQUEST_COUNT} requests are not finished")));
        }
        let now = Instant::now();
        let timeout = timeout.min(MAX_TIMEOUT);
        let request = Request {
            is_forwarded: matches!(command, Command::Commit(_)) && now < self.forwards_until,
            command,
            state: State::Unsent { retry_at: now, last_error: None },
            consumer,
            deadline: now + timeout - REPLY_GRACE.min(timeout / 4),
            expires_at: now + timeout,
            failure_count: 0,
        };
        self.last_id += 1;
        let id = self.last_id;
        self.detached_count += usize::from(consumer == Consumer::Nobody);
        self.requests.insert(id, request);
        self.advance_request(id, now);
        if !self.is_batching {
            self.flush_at(now);
        }
        Ok(RequestId(id))
    }

    /// Waits for request `id`, frees it, and returns its command and result. It fails, and changes
    /// nothing, unless there is such a request and `is_expected` accepts its command.
    pub fn finish_request(
        &mut self,
        id: RequestId,
        is_expected: impl FnOnce(&Command) -> bool,
    ) -> Result<(Command, Result<Outcome>)> {
        let _cancellation = CancellationGuard::new();
        self.handle_fork();
        if !self.requests.get(&id.0).is_some_and(|request| is_expected(&request.command)) {
            return Err(Error::Invalid(format!(
                "request={} is not an unfinished request of this process with these arguments",
                id.0
            )));
        }
        self.stop_reporting(id);
        while !matches!(self.requests[&id.0].state, State::Completed(_)) {
            self.wait_for_event(None, Instant::now());
        }
        let request = self.remove_request(id.0).expect("only its consumer removes a request");
        let State::Completed(result) = request.state else { unreachable!() };
        self.update_descriptor();
        Ok((request.command, result))
    }

    /// Frees request `id`, if there is one. A later reply is discarded.
    pub fn cancel_request(&mut self, id: RequestId) {
        self.handle_fork();
        self.stop_reporting(id);
        self.remove_request(id.0);
    }

    /// Keeps request `id` out of `completions`.
    fn stop_reporting(&mut self, id: RequestId) {
        if let Some(request) = self.requests.get_mut(&id.0)
            && request.consumer == Consumer::Queue
        {
            request.consumer = Consumer::Caller;
            if matches!(request.state, State::Completed(_))
                && let Some(index) = self.completions.iter().position(|other| *other == id)
            {
                self.completions.remove(index);
            }
        }
    }

    fn remove_request(&mut self, id: u64) -> Option<Request> {
        let request = self.requests.remove(&id)?;
        self.detached_count -= usize::from(request.consumer == Consumer::Nobody);
        if self.requests.is_empty() {
            self.next_timer = None;
        }
        Some(request)
    }

    /// Returns a request that has completed, after at most `timeout`.
    pub fn take_completion(&mut self, timeout: Duration) -> Option<RequestId> {
        self.handle_fork();
        if self.completions.is_empty() && timeout.is_zero() {
            self.poll_events();
        } else if self.completions.is_empty() {
            let mut now = Instant::now();
            let end = now + timeout.min(MAX_TIMEOUT);
            while self.completions.is_empty() && now < end {
                self.wait_for_event(Some(end), now);
                now = Instant::now();
            }
        }
        let id = self.completions.pop_front();
        if let Some(request) = id.and_then(|id| self.requests.get_mut(&id.0)) {
            request.consumer = Consumer::Caller;
        }
        self.update_descriptor();
        id
    }

    /// Does the I/O that is possible, and runs the timers that are due.
    pub fn poll_events(&mut self) {
        self.receive_messages();
        self.flush_at(Instant::now());
    }

    /// Sends the queued requests.
    pub fn flush(&mut self) {
        self.handle_fork();
        self.flush_at(Instant::now());
    }

    fn flush_at(&mut self, now: Instant) {
        if self.next_timer.is_some_and(|timer| timer <= now) {
            // A reply that arrived while this process was not running is still good.
            while self.receive_messages() {}
            self.next_timer = None;
            let mut ids = Vec::from_iter(self.requests.keys().copied());
            ids.sort_unstable();
            for id in ids {
                self.advance_request(id, now);
            }
        }
        if let Some(Err(error)) = self.link.as_mut().map(Link::send_output) {
            // The node may have replied before it closed.
            while self.receive_messages() {}
            if self.link.is_some() {
                self.close_link(error);
            }
        }
        self.update_descriptor();
    }

    /// Sends what is queued. Then, unless that completes a request, blocks until the socket is ready,
    /// a timer is due, a signal arrives or `end`.
    fn wait_for_event(&mut self, end: Option<Instant>, now: Instant) {
        let was_due = self.next_timer.is_some_and(|timer| timer <= now);
        let had_link = self.link.is_some();
        self.flush_at(now);
        if was_due || had_link != self.link.is_some() {
            return;
        }
        let wake_at = self.next_timer.into_iter().chain(end).min();
        let timeout = wake_at.map(|wake_at| convert_duration(wake_at - now));
        let mut socket = self.link.as_ref().map(|link| {
            let output_flag = if link.is_blocked() { PollFlags::OUT } else { PollFlags::empty() };
            PollFd::new(&link.socket, PollFlags::IN | output_flag)
        });
        if poll(socket.as_mut_slice(), timeout.as_ref()).is_ok_and(|ready_count| ready_count > 0) {
            self.receive_messages();
        }
    }

    /// Sends or expires request `id` if that is due, and otherwise sets the timer for it.
    fn advance_request(&mut self, id: u64, now: Instant) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let expires_at = request.expires_at;
        let deadline = request.deadline;
        match &mut request.state {
            State::Completed(_) => {}
            State::Sent if now < expires_at => self.set_timer(expires_at),
            State::Sent => {
                let cause = Error::from_no_reply(&self.target.node_name, Lsn(0), None);
                let error = request.command.describe_lost_attempt(cause);
                self.complete_request(id, Err(error));
                // Requests to a node that does not read must not accumulate.
                if self.link.as_ref().is_some_and(Link::is_blocked) {
                    self.close_link(describe_loss("the node does not read its requests"));
                }
            }
            State::Unsent { last_error, .. } if now >= deadline => {
                let last_error = last_error.take();
                let error = self.describe_expiry(last_error, now);
                self.complete_request(id, Err(error));
            }
            State::Unsent { retry_at, .. } if now < *retry_at => {
                let retry_at = *retry_at;
                self.set_timer(retry_at.min(deadline));
            }
            State::Unsent { .. } => match &mut self.link {
                Some(link) if link.is_open() && matches!(request.command, Command::Attach) => {
                    self.complete_request(id, Ok(Outcome::Lsn(Lsn(0))));
                }
                Some(link) if link.is_open() => {
                    let is_forwarded = request.is_forwarded;
                    request.command.encode_attempt(
                        id,
                        deadline - now,
                        is_forwarded,
                        &mut link.output,
                    );
                    request.state = State::Sent;
                    self.statistics.request_count += 1;
                    self.statistics.retry_count += u64::from(request.failure_count > 0);
                    self.set_timer(expires_at);
                }
                _ => {
                    self.set_timer(deadline);
                    self.open_link(now);
                }
            },
        }
    }

    /// Returns the error of a request that ran out of time before its next attempt.
    fn describe_expiry(&mut self, last_error: Option<Error>, now: Instant) -> Error {
        if self.link.is_none() && now >= self.next_file_check {
            let result = self.target.check_cluster_file();
            self.next_file_check = Instant::now() + FILE_CHECK_INTERVAL;
            if let Err(error) = result {
                self.close_link(error.clone());
                return error;
            }
        }
        let error = self.link_error.clone().or(last_error);
        error.unwrap_or_else(|| Error::from_no_reply(&self.target.node_name, Lsn(0), None))
    }

    fn set_timer(&mut self, expiry: Instant) {
        self.next_timer = Some(self.next_timer.map_or(expiry, |timer| timer.min(expiry)));
    }

    fn complete_request(&mut self, id: u64, result: Result<Outcome>) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        if matches!(request.state, State::Completed(_)) {
            return;
        }
        request.state = State::Completed(result);
        match request.consumer {
            Consumer::Queue => self.completions.push_back(RequestId(id)),
            Consumer::Caller => {}
            Consumer::Nobody => _ = self.remove_request(id),
        }
    }

    /// Schedules another attempt of request `id`, or completes it with `error`.
    fn handle_failed_attempt(&mut self, id: u64, error: Error) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        if matches!(error, Error::ReadOnly { .. }) {
            request.is_forwarded = true;
            self.forwards_until = Instant::now() + FORWARDING_PERIOD;
        }
        let backoff = draw_backoff(request.failure_count);
        let delay = request.command.plan_retry(&error).map(|delay| delay + backoff);
        let retry_at = delay.map(|delay| Instant::now() + delay);
        let Some(retry_at) = retry_at.filter(|retry_at| *retry_at < request.deadline) else {
            return self.complete_request(id, Err(error));
        };
        request.failure_count += 1;
        request.state = State::Unsent { retry_at, last_error: Some(error) };
        self.set_timer(retry_at);
    }

    pub fn get_descriptor(&mut self) -> Result<BorrowedFd<'_>> {
        self.handle_fork();
        if self.descriptor.is_none() {
            self.descriptor = Some(Descriptor::new().map_err(describe_resource_error)?);
        }
        self.update_descriptor();
        Ok(self.descriptor.as_ref().expect("it was created above").as_fd())
    }

    /// Makes the descriptor, if the caller uses it, readable whenever there is work.
    fn update_descriptor(&mut self) {
        let Some(descriptor) = &mut self.descriptor else { return };
        if let Some(link) = &self.link
            && let Err(error) = descriptor.watch_socket(&link.socket, link.is_blocked())
        {
            self.close_link(describe_loss(error));
            return self.update_descriptor();
        }
        let now = Instant::now();
        let expiry = if self.completions.is_empty() { self.next_timer } else { Some(now) };
        descriptor.set_timer(expiry, now);
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.handle_fork();
        if let Some(link) = &mut self.link {
            // Batched prefetches are still worth sending.
            let _ = link.send_output();
            link.shut_down();
        }
    }
}

/// Returns the delay after a failure that `earlier_failure_count` others preceded. Its jitter comes
/// from the kernel, so that forked readers differ.
pub(crate) fn draw_backoff(earlier_failure_count: u32) -> Duration {
    let Some(exponent) = earlier_failure_count.checked_sub(1) else { return Duration::ZERO };
    let delay = (MIN_BACKOFF * (1 << exponent.min(16))).min(MAX_BACKOFF);
    let fraction = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
    delay.mul_f64(0.5 + fraction)
}

pub(crate) fn describe_resource_error(error: std::io::Error) -> Error {
    Error::Unavailable(format!("the operating system refused a resource of the reader: {error}"))
}
