//! One copy of one shard: a log-structured merge tree of page changes.
//!
//! The store starts no threads. Its caller drives [`Store::flush`] and [`Store::merge`], which
//! block, and which never hold a lock that a read needs while they do I/O.

mod block_scanner;
mod compaction;
mod directory;
mod discards;
mod entry;
mod export;
mod import;
mod layer;
mod listing;
mod memtable;
mod merge;
mod overwrite;
mod page_read;
mod reserve;
mod run;
mod run_index;
mod run_writer;
mod spilled_batch;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use porthold_config::ClusterConfig;
use porthold_core::metrics::Registry;
use porthold_core::{
    DatabaseId, EpochId, Error, Lineage, LogPosition, Lsn, PAGE_SIZE, PageId, Result, ShardBatch,
    ShardEntry,
};
use porthold_protocol::log_codec::decode_epochs;
use porthold_protocol::page_reads::Progress;
use porthold_protocol::wire::ShardName;

use self::directory::Directory;
pub(crate) use self::directory::PendingFile;
use self::entry::Entry;
pub(crate) use self::export::RunExport;
pub(crate) use self::import::RunImport;
use self::layer::PageBuilder;
use self::memtable::{Memtable, MemtableBuffers};
use self::merge::MergePolicy;
pub(crate) use self::page_read::{PageRead, ReadStep};
use self::reserve::Reserve;
use self::run::Block;
pub(crate) use self::run::Run;
use self::run_index::RunIndex;

/// A memtable of this size is frozen and flushed.
const MEMTABLE_BYTES: usize = 48 << 20;
/// The one that takes changes, and two frozen ones.
const MAX_MEMTABLES: usize = 3;
/// Ingest waits for merges at this many runs, which bounds the cost of a read.
const MAX_RUNS: usize = 64;
/// The most entries of a batch that are sorted and inserted together.
const MAX_BUFFERED_ENTRIES: usize = 1 << 14;

#[derive(Clone, Copy, Debug)]
struct ShardIdentity {
    database: DatabaseId,
    shard: u32,
    shard_count: u32,
}

/// Adjacent layers that cover the log from LSN 0, oldest first.
#[derive(Clone, Debug)]
struct Layers {
    runs: Vec<Arc<Run>>,
    /// Never empty. All but the last are frozen.
    memtables: Vec<Arc<Memtable>>,
    /// The history of every layer (invariant 12).
    lineage: Lineage,
}

impl Layers {
    fn count_run_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.size_bytes).sum()
    }

    /// Returns about how much disk the layers take once the memtables are flushed.
    fn count_bytes(&self) -> u64 {
        self.count_run_bytes() + self.count_memtable_bytes() as u64
    }

    fn count_memtable_bytes(&self) -> usize {
        self.memtables.iter().map(|memtable| memtable.get_size_bytes()).sum()
    }

    fn get_active(&self) -> &Memtable {
        self.memtables.last().expect("a memtable is always active")
    }
}

/// Joins the lineages of adjacent `runs`, or returns the LSN at which two of them disagree.
fn join_lineages(runs: &[Arc<Run>]) -> Result<Lineage, Lsn> {
    let Some((first, later_runs)) = runs.split_first() else { return Ok(decode_epochs(&[])) };
    let joined = later_runs.iter().try_fold(first.index.lineage.clone(), |joined, run| {
        let (lineage, start_lsn) = (&run.index.lineage, run.index.start_lsn);
        match lineage.locate(start_lsn) {
            Some(start) if joined.contradicts(start) => Err(start_lsn),
            Some(_) => Ok(joined.with_lineage(&lineage.keep_from(start_lsn))),
            // The log had forgotten the earlier epochs, so they are below the horizon.
            None => Ok(lineage.clone()),
        }
    })?;
    check_required_ends(runs, &joined, runs[runs.len() - 1].index.end_lsn).map(|()| joined)
}

fn list_required_ends(runs: &[Arc<Run>]) -> impl Iterator<Item = LogPosition> {
    runs.iter().filter_map(|run| run.index.required_end)
}

/// Fails with the LSN, at or below `end_lsn`, at which a run requires another history than `lineage`.
fn check_required_ends(runs: &[Arc<Run>], lineage: &Lineage, end_lsn: Lsn) -> Result<(), Lsn> {
    let conflict =
        list_required_ends(runs).find(|end| end.lsn <= end_lsn && lineage.contradicts(*end));
    conflict.map_or(Ok(()), |end| Err(end.lsn))
}

/// What [`Store::apply_batch`] did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Applied {
    pub lsn: Lsn,
    /// The horizon of the last retention record among those applied.
    pub horizon: Option<Lsn>,
}

/// The result of the last comparison of a store's runs with the log (invariant 12).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HistoryState {
    Unverified,
    Verified,
    Diverged,
}

/// Lock order: `files_lock` or `ingest_lock`, then `reserve`, then `layers`.
#[derive(Debug)]
pub(crate) struct Store {
    cluster: Arc<ClusterConfig>,
    directory: Directory,
    /// Held only to clone or replace the pointer.
    layers: RwLock<Arc<Layers>>,
    /// At least the horizon of every run, and raised before a run that uses it is installed.
    horizon: AtomicU64,
    /// Held to change or freeze the active memtable.
    ingest_lock: Mutex<()>,
    /// Held to claim runs for a merge, and to rename, install or remove files.
    files_lock: Mutex<()>,
    /// Held for a whole flush.
    flush_lock: Mutex<()>,
    has_import: AtomicBool,
    exports: Mutex<Vec<Weak<RunExport>>>,
    /// While the oldest run is merged, the size that the layers may reach without taking the space
    /// of its output. Otherwise `u64::MAX`.
    max_layer_bytes: AtomicU64,
    /// Those of the last flushed memtable if that was full, until the next memtable starts.
    spare_buffers: Mutex<Option<MemtableBuffers>>,
    /// Each flush chooses it, by the size of its memtable.
    merge_policy: Mutex<MergePolicy>,
    /// When a merge last failed, and the size of its inputs.
    failed_merge: Mutex<Option<(Instant, u64)>>,
    reserve: Mutex<Reserve>,
    pub history_state: Mutex<HistoryState>,
    /// The last position that the intact runs had or required when the store was opened, if a
    /// damaged or missing run was before it.
    pub detached_end: Option<LogPosition>,
}

impl Store {
    /// Opens the longest intact prefix of the shard's history in `path`, which may be empty.
    pub fn open(path: &Path, cluster: Arc<ClusterConfig>, shard: u32) -> Result<Self> {
        let ClusterConfig { database, shard_count, .. } = *cluster;
        let directory = Directory::new(path, ShardIdentity { database, shard, shard_count });
        let (runs, detached_end) = directory.load_chain()?;
        let durable_lsn = runs.last().map_or(Lsn(0), |run| run.index.end_lsn);
        let required_lsns = list_required_ends(&runs).map(|end| end.lsn.0);
        let horizon =
            runs.iter().map(|run| run.index.horizon.0).chain(required_lsns).max().unwrap_or(0);
        let lineage = join_lineages(&runs).map_err(|lsn| {
            let path = path.display();
            Error::Invalid(format!(
                "{path} mixes two histories at lsn={lsn}: empty it, to rebuild it"
            ))
        })?;
        let memtables = vec![Arc::new(Memtable::new(durable_lsn, MemtableBuffers::default()))];
        Ok(Self {
            cluster,
            directory,
            layers: RwLock::new(Arc::new(Layers { runs, memtables, lineage })),
            horizon: horizon.into(),
            ingest_lock: Mutex::default(),
            files_lock: Mutex::default(),
            flush_lock: Mutex::default(),
            has_import: false.into(),
            exports: Mutex::default(),
            max_layer_bytes: u64::MAX.into(),
            spare_buffers: Mutex::default(),
            merge_policy: Mutex::new(MergePolicy::STEADY),
            failed_merge: Mutex::default(),
            reserve: Mutex::default(),
            history_state: Mutex::new(HistoryState::Unverified),
            detached_end,
        })
    }

    /// Sets damaged runs aside and stops every write, so that the directory can be opened again.
    pub fn close(&self) -> Result<()> {
        let _files = self.files_lock.lock();
        self.directory.is_closed.store(true, Relaxed);
        let runs = self.list_runs();
        let mut damaged_runs = runs.iter().filter(|run| run.is_damaged.load(Relaxed));
        damaged_runs.try_for_each(|run| self.directory.set_run_aside(run))
    }

    pub fn get_progress(&self) -> Progress {
        let layers = self.layers.read();
        let (applied_lsn, durable_lsn) =
            (layers.get_active().get_end_lsn(), layers.memtables[0].start_lsn);
        Progress { applied_lsn, durable_lsn }
    }

    /// Returns the epoch of the applied `lsn`.
    pub fn find_epoch_id(&self, lsn: Lsn) -> Result<EpochId> {
        self.layers.read().lineage.find_epoch_id(lsn)
    }

    /// Returns the position of the end of the runs.
    pub fn get_durable_position(&self) -> LogPosition {
        let layers = self.layers.read();
        let end = layers.runs.last().and_then(|run| run.index.lineage.locate(run.index.end_lsn));
        end.unwrap_or_default()
    }

    /// Adopts the new epochs of the log's `lineage`, which must reach the next batch.
    ///
    /// Fails with `Diverged` if the store holds another history, and with `TooOld` if `lineage`
    /// starts after the applied LSN.
    pub fn follow_lineage(&self, lineage: Lineage) -> Result<()> {
        let layers = self.layers.read().clone();
        let own_last = layers.lineage.get_last_epoch();
        if lineage.is_empty() || lineage.get_last_epoch() == own_last {
            return Ok(());
        }
        let lsn = layers.get_active().get_end_lsn();
        if lineage.find_epoch_id(lsn)? != layers.lineage.find_epoch_id(lsn)? {
            return Err(Error::Diverged(format!(
                "this node has other records at or below lsn={lsn}"
            )));
        }
        let new_epochs = lineage.keep_from(own_last.map_or(lsn, |epoch| epoch.after_lsn.max(lsn)));
        // Reads need the epochs from the horizon on, and flushes those of the memtables.
        let oldest_lsn = layers.memtables[0].start_lsn.min(Lsn(self.horizon.load(Relaxed)));
        let lineage = layers.lineage.with_lineage(&new_epochs).keep_from(oldest_lsn);
        Arc::make_mut(&mut self.layers.write()).lineage = lineage;
        Ok(())
    }

    /// Returns the durable runs, oldest first.
    pub fn list_runs(&self) -> Vec<Arc<Run>> {
        self.layers.read().runs.clone()
    }

    /// Returns whether a block of a run has failed verification.
    pub fn is_damaged(&self) -> bool {
        self.layers.read().runs.iter().any(|run| run.is_damaged.load(Relaxed))
    }

    /// Returns whether the store can take another batch within its bounds.
    pub fn has_room(&self) -> bool {
        let layers = self.layers.read();
        layers.runs.len() < MAX_RUNS
            && layers.count_bytes() < self.max_layer_bytes.load(Relaxed)
            && (layers.memtables.len() < MAX_MEMTABLES
                || layers.get_active().get_size_bytes() < MEMTABLE_BYTES)
    }

    /// Returns whether large records have left no memory for the next batch, whose size is unknown.
    pub fn exceeds_memory_limit(&self) -> bool {
        self.layers.read().count_memtable_bytes() > (MAX_MEMTABLES + 1) * MEMTABLE_BYTES
    }

    /// Applies the records of `batch`, which starts at the applied LSN, that end at or below
    /// `limit_lsn`.
    pub fn apply_batch(&self, batch: &ShardBatch, limit_lsn: Lsn) -> Result<Applied> {
        let _ingest = self.ingest_lock.lock();
        // A batch that fills a memtable is not copied. It gets its own, in which its pages are new.
        let is_large = batch.count_bytes() >= MEMTABLE_BYTES && batch.through_lsn() <= limit_lsn;
        if is_large || self.layers.read().get_active().get_size_bytes() >= MEMTABLE_BYTES {
            self.freeze_active();
        }
        let layers = self.layers.read().clone();
        let memtable = layers.get_active();
        let mut applied = Applied { lsn: memtable.get_end_lsn(), horizon: None };
        self.check_next_batch(&layers, batch.after_lsn(), batch.through_lsn())?;
        let shared_batch = is_large.then_some(batch);
        let (mut entries, mut complete_lsn) = (Vec::new(), applied.lsn);
        for (lsn, entry) in batch.entries().take_while(|(lsn, _)| *lsn <= limit_lsn) {
            if lsn > applied.lsn {
                complete_lsn = applied.lsn;
            }
            if entries.len() == MAX_BUFFERED_ENTRIES {
                memtable.insert_entries(&mut entries, shared_batch)?;
                memtable.publish(complete_lsn);
            }
            match entry {
                ShardEntry::Page(page, patch) => entries.push(Entry { page, lsn, patch }),
                ShardEntry::Discard(range) => memtable.insert_discard(lsn, range),
                ShardEntry::Horizon(horizon) => applied.horizon = Some(horizon.min(lsn)),
            }
            applied.lsn = lsn;
        }
        memtable.insert_entries(&mut entries, shared_batch)?;
        if batch.through_lsn() <= limit_lsn {
            applied.lsn = batch.through_lsn();
        }
        memtable.publish(applied.lsn);
        if is_large {
            self.freeze_active();
        }
        Ok(applied)
    }

    /// Fails unless the records in `(after_lsn, through_lsn]` continue `layers`.
    fn check_next_batch(&self, layers: &Layers, after_lsn: Lsn, through_lsn: Lsn) -> Result<()> {
        let applied_lsn = layers.get_active().get_end_lsn();
        if after_lsn != applied_lsn {
            let text = format!("batch starts at {after_lsn}, expected {applied_lsn}");
            return Err(Error::Corrupt(text));
        }
        if self.detached_end.is_some_and(|end| end.lsn > applied_lsn) {
            check_required_ends(&layers.runs, &layers.lineage, through_lsn).map_err(|lsn| {
                Error::Diverged(format!("this node's runs require other records at lsn={lsn}"))
            })?;
        }
        Ok(())
    }

    /// Refuses reads below `horizon`, which is applied, and lets merges fold their versions.
    pub fn raise_horizon(&self, horizon: Lsn) {
        self.horizon.fetch_max(horizon.0, Relaxed);
    }

    /// Returns whether a full memtable is waiting for [`Self::flush`].
    pub fn has_frozen_memtable(&self) -> bool {
        self.layers.read().memtables.len() > 1
    }

    /// Returns whether a [`RunImport`] has emptied the store.
    pub fn has_import(&self) -> bool {
        self.has_import.load(Relaxed)
    }

    /// Fails with `Unavailable`, so that the caller tries another copy, unless this is `shard`.
    pub fn check_shard(&self, shard: Option<&ShardName>) -> Result<()> {
        let ShardIdentity { database, shard: index, shard_count } = self.directory.identity;
        if shard == Some(&self.get_shard_name()) {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "the node at this address has another shard: shard {index} of {shard_count} of \
             database {database} with incarnation={}",
            self.cluster.get_incarnation()
        )))
    }

    pub fn get_shard_name(&self) -> ShardName {
        let ShardIdentity { database, shard, shard_count } = self.directory.identity;
        let database = database.0.to_le_bytes().to_vec().into();
        ShardName { database, incarnation: self.cluster.get_incarnation().0, shard, shard_count }
    }

    /// Returns the position of the end of each run, and of each that an interrupted import has added.
    pub fn list_run_ends(&self) -> Vec<LogPosition> {
        let runs = self.list_runs();
        let ends = runs.iter().filter_map(|run| run.index.lineage.locate(run.index.end_lsn));
        ends.chain(self.directory.imported_chains.lock().iter().map(|(end, _)| *end)).collect()
    }

    /// Returns the runs from the last one that starts at one of `positions`, or else all of them.
    pub fn list_runs_after(&self, positions: &[LogPosition]) -> Vec<Arc<Run>> {
        let mut runs = self.list_runs();
        let first_index = runs.iter().rposition(|run| {
            run.index.lineage.locate(run.index.start_lsn).is_some_and(|it| positions.contains(&it))
        });
        runs.split_off(first_index.unwrap_or(0))
    }

    /// Verifies the header, index and trailer of `run`. After a failure, [`Self::merge`] rewrites it.
    pub fn verify_index(&self, run: &Run) -> Result<()> {
        run.verify_index(self.directory.identity.database).inspect_err(|error| {
            tracing::error!(%error, end_lsn = %run.index.end_lsn, "a run will be rewritten");
        })
    }

    /// Returns whether a run that was set aside proved intact, so that the next [`Self::open`] uses
    /// it. `corrupt_paths` collects the files that need no further attempt.
    pub fn restore_runs(&self, corrupt_paths: &mut BTreeSet<PathBuf>) -> Result<bool> {
        self.directory.restore_runs(corrupt_paths)
    }

    pub fn collect_metrics(&self, registry: &mut Registry) {
        let layers = self.layers.read().clone();
        // A lower bound, since other runs may have pages that this one lacks.
        let data_bytes = layers.runs.iter().map(|run| run.index.folded_bytes).max().unwrap_or(0);
        let index_bytes: u64 = layers.runs.iter().map(|run| run.index.count_memory_bytes()).sum();
        registry.add_gauge("horizon_lsn", "The oldest LSN that the store serves.", &self.horizon);
        registry.add_gauge("runs", "Run files.", layers.runs.len());
        registry.add_gauge("disk_bytes", "The size of the run files.", layers.count_run_bytes());
        registry.add_gauge(
            "data_bytes",
            "A lower bound on the size of the shard's pages.",
            data_bytes,
        );
        registry.add_gauge("index_bytes", "The memory of the runs' indexes.", index_bytes);
        registry.add_gauge(
            "memtable_bytes",
            "Changes that are not flushed.",
            layers.count_memtable_bytes(),
        );
        registry.add_counter(
            "disk_written_bytes_total",
            "Bytes written by flushes and merges.",
            &self.directory.written_bytes,
        );
    }

    fn is_owned(&self, page: PageId) -> bool {
        self.cluster.locate_shard(page) == self.directory.identity.shard
    }

    /// Starts a new memtable unless the active one is empty. The caller holds `ingest_lock`.
    fn freeze_active(&self) -> bool {
        let layers = self.layers.read().clone();
        let (start_lsn, end_lsn) =
            (layers.get_active().start_lsn, layers.get_active().get_end_lsn());
        if start_lsn < end_lsn {
            let buffers = self.spare_buffers.lock().take().unwrap_or_default();
            let memtable = Arc::new(Memtable::new(end_lsn, buffers));
            Arc::make_mut(&mut self.layers.write()).memtables.push(memtable);
        }
        start_lsn < end_lsn
    }
}

/// Parses `bytes` as a run's index and as a block, without their checksums, and uses the results.
/// It is the entry point for fuzzing, and must not panic.
#[doc(hidden)]
pub fn fuzz_run_parsers(bytes: &[u8]) {
    let first_page =
        Block::parse(bytes).ok().and_then(|block| block.entries.first_chunk().copied());
    let page = PageId(first_page.map_or(0, u64::from_le_bytes));
    let mut builder = PageBuilder::new(page, Lsn(u64::MAX), 0..PAGE_SIZE);
    let applied = Block::parse(bytes).and_then(|block| {
        block.visit_patches(page, Lsn(u64::MAX), |patch| builder.add_patch(patch))
    });
    for index in (3..=run::RUN_FORMAT.version).flat_map(|version| RunIndex::decode(bytes, version))
    {
        index.filter.may_contain(page.0);
        // The list of epochs, which comes first, is normalized.
        let measure_rest = |bytes: &[u8]| {
            bytes.first_chunk().map(|length| bytes.len() - u32::from_le_bytes(*length) as usize)
        };
        assert_eq!(measure_rest(&index.encode()), measure_rest(bytes));
        assert!(RunIndex::decode(&index.encode(), index.get_version()).is_ok());
        let discard_lsn = index.discards.collect(index.horizon).find_last(page, Lsn(u64::MAX));
        builder.finish_layer(applied.clone().unwrap_or(None), discard_lsn);
    }
    builder.finish(None);
}
