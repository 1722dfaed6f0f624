//! Estimates how long a new commit would wait for a sequencer that is short of processor time, so that the
//! excess is refused instead of making every commit late (invariant 14).
//! See `journal/bugs/compute/untagged-overload-collapses.md`.

use std::time::Duration;

use porthold_core::Deadline;
use tokio::time::Instant;

/// A round of the sequencer shows its rate only if it has this many operations, and they waited this long.
const MIN_ROUND_OPERATIONS: usize = 4096;
const MIN_ROUND_TIME: Duration = Duration::from_millis(25);
/// The sequencer is saturated once such rounds have taken this long, with no longer gap than `MAX_GAP`.
const MIN_MEASURED_TIME: Duration = Duration::from_millis(300);
const MAX_GAP: Duration = Duration::from_millis(100);
/// At this, the measurement so far loses half of its weight.
const MAX_MEASURED_TIME: Duration = Duration::from_millis(600);
/// A commit is refused unless its timeout is this many times the wait. Its evaluation, its append and its
/// acknowledgement each wait for a round, which should take a quarter of the timeout.
const WAIT_FACTOR: u32 = 16;

/// Returns whether a commit with `deadline` may wait for the sequencer for `wait`.
#[inline]
pub(crate) fn can_wait(wait: Duration, deadline: Deadline) -> bool {
    wait <= MIN_ROUND_TIME || wait * WAIT_FACTOR <= deadline - Instant::now()
}

/// Measures the rate at which a saturated sequencer takes commits from the inbox.
#[derive(Default)]
pub(crate) struct SequencerDelay {
    /// The operations of the commits that it has not taken.
    queued_count: usize,
    /// When the first of them was queued, or left by the last round.
    round_started_at: Option<Instant>,
    saturation: Option<Saturation>,
}

struct Saturation {
    measured_at: Instant,
    operation_count: f64,
    measured_time: Duration,
    /// Left out of `measured_time`, since a single stall says nothing of the rate after it.
    longest_round: (Duration, usize),
}

impl SequencerDelay {
    #[inline]
    pub fn record_arrival(&mut self, operation_count: usize) {
        self.round_started_at.get_or_insert_with(Instant::now);
        self.queued_count += operation_count;
    }

    /// Records that the sequencer has taken all but `remaining_count` of the operations.
    #[inline]
    pub fn record_round(&mut self, remaining_count: usize) {
        let taken_count = self.queued_count - remaining_count;
        self.queued_count = remaining_count;
        let Some(started_at) = self.round_started_at.take() else { return };
        self.saturation.take_if(|it| started_at - it.measured_at > MAX_GAP);
        if taken_count < MIN_ROUND_OPERATIONS && remaining_count == 0 {
            return;
        }
        let now = Instant::now();
        self.round_started_at = (remaining_count > 0).then_some(now);
        if now - started_at >= MIN_ROUND_TIME || remaining_count > 0 {
            self.saturation.get_or_insert(Saturation::new(now)).add_round(
                started_at,
                taken_count,
                now,
            );
        }
    }

    /// Returns the time that the queued commits need, or zero unless the sequencer is saturated.
    #[inline]
    pub fn estimate_wait(&self) -> Duration {
        match &self.saturation {
            Some(it) if it.measured_time >= MIN_MEASURED_TIME => {
                it.measured_time.mul_f64(self.queued_count as f64 / it.operation_count.max(1.0))
            }
            _ => Duration::ZERO,
        }
    }
}

impl Saturation {
    fn new(now: Instant) -> Self {
        Self {
            measured_at: now,
            operation_count: 0.0,
            measured_time: Duration::ZERO,
            longest_round: (Duration::ZERO, 0),
        }
    }

    fn add_round(&mut self, started_at: Instant, operation_count: usize, now: Instant) {
        let round = (now - started_at, operation_count);
        let (duration, operation_count) = round.min(self.longest_round);
        self.longest_round = round.max(self.longest_round);
        self.measured_at = now;
        self.measured_time += duration;
        self.operation_count += operation_count as f64;
        if self.measured_time > MAX_MEASURED_TIME {
            self.measured_time /= 2;
            self.operation_count /= 2.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The operations that the sequencer evaluates in a millisecond, and at most in a round.
    const CAPACITY: usize = 500;
    const MAX_ROUND_OPERATIONS: usize = 1 << 12;

    /// Offers `percent` of the capacity for 10 s, with a timeout of 1 s and a stall of `stall_ms` in each second.
    /// Returns the admitted percentage of the capacity, and the longest wait after 2 s in milliseconds.
    async fn offer_load(percent: usize, stall_ms: usize) -> (usize, usize) {
        let mut delay = SequencerDelay::default();
        let (mut admitted_count, mut round_count, mut longest_wait_ms) = (0, 0, 0);
        for time_ms in 0..10_000 {
            tokio::time::advance(Duration::from_millis(1)).await;
            if can_wait(delay.estimate_wait(), Instant::now() + Duration::from_secs(1)) {
                delay.record_arrival(CAPACITY * percent / 100);
                admitted_count += CAPACITY * percent / 100;
            }
            if time_ms % 1000 < stall_ms {
                continue;
            }
            if round_count < CAPACITY {
                let taken_count = delay.queued_count.min(MAX_ROUND_OPERATIONS);
                delay.record_round(delay.queued_count - taken_count);
                round_count += taken_count;
            }
            round_count = round_count.saturating_sub(CAPACITY);
            if time_ms >= 2000 {
                longest_wait_ms =
                    longest_wait_ms.max((delay.queued_count + round_count) / CAPACITY);
            }
        }
        (admitted_count / CAPACITY / 100, longest_wait_ms)
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_the_queue_short_and_the_sequencer_busy_under_overload() {
        for percent in [120, 200, 500] {
            let (admitted_percent, longest_wait_ms) = offer_load(percent, 0).await;
            assert!(admitted_percent >= 99, "percent={percent}: {admitted_percent}");
            assert!(longest_wait_ms < 300, "percent={percent}: {longest_wait_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalls_of_300_ms_refuse_nothing() {
        for percent in [10, 30, 50] {
            assert_eq!(offer_load(percent, 300).await.0, percent);
        }
    }
}
