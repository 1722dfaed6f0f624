//! The snapshots that long reads hold (journal/design/snapshot-holds.md).
//!
//! Unlike a pin, a hold is not a log record. Losing one can fail a read with `TOOOLD`, and can never
//! change its result.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::Lsn;

/// A hold outlasts a restart of the holder's node, even if `retention` is shorter.
const MIN_HOLD_DURATION: Duration = Duration::from_secs(5);
/// A hold lasts up to this fraction of its duration longer, which bounds the number of entries.
const ENTRIES_PER_DURATION: u32 = 16;

/// The lowest LSN that was held within a sliding window.
#[derive(Debug, Default)]
pub struct SnapshotHolds {
    /// Each LSN with its expiry, ascending in both.
    entries: VecDeque<(Lsn, Instant)>,
}

impl SnapshotHolds {
    /// Holds `lsn` for `retention`, and for at least 5 s.
    pub fn add_hold(&mut self, lsn: Lsn, retention: Duration) {
        let duration = retention.max(MIN_HOLD_DURATION);
        let expiry = Instant::now() + duration;
        self.remove_expired_entries();
        while self.entries.pop_back_if(|(other_lsn, _)| *other_lsn > lsn).is_some() {}
        if self.entries.back().is_none_or(|(_, other_expiry)| *other_expiry < expiry) {
            self.entries.push_back((lsn, expiry + duration / ENTRIES_PER_DURATION));
        }
    }

    /// Returns the lowest LSN whose hold has not expired.
    pub fn find_held_lsn(&mut self) -> Option<Lsn> {
        self.remove_expired_entries();
        self.entries.front().map(|(lsn, _)| *lsn)
    }

    /// Returns each hold that has not expired, with its remaining time. Both ascend.
    pub fn list_holds(&mut self) -> impl Iterator<Item = (Lsn, Duration)> {
        self.remove_expired_entries();
        let now = Instant::now();
        self.entries.iter().map(move |(lsn, expiry)| (*lsn, *expiry - now))
    }

    fn remove_expired_entries(&mut self) {
        while self.entries.pop_front_if(|(_, expiry)| *expiry <= Instant::now()).is_some() {}
    }
}

impl FromIterator<(Lsn, Duration)> for SnapshotHolds {
    /// Continues the result of [`Self::list_holds`].
    fn from_iter<T: IntoIterator<Item = (Lsn, Duration)>>(holds: T) -> Self {
        let now = Instant::now();
        Self { entries: holds.into_iter().map(|(lsn, remaining)| (lsn, now + remaining)).collect() }
    }
}
