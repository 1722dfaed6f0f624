//! When a miss may share a load in flight, and for how long. See `journal/design/shared-fetch-priority.md`.
//!
//! A load runs with the priority and the timeout of the miss that started it. It is *weaker* than a
//! later miss whose priority is higher or whose timeout is longer. That miss waits for it only
//! while it is on time, and then starts a load that replaces it for later misses. This does not
//! depend on where the weaker load is delayed: in a queue, on the network or at either service.

use porthold_core::{Error, Lsn, PageId, Result};
use tokio::time::Instant;

use super::entry::Tag;
use super::plan::LoadPlan;
use super::table::LoadTable;
use crate::context::CacheContext;
use crate::metrics::Counter;
use crate::read_options::ReadOptions;

/// A load is on time until it has taken this many times the average latency of a fetch.
const ON_TIME_LATENCY_FACTOR: u32 = 2;
/// A miss spends at most its timeout divided by this on a weaker load.
const TIMEOUT_DIVISOR: u32 = 8;

/// The loads that the next attempt of a miss may join.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JoinPolicy {
    Any,
    NotWeaker,
    Never,
}

/// A miss's wait for the load of another.
pub(crate) struct Join {
    pub(crate) tag: Tag,
    /// When the miss leaves the load.
    pub(crate) leave_at: Instant,
    required_lsn: Lsn,
    load_deadline: Instant,
    is_weaker: bool,
}

impl Join {
    /// Finds the load of `page`, unless `policy` forbids it or it may wait for a change that a read at
    /// `lsn` excludes.
    pub(crate) fn find(
        loads: &LoadTable,
        page: PageId,
        lsn: Lsn,
        policy: JoinPolicy,
        options: ReadOptions,
        now: Instant,
    ) -> Option<Self> {
        let entry = loads.find_load(page).filter(|_| policy != JoinPolicy::Never)?;
        let LoadPlan { required_lsn, options: load_options, .. } = entry.load.plan;
        let timeout = options.deadline - now;
        let load_deadline = load_options.deadline;
        let is_weaker = load_options.priority > options.priority
            || load_deadline - entry.started_at < timeout - timeout / TIMEOUT_DIVISOR;
        let leave_at = if is_weaker {
            (entry.started_at + ON_TIME_LATENCY_FACTOR * loads.congestion.get_fetch_latency())
                .min(now + timeout / TIMEOUT_DIVISOR)
        } else {
            options.deadline
        };
        (required_lsn <= lsn && (policy == JoinPolicy::Any || !is_weaker)).then_some(Self {
            tag: entry.tag,
            leave_at,
            required_lsn,
            load_deadline,
            is_weaker,
        })
    }

    /// Returns the policy of the next attempt, after the miss left the load or that failed, with
    /// `error`. An error is final for the miss, whose read has `deadline`.
    pub(crate) fn choose_retry(
        &self,
        context: &CacheContext,
        error: Option<Error>,
        deadline: Instant,
    ) -> Result<JoinPolicy> {
        let now = Instant::now();
        if now >= deadline {
            // Any other error may be specific to the load's LSN.
            let timeout = error.filter(|error| matches!(error, Error::Timeout { .. }));
            return Err(timeout
                .unwrap_or_else(|| Error::from_no_reply("shared-load", self.required_lsn, None)));
        }
        if self.is_weaker || now >= self.load_deadline {
            context.metrics.add(Counter::AbandonedSharedMisses, usize::from(self.is_weaker));
            return Ok(JoinPolicy::NotWeaker);
        }
        match error {
            // A fetch from each waiter would multiply the load on a service that is already refusing.
            Some(error @ Error::Overloaded { .. }) => Err(error),
            // The error may be specific to the load's LSN.
            _ => Ok(JoinPolicy::Never),
        }
    }
}
