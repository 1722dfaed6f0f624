//! Plans the read of a page, and builds the copy from its bytes.

use bytes::Bytes;
use porthold_cache::PageCopy;
use porthold_core::{Lsn, PageChanges, PageId, PageRequest};

use super::Store;
use crate::format::{decode_chunk, decode_records, decode_slot};
use crate::journal::SegmentIds;
use crate::layout::SlotId;
use crate::metrics::Counter;

/// Bytes of the file.
#[derive(Clone)]
pub(crate) enum Extent {
    /// They are in memory, or empty.
    Buffered(Bytes),
    Stored {
        offset: u64,
        length: usize,
    },
}

/// What the store held of a page at one position. It stays exact whatever the store does next.
pub(crate) struct ReadPlan {
    pub image: Extent,
    pub chunk: Extent,
    page: PageId,
    slot: SlotId,
    position: usize,
    ids: SegmentIds,
    /// The encoded records that follow those of the chunk.
    newer_records: Bytes,
    through_lsn: Lsn,
}

/// The bytes of a read were not the expected ones.
#[derive(Debug)]
pub(crate) struct DamagedCopy;

impl ReadPlan {
    /// Returns the copy, given the bytes of the two extents, or `None` if it is too new.
    pub fn build_copy(&self, slot: Bytes, chunk: &Bytes) -> Result<Option<PageCopy>, DamagedCopy> {
        let &Self { page, through_lsn, ids, .. } = self;
        let image = decode_slot(slot, ids.image_id, page).ok_or(DamagedCopy)?;
        if image.page_lsn > through_lsn {
            return Ok(None);
        }
        let mut records = Vec::new();
        if !chunk.is_empty() {
            let spilled = decode_chunk(chunk, ids.record_id, self.position).ok_or(DamagedCopy)?;
            decode_records(&chunk.slice_ref(spilled), &mut records).ok_or(DamagedCopy)?;
            // It may fold changes on both sides of `through_lsn`.
            if records.first().is_some_and(|record| record.lsn > through_lsn) {
                return Ok(None);
            }
        }
        decode_records(&self.newer_records, &mut records).ok_or(DamagedCopy)?;
        let after_lsn = image.page_lsn;
        records.retain(|record| after_lsn < record.lsn && record.lsn <= through_lsn);
        let changes = PageChanges { page, after_lsn, through_lsn, records };
        Ok(Some(PageCopy { image, later_changes: Some(changes) }))
    }
}

impl Store {
    /// Returns `None` if the store has no copy that `request` could use.
    pub fn plan_read(&self, request: &PageRequest) -> Option<ReadPlan> {
        let through_lsn = self.position.lsn.min(request.request_lsn);
        if through_lsn < request.not_modified_since {
            return None;
        }
        let slot = self.index.find_slot(request.page)?;
        let (segment_index, position) = self.layout.split_slot(slot);
        let length = self.layout.count_slot_bytes();
        let offset = self.layout.locate_image_area(segment_index) + (position * length) as u64;
        let image = match self.find_staged_slot(slot) {
            Some(bytes) => Extent::Buffered(bytes.clone()),
            None => Extent::Stored { offset, length },
        };
        let chunk = self.locate_spilled_bytes(segment_index, self.locate_chunk(slot));
        self.counters.increment(Counter::Reads);
        self.counters.add(Counter::SpilledReads, matches!(chunk, Extent::Stored { .. }).into());
        let segment = &self.segments[segment_index];
        let mut newer_records = Vec::new();
        for record in segment.records.list_slot_records(position) {
            newer_records.extend_from_slice(record);
        }
        Some(ReadPlan {
            image,
            chunk,
            page: request.page,
            slot,
            position,
            ids: segment.ids,
            newer_records: newer_records.into(),
            through_lsn,
        })
    }

    /// Drops the page of a read that failed, unless a spill or an eviction has overwritten its bytes.
    pub fn handle_failed_read(&mut self, plan: &ReadPlan) {
        if self.segments[self.layout.split_slot(plan.slot).0].ids == plan.ids {
            self.counters.increment(Counter::FailedReads);
            self.remove_slot(plan.slot);
        }
    }
}
