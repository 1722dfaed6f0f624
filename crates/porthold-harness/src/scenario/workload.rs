//! The `[workload]` section of a scenario.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use porthold_client::ClientOptions;
use porthold_config::serde_duration;
use serde::{Deserialize, Serialize};

const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
const MAX_RATE: u64 = 10_000_000;
const DEFAULT_READER_PROCESSES: u32 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub trace: Option<PathBuf>,
    pub generator: Option<Generator>,
    pub interface: Interface,
    /// Connections to each compute. Except for `resp`, the sessions that may have a query in flight on it.
    pub connections: u32,
    /// For `shared-memory`, the processes that share each compute's `connections`.
    pub reader_processes: Option<u16>,
    /// For `resp`, sends a compute's commits and queries on the same connections. It is off because a
    /// read waits for the commits pipelined before it: turn it on to test that ordering under faults.
    /// See `journal/design/client-library.md`.
    pub shared_connections: bool,
    /// For `client`, the option of that name.
    #[serde(with = "serde_duration")]
    pub max_batch_delay: Duration,
    /// For `client`, gives each query the first page of its last step as its key, instead of a node.
    pub affinity: bool,
    /// For `client`, sends each step of a query to the owner of its first page, instead of a node.
    pub route_each_step: bool,
    /// For `client`, gives each query neither a node nor a key, which leaves the routing to the library.
    pub keyless: bool,
    /// With any of those, the share of queries that use a second client, which knows only every
    /// other compute.
    pub partial_membership_share: f64,
    /// Replaces `connections` for commits: the exact number over all shares and load threads.
    pub primary_connections: Option<u16>,
    /// Holds commits until the next multiple of this, so that they share packets. It is off because
    /// few clients do so: turn it on to separate the primary's cost from its link's packet rate.
    /// See `journal/design/separate-machines.md`.
    #[serde(with = "serde_duration")]
    pub commit_batch_interval: Duration,
    #[serde(with = "serde_duration")]
    pub warmup: Duration,
    /// The generator's running time after the warm-up.
    #[serde(with = "serde_duration")]
    pub duration: Option<Duration>,
    /// For a whole query or commit.
    #[serde(with = "serde_duration")]
    pub timeout: Duration,
    #[serde(with = "serde_duration")]
    pub latency_limit: Duration,
    /// The position of a query's first step.
    pub position: ReadPosition,
    /// The share of commits whose first reply is lost.
    pub lost_reply_share: f64,
    /// Defaults to a number derived from the peak request rate.
    pub load_threads: Option<u16>,
    /// Whether answers are checked while the load runs, which takes about 0.4 core at 75,000 queries
    /// a second and saves storing the queries. It defaults to true for a run of over five minutes, and
    /// has no effect with several shares. See `journal/design/streaming-checker.md`.
    pub streaming_check: Option<bool>,
    /// The generator's number of sessions.
    pub sessions: Option<u32>,
    /// Whether every page that a query on an account reads is written before the load starts.
    pub stored_pages: bool,
    pub commits_per_second: Option<u64>,
    /// Commits that overwrite the queried pages of one account whole.
    pub rewrites_per_second: Option<u64>,
    /// For each replica, as are the other query rates.
    pub queries_per_second: Option<u64>,
    pub hot_queries_per_second: Option<u64>,
    pub uniform_queries_per_second: Option<u64>,
    pub random_queries_per_second: Option<u64>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            trace: None,
            generator: None,
            interface: Interface::Resp,
            connections: 512,
            reader_processes: None,
            shared_connections: false,
            max_batch_delay: ClientOptions::default().max_batch_delay,
            affinity: false,
            route_each_step: false,
            keyless: false,
            partial_membership_share: 0.0,
            primary_connections: None,
            commit_batch_interval: Duration::ZERO,
            warmup: Duration::ZERO,
            duration: None,
            timeout: Duration::from_secs(1),
            latency_limit: Duration::from_millis(10),
            position: ReadPosition::Min,
            lost_reply_share: 0.0,
            load_threads: None,
            streaming_check: None,
            sessions: None,
            stored_pages: false,
            commits_per_second: None,
            rewrites_per_second: None,
            queries_per_second: None,
            hot_queries_per_second: None,
            uniform_queries_per_second: None,
            random_queries_per_second: None,
            phases: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Generator {
    Payments,
}

/// How the load reaches the computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Interface {
    /// Untagged commands, as a stock Redis client sends them.
    Resp,
    /// The client library.
    Client,
    /// Queries in processes that attach to the compute's cache, and commits through the client library.
    SharedMemory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReadPosition {
    #[serde(alias = "MIN")]
    Min,
    #[serde(alias = "LATEST")]
    Latest,
}

/// An interval in which some of the generator's rates differ. Later phases take precedence.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phase {
    #[serde(with = "serde_duration")]
    pub from: Duration,
    /// Defaults to the end of the run.
    #[serde(with = "serde_duration")]
    pub until: Option<Duration>,
    pub commits_per_second: Option<u64>,
    pub rewrites_per_second: Option<u64>,
    pub queries_per_second: Option<u64>,
    pub hot_queries_per_second: Option<u64>,
    pub uniform_queries_per_second: Option<u64>,
    pub random_queries_per_second: Option<u64>,
}

/// Requests a second: commits in all, and queries for each replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rates {
    pub commits: u64,
    pub rewrites: u64,
    pub queries: u64,
    pub hot_queries: u64,
    pub uniform_queries: u64,
    pub random_queries: u64,
}

impl Rates {
    pub fn sum_queries(self) -> u64 {
        self.queries + self.hot_queries + self.uniform_queries + self.random_queries
    }
}

impl Workload {
    pub(super) fn validate(&self) -> Result<()> {
        match (&self.trace, self.generator) {
            (Some(_), Some(_)) => bail!("[workload] has both trace and generator; set only one"),
            (None, None) => bail!("[workload] needs trace = \"FILE\" or generator = \"payments\""),
            _ => {}
        }
        let generator_keys = [
            ("duration", self.duration.is_some()),
            ("sessions", self.sessions.is_some()),
            ("primary_connections", self.primary_connections.is_some()),
            ("stored_pages", self.stored_pages),
            ("commits_per_second", self.commits_per_second.is_some()),
            ("rewrites_per_second", self.rewrites_per_second.is_some()),
            ("queries_per_second", self.queries_per_second.is_some()),
            ("hot_queries_per_second", self.hot_queries_per_second.is_some()),
            ("uniform_queries_per_second", self.uniform_queries_per_second.is_some()),
            ("random_queries_per_second", self.random_queries_per_second.is_some()),
            ("phase", !self.phases.is_empty()),
        ];
        for (key, is_set) in generator_keys {
            ensure!(!is_set || self.trace.is_none(), "{key} applies to a generator, not a trace");
        }
        let positive_values = [
            ("connections", u128::from(self.connections)),
            ("primary_connections", self.primary_connections.map_or(1, u128::from)),
            ("timeout", self.timeout.as_millis()),
            ("duration", self.duration.map_or(1, |duration| duration.as_millis())),
            ("sessions", self.sessions.map_or(1, u128::from)),
            ("load_threads", self.load_threads.map_or(1, u128::from)),
        ];
        for (key, value) in positive_values {
            ensure!(value > 0, "{key} is 0; it must be positive");
        }
        ensure!(self.connections <= 65_535, "connections = {} exceeds 65535", self.connections);
        ensure!(
            self.primary_connections.is_none() || self.interface == Interface::Resp,
            "primary_connections applies only to interface = \"resp\""
        );
        self.validate_routing()?;
        self.validate_readers()?;
        let durations = [
            ("warmup", self.warmup),
            ("duration", self.duration.unwrap_or_default()),
            ("timeout", self.timeout),
        ];
        for (key, value) in durations {
            ensure!(value <= MAX_DURATION, "{key} = {value:?} exceeds {MAX_DURATION:?}");
        }
        let share = self.lost_reply_share;
        ensure!((0.0..=1.0).contains(&share), "lost_reply_share = {share} is not in 0 to 1");
        for Phase { from, until, .. } in &self.phases {
            let until = until.unwrap_or(Duration::MAX);
            ensure!(*from < until, "phase from = {from:?} is not before until = {until:?}");
        }
        for (_, rates) in self.list_phases() {
            let Rates { commits, rewrites, queries, hot_queries, uniform_queries, random_queries } =
                rates;
            for rate in [commits, rewrites, queries, hot_queries, uniform_queries, random_queries] {
                ensure!(rate <= MAX_RATE, "a rate of {rate} a second exceeds {MAX_RATE}");
            }
        }
        Ok(())
    }

    fn validate_readers(&self) -> Result<()> {
        let is_shared_memory = self.interface == Interface::SharedMemory;
        ensure!(
            !is_shared_memory || self.trace.is_none(),
            "interface = \"shared-memory\" needs a generator, not a trace"
        );
        let Some(process_count) = self.reader_processes else { return Ok(()) };
        ensure!(is_shared_memory, "reader_processes applies only to interface = \"shared-memory\"");
        ensure!(
            (1..=self.connections).contains(&process_count.into()),
            "reader_processes = {process_count} is not in 1 to connections = {}",
            self.connections
        );
        Ok(())
    }

    /// Returns the number of processes that attach to each compute for `shared-memory`.
    pub fn count_reader_processes(&self) -> usize {
        let default_count = DEFAULT_READER_PROCESSES.min(self.connections);
        self.reader_processes.map_or(default_count, u32::from) as usize
    }

    fn validate_routing(&self) -> Result<()> {
        let routings = [
            ("affinity", self.affinity),
            ("route_each_step", self.route_each_step),
            ("keyless", self.keyless),
        ];
        for (key, is_set) in routings {
            ensure!(
                !is_set || self.interface == Interface::Client,
                "{key} applies only to interface = \"client\""
            );
        }
        let mut set_keys = routings.iter().filter(|(_, is_set)| *is_set).map(|(key, _)| key);
        if let (Some(first_key), Some(second_key)) = (set_keys.next(), set_keys.next()) {
            anyhow::bail!("[workload] has both {first_key} and {second_key}; set only one");
        }
        let share = self.partial_membership_share;
        ensure!(
            (0.0..=1.0).contains(&share),
            "partial_membership_share = {share} is not in 0 to 1"
        );
        ensure!(
            share == 0.0 || self.is_routed_by_page(),
            "partial_membership_share needs affinity = true, route_each_step = true or keyless = true"
        );
        Ok(())
    }

    /// Returns whether the client library chooses the replicas, so that a query may go to any.
    pub fn is_routed_by_page(&self) -> bool {
        self.affinity || self.route_each_step || self.keyless
    }

    /// Returns when the generator stops.
    pub fn compute_end_time(&self) -> Duration {
        self.warmup + self.duration.unwrap_or(Duration::from_secs(10))
    }

    /// Returns the end time in microseconds and the rates of each interval of constant rates.
    pub fn list_phases(&self) -> Vec<(u64, Rates)> {
        let end_time = self.compute_end_time();
        let mut boundaries = vec![Duration::ZERO, end_time];
        boundaries.extend(self.phases.iter().flat_map(|phase| phase.until.into_iter()));
        boundaries.extend(self.phases.iter().map(|phase| phase.from));
        boundaries.retain(|time| *time <= end_time);
        boundaries.sort_unstable();
        boundaries.dedup();
        boundaries
            .windows(2)
            .map(|pair| (pair[1].as_micros() as u64, self.compute_rates(pair[0])))
            .collect()
    }

    fn compute_rates(&self, time: Duration) -> Rates {
        let base_rates = Rates {
            commits: self.commits_per_second.unwrap_or(1_000),
            rewrites: self.rewrites_per_second.unwrap_or(0),
            queries: self.queries_per_second.unwrap_or(1_000),
            hot_queries: self.hot_queries_per_second.unwrap_or(0),
            uniform_queries: self.uniform_queries_per_second.unwrap_or(0),
            random_queries: self.random_queries_per_second.unwrap_or(0),
        };
        self.phases
            .iter()
            .filter(|phase| (phase.from..phase.until.unwrap_or(Duration::MAX)).contains(&time))
            .fold(base_rates, |rates, phase| Rates {
                commits: phase.commits_per_second.unwrap_or(rates.commits),
                rewrites: phase.rewrites_per_second.unwrap_or(rates.rewrites),
                queries: phase.queries_per_second.unwrap_or(rates.queries),
                hot_queries: phase.hot_queries_per_second.unwrap_or(rates.hot_queries),
                uniform_queries: phase.uniform_queries_per_second.unwrap_or(rates.uniform_queries),
                random_queries: phase.random_queries_per_second.unwrap_or(rates.random_queries),
            })
    }
}
