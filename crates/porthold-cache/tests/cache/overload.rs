//! Admission control (invariant 11). Times are on the paused clock, so they are exact.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use porthold_cache::{CacheConfig, ReadOptions, Slice};
use porthold_core::{Deadline, Error, Lsn, PageId, Priority, Result};

use crate::fixture::{Fixture, create_config, create_options};

/// Returns the first byte of each of `pages`.
async fn read_first_bytes(
    fixture: &Fixture,
    pages: impl IntoIterator<Item = u64>,
    priority: Priority,
) -> Result<Vec<u8>> {
    let create_slice = |page| Slice { page: PageId(page), offset: 0, length: 1 };
    let slices: Vec<_> = pages.into_iter().map(create_slice).collect();
    let (mut bytes, mut page_lsns) = (vec![0; slices.len()], vec![Lsn(0); slices.len()]);
    let options = ReadOptions { priority, ..create_options() };
    fixture.cache.snapshot().read_batch(&slices, &mut bytes, &mut page_lsns, options).await?;
    Ok(bytes)
}

/// Starts reads until one is refused, and returns those that wait. Panics if `max_count` are admitted.
async fn start_reads_until_refusal<'a, T>(
    max_count: usize,
    mut create_read: impl FnMut() -> BoxFuture<'a, Result<T>>,
) -> Vec<BoxFuture<'a, Result<T>>> {
    let mut reads = Vec::new();
    while reads.len() < max_count {
        let mut read = create_read();
        match tokio::task::unconstrained(&mut read).now_or_never() {
            None => reads.push(read),
            Some(Err(Error::Overloaded { .. })) => return reads,
            Some(result) => panic!("expected a wait or a refusal, got {:?}", result.map(drop)),
        }
    }
    panic!("{max_count} reads wait, and none was refused");
}

#[tokio::test(start_paused = true)]
async fn waits_on_a_stalled_service_are_bounded_and_delay_no_other_read() {
    let fixture = Fixture::new(CacheConfig { roll_forward: false, ..create_config(64) });
    fixture.pages.set_applied_limit(Lsn(0));
    let lsn = (0..400).map(|page| fixture.write_value(2 * page, 1)).max().unwrap();
    let fixture = &fixture;
    let results = join_all((0..800).map(|page| async move {
        tokio::time::sleep(Duration::from_millis(page)).await;
        let start = Deadline::now();
        (fixture.read_value(page, lsn).await, start.elapsed())
    }))
    .await;
    let mut timeout_count = 0;
    for (page, (result, elapsed)) in results.into_iter().enumerate() {
        match result {
            Ok((0, Lsn(0))) if page % 2 == 1 => assert_eq!(elapsed, Duration::ZERO),
            Err(Error::Overloaded { .. }) if page % 2 == 0 => assert_eq!(elapsed, Duration::ZERO),
            Err(Error::Timeout { .. }) if page % 2 == 0 => timeout_count += 1,
            other => panic!("page {page}: {other:?}"),
        }
    }
    assert_eq!(timeout_count, 32);
}

#[tokio::test(start_paused = true)]
async fn reads_that_share_one_wait_on_a_stalled_service_are_bounded_too() {
    let fixture = &Fixture::new(CacheConfig { roll_forward: false, ..create_config(64) });
    fixture.pages.set_applied_limit(Lsn(0));
    let lsn = fixture.write_value(7, 1);
    let delays = join_all((0..400).map(|index| async move {
        tokio::time::sleep(Duration::from_millis(2 * index)).await;
        let start = Deadline::now();
        fixture.read_value(7, lsn).await.unwrap_err();
        start.elapsed()
    }))
    .await;
    assert_eq!(delays.iter().filter(|delay| !delay.is_zero()).count(), 32);
}

#[tokio::test(start_paused = true)]
async fn refusals_shrink_the_limit_and_retries_are_bounded() {
    let fixture = Fixture::with_adapter(CacheConfig { readahead: false, ..create_config(64) });
    let requests = &fixture.pages.gates().requests;
    requests.set_delay(Duration::from_millis(2));
    requests.fail_all(Error::Overloaded { retry_after_ms: 5 });
    let results = join_all((0..500).map(|page| fixture.read_value(page, Lsn(0)))).await;
    assert!(results.iter().all(|result| matches!(result, Err(Error::Overloaded { .. }))));
    assert!(fixture.get_fetch_count() <= 532);
    requests.open();
    requests.hold_all();
    let reads = join_all((0..500).map(|page| fixture.read_value(page, Lsn(0))));
    tokio::time::timeout(Duration::from_millis(10), reads).await.unwrap_err();
    let held_count = requests.get_held_count();
    assert!((1..=400).contains(&held_count), "{held_count}");

    requests.open();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let results = join_all((0..500).map(|page| fixture.read_value(page, Lsn(0)))).await;
    assert!(results.iter().all(Result::is_ok));
    assert_eq!(fixture.get_metric("cache_fetches_in_flight"), 0);
}

#[tokio::test(start_paused = true)]
async fn wide_reads_that_share_fetches_are_refused_while_small_reads_are_served() {
    for priority in [Priority::Demand, Priority::Commit] {
        let fixture = &Fixture::new(CacheConfig { readahead: false, ..create_config(64) });
        let lsn = fixture.write_value(7, 42);
        let requests = &fixture.pages.gates().requests;
        requests.hold_if(|request| request.page != PageId(7));
        let read_wide = || {
            read_first_bytes(fixture, (0..1700).map(|index| 100 + index % 100), priority).boxed()
        };
        let reads = start_reads_until_refusal(64, read_wide).await;
        assert_eq!(fixture.get_fetch_count(), 100);
        // A miss, and then a hit.
        for _ in 0..2 {
            assert_eq!(fixture.read_value(7, lsn).await, Ok((42, lsn)));
        }

        // Cancelled reads return their share.
        let admitted_count = reads.len();
        drop(reads);
        let reads = start_reads_until_refusal(64, read_wide).await;
        assert_eq!(reads.len(), admitted_count);
        requests.open();
        assert!(join_all(reads).await.iter().all(|result| *result == Ok(vec![0; 1700])));
        assert_eq!(fixture.get_metric("cache_waiting_misses"), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn small_reads_that_share_a_fetch_are_refused_while_commits_and_hits_are_served() {
    let fixture = &Fixture::new(CacheConfig { readahead: false, ..create_config(64) });
    fixture.write_value(7, 42);
    fixture.pages.gates().requests.hold_if(|request| request.page != PageId(7));
    let read_small = || read_first_bytes(fixture, [100; 5], Priority::Demand).boxed();
    let _reads = start_reads_until_refusal(16_384, read_small).await;
    assert_eq!(read_first_bytes(fixture, [7], Priority::Commit).await, Ok(vec![42]));
    assert_eq!(read_first_bytes(fixture, [7], Priority::Demand).await, Ok(vec![42]));
}

#[tokio::test(start_paused = true)]
async fn widest_read_and_widest_commit_succeed_on_a_healthy_service() {
    for (priority, slice_count) in [(Priority::Demand, 4096), (Priority::Commit, 65_536)] {
        let fixture = Fixture::new(create_config(64));
        let mut expected = vec![0; slice_count];
        for index in [0, 1500, slice_count - 1] {
            fixture.write_value(3 * index as u64, 42);
            expected[index] = 42;
        }
        fixture.pages.gates().replies.set_delay(Duration::from_millis(5));
        let pages = (0..slice_count as u64).map(|index| 3 * index);
        assert!(read_first_bytes(&fixture, pages, priority).await.unwrap() == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn loads_that_each_copy_a_long_history_of_one_page_are_refused() {
    let fixture = &Fixture::new(CacheConfig { log_memory_bytes: 16 << 20, ..create_config(0) });
    fixture.pages.set_applied_limit(Lsn(0));
    let write_page = |value| {
        fixture.log.commit_writes(&[(7, 0, &[value; 8192])]);
        fixture.replay()
    };
    let lsns: Vec<_> = (0..200).map(write_page).collect();
    fixture.pages.gates().replies.set_delay(Duration::from_millis(5));
    // No two reads can use the same image, so their loads need 160 MB of records in all.
    let results = join_all(lsns.iter().map(|&lsn| fixture.read_value(7, lsn))).await;
    let mut served_bytes = 0;
    for (value, result) in (0..).zip(results) {
        if !matches!(result, Err(Error::Overloaded { .. })) {
            assert_eq!(result, Ok((u64::from_le_bytes([value; 8]), lsns[usize::from(value)])));
            served_bytes += usize::from(value) * 8192;
        }
    }
    assert!((4 << 20..16 << 20).contains(&served_bytes), "{served_bytes}");
    assert_eq!(fixture.read_value(7, lsns[150]).await.unwrap().1, lsns[150]);
}

#[tokio::test(start_paused = true)]
async fn counts_the_misses_of_refused_and_cancelled_reads() {
    let fixture = &Fixture::new(CacheConfig { roll_forward: false, ..create_config(64) });
    fixture.pages.set_applied_limit(Lsn(0));
    fixture.write_value(7, 1);
    // Only the first 1,024 misses of each admitted read start.
    let create_read = || read_first_bytes(fixture, vec![7; 2000], Priority::Demand).boxed();
    let admitted_count = start_reads_until_refusal(1000, create_read).await.len() as u64;
    let counts = ["cache_reads_total", "cache_misses_total"].map(|name| fixture.get_metric(name));
    assert_eq!(counts, [2000 * (admitted_count + 1); 2]);
}

#[tokio::test(start_paused = true)]
async fn read_that_is_refused_a_wait_sends_none_of_its_fetches() {
    let fixture = &Fixture::new(CacheConfig { roll_forward: false, ..create_config(64) });
    fixture.pages.set_applied_limit(Lsn(0));
    fixture.write_value(7, 1);
    let mut waiting_read = read_first_bytes(fixture, [7; 32], Priority::Demand).boxed();
    tokio::time::timeout(Duration::from_millis(100), &mut waiting_read).await.unwrap_err();
    let result = read_first_bytes(fixture, [100, 7], Priority::Demand).await;
    assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");
    assert_eq!((fixture.get_fetch_count(), fixture.get_metric("cache_loads_in_progress")), (1, 1));
}
