//! A subscription that moves between relays and the log without a gap or a repeat.
//!
//! One rule detects a relay that is paused, cut off, slow or congested, at any distance: the log's
//! end, as it was [`CHECK_INTERVAL`] ago, has not arrived. So relays send no heartbeats.
//!
//! 1. The current source is read until a replacement has answered.
//! 2. A relay replaces another only if it has the overdue records. If every relay lacks them, the
//!    log itself is probably slow, and more subscribers would keep it so (invariant 14).
//! 3. The log replaces a relay if no other relay answers, or after [`LOG_DELAY_PER_LEVEL`].
//! 4. A subscription on a fallback or on the log keeps trying to return, with a backoff.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use porthold_core::{Error, LogBatch, Lsn, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::shared::Shared;
use crate::source::Source;

/// A failure is detected after one to two of these, and the hedge delay of one status request.
const CHECK_INTERVAL: Duration = Duration::from_millis(75);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that one relay has to answer before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(25);
/// The limit for a relay's answer, which takes five round trips with TLS.
const OPEN_TIMEOUT: Duration = Duration::from_millis(200);
/// Lower levels leave first, which repairs the levels below them.
const LOG_DELAY_PER_LEVEL: Duration = Duration::from_millis(500);
/// Bounds the delay between two attempts to return, and so the time on the log after a restart.
const MAX_RETURN_DELAY: Duration = Duration::from_secs(1);
/// Bounds the time for which a parent that was too slow is avoided.
const MAX_PENALTY: Duration = Duration::from_secs(30);

/// The outcome of asking relays for a subscription.
enum Search {
    Found(Source),
    /// At least one relay answered, but lacks the required records.
    Behind,
    NoAnswer,
}

struct Subscription {
    shared: Arc<Shared>,
    position: Lsn,
    /// `None` only during a search.
    source: Option<Source>,
    search: Option<BoxFuture<'static, Search>>,
    due_lsns: BoxStream<'static, Lsn>,
    /// The last item of `due_lsns`.
    due_lsn: Lsn,
    /// Since when `position` has been below `due_lsn` at every check.
    overdue_since: Option<Instant>,
    /// The time overdue after which the log replaces a relay. It grows if the log was no faster.
    log_delay: Duration,
    /// The earliest start of the next search for a faster relay. The delay grows with the time
    /// overdue, so a record that takes seconds to transfer is not restarted forever.
    replace_at: Instant,
    return_at: Instant,
    return_delay: Duration,
    /// When the parent was last left for being slow, and for how long.
    penalty: (Instant, Duration),
}

pub(crate) fn subscribe(
    shared: Arc<Shared>,
    start_lsn: Lsn,
) -> BoxStream<'static, Result<LogBatch>> {
    shared.buffer.reset(Some(start_lsn));
    shared.known_lsn.fetch_max(start_lsn.0, Ordering::SeqCst);
    let now = Instant::now();
    let mut subscription = Subscription {
        position: start_lsn,
        source: None,
        search: None,
        due_lsns: stream_due_lsns(shared.clone()),
        due_lsn: Lsn(0),
        overdue_since: None,
        log_delay: Duration::ZERO,
        replace_at: now,
        return_at: now,
        return_delay: CHECK_INTERVAL,
        penalty: (now, Duration::ZERO),
        shared,
    };
    subscription.start_search(|_| true, Lsn(0));
    stream::try_unfold(Box::new(subscription), |mut subscription| async move {
        Ok(Some((subscription.read_batch().await?, subscription)))
    })
    .boxed()
}

/// Yields each end of the log [`CHECK_INTERVAL`] after learning it. A root has no use for them.
fn stream_due_lsns(shared: Arc<Shared>) -> BoxStream<'static, Lsn> {
    if shared.tree.parents.is_empty() {
        return stream::pending().boxed();
    }
    stream::unfold(shared, |shared| async move {
        // A slow parent must not delay the check that detects it.
        let status = shared.read_status(Instant::now() + STATUS_TIMEOUT, Duration::ZERO).await;
        sleep(CHECK_INTERVAL).await;
        Some((status.map_or(Lsn(0), |status| status.end_lsn), shared))
    })
    .boxed()
}

/// Asks the parents at `indexes` in order, and returns the first that has received `required_lsn`.
async fn search_relays(
    shared: Arc<Shared>,
    indexes: Vec<usize>,
    start_lsn: Lsn,
    required_lsn: Lsn,
) -> Search {
    let (mut indexes, mut attempts) = (indexes.into_iter(), FuturesUnordered::new());
    let mut outcome = Search::NoAnswer;
    loop {
        attempts.extend(indexes.next().map(|index| {
            timeout(OPEN_TIMEOUT, Source::open_relay(shared.clone(), index, start_lsn))
        }));
        tokio::select! {
            biased;
            attempt = attempts.next() => match attempt {
                None => return outcome,
                Some(Ok(Ok((source, end_lsn)))) if end_lsn >= required_lsn => {
                    return Search::Found(source);
                }
                Some(Ok(Ok(_))) => outcome = Search::Behind,
                Some(Ok(Err(error))) => tracing::debug!(%error, "cannot subscribe on a relay"),
                Some(Err(_)) => {}
            },
            () = sleep(HEDGE_DELAY), if indexes.len() > 0 => {}
        }
    }
}

impl Subscription {
    async fn read_batch(&mut self) -> Result<LogBatch> {
        loop {
            // Records go first, so a check counts only against a source that has nothing to read.
            tokio::select! {
                biased;
                error = self.shared.divergence.wait_for_error() => return Err(error.clone()),
                Some(batch) = OptionFuture::from(self.source.as_mut().map(|it| it.batches.next())) => {
                    let describe_end = || Error::Unavailable("the subscription ended".into());
                    let batch = batch.unwrap_or_else(|| Err(describe_end()));
                    match self.shared.divergence.check_result(batch) {
                        Ok(batch) if batch.end_lsn() > self.position => {
                            return Ok(self.accept_batch(batch));
                        }
                        Ok(_) => {}
                        Err(error) => self.handle_failure(error)?,
                    }
                }
                Some(search) = OptionFuture::from(self.search.as_mut()) => self.finish_search(search),
                Some(due_lsn) = self.due_lsns.next() => self.check_source(due_lsn),
            }
        }
    }

    /// Removes what a new source repeats of the previous one, and passes the rest to the children.
    fn accept_batch(&mut self, LogBatch { start_lsn, bytes }: LogBatch) -> LogBatch {
        let repeated_bytes =
            self.position.0.checked_sub(start_lsn.0).expect("a source has no gaps");
        let batch =
            LogBatch { start_lsn: self.position, bytes: bytes.slice(repeated_bytes as usize..) };
        self.position = batch.end_lsn();
        self.shared.known_lsn.fetch_max(self.position.0, Ordering::SeqCst);
        if self.shared.is_relay.load(Ordering::Relaxed) {
            self.shared.buffer.append_batch(batch.clone());
        } else {
            self.shared.buffer.reset(Some(self.position));
        }
        batch
    }

    fn get_parent_index(&self) -> Option<usize> {
        Some(self.source.as_ref()?.parent.as_ref()?.index)
    }

    fn is_overdue(&self) -> bool {
        self.position < self.due_lsn
    }

    fn start_search(&mut self, is_eligible: impl Fn(usize) -> bool, required_lsn: Lsn) {
        let indexes = (0..self.shared.tree.parents.len()).filter(|it| is_eligible(*it)).collect();
        self.search =
            Some(search_relays(self.shared.clone(), indexes, self.position, required_lsn).boxed());
    }

    /// Returns the error if it is the log's, and otherwise looks for another relay.
    fn handle_failure(&mut self, error: Error) -> Result<()> {
        let Some(failed_index) = self.get_parent_index() else { return Err(error) };
        let relay = &self.shared.tree.parents[failed_index];
        tracing::info!(%error, relay, "lost the subscription on a relay");
        if matches!(error, Error::Corrupt(_)) {
            self.penalize_parent();
        }
        self.source = None;
        *self.shared.parent.lock() = None;
        // Only later ones, so that relays which accept and then fail lead to the log in the end.
        self.start_search(|index| index > failed_index, Lsn(0));
        Ok(())
    }

    fn check_source(&mut self, due_lsn: Lsn) {
        let now = Instant::now();
        self.due_lsn = self.due_lsn.max(due_lsn);
        self.overdue_since = self.is_overdue().then(|| self.overdue_since.unwrap_or(now));
        if self.overdue_since.is_none_or(|since| since == now) {
            self.log_delay = LOG_DELAY_PER_LEVEL * self.shared.tree.level.into();
            self.replace_at = now;
        }
        let current_index = self.get_parent_index();
        if self.search.is_some() {
            return;
        }
        if let (Some(overdue_since), Some(_)) = (self.overdue_since, current_index) {
            if now >= self.replace_at {
                self.replace_at = now + MAX_PENALTY.min((now - overdue_since) / 2);
                self.start_search(|index| Some(index) != current_index, self.due_lsn);
            }
        } else if current_index != Some(0) && now >= self.return_at {
            self.return_delay = MAX_RETURN_DELAY.min(2 * self.return_delay);
            self.return_at = now + self.return_delay;
            let is_penalized = self.penalty.0.elapsed() < self.penalty.1;
            let is_eligible =
                |index| if index == 0 { !is_penalized } else { current_index.is_none() };
            self.start_search(is_eligible, self.due_lsn.min(self.position));
        }
    }

    fn finish_search(&mut self, search: Search) {
        self.search = None;
        let is_relay_slow = self.get_parent_index().is_some() && self.is_overdue();
        let overdue_time = self.overdue_since.map_or(Duration::ZERO, |since| since.elapsed());
        let is_log_due = overdue_time >= self.log_delay;
        let source = match search {
            // The parent has caught up during the search.
            Search::Found(_) if self.get_parent_index() == Some(0) && !is_relay_slow => return,
            Search::Found(source) => source,
            Search::Behind if !(is_relay_slow && is_log_due) => return,
            Search::NoAnswer if self.source.is_some() && !is_relay_slow => return,
            Search::Behind | Search::NoAnswer => Source::open_log(&self.shared, self.position),
        };
        if is_relay_slow {
            self.penalize_parent();
        } else if self.source.is_some() && self.is_overdue() {
            self.log_delay = self.log_delay.max(4 * overdue_time);
        }
        let parents = &self.shared.tree.parents;
        if !parents.is_empty() {
            let name = source.parent.as_ref().map_or("the log", |parent| &parents[parent.index]);
            tracing::info!(source = name, lsn = %self.position, "subscribed");
            self.shared.counters.switches.fetch_add(1, Ordering::Relaxed);
        }
        self.shared.parent.lock().clone_from(&source.parent);
        self.source = Some(source);
        self.return_delay = CHECK_INTERVAL;
        self.return_at = Instant::now() + CHECK_INTERVAL;
    }

    /// A parent on a capped link keeps up only without children, so each return to it costs time.
    fn penalize_parent(&mut self) {
        if self.get_parent_index() == Some(0) {
            let (left_at, duration) = self.penalty;
            let is_repeated = left_at.elapsed() < duration + MAX_PENALTY;
            let duration = if is_repeated { 4 * duration } else { Duration::ZERO };
            self.penalty = (Instant::now(), duration.clamp(MAX_RETURN_DELAY, MAX_PENALTY));
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.shared.buffer.reset(None);
        *self.shared.parent.lock() = None;
    }
}
