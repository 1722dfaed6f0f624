//! Learns the computes and the primary from `CLUSTER.NODES`.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use porthold_core::{DatabaseIdentity, Error, Result};
use porthold_protocol::resp::{Reply, RespBuffer, parse_reply};
use porthold_routing::{EndpointSet, ErrorClass};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::call::Route;
use super::handshake::{Handshake, convert_error, parse_info_field};
use super::state::{Response, Shared, State};
use super::{ClientOptions, NodeAddress, compute_deadline};

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// The time from the loss of a replica to a refresh, which finds its replacement.
const LOSS_REFRESH_DELAY: Duration = Duration::from_millis(200);
/// The least interval between two searches for the primary.
const SEARCH_INTERVAL: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout of `CLUSTER.WAIT`. Its reply must arrive within `REQUEST_TIMEOUT`.
const WAIT_TIMEOUT: Duration = Duration::from_millis(900);
/// Several nodes are asked, so that one that is paused or cut off from the log delays nothing.
const WAITING_NODE_COUNT: usize = 3;
/// How long a search lasts if every `CLUSTER.WAIT` fails.
const FAILED_WAIT_DELAY: Duration = Duration::from_millis(100);

/// One node's epoch and then its members, whose primary is therefore at least that new.
struct Listing {
    epoch: u64,
    members: Vec<Member>,
}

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

/// Refreshes the members periodically and after the loss of a replica, and looks for the primary whenever a commit asks for that.
pub(super) async fn run_discovery(shared: Arc<Shared>) {
    let mut refresh_at = Instant::now() + REFRESH_INTERVAL;
    loop {
        let is_search_requested = tokio::select! {
            biased;
            () = shared.primary_requests.notified() => true,
            _ = timeout_at(refresh_at, wait_for_lost_replica(&shared)) => false,
        };
        // A deposed primary may not know of its successor.
        let failed_index = shared.state.lock().primary_index;
        let route = Route::Any { preferred_index: None, failed_index };
        let now = Instant::now();
        if is_search_requested && shared.state.lock().has_node_to_search() {
            refresh_at = now + REFRESH_INTERVAL;
            search_primary(&shared, route).await;
        } else if !is_search_requested || now >= refresh_at {
            refresh_at = now + REFRESH_INTERVAL;
            refresh_members(&shared, route).await;
        }
        sleep(SEARCH_INTERVAL).await;
        let state = shared.state.lock();
        if state.find_reachable_primary().is_none() && Instant::now() < state.primary_deadline {
            shared.primary_requests.notify_one();
        }
    }
}

/// Returns `LOSS_REFRESH_DELAY` after a replica has become unreachable. Cancel safe.
async fn wait_for_lost_replica(shared: &Shared) {
    let mut last_count = 0;
    loop {
        let change = shared.route_changes.notified();
        let count = shared.state.lock().count_reachable_replicas();
        if count < last_count {
            return sleep(LOSS_REFRESH_DELAY).await;
        }
        last_count = count;
        change.await;
    }
}

/// Asks one node for the primary, and then waits up to `WAIT_TIMEOUT` for a newer one. So a client
/// sends a few commands a second, and still learns of a failover as soon as the nodes do.
async fn search_primary(shared: &Arc<Shared>, route: Route) {
    let Some(listing) = refresh_members(shared, route).await else { return };
    // The listing holds until the epoch changes, even if a node's stale redirect contradicts it.
    let reapply_listing = async {
        loop {
            let change = shared.route_changes.notified();
            if shared.state.lock().primary_index.is_none() {
                apply_listing(shared, &listing);
            }
            change.await;
            sleep(SEARCH_INTERVAL).await;
        }
    };
    let node_index = tokio::select! {
        node_index = wait_for_epoch(shared, listing.epoch) => node_index,
        never = reapply_listing => never,
    };
    if let Some(node_index) = node_index {
        refresh_members(shared, Route::Node(node_index)).await;
    }
}

/// Returns the first of `WAITING_NODE_COUNT` nodes that has heard of an epoch above `epoch`.
async fn wait_for_epoch(shared: &Shared, epoch: u64) -> Option<usize> {
    let retry_at = Instant::now() + FAILED_WAIT_DELAY;
    let epoch_text = epoch.to_string();
    let timeout_text = WAIT_TIMEOUT.as_millis().to_string();
    let words = ["CLUSTER.WAIT", &epoch_text, &timeout_text];
    let node_indexes = shared.state.lock().choose_waiting_nodes();
    let calls = node_indexes.into_iter().map(|index| call_node(shared, Route::Wait(index), &words));
    let mut calls = FuturesUnordered::from_iter(calls);
    while let Some(result) = calls.next().await {
        if let Some((node_index, Response::Integer(new_epoch))) = result
            && new_epoch > epoch
        {
            return Some(node_index);
        }
    }
    sleep_until(retry_at).await;
    None
}

impl State {
    fn count_reachable_replicas(&self) -> usize {
        let nodes = self.nodes.iter().enumerate();
        nodes
            .filter(|(index, node)| node.is_reachable && Some(*index) != self.primary_index)
            .count()
    }

    /// Returns false if only the primary is reachable. It would name itself, over a link that may be full.
    fn has_node_to_search(&self) -> bool {
        let Some(primary_index) = self.find_reachable_primary() else { return true };
        self.nodes.iter().enumerate().any(|(index, it)| it.is_reachable && index != primary_index)
    }

    /// Returns up to `WAITING_NODE_COUNT` random reachable nodes other than the primary, ready ones first.
    fn choose_waiting_nodes(&self) -> Vec<usize> {
        let is_eligible =
            |&index: &usize| self.nodes[index].is_reachable && Some(index) != self.primary_index;
        let mut indexes = Vec::from_iter((0..self.nodes.len()).filter(is_eligible));
        indexes.shuffle(&mut rand::rng());
        indexes.sort_by_key(|&index| !self.nodes[index].is_ready);
        indexes.truncate(WAITING_NODE_COUNT);
        indexes
    }
}

/// Fetches and applies the listing of one node on `route`.
async fn refresh_members(shared: &Arc<Shared>, route: Route) -> Option<Listing> {
    let (node_index, response) = call_node(shared, route, &["INFO", "replication"]).await?;
    let Reply::Bulk(info) = parse_body(&response)? else { return None };
    let epoch = parse_info_field(&String::from_utf8_lossy(info), "epoch:")?;
    let (_, response) = call_node(shared, Route::Node(node_index), &["CLUSTER.NODES"]).await?;
    let listing = Listing { epoch, members: parse_members(parse_body(&response)?)? };
    apply_listing(shared, &listing);
    Some(listing)
}

/// Returns the index of the node that got the command, and its response.
async fn call_node(shared: &Shared, route: Route, words: &[&str]) -> Option<(usize, Response)> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let reservation = shared.reserve_node(route, 0, deadline).await.ok()?;
    let node_index = reservation.node_index;
    let response = reservation.send_command(deadline, words.len(), |output| {
        words.iter().for_each(|word| output.put_bulk(word.as_bytes()));
    });
    Some((node_index, response.await))
}

fn parse_body(response: &Response) -> Option<Reply<'_>> {
    let Response::Encoded(bytes) = response else { return None };
    let (Reply::Array(mut tag_and_body), _) = parse_reply(bytes).ok()?? else { return None };
    tag_and_body.nth(1)
}

fn apply_listing(shared: &Arc<Shared>, listing: &Listing) {
    let discovers_nodes = shared.options.discovers_nodes;
    let mut state = shared.state.lock();
    let earlier_primary_index = state.find_reachable_primary();
    state.nodes.iter_mut().for_each(|node| node.is_member = node.is_reachable || node.is_initial);
    for Member { node: identity, is_primary } in &listing.members {
        let index = match state.nodes.iter().position(|node| node.identity.name == identity.name) {
            None if discovers_nodes => shared.add_node(&mut state, identity.clone(), false),
            None => continue,
            Some(index) => {
                let node = &mut state.nodes[index];
                node.is_member = true;
                // The listing node may have an older cluster file than the client.
                if discovers_nodes
                    && !node.is_reachable
                    && !is_unix_socket(&node.identity.address)
                    && node.identity != *identity
                    && !node.listed_addresses.contains(&identity.address)
                {
                    node.listed_addresses.push(identity.address.clone());
                }
                index
            }
        };
        if *is_primary {
            state.record_primary(index, listing.epoch);
        }
    }
    if state.find_reachable_primary() != earlier_primary_index {
        drop(state);
        shared.route_changes.notify_waiters();
    }
}
