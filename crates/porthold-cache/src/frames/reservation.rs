//! A frame that one thread fills without the cache's lock.
#![allow(unsafe_code)]

use super::checksum::store_and_hash_image;
use super::header::FrameId;
use super::table::FrameTable;
use crate::memory::fence_bypassing_stores;

/// An unlinked frame with no guard, whose sequence number stays odd until it is returned to the pool.
/// So no reader accepts or borrows it, no later process adopts it, and the writer leaves it alone.
#[must_use = "a reserved frame is lost unless it is returned to the pool"]
pub(crate) struct ReservedFrame {
    pub(crate) frame: FrameId,
    /// The CRC of its contents, if the frames carry checksums.
    pub(super) image_crc: Option<u64>,
    pub(super) is_filled: bool,
    pub(super) table_address: usize,
}

impl ReservedFrame {
    /// Replaces the contents with `image`. `table` is the table that the frame was reserved in.
    pub(crate) fn fill(&mut self, table: &FrameTable, image: &[u8]) {
        assert_eq!(std::ptr::from_ref(table).addr(), self.table_address);
        assert_eq!(image.len(), table.page_size);
        let offset = table.get_image_offset(self.frame);
        // SAFETY: the frame has no guard, and only the owner of `self` writes it. The sequence number
        // was stored with sequentially consistent ordering.
        unsafe {
            match &mut self.image_crc {
                Some(image_crc) => *image_crc = store_and_hash_image(&table.images, offset, image),
                None => table.images.store_bypassing_cache(offset, image),
            }
        }
        fence_bypassing_stores();
        self.is_filled = true;
    }
}
