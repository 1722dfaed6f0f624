//! Runs a call that has its own connection, such as a gRPC call, on the endpoints of a set.

use std::fmt;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::{Mutex, MutexGuard};
use porthold_core::{Error, Result};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::endpoints::MAX_SILENCE_TIMEOUT;
use crate::{EndpointSet, ErrorClass};

/// The limit of one attempt, after which it is repeated on a new connection.
pub const ATTEMPT_TIMEOUT: Duration = MAX_SILENCE_TIMEOUT;

/// An [`EndpointSet`] that the tasks of one client share.
pub struct Failover {
    endpoints: Mutex<EndpointSet>,
    rejection_quorum: usize,
    estimate_connect_time: Box<dyn Fn(usize) -> Duration + Send + Sync>,
    /// Added to the limit of each attempt.
    pub(crate) attempt_extension: Duration,
}

impl fmt::Debug for Failover {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Failover")
            .field("endpoints", &self.endpoints)
            .finish_non_exhaustive()
    }
}

impl Failover {
    /// Wraps `endpoints`. A call fails once `rejection_quorum` of them have rejected it.
    pub fn new(endpoints: EndpointSet, rejection_quorum: usize) -> Self {
        let estimate_connect_time = Box::new(|_| Duration::ZERO);
        Self {
            endpoints: Mutex::new(endpoints),
            rejection_quorum,
            estimate_connect_time,
            attempt_extension: Duration::ZERO,
        }
    }

    /// Extends each attempt by `estimate` of its endpoint's index: the time to connect to it.
    #[must_use]
    pub fn with_connect_time(
        self,
        estimate: impl Fn(usize) -> Duration + Send + Sync + 'static,
    ) -> Self {
        Self { estimate_connect_time: Box::new(estimate), ..self }
    }

    /// Returns the limit of an attempt on endpoint `index`.
    pub fn get_attempt_timeout(&self, index: usize) -> Duration {
        ATTEMPT_TIMEOUT + self.attempt_extension + (self.estimate_connect_time)(index)
    }

    /// Locks the endpoints. Do not hold the guard across an `await`.
    pub fn lock_endpoints(&self) -> MutexGuard<'_, EndpointSet> {
        let mut endpoints = self.endpoints.lock();
        endpoints.forget_old_failures(Instant::now());
        endpoints
    }

    /// Runs `attempt` after the backoff of endpoint `index`, and records its outcome.
    ///
    /// # Errors
    ///
    /// That of `attempt`, or [`Error::Unavailable`] after [`Self::get_attempt_timeout`].
    pub async fn run_attempt<T>(
        &self,
        index: usize,
        attempt: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let backoff = self.lock_endpoints().get_reconnect_delay(index, Instant::now());
        if !backoff.is_zero() {
            sleep(backoff).await;
        }
        let result = run_with_timeout(self.get_attempt_timeout(index), attempt).await;
        match &result {
            Ok(_) => self.lock_endpoints().record_success(index),
            Err(error) => _ = self.lock_endpoints().record_failure(index, error, Instant::now()),
        }
        result
    }

    /// Waits for the next `chunk` of a large reply from endpoint `index`.
    ///
    /// # Errors
    ///
    /// That of `chunk`, or [`Error::Unavailable`] after a timeout, which triples each time.
    pub async fn receive_chunk<T>(
        &self,
        index: usize,
        chunk: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (start, limit) = (Instant::now(), self.lock_endpoints().get_transfer_timeout(index));
        run_with_timeout(limit, chunk).await.inspect_err(|error| {
            let (mut endpoints, now) = (self.lock_endpoints(), Instant::now());
            endpoints.set_latency(index, now - start, now);
            endpoints.record_failure(index, error, now);
        })
    }

    /// Runs `attempt` on the endpoints of `plan`, and returns the first success.
    /// Each is asked at its time from the start, which must ascend, or earlier if all before it have
    /// failed. Those are retried.
    ///
    /// # Errors
    ///
    /// A [final](ErrorClass::Final) error, or a quorum's rejection. [`Error::TooOld`] needs no quorum
    /// once every other endpoint has failed too, since it never comes from a wrong configuration.
    pub async fn race_plan<T, Attempt: Future<Output = Result<T>>>(
        &self,
        plan: &[(usize, Duration)],
        attempt: impl Fn(usize) -> Attempt,
    ) -> Result<T> {
        let attempt = &attempt;
        let start_attempt = |index, is_first: bool| async move {
            (index, is_first, self.run_attempt(index, attempt(index)).await)
        };
        let (mut attempts, mut rejections) = (FuturesUnordered::new(), Vec::new());
        let (mut started_count, mut failed_count, mut next_at) = (0, 0, Instant::now());
        loop {
            while let Some(&(index, offset)) = plan.get(started_count)
                && (failed_count == started_count || next_at <= Instant::now())
            {
                attempts.push(start_attempt(index, true));
                started_count += 1;
                let next_offset = plan.get(started_count).map_or(offset, |next| next.1);
                next_at = Instant::now() + next_offset.saturating_sub(offset);
            }
            let (index, is_first, result) = tokio::select! {
                biased;
                outcome = attempts.next() => outcome.expect("the plan is not empty"),
                () = sleep_until(next_at), if started_count < plan.len() => continue,
            };
            let Err(error) = result else { return result };
            failed_count += usize::from(is_first);
            let (class, quorum) = (ErrorClass::from(&error), self.rejection_quorum.min(plan.len()));
            if class.is_retryable() {
                attempts.push(start_attempt(index, false));
            } else if class == ErrorClass::Rejected && rejections.len() + 1 < quorum {
                rejections.push(error);
            } else {
                return Err(error);
            }
            if failed_count == plan.len()
                && let Some(error) = rejections.iter().find(|it| matches!(it, Error::TooOld { .. }))
            {
                return Err(error.clone());
            }
        }
    }

    /// Plans attempts on `indexes` in order. The nth alternative is asked after n² times
    /// `hedge_delay`, or its [switch delay](EndpointSet::get_switch_delay) if that is longer.
    pub(crate) fn plan_attempts(
        &self,
        indexes: Vec<usize>,
        hedge_delay: Duration,
    ) -> Vec<(usize, Duration)> {
        let (endpoints, now, mut offset) = (self.lock_endpoints(), Instant::now(), Duration::ZERO);
        Vec::from_iter(indexes.into_iter().zip(0..).map(|(index, rank)| {
            if rank > 0 {
                let delay = endpoints.get_switch_delay(index, now).max(hedge_delay * rank * rank);
                offset = delay.clamp(offset, ATTEMPT_TIMEOUT);
            }
            (index, offset)
        }))
    }

    /// As [`Self::race_plan`], on `first_index` and then by rank, hedged after `hedge_delay`.
    /// Alternatives that were no faster are then left alone for a while (invariant 14).
    ///
    /// # Errors
    ///
    /// As [`Self::race_plan`].
    pub async fn race_endpoints<T, Attempt: Future<Output = Result<T>>>(
        &self,
        first_index: Option<usize>,
        hedge_delay: Duration,
        attempt: impl Fn(usize) -> Attempt,
    ) -> Result<T> {
        let mut indexes = self.lock_endpoints().rank_endpoints(Instant::now());
        indexes.sort_by_key(|index| Some(*index) != first_index);
        let attempt = |index| attempt(index).map_ok(move |value| (index, value));
        let (started_at, plan) = (Instant::now(), self.plan_attempts(indexes, hedge_delay));
        let (winner, value) = self.race_plan(&plan, attempt).await?;
        let (now, elapsed) = (Instant::now(), started_at.elapsed());
        for (index, _) in plan.into_iter().filter(|it| it.0 != winner && it.1 < elapsed) {
            let mut endpoints = self.lock_endpoints();
            if endpoints.get_failure(index).is_none() {
                endpoints.set_latency(index, elapsed, now);
            }
        }
        Ok(value)
    }
}

/// Returns the result of `operation`.
///
/// # Errors
///
/// Also [`Error::Unavailable`] if it takes longer than `limit`.
pub async fn run_with_timeout<T>(
    limit: Duration,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let describe_silence = |_| Error::Unavailable(format!("no reply in {limit:?}"));
    timeout(limit, operation).await.map_err(describe_silence)?
}
