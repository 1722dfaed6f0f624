//! Older versions, guards and the memory bound.

use porthold_core::{Change, Error, Lsn, PageId};

use crate::fixture::{Fixture, create_config, create_options};

#[tokio::test(start_paused = true)]
async fn every_version_of_a_hot_page_is_read_without_a_fetch() {
    let fixture = Fixture::new(create_config(2048));
    fixture.read_value(7, Lsn(0)).await.unwrap();
    let lsns: Vec<Lsn> = (1..=4000).map(|value| fixture.write_value(7, value)).collect();
    for (value, &lsn) in (1..).zip(&lsns) {
        assert_eq!(fixture.read_value(7, lsn).await, Ok((value, lsn)));
        assert_eq!(fixture.read_value(7, Lsn(lsn.0 - 1)).await.unwrap().0, value - 1);
    }
    assert_eq!(fixture.get_fetch_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn overwritten_undo_entries_cause_a_fetch() {
    let fixture = Fixture::new(create_config(64));
    fixture.read_value(7, Lsn(0)).await.unwrap();
    let lsns: Vec<Lsn> = (1..=1000).map(|value| fixture.write_value(7, value)).collect();
    for (value, &lsn) in (1..).zip(&lsns) {
        assert_eq!(fixture.read_value(7, lsn).await, Ok((value, lsn)));
    }
    assert!((2..1000).contains(&fixture.get_fetch_count()));
}

#[tokio::test(start_paused = true)]
async fn guard_keeps_its_bytes_through_replay_clear_and_resize() {
    let fixture = Fixture::new(create_config(64));
    let old_lsn = fixture.write_value(7, 1);
    let guard = fixture.cache.snapshot().read_page(PageId(7), create_options()).await.unwrap();
    let new_lsn = fixture.write_value(7, 2);
    assert_eq!(fixture.read_value(7, new_lsn).await, Ok((2, new_lsn)));
    assert_eq!(fixture.read_value(7, old_lsn).await, Ok((1, old_lsn)));
    assert_eq!(fixture.get_fetch_count(), 1);
    fixture.cache.clear();
    fixture.cache.resize(0).unwrap();
    fixture.cache.resize(1 << 20).unwrap();
    for page in 100..400 {
        fixture.read_value(page, new_lsn).await.unwrap();
    }
    assert_eq!((guard[0], guard.page_lsn()), (1, old_lsn));
}

#[tokio::test(start_paused = true)]
async fn guards_count_against_the_capacity() {
    let fixture = Fixture::new(create_config(4));
    let snapshot = fixture.cache.snapshot();
    let mut guards = Vec::new();
    for page in 0..fixture.get_metric("cache_capacity_pages") {
        guards.push(snapshot.read_page(PageId(page), create_options()).await.unwrap());
    }
    let refused = snapshot.read_page(PageId(9), create_options()).await;
    assert!(matches!(refused, Err(Error::Overloaded { .. })));
    assert_eq!(fixture.read_value(9, Lsn(0)).await, Ok((0, Lsn(0))));
    guards.pop();
    assert!(snapshot.read_page(PageId(9), create_options()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn rejects_changes_out_of_order_and_drops_a_page_whose_redo_fails() {
    let fixture = Fixture::new(create_config(64));
    let lsn = fixture.write_value(7, 1);
    fixture.read_value(7, lsn).await.unwrap();
    let create_change = |lsn| [Change::Page { lsn, page: PageId(7), record: &[9] }];
    assert!(matches!(fixture.writer.lock().apply(&create_change(lsn)), Err(Error::Invalid(_))));
    assert_eq!(fixture.get_metric("cache_resident_pages"), 1);
    assert!(matches!(
        fixture.writer.lock().apply(&create_change(Lsn(lsn.0 + 1))),
        Err(Error::Corrupt(_))
    ));
    assert_eq!(fixture.get_metric("cache_resident_pages"), 0);
    assert_eq!(fixture.read_value(7, lsn).await, Ok((1, lsn)));
}

#[tokio::test(start_paused = true)]
async fn counts_single_hits_for_each_of_two_caches_read_in_turn() {
    let fixtures = [(); 2].map(|()| Fixture::new(create_config(16)));
    for fixture in &fixtures {
        fixture.read_value(7, Lsn(0)).await.unwrap();
    }
    for fixture in fixtures.iter().cycle().take(20_000) {
        fixture.cache.snapshot().try_read(PageId(7), 0, &mut [0; 8]).unwrap();
    }
    for fixture in &fixtures {
        let read_count = fixture.get_metric("cache_reads_total");
        assert!(read_count.abs_diff(10_001) <= 251, "read_count={read_count}");
    }
}
