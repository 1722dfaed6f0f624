//! Keeps a single-threaded runtime awake while unbatched messages arrive in quick succession.
//!
//! On a virtual machine, a wake-up takes longer than a read. The thread need not have a core of its own:
//! it offers the core to other threads whenever it has nothing to do. See `journal/design/peer-read-costs.md`.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use porthold_core::has_cpu_quota;

use crate::polling::{ArrivalRate, POLL_TIME};

const AVERAGED_INTERVALS: u32 = 64;
/// A longer yield shows a thread that needs the core. One that polls waits for that thread's whole time
/// slice, while one that wakes can preempt it.
const SLOW_YIELD_DURATION: Duration = Duration::from_micros(500);
/// A slow yield adds this many times its duration to a penalty, which time pays off.
const PENALTY_FACTOR: u32 = 10;
/// With a greater penalty the thread does not poll.
const TOLERATED_PENALTY: Duration = Duration::from_millis(100);
const MAX_PENALTY: Duration = Duration::from_secs(1);

/// Decides when one runtime polls its sockets instead of sleeping. One task does the polling for all of its
/// connections, so that an iteration takes the same time however many there are.
#[derive(Debug)]
pub struct IdlePoller(Mutex<State>);

#[derive(Debug)]
struct State {
    rate: ArrivalRate,
    /// Set while the runtime polls.
    poll_end: Option<Instant>,
    /// Whether a message has arrived since the last iteration.
    has_new_message: bool,
    penalty_end: Instant,
    /// The tasks to wake, each at its deadline or at the end of the polling.
    timers: Vec<(Instant, Waker)>,
    /// Of [`IdlePoller::run`], while that sleeps.
    waker: Option<Waker>,
}

/// What an iteration does.
#[derive(Debug, PartialEq, Eq)]
enum Action {
    Sleep,
    Poll,
    YieldAndPoll,
}

impl State {
    fn record_message(&mut self, now: Instant, has_cpu_quota: impl FnOnce() -> bool) {
        self.has_new_message = true;
        // Under a CPU quota an idle core is not free: polling would use up the quota, and stop every thread.
        if self.rate.record_message(now)
            && self.penalty_end <= now + TOLERATED_PENALTY
            && !has_cpu_quota()
        {
            self.poll_end = Some(now + POLL_TIME);
            self.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    fn start_iteration(&mut self, now: Instant) -> Action {
        self.poll_end.take_if(|end| now >= *end);
        let is_polling = self.poll_end.is_some();
        let mut has_work = std::mem::take(&mut self.has_new_message);
        for (_, waker) in self.timers.extract_if(.., |timer| !is_polling || timer.0 <= now) {
            waker.wake();
            has_work = true;
        }
        match (is_polling, has_work) {
            (false, _) => Action::Sleep,
            (true, true) => Action::Poll,
            (true, false) => Action::YieldAndPoll,
        }
    }

    fn record_slow_yield(&mut self, start: Instant, duration: Duration) {
        let penalty_end = self.penalty_end.max(start) + duration * PENALTY_FACTOR;
        self.penalty_end = penalty_end.min(start + MAX_PENALTY);
    }
}

impl IdlePoller {
    /// Creates a poller that polls while the mean interval between messages is below `max_mean_interval`.
    pub fn new(max_mean_interval: Duration) -> Self {
        Self(Mutex::new(State {
            rate: ArrivalRate::new(max_mean_interval, AVERAGED_INTERVALS),
            poll_end: None,
            has_new_message: false,
            penalty_end: Instant::now(),
            timers: Vec::new(),
            waker: None,
        }))
    }

    /// Records a message that arrived at `now`.
    pub fn record_message(&self, now: Instant) {
        self.0.lock().record_message(now, has_cpu_quota);
    }

    /// If the runtime polls, returns true, and wakes `waker` at `deadline` or at the end of the polling,
    /// whichever is first. That saves the system call and the interrupt of a timer.
    pub fn try_schedule_wakeup(&self, waker: &Waker, deadline: Instant) -> bool {
        let mut state = self.0.lock();
        if state.poll_end.is_none() {
            return false;
        }
        if !state.timers.iter().any(|timer| timer.0 == deadline && timer.1.will_wake(waker)) {
            state.timers.push((deadline, waker.clone()));
        }
        true
    }

    /// Does the polling. It must run on the runtime that receives the messages.
    pub async fn run(&self) -> Infallible {
        poll_fn(|context| {
            self.run_iteration(context);
            Poll::Pending
        })
        .await
    }

    fn run_iteration(&self, context: &mut Context<'_>) {
        let now = Instant::now();
        let mut state = self.0.lock();
        let action = state.start_iteration(now);
        if action == Action::Sleep {
            state.waker = Some(context.waker().clone());
            return;
        }
        drop(state);
        if action == Action::YieldAndPoll {
            std::thread::yield_now();
            let duration = now.elapsed();
            if duration >= SLOW_YIELD_DURATION {
                self.0.lock().record_slow_yield(now, duration);
            }
        }
        // This lets the runtime run its tasks, and poll its sockets with no timeout.
        let _ = pin!(tokio::task::yield_now()).poll(context);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::task::Wake;

    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_micros(250);

    struct Fixture {
        poller: IdlePoller,
        now: Instant,
        has_cpu_quota: bool,
    }

    impl Fixture {
        fn new() -> Self {
            Self {
                poller: IdlePoller::new(MAX_INTERVAL),
                now: Instant::now(),
                has_cpu_quota: false,
            }
        }

        /// Returns the action that follows the last message.
        fn receive_messages(&mut self, count: u32, interval: Duration) -> Action {
            for _ in 0..count {
                self.now += interval;
                self.poller.0.lock().record_message(self.now, || self.has_cpu_quota);
            }
            self.start_iteration(Duration::ZERO)
        }

        fn start_iteration(&mut self, elapsed: Duration) -> Action {
            self.now += elapsed;
            self.poller.0.lock().start_iteration(self.now)
        }
    }

    #[derive(Default)]
    struct WakeCount(AtomicUsize);

    impl Wake for WakeCount {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn polls_only_while_messages_arrive_in_quick_succession_and_yields_only_when_idle() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.receive_messages(1000, 2 * MAX_INTERVAL), Action::Sleep);
        assert_eq!(fixture.receive_messages(10, Duration::ZERO), Action::Sleep);
        assert_eq!(fixture.receive_messages(1000, MAX_INTERVAL / 2), Action::Poll);
        assert_eq!(fixture.start_iteration(POLL_TIME / 2), Action::YieldAndPoll);
        assert_eq!(fixture.start_iteration(POLL_TIME / 2), Action::Sleep);
        assert_eq!(fixture.receive_messages(1, Duration::from_secs(1)), Action::Sleep);
    }

    #[test]
    fn never_polls_under_a_cpu_quota() {
        let mut fixture = Fixture { has_cpu_quota: true, ..Fixture::new() };
        assert_eq!(fixture.receive_messages(1000, MAX_INTERVAL / 2), Action::Sleep);
    }

    #[test]
    fn stops_polling_for_a_bounded_time_after_other_threads_have_kept_the_core() {
        let mut fixture = Fixture::new();
        fixture.poller.0.lock().record_slow_yield(fixture.now, Duration::from_millis(3));
        assert_eq!(fixture.receive_messages(1000, Duration::ZERO), Action::Poll);
        fixture.poller.0.lock().record_slow_yield(fixture.now, Duration::from_secs(60));
        assert_eq!(fixture.receive_messages(1000, MAX_INTERVAL / 2), Action::Sleep);
        assert_eq!(fixture.receive_messages(8000, MAX_INTERVAL / 2), Action::Poll);
    }

    #[test]
    fn wakes_each_task_once_at_its_deadline_or_at_the_end_of_the_polling() {
        let mut fixture = Fixture::new();
        let count = Arc::<WakeCount>::default();
        let waker = Waker::from(count.clone());
        assert!(!fixture.poller.try_schedule_wakeup(&waker, fixture.now));
        fixture.receive_messages(1000, Duration::ZERO);
        for delay in [POLL_TIME / 2, POLL_TIME / 2, 2 * POLL_TIME] {
            assert!(fixture.poller.try_schedule_wakeup(&waker, fixture.now + delay));
        }
        let steps = [
            (Action::YieldAndPoll, 0),
            (Action::Poll, 1),
            (Action::YieldAndPoll, 1),
            (Action::Sleep, 2),
        ];
        for expected in steps {
            let action = fixture.start_iteration(POLL_TIME / 4);
            assert_eq!((action, count.0.load(Relaxed)), expected);
        }
    }
}
