//! Names the causes of slowness. The alert rules in `monitoring/alerts.yml` have the same thresholds.

use std::time::Duration;

use porthold_cluster::ProcessState;
use porthold_config::Role;

use super::row::{
    APPENDS, FETCH_WAITS, LOG_SYNCS, Row, WORKER_DELAYS, format_duration, format_estimate_name,
};

/// Of the mean fetch, log sync and worker delay.
const SLOW_MEAN: Duration = Duration::from_millis(10);
const SLOW_APPEND_MEAN: Duration = Duration::from_millis(20);
const MAX_LAG: Duration = Duration::from_secs(1);
/// A cache that evicts is too small if it misses this share of the reads.
const HIGH_MISS_RATIO: f64 = 0.75;
/// It also is if four times its size would turn this share of the reads into hits.
const AVOIDABLE_MISS_RATIO: f64 = 0.05;
const MAX_NAMED_NODES: usize = 3;

/// A node's severity, by which the worst is found, and its measurement as text.
type Symptom = (f64, String);

/// Returns one line for each problem of the fleet.
pub(super) fn list_findings(rows: &[Row<'_>]) -> Vec<String> {
    let mut findings = Vec::new();
    let mut check = |title: &str, find_symptom: &dyn Fn(&Row<'_>) -> Option<Symptom>| {
        findings.extend(describe_finding(title, rows, find_symptom));
    };
    check("not running", &|row| {
        let state = row.report.state;
        (state != ProcessState::Running).then(|| (0.0, state.to_string()))
    });
    check("starved of CPU", &find_starvation);
    // A starved node is late to take every reply, so its other durations prove nothing.
    let unless_starved = |find_symptom: fn(&Row<'_>) -> Option<Symptom>| {
        move |row: &Row<'_>| find_symptom(row).filter(|_| find_starvation(row).is_none())
    };
    check("slow log disk", &find_slow_disk);
    check("slow log appends", &unless_starved(find_slow_appends));
    check("slow fetches from the page service", &unless_starved(find_slow_fetches));
    check("lagging page service", &|row| find_lag(row, Role::Page));
    check("lagging replay", &|row| find_lag(row, Role::Replica));
    check("cache too small", &find_small_cache);
    findings
}

fn describe_finding(
    title: &str,
    rows: &[Row<'_>],
    find_symptom: &dyn Fn(&Row<'_>) -> Option<Symptom>,
) -> Option<String> {
    let symptoms = rows.iter().filter_map(|row| Some((&*row.report.name, find_symptom(row)?)));
    let mut symptoms = Vec::from_iter(symptoms);
    symptoms.sort_by(|(_, (first, _)), (_, (second, _))| second.total_cmp(first));
    let (worst_name, (_, measurement)) = symptoms.first()?;
    let mut line = format!("! {title}: {worst_name} ({measurement})");
    for (name, _) in symptoms.iter().take(MAX_NAMED_NODES).skip(1) {
        line += &format!(", {name}");
    }
    if symptoms.len() > MAX_NAMED_NODES {
        line += &format!(" and {} more", symptoms.len() - MAX_NAMED_NODES);
    }
    Some(line)
}

fn check_duration(duration: Duration, limit: Duration, description: &str) -> Option<Symptom> {
    let text = description.replace("{}", &format_duration(duration));
    (duration > limit).then_some((duration.as_secs_f64(), text))
}

fn find_starvation(row: &Row<'_>) -> Option<Symptom> {
    check_duration(row.compute_mean(WORKER_DELAYS)?, SLOW_MEAN, "its threads run {} late")
}

fn find_slow_disk(row: &Row<'_>) -> Option<Symptom> {
    let pending = row.get_duration("log_pending_sync_seconds")?;
    check_duration(pending, MAX_LAG, "a sync has lasted {}")
        .or_else(|| check_duration(row.compute_mean(LOG_SYNCS)?, SLOW_MEAN, "{} a sync"))
}

fn find_slow_appends(row: &Row<'_>) -> Option<Symptom> {
    check_duration(row.compute_mean(APPENDS)?, SLOW_APPEND_MEAN, "{} an append")
}

fn find_slow_fetches(row: &Row<'_>) -> Option<Symptom> {
    check_duration(row.compute_mean(FETCH_WAITS)?, SLOW_MEAN, "waits {} a fetch")
}

fn find_lag(row: &Row<'_>, role: Role) -> Option<Symptom> {
    let lag = row.get_duration("lag_seconds").filter(|_| row.report.role == role)?;
    check_duration(lag, MAX_LAG, "{} behind the log")
}

fn find_small_cache(row: &Row<'_>) -> Option<Symptom> {
    row.compute_rate("cache_evictions_total").filter(|&rate| rate > 0.0)?;
    let miss_ratio = row.compute_miss_ratio("cache_misses_total")?;
    // A tiny cache has no estimate.
    let estimate = row.compute_miss_ratio(&format_estimate_name("4")).filter(|&ratio| ratio > 0.0);
    let is_avoidable = miss_ratio - estimate.unwrap_or(0.0) > AVOIDABLE_MISS_RATIO;
    let mut text = format!("is full and misses {:.0}%", 100.0 * miss_ratio);
    if let Some(estimate) = estimate {
        text += &format!("; four times its size would miss {:.0}%", 100.0 * estimate);
    }
    (is_avoidable || miss_ratio > HIGH_MISS_RATIO).then_some((miss_ratio, text))
}
