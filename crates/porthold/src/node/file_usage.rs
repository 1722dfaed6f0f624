//! The size of the data directory and the number of open files.
//!
//! A thread samples them, so that a slow disk never delays the admin port.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, io};

use porthold_core::metrics::Registry;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The unit of `st_blocks`.
const BLOCK_BYTES: u64 = 512;
const DESCRIPTOR_DIRECTORY: &str = "/proc/self/fd";

static DIRECTORY_BYTES: AtomicU64 = AtomicU64::new(0);
static OPEN_FILE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Samples until the process exits. After an error, a metric keeps its last value.
pub fn start_file_usage_sampler(data_directory: PathBuf) -> io::Result<()> {
    let sample_usage = move || {
        loop {
            if let Ok(size_bytes) = measure_directory(&data_directory) {
                DIRECTORY_BYTES.store(size_bytes, Relaxed);
            }
            if let Ok(count) = count_open_files() {
                OPEN_FILE_COUNT.store(count, Relaxed);
            }
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    };
    std::thread::Builder::new().name("file-usage".into()).spawn(sample_usage).map(drop)
}

pub fn collect_file_metrics(registry: &mut Registry) {
    registry.add_gauge("data_directory_bytes", "The size of the data directory.", &DIRECTORY_BYTES);
    registry.add_gauge("open_files", "Open file descriptors.", &OPEN_FILE_COUNT);
}

/// Returns the allocated size of the files in `path`. No role creates a subdirectory.
fn measure_directory(path: &Path) -> io::Result<u64> {
    // A file may be removed after it is listed.
    let files = fs::read_dir(path)?.filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(files.map(|metadata| metadata.blocks() * BLOCK_BYTES).sum())
}

fn count_open_files() -> io::Result<u64> {
    // Since Linux 6.2, the directory's size is the number of its entries.
    match fs::metadata(DESCRIPTOR_DIRECTORY)?.len() {
        0 => Ok(fs::read_dir(DESCRIPTOR_DIRECTORY)?.count() as u64),
        count => Ok(count),
    }
}
