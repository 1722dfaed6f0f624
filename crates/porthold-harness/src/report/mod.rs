//! The report of one run. Its serialized form is the output of `--json`.

mod chart;
mod growth;
mod html;
mod overhead;
mod resources;
mod stalls;
mod summary;
mod text;

use std::collections::BTreeMap;

use serde::Serialize;

use growth::Growth;
use overhead::Overhead;
use resources::{Cpu, FetchDelay, Machine, Network};
use stalls::Stalls;

use crate::check::{
    ComputeTally, Distribution, Findings, Outage, Statistics, StreamingSummary, Tally, Violations,
};
use crate::faults::FaultEvent;
use crate::load::ReaderSummary;
use crate::metrics::{Counters, NodeMetrics, Resource, SecondMetrics};
use crate::read_back::ReadBack;
use crate::recovery::Recovery;
use crate::request::QueryClass;
use crate::run::Observations;
use crate::scenario::{Interface, Scenario};
use crate::search::Search;
use crate::shares::MissingShare;

pub struct RunResults {
    pub observations: Observations,
    pub findings: Findings,
    pub statistics: Statistics,
    pub read_back: Option<ReadBack>,
    pub missing_shares: Vec<MissingShare>,
    pub check_seconds: f64,
    pub streaming_check: Option<StreamingSummary>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub interface: Interface,
    pub valid: bool,
    pub invalid_reasons: Vec<String>,
    /// Whether the queries' p99 is at or under `latency_limit`.
    pub meets_latency_limit: bool,
    pub latency_limit_ms: f64,
    pub violations: Violations,
    pub violation_examples: Vec<String>,
    /// Set if the cluster did not resume after a round of `chaos`.
    pub resume_error: Option<String>,
    /// What the nodes kept of reader processes that had ended, after `chaos`.
    pub leaks: Vec<String>,
    pub missing_shares: Vec<MissingShare>,
    pub queries: Queries,
    pub commits: Commits,
    pub cache: Cache,
    pub replica_load: ReplicaLoad,
    pub cpu: Cpu,
    /// Missing if no delay was injected.
    pub fetch_delay: Option<FetchDelay>,
    pub peer_delay: Option<FetchDelay>,
    /// Missing unless every query has the same number of dependent misses.
    pub overhead: Option<Overhead>,
    /// By role.
    pub network: BTreeMap<String, Network>,
    pub machine: Machine,
    /// By node.
    pub growth: BTreeMap<String, BTreeMap<Resource, Growth>>,
    pub stalls: Stalls,
    pub generator: Generator,
    /// Missing unless the interface is `shared-memory`.
    pub readers: Option<ReaderSummary>,
    pub read_back: Option<ReadBack>,
    pub search: Option<Search>,
    pub notes: Vec<String>,
    /// The first error reply of each kind.
    pub error_examples: Vec<String>,
    pub faults: Vec<FaultEvent>,
    pub restarts: Vec<Restart>,
    /// Missing unless a scripted fault starts nodes.
    pub refill: Option<Refill>,
    /// The measured time, divided at each change of rate and each fault.
    pub intervals: Vec<Interval>,
    pub counters: BTreeMap<String, Counters>,
    pub nodes: BTreeMap<String, NodeMetrics>,
    pub warmup_s: f64,
    pub measured_s: f64,
    pub replica_count: usize,
    pub scenario: Scenario,
    pub timeline: Vec<Second>,
}

/// `scheduled`, `verified`, `failed` and `unchecked` cover the whole run, the rest its measured time.
#[derive(Debug, Serialize)]
pub struct Queries {
    pub scheduled: u64,
    pub verified: u64,
    pub failed: u64,
    pub unchecked: u64,
    pub over_limit_share: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub per_second_per_replica: f64,
    pub snapshot_age_p99_ms: f64,
    pub snapshot_age: Distribution,
    pub measured: Tally,
    pub classes: BTreeMap<QueryClass, Tally>,
    /// By the name of the compute that was sent the first step.
    pub by_node: BTreeMap<String, ComputeTally>,
}

/// `scheduled`, `acknowledged`, `unsettled`, `filler` and `taken_over` cover the whole run.
#[derive(Debug, Serialize)]
pub struct Commits {
    pub scheduled: u64,
    pub acknowledged: u64,
    pub unsettled: u64,
    pub filler: u64,
    /// Sent by the coordinator for a missing share. They are checked, but in no other figure.
    pub taken_over: u64,
    pub per_second: f64,
    pub p99_ms: f64,
    pub longest_outage_ms: u64,
    pub outages: Vec<Outage>,
    pub measured: Tally,
    /// The measured commits of at most 8 pages.
    pub small: Tally,
}

#[derive(Debug, Serialize)]
pub struct Cache {
    pub miss_ratio: f64,
    /// The replicas' fetches from the page service, for themselves and for their peers.
    pub fetches_per_query: f64,
    /// The pages that replicas asked each other for, whatever the outcome.
    pub peer_reads_per_query: f64,
    /// The pages that replicas read from their SSD tiers.
    pub ssd_reads_per_query: f64,
    /// What all replicas wrote to their SSD tiers.
    pub ssd_written_bytes_per_second: f64,
    /// The share of the replicas' fetches that were also sent to a second page node.
    pub hedged_share: f64,
    pub max_rss_bytes: u64,
}

/// How the measured reads were divided among the replicas, by the nodes' own counters.
#[derive(Debug, Serialize)]
pub struct ReplicaLoad {
    /// By node.
    pub shares: BTreeMap<String, f64>,
    /// The busiest replica's reads, as a multiple of the mean.
    pub max_to_mean: f64,
}

#[derive(Debug, Serialize)]
pub struct Generator {
    /// On the coordinator, as is `cpu_seconds`, which includes the warm-up.
    pub thread_count: usize,
    pub cpu_seconds: f64,
    /// From the client library to the replicas, over the whole run.
    pub requests_per_write: Option<f64>,
    /// How long after their scheduled times requests were started.
    pub lateness: Distribution,
    /// The time taken by the model, the read-back and the check after the load.
    pub check_seconds: f64,
    /// Missing unless answers were checked while the load ran.
    pub streaming_check: Option<StreamingSummary>,
}

/// One start of a replica's process.
#[derive(Debug, Serialize)]
pub struct Restart {
    pub node: String,
    pub at_s: f64,
    /// From the fault to the end of the first correct query with a snapshot age of at most 100 ms.
    pub first_fresh_answer_ms: Option<f64>,
    /// The new process's byte counters at the first sample after that answer.
    pub byte_counters: Counters,
    /// Missing if the hit ratio did not recover before the run ended.
    pub recovery: Option<Recovery>,
}

/// The time from the first scripted start of nodes to the end of the run.
#[derive(Debug, Serialize)]
pub struct Refill {
    pub from_s: f64,
    /// From the page service, by all replicas, prewarm included, from the start of that second.
    pub fetches: u64,
    /// The pages that queries read.
    pub distinct_pages: u64,
    pub fetches_per_page: f64,
    /// The start of the second after the last in which a failed query was scheduled, or else `from_s`.
    pub no_failures_from_s: f64,
}

#[derive(Debug, Serialize)]
pub struct Interval {
    pub from_s: f64,
    pub until_s: f64,
    pub queries: Tally,
    pub classes: BTreeMap<QueryClass, Tally>,
    pub commits: Tally,
    pub snapshot_age: Distribution,
    /// Fetches a second by all computes, over the interval's whole seconds.
    pub fetches_per_second: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Second {
    pub second: u64,
    /// When the second began, on the coordinator's wall clock.
    pub unix_time_s: f64,
    #[serde(flatten)]
    pub queries: Tally<2>,
    pub classes: BTreeMap<QueryClass, Tally<2>>,
    pub commits: Tally<2>,
    pub snapshot_age_p99_ms: f64,
    pub lateness_p99_ms: f64,
    #[serde(flatten)]
    pub metrics: SecondMetrics,
}

/// Returns 0 for a `denominator` of 0, since JSON has no NaN.
fn compute_ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator / denominator } else { 0.0 }
}
