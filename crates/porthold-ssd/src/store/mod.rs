//! What the tier holds. It does no I/O: it names each read and write, and is given the result.
//!
//! Invariant: for each page in the index, its slot's image, its chunk in the record area and its records in
//! memory, in this order, are every change to it through `position`. A slot whose record cannot be kept
//! leaves the index. Each change of that state is also appended to the journal.
//!
//! | Module | Job |
//! |---|---|
//! | `index`, `records` | Pages and slots; a segment's records in memory |
//! | `changes` | Follows the log |
//! | `admission`, `images` | Chooses which loaded pages to keep; fills segments, and evicts them |
//! | `read` | Plans a read, and checks its bytes |
//! | `spill` | Moves records to the disk, and keeps the segments listed in the journal |
//! | `replay` | Rebuilds the store from the journal |

mod admission;
mod changes;
mod images;
mod index;
mod read;
mod records;
mod replay;
mod spill;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{LogPosition, PageId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use self::admission::Admission;
pub(crate) use self::admission::Candidate;
use self::images::StagedSegment;
pub(crate) use self::index::PageIndex;
pub(crate) use self::read::{Extent, ReadPlan};
use self::records::RecordBuffer;
pub(crate) use self::spill::SpillPlan;
use self::spill::Sweep;
use crate::budget::WriteBudget;
use crate::config::SsdConfig;
use crate::journal::{BlockAddress, Entry, JournalWriter, SegmentIds, SlotTable};
use crate::layout::{Layout, RECORD_UNIT_BYTES, SlotId};
use crate::metrics::{Counter, Counters};

/// Bytes for [`Disk::write_bytes`](crate::Disk::write_bytes).
pub(crate) struct DiskWrite {
    pub offset: u64,
    pub parts: Vec<Bytes>,
}

#[derive(Default)]
struct Segment {
    ids: SegmentIds,
    /// Its slots that have a page.
    page_count: usize,
    /// The block of its last [`Entry::Segment`].
    listed_at: BlockAddress,
    records: RecordBuffer,
}

pub(crate) struct Store {
    layout: Layout,
    index: Arc<PageIndex>,
    segments: Vec<Segment>,
    /// By slot: where its chunk ends in the record area, in units. It starts where the previous slot's ends.
    record_ends: Box<[u16]>,
    page_count: usize,
    position: LogPosition,
    folds_patches: bool,
    record_memory_bytes: usize,
    max_record_memory_bytes: usize,
    /// The segments that are not yet written in full, oldest first. Only the last can have free slots.
    staged_segments: VecDeque<StagedSegment>,
    /// The segments that are being spilled, each with its new record area once that is built.
    spills: FxHashMap<usize, Option<Bytes>>,
    last_sequence: u64,
    /// No segment below this index is unused.
    first_unused_index: usize,
    admission: Admission,
    sweep: Sweep,
    /// Draws the ids, which must differ from those of every other process that has used the file.
    random: SmallRng,
    counters: Arc<Counters>,
    /// While it is set, only spills that cannot wait are made.
    pub is_catching_up: bool,
    pub journal: JournalWriter,
    pub budget: WriteBudget,
}

impl Store {
    pub fn new(config: &SsdConfig, layout: Layout, seed: u64, now: Instant) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let journal = JournalWriter::new(&layout, random.random());
        Self {
            layout,
            index: Arc::new(PageIndex::new(layout.count_slots())),
            segments: (0..layout.segment_count).map(|_| Segment::default()).collect(),
            record_ends: bytemuck::zeroed_slice_box(layout.count_slots()),
            page_count: 0,
            position: LogPosition::default(),
            folds_patches: config.folds_patches,
            record_memory_bytes: 0,
            max_record_memory_bytes: config.record_memory_bytes as usize,
            staged_segments: VecDeque::new(),
            spills: FxHashMap::default(),
            last_sequence: 0,
            first_unused_index: 0,
            admission: Admission::new(&layout),
            sweep: Sweep::default(),
            random,
            counters: Arc::default(),
            is_catching_up: false,
            journal,
            budget: WriteBudget::new(config.daily_write_bytes, now),
        }
    }

    pub fn get_index(&self) -> &Arc<PageIndex> {
        &self.index
    }

    pub fn get_counters(&self) -> &Arc<Counters> {
        &self.counters
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    pub fn count_pages(&self) -> usize {
        self.page_count
    }

    pub fn count_record_memory_bytes(&self) -> usize {
        self.record_memory_bytes
    }

    /// Drops every page, and returns to the empty log, which is part of every history.
    pub fn clear(&mut self) {
        self.position = LogPosition::default();
        if self.last_sequence == 0 {
            return;
        }
        self.counters.increment(Counter::Clears);
        self.index.clear();
        self.segments.fill_with(Segment::default);
        self.staged_segments.clear();
        self.page_count = 0;
        self.record_memory_bytes = 0;
        self.last_sequence = 0;
        self.first_unused_index = 0;
        self.admission = Admission::new(&self.layout);
        self.sweep = Sweep::default();
        self.journal.restart_chain(self.random.random());
    }

    /// Ends the journal's open block if it has entries, or if `saves_position` and that has changed.
    pub fn seal_block(&mut self, saves_position: bool) {
        let has_moved = self.page_count > 0 && self.journal.get_position() != self.position;
        if self.journal.has_entries() || saves_position && has_moved {
            self.journal.seal_block(self.random.random(), self.position, &mut self.budget);
        }
    }

    /// Gives the empty `slot` to `page`, which has no other.
    fn link_slot(&mut self, slot: SlotId, page: PageId) {
        self.index.insert_page(slot, page);
        self.segments[self.layout.split_slot(slot).0].page_count += 1;
        self.page_count += 1;
    }

    /// Returns whether `slot` had a page. The caller makes sure that the journal says so too.
    fn unlink_slot(&mut self, slot: SlotId) -> bool {
        let was_linked = self.index.remove_slot(slot);
        self.segments[self.layout.split_slot(slot).0].page_count -= usize::from(was_linked);
        self.page_count -= usize::from(was_linked);
        was_linked
    }

    /// Returns whether `slot` had a page.
    fn remove_slot(&mut self, slot: SlotId) -> bool {
        let was_linked = self.unlink_slot(slot);
        if was_linked {
            self.journal.append_entry(Entry::Remove { slot });
        }
        was_linked
    }

    fn remove_overflowed_slot(&mut self, slot: SlotId) {
        let was_linked = self.remove_slot(slot);
        self.counters.add(Counter::OverflowedPages, was_linked.into());
    }

    fn take_records(&mut self, segment_index: usize) -> RecordBuffer {
        let records = std::mem::take(&mut self.segments[segment_index].records);
        self.record_memory_bytes -= records.count_memory_bytes();
        records
    }

    /// Returns the bytes of the chunk of `slot` in its record area.
    fn locate_chunk(&self, slot: SlotId) -> Range<usize> {
        let get_end = |index: usize| usize::from(self.record_ends[index]) * RECORD_UNIT_BYTES;
        let is_first = self.layout.split_slot(slot).1 == 0;
        let start = if is_first { 0 } else { get_end(slot.get_index() - 1) };
        start..get_end(slot.get_index())
    }

    /// Appends the state of a segment that has no records in memory to the journal.
    fn list_segment(&mut self, segment_index: usize) {
        let mut rows = Vec::new();
        for index in self.layout.list_slots(segment_index) {
            let page = self.index.get_page(SlotId(index as u32));
            SlotTable::encode_row(page, self.record_ends[index], &mut rows);
        }
        let segment = &mut self.segments[segment_index];
        assert!(segment.records.is_empty(), "segment_index={segment_index} has records in memory");
        segment.listed_at = self.journal.get_address();
        let slots = SlotTable(&rows);
        self.journal.append_entry(Entry::Segment { segment_index, ids: segment.ids, slots });
    }
}
