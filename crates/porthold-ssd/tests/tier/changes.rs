//! Pages that change while they are on the SSD.

use std::time::Duration;

use porthold_core::{Change, PAGE_SIZE, PageId, Priority};

use crate::fixture::{Machine, wait_until_idle};

#[tokio::test(start_paused = true)]
async fn serves_each_version_of_changed_pages_with_no_fetch_and_no_page_write() {
    let machine = Machine::new(16 << 20);
    let mut process = machine.start_warm_process(0..500).await;
    let written_bytes = process.get_metric("ssd_written_bytes_total");

    let lsns = [(); 4].map(|()| machine.change_pages(0..500));
    process.replay_log();
    wait_until_idle().await;

    assert_eq!(process.get_metric("ssd_reads_total"), 0);
    let journal_bytes = process.get_metric("ssd_written_bytes_total") - written_bytes;
    assert!(journal_bytes < 4 * 500 * 150, "journal_bytes={journal_bytes}");
    for lsn in lsns {
        assert_eq!(process.count_fetches_with(0..500, lsn, Priority::Demand).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn spills_the_records_that_exceed_their_memory() {
    let mut machine = Machine::new(64 << 20);
    machine.config.record_memory_bytes = 64 << 10;
    let mut process = machine.start_warm_process(0..1000).await;

    for page in (0..10_000).step_by(50) {
        machine.change_pages(page % 1000..page % 1000 + 50);
        process.replay_log();
        wait_until_idle().await;
        assert!(process.get_metric("ssd_record_memory_bytes") <= 64 << 10);
    }

    assert_eq!(process.count_fetches(0..1000).await, 0);
    assert!(process.get_metric("ssd_spilled_reads_total") > 900);
}

#[tokio::test(start_paused = true)]
async fn drops_only_the_page_that_changes_all_the_time() {
    let machine = Machine::new(16 << 20);
    let mut process = machine.start_warm_process(0..100).await;

    machine.change_pages([7; 200].into_iter().chain(0..100));
    process.replay_log();
    wait_until_idle().await;

    assert_eq!(process.get_metric("ssd_overflowed_pages_total"), 1);
    assert_eq!(process.count_fetches(0..100).await, 1);
}

#[tokio::test(start_paused = true)]
async fn rewrites_a_page_that_is_read_with_many_records() {
    let machine = Machine::new(16 << 20);
    let mut process = machine.start_warm_process(0..1).await;

    for _ in 0..10 {
        machine.change_pages([0; 20]);
        process.replay_log();
        wait_until_idle().await;
        assert_eq!(process.count_fetches([0]).await, 0);
        wait_until_idle().await;
    }

    assert_eq!(process.get_metric("ssd_rewritten_pages_total"), 10);
}

#[tokio::test(start_paused = true)]
async fn drops_discarded_and_overwritten_pages() {
    let machine = Machine::new(16 << 20);
    let mut process = machine.start_warm_process(0..100).await;

    machine.log.commit_discard(10, 5);
    machine.log.commit_discard(90, 1 << 40);
    machine.log.commit_writes(&[(0, 0, &[1; PAGE_SIZE])]);
    process.replay_log();
    wait_until_idle().await;

    assert_eq!(process.get_metric("ssd_pages"), 84);
    assert_eq!(process.count_fetches(0..100).await, 16);
}

#[tokio::test(start_paused = true)]
async fn reads_from_the_log_the_changes_that_overflowed_its_queue() {
    let mut machine = Machine::new(16 << 20);
    machine.config.max_queued_bytes = 1000;
    let mut process = machine.start_warm_process(0..100).await;

    // Even their page numbers exceed the queue, which the tier's tasks get no chance to empty.
    machine.change_pages((0..100).chain(0..100));
    process.replay_log();
    wait_until_idle().await;

    assert!(process.get_metric("ssd_replayed_bytes_total") > 0);
    assert_eq!(process.count_fetches(0..100).await, 0);
}

#[tokio::test(start_paused = true)]
async fn commit_larger_than_the_queue_removes_only_its_pages_and_reads_no_log() {
    let mut machine = Machine::new(16 << 20);
    machine.config.max_queued_bytes = 20_000;
    let mut process = machine.start_warm_process(0..100).await;

    let bytes = [1; 1000];
    machine.log.commit_writes(&Vec::from_iter((0..50).map(|page| (page, 0, &bytes[..]))));
    process.replay_log();
    wait_until_idle().await;

    assert_eq!(process.get_metric("ssd_replayed_bytes_total"), 0);
    assert_eq!(process.count_fetches(50..100).await, 0);
    assert!(process.count_fetches(0..50).await > 0);
}

#[tokio::test(start_paused = true)]
async fn commit_of_any_number_of_changes_reads_no_log_and_admits_no_older_image() {
    let mut machine = Machine::new(16 << 20);
    machine.config.max_queued_bytes = 20_000;
    let mut process = machine.start_warm_process(0..100).await;
    let old_lsn = machine.change_pages([99]);
    process.replay_log();
    wait_until_idle().await;

    // Their page numbers alone are four times as large as the queue.
    let pages = (0..50).chain(1000..11_000);
    let lsn = machine.log.commit_writes(&Vec::from_iter(pages.map(|page| (page, 0, &[1][..]))));
    let mut records = Vec::new();
    machine.log.replay_commits(old_lsn, |changes| {
        for change in changes {
            let Change::Page { page, record, .. } = *change else { unreachable!() };
            records.push((page, record.to_vec()));
        }
    });
    for chunk in records.chunks(1000) {
        let to_change = |(page, record)| Change::Page { lsn, page, record };
        let changes = chunk.iter().map(|(page, record)| to_change((*page, &record[..])));
        process.writer.apply(&Vec::from_iter(changes)).unwrap();
        wait_until_idle().await;
        let (PageId(page), _) = chunk[0];
        process.check_page(page, old_lsn, Priority::Demand).await;
    }
    process.writer.publish(lsn);
    wait_until_idle().await;

    assert_eq!(process.get_metric("ssd_replayed_bytes_total"), 0);
    assert_eq!(process.get_metric("ssd_pages"), 50);
    assert_eq!(process.count_fetches(50..100).await, 0);
    assert_eq!(process.count_fetches(0..50).await, 50);
}

#[tokio::test(start_paused = true)]
async fn large_discard_removes_a_bounded_number_of_pages_between_two_yields() {
    const PAGE_COUNT: u64 = 6000;
    // The first is looked up page by page, and the second causes a scan.
    for discard_count in [PAGE_COUNT, 1 << 40] {
        let machine = Machine::new(4 << 30);
        let mut process = machine.start_warm_process(0..PAGE_COUNT).await;
        let mut page_count = process.get_metric("ssd_pages");
        assert_eq!(page_count, PAGE_COUNT);

        machine.log.commit_discard(0, discard_count);
        process.replay_log();
        while page_count > 0 {
            tokio::task::yield_now().await;
            let removed_count = page_count - process.get_metric("ssd_pages");
            // The two tasks may swap their order, which puts two chunks between two samples.
            assert!(removed_count <= 2560, "removed_count={removed_count}");
            page_count -= removed_count;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn clearing_the_cache_wipes_the_tier_and_its_file() {
    let machine = Machine::new(16 << 20);
    let process = machine.start_warm_process(0..100).await;

    process.writer.cache().clear();

    assert_eq!(process.count_fetches(0..10).await, 10);
    wait_until_idle().await;
    drop(process);
    assert_eq!(machine.start_idle_process().await.count_fetches(0..100).await, 90);
}

#[tokio::test(start_paused = true)]
async fn image_of_an_old_snapshot_that_is_loaded_right_after_a_wipe_is_not_taken_for_current() {
    let machine = Machine::new(16 << 20);
    let mut process = machine.start_idle_process().await;
    let old_lsn = machine.change_pages([0]);
    machine.change_pages([0]);
    process.replay_log();
    wait_until_idle().await;

    // The follower pauses after a batch, so it sees the wipe and the image together.
    machine.change_pages([1]);
    process.replay_log();
    tokio::time::sleep(Duration::from_millis(1)).await;
    process.writer.cache().clear();
    process.check_page(0, old_lsn, Priority::Demand).await;
    wait_until_idle().await;

    assert_eq!(process.count_fetches([0]).await, 1);
}

#[tokio::test(start_paused = true)]
async fn folds_spilled_overwrites_and_leaves_the_versions_between_them_to_the_page_service() {
    let mut machine = Machine::new(16 << 20);
    machine.config.record_memory_bytes = 64 << 10;
    machine.config.folds_patches = true;
    let mut process = machine.start_warm_process(0..100).await;
    let mut lsns = Vec::new();

    for value in 0..200 {
        let bytes = [value; 64];
        lsns.push(
            machine.log.commit_writes(&Vec::from_iter((0..100).map(|page| (page, 0, &bytes[..])))),
        );
        process.replay_log();
        wait_until_idle().await;
    }

    assert_eq!(process.count_fetches(0..100).await, 0);
    assert_eq!(process.get_metric("ssd_rewritten_pages_total"), 0);
    assert_eq!(process.count_fetches_with(0..100, lsns[100], Priority::Demand).await, 100);
}

#[tokio::test(start_paused = true)]
async fn full_record_area_is_not_rewritten_for_every_few_records() {
    const ROUND_COUNT: u64 = 50;
    let mut machine = Machine::new(64 << 20);
    machine.config.folds_patches = true;
    let mut process = machine.start_warm_process(0..256).await;
    let old_bytes = process.get_metric("ssd_written_bytes_total");

    for _ in 0..ROUND_COUNT {
        for first_page in (0..256).step_by(16) {
            machine.change_pages(first_page..first_page + 16);
            process.replay_log();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    let written_bytes = process.get_metric("ssd_written_bytes_total") - old_bytes;
    let changed_bytes = ROUND_COUNT * 256 * 64;
    assert!(process.get_metric("ssd_spills_total") > 0);
    assert!(
        written_bytes < 5 * changed_bytes,
        "written_bytes={written_bytes} changed_bytes={changed_bytes}"
    );
    process.count_fetches(0..256).await;
}
