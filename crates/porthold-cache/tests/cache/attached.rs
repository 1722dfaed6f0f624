//! Reads through a second mapping of the cache, as another process makes them.

use std::sync::Arc;
use std::time::Duration;

use porthold_cache::{AttachedCache, Cache, CacheBuilder, CacheConfig, CacheServices, Slice};
use porthold_core::{Error, Lsn, PAGE_SIZE, PageId, PatchRedo};

use crate::fixture::{Fixture, wait_until_idle};
use crate::restart::Services;

fn map_cache(cache: &Cache) -> AttachedCache {
    let descriptors = cache.share_descriptors().into_iter().map(|it| it.try_clone_to_owned());
    AttachedCache::map(descriptors.collect::<Result<_, _>>().unwrap()).unwrap()
}

fn start_cache(services: &Services, config: CacheConfig) -> (Fixture, AttachedCache) {
    let Services { log, pages, lineage, .. } = services;
    let cache_services = CacheServices {
        pages: Arc::new(pages.clone()),
        log: Some(Arc::new(log.clone())),
        redo: Arc::new(PatchRedo),
    };
    let builder = CacheBuilder::new(config, cache_services).allow_readers();
    let (cache, mut writer) = builder.build(log.end_lsn()).unwrap();
    writer.set_lineage(lineage.clone());
    let reader = map_cache(&cache);
    (Fixture { log: log.clone(), pages: pages.clone(), cache, writer: writer.into() }, reader)
}

fn try_read_value(reader: &AttachedCache, page: u64, lsn: Lsn) -> Option<u64> {
    let mut bytes = [0; 8];
    reader.try_read(lsn, PageId(page), 0, &mut bytes)?;
    Some(u64::from_le_bytes(bytes))
}

#[tokio::test(start_paused = true)]
async fn reads_end_with_their_owner_and_no_successor_truncates_the_file() {
    let services = Services::create_warm().await;
    let small_pages = CacheConfig { page_size: PAGE_SIZE / 2, ..services.create_config(1) };
    for successor in [services.create_config(1), services.create_config(2), small_pages] {
        let (fixture, reader) = start_cache(&services, services.create_config(1));
        let old_lsn = fixture.write_value(7, 1);
        fixture.read_value(7, old_lsn).await.unwrap();
        let lsn = fixture.write_value(7, 2);
        wait_until_idle().await;
        assert_eq!(try_read_value(&reader, 7, old_lsn), Some(1));
        assert_eq!(try_read_value(&reader, 7, lsn), Some(2));
        drop(fixture);
        assert_eq!(try_read_value(&reader, 7, lsn), None);

        let file_length = services.get_path().metadata().unwrap().len();
        let (fixture, new_reader) = start_cache(&services, successor);
        assert!(
            reader.has_owner_exited()
                && !new_reader.has_owner_exited()
                && !reader.is_same_cache(&new_reader)
        );
        assert_eq!(try_read_value(&reader, 7, lsn), None);
        assert_eq!(reader.get_position(), services.lineage.locate(lsn));
        assert!(services.get_path().metadata().unwrap().len() >= file_length);
        wait_until_idle().await;
        drop(fixture);
    }
}

#[tokio::test(start_paused = true)]
async fn eviction_keeps_the_pages_that_only_an_attached_reader_uses() {
    let services = Services::create_warm().await;
    let (fixture, reader) = start_cache(&services, services.create_config(2));
    let lsn = fixture.cache.visible_lsn();
    for page in [1, 2] {
        fixture.read_value(page, lsn).await.unwrap();
    }
    for page in 0..500 {
        fixture.read_value(10_000 + 100 * page, lsn).await.unwrap();
        assert_eq!(try_read_value(&reader, 1, lsn), Some(1), "after {page} misses");
    }
    assert!(!reader.contains_page(PageId(2)));
}

#[tokio::test(start_paused = true)]
async fn the_tuner_samples_the_hits_of_attached_readers() {
    const METRIC: &str = "cache_estimated_misses_total{size_factor=\"0.25\"}";
    let services = Services::create_warm().await;
    let config = CacheConfig { capacity_bytes: 32 << 20, ..services.create_config(2) };
    let (fixture, reader) = start_cache(&services, config);
    let lsn = fixture.cache.visible_lsn();
    let pages = (0..3000).map(|index| 100 * index);
    for page in pages.clone() {
        fixture.read_value(page, lsn).await.unwrap();
    }
    wait_until_idle().await;
    let miss_count = fixture.get_metric(METRIC);
    assert!(pages.clone().all(|page| try_read_value(&reader, page, lsn).is_some()));
    wait_until_idle().await;
    assert!(fixture.get_metric(METRIC) > miss_count + 1000);
}

#[tokio::test(start_paused = true)]
async fn stopping_ends_freshness_and_diverging_ends_every_read() {
    let services = Services::create_warm().await;
    let (fixture, reader) = start_cache(&services, services.create_config(2));
    let lsn = fixture.cache.visible_lsn();
    fixture.read_value(7, lsn).await.unwrap();
    assert!(!reader.is_fresh());
    fixture.cache.publish_freshness(|| Duration::MAX);
    assert!(reader.is_fresh());
    assert_eq!(reader.try_read(lsn, PageId(7), usize::MAX, &mut [0; 8]), None);

    fixture.cache.stop_readers();
    fixture.cache.publish_freshness(|| Duration::MAX);
    assert!(!reader.is_fresh());
    assert_eq!(try_read_value(&reader, 7, lsn), Some(7));

    let divergence = Err::<(), _>(Error::Diverged("restored".into()));
    fixture.cache.get_divergence_latch().check_result(divergence).unwrap_err();
    fixture.cache.stop_readers();
    assert_eq!(try_read_value(&reader, 7, lsn), None);
}

#[tokio::test(start_paused = true)]
async fn a_reader_misses_past_its_mapping_until_it_maps_a_grown_cache_again() {
    let services = Services::create_warm().await;
    let config = CacheConfig { capacity_bytes: 1 << 20, ..services.create_config(2) };
    let (fixture, old_reader) = start_cache(&services, config);
    assert!(!old_reader.is_mapping_outdated());
    fixture.cache.resize(64 << 20).unwrap();
    let pages = (0..2000).map(|index| 100 * index);
    let old_lsn = fixture.cache.visible_lsn();
    let mut old_values = Vec::new();
    for page in pages.clone() {
        old_values.push(fixture.read_value(page, old_lsn).await.unwrap().0);
    }
    let lsn = pages.clone().map(|page| fixture.write_value(page, 1)).last().unwrap();
    wait_until_idle().await;
    let new_reader = map_cache(&fixture.cache);
    assert!(old_reader.is_mapping_outdated() && !new_reader.is_mapping_outdated());
    for (page, old_value) in pages.zip(old_values) {
        old_reader
            .prefetch_slices([Slice { page: PageId(page), offset: 0, length: 8 }].into_iter());
        for (lsn, expected) in [(old_lsn, old_value), (lsn, 1)] {
            assert_eq!(try_read_value(&new_reader, page, lsn), Some(expected));
            assert!(try_read_value(&old_reader, page, lsn).is_none_or(|value| value == expected));
        }
    }
}
