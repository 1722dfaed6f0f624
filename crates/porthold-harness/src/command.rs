//! The `bench` command: its arguments, the cluster's lifetime, output files and the exit code.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use porthold_cluster::{Cluster, StartOptions};
use porthold_config::{ClusterConfig, ClusterSpec};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::cores::reserve_cores;
use crate::history_directory::HistoryDirectory;
use crate::load::{LoadPlan, Share, list_computes};
use crate::page_memory::PageMemoryCgroups;
use crate::progress::ProgressLine;
use crate::report::Report;
use crate::run::{Bench, RunKind, read_end_lsn};
use crate::scenario::{Interface, Scenario, list_built_in_names};
use crate::search::{search_rate, validate_search};
use crate::shares::{Follower, follow_coordinator};
use crate::stored_pages::store_queried_pages;
use crate::trace::Trace;

const EXIT_BROKEN_PROMISE: u8 = 1;
const EXIT_BAD_INPUT: u8 = 2;
const EXIT_RUN_FAILED: u8 = 3;
const EXIT_INTERRUPTED: u8 = 130;
/// Text within the first [`REPORT_PREFIX_BYTES`] of a JSON report, and of an HTML report.
const REPORT_SIGNATURES: [&str; 2] = ["\"meets_latency_limit\":", " - porthold bench</title>"];
const REPORT_PREFIX_BYTES: u64 = 64 << 10;

/// The arguments of `porthold bench`.
#[derive(Clone, Debug, clap::Args)]
#[command(
    after_help = "Exit codes: 0 no broken promise, however slow the run; 1 a broken promise; \
                        2 bad input; 3 the run could not be completed."
)]
pub struct BenchArguments {
    #[arg(help = format!(
        "A scenario file, or one of {} [default: a short payments run sized to this machine]",
        list_built_in_names()
    ))]
    scenario: Option<PathBuf>,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write the report as one self-contained web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Seed the page contents, the workload and random faults
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Override a scenario key, as in replicas=8 or fault.0.bytes=1GiB (repeatable)
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Search for the highest query rate at which the run is valid and within the latency limit
    #[arg(long, conflicts_with = "share")]
    search: bool,
    /// Keep the cluster's data and logs in this directory instead of a temporary one
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    dir: Option<PathBuf>,
    /// Keep the log nodes' data in this existing directory, such as one on a disk of its own
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    log_data_dir: Option<PathBuf>,
    /// Use this running cluster, created with --disposable, instead of starting one
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Drive one share of the load; share 0 coordinates and writes the report
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["cluster", "coordinator"])]
    share: Option<Share>,
    /// The address on which share 0 listens for the other shares
    #[arg(long, value_name = "HOST:PORT", requires = "share")]
    coordinator: Option<String>,
}

/// The cluster to run on.
enum Target {
    Local(Box<ClusterSpec>),
    Running(Cluster),
}

/// The validated inputs of the command.
struct Inputs {
    arguments: BenchArguments,
    scenario: Scenario,
    trace: Option<Arc<Trace>>,
    target: Target,
    notes: Vec<String>,
    load_cpus: Vec<usize>,
    reader_cpus: Vec<usize>,
    page_memory: Option<PageMemoryCgroups>,
}

/// Runs `porthold bench`. The current executable must be `porthold`, which it starts as each node.
pub fn run_bench(arguments: BenchArguments) -> ExitCode {
    let progress = Arc::new(ProgressLine::new());
    let result = load_inputs(arguments)
        .map_err(|error| (EXIT_BAD_INPUT, error))
        .and_then(|inputs| run_inputs(inputs, &progress).map_err(|error| (EXIT_RUN_FAILED, error)));
    ExitCode::from(result.unwrap_or_else(|(exit_code, error)| {
        // `ERR` is the client protocol's kind for bad input, and means nothing here.
        let message = format!(": {error:#}").replace(": ERR ", ": ");
        progress.print_event(format_args!("error{message}"));
        exit_code
    }))
}

/// Reads and validates everything before any process is started or file is written.
fn load_inputs(arguments: BenchArguments) -> Result<Inputs> {
    let mut scenario = Scenario::load(arguments.scenario.as_deref(), &arguments.overrides)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    let mut notes = Vec::new();
    let (config, mut target) = if let Some(cluster_file) = &arguments.cluster {
        let cluster = Cluster::attach(cluster_file)?;
        cluster.config().require_disposable("bench")?;
        scenario.validate_for_running_cluster()?;
        notes.push(format!("the [cluster] section is ignored; {} applies", cluster_file.display()));
        (ClusterConfig::clone(&cluster.config()), Target::Running(cluster))
    } else {
        (scenario.preview_config()?, Target::Local(scenario.to_cluster_spec().into()))
    };
    let computes = list_computes(&config);
    ensure!(!computes.is_empty(), "the cluster has no compute");
    let trace = scenario.workload.trace.as_ref();
    let trace = trace
        .map(|path| Trace::load(path, &computes, config.page_count).map(Arc::new))
        .transpose()?;
    scenario.validate_for_config(&config, trace.as_deref())?;
    let share = arguments.share.unwrap_or(Share::WHOLE);
    let has_readers = scenario.workload.interface == Interface::SharedMemory;
    ensure!(!has_readers || share.count == 1, "interface = \"shared-memory\" cannot use --share");
    let shared_thread_count =
        LoadPlan::new(&scenario, trace.as_ref(), &config, share, 0, &[])?.threads.len();
    // A thread with a core to itself sends a third more.
    let load_thread_count =
        scenario.workload.load_threads.map_or((3 * shared_thread_count).div_ceil(4), usize::from);
    let mut load_cpus = Vec::new();
    let mut reader_cpus = Vec::new();
    if let (Target::Local(spec), Some(replica_cores)) =
        (&mut target, scenario.cluster.replica_cores)
    {
        let mut load_core_count = load_thread_count;
        if has_readers {
            // A compute's readers get as many cores as it has.
            load_core_count += usize::from(replica_cores) * spec.replica_count.max(1) as usize;
        }
        let plan = reserve_cores(spec, replica_cores.into(), load_core_count)?;
        notes.extend(plan.note);
        load_cpus = plan.load_cpus;
        reader_cpus = load_cpus.split_off(load_thread_count.min(load_cpus.len()));
    }
    let end_us = scenario.compute_end_us(trace.as_deref());
    for fault in scenario.faults.iter().filter(|fault| fault.at.as_micros() >= end_us.into()) {
        notes.push(format!("the fault at {:?} is skipped: the workload ends before it", fault.at));
    }
    if arguments.search {
        validate_search(&scenario)?;
    }
    for path in arguments.json.iter().chain(&arguments.html) {
        check_report_path(path)
            .with_context(|| format!("cannot write the report to {}", path.display()))?;
    }
    if let Some(directory) = &arguments.dir {
        let is_empty =
            std::fs::read_dir(directory).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_empty, "--dir {} is not empty", directory.display());
    }
    let mut page_memory = None;
    if let (Target::Local(_), Some(bytes)) = (&target, scenario.cluster.get_page_memory_bytes()) {
        page_memory = Some(PageMemoryCgroups::create(&config, bytes).context(
            "page_node_memory needs a memory cgroup: run as root, or --set page_node_memory=0B",
        )?);
    }
    Ok(Inputs { arguments, scenario, trace, target, notes, load_cpus, reader_cpus, page_memory })
}

fn run_inputs(inputs: Inputs, progress: &Arc<ProgressLine>) -> Result<u8> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        let Inputs { arguments, target, .. } = &inputs;
        let mut terminate = signal(SignalKind::terminate())?;
        let (mut running, mut created) = (None, None);
        let run = async {
            let (cluster, history_path) = match target {
                Target::Local(spec) => {
                    progress.show_stage("starting the cluster");
                    let mut temporary = None;
                    let directory = match &arguments.dir {
                        Some(directory) => directory.clone(),
                        None => temporary
                            .insert(tempfile::TempDir::with_prefix("porthold-bench-")?)
                            .path()
                            .into(),
                    };
                    let log_data = arguments.log_data_dir.as_deref();
                    // It reserves the nodes' ports until the run ends.
                    let created = created
                        .insert(Cluster::create_local_with_log_data(&directory, spec, log_data)?);
                    let cluster = match inputs.scenario.cluster.tls {
                        true => add_credentials(created, &directory)?,
                        false => created.clone(),
                    };
                    // From here on, the supervisor removes it.
                    let _ = temporary.map(tempfile::TempDir::keep);
                    let options = StartOptions {
                        executable: std::env::current_exe()?,
                        is_temporary: arguments.dir.is_none(),
                    };
                    running = Some(cluster.start(options).await?);
                    (cluster, directory.join("bench-history"))
                }
                Target::Running(cluster) => {
                    let name = format!("bench-history-{}", cluster.config().database);
                    (cluster.clone(), cluster.cluster_file().with_file_name(name))
                }
            };
            run_on_cluster(&inputs, cluster, history_path, progress).await
        };
        let result = tokio::select! {
            result = run => result,
            _ = tokio::signal::ctrl_c() => Ok(EXIT_INTERRUPTED),
            _ = terminate.recv() => Ok(EXIT_INTERRUPTED),
        };
        if let Some(running) = running {
            running.stop().await?;
        }
        progress.clear_line();
        result
    });
    // An interrupted check is not waited for.
    runtime.shutdown_background();
    result
}

/// Makes the new local cluster in `directory` use TLS and tokens, and opens it with those.
fn add_credentials(cluster: &Cluster, directory: &Path) -> Result<Cluster> {
    let config =
        ClusterConfig { credentials: Some("credentials".into()), ..(*cluster.config()).clone() };
    std::fs::write(cluster.cluster_file(), config.to_toml()?)?;
    let mut command = std::process::Command::new(std::env::current_exe()?);
    let output = command.args(["credentials", "--cluster"]).arg(cluster.cluster_file()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(Cluster::open_local(directory)?)
}

async fn run_on_cluster(
    inputs: &Inputs,
    cluster: Cluster,
    history_path: PathBuf,
    progress: &Arc<ProgressLine>,
) -> Result<u8> {
    let Inputs { arguments, scenario, .. } = inputs;
    let (share, database) = (arguments.share.unwrap_or(Share::WHOLE), cluster.config().database);
    // Only the coordinator keeps histories.
    let temporary_directory = (share.index > 0).then(tempfile::tempdir).transpose()?;
    let history = HistoryDirectory::create(
        temporary_directory.as_ref().map_or(history_path, |directory| directory.path().into()),
    )?;
    if share.index == 0
        && let Err(error) = history.validate_coverage(read_end_lsn(&cluster).await?)
    {
        progress.print_event(format_args!("error: {error:#}"));
        return Ok(EXIT_BAD_INPUT);
    }
    let (mut listener, mut followers) = (None, Vec::new());
    if let Some(address) = arguments.coordinator.as_ref().filter(|_| share.index == 0) {
        progress.show_stage("waiting for the other shares");
        let result = TcpListener::bind(address).await;
        let listener =
            listener.insert(result.with_context(|| format!("cannot listen on {address}"))?);
        followers = Follower::accept_all(listener, share.count, scenario, database).await?;
    }
    let mut bench = Bench {
        cluster,
        trace: inputs.trace.clone(),
        history,
        share,
        listener,
        followers,
        progress: progress.clone(),
        notes: inputs.notes.clone(),
        load_cpus: inputs.load_cpus.clone(),
        reader_cpus: inputs.reader_cpus.clone(),
    };
    let (text, exit_code) = if let (1.., Some(address)) = (share.index, &arguments.coordinator) {
        follow_coordinator(&bench, address, scenario).await?
    } else {
        prepare_page_nodes(inputs, &bench).await?;
        let mut report = match arguments.search {
            true => search_rate(&mut bench, scenario).await?,
            false => bench.run_scenario(scenario, RunKind::Final).await?,
        };
        if let Target::Local(_) = inputs.target {
            report.notes.extend(find_panics(&bench.cluster.cluster_file().with_file_name("logs")));
        }
        write_reports(arguments, &report)?;
        (report.to_string(), if report.has_violation() { EXIT_BROKEN_PROMISE } else { 0 })
    };
    progress.clear_line();
    // A closed pipe must not hide the exit code.
    let _ = std::io::stdout().write_all(text.as_bytes());
    join_all(bench.followers.into_iter().map(|other| other.send_report(&text, exit_code))).await;
    Ok(exit_code)
}

/// Writes the stored pages, and then limits the page nodes' memory, of which ingest needs more.
async fn prepare_page_nodes(inputs: &Inputs, bench: &Bench) -> Result<()> {
    if let Some(cgroups) = &inputs.page_memory {
        cgroups.add_nodes(&bench.cluster).await?;
    }
    if inputs.scenario.workload.stored_pages {
        store_queried_pages(bench, inputs.scenario.seed).await?;
    }
    inputs.page_memory.as_ref().map_or(Ok(()), PageMemoryCgroups::apply_limit)
}

/// Checks that `path` can be written, and that it holds nothing but an earlier report.
fn check_report_path(path: &Path) -> Result<()> {
    let Ok(metadata) = path.metadata() else {
        return Ok(tempfile::tempfile_in(path.with_file_name(".")).map(drop)?);
    };
    ensure!(!metadata.is_dir(), "it is a directory");
    // A device such as /dev/stdout has nothing to lose.
    if metadata.is_file() && metadata.len() > 0 {
        let mut prefix = Vec::new();
        File::open(path)?.take(REPORT_PREFIX_BYTES).read_to_end(&mut prefix)?;
        let prefix = String::from_utf8_lossy(&prefix);
        ensure!(
            REPORT_SIGNATURES.iter().any(|signature| prefix.contains(signature)),
            "it exists and is not a report; remove it or name another file"
        );
    }
    Ok(())
}

fn write_reports(arguments: &BenchArguments, report: &Report) -> Result<()> {
    let write_file = |path: &Path, text: String| {
        std::fs::write(path, text)
            .with_context(|| format!("cannot write the report to {}", path.display()))
    };
    if let Some(path) = &arguments.json {
        write_file(path, serde_json::to_string_pretty(report)? + "\n")?;
    }
    if let Some(path) = &arguments.html {
        write_file(path, report.render_html())?;
    }
    Ok(())
}

/// Returns the first panic in each node's log, since a temporary cluster's logs are deleted.
fn find_panics(log_directory: &Path) -> Vec<String> {
    let find_panic = |path: PathBuf| {
        let text = std::fs::read_to_string(&path).ok()?;
        let lines = Vec::from_iter(text[text.find("panicked at")?..].lines().take(2));
        Some(format!("{} {}", path.file_stem()?.display(), lines.join(" ")))
    };
    let entries = std::fs::read_dir(log_directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| find_panic(entry.path())).collect()
}
