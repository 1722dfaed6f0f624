//! Page reference strings of different shapes.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp, Zipf};

const TRACE_LENGTH: usize = 6_000_000;

/// Appends the references of one operation to the trace.
type Generator = fn(&mut Vec<u64>, &mut SmallRng);

fn draw_zipf(random: &mut SmallRng, count: u64, exponent: f64) -> u64 {
    random.sample(Zipf::new(count as f64, exponent).expect("the parameters are valid")) as u64
}

fn draw_exponential(random: &mut SmallRng, mean: f64) -> u64 {
    random.sample(Exp::new(1.0 / mean).expect("the mean is positive")) as u64
}

/// Reads an earlier page again, with probability `ratio`, and otherwise a new page.
fn push_repeat(trace: &mut Vec<u64>, random: &mut SmallRng, ratio: f64, distance: u64) {
    let earlier =
        trace.len().checked_sub(1 + distance as usize).filter(|_| random.random_bool(ratio));
    trace.push(earlier.map_or(trace.len() as u64, |index| trace[index]));
}

pub const TRACES: [(&str, Generator); 11] = [
    ("payments", |trace, random| {
        let account = draw_zipf(random, 16_000_000, 1.1) * 2_654_435_761 % 16_000_000;
        trace.extend([0, 1 + account / 1_000_000, 1000 + account / 1000]);
        trace.extend((0..5).map(|index| 1_000_000 + 24 * account + index));
    }),
    ("zipf 0.8", |trace, random| trace.push(draw_zipf(random, 2_000_000, 0.8))),
    ("uniform", |trace, random| trace.push(random.random_range(0..150_000))),
    ("zipf with scans", |trace, random| {
        let index = trace.len() as u64;
        let is_scan = index % 500_000 >= 350_000;
        trace.push(if is_scan { (1 << 32) + index } else { draw_zipf(random, 500_000, 1.0) });
    }),
    ("loop", |trace, _| trace.push(trace.len() as u64 % 30_000)),
    ("jumping zipf", |trace, random| {
        trace.push(trace.len() as u64 / 300_000 * 1_000_000 + draw_zipf(random, 200_000, 1.0));
    }),
    ("jumping uniform", |trace, random| {
        trace.push(trace.len() as u64 / 300_000 * 1_000_000 + random.random_range(0..16_000));
    }),
    ("sliding window", |trace, random| {
        trace.push(trace.len() as u64 / 20 + random.random_range(0..15_000));
    }),
    ("read latest", |trace, random| {
        trace.push(1_000_000 + trace.len() as u64 / 10 - draw_exponential(random, 6000.0));
    }),
    ("recency", |trace, random| {
        let distance = draw_exponential(random, 15_000.0);
        push_repeat(trace, random, 0.7, distance);
    }),
    ("read twice", |trace, random| {
        let page = trace.len() as u64 / 2 + 1_000_000;
        trace.extend([page, page - 3000 - random.random_range(0..3000)]);
    }),
];

pub fn generate_trace(generate: Generator) -> Vec<u64> {
    let (mut trace, mut random) = (Vec::new(), SmallRng::seed_from_u64(1));
    while trace.len() < TRACE_LENGTH {
        generate(&mut trace, &mut random);
    }
    trace
}
