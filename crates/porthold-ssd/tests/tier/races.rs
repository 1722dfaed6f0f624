//! Reads that are in progress while commits are applied in parts, records are spilled and slots are reused.
//! The write budget runs out, and the superblock returns to older versions. No read may be wrong (P5).

use std::time::Duration;

use porthold_cache::ReadOptions;
use porthold_core::{Deadline, LogService, Lsn, PAGE_SIZE, PageId, PageRange, Priority};
use porthold_ssd::{Disk, DiskFaults, MemoryDisk};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::fixture::{Machine, Process, open_epoch};
use crate::model::{choose, get_seed_count};

const SEED_COUNT: u64 = 40;

/// Commits overlapping writes of mixed lengths, sometimes after a discard.
fn commit_random_changes(machine: &Machine, page_count: u64, random: &mut SmallRng) -> Lsn {
    let mut bytes = [0; PAGE_SIZE];
    random.fill(&mut bytes[..]);
    let first = PageId(random.random_range(0..page_count));
    let discard = PageRange { first, count: choose(random, &[1, 1, 3, 20]) };
    let discards = Vec::from_iter(random.random_bool(0.03).then_some(discard));
    let writes = Vec::from_iter((0..random.random_range(1..12)).map(|_| {
        let length = choose(random, &[1, 8, 8, 8, 8, 40, 40, 40, 300, 2000]);
        let offset = random.random_range(0..200);
        (random.random_range(0..page_count), offset, &bytes[offset..offset + length])
    }));
    machine.log.commit_changes(&discards, &writes)
}

fn start_read(
    machine: &Machine,
    process: &Process,
    page: PageId,
    lsn: Lsn,
    reads: &mut JoinSet<()>,
) {
    let cache = process.writer.cache().clone();
    let expected = machine.pages.compute_image(page, lsn);
    reads.spawn(async move {
        let deadline = Deadline::now() + Duration::from_secs(60);
        let options = ReadOptions { deadline, priority: Priority::Demand };
        let mut bytes = vec![0; PAGE_SIZE];
        let snapshot = cache.snapshot_at(lsn).unwrap();
        let page_lsn = snapshot.read(page, 0, &mut bytes, options).await.unwrap();
        assert_eq!(page_lsn, expected.page_lsn, "page={page} lsn={lsn}");
        assert!(bytes == expected.bytes, "page={page} has wrong bytes at lsn={lsn}");
    });
}

/// Returns the number of reads from the tier that needed a spilled chunk.
async fn run_seed(seed: u64) -> u64 {
    let random = &mut SmallRng::seed_from_u64(seed);
    let mut machine = Machine::new(choose(random, &[128 << 10, 1 << 20, 4 << 20]));
    machine.disk = MemoryDisk::new(seed);
    machine.config.folds_patches = true;
    let page_count = choose(random, &[5, 40, 150]);
    let mut lsns = vec![machine.log.end_lsn()];
    let mut superblocks = Vec::new();
    let mut spilled_read_count = 0;
    for _ in 0..8 {
        machine.config.record_memory_bytes = choose(random, &[1000, 8000, 30_000, 1 << 20]);
        machine.config.daily_write_bytes = choose(random, &[8 << 20, 32 << 20, 1 << 40]);
        machine.config.max_queued_bytes = choose(random, &[3000, 1 << 20, 1 << 20]);
        machine.config.max_replay_bytes = choose(random, &[0, 1 << 30, 1 << 30]);
        machine.disk.set_faults(DiskFaults {
            max_jitter: Duration::from_millis(choose(random, &[1, 8, 20])),
            ..DiskFaults::default()
        });
        machine.pages.gates().requests.set_delay(Duration::from_millis(choose(random, &[0, 9])));
        let mut process = machine.start_process();
        let mut reads = JoinSet::new();
        let mut unapplied_lsn = machine.log.end_lsn();
        for _ in 0..random.random_range(0..400) {
            match random.random_range(0..100) {
                0..25 => {
                    commit_random_changes(&machine, page_count, random);
                    unapplied_lsn = machine.log.replay_commits(unapplied_lsn, |changes| {
                        for change in changes {
                            process.writer.apply(&[*change]).unwrap();
                        }
                    });
                }
                25..40 => {
                    process.writer.publish(unapplied_lsn);
                    lsns.push(unapplied_lsn);
                }
                40..75 => {
                    for _ in 0..3 {
                        let age = choose(random, &[0, 0, 0, 1, 2, 10]).min(lsns.len() - 1);
                        let page = PageId(random.random_range(0..page_count));
                        start_read(
                            &machine,
                            &process,
                            page,
                            lsns[lsns.len() - 1 - age],
                            &mut reads,
                        );
                    }
                }
                75..98 => sleep(Duration::from_millis(choose(random, &[1, 1, 3, 5, 120]))).await,
                98 => {
                    open_epoch(&machine.log);
                    unapplied_lsn = commit_random_changes(&machine, page_count, random);
                    process.writer.set_lineage(machine.log.get_lineage());
                    process.writer.skip_to(unapplied_lsn);
                    lsns.push(unapplied_lsn);
                }
                _ => superblocks.push(machine.disk.read_bytes(0, 4096).await.unwrap()),
            }
        }
        reads.join_all().await;
        spilled_read_count += process.get_metric("ssd_spilled_reads_total");
        drop(process);
        sleep(Duration::from_millis(1)).await;
        if let Some(superblock) = superblocks.choose(random)
            && random.random_bool(0.3)
        {
            machine.disk.write_bytes(0, vec![superblock.clone()]).await.unwrap();
        }
        for _ in 0..choose(random, &[1, 1, 30]) {
            lsns.push(commit_random_changes(&machine, page_count, random));
        }
    }
    spilled_read_count
}

#[tokio::test(start_paused = true)]
async fn concurrent_reads_are_exact_during_replay_spills_and_evictions() {
    let mut spilled_read_count = 0;
    for seed in 0..get_seed_count(SEED_COUNT) {
        println!("seed={seed}");
        spilled_read_count += run_seed(seed).await;
    }
    println!("spilled_read_count={spilled_read_count}");
    assert!(spilled_read_count > 0);
}
