//! How the layers of a store, runs and memtables, combine into a page.
//!
//! A layer holds the changes of one interval of the log, as entries and discards. An entry that
//! follows a discard of its page in the same layer is stored as a zeroing patch. So any sequence
//! of a layer's entries can be folded, and only a discard after the last entry needs handling.

use porthold_core::{Lsn, PAGE_SIZE, PageId, PageImage, fill_initial_page};

/// An image to which layers are applied, oldest first.
pub(super) struct PageBuilder {
    pub page: PageId,
    pub through_lsn: Lsn,
    pub image: Vec<u8>,
    page_lsn: Lsn,
}

impl PageBuilder {
    pub fn new(page: PageId, through_lsn: Lsn, fill_seed: Option<u64>) -> Self {
        let mut image = vec![0; PAGE_SIZE];
        fill_initial_page(fill_seed, page, &mut image);
        Self { page, through_lsn, image, page_lsn: Lsn(0) }
    }

    /// Completes a layer whose entries, the last at `entry_lsn`, have been applied to the image.
    /// `discard_lsn` is the layer's last discard of the page.
    pub fn finish_layer(&mut self, entry_lsn: Option<Lsn>, discard_lsn: Option<Lsn>) {
        if discard_lsn > entry_lsn {
            self.image.fill(0);
        }
        self.page_lsn = discard_lsn.max(entry_lsn).unwrap_or(self.page_lsn);
    }

    pub fn finish(self) -> PageImage {
        let Self { page, through_lsn, image, page_lsn } = self;
        PageImage { page, page_lsn, through_lsn, bytes: image.into() }
    }
}
