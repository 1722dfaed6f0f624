use super::*;
use crate::egress::CONTROL_INTERVAL;

const MEGABYTE: f64 = 1e6;
const CLOCK_OFFSET_MICROS: i64 = -7_000_000;

/// A controller on a link with a queue of 400 ms.
struct Link {
    now: Instant,
    controller: RateController,
    estimate: DelayEstimate,
    sent_bytes: f64,
    queue_seconds: f64,
}

impl Link {
    fn new() -> Self {
        let now = Instant::now();
        let (controller, estimate) = (RateController::new(now, 0), DelayEstimate::default());
        let mut link = Self { now, controller, estimate, sent_bytes: 0.0, queue_seconds: 0.0 };
        link.run(1, 400.0, 0.0, 30.0);
        assert_eq!(link.controller.get_limit(), None);
        link
    }

    /// Returns the mean bulk rate and the mean queueing delay. Rates are in MB/s.
    fn run(&mut self, seconds: u32, capacity: f64, urgent: f64, demand: f64) -> (f64, Duration) {
        let (step_count, step_seconds) = (20 * seconds, CONTROL_INTERVAL.as_secs_f64());
        let (start_bytes, mut total_delay) = (self.sent_bytes, Duration::ZERO);
        for _ in 0..step_count {
            self.now += CONTROL_INTERVAL;
            let limit = self.controller.get_limit().map_or(f64::MAX, |limit| limit / MEGABYTE);
            let rate = demand.min(limit);
            self.queue_seconds += step_seconds * ((urgent + rate) / capacity - 1.0);
            self.queue_seconds = self.queue_seconds.clamp(0.0, 0.4);
            self.sent_bytes += rate * MEGABYTE * step_seconds;
            total_delay += Duration::from_secs_f64(self.queue_seconds);
            let micros = (self.queue_seconds * 1e6) as i64 + 1000;
            let sample =
                Sample { outbound: CLOCK_OFFSET_MICROS + micros, round_trip: micros + 1000 };
            self.estimate.record_sample(self.now, sample);
            let delay = self.estimate.get_delay(self.now);
            self.controller.update(self.now, self.sent_bytes as u64, delay);
        }
        ((self.sent_bytes - start_bytes) / MEGABYTE / f64::from(seconds), total_delay / step_count)
    }
}

#[test]
fn fills_what_urgent_traffic_leaves_with_a_short_queue() {
    let mut link = Link::new();
    link.run(3, 15.0, 5.0, 30.0);
    let (rate, delay) = link.run(120, 15.0, 5.0, 30.0);
    assert!((8.0..10.1).contains(&rate) && delay < 2 * TARGET_DELAY, "{rate} MB/s, {delay:?}");
    assert!(!link.controller.is_ineffective(link.now));
}

#[test]
fn yields_a_saturated_link_and_recovers_within_three_seconds() {
    let mut link = Link::new();
    link.run(3, 10.0, 10.0, 30.0);
    assert_eq!(link.controller.get_limit(), Some(MIN_LIMIT));
    assert!(link.controller.is_ineffective(link.now));
    link.run(3, 400.0, 20.0, 30.0);
    assert_eq!(link.run(1, 400.0, 20.0, 30.0).0.round(), 30.0);
    assert_eq!(link.controller.get_limit(), None);
}

#[test]
fn ignores_bursts_the_return_path_and_a_clock_that_is_set() {
    let (mut estimate, now) = (DelayEstimate::default(), Instant::now());
    let mut record_samples = |count, outbound, round_trip| {
        (0..count).for_each(|_| estimate.record_sample(now, Sample { outbound, round_trip }));
        estimate.get_delay(now).unwrap().as_millis()
    };
    assert_eq!(record_samples(3, 1000, 2000), 0);
    assert_eq!(record_samples(2, 91_000, 92_000), 0);
    assert_eq!(record_samples(1, 91_000, 92_000), 90);
    assert_eq!(record_samples(3, 1000, 92_000), 0);
    assert_eq!(record_samples(3, 60_001_000, 2000), 0);
    assert_eq!(estimate.get_delay(now + SAMPLE_LIFETIME), None);
}
