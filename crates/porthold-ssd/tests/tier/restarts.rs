//! What a new process keeps of the file (invariant 12).

use std::time::Duration;

use porthold_core::{DatabaseId, LogService, Lsn};
use porthold_memory::{LogOptions, MemoryPages};
use porthold_ssd::Disk;

use crate::fixture::{Machine, open_epoch, wait_until_idle};

/// Returns a machine whose tier had 500 changed pages when its process was killed.
async fn create_stopped_machine() -> Machine {
    let machine = Machine::new(16 << 20);
    let mut process = machine.start_warm_process(0..500).await;
    machine.change_pages(0..500);
    process.replay_log();
    wait_until_idle().await;
    drop(process);
    wait_until_idle().await;
    machine
}

#[tokio::test(start_paused = true)]
async fn keeps_every_page_through_power_losses_and_missed_commits() {
    let machine = create_stopped_machine().await;

    for _ in 0..8 {
        machine.disk.lose_power(1.0);
        open_epoch(&machine.log);
        machine.change_pages(0..500);
        let process = machine.start_idle_process().await;
        assert_eq!(process.get_metric("ssd_recovered_pages_total"), 500);
        assert_eq!(process.count_fetches(0..500).await, 0);
        wait_until_idle().await;
    }
}

/// The clock is paused, so only waits for timers count. The records are twice the journal's queue.
#[tokio::test(start_paused = true)]
async fn catch_up_does_not_wait_for_the_journal_interval() {
    const PAGE_COUNT: u64 = 16_000;
    let machine = Machine::new(2 << 30);
    drop(machine.start_warm_process(0..PAGE_COUNT).await);
    for page in 0..PAGE_COUNT {
        machine.log.commit_writes(&[(page, 0, &[7; 1100])]);
    }

    let process = machine.start_process();
    tokio::time::sleep(machine.config.journal_interval - Duration::from_millis(1)).await;

    assert_eq!(process.get_metric("ssd_serving"), 1);
    assert_eq!(process.count_fetches((0..PAGE_COUNT).step_by(100)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn keeps_unchanged_pages_after_the_journal_has_wrapped_many_times() {
    let machine = Machine::new(4 << 20);
    let mut process = machine.start_warm_process(0..200).await;
    for _ in 0..200 {
        machine.change_pages([0]);
        process.replay_log();
        wait_until_idle().await;
    }
    drop(process);

    assert_eq!(machine.start_idle_process().await.count_fetches(1..200).await, 0);
}

#[tokio::test(start_paused = true)]
async fn abandons_a_slow_replay_only_if_the_log_is_congested() {
    for (is_congested, expected_fetch_count) in [(false, 0), (true, 100)] {
        let machine = create_stopped_machine().await;
        machine.change_pages(0..100);
        machine.log.gates().stream.set_delay(Duration::from_secs(1));
        machine.log.set_congested(is_congested);

        let process = machine.start_idle_process().await;
        wait_until_idle().await;

        assert_eq!(process.get_metric("ssd_serving"), 1);
        // The journal may end before the last changes of the stopped process.
        assert_eq!(process.count_fetches(0..400).await, expected_fetch_count);
    }
}

#[tokio::test(start_paused = true)]
async fn drops_only_the_changed_pages_after_a_gap_that_is_too_long_to_replay() {
    let mut machine = create_stopped_machine().await;
    machine.config.max_replay_bytes = 1000;
    machine.change_pages(0..100);
    machine.log.commit_discard(490, 100);

    let process = machine.start_idle_process().await;

    assert_eq!(process.get_metric("ssd_replayed_bytes_total"), 0);
    assert_eq!(process.count_fetches(0..500).await, 110);
}

#[tokio::test(start_paused = true)]
async fn drops_every_page_if_the_log_cannot_prove_which_changed() {
    for is_truncated in [true, false] {
        let mut machine = create_stopped_machine().await;
        let lsn = machine.change_pages(0..100);
        if is_truncated {
            machine.log.truncate(lsn);
        } else {
            machine.config.max_replay_bytes = 0;
            machine.log.set_options(LogOptions {
                supports_changed_pages: false,
                ..machine.log.get_options()
            });
        }

        assert_eq!(machine.start_idle_process().await.count_fetches(0..500).await, 500);
    }
}

#[tokio::test(start_paused = true)]
async fn drops_a_file_of_another_history_whether_the_log_is_shorter_or_longer() {
    for commit_count in [10, 1000] {
        let mut machine = create_stopped_machine().await;
        let first_commit_lsn =
            machine.log.read_records(Lsn(0), machine.log.end_lsn()).list_start_lsns().nth(2);
        machine.restore_log(first_commit_lsn.unwrap());
        machine.change_pages(1000..1000 + commit_count);

        let process = machine.start_idle_process().await;

        assert_eq!(process.get_metric("ssd_clears_total"), 1);
        assert_eq!(process.count_fetches(0..500).await, 500);
    }
}

#[tokio::test(start_paused = true)]
async fn serves_nothing_once_the_lineage_omits_its_position() {
    let machine = create_stopped_machine().await;
    let mut process = machine.start_idle_process().await;
    let other_log = machine.log.restore(Lsn(0));
    open_epoch(&other_log);

    process.writer.set_lineage(other_log.get_lineage());

    assert_eq!(process.get_metric("ssd_serving"), 0);
    wait_until_idle().await;
    assert_eq!((process.get_metric("ssd_serving"), process.get_metric("ssd_pages")), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn drops_a_file_of_another_database_or_size() {
    for (database, size_bytes) in [(2, 16 << 20), (1, 17 << 20)] {
        let mut machine = create_stopped_machine().await;
        machine.config.database = DatabaseId(database);
        machine.config.size_bytes = size_bytes;

        assert_eq!(machine.start_idle_process().await.count_fetches(0..500).await, 500);
    }
}

#[tokio::test(start_paused = true)]
async fn page_that_one_process_had_no_memory_for_stays_dropped_in_the_next() {
    let mut machine = create_stopped_machine().await;
    machine.config.record_memory_bytes = 0;
    let mut process = machine.start_idle_process().await;
    machine.change_pages(0..500);
    process.replay_log();
    process.count_fetches([1000]).await;
    wait_until_idle().await;
    drop(process);
    machine.config.record_memory_bytes = 1 << 20;

    let process = machine.start_idle_process().await;

    assert_eq!(process.count_fetches((0..500).chain([1000])).await, 500);
}

/// Without a budget for spills, the journal's start moves past segments that still have pages. The next
/// process does not know them, so its blocks lack their records.
#[tokio::test(start_paused = true)]
async fn old_superblock_revives_no_page_that_a_later_process_did_not_follow() {
    let mut forgotten_count = 0;
    for commit_count in 0..32 {
        let mut machine = Machine::new(4 << 20);
        machine.config.daily_write_bytes = 16 << 20;
        let written_bytes =
            machine.start_warm_process(0..100).await.get_metric("ssd_written_bytes_total");
        let old_superblock = machine.disk.read_bytes(0, 4096).await.unwrap();
        machine.config.daily_write_bytes = 10 * written_bytes;
        machine.config.record_memory_bytes = 300;
        let mut process = machine.start_idle_process().await;
        for index in 0..commit_count {
            machine.change_pages([32 + 2 * index]);
            process.replay_log();
            wait_until_idle().await;
        }
        drop(process);
        machine.change_pages([0]);
        let process = machine.start_idle_process().await;
        forgotten_count += u32::from(process.get_metric("ssd_recovered_pages_total") < 50);
        drop(process);

        machine.disk.write_bytes(0, vec![old_superblock]).await.unwrap();

        machine.start_idle_process().await.count_fetches(0..100).await;
    }
    assert!(forgotten_count > 0);
}

#[tokio::test(start_paused = true)]
async fn drops_a_file_that_is_ahead_of_a_restored_log_with_no_new_epoch() {
    let mut machine = create_stopped_machine().await;
    let first_commit_lsn =
        machine.log.read_records(Lsn(0), machine.log.end_lsn()).list_start_lsns().nth(2);
    machine.log = machine.log.restore(first_commit_lsn.unwrap());
    machine.pages = MemoryPages::new(&machine.log, Some(1));
    let mut process = machine.start_idle_process().await;

    open_epoch(&machine.log);
    machine.change_pages(1000..2000);
    process.replay_log();
    wait_until_idle().await;

    assert_eq!(process.count_fetches(0..500).await, 500);
}
