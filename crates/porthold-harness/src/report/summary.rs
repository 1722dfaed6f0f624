//! Builds a report from the observations and findings of a run.

use std::collections::BTreeMap;

use porthold_config::{ClusterConfig, Role};

use super::growth::summarize_growth;
use super::overhead::{QueryProfile, compute_overhead};
use super::resources::{summarize_cpu, summarize_delay, summarize_machine, summarize_network};
use super::stalls::find_stalls;
use super::{
    Cache, Commits, Generator, Interval, Queries, Refill, ReplicaLoad, Report, Restart, RunResults,
    Second, compute_ratio,
};
use crate::check::{COMMIT_LIMIT_US, FRESH_AGE_US, Group, Statistics, Violations};
use crate::load::list_computes;
use crate::metrics::{Counters, Metrics};
use crate::read_back::ReadBack;
use crate::recovery::measure_recovery;
use crate::run::Observations;
use crate::scenario::Scenario;

const MIN_COMMIT_SUCCESS_SHARE: f64 = 0.99;
const REPORTED_OUTAGE_COUNT: usize = 10;

pub(super) fn get_counter(roles: &BTreeMap<String, Counters>, role: Role, name: &str) -> f64 {
    roles.get(&role.to_string()).and_then(|counters| counters.get(name)).copied().unwrap_or(0.0)
}

impl Report {
    pub fn new(scenario: &Scenario, config: &ClusterConfig, results: RunResults) -> Self {
        let RunResults {
            observations,
            findings,
            statistics,
            read_back,
            missing_shares,
            check_seconds,
            streaming_check,
        } = results;
        let warmup_s = scenario.workload.warmup.as_secs_f64();
        let measured_s = (observations.end_us as f64 / 1e6 - warmup_s).max(0.0);
        let replica_count = config.list_nodes(Role::Replica).count();
        let queries =
            summarize_queries(config, &statistics, measured_s * replica_count.max(1) as f64);
        let get_cache_counter =
            |name| get_counter(&observations.metrics.roles, Role::Replica, name);
        // In an overloaded run most failed queries were never sent, and would dilute every cost.
        let query_count = queries.measured.verified;
        let get_query_mean = |name| compute_ratio(get_cache_counter(name), query_count as f64);
        let deferred_step_count = get_query_mean("port_deferred_reads_total");
        let profile = QueryProfile {
            step_count: deferred_step_count + get_query_mean("port_immediate_reads_total"),
            deferred_step_count,
            miss_count: get_query_mean("cache_misses_total"),
            p50_ms: queries.p50_ms,
            p99_ms: queries.p99_ms,
        };
        let fetch_delay = summarize_delay(&observations.metrics, "fetches");
        let peer_delay = summarize_delay(&observations.metrics, "peer");
        let overhead = (fetch_delay.as_ref()).and_then(|delay| {
            compute_overhead(profile, scenario.cluster.fetch_delay, delay.p50_ms)
        });
        let commits = summarize_commits(&statistics, measured_s);
        let restarts = list_restarts(config, &statistics, &observations);
        let refill = summarize_refill(&statistics, &observations.metrics);
        let timeline = list_seconds(statistics.seconds, &observations);
        let mut report = Self {
            name: scenario.name.clone().unwrap_or_default(),
            interface: scenario.workload.interface,
            valid: false,
            invalid_reasons: Vec::new(),
            meets_latency_limit: queries.over_limit_share <= 0.01,
            latency_limit_ms: scenario.workload.latency_limit.as_secs_f64() * 1e3,
            violations: findings.violations,
            violation_examples: findings.examples,
            cache: Cache {
                miss_ratio: compute_ratio(
                    get_cache_counter("cache_misses_total"),
                    get_cache_counter("cache_reads_total"),
                ),
                fetches_per_query: get_query_mean("cache_fetches_total"),
                peer_reads_per_query: get_query_mean("peer_reads_total"),
                ssd_reads_per_query: get_query_mean("ssd_reads_total"),
                ssd_written_bytes_per_second: compute_ratio(
                    get_cache_counter("ssd_written_bytes_total"),
                    measured_s,
                ),
                hedged_share: compute_ratio(
                    get_cache_counter("page_client_hedges_total"),
                    get_cache_counter("page_client_requests_total"),
                ),
                max_rss_bytes: observations.metrics.replica_max_rss_bytes,
            },
            replica_load: summarize_replica_load(&observations.metrics),
            cpu: summarize_cpu(&observations, query_count),
            fetch_delay,
            peer_delay,
            overhead,
            network: summarize_network(&observations.metrics, measured_s),
            machine: summarize_machine(&observations.metrics, measured_s),
            queries,
            commits,
            read_back,
            missing_shares,
            search: None,
            restarts,
            refill,
            intervals: list_intervals(statistics.intervals, &observations),
            generator: Generator {
                thread_count: observations.load_thread_count,
                cpu_seconds: observations.load_cpu_seconds,
                requests_per_write: observations.requests_per_write,
                lateness: statistics.measured.lateness,
                check_seconds,
                streaming_check,
            },
            readers: observations.readers,
            growth: summarize_growth(&observations.metrics, config),
            stalls: find_stalls(timeline.get(warmup_s as usize..).unwrap_or_default()),
            timeline,
            resume_error: observations.resume_error,
            leaks: observations.leaks,
            notes: observations.notes,
            error_examples: observations.error_examples,
            faults: observations.events,
            counters: observations.metrics.roles,
            nodes: observations.metrics.nodes,
            warmup_s,
            measured_s,
            replica_count,
            scenario: scenario.clone(),
        };
        report.update_validity();
        report
    }

    pub fn has_violation(&self) -> bool {
        self.violations != Violations::default()
            || self.resume_error.is_some()
            || !self.leaks.is_empty()
    }

    /// Returns the ways in which the run did not measure or check what its scenario describes.
    pub(super) fn list_check_gaps(&self) -> Vec<String> {
        let mut gaps = Vec::from_iter(self.missing_shares.iter().map(ToString::to_string));
        if self.queries.measured.scheduled + self.commits.measured.scheduled == 0 {
            gaps.push("no request was scheduled after the warm-up".into());
        }
        if self.commits.unsettled > 0 {
            gaps.push(format!("the outcome of {} commits is unknown", self.commits.unsettled));
        }
        if let Some(ReadBack { error: Some(error), .. }) = &self.read_back {
            gaps.push(format!("the read-back failed: {error}"));
        }
        // A random fault may fail because of another one, as a promotion does without a log.
        let scripted_faults = self.faults.iter().filter(|_| self.scenario.chaos.is_none());
        gaps.extend(
            scripted_faults
                .filter(|fault| fault.error.is_some())
                .map(|fault| format!("the fault at {fault}")),
        );
        gaps
    }

    /// Sets `valid` and `invalid_reasons` from the other fields.
    pub fn update_validity(&mut self) {
        let Commits { measured: commits, p99_ms, .. } = &self.commits;
        let age_ms = self.queries.snapshot_age_p99_ms;
        let (commit_limit_ms, age_limit_ms) = (COMMIT_LIMIT_US / 1000, FRESH_AGE_US / 1000);
        let conditions = [
            (self.violations != Violations::default(), "a promise was broken".into()),
            (
                (commits.verified as f64) < MIN_COMMIT_SUCCESS_SHARE * commits.scheduled as f64,
                format!("{} of {} commits failed", commits.failed, commits.scheduled),
            ),
            (
                *p99_ms > commit_limit_ms as f64,
                format!("commit p99 is {p99_ms:.1} ms, over {commit_limit_ms} ms"),
            ),
            (
                age_ms > age_limit_ms as f64,
                format!("snapshot age p99 is {age_ms:.1} ms, over {age_limit_ms} ms"),
            ),
        ];
        self.invalid_reasons = (conditions.into_iter())
            .filter_map(|(is_broken, reason)| is_broken.then_some(reason))
            .chain(self.resume_error.clone())
            .chain(self.leaks.iter().cloned())
            .chain(self.list_check_gaps())
            .collect();
        self.valid = self.invalid_reasons.is_empty();
    }
}

fn summarize_queries(
    config: &ClusterConfig,
    statistics: &Statistics,
    replica_seconds: f64,
) -> Queries {
    let computes = list_computes(config);
    let Group { queries, classes, snapshot_age, .. } = statistics.measured.clone();
    let tallies = || statistics.seconds.iter().map(|second| &second.queries);
    Queries {
        scheduled: tallies().map(|tally| tally.scheduled).sum(),
        verified: tallies().map(|tally| tally.verified).sum(),
        failed: tallies().map(|tally| tally.failed).sum(),
        unchecked: statistics.unchecked_queries,
        over_limit_share: compute_ratio(queries.over_limit as f64, queries.scheduled as f64),
        p50_ms: queries.latency.compute_quantile_ms(0.5),
        p99_ms: queries.latency.compute_quantile_ms(0.99),
        p999_ms: queries.latency.compute_quantile_ms(0.999),
        per_second_per_replica: compute_ratio(queries.verified as f64, replica_seconds),
        snapshot_age_p99_ms: snapshot_age.compute_quantile_ms(0.99),
        snapshot_age,
        measured: queries,
        classes,
        by_node: (statistics.computes.iter())
            .map(|(&index, tally)| (computes[usize::from(index)].name.clone(), tally.clone()))
            .collect(),
    }
}

fn summarize_replica_load(metrics: &Metrics) -> ReplicaLoad {
    let count_reads = |roles| {
        get_counter(roles, Role::Replica, "port_immediate_reads_total")
            + get_counter(roles, Role::Replica, "port_deferred_reads_total")
    };
    let total_count = count_reads(&metrics.roles);
    let mut shares = BTreeMap::new();
    for (name, node) in &metrics.nodes {
        if node.role_counters.contains_key(&Role::Replica.to_string()) {
            let share = compute_ratio(count_reads(&node.role_counters), total_count);
            shares.insert(name.clone(), share);
        }
    }
    let max_to_mean = shares.values().copied().fold(0.0, f64::max) * shares.len() as f64;
    ReplicaLoad { shares, max_to_mean }
}

fn summarize_commits(statistics: &Statistics, measured_s: f64) -> Commits {
    let measured = statistics.measured.commits.clone();
    let outages = statistics.list_outages(REPORTED_OUTAGE_COUNT);
    Commits {
        scheduled: statistics.seconds.iter().map(|second| second.commits.scheduled).sum(),
        acknowledged: statistics.seconds.iter().map(|second| second.commits.verified).sum(),
        unsettled: statistics.unsettled_commits,
        filler: statistics.filler_commits,
        taken_over: statistics.taken_over_commits,
        per_second: compute_ratio(measured.verified as f64, measured_s),
        p99_ms: measured.latency.compute_quantile_ms(0.99),
        longest_outage_ms: outages.first().map_or(0, |outage| outage.duration_ms),
        outages,
        measured,
        small: statistics.small_commits.clone(),
    }
}

fn list_restarts(
    config: &ClusterConfig,
    statistics: &Statistics,
    observations: &Observations,
) -> Vec<Restart> {
    let computes = list_computes(config);
    let describe_start = |(&(index, applied_us), &fresh_us): (&(u16, u64), &Option<u64>)| {
        let node = computes[usize::from(index)].name.clone();
        let event = observations.events.iter().find(|event| event.applied_us == applied_us);
        let start_us = event.map_or(applied_us, |event| event.real_us);
        let sample = fresh_us.and_then(|fresh_us| {
            let samples = &observations.metrics.nodes.get(&node)?.start_samples;
            samples.iter().find(|(sample_us, _)| *sample_us >= fresh_us)
        });
        Restart {
            at_s: event.map_or(0.0, |event| event.at_s),
            first_fresh_answer_ms: fresh_us.map(|fresh_us| (fresh_us - start_us) as f64 / 1e3),
            byte_counters: sample.map(|(_, counters)| counters.clone()).unwrap_or_default(),
            recovery: (observations.metrics.nodes.get(&node))
                .and_then(|metrics| measure_recovery(&metrics.cache_samples, start_us..applied_us)),
            node,
        }
    };
    statistics.first_fresh_us.iter().map(describe_start).collect()
}

fn summarize_refill(statistics: &Statistics, metrics: &Metrics) -> Option<Refill> {
    let start_us = statistics.first_start_us?;
    let seconds = metrics.seconds.range(start_us / 1_000_000..);
    let fetch_count: f64 = seconds
        .map(|(_, it)| get_counter(&it.counters, Role::Replica, "cache_fetches_total"))
        .sum();
    let distinct_pages = statistics.pages_since_start.len();
    let from_s = start_us as f64 / 1e6;
    let last_failure = statistics.seconds.iter().rposition(|second| second.queries.failed > 0);
    Some(Refill {
        from_s,
        fetches: fetch_count as u64,
        distinct_pages,
        fetches_per_page: compute_ratio(fetch_count, distinct_pages as f64),
        no_failures_from_s: last_failure.map_or(from_s, |second| from_s.max(second as f64 + 1.0)),
    })
}

fn list_intervals(groups: Vec<(u64, Group)>, observations: &Observations) -> Vec<Interval> {
    let ends_us =
        Vec::from_iter(groups.iter().skip(1).map(|group| group.0).chain([observations.end_us]));
    let describe_interval = |((start_us, group), end_us): ((u64, Group), u64)| {
        let first_second = start_us.div_ceil(1_000_000);
        let seconds = first_second..(end_us / 1_000_000).max(first_second);
        let fetch_count: f64 = (observations.metrics.seconds.range(seconds.clone()))
            .flat_map(|(_, second)| {
                [Role::Primary, Role::Replica]
                    .map(|role| get_counter(&second.counters, role, "cache_fetches_total"))
            })
            .sum();
        Interval {
            from_s: start_us as f64 / 1e6,
            until_s: end_us as f64 / 1e6,
            queries: group.queries,
            classes: group.classes,
            commits: group.commits,
            snapshot_age: group.snapshot_age,
            fetches_per_second: (!seconds.is_empty()).then(|| fetch_count / seconds.count() as f64),
        }
    };
    groups.into_iter().zip(ends_us).map(describe_interval).collect()
}

fn list_seconds(groups: Vec<Group<2>>, observations: &Observations) -> Vec<Second> {
    let Observations { metrics, clock_starts, .. } = observations;
    let to_unix_us = |time_us: u64| {
        let start = clock_starts.iter().rfind(|start| start.scenario_us <= time_us);
        start.map_or(0, |start| start.unix_us + time_us - start.scenario_us)
    };
    let describe_second = |(second, group): (u64, Group<2>)| Second {
        second,
        unix_time_s: (to_unix_us(second * 1_000_000) / 1000) as f64 / 1e3,
        snapshot_age_p99_ms: group.snapshot_age.compute_quantile_ms(0.99),
        lateness_p99_ms: group.lateness.compute_quantile_ms(0.99),
        queries: group.queries,
        classes: group.classes,
        commits: group.commits,
        metrics: metrics.seconds.get(&second).cloned().unwrap_or_default(),
    };
    (0..).zip(groups).map(describe_second).collect()
}
