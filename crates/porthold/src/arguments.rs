//! Arguments that several commands share.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use porthold_cluster::Cluster;
use porthold_config::{
    CLUSTER_FILE_NAME, ClusterSpec, DelayRange, Injection, Settings, parse_duration, parse_size,
};

use crate::process::refuse;

/// A local cluster.
#[derive(Args)]
pub struct Directory {
    /// The local cluster's directory
    #[arg(long, value_name = "DIR", default_value = "porthold-data")]
    pub dir: PathBuf,
}

/// A local cluster, or any cluster by its file.
#[derive(Args)]
pub struct Target {
    #[command(flatten)]
    directory: Directory,
    /// A cluster file, instead of a local cluster
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    cluster: Option<PathBuf>,
}

impl Target {
    /// Returns the local cluster's directory if it is missing or empty, as a new volume is.
    pub fn get_unused_directory(&self) -> Option<&Path> {
        let directory = self.directory.dir.as_path();
        let is_ignored = |entry: std::fs::DirEntry| {
            entry.file_name() == "lost+found"
                || entry.file_name().as_encoded_bytes().starts_with(b".")
        };
        let is_empty = directory
            .read_dir()
            .is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(is_ignored)));
        (self.cluster.is_none() && (is_empty || !directory.exists())).then_some(directory)
    }

    pub fn open_cluster(&self) -> porthold_cluster::Result<Cluster> {
        match &self.cluster {
            Some(cluster_file) => Cluster::attach(cluster_file),
            None if !self.directory.dir.exists() && Path::new(CLUSTER_FILE_NAME).exists() => {
                Err(porthold_cluster::Error::Invalid(format!(
                    "no cluster in {}; --cluster {CLUSTER_FILE_NAME} selects the file in this directory",
                    self.directory.dir.display()
                )))
            }
            None => Cluster::open_local(&self.directory.dir),
        }
    }
}

/// The shape and settings of a cluster. An absent option keeps the default or the stored value.
#[derive(Args)]
pub struct SpecArguments {
    /// The number of replicas [default: 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=1000))]
    pub replicas: Option<u32>,
    /// How many of the replicas take over by themselves when the primary is lost [default: 0]
    #[arg(long, value_name = "N")]
    pub candidates: Option<u32>,
    /// Run no primary, for a writer that embeds the library
    #[arg(long)]
    pub no_primary: bool,
    /// The number of page shards [default: 1]
    #[arg(long, value_name = "N")]
    pub shards: Option<u32>,
    /// The number of page nodes for each shard [default: 2]
    #[arg(long, value_name = "N")]
    pub copies: Option<u32>,
    /// The number of addressable 8 KiB pages [default: 390000000]
    #[arg(long, value_name = "N")]
    pub page_count: Option<u64>,
    /// Generate unwritten pages from this seed instead of zeros, for benchmarks
    #[arg(long, value_name = "N")]
    pub fill_seed: Option<u64>,
    /// Mark a new database as test data, which `bench --cluster` and filler may overwrite
    #[arg(long)]
    pub disposable: bool,
    /// Each compute's bound on page images, such as 48GB or 4GiB [default: 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    cache_size: Option<ByteSize>,
    /// Each compute's bound on its log tail and last-written index [default: 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    log_memory: Option<ByteSize>,
    /// How long a superseded LSN stays readable [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retention: Option<Duration>,
    /// Set any key of the cluster file's `settings` table, such as roll_forward=false
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    #[command(flatten)]
    injection: InjectionArguments,
}

#[derive(Args)]
#[command(next_help_heading = "Injection (a DELAY is 2ms, or a uniform range such as 1ms..5ms)")]
struct InjectionArguments {
    /// Delay each page fetch
    #[arg(long, value_name = "DELAY", value_parser = parse_delay)]
    fetch_delay: Option<DelayRange>,
    /// Limit the page service to N fetches a second
    #[arg(long, value_name = "N")]
    fetch_rate_limit: Option<u64>,
    /// Delay each log append
    #[arg(long, value_name = "DELAY", value_parser = parse_delay)]
    log_append_delay: Option<DelayRange>,
    /// Delay each batch of a log subscription
    #[arg(long, value_name = "DELAY", value_parser = parse_delay)]
    log_stream_delay: Option<DelayRange>,
    /// Delay each per-page log read [default: the fetch delay]
    #[arg(long, value_name = "DELAY", value_parser = parse_delay)]
    log_read_delay: Option<DelayRange>,
    /// Limit the log service to N per-page reads a second
    #[arg(long, value_name = "N")]
    log_read_rate_limit: Option<u64>,
    /// Delay each read from another replica's cache
    #[arg(long, value_name = "DELAY", value_parser = parse_delay)]
    peer_delay: Option<DelayRange>,
}

fn parse_delay(text: &str) -> Result<DelayRange, String> {
    let (low, high) = text.split_once("..").unwrap_or((text, text));
    Ok(DelayRange(parse_duration(low)?, parse_duration(high)?))
}

impl SpecArguments {
    /// Returns the default spec with the given options applied.
    pub fn build_spec(&self) -> Result<ClusterSpec> {
        let default = ClusterSpec::default();
        let mut spec = ClusterSpec {
            has_primary: !self.no_primary,
            replica_count: self.replicas.unwrap_or(default.replica_count),
            candidate_count: self.candidates.unwrap_or(default.candidate_count),
            shard_count: self.shards.unwrap_or(default.shard_count),
            copy_count: self.copies.unwrap_or(default.copy_count),
            page_count: self.page_count.unwrap_or(default.page_count),
            fill_seed: self.fill_seed,
            is_disposable: self.disposable,
            ..default
        };
        self.apply_settings(&mut spec.settings, &mut spec.injection)?;
        Ok(spec)
    }

    /// Overwrites the values that have an option.
    pub fn apply_settings(&self, settings: &mut Settings, injection: &mut Injection) -> Result<()> {
        for assignment in &self.assignments {
            let describe = |text: &str| refuse(format!("--set {assignment}: {text}"));
            let (key, text) =
                assignment.split_once('=').ok_or_else(|| describe("expected KEY=VALUE"))?;
            let mut table = toml::Table::try_from(&*settings)?;
            table.insert(
                key.trim().into(),
                text.trim().parse().unwrap_or_else(|_| text.trim().into()),
            );
            *settings =
                table.try_into().map_err(|error: toml::de::Error| describe(error.message()))?;
        }
        settings.cache_size = self.cache_size.unwrap_or(settings.cache_size);
        settings.log_memory = self.log_memory.unwrap_or(settings.log_memory);
        settings.retention = self.retention.unwrap_or(settings.retention);
        let options = &self.injection;
        injection.fetch_delay = options.fetch_delay.unwrap_or(injection.fetch_delay);
        injection.fetch_rate_limit = options.fetch_rate_limit.or(injection.fetch_rate_limit);
        injection.log_append_delay = options.log_append_delay.unwrap_or(injection.log_append_delay);
        injection.log_stream_delay = options.log_stream_delay.unwrap_or(injection.log_stream_delay);
        injection.log_read_delay = options.log_read_delay.or(injection.log_read_delay);
        injection.log_read_rate_limit =
            options.log_read_rate_limit.or(injection.log_read_rate_limit);
        injection.peer_delay = options.peer_delay.unwrap_or(injection.peer_delay);
        Ok(())
    }
}
