//! The replay load.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Subject, map_rank_to_page};

const COMMITS_PER_SECOND: f64 = 30_000.0;

/// Draws commits on uniform resident pages, the worst case for the processor's caches.
pub fn draw_commits(random: &mut SmallRng, page_count: u64, count: usize) -> Vec<[u64; 4]> {
    (0..count)
        .map(|_| std::array::from_fn(|_| map_rank_to_page(random.random_range(0..page_count))))
        .collect()
}

pub fn run_paced(subject: &dyn Subject, page_count: u64, is_stopped: &AtomicBool) {
    let mut random = SmallRng::from_os_rng();
    let (start, mut applied_count) = (Instant::now(), 0);
    while !is_stopped.load(Relaxed) {
        std::thread::sleep(Duration::from_micros(500));
        let due_count = (start.elapsed().as_secs_f64() * COMMITS_PER_SECOND) as usize;
        subject.apply_commits(&draw_commits(&mut random, page_count, due_count - applied_count));
        applied_count = due_count;
    }
}

/// Prints the rate of unpaced replay.
pub fn report_catch_up(subject: &dyn Subject, page_count: u64) {
    let commits = draw_commits(&mut SmallRng::seed_from_u64(1), page_count, 4_000_000);
    let rates: Vec<f64> = commits
        .chunks(1_000_000)
        .map(|commits| {
            let start = Instant::now();
            commits.chunks(256).for_each(|batch| subject.apply_commits(batch));
            1.0 / start.elapsed().as_secs_f64()
        })
        .collect();
    println!("  catch-up, every page resident: {rates:.2?} million commits/s");
}
