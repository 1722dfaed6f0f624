//! The command line of the simulation.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use porthold_sim::{Report, replay_seed, run_seeds};

/// Runs the deterministic simulation. Exits with 1 if a seed fails.
#[derive(Parser)]
struct Arguments {
    /// The number of seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed. Seeds from 1000000000 on have every tier on.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of threads [default: the number of cores].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failures.
    #[arg(long, default_value = "10")]
    max_failures: NonZeroUsize,
    /// Print how many times each fault, outcome and read path occurred.
    #[arg(long)]
    coverage: bool,
    /// Run only this seed and print its trace.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "first_seed"])]
    replay: Option<u64>,
}

fn run_many(arguments: &Arguments) -> Report {
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seeds);
    let threads = arguments.threads.or_else(|| std::thread::available_parallelism().ok());
    let print_progress = |report: &Report| {
        if report.seed_count.is_multiple_of(100) && std::io::stderr().is_terminal() {
            eprint!("{} of {} seeds\r", report.seed_count, arguments.seeds);
        }
    };
    run_seeds(seeds, threads.map_or(1, usize::from), arguments.max_failures.get(), print_progress)
}

fn main() -> ExitCode {
    let (arguments, start) = (Arguments::parse(), Instant::now());
    let report = arguments.replay.map_or_else(|| run_many(&arguments), replay_seed);
    if arguments.coverage {
        report.coverage.iter().for_each(|(event, count)| println!("{count:>12} {event}"));
    }
    report.failures.iter().for_each(|failure| println!("{failure}"));
    let (seed_count, failure_count) = (report.seed_count, report.failures.len());
    println!("{seed_count} seeds, {failure_count} failed, in {:.1?}", start.elapsed());
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
