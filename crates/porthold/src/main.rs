//! The `porthold` command.

mod allocator;
mod arguments;
mod commands;
mod log_queue;
mod node;
mod process;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;
use porthold_protocol::version::BuildVersions;

use crate::arguments::{Directory, Target};
use crate::commands::{
    backup, credentials, explain, fault, init, manage, mark_restored, status, top, up,
};
use crate::process::run_async;

static VERSION_TEXT: LazyLock<String> = LazyLock::new(|| {
    let BuildVersions { version, protocol_versions, file_versions, .. } =
        BuildVersions::get_current();
    format!("{version}\nprotocol versions {protocol_versions}\nfile versions {file_versions}")
});

/// An LSN-tagged page cache for database compute nodes with remote storage.
#[derive(Parser)]
#[command(version = VERSION_TEXT.as_str())]
enum Command {
    /// Start a local cluster, or reopen one
    Up(up::UpArguments),
    /// Stop every node of a local cluster and keep the data
    Down(Directory),
    /// Show the state of every node
    Status(status::StatusArguments),
    /// Watch latencies, hit ratios and lag, and the causes of slowness
    Top(top::TopArguments),
    /// Show how a compute would serve one read: its LSN, bound and source, and why it would wait
    Explain(explain::ExplainArguments),
    /// Apply one fault action
    Fault(fault::FaultArguments),
    /// Make a replica the primary
    Promote {
        #[command(flatten)]
        target: Target,
        /// The replica's name
        node: String,
    },
    /// Let a restarted log serve although every copy of a shard is down. If its disks are old,
    /// acknowledged commits are lost
    SkipPageNodes(Target),
    /// End a rolling upgrade: use this release's messages and file formats. No node can be rolled back afterwards
    Finalize {
        #[command(flatten)]
        target: Target,
        /// Cut off the programs of an earlier release that are still connected
        #[arg(long)]
        force: bool,
    },
    /// Run a scenario, check every answer and report
    Bench(porthold_harness::BenchArguments),
    /// Add a replica to a running local cluster
    AddReplica {
        #[command(flatten)]
        directory: Directory,
        /// Let it take over by itself when the primary is lost
        #[arg(long)]
        candidate: bool,
    },
    /// Remove a replica from a running local cluster
    RemoveReplica {
        #[command(flatten)]
        directory: Directory,
        /// The replica's name
        node: String,
    },
    /// Write a checksummed backup of the database as of one LSN
    Export(backup::ExportArguments),
    /// Restore a backup into a new database, or import raw pages. A missing DIR is created
    #[command(visible_alias = "restore")]
    Import(backup::ImportArguments),
    /// Give a restored copy its own identity in the cluster file, once, before mark-restored
    NewIncarnation(mark_restored::NewIncarnationArguments),
    /// Mark the directories of stopped log nodes as copied back on purpose, to skip lost LSNs
    MarkRestored(mark_restored::MarkRestoredArguments),
    /// Write the cluster file of a new database on several machines
    Init(init::InitArguments),
    /// Create the tokens and TLS certificates that a cluster file names
    Credentials(credentials::CredentialsArguments),
    /// Run one node of a cluster file
    Node(node::NodeArguments),
    /// Run as one reader process of bench
    #[command(hide = true)]
    BenchReader { plan: String },
    /// Run as the parent process of a local cluster's nodes
    #[command(hide = true)]
    Supervise {
        #[arg(long)]
        dir: PathBuf,
        #[arg(long)]
        temporary: bool,
    },
}

fn main() -> ExitCode {
    let command = Command::parse();
    process::configure_process();
    if let Err(error) = allocator::start_purge_thread() {
        return process::report_error(anyhow::anyhow!("cannot start a thread: {error}"));
    }
    let result = match command {
        Command::Up(arguments) => run_async(up::run_up(arguments)),
        Command::Down(directory) => run_async(manage::run_down(directory)),
        Command::Status(arguments) => run_async(status::run_status(arguments)),
        Command::Fault(arguments) => run_async(fault::run_fault(arguments)),
        Command::Promote { target, node } => run_async(manage::run_promote(target, node)),
        Command::Finalize { target, force } => run_async(manage::run_finalize(target, force)),
        Command::SkipPageNodes(target) => run_async(manage::run_skip_page_nodes(target)),
        Command::AddReplica { directory, candidate } => {
            run_async(manage::run_add_replica(directory, candidate))
        }
        Command::RemoveReplica { directory, node } => {
            run_async(manage::run_remove_replica(directory, node))
        }
        Command::Bench(arguments) => return porthold_harness::run_bench(arguments),
        Command::BenchReader { plan } => porthold_harness::run_bench_reader(&plan),
        Command::Top(arguments) => run_async(top::run_top(arguments)),
        Command::Explain(arguments) => run_async(explain::run_explain(arguments)),
        Command::Export(arguments) => run_async(backup::run_export(arguments)),
        Command::Import(arguments) => run_async(backup::run_import(arguments)),
        Command::NewIncarnation(arguments) => mark_restored::run_new_incarnation(arguments),
        Command::MarkRestored(arguments) => mark_restored::run_mark_restored(arguments),
        Command::Init(arguments) => init::run_init(arguments),
        Command::Credentials(arguments) => run_async(credentials::run_credentials(arguments)),
        Command::Node(arguments) => node::run_node(arguments),
        Command::Supervise { dir, temporary } => run_async(manage::run_supervise(dir, temporary)),
    };
    log_queue::flush_lines();
    result.map_or_else(process::report_error, |()| ExitCode::SUCCESS)
}
