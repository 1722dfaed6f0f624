//! The holds of the write lock that pass through this node, and when it refuses a new one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use porthold_compute::Compute;
use porthold_core::{AfterCommit, Deadline, Error, Result};
use porthold_net::IsolationCause;
use porthold_protocol::write_lock::{LockReply, LockRequest};
use tokio::time::{Instant, sleep};

use crate::health::HealthMonitor;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Replay that is behind has stalled once this many checks have found the same LSN.
const STALLED_CHECK_COUNT: u32 = 5;
/// The longest that a writer counts as waiting for this node. The health check then knows of a fault.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(8);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Holds(Mutex<State>);

#[derive(Default)]
struct State {
    count: usize,
    is_stopping: bool,
    /// Why a holder would wait for this replica, and so delay the writers of every other node.
    isolation: Option<IsolationCause>,
    /// When a writer gave the lock up to wait for this replica, until that wait ends.
    yielded_at: Option<Instant>,
}

/// Counts one hold, until its commit has been answered.
pub(super) struct HoldGuard<'a>(&'a Holds);

impl Drop for HoldGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().count -= 1;
    }
}

impl Holds {
    /// Counts a hold that has just been granted. After an error, the writer's connection must end.
    pub fn begin_hold(&self) -> Result<HoldGuard<'_>> {
        let mut state = self.0.lock();
        if state.is_stopping {
            return Err(Error::Unavailable("the node is shutting down".into()));
        }
        if let Some(cause) = state.isolation {
            return Err(Error::Unavailable(format!("the writer's node is {cause}")));
        }
        if state.yielded_at.is_some_and(|instant| instant.elapsed() < MAX_YIELD_DURATION) {
            return Err(Error::Unavailable("another writer is waiting for this node".into()));
        }
        state.count += 1;
        Ok(HoldGuard(self))
    }

    /// Refuses new holds, and waits for the current ones until `deadline`.
    pub async fn drain(&self, deadline: Deadline) {
        self.0.lock().is_stopping = true;
        while self.0.lock().count > 0 && Deadline::now() < deadline {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    }

    /// Refuses new holds while `compute` is a replica that lacks a shard, or whose replay has stalled.
    pub async fn watch_health(self: Arc<Self>, compute: Compute, health: Arc<HealthMonitor>) {
        let mut stalled_count = 0;
        loop {
            let visible_lsn = compute.cache().visible_lsn();
            sleep(HEALTH_CHECK_INTERVAL).await;
            let isolation = health.check_health(&compute).isolation;
            let is_stalled = isolation == Some(IsolationCause::ReplayBehind)
                && compute.cache().visible_lsn() == visible_lsn;
            stalled_count = if is_stalled { STALLED_CHECK_COUNT.min(stalled_count + 1) } else { 0 };
            let is_faulty = isolation == Some(IsolationCause::ShardUnreachable)
                || stalled_count == STALLED_CHECK_COUNT;
            let is_refusing = is_faulty && !compute.get_status().is_primary;
            self.0.lock().isolation = isolation.filter(|_| is_refusing);
        }
    }
}

/// Follows the holds of a writer whose messages this node passes to the primary.
pub(super) struct ForwardedHold<'a> {
    holds: &'a Holds,
    /// Of the `Acquire` that the writer has not withdrawn.
    acquire_tag: Option<u64>,
    /// Of the commit that ends the hold.
    commit_tag: Option<u64>,
    guard: Option<HoldGuard<'a>>,
    yielded_at: Option<Instant>,
}

impl Drop for ForwardedHold<'_> {
    fn drop(&mut self) {
        self.end_yield();
    }
}

impl<'a> ForwardedHold<'a> {
    pub fn new(holds: &'a Holds) -> Self {
        Self { holds, acquire_tag: None, commit_tag: None, guard: None, yielded_at: None }
    }

    fn end_yield(&mut self) {
        if let Some(instant) = self.yielded_at.take() {
            self.holds.0.lock().yielded_at.take_if(|last| *last == instant);
        }
    }

    pub fn observe_request(&mut self, body: &[u8]) {
        match LockRequest::decode(body) {
            Ok(LockRequest::Acquire { tag, .. }) => {
                self.end_yield();
                self.acquire_tag = Some(tag);
            }
            Ok(LockRequest::Yield) => {
                self.guard = None;
                self.yielded_at = Some(Instant::now());
                self.holds.0.lock().yielded_at = self.yielded_at;
            }
            Ok(LockRequest::Commit { tag, after: AfterCommit::Release, .. }) => {
                self.commit_tag = Some(tag);
            }
            Ok(LockRequest::Release) => {
                self.end_yield();
                self.acquire_tag = None;
                self.guard.take_if(|_| self.commit_tag.is_none());
            }
            _ => {}
        }
    }

    /// Fails if `body` is a grant that this node refuses.
    pub fn observe_reply(&mut self, body: &Bytes) -> Result<()> {
        match LockReply::decode(body) {
            Ok(LockReply::Grant { tag, .. }) if self.acquire_tag == Some(tag) => {
                self.guard = Some(self.holds.begin_hold()?);
                self.commit_tag = None;
            }
            Ok(LockReply::Outcome { tag, .. }) if self.commit_tag == Some(tag) => {
                self.guard = None;
                self.commit_tag = None;
            }
            _ => {}
        }
        Ok(())
    }
}
