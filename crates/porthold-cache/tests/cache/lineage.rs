//! Cached pages are used only within the history that they came from (invariant 12).

use std::os::unix::fs::FileExt;
use std::time::Duration;

use porthold_cache::{CacheConfig, Slice};
use porthold_core::{DatabaseId, Deadline, Error, FileFormat, Lsn, LsnGaps, PageId};
use porthold_memory::{MemoryLog, MemoryPages};

use crate::fixture::{Fixture, create_config, create_lineage, create_options, wait_until_idle};
use crate::restart::{PAGE_COUNT, Services, count_fetches_to_read_all};

/// Replaces the services with those of a longer log that never changed the cached pages.
fn replace_history(services: &mut Services) {
    let old_end_lsn = services.log.end_lsn();
    services.log = MemoryLog::default();
    services.pages = MemoryPages::new(&services.log, Some(1));
    services.lineage = create_lineage(&[(Lsn(0), 2)]);
    while services.log.commit_writes(&[(2000, 0, b"another history")]) <= old_end_lsn {}
}

/// Starts a cache as a compute does: at LSN 0, before the log's end is known.
fn start_with_skip(services: &Services) -> Fixture {
    let config = services.create_config(1);
    let fixture = Fixture::attach_at(config, &services.log, &services.pages, Lsn(0));
    fixture.writer.lock().set_lineage(services.lineage.clone());
    fixture.writer.lock().skip_to(services.log.end_lsn());
    fixture
}

const STARTS: [fn(&Services) -> Fixture; 2] = [|services| services.start(1), start_with_skip];

#[tokio::test(start_paused = true)]
async fn file_of_another_history_gives_misses_and_is_then_reused() {
    for start in STARTS {
        let mut services = Services::create_warm().await;
        replace_history(&mut services);
        assert_eq!(count_fetches_to_read_all(&start(&services)).await, PAGE_COUNT);
        assert_eq!(count_fetches_to_read_all(&start(&services)).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn refused_frames_stay_refused_after_a_process_that_overwrote_few_or_none() {
    for (start, read_count) in STARTS.into_iter().flat_map(|start| [(start, 0), (start, 3)]) {
        let mut services = Services::create_warm().await;
        replace_history(&mut services);
        let fixture = start(&services);
        wait_until_idle().await;
        for page in (0..read_count).map(|index| 10 * index) {
            fixture.read_value(page, services.log.end_lsn()).await.unwrap();
        }
        drop(fixture);
        assert_eq!(count_fetches_to_read_all(&start(&services)).await, PAGE_COUNT - read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn file_is_used_only_if_the_lineage_contains_its_position() {
    for start in STARTS {
        for (distance, first_epoch_count, expected_count) in
            [(0, 1, 0), (1, 1, PAGE_COUNT), (0, 0, PAGE_COUNT)]
        {
            let mut services = Services::create_warm().await;
            let fork_lsn = Lsn(services.log.end_lsn().0 - distance);
            services.lineage =
                create_lineage(&[(Lsn(0), 1), (fork_lsn, 2)][1 - first_epoch_count..]);
            services.log.commit_writes(&[(3, 9, b"second epoch")]);
            assert_eq!(count_fetches_to_read_all(&start(&services)).await, expected_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn file_is_saved_with_the_epoch_of_its_last_publication() {
    for (epoch_id, expected_count) in [(2, 0), (3, PAGE_COUNT)] {
        let mut services = Services::create_warm().await;
        let fork_lsn = services.log.end_lsn();
        let fixture = services.start(1);
        assert_eq!(count_fetches_to_read_all(&fixture).await, 0);
        fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 1), (fork_lsn, 2)]));
        fixture.write_value(3, 900);
        drop(fixture);
        services.lineage = create_lineage(&[(Lsn(0), 1), (fork_lsn, epoch_id)]);
        assert_eq!(count_fetches_to_read_all(&services.start(1)).await, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn cache_without_a_lineage_neither_uses_nor_leaves_pages() {
    let services = Services::create_warm().await;
    let fixture = Fixture::attach(services.create_config(1), &services.log, &services.pages);
    assert_eq!(count_fetches_to_read_all(&fixture).await, PAGE_COUNT);
    drop(fixture);
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, PAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn file_of_version_1_gives_misses() {
    let services = Services::create_warm().await;
    let header = FileFormat { magic: *b"PHCACHE\0", version: 1 }.encode_header(DatabaseId(1));
    let file = std::fs::File::options().write(true).open(services.get_path()).unwrap();
    file.write_all_at(&header, 0).unwrap();
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, PAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn running_cache_keeps_no_page_once_the_lineage_omits_its_position() {
    for (epoch_id, expected_count) in [(1, 0), (2, PAGE_COUNT)] {
        let fixture = Fixture::new(CacheConfig { readahead: false, ..create_config(64) });
        fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 1)]));
        let lsn = fixture.write_value(1000, 1);
        count_fetches_to_read_all(&fixture).await;
        fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), epoch_id), (lsn, 3)]));
        fixture.writer.lock().skip_to(fixture.log.commit_writes(&[(1000, 0, &[2])]));
        assert_eq!(fixture.read_value(1000, lsn).await.is_ok(), epoch_id == 1);
        assert_eq!(count_fetches_to_read_all(&fixture).await, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn skip_below_the_visible_lsn_keeps_no_page_of_a_lost_history() {
    for distance in [0, 1] {
        for (epoch_id, expected_count) in [(1, 0), (2, PAGE_COUNT)] {
            let fixture = Fixture::new(CacheConfig { readahead: false, ..create_config(64) });
            fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 1)]));
            let lsn = fixture.write_value(3, 1);
            count_fetches_to_read_all(&fixture).await;
            fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), epoch_id)]));
            fixture.writer.lock().skip_to(Lsn(lsn.0 - distance));
            // In the new history, `lsn` may be inside a transaction.
            if epoch_id == 2 {
                let result = fixture.read_value(3, lsn).await;
                assert!(matches!(result, Err(porthold_core::Error::TooOld { .. })), "{result:?}");
                fixture.write_value(3, 2);
            }
            assert_eq!(count_fetches_to_read_all(&fixture).await, expected_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn fetch_that_began_in_a_lost_history_is_not_cached() {
    for (epoch_id, is_kept) in [(1, true), (2, false)] {
        let fixture = Fixture::new(CacheConfig { readahead: false, ..create_config(64) });
        fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 1)]));
        let lsn = fixture.write_value(3, 1);
        let replies = &fixture.pages.gates().replies;
        replies.hold_all();
        let (result, ()) = tokio::join!(fixture.read_value(3, lsn), async {
            let reply = replies.wait_for_held().await;
            fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), epoch_id)]));
            fixture.writer.lock().skip_to(lsn);
            replies.open();
            reply.release();
        });
        fixture.write_value(1000, 1);
        assert_eq!(count_fetches_to_read_all(&fixture).await, PAGE_COUNT - u64::from(is_kept));
        assert_eq!(result.is_ok(), is_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn miss_that_joined_a_fetch_of_a_lost_history_is_not_retried() {
    let fixture = Fixture::new(CacheConfig { readahead: false, ..create_config(64) });
    fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 1)]));
    let lsn = fixture.write_value(3, 1);
    let replies = &fixture.pages.gates().replies;
    replies.hold_all();
    let replace_history = async {
        let reply = replies.wait_for_held().await;
        fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 2)]));
        fixture.writer.lock().skip_to(lsn);
        replies.open();
        reply.release();
    };
    let (_, joined_result, ()) = tokio::join!(biased; fixture.read_value(3, lsn), fixture.read_value(3, lsn), replace_history);
    assert!(matches!(joined_result, Err(Error::TooOld { .. })), "{joined_result:?}");
    assert_eq!(fixture.get_fetch_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn running_cache_does_not_save_its_pages_under_another_history() {
    let mut services = Services::create_warm().await;
    let fixture = services.start(1);
    assert_eq!(count_fetches_to_read_all(&fixture).await, 0);
    replace_history(&mut services);
    fixture.writer.lock().set_lineage(services.lineage.clone());
    fixture.writer.lock().publish(services.log.end_lsn());
    drop(fixture);
    assert_eq!(count_fetches_to_read_all(&services.start(1)).await, PAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn every_read_reports_an_import_as_the_last_change_of_an_unwritten_page() {
    let fixture = Fixture::new(create_config(100));
    let lsns = [1, 2, 3].map(|value| fixture.write_value(0, value));
    fixture.replay();
    assert_eq!(fixture.read_value(1, lsns[2]).await.unwrap().1, Lsn(0));
    let gaps = LsnGaps::default().with_min_page_lsn(lsns[1]);
    fixture.writer.lock().set_lineage(create_lineage(&[(Lsn(0), 1)]).with_gaps(gaps));
    let snapshot = fixture.cache.snapshot();
    let mut page_lsns = [Lsn(0)];
    let slice = Slice { page: PageId(1), offset: 0, length: 0 };
    assert!(snapshot.try_read_batch(&[slice], &mut [], &mut page_lsns));
    let actual = [
        page_lsns[0],
        snapshot.try_read(PageId(1), 0, &mut []).unwrap(),
        snapshot.try_read_page(PageId(1)).unwrap().page_lsn(),
        fixture.read_value(1, lsns[2]).await.unwrap().1,
        fixture.read_value(20, lsns[2]).await.unwrap().1,
        snapshot.read_page(PageId(300), create_options()).await.unwrap().page_lsn(),
    ];
    assert_eq!(actual, [lsns[1]; 6]);
    assert_eq!(fixture.read_value(0, lsns[2]).await.unwrap().1, lsns[2]);
    assert_eq!(fixture.read_value(1, lsns[0]).await.unwrap().1, Lsn(0));
}

#[tokio::test(start_paused = true)]
async fn wait_for_lsn_fails_after_a_divergence() {
    let services = Services::create_warm().await;
    let fixture = services.start(1);
    let (cache, deadline) = (&fixture.cache, Deadline::now() + Duration::from_secs(1));
    let (visible_lsn, next_lsn) = (cache.visible_lsn(), Lsn(cache.visible_lsn().0 + 1));
    assert_eq!(cache.wait_for_lsn(visible_lsn, deadline).await, Ok(()));
    let diverged = Err(Error::Diverged("injected".into()));
    let (outcome, _) = tokio::join!(biased; cache.wait_for_lsn(next_lsn, deadline), async {
        cache.get_divergence_latch().check_result(diverged.clone())
    });
    assert_eq!(outcome, diverged);
    for lsn in [visible_lsn, next_lsn] {
        assert_eq!(cache.wait_for_lsn(lsn, deadline).await, diverged);
    }
}
