//! The tier on a real file, with its own thread.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use porthold_core::Deadline;
use porthold_ssd::SsdTier;
use tempfile::TempDir;

use crate::fixture::{Machine, Process};

fn create_machine() -> (Machine, TempDir) {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut machine = Machine::new(16 << 20);
    machine.config.path = directory.path().join("tiers/replica.ssd");
    (machine, directory)
}

fn open_process(machine: &Machine) -> Process {
    machine.start_with_tier(
        SsdTier::open(machine.config.clone(), Arc::new(machine.log.clone())).unwrap(),
    )
}

async fn wait_for_metric(process: &Process, name: &str, expected: u64) {
    let deadline = Deadline::now() + Duration::from_secs(30);
    while process.get_metric(name) != expected {
        assert!(
            Deadline::now() < deadline,
            "{name}={}, expected {expected}",
            process.get_metric(name)
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Loads 200 pages, and waits until they are on the disk.
async fn fill_tier(process: &Process) {
    wait_for_metric(process, "ssd_serving", 1).await;
    process.count_fetches(0..200).await;
    wait_for_metric(process, "ssd_pages", 200).await;
    process.tier.flush(Deadline::now() + Duration::from_secs(30)).await;
}

#[tokio::test]
async fn second_tier_misses_until_the_first_closes_and_then_has_its_pages() {
    let (machine, _directory) = create_machine();
    let first = open_process(&machine);
    fill_tier(&first).await;
    machine.change_pages(0..200);

    let second = open_process(&machine);
    assert_eq!(second.count_fetches(0..10).await, 10);
    first.tier.close(Deadline::now() + Duration::from_secs(30)).await;

    wait_for_metric(&second, "ssd_serving", 1).await;
    let fetch_count = second.count_fetches(0..200).await;
    assert_eq!(second.get_metric("ssd_recovered_pages_total"), 200);
    assert_eq!(second.get_metric("ssd_failed_reads_total"), 0);
    // On a busy machine, some reads time out.
    assert!(fetch_count < 100, "fetch_count={fetch_count}");
    let metadata = fs::metadata(&machine.config.path).unwrap();
    assert!(metadata.len() <= 16 << 20);
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn file_that_is_truncated_in_use_gives_misses() {
    let (machine, _directory) = create_machine();
    let process = open_process(&machine);
    fill_tier(&process).await;

    File::options().write(true).open(&machine.config.path).unwrap().set_len(0).unwrap();

    assert_eq!(process.count_fetches(0..64).await, 64);
}

#[tokio::test]
async fn deleted_file_grants_no_new_budget() {
    let (mut machine, _directory) = create_machine();
    machine.config.daily_write_bytes = 64 << 20;
    let first = open_process(&machine);
    fill_tier(&first).await;
    first.tier.close(Deadline::now() + Duration::from_secs(30)).await;
    fs::remove_file(&machine.config.path).unwrap();

    // Images may take 1 MiB of its burst, and the first tier has written 1.6 MB.
    machine.config.daily_write_bytes = 16 << 20;
    let second = open_process(&machine);
    wait_for_metric(&second, "ssd_serving", 1).await;
    second.count_fetches(0..10).await;

    wait_for_metric(&second, "ssd_rejected_pages_total", 10).await;
    assert_eq!(second.get_metric("ssd_pages"), 0);
}

#[tokio::test]
async fn starts_once_its_directory_can_be_created() {
    let (machine, _directory) = create_machine();
    let obstacle = machine.config.path.parent().unwrap();
    fs::write(obstacle, "not a directory").unwrap();
    let process = open_process(&machine);
    assert_eq!(process.count_fetches(0..10).await, 10);
    assert_eq!(process.get_metric("ssd_serving"), 0);

    fs::remove_file(obstacle).unwrap();

    fill_tier(&process).await;
}
