//! The scenario file: a cluster, a workload and faults.

mod built_in;
mod overrides;
#[cfg(test)]
mod tests;
mod workload;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use porthold_cluster::{Fault, FaultAction};
use porthold_config::{
    ClusterConfig, ClusterSpec, DelayRange, Injection, LastWritten, Role, Settings, parse_toml,
    serde_duration, serde_size,
};
use serde::{Deserialize, Serialize};

pub use built_in::list_names as list_built_in_names;
pub use workload::{Interface, Rates, ReadPosition, Workload};

use crate::layout::mix_bits;
use crate::payments::{Accounts, MIN_PAGE_COUNT};
use crate::stored_pages::MAX_STORED_PAGE_COUNT;
use crate::trace::Trace;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The title of the report. Defaults to the file's name.
    pub name: Option<String>,
    /// Seeds the page contents, the workload and random faults.
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub cluster: ClusterSection,
    pub workload: Workload,
    #[serde(default, rename = "fault")]
    pub faults: Vec<ScheduledFault>,
    pub chaos: Option<Chaos>,
}

/// The local cluster to start. A missing setting has the product's default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSection {
    pub replicas: Option<u16>,
    /// How many of the replicas take over by themselves when the primary is lost.
    pub candidates: Option<u16>,
    pub shards: Option<u16>,
    pub copies: Option<u16>,
    pub page_count: Option<u64>,
    #[serde(deserialize_with = "serde_size::deserialize")]
    pub cache_size: Option<ByteSize>,
    #[serde(deserialize_with = "serde_size::deserialize")]
    pub log_memory: Option<ByteSize>,
    #[serde(deserialize_with = "serde_size::deserialize")]
    pub ssd_cache_size: Option<ByteSize>,
    pub ssd_cache_directory: Option<PathBuf>,
    #[serde(deserialize_with = "serde_size::deserialize")]
    pub ssd_record_memory: Option<ByteSize>,
    #[serde(deserialize_with = "serde_size::deserialize")]
    pub ssd_daily_writes: Option<ByteSize>,
    /// Bounds each page node's memory, with the kernel's page cache of its files. 0 is no limit.
    #[serde(deserialize_with = "serde_size::deserialize")]
    pub page_node_memory: Option<ByteSize>,
    /// Cores reserved for each replica.
    pub replica_cores: Option<u16>,
    /// Whether every connection uses TLS and a token.
    pub tls: bool,
    pub roll_forward: Option<bool>,
    pub last_written: Option<LastWritten>,
    pub log_page_reads: Option<bool>,
    pub warm_restart: Option<bool>,
    pub prewarm: Option<bool>,
    pub readahead: Option<bool>,
    pub peer_reads: Option<bool>,
    #[serde(with = "serde_duration")]
    pub max_staleness: Option<Duration>,
    #[serde(with = "serde_duration")]
    pub retention: Option<Duration>,
    #[serde(with = "serde_duration")]
    pub log_retention: Option<Duration>,
    pub fetch_delay: DelayRange,
    pub fetch_rate_limit: Option<u64>,
    pub log_append_delay: DelayRange,
    pub log_stream_delay: DelayRange,
    pub log_read_delay: Option<DelayRange>,
    pub log_read_rate_limit: Option<u64>,
    pub peer_delay: DelayRange,
}

impl ClusterSection {
    pub fn get_page_memory_bytes(&self) -> Option<u64> {
        self.page_node_memory.map(|size| size.0).filter(|&bytes| bytes > 0)
    }
}

/// A `[[fault]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduledFault {
    #[serde(with = "serde_duration")]
    pub at: Duration,
    pub action: Action,
    #[serde(default)]
    pub nodes: Vec<String>,
    #[serde(default)]
    pub cold: bool,
    #[serde(default, deserialize_with = "serde_size::deserialize")]
    pub bytes: Option<ByteSize>,
}

/// An action of `porthold fault`, `promote`, `corrupt-cache` or `hold-lag`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Action {
    Promote,
    /// Damages the shared memory and the saved hot list of a stopped compute.
    CorruptCache,
    /// Keeps page nodes `bytes` behind the log's end, once the workload has written that much.
    HoldLag,
    Fault(FaultAction),
}

impl Action {
    /// Returns whether this action leaves nodes in the state that `fault` does.
    pub fn causes(self, fault: FaultAction) -> bool {
        match self {
            Self::HoldLag => fault == FaultAction::Lag,
            Self::Fault(FaultAction::Stop) if fault == FaultAction::Kill => true,
            _ => self == Self::Fault(fault),
        }
    }

    /// Returns whether this action starts new processes.
    pub fn starts_nodes(self) -> bool {
        matches!(
            self,
            Self::Fault(FaultAction::Start | FaultAction::Restart | FaultAction::Replace)
        )
    }
}

impl TryFrom<String> for Action {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.as_str() {
            "promote" => Ok(Self::Promote),
            "corrupt-cache" => Ok(Self::CorruptCache),
            "hold-lag" => Ok(Self::HoldLag),
            _ => text
                .parse()
                .map(Self::Fault)
                .map_err(|error| format!("{error}, or promote, or corrupt-cache, or hold-lag")),
        }
    }
}

impl From<Action> for String {
    fn from(action: Action) -> Self {
        match action {
            Action::Promote => "promote".into(),
            Action::CorruptCache => "corrupt-cache".into(),
            Action::HoldLag => "hold-lag".into(),
            Action::Fault(action) => action.to_string(),
        }
    }
}

impl ScheduledFault {
    pub fn new(at: Duration, action: Action, nodes: Vec<String>) -> Self {
        Self { at, action, nodes, cold: false, bytes: None }
    }

    pub fn validate(&self, config: &ClusterConfig) -> Result<()> {
        if let Some(fault) = self.to_fault() {
            return Ok(fault.validate(config)?);
        }
        if self.action == Action::HoldLag {
            ensure!(self.bytes.is_some_and(|bytes| bytes.0 > 0), "hold-lag needs bytes above 0");
            return Self { action: Action::Fault(FaultAction::Lag), ..self.clone() }
                .validate(config);
        }
        let nodes = config.match_nodes(&self.nodes)?;
        let action = String::from(self.action);
        ensure!(
            self.nodes.len() == 1 && matches!(&nodes[..], [node] if node.role.is_compute()),
            "{action} needs exactly one compute, not {:?}",
            self.nodes
        );
        ensure!(!self.cold && self.bytes.is_none(), "{action} takes neither cold nor bytes");
        Ok(())
    }

    /// Returns the cluster's form of this fault, or `None` for the harness's own actions.
    pub fn to_fault(&self) -> Option<Fault> {
        let Action::Fault(action) = self.action else { return None };
        // A scenario wipes disks only in the cluster that it started.
        let is_forced = action == FaultAction::WipeDisk;
        Some(Fault {
            action,
            nodes: self.nodes.clone(),
            is_cold: self.cold,
            is_forced,
            bytes: self.bytes,
        })
    }

    /// Returns whether this fault may write filler, during which the scenario's clock stops.
    pub fn is_clock_stopping(&self) -> bool {
        self.to_fault().is_some_and(|fault| fault.writes_filler())
    }
}

/// Seeded random faults, applied in rounds after the warm-up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Chaos {
    /// The most faults in one round.
    pub max_concurrent_faults: u32,
    /// The longest that one fault lasts.
    #[serde(with = "serde_duration")]
    pub max_fault_duration: Duration,
    /// How long the cluster may take to resume after a round's last fault is undone.
    #[serde(with = "serde_duration")]
    pub resume_timeout: Duration,
}

impl Default for Chaos {
    fn default() -> Self {
        Self {
            max_concurrent_faults: 4,
            max_fault_duration: Duration::from_secs(4),
            resume_timeout: Duration::from_secs(120),
        }
    }
}

impl Scenario {
    /// Loads a built-in scenario or a scenario file, or with `None` a short run sized to the
    /// machine, and applies `KEY=VALUE` overrides.
    pub fn load(source: Option<&Path>, overrides: &[String]) -> Result<Self> {
        let Some(path) = source else {
            let text = built_in::generate_default(std::thread::available_parallelism()?.get());
            return Self::parse(&text, Path::new("payments"), overrides);
        };
        if let Some(text) = path.to_str().and_then(built_in::find_scenario) {
            return Self::parse(text, path, overrides);
        }
        let text = std::fs::read_to_string(path).with_context(|| {
            let names = built_in::list_names();
            format!("cannot read the scenario {} (built-in scenarios: {names})", path.display())
        })?;
        Self::parse(&text, path, overrides)
    }

    /// Parses `text`, the contents of `path`.
    pub fn parse(text: &str, path: &Path, overrides: &[String]) -> Result<Self> {
        let mut scenario: Self = parse_toml(text, path)?;
        if !overrides.is_empty() {
            scenario = overrides::apply_overrides(parse_toml(text, path)?, &scenario, overrides)?;
        }
        let directory = path.parent().map(PathBuf::from).unwrap_or_default();
        scenario.workload.trace = scenario.workload.trace.map(|trace| directory.join(trace));
        let file_name = path.file_stem().unwrap_or_default().to_string_lossy();
        scenario.name.get_or_insert_with(|| file_name.into());
        scenario.validate().with_context(|| format!("scenario {}", path.display()))?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.cluster.replica_cores != Some(0), "replica_cores is 0; the minimum is 1");
        if let Some(chaos) = &self.chaos {
            ensure!(
                chaos.max_concurrent_faults > 0,
                "max_concurrent_faults is 0; the minimum is 1"
            );
            ensure!(self.faults.is_empty(), "[chaos] cannot be combined with [[fault]]");
        }
        self.workload.validate()
    }

    /// Checks what depends on the cluster or the trace.
    pub fn validate_for_config(&self, config: &ClusterConfig, trace: Option<&Trace>) -> Result<()> {
        let page_count = config.page_count;
        ensure!(
            trace.is_some() || page_count >= MIN_PAGE_COUNT,
            "page_count = {page_count} is below the {MIN_PAGE_COUNT} that payments needs"
        );
        if self.workload.stored_pages {
            let pages = Accounts::new(page_count, self.seed).list_queried_pages();
            ensure!(
                pages.take(MAX_STORED_PAGE_COUNT as usize + 1).count() as u64
                    <= MAX_STORED_PAGE_COUNT,
                "stored_pages with page_count = {page_count} writes over {MAX_STORED_PAGE_COUNT} pages"
            );
        }
        if self.cluster.get_page_memory_bytes().is_some() {
            let starts_page_node = |fault: &ScheduledFault| {
                use FaultAction::{Restart, Start, WipeDisk};
                let nodes = config.match_nodes(&fault.nodes).unwrap_or_default();
                matches!(fault.action, Action::Fault(Restart | Start | WipeDisk))
                    && nodes.iter().any(|node| node.role == Role::Page)
            };
            ensure!(
                self.chaos.is_none() && !self.faults.iter().any(starts_page_node),
                "page_node_memory cannot limit a page node that a fault starts again"
            );
        }
        ensure!(
            self.workload.primary_connections.is_none()
                || config.list_nodes(Role::Replica).next().is_some(),
            "primary_connections needs a replica for the queries; set connections instead"
        );
        for (number, fault) in (1..).zip(&self.faults) {
            fault.validate(config).with_context(|| format!("fault {number}, at {:?}", fault.at))?;
        }
        Ok(())
    }

    /// Checks that no fault needs control of the nodes' processes.
    pub fn validate_for_running_cluster(&self) -> Result<()> {
        use FaultAction::{Heal, Isolate, Lag, WipeCache};
        ensure!(self.chaos.is_none(), "[chaos] needs a local cluster, not --cluster");
        for fault in &self.faults {
            ensure!(
                matches!(
                    fault.action,
                    Action::Promote
                        | Action::HoldLag
                        | Action::Fault(Heal | Isolate | Lag | WipeCache)
                ),
                "the {} fault at {:?} needs a local cluster, not --cluster",
                String::from(fault.action),
                fault.at
            );
        }
        Ok(())
    }

    /// Returns when the run ends on the scenario's clock. Later faults are not applied.
    pub fn compute_end_us(&self, trace: Option<&Trace>) -> u64 {
        match trace {
            Some(trace) => trace.compute_end_us(self.workload.warmup),
            None => self.workload.compute_end_time().as_micros() as u64,
        }
    }

    /// Returns the time of the first scripted fault that starts nodes.
    pub fn find_first_start_us(&self) -> Option<u64> {
        let starts = self.faults.iter().filter(|fault| fault.action.starts_nodes());
        starts.map(|fault| fault.at.as_micros() as u64).min()
    }

    /// Returns the end of the warm-up, and each later change of rate or fault before `end_us`.
    pub fn list_interval_starts(&self, end_us: u64) -> Vec<u64> {
        let Workload { warmup, phases, .. } = &self.workload;
        let mut starts_us: Vec<_> =
            (phases.iter().flat_map(|phase| [Some(phase.from), phase.until]).flatten())
                .chain(self.faults.iter().map(|fault| fault.at))
                .chain([*warmup])
                .filter(|time| time >= warmup && time.as_micros() < end_us.into())
                .map(|time| time.as_micros() as u64)
                .collect();
        starts_us.sort_unstable();
        starts_us.dedup();
        starts_us
    }

    /// Returns the local cluster's file with placeholder addresses, for validation.
    pub fn preview_config(&self) -> Result<ClusterConfig> {
        Ok(self.to_cluster_spec().build_placeholder_config(Default::default())?)
    }

    /// Returns the specification of the local cluster, without CPU sets.
    pub fn to_cluster_spec(&self) -> ClusterSpec {
        let section = &self.cluster;
        let (spec, settings) = (ClusterSpec::default(), Settings::default());
        ClusterSpec {
            replica_count: section.replicas.unwrap_or(1).into(),
            candidate_count: section.candidates.unwrap_or(0).into(),
            shard_count: section.shards.map_or(spec.shard_count, Into::into),
            copy_count: section.copies.map_or(spec.copy_count, Into::into),
            page_count: section.page_count.unwrap_or(spec.page_count),
            // The cluster file stores signed 64-bit integers.
            fill_seed: Some(mix_bits(!self.seed) >> 1),
            is_disposable: true,
            settings: Settings {
                cache_size: section.cache_size.unwrap_or(settings.cache_size),
                log_memory: section.log_memory.unwrap_or(settings.log_memory),
                roll_forward: section.roll_forward.unwrap_or(settings.roll_forward),
                ssd_cache_size: section.ssd_cache_size.unwrap_or(settings.ssd_cache_size),
                ssd_cache_directory: section.ssd_cache_directory.clone(),
                ssd_record_memory: section.ssd_record_memory.unwrap_or(settings.ssd_record_memory),
                ssd_daily_writes: section.ssd_daily_writes.unwrap_or(settings.ssd_daily_writes),
                last_written: section.last_written.unwrap_or(settings.last_written),
                log_page_reads: section.log_page_reads.unwrap_or(settings.log_page_reads),
                warm_restart: section.warm_restart.unwrap_or(settings.warm_restart),
                prewarm: section.prewarm.unwrap_or(settings.prewarm),
                readahead: section.readahead.unwrap_or(settings.readahead),
                peer_reads: section.peer_reads.unwrap_or(settings.peer_reads),
                max_staleness: section.max_staleness.unwrap_or(settings.max_staleness),
                retention: section.retention.unwrap_or(settings.retention),
                log_retention: section.log_retention.unwrap_or(settings.log_retention),
                ..settings
            },
            injection: Injection {
                fetch_delay: section.fetch_delay,
                fetch_rate_limit: section.fetch_rate_limit,
                log_append_delay: section.log_append_delay,
                log_stream_delay: section.log_stream_delay,
                log_read_delay: section.log_read_delay,
                log_read_rate_limit: section.log_read_rate_limit,
                peer_delay: section.peer_delay,
            },
            ..spec
        }
    }
}
