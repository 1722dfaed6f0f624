//! The read of one page, as a state machine that names the blocks that it needs and does no I/O.
//! See `journal/design/stored-page-reads.md`.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use porthold_core::{EpochId, Error, Lsn, PAGE_SIZE, PageId, Result};
use porthold_protocol::page_reads::ReadReply;

use super::Store;
use super::layer::PageBuilder;
use super::run::{Block, Run};

/// A read that has consulted the memtables. It keeps no layer alive, so it may wait in a queue.
pub(crate) struct PageRead {
    builder: PageBuilder,
    epoch_id: EpochId,
    fill_seed: Option<u64>,
    /// The runs that may change the page and were not yet consulted, oldest first.
    pending_runs: Vec<PendingRun>,
}

struct PendingRun {
    run: Weak<Run>,
    may_have_entries: bool,
    /// The block that can hold the page's entries, once it was searched for.
    block: Option<usize>,
    /// The run's last discard of the page.
    discard_lsn: Option<Lsn>,
}

/// What a [`PageRead`] needs next.
pub(crate) enum ReadStep {
    /// Pass the block with this index to [`PageRead::add_block`].
    ReadBlock(Arc<Run>, usize),
    /// A run was replaced, so the read must start again.
    Restart,
    /// Call [`PageRead::finish`].
    Finish,
}

impl Store {
    /// Starts to read `range` of `page` as of the lower of `request_lsn` and the applied LSN.
    pub fn start_read(
        &self,
        page: PageId,
        request_lsn: Lsn,
        range: Range<usize>,
    ) -> Result<PageRead> {
        if page.0 >= self.cluster.page_count || !self.is_owned(page) {
            let (page_count, shard) = (self.cluster.page_count, self.directory.identity.shard);
            let text = format!("page {page} is not in shard {shard} of {page_count} pages");
            return Err(Error::Invalid(text));
        }
        if range.is_empty() || range.end > PAGE_SIZE {
            return Err(Error::Invalid(format!("range={range:?} is empty or ends past the page")));
        }
        // The horizon is read after the layers, so none of them has folded a version above it. Nor
        // has any folded past its own end, so reading at the layers' end is exact.
        let layers = self.layers.read().clone();
        let horizon = Lsn(self.horizon.load(Relaxed));
        if request_lsn < horizon {
            return Err(Error::TooOld { lsn: request_lsn, horizon });
        }
        let lsn = request_lsn.min(layers.get_active().get_end_lsn());
        if let Some(end) = super::list_required_ends(&layers.runs).find(|end| end.lsn > lsn) {
            return Err(Error::Unavailable(format!("need_lsn={} have_lsn={lsn}", end.lsn)));
        }
        let mut read = PageRead {
            builder: PageBuilder::new(page, lsn, range),
            epoch_id: layers.lineage.find_epoch_id(lsn)?,
            fill_seed: self.cluster.fill_seed,
            pending_runs: Vec::new(),
        };
        for memtable in layers.memtables.iter().rev() {
            memtable.add_layer(&mut read.builder)?;
            if read.builder.is_complete() {
                return Ok(read);
            }
        }
        // Probing every filter in one loop overlaps their cache misses.
        let filter_results: smallvec::SmallVec<[bool; super::MAX_RUNS]> =
            layers.runs.iter().map(|run| run.index.filter.may_contain(page.0)).collect();
        for (run, may_have_entries) in layers.runs.iter().zip(filter_results) {
            let discard_lsn = run.index.discards.find_last(page, lsn);
            if run.index.start_lsn < lsn && (may_have_entries || discard_lsn.is_some()) {
                let run = Arc::downgrade(run);
                read.pending_runs.push(PendingRun {
                    run,
                    may_have_entries,
                    block: None,
                    discard_lsn,
                });
            }
        }
        Ok(read)
    }
}

impl PageRead {
    /// Returns the next step, which is the same until [`Self::add_block`] or a merge changes it.
    pub fn find_next_step(&mut self) -> ReadStep {
        let PageBuilder { page, through_lsn, .. } = self.builder;
        while !self.builder.is_complete()
            && let Some(pending) = self.pending_runs.last_mut()
        {
            if pending.may_have_entries {
                let Some(run) = pending.run.upgrade() else { return ReadStep::Restart };
                pending.block = pending.block.or_else(|| run.find_block(page, through_lsn));
                if let Some(block) = pending.block {
                    return ReadStep::ReadBlock(run, block);
                }
            }
            self.finish_run(None);
        }
        ReadStep::Finish
    }

    /// Returns the reply. Panics if a run remains to be read.
    pub fn finish(self) -> ReadReply {
        assert!(self.builder.is_complete() || self.pending_runs.is_empty());
        let high_lsn = self.builder.through_lsn;
        let (low_lsn, bytes) = self.builder.finish(self.fill_seed);
        ReadReply { low_lsn, high_lsn, epoch_id: self.epoch_id, bytes }
    }

    /// Takes the verified bytes of the block that [`Self::find_next_step`] has named.
    pub fn add_block(&mut self, bytes: &[u8]) -> Result<()> {
        let PageBuilder { page, through_lsn, .. } = self.builder;
        let block = Block::parse(bytes)?;
        let entry_lsn =
            block.visit_patches(page, through_lsn, |patch| self.builder.add_patch(patch))?;
        self.finish_run(entry_lsn);
        Ok(())
    }

    fn finish_run(&mut self, entry_lsn: Option<Lsn>) {
        let pending = self.pending_runs.pop().expect("a step has named a run");
        self.builder.finish_layer(entry_lsn, pending.discard_lsn);
    }
}
