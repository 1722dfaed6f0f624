//! Replay of many large discards, beside a thread that measures its waits for the cache's lock.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use porthold_core::metrics::Registry;
use porthold_core::{Change, Lsn, PageId, PageRange};

use crate::porthold::CacheHandles;

const PAGES_PER_DISCARD: u64 = 1_000_000;
/// Above every resident page.
const FIRST_ABSENT_PAGE: u64 = 400_000_000;

/// Applies each of `commits` in calls of the size that a compute uses, and publishes it.
fn report_commits(name: &str, handles: &CacheHandles, commits: &[&[PageRange]]) {
    let is_stopped = &AtomicBool::new(false);
    let mut writer = handles.lock_writer();
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| {
            let mut longest_wait = Duration::ZERO;
            while !is_stopped.load(Relaxed) {
                let start = Instant::now();
                handles.cache.get_status();
                longest_wait = longest_wait.max(start.elapsed());
                std::thread::sleep(Duration::from_micros(20));
            }
            longest_wait
        });
        let start = Instant::now();
        for ranges in commits {
            let lsn = Lsn(handles.cache.visible_lsn().0 + 1);
            for ranges in ranges.chunks(1024) {
                let changes: Vec<_> =
                    ranges.iter().map(|&range| Change::Discard { lsn, range }).collect();
                writer.apply(&changes).expect("the changes ascend");
            }
            writer.publish(lsn);
        }
        let duration = start.elapsed();
        is_stopped.store(true, Relaxed);
        let longest_wait = waiter.join().expect("the waiter does not panic");
        let resident_count = handles.cache.get_status().resident_pages;
        println!(
            "  {name}: {duration:.1?}, longest lock wait {longest_wait:.1?}, {resident_count} pages left"
        );
    });
}

/// Leaves the cache empty.
pub fn report_discards(handles: &CacheHandles, discard_count: u64) {
    // The threads that commit memory would otherwise compete with the first measurement.
    let mut metrics = Registry::new();
    while metrics.get("cache_uncommitted_bytes") != Some(&0.0) {
        std::thread::sleep(Duration::from_millis(100));
        metrics = Registry::new();
        handles.cache.collect_metrics(&mut metrics);
    }
    let create_range = |index| PageRange {
        first: PageId(FIRST_ABSENT_PAGE + index * (PAGES_PER_DISCARD + 1)),
        count: PAGES_PER_DISCARD,
    };
    let ranges: Vec<_> = (0..discard_count).map(create_range).collect();
    report_commits("one discard", handles, &[&ranges[..1]]);
    report_commits("one commit", handles, &[&ranges]);
    report_commits("a commit for each", handles, &ranges.chunks(1).collect::<Vec<_>>());
    let every_page = PageRange { first: PageId(0), count: FIRST_ABSENT_PAGE };
    report_commits("every resident page", handles, &[&[every_page]]);
}
