//! The state that a compute's callers and background tasks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use porthold_cache::Cache;
use porthold_core::{
    DivergenceLatch, Epoch, Error, LogFeed, LogService, Lsn, LsnGaps, Result, lock_spinning,
};
use porthold_ssd::SsdTier;
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;

use crate::ComputeConfig;
use crate::forgotten_ids::ForgottenIds;
use crate::inbox::{Inbox, PageList, ReplySender, Request};
use crate::latest::LatestGroups;
use crate::lease::Lease;
use crate::log_monitor::LogMonitor;
use crate::metrics::{Counters, Timings};
use crate::queue_delay::LogWait;
use crate::sequencer::{PreparedCommit, Sequencer};
use crate::uptime::UptimeClock;
use crate::waiting_commits::Ticket;

/// The delay before a background task repeats a failed request.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Fields that commits write are padded, so that taking a snapshot reads no contended cache line.
pub(crate) struct Shared {
    pub config: ComputeConfig,
    pub log: Arc<dyn LogService>,
    /// Serves the records and the status of `log`.
    pub feed: Box<dyn LogFeed>,
    pub cache: Cache,
    pub ssd: Option<Arc<SsdTier>>,
    pub monitor: LogMonitor,
    pub latest_groups: LatestGroups,
    pub uptime: UptimeClock,
    pub lease: Lease,
    /// The gaps at or below the visible LSN, at least.
    pub gaps: Mutex<LsnGaps>,
    /// Mirrors [`LsnGaps::get_end_lsn`]. Publishing an LSN releases the store.
    pub gaps_end_lsn: AtomicU64,
    /// Set once invariant 9 is met and the start role is settled.
    pub ready: SetOnce<()>,
    /// Set once the driver has dropped its writer and its subscription for good.
    pub driver_exit: SetOnce<()>,
    pub is_stop_requested: AtomicBool,
    /// Checks every result of `log`, `feed` and a writer, so `Diverged` stops the compute and its
    /// tasks even where the caller retries or ignores errors (invariant 12).
    pub divergence: Arc<DivergenceLatch>,
    /// Mirrors `sequencer.is_some()`, for callers that must not block.
    pub is_primary: AtomicBool,
    /// Set with `is_primary`, and cleared only by a resignation.
    pub was_promoted: AtomicBool,
    /// Set from the opening of a writer until it is used or dropped.
    pub is_promoting: AtomicBool,
    pub is_replay_paused: AtomicBool,
    /// See [`Compute::set_takeover_deferred`](crate::Compute::set_takeover_deferred).
    pub is_takeover_deferred: AtomicBool,
    /// See [`Compute::set_candidate`](crate::Compute::set_candidate), which notifies `elector_wakeup`.
    pub is_candidate: AtomicBool,
    pub elector_wakeup: Notify,
    /// Present while this compute is the primary. Never held across an await or a cache call.
    pub sequencer: CachePadded<Mutex<Option<Sequencer>>>,
    /// Mirrors [`Sequencer::get_search_lsn`].
    pub id_search_lsn: CachePadded<AtomicU64>,
    /// Mirrors what [`Sequencer::ids`] has forgotten.
    pub forgotten_ids: CachePadded<ForgottenIds>,
    /// Mirrors [`Sequencer::estimate_log_wait`].
    pub log_wait: CachePadded<AtomicCell<LogWait>>,
    /// Whether the waiting commits wait for the write lock, and not for the log.
    pub is_lock_busy: AtomicBool,
    pub inbox: CachePadded<Mutex<Inbox>>,
    /// Wakes the driver for commits, a new log status or a change of `is_replay_paused`.
    pub driver_wakeup: CachePadded<Notify>,
    pub counters: Counters,
    pub timings: Timings,
}

impl Shared {
    #[inline]
    pub fn is_stopped(&self) -> bool {
        self.is_stop_requested.load(Ordering::Relaxed) || self.divergence.get_error().is_some()
    }

    #[inline]
    pub fn check_ready(&self) -> Result<()> {
        if self.ready.initialized() && !self.is_stopped() {
            Ok(())
        } else {
            Err(self.create_loading_error())
        }
    }

    #[cold]
    pub fn create_loading_error(&self) -> Error {
        let name = &self.config.identity.name;
        if let Some(Error::Diverged(reason)) = self.divergence.get_error() {
            return Error::Diverged(format!(
                "{reason}; {name} has stopped, and must be opened again"
            ));
        }
        Error::Unavailable(if self.is_stopped() {
            format!("{name} has stopped")
        } else if let Some(error) = self.monitor.get_last_error() {
            format!("{name} is waiting for the log: {error}")
        } else {
            format!("{name} is starting")
        })
    }

    /// Returns the error for a commit that this compute did not and will not append.
    pub fn create_read_only_error(&self) -> Error {
        if let Err(error) = self.check_ready() {
            return error;
        }
        let identity = &self.config.identity;
        if self.is_promoting.load(Ordering::Relaxed) {
            return Error::Unavailable(format!("{} is becoming the primary", identity.name));
        }
        let status = self.monitor.get_last_status();
        let is_other = status.writer.as_ref() != Some(identity);
        Error::ReadOnly { primary: status.get_primary_address().filter(|_| is_other).cloned() }
    }

    /// Returns the timeout of a wait that is not for replay, and so is not caused by lag.
    pub fn create_timeout_error(&self, waiting_on: &str, need_lsn: Lsn) -> Error {
        match (waiting_on == "log").then(|| self.monitor.get_last_error()).flatten() {
            // The log client's own timeout names the nodes' refusals.
            Some(Error::Timeout { waiting_on, .. }) => {
                Error::from_no_reply(&waiting_on, need_lsn, None)
            }
            error => {
                Error::from_no_reply(waiting_on, need_lsn, error.map(|error| error.to_string()))
            }
        }
    }

    /// Returns whether the log is expected to take a new commit well before `deadline`.
    pub fn can_admit(&self, deadline: Instant) -> bool {
        self.log_wait.load().can_meet_from_inbox(deadline)
    }

    /// Locks the sequencer, if there is one, and executes the requests in the inbox. Only the
    /// driver may leave commits there, with a `max_operation_count` below `usize::MAX`.
    pub fn lock_sequencer(
        &self,
        max_operation_count: usize,
    ) -> Option<MappedMutexGuard<'_, Sequencer>> {
        let mut sequencer =
            MutexGuard::try_map(lock_spinning(&self.sequencer), Option::as_mut).ok()?;
        sequencer.execute_requests(self, max_operation_count);
        self.update_mirrors(&sequencer);
        Some(sequencer)
    }

    fn update_mirrors(&self, sequencer: &Sequencer) {
        self.log_wait.store(sequencer.estimate_log_wait());
        if sequencer.backlog.is_some() {
            self.is_lock_busy.store(sequencer.is_lock_busy(), Ordering::Relaxed);
        }
        self.forgotten_ids.copy_from(&sequencer.ids);
        let Lsn(search_lsn) = sequencer.get_search_lsn();
        // Every commit reads this, and it changes only if ids are undated.
        if self.id_search_lsn.load(Ordering::Relaxed) != search_lsn {
            self.id_search_lsn.store(search_lsn, Ordering::Relaxed);
        }
    }

    /// Runs `request` on the caller's thread, if this compute accepts commits (in `epoch`, if
    /// given), and has any record that it appends sent.
    pub fn run_sequenced<T>(
        &self,
        epoch: Option<Epoch>,
        request: impl FnOnce(&mut Sequencer) -> Result<T>,
    ) -> Result<T> {
        let (result, must_wake) = self.run_without_wakeup(epoch, |sequencer| {
            (request(sequencer), sequencer.queue.can_send_batch())
        })?;
        if must_wake {
            self.driver_wakeup.notify_one();
        }
        result
    }

    /// As [`Self::run_sequenced`], but the caller wakes the driver for the records of `request`.
    pub fn run_without_wakeup<T>(
        &self,
        epoch: Option<Epoch>,
        request: impl FnOnce(&mut Sequencer) -> T,
    ) -> Result<T> {
        let Some(mut sequencer) = self.lock_sequencer(usize::MAX) else {
            return Err(self.create_read_only_error());
        };
        let is_open = lock_spinning(&self.inbox).find_epoch(epoch) == Some(sequencer.epoch);
        let result = is_open.then(|| request(&mut sequencer));
        self.update_mirrors(&sequencer);
        drop(sequencer);
        result.ok_or_else(|| self.create_read_only_error())
    }

    /// Locks the inbox and returns its epoch, if this compute accepts commits (in `epoch`, if given).
    fn lock_open_inbox(&self, epoch: Option<Epoch>) -> Result<(MutexGuard<'_, Inbox>, Epoch)> {
        let inbox = lock_spinning(&self.inbox);
        let Some(open_epoch) = inbox.find_epoch(epoch) else {
            drop(inbox);
            return Err(self.create_read_only_error());
        };
        Ok((inbox, open_epoch))
    }

    /// Queues a request about readers, and returns the epoch. Only one with no `epoch`, which starts a
    /// commit, is refused for lack of capacity.
    pub fn queue_request(&self, epoch: Option<Epoch>, request: Request) -> Result<Epoch> {
        let (mut inbox, open_epoch) = self.lock_open_inbox(epoch)?;
        if epoch.is_none() {
            inbox.check_capacity()?;
        }
        inbox.push_request(request);
        Ok(open_epoch)
    }

    /// Queues `commit`, which takes the readers of `pages` unless it is refused.
    pub fn queue_commit(
        &self,
        epoch: Option<Epoch>,
        mut commit: PreparedCommit,
        pages: &mut PageList,
        sender: ReplySender,
    ) -> Result<Ticket> {
        let (mut inbox, open_epoch) = self.lock_open_inbox(epoch)?;
        inbox.check_capacity()?;
        commit.pages = std::mem::take(pages);
        let (ticket, must_wake) = inbox.push_commit(open_epoch, commit, sender);
        drop(inbox);
        if must_wake {
            self.driver_wakeup.notify_one();
        }
        Ok(ticket)
    }

    pub fn open_sequencer(&self, sequencer: Sequencer) {
        let mut guard = self.sequencer.lock();
        self.update_mirrors(&sequencer);
        lock_spinning(&self.inbox).open(sequencer.epoch);
        *guard = Some(sequencer);
        self.is_primary.store(true, Ordering::Release);
        self.was_promoted.store(true, Ordering::Release);
    }

    /// Closes the writer, discards the overlay and fails the commits in flight (invariant 7).
    pub fn close_sequencer(&self) {
        let mut guard = self.sequencer.lock();
        self.is_primary.store(false, Ordering::Release);
        let inbox = std::mem::take(&mut *lock_spinning(&self.inbox));
        let sequencer = guard.take();
        drop(guard);
        inbox.refuse_commits();
        drop(sequencer);
    }

    /// Makes every later request fail.
    pub fn stop(&self) {
        self.is_stop_requested.store(true, Ordering::Relaxed);
        self.cache.stop_readers();
        self.close_sequencer();
    }

    /// Returns the wall-clock time in milliseconds since the Unix epoch.
    pub fn get_unix_ms(&self) -> u64 {
        self.config.wall_clock.get_unix_ms()
    }
}
