//! Runs seeds, one to a thread, and turns panics, hangs and nondeterminism into failures.

use std::cell::RefCell;
use std::fmt;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::context::{Context, Coverage, TraceMode};
use crate::simulation::Simulation;

/// A seed that is a multiple of this runs twice, and the two traces must be equal.
const AUDIT_INTERVAL: u64 = 16;
/// A seed that takes this much real time is in a loop that never lets simulated time advance.
const HANG_LIMIT: Duration = Duration::from_secs(120);

/// A seed that broke a promise.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// The first violation.
    pub violation: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, violation } = self;
        writeln!(formatter, "seed {seed}: {violation}")?;
        write!(formatter, "  replay: cargo run --release -p porthold-sim -- --replay {seed}")
    }
}

/// The result of one or more seeds.
#[derive(Debug, Default)]
pub struct Report {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// The seeds that failed.
    pub failures: Vec<Failure>,
    /// The sum of the seeds' event counts.
    pub coverage: Coverage,
}

thread_local! {
    static CURRENT_RUN: RefCell<Option<Arc<Context>>> = const { RefCell::new(None) };
}

/// Tokio catches the panics of spawned tasks, so only a hook sees all of them.
fn install_panic_hook() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| match CURRENT_RUN.take() {
            Some(context) => {
                context.report_violation(info.to_string());
                CURRENT_RUN.set(Some(context));
            }
            None => previous_hook(info),
        }));
    });
}

/// Returns the report of one run and a hash of its trace.
fn run_once(seed: u64, trace_mode: TraceMode) -> (Report, u64) {
    install_panic_hook();
    let context = Arc::new(Context::new(seed, trace_mode));
    CURRENT_RUN.set(Some(context.clone()));
    let coverage = panic::catch_unwind(AssertUnwindSafe(|| Simulation::run(context.clone())));
    CURRENT_RUN.set(None);
    let failures =
        Vec::from_iter(context.get_violation().map(|violation| Failure { seed, violation }));
    let report = Report { seed_count: 1, failures, coverage: coverage.unwrap_or_default() };
    (report, context.compute_fingerprint())
}

/// Runs one seed and prints its trace to standard output, up to the first violation.
pub fn replay_seed(seed: u64) -> Report {
    run_once(seed, TraceMode::Print).0
}

fn run_seed(seed: u64) -> Report {
    if !seed.is_multiple_of(AUDIT_INTERVAL) {
        return run_once(seed, TraceMode::Off).0;
    }
    let [(mut report, fingerprint), (_, second_fingerprint)] =
        [(); 2].map(|()| run_once(seed, TraceMode::Hash));
    report.coverage.insert("run.audited".into(), 1);
    if fingerprint != second_fingerprint {
        let violation = "nondeterminism: two runs of the seed have different traces".into();
        report.failures.push(Failure { seed, violation });
    }
    report
}

/// Runs `seeds` on `thread_count` threads. Stops early after `max_failures` failures or a hang.
/// `on_progress` is called after each seed.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    max_failures: usize,
    mut on_progress: impl FnMut(&Report),
) -> Report {
    let remaining = Arc::new(Mutex::new(seeds));
    let running = Arc::new(Mutex::new(vec![None; thread_count]));
    let (sender, receiver) = mpsc::sync_channel(thread_count);
    // The threads are detached, because a hung one cannot be joined.
    for thread_index in 0..thread_count {
        let (remaining, running, sender) = (remaining.clone(), running.clone(), sender.clone());
        std::thread::spawn(move || {
            loop {
                let seed = remaining.lock().next();
                running.lock()[thread_index] = seed.map(|seed| (seed, Instant::now()));
                if seed.is_none_or(|seed| sender.send(run_seed(seed)).is_err()) {
                    return;
                }
            }
        });
    }
    drop(sender);
    let mut total = Report::default();
    while total.failures.len() < max_failures {
        match receiver.recv_timeout(Duration::from_secs(1)) {
            Ok(report) => {
                total.seed_count += report.seed_count;
                total.failures.extend(report.failures);
                for (event, count) in report.coverage {
                    *total.coverage.entry(event).or_default() += count;
                }
                on_progress(&total);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
        let is_hung = |(_, start): &(u64, Instant)| start.elapsed() > HANG_LIMIT;
        if let Some((seed, _)) = running.lock().iter().flatten().copied().find(is_hung) {
            let violation = format!("hang: still running after {HANG_LIMIT:?} of real time");
            total.failures.push(Failure { seed, violation });
            break;
        }
    }
    total.failures.sort_by_key(|failure| failure.seed);
    total
}
