//! The cache's events, until the tier's thread takes them.

use std::ops::Range;

use porthold_core::{Change, Lineage, LogPosition, Lsn, PageId, PageRange};

use crate::store::Candidate;

/// The images may share larger allocations, and the disk could not write more of them in time.
const MAX_CANDIDATE_COUNT: usize = 1024;
/// A full queue turns its changes into removals only if they are this fraction of it, which amortizes the scan.
const MIN_DROPPED_FRACTION: usize = 8;

enum Target {
    /// With the range of its record in [`ChangeQueue::records`].
    Page(PageId, Range<u32>),
    Discard(PageRange),
}

#[derive(Default)]
pub(crate) struct ChangeQueue {
    changes: Vec<(Lsn, Target)>,
    records: Vec<u8>,
}

impl ChangeQueue {
    fn count_bytes(&self) -> usize {
        size_of_val(&self.changes[..]) + self.records.len()
    }

    fn push_change(&mut self, change: Change<'_>) {
        let target = match change {
            Change::Page { page, record, .. } => {
                let start = self.records.len() as u32;
                self.records.extend_from_slice(record);
                Target::Page(page, start..self.records.len() as u32)
            }
            Change::Discard { range, .. } => Target::Discard(range),
        };
        self.changes.push((change.lsn(), target));
    }

    pub fn list_changes(&self) -> impl DoubleEndedIterator<Item = Change<'_>> {
        self.changes.iter().map(|&(lsn, ref target)| match *target {
            Target::Page(page, ref range) => {
                let record = &self.records[range.start as usize..range.end as usize];
                Change::Page { lsn, page, record }
            }
            Target::Discard(range) => Change::Discard { lsn, range },
        })
    }

    /// Removes the changes at or below `lsn`, and returns them.
    fn split_through(&mut self, lsn: Lsn) -> Self {
        let count = self.changes.partition_point(|&(change_lsn, _)| change_lsn <= lsn);
        // The next batch is probably as large, and must not grow under the cache's lock.
        let mut later = Self {
            changes: Vec::with_capacity(2 * self.changes.len().min(4096)),
            records: Vec::with_capacity(2 * self.records.len().min(256 << 10)),
        };
        for change in self.list_changes().skip(count) {
            later.push_change(change);
        }
        self.changes.truncate(count);
        std::mem::replace(self, later)
    }
}

/// The pages of changes that did not fit in the queue. The store drops them, even before their publication.
#[derive(Default)]
pub(crate) struct Removals {
    pub pages: Vec<PageId>,
    pub ranges: Vec<PageRange>,
}

impl Removals {
    fn count_bytes(&self) -> usize {
        size_of_val(&self.pages[..]) + size_of_val(&self.ranges[..])
    }

    fn push_change(&mut self, change: Change<'_>) {
        match change {
            Change::Page { page, .. } => self.pages.push(page),
            Change::Discard { range, .. } => self.ranges.push(range),
        }
    }
}

/// What the store must do next.
pub(crate) enum Step {
    /// Nothing has happened.
    Wait,
    Clear,
    Remove(Removals),
    /// Read the log through `position`, which is in `lineage`.
    CatchUp {
        position: LogPosition,
        lineage: Lineage,
    },
    Advance {
        candidates: Vec<Candidate>,
        changes: ChangeQueue,
        position: LogPosition,
    },
}

pub(crate) struct Inbox {
    /// Every applied change above `start_lsn` and `removed_lsn`. A store below `start_lsn` must read the log.
    changes: ChangeQueue,
    /// The other changes above `start_lsn`, until the store takes them.
    removals: Removals,
    /// An image that is older than this may lack a change that became a removal.
    removed_lsn: Lsn,
    max_queued_bytes: usize,
    start_lsn: Lsn,
    candidates: Vec<Candidate>,
    published_lsn: Lsn,
    lineage: Option<Lineage>,
    /// Set from a lineage that omits the published position until the next skip.
    has_diverged: bool,
    must_clear: bool,
    /// Whether the store may be read: it is proved to be in the cache's history, and is following it.
    is_current: bool,
}

impl Inbox {
    pub fn new(max_queued_bytes: usize) -> Self {
        Self {
            changes: ChangeQueue::default(),
            removals: Removals::default(),
            removed_lsn: Lsn(0),
            max_queued_bytes: max_queued_bytes.min(u32::MAX as usize),
            start_lsn: Lsn(0),
            candidates: Vec::new(),
            published_lsn: Lsn(0),
            lineage: None,
            has_diverged: false,
            must_clear: false,
            is_current: false,
        }
    }

    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Returns whether the store's pages are about to be dropped.
    pub fn must_clear(&self) -> bool {
        self.must_clear
    }

    pub fn has_candidates(&self) -> bool {
        !self.candidates.is_empty()
    }

    pub fn has_removals(&self) -> bool {
        self.removals.count_bytes() > 0
    }

    pub fn push_changes(&mut self, changes: &[Change<'_>]) {
        for &change in changes {
            // Every tier of a fleet overflows on the same commit, and must not read it from the log.
            if !self.has_capacity(change)
                && self.is_current
                && self.changes.count_bytes() >= self.max_queued_bytes / MIN_DROPPED_FRACTION
            {
                let queue = std::mem::take(&mut self.changes);
                queue.list_changes().for_each(|change| self.removals.push_change(change));
                self.removed_lsn = change.lsn();
            }
            if !self.has_capacity(change) {
                self.restart_queue(change.lsn());
            } else if change.lsn() > self.start_lsn.max(self.removed_lsn) {
                self.changes.push_change(change);
            } else if change.lsn() > self.start_lsn {
                self.removals.push_change(change);
            }
        }
    }

    fn has_capacity(&self, change: Change<'_>) -> bool {
        let record_bytes = match change {
            Change::Page { lsn, record, .. } if lsn > self.removed_lsn => record.len(),
            _ => 0,
        };
        self.changes.count_bytes() + self.removals.count_bytes() + record_bytes
            <= self.max_queued_bytes
    }

    /// Returns false if it is dropped.
    pub fn push_candidate(&mut self, candidate: Candidate) -> bool {
        let has_room = self.candidates.len() < MAX_CANDIDATE_COUNT;
        if has_room {
            self.candidates.push(candidate);
        }
        has_room
    }

    pub fn publish_lsn(&mut self, lsn: Lsn) {
        self.published_lsn = lsn;
    }

    pub fn skip_to(&mut self, lsn: Lsn, is_history_replaced: bool) {
        if is_history_replaced || self.has_diverged {
            self.request_clear();
        }
        self.has_diverged = false;
        self.published_lsn = lsn;
        self.restart_queue(lsn);
    }

    pub fn set_lineage(&mut self, lineage: &Lineage) {
        let position = self.lineage.as_ref().and_then(|old| old.locate(self.published_lsn));
        if position.is_some_and(|position| !lineage.contains(position)) {
            self.has_diverged = true;
            self.request_clear();
        }
        self.lineage = Some(lineage.clone());
    }

    pub fn request_clear(&mut self) {
        self.must_clear = true;
        self.is_current = false;
        self.candidates.clear();
    }

    /// Leaves the changes through `lsn` to be read from the log.
    fn restart_queue(&mut self, lsn: Lsn) {
        self.start_lsn = lsn;
        self.changes = ChangeQueue::default();
        self.removals = Removals::default();
        self.candidates.clear();
        self.is_current = false;
    }

    /// Returns the next step of a store that is at `store_position`. The caller completes it before it
    /// takes another.
    pub fn take_step(&mut self, store_position: LogPosition) -> Step {
        if std::mem::take(&mut self.must_clear) {
            return Step::Clear;
        }
        if self.has_removals() {
            return Step::Remove(std::mem::take(&mut self.removals));
        }
        // At LSN 0 the log's end is not known yet.
        if self.has_diverged || self.published_lsn == Lsn(0) || self.published_lsn < self.start_lsn
        {
            return Step::Wait;
        }
        let Some(lineage) = &self.lineage else { return Step::Wait };
        let Some(position) = lineage.locate(self.published_lsn) else { return Step::Wait };
        // Invariant 12. A lineage says nothing of the LSNs above the published one.
        if store_position.lsn > position.lsn || !lineage.contains(store_position) {
            tracing::warn!(?store_position, ?position, "the SSD tier is not in the log's history");
            self.is_current = false;
            return Step::Clear;
        }
        if store_position.lsn < self.start_lsn {
            // A lineage that starts above `start_lsn` has no position for it.
            let position = lineage.locate(self.start_lsn).unwrap_or(position);
            return Step::CatchUp { position, lineage: lineage.clone() };
        }
        self.is_current = true;
        if store_position == position && self.candidates.is_empty() {
            return Step::Wait;
        }
        let changes = self.changes.split_through(position.lsn);
        self.start_lsn = position.lsn;
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|candidate| candidate.image.through_lsn >= self.removed_lsn);
        Step::Advance { candidates, changes, position }
    }
}
