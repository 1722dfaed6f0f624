//! Misses while the page service lags (promise P4).

use std::sync::Arc;
use std::time::Duration;

use porthold_cache::{Cache, CacheConfig, CacheServices, LastWrittenKind, ReadOptions, ReadSource};
use porthold_core::{
    Error, LogIndex, Lsn, PageChanges, PageChangesRequest, PageId, PageRecord, PatchRedo, Priority,
    RecordSource, Sink, Source,
};
use porthold_memory::LogOptions;

use crate::fixture::{Fixture, create_config, create_options, wait_until_idle};

/// Stops the page service, then changes page 7 and more other pages than the tail holds.
fn create_lagging_fixture(config: CacheConfig) -> (Fixture, Lsn) {
    let fixture = Fixture::new(CacheConfig { log_memory_bytes: 64 << 10, ..config });
    fixture.pages.set_applied_limit(fixture.write_value(7, 1));
    let write_lsn = fixture.write_value(7, 2);
    (1000..3000).for_each(|page| _ = fixture.write_value(page, 9));
    (fixture, write_lsn)
}

fn get_source(fixture: &Fixture, page: u64) -> ReadSource {
    fixture.cache.snapshot().explain(PageId(page)).unwrap().source
}

#[tokio::test(start_paused = true)]
async fn each_miss_uses_the_cheapest_exact_source() {
    let (fixture, write_lsn) = create_lagging_fixture(create_config(64));
    let lsn = fixture.cache.visible_lsn();
    for (page, source, expected, log_read_count) in [
        (8, ReadSource::Fetch, (0, Lsn(0)), 0),
        (2999, ReadSource::TailRecords, (9, lsn), 0),
        (7, ReadSource::LogRecords, (2, write_lsn), 1),
        (7, ReadSource::Hit, (2, write_lsn), 1),
    ] {
        assert_eq!(get_source(&fixture, page), source);
        assert_eq!(fixture.read_value(page, lsn).await, Ok(expected));
        assert_eq!(fixture.get_log_read_count(), log_read_count);
    }
    assert_eq!(fixture.get_fetch_count(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_miss_with_over_a_mebibyte_of_records_in_the_tail_reads_the_log() {
    for (write_count, expected_log_read_count) in [(100, 0), (200, 1)] {
        let fixture = Fixture::new(CacheConfig { log_memory_bytes: 8 << 20, ..create_config(64) });
        fixture.pages.set_applied_limit(fixture.write_value(8, 1));
        fixture.write_value(7, 5);
        for _ in 0..write_count {
            fixture.log.commit_writes(&[(7, 8, &[1; 8000])]);
        }
        let lsn = fixture.replay();
        assert_eq!(fixture.read_value(7, lsn).await, Ok((5, lsn)));
        assert_eq!(fixture.get_log_read_count(), expected_log_read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn global_floor_sends_unchanged_pages_to_the_log() {
    let last_written = LastWrittenKind::GlobalFloor { entry_count: 100 };
    let (fixture, _) = create_lagging_fixture(CacheConfig { last_written, ..create_config(64) });
    assert_eq!(fixture.read_value(8, fixture.cache.visible_lsn()).await, Ok((0, Lsn(0))));
    assert_eq!(fixture.get_metric("cache_needless_waits_total"), 1);
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_shared_load_names_the_source_that_it_waited_for() {
    for (case, expected) in [
        ("silent log", "TIMEOUT waiting_on=log cause=no-reply"),
        ("silent page service", "TIMEOUT waiting_on=page-service cause=no-reply"),
        ("no roll-forward", "TIMEOUT waiting_on=page-service need_lsn="),
    ] {
        let config = CacheConfig { roll_forward: case != "no roll-forward", ..create_config(64) };
        let (fixture, _) = create_lagging_fixture(config);
        match case {
            "silent log" => fixture.log.gates().page_changes.requests.hold_all(),
            "silent page service" => fixture.pages.gates().requests.hold_all(),
            _ => {}
        }
        let read_page = async |timeout_seconds| {
            let deadline = tokio::time::Instant::now() + Duration::from_secs(timeout_seconds);
            let snapshot = fixture.cache.snapshot();
            snapshot.read(PageId(7), 0, &mut [0; 8], ReadOptions::new(deadline)).await
        };
        let (_, joined_result) = tokio::join!(biased; read_page(10), read_page(1));
        let message = joined_result.unwrap_err().to_string();
        assert!(message.starts_with(expected), "{case}: {message}");
    }
}

#[tokio::test(start_paused = true)]
async fn changed_page_times_out_without_records() {
    for case in ["disabled", "unsupported", "down", "silent"] {
        let config = CacheConfig { roll_forward: case != "disabled", ..create_config(64) };
        let (fixture, write_lsn) = create_lagging_fixture(config);
        let gate = &fixture.log.gates().page_changes.requests;
        match case {
            "unsupported" => fixture
                .log
                .set_options(LogOptions { supports_page_changes: false, ..LogOptions::default() }),
            "down" => gate.fail_all(Error::Unavailable("down".into())),
            "silent" => gate.hold_all(),
            _ => {}
        }
        let lsn = fixture.cache.visible_lsn();
        let result = fixture.read_value(7, lsn).await;
        assert!(matches!(result, Err(Error::Timeout { .. })), "{case}: {result:?}");
        assert_eq!(fixture.read_value(8, lsn).await, Ok((0, Lsn(0))), "{case}");
        fixture.pages.clear_applied_limit();
        assert_eq!(fixture.read_value(7, lsn).await, Ok((2, write_lsn)), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_log_read_is_sent_again_within_a_budget() {
    let config = CacheConfig { readahead: false, ..create_config(64) };
    let (fixture, write_lsn) = create_lagging_fixture(config);
    let (gate, lsn) = (&fixture.log.gates().page_changes.requests, fixture.cache.visible_lsn());
    gate.fail_next(Error::Overloaded { retry_after_ms: 20 });
    assert_eq!(fixture.read_value(7, lsn).await, Ok((2, write_lsn)));
    gate.fail_all(Error::Overloaded { retry_after_ms: 20 });
    for page in 1000..1100 {
        assert!(fixture.read_value(page, lsn).await.is_err());
    }
    let read_count = fixture.get_log_read_count();
    assert!((102..150).contains(&read_count), "read_count={read_count}");
}

#[tokio::test(start_paused = true)]
async fn truncated_log_node_does_not_make_a_prefetch_too_old() {
    let config = CacheConfig { readahead: false, ..create_config(64) };
    let (fixture, write_lsn) = create_lagging_fixture(config);
    let (gate, snapshot) = (&fixture.log.gates().page_changes.requests, fixture.cache.snapshot());
    gate.fail_next(Error::TooOld { lsn: Lsn(0), horizon: write_lsn });
    let options = ReadOptions { priority: Priority::Prefetch, ..create_options() };
    let result = snapshot.read(PageId(7), 0, &mut [0; 8], options).await;
    assert!(matches!(result, Err(Error::Overloaded { .. })), "{result:?}");
    assert_eq!(fixture.get_log_read_count(), 1);
    assert_eq!(fixture.read_value(7, snapshot.lsn()).await, Ok((2, write_lsn)));
}

#[tokio::test(start_paused = true)]
async fn cold_start_reads_the_log_only_until_the_page_sets_are_loaded() {
    let (old, write_lsn) = create_lagging_fixture(create_config(64));
    let page_sets = &old.log.gates().changed_pages.requests;
    page_sets.hold_all();
    let fixture = Fixture::attach(create_config(64), &old.log, &old.pages);
    let lsn = fixture.cache.visible_lsn();
    assert_eq!(fixture.read_value(8, lsn).await, Ok((0, Lsn(0))));
    assert_eq!(fixture.get_log_read_count(), 1);
    page_sets.open();
    wait_until_idle().await;
    assert_eq!(fixture.read_value(20, lsn).await, Ok((0, Lsn(0))));
    assert_eq!(fixture.get_log_read_count(), 1);
    assert_eq!(fixture.read_value(7, lsn).await, Ok((2, write_lsn)));
}

#[tokio::test(start_paused = true)]
async fn skip_keeps_unchanged_pages_and_rolls_changed_ones_forward() {
    let fixture = Fixture::new(create_config(64));
    let old_lsn = fixture.write_value(7, 1);
    for page in [7, 20, 30] {
        fixture.read_value(page, old_lsn).await.unwrap();
    }
    let write_lsn = fixture.log.commit_writes(&[(20, 0, &[5])]);
    fixture.writer.lock().skip_to(write_lsn);
    let lsn = fixture.write_value(30, 6);
    wait_until_idle().await;
    assert_eq!(fixture.read_value(7, lsn).await, Ok((1, old_lsn)));
    assert_eq!(fixture.read_value(20, lsn).await, Ok((5, write_lsn)));
    assert_eq!(fixture.read_value(30, lsn).await, Ok((6, lsn)));
    assert_eq!(fixture.get_fetch_count(), 3);
}

#[tokio::test(start_paused = true)]
async fn snapshot_older_than_the_tail_still_fills_the_cache() {
    let (fixture, write_lsn) = create_lagging_fixture(create_config(64));
    fixture.pages.clear_applied_limit();
    fixture.write_value(1000, 1);
    for _ in 0..2 {
        assert_eq!(fixture.read_value(8, write_lsn).await, Ok((0, Lsn(0))));
    }
    assert_eq!(fixture.get_fetch_count(), 1);
    assert_eq!(fixture.read_value(1500, write_lsn).await, Ok((0, Lsn(0))));
}

#[tokio::test(start_paused = true)]
async fn hot_page_past_the_step_limit_is_exact() {
    let fixture = Fixture::new(CacheConfig { log_memory_bytes: 4 << 20, ..create_config(64) });
    fixture.pages.set_applied_limit(Lsn(0));
    let first_lsn = fixture.write_value(7, 1);
    let last_lsn = (2..=10_000).map(|value| fixture.write_value(7, value)).max().unwrap();
    assert_eq!(fixture.read_value(7, first_lsn).await, Ok((1, first_lsn)));
    assert_eq!(fixture.read_value(7, last_lsn).await, Ok((10_000, last_lsn)));
    assert_eq!(fixture.get_log_read_count(), 2);
}

/// A log whose reply to the sink has a record above the interval that it states.
struct InvalidLog;

impl LogIndex for InvalidLog {
    fn get_source(&self) -> Option<&RecordSource> {
        Some(self)
    }
}

impl Source<PageChangesRequest, PageChanges> for InvalidLog {
    fn start_request(
        &self,
        PageChangesRequest { page, after_lsn, through_lsn, .. }: PageChangesRequest,
        sink: Arc<dyn Sink<PageChanges>>,
        tag: u64,
    ) {
        let records = vec![PageRecord { lsn: Lsn(through_lsn.0 + 1), record: None }];
        let changes = PageChanges { page, after_lsn, through_lsn, records };
        sink.complete_requests(&mut [(tag, Ok(changes))].into_iter());
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_records_are_dropped_and_the_miss_waits_for_the_page_service() {
    let (old, write_lsn) = create_lagging_fixture(create_config(64));
    let (pages, lsn) = (Arc::new(old.pages.clone()), old.cache.visible_lsn());
    let services =
        CacheServices { pages, log: Some(Arc::new(InvalidLog)), redo: Arc::new(PatchRedo) };
    let (cache, writer) = Cache::new(create_config(64), lsn, services).unwrap();
    let fixture = Fixture { cache, writer: writer.into(), ..old };
    let (result, ()) = tokio::join!(biased; fixture.read_value(7, lsn), async { fixture.pages.clear_applied_limit() });
    assert_eq!(
        (result, fixture.get_metric("cache_failed_log_reads_total")),
        (Ok((2, write_lsn)), 1)
    );
}

#[tokio::test(start_paused = true)]
async fn failed_log_read_is_repeated_until_the_log_or_the_page_service_has_the_records() {
    for recovered_service in ["log", "pages"] {
        let (fixture, write_lsn) = create_lagging_fixture(create_config(64));
        let gate = &fixture.log.gates().page_changes.requests;
        gate.fail_all(Error::Unavailable("down".into()));
        let recover = async {
            tokio::time::sleep(Duration::from_millis(800)).await;
            match recovered_service {
                "log" => gate.open(),
                _ => fixture.pages.clear_applied_limit(),
            }
        };
        let (result, ()) =
            tokio::join!(fixture.read_value(7, fixture.cache.visible_lsn()), recover);
        assert_eq!(result, Ok((2, write_lsn)), "{recovered_service}");
        assert!(fixture.get_metric("cache_log_reads_total") <= 8, "{recovered_service}");
    }
}

#[tokio::test(start_paused = true)]
async fn page_set_over_the_budget_is_kept_for_its_lowest_pages() {
    let old = Fixture::new(create_config(64));
    old.log.set_options(LogOptions { segment_bytes: 1 << 30, ..LogOptions::default() });
    old.pages.set_applied_limit(Lsn(0));
    // About 4 bytes each in a set.
    let lsns = Vec::from_iter((1..=6000).map(|index| old.write_value(index << 30, index)));
    let config = CacheConfig { log_memory_bytes: 64 << 10, ..create_config(64) };
    let fixture = Fixture::attach(config, &old.log, &old.pages);
    wait_until_idle().await;
    assert_eq!(get_source(&fixture, (10 << 30) + 1), ReadSource::Fetch);
    assert_eq!(get_source(&fixture, (5990 << 30) + 1), ReadSource::LogRecords);
    for (index, lsn) in (1..).zip(&lsns).step_by(7) {
        assert_eq!(fixture.read_value(index << 30, lsns[5999]).await, Ok((index, *lsn)));
    }
}
