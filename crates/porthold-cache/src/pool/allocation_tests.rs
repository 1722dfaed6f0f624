use std::os::unix::fs::MetadataExt;

use porthold_core::{DatabaseId, Lsn, PAGE_SIZE, PageId, PageImage, PatchRedo};

use super::FramePool;
use crate::config::{CacheConfig, SharedMemoryConfig};
use crate::eviction::Placement;

/// On a full file system, that allocation would raise `SIGBUS`.
#[test]
fn a_late_reader_of_a_released_frame_allocates_no_shared_memory() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = directory.path().join("cache");
    let shared_memory = Some(SharedMemoryConfig { path: path.clone(), database: DatabaseId(1) });
    let config = CacheConfig { capacity_bytes: 1 << 20, shared_memory, ..CacheConfig::default() };
    let mut pool = FramePool::new(&config).unwrap();
    let frames = Vec::from_iter((0..64).map(|_| pool.reserve_frame(true).unwrap()));
    frames.into_iter().for_each(|frame| pool.cancel_reservation(frame));
    let count_blocks = || path.metadata().unwrap().blocks();
    let initial_count = count_blocks();
    pool.set_capacity(0).unwrap();
    let released_count = count_blocks();
    assert!(released_count < initial_count);
    pool.table().images.copy_optimistically(32 * PAGE_SIZE, &mut [0; PAGE_SIZE]);
    assert_eq!(count_blocks(), released_count);
}

#[test]
fn filled_frame_survives_a_release_and_is_installed_only_below_the_limit() {
    for (final_bytes, expected) in [(0, None), (1 << 20, Some(vec![7; 1 << 16]))] {
        let config =
            CacheConfig { page_size: 1 << 16, capacity_bytes: 1 << 20, ..CacheConfig::default() };
        let mut pool = FramePool::new(&config).unwrap();
        let mut placement = Placement::Ordinary;
        let page = PageId(1);
        let lsn = Lsn(0);
        let bytes = vec![7; 1 << 16].into();
        let image = PageImage { page, page_lsn: lsn, through_lsn: lsn, bytes };
        let mut frame = pool.reserve_frame_for(page, &mut placement).unwrap();
        frame.fill(pool.table(), &image.bytes);
        pool.set_capacity(0).unwrap();
        pool.set_capacity(final_bytes).unwrap();
        // The pool allocates its frames again, and must skip the reserved one.
        let other_frame = pool.reserve_frame(true);
        assert!(other_frame.as_ref().is_none_or(|other| other.frame != frame.frame));
        pool.install(frame, &image, [], &PatchRedo, placement).unwrap();
        assert!(pool.table().acquire_guard(page, lsn).map(|guard| guard.to_vec()) == expected);
    }
}
