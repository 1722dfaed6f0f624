//! A node's CPUs, threads and ports.

use anyhow::Result;
use porthold_config::{ClusterConfig, NodeConfig, Role, split_address};
use porthold_core::set_thread_cpus;
use porthold_net::Workers;
use tokio::net::{TcpListener, TcpSocket, lookup_host};

use crate::process::{count_cpus, refuse};

/// Holds every connection of a client pool that reconnects at once.
const LISTEN_BACKLOG: u32 = 4096;

/// Applies the node's CPU set, which later threads inherit, and starts its workers.
pub fn start_workers(cluster: &ClusterConfig, node: &NodeConfig) -> Result<Workers> {
    if let Some(cpus) = &node.process.cpus {
        set_thread_cpus(cpus)
            .map_err(|error| refuse(format!("cannot run on cpus={cpus:?}: {error}")))?;
    }
    let worker_cpus = choose_worker_cpus(cluster, node);
    let thread_count = node.process.thread_count.unwrap_or_else(|| match worker_cpus.len() {
        0 => choose_thread_count(cluster, node, count_cpus()),
        cpu_count => cpu_count,
    });
    Ok(Workers::start(&node.name, thread_count, worker_cpus)?)
}

fn get_host(node: &NodeConfig) -> Option<&str> {
    split_address(&node.address).map(|(host, _)| host)
}

/// Returns the CPUs to pin workers to. Left alone, a kernel may queue two workers on one CPU while
/// another is idle. A pinned worker cannot avoid other processes, so only reserved CPUs qualify.
fn choose_worker_cpus<'a>(cluster: &ClusterConfig, node: &'a NodeConfig) -> &'a [usize] {
    let is_reserved = |cpus: &&Vec<usize>| {
        let is_neighbor =
            |other: &&NodeConfig| other.name != node.name && get_host(other) == get_host(node);
        cluster.nodes.iter().filter(is_neighbor).all(|other| {
            other.process.cpus.as_ref().is_some_and(|set| !set.iter().any(|cpu| cpus.contains(cpu)))
        })
    };
    let process = &node.process;
    process
        .worker_cpus
        .as_ref()
        .or(process.cpus.as_ref().filter(is_reserved))
        .map_or(&[], |cpus| cpus)
}

/// A node with a host or a CPU set to itself uses all of it. Otherwise the nodes of one role divide
/// the CPUs, up to a limit: idle workers cost wake-ups.
fn choose_thread_count(cluster: &ClusterConfig, node: &NodeConfig, cpu_count: usize) -> usize {
    fn get_location(node: &NodeConfig) -> (Option<&str>, &Option<Vec<usize>>) {
        (get_host(node), &node.process.cpus)
    }
    let neighbors = cluster.nodes.iter().filter(|other| get_location(other) == get_location(node));
    if neighbors.clone().count() == 1 {
        return cpu_count;
    }
    let peer_count = neighbors.filter(|other| other.role == node.role).count();
    let limit = match node.role {
        Role::Primary => 8,
        // The runtime cannot grow at a takeover. See `journal/design/chaos.md`.
        Role::Replica if node.candidate => 8,
        // The other roles and the clients need half of the CPUs. See `journal/design/other-workloads.md`.
        Role::Replica => ((cpu_count / 2).max(4) / peer_count).clamp(1, 4),
        Role::Page => (8 / peer_count).max(2),
        // The first serves only appends and Raft.
        Role::Log => 3,
    };
    cpu_count.div_ceil(peer_count).min(limit)
}

/// Binds `address`. Without credentials, only a loopback address is allowed.
pub async fn bind_listener(address: &str, cluster: &ClusterConfig) -> Result<TcpListener> {
    let describe =
        |text: &dyn std::fmt::Display| refuse(format!("cannot listen on {address}: {text}"));
    let resolved = lookup_host(address).await.map_err(|error| describe(&error))?.next();
    let resolved = resolved.ok_or_else(|| describe(&"the host has no address"))?;
    if !resolved.ip().is_loopback() && cluster.credentials.is_none() {
        return Err(describe(
            &"it is not a loopback address, so the cluster file must set `credentials`",
        ));
    }
    let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket
        .bind(resolved)
        .and_then(|()| socket.listen(LISTEN_BACKLOG))
        .map_err(|error| describe(&error))
}

#[cfg(test)]
mod tests {
    use porthold_config::ClusterSpec;

    use super::*;

    #[test]
    fn divides_shared_cpus_and_uses_dedicated_ones() {
        let cpu_sets = vec![("replica-0".into(), (0..6).collect())];
        let spec = ClusterSpec { replica_count: 40, cpu_sets, ..ClusterSpec::default() };
        let cluster = spec.build_placeholder_config(Default::default()).unwrap();
        let choose = |name, cpu_count| {
            choose_thread_count(&cluster, cluster.find_node(name).unwrap(), cpu_count)
        };
        assert_eq!(choose("replica-0", 6), 6);
        assert_eq!(choose("replica-1", 32), 1);
        assert_eq!(choose("primary", 32), 8);
        assert_eq!(choose("log-0", 32), 3);
        assert_eq!(choose("log-0", 1), 1);
    }

    #[test]
    fn replicas_divide_half_of_the_shared_cpus() {
        for (replica_count, cpu_count, expected) in [(1, 4, 4), (4, 32, 4), (8, 32, 2), (12, 32, 1)]
        {
            let spec = ClusterSpec { replica_count, ..ClusterSpec::default() };
            let cluster = spec.build_placeholder_config(Default::default()).unwrap();
            let replica = cluster.find_node("replica-0").unwrap();
            assert_eq!(choose_thread_count(&cluster, replica, cpu_count), expected);
        }
    }

    #[test]
    fn gives_a_candidate_as_many_threads_as_the_primary() {
        let spec = ClusterSpec { replica_count: 3, candidate_count: 2, ..ClusterSpec::default() };
        let cluster = spec.build_placeholder_config(Default::default()).unwrap();
        let thread_counts = ["primary", "replica-1", "replica-2"]
            .map(|name| choose_thread_count(&cluster, cluster.find_node(name).unwrap(), 32));
        assert_eq!(thread_counts, [8, 8, 4]);
    }
}
