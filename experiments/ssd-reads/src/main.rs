//! Random reads of unchanged 8 KiB pages from the SSD tier and from foyer's hybrid cache, with direct I/O.
//! One thread makes the requests. CPU time is that of the whole process, and every page is checked.

mod foyer_store;
mod porthold_store;

use std::alloc::System;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use porthold_core::{PAGE_SIZE, PageId, fill_initial_page};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use tokio::task::{JoinSet, LocalSet};

use crate::foyer_store::FoyerStore;
use crate::porthold_store::PortholdStore;

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const FILL_SEED: u64 = 1;
const DEPTHS: [u64; 3] = [1, 32, 128];
const DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum StoreKind {
    Porthold,
    FoyerPsync,
    FoyerUring,
}

#[derive(Parser)]
struct Arguments {
    store: StoreKind,
    #[arg(long, default_value_t = 150_000)]
    page_count: u64,
    /// Where the file goes. It takes 16 KiB a page
    #[arg(long, default_value = ".")]
    directory: PathBuf,
}

trait PageStore: 'static {
    /// Returns the first bytes of the page, which the store has read whole, or `None` for a miss.
    async fn read_prefix(&self, page: PageId) -> Option<[u8; 16]>;

    fn count_written_bytes(&self) -> f64;
}

fn create_page(page: PageId) -> Vec<u8> {
    let mut bytes = vec![0; PAGE_SIZE];
    fill_initial_page(Some(FILL_SEED), page, &mut bytes);
    bytes
}

/// Returns a page that the cache does not take for part of a scan.
fn locate_page(index: u64) -> PageId {
    PageId(index * 1000)
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn measure_reads(store: impl PageStore, page_count: u64) {
    let stats = ALLOCATOR.stats();
    println!(
        "disk {:.0} B/page, heap {:.1} MiB",
        store.count_written_bytes() / page_count as f64,
        (stats.bytes_allocated - stats.bytes_deallocated) as f64 / f64::from(1 << 20),
    );
    let get_prefix = |index| create_page(locate_page(index))[..16].try_into().expect("16 bytes");
    let prefixes: Rc<[[u8; 16]]> = (0..page_count).map(get_prefix).collect();
    let store = Rc::new(store);
    for depth in DEPTHS {
        let (start, cpu_start) = (Instant::now(), get_cpu_seconds());
        let mut tasks = JoinSet::new();
        for task_index in 0..depth {
            let (store, prefixes) = (store.clone(), prefixes.clone());
            tasks.spawn_local(async move {
                let mut random = SmallRng::seed_from_u64(1000 * depth + task_index);
                let mut latencies = Vec::new();
                let mut miss_count = 0;
                while start.elapsed() < DURATION {
                    let index = random.random_range(0..page_count);
                    let read_start = Instant::now();
                    match store.read_prefix(locate_page(index)).await {
                        Some(prefix) => {
                            assert_eq!(prefix, prefixes[index as usize]);
                            latencies.push(read_start.elapsed());
                        }
                        None => {
                            miss_count += 1;
                            tokio::time::sleep(Duration::from_millis(1)).await;
                        }
                    }
                }
                (latencies, miss_count)
            });
        }
        let (latencies, miss_counts): (Vec<_>, Vec<u64>) =
            tasks.join_all().await.into_iter().unzip();
        let cpu_seconds = get_cpu_seconds() - cpu_start;
        let mut latencies = latencies.concat();
        latencies.sort_unstable();
        let count = latencies.len();
        println!(
            "depth {depth}: {:.0}/s, {:.1} us CPU, p50 {} us, p99 {} us, {} misses",
            count as f64 / DURATION.as_secs_f64(),
            cpu_seconds * 1e6 / count as f64,
            latencies[count / 2].as_micros(),
            latencies[count * 99 / 100].as_micros(),
            miss_counts.iter().sum::<u64>(),
        );
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { store, page_count, directory } = Arguments::parse();
    let directory = tempfile::tempdir_in(directory)?;
    let path = directory.path().join("store");
    let size_bytes = 2 * PAGE_SIZE as u64 * page_count;
    print!("{store:?}: ");
    let tasks = LocalSet::new();
    if let StoreKind::Porthold = store {
        let store = PortholdStore::fill(path, size_bytes, page_count).await?;
        tasks.run_until(measure_reads(store, page_count)).await;
    } else {
        let uses_uring = matches!(store, StoreKind::FoyerUring);
        let store = FoyerStore::fill(path, size_bytes, page_count, uses_uring).await?;
        tasks.run_until(measure_reads(store, page_count)).await;
    }
    Ok(())
}
