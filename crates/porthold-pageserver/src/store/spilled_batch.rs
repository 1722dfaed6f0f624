//! Turns a batch that is too large for a memtable into a run, through a temporary file.

use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;

use porthold_client::SpilledBatch;
use porthold_core::{Error, Lsn, PageId, PatchView, Result, ShardEntry, compute_checksum};
use porthold_server::yield_cpu_if_due;

use super::discards::Discards;
use super::entry::Entry;
use super::run_writer::{RunPlan, RunWriter};
use super::{Applied, Store};

/// A smaller batch fits in memory beside the memtables, where it is readable sooner.
const MIN_SPILLED_BYTES: u64 = 128 << 20;
/// A patch is under 64 KiB, and the other fields take 30 bytes at most.
const MAX_ENTRY_BYTES: usize = (64 << 10) + 30;

/// Where a page's patch is in the file. It sorts as a run's entries do.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct PatchLocation {
    page: PageId,
    lsn: Lsn,
    offset: u64,
    length: u16,
    checksum: u32,
}

#[derive(Default)]
struct BatchIndex {
    patches: Vec<PatchLocation>,
    discards: Discards,
    horizon: Option<Lsn>,
}

impl BatchIndex {
    /// Reads and validates `batch`.
    fn build(batch: &SpilledBatch) -> Result<Self> {
        let (mut index, mut lsn) = (Self::default(), batch.base_lsn);
        // `buffer` has the bytes before `end_offset` that are not yet parsed.
        let (mut buffer, mut end_offset) = (Vec::new(), 0);
        for part in batch.file.read_parts() {
            let part = part?;
            end_offset += part.len() as u64;
            buffer.extend(part);
            let mut rest = &buffer[..];
            let is_last = end_offset == batch.file.count_bytes();
            while rest.len() >= if is_last { 1 } else { MAX_ENTRY_BYTES } {
                yield_cpu_if_due();
                let entry;
                (lsn, entry) = ShardEntry::split_first(&mut rest, lsn)
                    .filter(|(lsn, _)| batch.base_lsn < *lsn && *lsn <= batch.through_lsn)
                    .ok_or_else(|| Error::Corrupt(format!("malformed entry after lsn={lsn}")))?;
                if lsn > batch.after_lsn {
                    index.add_entry(lsn, entry, end_offset - rest.len() as u64)?;
                }
            }
            buffer.drain(..buffer.len() - rest.len());
        }
        index.patches.sort_unstable();
        Ok(index)
    }

    fn add_entry(&mut self, lsn: Lsn, entry: ShardEntry<'_>, end_offset: u64) -> Result<()> {
        match entry {
            ShardEntry::Page(page, patch) => {
                PatchView::parse(patch)?;
                let length = u16::try_from(patch.len()).map_err(|_| {
                    Error::Corrupt(format!("patch_bytes={} at lsn={lsn}", patch.len()))
                })?;
                let (offset, checksum) = (end_offset - u64::from(length), compute_checksum(patch));
                self.patches.push(PatchLocation { page, lsn, offset, length, checksum });
            }
            ShardEntry::Discard(range) => _ = self.discards.insert(range, lsn),
            ShardEntry::Horizon(horizon) => self.horizon = Some(horizon.min(lsn)),
        }
        Ok(())
    }
}

impl Store {
    /// Returns a file without a name for a batch of `size_bytes`, unless that should stay in memory.
    pub fn create_spill_file(&self, size_bytes: u64) -> Option<File> {
        let has_space = size_bytes >= MIN_SPILLED_BYTES && self.has_spare_space(3 * size_bytes);
        has_space.then(|| self.directory.create_unnamed_file().ok()).flatten()
    }

    /// Returns whether `size_bytes` fit beside the output of any merge.
    fn has_spare_space(&self, size_bytes: u64) -> bool {
        let layer_bytes = self.layers.read().count_bytes();
        self.directory.measure_free_bytes().is_ok_and(|free| free > size_bytes + layer_bytes)
    }

    /// Makes `batch`, which starts at the applied LSN, durable and then visible. After an error
    /// nothing of it is applied, and [`Self::apply_batch`] may still succeed.
    pub fn apply_spilled_batch(&self, batch: &SpilledBatch) -> Result<Applied> {
        let size_bytes = batch.file.count_bytes();
        if !self.has_spare_space(2 * size_bytes) {
            return Err(Error::Unavailable(format!(
                "no space for a run of size_bytes={size_bytes}"
            )));
        }
        let index = BatchIndex::build(batch)?;
        self.flush_all()?;
        let _flush = self.flush_lock.lock();
        let layers = self.layers.read().clone();
        self.check_next_batch(&layers, batch.after_lsn, batch.through_lsn)?;
        assert_eq!(layers.memtables[0].start_lsn, batch.after_lsn, "every memtable is flushed");
        let plan = RunPlan {
            start_lsn: batch.after_lsn,
            end_lsn: batch.through_lsn,
            horizon: Lsn(self.horizon.load(Relaxed)),
            lineage: &layers.lineage,
            required_end: None,
            max_page_count: index.patches.len() as u64,
            discards: index.discards.iter().collect(),
        };
        let mut writer = RunWriter::create(&self.directory, plan)?;
        // A merge that ends meanwhile must be able to free its inputs.
        drop(layers);
        let mut patch = Vec::new();
        for PatchLocation { page, lsn, offset, length, checksum } in index.patches {
            patch.resize(length.into(), 0);
            batch.file.read_range(offset, &mut patch, checksum)?;
            writer.push(Entry { page, lsn, patch: &patch })?;
        }
        let retired_paths = self.install_run(writer)?;
        self.remove_files(&retired_paths);
        Ok(Applied { lsn: batch.through_lsn, horizon: index.horizon })
    }
}
