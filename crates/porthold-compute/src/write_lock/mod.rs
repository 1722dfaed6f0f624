//! The primary's write lock, without I/O or timers. `porthold-embed` and a compute node build
//! [`WriteLock`](porthold_core::WriteLock) on it. See `journal/design/write-lock.md`.
//!
//! A hold is valid only in the sequencer that granted it, which appends its records in order or not
//! at all. So a commit never outlives one that it built on (invariant 7).

mod queue;
mod record;
mod sequencing;

use std::sync::Arc;
use std::task::{Context, Poll};

use porthold_core::{
    AfterCommit, Epoch, Error, HoldStart, IdAge, LockGeneration, LockedCommitId, Lsn, Outcome,
    Result, describe_lost_hold,
};

pub(crate) use self::queue::LockQueue;
use self::queue::Signal;
pub use self::queue::{LockEvent, MAX_LOCK_WAITER_COUNT};
pub use self::record::{LockedRecord, RecordBuilder};
use self::sequencing::MAX_GRANT_PENDING_BYTES;
use crate::append_queue::{Durability, MAX_RETAINED_BYTES};
use crate::sequencer::Sequencer;
use crate::shared::Shared;
use crate::{Compute, hash_commit_id};

/// The most bytes that one call reads into a [`RecordCursor`].
pub const MAX_GRANT_RECORD_BYTES: usize = MAX_GRANT_PENDING_BYTES + MAX_RETAINED_BYTES;
/// The memory that a cursor keeps for reuse.
const MAX_SPARE_RECORD_BYTES: usize = 128 << 10;

/// Which records a writer lacks, and the buffer that receives them.
#[derive(Debug, Default)]
pub struct RecordCursor {
    /// The writer has this primary's records through here, or needs none of them.
    pub end_lsn: Lsn,
    /// If the writer reads a replica's cache, an LSN that is visible there. The durable records after
    /// it spare the holder a wait for replay.
    pub replica_lsn: Option<Lsn>,
    /// The records that end at `end_lsn`, after a call that reads some. They follow the earlier
    /// ones, or else start at a durable LSN.
    pub records: Vec<u8>,
}

impl RecordCursor {
    /// Returns the start of `records`.
    pub fn get_start_lsn(&self) -> Lsn {
        Lsn(self.end_lsn.0 - self.records.len() as u64)
    }

    fn read_records(&mut self, sequencer: &Sequencer) {
        let queue = &sequencer.queue;
        let first_lsn = self.replica_lsn.unwrap_or(queue.durable_lsn);
        let first_lsn = first_lsn.clamp(queue.get_retained_lsn(), queue.durable_lsn);
        self.records.clear();
        self.records.shrink_to(MAX_SPARE_RECORD_BYTES);
        queue.copy_records(self.end_lsn.clamp(first_lsn, queue.end_lsn), &mut self.records);
        self.end_lsn = queue.end_lsn;
    }
}

/// A record that one primary has sequenced.
#[derive(Clone, Debug)]
pub struct SequencedRecord(Durability);

impl SequencedRecord {
    /// Returns its LSN, which is not a token until it is durable.
    pub fn get_lsn(&self) -> Lsn {
        self.0.lsn
    }

    /// Returns true once it is durable and visible, or false once its primary cannot tell any more.
    /// It needs no runtime, and the caller bounds the wait. Cancel safe.
    pub async fn wait_until_durable(&self) -> bool {
        self.0.wait_for_outcome().await
    }
}

/// One writer's use of the write lock in one epoch. Dropping it releases the lock.
///
/// Once the epoch has ended, its methods fail with [`Error::ReadOnly`] or [`Error::Unavailable`].
pub struct LockSession {
    shared: Arc<Shared>,
    epoch: Epoch,
    signal: Arc<Signal>,
    state: State,
    is_batching: bool,
    has_unflushed_records: bool,
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    Waiting { ticket: u64 },
    Holding { next_commit: LockedCommitId },
}

impl Compute {
    /// Starts a writer's use of the write lock.
    ///
    /// # Errors
    ///
    /// [`Error::ReadOnly`] or [`Error::Unavailable`] if this compute is not the primary.
    pub fn open_lock_session(&self) -> Result<LockSession> {
        let shared = self.shared.clone();
        let epoch = shared.run_sequenced(None, |sequencer| Ok(sequencer.epoch))?;
        Ok(LockSession {
            shared,
            epoch,
            signal: Arc::default(),
            state: State::Idle,
            is_batching: false,
            has_unflushed_records: false,
        })
    }
}

impl LockSession {
    /// Returns the epoch of the session.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns whether it has a position in the queue.
    pub fn is_waiting(&self) -> bool {
        matches!(self.state, State::Waiting { .. })
    }

    /// Returns the id of the next commit, unless the session knows that it does not hold the lock.
    pub fn get_next_commit_id(&self) -> Option<LockedCommitId> {
        match self.state {
            State::Holding { next_commit } => Some(next_commit),
            _ => None,
        }
    }

    /// Runs `request`, and wakes the waiters that it has advanced before it wakes the driver.
    fn run_sequenced<T>(
        &mut self,
        request: impl FnOnce(&Self, &mut Sequencer) -> Result<T>,
    ) -> Result<T> {
        let (result, wakeups, must_wake_driver) =
            self.shared.run_without_wakeup(Some(self.epoch), |sequencer| {
                let end_lsn = sequencer.queue.end_lsn;
                let result = request(self, sequencer);
                let has_appended = sequencer.queue.end_lsn > end_lsn;
                (
                    result,
                    sequencer.advance_lock_waiters(),
                    has_appended && sequencer.queue.can_send_batch(),
                )
            })?;
        drop(wakeups);
        if self.is_batching {
            self.has_unflushed_records |= must_wake_driver;
        } else if must_wake_driver {
            self.shared.driver_wakeup.notify_one();
        }
        result
    }

    /// With batching, a call that appends records may leave them unsent until the result of
    /// [`Self::take_flush`] has run. Waking the task that sends them can take as long as a hold.
    pub fn set_batching(&mut self, is_batching: bool) {
        self.is_batching = is_batching;
    }

    /// Returns the function that has the appended records sent to the log, if they need it.
    pub fn take_flush(&mut self) -> Option<impl FnOnce() + Send + use<>> {
        let shared =
            std::mem::take(&mut self.has_unflushed_records).then(|| self.shared.clone())?;
        Some(move || shared.driver_wakeup.notify_one())
    }

    /// Takes the lock and reads the records that `cursor` lacks, or else joins or stays in the queue.
    /// Call it again after [`LockEvent::Offer`], and now and then, which ends an abandoned offer.
    ///
    /// # Errors
    ///
    /// [`Error::Overloaded`] if the queue is full, and [`Error::Invalid`] if it holds the lock.
    pub fn try_acquire(&mut self, cursor: &mut RecordCursor) -> Result<Option<HoldStart>> {
        let known_ticket = match self.state {
            State::Idle => None,
            State::Waiting { ticket } => Some(ticket),
            State::Holding { .. } => {
                return Err(Error::Invalid("this writer holds the write lock already".into()));
            }
        };
        let result = self.run_sequenced(|session, sequencer| {
            // Only a later primary can have written what the replica has replayed.
            if cursor.replica_lsn > Some(sequencer.queue.end_lsn) {
                return Err(Error::ReadOnly { primary: None });
            }
            let ticket = known_ticket.unwrap_or_else(|| sequencer.lock.issue_ticket());
            let can_grant = sequencer.can_grant_lock();
            let Some(number) = sequencer.lock.try_acquire(ticket, &session.signal, can_grant)?
            else {
                return Ok((State::Waiting { ticket }, None));
            };
            cursor.read_records(sequencer);
            let start = HoldStart {
                generation: LockGeneration { epoch: session.epoch, number },
                durable_lsn: sequencer.queue.durable_lsn,
                end_lsn: sequencer.queue.end_lsn,
                commit_count: sequencer.commit_count,
            };
            let next_commit =
                LockedCommitId { generation: start.generation, after_lsn: start.end_lsn, index: 0 };
            Ok((State::Holding { next_commit }, Some(start)))
        });
        self.state = result.as_ref().map_or(State::Idle, |(state, _)| *state);
        result.map(|(_, start)| start)
    }

    /// Reads the records that `cursor` lacks ahead of the grant, unless they are too many. Returns
    /// whether it has.
    pub fn prefetch_records(&self, cursor: &mut RecordCursor) -> bool {
        let read = |sequencer: &mut Sequencer| {
            sequencer.can_grant_lock().then(|| cursor.read_records(sequencer)).is_some()
        };
        self.shared.run_without_wakeup(Some(self.epoch), read).unwrap_or(false)
    }

    /// Returns the event that has been raised since the last one was taken. It may be spurious.
    pub fn take_event(&self) -> Option<LockEvent> {
        self.signal.take_event()
    }

    /// As [`Self::take_event`], and has `context` woken by the next one.
    pub fn poll_event(&self, context: &mut Context<'_>) -> Poll<LockEvent> {
        self.signal.poll_event(context)
    }

    /// Releases the lock, or leaves the queue.
    pub fn release(&mut self) {
        let state = std::mem::replace(&mut self.state, State::Idle);
        if matches!(state, State::Idle) {
            return;
        }
        // It fails only if the epoch, and so the lock, is ending.
        let _ = self.run_sequenced(|session, sequencer| {
            match state {
                State::Idle => {}
                State::Waiting { ticket } => sequencer.remove_lock_waiter(ticket, &session.shared),
                State::Holding { next_commit } => {
                    sequencer.end_hold(next_commit.generation.number, &session.shared);
                }
            }
            Ok(())
        });
    }

    /// Returns a record to wait for before [`Self::submit`], if the holder has filled the log's queue.
    pub fn find_blocking_record(&self) -> Option<SequencedRecord> {
        // A grant leaves room for the first commit.
        self.get_next_commit_id().filter(|id| id.index > 0)?;
        let find_record = |Sequencer { queue, .. }: &mut Sequencer| {
            queue.is_full().then(|| queue.watch_lsn(Lsn(queue.durable_lsn.0 + 1)))
        };
        self.shared.run_without_wakeup(Some(self.epoch), find_record).ok()?.map(SequencedRecord)
    }

    /// Sequences `writes`, an encoding of [`PageWrites`](porthold_core::PageWrites). If
    /// `is_resolvable`, the log keeps its id for [`Self::resolve_commit`].
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the hold has ended, and [`Error::Invalid`] or [`Error::Overloaded`]
    /// if the commit is refused. Any error ends the hold, and the commit never commits.
    pub fn submit(
        &mut self,
        writes: &[u8],
        after: AfterCommit,
        is_resolvable: bool,
    ) -> Result<SequencedRecord> {
        let record = self.begin_record(is_resolvable)?.build_record(writes);
        let record = record.inspect_err(|_| self.release())?;
        self.submit_record(record, after)
    }

    /// The first half of [`Self::submit`], for a caller that builds a large record on another thread.
    /// If that fails, it must [release](Self::release) the lock.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the hold has ended.
    pub fn begin_record(&self, is_resolvable: bool) -> Result<RecordBuilder> {
        let Some(id) = self.get_next_commit_id() else {
            return Err(Error::Unavailable("this writer does not hold the write lock".into()));
        };
        let age = if is_resolvable { IdAge::LSN } else { IdAge::WITHOUT_RESEND };
        let outcome = Outcome { age, ..Outcome::new(hash_commit_id(&id.format_text()), 0) };
        Ok(RecordBuilder { id, outcome, page_count: self.shared.config.page_count })
    }

    /// The second half of [`Self::submit`].
    ///
    /// # Errors
    ///
    /// As [`Self::submit`].
    pub fn submit_record(
        &mut self,
        mut record: LockedRecord,
        after: AfterCommit,
    ) -> Result<SequencedRecord> {
        let id = record.id;
        if self.get_next_commit_id() != Some(id) {
            self.release();
            return Err(describe_lost_hold(id.generation));
        }
        let result = self.run_sequenced(|session, sequencer| {
            if !sequencer.lock.is_held_by(id.generation.number) {
                return Err(describe_lost_hold(id.generation));
            }
            let result = sequencer.append_locked_record(&mut record);
            if result.is_err() || after == AfterCommit::Release {
                sequencer.end_hold(id.generation.number, &session.shared);
            }
            result
        });
        self.state = match (&result, after) {
            (Ok(_), AfterCommit::Keep) => {
                State::Holding { next_commit: LockedCommitId { index: id.index + 1, ..id } }
            }
            _ => State::Idle,
        };
        result.map(SequencedRecord)
    }

    /// Returns the record of this epoch that contains `lsn`.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if `lsn` is past the sequenced records.
    pub fn watch_lsn(&self, lsn: Lsn) -> Result<SequencedRecord> {
        self.shared.run_without_wakeup(Some(self.epoch), |Sequencer { queue, .. }| {
            if lsn > queue.end_lsn {
                let end_lsn = queue.end_lsn;
                return Err(Error::Invalid(format!("lsn={lsn} is past end_lsn={end_lsn}")));
            }
            Ok(SequencedRecord(queue.watch_lsn(lsn)))
        })?
    }

    /// Settles a commit whose reply was lost, of this epoch or an earlier one: ends its hold, and
    /// returns its record. After `None`, it never commits.
    ///
    /// # Errors
    ///
    /// [`Error::Expired`] if the id is too old to check.
    pub fn resolve_commit(&mut self, id: LockedCommitId) -> Result<Option<SequencedRecord>> {
        if id.generation.epoch > self.epoch {
            return Err(Error::ReadOnly { primary: None });
        }
        let stored_id = hash_commit_id(&id.format_text());
        self.run_sequenced(|session, sequencer| {
            let entry = sequencer.ids.find_entry(stored_id);
            let forgotten_lsn = sequencer.ids.get_forgotten_lsn();
            if id.generation.epoch == session.epoch {
                sequencer.end_hold(id.generation.number, &session.shared);
            }
            if entry.is_none() && id.after_lsn < forgotten_lsn {
                return Err(Error::Expired(format!(
                    "after_lsn={} is too old to check: ids are remembered after lsn={forgotten_lsn}",
                    id.after_lsn
                )));
            }
            Ok(entry.map(|entry| SequencedRecord(sequencer.queue.watch_lsn(entry.lsn))))
        })
    }
}

impl Drop for LockSession {
    fn drop(&mut self) {
        self.release();
        if let Some(flush) = self.take_flush() {
            flush();
        }
    }
}
