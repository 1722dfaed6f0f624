//! The wait of a linearizable read: for the log's end, and then for replay to reach it.
//!
//! The reads of one thread wait as a group, so the log monitor and replay wake one task for each
//! thread instead of one for each read. See `journal/design/thread-per-core.md`.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use porthold_core::{Deadline, Lsn, Result};
use thread_local::ThreadLocal;
use tokio::sync::SetOnce;
use tokio::time::timeout_at;

use crate::shared::Shared;

/// After this long, each read of a group continues alone, until its own deadline.
const GROUP_TIMEOUT: Duration = Duration::from_millis(100);

struct Group {
    /// The status requests sent before the group was created. It uses a later one.
    sent_round_count: u64,
    deadline: Deadline,
    end_lsn: OnceLock<Lsn>,
    finished: SetOnce<()>,
}

/// Each thread's newest group.
#[derive(Default)]
pub(crate) struct LatestGroups(ThreadLocal<CachePadded<Mutex<Option<Arc<Group>>>>>);

impl Shared {
    /// Waits until every commit acknowledged before the call is visible. Cancel safe.
    pub async fn wait_for_log_end(self: &Arc<Self>, deadline: Deadline) -> Result<()> {
        let group = self.join_group();
        let _ = timeout_at(deadline.min(group.deadline), group.finished.wait()).await;
        self.catch_up(&group.end_lsn, deadline).await
    }

    /// Returns a group whose status request has not been sent yet (invariant 9).
    fn join_group(self: &Arc<Self>) -> Arc<Group> {
        let mut newest = self.latest_groups.0.get_or_default().lock();
        let sent_round_count = self.monitor.count_sent_rounds();
        newest.take_if(|group| group.sent_round_count != sent_round_count);
        let start_group = || {
            let deadline = Deadline::now() + GROUP_TIMEOUT;
            let (end_lsn, finished) = Default::default();
            let group = Arc::new(Group { sent_round_count, deadline, end_lsn, finished });
            let (shared, own_group) = (self.clone(), group.clone());
            tokio::spawn(async move {
                // After a failure, each read finds the error by itself.
                let _ = shared.catch_up(&own_group.end_lsn, deadline).await;
                own_group.finished.set(()).expect("a group has one task");
            });
            group
        };
        newest.get_or_insert_with(start_group).clone()
    }

    /// Confirms a group's `end_lsn` unless that is done, and waits until it is visible.
    async fn catch_up(&self, end_lsn: &OnceLock<Lsn>, deadline: Deadline) -> Result<()> {
        let end_lsn = match end_lsn.get() {
            Some(&lsn) => lsn,
            None => {
                // Boxing the rare path keeps a read's future small.
                let lsn = Box::pin(self.confirm_status(deadline, |status| status.end_lsn)).await?;
                *end_lsn.get_or_init(|| lsn)
            }
        };
        self.cache.wait_for_lsn(end_lsn, deadline).await
    }
}
