//! The division of the machine's cores among the nodes and the load threads.

use anyhow::Result;
use porthold_config::{ClusterSpec, LOG_NODE_COUNT};
use porthold_core::{list_process_cpus, set_thread_cpus};

/// The least and the most cores that the primary gets to itself. A log node gets one.
const PRIMARY_CORES: (usize, usize) = (4, 6);
/// The same for the page nodes together, each of which gets at least one.
const PAGE_CORES: (usize, usize) = (4, 8);
/// The cores that stay shared, for merges, disk writers and the checker.
const MIN_SHARED_CORES: usize = 3;

/// Which cores run what.
#[derive(Debug, Default, PartialEq)]
pub struct CorePlan {
    /// One core for each load thread, or none if the threads use the shared cores.
    pub load_cpus: Vec<usize>,
    /// Set if the replicas have fewer cores than they asked for.
    pub note: Option<String>,
    shared_cpus: Vec<usize>,
}

/// Applies [`plan_cores`] to `spec`, and confines the calling thread and its future threads to the
/// shared cores.
pub fn reserve_cores(
    spec: &mut ClusterSpec,
    replica_cores: usize,
    load_thread_count: usize,
) -> Result<CorePlan> {
    let mut cpus = list_process_cpus()?;
    // The first cores stay shared. A disk's interrupts can take a sixth of the core that gets them.
    let interrupts = std::fs::read_to_string("/proc/interrupts").unwrap_or_default();
    let interrupted_cpus = list_interrupted_cpus(&interrupts);
    cpus.sort_by_key(|cpu| !interrupted_cpus.contains(cpu));
    let plan = plan_cores(spec, cpus, replica_cores, load_thread_count);
    if !plan.shared_cpus.is_empty() {
        set_thread_cpus(&plan.shared_cpus)?;
    }
    Ok(plan)
}

/// Returns the CPUs that each have had over a quarter of the devices' interrupts, by `/proc/interrupts`.
fn list_interrupted_cpus(interrupts: &str) -> Vec<usize> {
    let mut lines = interrupts.lines();
    let names = lines.next().unwrap_or_default().split_whitespace();
    let cpus = Vec::from_iter(names.filter_map(|name| name.strip_prefix("CPU")?.parse().ok()));
    let mut counts = vec![0; cpus.len()];
    for (label, fields) in lines.filter_map(|line| line.split_once(':')) {
        // The others are the timer's and the scheduler's.
        if label.trim().parse::<u32>().is_ok() {
            for (count, field) in counts.iter_mut().zip(fields.split_whitespace()) {
                *count += field.parse::<u64>().unwrap_or(0);
            }
        }
    }
    let total_count: u64 = counts.iter().sum();
    let interrupted = cpus.into_iter().zip(counts).filter(|(_, count)| 4 * count > total_count);
    interrupted.map(|(cpu, _)| cpu).collect()
}

/// Gives each replica `replica_cores` of `cpus`. If enough remain, every other worker and load
/// thread gets one too, since a thread that waits for a core would be measured as latency.
/// Replicas that do not fit share what the others leave, so that they cannot starve the commit path.
fn plan_cores(
    spec: &mut ClusterSpec,
    mut cpus: Vec<usize>,
    replica_cores: usize,
    load_thread_count: usize,
) -> CorePlan {
    let page_node_count = (spec.shard_count * spec.copy_count).max(1) as usize;
    let min_page_cores = PAGE_CORES.0.div_ceil(page_node_count);
    let other_count = load_thread_count
        + page_node_count * min_page_cores
        + LOG_NODE_COUNT as usize
        + PRIMARY_CORES.0
        + MIN_SHARED_CORES;
    let required_count = spec.replica_count as usize * replica_cores;
    let quarter_count = cpus.len().div_ceil(4);
    let max_count = cpus.len() - quarter_count;
    let spare_count = cpus.len().saturating_sub(other_count);
    let reserved_count = if required_count > max_count && spare_count >= quarter_count {
        spare_count.min(max_count)
    } else {
        required_count.min(max_count)
    };
    let note = (reserved_count < required_count).then(|| {
        format!(
            "replica_cores needs {required_count} cores, but only {reserved_count} of {} can be \
             reserved; the replicas share those",
            cpus.len()
        )
    });
    if reserved_count == 0 {
        return CorePlan { note, ..CorePlan::default() };
    }
    let reserved_cpus = cpus.split_off(cpus.len() - reserved_count);
    if reserved_count < required_count {
        spec.cpu_sets.push(("replica-*".into(), reserved_cpus));
    } else {
        let sets = reserved_cpus.chunks(replica_cores).enumerate();
        spec.cpu_sets.extend(sets.map(|(index, set)| (format!("replica-{index}"), set.to_vec())));
    }
    let mut load_cpus = Vec::new();
    if let Some(extra_count) = cpus.len().checked_sub(other_count) {
        let page_cores = (min_page_cores + extra_count / page_node_count)
            .min(PAGE_CORES.1.div_ceil(page_node_count));
        let extra_count = extra_count - (page_cores - min_page_cores) * page_node_count;
        let primary = ("primary".into(), (PRIMARY_CORES.0 + extra_count).min(PRIMARY_CORES.1));
        let pages = (0..page_node_count).map(|index| (format!("page-{index}"), page_cores));
        let logs = (0..LOG_NODE_COUNT).map(|index| (format!("log-{index}"), 1));
        let mut take_cpus = |count| cpus.split_off(cpus.len() - count);
        let nodes = [primary].into_iter().chain(pages).chain(logs);
        spec.worker_cpu_sets.extend(nodes.map(|(name, count)| (name, take_cpus(count))));
        load_cpus = take_cpus(load_thread_count);
    }
    spec.cpu_sets.push(("*".into(), cpus.clone()));
    CorePlan { load_cpus, note, shared_cpus: cpus }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_that_do_not_fit_share_the_cores_that_the_others_leave() {
        let mut spec = ClusterSpec { replica_count: 40, shard_count: 2, ..Default::default() };
        let plan = plan_cores(&mut spec, (0..32).collect(), 1, 4);
        assert_eq!(spec.cpu_sets[0], ("replica-*".into(), Vec::from_iter(18..32)));
        assert_eq!((spec.worker_cpu_sets.len(), plan.load_cpus.len()), (8, 4));
    }

    #[test]
    fn finds_the_cpu_that_gets_the_interrupts_of_a_device() {
        let interrupts = "   CPU0  CPU2  CPU3\n 35:  9  0  20  PCI-MSIX 0-edge net\n \
                          36:  0  900  0  PCI-MSIX 1-edge disk\nLOC:  9999  0  0  Local timer\nERR: 0\n";
        assert_eq!(list_interrupted_cpus(interrupts), [2]);
        assert!(list_interrupted_cpus("").is_empty());
    }

    #[test]
    fn gives_the_nodes_of_a_single_shard_several_cores() {
        let mut spec = ClusterSpec { replica_count: 1, shard_count: 1, ..Default::default() };
        plan_cores(&mut spec, (0..32).collect(), 4, 8);
        let counts = spec.worker_cpu_sets.iter().map(|(_, cpus)| cpus.len());
        assert_eq!(Vec::from_iter(counts), [6, 4, 4, 1, 1, 1]);
    }

    #[test]
    fn gives_every_worker_a_core_only_if_all_of_them_fit() {
        let create_spec = || ClusterSpec { replica_count: 1, shard_count: 2, ..Default::default() };
        let mut spec = create_spec();
        let plan = plan_cores(&mut spec, (0..32).collect(), 4, 8);
        let sets = spec.cpu_sets.iter().chain(&spec.worker_cpu_sets).flat_map(|(_, cpus)| cpus);
        let mut cpus: Vec<_> = sets.chain(&plan.load_cpus).copied().collect();
        cpus.sort_unstable();
        assert_eq!(cpus, Vec::from_iter(0..32));
        assert_eq!((spec.worker_cpu_sets.len(), plan.load_cpus.len()), (8, 8));

        let mut spec = create_spec();
        let plan = plan_cores(&mut spec, (0..16).collect(), 4, 8);
        assert_eq!((spec.worker_cpu_sets.len(), plan.load_cpus.len()), (0, 0));
        assert_eq!((&spec.cpu_sets[0].1[..], plan.shared_cpus.len()), (&[12, 13, 14, 15][..], 12));
    }
}
