//! Injected delay, and the distribution that was delivered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use futures::stream::{self, BoxStream, Stream, StreamExt};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use porthold_config::DelayRange;
use porthold_core::Result;
use porthold_core::metrics::Registry;
use rand::Rng;

use crate::timer::Timer;

/// Due times are rounded to the nearest tick, so that one wakeup releases several items.
const TICK_NANOS: u64 = 400_000;
/// From a timer's expiry to its task. On two kinds of virtual machine the median was 30 to 70 us, and p1 5 to 25.
const WAKEUP_LATENCY: Duration = Duration::from_micros(25);
/// The clocks of two machines drift apart by at most the elapsed time divided by this.
const MAX_DRIFT_DIVISOR: u64 = 10_000;

/// A source of delays drawn uniformly from a range. Clones share their statistics.
#[derive(Clone, Debug)]
pub struct Delay {
    min_nanos: u64,
    max_nanos: u64,
    tick_nanos: u64,
    origin: Instant,
    statistics: Arc<Mutex<Statistics>>,
}

#[derive(Debug)]
struct Statistics {
    delivered_micros: Histogram<u64>,
    overshoot_micros: Histogram<u64>,
}

impl Delay {
    /// Creates a source of delays in `range`.
    pub fn new(range: DelayRange) -> Self {
        let create_histogram =
            || Histogram::new_with_max(3_600_000_000, 2).expect("the bounds are valid");
        Self {
            min_nanos: range.0.as_nanos() as u64,
            max_nanos: range.1.max(range.0).as_nanos() as u64,
            tick_nanos: TICK_NANOS,
            origin: Instant::now(),
            statistics: Arc::new(Mutex::new(Statistics {
                delivered_micros: create_histogram(),
                overshoot_micros: create_histogram(),
            })),
        }
    }

    /// As [`Self::new`], for delays that are too short to be rounded to a tick. Each item is due 25 us early,
    /// because its timer then takes about that long to wake the thread.
    pub fn without_rounding(range: DelayRange) -> Self {
        let [min, max] = [range.0, range.1].map(|bound| bound.saturating_sub(WAKEUP_LATENCY));
        Self { tick_nanos: 1, ..Self::new(DelayRange(min, max)) }
    }

    /// Returns whether every delay is zero.
    pub fn is_zero(&self) -> bool {
        self.max_nanos == 0
    }

    /// Creates an empty queue.
    pub fn create_queue<T>(&self) -> DelayQueue<T> {
        DelayQueue { delay: self.clone(), items: BTreeMap::new(), push_count: 0, min_transit: None }
    }

    /// Delays each item of `input` from its arrival, keeping their order. At most `max_items` are
    /// held at a time. Fails if the process has no file descriptor left for a timer.
    pub fn delay_stream<T: Send + 'static>(
        &self,
        input: impl Stream<Item = T> + Send + 'static,
        max_items: usize,
    ) -> Result<BoxStream<'static, T>> {
        if self.is_zero() {
            return Ok(input.boxed());
        }
        let (mut queue, mut timer) = (self.create_queue(), Timer::new()?);
        let mut input = input.boxed().fuse();
        let output = stream::poll_fn(move |context| {
            while queue.len() < max_items
                && let Poll::Ready(Some(item)) = input.poll_next_unpin(context)
            {
                queue.push_in_order(item);
            }
            if queue.is_empty() && input.is_done() {
                return Poll::Ready(None);
            }
            let Some(due_at) = queue.get_next_due() else { return Poll::Pending };
            ready!(timer.poll_until(context, due_at));
            Poll::Ready(queue.pop_due(Instant::now()))
        });
        Ok(output.boxed())
    }

    /// Adds quantiles of the delivered delay, and of the time from due to released, under `prefix`.
    pub fn collect_metrics(&self, prefix: &str, registry: &mut Registry) {
        let statistics = self.statistics.lock();
        let help = "A quantile of the delay that tests inject, or of its overshoot. It is not a real wait.";
        for (name, histogram, quantile) in [
            ("p1", &statistics.delivered_micros, 0.01),
            ("p50", &statistics.delivered_micros, 0.5),
            ("p99", &statistics.delivered_micros, 0.99),
            ("overshoot_p50", &statistics.overshoot_micros, 0.5),
            ("overshoot_p99", &statistics.overshoot_micros, 0.99),
        ] {
            let seconds = histogram.value_at_quantile(quantile) as f64 / 1e6;
            registry.add_gauge(format!("{prefix}_injected_delay_{name}_seconds"), help, seconds);
        }
    }

    fn read_clock_nanos(&self) -> u64 {
        self.origin.elapsed().as_nanos() as u64
    }

    fn draw_due_nanos(&self, now_nanos: u64) -> u64 {
        if self.is_zero() {
            return now_nanos;
        }
        let drawn = rand::rng().random_range(self.min_nanos..=self.max_nanos);
        let earliest = now_nanos + drawn.saturating_sub(self.tick_nanos / 2).max(self.min_nanos);
        earliest.next_multiple_of(self.tick_nanos)
    }
}

/// Holds each item for its own delay. Its owner bounds its length.
#[derive(Debug)]
pub struct DelayQueue<T> {
    delay: Delay,
    /// Maps the due time and a sequence number to the arrival time and the item.
    items: BTreeMap<(u64, u64), (u64, T)>,
    push_count: u64,
    /// The lowest difference between this clock and the sender's at an arrival, and when it was last updated.
    min_transit: Option<(i128, u64)>,
}

impl<T> DelayQueue<T> {
    /// Adds an item that may overtake earlier ones.
    pub fn push(&mut self, item: T) {
        self.insert(item, self.delay.read_clock_nanos(), 0);
    }

    /// Adds an item that is released after every item now in the queue.
    pub fn push_in_order(&mut self, item: T) {
        self.insert(item, self.delay.read_clock_nanos(), self.get_last_due_nanos());
    }

    /// As [`Self::push_in_order`], for an item that was sent when its sender's monotonic clock showed
    /// `sender_clock`. The time for which it has waited unread counts as part of its delay: behind a slower
    /// network, it would wait for a busy receiver once and not twice.
    pub fn push_with_sender_clock(&mut self, item: T, sender_clock: Duration) {
        let now_nanos = self.delay.read_clock_nanos();
        let arrival_nanos = self.estimate_arrival_nanos(now_nanos, sender_clock);
        self.insert(item, arrival_nanos, self.get_last_due_nanos());
    }

    /// Takes the fastest item so far to have been read as it arrived.
    fn estimate_arrival_nanos(&mut self, now_nanos: u64, sender_clock: Duration) -> u64 {
        let transit_nanos = i128::from(now_nanos) - sender_clock.as_nanos().cast_signed();
        let (min_nanos, updated_nanos) = self.min_transit.unwrap_or((transit_nanos, now_nanos));
        let drift_nanos = i128::from((now_nanos - updated_nanos) / MAX_DRIFT_DIVISOR);
        let min_nanos = transit_nanos.min(min_nanos + drift_nanos);
        self.min_transit = Some((min_nanos, now_nanos));
        u64::try_from(i128::from(now_nanos) - (transit_nanos - min_nanos)).unwrap_or(0)
    }

    fn get_last_due_nanos(&self) -> u64 {
        self.items.last_key_value().map_or(0, |((due_nanos, _), _)| *due_nanos)
    }

    /// Returns the number of items held.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Returns whether no item is held.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns when the next item is due.
    pub fn get_next_due(&self) -> Option<Instant> {
        let ((due_nanos, _), _) = self.items.first_key_value()?;
        Some(self.delay.origin + Duration::from_nanos(*due_nanos))
    }

    /// Removes the next item if it is due at `now`.
    pub fn pop_due(&mut self, now: Instant) -> Option<T> {
        let now_nanos = (now - self.delay.origin).as_nanos() as u64;
        let entry = self.items.first_entry().filter(|entry| entry.key().0 <= now_nanos)?;
        let ((due_nanos, _), (arrival_nanos, item)) = entry.remove_entry();
        let mut statistics = self.delay.statistics.lock();
        statistics.delivered_micros.saturating_record((now_nanos - arrival_nanos) / 1000);
        statistics.overshoot_micros.saturating_record((now_nanos - due_nanos) / 1000);
        Some(item)
    }

    fn insert(&mut self, item: T, arrival_nanos: u64, min_due_nanos: u64) {
        let due_nanos = self.delay.draw_due_nanos(arrival_nanos).max(min_due_nanos);
        self.push_count += 1;
        self.items.insert((due_nanos, self.push_count), (arrival_nanos, item));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANGE: DelayRange = DelayRange(Duration::from_millis(1), Duration::from_millis(5));

    #[tokio::test]
    async fn keeps_stream_order_and_never_releases_early() {
        let input = stream::iter(0..200).map(|index| (index, Instant::now()));
        let output = Delay::new(RANGE).delay_stream(input, 50).unwrap();
        let indexes = output.map(|(index, arrival)| {
            assert!(arrival.elapsed() >= RANGE.0);
            index
        });
        assert_eq!(indexes.collect::<Vec<_>>().await, Vec::from_iter(0..200));
    }

    #[test]
    fn an_arrival_is_backdated_by_its_wait_beyond_that_of_the_fastest_item() {
        let mut queue = Delay::new(RANGE).create_queue::<()>();
        let mut estimate_micros = |now_micros: u64, sender_micros| {
            queue.estimate_arrival_nanos(now_micros * 1000, Duration::from_micros(sender_micros))
                / 1000
        };
        assert_eq!(estimate_micros(1080, 51_000), 1080);
        assert_eq!(estimate_micros(2020, 52_000), 2020);
        assert_eq!(estimate_micros(3220, 53_000), 3020);
        // The sender's clock has lost 500 us in 10 s.
        assert_eq!(estimate_micros(10_003_520, 10_053_000), 10_003_520);
    }

    #[test]
    fn rounding_to_ticks_keeps_the_mean() {
        let delay = Delay::new(RANGE);
        let arrivals = (0..200_000).map(|index| index * 7_919);
        let total: u64 = arrivals.map(|now| delay.draw_due_nanos(now) - now).sum();
        assert!((total / 200_000).abs_diff(3_000_000) < 20_000, "total_nanos={total}");
    }
}
