//! `porthold up`.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use porthold_cache::CacheConfig;
use porthold_cluster::{Cluster, NodeReport, ProcessState, StartOptions};
use porthold_config::{CLUSTER_FILE_NAME, ClusterConfig, Role, Settings, split_address};

use super::mark_restored::convert_local_cluster;
use super::output::print_line;
use super::status::format_reports;
use crate::arguments::{Directory, SpecArguments};
use crate::process::{listen_for_termination, refuse};

const SLOW_START_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct UpArguments {
    #[command(flatten)]
    directory: Directory,
    /// Return once the cluster serves, and leave it running
    #[arg(long)]
    detach: bool,
    /// Keep a new database's log in this existing directory, such as one on a disk of its own
    #[arg(long, value_name = "DIR")]
    log_data_dir: Option<PathBuf>,
    #[command(flatten)]
    spec: SpecArguments,
}

pub async fn run_up(arguments: UpArguments) -> Result<()> {
    let directory = &arguments.directory.dir;
    let mut termination = pin!(listen_for_termination()?);
    let cluster = if directory.join(CLUSTER_FILE_NAME).exists() {
        check_log_location(directory, arguments.log_data_dir.as_deref())?;
        reopen_cluster(directory, &arguments.spec).await?
    } else {
        let spec = arguments.spec.build_spec()?;
        check_memory(&spec.settings)?;
        Cluster::create_local_with_log_data(directory, &spec, arguments.log_data_dir.as_deref())?
    };
    let options = StartOptions { executable: std::env::current_exe()?, is_temporary: false };
    let started = tokio::select! {
        running = cluster.start(options) => Some(running?),
        () = &mut termination => None,
        never = report_slow_start(&cluster) => match never {},
    };
    let Some(mut running) = started else {
        cluster.stop().await?;
        anyhow::bail!("interrupted before the cluster served");
    };
    let instructions = describe_cluster(&cluster, directory).await;
    if arguments.detach {
        running.detach().await?;
        print_line(format_args!(
            "{instructions}Stop:     porthold down --dir {}",
            directory.display()
        ));
        return Ok(());
    }
    print_line(format_args!("{instructions}Stop:     Ctrl-C"));
    tokio::select! {
        result = running.wait() => Ok(result?),
        () = termination => Ok(running.stop().await?),
    }
}

/// Refuses a `log_data_directory` that is not where the cluster in `directory` keeps its log.
fn check_log_location(directory: &Path, log_data_directory: Option<&Path>) -> Result<()> {
    let Some(requested) = log_data_directory else { return Ok(()) };
    match (requested.canonicalize(), directory.join("log-0/..").canonicalize()) {
        (Ok(requested), Ok(actual)) if requested == actual => Ok(()),
        _ => Err(refuse(format!(
            "--log-data-dir {} does not hold the log of the database in {}, and cannot move it",
            requested.display(),
            directory.display()
        ))),
    }
}

/// Refuses sizes that every compute would refuse, before they are stored in the cluster file.
fn check_memory(settings: &Settings) -> Result<()> {
    let config = CacheConfig {
        capacity_bytes: settings.cache_size.as_u64(),
        log_memory_bytes: settings.log_memory.as_u64(),
        ..CacheConfig::default()
    };
    Ok(config.validate()?)
}

/// Names the nodes that a long start is waiting for.
async fn report_slow_start(cluster: &Cluster) -> Infallible {
    loop {
        tokio::time::sleep(SLOW_START_INTERVAL).await;
        for NodeReport { name, state, .. } in cluster.get_status().await {
            if state != ProcessState::Running {
                eprintln!("waiting for {name}, which is {state}");
            }
        }
    }
}

/// Opens an existing cluster, and stores the options that may change between runs.
async fn reopen_cluster(directory: &Path, options: &SpecArguments) -> Result<Cluster> {
    let mut cluster = Cluster::open_local(directory)?;
    cluster.require_stopped().await?;
    if cluster.config().incarnation.is_none() {
        convert_local_cluster(directory, &cluster.config())?;
        cluster = Cluster::open_local(directory)?;
    }
    let mut config = ClusterConfig::clone(&cluster.config());
    let copy_count = config.nodes.iter().filter(|node| node.shard == Some(0)).count() as u64;
    for (option, requested, stored) in [
        ("--page-count", options.page_count, Some(config.page_count)),
        ("--shards", options.shards.map(u64::from), Some(config.shard_count.into())),
        ("--copies", options.copies.map(u64::from), Some(copy_count)),
        ("--fill-seed", options.fill_seed, config.fill_seed),
    ] {
        if let Some(requested) = requested.filter(|_| requested != stored) {
            return Err(refuse(format!(
                "{option} {requested} cannot change the database in {}, which has {}",
                directory.display(),
                stored.map_or("none".into(), |stored| stored.to_string())
            )));
        }
    }
    if options.disposable && !config.disposable {
        return Err(refuse(format!(
            "--disposable marks only a new database, and {} holds one that is not disposable; \
             name a new directory with --dir",
            directory.display()
        )));
    }
    options.apply_settings(&mut config.settings, &mut config.injection)?;
    check_memory(&config.settings)?;
    if options.no_primary {
        config.nodes.retain(|node| node.role != Role::Primary);
    }
    if let Some(replica_count) = options.replicas {
        let mut indexes = 0..replica_count;
        config.nodes.retain(|node| node.role != Role::Replica || indexes.next().is_some());
        for _ in indexes {
            cluster.append_replica(&mut config)?;
        }
    }
    if let Some(candidate_count) = options.candidates {
        let mut indexes = 0..candidate_count;
        for node in config.nodes.iter_mut().filter(|node| node.role == Role::Replica) {
            node.candidate = indexes.next().is_some();
        }
        if !indexes.is_empty() {
            return Err(refuse(format!(
                "candidates={candidate_count} exceeds replicas={}",
                indexes.start
            )));
        }
    }
    cluster.replace_config(config)?;
    Ok(cluster)
}

async fn describe_cluster(cluster: &Cluster, directory: &Path) -> String {
    let reports = cluster.get_status().await;
    let mut text = format!("{}\n\n", format_reports(&reports));
    for (role, label, command) in [
        (Role::Primary, "Commit:", "TXN.COMMIT my-id ADD 7 0 100"),
        (Role::Replica, "Read:", "PAGE.READ FORMAT I64 7 0 8"),
    ] {
        let report = reports.iter().find(|report| report.role == role);
        if let Some((_, port)) = report.and_then(|report| split_address(&report.address)) {
            text += &format!("{label:10}redis-cli -p {port} {command}\n");
        }
    }
    text + &format!("Logs:     {}\n", directory.join("logs").display())
}
