//! The division of a workload's queries among reader processes.

use std::path::{Path, PathBuf};

use porthold_config::{ClusterConfig, Role};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::shared_state::Dimensions;
use crate::clock::Clock;
use crate::load::plan::DEFAULT_SESSION_COUNT;
use crate::load::{Share, list_computes};
use crate::scenario::{Scenario, Workload};

/// The command-line argument of one reader process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessPlan {
    pub cluster_file: PathBuf,
    pub node_name: String,
    pub compute_index: u16,
    pub target_index: usize,
    pub process_index: usize,
    /// The queries that it may have in flight.
    pub connection_count: usize,
    /// Empty if it has no reserved cores.
    pub cpus: Vec<usize>,
    pub dimensions: Dimensions,
    pub workload: Workload,
    pub page_count: u64,
    pub seed: u64,
    pub run_number: u32,
    /// The value of [`read_monotonic_us`] at the coordinator's real time 0.
    pub origin_us: u64,
    /// Whether it may be killed, and so sends each record before it next sleeps.
    pub is_under_chaos: bool,
}

/// The inputs of [`plan_processes`] besides the scenario.
pub struct ReaderContext<'a> {
    pub config: &'a ClusterConfig,
    pub cluster_file: &'a Path,
    pub clock: &'a Clock,
    pub run_number: u32,
    /// The cores that are reserved for the readers, the same number for each target.
    pub cpus: &'a [usize],
}

pub fn read_monotonic_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Returns a plan for each process, of which there is at least one. The queries go to the replicas,
/// or without any to the primary.
pub fn plan_processes(scenario: &Scenario, context: &ReaderContext<'_>) -> Vec<ProcessPlan> {
    let workload = &scenario.workload;
    let computes = list_computes(context.config);
    let mut targets =
        Vec::from_iter((0..computes.len()).filter(|&index| computes[index].role == Role::Replica));
    if targets.is_empty() {
        targets.push(0);
    }
    let processes_per_target = workload.count_reader_processes();
    let session_count = workload.sessions.unwrap_or(DEFAULT_SESSION_COUNT) as usize;
    let dimensions = Dimensions {
        target_count: targets.len(),
        process_count: targets.len() * processes_per_target,
        session_count: session_count.next_multiple_of(targets.len()),
    };
    let origin_us = measure_origin_us(context.clock);
    let cores_per_target = context.cpus.len() / targets.len();
    let mut plans = Vec::new();
    for (target_index, &compute_index) in targets.iter().enumerate() {
        let target_cpus = &context.cpus[target_index * cores_per_target..][..cores_per_target];
        for index in 0..processes_per_target {
            let share = Share { index, count: processes_per_target };
            let mut cpus = target_cpus.to_vec();
            if processes_per_target <= cores_per_target {
                cpus = vec![target_cpus[index]];
            }
            plans.push(ProcessPlan {
                cluster_file: context.cluster_file.into(),
                node_name: computes[compute_index].name.clone(),
                compute_index: compute_index as u16,
                target_index,
                process_index: plans.len(),
                connection_count: share.divide(workload.connections as usize),
                cpus,
                dimensions,
                workload: workload.clone(),
                page_count: context.config.page_count,
                seed: scenario.seed,
                run_number: context.run_number,
                origin_us,
                is_under_chaos: scenario.chaos.is_some(),
            });
        }
    }
    plans
}

/// A preemption between the two reads of the time raises the result, so the lowest one is exact.
fn measure_origin_us(clock: &Clock) -> u64 {
    let mut origin_us = u64::MAX;
    for _ in 0..8 {
        let real_us = clock.get_real_us();
        origin_us = origin_us.min(read_monotonic_us() - real_us);
    }
    origin_us
}
