//! Chooses which loaded pages are written.
//!
//! | The tier is | Admits |
//! |---|---|
//! | Under half full | Every page |
//! | Fuller | Pages outside scans |
//! | Evicting pages that are still valid | Such pages that it recently rejected |

use porthold_core::{PageId, PageImage};
use rand::Rng;

use super::Store;
use super::index::hash_page;
use crate::budget::WritePurpose;
use crate::layout::{Layout, SlotId};
use crate::metrics::Counter;

/// A page that the cache loaded.
pub(crate) struct Candidate {
    pub image: PageImage,
    /// Whether it is part of a sequential scan.
    pub is_scan: bool,
}

pub(super) struct Admission {
    /// A direct-mapped table of the hashes of recently rejected pages. An empty entry is 0.
    fingerprints: Box<[u8]>,
    /// The sequence number of the last evicted segment, if it was evicted for its age and not as garbage.
    pub evicted_sequence: Option<u64>,
    /// Set from a failed write until the disk is tried again.
    is_suspended: bool,
}

impl Admission {
    pub fn new(layout: &Layout) -> Self {
        let fingerprints = bytemuck::zeroed_slice_box(layout.count_slots().div_ceil(2));
        Self { fingerprints, evicted_sequence: None, is_suspended: false }
    }

    /// Returns whether `page` had a recent load. An entry is replaced only half of the time, or else two
    /// pages that share one and are read in turn would never be admitted.
    fn record_load(&mut self, page: PageId, random: &mut impl Rng) -> bool {
        let hash = hash_page(page);
        let fingerprint = (hash as u8).max(1);
        let index = (hash >> 8) as usize % self.fingerprints.len();
        let entry = &mut self.fingerprints[index];
        let is_repeated = *entry == fingerprint;
        if is_repeated {
            *entry = 0;
        } else if *entry == 0 || random.random() {
            *entry = fingerprint;
        }
        is_repeated
    }
}

impl Store {
    pub fn suspend_admission(&mut self, is_suspended: bool) {
        self.admission.is_suspended = is_suspended;
    }

    pub(super) fn consider_image(&mut self, candidate: &Candidate) {
        let page = candidate.image.page;
        let old_slot = self.index.find_slot(page);
        let is_selected = match old_slot {
            Some(slot) => self.should_rewrite(slot, candidate),
            None => self.should_admit(candidate),
        };
        let is_written = is_selected
            && !self.admission.is_suspended
            && self.budget.allows_write(WritePurpose::Image, self.layout.count_slot_bytes())
            && self.stage_image(&candidate.image);
        match (old_slot, is_written) {
            (None, true) => self.counters.increment(Counter::AdmittedPages),
            (None, false) => self.counters.increment(Counter::RejectedPages),
            (Some(_), true) => self.counters.increment(Counter::RewrittenPages),
            (Some(_), false) => {}
        }
    }

    fn should_admit(&mut self, candidate: &Candidate) -> bool {
        let is_evicting = self.admission.evicted_sequence.is_some();
        if candidate.is_scan {
            return !is_evicting && self.page_count < self.layout.count_slots() / 2;
        }
        !is_evicting || self.admission.record_load(candidate.image.page, &mut self.random)
    }

    /// Writing a page again while the cache has its image spares the tier a garbage collector that reads.
    fn should_rewrite(&self, slot: SlotId, candidate: &Candidate) -> bool {
        let (segment_index, position) = self.layout.split_slot(slot);
        let segment = &self.segments[segment_index];
        let is_near_eviction = |evicted_sequence: u64| {
            segment.ids.sequence <= evicted_sequence + self.segments.len() as u64 / 4
        };
        if !candidate.is_scan && self.admission.evicted_sequence.is_some_and(is_near_eviction) {
            return true;
        }
        let memory_bytes: usize =
            segment.records.list_slot_records(position).map(<[u8]>::len).sum();
        self.locate_chunk(slot).len() + memory_bytes >= self.layout.get_max_slot_record_bytes() / 4
    }
}
