//! Measures how long untagged reads wait in a backlog because of other connections, so that a worker
//! refuses the queries that it cannot finish in time (invariant 14).
//!
//! A turn takes a bounded amount of input. The rest waits in the socket or at its sender, where its arrival
//! cannot be seen. So a backlog's wait is the time that the worker has spent on other backlogs since it began,
//! less the time spent on itself. A bulk pipeline that gets half of the worker therefore waits for nothing.
//! See `journal/bugs/compute/untagged-overload-collapses.md`.

use std::ops::Range;
use std::time::{Duration, Instant};

/// A longer turn was stalled, and counts as this.
const MAX_TURN_TIME: Duration = Duration::from_millis(20);
/// An overload is standing once waits of this length have recurred for `MAX_BURST_TIME`. A worker that is
/// 60% busy catches up sooner after a stall of 300 ms.
const OVERLOAD_WAIT: Duration = Duration::from_millis(100);
const MAX_BURST_TIME: Duration = Duration::from_millis(400);
/// The longest gap between those waits.
const BURST_MEMORY: Duration = Duration::from_millis(300);
/// A standing overload ends `STANDING_MEMORY` after the last wait of this length.
const STANDING_WAIT: Duration = Duration::from_millis(25);
const STANDING_MEMORY: Duration = Duration::from_secs(2);
/// In a standing overload, a query is refused unless its timeout is this many times its backlog's wait. The
/// later steps of the queries that were admitted meanwhile make the backlog several times as long.
const OWN_WAIT_FACTOR: u32 = 40;
/// The same for a pipelined query and the longest wait on any worker. A client spreads a query's steps over its
/// connections, so the queries that other workers admit can keep one from ever catching up.
const PORT_WAIT_FACTOR: u32 = 4;

/// The timeouts that the untagged queries of one turn need.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MinQueryTimeouts {
    backlogged: Duration,
    pipelined: Duration,
}

impl MinQueryTimeouts {
    #[inline]
    pub(crate) fn admit_query(&self, timeout: Duration, is_pipelined: bool) -> bool {
        timeout >= self.backlogged && (!is_pipelined || timeout >= self.pipelined)
    }
}

/// The untagged reads that one connection's last turn has left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadBacklog {
    /// The part of [`ReadBacklogClock::total_time`] that it has not waited for.
    offset: Duration,
}

/// Times the backlogs of one event loop.
#[derive(Debug, Default)]
pub(crate) struct ReadBacklogClock {
    /// The sum of the turns that left a backlog.
    total_time: Duration,
    /// The first and the last of the current run of waits.
    overload: Option<Range<Instant>>,
    /// The longest wait in a standing overload, since it was last taken.
    pub(crate) longest_wait: Duration,
    /// The last such value of any loop of the port.
    pub(crate) port_wait: Duration,
}

impl ReadBacklogClock {
    /// Records a turn of `duration` that left a backlog, and returns that. `backlog` is the result of the
    /// connection's last turn, if that left one too.
    pub(crate) fn record_turn(
        &mut self,
        backlog: Option<ReadBacklog>,
        duration: Duration,
    ) -> ReadBacklog {
        let duration = duration.min(MAX_TURN_TIME);
        let offset = backlog.map_or(self.total_time, |backlog| backlog.offset) + 2 * duration;
        self.total_time += duration;
        ReadBacklog { offset: offset.min(self.total_time) }
    }

    /// Starts a turn at `now`, of a connection whose last one left `backlog`.
    #[inline]
    pub(crate) fn start_turn(
        &mut self,
        backlog: Option<ReadBacklog>,
        now: Instant,
    ) -> MinQueryTimeouts {
        let mut timeouts = MinQueryTimeouts::default();
        if let Some(backlog) = backlog {
            let wait = self.measure_wait(backlog, now);
            self.longest_wait = self.longest_wait.max(wait);
            timeouts.backlogged = wait * OWN_WAIT_FACTOR;
        }
        if !self.port_wait.is_zero() {
            timeouts.pipelined = self.port_wait * PORT_WAIT_FACTOR;
        }
        timeouts
    }

    /// Returns the wait of `backlog` in a turn at `now`, or zero unless the overload is standing.
    fn measure_wait(&mut self, backlog: ReadBacklog, now: Instant) -> Duration {
        let wait = self.total_time - backlog.offset;
        let has_stood = |overload: &Range<Instant>| overload.end - overload.start > MAX_BURST_TIME;
        self.overload.take_if(|it| {
            now - it.end > if has_stood(it) { STANDING_MEMORY } else { BURST_MEMORY }
        });
        let is_standing = self.overload.iter().any(has_stood);
        if wait >= if is_standing { STANDING_WAIT } else { OVERLOAD_WAIT } {
            self.overload.get_or_insert(now..now).end = now;
        }
        if is_standing { wait } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives turns of 1 ms to `connection_count` backlogs for `duration_ms`, and returns their longest wait.
    fn measure_longest_wait(connection_count: usize, duration_ms: u32) -> Duration {
        let (mut clock, start) = (ReadBacklogClock::default(), Instant::now());
        let (mut backlogs, turn_time) = (vec![None; connection_count], Duration::from_millis(1));
        let run_turn = |index: u32| {
            let backlog = &mut backlogs[index as usize % connection_count];
            let wait = backlog.map(|it| clock.measure_wait(it, start + turn_time * index));
            *backlog = Some(clock.record_turn(*backlog, turn_time));
            wait.unwrap_or_default()
        };
        (0..duration_ms).map(run_turn).max().unwrap()
    }

    #[test]
    fn a_backlog_waits_only_if_it_lasts_and_gets_under_half_of_the_worker() {
        for (connection_count, duration_ms, expected) in [
            (1, 60_000, false),
            (2, 60_000, false),
            (32, 450, false),
            (3, 900, true),
            (512, 1300, true),
        ] {
            let wait = measure_longest_wait(connection_count, duration_ms);
            assert_eq!(wait > Duration::from_millis(100), expected, "{connection_count}: {wait:?}");
        }
    }
}
