use porthold_core::{Lsn, PageId};

use super::guard::MAX_GUARD_COUNT;
use super::test_pages::{FillRedo, PAGE_SIZE, compute_byte, install_page};
use crate::config::CacheConfig;
use crate::pool::FramePool;

#[test]
fn leaked_guards_cannot_wrap_the_guard_count() {
    let config =
        CacheConfig { page_size: PAGE_SIZE, capacity_bytes: 1 << 10, ..CacheConfig::default() };
    let mut pool = FramePool::new(&config).unwrap();
    install_page(&mut pool, 0, 1);
    let table = pool.table().clone();
    let guard = table.acquire_guard(PageId(0), Lsn(1)).unwrap();
    let guard_count = &table.get_header(guard.frame).guard_count;
    // Each stands for that many leaked guards.
    for (initial_count, expected_count) in
        [(MAX_GUARD_COUNT - 2, MAX_GUARD_COUNT), (u32::MAX - 2, u32::MAX - 2)]
    {
        guard_count.set(initial_count);
        (0..3).for_each(|_| std::mem::forget(table.acquire_guard(PageId(0), Lsn(1))));
        assert_eq!(guard_count.get(), expected_count);
    }
    pool.apply(PageId(0), Lsn(2), &[compute_byte(0, 2)], &FillRedo).unwrap();
    assert_eq!(*guard, [compute_byte(0, 1); PAGE_SIZE]);
    assert_eq!(*table.acquire_guard(PageId(0), Lsn(2)).unwrap(), [compute_byte(0, 2); PAGE_SIZE]);
}

/// A copy that overlaps the `SIGBUS` handler reads 0 as its second sequence number.
#[test]
fn inherited_frame_has_another_sequence_number_than_a_zeroed_header() {
    let config =
        CacheConfig { page_size: PAGE_SIZE, capacity_bytes: 1 << 10, ..CacheConfig::default() };
    let mut pool = FramePool::new(&config).unwrap();
    install_page(&mut pool, 0, 1);
    let table = pool.table().clone();
    let frame = table.acquire_guard(PageId(0), Lsn(1)).unwrap().frame;
    assert!(pool.writer.adopt(frame).is_some());
    assert_ne!(table.get_header(frame).sequence.get(), 0);
    assert!(pool.writer.adopt(frame).is_some(), "an odd sequence number marks a torn frame");
}
