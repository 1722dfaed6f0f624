//! Learns the computes and the primary from `CLUSTER.NODES`.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use porthold_core::{DatabaseIdentity, Error, Result};
use porthold_protocol::resp::{Reply, RespBuffer, parse_reply};
use porthold_routing::{EndpointSet, ErrorClass};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::call::Route;
use super::handshake::{Handshake, convert_error, parse_info_field};
use super::state::{Response, Shared};
use super::{ClientOptions, NodeAddress, compute_deadline};

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The interval between two requests while commits lack a primary.
const SEARCH_INTERVAL: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

struct Member {
    node: NodeAddress,
    is_primary: bool,
}

fn parse_members(reply: Reply<'_>) -> Option<Vec<Member>> {
    let Reply::Array(members) = reply else { return None };
    let parse_member = |member| {
        let Reply::Array(mut fields) = member else { return None };
        let mut take_text = || match fields.next()? {
            Reply::Bulk(bytes) => String::from_utf8(bytes.into()).ok(),
            _ => None,
        };
        let node = NodeAddress { name: take_text()?, address: take_text()? };
        Some(Member { node, is_primary: take_text()? == "primary" })
    };
    members.map(parse_member).collect()
}

/// The cluster lists only TCP addresses, so a node that was given a Unix socket keeps it.
fn is_unix_socket(address: &str) -> bool {
    address.starts_with(['/', '@'])
}

/// Returns the database of the first seed to answer, and the computes that it lists.
pub(super) async fn ask_seeds(
    addresses: &[impl AsRef<str> + Sync],
    options: &ClientOptions,
) -> Result<(DatabaseIdentity, Vec<NodeAddress>)> {
    let deadline = compute_deadline(options.connect_timeout);
    let mut seeds = EndpointSet::new(addresses.iter().map(AsRef::as_ref), rand::random());
    let start_attempt = async |index: usize, delay| {
        sleep(delay).await;
        (index, ask_seed(addresses[index].as_ref(), options).await)
    };
    let mut attempts = FuturesUnordered::new();
    (0..addresses.len()).for_each(|index| attempts.push(start_attempt(index, Duration::ZERO)));
    let mut rejection = Error::Invalid("seed_addresses is empty".into());
    while let Ok(attempt) = timeout_at(deadline, attempts.next()).await {
        let (index, error) = match attempt {
            None => return Err(rejection),
            Some((_, Ok(cluster))) => return Ok(cluster),
            Some((index, Err(error))) => (index, error),
        };
        let now = Instant::now();
        match seeds.record_failure(index, &error, now) {
            ErrorClass::Rejected => rejection = error,
            _ => attempts.push(start_attempt(index, seeds.get_reconnect_delay(index, now))),
        }
    }
    Err(Error::Unavailable(format!(
        "no seed answered within connect_timeout={:?}: {}",
        options.connect_timeout,
        seeds.describe_failures().as_deref().unwrap_or("no reply")
    )))
}

async fn ask_seed(
    address: &str,
    options: &ClientOptions,
) -> Result<(DatabaseIdentity, Vec<NodeAddress>)> {
    let Handshake { mut connection, database, node_name, .. } =
        Handshake::perform(address, &options.credentials).await?;
    let reply = connection.call(&["CLUSTER.NODES"]).await.map_err(convert_error)?;
    let members = parse_members(reply).ok_or_else(|| convert_error(reply.into_error()))?;
    let mut nodes: Vec<_> = members.into_iter().map(|member| member.node).collect();
    nodes.retain(|node| node.name != node_name || !is_unix_socket(address));
    if nodes.iter().all(|node| node.name != node_name) {
        nodes.push(NodeAddress { name: node_name, address: address.into() });
    }
    Ok((database, nodes))
}

/// Refreshes the members periodically, and looks for the primary whenever a commit asks for that.
pub(super) async fn run_discovery(shared: Arc<Shared>) {
    loop {
        let _ = timeout(REFRESH_INTERVAL, shared.primary_requests.notified()).await;
        if let Some((epoch, members)) = fetch_members(&shared).await {
            apply_members(&shared, epoch, members);
        }
        sleep(SEARCH_INTERVAL).await;
        let state = shared.state.lock();
        if state.find_reachable_primary().is_none() && Instant::now() < state.primary_deadline {
            shared.primary_requests.notify_one();
        }
    }
}

/// Returns one node's epoch and then its members, whose primary is therefore at least that new.
async fn fetch_members(shared: &Shared) -> Option<(u64, Vec<Member>)> {
    // A deposed primary may not know of its successor.
    let failed_index = shared.state.lock().primary_index;
    let route = Route::Any { preferred_index: None, failed_index };
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let call_node = async |route, words: &[&str]| {
        let reservation = shared.reserve_node(route, 0, deadline).await.ok()?;
        let node_index = reservation.node_index;
        let response = reservation.send_command(deadline, words.len(), |output| {
            words.iter().for_each(|word| output.put_bulk(word.as_bytes()));
        });
        Some((node_index, response.await))
    };
    let (node_index, response) = call_node(route, &["INFO", "replication"]).await?;
    let Reply::Bulk(info) = parse_body(&response)? else { return None };
    let epoch = parse_info_field(&String::from_utf8_lossy(info), "epoch:")?;
    let (_, response) = call_node(Route::Node(node_index), &["CLUSTER.NODES"]).await?;
    Some((epoch, parse_members(parse_body(&response)?)?))
}

fn parse_body(response: &Response) -> Option<Reply<'_>> {
    let Response::Encoded(bytes) = response else { return None };
    let (Reply::Array(mut tag_and_body), _) = parse_reply(bytes).ok()?? else { return None };
    tag_and_body.nth(1)
}

fn apply_members(shared: &Arc<Shared>, epoch: u64, members: Vec<Member>) {
    let discovers_nodes = shared.options.discovers_nodes;
    let mut state = shared.state.lock();
    let earlier_primary_index = state.find_reachable_primary();
    state.nodes.iter_mut().for_each(|node| node.is_member = node.is_reachable || node.is_initial);
    for Member { node: identity, is_primary } in members {
        let index = match state.nodes.iter().position(|node| node.identity.name == identity.name) {
            None if discovers_nodes => shared.add_node(&mut state, identity, false),
            None => continue,
            Some(index) => {
                let node = &mut state.nodes[index];
                node.is_member = true;
                // The listing node may have an older cluster file than the client.
                if discovers_nodes
                    && !node.is_reachable
                    && !is_unix_socket(&node.identity.address)
                    && node.identity != identity
                    && !node.listed_addresses.contains(&identity.address)
                {
                    node.listed_addresses.push(identity.address);
                }
                index
            }
        };
        if is_primary {
            state.record_primary(index, epoch);
        }
    }
    if state.find_reachable_primary() != earlier_primary_index {
        drop(state);
        shared.route_changes.notify_waiters();
    }
}
