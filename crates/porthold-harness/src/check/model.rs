//! The expected contents of any page at any LSN, derived only from the commits that clients sent
//! and the LSNs that they were told. It shares no logic with the cache, the log or redo.
//!
//! Commits are ranked by LSN, and a change is one integer, `page * commit_count + rank`, in a
//! sorted array. A page's counter is then the number of its changes up to a rank, and its entries
//! come from its last few changes. That takes 8 bytes for a change and 24 for a commit.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use porthold_cluster::Filler;
use porthold_config::ClusterConfig;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::history::{CommitOutcome, CommitRecord, read_history};
use crate::layout::{
    COUNTER_BYTES, CommitKind, CommitNumber, ENTRY_BYTES, LEDGER_ENTRY_COUNT, ORDINARY_ENTRY_COUNT,
    compute_entry_offset, create_filler, locate_ledger,
};

#[derive(Clone, Copy, Debug)]
pub struct RankedCommit {
    pub lsn: u64,
    pub number: CommitNumber,
    /// The earliest acknowledgement of this commit or one with a higher LSN.
    acknowledged_us: u64,
}

pub struct Model {
    page_count: u64,
    fill_seed: Option<u64>,
    filler: Filler,
    /// In LSN order.
    commits: Vec<RankedCommit>,
    changes: ChangeIndex,
    filler_changes: ChangeIndex,
    has_ledger: bool,
    /// For each page of an unsettled commit, the highest LSN at which its contents are certain.
    uncertain_pages: FxHashMap<u64, u64>,
}

/// Sorted changes, with a directory that narrows each search to a few cache lines.
#[derive(Default)]
struct ChangeIndex {
    keys: Vec<u64>,
    /// Entry `i` is the position of the first key with `key >> shift >= i`.
    directory: Vec<usize>,
    shift: u32,
}

impl ChangeIndex {
    fn new(mut keys: Vec<u64>) -> Self {
        keys.par_sort_unstable();
        let max_key = keys.last().copied().unwrap_or(0);
        let shift =
            (max_key / (keys.len() as u64 / 32 + 2)).checked_ilog2().map_or(0, |log| log + 1);
        let directory = (0..(max_key >> shift) + 2)
            .into_par_iter()
            .map(|index| keys.partition_point(|key| key >> shift < index))
            .collect();
        Self { keys, directory, shift }
    }

    /// Returns the keys in `start..end`.
    fn find_range(&self, start: u64, end: u64) -> &[u64] {
        let [start, end] = [start, end].map(|bound| {
            let index = (bound >> self.shift) as usize;
            match self.directory.get(index..).unwrap_or_default() {
                &[low, high, ..] => low + self.keys[low..high].partition_point(|&key| key < bound),
                _ => self.keys.len(),
            }
        });
        &self.keys[start..end]
    }
}

impl Model {
    /// Builds the model from the commit histories in `paths`.
    pub fn load(paths: &[PathBuf], config: &ClusterConfig) -> Result<Self> {
        let collected = Mutex::new((Vec::new(), FxHashMap::<u64, u64>::default()));
        read_history(paths, config.database, |records: Vec<CommitRecord>| {
            let (commits, uncertain_pages) = &mut *collected.lock();
            for record in records {
                if let Some(lsn) = find_lsn(&record) {
                    let acknowledged_us = record.timing.finished_us;
                    commits.push(RankedCommit { lsn, number: record.number, acknowledged_us });
                } else if record.outcome == CommitOutcome::Unsettled {
                    for page in record.pages {
                        let lsn = uncertain_pages.entry(page).or_insert(u64::MAX);
                        *lsn = record.since_lsn.min(*lsn);
                    }
                }
            }
        })?;
        let (mut commits, uncertain_pages) = collected.into_inner();
        commits.par_sort_unstable_by_key(|commit| (commit.lsn, commit.number.0));
        let mut earliest_us = u64::MAX;
        for commit in commits.iter_mut().rev() {
            earliest_us = earliest_us.min(commit.acknowledged_us);
            commit.acknowledged_us = earliest_us;
        }
        let (page_count, commit_count) = (config.page_count, commits.len() as u64);
        ensure!(
            page_count.checked_mul(commit_count).is_some(),
            "cannot check {commit_count} commits on page_count={page_count}: the product exceeds 64 bits"
        );

        let keys = Mutex::new([Vec::new(), Vec::new()]);
        read_history(paths, config.database, |records: Vec<CommitRecord>| {
            let mut block_keys = [Vec::new(), Vec::new()];
            for record in records {
                let Some(lsn) = find_lsn(&record) else { continue };
                let rank = commits.partition_point(|commit| {
                    (commit.lsn, commit.number.0) < (lsn, record.number.0)
                });
                block_keys[usize::from(record.number.get_kind() == CommitKind::Filler)]
                    .extend(record.pages.iter().map(|page| page * commit_count + rank as u64));
            }
            keys.lock().iter_mut().zip(block_keys).for_each(|(keys, block)| keys.extend(block));
        })?;
        let [changes, filler_changes] = keys.into_inner().map(ChangeIndex::new);
        Ok(Self {
            page_count,
            fill_seed: config.fill_seed,
            filler: create_filler(config),
            has_ledger: commits
                .iter()
                .any(|commit| commit.number.get_kind() == CommitKind::Payment),
            commits,
            changes,
            filler_changes,
            uncertain_pages,
        })
    }

    pub fn get_commits(&self) -> &[RankedCommit] {
        &self.commits
    }

    /// Returns the number of commits that a read at `lsn` sees.
    pub fn count_visible(&self, lsn: u64) -> usize {
        self.commits.partition_point(|commit| commit.lsn <= lsn)
    }

    /// Returns how long before `sent_us` a commit past the first `visible_count` was acknowledged.
    pub fn compute_snapshot_age_us(&self, visible_count: usize, sent_us: u64) -> u64 {
        self.commits
            .get(visible_count)
            .map_or(0, |commit| sent_us.saturating_sub(commit.acknowledged_us))
    }

    /// Returns whether an unsettled commit may have changed `page` at or below `lsn`.
    pub fn is_uncertain(&self, page: u64, lsn: u64) -> bool {
        self.uncertain_pages.get(&page).is_some_and(|&certain_lsn| lsn > certain_lsn)
    }

    /// Fills `bytes` with the start of `page` after `visible_count` commits and returns `page_lsn`.
    pub fn compute_page(&self, page: u64, visible_count: usize, bytes: &mut [u8]) -> u64 {
        self.fill_initial_bytes(page, bytes);
        let base = page * self.commits.len() as u64;
        let end = base + visible_count as u64;
        let get_commit = |key: &u64| self.commits[(key - base) as usize];
        let changes = self.changes.find_range(base, end);
        let filler_key = self.filler_changes.find_range(base, end).last();
        let filler_position =
            filler_key.map_or(0, |filler_key| changes.partition_point(|key| key < filler_key));
        let (before_filler, after_filler) = changes.split_at(filler_position);

        self.write_entries(page, before_filler.iter().map(get_commit), bytes);
        if let Some(commit) = filler_key.map(get_commit) {
            let writes = self.filler.get_commit(commit.number.get_index()).writes;
            for (_, written) in writes.iter().filter(|(written_page, _)| written_page.0 == page) {
                bytes[..written.len()].copy_from_slice(written);
            }
        }
        self.write_entries(page, after_filler.iter().map(get_commit), bytes);
        let counter = bytes.first_chunk_mut::<COUNTER_BYTES>().expect("a slice covers the counter");
        *counter =
            u64::from_le_bytes(*counter).wrapping_add(after_filler.len() as u64).to_le_bytes();
        changes.last().max(filler_key).map_or(0, |key| get_commit(key).lsn)
    }

    /// Writes, for each entry within `bytes`, the last of `commits` that overwrote it.
    fn write_entries(
        &self,
        page: u64,
        commits: impl DoubleEndedIterator<Item = RankedCommit>,
        bytes: &mut [u8],
    ) {
        let is_ledger = self.has_ledger && page >= locate_ledger(self.page_count);
        let entry_count = if is_ledger { LEDGER_ENTRY_COUNT } else { ORDINARY_ENTRY_COUNT }
            .min((bytes.len() - COUNTER_BYTES) / ENTRY_BYTES);
        let mut is_written = [false; LEDGER_ENTRY_COUNT];
        let new_entries = commits.rev().filter_map(|commit| {
            let index = commit.number.locate_entry(page, self.page_count);
            let is_new = index < entry_count && !std::mem::replace(&mut is_written[index], true);
            is_new.then_some((index, commit.number))
        });
        for (index, number) in new_entries.take(entry_count) {
            bytes[compute_entry_offset(index)..][..ENTRY_BYTES]
                .copy_from_slice(&number.generate_entry(page));
        }
    }

    /// An independent implementation of the documented formula for an unwritten page.
    fn fill_initial_bytes(&self, page: u64, bytes: &mut [u8]) {
        for (word_number, word) in (1u64..).zip(bytes.chunks_exact_mut(8)) {
            let value = self.fill_seed.map_or(0, |seed| {
                let product = (seed ^ page.wrapping_mul(1024).wrapping_add(word_number))
                    .wrapping_mul(0x9E37_79B9_7F4A_7C15);
                product ^ (product >> 32)
            });
            word.copy_from_slice(&value.to_le_bytes());
        }
    }
}

/// Returns the first LSN that the server gave for the commit.
pub fn find_lsn(record: &CommitRecord) -> Option<u64> {
    match record.outcome {
        CommitOutcome::Committed { lsn } => record.discarded_lsn.or(Some(lsn)),
        _ => record.discarded_lsn,
    }
}
