//! The wait of a linearizable read: for the log's end, and then for replay to reach it.
//!
//! The reads of one thread wait as a group, so the log's reply and replay wake one task for each group
//! instead of one for each read. See `journal/design/latest-reads.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use futures::FutureExt;
use parking_lot::Mutex;
use porthold_core::{Deadline, Lsn, Result, lock_spinning};
use thread_local::ThreadLocal;
use tokio::sync::SetOnce;
use tokio::time::{timeout, timeout_at};

use crate::Compute;
use crate::metrics::Counter;
use crate::shared::Shared;

/// After this long, each read of a group continues alone, until its own deadline.
const GROUP_TIMEOUT: Duration = Duration::from_millis(100);
/// After this long without the log's end, a group asks for a status too, which can find another leader.
const STATUS_HEDGE_DELAY: Duration = Duration::from_millis(20);

struct Group {
    /// Set before the group's request is sent. No read joins it afterwards (invariant 9).
    is_closed: AtomicBool,
    deadline: Deadline,
    /// Set only by the group's task.
    end_lsn: OnceLock<Lsn>,
    finished: SetOnce<()>,
}

/// Each thread's newest group.
#[derive(Default)]
pub(crate) struct LatestGroups(ThreadLocal<CachePadded<Mutex<Option<Arc<Group>>>>>);

impl Compute {
    /// Asks the log whether this compute is still the primary. If it is, its visible LSN includes
    /// every commit acknowledged before the call. Unlike a `Latest` snapshot, it does not wait for the
    /// compute's own commits that are durable and not acknowledged.
    ///
    /// # Errors
    ///
    /// `Timeout` if the log does not answer by the deadline.
    pub async fn confirm_primary(&self, deadline: Deadline) -> Result<bool> {
        let shared = &self.shared;
        shared.check_ready()?;
        let log_epoch = shared.confirm_status(deadline, |status| status.epoch).await?;
        Ok(lock_spinning(&shared.inbox).find_epoch(Some(log_epoch)).is_some())
    }

    /// Returns whether this compute has become the primary since it last [resigned](Self::resign),
    /// even if another has replaced it.
    #[inline]
    pub fn was_promoted(&self) -> bool {
        self.shared.was_promoted.load(Ordering::Acquire)
    }
}

impl Shared {
    /// Waits until every commit acknowledged before the call is visible. Cancel safe.
    pub async fn wait_for_log_end(self: &Arc<Self>, deadline: Deadline) -> Result<()> {
        let group = self.join_group();
        let _ = timeout_at(deadline.min(group.deadline), group.finished.wait()).await;
        let end_lsn = match group.end_lsn.get() {
            Some(&lsn) => lsn,
            // Boxing the rare path keeps a read's future small.
            None => Box::pin(self.confirm_status(deadline, |status| status.end_lsn)).await?,
        };
        self.cache.wait_for_lsn(end_lsn, deadline).await
    }

    /// Returns a group whose request has not been sent yet.
    fn join_group(self: &Arc<Self>) -> Arc<Group> {
        let now = Deadline::now();
        let mut newest = self.latest_groups.0.get_or_default().lock();
        // The task of an expired group may belong to a runtime that no longer runs.
        newest.take_if(|group| group.is_closed.load(Ordering::SeqCst) || now >= group.deadline);
        let start_group = || {
            let group = Arc::new(Group {
                is_closed: AtomicBool::new(false),
                deadline: now + GROUP_TIMEOUT,
                end_lsn: OnceLock::new(),
                finished: SetOnce::new(),
            });
            tokio::spawn(self.clone().run_group(group.clone()));
            group
        };
        newest.get_or_insert_with(start_group).clone()
    }

    /// After a failure, each read of `group` finds the error by itself.
    async fn run_group(self: Arc<Self>, group: Arc<Group>) {
        group.is_closed.store(true, Ordering::SeqCst);
        self.feed.signal_demand();
        if let Ok(end_lsn) = self.confirm_end(group.deadline).await {
            group.end_lsn.set(end_lsn).expect("a group has one task");
            if end_lsn > self.cache.visible_lsn() {
                self.counters.increment(Counter::DelayedLatestGroups);
                self.feed.signal_demand();
                let _ = self.cache.wait_for_lsn(end_lsn, group.deadline).await;
            }
        }
        self.counters.increment(Counter::LatestGroups);
        group.finished.set(()).expect("a group has one task");
    }

    /// Returns the log's end from a request that is sent after this call began.
    async fn confirm_end(&self, deadline: Deadline) -> Result<Lsn> {
        let mut end = self.feed.try_read_end().fuse();
        let result = match timeout(STATUS_HEDGE_DELAY, &mut end).await {
            Ok(Some(end_lsn)) => Ok(end_lsn),
            _ => tokio::select! {
                biased;
                Some(end_lsn) = end => Ok(end_lsn),
                result = self.confirm_status(deadline, |status| status.end_lsn) => result,
            },
        };
        self.divergence.check_result(result)
    }
}
