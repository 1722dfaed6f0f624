//! Choosing the LSN of a read.

use porthold_cache::Snapshot;
use porthold_core::{Deadline, Lsn, Result};

use crate::Compute;

/// The LSN at which a snapshot reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// At least every commit acknowledged before the call (linearizable). Concurrent calls share
    /// one round trip to the log.
    Latest,
    /// The newest visible LSN, and at least the given token. It needs no round trip while the
    /// compute has confirmed the log's end within `max_staleness`.
    Min(Lsn),
    /// Exactly the given LSN, within retention. An LSN inside a record excludes that record.
    At(Lsn),
}

impl Compute {
    /// Returns a snapshot without waiting, allocating or locking, or `None` if it would wait.
    ///
    /// # Errors
    ///
    /// `Unavailable` until the compute is ready, and `TooOld` below the retention horizon.
    #[inline]
    pub fn try_snapshot(&self, position: Position) -> Result<Option<Snapshot<'_>>> {
        let shared = &*self.shared;
        shared.check_ready()?;
        match position {
            Position::Min(lsn) if shared.is_fresh() => {
                Ok(Some(shared.cache.snapshot()).filter(|snapshot| snapshot.lsn() >= lsn))
            }
            Position::At(lsn) if lsn <= shared.cache.visible_lsn() => {
                shared.cache.snapshot_at(lsn).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Returns a snapshot, after waiting for the log and for replay if necessary. Cancel safe.
    ///
    /// A snapshot holds no resource and does not delay the retention horizon: see [`Self::pin`].
    ///
    /// # Errors
    ///
    /// As for [`Self::try_snapshot`], and `Timeout` if the deadline passes first.
    pub async fn snapshot(&self, position: Position, deadline: Deadline) -> Result<Snapshot<'_>> {
        if let Some(snapshot) = self.try_snapshot(position)? {
            return Ok(snapshot);
        }
        let cache = self.cache();
        if let Position::Min(lsn) | Position::At(lsn) = position {
            cache.wait_for_lsn(lsn, deadline).await?;
            if let Some(snapshot) = self.try_snapshot(position)? {
                return Ok(snapshot);
            }
        }
        // A `Min` read on a stale compute is answered only if it can be made linearizable.
        self.shared.wait_for_log_end(deadline).await?;
        Ok(cache.snapshot())
    }
}
