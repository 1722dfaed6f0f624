//! Commits frame memory ahead of its use.
//!
//! On a virtual machine the first touch of a huge page can take 8 ms, which caps a thread at 30,000
//! frames a second. That must happen neither at start-up nor under the cache's lock. See
//! `journal/design/main-job.md`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread::Thread;

use crate::frames::{FrameHeader, FrameTable};
use crate::memory::HUGE_PAGE_BYTES;

/// This much is usable at once. A cache no larger uses base pages and no threads.
const INITIAL_BYTES: usize = 32 << 20;
/// Memory is committed ahead by as much as is in use, within these bounds.
const MIN_LEAD_BYTES: usize = 16 << 20;
const MAX_LEAD_BYTES: usize = 1 << 30;
const THREAD_COUNT: usize = 2;

/// Counts of huge pages of images.
#[derive(Default)]
struct Progress {
    target: AtomicUsize,
    started: AtomicUsize,
    finished: AtomicUsize,
    /// Those that an earlier process committed, which only need mapping.
    inherited_count: AtomicUsize,
}

/// A handle to the threads that commit memory. They exit when it is dropped.
pub(super) struct Prefaulter {
    progress: Arc<Progress>,
    threads: Vec<Thread>,
    commits_all: bool,
}

impl Prefaulter {
    /// `inherited_bytes` of images are left from an earlier process. With `commits_all`, the
    /// threads run ahead to the frame limit.
    pub(super) fn new(inherited_bytes: usize, commits_all: bool) -> Self {
        let inherited_count = (inherited_bytes / HUGE_PAGE_BYTES).into();
        let progress = Arc::new(Progress { inherited_count, ..Progress::default() });
        Self { progress, threads: Vec::new(), commits_all }
    }

    /// Keeps memory committed ahead of the first `used_count` of `frame_limit` frames.
    pub(super) fn advance(&mut self, table: &Arc<FrameTable>, used_count: u32, frame_limit: u32) {
        let used_bytes = used_count as usize * table.page_size();
        let limit_bytes = frame_limit as usize * table.page_size();
        let lead_bytes = if self.commits_all {
            limit_bytes
        } else {
            used_bytes.clamp(MIN_LEAD_BYTES, MAX_LEAD_BYTES)
        };
        let target = if limit_bytes > INITIAL_BYTES {
            (used_bytes + lead_bytes).min(limit_bytes) / HUGE_PAGE_BYTES
        } else {
            0
        };
        if self.progress.target.swap(target, Relaxed) < target {
            if self.threads.is_empty() {
                self.spawn_threads(table);
            }
            self.threads.iter().for_each(Thread::unpark);
        }
    }

    /// Counts the memory above `limit_bytes`, the limit of the last [`Self::advance`], as uncommitted.
    /// Returns the end of the memory that may have been committed.
    pub(super) fn retract(&mut self, limit_bytes: usize) -> usize {
        let Progress { started, finished, inherited_count, .. } = &*self.progress;
        // Each thread may have started a page that it has not finished.
        let kept_count = (limit_bytes / HUGE_PAGE_BYTES).max(THREAD_COUNT);
        let started_count = started.fetch_min(kept_count, Relaxed);
        finished.fetch_sub(started_count.saturating_sub(kept_count), Relaxed);
        started_count.max(inherited_count.fetch_min(kept_count, Relaxed)) * HUGE_PAGE_BYTES
    }

    pub(super) fn has_threads(&self) -> bool {
        !self.threads.is_empty()
    }

    /// Returns how much the threads have yet to commit.
    pub(super) fn count_pending_bytes(&self) -> usize {
        let Progress { target, finished, .. } = &*self.progress;
        let page_count = target.load(Relaxed).saturating_sub(finished.load(Relaxed));
        if self.threads.is_empty() { 0 } else { page_count * HUGE_PAGE_BYTES }
    }

    /// Returns whether the threads have not reached the image at `offset` yet, but will.
    pub(super) fn is_pending(&self, offset: usize) -> bool {
        let finished = self.progress.finished.load(Relaxed);
        let target = self.progress.target.load(Relaxed);
        // The threads finish slightly out of order.
        let is_ahead = offset / HUGE_PAGE_BYTES + THREAD_COUNT > finished;
        offset >= INITIAL_BYTES && !self.threads.is_empty() && finished < target && is_ahead
    }

    /// If no thread can start, memory is committed on first touch.
    fn spawn_threads(&mut self, table: &Arc<FrameTable>) {
        for region in [&table.images, &table.headers, &table.buckets] {
            region.request_huge_pages();
        }
        for _ in 0..THREAD_COUNT {
            let table = Arc::downgrade(table);
            let progress = Arc::downgrade(&self.progress);
            let handle =
                porthold_core::spawn_thread("prefault", move || commit_memory(&table, &progress));
            self.threads.extend(handle.map(|handle| handle.thread().clone()));
        }
    }
}

impl Drop for Prefaulter {
    fn drop(&mut self) {
        self.progress = Arc::default();
        self.threads.iter().for_each(Thread::unpark);
    }
}

fn commit_memory(table: &Weak<FrameTable>, progress: &Weak<Progress>) {
    porthold_core::unpin_thread();
    while let (Some(table), Some(progress)) = (table.upgrade(), progress.upgrade()) {
        let claim = |index| (index < progress.target.load(Relaxed)).then_some(index + 1);
        let Ok(index) = progress.started.fetch_update(Relaxed, Relaxed, claim) else {
            drop((table, progress));
            std::thread::park();
            continue;
        };
        // One huge page of headers describes this many huge pages of images.
        let header_ratio = table.page_size() / size_of::<FrameHeader>();
        let is_new = index >= progress.inherited_count.load(Relaxed);
        if index % header_ratio == 0 {
            table.headers.populate(index / header_ratio * HUGE_PAGE_BYTES, is_new);
        }
        if table.buckets.is_shared() {
            commit_reader_tables(&table, index);
        }
        table.images.populate(index * HUGE_PAGE_BYTES, is_new);
        progress.finished.fetch_add(1, Relaxed);
    }
}

/// Puts the shared buckets and hints on huge pages, a part for each huge page `index` of images. On base
/// pages, each attached reader would take a fault for every 1,024 of them.
fn commit_reader_tables(table: &FrameTable, index: usize) {
    let offset = index * HUGE_PAGE_BYTES;
    if offset < table.control.bucket_count.get() as usize * size_of::<u32>() {
        table.buckets.populate(offset, true);
    }
    let hint_ratio = table.page_size() / size_of::<u32>();
    if let Some(hints) = table.hints.as_ref().filter(|_| index.is_multiple_of(hint_ratio)) {
        hints.frames.populate(offset / hint_ratio, true);
    }
}
