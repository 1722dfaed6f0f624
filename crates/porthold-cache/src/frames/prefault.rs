//! Commits frame memory ahead of its use. The first touch of a huge page takes milliseconds on a
//! virtual machine, which must not happen at start-up or on the read path.

use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

use super::region::HUGE_PAGE_BYTES;
use super::table::{FrameHeader, FrameTable};

/// Caches below this size use base pages and no thread.
const MIN_CAPACITY_BYTES: usize = 32 << 20;
const LEAD_BYTES: usize = 128 << 20;

/// A handle to the thread that commits memory. The thread exits when it is dropped.
#[derive(Default)]
pub(super) struct Prefaulter {
    sender: Option<Sender<std::ops::Range<usize>>>,
    /// Image bytes handed to the thread so far.
    requested_bytes: usize,
}

impl Prefaulter {
    /// Keeps memory committed ahead of the first `used_count` of `frame_limit` frames.
    pub(super) fn advance(&mut self, table: &Arc<FrameTable>, used_count: u32, frame_limit: u32) {
        let limit_bytes = frame_limit as usize * table.page_size;
        let target_bytes = (used_count as usize * table.page_size + LEAD_BYTES).min(limit_bytes)
            / HUGE_PAGE_BYTES
            * HUGE_PAGE_BYTES;
        if limit_bytes >= MIN_CAPACITY_BYTES && target_bytes > self.requested_bytes {
            let sender = self.sender.get_or_insert_with(|| spawn_thread(table));
            // If the thread could not start, memory is committed on first touch.
            let _ = sender.send(self.requested_bytes..target_bytes);
            self.requested_bytes = target_bytes;
        }
    }
}

fn spawn_thread(table: &Arc<FrameTable>) -> Sender<std::ops::Range<usize>> {
    for region in [&table.images, &table.headers, &table.buckets] {
        region.request_huge_pages();
    }
    let (sender, receiver) = mpsc::channel::<std::ops::Range<usize>>();
    let weak_table = Arc::downgrade(table);
    let _ = std::thread::Builder::new().name("prefault".into()).spawn(move || {
        let mut header_bytes = 0;
        for range in receiver {
            for offset in range.step_by(HUGE_PAGE_BYTES) {
                let Some(table) = weak_table.upgrade() else { return };
                if header_bytes <= offset / table.page_size * size_of::<FrameHeader>() {
                    table.headers.populate(header_bytes);
                    header_bytes += HUGE_PAGE_BYTES;
                }
                table.images.populate(offset);
            }
        }
    });
    sender
}
