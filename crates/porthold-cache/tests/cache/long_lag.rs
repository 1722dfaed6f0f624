//! A cold cache that starts 2 GiB ahead of the page service.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use porthold_cache::{Cache, CacheConfig, CacheServices};
use porthold_core::{Error, LogIndex, Lsn, PageChanges, PageChangesRequest, PatchRedo, Result};
use porthold_memory::{MemoryLog, MemoryPages};
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, create_config};

const START_LSN: Lsn = Lsn(2 << 30);

/// A log that changes no page, and has no page sets. It answers each per-page read after `delay`, with `error` if it has one.
#[derive(Default)]
struct EmptyLog {
    delay: Duration,
    error: Option<Error>,
}

impl LogIndex for EmptyLog {
    fn read_page_changes(&self, request: PageChangesRequest) -> BoxFuture<'_, Result<PageChanges>> {
        let PageChangesRequest { page, after_lsn, through_lsn, .. } = request;
        let changes = PageChanges { page, after_lsn, through_lsn, records: Vec::new() };
        Box::pin(async move {
            sleep(self.delay).await;
            self.error.clone().map_or(Ok(changes), Err)
        })
    }
}

fn start_cache(index: EmptyLog) -> Fixture {
    let log = MemoryLog::default();
    let pages = MemoryPages::new(&log, None);
    let services = CacheServices {
        pages: Arc::new(pages.clone()),
        log: Some(Arc::new(index)),
        redo: Arc::new(PatchRedo),
    };
    let config = CacheConfig { readahead: false, ..create_config(64) };
    let (cache, writer) = Cache::new(config, START_LSN, services).unwrap();
    Fixture { log, pages, cache, writer: writer.into() }
}

#[tokio::test(start_paused = true)]
async fn slow_log_read_gets_the_whole_timeout() {
    let fixture = start_cache(EmptyLog { delay: Duration::from_millis(950), error: None });
    assert_eq!(fixture.read_value(7, START_LSN).await, Ok((0, Lsn(0))));
    assert_eq!(fixture.get_metric("cache_failed_log_reads_total"), 0);
}

#[tokio::test(start_paused = true)]
async fn failed_log_read_never_waits_for_the_page_service() {
    let refusal = Error::Overloaded { retry_after_ms: 20 };
    for error in [refusal.clone(), Error::Unavailable("down".into())] {
        let log = EmptyLog { error: Some(error.clone()), ..EmptyLog::default() };
        let fixture = start_cache(log);
        let started_at = Instant::now();
        match fixture.read_value(7, START_LSN).await.unwrap_err() {
            Error::Timeout { waiting_on, .. } if error != refusal => assert_eq!(waiting_on, "log"),
            actual => assert!(actual == refusal && started_at.elapsed().as_millis() < 750),
        }
        assert_eq!((fixture.get_fetch_count(), fixture.get_metric("cache_waits_total")), (1, 0));
    }
}
