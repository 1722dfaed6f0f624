//! When a busy link writes its batch, and when it waits without sleeping. See `journal/design/serving-path.md`.
//!
//! A packet costs a node as much as ten requests. So a busy link keeps one batch in flight, as Nagle's
//! algorithm does: its batches grow only when the node is slow to answer them.

use std::task::{Context, Poll};
use std::time::Duration;

use porthold_net::LazyTimer;
use tokio::time::Instant;

/// A batch of this many requests is never held.
pub(super) const TARGET_BATCH_REQUESTS: usize = 64;
/// The same for a batch with a `LATEST` read. Its wait for the log leaves the sessions less time for their
/// steps, so they run out before the node's processor does. See `journal/design/latest-reads.md`.
const LATEST_TARGET_BATCH_REQUESTS: usize = 16;
/// A link that sends this many requests in a tick, or about 50,000 a second, is busy.
const BUSY_TICK_REQUESTS: usize = 1000;
/// A busy link whose batches have this mean size is waiting for its node, which is near saturation.
const MIN_SPIN_BATCH_REQUESTS: usize = 16;
/// How long after a write a spinning link stays awake.
const SPIN_TIME: Duration = Duration::from_millis(1);
/// A spinning link holds a batch for this many times `max_batch_delay`. Its node takes longer than that
/// to answer, and a second batch would only queue there.
const SPINNING_DELAY_FACTOR: u32 = 4;

/// The requests that no connection has taken yet.
#[derive(Clone, Copy, Default)]
pub(super) struct BatchSize {
    pub request_count: usize,
    has_latest_read: bool,
}

impl BatchSize {
    /// Counts one more request. Returns whether that began the batch or made it full.
    #[inline]
    pub fn add_request(&mut self, is_latest_read: bool) -> bool {
        let was_full = self.is_full();
        self.request_count += 1;
        self.has_latest_read |= is_latest_read;
        self.request_count == 1 || self.is_full() != was_full
    }

    #[inline]
    fn is_full(self) -> bool {
        let target_count =
            if self.has_latest_read { LATEST_TARGET_BATCH_REQUESTS } else { TARGET_BATCH_REQUESTS };
        self.request_count >= target_count
    }
}

pub(super) struct Pacer {
    max_batch_delay: Duration,
    /// Whether the node is on this machine. Its write then also wakes the client's thread, which takes
    /// longer than the write itself.
    is_local: bool,
    timer: LazyTimer,
    pub batch_sent_at: Instant,
    /// The requests sent since the last tick, and whether those before it made the link busy.
    tick_request_count: usize,
    pub is_busy: bool,
    /// The batches sent since the last tick while replies were owed.
    tick_batch_count: usize,
    /// Whether the thread stays awake for the replies, which gives a local node a sixth more capacity.
    pub is_spinning: bool,
}

impl Pacer {
    pub fn new(max_batch_delay: Duration, is_local: bool, now: Instant) -> Self {
        Self {
            max_batch_delay,
            is_local,
            timer: LazyTimer::default(),
            batch_sent_at: now,
            tick_request_count: 0,
            is_busy: false,
            tick_batch_count: 0,
            is_spinning: false,
        }
    }

    /// Decides from the last tick's traffic how the next one is paced.
    pub fn handle_tick(&mut self) {
        let request_count = std::mem::take(&mut self.tick_request_count);
        let batch_count = std::mem::take(&mut self.tick_batch_count);
        self.is_busy = request_count >= BUSY_TICK_REQUESTS;
        self.is_spinning = self.is_busy
            && self.is_local
            && !self.max_batch_delay.is_zero()
            && (1..=request_count / MIN_SPIN_BATCH_REQUESTS).contains(&batch_count);
    }

    /// Returns whether the link should take another turn once the runtime has run its other tasks.
    pub fn should_spin(&self, now: Instant) -> bool {
        self.is_spinning && now < self.batch_sent_at + SPIN_TIME
    }

    /// Resolves once a batch of `size` may follow one that is unanswered.
    pub fn poll_release(
        &mut self,
        context: &mut Context<'_>,
        size: BatchSize,
        now: Instant,
    ) -> Poll<()> {
        let delay_factor = if self.is_spinning { SPINNING_DELAY_FACTOR } else { 1 };
        let end = self.batch_sent_at + self.max_batch_delay * delay_factor;
        if !self.is_busy || size.is_full() || now >= end {
            Poll::Ready(())
        } else if self.should_spin(now) {
            Poll::Pending
        } else {
            // Without a timer, the batch is not held.
            self.timer.poll_until(context, end.into_std()).map(drop)
        }
    }

    /// Records a write of `request_count` requests, before which the node owed `owed_count` replies.
    pub fn record_batch(&mut self, request_count: usize, owed_count: usize, now: Instant) {
        self.batch_sent_at = now;
        self.tick_request_count += request_count;
        self.tick_batch_count += usize::from(owed_count > 0);
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    const DELAY: Duration = Duration::from_secs(3600);

    fn run_tick(pacer: &mut Pacer, batch_count: usize, request_count: usize, owed_count: usize) {
        let now = Instant::now();
        for _ in 0..batch_count {
            pacer.record_batch(request_count, owed_count, now);
        }
        pacer.handle_tick();
    }

    fn create_size(request_count: usize) -> BatchSize {
        BatchSize { request_count, has_latest_read: false }
    }

    #[test]
    fn a_latest_read_lowers_the_size_at_which_a_batch_wakes_its_link() {
        for (latest_number, full_number) in [(0, 64), (1, 16), (16, 16), (40, 40), (70, 64)] {
            let mut size = BatchSize::default();
            let numbers = (1..100).filter(|&number| size.add_request(number == latest_number));
            assert_eq!(Vec::from_iter(numbers), [1, full_number], "latest_number={latest_number}");
            assert!(size.is_full());
        }
    }

    #[tokio::test]
    async fn holds_only_a_small_batch_of_a_busy_link_and_only_for_the_delay() {
        let mut context = Context::from_waker(Waker::noop());
        for is_local in [false, true] {
            let mut pacer = Pacer::new(DELAY, is_local, Instant::now());
            run_tick(&mut pacer, 99, 10, 1);
            assert!(pacer.poll_release(&mut context, create_size(1), Instant::now()).is_ready());
            run_tick(&mut pacer, 100, 10, 1);
            let now = Instant::now();
            assert!(
                pacer
                    .poll_release(&mut context, create_size(TARGET_BATCH_REQUESTS - 1), now)
                    .is_pending()
            );
            assert!(
                pacer
                    .poll_release(&mut context, create_size(TARGET_BATCH_REQUESTS), now)
                    .is_ready()
            );
            assert!(pacer.poll_release(&mut context, create_size(1), now + DELAY).is_ready());
        }
    }

    #[test]
    fn spins_only_for_a_local_node_that_large_batches_wait_for() {
        for (delay, is_local, batch_count, request_count, owed_count, expected) in [
            (DELAY, true, 100, 16, 1, true),
            (DELAY, false, 100, 16, 1, false),
            (Duration::ZERO, true, 100, 16, 1, false),
            (DELAY, true, 60, 16, 1, false),
            (DELAY, true, 100, 15, 1, false),
            (DELAY, true, 100, 16, 0, false),
        ] {
            let mut pacer = Pacer::new(delay, is_local, Instant::now());
            run_tick(&mut pacer, batch_count, request_count, owed_count);
            let now = pacer.batch_sent_at;
            let case = (delay, is_local, batch_count, request_count, owed_count);
            assert_eq!(pacer.should_spin(now), expected, "{case:?}");
            assert!(!pacer.should_spin(now + SPIN_TIME), "{case:?}");
            run_tick(&mut pacer, 0, 0, 0);
            assert!(!pacer.should_spin(now), "{case:?}");
        }
    }
}
