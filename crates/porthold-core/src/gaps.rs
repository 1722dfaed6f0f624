//! The LSNs that deliberate restores have skipped (invariant 15).

use std::ops::Range;
use std::sync::Arc;

use crate::{EpochId, Error, Lineage, LogPosition, Lsn, Result};

/// JavaScript numbers are exact up to 2^53. A restore leaves at least 1 TiB of log below that.
pub const MAX_ABOVE_LSN: Lsn = Lsn((1 << 53) - (1 << 40));
/// From 37 to 75 days of log at 30,000 commits a second. At least 127 such gaps fit below 2^53.
const DEFAULT_GAP_LENGTHS: Range<u64> = 1 << 45..1 << 46;

/// Returns the LSN above which a history continues after the restore of a copy that ends at
/// `restored_lsn`: `requested`, or else the end of a large gap whose length `random` selects.
///
/// # Errors
///
/// [`Error::Invalid`] if the result is below `restored_lsn` or above [`MAX_ABOVE_LSN`].
pub fn choose_above_lsn(restored_lsn: Lsn, requested: Option<Lsn>, random: u64) -> Result<Lsn> {
    let Range { start, end } = DEFAULT_GAP_LENGTHS;
    let default_lsn = Lsn(restored_lsn.0.saturating_add(start + random % (end - start)));
    let above_lsn = requested.unwrap_or(default_lsn);
    if !(restored_lsn..=MAX_ABOVE_LSN).contains(&above_lsn) {
        return Err(Error::Invalid(format!(
            "cannot continue above lsn={above_lsn}: --above must be from {restored_lsn}, the \
             copy's end, to {MAX_ABOVE_LSN}, so that LSNs stay below 2^53"
        )));
    }
    Ok(above_lsn)
}

/// The LSNs in `(after_lsn, through_lsn]`, which have no records. A new epoch follows them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LsnGap {
    /// The log's end before the gap.
    pub after_lsn: Lsn,
    /// The LSN through which the restored copy is known to equal the lost history.
    ///
    /// It exceeds `after_lsn` only for an import, which restores the outcomes up to this LSN, but not
    /// the versions of pages. It is below `after_lsn` if the lost history may have replaced the copy's
    /// last records. Those take effect, but their LSNs count as inside the gap.
    pub restored_lsn: Lsn,
    /// The LSN above which the history continues.
    pub through_lsn: Lsn,
}

impl LsnGap {
    fn describe_too_old(self, lsn: Lsn) -> Error {
        Error::TooOld { lsn, horizon: Lsn(self.through_lsn.0.saturating_add(1)) }
    }
}

/// Every gap of one history, oldest first. Clones share them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LsnGaps {
    gaps: Arc<[LsnGap]>,
    min_page_lsn: Lsn,
    /// The end of each epoch that has records above a gap's `restored_lsn`, and before that gap.
    unconfirmed_ends: Arc<[LogPosition]>,
}

impl LsnGaps {
    /// Returns the gaps, oldest first.
    pub fn as_slice(&self) -> &[LsnGap] {
        &self.gaps
    }

    /// Returns the end of the last gap, or 0.
    pub fn get_end_lsn(&self) -> Lsn {
        self.gaps.last().map_or(Lsn(0), |gap| gap.through_lsn)
    }

    /// Returns the LSN at which an import counts as a change of every page, or 0. That is the case if
    /// its backup omits the changed pages that equal unwritten ones.
    pub fn get_min_page_lsn(&self) -> Lsn {
        self.min_page_lsn
    }

    /// Returns these gaps with another [`Self::get_min_page_lsn`].
    #[must_use]
    pub fn with_min_page_lsn(self, min_page_lsn: Lsn) -> Self {
        Self { min_page_lsn, ..self }
    }

    /// Returns these gaps with the `epochs` of the records that a restore kept unconfirmed, which end
    /// at its `after_lsn`.
    #[must_use]
    pub fn with_unconfirmed_epochs(self, epochs: &Lineage, after_lsn: Lsn) -> Self {
        let epochs = epochs.keep_through(after_lsn).list_epochs();
        let end_lsns = epochs.iter().skip(1).map(|epoch| epoch.after_lsn).chain([after_lsn]);
        let ends = (epochs.iter().zip(end_lsns))
            .filter(|(epoch, _)| epoch.id != EpochId(0))
            .map(|(epoch, lsn)| LogPosition { epoch_id: epoch.id, lsn });
        Self {
            unconfirmed_ends: self.unconfirmed_ends.iter().copied().chain(ends).collect(),
            ..self
        }
    }

    /// Returns whether a restore may have dropped the records up to `position`. It needs no lineage.
    pub fn may_be_lost(&self, position: LogPosition) -> bool {
        let is_kept =
            |end: &LogPosition| end.epoch_id == position.epoch_id && position.lsn <= end.lsn;
        self.check_restored(position.lsn).is_err() && !self.unconfirmed_ends.iter().any(is_kept)
    }

    /// Checks that `lsn` names a version of the pages, as for `AT`, a pin or `CHECKLSN`.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] inside a gap, and between 0 and an import's gap: clients hold those LSNs
    /// of the backup's source.
    pub fn check_readable(&self, lsn: Lsn) -> Result<()> {
        if let Some(import) = self.gaps.iter().rfind(|gap| gap.restored_lsn > gap.after_lsn)
            && (Lsn(1)..=import.through_lsn).contains(&lsn)
        {
            return Err(import.describe_too_old(lsn));
        }
        self.check_outside(lsn, |gap| gap.after_lsn.min(gap.restored_lsn))
    }

    /// Checks that no restore has dropped the commits up to `lsn`, as for `SINCE`.
    ///
    /// # Errors
    ///
    /// [`Error::TooOld`] inside a gap and above its [`LsnGap::restored_lsn`].
    pub fn check_restored(&self, lsn: Lsn) -> Result<()> {
        self.check_outside(lsn, |gap| gap.restored_lsn)
    }

    /// Returns the bytes of log in `(after_lsn, through_lsn]`, or 0 if that is empty. Every lag is
    /// computed with it.
    pub fn count_log_bytes(&self, after_lsn: Lsn, through_lsn: Lsn) -> u64 {
        let count_overlap = |gap: &LsnGap| {
            gap.through_lsn.min(through_lsn).0.saturating_sub(gap.after_lsn.max(after_lsn).0)
        };
        let length = through_lsn.0.saturating_sub(after_lsn.0);
        self.gaps.iter().map(count_overlap).fold(length, u64::saturating_sub)
    }

    fn check_outside(&self, lsn: Lsn, get_start: impl Fn(&LsnGap) -> Lsn) -> Result<()> {
        match self.gaps.get(self.gaps.partition_point(|gap| gap.through_lsn < lsn)) {
            Some(gap) if get_start(gap) < lsn => Err(gap.describe_too_old(lsn)),
            _ => Ok(()),
        }
    }
}

impl FromIterator<LsnGap> for LsnGaps {
    /// Collects gaps that ascend and do not overlap.
    fn from_iter<T: IntoIterator<Item = LsnGap>>(gaps: T) -> Self {
        Self { gaps: gaps.into_iter().collect(), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_and_byte_counts_match_a_list_of_the_skipped_lsns() {
        let gaps: LsnGaps = [[10, 10, 20], [25, 30, 40], [45, 45, 45], [46, 46, 48]]
            .map(|bounds| bounds.map(Lsn))
            .map(|[after_lsn, restored_lsn, through_lsn]| LsnGap {
                after_lsn,
                restored_lsn,
                through_lsn,
            })
            .into_iter()
            .collect();
        let is_skipped = |lsn: &u64| matches!(lsn, 11..=20 | 26..=40 | 47..=48);
        for lsn in 0..50 {
            let is_unreadable = matches!(lsn, 1..=40 | 47..=48);
            assert_eq!(gaps.check_readable(Lsn(lsn)).is_err(), is_unreadable, "lsn={lsn}");
            let is_lost = matches!(lsn, 11..=20 | 31..=40 | 47..=48);
            assert_eq!(gaps.check_restored(Lsn(lsn)).is_err(), is_lost, "lsn={lsn}");
            for end in 0..50 {
                let expected = (lsn + 1..=end).filter(|lsn| !is_skipped(lsn)).count() as u64;
                assert_eq!(gaps.count_log_bytes(Lsn(lsn), Lsn(end)), expected, "({lsn}, {end}]");
            }
        }
    }

    #[test]
    fn an_unconfirmed_position_is_kept_only_within_an_epoch_of_the_restored_copy() {
        let epochs = [(0, 7), (15, 8), (40, 9)]
            .map(|(lsn, id)| crate::EpochStart { after_lsn: Lsn(lsn), id: EpochId(id) });
        let gap = LsnGap { after_lsn: Lsn(20), restored_lsn: Lsn(10), through_lsn: Lsn(40) };
        let gaps =
            LsnGaps::from_iter([gap]).with_unconfirmed_epochs(&Lineage::from_iter(epochs), Lsn(20));
        for (id, last_kept_lsn) in [(5, 10), (7, 15), (8, 20), (9, 10)] {
            for lsn in 1..=40 {
                let position = LogPosition { epoch_id: EpochId(id), lsn: Lsn(lsn) };
                assert_eq!(gaps.may_be_lost(position), lsn > last_kept_lsn, "{position:?}");
            }
        }
    }

    #[test]
    fn above_lsn_is_between_the_copy_and_the_limit() {
        let choose = |restored, requested: Option<u64>, random| {
            choose_above_lsn(Lsn(restored), requested.map(Lsn), random).ok().map(|lsn| lsn.0)
        };
        assert_eq!(choose(7, None, 0), Some(7 + (1 << 45)));
        assert_eq!(choose(7, None, u64::MAX), Some(6 + (1 << 46)));
        assert_eq!(choose(7, Some(7), 0), Some(7));
        assert_eq!(choose(7, Some(6), 0), None);
        assert_eq!(choose(7, Some(1 << 53), 0), None);
        assert_eq!(choose(MAX_ABOVE_LSN.0, None, 0), None);
    }
}
