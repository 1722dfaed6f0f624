//! The newest changes, in memory. One thread writes at a time while any number read.
//!
//! Nothing here is durable: the log service keeps these changes until they are in a run.

use std::collections::hash_map;
use std::hint::black_box;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use bytes::Bytes;
use parking_lot::RwLock;
use porthold_core::{Lsn, PageId, PageRange, Patch, PatchView, Result, ShardBatch};
use porthold_server::{sort_by_integer_key, yield_cpu_if_due};
use rustc_hash::FxHashMap;

use super::discards::Discards;
use super::entry::{Entry, is_checkpoint_due, visit_patches};
use super::layer::PageBuilder;
use super::run_writer::RunWriter;

/// Separate locks, so that a read rarely meets the writer even while it catches up.
const PARTITION_COUNT: usize = 256;
/// The memory that a page takes besides its entries.
const KEY_OVERHEAD_BYTES: usize = 40;
/// The memory of an aligned discarded range: its slot in a hash table, and its list of LSNs.
const DISCARD_BYTES: usize = 112;
/// The most entries that are inserted in one hold of a partition's lock, in about 20 us.
const MAX_ENTRIES_PER_LOCK: usize = 128;
/// The entries of this many pages are loaded together, so that their cache misses overlap.
const PREFETCHED_PAGES: usize = 32;

#[derive(Debug)]
pub(super) struct Memtable {
    pub start_lsn: Lsn,
    /// Every change through this LSN is present. Later ones may be present in part.
    end_lsn: AtomicU64,
    size_bytes: AtomicUsize,
    partitions: Vec<RwLock<Partition>>,
    pub discards: RwLock<Discards>,
}

/// Most pages change once in a memtable's life. Those need no allocation of their own.
#[derive(Debug, Default)]
struct Partition {
    slots: FxHashMap<PageId, Slot>,
    first_entries: Vec<u8>,
    /// The LSN and the patch of entries that stay in the buffer of their batch.
    shared_entries: Vec<(Lsn, Bytes)>,
    histories: Vec<History>,
}

#[derive(Clone, Copy, Debug)]
enum Slot {
    /// The page's only entry, in `first_entries`.
    Single { offset: u32, length: u16 },
    /// The page's only entry, as an index in `shared_entries`.
    Shared(u32),
    /// An index in `histories`.
    Several(u32),
}

impl Partition {
    /// Removes every entry, and keeps the buffers.
    fn clear(&mut self) {
        self.slots.clear();
        self.first_entries.clear();
        self.shared_entries = Vec::new();
        self.histories = Vec::new();
    }

    fn count_buffer_bytes(&self) -> usize {
        self.slots.capacity() * size_of::<(PageId, Slot)>() + self.first_entries.capacity()
    }

    /// Adds `entry`, and returns whether its page is new. `discard_lsn` is the page's last discard.
    fn push(
        &mut self,
        entry: Entry<'_>,
        discard_lsn: Option<Lsn>,
        shared_batch: Option<&ShardBatch>,
    ) -> Result<bool> {
        let slot = self.slots.entry(entry.page);
        let is_new = matches!(slot, hash_map::Entry::Vacant(_));
        let next_history = Slot::Several(self.histories.len() as u32);
        if is_new
            && discard_lsn.is_none()
            && let Some(batch) = shared_batch
        {
            slot.insert_entry(Slot::Shared(self.shared_entries.len() as u32));
            self.shared_entries.push((entry.lsn, batch.share_patch(entry.patch)));
            return Ok(true);
        }
        if is_new
            && discard_lsn.is_none()
            && let Ok(offset) = self.first_entries.len().try_into()
            && let Ok(length) = entry.count_bytes().try_into()
        {
            slot.insert_entry(Slot::Single { offset, length });
            entry.encode(&mut self.first_entries);
            return Ok(true);
        }
        let history = match *slot.or_insert(next_history) {
            Slot::Several(index) if !is_new => &mut self.histories[index as usize],
            Slot::Several(_) => self.histories.push_mut(History::default()),
            single => {
                let mut history = History::default();
                self.visit_entries(entry.page, single, |first| history.push(first))?;
                self.slots.insert(entry.page, next_history);
                self.histories.push_mut(history)
            }
        };
        if discard_lsn > Some(history.last_lsn) {
            history.push(entry.prepend_zeroing(&mut Patch::default())?)?;
        } else {
            history.push(entry)?;
        }
        Ok(is_new)
    }

    /// Loads the start of the entries at `slot` into the processor's cache.
    fn prefetch_entries(&self, slot: Slot) {
        if let Slot::Single { offset, length } = slot {
            let entry = &self.first_entries[offset as usize..][..length.into()];
            black_box(entry[0] ^ entry[entry.len() / 2] ^ entry[entry.len() - 1]);
        }
    }

    /// Calls `visit` with each entry of `page`, whose slot is `slot`, oldest first.
    fn visit_entries(
        &self,
        page: PageId,
        slot: Slot,
        mut visit: impl FnMut(Entry<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut entries = match slot {
            Slot::Single { offset, length } => {
                &self.first_entries[offset as usize..][..length.into()]
            }
            Slot::Shared(index) => {
                let (lsn, patch) = &self.shared_entries[index as usize];
                return visit(Entry { page, lsn: *lsn, patch });
            }
            Slot::Several(index) => &self.histories[index as usize].entries,
        };
        while let Some(entry) = Entry::split_first(&mut entries)? {
            visit(entry)?;
        }
        Ok(())
    }

    /// Calls `visit` with the patches of `page` through `lsn`, oldest first, and returns the LSN of
    /// the last.
    fn visit_patches(
        &self,
        page: PageId,
        lsn: Lsn,
        mut visit: impl FnMut(PatchView<'_>),
    ) -> Result<Option<Lsn>> {
        let Some(&slot) = self.slots.get(&page) else { return Ok(None) };
        if let Slot::Several(index) = slot {
            let entries = self.histories[index as usize].visit_checkpoint(lsn, &mut visit);
            return visit_patches(entries, page, lsn, visit);
        }
        let mut entry_lsn = None;
        self.visit_entries(page, slot, |entry| {
            if entry.lsn <= lsn {
                visit(PatchView::parse(entry.patch)?);
                entry_lsn = Some(entry.lsn);
            }
            Ok(())
        })?;
        Ok(entry_lsn)
    }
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

    /// Visits the last checkpoint that a read at `lsn` can use, and returns the entries after it.
    fn visit_checkpoint(&self, lsn: Lsn, visit: impl FnOnce(PatchView<'_>)) -> &[u8] {
        let usable_count =
            self.checkpoints.partition_point(|checkpoint| checkpoint.next_lsn <= lsn);
        let Some(checkpoint) = self.checkpoints[..usable_count].last() else {
            return &self.entries;
        };
        visit(checkpoint.patch.view());
        &self.entries[checkpoint.offset..]
    }
}

/// The empty buffers of a flushed memtable. Growing new ones, with their page faults, takes as long as
/// inserting the entries.
#[derive(Debug)]
pub(super) struct MemtableBuffers(Vec<RwLock<Partition>>);

impl Default for MemtableBuffers {
    fn default() -> Self {
        Self((0..PARTITION_COUNT).map(|_| RwLock::default()).collect())
    }
}

impl Memtable {
    pub fn new(start_lsn: Lsn, MemtableBuffers(partitions): MemtableBuffers) -> Self {
        Self {
            start_lsn,
            end_lsn: AtomicU64::new(start_lsn.0),
            size_bytes: AtomicUsize::new(0),
            partitions,
            discards: RwLock::default(),
        }
    }

    /// Returns the buffers for another memtable, unless their capacity exceeds `max_bytes`.
    pub fn into_buffers(self, max_bytes: usize) -> Option<MemtableBuffers> {
        let mut capacity_bytes = 0;
        for partition in &self.partitions {
            let mut partition = partition.write();
            partition.clear();
            capacity_bytes += partition.count_buffer_bytes();
        }
        (capacity_bytes <= max_bytes).then_some(MemtableBuffers(self.partitions))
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
        self.partitions.iter().map(|partition| partition.read().slots.len() as u64).sum()
    }

    /// Returns whether a page has several entries that a flush at `horizon` would not all fold.
    pub fn has_unfoldable_versions(&self, horizon: Lsn) -> bool {
        let is_unfoldable = |history: &History| history.last_lsn > horizon;
        self.partitions.iter().any(|partition| partition.read().histories.iter().any(is_unfoldable))
    }

    /// Returns the pages that have entries, in no order. It holds no lock between items.
    pub fn list_pages(&self) -> impl Iterator<Item = PageId> {
        self.partitions
            .iter()
            .flat_map(|partition| Vec::from_iter(partition.read().slots.keys().copied()))
    }

    pub fn insert_discard(&self, lsn: Lsn, range: PageRange) {
        let key_count = self.discards.write().insert(range, lsn);
        self.size_bytes.fetch_add(DISCARD_BYTES * key_count, Relaxed);
    }

    /// Moves `entries`, which are in order of LSN, into the memtable. It must have every discard
    /// through the last of them. Given the `shared_batch` that holds their patches, it keeps that
    /// buffer instead of copies.
    pub fn insert_entries(
        &self,
        entries: &mut Vec<Entry<'_>>,
        shared_batch: Option<&ShardBatch>,
    ) -> Result<()> {
        // Releasing a lock waits for the cache misses of every store before it.
        sort_by_integer_key(entries, |entry| locate_partition(entry.page) as u64);
        let groups = entries
            .chunk_by(|left, right| locate_partition(left.page) == locate_partition(right.page));
        let discards = self.discards.read();
        let mut added_bytes = 0;
        for group in groups.flat_map(|group| group.chunks(MAX_ENTRIES_PER_LOCK)) {
            group.iter().for_each(|_| yield_cpu_if_due());
            let mut partition = self.partitions[locate_partition(group[0].page)].write();
            for entry in group {
                black_box(partition.slots.contains_key(&entry.page));
            }
            for &entry in group {
                let discard_lsn = discards.find_last(entry.page, entry.lsn);
                let is_new = partition.push(entry, discard_lsn, shared_batch)?;
                added_bytes += entry.count_bytes() + usize::from(is_new) * KEY_OVERHEAD_BYTES;
            }
        }
        self.size_bytes.fetch_add(added_bytes, Relaxed);
        entries.clear();
        Ok(())
    }

    pub fn add_layer(&self, builder: &mut PageBuilder) -> Result<()> {
        let (page, lsn) = (builder.page, builder.through_lsn);
        let entry_lsn =
            self.partitions[locate_partition(page)]
                .read()
                .visit_patches(page, lsn, |patch| builder.add_patch(patch))?;
        builder.finish_layer(entry_lsn, self.discards.read().find_last(page, lsn));
        Ok(())
    }

    /// Passes every entry to `writer`, in order. The memtable must take no more changes.
    pub fn write_entries(&self, writer: &mut RunWriter<'_>) -> Result<()> {
        let partitions: Vec<_> = self.partitions.iter().map(RwLock::read).collect();
        let mut pages = Vec::with_capacity(partitions.iter().map(|it| it.slots.len()).sum());
        for partition in &partitions {
            pages.extend(partition.slots.iter().map(|(page, slot)| (*page, *slot)));
        }
        sort_by_integer_key(&mut pages, |(page, _)| page.0);
        for chunk in pages.chunks(PREFETCHED_PAGES) {
            for &(page, slot) in chunk {
                partitions[locate_partition(page)].prefetch_entries(slot);
            }
            for &(page, slot) in chunk {
                let partition = &partitions[locate_partition(page)];
                partition.visit_entries(page, slot, |entry| writer.push(entry))?;
            }
        }
        Ok(())
    }
}

fn locate_partition(page: PageId) -> usize {
    let hash = page.0.wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 40;
    hash as usize % PARTITION_COUNT
}
