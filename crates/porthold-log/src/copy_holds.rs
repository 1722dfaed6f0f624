//! Keeps the entries that recovering nodes are copying from being truncated.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A copy that has not advanced for this long holds nothing.
const HOLD_TIMEOUT: Duration = Duration::from_secs(10);

/// The index after which a copy needs every entry, and when that hold expires.
type Progress = Mutex<(u64, Instant)>;

#[derive(Default)]
pub(crate) struct CopyHolds(Mutex<Vec<Weak<Progress>>>);

/// The hold of one copy, which ends when this is dropped.
pub(crate) struct CopyHold(Arc<Progress>);

impl CopyHolds {
    /// Holds the entries after `index`.
    pub fn add_hold(&self, index: u64) -> CopyHold {
        let progress = Arc::new(Mutex::new((index, Instant::now() + HOLD_TIMEOUT)));
        let mut holds = self.0.lock();
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&progress));
        CopyHold(progress)
    }

    /// Returns the highest index through which the log may be truncated, if a copy limits that.
    pub fn find_held_index(&self) -> Option<u64> {
        let holds = self.0.lock();
        let progress = holds.iter().filter_map(|hold| Some(*hold.upgrade()?.lock()));
        progress.filter(|(_, expiry)| *expiry > Instant::now()).map(|(index, _)| index).min()
    }
}

impl CopyHold {
    /// Renews the hold, for the entries after `index`.
    pub fn advance_to(&self, index: u64) {
        *self.0.lock() = (index, Instant::now() + HOLD_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn hold_ends_when_its_copy_stalls_or_ends() {
        let holds = CopyHolds::default();
        let (_stalled, running) = (holds.add_hold(1), holds.add_hold(2));
        tokio::time::advance(HOLD_TIMEOUT / 2).await;
        running.advance_to(3);
        assert_eq!(holds.find_held_index(), Some(1));
        tokio::time::advance(HOLD_TIMEOUT / 2).await;
        assert_eq!(holds.find_held_index(), Some(3));
        drop(running);
        assert_eq!(holds.find_held_index(), None);
    }
}
