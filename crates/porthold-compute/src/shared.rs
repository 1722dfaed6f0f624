//! The state that a compute's callers and background tasks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use porthold_cache::Cache;
use porthold_core::{Epoch, Error, LogService, Lsn, Result};
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;

use crate::ComputeConfig;
use crate::log_monitor::LogMonitor;
use crate::metrics::Counters;
use crate::sequencer::Sequencer;

/// The delay before a background task repeats a failed request.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Fields that commits write are padded, so that taking a snapshot reads no contended cache line.
pub(crate) struct Shared {
    pub config: ComputeConfig,
    pub log: Arc<dyn LogService>,
    pub cache: Cache,
    pub monitor: LogMonitor,
    pub started_at: Instant,
    /// Set once invariant 9 is met and the start role is settled.
    pub ready: SetOnce<()>,
    /// Set once the driver has dropped its writer and its subscription for good.
    pub driver_exit: SetOnce<()>,
    pub is_stopped: AtomicBool,
    /// Mirrors `sequencer.is_some()`, for callers that must not block.
    pub is_primary: AtomicBool,
    /// Set from the opening of a writer until it is used or dropped.
    pub is_promoting: AtomicBool,
    pub is_replay_paused: AtomicBool,
    /// Present while this compute is the primary. Never held across an await or a cache call.
    pub sequencer: CachePadded<Mutex<Option<Sequencer>>>,
    /// Wakes the driver for an unsent batch, a new log status or a change of `is_replay_paused`.
    pub driver_wakeup: CachePadded<Notify>,
    pub counters: CachePadded<Counters>,
}

impl Shared {
    #[inline]
    pub fn check_ready(&self) -> Result<()> {
        if self.ready.initialized() && !self.is_stopped.load(Ordering::Relaxed) {
            Ok(())
        } else {
            Err(self.create_loading_error())
        }
    }

    #[cold]
    pub fn create_loading_error(&self) -> Error {
        let name = &self.config.identity.name;
        Error::Unavailable(if self.is_stopped.load(Ordering::Relaxed) {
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
        let writer = self.monitor.get_last_status().writer.filter(|writer| writer != identity);
        Error::ReadOnly { primary: writer.and_then(|writer| writer.address) }
    }

    pub fn create_timeout_error(&self, waiting_on: &str, need_lsn: Lsn) -> Error {
        Error::Timeout {
            waiting_on: waiting_on.into(),
            need_lsn,
            have_lsn: self.cache.visible_lsn(),
        }
    }

    /// Runs a client's `request` under the sequencer lock, if this compute is the primary (of
    /// `epoch`, if given), and has any record that it appends sent.
    pub fn run_sequenced<T>(
        &self,
        epoch: Option<Epoch>,
        request: impl FnOnce(&mut Sequencer) -> Result<T>,
    ) -> Result<T> {
        let mut guard = self.sequencer.lock();
        let Some(sequencer) = guard.as_mut().filter(|sequencer| {
            !sequencer.is_draining && epoch.is_none_or(|epoch| epoch == sequencer.epoch)
        }) else {
            drop(guard);
            return Err(self.create_read_only_error());
        };
        let had_unsent_batch = sequencer.queue.has_unsent_batch();
        let result = request(sequencer);
        let opened_batch = !had_unsent_batch && sequencer.queue.has_unsent_batch();
        drop(guard);
        if opened_batch {
            self.driver_wakeup.notify_one();
        }
        result
    }

    /// Closes the writer, discards the overlay and fails the commits in flight (invariant 7).
    pub fn close_sequencer(&self) {
        self.is_primary.store(false, Ordering::Relaxed);
        let sequencer = self.sequencer.lock().take();
        drop(sequencer);
    }

    /// Makes every later request fail.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.close_sequencer();
    }

    /// Returns the wall-clock time in milliseconds since the Unix epoch.
    pub fn get_unix_ms(&self) -> u64 {
        self.config.start_unix_ms.saturating_add(self.started_at.elapsed().as_millis() as u64)
    }
}
