//! Which adjacent runs to merge, and merging them.

use std::ops::Range;
use std::sync::Arc;

use porthold_core::{Lsn, PageId, Result};
use porthold_server::TournamentTree;

use super::MEMTABLE_BYTES;
use super::block_scanner::BlockScanner;
use super::entry::Entry;
use super::overwrite::is_page_overwritten;
use super::run::{Block, Run};
use super::run_writer::RunWriter;

/// Runs count as at least this large, so that tiny ones merge by number.
const MIN_RUN_BYTES: u64 = 64 << 10;
/// The discarded share of a run is estimated from this many of its blocks.
const SAMPLE_COUNT: usize = 64;

/// The trade between the number of runs that a read consults and how often a byte is rewritten.
#[derive(Clone, Copy, Debug)]
pub(super) struct MergePolicy {
    /// A run is merged with the newer ones once they are this many times its size.
    size_ratio: u64,
    /// With more runs than this the ratio is 1, which bounds their number by the log of their size.
    max_lazy_runs: usize,
}

impl MergePolicy {
    /// A byte is rewritten once each time its run grows fivefold.
    pub const STEADY: Self = Self { size_ratio: 4, max_lazy_runs: 24 };
    /// While ingest fills whole memtables, as in a catch-up. It rewrites each byte half as often.
    pub const BACKLOG: Self = Self { size_ratio: 24, max_lazy_runs: 48 };
}

/// What the merge policy knows of a run.
#[derive(Clone, Copy, Debug)]
pub(super) struct RunSummary {
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    pub horizon: Lsn,
    pub size_bytes: u64,
    pub block_bytes: u64,
    pub folded_bytes: u64,
    pub discarded_bytes: u64,
    pub is_merging: bool,
}

/// Returns whether folding `block_bytes` into `data_bytes` frees enough for a flush to wait for it.
pub(super) fn is_worth_collecting(block_bytes: u64, data_bytes: u64) -> bool {
    block_bytes >= data_bytes + data_bytes / 4 + MIN_RUN_BYTES
}

/// Returns the indexes of the runs to merge next, given all of them, oldest first.
/// `awaited_data_bytes` is their folded size, if a flush waits for a collection.
pub(super) fn choose_merge(
    runs: &[RunSummary],
    policy: MergePolicy,
    horizon: Lsn,
    max_input_bytes: u64,
    free_bytes: u64,
    awaited_data_bytes: Option<u64>,
) -> Option<Range<usize>> {
    let sum_sizes = |inputs: &[RunSummary]| inputs.iter().map(|run| run.size_bytes).sum::<u64>();
    let can_merge = |inputs: &[RunSummary]| {
        sum_sizes(inputs) <= max_input_bytes && !inputs.iter().any(|run| run.is_merging)
    };
    // Collection: fold the runs below the horizon once they are twice what the oldest must keep.
    let expired = &runs[..runs.partition_point(|run| run.end_lsn <= horizon)];
    let is_folded = matches!(expired, [only] if only.horizon == only.end_lsn);
    let expired_bytes: u64 = expired.iter().map(|run| run.block_bytes).sum();
    // It starts earlier if its output fits now, and might not after the next flush.
    let data_bytes = expired.iter().map(|run| run.folded_bytes).max().unwrap_or(0);
    let is_urgent = (data_bytes..data_bytes + data_bytes / 8 + MEMTABLE_BYTES as u64)
        .contains(&free_bytes)
        && expired_bytes >= data_bytes + data_bytes / 2 + MIN_RUN_BYTES;
    let is_awaited =
        awaited_data_bytes.is_some_and(|bytes| is_worth_collecting(expired_bytes, bytes));
    if let Some(oldest) = expired.first()
        && (is_urgent || is_awaited || expired_bytes >= 2 * oldest.folded_bytes + MIN_RUN_BYTES)
        && !is_folded
        && can_merge(expired)
    {
        return Some(0..expired.len());
    }
    // A discard frees far more than its own size, so it cannot wait for later writes.
    let started = &runs[..runs.partition_point(|run| run.start_lsn < horizon)];
    let discarded_bytes: u64 = started.iter().map(|run| run.discarded_bytes).sum();
    if 2 * discarded_bytes >= sum_sizes(started) + MIN_RUN_BYTES && can_merge(started) {
        return Some(0..started.len());
    }
    let has_many_runs = runs.len() > policy.max_lazy_runs;
    let ratio = if has_many_runs { 1 } else { policy.size_ratio };
    let (mut newer_bytes, mut choice) = (0, None);
    for (index, run) in runs.iter().enumerate().rev().take_while(|(_, run)| !run.is_merging) {
        let size_bytes = run.size_bytes.max(MIN_RUN_BYTES);
        // These merges only speed up reads, so they leave half of the free space to flushes. With
        // many runs, the smallest one is tried in any case.
        let has_space =
            sum_sizes(&runs[index..]) <= free_bytes / 2 || (choice.is_none() && has_many_runs);
        if newer_bytes >= ratio * size_bytes && has_space && can_merge(&runs[index..]) {
            choice = Some(index..runs.len());
        }
        newer_bytes += size_bytes;
    }
    choice
}

/// Returns about how many bytes of the first of the adjacent `runs` are discarded at `horizon`.
pub(super) fn estimate_discarded_bytes(runs: &[Arc<Run>], horizon: Lsn) -> u64 {
    let index = &runs[0].index;
    let step = index.block_keys.len().div_ceil(SAMPLE_COUNT).max(1);
    let samples = index.block_keys.iter().step_by(step);
    let sample_bytes = index.get_blocks_end() / samples.len().max(1) as u64;
    let discarded_samples = samples.filter(|(page, lsn)| {
        runs.iter().any(|run| run.index.discards.find_last(*page, horizon) > Some(*lsn))
    });
    discarded_samples.count() as u64 * sample_bytes
}

/// Passes the entries of the adjacent `runs`, oldest first, to `writer` in order of page and LSN.
/// Omits the pages that `later_runs` overwrite.
pub(super) fn merge_entries(
    runs: &[Arc<Run>],
    later_runs: &[Arc<Run>],
    writer: &mut RunWriter<'_>,
) -> Result<()> {
    let mut buffer = Vec::new();
    let mut cursors = runs.iter().map(|run| Cursor::open(run)).collect::<Result<Vec<_>>>()?;
    let mut tree = TournamentTree::new(cursors.iter().map(Cursor::get_key));
    let (mut last_page, mut is_omitted) = (None, false);
    while let Some((page, index)) = tree.get_minimum() {
        let page = PageId(page);
        if !later_runs.is_empty() && last_page.replace(page) != Some(page) {
            is_omitted = is_page_overwritten(page, runs, later_runs, &mut buffer)?;
        }
        let cursor = &mut cursors[index];
        while cursor.next_page == Some(page) {
            cursor.move_entry(|entry| if is_omitted { Ok(()) } else { writer.push(entry) })?;
        }
        tree.set_key(index, cursor.get_key());
    }
    Ok(())
}

/// Reads a run's entries in order. It skips checkpoints, which the writer computes afresh.
struct Cursor<'a> {
    scanner: BlockScanner<'a>,
    /// Those of the current block.
    entries: Vec<u8>,
    /// The position in `entries` of the next entry, and its page.
    offset: usize,
    next_page: Option<PageId>,
}

impl<'a> Cursor<'a> {
    fn open(run: &'a Run) -> Result<Self> {
        let mut cursor = Self {
            scanner: BlockScanner::new(run, 0),
            entries: Vec::new(),
            offset: 0,
            next_page: None,
        };
        cursor.find_next_page()?;
        Ok(cursor)
    }

    fn get_key(&self) -> Option<u64> {
        self.next_page.map(|page| page.0)
    }

    fn move_entry(&mut self, push: impl FnOnce(Entry<'_>) -> Result<()>) -> Result<()> {
        if let Some(entry) = Entry::split_first(&mut &self.entries[self.offset..])? {
            self.offset += entry.count_bytes();
            push(entry)?;
        }
        self.find_next_page()
    }

    fn find_next_page(&mut self) -> Result<()> {
        while self.offset == self.entries.len()
            && let Some(block) = self.scanner.read_next_block()?
        {
            Block::parse(block)?.entries.clone_into(&mut self.entries);
            self.offset = 0;
        }
        self.next_page =
            Entry::split_first(&mut &self.entries[self.offset..])?.map(|next| next.page);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Flushes 150 equal runs, and returns how many such runs the merges write and the most that exist.
    fn simulate_merges(policy: MergePolicy) -> (u64, usize) {
        let create_run = |start_lsn, end_lsn| RunSummary {
            start_lsn: Lsn(start_lsn),
            end_lsn: Lsn(end_lsn),
            horizon: Lsn(0),
            size_bytes: (end_lsn - start_lsn) << 25,
            block_bytes: (end_lsn - start_lsn) << 25,
            folded_bytes: (end_lsn - start_lsn) << 25,
            discarded_bytes: 0,
            is_merging: false,
        };
        let (mut runs, mut rewritten_count, mut max_run_count) = (Vec::new(), 0, 0);
        for lsn in 0..150 {
            runs.push(create_run(lsn, lsn + 1));
            max_run_count = max_run_count.max(runs.len());
            while let Some(inputs) = choose_merge(&runs, policy, Lsn(0), u64::MAX, u64::MAX, None) {
                let Lsn(start_lsn) = runs[inputs.start].start_lsn;
                rewritten_count += lsn + 1 - start_lsn;
                runs.splice(inputs, [create_run(start_lsn, lsn + 1)]);
            }
        }
        (rewritten_count, max_run_count)
    }

    #[test]
    fn a_backlog_is_rewritten_once() {
        assert_eq!(simulate_merges(MergePolicy::BACKLOG), (150, 30));
        assert_eq!(simulate_merges(MergePolicy::STEADY), (370, 13));
    }

    #[test]
    fn collects_early_only_if_the_output_is_about_not_to_fit() {
        let create_run = |start_lsn, mebibytes: u64| RunSummary {
            start_lsn: Lsn(start_lsn),
            end_lsn: Lsn(start_lsn + 1),
            horizon: Lsn(start_lsn + 1),
            size_bytes: mebibytes << 20,
            block_bytes: mebibytes << 20,
            folded_bytes: mebibytes << 20,
            discarded_bytes: 0,
            is_merging: false,
        };
        let runs = [create_run(0, 1000), create_run(1, 800)];
        for (free_mebibytes, expected) in [(1200, None), (1100, Some(0..2)), (900, None)] {
            let (policy, free_bytes) = (MergePolicy::STEADY, free_mebibytes << 20);
            assert_eq!(choose_merge(&runs, policy, Lsn(2), u64::MAX, free_bytes, None), expected);
        }
    }
}
