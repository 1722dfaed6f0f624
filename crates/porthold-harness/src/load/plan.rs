//! The division of a workload among load machines and load threads.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use porthold_config::{ClusterConfig, NodeConfig, Role};
use rustix::process::{Resource, getrlimit};

use super::list_computes;
use super::readers::ThreadSessions;
use super::takeover::{Takeover, TakeoverCursor};
use crate::payments::{Accounts, Partition, PaymentsGenerator};
use crate::request::{RequestKind, RequestSource, Target};
use crate::scenario::{Action, Interface, Scenario};
use crate::trace::Trace;

/// Commands a second for each thread, which keep it about two thirds busy on loopback. See
/// `journal/design/load-generator.md`.
const COMMANDS_PER_THREAD: u64 = 24_000;
/// The same through the client library. See `journal/design/client-library.md`.
const CLIENT_COMMANDS_PER_THREAD: u64 = 85_000;
/// The same for the first threads. At low rates nearly every command is a write that wakes a worker.
const UNBATCHED_COMMANDS_PER_THREAD: u64 = 14_000;
const MAX_UNBATCHED_THREADS: u64 = 4;
const MIN_SLEEP_US: u64 = 50;
/// A thread above this many commands a second sleeps longer, which saves 15% of its CPU time.
const BUSY_COMMANDS_PER_THREAD: u64 = 60_000;
const BUSY_MIN_SLEEP_US: u64 = 150;
/// Descriptors for files, status requests and the runtimes.
const RESERVED_DESCRIPTORS: u64 = 256;
pub(super) const DEFAULT_SESSION_COUNT: u32 = 100_000;

/// One load machine's part of a run, written `INDEX/COUNT` with `INDEX` from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Share {
    pub index: usize,
    pub count: usize,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns this share's part of `total`.
    pub(super) fn divide(self, total: usize) -> usize {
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

/// The sequence numbers of one thread's commits, which no other thread or share uses.
pub struct CommitSequence {
    counter: Arc<AtomicU64>,
    stride: u64,
    offset: u64,
}

impl CommitSequence {
    pub fn take_next(&self) -> u64 {
        self.counter.fetch_add(1, Relaxed) * self.stride + self.offset
    }
}

pub struct ThreadPlan {
    pub source: RequestSource,
    pub commit_sequence: CommitSequence,
    pub takeover: Option<TakeoverCursor>,
    pub shared_sessions: Option<ThreadSessions>,
    /// The number of connections to each compute for commits, and then to each for queries. With
    /// `shared_connections`, one number for each compute.
    pub connection_counts: Vec<usize>,
    /// Requests that are due within this time of each other share one wake-up.
    pub min_sleep_us: u64,
    pub seed: u64,
    /// The core that the thread has to itself.
    pub cpu: Option<usize>,
}

pub struct LoadPlan {
    pub threads: Vec<ThreadPlan>,
    /// The indexes of the replicas to which this share sends queries.
    pub own_replicas: Vec<usize>,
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
        // Machines take whole replicas if those divide evenly, unless a query may go to any.
        let is_split_by_replica = trace.is_none()
            && !workload.is_routed_by_page()
            && replicas.len().is_multiple_of(share.count);
        let is_own = |&(position, _): &(usize, _)| {
            !is_split_by_replica || position % share.count == share.index
        };
        let own_replicas: Vec<_> =
            replicas.iter().copied().enumerate().filter(is_own).map(|(_, index)| index).collect();
        let connection_count = workload.connections as usize;
        let primary_count = workload.primary_connections.map(usize::from);
        let shared_count = share.divide(connection_count).max(1);
        let own_primary_count = primary_count.map_or(shared_count, |count| share.divide(count));
        let has_writer_queries = trace.is_some() || replicas.is_empty();
        let count_connections = |(index, compute)| {
            let is_own_replica = own_replicas.contains(&index);
            let query_count = match is_own_replica {
                true if is_split_by_replica => connection_count,
                false if !has_writer_queries => 0,
                _ => shared_count,
            };
            match can_become_writer(compute, scenario, config) {
                true => (own_primary_count, query_count),
                // It may be promoted from outside.
                false => (usize::from(is_own_replica), query_count),
            }
        };
        let (commit_counts, query_counts): (Vec<_>, Vec<_>) =
            computes.iter().enumerate().map(count_connections).unzip();
        let combine_counts = |commit_counts: &[usize], query_counts: &[usize]| {
            // The library shares its connections itself, and needs both counts.
            if !workload.shared_connections || workload.interface != Interface::Resp {
                return [commit_counts, query_counts].concat();
            }
            let pairs = commit_counts.iter().zip(query_counts);
            pairs.map(|(&commits, &queries)| if queries > 0 { queries } else { commits }).collect()
        };
        let (commands_per_thread, table_count) = match workload.interface {
            Interface::Client | Interface::SharedMemory => (CLIENT_COMMANDS_PER_THREAD, 1),
            Interface::Resp => {
                let counts = combine_counts(&commit_counts, &query_counts);
                (COMMANDS_PER_THREAD, count_file_tables(&counts)?)
            }
        };

        // Reader processes send the queries of `shared-memory`.
        let query_weight = u8::from(workload.interface != Interface::SharedMemory);
        let peak_rate = trace.map_or_else(
            || {
                let query_scale = 4 * u64::from(query_weight) * replicas.len().max(1) as u64;
                let phases = workload.list_phases().into_iter();
                phases
                    .map(|(_, rates)| {
                        rates.commits + rates.rewrites + query_scale * rates.sum_queries()
                    })
                    .max()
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
            .min(connection_count / if is_split_by_replica { 1 } else { share.count });
        // Commands that are spread over many replicas find each one asleep, at any total rate.
        let max_unbatched_threads = match workload.interface {
            Interface::Resp => MAX_UNBATCHED_THREADS.max(own_replicas.len() as u64),
            Interface::Client | Interface::SharedMemory => MAX_UNBATCHED_THREADS,
        };
        let min_threads =
            peak_rate.div_ceil(UNBATCHED_COMMANDS_PER_THREAD).min(max_unbatched_threads);
        let required_threads = peak_rate.div_ceil(commands_per_thread).max(min_threads);
        let thread_count = workload
            .load_threads
            .map_or((required_threads as usize).min(max_threads).max(1), usize::from);
        let thread_count = if cpus.is_empty() { thread_count } else { cpus.len() };
        let thread_count = thread_count.max(table_count);
        // With `primary_connections`, only the shares and threads that get one send commits.
        let commit_share_count = primary_count.map_or(share.count, |count| count.min(share.count));
        let commit_thread_count =
            primary_count.map_or(thread_count, |_| own_primary_count.min(thread_count));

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
                    query_fraction: f64::from(query_weight)
                        / (query_share_count * thread_count) as f64,
                    commit_fraction: match index < commit_thread_count {
                        true => 1.0 / (commit_share_count * commit_thread_count) as f64,
                        false => 0.0,
                    },
                    session_count: session_count as u32,
                };
                Box::new(PaymentsGenerator::new(workload, accounts.clone(), partition)) as _
            };
            (0..thread_count).map(create_source).collect()
        };
        let is_busy = peak_rate > BUSY_COMMANDS_PER_THREAD * thread_count as u64;
        let min_sleep_us = if is_busy { BUSY_MIN_SLEEP_US } else { MIN_SLEEP_US };
        let common_counter = Arc::<AtomicU64>::default();
        let threads = sources.into_iter().enumerate().map(|(index, source)| {
            let divide = |counts: &[usize], is_used: bool| {
                let thread = Share { index, count: thread_count };
                let divide_count = |count: usize| thread.divide(count).max(count.min(1));
                Vec::from_iter(counts.iter().map(|&it| if is_used { divide_count(it) } else { 0 }))
            };
            let connection_counts = combine_counts(
                &divide(&commit_counts, index < commit_thread_count),
                &divide(&query_counts, true),
            );
            let commit_sequence = match share.count {
                // Consecutive numbers keep the ledger's tail on one page.
                1 => CommitSequence { counter: common_counter.clone(), stride: 1, offset: 0 },
                // A takeover needs numbers that do not depend on the threads' timing.
                _ => CommitSequence {
                    counter: Arc::default(),
                    stride: (commit_thread_count * commit_share_count) as u64,
                    offset: (index * commit_share_count + share.index) as u64,
                },
            };
            let (seed, cpu) = (scenario.seed ^ index as u64, cpus.get(index).copied());
            ThreadPlan {
                source,
                commit_sequence,
                takeover: None,
                shared_sessions: None,
                connection_counts,
                min_sleep_us,
                seed,
                cpu,
            }
        });
        Ok(Self { threads: threads.collect(), own_replicas, needs_file_tables: table_count > 1 })
    }

    /// Reduces the plan of a failed share to its commits.
    pub fn into_takeover(self, takeover: Arc<Takeover>) -> Self {
        let reduce_thread = |thread: ThreadPlan| ThreadPlan {
            source: Box::new(
                thread.source.filter(|request| !matches!(request.kind, RequestKind::Query { .. })),
            ),
            takeover: Some(TakeoverCursor::new(takeover.clone())),
            connection_counts: thread.connection_counts.iter().map(|&count| count.min(1)).collect(),
            ..thread
        };
        let threads = self.threads.into_iter().map(reduce_thread).collect();
        Self { threads, needs_file_tables: false, ..self }
    }
}

/// Returns whether commits may have to go to `compute` during the run.
fn can_become_writer(compute: &NodeConfig, scenario: &Scenario, config: &ClusterConfig) -> bool {
    let mut promotions = scenario.faults.iter().filter(|fault| fault.action == Action::Promote);
    compute.role == Role::Primary
        || compute.candidate
        || scenario.chaos.is_some()
        || promotions.any(|fault| {
            config.match_nodes(&fault.nodes).is_ok_and(|nodes| nodes.contains(compute))
        })
}

/// Returns how many descriptor tables `connection_counts` needs under the open-file limit.
fn count_file_tables(connection_counts: &[usize]) -> Result<usize> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // Division among threads rounds up by one for each compute, and so does its status connection.
    let reserved = RESERVED_DESCRIPTORS.min(limit / 2) + 2 * connection_counts.len() as u64;
    ensure!(limit > reserved, "the open-file limit is {limit}; raise `ulimit -n` above {reserved}");
    Ok((connection_counts.iter().sum::<usize>() as u64).div_ceil(limit - reserved) as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns the threads of every share of 1,000 commits, with one replica for each share.
    fn plan_threads(share_count: usize, primary_connections: usize) -> Vec<ThreadPlan> {
        let text = format!(
            "[cluster]\nreplicas = {share_count}\ncandidates = 1\n[workload]\n\
             generator = 'payments'\nduration = '1s'\nqueries_per_second = 0\nconnections = 8\n\
             load_threads = 2\nprimary_connections = {primary_connections}"
        );
        let scenario = Scenario::parse(&text, "test".as_ref(), &[]).unwrap();
        let config = scenario.preview_config().unwrap();
        let shares = (0..share_count).map(|index| Share { index, count: share_count });
        Vec::from_iter(shares.flat_map(|share| {
            LoadPlan::new(&scenario, None, &config, share, 0, &[]).unwrap().threads
        }))
    }

    #[test]
    fn commits_and_queries_have_their_own_connections_unless_they_are_shared() {
        for (is_shared, expected_counts) in [(false, &[8, 8, 1, 0, 8, 8][..]), (true, &[8, 8, 8])] {
            let text = format!(
                "[cluster]\nreplicas = 2\ncandidates = 1\n[workload]\ngenerator = 'payments'\n\
                 connections = 8\nload_threads = 1\nshared_connections = {is_shared}"
            );
            let scenario = Scenario::parse(&text, "test".as_ref(), &[]).unwrap();
            let config = scenario.preview_config().unwrap();
            let plan = LoadPlan::new(&scenario, None, &config, Share::WHOLE, 0, &[]).unwrap();
            assert_eq!(plan.threads[0].connection_counts, expected_counts);
        }
    }

    #[test]
    fn primary_connections_is_exact_and_keeps_the_commit_rate_and_distinct_ids() {
        for (share_count, expected_count) in [(1, 1), (40, 40), (40, 512), (200, 40), (3, 4)] {
            let (mut connection_count, mut sequences) = (0, BTreeSet::new());
            for thread in plan_threads(share_count, expected_count) {
                connection_count += thread.connection_counts[0];
                for _ in thread.source {
                    // The primary, and the candidate that may replace it.
                    assert!(thread.connection_counts[..2].iter().all(|&count| count > 0));
                    assert!(sequences.insert(thread.commit_sequence.take_next()));
                }
            }
            assert_eq!(connection_count, expected_count);
            assert!((880..1120).contains(&sequences.len()), "{} commits", sequences.len());
        }
    }
}
