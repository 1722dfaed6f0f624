//! Which endpoint gets an attempt, from their health, applied LSNs and windows.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use porthold_core::{Error, Lsn, Priority};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::window::Window;
use crate::{EndpointSet, ErrorClass, RequestOptions};

/// Every serving endpoint reports its applied LSN within this time.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Attempts join an endpoint's unsent batch up to this size, since a write costs more than a fetch.
const MAX_SHARED_BATCH: usize = 16;
/// A distant endpoint gets this many requests in a row, so that they and their replies share packets.
const TURN_REQUESTS: u32 = 64;
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// An error counts as a reply of at least this latency, so that a refusing endpoint is slow, not idle.
const ERROR_LATENCY: Duration = Duration::from_millis(100);

/// Where one request has been sent.
pub(crate) struct Route {
    pub options: RequestOptions,
    pub submitted_at: Instant,
    /// Oldest first, and at most one for each endpoint.
    pub attempts: SmallVec<[Attempt; 1]>,
    /// The endpoints that answered with an error.
    pub failed: BTreeSet<usize>,
    pub last_endpoint: usize,
}

impl Route {
    pub fn find_attempt(&self, endpoint: usize) -> Option<usize> {
        self.attempts.iter().position(|attempt| attempt.endpoint == endpoint)
    }
}

/// A request at one endpoint, until that answers or its connection ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Attempt {
    pub endpoint: usize,
    pub sent_at: Instant,
    /// The window of which it holds a slot, or `None` if it waits for an LSN, which endpoints limit.
    window: Option<Priority>,
    /// Whether the endpoint was known to have applied `need_lsn`, so that the latency is its own.
    is_timed: bool,
}

#[derive(Debug)]
pub(crate) struct Destination {
    /// `None` while the endpoint is disconnected, silent or not serving.
    pub applied_lsn: Option<Lsn>,
    /// The ids of the attempts that its connection has not taken.
    pub outbox: VecDeque<u64>,
    pub is_distant: bool,
    /// By priority.
    windows: [Window; 3],
}

impl Destination {
    fn new() -> Self {
        Self {
            applied_lsn: None,
            outbox: VecDeque::new(),
            is_distant: false,
            windows: [Priority::Commit, Priority::Demand, Priority::Prefetch].map(Window::new),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Router {
    pub endpoints: EndpointSet,
    pub destinations: Vec<Destination>,
    /// The highest of the destinations'.
    pub applied_lsn: Option<Lsn>,
    /// Its value long enough ago that every current endpoint has reported it since.
    settled_lsn: Lsn,
    /// The next value of `settled_lsn`, and when it is due.
    settling: (Lsn, Instant),
    /// The endpoint that had the last first attempt, and how many in a row.
    turn: (usize, u32),
    probe_at: Instant,
}

impl Router {
    pub fn new(endpoints: EndpointSet, now: Instant) -> Self {
        Self {
            destinations: (0..endpoints.get_count()).map(|_| Destination::new()).collect(),
            applied_lsn: None,
            settled_lsn: Lsn(0),
            settling: (Lsn(0), now),
            turn: (endpoints.rank_endpoints(now)[0], TURN_REQUESTS),
            probe_at: now,
            endpoints,
        }
    }

    pub fn add_endpoint(&mut self, name: &str) -> usize {
        self.destinations.push(Destination::new());
        self.endpoints.add_endpoint(name)
    }

    pub fn set_applied_lsn(&mut self, endpoint: usize, applied_lsn: Option<Lsn>, now: Instant) {
        self.destinations[endpoint].applied_lsn = applied_lsn;
        self.applied_lsn = self.destinations.iter().filter_map(|it| it.applied_lsn).max();
        let applied_lsn = self.applied_lsn.unwrap_or_default();
        if now >= self.settling.1 {
            self.settled_lsn =
                std::mem::replace(&mut self.settling, (applied_lsn, now + REPORT_INTERVAL)).0;
        }
        self.settled_lsn = self.settled_lsn.min(applied_lsn);
    }

    /// Returns whether `endpoint` is serving, and is not behind another that could serve `need_lsn`
    /// sooner. Reports have different ages, so the newest alone proves no lag.
    #[inline]
    fn is_suitable(&self, endpoint: usize, need_lsn: Lsn) -> bool {
        self.destinations[endpoint].applied_lsn >= Some(need_lsn.min(self.settled_lsn))
    }

    /// Returns the latest attempt whose endpoint can still be expected to answer.
    pub fn find_useful_attempt(&self, route: &Route) -> Option<Attempt> {
        let need_lsn = route.options.need_lsn;
        route.attempts.iter().rfind(|it| self.is_suitable(it.endpoint, need_lsn)).copied()
    }

    /// Returns whether `attempt` may move to `alternative` without a budget, as from a silent endpoint.
    /// An endpoint whose disk hangs is never silent, since it still sends heartbeats and cached pages.
    pub fn is_stalled(&self, attempt: &Attempt, alternative: usize, now: Instant) -> bool {
        now - attempt.sent_at >= self.endpoints.get_silence_timeout(alternative)
            && self.endpoints.is_slow(attempt.endpoint, now)
            && !self.endpoints.is_slow(alternative, now)
    }

    /// Returns the best suitable endpoint that has a slot and no attempt of `route`. One that is slow or
    /// has failed it replaces a better one that is full only once the request's age exceeds its latency.
    pub fn choose_endpoint(&self, route: &Route, now: Instant) -> Option<usize> {
        let Route { options, failed, submitted_at, .. } = route;
        let (turn_endpoint, turn_length) = self.turn;
        let window = self.select_window(options);
        let slow_seconds = self.endpoints.find_slow_threshold(now);
        let mut best_health = u8::MAX;
        let mut best_rank = u128::MAX;
        let mut choice = None;
        let mut endpoint = turn_endpoint;
        for _ in 0..self.destinations.len() {
            endpoint = if endpoint + 1 == self.destinations.len() { 0 } else { endpoint + 1 };
            if route.find_attempt(endpoint).is_some()
                || !self.is_suitable(endpoint, options.need_lsn)
            {
                continue;
            }
            let destination = &self.destinations[endpoint];
            let is_slow = self.endpoints.exceeds_latency(endpoint, slow_seconds, now);
            let health = u8::from(failed.contains(&endpoint)) << 1 | u8::from(is_slow);
            let has_turn =
                destination.is_distant && endpoint == turn_endpoint && turn_length < TURN_REQUESTS;
            let order = match options.affinity {
                Some(key) => hash_affinity(key, endpoint),
                None if has_turn => 0,
                None if (1..MAX_SHARED_BATCH).contains(&destination.outbox.len()) => 1,
                None => 2 + self.count_attempts_ahead(endpoint, options.priority) as u64,
            };
            let may_wait = destination.applied_lsn < Some(options.need_lsn);
            // An integer, because copies of a tuple of flags stall store forwarding.
            let rank = u128::from(health) << 97
                | u128::from(may_wait) << 96
                | u128::from(self.endpoints.get_preference(endpoint)) << 64
                | u128::from(order);
            best_health = best_health.min(health);
            let has_slot = window.is_none_or(|it| destination.windows[it as usize].has_slot());
            if has_slot && rank < best_rank {
                best_rank = rank;
                choice = Some((health, endpoint));
            }
        }
        let (health, endpoint) = choice?;
        (health == best_health
            || self.endpoints.get_latency(endpoint, now) <= Some(now - *submitted_at))
        .then_some(endpoint)
    }

    /// Returns the attempts at `endpoint`, without the prefetches that `priority` overtakes there.
    fn count_attempts_ahead(&self, endpoint: usize, priority: Priority) -> usize {
        let prefetches = &self.destinations[endpoint].windows[Priority::Prefetch as usize];
        let overtaken_count = if priority == Priority::Prefetch { 0 } else { prefetches.in_flight };
        self.endpoints.count_attempts(endpoint) - overtaken_count
    }

    /// Returns an unused endpoint that is due a copy of a request, to show how fast it is.
    #[inline]
    pub fn choose_probe(&mut self, options: &RequestOptions, now: Instant) -> Option<usize> {
        if now < self.probe_at {
            return None;
        }
        self.probe_at = now + PROBE_INTERVAL;
        (0..self.destinations.len()).find(|&endpoint| {
            let destination = &self.destinations[endpoint];
            destination.windows.iter().all(|window| window.in_flight == 0)
                && destination.applied_lsn >= Some(options.need_lsn)
                && (self.endpoints.is_slow(endpoint, now)
                    || self.endpoints.get_preference(endpoint) > 0
                        && self.endpoints.get_latency(endpoint, now).is_none())
        })
    }

    fn select_window(&self, options: &RequestOptions) -> Option<Priority> {
        (self.applied_lsn >= Some(options.need_lsn)).then_some(options.priority)
    }

    pub fn record_turn(&mut self, endpoint: usize) {
        let (turn_endpoint, turn_length) = self.turn;
        self.turn =
            (endpoint, if endpoint == turn_endpoint { turn_length % TURN_REQUESTS + 1 } else { 1 });
    }

    pub fn start_attempt(&mut self, endpoint: usize, id: u64, route: &mut Route, now: Instant) {
        let window = self.select_window(&route.options);
        let destination = &mut self.destinations[endpoint];
        if let Some(priority) = window {
            destination.windows[priority as usize].in_flight += 1;
        }
        destination.outbox.push_back(id);
        self.endpoints.start_attempt(endpoint);
        let is_timed = destination.applied_lsn >= Some(route.options.need_lsn);
        route.attempts.push(Attempt { endpoint, sent_at: now, window, is_timed });
        route.last_endpoint = endpoint;
    }

    pub fn finish_attempt(&mut self, attempt: &Attempt) {
        if let Some(priority) = attempt.window {
            self.destinations[attempt.endpoint].windows[priority as usize].in_flight -= 1;
        }
        self.endpoints.finish_attempt(attempt.endpoint);
    }

    /// Records the reply to a finished `attempt`, which has the class `error` if it is one.
    /// This process has just been stalled for `stall`.
    pub fn record_reply(
        &mut self,
        attempt: &Attempt,
        error: Option<ErrorClass>,
        stall: Duration,
        now: Instant,
    ) {
        let &Attempt { endpoint, sent_at, window: Some(priority), is_timed: true } = attempt else {
            return;
        };
        let window = &mut self.destinations[endpoint].windows[priority as usize];
        if error == Some(ErrorClass::Overloaded) {
            window.record_refusal(sent_at, now);
        }
        // A node with no spare capacity delays or refuses optional work, which does not make it slow.
        let is_optional = priority == Priority::Prefetch;
        match error {
            Some(ErrorClass::Overloaded | ErrorClass::Transient) if is_optional => {}
            Some(ErrorClass::Overloaded | ErrorClass::Transient) => {
                self.raise_latency(endpoint, ERROR_LATENCY.max(now - sent_at), now);
            }
            _ => {
                let seconds = (now - sent_at).as_secs_f64();
                window.record_reply(sent_at, stall, now);
                if !is_optional {
                    self.endpoints.record_reply_latency(endpoint, seconds, now);
                }
            }
        }
    }

    /// Records a sample of the latency of `endpoint` that is only known to be at least `latency`.
    pub fn raise_latency(&mut self, endpoint: usize, latency: Duration, now: Instant) {
        let latency = latency.max(self.endpoints.get_latency(endpoint, now).unwrap_or_default());
        self.endpoints.update_average(endpoint, latency.as_secs_f64(), now);
    }

    pub fn count_drains(&self) -> u64 {
        self.destinations.iter().flat_map(|it| &it.windows).map(|it| it.drain_count).sum()
    }

    /// Returns why every endpoint refuses this client, if they all do.
    pub fn find_rejection(&self) -> Option<&Error> {
        let get_rejection = |endpoint| {
            self.endpoints
                .get_failure(endpoint)
                .filter(|&error| ErrorClass::from(error) == ErrorClass::Rejected)
        };
        (0..self.destinations.len()).map(get_rejection).reduce(Option::and)?
    }

    /// Reports lag only for an endpoint that is serving, since the progress of any other is unknown.
    pub fn describe_timeout(&self, route: &Route) -> Error {
        let (endpoint, need_lsn) = (route.last_endpoint, route.options.need_lsn);
        let name = self.endpoints.get_name(endpoint);
        match self.destinations[endpoint].applied_lsn {
            Some(have_lsn) => Error::Timeout { waiting_on: name.into(), need_lsn, have_lsn },
            None => Error::from_no_reply(
                name,
                need_lsn,
                self.endpoints.get_failure(endpoint).map(Error::to_string),
            ),
        }
    }
}

/// Rendezvous hashing: the keys of a lost endpoint spread over the others, and no other key moves.
fn hash_affinity(key: u64, endpoint: usize) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), endpoint as u64)
}
