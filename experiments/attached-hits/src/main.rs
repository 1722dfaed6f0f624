//! The reads of `hits.c`, from threads in the process that owns the cache. See `run`.

use std::hint::black_box;
use std::sync::Barrier;

use porthold_embed::{BlockingCompute, ClusterHandle, OpenMode, PageId, Position, Result};
use rustix::time::{ClockId, clock_gettime};

const PAGE_SIZE: usize = 8192;
const PAGE_COUNT: u64 = 131_072;
/// The name, the pages drawn from, the length of each read and the divisor of the number of reads.
const CASES: [(&str, u64, usize, u64); 3] =
    [("hot-slice", 256, 120, 1), ("slice", PAGE_COUNT, 120, 1), ("page", PAGE_COUNT, PAGE_SIZE, 8)];

#[repr(align(64))]
struct Buffer([u8; PAGE_SIZE]);

fn read_cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Returns the CPU time and the checksum of each case.
fn run_cases(
    compute: &BlockingCompute,
    barrier: &Barrier,
    seed: u64,
    read_count: u64,
) -> Vec<(u64, u64)> {
    let snapshot = compute.compute().cache().snapshot();
    let mut buffer = Buffer([0; PAGE_SIZE]);
    let mut results = Vec::new();
    for (_, page_count, length, divisor) in CASES {
        // As in a node, the length is not a constant.
        let output = &mut buffer.0[..black_box(length)];
        let mut state = seed;
        let mut checksum = 0u64;
        barrier.wait();
        let start_ns = read_cpu_ns();
        for _ in 0..read_count / divisor {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let page = PageId(((state >> 32) * page_count) >> 32);
            snapshot.try_read(page, 0, output).expect("every page is cached");
            checksum = checksum.wrapping_add(u64::from_le_bytes(*output.last_chunk().unwrap()));
        }
        results.push((read_cpu_ns() - start_ns, checksum));
    }
    results
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [cluster_path, thread_count, read_count] = &arguments[..] else {
        panic!("usage: attached-hits CLUSTER_PATH THREAD_COUNT READ_COUNT");
    };
    let thread_count: u64 = thread_count.parse().expect("THREAD_COUNT is a number");
    let read_count: u64 = read_count.parse().expect("READ_COUNT is a number");
    let mut cluster = ClusterHandle::load(cluster_path)?;
    cluster.config.cache.capacity_bytes = 1536 << 20;
    let compute = &cluster.open_blocking(OpenMode::Replica)?;
    let snapshot = compute.snapshot(Position::Latest)?;
    // A page that was read ahead is a hit only from its second read.
    for page in (0..PAGE_COUNT).chain(0..PAGE_COUNT) {
        snapshot.read(PageId(page), 0, &mut [0; 8])?;
    }
    let barrier = &Barrier::new(thread_count as usize);
    let results: Vec<_> = std::thread::scope(|scope| {
        let spawn_thread =
            |seed| scope.spawn(move || run_cases(compute, barrier, seed, read_count));
        let threads = Vec::from_iter((0..thread_count).map(spawn_thread));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for (index, (name, _, _, divisor)) in CASES.into_iter().enumerate() {
        let cpu_ns: u64 = results.iter().map(|result| result[index].0).sum();
        let checksum = results.iter().fold(0u64, |sum, result| sum.wrapping_add(result[index].1));
        let mean_ns = cpu_ns as f64 / (thread_count * (read_count / divisor)) as f64;
        println!("rust {name} {mean_ns:.1} {checksum:x}");
    }
    Ok(())
}
