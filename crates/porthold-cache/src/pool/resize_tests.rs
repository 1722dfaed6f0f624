//! Counts the work of each step of a resize, and checks the pool between the steps.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;

use porthold_core::{DatabaseId, Lsn, PageId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Capacity, FramePool, SWEEP_CHUNK_FRAMES};
use crate::config::{CacheConfig, SharedMemoryConfig};
use crate::frames::test_pages::{PAGE_SIZE, compute_byte, install_page};

/// About 16,000 frames.
const CAPACITY_BYTES: u64 = 3 << 20;
/// The most frames that a step of a shrink releases, at this page size.
const RELEASE_CHUNK_FRAMES: u64 = 1024;
const FIRST_NEW_PAGE: u64 = 1 << 20;

fn create_config() -> CacheConfig {
    CacheConfig { page_size: PAGE_SIZE, capacity_bytes: CAPACITY_BYTES, ..CacheConfig::default() }
}

fn create_full_pool() -> FramePool {
    let mut pool = FramePool::new(&create_config()).unwrap();
    (0..pool.frame_limit()).for_each(|page| install_page(&mut pool, page.into(), 1));
    pool
}

fn count_hits(pool: &FramePool, page_count: u64) -> usize {
    (0..page_count).filter(|&page| pool.table().is_hit(PageId(page))).count()
}

#[test]
fn install_during_a_shrink_evicts_one_batch() {
    let mut pool = create_full_pool();
    // Eviction now starts with the frames that the shrink removes.
    let half_count = u64::from(pool.frame_limit() / 2);
    (0..half_count).for_each(|index| install_page(&mut pool, 2 * FIRST_NEW_PAGE + index, 1));
    let capacity = Capacity::new(CAPACITY_BYTES / 32, PAGE_SIZE);
    let mut resize = pool.begin_resize(capacity).unwrap();
    for page in FIRST_NEW_PAGE.. {
        for page in 32 * page..32 * (page + 1) {
            let eviction_count = pool.eviction_count();
            install_page(&mut pool, page, 1);
            assert!(pool.table().is_hit(PageId(page)));
            assert!(pool.eviction_count() - eviction_count <= 16);
        }
        let resident_count = pool.resident_count();
        if !pool.advance_resize(&mut resize) {
            break;
        }
        assert!(resident_count - pool.resident_count() <= RELEASE_CHUNK_FRAMES);
    }
    assert_eq!(pool.allocated_count(), capacity.frame_count);
}

#[test]
fn install_succeeds_when_the_policy_finds_only_obsolete_entries() {
    let mut pool = create_full_pool();
    let removed_count = pool.frame_limit() / 4;
    pool.remove_pages(0..removed_count);
    for page in (FIRST_NEW_PAGE..).take(2 * removed_count as usize) {
        install_page(&mut pool, page, 1);
        assert!(pool.table().is_hit(PageId(page)));
    }
}

#[test]
fn growth_rehashes_one_chunk_for_each_step_and_loses_no_page() {
    let mut pool = create_full_pool();
    let page_count = pool.resident_count();
    let mut resize = pool.begin_resize(Capacity::new(4 * CAPACITY_BYTES, PAGE_SIZE)).unwrap();
    let mut hit_count = count_hits(&pool, page_count);
    assert!(hit_count <= SWEEP_CHUNK_FRAMES as usize);
    let last_page = PageId(page_count - 1);
    assert!(pool.prepare_read(last_page) && pool.table().is_hit(last_page));
    pool.discard_page(PageId(page_count - 2));
    hit_count += 1;
    while pool.advance_resize(&mut resize) {
        let previous_count = std::mem::replace(&mut hit_count, count_hits(&pool, page_count));
        assert!(hit_count - previous_count <= SWEEP_CHUNK_FRAMES as usize);
    }
    assert_eq!(count_hits(&pool, page_count) as u64, page_count - 1);
}

#[test]
fn regrowth_allocates_no_memory_until_the_frames_are_used() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = directory.path().join("cache");
    let shared_memory = Some(SharedMemoryConfig { path: path.clone(), database: DatabaseId(1) });
    let mut pool = FramePool::new(&CacheConfig { shared_memory, ..create_config() }).unwrap();
    let fill_pool = |pool: &mut FramePool| {
        (0..pool.frame_limit()).for_each(|page| install_page(pool, page.into(), 1));
        path.metadata().unwrap().blocks()
    };
    let full_block_count = fill_pool(&mut pool);
    pool.set_capacity(0).unwrap();
    let shrunk_block_count = path.metadata().unwrap().blocks();
    assert!(shrunk_block_count < full_block_count);
    pool.set_capacity(CAPACITY_BYTES).unwrap();
    assert_eq!(path.metadata().unwrap().blocks(), shrunk_block_count);
    assert_eq!(fill_pool(&mut pool), full_block_count);
}

#[test]
fn resizes_among_guards_and_reservations_neither_lose_nor_duplicate_a_frame() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut pool = create_full_pool();
    let table = pool.table().clone();
    let (mut guards, mut reservations) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        let capacity_bytes = random.random_range(CAPACITY_BYTES / 64..2 * CAPACITY_BYTES);
        let mut resize = pool.begin_resize(Capacity::new(capacity_bytes, PAGE_SIZE)).unwrap();
        while pool.advance_resize(&mut resize) {
            for _ in 0..400 {
                let page = random.random_range(0..50_000);
                install_page(&mut pool, page, 1);
                match random.random_range(0..400) {
                    0..4 => guards
                        .extend(table.acquire_guard(PageId(page), Lsn(1)).map(|it| (page, it))),
                    4..8 => reservations.extend(pool.reserve_frame(true)),
                    8..11 if !guards.is_empty() => {
                        let (page, guard) = guards.swap_remove(page as usize % guards.len());
                        assert_eq!(*guard, [compute_byte(page, 1); PAGE_SIZE]);
                    }
                    11..14 if !reservations.is_empty() => {
                        let index = page as usize % reservations.len();
                        pool.cancel_reservation(reservations.swap_remove(index));
                    }
                    _ => {}
                }
            }
        }
    }
    drop(guards);
    reservations.into_iter().for_each(|reserved| pool.cancel_reservation(reserved));
    let frames = Vec::from_iter(std::iter::from_fn(|| pool.reserve_frame(true)).map(|it| it.frame));
    assert_eq!(frames.len(), pool.frame_limit() as usize);
    assert_eq!(BTreeSet::from_iter(&frames).len(), frames.len());
}

#[test]
fn images_and_metadata_fit_in_the_capacity() {
    // The header, the buckets, the hint, two ghosts, the removal count and the entries of the queues.
    const TABLE_BYTES_PER_FRAME: u64 = 64 + 32 + 4 + 8 + 4 + 12;
    for total_bytes in [256 << 20, 2 << 30, 48_000_000_000] {
        let capacity = Capacity::new(total_bytes, 8192);
        let frame_bytes = u64::from(capacity.frame_count) * (8192 + TABLE_BYTES_PER_FRAME);
        assert!(
            (total_bytes / 100 * 99..=total_bytes).contains(&(frame_bytes + capacity.undo_bytes))
        );
    }
}
