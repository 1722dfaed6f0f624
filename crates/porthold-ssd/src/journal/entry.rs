//! The journal's entries. Each starts with its kind (1 byte) and the index of its slot or segment (4).

use bytes::{Buf, BufMut};
use porthold_core::{Lsn, PageId};

use crate::format::{encode_record, split_record};
use crate::layout::SlotId;

const SEGMENT: u8 = 1;
const INSERT: u8 = 2;
const RECORD: u8 = 3;
const REMOVE: u8 = 4;
const RESUME: u8 = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SegmentIds {
    /// Is in each of its slots. It is drawn when the segment is opened.
    pub image_id: u64,
    /// Is in each chunk of its record area. It is drawn for each spill.
    pub record_id: u64,
    /// Segments are numbered from 1 as they are opened. An unused one has 0.
    pub sequence: u64,
}

/// For each slot of a segment: its page, if it has one, and the end of its chunk in record units.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SlotTable<'a>(pub &'a [u8]);

impl<'a> SlotTable<'a> {
    const ROW_BYTES: usize = 10;
    /// Not a page id, since those are below a `u64` count.
    const NO_PAGE: u64 = u64::MAX;

    pub fn encode_row(page: Option<PageId>, record_end: u16, output: &mut Vec<u8>) {
        output.put_u64_le(page.map_or(Self::NO_PAGE, |page| page.0));
        output.put_u16_le(record_end);
    }

    pub fn list_rows(self) -> impl Iterator<Item = (Option<PageId>, u16)> + 'a {
        self.0.chunks_exact(Self::ROW_BYTES).map(|mut row| {
            let page = row.get_u64_le();
            ((page != Self::NO_PAGE).then_some(PageId(page)), row.get_u16_le())
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Entry<'a> {
    /// The whole state of a segment, which has no records in memory.
    Segment {
        segment_index: usize,
        ids: SegmentIds,
        slots: SlotTable<'a>,
    },
    Insert {
        slot: SlotId,
        page: PageId,
    },
    Record {
        slot: SlotId,
        lsn: Lsn,
        record: &'a [u8],
    },
    Remove {
        slot: SlotId,
    },
    /// The later entries are of a process that replayed the blocks from `start_offset`. They lack the changes
    /// of the segments that were last listed before that. Its index is 0.
    Resume {
        start_offset: u64,
    },
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn encode(self, output: &mut Vec<u8>) {
        let (kind, index) = match self {
            Self::Segment { segment_index, .. } => (SEGMENT, segment_index as u32),
            Self::Insert { slot, .. } => (INSERT, slot.0),
            Self::Record { slot, .. } => (RECORD, slot.0),
            Self::Remove { slot } => (REMOVE, slot.0),
            Self::Resume { .. } => (RESUME, 0),
        };
        output.push(kind);
        output.extend_from_slice(&index.to_le_bytes());
        match self {
            Self::Segment { ids, slots, .. } => {
                output.put_u64_le(ids.image_id);
                output.put_u64_le(ids.record_id);
                output.put_u64_le(ids.sequence);
                output.put_slice(slots.0);
            }
            Self::Insert { page, .. } => output.put_u64_le(page.0),
            Self::Record { lsn, record, .. } => encode_record(lsn, record, output),
            Self::Remove { .. } => {}
            Self::Resume { start_offset } => output.put_u64_le(start_offset),
        }
    }

    /// Removes the first entry of `rest`. The caller checks its indexes.
    pub fn split_first(rest: &mut &'a [u8], segment_slot_count: usize) -> Option<Self> {
        let kind = rest.try_get_u8().ok()?;
        let index = rest.try_get_u32_le().ok()?;
        let slot = SlotId(index);
        match kind {
            SEGMENT => {
                let ids = SegmentIds {
                    image_id: rest.try_get_u64_le().ok()?,
                    record_id: rest.try_get_u64_le().ok()?,
                    sequence: rest.try_get_u64_le().ok()?,
                };
                let slots = SlotTable(rest.split_off(..segment_slot_count * SlotTable::ROW_BYTES)?);
                Some(Self::Segment { segment_index: index as usize, ids, slots })
            }
            INSERT => {
                let page = rest.try_get_u64_le().ok()?;
                (page != SlotTable::NO_PAGE).then_some(Self::Insert { slot, page: PageId(page) })
            }
            RECORD => split_record(rest).map(|(lsn, record)| Self::Record { slot, lsn, record }),
            REMOVE => Some(Self::Remove { slot }),
            RESUME => Some(Self::Resume { start_offset: rest.try_get_u64_le().ok()? }),
            _ => None,
        }
    }
}
