//! SQL payments on a local cluster. `docs/performance.md` has the figures.
//!
//! ```text
//! cargo build --release --workspace --bins --lib --examples
//! target/release/examples/benchmark payments [--faults]
//! target/release/examples/benchmark compare
//! target/release/examples/benchmark cold [--node | --ssd]
//! target/release/examples/benchmark commits
//! target/release/examples/benchmark dashboards
//! ```

mod cluster;
mod cold;
mod commits;
mod compare;
mod dashboards;
mod payments;
mod primary;
mod process_group;
mod replica;
mod workload;

use clap::Parser;

/// Fetched pages are allocated and freed on different threads, which is slow in glibc.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about = "Benchmarks SQLite on a local Porthold cluster")]
enum Command {
    /// Runs payments and dashboard queries, and checks every answer.
    Payments(payments::Arguments),
    /// Times point reads and durable commits beside a local file.
    Compare(compare::Arguments),
    /// Times queries on an empty cache, and counts their fetches.
    Cold(cold::Arguments),
    /// Times payments from many processes through a compute node, beside a local file.
    Commits(commits::Arguments),
    /// Times warm queries from many processes on one cache, beside a local file.
    Dashboards(dashboards::Arguments),
    #[command(hide = true)]
    CommitWorker(commits::WorkerArguments),
    #[command(hide = true)]
    QueryWorker(dashboards::WorkerArguments),
    #[command(hide = true)]
    PaymentWorker(dashboards::WorkerArguments),
    #[command(hide = true)]
    Primary(primary::Arguments),
    #[command(hide = true)]
    Replica(replica::Arguments),
}

fn main() -> anyhow::Result<()> {
    porthold_sqlite::register_vfs()?;
    match Command::parse() {
        Command::Payments(arguments) => payments::run_payments(&arguments),
        Command::Compare(arguments) => compare::run_comparison(&arguments),
        Command::Cold(arguments) => cold::run_cold_queries(&arguments),
        Command::Commits(arguments) => commits::run_commits(&arguments),
        Command::Dashboards(arguments) => dashboards::run_dashboards(&arguments),
        Command::CommitWorker(arguments) => commits::run_commit_worker(&arguments),
        Command::QueryWorker(arguments) => dashboards::run_query_worker(&arguments),
        Command::PaymentWorker(arguments) => dashboards::run_payment_worker(&arguments),
        Command::Primary(arguments) => primary::run_primary(&arguments),
        Command::Replica(arguments) => replica::run_replica(&arguments),
    }
}
