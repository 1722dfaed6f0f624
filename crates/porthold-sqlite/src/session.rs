//! One connection's transactions. A read transaction is a snapshot, and a write transaction is one
//! atomic commit.

use std::cell::RefCell;

use porthold_core::{Error, Lsn, MAX_RECORD_BYTES, PAGE_SIZE};
use porthold_embed::{CommitChain, PageGuard, Transaction};

use crate::difference::{encode_blocks, encode_version};
use crate::error::{VfsError, VfsResult};
use crate::fetch_buffer::FetchBuffer;
use crate::layout::{BLOCK_BYTES, get_block_page};
use crate::options::ConnectionOptions;
use crate::reader::{Source, StoreReader};
use crate::store::{Store, Version, create_commit_deadline};
use crate::view::View;
use crate::write_lock::{Ticket, WriteGuard};
use crate::write_set::{SECTOR_BYTES, WriteSet, split_into_blocks};

/// Appended blocks are sent to the log whenever a transaction has buffered this many more.
const SPILL_BLOCK_COUNT: usize = 1024;
/// The most blocks in one commit, with room for the record's headers.
const MAX_BLOCK_COUNT: usize = MAX_RECORD_BYTES / PAGE_SIZE / 16 * 15;
/// The write and read format versions in SQLite's header: 1 for a rollback journal, 2 for WAL.
const FORMAT_VERSION_RANGE: std::ops::Range<usize> = 18..20;
const HEADER_BYTES: u64 = 100;
const CHANGE_COUNTER_OFFSET: u64 = 24;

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
    fetch_buffer: RefCell<FetchBuffer<'a>>,
    /// A prefix of the file, for reads that have no lock or must not fail.
    preloaded_bytes: Vec<u8>,
    /// Present during a write transaction.
    changes: Option<WriteSet>,
    /// Present during a write transaction, except in a writer queue.
    writer: Option<Writer>,
    /// The write lock, if it was taken ahead of the next write transaction.
    pub reserved_guard: Option<WriteGuard>,
    /// Whether a write transaction is refused if the file has any content, as an import is.
    pub requires_empty_file: bool,
    /// Present while a writer queue holds the write lock for this connection.
    pub pipeline: Option<Pipeline>,
}

struct Writer {
    _guard: WriteGuard,
    /// `None` after a failed commit, which may yet change the blocks that differences are taken from.
    chain: Option<CommitChain>,
    /// The file's size for everyone else. Spilled blocks lie between it and the view's size.
    committed_size: u64,
    next_spill_block_count: usize,
}

/// The writer queue's control over its connection.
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
    /// Runs once `group` has the transaction's changes, before SQLite commits its other databases.
    /// An error rolls those back.
    pub commit_hook: Option<CommitHook>,
    /// The result of `commit_hook`, once it has run.
    pub hook_outcome: Option<Result<Lsn, Error>>,
}

pub(crate) type CommitHook = Box<dyn FnOnce(&mut Session<'_>) -> Result<Lsn, Error> + Send>;

impl<'a> Session<'a> {
    pub fn new(store: &'a Store, options: ConnectionOptions) -> VfsResult<Self> {
        Ok(Self {
            store,
            reader: store.open_reader()?.into(),
            options,
            view: View::default(),
            commit_lsn: None,
            is_page_cache_stale: false,
            is_reading: false,
            fetch_buffer: RefCell::default(),
            preloaded_bytes: Vec::new(),
            changes: None,
            writer: None,
            reserved_guard: None,
            requires_empty_file: false,
            pipeline: None,
        })
    }

    /// Returns the LSN of the open transaction's snapshot.
    pub fn get_snapshot_lsn(&self) -> Option<Lsn> {
        self.is_reading.then_some(self.view.lsn)
    }

    /// Returns the last durable commit at the start of the transaction, or of the queue's turn.
    pub fn get_commit_lsn(&self) -> Option<Lsn> {
        self.commit_lsn
    }

    /// Returns the number of changed blocks that are not durable yet.
    pub fn count_pending_blocks(&self) -> usize {
        let layers = self.list_own_layers().chain(self.view.layers.iter().map(AsRef::as_ref));
        layers.map(|layer| layer.blocks.len()).sum()
    }

    pub fn get_file_size(&self) -> u64 {
        self.list_own_layers().next().map_or(self.view.file_size, |layer| layer.file_size)
    }

    /// Returns the view, for the writer queue to maintain.
    pub fn view_mut(&mut self) -> &mut View {
        &mut self.view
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

    pub fn set_version(&mut self, Version { view, commit_lsn }: Version) {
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
        let (mut bytes, length) = (Vec::new(), self.get_file_size().min(max_length) as usize);
        bytes
            .try_reserve_exact(length)
            .map_err(|_| VfsError::TooLarge(format!("cannot allocate {length} bytes")))?;
        bytes.resize(length, 0);
        self.read_bytes(0, &mut bytes)?;
        self.preloaded_bytes = bytes;
        Ok(())
    }

    pub fn begin_read(&mut self) -> VfsResult<()> {
        self.preloaded_bytes = Vec::new();
        if self.pipeline.is_none() {
            let ConnectionOptions { position, timeout, .. } = self.options;
            let reader = self.reader.get_mut();
            let lsn = reader.take_read_snapshot(position, timeout)?;
            if self.commit_lsn.is_none() || lsn != self.view.lsn {
                let version = reader.read_version(lsn, timeout)?;
                self.set_version(version);
            }
        }
        self.is_reading = true;
        Ok(())
    }

    /// Fails if a read transaction that began now would include a later commit.
    pub fn check_snapshot_is_current(&self) -> VfsResult<()> {
        let ConnectionOptions { position, timeout, .. } = self.options;
        let mut reader = self.reader.borrow_mut();
        let lsn = reader.take_read_snapshot(position, timeout)?;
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

    /// Returns whether the header's change counter is that from before the write transaction.
    /// Phase one of every commit increments it, and a rollback restores it.
    #[cold]
    pub fn has_original_change_counter(&mut self) -> VfsResult<bool> {
        // `spill_blocks` can have moved a new file's header into the snapshot.
        if self.writer.as_ref().is_some_and(|writer| writer.committed_size == 0) {
            return Ok(self.get_file_size() == 0);
        }
        let read_counter = |session: &Self| {
            let mut counter = [0; size_of::<u32>()];
            session.read_bytes(CHANGE_COUNTER_OFFSET, &mut counter).map(|_| counter)
        };
        self.preloaded_bytes = Vec::new();
        let current_counter = read_counter(self)?;
        let changes = self.changes.take();
        let original_counter = read_counter(self);
        self.changes = changes;
        Ok(current_counter == original_counter?)
    }

    pub fn end_read(&mut self) {
        self.end_write();
        self.is_reading = false;
        self.preloaded_bytes = Vec::new();
        self.fetch_buffer.get_mut().end_transaction();
    }

    /// Fills `output` and returns whether it lies within the file. The rest is zeroed.
    pub fn read_bytes(&self, offset: u64, output: &mut [u8]) -> VfsResult<bool> {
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
            if may_fetch {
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
        {
            return None;
        }
        // A node may reuse a frame at any time, so its pages are only copied (invariant 18).
        let Source::Embedded(compute) = self.reader.borrow().source else { return None };
        let snapshot = compute.cache().snapshot_at(self.view.lsn).ok()?;
        snapshot.try_read_page(get_block_page(offset / BLOCK_BYTES))
    }

    pub fn begin_write(&mut self, ticket: Ticket) -> VfsResult<()> {
        self.preloaded_bytes = Vec::new();
        if self.pipeline.is_none() {
            let lock = &self.store.write_lock;
            let guard = self.reserved_guard.take().or_else(|| lock.try_acquire(ticket));
            let guard = guard.ok_or(VfsError::Locked)?;
            let (chain, version) = self.store.begin_chain(self.options.timeout)?;
            if self.commit_lsn != Some(version.commit_lsn) {
                return Err(VfsError::StaleSnapshot);
            }
            if self.requires_empty_file && version.view.file_size > 0 {
                return Err(VfsError::Refused("the database is not empty".into()));
            }
            self.set_version(version);
            self.writer = Some(Writer {
                _guard: guard,
                chain: Some(chain),
                committed_size: self.view.file_size,
                next_spill_block_count: SPILL_BLOCK_COUNT,
            });
        }
        self.changes = Some(WriteSet::new(self.get_file_size()));
        Ok(())
    }

    /// Discards whatever is not committed, and releases the write lock.
    pub fn end_write(&mut self) {
        if let (Some(_), Some(pipeline)) = (self.changes.take(), &mut self.pipeline) {
            pipeline.has_discarded_changes = true;
        }
        if let Some(writer) = self.writer.take() {
            self.view.file_size = writer.committed_size;
        }
    }

    pub fn write_bytes(&mut self, offset: u64, bytes: &[u8]) -> VfsResult<()> {
        let changes = self.prepare_change([offset, offset + bytes.len() as u64])?;
        changes.write_bytes(offset, bytes);
        // The backup API copies the header of a WAL-mode file, which would then need shared memory.
        if offset == 0 && bytes[FORMAT_VERSION_RANGE] == [2, 2] {
            let header = changes.blocks.get_mut(&0).expect("the block was written");
            header.bytes[FORMAT_VERSION_RANGE].fill(1);
            self.is_page_cache_stale = true;
        }
        self.spill_blocks()?;
        let block_count: usize = self.list_own_layers().map(|layer| layer.blocks.len()).sum();
        if block_count > MAX_BLOCK_COUNT {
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
        let transaction = encode_blocks(self.store, &self.view, self.view.lsn, &appended);
        match commit_durably(self.store, self.options, writer, transaction, &appended) {
            Ok(lsn) => (self.view.lsn, self.view.file_size) = (lsn, appended.file_size),
            Err(error) => {
                changes.absorb_changes(&mut appended);
                // Whatever became of these blocks, the transaction did not commit.
                let text = format!("cannot send part of a large transaction: {error}");
                return Err(Error::Unavailable(text).into());
            }
        }
        Ok(())
    }

    /// Ends the write transaction. Outside a writer queue, it returns once the commit is durable,
    /// and holds the write lock until then, so that no connection sees a commit before that.
    pub fn commit_changes(&mut self) -> VfsResult<()> {
        let result = self.try_commit_changes();
        self.end_write();
        result.inspect_err(|_| self.is_page_cache_stale = true)
    }

    /// Runs the pipeline's `commit_hook`, if it has one.
    pub fn run_commit_hook(&mut self) -> Result<(), Error> {
        let Some(hook) = self.pipeline_mut().commit_hook.take() else { return Ok(()) };
        let outcome = hook(self);
        self.pipeline_mut().hook_outcome.insert(outcome).clone().map(drop)
    }

    fn try_commit_changes(&mut self) -> VfsResult<()> {
        let Some(changes) = &mut self.changes else { return Ok(()) };
        if let Some(pipeline) = &mut self.pipeline {
            if !pipeline.may_commit {
                return Err(VfsError::Refused("a queued transaction must not commit".into()));
            }
            pipeline.group.absorb_changes(changes);
            return Ok(self.run_commit_hook()?);
        }
        let writer = self.writer.as_mut().expect("a write transaction has a writer or a pipeline");
        if !changes.is_unchanged(writer.committed_size) {
            let transaction = encode_version(self.store, &self.view, self.view.lsn, changes);
            let lsn = commit_durably(self.store, self.options, writer, transaction, changes)?;
            (self.view.lsn, self.commit_lsn) = (lsn, Some(lsn));
            writer.committed_size = changes.file_size;
        }
        Ok(())
    }
}

fn commit_durably(
    store: &Store,
    options: ConnectionOptions,
    writer: &mut Writer,
    transaction: Transaction,
    changes: &WriteSet,
) -> Result<Lsn, Error> {
    let deadline = create_commit_deadline(options.timeout, changes.blocks.len());
    let mut chain = (writer.chain.take())
        .ok_or_else(|| Error::Unavailable("an earlier part of the transaction failed".into()))?;
    let lsn = store.block_on(async { chain.submit(transaction, deadline).await?.wait().await })?;
    writer.chain = Some(chain);
    Ok(lsn)
}
