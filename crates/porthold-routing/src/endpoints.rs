//! What a client knows of a group of equivalent destinations, and the choice among them.

use std::ops::Range;
use std::time::Duration;

use porthold_core::Error;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::ErrorClass;
use crate::budget::{Budget, MAX_HEDGE_TOKENS, MAX_RETRY_TOKENS};

/// An endpoint is slow if its latency exceeds the best one's times this factor, plus the margin.
const SLOW_FACTOR: f64 = 2.0;
const SLOW_MARGIN_SECONDS: f64 = 0.002;
/// The weight of one sample in an endpoint's latency.
const LATENCY_GAIN: f64 = 0.125;
/// A latency with no newer sample is forgotten, so that a slow endpoint is tried again.
pub(crate) const LATENCY_LIFETIME: Duration = Duration::from_secs(5);
/// A stall of 300 ms, plus the interval between two heartbeats.
pub(crate) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(400);
/// After this, a connection is replaced: TCP's own retransmission can take minutes.
pub(crate) const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A longer interval between two checks for silence is a pause of this process.
const MAX_SILENCE_STEP: Duration = Duration::from_millis(100);
/// A node that many ask at once sends each a chunk only now and then, and to give up on it wastes
/// what it has sent.
const TRANSFER_TIMEOUT: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(27);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
const RETRY_BACKOFF: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(40);
const MIN_HEDGE_SECONDS: f64 = 0.001;
/// Bounds the hedge delay as a multiple of the best latency, which recovers faster after a stall.
const MAX_HEDGE_FACTOR: f64 = 4.0;
const HEDGE_SHARE: f64 = 0.045;
const RETRY_SHARE: f64 = 0.1;

/// The result of [`EndpointSet::check_silence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// The endpoint has sent bytes recently, or owes none.
    Live,
    /// Move its requests to other endpoints, but keep the connection.
    Silent,
    /// Replace the connection.
    Lost,
}

#[derive(Debug, Default)]
struct Endpoint {
    name: String,
    preference: u32,
    is_live: bool,
    attempt_count: usize,
    /// The moving average in seconds, and when it expires.
    latency: Option<(f64, Instant)>,
    /// The failures since the last success, and the latest with the end of its backoff.
    failure_count: u32,
    failure: Option<(Error, Instant)>,
    /// For how long it has owed bytes and sent none, as of `checked_at`.
    silence: Duration,
    checked_at: Option<Instant>,
    /// When bytes last arrived.
    progress_at: Option<Instant>,
}

impl Endpoint {
    fn get_latency_seconds(&self, now: Instant) -> Option<f64> {
        self.latency.filter(|(_, expiry)| now < *expiry).map(|(seconds, _)| seconds)
    }

    /// An endpoint that has not been tried is neither live nor failed.
    fn is_failed(&self) -> bool {
        !self.is_live && (self.failure_count > 0 || self.silence >= MIN_SILENCE_TIMEOUT)
    }
}

/// The liveness, latency and load of equivalent destinations, and their budgets of extra attempts.
///
/// Endpoints are named by index. A method panics on an index that the set does not have.
#[derive(Debug)]
pub struct EndpointSet {
    endpoints: Vec<Endpoint>,
    /// Follows the 98th percentile of the latency of the endpoints that are not slow.
    tail_latency_seconds: f64,
    pub(crate) hedge_budget: Budget,
    retry_budget: Budget,
    /// Rotates, so that equal endpoints take turns.
    first_index: usize,
    random: SmallRng,
}

impl EndpointSet {
    /// Creates a set of untried endpoints. `seed` selects the jitter and breaks ties, so clients
    /// need different ones. Consecutive seeds spread clients evenly.
    pub fn new(names: impl IntoIterator<Item = impl Into<String>>, seed: u64) -> Self {
        let create_endpoint = |name| Endpoint { name, ..Endpoint::default() };
        let endpoints: Vec<_> = names.into_iter().map(Into::into).map(create_endpoint).collect();
        Self {
            first_index: (seed % endpoints.len().max(1) as u64) as usize,
            endpoints,
            tail_latency_seconds: 0.005,
            hedge_budget: Budget::new(HEDGE_SHARE, MAX_HEDGE_TOKENS),
            retry_budget: Budget::new(RETRY_SHARE, MAX_RETRY_TOKENS),
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Adds an untried endpoint, and returns its index.
    pub fn add_endpoint(&mut self, name: impl Into<String>) -> usize {
        self.endpoints.push(Endpoint { name: name.into(), ..Endpoint::default() });
        self.endpoints.len() - 1
    }

    /// Returns the number of endpoints.
    pub fn get_count(&self) -> usize {
        self.endpoints.len()
    }

    /// Returns the name of endpoint `index`.
    pub fn get_name(&self, index: usize) -> &str {
        &self.endpoints[index].name
    }

    /// Orders the endpoints that are neither failed nor slow, lowest `preference` first. The default is 0.
    pub fn set_preference(&mut self, index: usize, preference: u32) {
        self.endpoints[index].preference = preference;
    }

    /// Returns the value of [`Self::set_preference`].
    #[inline]
    pub fn get_preference(&self, index: usize) -> u32 {
        self.endpoints[index].preference
    }

    /// Records that bytes arrived from endpoint `index`, even a part of a message. It is then live.
    #[inline]
    pub fn record_progress(&mut self, index: usize, now: Instant) {
        let endpoint = &mut self.endpoints[index];
        endpoint.is_live = true;
        endpoint.silence = Duration::ZERO;
        endpoint.checked_at = Some(now);
        endpoint.progress_at = Some(now);
    }

    /// Returns whether bytes have arrived from endpoint `index` after `time`.
    pub fn has_progress_since(&self, index: usize, time: Instant) -> bool {
        self.endpoints[index].progress_at > Some(time)
    }

    /// Records that endpoint `index` has served a request, which resets its backoff.
    #[inline]
    pub fn record_success(&mut self, index: usize) {
        let endpoint = &mut self.endpoints[index];
        (endpoint.is_live, endpoint.failure_count, endpoint.failure) = (true, 0, None);
    }

    /// Records a success that took `latency`: a round trip, or the lag of a stream.
    pub fn record_latency(&mut self, index: usize, latency: Duration, now: Instant) {
        self.record_success(index);
        self.record_reply_latency(index, latency.as_secs_f64(), now);
    }

    pub(crate) fn record_reply_latency(&mut self, index: usize, seconds: f64, now: Instant) {
        // The two steps balance when 2% of the samples are above the estimate.
        if seconds <= self.tail_latency_seconds {
            self.tail_latency_seconds = (self.tail_latency_seconds * 0.9996).max(1e-4);
        } else if !self.is_slow(index, now) {
            self.tail_latency_seconds *= 1.02;
        }
        self.update_average(index, seconds, now);
    }

    pub(crate) fn update_average(&mut self, index: usize, seconds: f64, now: Instant) {
        let endpoint = &mut self.endpoints[index];
        let average = endpoint.get_latency_seconds(now).unwrap_or(seconds);
        endpoint.latency =
            Some((average + (seconds - average) * LATENCY_GAIN, now + LATENCY_LIFETIME));
    }

    /// Replaces the average of endpoint `index`, which was abandoned after a wait of `latency`.
    pub(crate) fn set_latency(&mut self, index: usize, latency: Duration, now: Instant) {
        self.endpoints[index].latency = Some((latency.as_secs_f64(), now + LATENCY_LIFETIME));
    }

    /// Returns the wait on another endpoint beyond which endpoint `index` is probably much faster.
    /// It is zero if the latency of endpoint `index` is unknown.
    pub fn get_switch_delay(&self, index: usize, now: Instant) -> Duration {
        let seconds = self.endpoints[index].get_latency_seconds(now);
        Duration::from_secs_f64(seconds.map_or(0.0, |it| it * SLOW_FACTOR + SLOW_MARGIN_SECONDS))
    }

    /// Makes each endpoint untried whose last failure is old, for a user that does not keep retrying.
    pub(crate) fn forget_old_failures(&mut self, now: Instant) {
        for endpoint in &mut self.endpoints {
            if endpoint.failure.take_if(|(_, end)| now - *end > LATENCY_LIFETIME).is_some() {
                endpoint.failure_count = 0;
            }
        }
    }

    /// Returns the number of failures of endpoint `index` since its last success.
    pub fn count_failures(&self, index: usize) -> u32 {
        self.endpoints[index].failure_count
    }

    /// Records that a connection to endpoint `index` failed, and starts its backoff. It is then not live.
    pub fn record_failure(&mut self, index: usize, error: &Error, now: Instant) -> ErrorClass {
        let jittered_delay = self.draw_backoff(self.endpoints[index].failure_count);
        let endpoint = &mut self.endpoints[index];
        endpoint.is_live = false;
        endpoint.failure_count = endpoint.failure_count.saturating_add(1);
        endpoint.failure = Some((error.clone(), now + jittered_delay));
        (endpoint.silence, endpoint.checked_at) = (Duration::ZERO, None);
        error.into()
    }

    /// Returns a jittered delay to follow a failure that `earlier_failure_count` others preceded.
    pub fn draw_backoff(&mut self, earlier_failure_count: u32) -> Duration {
        let delay = MIN_RECONNECT_DELAY * (1 << earlier_failure_count.min(16));
        delay.min(MAX_RECONNECT_DELAY).mul_f64(self.random.random_range(0.5..1.5))
    }

    /// Counts the time since the last call as silence, if `is_reply_owed`. Call it at least every
    /// 100 ms: any time beyond that is taken for a pause of this process.
    pub fn check_silence(&mut self, index: usize, is_reply_owed: bool, now: Instant) -> Liveness {
        let timeout = self.get_silence_timeout(index);
        let endpoint = &mut self.endpoints[index];
        let step = now - endpoint.checked_at.replace(now).unwrap_or(now);
        endpoint.silence += step.min(MAX_SILENCE_STEP) * u32::from(is_reply_owed);
        endpoint.is_live &= endpoint.silence < timeout;
        match endpoint.silence {
            silence if silence < timeout => Liveness::Live,
            silence if silence < MAX_SILENCE_TIMEOUT => Liveness::Silent,
            _ => Liveness::Lost,
        }
    }

    /// Adds an unanswered attempt to the load of endpoint `index`.
    #[inline]
    pub fn start_attempt(&mut self, index: usize) {
        self.endpoints[index].attempt_count += 1;
    }

    /// Removes an attempt that was answered, or whose connection ended. Cancelling ends no attempt.
    #[inline]
    pub fn finish_attempt(&mut self, index: usize) {
        self.endpoints[index].attempt_count -= 1;
    }

    /// Returns the number of unanswered attempts on endpoint `index`.
    #[inline]
    pub fn count_attempts(&self, index: usize) -> usize {
        self.endpoints[index].attempt_count
    }

    /// Returns the moving average of the latency of endpoint `index`, if it has a recent sample.
    pub fn get_latency(&self, index: usize, now: Instant) -> Option<Duration> {
        self.endpoints[index].get_latency_seconds(now).map(Duration::from_secs_f64)
    }

    /// Returns whether an endpoint that has not failed is much faster than endpoint `index`. So
    /// endpoints that are all distant or all overloaded are not slow.
    #[inline]
    pub fn is_slow(&self, index: usize, now: Instant) -> bool {
        self.exceeds_latency(index, self.find_slow_threshold(now), now)
    }

    #[inline]
    pub(crate) fn exceeds_latency(&self, index: usize, seconds: f64, now: Instant) -> bool {
        self.endpoints[index].get_latency_seconds(now).is_some_and(|latency| latency > seconds)
    }

    /// Returns the latency in seconds above which an endpoint is slow.
    #[inline]
    pub(crate) fn find_slow_threshold(&self, now: Instant) -> f64 {
        let usable = self.endpoints.iter().filter(|endpoint| !endpoint.is_failed());
        let latencies = usable.filter_map(|endpoint| endpoint.get_latency_seconds(now));
        latencies.fold(f64::INFINITY, f64::min) * SLOW_FACTOR + SLOW_MARGIN_SECONDS
    }

    /// Yields each endpoint's sort key and index.
    fn list_ranks(&self, now: Instant) -> impl Iterator<Item = (impl Ord + Copy, usize)> {
        let (count, threshold) = (self.get_count(), self.find_slow_threshold(now));
        (self.first_index..count).chain(0..self.first_index).map(move |index| {
            let endpoint = &self.endpoints[index];
            let is_slow = endpoint.get_latency_seconds(now) > Some(threshold);
            ((endpoint.is_failed(), is_slow, endpoint.preference, endpoint.attempt_count), index)
        })
    }

    /// Returns every index, best first: by failure, slowness, preference and then load.
    pub fn rank_endpoints(&self, now: Instant) -> Vec<usize> {
        let mut ranks: Vec<_> = self.list_ranks(now).collect();
        ranks.sort_by_key(|(rank, _)| *rank);
        ranks.into_iter().map(|(_, index)| index).collect()
    }

    /// Returns the best endpoint for which `is_eligible` holds. Equal ones take turns.
    pub fn choose_endpoint(
        &mut self,
        now: Instant,
        mut is_eligible: impl FnMut(usize) -> bool,
    ) -> Option<usize> {
        let ranks = self.list_ranks(now).filter(|(_, index)| is_eligible(*index));
        let index = ranks.min_by_key(|(rank, _)| *rank)?.1;
        self.first_index = (index + 1) % self.get_count();
        Some(index)
    }

    /// Returns the rest of the backoff of endpoint `index`, after which it may be connected again.
    pub fn get_reconnect_delay(&self, index: usize, now: Instant) -> Duration {
        self.endpoints[index].failure.as_ref().map_or(Duration::ZERO, |(_, end)| *end - now)
    }

    /// Returns for how long endpoint `index` may owe bytes and send none. It grows with the latency
    /// and with each failure, since new connections add to the load of a starved node (invariant 14).
    pub fn get_silence_timeout(&self, index: usize) -> Duration {
        let Endpoint { latency, failure_count, .. } = self.endpoints[index];
        let latency = Duration::from_secs_f64(latency.map_or(0.0, |(seconds, _)| seconds));
        MAX_SILENCE_TIMEOUT.min(MIN_SILENCE_TIMEOUT.max(3 * latency) * (1 << failure_count.min(3)))
    }

    /// As [`Self::get_silence_timeout`], between two chunks of a large reply.
    pub(crate) fn get_transfer_timeout(&self, index: usize) -> Duration {
        let seconds = self.endpoints[index].latency.map_or(0.0, |(seconds, _)| seconds);
        Duration::from_secs_f64(3.0 * seconds).clamp(TRANSFER_TIMEOUT.start, TRANSFER_TIMEOUT.end)
    }

    /// Returns how long an attempt may take before another endpoint is asked too.
    #[inline]
    pub fn get_hedge_delay(&self) -> Duration {
        let latencies =
            self.endpoints.iter().filter(|it| it.is_live).filter_map(|it| Some(it.latency?.0));
        let limit = MAX_HEDGE_FACTOR * latencies.fold(f64::INFINITY, f64::min);
        let seconds = (self.tail_latency_seconds * 1.1).min(limit).max(MIN_HEDGE_SECONDS);
        Duration::from_nanos((seconds * 1e9) as u64)
    }

    /// Records a request, which earns a share of a retry and of a hedge.
    #[inline]
    pub fn record_request(&mut self) {
        self.hedge_budget.deposit_share();
        self.retry_budget.deposit_share();
    }

    /// Takes a hedge from the budget, and returns whether there was one.
    pub fn try_hedge(&mut self) -> bool {
        self.hedge_budget.try_withdraw()
    }

    /// Takes a retry from the budget, and returns the delay before it.
    pub fn try_retry(&mut self) -> Option<Duration> {
        self.retry_budget.try_withdraw().then(|| self.random.random_range(RETRY_BACKOFF))
    }

    /// Returns the last failure of endpoint `index`, unless it has succeeded since.
    pub fn get_failure(&self, index: usize) -> Option<&Error> {
        self.endpoints[index].failure.as_ref().map(|(error, _)| error)
    }

    /// Lists every endpoint's [failure](Self::get_failure), for the text of a timeout.
    pub fn describe_failures(&self) -> Option<String> {
        let describe =
            |index| Some(format!("{}: {}", self.get_name(index), self.get_failure(index)?));
        let texts: Vec<_> = (0..self.get_count()).filter_map(describe).collect();
        (!texts.is_empty()).then(|| texts.join("; "))
    }
}
