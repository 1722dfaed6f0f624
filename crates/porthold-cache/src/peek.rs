//! Reads that serve another cache, and so must not change what this one keeps.

use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Lsn, PageId, PageImage, Priority};

use crate::cache::Cache;
use crate::frames::{FrameReader, NullRecorder};

impl Cache {
    /// Returns how long a miss of `page` would now take without a copy source: the average latency of
    /// recent fetches, and the wait in the services' queues. It takes the cache's lock.
    pub fn estimate_fetch_time(&self, page: PageId, priority: Priority) -> Duration {
        let sources = &self.0.context.sources;
        let image_wait = sources.find_images(page).estimate_wait(priority);
        let records_wait = sources.get_records().estimate_wait(priority);
        self.0.state.lock().loads.congestion.get_fetch_latency() + image_wait.max(records_wait)
    }

    /// Returns whether a read of `page` at the readable LSN `lsn` would take the hit path. It copies
    /// nothing, takes no lock, and like [`Self::peek_page`] has no effect.
    pub fn is_hit(&self, page: PageId, lsn: Lsn) -> bool {
        let reader = FrameReader::new(&self.0.context.frames, NullRecorder);
        self.snapshot_at(lsn).is_ok() && reader.read(page, lsn, 0, &mut []).is_some()
    }

    /// Copies `page` as of the lower of `max_lsn` and the visible LSN, if that version is resident and
    /// that LSN is readable. The image is what a [`CopySource`](crate::CopySource) replies with.
    ///
    /// It fetches nothing, and has no effect on eviction, readahead or the counters of reads.
    pub fn peek_page(&self, page: PageId, max_lsn: Lsn) -> Option<PageImage> {
        let through_lsn = self.snapshot_at(max_lsn.min(self.visible_lsn())).ok()?.lsn();
        let frames = &self.0.context.frames;
        // A miss allocates nothing and takes no lock.
        frames.find_frame(page)?;
        let reader = FrameReader::new(frames, NullRecorder);
        let mut bytes = vec![0; frames.page_size()];
        if let Some(page_lsn) = reader.read(page, through_lsn, 0, &mut bytes) {
            return Some(PageImage { page, page_lsn, through_lsn, bytes: bytes.into() });
        }
        // A frame that was read ahead or inherited is off the hit path until its first read.
        let pool = &mut self.0.state.lock().pool;
        let frame = pool.find_current_frame(page)?;
        let page_lsn = Lsn(frames.get_header(frame).page_lsn.get());
        if page_lsn > through_lsn {
            return None;
        }
        let bytes = Bytes::copy_from_slice(pool.writer.get_image(frame));
        Some(PageImage { page, page_lsn, through_lsn, bytes })
    }
}
