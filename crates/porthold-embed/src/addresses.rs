//! Follows log and page nodes that are replaced at other addresses. A library gets no `SIGHUP`.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use porthold_client::LogClient;
use porthold_client::admin::fetch_cluster_config;
use porthold_config::ClusterConfig;
use porthold_net::Transport;
use tokio::sync::watch;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks the nodes in turn for their addresses, until `log` is dropped. `initial` has the addresses
/// that the channels of `transport` were created with.
pub(crate) async fn follow_addresses(
    log: Weak<LogClient>,
    transport: Transport,
    initial: &ClusterConfig,
    published: watch::Sender<ClusterConfig>,
) {
    let mut current = initial.clone();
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
                reply.ok().filter(|cluster| cluster.get_identity() == initial.get_identity())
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
            current = next;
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
