//! `peek_page` serves another cache, and leaves this one as it is.

use porthold_cache::CacheConfig;
use porthold_core::metrics::Registry;
use porthold_core::{Lsn, PageId};

use crate::fixture::{Fixture, create_config, wait_until_idle};
use crate::restart::Services;

#[tokio::test(start_paused = true)]
async fn returns_the_resident_version_at_the_lower_lsn_and_counts_nothing() {
    let fixture = Fixture::new(create_config(64));
    let first_lsn = fixture.write_value(7, 1);
    fixture.read_value(7, first_lsn).await.unwrap();
    fixture.write_value(7, 2);
    let last_lsn = fixture.write_value(8, 3);
    let collect_metrics = || {
        let mut metrics = Registry::new();
        fixture.cache.collect_metrics(&mut metrics);
        metrics.to_values()
    };
    let initial_metrics = collect_metrics();
    for (max_lsn, expected_lsn) in [(first_lsn, first_lsn), (Lsn(u64::MAX), last_lsn)] {
        let expected = fixture.pages.compute_image(PageId(7), expected_lsn);
        assert!(fixture.cache.peek_page(PageId(7), max_lsn) == Some(expected));
    }
    assert!(fixture.cache.peek_page(PageId(8), last_lsn).is_none());
    assert!(fixture.cache.is_hit(PageId(7), first_lsn));
    assert!(!fixture.cache.is_hit(PageId(8), last_lsn));
    fixture.writer.lock().set_horizon(last_lsn);
    assert!(fixture.cache.peek_page(PageId(7), first_lsn).is_none());
    assert!(!fixture.cache.is_hit(PageId(7), first_lsn));
    wait_until_idle().await;
    assert_eq!(collect_metrics(), initial_metrics);
}

#[tokio::test(start_paused = true)]
async fn does_not_protect_a_page_from_eviction() {
    for is_read in [false, true] {
        let fixture = Fixture::new(CacheConfig { readahead: false, ..create_config(16) });
        fixture.read_value(0, Lsn(0)).await.unwrap();
        for index in 1..64 {
            fixture.read_value(1000 * index, Lsn(0)).await.unwrap();
            fixture.cache.peek_page(PageId(0), Lsn(0));
            if is_read {
                fixture.cache.snapshot().try_read(PageId(0), 0, &mut [0]);
            }
        }
        assert_eq!(fixture.cache.peek_page(PageId(0), Lsn(0)).is_some(), is_read);
    }
}

#[tokio::test(start_paused = true)]
async fn returns_an_inherited_page_that_no_read_has_verified() {
    let services = Services::create_warm().await;
    let fixture = services.start(1);
    wait_until_idle().await;
    let lsn = fixture.cache.visible_lsn();
    assert!(
        fixture.cache.peek_page(PageId(10), lsn)
            == Some(fixture.pages.compute_image(PageId(10), lsn))
    );
}
