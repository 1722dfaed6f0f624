//! In-process hits, beside other caches: look up a resident page and read 64 bytes of it, while a
//! replay thread applies 30,000 four-page commits a second. Every answer is checked.

mod discards;
mod lengths;
mod peers;
mod porthold;
mod replay;
mod single_thread;
mod versions;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use clap::Parser;
use porthold_core::PAGE_SIZE;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

const SLICE_BYTES: usize = 64;
const BATCH_LENGTH: usize = 16;
/// Slices from this index on are changed by replay, so the bytes of the others are known.
const FIRST_WRITTEN_SLICE: usize = PAGE_SIZE / SLICE_BYTES - 1;
const KEYS_PER_THREAD: usize = 1 << 21;
const DISTRIBUTIONS: [&str; 3] = ["uniform", "zipf", "one page"];

#[derive(Parser)]
struct Arguments {
    /// Resident pages, in GiB.
    #[arg(long, default_value_t = 8.0)]
    gibibytes: f64,
    #[arg(long, value_delimiter = ',', default_value = "1,12,31")]
    threads: Vec<usize>,
    /// Timed runs of each cell, alternating between the caches.
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "porthold,porthold-shared,quick_cache,moka,foyer"
    )]
    caches: Vec<String>,
    /// Time a fixed number of reads on one thread, without replay.
    #[arg(long, conflicts_with = "threads")]
    single_thread: bool,
    /// Time this many discards of a million pages each, instead of reads.
    #[arg(long, conflicts_with_all = ["threads", "single_thread"])]
    discards: Option<u64>,
}

/// A page and the index of a slice in it.
#[derive(Clone, Copy)]
struct Key {
    page: u32,
    slice_index: u32,
}

impl Key {
    fn get_offset(self) -> usize {
        self.slice_index as usize * SLICE_BYTES
    }

    #[inline(always)]
    fn check(self, bytes: &[u8]) {
        let expected = compute_word(self.page.into(), self.slice_index as usize).to_le_bytes();
        assert!(bytes[..8] == expected && bytes[SLICE_BYTES - 8..] == expected);
    }
}

/// Every word of a slice holds this value.
fn compute_word(page: u64, slice_index: usize) -> u64 {
    page << 8 | slice_index as u64
}

fn fill_page(page: u64, image: &mut [u8]) {
    for (index, word) in image.chunks_exact_mut(8).enumerate() {
        word.copy_from_slice(&compute_word(page, index * 8 / SLICE_BYTES).to_le_bytes());
    }
}

trait Subject: Sync {
    /// Reads and checks `keys`.
    fn read_keys(&self, keys: &[Key]);

    /// Applies commits, each of which writes one slice on four pages.
    fn apply_commits(&self, commits: &[[u64; 4]]);
}

/// Page numbers are scattered over 390 million, as in a real database.
fn map_rank_to_page(rank: u64) -> u64 {
    rank * 2_654_435_761 % 390_000_001
}

fn generate_keys(distribution: &str, page_count: u64, seed: u64) -> Vec<Key> {
    let mut random = SmallRng::seed_from_u64(seed);
    let zipf = Zipf::new(page_count as f64, 0.99).expect("the parameters are valid");
    let draw_key = |_| {
        let rank = match distribution {
            "uniform" => random.random_range(0..page_count),
            "zipf" => random.sample(zipf) as u64 - 1,
            _ => page_count / 2,
        };
        Key {
            page: map_rank_to_page(rank) as u32,
            slice_index: random.random_range(0..FIRST_WRITTEN_SLICE as u32),
        }
    };
    (0..KEYS_PER_THREAD).map(draw_key).collect()
}

/// Returns millions of reads a second.
fn measure_reads(subject: &dyn Subject, key_lists: &[Vec<Key>], page_count: u64) -> f64 {
    let is_stopped = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(move || replay::run_paced(subject, page_count, is_stopped));
        let readers: Vec<_> = key_lists
            .iter()
            .map(|keys| {
                scope.spawn(move || {
                    let start = Instant::now();
                    let chunks =
                        keys.chunks(1024).cycle().take_while(|_| !is_stopped.load(Relaxed));
                    let chunk_count = chunks.map(|chunk| subject.read_keys(chunk)).count();
                    (chunk_count * 1024) as f64 / start.elapsed().as_secs_f64() / 1e6
                })
            })
            .collect();
        std::thread::sleep(Duration::from_millis(700));
        is_stopped.store(true, Relaxed);
        readers.into_iter().map(|reader| reader.join().expect("every answer is right")).sum()
    })
}

fn main() {
    let arguments = Arguments::parse();
    let page_count = (arguments.gibibytes * f64::from(1 << 30)) as u64 / PAGE_SIZE as u64;
    let runtime = tokio::runtime::Runtime::new().expect("cannot start the runtime");
    let _context = runtime.enter();
    let mut subjects: Vec<(String, Box<dyn Subject>)> = Vec::new();
    for name in &arguments.caches {
        if name.starts_with("porthold") {
            let start = Instant::now();
            let cache =
                runtime.block_on(porthold::create_cache(page_count, name == "porthold-shared"));
            println!("{name}: filled in {:.1?}", start.elapsed());
            if let Some(discard_count) = arguments.discards {
                return discards::report_discards(&cache, discard_count);
            }
            if arguments.single_thread {
                for distribution in DISTRIBUTIONS {
                    let keys = generate_keys(distribution, page_count, 0);
                    lengths::report_lengths(
                        &format!("{distribution}, {name}"),
                        &cache.cache,
                        &keys,
                    );
                }
            } else {
                replay::report_catch_up(&porthold::SingleReads(cache.clone()), page_count);
                versions::report_old_reads(&cache, page_count);
            }
            subjects.push((name.clone(), Box::new(porthold::SingleReads(cache.clone()))));
            subjects.push((format!("{name}, batched"), Box::new(porthold::BatchedReads(cache))));
        } else {
            subjects.push((name.clone(), peers::create_peer(name, page_count)));
        }
    }
    if arguments.single_thread {
        for distribution in DISTRIBUTIONS {
            let keys = generate_keys(distribution, page_count, 0);
            for (name, subject) in &subjects {
                let time_ns =
                    single_thread::measure_fastest_pass(&**subject, &keys, arguments.runs);
                println!("{distribution}, {name}: {time_ns:.2} ns");
            }
        }
        return;
    }
    println!("| Keys | Threads | Cache | Million reads/s, each run |\n|---|---|---|---|");
    for distribution in DISTRIBUTIONS {
        let thread_limit = arguments.threads.iter().max().map_or(0, |&count| count as u64);
        let key_lists: Vec<_> =
            (0..thread_limit).map(|seed| generate_keys(distribution, page_count, seed)).collect();
        for &thread_count in &arguments.threads {
            let mut rates = vec![Vec::new(); subjects.len()];
            for _ in 0..arguments.runs {
                for ((_, subject), rates) in subjects.iter().zip(&mut rates) {
                    rates.push(measure_reads(&**subject, &key_lists[..thread_count], page_count));
                }
            }
            for ((name, _), rates) in subjects.iter().zip(rates) {
                println!("| {distribution} | {thread_count} | {name} | {rates:.1?} |");
            }
        }
    }
}
