//! A hit stalls at each of its atomic operations in turn, while the cache's history is replaced.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use porthold_core::{Deadline, EpochId, EpochStart, Lineage, Lsn, PAGE_SIZE, PageId, PatchRedo};
use porthold_memory::{MemoryLog, MemoryPages};
use tokio::runtime::{Builder, Runtime};

use crate::model_checking::OPERATION_HOOK;
use crate::{Cache, CacheConfig, CacheServices, ReadOptions, Slice, Snapshot};

const PAGE: PageId = PageId(3);
const OLD_VALUE: u8 = 1;
const NEW_VALUE: u8 = 2;

fn create_lineage(epoch_id: u64) -> Lineage {
    [EpochStart { after_lsn: Lsn(0), id: EpochId(epoch_id) }].into_iter().collect()
}

fn create_options() -> ReadOptions {
    ReadOptions::new(Deadline::now() + Duration::from_secs(1))
}

fn load_value(runtime: &Runtime, cache: &Cache) -> u8 {
    let mut value = [0];
    let read = async { cache.snapshot().read(PAGE, 0, &mut value, create_options()).await };
    runtime.block_on(read).unwrap();
    value[0]
}

/// Returns the result of `read` at a snapshot of the old history, and whether it had an operation at `stall_index`.
fn read_with_stall(read: fn(Snapshot<'_>) -> Option<u8>, stall_index: usize) -> (Option<u8>, bool) {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let handle = runtime.handle().clone();
    let _context = handle.enter();
    // The two histories write different values at one LSN.
    let [old_log, new_log] = [OLD_VALUE, NEW_VALUE].map(|value| {
        let log = MemoryLog::default();
        log.commit_writes(&[(PAGE.0, 0, &[value])]);
        log
    });
    let pages = MemoryPages::new(&new_log, None);
    let services = CacheServices { pages: Arc::new(pages), log: None, redo: Arc::new(PatchRedo) };
    let config = CacheConfig { capacity_bytes: 64 * PAGE_SIZE as u64, ..CacheConfig::default() };
    let (cache, mut writer) = Cache::new(config, Lsn(0), services).unwrap();
    writer.set_lineage(create_lineage(1));
    assert_eq!(load_value(&runtime, &cache), 0);
    let old_lsn = old_log.replay_commits(Lsn(0), |changes| writer.apply(changes).unwrap());
    writer.publish(old_lsn);
    assert_eq!(load_value(&runtime, &cache), OLD_VALUE);
    let new_lsn = new_log.commit_writes(&[(PAGE.0 + 1, 0, &[0])]);

    let snapshot = cache.snapshot();
    let operation_count = Rc::new(Cell::new(0));
    let (hook_count, hook_cache) = (operation_count.clone(), cache.clone());
    OPERATION_HOOK.set(Some(Box::new(move || {
        if hook_count.replace(hook_count.get() + 1) == stall_index {
            writer.set_lineage(create_lineage(2));
            writer.skip_to(new_lsn);
            assert_eq!(load_value(&runtime, &hook_cache), NEW_VALUE);
        }
    })));
    let value = read(snapshot);
    OPERATION_HOOK.take();
    (value, operation_count.get() > stall_index)
}

fn check_every_stall(read: fn(Snapshot<'_>) -> Option<u8>) {
    for stall_index in 0.. {
        let (value, has_stalled) = read_with_stall(read, stall_index);
        if !has_stalled {
            assert!(stall_index > 0);
            return assert_eq!(value, Some(OLD_VALUE));
        }
        assert!(matches!(value, None | Some(OLD_VALUE)), "{value:?} at stall_index={stall_index}");
    }
}

#[test]
fn stalled_copy_returns_no_byte_of_the_new_history() {
    check_every_stall(|snapshot| {
        let mut value = [0];
        snapshot.try_read(PAGE, 0, &mut value).map(|_| value[0])
    });
}

#[test]
fn stalled_guard_shows_no_byte_of_the_new_history() {
    check_every_stall(|snapshot| snapshot.try_read_page(PAGE).map(|guard| guard[0]));
}

#[test]
fn stalled_batch_returns_no_byte_of_the_new_history() {
    check_every_stall(|snapshot| {
        let (slices, mut value) = ([Slice { page: PAGE, offset: 0, length: 1 }], [0]);
        let mut page_lsns = [Lsn(0)];
        let read = snapshot.read_batch(&slices, &mut value, &mut page_lsns, create_options());
        read.now_or_never()?.ok()?;
        Some(value[0])
    });
}
