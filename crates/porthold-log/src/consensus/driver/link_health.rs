//! Detects a leader whose own network loses packets.
//!
//! TCP turns loss into stalls that are shorter than the election timeout, so Raft keeps that leader.
//! It is at fault if its links to all followers stall often, and theirs to each other do not. Times
//! are in ticks, which do not pass while this process is paused.

/// A link's stalled share is averaged over this many election timeouts.
const WINDOW_TIMEOUTS: usize = 8;
/// A link is lossy if it is stalled for more than this share of the time.
const MAX_STALLED_SHARE: f64 = 0.2;
/// It is steady below this share.
const MAX_STEADY_SHARE: f64 = 0.02;
/// A node that is silent for this many election timeouts is down: neither lossy nor steady.
const DOWN_TIMEOUTS: usize = 4;
/// After resigning, a node stands for no election for this many election timeouts.
const ABSTENTION_TIMEOUTS: usize = 8;
/// It does not resign again for this many, since every leader may seem to have loss. The interval
/// doubles while it resigns as soon as it may.
const MIN_BACKOFF_TIMEOUTS: usize = 150;
const MAX_BACKOFF_TIMEOUTS: usize = 64 * MIN_BACKOFF_TIMEOUTS;

/// The share of the time in which a periodic message is late.
#[derive(Clone, Copy, Default)]
pub(super) struct LinkHealth {
    silent_ticks: usize,
    stalled_share: f64,
}

impl LinkHealth {
    pub fn record_message(&mut self) {
        self.silent_ticks = 0;
    }

    /// Counts a tick, for a message that is due every `period_ticks`.
    pub fn advance_tick(&mut self, period_ticks: usize, election_ticks: usize) {
        self.silent_ticks += 1;
        let sample = f64::from(self.silent_ticks > period_ticks + election_ticks.div_ceil(8));
        self.stalled_share +=
            (sample - self.stalled_share) / (WINDOW_TIMEOUTS * election_ticks) as f64;
        if self.is_down(election_ticks) {
            self.stalled_share = MAX_STALLED_SHARE;
        }
    }

    pub fn is_down(&self, election_ticks: usize) -> bool {
        self.silent_ticks > DOWN_TIMEOUTS * election_ticks
    }

    /// Returns whether the other node is up, and the link stalls often.
    pub fn is_lossy(&self, election_ticks: usize) -> bool {
        self.silent_ticks < election_ticks && self.stalled_share > MAX_STALLED_SHARE
    }

    pub fn is_steady(&self) -> bool {
        self.stalled_share < MAX_STEADY_SHARE
    }
}

/// When this node last gave up leading because of its links or its disk. Times are in election timeouts.
#[derive(Default)]
pub(super) struct Resignation {
    /// The time, and the backoff from it.
    last: Option<(usize, usize)>,
}

impl Resignation {
    /// Records a resignation at `now`, unless the last one is too recent.
    pub fn try_resign(&mut self, now: usize) -> bool {
        let backoff = match self.last {
            Some((at, backoff)) if now < at + backoff => return false,
            Some((at, backoff)) if now < at + 4 * backoff => MAX_BACKOFF_TIMEOUTS.min(2 * backoff),
            _ => MIN_BACKOFF_TIMEOUTS,
        };
        self.last = Some((now, backoff));
        true
    }

    pub fn is_abstaining(&self, now: usize) -> bool {
        self.last.is_some_and(|(at, _)| now < at + ABSTENTION_TIMEOUTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a link counts as lossy after each of its responses has taken `period` ticks.
    fn is_lossy(period: usize) -> bool {
        let mut link = LinkHealth::default();
        let advance = |tick| {
            if tick % period == 0 {
                link.record_message();
            }
            link.advance_tick(2, 20);
            link.is_lossy(20)
        };
        (0..1000).map(advance).fold(false, |_, is_lossy| is_lossy)
    }

    #[test]
    fn counts_a_link_as_lossy_only_if_it_stalls_and_is_up() {
        assert_eq!([2, 5, 12, 1000].map(is_lossy), [false, false, true, false]);
    }

    #[test]
    fn resigns_rarely_if_every_leader_has_loss() {
        let mut resignation = Resignation::default();
        let times = Vec::from_iter((0..2000).filter(|now| resignation.try_resign(*now)));
        assert_eq!(times, [0, 150, 450, 1050]);
    }
}
