//! Pages whose every byte identifies the page and its LSN.

use porthold_core::{Lsn, PageId, PageImage, PageMut, Redo, Result};

use crate::eviction::Placement;
use crate::pool::FramePool;

pub(crate) const PAGE_SIZE: usize = 64;

/// Fills the page with the record's one byte, half in each way.
pub(crate) struct FillRedo;

impl Redo for FillRedo {
    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
        page.modify(0..PAGE_SIZE / 2).fill(record[0]);
        page.write(PAGE_SIZE / 2, &[record[0]; PAGE_SIZE / 2]);
        Ok(())
    }
}

/// Every LSN changes every page, to this byte.
pub(crate) fn compute_byte(page: u64, lsn: u64) -> u8 {
    (page * 80 + lsn) as u8
}

/// Caches `page` as of `lsn`, unless it is resident.
pub(crate) fn install_page(pool: &mut FramePool, page: u64, lsn: u64) {
    let page_lsn = Lsn(lsn);
    let bytes = vec![compute_byte(page, lsn); PAGE_SIZE].into();
    let image = PageImage { page: PageId(page), page_lsn, through_lsn: page_lsn, bytes };
    let mut placement = Placement::Ordinary;
    if let Some(mut frame) = pool.reserve_frame_for(image.page, &mut placement) {
        frame.fill(pool.table(), &image.bytes);
        pool.install(frame, &image, [], &FillRedo, placement).unwrap();
    }
}
