//! The proof that a position belongs to the log's history (invariant 12).
//!
//! A restore repeats a database's identity, epoch numbers and LSNs, but not its [`EpochId`]s, which
//! are random. One writer appends one sequence of records after one prefix, so an epoch's id and an
//! LSN identify every record up to that LSN.

use std::sync::Arc;

use crate::{Error, Lsn, LsnGaps, Result};

/// The random identity of one epoch. The epochs in version 1 files have none, and count as one
/// epoch from LSN 0 with the id 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct EpochId(pub u64);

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

/// The latest epochs of one history, oldest first, and all of its gaps. Clones share them.
///
/// The last epoch has no end here. So a lineage describes only the LSNs up to the log's end at the
/// time that it was read, and its user checks that bound.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage(Arc<[EpochStart]>, LsnGaps);

impl Lineage {
    /// Returns the epochs, oldest first.
    pub fn epochs(&self) -> &[EpochStart] {
        &self.0
    }

    /// Returns the LSNs that restores have skipped. Each gap starts an epoch.
    pub fn gaps(&self) -> &LsnGaps {
        &self.1
    }

    /// Returns this lineage with `gaps` in place of its own.
    pub fn with_gaps(self, gaps: LsnGaps) -> Self {
        Self(self.0, gaps)
    }

    /// Returns this lineage as it continues with `epoch`, without the epochs that start no earlier.
    pub fn with_epoch(&self, epoch: EpochStart) -> Self {
        let earlier = self.0.iter().take_while(|earlier| earlier.after_lsn < epoch.after_lsn);
        Self(earlier.copied().chain([epoch]).collect(), self.1.clone())
    }

    /// Returns the position of `lsn`, or `None` if it is older than the first epoch.
    pub fn locate(&self, lsn: Lsn) -> Option<LogPosition> {
        if lsn == Lsn(0) {
            return Some(LogPosition::default());
        }
        let index = self.0.partition_point(|epoch| epoch.after_lsn < lsn).checked_sub(1)?;
        Some(LogPosition { epoch_id: self.0[index].id, lsn })
    }

    /// Returns the id of the epoch of `lsn`.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] if `lsn` is older than the first epoch.
    pub fn find_epoch_id(&self, lsn: Lsn) -> Result<EpochId> {
        let horizon = self.0.first().map_or(lsn, |epoch| epoch.after_lsn);
        Ok(self.locate(lsn).ok_or(Error::TooOld { lsn, horizon })?.epoch_id)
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
        Self(epochs.into_iter().collect(), LsnGaps::default())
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
    fn position_before_the_first_epoch_is_neither_proved_nor_refuted() {
        let position = LogPosition { epoch_id: EpochId(7), lsn: Lsn(100) };
        for lineage in [create_lineage(&[(100, 7)]), Lineage::default()] {
            assert!(!lineage.contains(position) && !lineage.contradicts(position));
            assert!(lineage.contains(LogPosition::default()));
        }
    }
}
