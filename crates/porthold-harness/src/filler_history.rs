//! Adds filler commits to the history, as if a load thread had sent them.

use porthold_cluster::Filler;
use porthold_core::Lsn;
use smallvec::SmallVec;

use crate::history::{CommitOutcome, CommitRecord, Recorder, Timing};
use crate::layout::CommitNumber;
use crate::load::{LoadState, WatermarkGuard};

/// The commits of one `lag` fault.
pub struct FillerHistory<'a> {
    /// The filler before its first commit.
    start: Filler,
    since_lsn: u64,
    load: &'a LoadState,
    recorder: &'a mut Recorder<CommitRecord>,
    /// Indexed from `start.next_index`.
    is_acknowledged: Vec<bool>,
    _watermark: WatermarkGuard,
}

impl<'a> FillerHistory<'a> {
    pub fn new(
        start: Filler,
        load: &'a LoadState,
        recorder: &'a mut Recorder<CommitRecord>,
    ) -> Self {
        let _watermark = load.hold_watermark();
        let since_lsn = load.get_acknowledged_lsn();
        Self { start, since_lsn, load, recorder, is_acknowledged: Vec::new(), _watermark }
    }

    /// Records the acknowledged commits from `first_index` on.
    pub fn record_batch(&mut self, first_index: u64, lsns: &[Lsn]) {
        let now_us = self.load.clock.get_real_us();
        for (index, &Lsn(lsn)) in (first_index..).zip(lsns) {
            self.record_commit(index, CommitOutcome::Committed { lsn }, now_us);
            let position = (index - self.start.next_index) as usize;
            self.is_acknowledged.resize(self.is_acknowledged.len().max(position + 1), false);
            self.is_acknowledged[position] = true;
        }
        self.load.record_acknowledged_lsn(lsns.last().map_or(0, |lsn| lsn.0));
    }

    /// Records every other commit below `end_index` as unsettled.
    pub fn record_unacknowledged(mut self, end_index: u64) {
        for (position, index) in (self.start.next_index..end_index).enumerate() {
            if self.is_acknowledged.get(position) != Some(&true) {
                self.record_commit(index, CommitOutcome::Unsettled, 0);
            }
        }
    }

    fn record_commit(&mut self, index: u64, outcome: CommitOutcome, finished_us: u64) {
        let mut pages = SmallVec::from(self.start.get_commit(index).writes.map(|(page, _)| page.0));
        pages.sort_unstable();
        pages.dedup();
        self.recorder.append_record(&CommitRecord {
            timing: Timing { finished_us, ..Timing::default() },
            number: CommitNumber::from_filler_index(index),
            outcome,
            since_lsn: self.since_lsn,
            discarded_lsn: None,
            pages,
        });
    }
}

impl Drop for FillerHistory<'_> {
    fn drop(&mut self) {
        self.recorder.flush_block();
    }
}
