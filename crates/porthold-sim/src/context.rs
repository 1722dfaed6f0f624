//! What every part of one run shares: randomness, time, the trace and the first violation.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::Hasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Error, Result};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHasher;

/// How many times each fault, outcome and read path occurred.
pub type Coverage = BTreeMap<String, u64>;

/// The true Unix time at the start of every run.
pub(crate) const START_UNIX_MS: u64 = 1_800_000_000_000;

struct State {
    random: Xoshiro256PlusPlus,
    now: Duration,
    /// The error of each machine's wall clock, by node index. It outlives the node's process.
    clock_offsets_ms: BTreeMap<usize, i64>,
    trace_hasher: TraceHasher,
    counts: BTreeMap<(&'static str, &'static str), u64>,
    violation: Option<String>,
}

struct TraceHasher(FxHasher);

impl fmt::Write for TraceHasher {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.write(text.as_bytes());
        Ok(())
    }
}

/// What a run does with its trace events.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TraceMode {
    /// Ignores them, which is fastest.
    Off,
    /// Hashes them, to compare two runs.
    Hash,
    /// Hashes them and prints them to standard output.
    Print,
}

/// A run uses one thread. The lock exists because the service traits require `Sync`.
pub(crate) struct Context {
    state: Mutex<State>,
    pub seed: u64,
    trace_mode: TraceMode,
}

impl Context {
    pub fn new(seed: u64, trace_mode: TraceMode) -> Self {
        let state = State {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            now: Duration::ZERO,
            clock_offsets_ms: BTreeMap::new(),
            trace_hasher: TraceHasher(FxHasher::default()),
            counts: BTreeMap::new(),
            violation: None,
        };
        Self { state: Mutex::new(state), seed, trace_mode }
    }

    pub fn draw(&self, range: RangeInclusive<u64>) -> u64 {
        self.state.lock().random.random_range(range)
    }

    pub fn draw_index(&self, length: usize) -> usize {
        self.draw(0..=length as u64 - 1) as usize
    }

    pub fn draw_millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.draw(range))
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.state.lock().random.random_bool(probability)
    }

    pub fn choose<T: Copy>(&self, options: &[T]) -> T {
        options[self.draw_index(options.len())]
    }

    /// Returns true with `probability`, and then counts `fault`.
    pub fn draw_fault(&self, fault: &'static str, probability: f64) -> bool {
        let is_drawn = probability > 0.0 && self.draw_bool(probability);
        if is_drawn {
            self.count(fault);
        }
        is_drawn
    }

    /// Lets a random number of other ready tasks run first.
    pub async fn yield_randomly(&self) {
        while self.draw_bool(0.3) {
            tokio::task::yield_now().await;
        }
    }

    /// Returns the simulated time at the end of the current step.
    pub fn now(&self) -> Duration {
        self.state.lock().now
    }

    /// Returns the reading of the wall clock of the node `node_index`.
    pub fn get_unix_ms(&self, node_index: usize) -> u64 {
        let state = self.state.lock();
        let offset_ms = state.clock_offsets_ms.get(&node_index).copied().unwrap_or(0);
        (START_UNIX_MS + state.now.as_millis() as u64).saturating_add_signed(offset_ms)
    }

    pub fn set_clock_offset(&self, node_index: usize, offset_ms: i64) {
        self.state.lock().clock_offsets_ms.insert(node_index, offset_ms);
    }

    pub fn advance_time(&self, step: Duration) {
        self.state.lock().now += step;
    }

    pub fn count(&self, event: &'static str) {
        *self.state.lock().counts.entry((event, "")).or_default() += 1;
    }

    /// Counts one `call` under the kind of its result.
    pub fn count_outcome<R>(&self, call: &'static str, result: &Result<R>) {
        let suffix = match result {
            Ok(_) => ".ok",
            Err(Error::Timeout { .. }) => ".timeout",
            Err(Error::Overloaded { .. }) => ".overloaded",
            Err(Error::Unavailable(_)) => ".loading",
            Err(Error::TooOld { .. }) => ".too_old",
            Err(Error::Conflict { .. }) => ".conflict",
            Err(Error::ReadOnly { .. }) => ".read_only",
            Err(Error::Fenced { .. } | Error::Unknown(_)) => ".unknown",
            Err(Error::Expired(_)) => ".expired",
            Err(Error::IdBudgetFull) => ".id_budget_full",
            Err(Error::Diverged(_)) => ".diverged",
            Err(_) => ".invalid",
        };
        *self.state.lock().counts.entry((call, suffix)).or_default() += 1;
    }

    pub fn trace(&self, event: fmt::Arguments<'_>) {
        if self.trace_mode == TraceMode::Off {
            return;
        }
        let mut state = self.state.lock();
        let now_ms = state.now.as_millis();
        fmt::write(&mut state.trace_hasher, format_args!("{now_ms} {event}"))
            .expect("hashing cannot fail");
        if self.trace_mode == TraceMode::Print && state.violation.is_none() {
            println!("{now_ms:>6} {event}");
        }
    }

    /// Records a violation. The run ends after the current step and reports only the first.
    pub fn report_violation(&self, description: String) {
        let mut state = self.state.lock();
        let now_ms = state.now.as_millis();
        state.violation.get_or_insert_with(|| format!("{description} (at {now_ms} ms)"));
    }

    pub fn has_violation(&self) -> bool {
        self.state.lock().violation.is_some()
    }

    pub fn get_violation(&self) -> Option<String> {
        self.state.lock().violation.clone()
    }

    pub fn get_coverage(&self) -> Coverage {
        let counts = &self.state.lock().counts;
        counts.iter().map(|((event, suffix), count)| (format!("{event}{suffix}"), *count)).collect()
    }

    /// Returns a hash of the trace and of the position in the random sequence.
    pub fn compute_fingerprint(&self) -> u64 {
        let mut state = self.state.lock();
        state.trace_hasher.0.finish() ^ state.random.random::<u64>()
    }
}

/// Adds an event to the trace of a [`Context`].
macro_rules! trace {
    ($context:expr, $($format:tt)*) => { $context.trace(format_args!($($format)*)) };
}
pub(crate) use trace;

/// Reports a violation to a [`Context`] unless the condition holds.
macro_rules! require {
    ($context:expr, $condition:expr, $($format:tt)*) => {
        if !$condition {
            $context.report_violation(format!($($format)*));
        }
    };
}
pub(crate) use require;
