//! Random changes, reads, restarts, restores and disk faults. No read may be wrong (P5).

use std::collections::BTreeMap;
use std::time::Duration;

use porthold_core::Priority;
use porthold_ssd::{DiskFaults, MemoryDisk};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::fixture::{Machine, open_epoch};

const SEED_COUNT: u64 = 150;
const COUNTER_NAMES: [&str; 10] = [
    "ssd_clears_total",
    "ssd_evicted_pages_total",
    "ssd_failed_reads_total",
    "ssd_failed_writes_total",
    "ssd_overflowed_pages_total",
    "ssd_page_sets_total",
    "ssd_recovered_pages_total",
    "ssd_replayed_bytes_total",
    "ssd_rewritten_pages_total",
    "ssd_spilled_reads_total",
];

/// Returns `PORTHOLD_SSD_SEEDS` if it is set.
pub fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("PORTHOLD_SSD_SEEDS").map_or(default_count, |text| text.parse().unwrap())
}

pub fn choose<T: Copy>(random: &mut SmallRng, values: &[T]) -> T {
    *values.choose(random).unwrap()
}

fn draw_faults(random: &mut SmallRng) -> DiskFaults {
    let mut draw_rate = || choose(random, &[0.0, 0.0, 0.0, 0.0, 0.02, 0.3]);
    DiskFaults {
        read_error_rate: draw_rate(),
        bit_flip_rate: draw_rate(),
        write_error_rate: draw_rate(),
        lost_block_rate: draw_rate(),
        min_delay: Duration::ZERO,
        max_jitter: Duration::from_millis(choose(random, &[0, 3, 3, 40])),
    }
}

fn damage_disk(disk: &MemoryDisk, random: &mut SmallRng) {
    let probability = choose(random, &[0.02, 0.3, 1.0]);
    match random.random_range(0..8) {
        0 => disk.lose_power(probability),
        1 => disk.corrupt_blocks(probability),
        2 => disk.revert_blocks(probability),
        3 => disk.save_blocks(),
        _ => {}
    }
}

async fn run_seed(seed: u64, totals: &mut BTreeMap<&str, u64>) {
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut machine = Machine::new(choose(random, &[128 << 10, 1 << 20, 4 << 20]));
    machine.disk = MemoryDisk::new(seed);
    let page_count = choose(random, &[5, 40, 150]);
    let mut lsns = vec![machine.log.end_lsn()];
    for _ in 0..8 {
        machine.config.record_memory_bytes = choose(random, &[0, 2000, 8000, 8000, 1 << 20]);
        machine.config.folds_patches = random.random();
        machine.config.max_queued_bytes = choose(random, &[500, 1 << 20, 1 << 20]);
        machine.config.max_replay_bytes = choose(random, &[0, 1 << 30, 1 << 30]);
        machine.disk.set_faults(draw_faults(random));
        let mut process = machine.start_process();
        for _ in 0..random.random_range(0..150) {
            match random.random_range(0..101) {
                0..40 => {
                    let change_count = random.random_range(1..12);
                    lsns.push(machine.change_pages(
                        (0..change_count).map(|_| random.random_range(0..page_count)),
                    ));
                    process.replay_log();
                }
                40..85 => {
                    let age = choose(random, &[0, 0, 0, 1, 10]).min(lsns.len() - 1);
                    let pages = Vec::from_iter((0..4).map(|_| random.random_range(0..page_count)));
                    process
                        .count_fetches_with(pages, lsns[lsns.len() - 1 - age], Priority::Demand)
                        .await;
                }
                85..95 => sleep(Duration::from_millis(choose(random, &[5, 150, 2500]))).await,
                95 => {
                    lsns.push(
                        machine.change_pages((0..5).map(|_| random.random_range(0..page_count))),
                    );
                    process.writer.skip_to(machine.log.end_lsn());
                }
                96 => {
                    open_epoch(&machine.log);
                    lsns.push(machine.log.commit_discard(random.random_range(0..page_count), 3));
                    process.replay_log();
                }
                97 => process.writer.cache().clear(),
                98 => machine.disk.set_faults(draw_faults(random)),
                _ => damage_disk(&machine.disk, random),
            }
        }
        for name in COUNTER_NAMES {
            *totals.entry(name).or_default() += process.get_metric(name);
        }
        drop(process);
        sleep(Duration::from_millis(1)).await;
        damage_disk(&machine.disk, random);
        if random.random_bool(0.15) {
            lsns.truncate(random.random_range(1..=lsns.len()));
            machine.restore_log(lsns[lsns.len() - 1]);
        }
        let missed_count = choose(random, &[0, 10, 300]);
        lsns.push(
            machine.change_pages((0..missed_count).map(|_| random.random_range(0..page_count))),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn reads_are_exact_whatever_happens_to_the_disk_and_the_log() {
    let mut totals = BTreeMap::new();
    for seed in 0..get_seed_count(SEED_COUNT) {
        println!("seed={seed}");
        run_seed(seed, &mut totals).await;
    }
    println!("{totals:?}");
    assert!(totals.values().all(|&total| total > 0), "{totals:?}");
}

/// Stops several processes in a row during their catch-up, while full journal blocks are written.
/// Returns the number of pages that the last process reads without the page service.
async fn interrupt_catch_ups(seed: u64) -> u64 {
    // Few records for each page, so that the tier drops no page for their size.
    const PAGE_COUNT: u64 = 800;
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut machine = Machine::new(choose(random, &[16 << 20, 32 << 20, 64 << 20]));
    machine.disk = MemoryDisk::new(seed);
    machine.config.record_memory_bytes = choose(random, &[8000, 100_000, 8 << 20]);
    machine.config.folds_patches = random.random();
    drop(machine.start_warm_process(0..PAGE_COUNT).await);
    for _ in 0..4 {
        for _ in 0..choose(random, &[300, 1000]) {
            let bytes = vec![random.random(); random.random_range(1..500)];
            let (page, offset) = (random.random_range(0..PAGE_COUNT), random.random_range(0..6000));
            machine.log.commit_writes(&[(page, offset, &bytes)]);
        }
        machine.disk.set_faults(DiskFaults {
            max_jitter: Duration::from_millis(choose(random, &[1, 3, 10])),
            write_error_rate: choose(random, &[0.0, 0.0, 0.05]),
            ..DiskFaults::default()
        });
        let process = machine.start_process();
        sleep(Duration::from_millis(random.random_range(0..120))).await;
        process.count_fetches((0..choose(random, &[0, 0, 30])).map(|index| index * 5)).await;
        drop(process);
        sleep(Duration::from_millis(1)).await;
        machine.disk.lose_power(choose(random, &[0.0, 0.02, 0.3, 1.0]));
    }
    machine.disk.set_faults(DiskFaults::default());
    PAGE_COUNT - machine.start_idle_process().await.count_fetches(0..PAGE_COUNT).await
}

#[tokio::test(start_paused = true)]
async fn reads_are_exact_after_power_losses_during_a_catch_up() {
    let mut hit_count = 0;
    for seed in 0..get_seed_count(10) {
        println!("seed={seed}");
        hit_count += interrupt_catch_ups(seed).await;
    }
    println!("hit_count={hit_count}");
    assert!(hit_count > 0);
}
