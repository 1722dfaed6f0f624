//! Which pages are written, and how much.

use std::ops::Range;
use std::time::Duration;

use porthold_core::Priority;

use crate::fixture::{Machine, wait_until_idle};

/// Returns pages that the cache does not take for a scan.
fn scatter_pages(indexes: Range<u64>) -> impl Iterator<Item = u64> {
    indexes.map(|index| index * 1000)
}

#[tokio::test(start_paused = true)]
async fn keeps_its_working_set_through_a_report_of_five_times_its_size() {
    let machine = Machine::new(16 << 20);
    let process = machine.start_idle_process().await;
    process.count_fetches(scatter_pages(0..1000)).await;
    let capacity = process.get_metric("ssd_capacity_pages");

    process.count_fetches(scatter_pages(10_000..10_000 + 5 * capacity)).await;

    let fetch_count = process.count_fetches(scatter_pages(0..1000)).await;
    assert!(fetch_count <= 128, "fetch_count={fetch_count}");
}

#[tokio::test(start_paused = true)]
async fn replaces_its_working_set_with_one_that_is_read_repeatedly() {
    let machine = Machine::new(16 << 20);
    let process = machine.start_idle_process().await;
    process.count_fetches(scatter_pages(0..2000)).await;

    for _ in 0..12 {
        process.count_fetches(scatter_pages(10_000..10_500)).await;
    }

    let fetch_count = process.count_fetches(scatter_pages(10_000..10_500)).await;
    assert!(fetch_count <= 10, "fetch_count={fetch_count}");
}

#[tokio::test(start_paused = true)]
async fn gives_a_scan_only_half_of_its_space_and_commits_none() {
    let machine = Machine::new(16 << 20);
    let process = machine.start_idle_process().await;
    let lsn = machine.log.end_lsn();

    process.count_fetches_with(0..100, lsn, Priority::Commit).await;
    wait_until_idle().await;
    assert_eq!(process.get_metric("ssd_pages"), 0);
    process.count_fetches_with(0..3000, lsn, Priority::Demand).await;
    wait_until_idle().await;
    assert_eq!(process.get_metric("ssd_pages"), process.get_metric("ssd_capacity_pages") / 2);
}

#[tokio::test(start_paused = true)]
async fn stays_within_its_daily_budget_across_restarts() {
    const DAILY_BYTES: u64 = 32 << 20;
    let mut machine = Machine::new(64 << 20);
    machine.config.daily_write_bytes = DAILY_BYTES;
    let mut written_bytes = 0;

    for hour in 0..24 {
        let mut process = machine.start_idle_process().await;
        tokio::time::advance(Duration::from_secs(3580)).await;
        process.count_fetches(hour * 500..(hour + 1) * 500).await;
        machine.change_pages(hour * 500..hour * 500 + 100);
        process.replay_log();
        wait_until_idle().await;
        written_bytes += process.get_metric("ssd_written_bytes_total");
    }

    assert!(
        (DAILY_BYTES / 2..=DAILY_BYTES).contains(&written_bytes),
        "written_bytes={written_bytes}"
    );
}

/// Restarts a tier 30 times, with `change_machine` before each, and checks the sum of its writes.
async fn check_budget_across_changes(change_machine: impl Fn(&mut Machine)) {
    const DAILY_BYTES: u64 = 16 << 20;
    let mut machine = Machine::new(64 << 20);
    machine.config.daily_write_bytes = DAILY_BYTES;
    let mut written_bytes = 0;

    for _ in 0..30 {
        change_machine(&mut machine);
        let process = machine.start_idle_process().await;
        for start in [0, 10, 100] {
            process.count_fetches(start..start * 9 + 10).await;
            wait_until_idle().await;
        }
        written_bytes += process.get_metric("ssd_written_bytes_total");
    }

    // Only minutes have passed, so little more than the burst of an eighth was available.
    assert!(written_bytes > 0);
    assert!(written_bytes <= DAILY_BYTES / 7, "exceeded the budget: written_bytes={written_bytes}");
}

#[tokio::test(start_paused = true)]
async fn another_size_grants_no_new_budget() {
    check_budget_across_changes(|machine| machine.config.size_bytes += 8 << 20).await;
}

#[tokio::test(start_paused = true)]
async fn another_database_grants_no_new_budget() {
    check_budget_across_changes(|machine| machine.config.database.0 += 1).await;
}

#[tokio::test(start_paused = true)]
async fn lost_superblock_grants_no_new_budget() {
    check_budget_across_changes(|machine| machine.disk.corrupt_blocks(1.0)).await;
}

#[tokio::test(start_paused = true)]
async fn restart_with_an_empty_journal_grants_no_new_budget() {
    const DAILY_BYTES: u64 = 8 << 20;
    let mut machine = Machine::new(64 << 20);
    machine.config.daily_write_bytes = DAILY_BYTES;
    let mut written_bytes = 0;

    for _ in 0..30 {
        let process = machine.start_warm_process(0..100).await;
        process.writer.cache().clear();
        wait_until_idle().await;
        written_bytes += process.get_metric("ssd_written_bytes_total");
    }

    assert!((1..=DAILY_BYTES).contains(&written_bytes), "written_bytes={written_bytes}");
}
