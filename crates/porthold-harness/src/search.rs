//! The search for the highest query rate that holds.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use porthold_cluster::FaultAction;
use serde::Serialize;

use crate::report::Report;
use crate::run::{Bench, RunKind};
use crate::scenario::{Action, Scenario, ScheduledFault};

/// The search ends when the lowest rate that failed is within this factor of the highest that held.
const RESOLUTION: f64 = 1.05;
const STEP_FACTOR: f64 = 1.5;
const MIN_RATE: u64 = 100;
const MAX_TRIAL_COUNT: usize = 24;
/// The cache stays warm between trials. This only lets queues drain and the new rate settle.
const TRIAL_WARMUP: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    /// For each replica.
    pub queries_per_second: u64,
    pub holds: bool,
    pub valid: bool,
    pub query_p99_ms: f64,
    pub commit_p99_ms: f64,
    pub snapshot_age_p99_ms: f64,
    pub lateness_p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Search {
    /// The highest rate for each replica that held in its trial and again in the reported run.
    pub queries_per_second: Option<u64>,
    pub trials: Vec<Trial>,
}

pub fn validate_search(scenario: &Scenario) -> Result<()> {
    let workload = &scenario.workload;
    ensure!(workload.trace.is_none(), "--search needs a generator, not a trace");
    ensure!(
        scenario.chaos.is_none()
            && scenario.faults.iter().all(|fault| fault.at <= workload.warmup)
            && workload
                .phases
                .iter()
                .all(|phase| phase.until.is_some_and(|until| until <= workload.warmup)),
        "--search needs steady conditions: every fault and phase must end within the warm-up"
    );
    Ok(())
}

/// Returns the next rate to try, or `None` when the search has converged.
fn choose_rate(trials: &[Trial]) -> Option<u64> {
    let list_rates = |holds| {
        trials
            .iter()
            .filter(move |trial| trial.holds == holds)
            .map(|trial| trial.queries_per_second as f64)
    };
    let failed = list_rates(false).reduce(f64::min);
    // A rate that held once and then failed does not count as held.
    let held =
        list_rates(true).filter(|&rate| failed.is_none_or(|failed| rate < failed)).reduce(f64::max);
    let rate = match (held, failed) {
        (Some(held), Some(failed)) if failed <= held * RESOLUTION => return None,
        (Some(held), Some(failed)) => (held * failed).sqrt(),
        (Some(held), None) => held * STEP_FACTOR,
        (None, failed) => failed? / STEP_FACTOR,
    };
    Some(rate as u64).filter(|&rate| rate >= MIN_RATE)
}

/// Runs `scenario`, then trials at other rates, and returns a last run at the best rate.
pub async fn search_rate(bench: &mut Bench, original: &Scenario) -> Result<Report> {
    let (mut scenario, mut trials) = (original.clone(), Vec::new());
    let mut rate =
        scenario.workload.list_phases().last().map_or(0, |(_, rates)| rates.queries).max(MIN_RATE);
    let mut is_confirmation = false;
    loop {
        scenario.workload.queries_per_second = Some(rate);
        let mut report = bench.run_scenario(&scenario, RunKind::Trial).await?;
        let trial = Trial {
            queries_per_second: rate,
            holds: report.valid && report.meets_latency_limit,
            valid: report.valid,
            query_p99_ms: report.queries.p99_ms,
            commit_p99_ms: report.commits.p99_ms,
            snapshot_age_p99_ms: report.queries.snapshot_age_p99_ms,
            lateness_p99_ms: report.generator.lateness.compute_quantile_ms(0.99),
        };
        bench.progress.print_event(&trial);
        let is_confirmed = is_confirmation && trial.holds;
        trials.push(trial);
        let next_rate = choose_rate(&trials);
        let lowest_failed =
            trials.iter().filter(|trial| !trial.holds).map(|trial| trial.queries_per_second).min();
        let best_rate =
            (trials.iter().filter(|trial| trial.holds).map(|trial| trial.queries_per_second))
                .filter(|&rate| lowest_failed.is_none_or(|failed| rate < failed))
                .max();
        is_confirmation = next_rate.is_none();
        match next_rate.or(best_rate) {
            Some(next_rate)
                if !is_confirmed && !report.has_violation() && trials.len() < MAX_TRIAL_COUNT =>
            {
                rate = next_rate;
            }
            _ => {
                report.search =
                    Some(Search { queries_per_second: is_confirmed.then_some(rate), trials });
                verify_stored_commits(bench, original.clone(), &mut report).await?;
                return Ok(report);
            }
        }
        scenario.faults.clear();
        scenario.workload.phases.clear();
        scenario.workload.warmup = TRIAL_WARMUP;
    }
}

/// Adds the read-back of every trial's commits to `report`, by a final run without load.
async fn verify_stored_commits(
    bench: &mut Bench,
    mut scenario: Scenario,
    report: &mut Report,
) -> Result<()> {
    let workload = &mut scenario.workload;
    (workload.warmup, workload.duration) = (Duration::ZERO, Some(Duration::from_millis(1)));
    // The trials left any lag in place.
    let release = ScheduledFault::new(Duration::ZERO, Action::Fault(FaultAction::Lag), Vec::new());
    let has_lag = scenario.faults.iter().any(|fault| fault.action == release.action);
    scenario.faults =
        Vec::from_iter(has_lag.then_some(ScheduledFault { bytes: Some(ByteSize(0)), ..release }));
    let last_report = bench.run_scenario(&scenario, RunKind::Final).await?;
    if last_report.has_violation() {
        report.violations = last_report.violations;
        report.violation_examples = last_report.violation_examples;
    }
    report.read_back = last_report.read_back;
    report.update_validity();
    Ok(())
}

impl std::fmt::Display for Trial {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "{} queries/s {}: p99 of queries {:.2} ms, commits {:.2} ms, snapshot age {:.2} ms, \
             generator lateness {:.2} ms",
            self.queries_per_second,
            if self.holds { "holds" } else { "fails" },
            self.query_p99_ms,
            self.commit_p99_ms,
            self.snapshot_age_p99_ms,
            self.lateness_p99_ms
        )
    }
}
