//! The expected contents of any page at any LSN, derived only from the commits that clients sent
//! and the LSNs that they were told. It shares no logic with the cache, the log or redo.
//!
//! The commits of a **window** of LSNs are ranked by LSN, and a change is one integer,
//! `page * commit_count + rank`, in a sorted array. A page's counter is then the number of its
//! changes up to a rank, and its entries come from its last few changes. That takes 8 bytes for a
//! change and 24 for a commit. The commits below the window are folded into one state for each page.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use porthold_cluster::Filler;
use porthold_config::ClusterConfig;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::smallvec;

use super::folded_pages::{FoldedPages, NO_COMMIT, PageState};
use crate::history::{CommitOutcome, CommitRecord, read_history};
use crate::layout::{
    COUNTER_BYTES, CommitKind, CommitNumber, ENTRY_BYTES, LEDGER_ENTRY_COUNT, ORDINARY_ENTRY_COUNT,
    compute_entry_offset, create_filler, locate_ledger,
};
use crate::page_image::fill_page_image;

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
    folded_pages: FoldedPages,
    /// The LSN of the last folded commit. The model knows no page below it.
    folded_lsn: u64,
    /// The window's commits, in LSN order.
    commits: Vec<RankedCommit>,
    /// The earliest acknowledgement of a commit above the window.
    later_acknowledged_us: u64,
    changes: ChangeIndex,
    filler_changes: ChangeIndex,
    image_changes: ChangeIndex,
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
    /// Builds a model whose window has every commit of the histories in `paths`.
    pub fn load(paths: &[PathBuf], config: &ClusterConfig) -> Result<Self> {
        let mut model = Self {
            page_count: config.page_count,
            fill_seed: config.fill_seed,
            filler: create_filler(config),
            folded_pages: FoldedPages::default(),
            folded_lsn: 0,
            commits: Vec::new(),
            later_acknowledged_us: u64::MAX,
            changes: ChangeIndex::default(),
            filler_changes: ChangeIndex::default(),
            image_changes: ChangeIndex::default(),
            has_ledger: false,
            uncertain_pages: FxHashMap::default(),
        };
        model.build_window(|visit_block| {
            read_history(paths, config.database, |records| visit_block(&records))
        })?;
        Ok(model)
    }

    /// Folds the window, and makes `records` the next. `later_records` are those known above it.
    pub fn advance_window(
        &mut self,
        records: &[CommitRecord],
        later_records: &[CommitRecord],
    ) -> Result<()> {
        let indexes = [&self.changes, &self.filler_changes, &self.image_changes];
        let keys = indexes.into_iter().flat_map(|index| &index.keys);
        let mut pages = Vec::from_iter(keys.map(|key| key / self.commits.len() as u64));
        // A stable sort merges the sorted parts in linear time.
        pages.sort();
        pages.dedup();
        for page in pages {
            let state = self.compute_state(page, self.commits.len(), LEDGER_ENTRY_COUNT);
            self.folded_pages.store_state(page, &state);
        }
        self.folded_lsn = self.commits.last().map_or(0, |commit| commit.lsn).max(self.folded_lsn);
        let later_times_us = later_records.iter().map(|record| record.timing.finished_us);
        self.later_acknowledged_us = later_times_us.min().unwrap_or(u64::MAX);
        self.build_window(|visit_block| {
            visit_block(records);
            Ok(())
        })
    }

    /// Replaces the window. `scan_records` passes each of its commits to a visitor, and runs twice.
    fn build_window(
        &mut self,
        scan_records: impl Fn(&(dyn Fn(&[CommitRecord]) + Sync)) -> Result<()>,
    ) -> Result<()> {
        let collected = Mutex::new((Vec::new(), &mut self.uncertain_pages));
        scan_records(&|records| {
            let (commits, uncertain_pages) = &mut *collected.lock();
            for record in records {
                if let Some(lsn) = find_lsn(record) {
                    let acknowledged_us = record.timing.finished_us;
                    commits.push(RankedCommit { lsn, number: record.number, acknowledged_us });
                } else if record.outcome == CommitOutcome::Unsettled {
                    for &page in &record.pages {
                        let lsn = uncertain_pages.entry(page).or_insert(u64::MAX);
                        *lsn = record.since_lsn.min(*lsn);
                    }
                }
            }
        })?;
        let (mut commits, _) = collected.into_inner();
        commits.par_sort_unstable_by_key(|commit| (commit.lsn, commit.number.0));
        let mut earliest_us = self.later_acknowledged_us;
        for commit in commits.iter_mut().rev() {
            earliest_us = earliest_us.min(commit.acknowledged_us);
            commit.acknowledged_us = earliest_us;
        }
        let (page_count, commit_count) = (self.page_count, commits.len() as u64);
        ensure!(
            page_count.checked_mul(commit_count).is_some(),
            "cannot check {commit_count} commits on page_count={page_count}: the product exceeds 64 bits"
        );

        let keys = Mutex::new([Vec::new(), Vec::new(), Vec::new()]);
        scan_records(&|records| {
            let mut block_keys = [Vec::new(), Vec::new(), Vec::new()];
            for record in records {
                let Some(lsn) = find_lsn(record) else { continue };
                let rank = commits.partition_point(|commit| {
                    (commit.lsn, commit.number.0) < (lsn, record.number.0)
                });
                let kind_index = match record.number.get_kind() {
                    CommitKind::Plain | CommitKind::Payment => 0,
                    CommitKind::Filler => 1,
                    CommitKind::Image => 2,
                };
                block_keys[kind_index]
                    .extend(record.pages.iter().map(|page| page * commit_count + rank as u64));
            }
            keys.lock().iter_mut().zip(block_keys).for_each(|(keys, block)| keys.extend(block));
        })?;
        [self.changes, self.filler_changes, self.image_changes] =
            keys.into_inner().map(ChangeIndex::new);
        self.has_ledger |=
            commits.iter().any(|commit| commit.number.get_kind() == CommitKind::Payment);
        self.commits = commits;
        Ok(())
    }

    pub fn get_folded_lsn(&self) -> u64 {
        self.folded_lsn
    }

    pub fn get_commits(&self) -> &[RankedCommit] {
        &self.commits
    }

    /// Returns the number of the window's commits that a read at `lsn` sees.
    pub fn count_visible(&self, lsn: u64) -> usize {
        self.commits.partition_point(|commit| commit.lsn <= lsn)
    }

    /// Returns how long before `sent_us` a commit past the first `visible_count` was acknowledged.
    pub fn compute_snapshot_age_us(&self, visible_count: usize, sent_us: u64) -> u64 {
        let next_commit = self.commits.get(visible_count);
        sent_us.saturating_sub(
            next_commit.map_or(self.later_acknowledged_us, |commit| commit.acknowledged_us),
        )
    }

    /// Returns whether an unsettled commit may have changed `page` at or below `lsn`.
    pub fn is_uncertain(&self, page: u64, lsn: u64) -> bool {
        self.uncertain_pages.get(&page).is_some_and(|&certain_lsn| lsn > certain_lsn)
    }

    /// Fills `bytes` with the start of `page` after `visible_count` commits of the window, and
    /// returns `page_lsn`.
    pub fn compute_page(&self, page: u64, visible_count: usize, bytes: &mut [u8]) -> u64 {
        let entry_count = (bytes.len() - COUNTER_BYTES) / ENTRY_BYTES;
        let state = self.compute_state(page, visible_count, entry_count);
        match state.image {
            NO_COMMIT => self.fill_initial_bytes(page, bytes),
            number => fill_page_image(number, page, bytes),
        }
        bytes[..COUNTER_BYTES].copy_from_slice(&state.counter.to_le_bytes());
        for (index, &number) in state.entries.iter().enumerate() {
            let entry = &mut bytes[compute_entry_offset(index)..][..ENTRY_BYTES];
            match number.get_kind() {
                _ if number == NO_COMMIT => {}
                CommitKind::Filler => entry.copy_from_slice(&self.generate_filler(number, page).1),
                _ => entry.copy_from_slice(&number.generate_entry(page)),
            }
        }
        state.page_lsn
    }

    /// Returns the state of `page`, with at most `max_entry_count` entries, after `visible_count`
    /// commits of the window.
    fn compute_state(&self, page: u64, visible_count: usize, max_entry_count: usize) -> PageState {
        let is_ledger = self.has_ledger && page >= locate_ledger(self.page_count);
        let entry_count = if is_ledger { max_entry_count } else { ORDINARY_ENTRY_COUNT };
        let mut counter = [0; COUNTER_BYTES];
        self.fill_initial_bytes(page, &mut counter);
        let mut state = PageState {
            page_lsn: 0,
            counter: u64::from_le_bytes(counter),
            image: NO_COMMIT,
            entries: smallvec![NO_COMMIT; entry_count],
        };
        self.folded_pages.load_state(page, &mut state);

        let base = page * self.commits.len() as u64;
        let end = base + visible_count as u64;
        let get_commit = |key: &u64| self.commits[(key - base) as usize];
        let image_key = self.image_changes.find_range(base, end).last();
        if let Some(commit) = image_key.map(get_commit) {
            fill_page_image(commit.number, page, &mut counter);
            state.counter = u64::from_le_bytes(counter);
            state.image = commit.number;
            state.entries.fill(NO_COMMIT);
        }
        let start = image_key.copied().unwrap_or(base);
        let changes = self.changes.find_range(start, end);
        let filler_key = self.filler_changes.find_range(start, end).last();
        let filler_position =
            filler_key.map_or(0, |filler_key| changes.partition_point(|key| key < filler_key));
        let (before_filler, after_filler) = changes.split_at(filler_position);
        if let Some(commit) = filler_key.map(get_commit) {
            self.update_entries(page, before_filler.iter().map(get_commit), &mut state.entries);
            state.counter = self.generate_filler(commit.number, page).0;
            state.entries[0] = commit.number;
        }
        self.update_entries(page, after_filler.iter().map(get_commit), &mut state.entries);
        state.counter = state.counter.wrapping_add(after_filler.len() as u64);
        if let Some(key) = changes.last().max(filler_key).max(image_key) {
            state.page_lsn = get_commit(key).lsn;
        }
        state
    }

    /// Sets each of `entries` to the last of `commits` that overwrote it, if any did.
    fn update_entries(
        &self,
        page: u64,
        commits: impl DoubleEndedIterator<Item = RankedCommit>,
        entries: &mut [CommitNumber],
    ) {
        let (entry_count, mut is_written) = (entries.len(), [false; LEDGER_ENTRY_COUNT]);
        let new_entries = commits.rev().filter_map(|commit| {
            let index = commit.number.locate_entry(page, self.page_count);
            let is_new = index < entry_count && !std::mem::replace(&mut is_written[index], true);
            is_new.then_some((index, commit.number))
        });
        for (index, number) in new_entries.take(entry_count) {
            entries[index] = number;
        }
    }

    /// Returns the counter and the first entry that the filler commit `number` leaves on `page`.
    fn generate_filler(&self, number: CommitNumber, page: u64) -> (u64, [u8; ENTRY_BYTES]) {
        let mut writes = self.filler.get_commit(number.get_index()).writes.into_iter();
        let (_, bytes) = writes.rfind(|write| write.0.0 == page).expect("it writes the page");
        let (counter, entry) = bytes.split_first_chunk().expect("a write covers the counter");
        (u64::from_le_bytes(*counter), entry.try_into().expect("a write covers one entry"))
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
