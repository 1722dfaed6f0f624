//! A subscription to the log that moves between equivalent sources without a gap or a repeat.
//!
//! A source is overdue if it lacks what the log had one check ago. That never ends it, since the
//! cause may be the log, or the subscriber's own link. It starts a trial: an alternative is read
//! beside it briefly, and replaces it only by being faster. A preferred source returns by
//! the same trial, if it keeps up. See `journal/design/stream-failover.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt};
use porthold_core::{Error, Lsn, Result};
use tokio::time::Instant;

use crate::endpoints::MIN_SILENCE_TIMEOUT;
use crate::{EndpointSet, ErrorClass, Failover, Liveness, run_with_timeout};

/// With no source, the time that the first candidate has before the second is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(25);
/// A trial ends this long after its first bytes, plus the time in which it catches up.
const TRIAL_DURATION: Duration = Duration::from_millis(200);
/// Multiplies the lag that a trial did not end, since trials add to an overload (invariant 14).
const LOSS_FACTOR: u32 = 4;
/// Stretches the backoff of a failed endpoint, to about a second, while there is another source.
const TRIAL_BACKOFF_FACTOR: u32 = 5;
/// The extra time for each chunk after a silent source. It doubles with each such source, since on a
/// slow link every one would seem silent, and start the batch again.
const GRACE_PERIOD: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(32);
/// Each batch or heartbeat shortens it by this much. A few heartbeats can precede a large batch.
const GRACE_DECREMENT: Duration = Duration::from_millis(400);
/// An endpoint has one trial in this many grace periods, since the slow link may be the subscriber's.
const GRACE_PERIODS_PER_TRIAL: u32 = 8;
/// Once a batch has arrived since that trial, the next may follow after this. It doubles with each trial.
const FIRST_TRIAL_INTERVAL: Duration = Duration::from_secs(4);

/// How far a source's bytes reach, even inside a record, and the whole batch that ends there, if
/// one does. A source's batches have no gaps.
pub type Progress<Batch> = (Lsn, Option<Batch>);
/// Everything that arrives from one source, heartbeats included.
pub type ProgressStream<Batch> = BoxStream<'static, Result<Progress<Batch>>>;

/// The endpoints that [`follow_sources`] chooses among.
pub trait Sources: Send + Sync + 'static {
    /// What the subscription returns.
    type Batch: Send;
    /// What [`Self::select_source`] receives of an open source.
    type Handle: Send;
    /// Whether a source sends something every 100 ms, so that its silence is a failure.
    const HAS_HEARTBEATS: bool;

    /// Subscribes on endpoint `index`. The first batch starts at or below `position`.
    fn open_source(
        &self,
        index: usize,
        position: Lsn,
    ) -> impl Future<Output = Result<(Self::Handle, ProgressStream<Self::Batch>)>> + Send;

    /// Waits until the next check, and returns an LSN that should have arrived by then.
    fn wait_for_due_lsn(&self) -> impl Future<Output = Lsn> + Send;

    /// Sets the preferences, and returns the endpoints that may replace a source that has been
    /// overdue for `lag`. With no source, `lag` is [`Duration::MAX`], and there must be one.
    fn list_candidates(&self, endpoints: &mut EndpointSet, lag: Duration) -> Vec<usize>;

    /// Reports each change of the source.
    fn select_source(&self, _source: Option<&Self::Handle>) {}
}

struct Source<S: Sources> {
    index: usize,
    handle: S::Handle,
    stream: ProgressStream<S::Batch>,
    start_lsn: Lsn,
    received_lsn: Lsn,
    /// What the next [`Self::read_progress`] returns.
    unread: Option<Progress<S::Batch>>,
}

impl<S: Sources> Source<S> {
    async fn open(sources: Arc<S>, index: usize, start_lsn: Lsn) -> Result<Self> {
        let (handle, stream) = sources.open_source(index, start_lsn).await?;
        Ok(Self { index, handle, stream, start_lsn, received_lsn: start_lsn, unread: None })
    }

    /// Cancel safe.
    async fn read_progress(&mut self) -> (usize, Result<Progress<S::Batch>>) {
        if let Some(progress) = self.unread.take() {
            return (self.index, Ok(progress));
        }
        let describe_end = || Err(Error::Unavailable("the subscription ended".into()));
        let progress = self.stream.next().await.unwrap_or_else(describe_end);
        if let Ok((lsn, _)) = progress {
            self.received_lsn = lsn;
        }
        (self.index, progress)
    }

    /// Returns the source once it sends something, or `None` if it fails.
    async fn wait_for_progress(mut self) -> Option<Self> {
        self.unread = Some(self.read_progress().await.1.ok()?);
        Some(self)
    }
}

/// A trial that was opened with a grace period.
#[derive(Clone, Copy)]
struct GraceTrial {
    opened_at: Instant,
    /// The subscription's position at `opened_at`.
    position: Lsn,
    /// The interval until the endpoint's next trial, once the subscription is past `position`.
    interval: Duration,
}

impl GraceTrial {
    fn compute_next_time(&self, position: Lsn, grace_period: Duration) -> Instant {
        let max_interval = GRACE_PERIODS_PER_TRIAL * grace_period;
        let interval = if position > self.position { self.interval } else { max_interval };
        self.opened_at + interval.min(max_interval)
    }
}

struct Subscription<S: Sources> {
    sources: Arc<S>,
    failover: Failover,
    position: Lsn,
    /// The position and the time of the last check.
    checked_lsn: Lsn,
    checked_at: Instant,
    current: Option<Source<S>>,
    /// When the source was selected or last sent something, and the [`GRACE_PERIOD`] from then, or 0.
    heard_at: Instant,
    grace_period: Duration,
    /// The source that was lost for its silence, until another is found. On a full link it may only
    /// be starved, and any other would start the batch again.
    silent: Option<Source<S>>,
    /// The source on trial.
    alternative: Option<Source<S>>,
    openings: FuturesUnordered<BoxFuture<'static, (usize, Result<Source<S>>)>>,
    /// For each endpoint, the earliest start of its next trial. `None` while it is being opened.
    trial_times: Vec<Option<Instant>>,
    /// For each endpoint, its last trial since the grace period was last 0.
    grace_trials: Vec<Option<GraceTrial>>,
    due_lsns: BoxStream<'static, Lsn>,
    due_lsn: Lsn,
    /// For how long the source had been overdue at the last check.
    lag: Duration,
    /// The greatest lag since the last trial started.
    trial_lag: Duration,
    trial_end: Instant,
    /// How far the alternative was behind the source at the last check, once it has sent bytes.
    deficit_bytes: Option<u64>,
}

/// Reads the log after `position` from the best of `sources`, whose indexes are those of `failover`.
/// It advances only while it is polled.
///
/// An item is the end of the previous batch, and a batch that continues it: skip what that has
/// below the LSN. An error is one of [`Failover::race_plan`], or a source's that is not retryable.
pub fn follow_sources<S: Sources>(
    sources: S,
    failover: Failover,
    position: Lsn,
) -> impl Stream<Item = Result<(Lsn, S::Batch)>> + Send {
    let (sources, now) = (Arc::new(sources), Instant::now());
    let due_lsns = stream::unfold(sources.clone(), |sources| async move {
        Some((sources.wait_for_due_lsn().await, sources))
    });
    let trial_times = vec![Some(now); failover.lock_endpoints().get_count()];
    let subscription = Subscription {
        sources,
        failover,
        position,
        checked_lsn: position,
        checked_at: now,
        current: None,
        heard_at: now,
        grace_period: Duration::ZERO,
        silent: None,
        alternative: None,
        openings: FuturesUnordered::new(),
        grace_trials: vec![None; trial_times.len()],
        trial_times,
        due_lsns: due_lsns.boxed(),
        due_lsn: Lsn(0),
        lag: Duration::ZERO,
        trial_lag: Duration::ZERO,
        trial_end: now,
        deficit_bytes: None,
    };
    stream::try_unfold(Box::new(subscription), |mut subscription| async move {
        Ok(Some((subscription.read_batch().await?, subscription)))
    })
}

impl<S: Sources> Subscription<S> {
    async fn read_batch(&mut self) -> Result<(Lsn, S::Batch)> {
        loop {
            let Some(current) = &mut self.current else {
                Box::pin(self.find_source()).await?;
                continue;
            };
            let alternative =
                OptionFuture::from(self.alternative.as_mut().map(Source::read_progress));
            // Records go first, so a check counts only against a source that has nothing to read.
            let (index, progress) = tokio::select! {
                biased;
                progress = current.read_progress() => progress,
                Some(progress) = alternative => progress,
                Some((index, source)) = self.openings.next() => {
                    self.finish_opening(index, source)?;
                    continue;
                }
                Some(due_lsn) = self.due_lsns.next() => {
                    self.check_sources(due_lsn);
                    continue;
                }
            };
            match progress {
                Ok((lsn, batch)) => {
                    let now = Instant::now();
                    self.failover.lock_endpoints().record_progress(index, now);
                    if index == current.index {
                        self.heard_at = now;
                        if batch.is_some() || lsn <= self.position {
                            self.grace_period = self.grace_period.saturating_sub(GRACE_DECREMENT);
                        }
                    }
                    if lsn >= self.due_lsn && self.is_overdue() {
                        self.select_alternative();
                    }
                    if let Some(batch) = batch.filter(|_| lsn > self.position) {
                        return Ok((std::mem::replace(&mut self.position, lsn), batch));
                    }
                }
                Err(error) if !ErrorClass::from(&error).is_retryable() => return Err(error),
                Err(error) => self.close_source(index, &error),
            }
        }
    }

    fn is_overdue(&self) -> bool {
        self.current.as_ref().is_some_and(|current| current.received_lsn < self.due_lsn)
    }

    fn rank_candidates(&self, lag: Duration) -> Vec<usize> {
        let (endpoints, now) = (&mut *self.failover.lock_endpoints(), Instant::now());
        let candidates = self.sources.list_candidates(endpoints, lag);
        endpoints.rank_endpoints(now).into_iter().filter(|it| candidates.contains(it)).collect()
    }

    async fn find_source(&mut self) -> Result<()> {
        // A source's confirmation waits behind the records that the other attempts have requested.
        self.failover.attempt_extension = self.grace_period;
        let plan = self.failover.plan_attempts(self.rank_candidates(Duration::MAX), HEDGE_DELAY);
        let attempt = |index| Source::open(self.sources.clone(), index, self.position);
        let resumed = OptionFuture::from(self.silent.take().map(Source::wait_for_progress));
        let source = tokio::select! {
            biased;
            Some(Some(source)) = resumed => source,
            source = self.failover.race_plan(&plan, attempt) => source?,
        };
        self.failover.attempt_extension = Duration::ZERO;
        self.set_source(Some(source));
        Ok(())
    }

    fn set_source(&mut self, source: Option<Source<S>>) {
        self.sources.select_source(source.as_ref().map(|source| &source.handle));
        (self.checked_at, self.lag) = (Instant::now(), Duration::ZERO);
        self.heard_at = self.checked_at;
        if let Some(source) = &source {
            let mut endpoints = self.failover.lock_endpoints();
            endpoints.record_success(source.index);
            endpoints.record_progress(source.index, self.checked_at);
            tracing::info!(source = endpoints.get_name(source.index), "subscribed");
        }
        (self.current, self.alternative) = (source, None);
    }

    fn close_source(&mut self, index: usize, error: &Error) {
        let (mut endpoints, now) = (self.failover.lock_endpoints(), Instant::now());
        endpoints.record_failure(index, error, now);
        self.trial_times[index] =
            Some(now + TRIAL_BACKOFF_FACTOR * endpoints.get_reconnect_delay(index, now));
        drop(endpoints);
        self.alternative.take_if(|source| source.index == index);
        if self.current.as_ref().is_some_and(|source| source.index == index) {
            tracing::info!(%error, index, "lost the source of a subscription");
            self.set_source(None);
        }
    }

    fn check_sources(&mut self, due_lsn: Lsn) {
        let (Some(current), now) = (&self.current, Instant::now()) else { return };
        let (index, is_inside_batch) = (current.index, current.received_lsn > self.position);
        if self.grace_period.is_zero() {
            self.grace_trials.fill(None);
        }
        let is_in_grace_period = now < self.heard_at + self.grace_period;
        let next_grace_period = (2 * self.grace_period).clamp(GRACE_PERIOD.start, GRACE_PERIOD.end);
        let is_reply_owed = (S::HAS_HEARTBEATS || is_inside_batch) && !is_in_grace_period;
        let liveness = self.failover.lock_endpoints().check_silence(index, is_reply_owed, now);
        self.due_lsn = due_lsn;
        let interval = now - std::mem::replace(&mut self.checked_at, now);
        self.lag += interval;
        match liveness {
            Liveness::Lost if S::HAS_HEARTBEATS => {
                self.grace_period = next_grace_period;
                tracing::info!(index, "the source of a subscription is silent");
                self.silent = self.current.take();
                self.close_source(index, &Error::Unavailable("it is silent".into()));
                return self.set_source(None);
            }
            Liveness::Silent if S::HAS_HEARTBEATS && self.alternative.is_some() => {
                self.grace_period = next_grace_period;
                return self.select_alternative();
            }
            Liveness::Live if !self.is_overdue() => self.lag = Duration::ZERO,
            _ => {}
        }
        self.trial_lag = self.trial_lag.max(self.lag);
        match self.judge_trial(now, interval) {
            Some(true) => return self.select_alternative(),
            Some(false) => self.alternative.take().iter().for_each(|it| self.record_loss(it.index)),
            None => {}
        }
        // An alternative would start the batch again, so only a late chunk starts a trial inside one.
        let is_same_batch =
            std::mem::replace(&mut self.checked_lsn, self.position) == self.position;
        let is_chunk_late = liveness != Liveness::Live
            || (is_in_grace_period && now >= self.heard_at + MIN_SILENCE_TIMEOUT);
        if self.alternative.is_none() && (is_chunk_late || !(is_inside_batch && is_same_batch)) {
            self.start_trial(index, now);
        }
    }

    /// Opens an alternative that is preferred, or that may be much faster than `current_index`.
    fn start_trial(&mut self, current_index: usize, now: Instant) {
        let candidates = self.rank_candidates(self.lag);
        let endpoints = self.failover.lock_endpoints();
        let is_eligible = |&index: &usize| {
            let is_preferred =
                endpoints.get_preference(index) < endpoints.get_preference(current_index);
            index != current_index
                && self.trial_times[index].is_some_and(|time| time <= now)
                && self.grace_trials[index].is_none_or(|trial| {
                    trial.compute_next_time(self.position, self.grace_period) <= now
                })
                && (is_preferred || !self.lag.is_zero())
                && endpoints.get_switch_delay(index, now) <= self.lag
        };
        let Some(index) = candidates.into_iter().find(is_eligible) else { return };
        (self.trial_times[index], self.trial_lag) = (None, self.lag);
        let source = Source::open(self.sources.clone(), index, self.position);
        let limit = self.failover.get_attempt_timeout(index) + self.grace_period;
        let source = run_with_timeout(limit, source);
        self.openings.push(source.map(move |source| (index, source)).boxed());
    }

    fn finish_opening(&mut self, index: usize, source: Result<Source<S>>) -> Result<()> {
        let now = Instant::now();
        self.trial_times[index] = Some(now);
        let interval = self.grace_trials[index]
            .map_or(FIRST_TRIAL_INTERVAL, |trial| trial.interval.saturating_mul(2));
        let trial = GraceTrial { opened_at: now, position: self.position, interval };
        self.grace_trials[index] =
            (source.is_ok() && !self.grace_period.is_zero()).then_some(trial);
        match source {
            Err(error) if ErrorClass::from(&error) == ErrorClass::Final => return Err(error),
            // `find_source` has opened the same endpoint meanwhile.
            _ if self.current.as_ref().is_some_and(|current| current.index == index) => {}
            Err(error) => self.close_source(index, &error),
            Ok(_) if self.alternative.is_some() => self.record_loss(index),
            Ok(source) => {
                // Until its first bytes, it has extra time to connect or to receive a large record.
                self.trial_end = now + TRIAL_DURATION + self.lag / 4;
                (self.alternative, self.deficit_bytes) = (Some(source), None);
            }
        }
        Ok(())
    }

    /// At a check, returns whether the alternative has won, or `None` if no trial has ended.
    fn judge_trial(&mut self, now: Instant, interval: Duration) -> Option<bool> {
        let (current, alternative) = (self.current.as_ref()?, self.alternative.as_ref()?);
        let [current_bytes, alternative_bytes, due_bytes] =
            [current.received_lsn, alternative.received_lsn, self.due_lsn]
                .map(|lsn| lsn.0.saturating_sub(alternative.start_lsn.0));
        if alternative_bytes > 0 {
            let deficit_bytes = current_bytes.saturating_sub(alternative_bytes);
            match self.deficit_bytes.replace(deficit_bytes) {
                None => self.trial_end = now + TRIAL_DURATION.saturating_sub(interval),
                Some(previous_bytes) if deficit_bytes < previous_bytes => {
                    self.trial_end += interval
                }
                Some(_) => {}
            }
        }
        if now < self.trial_end {
            return None;
        }
        let endpoints = self.failover.lock_endpoints();
        Some(if current_bytes < due_bytes {
            // It has twice the rate, or half of the lag.
            alternative_bytes > (2 * current_bytes).min(current_bytes.midpoint(due_bytes))
        } else {
            alternative_bytes >= due_bytes
                && endpoints.get_preference(alternative.index)
                    < endpoints.get_preference(current.index)
        })
    }

    fn select_alternative(&mut self) {
        let (Some(current), Some(alternative)) = (&self.current, self.alternative.take()) else {
            return;
        };
        if !self.lag.is_zero() {
            self.record_loss(current.index);
        }
        self.set_source(Some(alternative));
    }

    /// The loser is tried again once the lag is twice the latency recorded here, or that is forgotten.
    fn record_loss(&self, index: usize) {
        let factor = if self.lag.is_zero() { 1 } else { LOSS_FACTOR };
        self.failover.lock_endpoints().set_latency(index, factor * self.trial_lag, Instant::now());
    }
}
