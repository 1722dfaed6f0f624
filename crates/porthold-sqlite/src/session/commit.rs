//! A write transaction's changes, and their commit.

use std::time::Duration;

use porthold_core::{AfterCommit, CommitTicket, Error, Lsn, MAX_RECORD_BYTES, PAGE_SIZE, Result};

use super::Session;
use super::durable_reads::{CHANGE_COUNTERS, shift_counters};
use crate::difference::{encode_blocks, encode_version};
use crate::error::{VfsError, VfsResult};
use crate::store::compute_commit_timeout;
use crate::write_set::{SECTOR_BYTES, WriteSet};

/// Appended blocks are sent to the log whenever a transaction has buffered this many more.
const SPILL_BLOCK_COUNT: usize = 1024;
/// The most blocks in one commit, with room for the record's headers.
const MAX_BLOCK_COUNT: usize = MAX_RECORD_BYTES / PAGE_SIZE / 16 * 15;
/// The buffer of a larger commit is not kept for the next.
const MAX_SPARE_WRITE_BYTES: usize = 256 << 10;
/// A fetch under the lock delays every writer for about as long as this many dry runs delay one.
const DRY_RUNS_PER_MISS: u32 = 64;
/// The write and read format versions in SQLite's header: 1 for a rollback journal, 2 for WAL.
const FORMAT_VERSION_RANGE: std::ops::Range<usize> = 18..20;
const SCHEMA_COOKIE_OFFSET: u64 = 40;

/// The state of a write transaction outside a writer queue.
pub(super) struct Writer {
    /// The file's size for everyone else. Spilled blocks lie between it and the view's size.
    committed_size: u64,
    next_spill_block_count: usize,
}

/// The writer queue's control over its connection, for one hold of the write lock.
#[derive(Default)]
pub(crate) struct Pipeline {
    /// The transactions that SQLite has committed on top of the view.
    pub group: WriteSet,
    /// Only the queue's own `COMMIT` may commit: a transaction's function can run again.
    pub may_commit: bool,
    /// Whether a miss blocks. Otherwise it fails the statement.
    pub may_fetch: bool,
    /// Whether SQLite has ended a write transaction since the function began.
    pub has_discarded_changes: bool,
    /// The first failure of a file operation in the current transaction.
    pub failure: Option<VfsError>,
    /// Whether the current transaction has written a temporary or attached database.
    pub writes_other_database: bool,
    /// The result of [`Session::commit_group`], once it has run.
    pub outcome: Option<Result<Lsn>>,
}

impl Session<'_> {
    /// Makes every later write transaction run without the write lock, and fail to commit.
    pub fn begin_dry_runs(&mut self) {
        self.is_dry_run = true;
        self.is_lock_reserved = true;
    }

    /// Requires the write lock.
    pub fn begin_write(&mut self) -> VfsResult<()> {
        if !self.is_dry_run {
            self.check_lock()?;
        }
        self.preloaded_bytes = Vec::new();
        if self.pipeline.is_none() {
            if self.requires_empty_file && self.view.file_size > 0 {
                self.wait_for_base()?;
                return Err(VfsError::Refused("the database is not empty".into()));
            }
            self.writer = Some(Writer {
                committed_size: self.view.file_size,
                next_spill_block_count: SPILL_BLOCK_COUNT,
            });
        }
        self.changes = Some(WriteSet::new(self.get_file_size()));
        Ok(())
    }

    fn check_lock(&mut self) -> Result<()> {
        if self.holds_lock {
            return Ok(());
        }
        self.wait_for_base()?;
        Err(Error::Unavailable("the transaction has lost the write lock".into()))
    }

    /// Discards whatever is not committed, and releases the write lock unless it is reserved for a
    /// later transaction.
    pub fn end_write(&mut self) {
        if let (Some(_), Some(pipeline)) = (self.changes.take(), &mut self.pipeline) {
            pipeline.has_discarded_changes = true;
        }
        let writer = self.writer.take();
        if let Some(writer) = &writer {
            self.view.file_size = writer.committed_size;
            if self.fetch_buffer.get_mut().has_missed() {
                self.dry_run_count = DRY_RUNS_PER_MISS;
            }
        }
        if self.holds_lock && (writer.is_some() || !self.is_lock_reserved) {
            self.release_lock();
        }
    }

    /// Returns whether the header's change counter is that from before the write transaction.
    /// Phase one of every commit increments it, and a rollback restores it.
    #[cold]
    pub fn has_original_change_counter(&mut self) -> VfsResult<bool> {
        // `spill_blocks` can have moved a new file's header into the snapshot.
        if self.writer.as_ref().is_some_and(|writer| writer.committed_size == 0) {
            return Ok(self.get_file_size() == 0);
        }
        self.preloaded_bytes = Vec::new();
        self.is_header_field_unchanged(CHANGE_COUNTERS[0].start)
    }

    /// Returns whether the schema cookie of the hold's view is `schema_version`.
    pub fn has_schema_version(&mut self, schema_version: i64) -> VfsResult<bool> {
        let was_reading = std::mem::replace(&mut self.is_reading, true);
        let cookie = self.run_read(|session| session.read_header_field(SCHEMA_COOKIE_OFFSET));
        self.is_reading = was_reading;
        Ok(cookie? == schema_version as u32)
    }

    /// Compares the 32-bit field at `offset` with and without the write transaction's changes.
    fn is_header_field_unchanged(&mut self, offset: u64) -> VfsResult<bool> {
        let current_field = self.read_header_field(offset)?;
        let changes = self.changes.take();
        let original_field = self.read_header_field(offset);
        self.changes = changes;
        Ok(current_field == original_field?)
    }

    pub fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> VfsResult<()> {
        let counter_shift = self.counter_shift;
        let changes = self.prepare_change([offset, offset + bytes.len() as u64])?;
        changes.write_bytes(offset, bytes);
        if offset == 0 {
            let header = &mut changes.blocks.get_mut(&0).expect("the block was written").bytes;
            shift_counters(0, header, counter_shift);
            // The backup API copies the header of a WAL-mode file, which would then need shared memory.
            if header[FORMAT_VERSION_RANGE] == [2, 2] {
                header[FORMAT_VERSION_RANGE].fill(1);
                self.is_page_cache_stale = true;
            }
        }
        self.spill_blocks()?;
        if self.count_pending_blocks() > MAX_BLOCK_COUNT {
            return Err(VfsError::TooLarge(format!(
                "the transaction overwrites more than {} bytes",
                MAX_BLOCK_COUNT * PAGE_SIZE
            )));
        }
        Ok(())
    }

    pub fn set_file_size(&mut self, file_size: u64) -> VfsResult<()> {
        self.prepare_change([file_size; 2])?.set_file_size(file_size);
        Ok(())
    }

    fn prepare_change(&mut self, [start, end]: [u64; 2]) -> VfsResult<&mut WriteSet> {
        self.preloaded_bytes = Vec::new();
        let max_size = self.store.get_max_file_size();
        if end > max_size {
            return Err(VfsError::TooLarge(format!(
                "a file of {end} bytes does not fit the cluster's {max_size} bytes"
            )));
        } else if !(start | end).is_multiple_of(SECTOR_BYTES as u64) {
            return Err(VfsError::Refused(format!(
                "the range {start}..{end} is not aligned to {SECTOR_BYTES} bytes"
            )));
        }
        self.changes.as_mut().ok_or_else(|| {
            VfsError::Refused("a write without a lock: locking_mode must be NORMAL".into())
        })
    }

    /// Commits the buffered blocks that lie past the end of the file. No snapshot can read them
    /// until the superblock changes, so a transaction of any size that only appends stays atomic.
    fn spill_blocks(&mut self) -> VfsResult<()> {
        let (Some(writer), Some(changes)) = (&mut self.writer, &mut self.changes) else {
            return Ok(());
        };
        if changes.blocks.len() < writer.next_spill_block_count {
            return Ok(());
        }
        let mut appended = changes.split_off(writer.committed_size);
        writer.next_spill_block_count = changes.blocks.len() + SPILL_BLOCK_COUNT;
        if changes.file_size <= writer.committed_size {
            return Ok(());
        }
        self.commit_blocks(&appended).map_err(|error| {
            self.release_lock();
            self.changes.as_mut().expect("a write is open").absorb_changes(&mut appended);
            // Whatever became of these blocks, the transaction did not commit.
            Error::Unavailable(format!("cannot send part of a large transaction: {error}")).into()
        })
    }

    /// Makes `blocks` part of the view, but not of the file, and keeps the lock.
    fn commit_blocks(&mut self, blocks: &WriteSet) -> Result<()> {
        self.wait_for_base()?;
        encode_blocks(self.reader.get_mut(), &self.view, blocks, &mut self.writes);
        let ticket = self.submit_writes(blocks, AfterCommit::Keep)?;
        self.view.lsn = self.wait_for_commit(ticket)?;
        self.view.file_size = blocks.file_size;
        Ok(())
    }

    /// Ends the write transaction. Outside a writer queue, it passes the lock on, and then waits
    /// until the commit is durable.
    pub fn commit_changes(&mut self) -> VfsResult<()> {
        let result = match self.pipeline {
            Some(_) => self.add_to_group(),
            None => self.commit_transaction(),
        };
        self.end_write();
        result.inspect_err(|_| self.is_page_cache_stale = true)
    }

    fn commit_transaction(&mut self) -> VfsResult<()> {
        let (Some(changes), Some(writer)) = (self.changes.take(), &self.writer) else {
            return Ok(());
        };
        let is_unchanged = changes.is_unchanged(writer.committed_size);
        // Without `consistency`, an embedded primary has confirmed its role as the transaction began.
        if is_unchanged && !self.store.is_attached() && self.options.follows_primary {
            self.release_lock();
            return Ok(self.wait_for_base()?);
        }
        self.commit_durably(&changes, is_unchanged)?;
        self.writer.as_mut().expect("it was read above").committed_size = changes.file_size;
        Ok(())
    }

    /// Commits `changes`, and makes them part of the view.
    fn commit_durably(&mut self, changes: &WriteSet, is_unchanged: bool) -> Result<Lsn> {
        let base_commit_lsn = self.commit_lsn;
        let ticket = self.submit_version(changes, is_unchanged)?;
        let lsn = self.wait_for_commit(ticket)?;
        self.view.lsn = lsn;
        self.view.file_size = changes.file_size;
        self.commit_lsn = if is_unchanged { base_commit_lsn } else { Some(lsn) };
        Ok(lsn)
    }

    /// Commits `changes` as a new version of the file, and passes the lock on. If `is_unchanged`, the
    /// commit is empty, and only proves that the reads were current.
    fn submit_version(&mut self, changes: &WriteSet, is_unchanged: bool) -> Result<CommitTicket> {
        if !is_unchanged {
            encode_version(self.reader.get_mut(), &self.view, changes, &mut self.writes);
        }
        // The primary would copy the pending changes if they were still shared.
        self.view.pending_changes = None;
        self.commit_lsn = None;
        let result = self.submit_writes(changes, AfterCommit::Release);
        // The commit's outcome covers that of its base.
        self.base = None;
        result
    }

    /// Submits and clears `self.writes`, which encodes `changes`.
    fn submit_writes(&mut self, changes: &WriteSet, after: AfterCommit) -> Result<CommitTicket> {
        let timeout = compute_commit_timeout(self.options.timeout, changes.blocks.len());
        let mut writes = std::mem::take(&mut self.writes);
        self.check_lock()?;
        let result = self.get_lock().submit(&writes, after, timeout);
        self.holds_lock = result.is_ok() && after == AfterCommit::Keep;
        self.hold_position.commit_count += 1;
        if writes.as_bytes().len() <= MAX_SPARE_WRITE_BYTES {
            writes.clear();
            self.writes = writes;
        }
        result
    }

    fn wait_for_commit(&mut self, ticket: CommitTicket) -> Result<Lsn> {
        self.poll_commit(ticket, Duration::MAX).expect("a commit has a deadline")
    }

    /// Waits up to `timeout` for the outcome of `ticket`.
    pub fn poll_commit(&mut self, ticket: CommitTicket, timeout: Duration) -> Option<Result<Lsn>> {
        let outcome = self.get_lock().poll_commit(ticket, timeout)?;
        Some(outcome.inspect(|&lsn| self.reader.get_mut().advance_token(lsn)))
    }

    fn add_to_group(&mut self) -> VfsResult<()> {
        if !self.is_writing() {
            return Ok(());
        } else if !self.pipeline_mut().may_commit {
            return Err(VfsError::Refused("a queued transaction must not commit".into()));
        }
        // SQLite can undo neither of these after this call, so the group must be durable first.
        let must_wait = self.pipeline_mut().writes_other_database || self.may_change_schema();
        let mut changes = self.changes.take().expect("a write is open");
        self.pipeline_mut().group.absorb_changes(&mut changes);
        if must_wait {
            self.commit_group()?;
        }
        Ok(())
    }

    fn may_change_schema(&mut self) -> bool {
        !self.is_header_field_unchanged(SCHEMA_COOKIE_OFFSET).unwrap_or(false)
    }

    /// Commits the queue's group, and waits until it is durable.
    pub fn commit_group(&mut self) -> Result<Lsn> {
        let group = std::mem::take(&mut self.pipeline_mut().group);
        let outcome = self.commit_durably(&group, group.is_unchanged(self.view.file_size));
        self.pipeline_mut().group.file_size = self.view.file_size;
        self.pipeline_mut().outcome.insert(outcome).clone()
    }

    /// Commits the queue's group, without waiting for the log.
    pub fn submit_group(&mut self) -> Result<CommitTicket> {
        let group = std::mem::take(&mut self.pipeline_mut().group);
        self.submit_version(&group, group.is_unchanged(self.view.file_size))
    }
}
