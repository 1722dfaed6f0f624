//! Sizes the rounds of a prewarm, so that it takes only the page service's spare capacity.
//!
//! A round's pages are fetched in parallel. The size grows while the latency of the cache's fetches
//! stays near its minimum, and halves otherwise. See `journal/design/prewarm.md`.

use std::time::Duration;

const MIN_ROUND_PAGES: usize = 8;
/// With [`ROUND_INTERVAL`], bounds a compute to 51,200 pages a second.
const MAX_ROUND_PAGES: usize = 512;
const ROUND_INTERVAL: Duration = Duration::from_millis(10);
const BACKOFF_DELAY: Duration = Duration::from_millis(100);
/// Latency within this of the minimum is scheduling noise, not queueing.
const LATENCY_TOLERANCE: Duration = Duration::from_micros(500);
/// The time that a round may take beyond its fetches. A refused prefetch sleeps at least this long.
const ROUND_TOLERANCE: Duration = Duration::from_millis(20);

/// What one round observed.
#[derive(Clone, Copy)]
pub(super) struct Round {
    pub(super) elapsed: Duration,
    /// The moving average of all the cache's fetches, demand fetches included.
    pub(super) fetch_latency: Duration,
    /// Whether fetches are late beside the fastest since the cache opened.
    pub(super) is_overloaded: bool,
}

pub(super) struct Pacer {
    round_pages: usize,
    min_latency: Option<Duration>,
    delay: Duration,
}

impl Pacer {
    pub(super) fn new() -> Self {
        Self { round_pages: 4 * MIN_ROUND_PAGES, min_latency: None, delay: Duration::ZERO }
    }

    /// Returns the size of the next round.
    pub(super) fn round_pages(&self) -> usize {
        self.round_pages
    }

    /// Returns the delay before the next round.
    pub(super) fn delay(&self) -> Duration {
        self.delay
    }

    /// Plans the next round. Returns whether `round` met congestion.
    pub(super) fn record_round(&mut self, round: Round) -> bool {
        let Round { elapsed, fetch_latency, is_overloaded } = round;
        // The minimum rises slowly, so that a lasting change of latency does not stall a prewarm.
        let min_latency =
            self.min_latency.map_or(fetch_latency, |old| old.mul_f64(1.01).min(fetch_latency));
        self.min_latency = Some(min_latency);
        let is_congested = is_overloaded
            || fetch_latency > 2 * min_latency + LATENCY_TOLERANCE
            || elapsed > 3 * min_latency + ROUND_TOLERANCE;
        if is_congested {
            self.round_pages = (self.round_pages / 2).max(MIN_ROUND_PAGES);
            self.delay = BACKOFF_DELAY;
        } else {
            self.grow_round(elapsed);
        }
        is_congested
    }

    /// Plans the next round after one that took `elapsed` and met no congestion.
    pub(super) fn grow_round(&mut self, elapsed: Duration) {
        self.round_pages = (self.round_pages + MIN_ROUND_PAGES).min(MAX_ROUND_PAGES);
        self.delay = ROUND_INTERVAL.saturating_sub(elapsed);
    }
}

/// The pages in flight while a list is loaded from other replicas. A near peer answers at once, so a small
/// window bounds the time for which one batch delays queries. A distant one needs a larger window.
#[derive(Default)]
pub(super) struct PeerWindow {
    min_round_trip: Option<Duration>,
}

impl PeerWindow {
    const MIN_SIZE: usize = 32;
    const TARGET_PAGES_PER_SECOND: f64 = 25_600.0;

    pub(super) fn get_size(&self) -> usize {
        let seconds = self.min_round_trip.unwrap_or_default().as_secs_f64();
        ((seconds * Self::TARGET_PAGES_PER_SECOND) as usize).clamp(Self::MIN_SIZE, MAX_ROUND_PAGES)
    }

    /// Records that a round of `page_count` pages took `elapsed` with the current window.
    pub(super) fn record_round(&mut self, page_count: usize, elapsed: Duration) {
        let round_trip = elapsed / page_count.div_ceil(self.get_size()) as u32;
        // The minimum rises, since a round whose pages were resident takes no round trip.
        let raise = |old: Duration| old + Duration::from_micros(100);
        self.min_round_trip = Some(self.min_round_trip.map_or(round_trip, raise).min(round_trip));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST_ROUND: Round = Round {
        elapsed: Duration::from_millis(6),
        fetch_latency: Duration::from_millis(3),
        is_overloaded: false,
    };

    /// Returns the pages a second after `count` more rounds like `round`.
    fn run_rounds(pacer: &mut Pacer, round: Round, count: usize) -> u128 {
        (0..count).for_each(|_| _ = pacer.record_round(round));
        pacer.round_pages() as u128 * 1000 / (round.elapsed + pacer.delay()).as_millis()
    }

    #[test]
    fn backs_off_while_fetches_are_slow_or_refused_and_then_recovers() {
        let congested_rounds = [
            Round { is_overloaded: true, ..FAST_ROUND },
            Round { fetch_latency: Duration::from_millis(9), ..FAST_ROUND },
            Round { elapsed: Duration::from_millis(45), ..FAST_ROUND },
        ];
        let mut pacer = Pacer::new();
        for round in congested_rounds {
            assert_eq!(run_rounds(&mut pacer, FAST_ROUND, 100), 51_200);
            assert!(run_rounds(&mut pacer, round, 6) < 80);
        }
    }

    #[test]
    fn peer_window_grows_with_the_round_trip_but_not_with_a_stall() {
        for (round_trip_us, expected_size) in [(500, 32), (4000, 102), (100_000, 512)] {
            let mut window = PeerWindow::default();
            let round_trip = Duration::from_micros(round_trip_us);
            for _ in 0..10 {
                let batch_count = MAX_ROUND_PAGES.div_ceil(window.get_size()) as u32;
                window.record_round(MAX_ROUND_PAGES, batch_count * round_trip);
            }
            assert_eq!(window.get_size(), expected_size);
            window.record_round(MAX_ROUND_PAGES, Duration::from_secs(1));
            assert!(window.get_size() <= expected_size + 3);
        }
    }

    #[test]
    fn adapts_to_a_lasting_rise_in_latency() {
        let mut pacer = Pacer::new();
        run_rounds(&mut pacer, FAST_ROUND, 10);
        let latency = Duration::from_millis(20);
        let round = Round { elapsed: 2 * latency, fetch_latency: latency, is_overloaded: false };
        assert_eq!(run_rounds(&mut pacer, round, 300), 12_800);
    }
}
