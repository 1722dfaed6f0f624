//! Divides a process's open-file limit, so that accepted connections never take the descriptors that
//! it needs for its own files and outgoing connections. See `journal/design/descriptor-budget.md`.

use std::io;
use std::time::Duration;

use porthold_config::{ClusterConfig, Role};
use porthold_core::{Error, Result};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use crate::Workers;
use crate::server::count_background_threads;

/// Standard streams, listeners, locks, the cache's file, the main runtime, and short-lived files.
const FIXED_COUNT: usize = 32;
/// A worker's runtime and event loop.
const COUNT_PER_WORKER: usize = 5;
/// The status, subscription, write, bulk and Raft streams to one log node, and their replacements.
const COUNT_PER_LOG_NODE: usize = 8;
/// A compute's connections to its parent relay, and to the replacements that it tries.
const RELAY_PARENT_COUNT: usize = 6;
/// A socket and a timer.
const COUNT_PER_READ_CONNECTION: usize = 2;
/// With fewer descriptors left for ports and data files, a node does not start.
const MIN_SHARED_COUNT: usize = 64;
const MIN_ADMIN_CONNECTIONS: usize = 16;
const MAX_ADMIN_CONNECTIONS: usize = 1024;
/// Peer reads take nothing from a client port of this size. Of the descriptors above it, they take one in
/// `PEER_SHARE_DIVISOR` for each direction.
const MIN_PORT_CONNECTIONS_WITH_PEERS: usize = 512;
const PEER_SHARE_DIVISOR: usize = 16;
const MAX_PEER_CONNECTIONS: usize = 1024;
/// Bounds the memory of unfinished handshakes under a very high limit.
const MAX_PORT_CONNECTIONS: usize = 32_768;
/// Keeps a persistent lack of descriptors from consuming a core.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The shares of a process's open-file limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescriptorBudget {
    /// The most open connections on the client port of a compute, or the gRPC port of a service.
    pub port_connections: usize,
    /// The most open connections on the admin port.
    pub admin_connections: usize,
    /// The most connections for peer reads in each direction. The accepted ones are part of `admin_connections`.
    pub peer_connections: usize,
    /// The most data files, such as log segments, that stay open.
    pub data_files: usize,
}

impl Default for DescriptorBudget {
    /// Divides the limit of a process whose other needs are unknown, and leaves half to those.
    fn default() -> Self {
        Self::divide((get_open_file_limit() / 2).max(MIN_SHARED_COUNT), Role::Log, 1)
    }
}

impl DescriptorBudget {
    /// Divides this process's limit for a node of `cluster` with `worker_count` worker threads.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the limit is too low for the node.
    pub fn for_node(cluster: &ClusterConfig, role: Role, worker_count: usize) -> Result<Self> {
        Self::for_limit(get_open_file_limit(), cluster, role, worker_count)
    }

    fn for_limit(
        limit: usize,
        cluster: &ClusterConfig,
        role: Role,
        worker_count: usize,
    ) -> Result<Self> {
        let log_count = cluster.list_nodes(Role::Log).count();
        let page_count = cluster.list_nodes(Role::Page).count();
        let read_connection_count = match role {
            Role::Primary | Role::Replica => {
                log_count * Workers::count_log_connections(worker_count, cluster.shard_count)
                    + page_count
                        * Workers::count_shard_connections(worker_count, cluster.shard_count)
            }
            Role::Page => page_count.div_ceil(cluster.shard_count as usize),
            Role::Log => 0,
        };
        // Each pair of computes has a membership connection in each direction.
        // A compute that forwards commits has one more to each of the others.
        let compute_count = cluster.nodes.iter().filter(|node| node.role.is_compute()).count();
        let watcher_count = if role.is_compute() { compute_count.saturating_sub(1) } else { 0 };
        // The connections for the log's end: to the leader, and from the leader to each follower.
        let log_end_count = match role {
            Role::Primary | Role::Replica => worker_count.min(4),
            Role::Log => worker_count * log_count.saturating_sub(1),
            Role::Page => 0,
        };
        let background_thread_count =
            if role == Role::Log { count_background_threads(worker_count) } else { 0 };
        let reserved_count = FIXED_COUNT
            + 3 * watcher_count
            + log_end_count
            + COUNT_PER_LOG_NODE * log_count
            + if role.is_compute() { RELAY_PARENT_COUNT } else { 0 }
            + COUNT_PER_WORKER * (worker_count + background_thread_count)
            + COUNT_PER_READ_CONNECTION * read_connection_count;
        let required_count = reserved_count + MIN_SHARED_COUNT;
        if limit < required_count {
            return Err(Error::Invalid(format!(
                "open_file_limit={limit} is below the {required_count} descriptors that a {role} \
                 node with thread_count={worker_count} requires: raise the hard limit \
                 (`ulimit -Hn`, or LimitNOFILE in systemd) or lower process.thread_count"
            )));
        }
        let count_per_connection = if role.is_compute() { 1 } else { COUNT_PER_READ_CONNECTION };
        let mut budget = Self::divide(limit - reserved_count, role, count_per_connection);
        budget.admin_connections += watcher_count;
        if role.is_compute() && cluster.settings.peer_reads {
            let spare_count =
                budget.port_connections.saturating_sub(MIN_PORT_CONNECTIONS_WITH_PEERS);
            budget.peer_connections = (spare_count / PEER_SHARE_DIVISOR).min(MAX_PEER_CONNECTIONS);
            budget.port_connections -= 2 * budget.peer_connections;
            budget.admin_connections += budget.peer_connections;
        }
        Ok(budget)
    }

    fn divide(shared_count: usize, role: Role, count_per_connection: usize) -> Self {
        let data_files = match role {
            Role::Log => shared_count / 2,
            Role::Page => shared_count / 4,
            Role::Primary | Role::Replica => 0,
        };
        let admin_connections =
            (shared_count / 16).clamp(MIN_ADMIN_CONNECTIONS, MAX_ADMIN_CONNECTIONS);
        let port_count = shared_count - data_files - admin_connections;
        let port_connections = (port_count / count_per_connection).min(MAX_PORT_CONNECTIONS);
        Self { port_connections, admin_connections, peer_connections: 0, data_files }
    }
}

fn get_open_file_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// Repeats `open` while the process or the system has no free descriptor. It blocks.
///
/// Unlike a failed write, that error says nothing about the disk, and it ends without an operator.
///
/// # Errors
///
/// Any other error of `open`.
pub fn retry_open<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match open() {
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) =>
            {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "waiting for a free file descriptor");
                }
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use porthold_config::ClusterSpec;

    use super::*;

    #[test]
    fn leaves_each_read_connection_its_descriptors_under_every_limit_that_it_accepts() {
        let spec = ClusterSpec { shard_count: 16, ..ClusterSpec::default() };
        let cluster = spec.build_placeholder_config(Default::default()).unwrap();
        for (role, connection_count) in [(Role::Replica, 35), (Role::Page, 1), (Role::Log, 0)] {
            for limit in (0..5000).chain([1 << 20, usize::MAX]) {
                match DescriptorBudget::for_limit(limit, &cluster, role, 8) {
                    Ok(DescriptorBudget {
                        port_connections,
                        admin_connections,
                        peer_connections,
                        data_files,
                    }) => {
                        // A service's connection has a timer as well as a socket.
                        let port_count = port_connections * if role.is_compute() { 1 } else { 2 };
                        let shared_count =
                            port_count + admin_connections + peer_connections + data_files;
                        let fixed_count =
                            FIXED_COUNT + 8 * COUNT_PER_WORKER + 3 * COUNT_PER_LOG_NODE;
                        assert!(shared_count + 2 * connection_count + fixed_count <= limit);
                        assert!(port_connections >= 8, "{role} at limit={limit}");
                    }
                    Err(error) => assert!(limit < 512, "{error}"),
                }
            }
        }
    }

    #[test]
    fn retries_only_a_lack_of_descriptors() {
        let mut errors = [Errno::MFILE, Errno::NFILE, Errno::NOSPC].into_iter();
        let result = retry_open::<()>(|| Err(errors.next().unwrap().into()));
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
