//! Miss ratios of eviction policies on generated traces, beside LRU and Belady's optimum.

// The policy that ships, with the parts of its crate that it needs.
#[path = "../../../crates/porthold-cache/src/eviction/mod.rs"]
#[allow(dead_code, unused_imports)]
mod eviction;
#[path = "../../../crates/porthold-cache/src/hash.rs"]
mod hash;
#[path = "../../../crates/porthold-cache/src/frames/usage.rs"]
mod usage;
mod frames {
    pub(crate) use crate::usage::{FREQUENCY_COUNT, Usage};

    #[derive(Clone, Copy)]
    pub struct FrameId(pub u32);
}
mod memory {
    pub use porthold_cache::PrefaultedArray;

    pub fn prefetch_line<T>(_: *const T) {}
}

mod fleet;
mod policies;
mod traces;

use rayon::prelude::*;

const CAPACITIES: [usize; 3] = [5_000, 20_000, 100_000];

fn main() {
    if std::env::args().nth(1).as_deref() == Some("fleet") {
        return fleet::print_table();
    }
    let names = policies::POLICIES.map(|(name, _)| name);
    println!("| Trace | Pages | LRU miss ratio | {} |", names.join(" | "));
    println!("|---|---|---|{}", "---|".repeat(names.len()));
    let rows: Vec<String> = (traces::TRACES.par_iter())
        .flat_map(|(name, generate)| {
            let trace = traces::generate_trace(*generate);
            CAPACITIES.par_iter().map(move |&capacity| {
                let lru_misses = policies::simulate_lru(&trace, capacity) as f64;
                let changes = policies::POLICIES.map(|(_, simulate)| {
                    format!(
                        "{:+.1}%",
                        (simulate(&trace, capacity) as f64 / lru_misses - 1.0) * 100.0
                    )
                });
                format!(
                    "| {name} | {capacity} | {:.3} | {} |",
                    lru_misses / trace.len() as f64,
                    changes.join(" | ")
                )
            })
        })
        .collect();
    println!("{}", rows.join("\n"));
}
