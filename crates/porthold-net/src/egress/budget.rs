//! Shares a limited rate among connections, by weight.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};

/// A write up to this size never waits, so heartbeats and status replies pass.
const MAX_EXEMPT_BYTES: usize = 256;
/// A smaller packet would mostly be headers.
const MIN_TURN_BYTES: usize = 512;
/// Unused time is kept for this long. It covers late timers.
const BURST_DURATION: Duration = Duration::from_millis(4);

/// The rate of a port's bulk connections.
#[derive(Debug, Default)]
pub(crate) struct EgressBudget {
    /// Bytes a second, or 0 for no limit.
    limit: AtomicU64,
    /// Whether there is enough bulk traffic to need frequent probes.
    is_busy: AtomicBool,
    /// The end of the last turn that was given out.
    next_turn_at: Mutex<Option<Instant>>,
    sent_bytes: AtomicU64,
    wait_count: AtomicU64,
}

impl EgressBudget {
    pub fn set_state(&self, limit: Option<f64>, is_busy: bool) {
        self.limit.store(limit.unwrap_or(0.0) as u64, Relaxed);
        self.is_busy.store(is_busy, Relaxed);
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    pub fn count_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    pub fn collect_metrics(&self, metrics: &mut BTreeMap<String, f64>) {
        for (name, value) in [
            ("port_bulk_limit_bytes_per_second", &self.limit),
            ("port_bulk_bytes_total", &self.sent_bytes),
            ("port_bulk_waits_total", &self.wait_count),
        ] {
            metrics.insert(name.into(), value.load(Relaxed) as f64);
        }
    }

    /// Returns the start and the bytes of a turn of about `duration`, after every earlier one.
    fn reserve_turn(&self, limit: u64, duration: Duration, now: Instant) -> (Instant, usize) {
        let bytes = MIN_TURN_BYTES.max((limit as f64 * duration.as_secs_f64()) as usize);
        let mut next_turn_at = self.next_turn_at.lock();
        let start = next_turn_at.unwrap_or(now).max(now - BURST_DURATION);
        *next_turn_at = Some(start + Duration::from_secs_f64(bytes as f64 / limit as f64));
        (start, bytes)
    }
}

/// One connection's part of an [`EgressBudget`]. Connections take turns, so the length of a turn is
/// a weight, and none starves.
pub(crate) struct Pacer {
    budget: Arc<EgressBudget>,
    turn_duration: Duration,
    /// What is left of the current turn.
    credit_bytes: usize,
    turn_start: Option<Pin<Box<Sleep>>>,
}

impl Pacer {
    /// The turn of a subscription or a page set.
    pub const STANDARD_TURN: Duration = Duration::from_millis(2);
    /// The turn of a connection for per-page reads.
    pub const READ_TURN: Duration = Duration::from_micros(250);
    /// The turn of a rebuild.
    pub const BACKGROUND_TURN: Duration = Duration::from_micros(125);

    pub fn new(budget: Arc<EgressBudget>, turn_duration: Duration) -> Self {
        Self { budget, turn_duration, credit_bytes: 0, turn_start: None }
    }

    /// Resolves to how many of `length` bytes may be written now.
    pub fn poll_allowance(&mut self, context: &mut Context<'_>, length: usize) -> Poll<usize> {
        let limit = self.budget.limit.load(Relaxed);
        if limit == 0 || length <= MAX_EXEMPT_BYTES {
            return Poll::Ready(length);
        }
        if self.credit_bytes == 0 {
            let now = Instant::now();
            let (start, bytes) = self.budget.reserve_turn(limit, self.turn_duration, now);
            self.credit_bytes = bytes;
            if start > now {
                self.budget.wait_count.fetch_add(1, Relaxed);
                self.turn_start = Some(Box::pin(sleep_until(start)));
            }
        }
        if let Some(turn_start) = &mut self.turn_start {
            ready!(turn_start.as_mut().poll(context));
            self.turn_start = None;
        }
        Poll::Ready(length.min(self.credit_bytes))
    }

    pub fn record_write(&mut self, length: usize) {
        self.credit_bytes = self.credit_bytes.saturating_sub(length);
        self.budget.sent_bytes.fetch_add(length as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const LIMIT: usize = 20_000_000;

    /// Returns the bytes that a connection with unlimited data sends in one second.
    async fn send_for_one_second(budget: &Arc<EgressBudget>, turn_duration: Duration) -> usize {
        let (mut pacer, mut sent_bytes) = (Pacer::new(budget.clone(), turn_duration), 0);
        let send = async {
            loop {
                let length = poll_fn(|context| pacer.poll_allowance(context, 1 << 20)).await;
                pacer.record_write(length);
                sent_bytes += length;
            }
        };
        timeout(Duration::from_secs(1), send).await.ok();
        sent_bytes
    }

    #[tokio::test(start_paused = true)]
    async fn divides_the_limit_by_class_and_lets_small_writes_pass() {
        let budget = Arc::<EgressBudget>::default();
        budget.set_state(Some(LIMIT as f64), true);
        let turns = [Pacer::STANDARD_TURN, Pacer::READ_TURN, Pacer::BACKGROUND_TURN];
        let sent = join_all(turns.map(|turn| send_for_one_second(&budget, turn))).await;
        assert!(sent.iter().sum::<usize>().abs_diff(LIMIT) < LIMIT / 50, "{sent:?}");
        assert!(sent[0] > 4 * sent[1] && sent[1] > sent[2] && sent[2] > 0, "{sent:?}");

        let mut pacer = Pacer::new(budget, Pacer::STANDARD_TURN);
        let context = &mut Context::from_waker(std::task::Waker::noop());
        assert_eq!(pacer.poll_allowance(context, 1 << 20), Poll::Pending);
        assert_eq!(pacer.poll_allowance(context, 100), Poll::Ready(100));
    }
}
