//! Writes a run from sorted entries, folding the versions that are below the horizon.

use bytes::BufMut;
use porthold_core::{
    BloomFilter, FileFormat, Lineage, LogPosition, Lsn, PAGE_SIZE, PageId, Patch, PatchView,
    Result, RunningChecksum, compute_checksum,
};
use porthold_server::yield_cpu_if_due;

use super::directory::{Directory, PendingFile};
use super::discards::SortedDiscards;
use super::entry::{Entry, is_checkpoint_due, visit_patches};
use super::run::{RUN_FORMAT, encode_trailer};
use super::run_index::{BlockKey, BlockLocation, RunIndex};

/// What a new run covers.
pub(super) struct RunPlan<'a> {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub horizon: Lsn,
    pub lineage: &'a Lineage,
    /// See [`RunIndex::required_end`].
    pub required_end: Option<LogPosition>,
    /// An upper bound, which sizes the filter.
    pub max_page_count: u64,
    /// Every discard of the interval.
    pub discards: SortedDiscards,
}

pub(super) struct RunWriter<'a> {
    blocks: BlockWriter<'a>,
    /// The key of the last entry pushed.
    previous: Option<BlockKey>,
    /// Whether `folded` holds the entries of `previous`'s page, all at or below the horizon.
    is_folding: bool,
    folded: Patch,
}

impl<'a> RunWriter<'a> {
    pub fn create(directory: &'a Directory, plan: RunPlan<'_>) -> Result<Self> {
        let horizon = plan.horizon.max(plan.required_end.unwrap_or_default().lsn).min(plan.end_lsn);
        // A later run keeps the epoch of its start, which proves that it continues the one before.
        let oldest_lsn = if plan.start_lsn == Lsn(0) { horizon } else { plan.start_lsn };
        let lineage = plan.lineage.keep_through(plan.end_lsn).keep_from(oldest_lsn);
        let index = RunIndex {
            shard: directory.identity.shard,
            shard_count: directory.identity.shard_count,
            start_lsn: plan.start_lsn,
            end_lsn: plan.end_lsn,
            horizon,
            lineage: Lineage::from_iter(lineage.list_epochs()),
            required_end: plan.required_end.filter(|end| end.lsn > plan.end_lsn),
            page_count: 0,
            folded_bytes: 0,
            block_keys: Vec::new(),
            block_locations: Vec::new(),
            filter: BloomFilter::with_capacity(plan.max_page_count),
            discards: plan.discards.collect(horizon),
        };
        let mut file = directory.create_file()?;
        let format = FileFormat { version: index.get_version(), ..RUN_FORMAT };
        file.append(&format.encode_header(directory.identity.database))?;
        let blocks = BlockWriter {
            file,
            index,
            block: Vec::new(),
            entries_offset: 0,
            checkpoint: Patch::default(),
            last_page: None,
            new_pages: Vec::new(),
        };
        Ok(Self { blocks, previous: None, is_folding: false, folded: Patch::default() })
    }

    /// Adds the next entry in order of page and LSN.
    pub fn push(&mut self, entry: Entry<'_>) -> Result<()> {
        yield_cpu_if_due();
        let key = Some((entry.page, entry.lsn));
        assert!(self.previous <= key, "entry {key:?} follows {:?}", self.previous);
        let previous_lsn = self.previous.filter(|key| key.0 == entry.page).map(|key| key.1);
        let is_collectable = entry.lsn <= self.blocks.index.horizon;
        if previous_lsn.is_none() || !is_collectable {
            self.write_folded()?;
        }
        self.previous = key;
        let follows_discard =
            self.blocks.index.discards.find_last(entry.page, entry.lsn) > previous_lsn;
        if is_collectable {
            if follows_discard {
                self.folded.zero_page();
            }
            self.folded.fold(PatchView::parse(entry.patch)?);
            self.is_folding = true;
            Ok(())
        } else if follows_discard {
            self.blocks.push(entry.prepend_zeroing(&mut Patch::default())?)
        } else {
            self.blocks.push(entry)
        }
    }

    /// Writes the index, and returns it with the file, which is not yet durable.
    pub fn finish(mut self) -> Result<(PendingFile<'a>, RunIndex)> {
        self.write_folded()?;
        self.blocks.finish_block()?;
        let BlockWriter { mut file, index, .. } = self.blocks;
        let mut checksum = RunningChecksum::default();
        index.encode_in_parts(|part| {
            checksum.add_bytes(part);
            file.append(part)
        })?;
        file.append(&encode_trailer(index.get_blocks_end(), checksum.get_value()))?;
        Ok((file, index))
    }

    /// Keeps the page's newest version at or below the horizon (invariant 10), unless that version
    /// is a discard, which the index keeps.
    fn write_folded(&mut self) -> Result<()> {
        if let (true, Some((page, lsn))) = (std::mem::take(&mut self.is_folding), self.previous) {
            let index = &self.blocks.index;
            if index.discards.find_last(page, index.horizon) <= Some(lsn) {
                self.blocks.push(Entry { page, lsn, patch: self.folded.view().as_bytes() })?;
            }
            self.folded.clear();
        }
        Ok(())
    }
}

struct BlockWriter<'a> {
    file: PendingFile<'a>,
    index: RunIndex,
    /// The open block, or empty before the first entry.
    block: Vec<u8>,
    entries_offset: usize,
    /// The open block's checkpoint.
    checkpoint: Patch,
    last_page: Option<PageId>,
    /// The pages that start in the open block. One loop adds them to the filter, so that their cache
    /// misses overlap.
    new_pages: Vec<PageId>,
}

impl BlockWriter<'_> {
    fn push(&mut self, entry: Entry<'_>) -> Result<()> {
        let entry_bytes = self.block.len() - self.entries_offset;
        let is_full = if self.last_page == Some(entry.page) {
            is_checkpoint_due(entry_bytes, Some(&self.checkpoint))
        } else {
            // A new page needs no checkpoint, and its readers should not pay for this block's.
            is_checkpoint_due(self.block.len(), None)
        };
        if self.block.is_empty() || is_full {
            self.start_block(entry)?;
        }
        if self.last_page.replace(entry.page) != Some(entry.page) {
            self.new_pages.push(entry.page);
            self.index.page_count += 1;
            self.index.folded_bytes += entry.count_bytes() as u64;
        }
        entry.encode(&mut self.block);
        Ok(())
    }

    fn start_block(&mut self, first: Entry<'_>) -> Result<()> {
        if self.index.block_keys.last().is_some_and(|(page, _)| *page != first.page) {
            self.checkpoint.clear();
        }
        let patch = PatchView::parse(first.patch)?;
        // A read that uses the checkpoint applies `first` too.
        if patch.is_zeroing() || patch.runs().any(|(_, bytes)| bytes.len() == PAGE_SIZE) {
            self.checkpoint.clear();
        } else if self.last_page == Some(first.page) {
            let entries = &self.block[self.entries_offset..];
            visit_patches(entries, first.page, first.lsn, |patch| self.checkpoint.fold(patch))?;
        }
        self.finish_block()?;
        self.index.block_keys.push((first.page, first.lsn));
        let checkpoint = self.checkpoint.view().as_bytes();
        self.block.put_u16_le(checkpoint.len().try_into().expect("a patch is under 64 KiB"));
        self.block.put_slice(checkpoint);
        self.entries_offset = self.block.len();
        Ok(())
    }

    fn finish_block(&mut self) -> Result<()> {
        if !self.block.is_empty() {
            self.file.append(&self.block)?;
            self.index.block_locations.push(BlockLocation {
                offset: self.index.get_blocks_end(),
                length: self.block.len() as u32,
                checksum: compute_checksum(&self.block),
            });
            self.block.clear();
            self.new_pages.drain(..).for_each(|page| self.index.filter.insert(page.0));
        }
        Ok(())
    }
}
