//! A fixed number of reads on one thread, without replay, to compare two builds of the cache. Under
//! Callgrind, `--toggle-collect='*read_keys*'` counts their instructions exactly.

use std::time::Instant;

use crate::{Key, Subject};

/// Short enough that some passes run without being descheduled.
const KEYS_PER_PASS: usize = 1 << 16;

/// Returns the nanoseconds for each read in the fastest pass. `keys` are read `run_count` times.
pub fn measure_fastest_pass(subject: &dyn Subject, keys: &[Key], run_count: usize) -> f64 {
    let passes = (0..run_count).flat_map(|_| keys.chunks_exact(KEYS_PER_PASS));
    let times_ns = passes.map(|keys| {
        let start = Instant::now();
        subject.read_keys(keys);
        start.elapsed().as_nanos() as f64 / KEYS_PER_PASS as f64
    });
    times_ns.fold(f64::INFINITY, f64::min)
}
