//! A compute's configuration.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use porthold_cache::{CacheConfig, CacheObserver, CopySource, LastWrittenKind};
use porthold_config::{ClusterConfig, LastWritten, NodeConfig, Role, Settings};
use porthold_core::{Error, PAGE_SIZE, REMEMBERED_COMMIT_IDS, Result, WallClock, WriterIdentity};
use porthold_ssd::SsdConfig;
use xxhash_rust::xxh3::xxh3_64;

use crate::commit_ids::CommitIdTable;

/// The size of Neon's last-written map, which is the baseline.
const BASELINE_MAP_ENTRIES: usize = 131_072;

/// Whether a compute opens the log's writer when it starts. Otherwise it runs as a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartRole {
    /// It does not.
    Replica,
    /// It does if the last writer had its name, as when a promoted replica restarts. If that writer is
    /// active at another address, it does so once the writer stops.
    PrimaryIfLastWriter,
    /// It does if the last writer had its name or no writer is active. It waits up to 1.5 s for a
    /// writer that may have exited to become inactive, and longer during a log election.
    PrimaryIfVacant,
}

/// The inputs of [`Compute::start`](crate::Compute::start).
#[derive(Clone, Debug)]
pub struct ComputeConfig {
    /// How the log names this compute while it is the writer. The name must be unique.
    pub identity: WriterIdentity,
    /// The number of addressable pages. `u64::MAX` allows sparse page ids.
    pub page_count: u64,
    /// The cache's configuration.
    pub cache: CacheConfig,
    /// The tier on a local SSD, which a miss asks first.
    pub ssd: Option<SsdConfig>,
    /// The sources that a miss asks next, in this order, before the page service.
    pub copy_sources: Vec<Arc<dyn CopySource>>,
    /// The observers of the cache. Each follows one cache, so another compute needs its own.
    pub cache_observers: Vec<Arc<dyn CacheObserver>>,
    /// Whether other processes can [map the cache](porthold_cache::AttachedCache). It is off because it
    /// takes three descriptors, and only a compute node has such readers.
    pub is_attachable: bool,
    /// Whether the compute starts as the primary.
    pub start_role: StartRole,
    /// Whether a replica takes over by itself when no writer is active. A candidate keeps the
    /// table of commit ids in memory, as the primary does.
    pub is_candidate: bool,
    /// Whether the cache may use the log's per-page reads and page sets.
    pub use_log_index: bool,
    /// How long after confirming the log's end the compute serves `Min` with no round trip.
    pub max_staleness: Duration,
    /// How long an LSN stays readable after it is superseded.
    pub retention: Duration,
    /// How often the primary moves the retention horizon and expires pins.
    pub retention_interval: Duration,
    /// How often the compute asks the log for its status when no read does.
    pub status_interval: Duration,
    /// How long a candidate sees the writer inactive before it takes over. Ten times as long if it
    /// has never seen an active writer.
    pub takeover_delay: Duration,
    /// The source of the expiry times that pins state, and of the time that ids are compared with.
    pub wall_clock: WallClock,
    /// The bytes of unacknowledged records at which new commits wait, and a `submit` gets
    /// `Overloaded`. So does a commit that would wait for the log for half of its timeout.
    pub max_bytes_in_flight: usize,
    /// With this many appends unacknowledged, commits share the next one, up to 16 KiB.
    pub max_appends_in_flight: usize,
    /// The distance from the log's end beyond which a replica skips ahead instead of replaying.
    pub max_replay_lag_bytes: u64,
    /// The number of recent commit ids that the primary remembers, at about 52 bytes each.
    /// With under 2 million, undated ids make the log nodes scan their newest records.
    pub remembered_commit_ids: usize,
}

impl ComputeConfig {
    /// Returns the defaults for a replica called `name`.
    pub fn new(name: &str, page_count: u64) -> Self {
        Self::from_settings(name, page_count, &Settings::default())
    }

    /// Returns the configuration of a replica of `cluster` that is not listed in its file.
    pub fn for_cluster(cluster: &ClusterConfig, name: &str) -> Self {
        Self::from_settings(name, cluster.page_count, &cluster.settings)
    }

    /// Returns the SSD tier of the compute `name` of `cluster`, if it has one by
    /// [`Settings::locate_ssd_file`].
    pub fn describe_ssd(
        cluster: &ClusterConfig,
        name: &str,
        default_directory: Option<&Path>,
    ) -> Option<SsdConfig> {
        let settings = &cluster.settings;
        let path = settings.locate_ssd_file(name, default_directory)?;
        let mut config = SsdConfig::new(path, cluster.database, settings.ssd_cache_size.as_u64());
        config.record_memory_bytes = settings.ssd_record_memory.as_u64();
        config.daily_write_bytes = settings.ssd_daily_writes.as_u64();
        Some(config)
    }

    /// Returns the configuration of the compute `node` of `cluster`.
    pub fn for_node(cluster: &ClusterConfig, node: &NodeConfig) -> Self {
        Self {
            identity: WriterIdentity {
                name: node.name.clone(),
                address: Some(node.address.clone()),
            },
            start_role: match node.role {
                Role::Primary => StartRole::PrimaryIfVacant,
                _ => StartRole::PrimaryIfLastWriter,
            },
            is_candidate: Self::is_node_candidate(node, &cluster.nodes),
            ..Self::for_cluster(cluster, &node.name)
        }
    }

    /// Returns whether `node`, which is one of `nodes`, takes over by itself. In a cluster that fails
    /// over, a replaced primary takes over from its successor.
    pub fn is_node_candidate(node: &NodeConfig, nodes: &[NodeConfig]) -> bool {
        node.candidate || node.role == Role::Primary && nodes.iter().any(|other| other.candidate)
    }

    fn from_settings(name: &str, page_count: u64, settings: &Settings) -> Self {
        Self {
            identity: WriterIdentity { name: name.into(), address: None },
            page_count,
            cache: CacheConfig {
                capacity_bytes: settings.cache_size.as_u64(),
                log_memory_bytes: settings.log_memory.as_u64(),
                roll_forward: settings.roll_forward,
                readahead: settings.readahead,
                last_written: match settings.last_written {
                    LastWritten::Window => LastWrittenKind::Window,
                    LastWritten::GlobalFloor => {
                        LastWrittenKind::GlobalFloor { entry_count: BASELINE_MAP_ENTRIES }
                    }
                },
                // Computes that restart together must not retry in lockstep.
                seed: xxh3_64(name.as_bytes()),
                ..CacheConfig::default()
            },
            ssd: None,
            copy_sources: Vec::new(),
            cache_observers: Vec::new(),
            is_attachable: false,
            start_role: StartRole::Replica,
            is_candidate: false,
            use_log_index: true,
            max_staleness: settings.max_staleness,
            retention: settings.retention,
            retention_interval: Duration::from_secs(1),
            status_interval: (settings.max_staleness / 4)
                .clamp(Duration::from_millis(10), Duration::from_millis(200)),
            takeover_delay: Duration::from_millis(200),
            wall_clock: WallClock::default(),
            max_bytes_in_flight: 64 << 20,
            max_appends_in_flight: 4,
            max_replay_lag_bytes: 256 << 20,
            remembered_commit_ids: REMEMBERED_COMMIT_IDS,
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        for (name, is_zero) in [
            ("page_count", self.page_count == 0),
            ("retention_interval", self.retention_interval.is_zero()),
            ("status_interval", self.status_interval.is_zero()),
            ("max_bytes_in_flight", self.max_bytes_in_flight == 0),
            ("max_appends_in_flight", self.max_appends_in_flight == 0),
            ("remembered_commit_ids", self.remembered_commit_ids == 0),
        ] {
            if is_zero {
                return Err(Error::Invalid(format!("{name}=0 must be positive")));
            }
        }
        if self.cache.page_size != PAGE_SIZE {
            return Err(Error::Invalid(format!(
                "page_size={} is not {PAGE_SIZE}, the page size of the log's record format",
                self.cache.page_size
            )));
        }
        if let Some(ssd) = self.ssd.as_ref().filter(|ssd| ssd.page_size != PAGE_SIZE) {
            return Err(Error::Invalid(format!(
                "the SSD tier's page_size={} is not {PAGE_SIZE}",
                ssd.page_size
            )));
        }
        if self.remembered_commit_ids > CommitIdTable::MAX_CAPACITY {
            return Err(Error::Invalid(format!(
                "remembered_commit_ids={} is over the limit of {}",
                self.remembered_commit_ids,
                CommitIdTable::MAX_CAPACITY
            )));
        }
        Ok(())
    }
}
