//! The division of a workload among load machines and load threads.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use porthold_config::{ClusterConfig, Role};
use rustix::process::{Resource, getrlimit};

use super::list_computes;
use crate::payments::{Accounts, Partition, PaymentsGenerator};
use crate::request::{RequestSource, Target};
use crate::scenario::Scenario;
use crate::trace::Trace;

/// Commands a second for each thread, which keep it about two thirds busy on loopback. See
/// `journal/load-generator.md`.
const COMMANDS_PER_THREAD: u64 = 24_000;
/// Descriptors for files, status requests and the runtimes.
const RESERVED_DESCRIPTORS: u64 = 256;
const DEFAULT_SESSION_COUNT: u32 = 100_000;

/// One load machine's part of a run, written `INDEX/COUNT` with `INDEX` from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Share {
    pub index: usize,
    pub count: usize,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns this share's part of `total`.
    fn divide(self, total: usize) -> usize {
        (total + self.count - 1 - self.index) / self.count
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.split_once('/')
            .and_then(|(index, count)| {
                Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
            })
            .filter(|share| share.index < share.count)
            .ok_or_else(|| format!("{text:?} is not INDEX/COUNT with INDEX below COUNT"))
    }
}

pub struct ThreadPlan {
    pub source: RequestSource,
    /// The number of connections to each compute.
    pub connection_counts: Vec<usize>,
    pub seed: u64,
    /// The core that the thread has to itself.
    pub cpu: Option<usize>,
}

pub struct LoadPlan {
    pub threads: Vec<ThreadPlan>,
    pub share: Share,
    /// Whether the connections exceed the open-file limit of one descriptor table.
    pub needs_file_tables: bool,
}

impl LoadPlan {
    /// With `cpus`, there is one thread for each.
    pub fn new(
        scenario: &Scenario,
        trace: Option<&Arc<Trace>>,
        config: &ClusterConfig,
        share: Share,
        run_number: u32,
        cpus: &[usize],
    ) -> Result<Self> {
        let workload = &scenario.workload;
        let computes = list_computes(config);
        let replicas: Vec<_> =
            (0..computes.len()).filter(|&index| computes[index].role == Role::Replica).collect();
        // Machines take whole replicas if those divide evenly. A trace's sessions may go anywhere.
        let is_split_by_replica = trace.is_none() && replicas.len().is_multiple_of(share.count);
        let is_own = |&(position, _): &(usize, _)| {
            !is_split_by_replica || position % share.count == share.index
        };
        let own_replicas: Vec<_> =
            replicas.iter().copied().enumerate().filter(is_own).map(|(_, index)| index).collect();
        let connection_count = workload.connections as usize;
        let connection_counts: Vec<_> = (0..computes.len())
            .map(|index| match is_split_by_replica && replicas.contains(&index) {
                true if own_replicas.contains(&index) => connection_count,
                true => 0,
                false => share.divide(connection_count),
            })
            .collect();

        let peak_rate = trace.map_or_else(
            || {
                let query_scale = 4 * replicas.len().max(1) as u64;
                let phases = workload.list_phases().into_iter();
                phases.map(|(_, rates)| rates.commits + query_scale * rates.sum_queries()).max()
            },
            |trace| Some(trace.find_peak_rate()),
        );
        let peak_rate = peak_rate.unwrap_or(0) / share.count as u64;
        let session_count = trace
            .map_or(workload.sessions.unwrap_or(DEFAULT_SESSION_COUNT) as usize, |trace| {
                trace.count_sessions()
            });
        let max_threads = (std::thread::available_parallelism()?.get() / 2)
            .min(session_count / share.count)
            .min(connection_count / share.count);
        let thread_count = workload.load_threads.map_or(
            (peak_rate.div_ceil(COMMANDS_PER_THREAD) as usize).min(max_threads).max(1),
            usize::from,
        );
        let thread_count = if cpus.is_empty() { thread_count } else { cpus.len() };
        let table_count = count_file_tables(&connection_counts)?;
        let thread_count = thread_count.max(table_count);

        let sources = if let Some(trace) = trace {
            trace.split_sessions(share, thread_count)
        } else {
            let mut targets: Vec<_> =
                own_replicas.iter().map(|&index| Target::Compute(index as u16)).collect();
            let query_share_count =
                if is_split_by_replica && !targets.is_empty() { 1 } else { share.count };
            if targets.is_empty() {
                targets.push(Target::Writer);
            }
            let accounts = Accounts::new(config.page_count, scenario.seed);
            // A whole number of sessions for each target keeps the targets' rates equal.
            let session_count =
                (session_count / share.count / thread_count).max(1).next_multiple_of(targets.len());
            let create_source = |index: usize| {
                let partition = Partition {
                    stream_number: u64::from(run_number) << 32 | (share.index << 16 | index) as u64,
                    targets: targets.clone(),
                    query_fraction: 1.0 / (query_share_count * thread_count) as f64,
                    commit_fraction: 1.0 / (share.count * thread_count) as f64,
                    session_count: session_count as u32,
                };
                Box::new(PaymentsGenerator::new(workload, accounts.clone(), partition)) as _
            };
            (0..thread_count).map(create_source).collect()
        };
        let threads = sources.into_iter().enumerate().map(|(index, source)| {
            let divide = |&count: &usize| match count {
                0 => 0,
                _ => Share { index, count: thread_count }.divide(count).max(1),
            };
            let connection_counts = connection_counts.iter().map(divide).collect();
            let (seed, cpu) = (scenario.seed ^ index as u64, cpus.get(index).copied());
            ThreadPlan { source, connection_counts, seed, cpu }
        });
        Ok(Self { threads: threads.collect(), share, needs_file_tables: table_count > 1 })
    }
}

/// Returns how many descriptor tables `connection_counts` needs under the open-file limit.
fn count_file_tables(connection_counts: &[usize]) -> Result<usize> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // Division among threads rounds up by one for each compute, and so does its status connection.
    let reserved = RESERVED_DESCRIPTORS.min(limit / 2) + 2 * connection_counts.len() as u64;
    ensure!(limit > reserved, "the open-file limit is {limit}; raise `ulimit -n` above {reserved}");
    Ok((connection_counts.iter().sum::<usize>() as u64).div_ceil(limit - reserved) as usize)
}
