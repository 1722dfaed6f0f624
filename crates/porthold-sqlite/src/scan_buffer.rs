//! Reads ahead of a scan, in either direction, at the transaction's own LSN.
//!
//! The cache's readahead loads the newest versions. Under a busy writer most pages have changed
//! since a long scan began, so each would still cost it one fetch latency (journal/design/sqlite-vfs.md).

use std::ops::Range;
use std::time::Duration;

use porthold_core::{Deadline, Lsn, PAGE_SIZE, PageId, Result};
use porthold_embed::{ReadOptions, Slice, Snapshot};

use crate::layout::{BLOCK_BYTES, get_block_page};
use crate::store::Store;

/// Adjacent misses after which a scan is assumed.
const MIN_MISS_COUNT: u32 = 3;
/// A miss this far from the buffered pages still continues the scan, past cached pages.
const MAX_GAP_PAGES: u64 = 16;
/// Consecutive misses elsewhere that a scan survives, such as on the B-tree's interior pages.
const MAX_UNRELATED_COUNT: u32 = 4;
const MAX_WINDOW_PAGES: u64 = 512;

/// The pages that one transaction fetched last.
#[derive(Default)]
pub(crate) struct ScanBuffer {
    lsn: Lsn,
    pages: Range<u64>,
    /// The images of `pages` at `lsn`.
    bytes: Vec<u8>,
    miss_count: u32,
    unrelated_count: u32,
}

impl ScanBuffer {
    /// Reads part of a page of a file of `file_size` bytes, and blocks on a miss.
    pub fn read_page(
        &mut self,
        store: &Store,
        (snapshot, file_size): (Snapshot<'_>, u64),
        (page, offset): (PageId, usize),
        output: &mut [u8],
        timeout: Duration,
    ) -> Result<()> {
        if self.lsn != snapshot.lsn() {
            (self.lsn, self.pages) = (snapshot.lsn(), 0..0);
        }
        if !self.pages.contains(&page.0) {
            if snapshot.try_read(page, offset, output).is_some() {
                return Ok(());
            }
            let file_pages = get_block_page(0).0..get_block_page(file_size.div_ceil(BLOCK_BYTES)).0;
            let deadline = Deadline::now() + timeout;
            let is_loaded = self.choose_window(page.0, file_pages).is_some_and(|pages| {
                store.block_on(self.load_pages(snapshot, pages, deadline)).is_ok()
            });
            if !is_loaded {
                // A batch is refused as a whole, and a single read is retried.
                let timeout = deadline.saturating_duration_since(Deadline::now());
                return store.read_page(snapshot, (page, offset), output, timeout).map(drop);
            }
        }
        let start = (page.0 - self.pages.start) as usize * PAGE_SIZE + offset;
        output.copy_from_slice(&self.bytes[start..start + output.len()]);
        Ok(())
    }

    /// Records a miss, and returns the pages to buffer, which include it, or `None` to keep a scan's.
    fn choose_window(&mut self, page: u64, file_pages: Range<u64>) -> Option<Range<u64>> {
        let Range { start, end } = self.pages;
        if !(start.saturating_sub(MAX_GAP_PAGES)..end + MAX_GAP_PAGES).contains(&page) {
            self.unrelated_count += 1;
            if self.miss_count >= MIN_MISS_COUNT && self.unrelated_count <= MAX_UNRELATED_COUNT {
                return None;
            }
            self.miss_count = 0;
        }
        (self.miss_count, self.unrelated_count) = (self.miss_count.saturating_add(1), 0);
        let extra_count = match self.miss_count {
            ..MIN_MISS_COUNT => 0,
            count => 2_u64.saturating_pow(count).min(MAX_WINDOW_PAGES) - 1,
        };
        Some(match page < start {
            true => page.saturating_sub(extra_count).max(file_pages.start)..page + 1,
            false => page..(page + extra_count).min(file_pages.end - 1).max(page) + 1,
        })
    }

    async fn load_pages(
        &mut self,
        snapshot: Snapshot<'_>,
        pages: Range<u64>,
        deadline: Deadline,
    ) -> Result<()> {
        let create_slice = |page| Slice { page: PageId(page), offset: 0, length: PAGE_SIZE };
        let slices: Vec<_> = pages.clone().map(create_slice).collect();
        self.pages = 0..0;
        self.bytes.resize(slices.len() * PAGE_SIZE, 0);
        let page_lsns = &mut vec![Lsn(0); slices.len()];
        snapshot
            .read_batch(&slices, &mut self.bytes, page_lsns, ReadOptions::new(deadline))
            .await?;
        self.pages = pages;
        Ok(())
    }
}
