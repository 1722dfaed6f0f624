//! The tier's configuration.

use std::path::PathBuf;
use std::time::Duration;

use porthold_cache::check_memory_size;
use porthold_core::{DatabaseId, PAGE_SIZE, Result};

use crate::layout::Layout;

/// The inputs of an [`SsdTier`](crate::SsdTier).
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SsdConfig {
    /// The file. It is created, with its directory, and takes its space at the first write. The tier
    /// also creates a file of 4 KiB, whose path is this one with `.budget` appended.
    pub path: PathBuf,
    /// The database that the pages belong to. A file of another is overwritten.
    pub database: DatabaseId,
    /// The size of the file. A file that was written with another size is overwritten.
    pub size_bytes: u64,
    /// The cache's page size.
    pub page_size: usize,
    /// Whether the records are [patches](porthold_core::Patch), which a spill then folds. A compute sets it.
    /// It is off because another [`Redo`](porthold_core::Redo) would misread a folded record. See
    /// `journal/design/ssd-tier.md`.
    pub folds_patches: bool,
    /// Bounds the records in memory. Older ones are spilled to the disk.
    pub record_memory_bytes: u64,
    /// Bounds the bytes written in any 24 hours.
    pub daily_write_bytes: u64,
    /// Bounds the changes that wait for the tier's thread. Past it, the tier drops their pages. If the
    /// numbers of those exceed it too, the tier reads the changes from the log.
    pub max_queued_bytes: usize,
    /// The longest part of the log that is replayed after a restart or a skip. After a longer one, the
    /// pages that changed in it are dropped.
    pub max_replay_bytes: u64,
    /// How often the journal is written. A few images wait for more for 10 times as long, and the file is
    /// synced 20 times less often.
    pub journal_interval: Duration,
}

impl SsdConfig {
    /// Returns the defaults for a file of `size_bytes`.
    pub fn new(path: PathBuf, database: DatabaseId, size_bytes: u64) -> Self {
        Self {
            path,
            database,
            size_bytes,
            page_size: PAGE_SIZE,
            folds_patches: false,
            record_memory_bytes: 256 << 20,
            daily_write_bytes: 4 << 40,
            max_queued_bytes: 16 << 20,
            max_replay_bytes: 4 << 30,
            journal_interval: Duration::from_millis(100),
        }
    }

    /// Checks the settings against their ranges and the memory of this machine and cgroup.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`](porthold_core::Error::Invalid), which names the setting.
    pub fn validate(&self) -> Result<()> {
        check_memory_size(
            "ssd_record_memory plus the SSD tier's index",
            self.count_memory_bytes(&Layout::new(self)?),
        )
    }

    /// Returns a bound of the tier's memory: its index, its records and its buffers.
    pub(crate) fn count_memory_bytes(&self, layout: &Layout) -> u64 {
        const INDEX_BYTES_PER_SLOT: u64 = 16;
        /// Images and journal blocks that wait for the disk, spills and reads.
        const BUFFER_BYTES: u64 = 96 << 20;
        let index_bytes = INDEX_BYTES_PER_SLOT * layout.count_slots() as u64;
        let queue_bytes = 2 * self.max_queued_bytes as u64;
        self.record_memory_bytes.saturating_add(index_bytes + queue_bytes + BUFFER_BYTES)
    }
}
