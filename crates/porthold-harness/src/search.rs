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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Try(u64),
    /// The last trial was the second at which this rate held.
    Confirmed(u64),
    Exhausted,
}

/// Decides from each trial's rate and whether it held.
fn choose_step(outcomes: &[(u64, bool)]) -> Step {
    let list_rates =
        |holds| outcomes.iter().filter(move |outcome| outcome.1 == holds).map(|outcome| outcome.0);
    let failed = list_rates(false).min();
    // A rate that held once and then failed does not count as held.
    let held = list_rates(true).filter(|&rate| failed.is_none_or(|failed| rate < failed)).max();
    let rate = match (held, failed) {
        (Some(held), Some(failed)) if failed as f64 <= held as f64 * RESOLUTION => {
            let trial_count = list_rates(true).filter(|&rate| rate == held).count();
            if trial_count > 1 && outcomes.last() == Some(&(held, true)) {
                return Step::Confirmed(held);
            }
            held
        }
        (Some(held), Some(failed)) => (held * failed).isqrt(),
        (Some(held), None) => (held as f64 * STEP_FACTOR) as u64,
        (None, failed) => (failed.unwrap_or(0) as f64 / STEP_FACTOR) as u64,
    };
    if rate < MIN_RATE || outcomes.len() >= MAX_TRIAL_COUNT {
        Step::Exhausted
    } else {
        Step::Try(rate)
    }
}

/// Runs `scenario`, then trials at other rates, and returns a last run at the best rate.
pub async fn search_rate(bench: &mut Bench, original: &Scenario) -> Result<Report> {
    let (mut scenario, mut trials) = (original.clone(), Vec::new());
    let mut rate =
        scenario.workload.list_phases().last().map_or(0, |(_, rates)| rates.queries).max(MIN_RATE);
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
        trials.push(trial);
        let outcomes =
            Vec::from_iter(trials.iter().map(|trial| (trial.queries_per_second, trial.holds)));
        match choose_step(&outcomes) {
            Step::Try(next_rate) if !report.has_violation() => rate = next_rate,
            step => {
                let queries_per_second = (step == Step::Confirmed(rate)).then_some(rate);
                report.search = Some(Search { queries_per_second, trials });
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
    let has_lag = scenario.faults.iter().any(|fault| fault.action.causes(FaultAction::Lag));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Searches from 50,000 queries/s. `holds` gets each trial's rate and the earlier outcomes.
    fn run_search(holds: impl Fn(u64, &[(u64, bool)]) -> bool) -> Step {
        let (mut outcomes, mut step) = (Vec::new(), Step::Try(50_000));
        while let Step::Try(rate) = step {
            outcomes.push((rate, holds(rate, &outcomes)));
            step = choose_step(&outcomes);
        }
        step
    }

    #[test]
    fn converges_within_five_percent_from_either_side() {
        for capacity in [7_000, 50_000, 130_000] {
            let step = run_search(|rate, _| rate <= capacity);
            let expected = capacity * 100 / 105..=capacity;
            assert!(matches!(step, Step::Confirmed(rate) if expected.contains(&rate)), "{step:?}");
        }
        assert_eq!(run_search(|_, _| false), Step::Exhausted);
    }

    #[test]
    fn rejects_a_rate_that_holds_only_once() {
        let step = run_search(|rate, outcomes| rate <= 45_000 || outcomes.is_empty());
        assert!(matches!(step, Step::Confirmed(42_857..=45_000)), "{step:?}");
    }
}
