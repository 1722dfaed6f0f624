//! Hits whose length is known only at run time, as on the client port.

use std::hint::black_box;
use std::time::Instant;

use porthold_cache::Cache;
use porthold_core::{PAGE_SIZE, PageId};

use crate::{Key, SLICE_BYTES, compute_word};

const KEYS_PER_PASS: usize = 1 << 14;
const PASS_COUNT: usize = 32;

/// Prints the nanoseconds for each read of each length, in the fastest pass.
pub fn report_lengths(name: &str, cache: &Cache, keys: &[Key]) {
    let mut buffer = vec![0; PAGE_SIZE];
    for length in [8, 120, 512, 2048, PAGE_SIZE] {
        let output = black_box(&mut buffer[..length]);
        let times_ns = keys.chunks_exact(KEYS_PER_PASS).take(PASS_COUNT).map(|keys| {
            let start = Instant::now();
            for key in keys {
                let (page, offset) = (key.page.into(), key.get_offset().min(PAGE_SIZE - length));
                cache.snapshot().try_read(PageId(page), offset, output).expect("it is resident");
                assert_eq!(output[..8], compute_word(page, offset / SLICE_BYTES).to_le_bytes());
            }
            start.elapsed().as_nanos() as f64 / KEYS_PER_PASS as f64
        });
        println!("{name}, {length} bytes: {:.2} ns", times_ns.fold(f64::INFINITY, f64::min));
    }
}
