//! Admission control (invariant 11). Times are on the paused clock, so they are exact.

use std::time::Duration;

use futures::future::join_all;
use porthold_cache::CacheConfig;
use porthold_core::{Deadline, Error, Lsn};

use crate::fixture::{Fixture, create_config};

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
    let fixture = Fixture::new(CacheConfig { readahead: false, ..create_config(64) });
    let requests = &fixture.pages.gates().requests;
    requests.set_delay(Duration::from_millis(2));
    requests.fail_all(Error::Overloaded { retry_after_ms: 5 });
    let results = join_all((0..500).map(|page| fixture.read_value(page, Lsn(0)))).await;
    assert!(results.iter().all(|result| matches!(result, Err(Error::Overloaded { .. }))));
    assert!(fixture.get_fetch_count() <= 532);
    assert!(fixture.get_metric("cache_fetch_limit") <= 400);

    requests.open();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let results = join_all((0..500).map(|page| fixture.read_value(page, Lsn(0)))).await;
    assert!(results.iter().all(Result::is_ok));
    assert_eq!(fixture.get_metric("cache_fetches_in_flight"), 0);
}
