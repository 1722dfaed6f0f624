//! The CPUs that a thread may run on.

use std::io;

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
