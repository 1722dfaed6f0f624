//! One connection's transactions. A read transaction is a snapshot, and a write transaction is one
//! atomic commit.

mod commit;
mod durable_reads;
mod slow_reads;
mod write_lock;

use std::cell::RefCell;

use porthold_core::{Lsn, PageWrites, WriteLock};
use porthold_embed::{PageGuard, Position};

pub(crate) use self::commit::Pipeline;
use self::commit::Writer;
use self::slow_reads::HoldPosition;
pub(crate) use self::write_lock::LockState;
use self::write_lock::PendingBase;
use crate::error::{VfsError, VfsResult};
use crate::fetch_buffer::FetchBuffer;
use crate::layout::{BLOCK_BYTES, get_block_offset, get_block_page};
use crate::options::ConnectionOptions;
use crate::reader::{Source, StoreReader};
use crate::snapshot_holder::SnapshotSlot;
use crate::store::{Store, Version};
use crate::view::View;
use crate::write_set::{WriteSet, split_into_blocks};

const HEADER_BYTES: u64 = 100;

pub(crate) struct Session<'a> {
    pub store: &'a Store,
    pub reader: RefCell<StoreReader<'a>>,
    pub options: ConnectionOptions,
    /// The current or last transaction's view.
    view: View,
    /// The last commit in `view`, or `None` before the first transaction.
    commit_lsn: Option<Lsn>,
    /// Whether SQLite's own page cache may differ from `view`.
    is_page_cache_stale: bool,
    is_reading: bool,
    snapshot_slot: SnapshotSlot,
    fetch_buffer: RefCell<FetchBuffer<'a>>,
    /// A prefix of the file, for reads that have no lock or must not fail.
    preloaded_bytes: Vec<u8>,
    /// Present during a write transaction.
    changes: Option<WriteSet>,
    /// Present during a write transaction, except in a writer queue.
    writer: Option<Writer>,
    /// Created at the first write.
    lock: Option<Box<dyn WriteLock>>,
    holds_lock: bool,
    /// That of the last grant, plus the hold's own commits.
    hold_position: HoldPosition,
    /// Whether a script or a writer queue has taken the lock ahead of its transaction. It returns no
    /// result before the transaction's end.
    pub is_lock_reserved: bool,
    /// Whether no code of the application can observe the rows that SQLite reads under the reserved
    /// lock. Those reads do not wait until `base` is durable.
    pub may_read_pending_rows: bool,
    base: Option<PendingBase>,
    /// The file's change counter, less the one that SQLite has under its shared lock.
    counter_shift: u32,
    /// How many more writes load their pages before they take the lock. A miss in a write renews it.
    pub dry_run_count: u32,
    /// Whether writes take no lock, and so can never commit.
    is_dry_run: bool,
    /// Storage for a commit's encoding. Empty between calls.
    writes: PageWrites,
    /// Whether a write transaction is refused if the file has any content, as an import is.
    pub requires_empty_file: bool,
    /// Present while a writer queue holds the write lock for this connection.
    pub pipeline: Option<Pipeline>,
}

impl<'a> Session<'a> {
    pub fn new(
        store: &'a Store,
        options: ConnectionOptions,
        mut snapshot_slot: SnapshotSlot,
    ) -> VfsResult<Self> {
        if let Position::At(lsn) = options.position {
            snapshot_slot.set_snapshot(Some(lsn));
        }
        Ok(Self {
            store,
            reader: store.open_reader()?.into(),
            options,
            view: View::default(),
            commit_lsn: None,
            is_page_cache_stale: false,
            is_reading: false,
            snapshot_slot,
            fetch_buffer: RefCell::default(),
            preloaded_bytes: Vec::new(),
            changes: None,
            writer: None,
            lock: None,
            holds_lock: false,
            hold_position: HoldPosition::default(),
            is_lock_reserved: false,
            may_read_pending_rows: false,
            base: None,
            counter_shift: 0,
            dry_run_count: 0,
            is_dry_run: false,
            writes: PageWrites::default(),
            requires_empty_file: false,
            pipeline: None,
        })
    }

    /// Returns the LSN of the open transaction's snapshot.
    pub fn get_snapshot_lsn(&self) -> Option<Lsn> {
        self.is_reading.then_some(self.view.lsn)
    }

    /// Returns the LSN of the current or last transaction's snapshot, or of its commit.
    pub fn get_view_lsn(&self) -> Lsn {
        self.view.lsn
    }

    /// Returns the number of changed blocks that are not submitted yet.
    pub fn count_pending_blocks(&self) -> usize {
        self.list_own_layers().map(|layer| layer.blocks.len()).sum()
    }

    pub fn get_file_size(&self) -> u64 {
        self.list_own_layers().next().map_or(self.view.file_size, |layer| layer.file_size)
    }

    /// Panics unless a writer queue holds the write lock.
    pub fn pipeline_mut(&mut self) -> &mut Pipeline {
        self.pipeline.as_mut().expect("the queue holds the write lock")
    }

    /// Makes SQLite drop its page cache, and the next transaction reload the view.
    pub fn forget_version(&mut self) {
        (self.view, self.commit_lsn) = (View::default(), None);
    }

    /// Returns, once, whether SQLite must drop its page cache.
    pub fn take_page_cache_staleness(&mut self) -> bool {
        std::mem::take(&mut self.is_page_cache_stale)
    }

    fn set_version(&mut self, Version { view, commit_lsn }: Version) {
        self.is_page_cache_stale |= self.commit_lsn != Some(commit_lsn);
        (self.view, self.commit_lsn) = (view, Some(commit_lsn));
    }

    fn list_own_layers(&self) -> impl Iterator<Item = &WriteSet> {
        self.changes.iter().chain(self.pipeline.as_ref().map(|pipeline| &pipeline.group))
    }

    /// Makes the header readable until the first transaction.
    pub fn preload_header(&mut self) -> VfsResult<()> {
        let ConnectionOptions { position, timeout, .. } = self.options;
        let reader = self.reader.get_mut();
        let lsn = reader.take_snapshot(position, timeout)?;
        (self.view, self.is_reading) = (reader.read_version(lsn, timeout)?.view, true);
        let result = self.preload_bytes(HEADER_BYTES);
        (self.view, self.is_reading) = (View::default(), false);
        self.fetch_buffer.get_mut().end_transaction();
        result
    }

    /// Keeps the file's first `max_length` bytes in memory, until the transaction writes or ends.
    pub fn preload_bytes(&mut self, max_length: u64) -> VfsResult<()> {
        self.wait_for_base()?;
        let (mut bytes, length) = (Vec::new(), self.get_file_size().min(max_length) as usize);
        bytes
            .try_reserve_exact(length)
            .map_err(|_| VfsError::TooLarge(format!("cannot allocate {length} bytes")))?;
        bytes.resize(length, 0);
        self.run_read(|session| session.read_bytes(0, &mut bytes))?;
        self.preloaded_bytes = bytes;
        Ok(())
    }

    pub fn begin_read(&mut self) -> VfsResult<()> {
        self.preloaded_bytes = Vec::new();
        if !self.holds_lock {
            let timeout = self.options.timeout;
            let reader = self.reader.get_mut();
            let lsn = reader.take_read_snapshot(&self.options)?;
            if self.commit_lsn.is_none() || lsn != self.view.lsn {
                let version = reader.read_version(lsn, timeout)?;
                self.set_version(version);
            }
        }
        self.is_reading = true;
        // If SQLite has cached a shifted counter, the difference makes it drop its pages.
        self.counter_shift = 0;
        self.snapshot_slot.set_snapshot(Some(self.view.lsn));
        Ok(())
    }

    /// Fails if a read transaction that began now would include a later commit.
    pub fn check_snapshot_is_current(&self) -> VfsResult<()> {
        let timeout = self.options.timeout;
        let mut reader = self.reader.borrow_mut();
        let lsn = reader.take_read_snapshot(&self.options)?;
        let commit_lsn = reader.read_version(lsn, timeout)?.commit_lsn;
        if self.commit_lsn == Some(commit_lsn) { Ok(()) } else { Err(VfsError::StaleSnapshot) }
    }

    pub fn is_writing(&self) -> bool {
        self.changes.is_some()
    }

    /// Returns whether a write transaction is open outside a writer queue.
    pub fn has_write_lock(&self) -> bool {
        self.writer.is_some()
    }

    pub fn end_read(&mut self) {
        self.end_write();
        self.is_reading = false;
        if !matches!(self.options.position, Position::At(_)) {
            self.snapshot_slot.set_snapshot(None);
        }
        self.preloaded_bytes = Vec::new();
        self.fetch_buffer.get_mut().end_transaction();
        self.forget_pending_view();
    }

    /// Fills `output` and returns whether it lies within the file. The rest is zeroed.
    fn read_bytes(&self, offset: u64, output: &mut [u8]) -> VfsResult<bool> {
        if let Some(bytes) =
            self.preloaded_bytes.get(offset as usize..offset as usize + output.len())
        {
            output.copy_from_slice(bytes);
            return Ok(true);
        }
        let file_size = if self.is_reading { self.get_file_size() } else { 0 };
        let length = file_size.saturating_sub(offset).min(output.len() as u64) as usize;
        output[length..].fill(0);
        let may_fetch = self.pipeline.as_ref().is_none_or(|pipeline| pipeline.may_fetch);
        let read_snapshot = |page, offset, output: &mut [u8]| {
            let reader = &mut *self.reader.borrow_mut();
            if self.holds_lock
                && self.store.is_attached()
                && reader.try_read_under_lock(self.view.lsn, page, offset, output).is_some()
            {
                self.fetch_buffer.borrow_mut().record_read(get_block_offset(page) + offset as u64);
            } else if may_fetch {
                let mut fetch_buffer = self.fetch_buffer.borrow_mut();
                let timeout = self.options.timeout;
                fetch_buffer.read_page(reader, &self.view, (page, offset), output, timeout)?;
            } else {
                reader.try_read(self.view.lsn, page, offset, output).ok_or(VfsError::Miss(page))?;
            }
            Ok::<_, VfsError>(())
        };
        for (index, offset, range) in split_into_blocks(offset, length) {
            let layers = self.list_own_layers();
            self.view.read_block(layers, index, offset, &mut output[range], read_snapshot)?;
        }
        Ok(length == output.len())
    }

    /// Returns the cached block that holds `length` bytes from `offset`, if no copy is needed.
    #[inline]
    pub fn try_pin_block(&self, offset: u64, length: usize) -> Option<PageGuard<'a>> {
        self.fetch_buffer.borrow_mut().record_read(offset);
        let is_in_one_block = offset % BLOCK_BYTES + length as u64 <= BLOCK_BYTES;
        if !is_in_one_block
            || offset + length as u64 > self.view.file_size
            || self.list_own_layers().next().is_some()
            || self.view.pending_changes.is_some()
        {
            return None;
        }
        // A node may reuse a frame at any time, so its pages are only copied (invariant 18).
        let Source::Embedded(compute) = self.reader.borrow().source else { return None };
        let snapshot = compute.cache().snapshot_at(self.view.lsn).ok()?;
        snapshot.try_read_page(get_block_page(offset / BLOCK_BYTES))
    }
}
