//! The reader's view of the node's cache: hits, and how much of the log's history it has seen.

use std::os::fd::OwnedFd;

use porthold_cache::AttachedCache;
use porthold_client::Slice;
use porthold_core::{Error, LogPosition, Lsn, PageId, Result};

use crate::Position;
use crate::request::Miss;

/// Lookups whose memory accesses overlap in a batched read.
const PIPELINE_WIDTH: usize = 16;
/// The node changes its epoch with three stores, unless it is descheduled between them.
const MAX_POSITION_ATTEMPTS: usize = 1000;
/// Hits are reported to the node at least this many at a time, or when the reader closes.
const HIT_REPORT_COUNT: u64 = 256;
/// Among the descriptors of a handshake.
const FRAMES_INDEX: usize = 2;

/// Returns whether `file` is outside this process's `/dev/shm`. The node's next process may then get a new
/// one, as a container does, and can neither reuse nor free `file`.
fn is_outside_own_mount(file: &OwnedFd) -> bool {
    let own_device = rustix::fs::stat("/dev/shm").map(|status| status.st_dev);
    rustix::fs::fstat(file).map(|status| status.st_dev) != own_device
}

#[derive(Clone, Default)]
pub(crate) struct View {
    /// The cache of the last handshake, whose node may have exited since.
    cache: Option<AttachedCache>,
    /// The highest LSN that `cache` is known to have published. Reads up to it need not load the
    /// visible LSN, which replay changes all the time.
    published_lsn: Lsn,
    /// It covers every LSN that this reader has read at. Each handshake proves it (invariant 12).
    position: LogPosition,
    /// The cache's count at the last handshake.
    revocation_count: u64,
    unreported_hits: UnreportedHits,
}

/// A clone has none, so that no hit is reported twice.
#[derive(Default)]
struct UnreportedHits(u64);

impl Clone for UnreportedHits {
    fn clone(&self) -> Self {
        Self(0)
    }
}

impl Drop for View {
    fn drop(&mut self) {
        self.report_hits();
    }
}

impl View {
    /// Maps the cache of a node whose history contains [`Self::position`].
    pub fn attach_cache(&mut self, descriptors: Vec<OwnedFd>) -> Result<()> {
        let is_in_other_container = descriptors.get(FRAMES_INDEX).is_some_and(is_outside_own_mount);
        let cache = AttachedCache::map(descriptors)
            .map_err(|error| Error::Invalid(format!("cannot map the node's cache: {error}")))?;
        self.revocation_count = cache.count_revocations();
        // The old mapping has its page tables, and clones share it.
        let is_same = self.cache.as_ref().is_some_and(|old_cache| old_cache.is_same_cache(&cache));
        if !is_same || self.is_mapping_outdated() {
            if is_in_other_container {
                // Without a thread, the next handshake replaces the mapping.
                let _ = cache.release_after_owner_exit();
            }
            self.cache = Some(cache);
            self.published_lsn = Lsn(0);
        }
        Ok(())
    }

    /// Returns whether reads may miss until the next handshake.
    pub fn is_mapping_outdated(&self) -> bool {
        self.cache.as_ref().is_some_and(AttachedCache::is_mapping_outdated)
    }

    /// Returns whether the node has revoked a token since the last handshake, which may be this reader's.
    #[inline]
    pub fn may_be_revoked(&self) -> bool {
        self.cache.as_ref().is_some_and(|cache| cache.count_revocations() != self.revocation_count)
    }

    pub fn detach_cache(&mut self) {
        self.cache = None;
    }

    pub fn has_live_cache(&self) -> bool {
        self.cache.as_ref().is_some_and(|cache| !cache.has_owner_exited())
            && !self.is_mapping_outdated()
            && !self.may_be_revoked()
    }

    pub fn position(&self) -> LogPosition {
        self.position
    }

    /// Advances [`Self::position`] to the visible LSN. Returns false if that has no known epoch.
    #[inline]
    pub fn observe_position(&mut self) -> bool {
        let Some(cache) = &self.cache else { return false };
        let Some(position) = (0..MAX_POSITION_ATTEMPTS).find_map(|_| cache.get_position()) else {
            return false;
        };
        self.published_lsn = position.lsn;
        // A restarted node may not have replayed all that its predecessor had.
        if position.lsn > self.position.lsn {
            self.position = position;
        }
        true
    }

    /// Returns the newest LSN that the cache is known to have published.
    pub fn get_visible_lsn(&mut self) -> Lsn {
        self.observe_position();
        self.published_lsn
    }

    /// Returns the cache, if it has published `lsn` and this reader may still use it.
    #[inline(always)]
    fn find_cache(&mut self, lsn: Lsn) -> Option<&AttachedCache> {
        if lsn > self.published_lsn && !self.observe_lsn(lsn) {
            return None;
        }
        self.cache.as_ref().filter(|cache| cache.count_revocations() == self.revocation_count)
    }

    /// Returns whether the visible LSN has reached `lsn`.
    #[cold]
    #[inline(never)]
    fn observe_lsn(&mut self, lsn: Lsn) -> bool {
        self.observe_position() && lsn <= self.published_lsn
    }

    /// Returns the LSN of `position` for a session with `token`, unless only the node can choose it.
    #[inline]
    pub fn choose_lsn(&mut self, position: Position, token: Lsn) -> Option<Lsn> {
        let (lsn, min_lsn) = match position {
            Position::Latest => return None,
            Position::Min(min_lsn) => {
                // The LSN must be read after the freshness, which vouches only for those from its own.
                if !self.cache.as_ref()?.is_fresh() || !self.observe_position() {
                    return None;
                }
                (self.published_lsn, min_lsn)
            }
            Position::At(lsn) => (lsn, Lsn(0)),
        };
        let cache = self.find_cache(lsn.max(min_lsn).max(token))?;
        let are_tokens_valid = cache.is_token_valid(token) && cache.is_token_valid(min_lsn);
        (position.accepts_lsn(lsn, token) && are_tokens_valid && cache.is_readable(lsn))
            .then_some(lsn)
    }

    /// Counts hits for the node's metrics.
    #[inline(always)]
    pub fn count_hits(&mut self, hit_count: u64) {
        self.unreported_hits.0 += hit_count;
        if self.unreported_hits.0 >= HIT_REPORT_COUNT {
            self.report_hits();
        }
    }

    #[cold]
    fn report_hits(&mut self) {
        let hit_count = std::mem::take(&mut self.unreported_hits.0);
        if let Some(cache) = self.cache.as_ref().filter(|_| hit_count > 0) {
            cache.report_hits(hit_count);
        }
    }

    pub fn contains_page(&self, page: PageId) -> bool {
        self.cache.as_ref().is_some_and(|cache| cache.contains_page(page))
    }

    #[inline(always)]
    pub fn read_page(
        &mut self,
        lsn: Lsn,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        self.find_cache(lsn)?.try_read(lsn, page, offset, output)
    }

    pub fn read_scanned_page(
        &mut self,
        lsn: Lsn,
        page: PageId,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        self.find_cache(lsn)?.try_read_scanned(lsn, page, offset, output)
    }

    /// Copies the hits among `slices`, which fit the buffers, and reports the others in order.
    #[inline]
    pub fn read_batch(
        &mut self,
        lsn: Lsn,
        slices: &[Slice],
        output: &mut [u8],
        page_lsns: &mut [Lsn],
        mut report_miss: impl FnMut(Miss),
    ) {
        let cache = self.find_cache(lsn);
        let mut index = 0;
        let mut output_offset = 0;
        for chunk in slices.chunks(PIPELINE_WIDTH) {
            if let Some(cache) = cache.filter(|_| chunk.len() > 1) {
                cache.prefetch_slices(chunk.iter().map(|&Slice { page, offset, length }| {
                    porthold_cache::Slice { page, offset, length }
                }));
            }
            for &slice in chunk {
                let bytes = &mut output[output_offset..][..slice.length];
                match cache.and_then(|cache| cache.try_read(lsn, slice.page, slice.offset, bytes)) {
                    Some(page_lsn) => page_lsns[index] = page_lsn,
                    None => report_miss(Miss { slice, index, output_offset }),
                }
                index += 1;
                output_offset += slice.length;
            }
        }
    }
}
