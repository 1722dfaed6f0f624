//! Shards whose positions differ, or fall when the most current copy stops.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use porthold_cache::CacheConfig;
use porthold_core::{
    Deadline, Error, ImageRequest, ImageSource, Lsn, PageId, PageImage, PageRequest, PageService,
    Result,
};
use porthold_memory::{MemoryLog, MemoryPages};
use porthold_routing::{Driver, EndpointSet};
use tokio::time::sleep;

use crate::fixture::{Fixture, create_config};

/// Two shards, of the even and the odd pages. If `driver` is set, it takes every fetch.
struct ShardedPages {
    shards: [MemoryPages; 2],
    driver: Option<Driver<ImageRequest>>,
}

impl PageService for ShardedPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        self.shards[self.locate_shard(request.page) as usize].get_page(request)
    }

    fn find_source(&self, _page: PageId) -> Option<&ImageSource> {
        self.driver.as_ref().map(|driver| driver as &ImageSource)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        None
    }

    fn count_shards(&self) -> u32 {
        2
    }

    fn locate_shard(&self, page: PageId) -> u32 {
        (page.0 % 2) as u32
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.shards[self.locate_shard(page) as usize].get_applied_lsn(page)
    }
}

fn create_fixture(
    roll_forward: bool,
    driver: Option<Driver<ImageRequest>>,
) -> (Fixture, Arc<ShardedPages>) {
    let log = MemoryLog::default();
    let shards = [(); 2].map(|()| MemoryPages::new(&log, None));
    let pages = Arc::new(ShardedPages { shards, driver });
    let config = CacheConfig { roll_forward, readahead: false, ..create_config(64) };
    (Fixture::with_service(config, &log, &pages.shards[0], pages.clone(), Lsn(0)), pages)
}

#[tokio::test(start_paused = true)]
async fn a_stalled_shard_refuses_no_wait_for_another() {
    let (fixture, pages) = create_fixture(false, None);
    pages.shards.iter().for_each(|shard| shard.set_applied_limit(Lsn(0)));
    let lsn = (0..100).map(|page| fixture.write_value(page, 1)).max().unwrap();
    let stalled_reads = join_all((0..40).map(|index| fixture.read_value(2 * index, lsn)));
    let later_reads = async {
        sleep(Duration::from_millis(200)).await;
        assert!(matches!(fixture.read_value(98, lsn).await, Err(Error::Overloaded { .. })));
        let catch_up = async {
            sleep(Duration::from_millis(20)).await;
            pages.shards[1].clear_applied_limit();
        };
        assert_eq!(tokio::join!(fixture.read_value(1, lsn), catch_up).0.map(|it| it.0), Ok(1));
    };
    tokio::join!(stalled_reads, later_reads);
}

#[tokio::test(start_paused = true)]
async fn copies_of_the_tail_for_one_shard_refuse_no_read_of_another() {
    let (fixture, pages) = create_fixture(true, None);
    for shard in &pages.shards {
        shard.set_applied_limit(Lsn(0));
        shard.gates().replies.set_delay(Duration::from_millis(20));
    }
    let write_page = |value| {
        fixture.log.commit_writes(&[(2, 0, &[value; 512])]);
        fixture.replay()
    };
    let lsns = Vec::from_iter((0..200).map(write_page));
    // A load's first page of records does not count towards the limit.
    for _ in 0..20 {
        fixture.log.commit_writes(&[(1, 8, &[1; 512])]);
    }
    let lsn = fixture.write_value(1, 7);
    // No two reads can use the same image, so their loads need 10 MB of records in all.
    let reads = join_all(lsns.iter().map(|&lsn| fixture.read_value(2, lsn)));
    let other_read = async {
        // Those loads start as the first fetch ends, and last from 20 to 40 ms.
        sleep(Duration::from_millis(30)).await;
        fixture.read_value(1, lsn).await
    };
    let (results, other_result) = tokio::join!(reads, other_read);
    assert!(results.iter().any(|result| matches!(result, Err(Error::Overloaded { .. }))));
    assert_eq!(other_result, Ok((7, lsn)));
}

#[tokio::test(start_paused = true)]
async fn a_fetch_that_only_a_lagging_copy_can_take_is_planned_again() {
    let endpoints = EndpointSet::new(["current", "lagging"], 0);
    let (fixture, pages) = create_fixture(true, Some(Driver::new(endpoints)));
    let (driver, shard) = (pages.driver.as_ref().unwrap(), &pages.shards[0]);
    let lsn = fixture.write_value(2, 1);
    driver.update(|dispatcher, now| dispatcher.handle_progress(0, Some(lsn), now));
    let stop_current_copy = async {
        sleep(Duration::from_millis(10)).await;
        shard.set_applied_limit(Lsn(0));
        driver.update(|dispatcher, now| {
            dispatcher.handle_progress(0, None, now);
            dispatcher.handle_progress(1, Some(Lsn(0)), now);
        });
        driver.serve_endpoint(1, |fetch| shard.get_page(fetch.request)).await
    };
    let start = Deadline::now();
    tokio::select! {
        results = join_all([(); 2].map(|()| fixture.read_value(2, lsn))) => {
            assert_eq!(results, [Ok((1, lsn)), Ok((1, lsn))]);
        }
        _ = futures::future::join(stop_current_copy, driver.run_timers()) => {}
    }
    assert!(start.elapsed() < Duration::from_millis(200));
}
