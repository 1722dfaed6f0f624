//! Porthold's cache over a page service that generates its pages.

use std::sync::{Arc, Mutex, MutexGuard};

use futures::future::{self, BoxFuture};
use porthold_cache::{Cache, CacheConfig, CacheServices, CacheWriter, SharedMemoryConfig, Slice};
use porthold_core::{
    Change, DatabaseId, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, PageService, Patch,
    PatchRedo, Result,
};

use crate::{
    BATCH_LENGTH, FIRST_WRITTEN_SLICE, Key, SLICE_BYTES, Subject, fill_page, map_rank_to_page,
};

/// The log bytes of a four-page commit.
pub const COMMIT_BYTES: u64 = 360;

/// Serves only the initial fill, before any change.
struct GeneratedPages;

impl PageService for GeneratedPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        let (page, through_lsn) = (request.page, request.request_lsn);
        assert_eq!(through_lsn, Lsn(0));
        let mut bytes = vec![0; PAGE_SIZE];
        fill_page(page.0, &mut bytes);
        Box::pin(future::ready(Ok(PageImage {
            page,
            page_lsn: Lsn(0),
            through_lsn,
            bytes: bytes.into(),
        })))
    }

    fn get_applied_lsn(&self, _page: PageId) -> Option<Lsn> {
        self.get_durable_lsn()
    }

    /// A service that never catches up makes replay maintain the window index too.
    fn get_durable_lsn(&self) -> Option<Lsn> {
        Some(Lsn(0))
    }
}

/// A cache, and its writer for whichever thread replays.
#[derive(Clone)]
pub struct CacheHandles {
    pub cache: Cache,
    writer: Arc<Mutex<CacheWriter>>,
}

impl CacheHandles {
    pub fn lock_writer(&self) -> MutexGuard<'_, CacheWriter> {
        self.writer.lock().expect("replay does not panic")
    }
}

pub async fn create_cache(page_count: u64, is_shared: bool) -> CacheHandles {
    let path =
        std::path::PathBuf::from(format!("/dev/shm/porthold-hit-path-{}", std::process::id()));
    let config = CacheConfig {
        capacity_bytes: page_count * PAGE_SIZE as u64 + (256 << 20),
        shared_memory: is_shared
            .then(|| SharedMemoryConfig { path: path.clone(), database: DatabaseId(1) }),
        ..CacheConfig::default()
    };
    let services =
        CacheServices { pages: Arc::new(GeneratedPages), log: None, redo: Arc::new(PatchRedo) };
    let (cache, writer) = Cache::new(config, Lsn(0), services).expect("the configuration is valid");
    if is_shared {
        let lock_path = porthold_core::locate_lock_file(path.as_ref());
        std::fs::remove_file(lock_path).expect("the cache created the lock file");
        std::fs::remove_file(path).expect("the cache created the file");
    }
    cache.prewarm((0..page_count).map(map_rank_to_page).map(PageId), 1).await;
    CacheHandles { cache, writer: Arc::new(Mutex::new(writer)) }
}

/// Applies and publishes `commits`. Each writes its LSN to the start of the written slice.
pub fn apply_commits(handles: &CacheHandles, commits: &[[u64; 4]]) {
    let mut writer = handles.lock_writer();
    let start_lsn = handles.cache.visible_lsn().0;
    let lsns = (1..=commits.len() as u64).map(|index| Lsn(start_lsn + index * COMMIT_BYTES));
    let (mut patch, mut records) = (Patch::default(), Vec::new());
    for lsn in lsns.clone() {
        patch.write(
            FIRST_WRITTEN_SLICE * SLICE_BYTES,
            [lsn.0.to_le_bytes(); SLICE_BYTES / 8].as_flattened(),
        );
        records.extend_from_slice(patch.view().as_bytes());
    }
    let records = records.chunks(patch.view().as_bytes().len());
    let changes: Vec<_> = (commits.iter().zip(lsns).zip(records))
        .flat_map(|((pages, lsn), record)| {
            pages.map(|page| Change::Page { lsn, page: PageId(page), record })
        })
        .collect();
    writer.apply(&changes).expect("the changes ascend");
    writer.publish(Lsn(start_lsn + commits.len() as u64 * COMMIT_BYTES));
}

/// Takes a new snapshot for each read.
pub struct SingleReads(pub CacheHandles);

impl Subject for SingleReads {
    fn read_keys(&self, keys: &[Key]) {
        let mut bytes = [0; SLICE_BYTES];
        for key in keys {
            // A read fails only if replay is descheduled while it changes the page.
            while self
                .0
                .cache
                .snapshot()
                .try_read(PageId(key.page.into()), key.get_offset(), &mut bytes)
                .is_none()
            {}
            key.check(&bytes);
        }
    }

    fn apply_commits(&self, commits: &[[u64; 4]]) {
        apply_commits(&self.0, commits);
    }
}

pub struct BatchedReads(pub CacheHandles);

impl Subject for BatchedReads {
    fn read_keys(&self, keys: &[Key]) {
        let (mut bytes, mut page_lsns) = ([0; BATCH_LENGTH * SLICE_BYTES], [Lsn(0); BATCH_LENGTH]);
        for batch in keys.as_chunks::<BATCH_LENGTH>().0 {
            let slices = batch.map(|key| Slice {
                page: PageId(key.page.into()),
                offset: key.get_offset(),
                length: SLICE_BYTES,
            });
            while !self.0.cache.snapshot().try_read_batch(&slices, &mut bytes, &mut page_lsns) {}
            batch
                .iter()
                .zip(bytes.chunks_exact(SLICE_BYTES))
                .for_each(|(key, bytes)| key.check(bytes));
        }
    }

    fn apply_commits(&self, commits: &[[u64; 4]]) {
        apply_commits(&self.0, commits);
    }
}
