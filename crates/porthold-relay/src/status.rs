//! Asks for the log's status through the tree, so that the leader answers only the roots.
//!
//! Invariant 9: each hop answers a request only from an upstream request that it sent after that
//! one arrived. A hop that is slow or lost costs time only, since the log is then asked directly.
//!
//! Invariant 12: an end that two histories share does not tell them apart. So the log confirms the
//! parent's history after the child connects, and the child's after the parent accepts it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use porthold_core::{Deadline, EpochId, LogPosition, LogStatus, Lsn, Result};
use tokio::time::{Instant, timeout_at};

use crate::shared::Counter;
use crate::shared::Shared;

/// How long the parent has to answer. Upper levels ask the log first, and so answer the lower ones.
const BASE_HEDGE_DELAY: Duration = Duration::from_millis(20);
const HEDGE_DELAY_PER_LEVEL: Duration = Duration::from_millis(10);
/// A tree that is slow but working gets up to this long, or it would pass its load to the leader.
pub(crate) const MAX_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The most unanswered requests on one connection.
pub(crate) const MAX_ROUND_COUNT: usize = 64;

/// A status, and the id of the epoch of its end.
pub(crate) type Answer = (LogStatus, EpochId);

impl Shared {
    /// Returns a linearizable status, from the parent if it answers in time. That is its switch
    /// delay but at most `max_hedge_delay`, and always at least this level's hedge delay.
    pub async fn read_status(
        &self,
        deadline: Deadline,
        max_hedge_delay: Duration,
    ) -> Result<LogStatus> {
        let (known_lsn, now) = (Lsn(self.known_lsn.load(Ordering::SeqCst)), Instant::now());
        let parent = self.parent.lock().clone();
        let Some(parent) = parent else { return self.read_direct_status(deadline).await };
        if !parent.is_history_confirmed.load(Ordering::SeqCst) {
            let status = self.read_direct_status(deadline).await?;
            parent.is_history_confirmed.store(true, Ordering::SeqCst);
            return Ok(status);
        }
        let delay = self.status_endpoints.lock().get_switch_delay(parent.index, now);
        let min_delay = BASE_HEDGE_DELAY + HEDGE_DELAY_PER_LEVEL * self.tree.level.into();
        let hedge_at = deadline.min(now + delay.min(max_hedge_delay).max(min_delay));
        let answer = parent.statuses.join_round(());
        // The end of its connection then drops the round, which sends this call to the log at once.
        drop(parent);
        let verify_answer = async {
            let (status, epoch_id) = Answer::clone(&*answer.await?);
            // Invariant 12: the log that answered must hold all that this compute has seen.
            let position = LogPosition { epoch_id, lsn: status.end_lsn };
            (status.end_lsn >= known_lsn && self.log.adopt_position(position)).then_some(status)
        };
        let mut relayed = std::pin::pin!(verify_answer.fuse());
        let status = match timeout_at(hedge_at, &mut relayed).await {
            Ok(Some(status)) => status,
            _ => tokio::select! {
                biased;
                Some(status) = relayed => status,
                status = self.read_direct_status(deadline) => status?,
            },
        };
        self.known_lsn.fetch_max(status.end_lsn.0, Ordering::SeqCst);
        self.divergence.check_result(Ok(status))
    }

    /// Asks the log only if this compute has no parent, so that the leader still answers only the roots.
    pub async fn try_read_end(&self) -> Option<Lsn> {
        if self.parent.lock().is_some() {
            return None;
        }
        let end_lsn = self.log.try_read_end().await?;
        self.known_lsn.fetch_max(end_lsn.0, Ordering::SeqCst);
        self.divergence.check_result(Ok(end_lsn)).ok()
    }

    /// Asks the log itself, which checks this compute's history and updates its lineage.
    pub async fn read_direct_status(&self, deadline: Deadline) -> Result<LogStatus> {
        self.counters.increment(Counter::DirectStatusReads);
        let status = self.divergence.check_result(self.log.read_status(deadline).await)?;
        self.known_lsn.fetch_max(status.end_lsn.0, Ordering::SeqCst);
        Ok(status)
    }

    /// Returns the answer to a child's request.
    pub async fn answer_status(&self, deadline: Deadline) -> Option<Answer> {
        let status = self.read_status(deadline, MAX_HEDGE_DELAY).await.ok()?;
        let epoch_id = self.log.get_lineage().find_epoch_id(status.end_lsn).ok()?;
        Some((status, epoch_id))
    }
}
