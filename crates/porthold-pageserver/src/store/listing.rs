//! Lists the pages that a store has changes for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{Error, Lsn, PageId, PageRange, Result};

use super::block_scanner::BlockScanner;
use super::discards::AlignedRange;
use super::entry::Entry;
use super::run::Block;
use super::{Layers, Store};

impl Store {
    /// Returns the lowest `limit` pages, from `first_page`, that have a change at any LSN. Blocks.
    pub fn list_pages(
        &self,
        lsn: Lsn,
        first_page: PageId,
        limit: usize,
    ) -> Result<BTreeSet<PageId>> {
        let layers = self.get_layers_at(lsn)?;
        let mut pages = BTreeSet::new();
        // Returns whether `page` is among the lowest so far.
        let mut offer_page = |page: PageId| {
            if page < first_page {
                return true;
            } else if pages.len() == limit && pages.last() < Some(&page) {
                return false;
            }
            if pages.insert(page) && pages.len() > limit {
                pages.pop_last();
            }
            true
        };
        'runs: for run in &layers.runs {
            let mut scanner =
                BlockScanner::new(run, run.find_block(first_page, Lsn(0)).unwrap_or(0));
            while let Some(block) = scanner.read_next_block()? {
                let mut entries = Block::parse(block)?.entries;
                while let Some(entry) = Entry::split_first(&mut entries)? {
                    if !offer_page(entry.page) {
                        continue 'runs;
                    }
                }
            }
        }
        for memtable in &layers.memtables {
            memtable.list_pages().for_each(|page| _ = offer_page(page));
        }
        Ok(pages)
    }

    /// Returns about how many pages above `page` have a change. A page counts once for each layer
    /// that changes it. Reads no file.
    pub fn estimate_pages_above(&self, page: PageId) -> u64 {
        let layers = self.layers.read().clone();
        let run_counts = layers.runs.iter().map(|run| {
            let first_block = run.find_block(page, Lsn(u64::MAX)).map_or(0, |block| block + 1);
            let share = 1.0 - first_block as f64 / run.count_blocks().max(1) as f64;
            (share * run.index.page_count as f64) as u64
        });
        let memtable_pages = layers.memtables.iter().flat_map(|memtable| memtable.list_pages());
        run_counts.sum::<u64>() + memtable_pages.filter(|&other| other > page).count() as u64
    }

    /// Returns the lowest `limit` aligned ranges, from `first_page`, that are discarded at or below
    /// `lsn`. Aligned ranges nest, so the next call can start at the highest end of these.
    pub fn list_discards(
        &self,
        lsn: Lsn,
        first_page: PageId,
        limit: usize,
    ) -> Result<Vec<PageRange>> {
        let layers = self.get_layers_at(lsn)?;
        let (mut counts, mut excluded_page) = (BTreeMap::<PageId, u64>::new(), PageId(u64::MAX));
        let mut offer_range = |(range, discard_lsn): (AlignedRange, Lsn)| {
            let first = PageId(range.index << range.level);
            if discard_lsn <= lsn && (first_page..excluded_page).contains(&first) {
                let count = counts.entry(first).or_default();
                *count = (*count).max(1 << range.level);
                if counts.len() > limit
                    && let Some((last, _)) = counts.pop_last()
                {
                    excluded_page = last;
                }
            }
        };
        layers.runs.iter().flat_map(|run| run.index.discards.iter()).for_each(&mut offer_range);
        for memtable in &layers.memtables {
            // Copied, so that ingest does not wait for the lock.
            let discards = Vec::from_iter(memtable.discards.read().iter());
            discards.into_iter().for_each(&mut offer_range);
        }
        Ok(counts.into_iter().map(|(first, count)| PageRange { first, count }).collect())
    }

    /// Returns layers that hold the state at `lsn`. As in a read, the horizon is loaded second.
    fn get_layers_at(&self, lsn: Lsn) -> Result<Arc<Layers>> {
        let layers = self.layers.read().clone();
        let (horizon, applied_lsn) =
            (Lsn(self.horizon.load(Relaxed)), layers.get_active().get_end_lsn());
        if lsn < horizon {
            return Err(Error::TooOld { lsn, horizon });
        } else if lsn > applied_lsn {
            return Err(Error::Unavailable(format!("need_lsn={lsn} have_lsn={applied_lsn}")));
        }
        Ok(layers)
    }
}
