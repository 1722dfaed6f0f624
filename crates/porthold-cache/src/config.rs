//! Cache configuration.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use porthold_core::{DatabaseId, Error, PAGE_SIZE, Result};

/// The structure that bounds the LSN of each page's last change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastWrittenKind {
    /// An index of every page changed in the page service's lag window.
    Window,
    /// An LRU map whose evictions raise one global floor. It is the baseline for benchmarks, and
    /// gains nothing else: about a second of lag makes every miss wait or read the log. See
    /// `journal/design/last-written-index.md`.
    GlobalFloor {
        /// The number of pages in the map.
        entry_count: usize,
    },
}

/// A file in which cached pages outlive their process, within one boot.
#[derive(Clone, Debug)]
pub struct SharedMemoryConfig {
    /// The file, on a memory file system such as `/dev/shm`. Deleting it frees the memory.
    /// The cache also creates an empty file, whose path is this one with `.lock` appended.
    pub path: PathBuf,
    /// The database. A file from another one is emptied.
    pub database: DatabaseId,
}

/// The configuration of a [`Cache`](crate::Cache). Start from `CacheConfig::default()`.
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// Bounds page images and their metadata, old versions and guarded pages included.
    pub capacity_bytes: u64,
    /// Bounds the log tail and the last-written index.
    pub log_memory_bytes: u64,
    /// The size of a page: a power of two from 64 bytes to 1 MiB.
    pub page_size: usize,
    /// The last-written structure.
    pub last_written: LastWrittenKind,
    /// Whether a miss may be served from an older image and the page's later records. Otherwise it
    /// waits for the page service.
    pub roll_forward: bool,
    /// Whether sequential scans, and extents with many random misses, are read ahead.
    pub readahead: bool,
    /// How many pages a second the misses of commits may fetch whole before the pages have shown
    /// reuse. Past that they fetch only the bytes that they read, and cache nothing, if the page
    /// service and the [`Redo`](porthold_core::Redo) allow it. See `journal/design/partial-fetches.md`.
    pub whole_fetches_per_second: u32,
    /// Whether the whole capacity is committed in the background from the start, instead of as the
    /// cache fills. That keeps the first touch of memory, up to 4 s of CPU for each GiB, away from
    /// the first load. It is off because an idle cache would hold its memory: turn it on where the
    /// process has its cores and memory to itself. See `journal/design/thread-per-core.md`.
    pub preallocate: bool,
    /// Keeps the pages for the next process, which then needs few fetches to warm up. It is off by
    /// default because the embedder must choose a path, delete the file and call
    /// [`CacheWriter::set_lineage`](crate::CacheWriter::set_lineage). If the file cannot be used, the
    /// cache logs a warning and uses private memory. See `journal/design/warm-restart.md`.
    pub shared_memory: Option<SharedMemoryConfig>,
    /// Seeds the jitter of retries.
    pub seed: u64,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            capacity_bytes: 256 << 20,
            log_memory_bytes: 256 << 20,
            page_size: PAGE_SIZE,
            last_written: LastWrittenKind::Window,
            roll_forward: true,
            readahead: true,
            whole_fetches_per_second: 500,
            preallocate: false,
            shared_memory: None,
            seed: 0,
        }
    }
}

impl CacheConfig {
    /// Checks the settings against their ranges and the memory of this machine and cgroup.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`], which names the setting.
    pub fn validate(&self) -> Result<()> {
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

/// The size for which every cache of this process reserves address space. A virtual machine's
/// memory can change later.
pub(crate) static INITIAL_MEMORY_BYTES: LazyLock<u64> = LazyLock::new(get_physical_memory_bytes);

fn get_physical_memory_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram * u64::from(info.mem_unit)
}

/// Checks `bytes`, the value of the setting `name`, against the memory of this machine and cgroup.
///
/// # Errors
///
/// [`Error::Invalid`], which names the setting.
pub fn check_memory_size(name: &str, bytes: u64) -> Result<()> {
    let limit = get_physical_memory_bytes();
    if bytes > limit {
        return Err(Error::Invalid(format!(
            "{name}={bytes} exceeds the machine's {limit} bytes of memory"
        )));
    }
    let limit = *INITIAL_MEMORY_BYTES;
    if bytes > limit {
        return Err(Error::Invalid(format!(
            "{name}={bytes} exceeds the {limit} bytes of memory that the machine had when this \
             process started: restart it to use the added memory"
        )));
    }
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    match find_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships) {
        Some(limit) if bytes > limit => Err(Error::Invalid(format!(
            "{name}={bytes} exceeds the cgroup's limit of {limit} bytes of memory"
        ))),
        _ => Ok(()),
    }
}

/// Returns the lowest memory limit of the cgroups in `memberships`, of version 1 or 2, and of their
/// ancestors. In a container, `root` may be the process's own cgroup, whatever its path.
fn find_cgroup_limit(root: &Path, memberships: &str) -> Option<u64> {
    let find_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let file_name = if controllers.is_empty() { "memory.max" } else { "memory.limit_in_bytes" };
        let read_limit = |group: &Path| {
            let path = root.join(controllers).join(group).join(file_name);
            fs::read_to_string(path).ok()?.trim().parse().ok()
        };
        Path::new(path).ancestors().filter_map(read_limit).min()
    };
    memberships.lines().filter_map(find_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_lowest_limit_of_a_cgroup_and_its_ancestors() {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("a/memory.max", "2000\n"),
            ("a/b/memory.max", "max\n"),
            ("a/b/c/memory.max", "3000\n"),
            ("memory/memory.limit_in_bytes", "1000\n"),
        ] {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        assert_eq!(find_cgroup_limit(root.path(), "0::/a/b/c\n"), Some(2000));
        assert_eq!(find_cgroup_limit(root.path(), "4:memory:/docker/1\n0::/\n"), Some(1000));
        assert_eq!(find_cgroup_limit(root.path(), "0::/other\n"), None);
    }
}
