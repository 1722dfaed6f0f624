//! The proof that a position belongs to the log's history (invariant 12).
//!
//! A restore repeats a database's identity, epoch numbers and LSNs, but not its [`EpochId`]s, which
//! are random. One writer appends one sequence of records after one prefix, so an epoch's id and an
//! LSN identify every record up to that LSN.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::{Error, Lsn, LsnGaps, Result};

/// The random identity of one epoch. The epochs in version 1 files have none, and count as one
/// epoch from LSN 0 with the id 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct EpochId(pub u64);

impl EpochId {
    /// The bits that every epoch shares with the last deliberate restore before it. So a position
    /// names its restore wherever it is stored.
    const RESTORE_BITS: u64 = u64::MAX << 40;

    /// Returns this random id as that of an epoch after the restore whose epoch is `restore_id`.
    /// A `restore_id` of 0 means that the log was never restored.
    #[must_use]
    pub fn with_restore(self, restore_id: Self) -> Self {
        let mask = if restore_id.0 == 0 { 0 } else { Self::RESTORE_BITS };
        Self(self.0 & !mask | restore_id.0 & mask)
    }

    /// Returns whether this epoch is from before the restore `restore_id`.
    pub fn precedes_restore(self, restore_id: Self) -> bool {
        self.with_restore(restore_id) != self
    }
}

/// An LSN in one history. The default is the empty log, with which every history starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogPosition {
    /// The epoch that wrote the log's last byte below `lsn`.
    pub epoch_id: EpochId,
    /// The LSN.
    pub lsn: Lsn,
}

/// The start of an epoch, which covers the LSNs from above `after_lsn` through the next one's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochStart {
    /// The LSN at which the previous epoch ended.
    pub after_lsn: Lsn,
    /// The epoch's id.
    pub id: EpochId,
}

/// Consecutive epochs of one history, oldest first, and all of its gaps.
///
/// A lineage, its clones and their continuations share one list. So cloning, comparing and adding
/// an epoch take constant amortized time.
///
/// The last epoch has no end here. So a lineage describes only the LSNs up to the log's end at the
/// time that it was read, and its user checks that bound.
#[derive(Clone, Default)]
pub struct Lineage {
    /// Append-only.
    epochs: Arc<RwLock<Vec<EpochStart>>>,
    /// This lineage's part of `epochs`.
    range: Range<usize>,
    /// A copy of the last epoch, so that most lookups take no lock.
    last: Option<EpochStart>,
    gaps: LsnGaps,
}

impl Lineage {
    /// Returns the oldest epoch.
    pub fn get_first_epoch(&self) -> Option<EpochStart> {
        self.epochs.read()[self.range.clone()].first().copied()
    }

    /// Returns the newest epoch.
    pub fn get_last_epoch(&self) -> Option<EpochStart> {
        self.last
    }

    /// Returns the number of epochs.
    pub fn count_epochs(&self) -> usize {
        self.range.len()
    }

    /// Returns whether there is no epoch.
    pub fn is_empty(&self) -> bool {
        self.last.is_none()
    }

    /// Returns a copy of the epochs, oldest first.
    pub fn list_epochs(&self) -> Vec<EpochStart> {
        self.epochs.read()[self.range.clone()].to_vec()
    }

    /// Returns the gaps of the history (invariant 15).
    pub fn gaps(&self) -> &LsnGaps {
        &self.gaps
    }

    /// Returns this lineage with `gaps` instead of its own.
    #[must_use]
    pub fn with_gaps(self, gaps: LsnGaps) -> Self {
        Self { gaps, ..self }
    }

    /// Returns this lineage as it continues with `epoch`, without the epochs that start no earlier.
    #[must_use]
    pub fn with_epoch(&self, epoch: EpochStart) -> Self {
        let Range { start, end } = self.keep_through(epoch.after_lsn).range;
        let mut epochs = self.epochs.write();
        if end == epochs.len() {
            epochs.push(epoch);
        }
        // A copy starts a fork, or frees the list once most of it is unused.
        if epochs[end] != epoch || start > epochs.len() / 2 {
            return Self::from_iter(epochs[start..end].iter().copied().chain([epoch]))
                .with_gaps(self.gaps.clone());
        }
        Self { range: start..end + 1, last: Some(epoch), ..self.clone() }
    }

    /// Returns this lineage as it continues with each epoch of `later`. No epoch may be missing
    /// between the two.
    #[must_use]
    pub fn with_lineage(&self, later: &Self) -> Self {
        later.list_epochs().into_iter().fold(self.clone(), |joined, epoch| joined.with_epoch(epoch))
    }

    /// Returns the epochs up to that of `lsn`.
    #[must_use]
    pub fn keep_through(&self, lsn: Lsn) -> Self {
        self.select_range(0..self.count_epochs_through(lsn))
    }

    /// Returns the epochs from that of `lsn` on.
    #[must_use]
    pub fn keep_from(&self, lsn: Lsn) -> Self {
        self.select_range(self.count_epochs_through(lsn).saturating_sub(1)..self.count_epochs())
    }

    /// Returns at most the last `epoch_count` epochs.
    #[must_use]
    pub fn keep_last(&self, epoch_count: usize) -> Self {
        self.select_range(self.count_epochs().saturating_sub(epoch_count)..self.count_epochs())
    }

    fn count_epochs_through(&self, lsn: Lsn) -> usize {
        self.epochs.read()[self.range.clone()].partition_point(|epoch| epoch.after_lsn < lsn)
    }

    fn select_range(&self, indexes: Range<usize>) -> Self {
        let range = self.range.start + indexes.start..self.range.start + indexes.end;
        let last = self.epochs.read()[range.clone()].last().copied();
        Self { range, last, ..self.clone() }
    }

    /// Returns the position of `lsn`, or `None` if it is older than the first epoch.
    pub fn locate(&self, lsn: Lsn) -> Option<LogPosition> {
        if lsn == Lsn(0) {
            return Some(LogPosition::default());
        }
        let last = self.last?;
        let epoch = if last.after_lsn < lsn { last } else { self.keep_through(lsn).last? };
        Some(LogPosition { epoch_id: epoch.id, lsn })
    }

    /// Returns the id of the epoch of `lsn`.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] if `lsn` is older than the first epoch.
    pub fn find_epoch_id(&self, lsn: Lsn) -> Result<EpochId> {
        self.locate(lsn).map(|position| position.epoch_id).ok_or_else(|| Error::TooOld {
            lsn,
            horizon: self.get_first_epoch().map_or(lsn, |epoch| Lsn(epoch.after_lsn.0 + 1)),
        })
    }

    /// Returns whether `position` provably belongs to this history.
    pub fn contains(&self, position: LogPosition) -> bool {
        self.locate(position.lsn) == Some(position)
    }

    /// Returns whether `position` provably belongs to another history.
    pub fn contradicts(&self, position: LogPosition) -> bool {
        self.locate(position.lsn).is_some_and(|own| own != position)
    }
}

impl FromIterator<EpochStart> for Lineage {
    /// Collects epochs that ascend by `after_lsn`.
    fn from_iter<T: IntoIterator<Item = EpochStart>>(epochs: T) -> Self {
        let epochs = Vec::from_iter(epochs);
        let (range, last) = (0..epochs.len(), epochs.last().copied());
        Self { epochs: Arc::new(epochs.into()), range, last, gaps: LsnGaps::default() }
    }
}

impl PartialEq for Lineage {
    /// The id of the last epoch identifies every epoch before it.
    fn eq(&self, other: &Self) -> bool {
        (self.last, self.count_epochs()) == (other.last, other.count_epochs())
            && self.get_first_epoch() == other.get_first_epoch()
            && self.gaps == other.gaps
    }
}

impl Eq for Lineage {}

impl std::fmt::Debug for Lineage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("Lineage").field("epoch_count", &self.count_epochs()))
            .field("first", &self.get_first_epoch())
            .field("last", &self.last)
            .field("gaps", &self.gaps)
            .finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lineage(epochs: &[(u64, u64)]) -> Lineage {
        let create_epoch = |&(lsn, id)| EpochStart { after_lsn: Lsn(lsn), id: EpochId(id) };
        epochs.iter().map(create_epoch).collect()
    }

    #[test]
    fn restored_history_shares_only_the_positions_up_to_the_fork() {
        let original = create_lineage(&[(0, 7), (100, 8), (400, 9)]);
        let restored = original.with_epoch(EpochStart { after_lsn: Lsn(250), id: EpochId(5) });
        assert_eq!(restored, create_lineage(&[(0, 7), (100, 8), (250, 5)]));
        for lsn in 0..500 {
            let position = original.locate(Lsn(lsn)).unwrap();
            assert_eq!(restored.contains(position), lsn <= 250, "lsn={lsn}");
            assert_eq!(restored.contradicts(position), lsn > 250, "lsn={lsn}");
        }
    }

    #[test]
    fn forks_and_parts_leave_the_lineage_that_they_share_unchanged() {
        let original = create_lineage(&[(0, 7), (100, 8), (400, 9)]);
        let [left, right] =
            [1, 2].map(|id| original.with_lineage(&create_lineage(&[(400, 9), (500, id)])));
        for (lineage, expected) in [
            (left.keep_from(Lsn(400)), &[(100, 8), (400, 9), (500, 1)][..]),
            (right.keep_from(Lsn(401)), &[(400, 9), (500, 2)]),
            (right.keep_through(Lsn(400)), &[(0, 7), (100, 8)]),
            (left.keep_last(1), &[(500, 1)]),
            (original.keep_through(Lsn(0)), &[]),
            (original.keep_last(9), &[(0, 7), (100, 8), (400, 9)]),
        ] {
            assert_eq!(lineage.list_epochs(), create_lineage(expected).list_epochs());
            assert_eq!(lineage, create_lineage(expected));
        }
    }

    #[test]
    fn sliding_window_copies_each_epoch_at_most_twice_and_frees_the_old_ones() {
        let (mut lineage, mut copied_count) = (Lineage::default(), 0);
        for number in 0..10_000 {
            let epoch = EpochStart { after_lsn: Lsn(number), id: EpochId(number) };
            let next = lineage.with_epoch(epoch).keep_last(100);
            if !Arc::ptr_eq(&next.epochs, &lineage.epochs) {
                copied_count += next.count_epochs();
            }
            lineage = next;
            assert!(lineage.epochs.read().len() <= 210);
        }
        assert!(copied_count <= 20_000, "copied_count={copied_count}");
    }

    #[test]
    fn epoch_precedes_every_restore_but_its_own() {
        let [id, first, second] = [1, 2, 3].map(|byte| EpochId(u64::from_le_bytes([byte; 8])));
        assert!(!id.precedes_restore(EpochId(0)) && id.precedes_restore(first));
        let later = id.with_restore(first);
        assert!(later != first && !later.precedes_restore(first) && later.precedes_restore(second));
    }

    #[test]
    fn position_before_the_first_epoch_is_neither_proved_nor_refuted() {
        let position = LogPosition { epoch_id: EpochId(7), lsn: Lsn(100) };
        for lineage in [create_lineage(&[(100, 7)]), Lineage::default()] {
            assert!(!lineage.contains(position) && !lineage.contradicts(position));
            assert!(lineage.contains(LogPosition::default()));
        }
    }
}
