//! Types, log records and service traits shared by every Porthold crate.

mod affinity;
mod age_set;
mod dated_ids;
mod divergence;
mod error;
mod file_format;
mod filter;
mod gaps;
mod ids;
mod incarnation;
mod initial_page;
mod lineage;
mod lock;
mod log_service;
pub mod metrics;
mod outcome;
mod page_service;
mod page_set;
mod patch;
mod prefetch;
mod record;
mod redo;
mod running_time;
mod shard;
mod snapshot_holds;
mod source;
mod threads;
mod wall_clock;
mod write_lock;

pub use affinity::{has_cpu_quota, list_process_cpus, set_thread_cpus, unpin_thread};
pub use age_set::IdAgeSet;
pub use dated_ids::{create_uuid_v7, format_lsn_id, parse_lsn_id};
pub use divergence::DivergenceLatch;
pub use error::{Error, Result};
pub use file_format::FileFormat;
pub use filter::BloomFilter;
pub use gaps::{LsnGap, LsnGaps, MAX_ABOVE_LSN, choose_above_lsn};
pub use ids::{CommitId, DatabaseId, Epoch, Lsn, PageId, PageRange};
pub use incarnation::{DatabaseIdentity, Incarnation};
pub use initial_page::fill_initial_page;
pub use lineage::{EpochId, EpochStart, Lineage, LogPosition};
pub use lock::{locate_lock_file, lock_spinning};
pub use log_service::{
    ChangedPages, CompactChangedPages, DEMAND_DURATION, LogFeed, LogIndex, LogService, LogStatus,
    LogWriter, PageChanges, PageChangesRequest, PageRecord, RecordSource, WriterIdentity,
};
pub use outcome::{
    CommitIdBatch, CommitIdEntry, CommitIdSearch, DatedIdSearch, IdAge, Outcome,
    REMEMBERED_COMMIT_IDS, SEARCHABLE_DATED_IDS,
};
pub use page_service::{ImageRequest, ImageSource, PageImage, PageRequest, PageService, Priority};
pub use page_set::{PageSet, PageSetBuilder};
pub use patch::{Patch, PatchRedo, PatchView};
pub use prefetch::{prefetch_line, prefetch_line_for_write, prefetch_value};
pub use record::{
    CommitView, LogBatch, MAX_RECORD_BYTES, Pin, RECORD_HEADER_BYTES, Record, Retention,
    count_skipped_lsns, encode_commit, encode_epoch, encode_epoch_after_gap, encode_imported_ids,
    encode_outcome, encode_retention, measure_commit,
};
pub use redo::{Change, PageMut, Redo};
pub use running_time::{LsnAge, RetentionClock, RunningClock};
pub use shard::{Shard, ShardBatch, ShardEntry, locate_shard};
pub use snapshot_holds::SnapshotHolds;
pub use source::{Sink, Source};
pub use threads::{
    CancellationGuard, block_signals, build_runtime, run_with_signals_blocked, spawn_thread,
    spawn_thread_with_retries, start_blocking_thread,
};
pub use wall_clock::WallClock;
pub use write_lock::{
    AfterCommit, CommitTicket, HoldStart, LOCK_RESERVATION_TIMEOUT, LockGeneration, LockGrant,
    LockedCommitId, MAX_COMMIT_TICKET_COUNT, PageWrite, PageWrites, PendingChanges, Spin,
    WriteLock, describe_discarded_changes, describe_lost_hold,
};

/// Page size of the bundled log service, page service and compute, in bytes.
pub const PAGE_SIZE: usize = 8192;

/// The instant at which a request fails. It follows Tokio's clock, which a simulation controls.
pub type Deadline = tokio::time::Instant;

/// Returns the instant `timeout` from now. A timeout of over a year counts as a year.
pub fn compute_deadline(timeout: std::time::Duration) -> Deadline {
    Deadline::now() + timeout.min(std::time::Duration::from_secs(365 * 24 * 3600))
}

/// Computes the CRC-32C used by every record, message and file.
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The [`compute_checksum`] of bytes that arrive in parts.
#[derive(Debug)]
pub struct RunningChecksum(crc_fast::Digest);

impl Default for RunningChecksum {
    fn default() -> Self {
        Self(crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi))
    }
}

impl RunningChecksum {
    /// Appends `bytes` to the input.
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// Returns the checksum of the input so far.
    pub fn get_value(&self) -> u32 {
        self.0.finalize() as u32
    }
}
