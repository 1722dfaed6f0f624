//! Safe code that panics, leaks or reads back its writes cannot make the cache serve a wrong page.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use porthold_cache::{Cache, CacheServices, CacheWriter};
use porthold_core::{Change, Error, Lsn, PAGE_SIZE, PageId, PageMut, Redo, Result};
use porthold_memory::{MemoryLog, MemoryPages};

use crate::fixture::{Fixture, create_config, create_options};

/// Adds 1 to byte 0, and then does what the record names.
struct ScriptedRedo;

struct PanicOnDrop;

impl Drop for PanicOnDrop {
    fn drop(&mut self) {
        panic!("the payload's destructor panics");
    }
}

impl Redo for ScriptedRedo {
    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
        page.modify(0..1)[0] += 1;
        match record {
            b"panic" => panic!("redo panics"),
            b"payload" => std::panic::panic_any(PanicOnDrop),
            b"out of bounds" => page.modify(1..PAGE_SIZE + 1).fill(9),
            b"past the end" => page.write(PAGE_SIZE - 1, &[9; 2]),
            b"read back" => {
                let first = page.as_bytes()[0];
                page.modify(0..3)[1..].fill(first);
                page.modify(2..4)[0] += 1;
                let (image, same_image) = (page.as_bytes(), page.as_bytes());
                let sum = image[1] + same_image[2];
                page.modify(3..4)[0] = 9;
                page.write(3, &[sum]);
            }
            _ => {}
        }
        Ok(())
    }

    fn predict_range(&self, record: &[u8]) -> Range<usize> {
        assert_ne!(record, b"bad prediction");
        0..usize::MAX
    }
}

/// Returns a cache at LSN 0 that holds pages 100, 200 and 300.
async fn create_scripted_cache() -> (Cache, CacheWriter) {
    let pages = Arc::new(MemoryPages::new(&MemoryLog::default(), None));
    let services = CacheServices { pages, log: None, redo: Arc::new(ScriptedRedo) };
    let (cache, writer) = Cache::new(create_config(64), Lsn(0), services).unwrap();
    for page in [100, 200, 300].map(PageId) {
        cache.snapshot().read_page(page, create_options()).await.unwrap();
    }
    (cache, writer)
}

fn create_change(page: u64, record: &str) -> Change<'_> {
    Change::Page { lsn: Lsn(1), page: PageId(page), record: record.as_bytes() }
}

fn try_read_prefix(cache: &Cache, page: u64, lsn: Lsn) -> Option<[u8; 4]> {
    let mut bytes = [0; 4];
    cache.snapshot_at(lsn).unwrap().try_read(PageId(page), 0, &mut bytes).map(|_| bytes)
}

#[tokio::test(start_paused = true)]
async fn panic_in_redo_drops_its_page_and_the_other_changes_are_applied() {
    for record in ["panic", "out of bounds", "past the end", "payload"] {
        let (cache, mut writer) = create_scripted_cache().await;
        let changes = [create_change(100, ""), create_change(200, record), create_change(300, "")];
        let result = catch_unwind(AssertUnwindSafe(|| writer.apply(&changes)));
        let result = result.map_err(std::mem::forget);
        writer.publish(Lsn(1));
        let prefixes = [100, 200, 300].map(|page| try_read_prefix(&cache, page, Lsn(1)));
        assert_eq!(prefixes, [Some([1, 0, 0, 0]), None, Some([1, 0, 0, 0])], "{record}");
        assert!(matches!(result, Ok(Err(Error::Corrupt(_)))), "{record}");
    }
}

#[tokio::test(start_paused = true)]
async fn panic_in_a_prediction_loses_no_change() {
    let (cache, mut writer) = create_scripted_cache().await;
    writer.apply(&[create_change(100, "bad prediction")]).unwrap();
    writer.publish(Lsn(1));
    assert_eq!(try_read_prefix(&cache, 100, Lsn(1)), Some([1, 0, 0, 0]));
}

#[tokio::test(start_paused = true)]
async fn redo_reads_back_its_own_writes() {
    let (cache, mut writer) = create_scripted_cache().await;
    writer.apply(&[create_change(100, "read back")]).unwrap();
    writer.publish(Lsn(1));
    assert_eq!(try_read_prefix(&cache, 100, Lsn(1)), Some([1, 1, 2, 3]));
    assert_eq!(try_read_prefix(&cache, 100, Lsn(0)), Some([0; 4]));
}

#[tokio::test(start_paused = true)]
async fn change_at_the_highest_lsn_is_refused_once_that_is_published() {
    let (_, mut writer) = create_scripted_cache().await;
    writer.publish(Lsn(u64::MAX));
    assert!(matches!(writer.apply(&[create_change(100, "")]), Err(Error::Invalid(_))));
}

#[tokio::test(start_paused = true)]
async fn cache_stays_intact_when_a_destructor_uses_it_during_a_panic() {
    struct UseOnDrop<'a>(&'a Fixture);

    impl Drop for UseOnDrop<'_> {
        fn drop(&mut self) {
            self.0.cache.clear();
        }
    }

    let fixture = Fixture::new(create_config(8));
    (1..=4).for_each(|page| _ = fixture.write_value(page, page));
    let lsn = fixture.cache.visible_lsn();
    for _ in 0..2 {
        for page in 1..=4 {
            assert_eq!(fixture.read_value(page, lsn).await.unwrap().0, page);
        }
        let result = catch_unwind(AssertUnwindSafe(|| {
            let _guard = UseOnDrop(&fixture);
            panic!("the engine panics");
        }));
        assert!(result.is_err());
        assert_eq!(fixture.cache.list_hot_pages().pages, []);
        fixture.cache.clear();
    }
}
