//! When a miss may share a load in flight, and for how long. See `journal/shared-fetch-priority.md`.
//!
//! A load runs with the priority and the timeout of the miss that started it. It is *weaker* than a
//! later miss whose priority is higher or whose timeout is longer. That miss waits for it only
//! while it is on time, and then starts a load that replaces it for later misses. This does not
//! depend on where the weaker load is delayed: in admission, on the network or at either service.

use porthold_core::{Error, Lsn, PageId, PageImage, Result};
use tokio::time::{Instant, timeout_at};

use super::fetch::{admit_wait, describe_timeout};
use crate::ReadOptions;
use crate::cache::Shared;
use crate::metrics::Counter;

/// A load is on time until it has taken this many times the average latency of a fetch.
const ON_TIME_LATENCY_FACTOR: u32 = 2;
/// A miss spends at most its timeout divided by this on a weaker load.
const TIMEOUT_DIVISOR: u32 = 8;

/// What a miss needs to know about a load in flight.
#[derive(Clone, Copy)]
pub(super) struct LoadTerms {
    pub(super) page: PageId,
    /// The LSN that the load may have to wait for.
    pub(super) required_lsn: Lsn,
    /// Whether the page service was known to be behind `required_lsn`.
    pub(super) is_waiting: bool,
    pub(super) options: ReadOptions,
    pub(super) started_at: Instant,
}

impl LoadTerms {
    fn is_weaker_than(&self, options: ReadOptions, now: Instant) -> bool {
        let timeout = options.deadline - now;
        self.options.priority > options.priority
            || self.options.deadline - self.started_at < timeout - timeout / TIMEOUT_DIVISOR
    }
}

/// The loads that the next attempt of a miss may join.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JoinPolicy {
    Any,
    NotWeaker,
    Never,
}

impl JoinPolicy {
    pub(super) fn allows_load(self, terms: &LoadTerms, options: ReadOptions) -> bool {
        match self {
            Self::Any => true,
            Self::NotWeaker => !terms.is_weaker_than(options, Instant::now()),
            Self::Never => false,
        }
    }
}

pub(super) enum JoinOutcome {
    /// The image may be for another LSN than that of the miss.
    Loaded(PageImage),
    Retry(JoinPolicy),
}

/// Waits for another miss's `load`. An error is final for the miss that has `options`. Cancel safe.
pub(super) async fn wait_for_shared_load(
    shared: &Shared,
    load: impl Future<Output = Result<PageImage>>,
    terms: LoadTerms,
    options: ReadOptions,
) -> Result<JoinOutcome> {
    // Otherwise the readers of one popular page could hold every client connection.
    let _permit = terms.is_waiting.then(|| admit_wait(shared)).transpose()?;
    let now = Instant::now();
    let is_weaker = terms.is_weaker_than(options, now);
    let wait_deadline = if is_weaker {
        let (fetch_latency, _) = shared.admission.get_load();
        (terms.started_at + ON_TIME_LATENCY_FACTOR * fetch_latency)
            .min(now + (options.deadline - now) / TIMEOUT_DIVISOR)
    } else {
        options.deadline
    };
    let error = match timeout_at(wait_deadline, load).await {
        Ok(Ok(image)) => return Ok(JoinOutcome::Loaded(image)),
        Ok(Err(error)) => Some(error),
        Err(_) => None,
    };
    let now = Instant::now();
    if now >= options.deadline {
        return Err(describe_timeout(shared, terms.page, terms.required_lsn));
    }
    if is_weaker || now >= terms.options.deadline {
        shared.metrics.add(Counter::AbandonedSharedMisses, usize::from(is_weaker));
        return Ok(JoinOutcome::Retry(JoinPolicy::NotWeaker));
    }
    match error {
        // A fetch from each waiter would multiply the load on a service that is already refusing.
        Some(error @ Error::Overloaded { .. }) => Err(error),
        // The error may be specific to the load's LSN.
        _ => Ok(JoinOutcome::Retry(JoinPolicy::Never)),
    }
}
