//! Choosing the LSN of a read.

use std::sync::atomic::Ordering;

use porthold_cache::Snapshot;
use porthold_core::{Deadline, Error, Lsn, Result};

use crate::Compute;

/// The LSN at which a snapshot reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// At least every commit acknowledged before the call (linearizable). Concurrent calls share
    /// one round trip to the log.
    Latest,
    /// The newest visible LSN, and at least the given token. It needs no round trip while the
    /// compute has confirmed the log's end within `max_staleness`. A token of commits that a
    /// restore has dropped gives `TooOld`.
    Min(Lsn),
    /// Exactly the given LSN, within retention. An LSN inside a record excludes that record.
    At(Lsn),
}

/// Fails if `token` is past the log's `end_lsn`, and so of a history that a restore has dropped.
pub(crate) fn check_token_issued(token: Lsn, end_lsn: Lsn) -> Result<()> {
    if token > end_lsn { Err(Error::TooOld { lsn: token, horizon: end_lsn }) } else { Ok(()) }
}

impl Compute {
    /// Checks that no restore up to the visible LSN has dropped commits that a session with `token`
    /// has seen (invariant 15). [`Position::Min`] does this, so call it only before raising a token.
    ///
    /// # Errors
    ///
    /// `TooOld` if one has. The session cannot continue without going backwards. `Diverged` if a
    /// restore has stopped this compute, and `Unavailable` if it was shut down.
    #[inline]
    pub fn check_token(&self, token: Lsn) -> Result<()> {
        // A stopped compute learns of no restore, so `gaps` may lack one.
        if self.shared.is_stopped() {
            return Err(self.shared.create_loading_error());
        }
        if (1..=self.shared.gaps_end_lsn.load(Ordering::Relaxed)).contains(&token.0) {
            return self.shared.gaps.lock().check_restored(token);
        }
        Ok(())
    }

    /// Returns whether [`Self::check_token`] refuses `token` although the restore has kept the records
    /// through it. A commit that was sent with `token` may have been kept too.
    #[inline]
    pub fn is_token_unconfirmed(&self, token: Lsn) -> bool {
        matches!(self.check_token(token), Err(Error::TooOld { .. }))
            && (self.shared.gaps.lock().as_slice().iter())
                .any(|gap| gap.restored_lsn < token && token <= gap.after_lsn)
    }

    /// As [`Self::check_token`], for the whole log. Only a `token` above the visible LSN takes a
    /// round trip to the log. Cancel safe.
    ///
    /// # Errors
    ///
    /// As for [`Self::snapshot`], and `TooOld` if `token` is in a gap or past the log's end.
    pub async fn confirm_token(&self, token: Lsn, deadline: Deadline) -> Result<()> {
        if token > self.cache().visible_lsn() {
            // Boxing the rare path keeps a read's future small.
            let latest = Box::pin(self.snapshot(Position::Latest, deadline)).await?;
            check_token_issued(token, latest.lsn())?;
        }
        self.check_token(token)
    }

    /// Returns the lowest LSN at which a read that accepts any new snapshot should be tried.
    ///
    /// That is the horizon, which passes the visible LSN while replay is paused. An unfinished import
    /// puts it past the log's end, so a read then fails at the visible LSN instead of waiting.
    #[inline]
    pub fn get_reachable_horizon(&self) -> Lsn {
        let (horizon, visible_lsn) = (self.cache().horizon(), self.cache().visible_lsn());
        if horizon > visible_lsn && horizon > self.shared.monitor.get_last_status().end_lsn {
            return visible_lsn;
        }
        horizon
    }

    /// Returns a snapshot without waiting, allocating or locking, or `None` if it would wait.
    ///
    /// # Errors
    ///
    /// `Unavailable` until the compute is ready, and `TooOld` below the retention horizon or inside
    /// the gap of a restore.
    #[inline]
    pub fn try_snapshot(&self, position: Position) -> Result<Option<Snapshot<'_>>> {
        let shared = &*self.shared;
        shared.check_ready()?;
        match position {
            Position::Min(lsn) => {
                let is_fresh = shared.is_fresh();
                let snapshot = shared.cache.snapshot();
                self.check_token(lsn)?;
                let min_lsn = lsn.max(self.get_reachable_horizon());
                Ok((is_fresh && snapshot.lsn() >= min_lsn).then_some(snapshot))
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
        let min_lsn = match position {
            Position::Latest => None,
            Position::Min(lsn) => Some(lsn.max(self.get_reachable_horizon())),
            Position::At(lsn) => Some(lsn),
        };
        if let Some(lsn) = min_lsn {
            if lsn > cache.visible_lsn() {
                self.shared.feed.signal_demand();
            }
            let started_at = (lsn > cache.visible_lsn()).then(Deadline::now);
            let result = cache.wait_for_lsn(lsn, deadline).await;
            if let Some(started_at) = started_at {
                self.shared.timings.replay_waits.record_request_wait(started_at.elapsed());
            }
            result?;
            if let Some(snapshot) = self.try_snapshot(position)? {
                return Ok(snapshot);
            }
        }
        let started_at = Deadline::now();
        let result = match position {
            // A stale compute answers once it is fresh again, or the read is linearizable.
            Position::Min(_) => tokio::select! {
                biased;
                () = Box::pin(self.shared.wait_until_fresh(deadline)) => self.shared.check_ready(),
                outcome = self.shared.wait_for_log_end(deadline) => outcome,
            },
            _ => self.shared.wait_for_log_end(deadline).await,
        };
        self.shared.timings.log_end_waits.record_request_wait(started_at.elapsed());
        result?;
        let snapshot = cache.snapshot();
        // Replay may have passed the gap of an import meanwhile.
        if let Position::Min(token) = position {
            self.check_token(token)?;
        }
        Ok(snapshot)
    }
}
