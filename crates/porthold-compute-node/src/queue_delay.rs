//! Measures how long requests wait for the processor, so that a worker refuses the new work that
//! it cannot finish in time (invariant 14). See `journal/design/admission.md`.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Input that may be older than this is worth a system call to learn its age.
const MAX_IGNORED_INPUT_AGE: Duration = Duration::from_millis(30);
/// New work is refused unless its timeout is this many times its delay. A commit waits for three
/// rounds, and a query of four steps for five or six, which should take half of the timeout.
pub(crate) const COMMIT_DELAY_FACTOR: f32 = 6.0;
pub(crate) const QUERY_DELAY_FACTOR: f32 = 10.0;
/// The standing wait doubles or halves in this time at the fastest, and never falls below the
/// minimum. So a stall of 300 ms raises it to 8 ms, and 600 ms of overload to 64 ms.
const DOUBLING_SECONDS: f32 = 0.1;
const MIN_STANDING_SECONDS: f32 = 0.001;
/// A single stall of this length refuses nothing that has a longer timeout.
const STALL_SECONDS: f32 = 0.3;
/// What such a stall, and the round after it, can raise the standing wait to.
const STALL_STANDING_SECONDS: f32 = 0.01;

/// A worker counts as backlogged for this long after a delay that no single stall can cause.
const BACKLOG_MEMORY: Duration = Duration::from_millis(200);

thread_local! {
    static BACKLOGGED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Returns whether requests have a long standing wait for the calling thread.
pub(crate) fn is_worker_backlogged() -> bool {
    BACKLOGGED_AT.get().is_some_and(|time| time.elapsed() < BACKLOG_MEMORY)
}

fn compute_growth(seconds: f32) -> f32 {
    (seconds / DOUBLING_SECONDS).exp2()
}

/// Times the rounds of a queue. A round serves everything that was queued at its start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RoundTimer {
    /// The start of a round that has polled the sockets, and so found all earlier input.
    polled_at: Instant,
    /// The end of the last interval of over `MAX_IGNORED_INPUT_AGE` between two rounds.
    resumed_at: Instant,
    started_at: Instant,
    finished_at: Instant,
    /// The longest wait in this round so far.
    longest_seconds: f32,
    /// Follows each round's longest wait at a limited speed, which makes it their median over time.
    standing_seconds: f32,
    total_wait_seconds: f32,
}

impl RoundTimer {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            polled_at: now,
            resumed_at: now,
            started_at: now,
            finished_at: now,
            longest_seconds: 0.0,
            standing_seconds: MIN_STANDING_SECONDS,
            total_wait_seconds: 0.0,
        }
    }

    /// Returns the sum of the turns' waits since the last call, in seconds.
    pub(crate) fn take_total_wait(&mut self) -> f32 {
        std::mem::take(&mut self.total_wait_seconds)
    }

    pub(crate) fn start_round(&mut self, now: Instant) {
        let previous_started_at = std::mem::replace(&mut self.started_at, now);
        if now - previous_started_at > MAX_IGNORED_INPUT_AGE {
            self.resumed_at = now;
        }
        // After a pause, expired timers start rounds before the runtime has polled the sockets.
        if now - self.resumed_at > MAX_IGNORED_INPUT_AGE {
            self.polled_at = previous_started_at;
        }
    }

    /// Returns whether input that is found at `now` may have waited long enough to measure its age.
    pub(crate) fn may_have_old_input(&self, now: Instant) -> bool {
        now - self.polled_at > MAX_IGNORED_INPUT_AGE
    }

    pub(crate) fn finish_round(&mut self, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.finished_at, now)).as_secs_f32();
        let wait = std::mem::take(&mut self.longest_seconds);
        let idle_seconds = (elapsed - wait).max(0.0);
        let standing =
            MIN_STANDING_SECONDS.max(self.standing_seconds / compute_growth(idle_seconds));
        let growth = compute_growth(elapsed - idle_seconds);
        self.standing_seconds = wait.clamp(standing / growth, standing * growth);
    }

    /// Records a turn at `now` whose requests arrived by `time`, or by the round's start.
    ///
    /// Their delay is the geometric mean of their own wait and the standing one. So the longer the
    /// rounds, the smaller the share of their requests that is admitted.
    #[inline]
    pub(crate) fn record_arrival(&mut self, time: Instant, now: Instant) -> Arrival {
        let wait = (now - time.min(self.started_at)).as_secs_f32();
        self.longest_seconds = self.longest_seconds.max(wait);
        self.total_wait_seconds += wait;
        let mut standing = self.standing_seconds;
        if wait > standing {
            standing = wait.min(standing * compute_growth((now - self.started_at).as_secs_f32()));
        }
        let mut delay_seconds = (wait * standing).sqrt();
        if standing <= STALL_STANDING_SECONDS {
            delay_seconds = delay_seconds.min(STALL_SECONDS / QUERY_DELAY_FACTOR);
        }
        Arrival { time, delay_seconds }
    }
}

/// What the requests of one turn have waited for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// The start of their timeouts.
    pub(crate) time: Instant,
    /// The expected wait in each round.
    pub(crate) delay_seconds: f32,
}

impl Arrival {
    /// Makes [`is_worker_backlogged`] account for this turn at `now`.
    #[inline]
    pub(crate) fn report_backlog(self, now: Instant) {
        if self.delay_seconds > STALL_SECONDS / QUERY_DELAY_FACTOR {
            BACKLOGGED_AT.set(Some(now));
        }
    }
}

/// The tagged requests that one connection's turns have left in its input buffer.
#[derive(Debug)]
pub(crate) struct Backlog {
    timer: RoundTimer,
    /// What is left of the input that was buffered at the round's start.
    round_bytes: usize,
}

impl Backlog {
    pub(crate) fn new(buffered_bytes: usize, now: Instant) -> Self {
        Self { timer: RoundTimer::new(now), round_bytes: buffered_bytes }
    }

    /// Records a turn that executed `executed_bytes` and left `buffered_bytes`.
    pub(crate) fn record_turn(
        &mut self,
        executed_bytes: usize,
        buffered_bytes: usize,
        now: Instant,
    ) {
        self.round_bytes = self.round_bytes.saturating_sub(executed_bytes);
        if self.round_bytes == 0 {
            self.timer.finish_round(now);
            self.timer.start_round(now);
            self.round_bytes = buffered_bytes;
        }
    }

    /// Returns `arrival` with the wait in this backlog.
    pub(crate) fn adjust_arrival(&mut self, arrival: Arrival, now: Instant) -> Arrival {
        let own = self.timer.record_arrival(self.timer.started_at, now);
        Arrival {
            time: arrival.time.min(own.time),
            delay_seconds: arrival.delay_seconds.max(own.delay_seconds),
        }
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    const REQUEST_COST: Duration = Duration::from_micros(100);

    /// Offers `load` times the capacity for 20 s, with a timeout of 1 s and one `stall` after 1 s. A
    /// request costs 5% in its first round, and the rest in the next. Returns the share of the
    /// requests that were admitted, and the longest round after 5 s.
    fn serve_requests(load: f32, mut stall: Duration) -> (f32, Duration) {
        let start = Instant::now();
        let (mut now, mut timer) = (start + REQUEST_COST, RoundTimer::new(start));
        let (mut request_count, mut admitted_count, mut running_count) = (0, 0, 0);
        let mut longest_round = Duration::ZERO;
        while now - start < Duration::from_secs(20) {
            timer.start_round(now);
            let arrived_count = (load * (now - start).div_duration_f32(REQUEST_COST)) as u32;
            let new_count = arrived_count - std::mem::replace(&mut request_count, arrived_count);
            if now - start > Duration::from_secs(1) {
                now += std::mem::take(&mut stall);
            }
            let running_cost = REQUEST_COST.mul_f32(0.95) * std::mem::take(&mut running_count);
            for _ in 0..new_count {
                running_count += u32::from(
                    timer.record_arrival(now, now).delay_seconds * QUERY_DELAY_FACTOR <= 1.0,
                );
                now += REQUEST_COST / 20 + running_cost / new_count;
            }
            now = now.max(timer.started_at + running_cost.max(REQUEST_COST));
            admitted_count += running_count;
            timer.finish_round(now);
            if now - start > Duration::from_secs(5) {
                longest_round = longest_round.max(now - timer.started_at);
            }
        }
        (admitted_count as f32 / request_count as f32, longest_round)
    }

    #[test]
    fn keeps_rounds_short_and_the_processor_busy_under_overload() {
        for load in [1.2, 3.0, 6.0] {
            let (admitted_share, longest_round) = serve_requests(load, Duration::ZERO);
            let utilization = load * (0.05 + 0.95 * admitted_share);
            assert!(
                utilization > 0.97 && longest_round < Duration::from_millis(300),
                "load={load}: utilization={utilization} longest_round={longest_round:?}"
            );
        }
    }

    #[test]
    fn input_may_be_old_in_every_round_just_after_a_pause() {
        let start = Instant::now();
        let mut timer = RoundTimer::new(start);
        for (time_ms, expected) in
            [(1, false), (4000, true), (4001, true), (4020, true), (4040, false)]
        {
            let now = start + Duration::from_millis(time_ms);
            timer.start_round(now);
            assert_eq!(timer.may_have_old_input(now), expected, "time_ms={time_ms}");
        }
    }

    #[test]
    fn a_stall_of_300_ms_inside_a_round_refuses_no_longer_timeout() {
        let start = Instant::now();
        let now = start + Duration::from_millis(300);
        let delay_seconds = RoundTimer::new(start).record_arrival(start, now).delay_seconds;
        assert!(delay_seconds * QUERY_DELAY_FACTOR < 0.301, "delay_seconds={delay_seconds}");
    }

    #[test]
    fn worker_is_backlogged_by_repeated_long_waits_but_not_by_one_stall() {
        let mut now = Instant::now();
        let mut timer = RoundTimer::new(now);
        for expected in [false, true] {
            let arrived_at = now;
            timer.start_round(now);
            now += Duration::from_millis(300);
            timer.record_arrival(arrived_at, now).report_backlog(now);
            timer.finish_round(now);
            assert_eq!(is_worker_backlogged(), expected);
        }
    }

    #[test]
    fn refuses_nothing_after_a_stall() {
        for load in [0.1, 0.4, 0.6] {
            assert_eq!(serve_requests(load, Duration::from_millis(300)).0, 1.0, "load={load}");
        }
    }
}
