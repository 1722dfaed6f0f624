//! A bad disk gives misses, and delays few reads (invariant 19).

use std::time::Duration;

use porthold_core::Priority;
use porthold_ssd::DiskFaults;
use tokio::time::Instant;

use crate::fixture::{Machine, wait_until_idle};

#[tokio::test(start_paused = true)]
async fn fetches_and_replaces_pages_whose_reads_fail_or_are_damaged() {
    let failing = DiskFaults { read_error_rate: 1.0, ..DiskFaults::default() };
    let damaging = DiskFaults { bit_flip_rate: 1.0, ..DiskFaults::default() };
    for faults in [failing, damaging] {
        let machine = Machine::new(16 << 20);
        let process = machine.start_warm_process(0..128).await;

        machine.disk.set_faults(faults);
        assert_eq!(process.count_fetches(0..128).await, 128);
        machine.disk.set_faults(DiskFaults::default());

        wait_until_idle().await;
        assert_eq!(process.get_metric("ssd_failed_reads_total"), 128);
        assert_eq!(process.count_fetches(0..128).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn rejects_an_intact_older_image_of_the_same_page_in_the_same_slot() {
    let machine = Machine::new(16 << 20);
    let mut process = machine.start_warm_process(0..128).await;
    process.writer.cache().clear();
    machine.change_pages(0..128);
    process.replay_log();

    machine.disk.set_faults(DiskFaults { lost_block_rate: 1.0, ..DiskFaults::default() });
    process.count_fetches(0..128).await;
    wait_until_idle().await;

    assert_eq!(process.count_fetches(0..128).await, 128);
}

#[tokio::test(start_paused = true)]
async fn recovers_once_a_full_disk_has_room_again() {
    let machine = Machine::new(16 << 20);
    machine.disk.set_faults(DiskFaults { write_error_rate: 1.0, ..DiskFaults::default() });
    let process = machine.start_warm_process(0..500).await;
    assert_eq!(process.get_metric("ssd_pages"), 0);

    machine.disk.set_faults(DiskFaults::default());
    wait_until_idle().await;
    assert_eq!(process.count_fetches(0..500).await, 500);
    wait_until_idle().await;
    drop(process);

    assert_eq!(machine.start_idle_process().await.count_fetches(0..500).await, 0);
}

#[tokio::test(start_paused = true)]
async fn slow_disk_delays_one_read_at_a_time_until_it_is_fast_again() {
    for delay in [Duration::from_millis(20), Duration::from_secs(2)] {
        let machine = Machine::new(16 << 20);
        let process = machine.start_warm_process(0..512).await;
        let count_delayed_reads = async || {
            let read_page = async |page| {
                let start = Instant::now();
                process.check_page(page, machine.log.end_lsn(), Priority::Demand).await;
                start.elapsed()
            };
            let durations = futures::future::join_all((0..512).map(read_page)).await;
            assert!(durations.iter().all(|&duration| duration <= Duration::from_millis(26)));
            wait_until_idle().await;
            durations.iter().filter(|duration| !duration.is_zero()).count()
        };

        machine.disk.set_faults(DiskFaults { min_delay: delay, ..DiskFaults::default() });
        assert_eq!(count_delayed_reads().await, 512);
        assert_eq!(count_delayed_reads().await, 1);

        machine.disk.set_faults(DiskFaults::default());
        assert_eq!(process.count_fetches(0..512).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn stuck_disk_delays_only_the_reads_of_its_first_10_ms() {
    let machine = Machine::new(16 << 20);
    let process = machine.start_warm_process(0..512).await;
    let min_delay = Duration::from_secs(3600);
    machine.disk.set_faults(DiskFaults { min_delay, ..DiskFaults::default() });

    let read_page = async |page| {
        tokio::time::sleep(Duration::from_millis(page)).await;
        let start = Instant::now();
        process.check_page(page, machine.log.end_lsn(), Priority::Demand).await;
        start.elapsed()
    };
    let durations = futures::future::join_all((0..512).map(read_page)).await;

    let delayed_count = durations.iter().filter(|duration| !duration.is_zero()).count();
    assert!((1..=11).contains(&delayed_count), "delayed_count={delayed_count}");
}
