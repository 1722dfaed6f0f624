//! Follows log and page nodes that are replaced at other addresses. A library gets no `SIGHUP`.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use porthold_client::LogClient;
use porthold_client::admin::fetch_cluster_config;
use porthold_config::{ClusterConfig, Role};
use porthold_core::{Deadline, LogService, LsnGaps, Result};
use porthold_net::{Credentials, Transport};
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns whether `right` has the database and most log nodes of `left`.
pub(crate) fn shares_log_majority(left: &ClusterConfig, right: &ClusterConfig) -> bool {
    let [left_addresses, right_addresses] = [left, right]
        .map(|cluster| Vec::from_iter(cluster.list_nodes(Role::Log).map(|node| &node.address)));
    left.database == right.database
        && porthold_config::shares_address_majority(&left_addresses, &right_addresses)
}

/// Returns the gaps that `log` has seen, or `None` if it is dropped or has had no reply.
/// A restore adds a gap, so they distinguish a copy from its original.
pub(crate) fn get_gaps(log: &Weak<LogClient>) -> Option<LsnGaps> {
    let lineage = log.upgrade()?.get_lineage();
    (!lineage.is_empty()).then(|| lineage.gaps().clone())
}

/// Returns the gaps of the log at the addresses of `cluster`.
pub(crate) async fn fetch_gaps(
    cluster: ClusterConfig,
    credentials: &Credentials,
    timeout: Duration,
) -> Result<LsnGaps> {
    let transport = Transport::new(credentials.clone());
    let log = LogClient::new(Arc::new(cluster), transport, "embedded-probe")?;
    log.read_status(Deadline::now() + timeout).await?;
    Ok(log.get_lineage().gaps().clone())
}

/// Asks the nodes in turn for their addresses, until `log` is dropped. `initial` has the addresses
/// that the channels of `transport` were created with.
pub(crate) async fn follow_addresses(
    log: Weak<LogClient>,
    transport: Transport,
    initial: &ClusterConfig,
    published: watch::Sender<ClusterConfig>,
) {
    let mut current = initial.clone();
    let mut last_advertised = initial.clone();
    // A node that was never advertised at its initial address is reached through a proxy or an alias.
    let mut followed_names = BTreeSet::new();
    let indexes: Vec<_> =
        (0..initial.nodes.len()).filter(|&index| !initial.nodes[index].role.is_compute()).collect();
    let mut sources = indexes.iter().cycle();
    while log.strong_count() > 0 {
        for &source in sources.by_ref().take(indexes.len()) {
            let address = &current.nodes[source].admin_address;
            let reply =
                fetch_cluster_config(address, transport.credentials(), REQUEST_TIMEOUT).await;
            let Some(advertised) =
                reply.ok().filter(|cluster| cluster.database == initial.database)
            else {
                continue;
            };
            let mut next = current.clone();
            for &index in &indexes {
                let node = &mut next.nodes[index];
                let Some(new) =
                    advertised.find_node(&node.name).filter(|new| new.shard == node.shard)
                else {
                    continue;
                };
                if (&new.address, &new.admin_address) == (&node.address, &node.admin_address) {
                    followed_names.insert(node.name.clone());
                } else if followed_names.contains(&node.name) {
                    (node.address, node.admin_address) =
                        (new.address.clone(), new.admin_address.clone());
                }
            }
            // The source may be a node of a restored copy.
            if next.nodes != current.nodes && !shares_log_majority(&last_advertised, &advertised) {
                let gaps = fetch_gaps(next.clone(), transport.credentials(), REQUEST_TIMEOUT).await;
                if !gaps.is_ok_and(|gaps| get_gaps(&log).is_none_or(|seen| seen == gaps)) {
                    continue;
                }
            }
            (current, last_advertised) = (next, advertised);
            let addresses = initial.nodes.iter().zip(&current.nodes);
            transport.set_redirects(
                addresses.map(|(old, new)| (old.address.clone(), new.address.clone())).collect(),
            );
            published.send_replace(current.clone());
            break;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
