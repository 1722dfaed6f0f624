//! A client's requests to one group of endpoints: queueing, sending, hedging, retrying and expiry.

use std::time::Duration;

use porthold_core::{Error, Lsn, Priority, Result, prefetch_value};
use slab::Slab;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::queue::Queue;
use crate::router::{Attempt, Route, Router};
use crate::{DeadlineKey, DeadlineSet, EndpointSet, ErrorClass, Liveness, Request, RequestOptions};

/// An id is a sequence number followed by this many bits of slab index, so it is never reused.
const INDEX_BITS: u32 = 17;
/// The delay of a retry after corruption, once the retry budget is empty and while a copy is untried.
const CORRUPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_REQUESTS: usize = 1 << INDEX_BITS;
/// The interval between the checks of an overdue request doubles up to this.
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A request is first checked within this time, so that a longer stall of this process is noticed.
const MAX_FIRST_CHECK_DELAY: Duration = Duration::from_millis(20);
/// Probes leave this much of the hedge budget to overdue requests.
const PROBE_RESERVE_TOKENS: f64 = 8.0;
/// A request leaves a standing queue only if its remaining time is at least its age divided by this.
const MAX_AGE_RATIO: u32 = 4;
const REFUSAL: Error = Error::Overloaded { retry_after_ms: 20 };

/// The measurements of a dispatcher, named as its metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Submitted requests.
    pub requests_total: u64,
    /// Attempts that were sent beside another, for an overdue request or to probe a slow endpoint.
    pub hedges_total: u64,
    /// Attempts that replaced a failed one.
    pub retries_total: u64,
    /// Requests that ended with [`Error::Timeout`].
    pub timeouts_total: u64,
    /// Requests that ended with [`Error::Overloaded`].
    pub overloaded_total: u64,
    /// How often late replies have closed a window.
    pub drains_total: u64,
    /// The requests that wait for a slot.
    pub queued: usize,
    /// The other requests that are unfinished or have an unanswered attempt.
    pub in_flight: usize,
}

struct Entry<R> {
    id: u64,
    /// `None` once it has finished. The entry stays until it has no attempts.
    request: Option<R>,
    route: Route,
    /// Its next check, while it is unfinished.
    check: Option<DeadlineKey>,
}

/// The state machine of the requests to one group of equivalent endpoints.
///
/// `handle_*` methods take events. After any of them, or after [`Self::submit`], the caller sends
/// what [`Self::poll_transmit`] returns, takes [`Self::completions`], and arms its timer for
/// [`Self::get_next_timeout`]. An endpoint must answer every attempt, or be disconnected.
pub struct Dispatcher<R: Request> {
    /// The requests that have finished, each with its result.
    pub completions: Vec<(R, Result<R::Reply>)>,
    router: Router,
    entries: Slab<Entry<R>>,
    /// By priority.
    queues: [Queue; 3],
    /// When each unfinished request is next checked. It replaces a runtime timer for each.
    checks: DeadlineSet,
    counters: Counters,
}

impl<R: Request> Dispatcher<R> {
    /// Creates a dispatcher for at least one endpoint. Each gets requests after [`Self::handle_progress`].
    pub fn new(endpoints: EndpointSet, now: Instant) -> Self {
        Self {
            completions: Vec::new(),
            router: Router::new(endpoints, now),
            entries: Slab::new(),
            queues: Default::default(),
            checks: DeadlineSet::default(),
            counters: Counters::default(),
        }
    }

    pub(crate) fn add_endpoint(&mut self, name: &str) -> usize {
        self.router.add_endpoint(name)
    }

    /// Adds `request`, which completes by its deadline.
    pub fn submit(&mut self, request: R, now: Instant) {
        self.counters.requests_total += 1;
        let index = self.entries.vacant_key();
        let id = self.counters.requests_total << INDEX_BITS | (index % MAX_REQUESTS) as u64;
        let route = Route {
            options: request.get_options(),
            submitted_at: now,
            attempts: SmallVec::new(),
            failed: Default::default(),
            last_endpoint: 0,
        };
        let request = Some(request);
        self.entries.insert(Entry { id, request, route, check: None });
        if index == MAX_REQUESTS {
            self.finish_entry(index, Err(REFUSAL));
        } else {
            self.router.endpoints.record_request();
            self.check_entry(index, now);
        }
    }

    /// Takes the next request to send to `endpoint`, with its id.
    pub fn poll_transmit(&mut self, endpoint: usize, now: Instant) -> Option<(u64, &R)> {
        loop {
            let id = self.router.destinations[endpoint].outbox.pop_front()?;
            if let Some(index) = self.find_unfinished(id) {
                return Some((id, self.entries[index].request.as_ref()?));
            }
            self.remove_attempt(endpoint, id);
            self.send_queued(now);
        }
    }

    /// Starts loading what [`Self::handle_reply`] reads for each of `ids`. The pages that arrived during a
    /// round trip have displaced it from the processor's cache.
    pub fn prefetch_requests(&mut self, ids: impl ExactSizeIterator<Item = u64>) {
        self.completions.reserve(ids.len());
        for id in ids {
            if let Some(entry) = self.entries.get(id as usize % MAX_REQUESTS) {
                prefetch_value(entry);
            }
        }
    }

    /// Handles the reply of `endpoint` to the request `id`. A duplicate or unknown one is ignored.
    pub fn handle_reply(
        &mut self,
        endpoint: usize,
        id: u64,
        mut result: Result<R::Reply>,
        now: Instant,
    ) {
        let Some(attempt) = self.remove_attempt(endpoint, id) else { return };
        let index = self.find_unfinished(id);
        if let (Ok(reply), Some(request)) =
            (&result, index.and_then(|index| self.entries[index].request.as_ref()))
            && let Err(error) = request.validate_reply(reply)
        {
            result = Err(error);
        }
        // An overdue check shows that this process was stalled, so the reply may have waited unread.
        let overdue_at = self.get_next_timeout().filter(|&due_at| due_at < now);
        let stall = overdue_at.map_or(Duration::ZERO, |due_at| now - due_at);
        let error = result.as_ref().err().map(ErrorClass::from);
        self.router.record_reply(&attempt, error, stall, now);
        match (index, result) {
            (Some(index), Err(error)) => self.handle_error(index, endpoint, error, now),
            (Some(index), result) => self.finish_entry(index, result),
            (None, _) => {}
        }
        self.send_queued(now);
    }

    /// Records that bytes arrived from `endpoint`, even a part of a message.
    pub fn handle_bytes(&mut self, endpoint: usize, now: Instant) {
        self.router.endpoints.record_progress(endpoint, now);
    }

    /// Records that `endpoint` reported `applied_lsn`, or with `None` that it is not serving.
    pub fn handle_progress(&mut self, endpoint: usize, applied_lsn: Option<Lsn>, now: Instant) {
        self.handle_bytes(endpoint, now);
        self.router.endpoints.record_success(endpoint);
        self.set_applied_lsn(endpoint, applied_lsn, now);
    }

    /// As [`EndpointSet::check_silence`], for an `endpoint` that owes bytes if it holds an attempt
    /// or if `is_heartbeat_due`. The requests of a silent endpoint move to others.
    pub fn check_silence(
        &mut self,
        endpoint: usize,
        is_heartbeat_due: bool,
        now: Instant,
    ) -> Liveness {
        let is_reply_owed = is_heartbeat_due || self.router.endpoints.count_attempts(endpoint) > 0;
        let liveness = self.router.endpoints.check_silence(endpoint, is_reply_owed, now);
        if liveness != Liveness::Live {
            self.set_applied_lsn(endpoint, None, now);
        }
        liveness
    }

    /// Ends every attempt on the failed connection to `endpoint`, and sends their requests
    /// elsewhere. Returns the delay before the next connection.
    pub fn handle_disconnect(&mut self, endpoint: usize, error: &Error, now: Instant) -> Duration {
        self.router.endpoints.record_failure(endpoint, error, now);
        self.router.destinations[endpoint].outbox.clear();
        self.set_applied_lsn(endpoint, None, now);
        if self.router.endpoints.count_attempts(endpoint) > 0 {
            for id in self.list_held_ids(endpoint) {
                self.remove_attempt(endpoint, id);
            }
        }
        self.router.endpoints.get_reconnect_delay(endpoint, now)
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn get_next_timeout(&self) -> Option<Instant> {
        self.checks.get_first().map(|(check_at, _)| check_at)
    }

    /// Expires, hedges and resends the requests whose check is due.
    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, id)) = self.checks.get_first().filter(|(check_at, _)| *check_at <= now) {
            self.check_entry(id as usize % MAX_REQUESTS, now);
        }
        self.send_queued(now);
    }

    /// Sets whether `endpoint` is far enough for consecutive requests to share packets.
    pub fn set_distant(&mut self, endpoint: usize, is_distant: bool) {
        self.router.destinations[endpoint].is_distant = is_distant;
    }

    /// Returns how long a request of `priority` is expected to queue: zero while nothing does.
    pub fn estimate_wait(&self, priority: Priority) -> Duration {
        if !self.has_queue(priority) {
            return Duration::ZERO;
        }
        self.queues[..=priority as usize].iter().map(Queue::estimate_wait).sum()
    }

    /// Returns the earliest and the latest deadline by which the queued demand reads are ordered, unless a
    /// commit's read is queued before them or their queue is standing.
    pub(crate) fn get_demand_deadline_range(&self) -> Option<(Instant, Instant)> {
        let range = self.queues[Priority::Demand as usize].get_deadline_range();
        range.filter(|_| !self.has_queue(Priority::Commit))
    }

    /// Returns whether a request of `priority` or a higher one waits for a slot.
    #[inline]
    fn has_queue(&self, priority: Priority) -> bool {
        self.queues[..=priority as usize].iter().any(|queue| !queue.ids.is_empty())
    }

    /// Returns the current measurements.
    pub fn get_counters(&self) -> Counters {
        let queued = self.queues.iter().map(|queue| queue.ids.len()).sum();
        let in_flight = self.entries.len().saturating_sub(queued);
        Counters { drains_total: self.router.count_drains(), queued, in_flight, ..self.counters }
    }

    /// Returns an upper bound on the requests that [`Self::poll_transmit`] has for `endpoint`.
    pub fn count_unsent(&self, endpoint: usize) -> usize {
        self.router.destinations[endpoint].outbox.len()
    }

    fn find_entry(&self, id: u64) -> Option<usize> {
        let index = id as usize % MAX_REQUESTS;
        (self.entries.get(index)?.id == id).then_some(index)
    }

    fn find_unfinished(&self, id: u64) -> Option<usize> {
        self.find_entry(id).filter(|&index| self.entries[index].request.is_some())
    }

    fn list_held_ids(&self, endpoint: usize) -> Vec<u64> {
        let entries = self.entries.iter().map(|(_, entry)| entry);
        entries.filter(|it| it.route.find_attempt(endpoint).is_some()).map(|it| it.id).collect()
    }

    fn set_applied_lsn(&mut self, endpoint: usize, applied_lsn: Option<Lsn>, now: Instant) {
        let was_serving = self.router.destinations[endpoint].applied_lsn.is_some();
        self.router.set_applied_lsn(endpoint, applied_lsn, now);
        if was_serving && applied_lsn.is_none() {
            for id in self.list_held_ids(endpoint) {
                self.find_unfinished(id).inspect(|&index| self.check_entry(index, now));
            }
        }
        self.send_queued(now);
    }

    fn remove_attempt(&mut self, endpoint: usize, id: u64) -> Option<Attempt> {
        let index = self.find_entry(id)?;
        let route = &mut self.entries[index].route;
        let attempt = route.attempts.remove(route.find_attempt(endpoint)?);
        self.router.finish_attempt(&attempt);
        self.remove_if_unused(index);
        Some(attempt)
    }

    fn remove_if_unused(&mut self, index: usize) {
        if self.entries[index].request.is_none() && self.entries[index].route.attempts.is_empty() {
            self.entries.remove(index);
        }
    }

    fn handle_error(&mut self, index: usize, endpoint: usize, error: Error, now: Instant) {
        let (route, destinations) = (&mut self.entries[index].route, &self.router.destinations);
        let is_repeated = !route.failed.insert(endpoint);
        let has_untried = route.failed.len() < destinations.len();
        let backoff = match ErrorClass::from(&error) {
            _ if !route.attempts.is_empty() => return,
            // Moving to an untried endpoint, or waiting for one that has stopped serving, needs no
            // budget, so that losing a node is never an error.
            ErrorClass::Transient
                if !is_repeated
                    && (has_untried || destinations[endpoint].applied_lsn.is_none()) =>
            {
                Some(Duration::ZERO)
            }
            // One damaged copy must not fail a read that the other can serve once it has reconnected.
            ErrorClass::Transient if has_untried && matches!(error, Error::Corrupt(_)) => {
                Some(self.router.endpoints.try_retry().unwrap_or(CORRUPT_RETRY_DELAY))
            }
            ErrorClass::Overloaded if route.options.priority == Priority::Prefetch => None,
            ErrorClass::Overloaded | ErrorClass::Transient => self.router.endpoints.try_retry(),
            ErrorClass::Rejected | ErrorClass::Final => None,
        };
        match backoff.filter(|&backoff| now + backoff < route.options.deadline) {
            None => self.finish_entry(index, Err(error)),
            Some(backoff) => {
                self.counters.retries_total += 1;
                self.schedule_check(index, now + backoff);
            }
        }
    }

    /// Takes the next step of an unfinished request, and schedules the one after.
    fn check_entry(&mut self, index: usize, now: Instant) {
        let route = &self.entries[index].route;
        let RequestOptions { priority, deadline, need_lsn, .. } = route.options;
        if now >= deadline {
            let error = self.router.describe_timeout(route);
            return self.finish_entry(index, Err(error));
        }
        // Not at submission, so that a caller with an older report of progress cannot spin.
        if let Some(have_lsn) = self.router.applied_lsn.filter(|&lsn| lsn < need_lsn)
            && now > route.submitted_at
            && self.entries[index].request.as_ref().is_some_and(R::accepts_early_timeout)
        {
            let waiting_on = self.router.endpoints.get_name(route.last_endpoint).into();
            return self
                .finish_entry(index, Err(Error::Timeout { waiting_on, need_lsn, have_lsn }));
        }
        if let Some(attempt) = self.router.find_useful_attempt(route) {
            let (age, hedge_delay) =
                (now - attempt.sent_at, self.router.endpoints.get_hedge_delay());
            // If no endpoint has reported `need_lsn`, the request may just be waiting for it.
            if age >= hedge_delay
                && priority != Priority::Prefetch
                && self.router.applied_lsn >= Some(need_lsn)
            {
                self.router.raise_latency(attempt.endpoint, 2 * age, now);
                match self.router.choose_endpoint(route, now) {
                    Some(endpoint) if self.router.is_stalled(&attempt, endpoint, now) => {
                        self.counters.retries_total += 1;
                        self.send_attempt(index, endpoint, now);
                    }
                    endpoint => self.send_hedge(index, endpoint, now),
                }
            }
            let interval = if age < hedge_delay { hedge_delay - age } else { age };
            self.schedule_check(index, now + interval.min(MAX_CHECK_INTERVAL));
        } else if self.has_queue(priority) || !self.try_send(index, now) {
            let Entry { id, route, .. } = &self.entries[index];
            self.queues[priority as usize].insert_request(*id, route, now);
            self.schedule_check(index, now + 10 * MAX_CHECK_INTERVAL);
        }
    }

    /// Sends queued requests while there are slots. A priority waits for every higher one.
    fn send_queued(&mut self, now: Instant) {
        for priority in 0..self.queues.len() {
            while let Some(&(_, id)) = self.queues[priority].ids.first() {
                if !self.try_send(id as usize % MAX_REQUESTS, now) {
                    return;
                } else if let Some(index) = self.find_unfinished(id) {
                    self.queues[priority].record_departure(now);
                    self.queues[priority].remove_request(id, &self.entries[index].route);
                }
            }
        }
    }

    /// Sends or fails a request. Returns false if it has to wait for a slot or a serving endpoint.
    fn try_send(&mut self, index: usize, now: Instant) -> bool {
        let (route, router) = (&self.entries[index].route, &self.router);
        let options = route.options;
        // An endpoint that holds a queued request may be serving again.
        if router.find_useful_attempt(route).is_none() {
            // Invariant 14: its reply would come too late, and so would all behind it.
            let is_late = !self.estimate_wait(options.priority).is_zero()
                && options.deadline - now < (now - route.submitted_at) / MAX_AGE_RATIO;
            let endpoint = match (router.choose_endpoint(route, now), router.find_rejection()) {
                (Some(endpoint), _) if !is_late => endpoint,
                (None, None) => return false,
                (_, rejection) => {
                    let error = rejection.cloned().unwrap_or(REFUSAL);
                    self.finish_entry(index, Err(error));
                    return true;
                }
            };
            self.counters.retries_total += u64::from(!route.attempts.is_empty());
            self.router.record_turn(endpoint);
            self.send_attempt(index, endpoint, now);
            if self.router.endpoints.hedge_budget.tokens > PROBE_RESERVE_TOKENS
                && self.entries[index].route.attempts.len() == 1
            {
                let endpoint = self.router.choose_probe(&options, now);
                self.send_hedge(index, endpoint, now);
            }
        }
        let delay = self.router.endpoints.get_hedge_delay().min(MAX_FIRST_CHECK_DELAY);
        self.cancel_check(index);
        let entry = &mut self.entries[index];
        entry.check = Some(self.checks.append(options.deadline.min(now + delay), entry.id));
        true
    }

    fn send_hedge(&mut self, index: usize, endpoint: Option<usize>, now: Instant) {
        if let Some(endpoint) = endpoint
            && self.router.endpoints.hedge_budget.try_withdraw()
        {
            self.counters.hedges_total += 1;
            self.send_attempt(index, endpoint, now);
        }
    }

    fn send_attempt(&mut self, index: usize, endpoint: usize, now: Instant) {
        let entry = &mut self.entries[index];
        self.router.start_attempt(endpoint, entry.id, &mut entry.route, now);
    }

    fn schedule_check(&mut self, index: usize, check_at: Instant) {
        self.cancel_check(index);
        let entry = &mut self.entries[index];
        let check_at = check_at.min(entry.route.options.deadline);
        entry.check = Some(self.checks.insert(check_at, entry.id));
    }

    #[inline]
    fn cancel_check(&mut self, index: usize) {
        let entry = &mut self.entries[index];
        if let Some(key) = entry.check.take() {
            self.checks.remove(key, entry.id);
        }
    }

    fn finish_entry(&mut self, index: usize, result: Result<R::Reply>) {
        self.cancel_check(index);
        let entry = &mut self.entries[index];
        self.queues[entry.route.options.priority as usize].remove_request(entry.id, &entry.route);
        let request = entry.request.take().expect("the entry is unfinished");
        self.remove_if_unused(index);
        self.counters.timeouts_total += u64::from(matches!(result, Err(Error::Timeout { .. })));
        self.counters.overloaded_total +=
            u64::from(matches!(result, Err(Error::Overloaded { .. })));
        self.completions.push((request, result));
    }
}
