//! Measures how long untagged commits wait behind the earlier ones of their connection, so that a
//! backlog is shed instead of keeping every later commit late (invariant 14).
//! See `journal/bugs/clients/untagged-backlog-persists.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::arguments::DEFAULT_TIMEOUT;

/// A commit may wait this long whatever its timeout, so that a stall of 300 ms refuses none.
const MIN_ALLOWED_WAIT: Duration = Duration::from_millis(375);
/// Later input counts as having arrived together, at the latest of its times.
const MAX_CHUNK_COUNT: usize = 1024;
/// Without a `TIMEOUT`, a commit that waits counts the whole duration of the backlog, but only for about
/// the last `GROUP_COUNT` groups of `GROUP_OPERATIONS` started operations. So a bulk load that is served
/// at a normal rate is never shed, and a slow one is even if most of it still waits at the sender.
/// Commits are no measure of that rate, since each operation can need a fetch.
const GROUP_OPERATIONS: usize = 1024;
const GROUP_COUNT: usize = 4;
/// Each such amount of a request counts as one more operation.
const BYTES_PER_OPERATION: usize = 2 << 10;
/// One pause this long between two starts, such as a failover of the log, is not slow service.
const MIN_STALL: Duration = Duration::from_millis(250);
/// A backlog that is being shed lasts this long after its running commits have ended. Until then
/// their appends can delay the rest of it in the network.
const FLUSH_TIME: Duration = Duration::from_millis(100);

/// Input that arrived together.
#[derive(Debug)]
struct Chunk {
    /// Counts from the start of the backlog.
    end_offset: usize,
    arrived_at: Instant,
}

/// The input that a connection's turns have left behind its running commits.
#[derive(Debug)]
pub(crate) struct CommitBacklog {
    chunks: VecDeque<Chunk>,
    executed_bytes: usize,
    /// The operations in the current group.
    started_count: usize,
    /// When each of the last groups started, oldest first.
    group_starts: [Instant; GROUP_COUNT],
    last_started_at: Instant,
    /// When the last stall ended that `group_starts` has been moved past.
    stall_ended_at: Option<Instant>,
    /// Whether a commit without a `TIMEOUT` has been refused since the last commit started.
    is_shedding: bool,
    flush_ends_at: Option<Instant>,
}

impl CommitBacklog {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            chunks: VecDeque::new(),
            executed_bytes: 0,
            started_count: 0,
            group_starts: [now; GROUP_COUNT],
            last_started_at: now,
            stall_ended_at: None,
            is_shedding: false,
            flush_ends_at: None,
        }
    }

    /// Records that `buffered_bytes` are waiting at `now`.
    pub(crate) fn record_input(&mut self, buffered_bytes: usize, now: Instant) {
        let end_offset = self.executed_bytes + buffered_bytes;
        if self.chunks.back().is_none_or(|chunk| chunk.end_offset < end_offset) {
            self.chunks.truncate(MAX_CHUNK_COUNT - 1);
            self.chunks.push_back(Chunk { end_offset, arrived_at: now });
        }
    }

    /// Returns when the timeout of the next request began, or `None` if half of `timeout` has passed.
    pub(crate) fn admit_commit(
        &mut self,
        request_bytes: usize,
        timeout: Option<Duration>,
        now: Instant,
    ) -> Option<Instant> {
        if self.flush_ends_at.take_if(|end| now >= *end).is_some() {
            self.group_starts = [now; GROUP_COUNT];
            self.last_started_at = now;
            self.is_shedding = false;
        }
        let end_offset = self.executed_bytes + request_bytes;
        while self.chunks.pop_front_if(|chunk| chunk.end_offset < end_offset).is_some() {}
        let arrived_at = self.chunks.front().map(|chunk| chunk.arrived_at);
        let start = if timeout.is_none() && (arrived_at.is_some() || self.is_shedding) {
            self.group_starts[0] + self.measure_stall(now).unwrap_or_default()
        } else {
            arrived_at.unwrap_or(now)
        };
        if now - start > MIN_ALLOWED_WAIT.max(timeout.unwrap_or(DEFAULT_TIMEOUT) / 2) {
            self.is_shedding |= timeout.is_none();
            return None;
        }
        Some(start)
    }

    /// Returns the time since the last start, if that is the only stall of the last groups. After a
    /// longer one than `DEFAULT_TIMEOUT`, the running commits have failed.
    fn measure_stall(&self, now: Instant) -> Option<Duration> {
        let duration = now.saturating_duration_since(self.last_started_at);
        let is_first = self.stall_ended_at.is_none_or(|instant| instant < self.group_starts[0]);
        (is_first && !self.is_shedding && (MIN_STALL..DEFAULT_TIMEOUT).contains(&duration))
            .then_some(duration)
    }

    /// Returns whether the backlog continues although no input waits. Starts the `FLUSH_TIME` if the
    /// connection `is_idle`.
    pub(crate) fn update_flush(&mut self, is_idle: bool, now: Instant) -> bool {
        if self.is_shedding && is_idle {
            self.flush_ends_at.get_or_insert(now + FLUSH_TIME);
        }
        self.is_shedding
    }

    /// Records that the next request, of `request_bytes`, has left the backlog.
    pub(crate) fn record_execution(&mut self, request_bytes: usize) {
        self.executed_bytes += request_bytes;
    }

    /// Records a commit that has started.
    pub(crate) fn record_start(
        &mut self,
        operation_count: usize,
        request_bytes: usize,
        now: Instant,
    ) {
        if let Some(duration) = self.measure_stall(now) {
            self.group_starts.iter_mut().for_each(|start| *start += duration);
            self.stall_ended_at = Some(now);
        }
        self.last_started_at = now;
        self.is_shedding = false;
        self.flush_ends_at = None;
        self.started_count += operation_count + request_bytes / BYTES_PER_OPERATION;
        while self.started_count >= GROUP_OPERATIONS {
            self.started_count -= GROUP_OPERATIONS;
            self.group_starts.rotate_left(1);
            self.group_starts[GROUP_COUNT - 1] = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_request_with_a_timeout_arrives_with_its_last_byte() {
        let start = Instant::now();
        let now = start + 2 * SECOND;
        let mut backlog = CommitBacklog::new(start);
        backlog.record_input(15, start);
        backlog.record_input(30, start + SECOND);
        backlog.record_input(30, now);
        for expected in [None, Some(start + SECOND), Some(start + SECOND), Some(now)] {
            assert_eq!(backlog.admit_commit(10, Some(3 * SECOND), now), expected);
            backlog.record_execution(10);
        }
    }

    #[test]
    fn sheds_a_pipeline_without_timeouts_only_if_it_is_served_slowly() {
        for (rate, operation_count, request_bytes, expected) in [
            (10_000, 1, 100, None),
            (2000, 1, 100, Some(1001)),
            (2000, 1, 8192, None),
            (2000, 40, 1500, None),
        ] {
            let start = Instant::now();
            let mut backlog = CommitBacklog::new(start);
            backlog.record_input(1, start);
            let refused_index = (0..100_000).find(|&index| {
                let now = start + SECOND * index / rate;
                let is_refused = backlog.admit_commit(1, None, now).is_none();
                backlog.record_start(operation_count, request_bytes, now);
                is_refused
            });
            assert_eq!(refused_index, expected, "rate={rate} operation_count={operation_count}");
        }
    }

    #[test]
    fn one_stall_sheds_no_pipeline_but_a_second_does() {
        let (start, stall) = (Instant::now(), Duration::from_millis(600));
        let mut backlog = CommitBacklog::new(start);
        backlog.record_input(1, start);
        assert_eq!(backlog.admit_commit(1, None, start + stall), Some(start + stall));
        backlog.record_start(GROUP_OPERATIONS, 1, start + stall);
        assert_eq!(backlog.admit_commit(1, None, start + 2 * stall), None);
    }

    #[test]
    fn shedding_ends_shortly_after_the_running_commits() {
        let start = Instant::now();
        let mut backlog = CommitBacklog::new(start);
        backlog.record_input(1, start);
        assert!(!backlog.update_flush(false, start));
        assert_eq!(backlog.admit_commit(1, None, start + SECOND), None);
        backlog.record_execution(1);
        assert!(backlog.update_flush(false, start + SECOND));
        let idle_at = start + 2 * SECOND;
        assert!(backlog.update_flush(true, idle_at));
        assert_eq!(backlog.admit_commit(1, None, idle_at + FLUSH_TIME / 2), None);
        let now = idle_at + FLUSH_TIME;
        assert_eq!(backlog.admit_commit(1, None, now), Some(now));
        assert!(!backlog.update_flush(true, now));
    }
}
