//! Tunable settings and injected conditions.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytesize::ByteSize;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{serde_duration, serde_size};

/// The structure that bounds each page's last change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LastWritten {
    /// An index of every page changed in the page service's lag window.
    #[default]
    Window,
    /// The baseline: an LRU map of 131,072 entries with one global floor.
    GlobalFloor,
}

/// Settings of the computes and the services.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Bounds a compute's page images, old versions included.
    #[serde(with = "serde_size")]
    pub cache_size: ByteSize,
    /// Bounds a compute's log tail and last-written index.
    #[serde(with = "serde_size")]
    pub log_memory: ByteSize,
    /// The size of each compute's tier on a local SSD, or 0 for none.
    // It spares most fetches once the working set exceeds memory. Off by default because only the operator
    // knows whether the disk is local and has room. See `journal/design/ssd-tier.md`.
    #[serde(with = "serde_size")]
    pub ssd_cache_size: ByteSize,
    /// Where each compute has the tier's file, `NAME.ssd`. The default is the node's own directory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ssd_cache_directory: Option<PathBuf>,
    /// Bounds the memory for the records of pages on the SSD. Older ones are spilled to it.
    #[serde(with = "serde_size")]
    pub ssd_record_memory: ByteSize,
    /// Bounds what each compute writes to its SSD in any 24 hours.
    #[serde(with = "serde_size")]
    pub ssd_daily_writes: ByteSize,
    /// Whether a miss may be served from an older image and the page's later records.
    pub roll_forward: bool,
    /// Whether a compute's cache is in shared memory, so that it outlives the process.
    pub warm_restart: bool,
    /// Whether a cold compute loads a list of hot pages, and a candidate the primary's.
    pub prewarm: bool,
    /// Whether sequential scans, and extents with many random misses, are read ahead.
    pub readahead: bool,
    /// Whether a replica asks a page's owner among the replicas before the page service.
    // Left out while it has its default, so that nodes of 0.4.0 can read the file.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub peer_reads: bool,
    /// How long a replica that shuts down keeps serving while the next owners take over its pages.
    #[serde(with = "serde_duration")]
    pub handover_timeout: Duration,
    /// The last-written structure.
    pub last_written: LastWritten,
    /// Whether the log service answers per-page reads.
    pub log_page_reads: bool,
    /// How long after confirming the log's end a compute still serves `MIN` reads.
    #[serde(with = "serde_duration")]
    pub max_staleness: Duration,
    /// How long an LSN stays readable after it is superseded.
    #[serde(with = "serde_duration")]
    pub retention: Duration,
    /// How long a running read can keep its snapshot readable after it is superseded.
    #[serde(with = "serde_duration")]
    pub max_snapshot_age: Duration,
    /// How long the log keeps records that the page service has applied.
    #[serde(with = "serde_duration")]
    pub log_retention: Duration,
    /// Bounds the disk space of each log node for the undated commit ids of the last 24 hours.
    /// The default is a quarter of the space that is free or holds them, and at most 128 GiB.
    #[serde(
        serialize_with = "serde_size::serialize_option",
        deserialize_with = "serde_size::deserialize",
        skip_serializing_if = "Option::is_none"
    )]
    pub commit_id_budget: Option<ByteSize>,
    /// Where each compute also serves its client port, as the Unix socket `NAME.sock`.
    // It saves 20 to 45% of the CPU time of an unbatched read. Off by default because only the
    // operator knows a directory that local clients may enter. Set it for stock clients on the
    // compute's machine. See `journal/design/unix-sockets.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unix_socket_directory: Option<PathBuf>,
    /// Whether a node may batch its socket and disk operations through io_uring.
    // Left out while it has its default, so that nodes of 0.4.0 can read the file.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub io_uring: bool,
}

const DEFAULT_HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

impl Settings {
    /// Returns the file of the SSD tier of the compute `name`, if it has one. Without an
    /// `ssd_cache_directory` it is in `default_directory`, or else there is none.
    pub fn locate_ssd_file(&self, name: &str, default_directory: Option<&Path>) -> Option<PathBuf> {
        let directory = self.ssd_cache_directory.as_deref().or(default_directory)?;
        (self.ssd_cache_size.0 > 0).then(|| directory.join(format!("{name}.ssd")))
    }

    /// Returns the time from `SIGTERM` to a node's exit, which a longer `handover_timeout` extends.
    pub fn compute_shutdown_timeout(&self) -> Duration {
        MIN_SHUTDOWN_TIMEOUT + self.handover_timeout.saturating_sub(DEFAULT_HANDOVER_TIMEOUT)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            cache_size: ByteSize::mib(256),
            log_memory: ByteSize::mib(256),
            ssd_cache_size: ByteSize(0),
            ssd_cache_directory: None,
            ssd_record_memory: ByteSize::mib(256),
            ssd_daily_writes: ByteSize::tib(4),
            roll_forward: true,
            warm_restart: true,
            prewarm: true,
            readahead: true,
            peer_reads: true,
            handover_timeout: DEFAULT_HANDOVER_TIMEOUT,
            last_written: LastWritten::default(),
            log_page_reads: true,
            max_staleness: Duration::from_secs(5),
            retention: Duration::from_secs(60),
            max_snapshot_age: Duration::from_secs(3600),
            log_retention: Duration::from_secs(120),
            commit_id_budget: None,
            unix_socket_directory: None,
            io_uring: true,
        }
    }
}

/// A delay drawn uniformly between two bounds, written as `["1ms", "5ms"]`, or a fixed one, as `"300us"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct DelayRange(
    #[serde(with = "serde_duration")] pub Duration,
    #[serde(with = "serde_duration")] pub Duration,
);

impl DelayRange {
    fn is_zero(&self) -> bool {
        *self == Self::default()
    }
}

impl Serialize for DelayRange {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for DelayRange {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bounds = match toml::Value::deserialize(deserializer)? {
            delay @ toml::Value::String(_) => vec![delay.clone(), delay].into(),
            bounds => bounds,
        };
        Self::deserialize(bounds).map_err(|error| D::Error::custom(error.message()))
    }
}

/// Delays and capacities that the services impose on themselves. The default is none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Injection {
    /// Added to each page fetch.
    pub fetch_delay: DelayRange,
    /// Fetches a second, for the whole page service.
    pub fetch_rate_limit: Option<u64>,
    /// Added to each append.
    pub log_append_delay: DelayRange,
    /// Added to each batch of a subscription.
    pub log_stream_delay: DelayRange,
    /// Added to each per-page log read. Defaults to `fetch_delay`.
    pub log_read_delay: Option<DelayRange>,
    /// Per-page reads a second, for the whole log service.
    pub log_read_rate_limit: Option<u64>,
    /// Added to each peer read.
    #[serde(skip_serializing_if = "DelayRange::is_zero")]
    pub peer_delay: DelayRange,
}
