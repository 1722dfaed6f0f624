//! The division of the machine's cores between the measured replicas and everything else.

use anyhow::Result;
use porthold_config::ClusterSpec;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Gives each replica `replica_cores` cores in `spec`, and confines the other nodes, the calling
/// thread and its future threads to the rest. Returns a note if the machine is too small for that.
pub fn reserve_cores(spec: &mut ClusterSpec, replica_cores: usize) -> Result<Option<String>> {
    let allowed = sched_getaffinity(None)?;
    let cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let required_count = spec.replica_count as usize * replica_cores;
    let reserved_count = required_count.min(cpus.len() - cpus.len().div_ceil(4));
    let note = (reserved_count < required_count).then(|| {
        format!(
            "replica_cores needs {required_count} cores, but only {reserved_count} of {} can be \
             reserved; the replicas share those",
            cpus.len()
        )
    });
    if reserved_count == 0 {
        return Ok(note);
    }
    let (others, reserved) = cpus.split_at(cpus.len() - reserved_count);
    let mut next_cpus = reserved.iter().copied().cycle();
    for index in 0..spec.replica_count {
        let replica_cpus = next_cpus.by_ref().take(replica_cores.min(reserved_count)).collect();
        spec.cpu_sets.push((format!("replica-{index}"), replica_cpus));
    }
    spec.cpu_sets.push(("*".into(), others.to_vec()));
    let mut own_cpus = CpuSet::new();
    others.iter().for_each(|&cpu| own_cpus.set(cpu));
    sched_setaffinity(None, &own_cpus)?;
    Ok(note)
}
