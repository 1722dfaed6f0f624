//! Shuttle explores interleavings of lock-free readers with the writer, on the real structures.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};

use porthold_core::{Lsn, PageId};
use shuttle::scheduler::{PctScheduler, RandomScheduler};

use super::FrameTable;
use super::test_pages::{FillRedo, PAGE_SIZE, compute_byte, install_page};
use crate::CacheConfig;
use crate::model_checking::IS_UNDER_SHUTTLE;
use crate::pool::FramePool;
use crate::sync::AtomicU64;

const PAGE_COUNT: u64 = 3;
const ITERATION_COUNT: usize = 3000;

/// The reads that returned a page.
#[derive(Clone, Copy, Debug, Default)]
struct HitCounts {
    newest: usize,
    older: usize,
    borrowed: usize,
}

thread_local! {
    /// Shuttle runs its threads on the test's thread.
    static HIT_COUNTS: RefCell<HitCounts> = RefCell::default();
}

fn check_reads(table: &FrameTable, visible_lsn: &AtomicU64) {
    for round in 0..6 {
        let (page, lsn) = (round % PAGE_COUNT, visible_lsn.load(Acquire));
        let expected = [compute_byte(page, lsn); PAGE_SIZE];
        let guard = table.acquire_guard(PageId(page), Lsn(lsn));
        for read_lsn in [lsn, lsn.saturating_sub(2), lsn / 2] {
            let mut bytes = [0; PAGE_SIZE];
            if let Some(page_lsn) =
                table.get_reader().read(PageId(page), Lsn(read_lsn), 0, &mut bytes)
            {
                assert_eq!(
                    (page_lsn.0, bytes),
                    (read_lsn, [compute_byte(page, read_lsn); PAGE_SIZE])
                );
                HIT_COUNTS.with_borrow_mut(|counts| {
                    *if read_lsn == lsn { &mut counts.newest } else { &mut counts.older } += 1;
                });
            }
        }
        if let Some(guard) = guard {
            assert_eq!((guard.page_lsn().0, &guard[..]), (lsn, &expected[..]));
            HIT_COUNTS.with_borrow_mut(|counts| counts.borrowed += 1);
        }
    }
}

/// Replays `last_lsn` changes, the last four of them beside two readers. `disturb` runs after each.
fn run_scenario(capacity_bytes: u64, last_lsn: u64, disturb: fn(&mut FramePool, u64)) {
    IS_UNDER_SHUTTLE.set(false);
    let mut pool = FramePool::new(&CacheConfig {
        page_size: PAGE_SIZE,
        capacity_bytes,
        ..CacheConfig::default()
    })
    .unwrap();
    let visible_lsn = Arc::new(AtomicU64::default());
    let mut readers = Vec::new();
    for lsn in 1..=last_lsn {
        if lsn + 3 == last_lsn {
            IS_UNDER_SHUTTLE.set(true);
            for _ in 0..2 {
                let (table, visible_lsn) = (pool.table().clone(), visible_lsn.clone());
                readers.push(shuttle::thread::spawn(move || check_reads(&table, &visible_lsn)));
            }
        }
        for page in 0..PAGE_COUNT {
            install_page(&mut pool, page, lsn - 1);
            pool.apply(PageId(page), Lsn(lsn), &[compute_byte(page, lsn)], &FillRedo).unwrap();
        }
        visible_lsn.store(lsn, Release);
        disturb(&mut pool, lsn);
    }
    readers.into_iter().for_each(|reader| reader.join().unwrap());
    IS_UNDER_SHUTTLE.set(false);
}

/// Asserts that, on average, each execution hit in each way that the scenario allows.
fn explore(has_undo_log: bool, scenario: fn()) {
    let config = shuttle::Config::new;
    shuttle::Runner::new(RandomScheduler::new_from_seed(1, ITERATION_COUNT), config())
        .run(scenario);
    shuttle::Runner::new(PctScheduler::new_from_seed(1, 4, ITERATION_COUNT), config())
        .run(scenario);
    let counts @ HitCounts { newest, older, borrowed } = HIT_COUNTS.take();
    let execution_count = 2 * ITERATION_COUNT;
    assert!(newest.min(borrowed) >= execution_count, "{counts:?}");
    assert!(older >= execution_count || !has_undo_log, "{counts:?}");
}

#[test]
fn reads_are_exact_while_the_undo_ring_wraps() {
    explore(true, || run_scenario(8 << 10, 6, |_, _| {}));
}

#[test]
fn reads_are_exact_while_checkpoints_are_written() {
    explore(true, || run_scenario(128 << 10, 66, |_, _| {}));
}

#[test]
fn reads_are_exact_while_frames_are_reused() {
    explore(false, || run_scenario(3 * PAGE_SIZE as u64, 5, |_, _| {}));
}

#[test]
fn reads_are_exact_while_the_cache_is_resized() {
    explore(true, || {
        run_scenario(8 << 10, 5, |pool, lsn| {
            pool.set_capacity(if lsn % 2 == 0 { 128 } else { lsn << 13 }).unwrap();
        });
    });
}
