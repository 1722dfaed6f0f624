//! Keeps the space that a collection needs. A merge writes its output before it removes its inputs,
//! so a disk that flushes have filled could never be freed.

use std::iter::successors;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use porthold_core::{Error, Lsn, PageId, Patch, Result};
use porthold_server::yield_cpu_if_due;

use super::Store;
use super::entry::Entry;
use super::memtable::Memtable;
use super::merge::is_worth_collecting;
use super::overwrite::is_page_overwritten;
use super::run::{Block, Run};

/// The folded size of the runs is estimated from this many pages.
const SAMPLE_COUNT: u32 = 512;
/// An estimate is used until flushes or merges have changed this fraction of the runs.
const STALE_ESTIMATE_DIVISOR: u64 = 256;
const FILTER_BYTES_PER_PAGE: u64 = 2;

#[derive(Debug, Default)]
pub(super) struct Reserve {
    /// Merges that are writing their output or removing their inputs.
    merge_count: usize,
    /// The size of the runs plus the free space, before the first of those merges.
    capacity_bytes: u64,
    estimate: Option<DataEstimate>,
    /// Since when flushes wait for a collection.
    deferred_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug)]
struct DataEstimate {
    /// The size of the runs' blocks once folded, and before.
    data_bytes: u64,
    block_bytes: u64,
    /// What was flushed after the estimate.
    flushed_bytes: u64,
}

impl Reserve {
    pub fn start_merge(&mut self, capacity_bytes: u64) {
        if self.merge_count == 0 {
            self.capacity_bytes = capacity_bytes;
        }
        self.merge_count += 1;
    }

    pub fn finish_merge(&mut self) {
        self.merge_count -= 1;
        if self.merge_count == 0 {
            self.capacity_bytes = 0;
        }
    }

    /// Returns the folded size of the runs, if a flush waits for their collection.
    pub fn get_awaited_data_bytes(&self) -> Option<u64> {
        self.deferred_at.and(self.estimate).map(|estimate| estimate.data_bytes)
    }
}

impl Store {
    /// Returns for how long flushes have waited for a collection, if they do.
    pub fn get_flush_delay(&self) -> Option<Duration> {
        self.reserve.lock().deferred_at.map(|deferred_at| deferred_at.elapsed())
    }

    /// Fails if a flush of `memtable` would take the space of a collection that fits now.
    pub(super) fn admit_flush(&self, memtable: &Memtable) -> Result<()> {
        let flush_bytes = memtable.get_size_bytes() as u64;
        let reserved_bytes = self.find_exceeded_reserve(memtable);
        let mut reserve = self.reserve.lock();
        let deferred_at = reserve.deferred_at.take();
        if let Some(reserved_bytes) = reserved_bytes? {
            reserve.deferred_at = deferred_at.or_else(|| Some(Instant::now()));
            return Err(Error::Unavailable(format!(
                "no space for flush_bytes={flush_bytes} until old versions expire: removing them \
                 needs reserved_bytes={reserved_bytes}"
            )));
        }
        reserve.estimate.iter_mut().for_each(|estimate| estimate.flushed_bytes += flush_bytes);
        Ok(())
    }

    /// Fails if the output of a merge of `inputs` cannot fit. The attempt would fill the disk, which a
    /// log node may share.
    pub(super) fn check_merge_space(
        &self,
        inputs: &[Arc<Run>],
        later_runs: &[Arc<Run>],
        horizon: Lsn,
    ) -> Result<()> {
        let free_bytes = self.directory.measure_free_bytes().unwrap_or(u64::MAX);
        if count_block_bytes(inputs) <= free_bytes {
            return Ok(());
        }
        let data_bytes = estimate_kept_bytes(inputs, later_runs, horizon)?;
        // The margin is for the estimate's error.
        if data_bytes - data_bytes / 16 > free_bytes {
            return Err(Error::Unavailable(format!(
                "no space for a merge of about data_bytes={data_bytes}: the disk has \
                 free_bytes={free_bytes}"
            )));
        }
        Ok(())
    }

    fn find_exceeded_reserve(&self, memtable: &Memtable) -> Result<Option<u64>> {
        let flush_bytes = memtable.get_size_bytes() as u64;
        let (runs, available_bytes) = {
            let (_files, reserve) = (self.files_lock.lock(), self.reserve.lock());
            let layers = self.layers.read().clone();
            // Merges return the space that they hold.
            let unused_bytes = reserve.capacity_bytes.saturating_sub(layers.count_run_bytes());
            let free_bytes = self.directory.measure_free_bytes().unwrap_or(u64::MAX);
            (layers.runs.clone(), free_bytes.max(unused_bytes))
        };
        let block_bytes = count_block_bytes(&runs);
        let compute_reserve = |data_bytes| compute_output_bytes(&runs, data_bytes);
        // A flush of new pages enlarges the output by its own size.
        let has_space =
            |data_bytes| available_bytes >= compute_reserve(data_bytes) + 2 * flush_bytes;
        if flush_bytes == 0 || has_space(block_bytes) {
            return Ok(None);
        }
        let cached = self.reserve.lock().estimate.filter(|estimate| {
            estimate.flushed_bytes.max(estimate.block_bytes.abs_diff(block_bytes))
                <= block_bytes / STALE_ESTIMATE_DIVISOR
        });
        let estimate = match cached {
            Some(estimate) => estimate,
            None => {
                let data_bytes = estimate_data_bytes(&runs, &[])?;
                DataEstimate { data_bytes, block_bytes, flushed_bytes: 0 }
            }
        };
        self.reserve.lock().estimate = Some(estimate);
        let data_bytes = estimate.data_bytes;
        // On a small disk, one memtable can hold the old versions that fill it.
        let can_shrink = available_bytes < compute_reserve(data_bytes) + flush_bytes
            && is_worth_collecting(block_bytes + flush_bytes, data_bytes)
            && memtable.has_unfoldable_versions(Lsn(self.horizon.load(Relaxed)));
        // Waiting cannot help a collection that does not fit, or that frees little.
        let can_help = available_bytes >= data_bytes
            && (can_shrink || is_worth_collecting(block_bytes, data_bytes));
        Ok((can_help && !has_space(data_bytes)).then(|| compute_reserve(data_bytes)))
    }
}

/// Returns the space for merging `runs`, whose blocks fold to about `data_bytes`.
fn compute_output_bytes(runs: &[Arc<Run>], data_bytes: u64) -> u64 {
    // The output's filter and discards can be as large as those of all of its inputs.
    let index_bytes: u64 = (runs.iter().map(|run| &run.index))
        .map(|index| {
            FILTER_BYTES_PER_PAGE * index.page_count + index.discards.count_memory_bytes() as u64
        })
        .sum();
    // The margins are for the rest of the index and the estimate's error.
    (data_bytes + index_bytes) * 17 / 16 + count_block_bytes(runs) / 128
}

/// A merge that frees part of a full disk.
pub(super) struct CollectionStep {
    pub inputs: Vec<Arc<Run>>,
    /// The output omits the pages that these overwrite.
    pub later_runs: Vec<Arc<Run>>,
}

/// Returns adjacent runs of `expired` that are worth folding, and whose output fits `free_bytes`.
/// It tries all of them, then overlapping groups of half as many, and so on. Last, it tries each run
/// without the pages that the later ones overwrite.
pub(super) fn find_collection_step(
    expired: &[Arc<Run>],
    free_bytes: u64,
) -> Result<Option<CollectionStep>> {
    let plan_step = |inputs: &[Arc<Run>], later_runs: &[Arc<Run>]| -> Result<_> {
        let data_bytes = estimate_data_bytes(inputs, later_runs)?;
        let is_useful = compute_output_bytes(inputs, data_bytes) < free_bytes
            && is_worth_collecting(count_block_bytes(inputs), data_bytes);
        Ok(is_useful
            .then(|| CollectionStep { inputs: inputs.into(), later_runs: later_runs.into() }))
    };
    let halve_count = |count: &usize| (*count > 1).then(|| count.div_ceil(2));
    for run_count in successors(Some(expired.len().max(1)), halve_count) {
        for runs in expired.windows(run_count).rev().step_by(run_count.div_ceil(2)) {
            if matches!(runs, [only] if only.index.horizon == only.index.end_lsn)
                || runs.iter().any(|run| run.index.folded_bytes >= free_bytes)
            {
                continue;
            }
            if let Some(step) = plan_step(runs, &[])? {
                return Ok(Some(step));
            }
        }
    }
    for end in 1..expired.len() {
        if let Some(step) = plan_step(&expired[end - 1..end], &expired[end..])? {
            return Ok(Some(step));
        }
    }
    Ok(None)
}

fn count_block_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.index.get_blocks_end()).sum()
}

/// Returns about the size of the blocks of `runs` once every version is folded.
pub(super) fn estimate_data_bytes(runs: &[Arc<Run>], later_runs: &[Arc<Run>]) -> Result<u64> {
    estimate_kept_bytes(runs, later_runs, Lsn(u64::MAX))
}

/// Returns about the size of the blocks of `runs` once the versions through `horizon` are folded. The
/// indexes cannot tell: runs may share pages or not, and a page's patches may overlap or not.
///
/// It samples the stored bytes, and measures the share of each one's page that folding keeps. A page
/// that `later_runs` overwrite keeps nothing.
fn estimate_kept_bytes(runs: &[Arc<Run>], later_runs: &[Arc<Run>], horizon: Lsn) -> Result<u64> {
    let sample_bytes = count_block_bytes(runs) as f64 / f64::from(SAMPLE_COUNT);
    // The irrational step keeps a periodic layout from biasing the samples.
    let mut offsets = (0..SAMPLE_COUNT)
        .map(f64::from)
        .map(|index| ((index + (index * std::f64::consts::SQRT_2).fract()) * sample_bytes) as u64)
        .peekable();
    let (mut run_offset, mut data_bytes, mut buffer) = (0, 0.0, Vec::new());
    for run in runs {
        let end_offset = run_offset + run.index.get_blocks_end();
        while let Some(offset) = offsets.next_if(|offset| *offset < end_offset) {
            if let Some(page) = find_page_at(run, offset - run_offset, &mut buffer)?
                && !is_page_overwritten(page, runs, later_runs, &mut buffer)?
            {
                data_bytes += sample_bytes * measure_kept_share(runs, page, horizon, &mut buffer)?;
            }
        }
        run_offset = end_offset;
    }
    Ok(data_bytes as u64)
}

/// Returns the page whose entry or checkpoint is at `offset` in the file of `run`.
fn find_page_at(run: &Run, offset: u64, buffer: &mut Vec<u8>) -> Result<Option<PageId>> {
    let locations = &run.index.block_locations;
    let Some(block) = locations.partition_point(|block| block.offset <= offset).checked_sub(1)
    else {
        return Ok(None);
    };
    run.read_block(block, buffer)?;
    let mut entries = Block::parse(buffer)?.entries;
    while let Some(entry) = Entry::split_first(&mut entries)? {
        if locations[block].offset + (buffer.len() - entries.len()) as u64 > offset {
            return Ok(Some(entry.page));
        }
    }
    Ok(None)
}

/// Returns the size of `page` once it is folded through `horizon`, divided by its size in `runs`. Reads
/// three blocks of each at most.
fn measure_kept_share(
    runs: &[Arc<Run>],
    page: PageId,
    horizon: Lsn,
    buffer: &mut Vec<u8>,
) -> Result<f64> {
    let (mut folded, mut kept_lsn) = (Patch::default(), None);
    let (mut expired_bytes, mut unexpired_bytes) = (0, 0);
    for run in runs {
        yield_cpu_if_due();
        if run.index.filter.may_contain(page.0)
            && let Some(last_block) = run.find_block(page, Lsn(u64::MAX))
        {
            let locations = &run.index.block_locations;
            let count_bytes_between = |first: usize, last: usize| {
                locations[last].offset.saturating_sub(locations[first].get_range().end)
            };
            let first_block = run.find_block(page, Lsn(0)).unwrap_or(0);
            let horizon_block = run.find_block(page, horizon).unwrap_or(0);
            if first_block < horizon_block {
                run.read_block(first_block, buffer)?;
                expired_bytes += count_page_bytes(buffer, page, horizon)?.0
                    + count_bytes_between(first_block, horizon_block);
            }
            if horizon_block < last_block {
                run.read_block(last_block, buffer)?;
                unexpired_bytes += count_page_bytes(buffer, page, horizon)?.1
                    + count_bytes_between(horizon_block, last_block);
            }
            run.read_block(horizon_block, buffer)?;
            let block_bytes = count_page_bytes(buffer, page, horizon)?;
            expired_bytes += block_bytes.0;
            unexpired_bytes += block_bytes.1;
            let block = Block::parse(buffer)?;
            kept_lsn = block.visit_patches(page, horizon, |patch| folded.fold(patch))?.or(kept_lsn);
        }
        if run.index.discards.find_last(page, horizon) > kept_lsn {
            folded.zero_page();
            kept_lsn = None;
        }
    }
    let kept = kept_lsn.map(|lsn| Entry { page, lsn, patch: folded.view().as_bytes() });
    let kept_bytes = kept.map_or(0, Entry::count_bytes) as u64 + unexpired_bytes;
    Ok(kept_bytes as f64 / (expired_bytes + unexpired_bytes).max(1) as f64)
}

/// Returns the bytes of the encoded `block` that belong to `page`: through `horizon`, and above it.
fn count_page_bytes(block: &[u8], page: PageId, horizon: Lsn) -> Result<(u64, u64)> {
    let mut entries = Block::parse(block)?.entries;
    let (mut remaining_bytes, mut expired_bytes, mut unexpired_bytes) = (block.len(), 0, 0);
    while let Some(entry) = Entry::split_first(&mut entries)? {
        let entry_bytes = (remaining_bytes - entries.len()) as u64;
        remaining_bytes = entries.len();
        if entry.page == page && entry.lsn <= horizon {
            expired_bytes += entry_bytes;
        } else if entry.page == page {
            unexpired_bytes += entry_bytes;
        }
    }
    Ok((expired_bytes, unexpired_bytes))
}
