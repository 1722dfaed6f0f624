//! A cache whose shared memory file system fills up. Touching a page that has no space would raise
//! SIGBUS. The test runs itself again in a mount namespace, on a small tmpfs of its own.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::Command;

use porthold_cache::CacheConfig;
use porthold_core::PAGE_SIZE;

use crate::fixture::{Fixture, wait_until_idle};
use crate::warm_restart::create_config;

const TEST_NAME: &str = "full_file_system::full_file_system_gives_misses_and_never_a_crash";
const DIRECTORY_VARIABLE: &str = "PORTHOLD_TEST_TMPFS";
const CAPACITY_BYTES: u64 = 8 << 20;
/// Fewer than the capacity, and more than the cache reserves space for at once.
const PAGE_COUNT: u64 = 800;

fn run_in_namespace() {
    let directory = tempfile::tempdir().unwrap();
    let script = r#"mount -t tmpfs -o size=12m tmpfs "$0" && exec "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(directory.path());
    command.arg(std::env::current_exe().unwrap()).args(["--exact", TEST_NAME]);
    command.env(DIRECTORY_VARIABLE, directory.path());
    let output = command.output().expect("this test needs `unshare`, from util-linux");
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(
        stdout.contains("running 1 test"),
        "the test did not start. It needs user and mount namespaces: allow them, or pass `--skip \
         full_file_system`. {}: {stderr}",
        output.status
    );
    assert!(output.status.success() && stdout.contains("1 passed"), "{}: {stdout}", output.status);
}

fn fill_file_system(filler_path: &Path) {
    let mut file = File::options().create(true).append(true).open(filler_path).unwrap();
    let error = io::copy(&mut io::repeat(1).take(64 << 20), &mut file).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
}

/// Writes some of the first `page_count` pages, reads them all, and returns how many are resident.
async fn read_pages(fixture: &Fixture, page_count: u64) -> u64 {
    for page in 0..page_count {
        if page % 7 == 0 {
            fixture.write(page, &fixture.log.end_lsn().0.to_le_bytes());
        }
        fixture.assert_reads(page, &[fixture.log.end_lsn()]).await;
    }
    fixture.get_metric("cache_resident_pages") as u64
}

#[tokio::test(start_paused = true)]
async fn full_file_system_gives_misses_and_never_a_crash() {
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).map(PathBuf::from) else {
        return run_in_namespace();
    };
    let filler_path = directory.join("filler");
    let config =
        CacheConfig { capacity_bytes: CAPACITY_BYTES, ..create_config(&directory.join("cache")) };
    let fixture = Fixture::new(config.clone());

    // With no space for a first frame, every read is a miss.
    fill_file_system(&filler_path);
    assert_eq!(read_pages(&fixture, 10).await, 0);

    // A cache that has frames stays at its size, and grows again once there is space.
    fs::remove_file(&filler_path).unwrap();
    assert_eq!(read_pages(&fixture, 10).await, 10);
    fill_file_system(&filler_path);
    assert!((10..PAGE_COUNT / 2).contains(&read_pages(&fixture, PAGE_COUNT).await));
    fs::remove_file(&filler_path).unwrap();
    assert_eq!(read_pages(&fixture, PAGE_COUNT).await, PAGE_COUNT);

    // Space that a resize released, and that another file then took, is not used again.
    fixture.cache.resize(16 * PAGE_SIZE as u64).unwrap();
    fill_file_system(&filler_path);
    let error = fixture.cache.resize(CAPACITY_BYTES).unwrap_err();
    assert!(error.to_string().contains("does not fit in shared memory"), "{error}");
    assert!(read_pages(&fixture, PAGE_COUNT).await <= 16);

    // A restart on the full file system uses private memory, and none of the old frames.
    let (log, pages) = (fixture.log.clone(), fixture.pages.clone());
    drop(fixture);
    wait_until_idle().await;
    let restarted = Fixture::connect(config, &log, &pages);
    assert_eq!(read_pages(&restarted, PAGE_COUNT).await, PAGE_COUNT);
    assert_eq!(restarted.get_metric("cache_surviving_loads_total"), 0.0);
}
