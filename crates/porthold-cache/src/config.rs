//! Cache configuration.

use porthold_core::{Error, PAGE_SIZE, Result};

/// The structure that bounds the LSN of each page's last change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastWrittenKind {
    /// An LRU map whose evictions raise one global floor.
    GlobalFloor {
        /// The number of pages in the map.
        entry_count: usize,
    },
}

/// The configuration of a [`Cache`](crate::Cache). Start from `CacheConfig::default()`.
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// Bounds page images, old versions and guarded pages included.
    pub capacity_bytes: u64,
    /// Bounds the log tail and the last-written index.
    pub log_memory_bytes: u64,
    /// The size of a page: a power of two from 64 bytes to 1 MiB.
    pub page_size: usize,
    /// The last-written structure.
    pub last_written: LastWrittenKind,
    /// Seeds the jitter of retries.
    pub seed: u64,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            capacity_bytes: 256 << 20,
            log_memory_bytes: 256 << 20,
            page_size: PAGE_SIZE,
            last_written: LastWrittenKind::GlobalFloor { entry_count: 131_072 },
            seed: 0,
        }
    }
}

impl CacheConfig {
    pub(crate) fn validate(&self) -> Result<()> {
        if !self.page_size.is_power_of_two() || !(64..=1 << 20).contains(&self.page_size) {
            return Err(Error::Invalid(format!(
                "page_size={} is not a power of two from 64 to 1048576",
                self.page_size
            )));
        }
        check_memory_size("cache_size", self.capacity_bytes)?;
        check_memory_size("log_memory", self.log_memory_bytes)
    }
}

pub(crate) fn get_physical_memory_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram * u64::from(info.mem_unit)
}

pub(crate) fn check_memory_size(name: &str, bytes: u64) -> Result<()> {
    let limit = get_physical_memory_bytes();
    if bytes > limit {
        return Err(Error::Invalid(format!(
            "{name}={bytes} exceeds the machine's {limit} bytes of memory"
        )));
    }
    Ok(())
}
