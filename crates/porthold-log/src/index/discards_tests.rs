use std::cell::Cell;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

thread_local! {
    /// The discards and unions that this thread's lookups have examined.
    pub(super) static PROBE_COUNT: Cell<usize> = const { Cell::new(0) };
}

const DISCARD_COUNT: u64 = 65_536;
/// Two paths through four levels.
const PROBE_LIMIT: usize = 2 * 4 * 16 + 1;

/// Gives each of `ranges`, a first page and a count, its own commit. LSNs start at 1.
fn create_discards(ranges: impl Iterator<Item = (u64, u64)>) -> Discards {
    let ranges = ranges.map(|(first, count)| PageRange { first: PageId(first), count });
    Discards::new(ranges.zip((1..).map(Lsn)).collect())
}

#[track_caller]
fn assert_bounded_lookup(discards: &Discards, page: u64, through_lsn: u64, expected: Option<u64>) {
    PROBE_COUNT.set(0);
    assert_eq!(discards.find_last(PageId(page), Lsn(through_lsn)), expected.map(Lsn));
    let probe_count = PROBE_COUNT.get();
    assert!((1..=PROBE_LIMIT).contains(&probe_count), "page={page} probe_count={probe_count}");
}

#[test]
fn wide_range_at_a_low_page_does_not_slow_lookups() {
    let narrow_ranges = (1..DISCARD_COUNT).map(|index| (2 * index, 1));
    let discards = create_discards([(0, u64::MAX)].into_iter().chain(narrow_ranges));
    for index in (1..DISCARD_COUNT).rev().step_by(997) {
        assert_bounded_lookup(&discards, 2 * index, u64::MAX, Some(index + 1));
        assert_bounded_lookup(&discards, 2 * index, index, Some(1));
        assert_bounded_lookup(&discards, 2 * index + 1, u64::MAX, Some(1));
    }
}

#[test]
fn overlapping_ranges_of_separate_commits_do_not_slow_lookups() {
    let discards = create_discards((0..DISCARD_COUNT).map(|index| (index, 1_000_000)));
    for lsn in (1..DISCARD_COUNT).step_by(997) {
        assert_bounded_lookup(&discards, 500_000, lsn, Some(lsn));
        assert_bounded_lookup(&discards, lsn, u64::MAX, Some(lsn + 1));
        assert_bounded_lookup(&discards, 1_000_000 + lsn, lsn, None);
    }
}

#[test]
fn memory_does_not_grow_with_the_length_of_the_ranges() {
    let ranges = (0..DISCARD_COUNT).map(|index| ((index << 47) + 1, (1 << 47) - 2));
    let memory_bytes = create_discards(ranges).count_memory_bytes();
    assert!(memory_bytes <= 100 * DISCARD_COUNT as usize, "memory_bytes={memory_bytes}");
}

#[test]
fn lookups_match_a_scan() {
    for seed in 0..100 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (first_page, max_count) = ([0, u64::MAX - 999][seed as usize % 2], 1 + seed);
        let draw_page = |random: &mut SmallRng| PageId(first_page + random.random_range(0..1000));
        let mut end_lsn = 1;
        let entries = Vec::from_iter((0..seed * seed / 10).map(|_| {
            end_lsn += random.random_range(0..2);
            let count = random.random_range(0..=max_count);
            (PageRange { first: draw_page(random), count }, Lsn(end_lsn))
        }));
        let discards = Discards::new(entries.clone());
        for _ in 0..300 {
            let (page, through_lsn) = (draw_page(random), Lsn(random.random_range(0..=end_lsn)));
            let matches = entries.iter().filter(|entry| entry.0.contains(page));
            let expected = matches.map(|entry| entry.1).filter(|lsn| *lsn <= through_lsn).max();
            assert_eq!(discards.find_last(page, through_lsn), expected, "seed {seed}");
        }
    }
}
