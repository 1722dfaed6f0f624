//! Throughput, CPU time and allocations of commits, replay, snapshots and promotion, without a
//! network. Run it with `TOKIO_WORKER_THREADS=4 cargo bench -p porthold-compute`.

mod services;

use std::alloc::System;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use porthold_compute::{Compute, ComputeConfig, Operation, Position, ReadOptions, Transaction};
use porthold_core::{Deadline, LogBatch, Lsn, PageId, REMEMBERED_COMMIT_IDS};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

use crate::services::{BatchLog, ZeroPages};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const CLIENT_COUNT: u64 = 512;
const RESIDENT_PAGE_COUNT: u64 = 100_000;
const HOT_PAGE: PageId = PageId(0);
/// Tokio's timer rounds this up to between 1 and 2 ms.
const LOG_DELAY: Duration = Duration::from_millis(1);

fn create_deadline() -> Deadline {
    Deadline::now() + Duration::from_secs(120)
}

/// The wall time, process CPU time and allocations of one phase.
struct Measurement {
    started_at: Instant,
    cpu_time: Duration,
    allocation_count: usize,
}

impl Measurement {
    fn start() -> Self {
        let stats = ALLOCATOR.stats();
        Self {
            started_at: Instant::now(),
            cpu_time: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap(),
            allocation_count: stats.allocations + stats.reallocations,
        }
    }

    fn print(self, name: &str, count: u64) {
        let (end, count) = (Self::start(), count as f64);
        let seconds = (end.started_at - self.started_at).as_secs_f64();
        let cpu_seconds = (end.cpu_time - self.cpu_time).as_secs_f64();
        println!(
            "{name:<34} {:>10.0}/s {:>7.3} us CPU each {:>5.2} cores {:>5.2} allocations each",
            count / seconds,
            cpu_seconds * 1e6 / count,
            cpu_seconds / seconds,
            (end.allocation_count - self.allocation_count) as f64 / count,
        );
    }
}

async fn start_warm_compute(log: &BatchLog) -> Compute {
    let mut config = ComputeConfig::new("bench", 390_000_000);
    config.cache.capacity_bytes = 1 << 30;
    config.max_replay_lag_bytes = u64::MAX;
    let compute = Compute::start(config, Arc::new(log.clone()), ZeroPages::create()).unwrap();
    compute.wait_until_ready(create_deadline()).await.unwrap();
    for page in 0..RESIDENT_PAGE_COUNT {
        read_number(&compute, PageId(page)).await;
    }
    compute
}

async fn read_number(compute: &Compute, page: PageId) -> i64 {
    let (mut bytes, options) = ([0; 8], ReadOptions::new(create_deadline()));
    compute.cache().snapshot().read(page, 0, &mut bytes, options).await.unwrap();
    i64::from_le_bytes(bytes)
}

/// Each commit adds 4 to the sum over the resident pages.
async fn check_sum(compute: &Compute, commit_count: u64) {
    let mut sum = 0;
    for page in 0..RESIDENT_PAGE_COUNT {
        sum += read_number(compute, PageId(page)).await;
    }
    assert_eq!(sum as u64, 4 * commit_count);
}

/// Reads and changes 64 bytes on each of four pages. One is the hot page in 60% of the commits.
/// It makes two allocations.
fn create_payment(random: &mut SmallRng) -> Transaction {
    let mut operations = Vec::with_capacity(8);
    for index in 0..4 {
        let is_hot = index == 0 && random.random_bool(0.6);
        let page =
            if is_hot { HOT_PAGE } else { PageId(random.random_range(1..RESIDENT_PAGE_COUNT)) };
        operations.push(Operation::Add { page, offset: 0, delta: 1 });
        operations.push(Operation::Write { page, offset: 8, bytes: Bytes::from_static(&[7; 56]) });
    }
    Transaction::new(random.random::<u128>().to_le_bytes().to_vec(), operations)
}

/// Commits `count` payments from `client_count` tasks, and returns how many there were.
async fn measure_commits(primary: &Compute, client_count: u64, count: u64) -> u64 {
    let (measurement, seed) = (Measurement::start(), primary.cache().visible_lsn().0);
    let clients = (0..client_count).map(|client| {
        let primary = primary.clone();
        tokio::spawn(async move {
            let mut random = SmallRng::seed_from_u64(seed + client);
            for _ in 0..count / client_count {
                primary.commit(create_payment(&mut random), create_deadline()).await.unwrap();
            }
        })
    });
    try_join_all(clients).await.unwrap();
    let count = count / client_count * client_count;
    measurement.print(&format!("commits, {client_count} clients"), count);
    count
}

/// Joins `batches` into batches of `record_count` records.
fn regroup_records(batches: &[LogBatch], record_count: usize) -> Vec<LogBatch> {
    let bytes = batches.iter().map(|batch| &batch.bytes[..]).collect::<Vec<_>>().concat();
    let whole = LogBatch { start_lsn: Lsn(0), bytes: bytes.into() };
    let lsns: Vec<_> = whole.records().map(|record| record.unwrap().0).collect();
    let mut start_lsn = Lsn(0);
    let create_batch = |lsns: &[Lsn]| {
        let end_lsn = lsns[lsns.len() - 1];
        let bytes = whole.bytes.slice(start_lsn.0 as usize..end_lsn.0 as usize);
        LogBatch { start_lsn: std::mem::replace(&mut start_lsn, end_lsn), bytes }
    };
    lsns.chunks(record_count).map(create_batch).collect()
}

/// Replays the first 90,000 commits at 30,000/s in 2,000 batches a second, then the rest at once.
async fn measure_replay(source: &BatchLog, commit_count: u64) -> Compute {
    const PACED_BATCH_COUNT: usize = 6_000;
    const BATCH_RECORDS: usize = 15;
    let batches = regroup_records(&source.batches.borrow(), BATCH_RECORDS);
    let log = BatchLog::new(LOG_DELAY);
    let replica = start_warm_compute(&log).await;

    let measurement = Measurement::start();
    for (index, batch) in (0..).zip(&batches[..PACED_BATCH_COUNT]) {
        let due_at = measurement.started_at + index * Duration::from_micros(500);
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        log.push_batch(batch.clone());
    }
    replica.cache().wait_for_lsn(log.get_end_lsn(), create_deadline()).await.unwrap();
    let paced_count = (PACED_BATCH_COUNT * BATCH_RECORDS) as u64;
    measurement.print("replay, paced", paced_count);

    let paced_lsn = log.get_end_lsn();
    let mut backlog = regroup_records(&batches, 3_000);
    backlog.retain(|batch| batch.start_lsn >= paced_lsn);
    let measurement = Measurement::start();
    log.batches.send_modify(|batches| batches.extend(backlog));
    replica.cache().wait_for_lsn(source.get_end_lsn(), create_deadline()).await.unwrap();
    measurement.print("replay, catching up", commit_count - paced_count);
    check_sum(&replica, commit_count).await;
    replica
}

async fn measure_snapshots(replica: &Compute) {
    const MIN_COUNT: u64 = 20_000_000;
    const LATEST_COUNT_PER_CLIENT: u64 = 500;
    let end_lsn = replica.snapshot(Position::Latest, create_deadline()).await.unwrap().lsn();
    let measurement = Measurement::start();
    for _ in 0..MIN_COUNT {
        assert_eq!(replica.try_snapshot(Position::Min(Lsn(0))).unwrap().unwrap().lsn(), end_lsn);
    }
    measurement.print("MIN snapshots, 1 thread", MIN_COUNT);

    let measurement = Measurement::start();
    let clients = (0..CLIENT_COUNT).map(|_| {
        let replica = replica.clone();
        tokio::spawn(async move {
            for _ in 0..LATEST_COUNT_PER_CLIENT {
                let snapshot = replica.snapshot(Position::Latest, create_deadline()).await;
                assert_eq!(snapshot.unwrap().lsn(), end_lsn);
            }
        })
    });
    try_join_all(clients).await.unwrap();
    measurement.print("LATEST snapshots, 512 clients", CLIENT_COUNT * LATEST_COUNT_PER_CLIENT);
}

async fn measure_promotion() {
    let id_count = REMEMBERED_COMMIT_IDS as u64;
    let log = BatchLog { id_count, ..BatchLog::new(LOG_DELAY) };
    log.push_batch(LogBatch { start_lsn: Lsn(id_count), bytes: Bytes::new() });
    let config = ComputeConfig::new("bench", 1);
    let compute = Compute::start(config, Arc::new(log.clone()), ZeroPages::create()).unwrap();
    compute.wait_until_ready(create_deadline()).await.unwrap();
    let measurement = Measurement::start();
    compute.promote(create_deadline()).await.unwrap();
    measurement.print("promotion, ids loaded", id_count);
}

async fn run_benchmarks() {
    let log = BatchLog::new(LOG_DELAY);
    let primary = start_warm_compute(&log).await;
    primary.promote(create_deadline()).await.unwrap();
    let mut commit_count = 0;
    for (client_count, count) in [(64, 100_000), (CLIENT_COUNT, 1_000_000), (4096, 1_000_000)] {
        commit_count += measure_commits(&primary, client_count, count).await;
    }
    check_sum(&primary, commit_count).await;
    drop(primary);
    measure_snapshots(&measure_replay(&log, commit_count).await).await;
    measure_promotion().await;
}

fn main() {
    tokio::runtime::Runtime::new().unwrap().block_on(run_benchmarks());
}
