//! Lists the pages that a store has changes for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{Error, Lsn, PageId, PageRange, Result};

use super::entry::Entry;
use super::run::Block;
use super::{IoMode, Layers, Store};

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
        let mut buffer = Vec::new();
        'runs: for run in &layers.runs {
            for block in run.find_block(first_page, Lsn(0)).unwrap_or(0)..run.count_blocks() {
                run.read_block(block, IoMode::Blocking, &mut buffer)?;
                let mut entries = Block::parse(&buffer)?.entries;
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

    /// Returns ranges whose union is every page discarded at or below `lsn`.
    pub fn list_discards(&self, lsn: Lsn) -> Result<Vec<PageRange>> {
        let layers = self.get_layers_at(lsn)?;
        let mut discards: Vec<_> =
            layers.runs.iter().flat_map(|run| run.index.discards.iter()).collect();
        layers
            .memtables
            .iter()
            .for_each(|memtable| discards.extend(memtable.discards.read().iter()));
        Ok((discards.into_iter())
            .filter(|(_, discard_lsn)| *discard_lsn <= lsn)
            .map(|(range, _)| PageRange {
                first: PageId(range.index << range.level),
                count: 1 << range.level,
            })
            .collect())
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
