//! A frame that one thread fills without the cache's lock.
#![allow(unsafe_code)]

use super::atomic_copy::fence_bypassing_stores;
use super::checksum::hash_image;
use super::table::{FrameId, FrameTable};

/// An unlinked frame with no guard, whose sequence number stays odd until it is returned to the pool.
/// So no reader accepts or pins it, no later process adopts it, and the writer leaves it alone.
#[must_use = "a reserved frame is lost unless it is returned to the pool"]
pub(crate) struct ReservedFrame {
    pub(super) frame: FrameId,
    /// The [`hash_image`] of its contents, if the frames carry checksums.
    pub(super) word_sum: Option<u64>,
    pub(super) is_filled: bool,
    pub(super) table_address: usize,
}

impl ReservedFrame {
    /// Replaces the contents with `image`. `table` is the table that the frame was reserved in.
    pub(crate) fn fill(&mut self, table: &FrameTable, image: &[u8]) {
        assert_eq!(std::ptr::from_ref(table).addr(), self.table_address);
        assert_eq!(image.len(), table.page_size);
        // SAFETY: the frame has no guard, and only the owner of `self` writes it. The sequence number
        // was stored with sequentially consistent ordering.
        unsafe { table.images.store_bypassing_cache(table.get_image_offset(self.frame), image) };
        // The hash runs while the stores drain to memory.
        if let Some(word_sum) = &mut self.word_sum {
            *word_sum = hash_image(image);
        }
        fence_bypassing_stores();
        self.is_filled = true;
    }
}

#[cfg(test)]
mod tests {
    use porthold_core::{Lsn, PageId, PageImage, PatchRedo};

    use super::super::FramePool;
    use crate::CacheConfig;
    use crate::eviction::Placement;

    #[test]
    fn filled_frame_survives_a_release_and_is_installed_only_below_the_limit() {
        for (final_bytes, expected) in [(0, None), (1 << 20, Some(vec![7; 1 << 16]))] {
            let config = CacheConfig {
                page_size: 1 << 16,
                capacity_bytes: 1 << 20,
                ..CacheConfig::default()
            };
            let (mut pool, mut placement) = (FramePool::new(&config).unwrap(), Placement::Ordinary);
            let (page, lsn, bytes) = (PageId(1), Lsn(0), vec![7; 1 << 16].into());
            let image = PageImage { page, page_lsn: lsn, through_lsn: lsn, bytes };
            let mut frame = pool.reserve_frame_for(page, &mut placement).unwrap();
            frame.fill(pool.table(), &image.bytes);
            pool.set_capacity(0).unwrap();
            pool.release_frames(0..1);
            pool.set_capacity(final_bytes).unwrap();
            pool.install(frame, &image, [], &PatchRedo, placement).unwrap();
            assert!(pool.table().pin(page, lsn).map(|guard| guard.to_vec()) == expected);
        }
    }
}
