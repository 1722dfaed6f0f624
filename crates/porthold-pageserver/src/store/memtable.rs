//! The newest changes, in memory. One thread writes at a time while any number read.
//!
//! Nothing here is durable: the log service keeps these changes until they are in a run.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::RwLock;
use porthold_core::{CommitView, Lsn, PageId, Patch, Result};
use rustc_hash::FxHashMap;

use super::discards::Discards;
use super::entry::{Entry, is_checkpoint_due, visit_patches};
use super::layer::PageBuilder;
use super::run_writer::RunWriter;

/// Separate locks, so that a read rarely meets the writer even while it catches up.
const PARTITION_COUNT: usize = 256;
/// The memory that a page or an aligned discarded range takes besides its entries.
const KEY_OVERHEAD_BYTES: usize = 96;

#[derive(Debug)]
pub(super) struct Memtable {
    pub start_lsn: Lsn,
    /// Every change through this LSN is present. Later ones may be present in part.
    end_lsn: AtomicU64,
    size_bytes: AtomicUsize,
    partitions: Vec<RwLock<FxHashMap<PageId, History>>>,
    pub discards: RwLock<Discards>,
}

/// The changes to one page.
#[derive(Debug, Default)]
struct History {
    entries: Vec<u8>,
    last_lsn: Lsn,
    checkpoints: Vec<Checkpoint>,
}

/// The fold of the entries before `offset`.
#[derive(Debug)]
struct Checkpoint {
    offset: usize,
    /// The LSN of the entry at `offset`.
    next_lsn: Lsn,
    patch: Patch,
}

impl History {
    fn push(&mut self, entry: Entry<'_>) -> Result<()> {
        let previous = self.checkpoints.last();
        let recent = &self.entries[previous.map_or(0, |checkpoint| checkpoint.offset)..];
        let previous_patch = previous.map(|checkpoint| &checkpoint.patch);
        if is_checkpoint_due(recent.len(), previous_patch) {
            let mut patch = previous_patch.cloned().unwrap_or_default();
            visit_patches(recent, entry.page, entry.lsn, |newer| patch.fold(newer))?;
            let offset = self.entries.len();
            self.checkpoints.push(Checkpoint { offset, next_lsn: entry.lsn, patch });
        }
        entry.encode(&mut self.entries);
        self.last_lsn = entry.lsn;
        Ok(())
    }

    fn apply(&self, page: PageId, lsn: Lsn, image: &mut [u8]) -> Result<Option<Lsn>> {
        let usable_count =
            self.checkpoints.partition_point(|checkpoint| checkpoint.next_lsn <= lsn);
        let mut entries = &self.entries[..];
        if let Some(checkpoint) = self.checkpoints[..usable_count].last() {
            checkpoint.patch.view().apply_to_slice(0, image);
            entries = &entries[checkpoint.offset..];
        }
        visit_patches(entries, page, lsn, |patch| patch.apply_to_slice(0, image))
    }
}

impl Memtable {
    pub fn new(start_lsn: Lsn) -> Self {
        Self {
            start_lsn,
            end_lsn: AtomicU64::new(start_lsn.0),
            size_bytes: AtomicUsize::new(0),
            partitions: (0..PARTITION_COUNT).map(|_| RwLock::default()).collect(),
            discards: RwLock::default(),
        }
    }

    pub fn get_end_lsn(&self) -> Lsn {
        Lsn(self.end_lsn.load(Acquire))
    }

    /// Makes the changes through `lsn` visible.
    pub fn publish(&self, lsn: Lsn) {
        self.end_lsn.store(lsn.0, Release);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes.load(Relaxed)
    }

    pub fn count_pages(&self) -> u64 {
        self.partitions.iter().map(|partition| partition.read().len() as u64).sum()
    }

    /// Adds the discards of `commit`, and its changes to the pages that `is_owned` accepts.
    pub fn insert_commit(
        &self,
        lsn: Lsn,
        commit: CommitView<'_>,
        is_owned: impl Fn(PageId) -> bool,
    ) -> Result<()> {
        let mut added_bytes = 0;
        for range in commit.discards() {
            added_bytes += KEY_OVERHEAD_BYTES * self.discards.write().insert(range, lsn);
        }
        let discards = self.discards.read();
        for (page, patch) in commit.pages().filter(|(page, _)| is_owned(*page)) {
            let entry = Entry { page, lsn, patch };
            let mut partition = self.find_partition(page).write();
            let history = partition.entry(page).or_default();
            added_bytes += entry.count_bytes();
            added_bytes += if history.entries.is_empty() { KEY_OVERHEAD_BYTES } else { 0 };
            if discards.find_last(page, lsn) > Some(history.last_lsn) {
                history.push(entry.prepend_zeroing(&mut Patch::default())?)?;
            } else {
                history.push(entry)?;
            }
        }
        self.size_bytes.fetch_add(added_bytes, Relaxed);
        Ok(())
    }

    pub fn apply(&self, builder: &mut PageBuilder) -> Result<()> {
        let (page, lsn) = (builder.page, builder.through_lsn);
        let partition = self.find_partition(page).read();
        let history = partition.get(&page);
        let entry_lsn =
            history.map_or(Ok(None), |found| found.apply(page, lsn, &mut builder.image))?;
        // The writer takes the discards' lock before a partition's.
        drop(partition);
        builder.finish_layer(entry_lsn, &self.discards.read());
        Ok(())
    }

    /// Passes every entry to `writer`, in order. The memtable must take no more changes.
    pub fn write_entries(&self, writer: &mut RunWriter<'_>) -> Result<()> {
        let partitions: Vec<_> = self.partitions.iter().map(RwLock::read).collect();
        let histories = partitions.iter().flat_map(|partition| partition.iter());
        let mut pages: Vec<_> =
            histories.map(|(page, found)| (*page, &found.entries[..])).collect();
        pages.sort_unstable_by_key(|(page, _)| *page);
        for (_, mut entries) in pages {
            while let Some(entry) = Entry::split_first(&mut entries)? {
                writer.push(entry)?;
            }
        }
        Ok(())
    }

    fn find_partition(&self, page: PageId) -> &RwLock<FxHashMap<PageId, History>> {
        let hash = page.0.wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 40;
        &self.partitions[hash as usize % PARTITION_COUNT]
    }
}
