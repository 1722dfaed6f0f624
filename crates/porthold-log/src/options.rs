//! The sizes and intervals of a log node.

use std::sync::Arc;
use std::time::Duration;

use porthold_core::{REMEMBERED_COMMIT_IDS, SEARCHABLE_DATED_IDS, WallClock};

/// The sizes and intervals of a log node. The defaults suit production, and tests shrink them.
#[derive(Clone, Debug)]
pub struct LogOptions {
    /// The length of a segment file, unless it holds one larger entry.
    pub segment_bytes: u32,
    /// How much of the newest log is also kept in memory.
    pub tail_bytes: u64,
    /// How much log one complete run of the per-page index covers.
    pub index_run_bytes: u64,
    /// The memory bound of the per-page index, which takes about 24 bytes for each page change.
    /// Beyond it, the oldest part moves to files. The default holds 2 GiB of payments.
    pub max_index_bytes: usize,
    /// The memory bound of the cached results of per-page reads.
    pub result_cache_bytes: u64,
    /// The minimum number of commit ids that outlive truncation.
    pub remembered_commit_ids: usize,
    /// The minimum number of dated ids that a search covers, if the disk has room for them.
    pub searchable_dated_ids: usize,
    /// How long the outcome of an undated id is kept.
    pub undated_id_retention: Duration,
    /// With less free disk space than this, the writer is asked to refuse commits.
    pub min_free_disk_bytes: u64,
    /// Entries are refused while this many bytes wait for the disk, or for a majority.
    pub max_backlog_bytes: u64,
    /// A node whose disk takes this long over one write stops leading and stands for no election.
    pub disk_stall_timeout: Duration,
    /// A follower stands for election after 1 to 1.5 times this long without a leader.
    pub election_timeout: Duration,
    /// If a majority of the log nodes has restarted, each waits up to this long after its start for
    /// every page node and compute to report how much of the log it has seen.
    pub observation_timeout: Duration,
    /// Whether it also waits, without a timeout, for a copy of every shard.
    pub waits_for_shards: bool,
    /// How often commit ids are saved, the log is truncated and the free space is checked.
    pub maintenance_interval: Duration,
    /// The source of the time that the leader reports to the writer. No retention period reads it.
    pub wall_clock: WallClock,
    /// Is told if the node is about to start a new database.
    pub creation_observer: Option<Arc<dyn CreationObserver>>,
}

/// Learns that the log has no history. `create` does not show that: it may be given to a lost disk.
pub trait CreationObserver: std::fmt::Debug + Send + Sync {
    /// Runs before the node's first vote, and perhaps more than once. It may block.
    fn observe_creation(&self);
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            tail_bytes: 32 << 20,
            index_run_bytes: 64 << 20,
            max_index_bytes: 560 << 20,
            result_cache_bytes: 256 << 20,
            remembered_commit_ids: REMEMBERED_COMMIT_IDS,
            searchable_dated_ids: SEARCHABLE_DATED_IDS,
            undated_id_retention: Duration::from_secs(24 * 3600),
            min_free_disk_bytes: 1 << 30,
            max_backlog_bytes: 128 << 20,
            disk_stall_timeout: Duration::from_secs(15),
            election_timeout: Duration::from_millis(400),
            observation_timeout: Duration::from_secs(3),
            waits_for_shards: true,
            maintenance_interval: Duration::from_millis(250),
            wall_clock: WallClock::default(),
            creation_observer: None,
        }
    }
}
