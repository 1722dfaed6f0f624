//! Reads that share a fetch keep their own priority and deadline (invariants 5 and 11). Times are on
//! the paused clock, so they are exact.

use std::time::Duration;

use futures::future::join_all;
use porthold_cache::{CacheConfig, ReadOptions};
use porthold_core::{Deadline, Error, Lsn, PageId, Priority, Result};
use tokio::time::sleep;

use crate::fixture::{Fixture, create_config};

const PAGE: u64 = 7;
/// Each pair is the priority of a fetch, and the higher priority of a read that finds it in flight.
const PRIORITY_PAIRS: [(Priority, Priority); 3] = [
    (Priority::Prefetch, Priority::Commit),
    (Priority::Prefetch, Priority::Demand),
    (Priority::Demand, Priority::Commit),
];

fn create_fixture() -> Fixture {
    Fixture::with_adapter(CacheConfig { readahead: false, ..create_config(64) })
}

/// Reads the value of `page` after `delay_ms`, with a timeout of `timeout_ms` from then.
async fn read_after_delay(
    fixture: &Fixture,
    page: u64,
    priority: Priority,
    delay_ms: u64,
    timeout_ms: u64,
) -> Result<u64> {
    sleep(Duration::from_millis(delay_ms)).await;
    let deadline = Deadline::now() + Duration::from_millis(timeout_ms);
    let mut bytes = [0; 8];
    let options = ReadOptions { deadline, priority };
    fixture.cache.snapshot().read(PageId(page), 0, &mut bytes, options).await?;
    Ok(u64::from_le_bytes(bytes))
}

#[tokio::test(start_paused = true)]
async fn commit_overtakes_a_prefetch_queued_in_the_cache() {
    let fixture = &create_fixture();
    fixture.write_value(PAGE, 42);
    fixture.pages.gates().requests.hold_if(|request| request.page != PageId(PAGE));
    // These exceed their window, and a prefetch waits for every higher priority's queue.
    let reads = (100..700).map(|page| read_after_delay(fixture, page, Priority::Demand, 0, 2000));
    let (_, value) = tokio::join!(join_all(reads), async {
        sleep(Duration::from_millis(1)).await;
        let fetch_count = fixture.get_fetch_count();
        fixture.cache.prefetch([PageId(PAGE)]);
        sleep(Duration::from_millis(1)).await;
        assert_eq!(fixture.get_metric("cache_prefetch_loads_total"), 1);
        assert_eq!(fixture.get_fetch_count(), fetch_count);
        read_after_delay(fixture, PAGE, Priority::Commit, 0, 50).await
    });
    assert_eq!(value, Ok(42));
}

#[tokio::test(start_paused = true)]
async fn commit_overtakes_a_read_queued_in_the_cache() {
    let fixture = &create_fixture();
    fixture.write_value(PAGE, 42);
    fixture.pages.gates().replies.set_delay(Duration::from_millis(20));
    // The queue ahead of the read of `PAGE` takes longer than the commit's timeout.
    let reads =
        (100..10_000).map(|page| read_after_delay(fixture, page, Priority::Demand, 0, 1000));
    let (_, read_value, commit_value) = tokio::join!(
        join_all(reads),
        read_after_delay(fixture, PAGE, Priority::Demand, 1, 1000),
        read_after_delay(fixture, PAGE, Priority::Commit, 2, 50),
    );
    assert_eq!((read_value, commit_value), (Ok(42), Ok(42)));
}

#[tokio::test(start_paused = true)]
async fn reads_overtake_a_fetch_of_lower_priority_queued_at_the_page_service() {
    for (low_priority, high_priority) in PRIORITY_PAIRS {
        let fixture = &create_fixture();
        fixture.write_value(PAGE, 42);
        fixture.pages.gates().requests.hold_if(move |request| request.priority == low_priority);
        fixture.pages.gates().replies.set_delay(Duration::from_millis(3));
        let reads = (0..100).map(|_| read_after_delay(fixture, PAGE, high_priority, 1, 50));
        let (_, values) =
            tokio::join!(read_after_delay(fixture, PAGE, low_priority, 0, 1000), join_all(reads));
        assert_eq!(values, vec![Ok(42); 100], "{low_priority:?} {high_priority:?}");
        assert_eq!(fixture.get_fetch_count(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_overtake_a_log_read_of_lower_priority() {
    for (low_priority, high_priority) in PRIORITY_PAIRS {
        let source = create_fixture();
        source.pages.set_applied_limit(Lsn(0));
        source.write_value(PAGE, 42);
        // This cache started after the write, so only the log has its record.
        let fixture = &Fixture::attach(create_config(64), &source.log, &source.pages);
        let log_requests = &fixture.log.gates().page_changes.requests;
        log_requests.hold_if(move |request| request.priority == low_priority);
        let (_, value) = tokio::join!(
            read_after_delay(fixture, PAGE, low_priority, 0, 1000),
            read_after_delay(fixture, PAGE, high_priority, 1, 50),
        );
        assert_eq!(value, Ok(42), "{low_priority:?} {high_priority:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_share_one_new_fetch_after_a_prefetch_is_refused() {
    let fixture = &create_fixture();
    fixture.write_value(PAGE, 42);
    let gates = fixture.pages.gates();
    gates.requests.hold_if(|request| request.priority == Priority::Prefetch);
    gates.replies.set_delay(Duration::from_millis(3));
    fixture.cache.prefetch([PageId(PAGE)]);
    let prefetch = gates.requests.wait_for_held().await;
    let reads = (0..100).map(|_| read_after_delay(fixture, PAGE, Priority::Commit, 0, 1000));
    let (values, ()) = tokio::join!(join_all(reads), async {
        sleep(Duration::from_millis(2)).await;
        prefetch.fail(Error::Overloaded { retry_after_ms: 20 });
    });
    assert_eq!(values, vec![Ok(42); 100]);
    assert_eq!(fixture.get_fetch_count(), 2);
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_shared_fetch_is_not_retried_by_each_read() {
    let fixture = &create_fixture();
    let requests = &fixture.pages.gates().requests;
    requests.fail_all(Error::Overloaded { retry_after_ms: 20 });
    let reads = (0..1000).map(|_| read_after_delay(fixture, PAGE, Priority::Demand, 0, 1000));
    let results = join_all(reads).await;
    assert!(results.iter().all(|result| matches!(result, Err(Error::Overloaded { .. }))));
    // One fetch, and the retry budget.
    assert_eq!(fixture.get_fetch_count(), 17);
}

#[tokio::test(start_paused = true)]
async fn read_shares_a_prefetch_that_is_on_time() {
    let fixture = &create_fixture();
    fixture.write_value(PAGE, 42);
    fixture.pages.gates().replies.set_delay(Duration::from_millis(5));
    fixture.cache.prefetch([PageId(PAGE)]);
    assert_eq!(read_after_delay(fixture, PAGE, Priority::Commit, 1, 1000).await, Ok(42));
    assert_eq!(fixture.get_fetch_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn read_does_not_spend_its_timeout_on_a_fetch_with_a_shorter_one() {
    let fixture = &create_fixture();
    fixture.write_value(PAGE, 42);
    fixture.pages.gates().replies.set_delay(Duration::from_millis(700));
    let (short_result, long_result) = tokio::join!(
        read_after_delay(fixture, PAGE, Priority::Demand, 0, 600),
        read_after_delay(fixture, PAGE, Priority::Demand, 1, 1000),
    );
    assert!(matches!(short_result, Err(Error::Timeout { .. })), "{short_result:?}");
    assert_eq!(long_result, Ok(42));
}

#[tokio::test(start_paused = true)]
async fn reads_share_one_new_fetch_after_an_older_one_times_out() {
    let fixture = &create_fixture();
    fixture.write_value(PAGE, 42);
    let requests = &fixture.pages.gates().requests;
    requests.hold_all();
    let reads = (0..100).map(|_| read_after_delay(fixture, PAGE, Priority::Demand, 500, 1000));
    let (_, values, ()) = tokio::join!(
        read_after_delay(fixture, PAGE, Priority::Demand, 0, 1000),
        join_all(reads),
        async {
            sleep(Duration::from_millis(1200)).await;
            requests.open();
        }
    );
    assert_eq!(values, vec![Ok(42); 100]);
    assert_eq!(fixture.get_fetch_count(), 2);
}

#[tokio::test(start_paused = true)]
async fn fetch_stays_shared_after_one_of_its_reads_times_out() {
    let fixture = &create_fixture();
    fixture.write_value(PAGE, 42);
    fixture.pages.gates().replies.set_delay(Duration::from_millis(100));
    let (first_result, short_result, last_result) = tokio::join!(
        read_after_delay(fixture, PAGE, Priority::Demand, 0, 1000),
        read_after_delay(fixture, PAGE, Priority::Demand, 1, 10),
        read_after_delay(fixture, PAGE, Priority::Demand, 50, 1000),
    );
    assert!(matches!(short_result, Err(Error::Timeout { .. })), "{short_result:?}");
    assert_eq!((first_result, last_result), (Ok(42), Ok(42)));
    assert_eq!(fixture.get_fetch_count(), 1);
}
