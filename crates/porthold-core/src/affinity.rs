//! The CPUs that a thread may run on.

use std::io;
use std::sync::LazyLock;

use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Returns the CPUs of the process's main thread, ascending.
///
/// # Errors
///
/// The operating system's error if the machine has more CPUs than a set holds.
pub fn list_process_cpus() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(Some(getpid()))?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

/// Confines the calling thread, and the threads that it starts later, to `cpus`.
///
/// # Errors
///
/// The operating system's error if the process may use none of them.
pub fn set_thread_cpus(cpus: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
    Ok(sched_setaffinity(None, &set)?)
}

/// Moves the calling thread to the main thread's CPUs. A background thread calls it first, since
/// it would otherwise share the one CPU of the pinned worker that started it.
pub fn unpin_thread() {
    // A failure costs only speed.
    let _ = list_process_cpus().and_then(|cpus| set_thread_cpus(&cpus));
}

/// Returns whether a cgroup's quota gives the process less time than its CPUs have. The result of
/// the first call is kept.
pub fn has_cpu_quota() -> bool {
    // `available_parallelism` reads the calling thread's affinity, and a worker may be pinned.
    static HAS_CPU_QUOTA: LazyLock<bool> = LazyLock::new(|| {
        // A process that may start no thread is limited in other ways too.
        let Ok(thread) = crate::spawn_thread("cpu-quota", detect_cpu_quota) else { return true };
        thread.join().unwrap_or(true)
    });
    *HAS_CPU_QUOTA
}

fn detect_cpu_quota() -> bool {
    unpin_thread();
    let usable_cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
    list_process_cpus().is_ok_and(|cpus| usable_cpu_count < cpus.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pinned_thread_detects_the_quota_of_the_process() {
        let cpus = list_process_cpus().unwrap();
        let expected = std::thread::available_parallelism().unwrap().get() < cpus.len();
        let pinned_thread = std::thread::spawn(move || {
            set_thread_cpus(&cpus[..1]).unwrap();
            has_cpu_quota()
        });
        assert_eq!(pinned_thread.join().unwrap(), expected);
    }
}
