//! Reads that serve another cache, and so must not change what this one keeps.

use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Lsn, PageId, PageImage, Priority};
use tokio::time::Instant;

use crate::cache::Cache;
use crate::frames::{FrameReader, NullRecorder};

/// What a miss would now cost without a copy source.
#[derive(Clone, Copy, Debug, Default)]
pub struct FetchEstimate {
    /// The average latency of recent fetches, and the wait in the services' queues.
    pub expected_time: Duration,
    /// The latency of the fastest recent fetch, or zero before the first.
    pub min_time: Duration,
    /// How long the slowest of some fetches in flight has taken. It shows an overload before any reply does.
    pub pending_time: Duration,
    /// Whether fetches queue or are late, so that a further one would delay others.
    pub is_congested: bool,
}

impl Cache {
    /// Estimates a fetch of `page` with `priority`. It takes the cache's lock.
    pub fn estimate_fetch(&self, page: PageId, priority: Priority) -> FetchEstimate {
        let sources = &self.0.context.sources;
        let image_wait = sources.find_images(page).estimate_wait(priority);
        let wait = image_wait.max(sources.get_records().estimate_wait(priority));
        let now = Instant::now();
        let loads = &self.0.state.lock().loads;
        let pending_time = loads.sample_pending_time(priority, now);
        FetchEstimate {
            expected_time: loads.congestion.get_fetch_latency() + wait,
            min_time: loads.congestion.get_min_latency(),
            pending_time,
            is_congested: !wait.is_zero() || loads.congestion.are_fetches_late(pending_time),
        }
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
