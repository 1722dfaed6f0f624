//! Seeded random faults, in rounds, with a check that the cluster resumes after each round.
//!
//! A round wipes at most one log disk and one copy of each shard, and the next round starts only
//! when every node serves again. That keeps the run within the failure budget.

use std::time::Duration;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use porthold_cluster::{FaultAction, ProcessState};
use porthold_config::{ClusterConfig, NodeConfig, Role};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::clock::Interval;
use crate::faults::FaultInjector;
use crate::scenario::{Action, Chaos, ScheduledFault};

/// The faults of a round start within this time of each other.
const START_SPREAD: Duration = Duration::from_millis(1500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Faults to apply in order, at times from the start of their round.
type Sequence = Vec<ScheduledFault>;

/// Runs rounds from `start` until the end of the run.
///
/// # Errors
///
/// If the cluster does not resume after a round.
pub async fn run_chaos(
    injector: &FaultInjector<'_>,
    chaos: &Chaos,
    seed: u64,
    start: Duration,
) -> Result<()> {
    let (clock, config) = (&injector.load.clock, injector.cluster.config());
    let round_us = (START_SPREAD + chaos.max_fault_duration).as_micros() as u64;
    injector.run_clock(injector.end_us);
    clock.sleep_until(start.as_micros() as u64).await;
    let mut rng = SmallRng::seed_from_u64(seed);
    while clock.get_scenario_us() + round_us < injector.end_us {
        let writer = wait_until_resumed(injector, chaos.resume_timeout).await?;
        let held_lag = rng.random_ratio(1, 6).then(|| ByteSize::mib(rng.random_range(1..=64)));
        if held_lag.is_some() {
            let limit_us = (clock.get_scenario_us() + 20_000).min(injector.end_us);
            injector.set_interval(Interval { limit_us, ..clock.get_interval() });
            clock.sleep_until(limit_us).await;
            injector.apply_fault(&create_lag_fault(Duration::ZERO, Vec::new(), held_lag)).await;
            injector.run_clock(injector.end_us);
        }
        let round_start = Instant::now();
        let sequences = draw_round(&config, &writer, chaos, &mut rng);
        futures::future::join_all(sequences.iter().map(|sequence| async move {
            for fault in sequence {
                tokio::time::sleep_until(round_start + fault.at).await;
                injector.apply_fault(fault).await;
            }
        }))
        .await;
        if held_lag.is_some() {
            injector
                .apply_fault(&create_lag_fault(Duration::ZERO, Vec::new(), Some(ByteSize(0))))
                .await;
        }
        wait_until_resumed(injector, chaos.resume_timeout).await?;
        sleep(Duration::from_millis(rng.random_range(200..2000))).await;
    }
    clock.sleep_until(injector.end_us).await;
    Ok(())
}

fn create_lag_fault(at: Duration, nodes: Vec<String>, bytes: Option<ByteSize>) -> ScheduledFault {
    ScheduledFault { bytes, ..ScheduledFault::new(at, Action::Fault(FaultAction::Lag), nodes) }
}

/// Waits until every node serves and has caught up, and one is the writer. Returns its name.
async fn wait_until_resumed(injector: &FaultInjector<'_>, timeout: Duration) -> Result<String> {
    let (deadline, load) = (Instant::now() + timeout, injector.load);
    let (start_lsn, start_s) =
        (load.get_acknowledged_lsn(), load.clock.get_scenario_us() / 1_000_000);
    loop {
        let reports = injector.cluster.get_status().await;
        let mut problems: Vec<_> = (reports.iter())
            .filter_map(|report| match (report.state, report.lsn) {
                (ProcessState::Running, Some(lsn)) if lsn.0 >= start_lsn => None,
                (state, Some(lsn)) => Some(format!("{} is {state} at lsn={lsn}", report.name)),
                (state, None) => Some(format!("{} is {state}", report.name)),
            })
            .collect();
        let writers = Vec::from_iter(reports.iter().filter(|report| report.role == Role::Primary));
        if writers.len() != 1 {
            problems.push(format!("{} computes are primary", writers.len()));
        }
        if load.is_scheduling_commits() && load.get_acknowledged_lsn() == start_lsn {
            problems.push("no commit was acknowledged".into());
        }
        if problems.is_empty() {
            return Ok(writers[0].name.clone());
        }
        let has_exited = reports.iter().any(|report| report.state == ProcessState::Stopped);
        if has_exited || Instant::now() >= deadline {
            bail!(
                "the cluster did not resume from second {start_s} and lsn={start_lsn}: {}",
                problems.join(", ")
            );
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Draws concurrent fault sequences, on disjoint sets of nodes.
fn draw_round(
    config: &ClusterConfig,
    writer: &str,
    chaos: &Chaos,
    rng: &mut SmallRng,
) -> Vec<Sequence> {
    let mut available = Vec::from_iter(&config.nodes);
    let mut wiped: Vec<&NodeConfig> = Vec::new();
    let mut sequences = Vec::new();
    for _ in 0..rng.random_range(1..=chaos.max_concurrent_faults) {
        // Each kind of node is equally likely, however many replicas there are.
        let kind = [Role::Primary, Role::Replica, Role::Log, Role::Page].choose(rng).copied();
        let get_current_role = |node: &NodeConfig| match node.role {
            _ if node.name == writer => Role::Primary,
            Role::Primary => Role::Replica,
            role => role,
        };
        let mut nodes = available.clone();
        let extent = rng.random_range(0..24);
        if extent > 0 {
            nodes.retain(|node| Some(get_current_role(node)) == kind);
        }
        let Some(&node) = nodes.choose(rng) else { continue };
        if extent > 3 {
            nodes = vec![node];
        }
        available.retain(|node| !nodes.contains(node));

        let is_peer = |other: &NodeConfig| (other.role, other.shard) == (node.role, node.shard);
        let can_wipe = nodes.len() == 1
            && config.nodes.iter().filter(|other| is_peer(other)).count() > 1
            && !wiped.iter().any(|other| is_peer(other));
        let names = Vec::from_iter(nodes.iter().map(|node| node.name.clone()));
        let start = START_SPREAD.mul_f64(rng.random());
        // Squaring favors short faults, which end while the cluster is still reacting to them.
        let end = start + chaos.max_fault_duration.mul_f64(rng.random::<f64>().powi(2));
        let is_cold = rng.random();
        let create = |at, action| ScheduledFault {
            cold: is_cold
                && matches!(action, FaultAction::Start | FaultAction::Restart)
                && nodes.iter().all(|node| node.role.is_compute()),
            ..ScheduledFault::new(at, Action::Fault(action), names.clone())
        };
        let is_single_compute = nodes.len() == 1 && node.role.is_compute();
        let is_follower = nodes.iter().all(|node| node.name != writer);
        use FaultAction::{
            Heal, Isolate, Kill, Pause, Replace, Restart, Resume, Start, Stop, WipeCache, WipeDisk,
        };
        let are_computes = nodes.iter().all(|node| node.role.is_compute());
        sequences.push(match rng.random_range(0..if is_single_compute { 12 } else { 10 }) {
            0 => vec![create(start, Restart)],
            1 => vec![create(start, Pause), create(end, Resume)],
            2 => vec![create(start, Isolate), create(end, Heal)],
            3 if is_follower => vec![
                create_lag_fault(start, names.clone(), None),
                create_lag_fault(end, names.clone(), Some(ByteSize(0))),
            ],
            4 if is_single_compute => vec![create(start, WipeCache)],
            5 | 6 if is_single_compute && is_follower => {
                vec![ScheduledFault::new(start, Action::Promote, names.clone())]
            }
            4 | 5 if can_wipe && !node.role.is_compute() => {
                wiped.push(node);
                vec![create(start, Kill), create(start, WipeDisk), create(end, Start)]
            }
            9 if are_computes => vec![create(start, Replace)],
            8 | 9 => vec![create(start, Stop), create(end, Start)],
            10 | 11 => vec![
                create(start, Kill),
                ScheduledFault::new(start, Action::CorruptCache, names.clone()),
                ScheduledFault { cold: false, ..create(end, Start) },
            ],
            _ => vec![create(start, Kill), create(end, Start)],
        });
    }
    sequences
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn rounds_use_every_action_on_every_role_within_the_failure_budget() {
        let scenario = Scenario::load(Some("chaos".as_ref()), &[]).unwrap();
        let (config, mut rng) = (scenario.preview_config().unwrap(), SmallRng::seed_from_u64(1));
        let mut seen = BTreeSet::new();
        for _ in 0..2000 {
            let mut wiped = BTreeSet::new();
            for fault in draw_round(&config, "primary", &Chaos::default(), &mut rng).concat() {
                fault.validate(&config).unwrap();
                for node in config.match_nodes(&fault.nodes).unwrap() {
                    seen.insert(format!("{} {}", String::from(fault.action), node.role));
                    if fault.action == Action::Fault(FaultAction::WipeDisk) {
                        assert!(wiped.insert(node.shard), "two disks of shard {:?}", node.shard);
                    }
                }
            }
        }
        // Eight actions on four roles, replace, wipe-cache, wipe-disk and corrupt-cache on two, lag on
        // three, and promote.
        assert_eq!(seen.len(), 8 * 4 + 4 * 2 + 3 + 1, "{seen:?}");
    }
}
