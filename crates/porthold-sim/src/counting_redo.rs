//! An engine whose records are not idempotent, for the nodes that run only a cache.
//!
//! Applying a patch twice is invisible. This engine's page is twice as large, and after the bundled
//! engine's bytes it holds the number of records applied since the last discard.

use futures::TryFutureExt;
use futures::future::BoxFuture;
use porthold_core::{
    Lsn, PAGE_SIZE, PageId, PageImage, PageMut, PageRequest, PageService, PatchRedo, Redo, Result,
};
use porthold_memory::MemoryLog;

use crate::remote_pages::RemotePages;

pub(crate) const COUNTING_PAGE_SIZE: usize = 2 * PAGE_SIZE;

pub(crate) struct CountingRedo;

impl Redo for CountingRedo {
    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
        PatchRedo.apply(record, page)?;
        let count = &mut page.modify(PAGE_SIZE..PAGE_SIZE + 1)[0];
        *count = count.wrapping_add(1);
        Ok(())
    }
}

/// Turns the bundled engine's `image` of `page` at `lsn` into this engine's.
pub(crate) fn extend_image(log: &MemoryLog, page: PageId, lsn: Lsn, image: &[u8]) -> Vec<u8> {
    let changes = log.list_page_changes(page, lsn);
    let record_count = changes.iter().rev().take_while(|change| change.record.is_some()).count();
    let mut extended = [image, &[0; COUNTING_PAGE_SIZE - PAGE_SIZE]].concat();
    extended[PAGE_SIZE] = record_count as u8;
    extended
}

pub(crate) struct CountingPages {
    pub pages: RemotePages,
    pub log: MemoryLog,
}

impl PageService for CountingPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(self.pages.get_page(request).map_ok(|image| {
            let bytes = extend_image(&self.log, image.page, image.page_lsn, &image.bytes).into();
            PageImage { bytes, ..image }
        }))
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.pages.get_applied_lsn(page)
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        self.pages.get_durable_lsn()
    }
}
