//! Connections to the log nodes, and the choice among them.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use porthold_config::{ClusterConfig, Role};
use porthold_core::{CommitId, Deadline, Error, LogStatus, Lsn, Result, compute_checksum};
use porthold_net::Transport;
use porthold_protocol::log_codec::{is_database_mismatch, is_incarnation_mismatch};
use porthold_protocol::wire::{LogDurableReport, LogPageSet, LogStatusReply};
use porthold_routing::{ATTEMPT_TIMEOUT, EndpointSet, Failover, Rounds};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, timeout_at};

use super::call::Call;
use super::holds::Holds;
use super::log_end::VerifiedLeader;
use super::observation::Observation;
use super::repeated_calls::Matches;
use super::round_client::RoundClient;
use super::subscription::DemandSender;

/// What every part of a client shares.
pub(super) struct Nodes {
    pub cluster: Arc<ClusterConfig>,
    pub transport: Transport,
    pub addresses: Vec<String>,
    /// Spreads clients over the nodes.
    spread: usize,
    /// For the calls that any node answers.
    pub readers: Failover,
    /// The routes to the leader: each node directly, and then through each node.
    pub leader_routes: Failover,
    pub observation: Arc<Observation>,
    /// Notified when a node refuses this client's history.
    pub divergence_found: Notify,
    pub statuses: Rounds<(), Result<LogStatus>>,
    pub last_status: Mutex<LogStatusReply>,
    pub holds: Mutex<Holds>,
    /// The sender of `last_status`. Unlike that field's `leader_id`, no hint changes it.
    pub verified_leader: Mutex<Option<VerifiedLeader>>,
    /// One for each node, created on first use.
    pub end_clients: OnceLock<Vec<RoundClient>>,
    /// When a status last showed that appends queue.
    pub congested_at: Mutex<Option<Instant>>,
    /// A request is an id, and the LSN through which to search.
    pub id_searches: Rounds<(CommitId, Lsn), Result<Matches>>,
    pub dated_id_searches: Rounds<(CommitId, Lsn), Result<Matches>>,
    /// The call that returned the last page set, while it is idle.
    pub page_set_call: Mutex<Option<Call<LogPageSet>>>,
    /// The position of each subscription to every record, while that lasts.
    pub subscribed_lsns: Mutex<Vec<Weak<AtomicU64>>>,
    pub demand: DemandSender,
    /// What the log nodes are told periodically, once `has_report` is set.
    pub report: Mutex<LogDurableReport>,
    pub has_report: SetOnce<()>,
    pub counters: Counters,
}

porthold_core::define_counters! {
    /// Bytes of records received from log nodes.
    SubscriptionBytes => "log_subscription_bytes_total",
    /// Subscriptions opened to log nodes.
    SubscriptionConnects => "log_subscription_connects_total",
    /// Bytes of page sets received.
    PageSetBytes => "log_page_set_bytes_total",
    /// Bytes of commit ids received.
    CommitIdBytes => "log_commit_id_bytes_total",
    /// Bytes of epoch history received.
    LineageBytes => "log_lineage_bytes_total",
}

impl Nodes {
    pub fn new(cluster: Arc<ClusterConfig>, transport: Transport, client: &str) -> Result<Self> {
        let addresses: Vec<_> =
            cluster.list_nodes(Role::Log).map(|node| node.address.clone()).collect();
        if addresses.is_empty() {
            return Err(Error::Invalid("the cluster file has no log node".into()));
        }
        // Numbered names are spread exactly evenly, and any other name by its hash.
        let prefix = client.trim_end_matches(|character: char| character.is_ascii_digit());
        let number = client[prefix.len()..].parse::<u32>().unwrap_or(0);
        let spread = compute_checksum(prefix.as_bytes()).wrapping_add(number) as usize;
        let names = || cluster.list_nodes(Role::Log).map(|node| node.name.clone());
        let route_names = names().chain(names().map(|name| format!("through {name}")));
        let incarnation = cluster.require_incarnation()?;
        Ok(Self {
            readers: create_failover(names(), &transport, &addresses),
            leader_routes: create_failover(route_names, &transport, &addresses),
            cluster,
            transport,
            addresses,
            spread,
            observation: Arc::new(Observation::new(client, incarnation)),
            divergence_found: Notify::new(),
            statuses: Rounds::default(),
            last_status: Mutex::default(),
            holds: Mutex::default(),
            verified_leader: Mutex::default(),
            end_clients: OnceLock::new(),
            demand: DemandSender::default(),
            congested_at: Mutex::default(),
            id_searches: Rounds::default(),
            dated_id_searches: Rounds::default(),
            page_set_call: Mutex::default(),
            subscribed_lsns: Mutex::default(),
            report: Mutex::default(),
            has_report: SetOnce::new(),
            counters: Counters::default(),
        })
    }

    /// The signal lasts until the next status, however long that takes on a congested link.
    pub fn is_congested(&self) -> bool {
        self.congested_at.lock().is_some_and(|time| time.elapsed() < ATTEMPT_TIMEOUT)
    }

    pub fn observe_leader(&self, leader_id: u64) {
        if leader_id != 0 {
            self.last_status.lock().leader_id = leader_id;
        }
    }

    /// Returns whether node `index` was last named as the leader. A wrong one costs only speed.
    pub fn is_leader(&self, index: usize) -> bool {
        self.last_status.lock().leader_id == index as u64 + 1
    }

    /// Prefers one follower, and puts the leader last, so that its link and CPUs are left to appends.
    pub fn set_preferences(&self, endpoints: &mut EndpointSet) {
        let followers = (0..self.addresses.len()).filter(|index| !self.is_leader(*index));
        let followers: Vec<_> = followers.collect();
        for index in 0..self.addresses.len() {
            endpoints.set_preference(index, if followers.contains(&index) { 1 } else { 2 });
        }
        if let Some(offset) = self.spread.checked_rem(followers.len()) {
            endpoints.set_preference(followers[offset], 0);
        }
    }

    /// Takes the error that ended a call. Nodes that served this client, and now have another
    /// database or incarnation, have been replaced, as by an import or a restore.
    pub fn interpret_error(&self, error: Error) -> Error {
        if matches!(error, Error::Diverged(_)) {
            self.divergence_found.notify_one();
        } else if is_database_mismatch(&error) && !self.observation.get_lineage().is_empty() {
            let database = self.cluster.database;
            return Error::Diverged(format!("its nodes no longer have database {database}"));
        } else if is_incarnation_mismatch(&error) && !self.observation.get_lineage().is_empty() {
            let incarnation = self.cluster.get_incarnation();
            return Error::Diverged(format!("a restore has replaced incarnation={incarnation}"));
        }
        error
    }

    /// Fails with [`Error::Timeout`] unless `operation` finishes by `deadline`. Callers learn
    /// `need_lsn` from the log, so the cause is never lag.
    pub async fn run_until<T>(
        &self,
        deadline: Deadline,
        need_lsn: Lsn,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let outcome = timeout_at(deadline, operation).await;
        outcome.map_err(|_| Error::from_no_reply("log", need_lsn, self.describe_refusals()))?
    }

    /// Lists every node's refusal, since a follower's would otherwise hide the leader's.
    fn describe_refusals(&self) -> Option<String> {
        let sets = [&self.leader_routes, &self.readers].into_iter();
        let texts = sets.filter_map(|failover| failover.lock_endpoints().describe_failures());
        texts.reduce(|first, second| format!("{first}; {second}"))
    }
}

/// Returns a failover over the routes `names`, which cycle through the log nodes' `addresses`.
pub(super) fn create_failover(
    names: impl IntoIterator<Item = impl Into<String>>,
    transport: &Transport,
    addresses: &[String],
) -> Failover {
    let (transport, addresses) = (transport.clone(), addresses.to_vec());
    Failover::new(EndpointSet::new(names, rand::random()), addresses.len() / 2 + 1)
        .with_connect_time(move |route| {
            transport.estimate_connect_time(&addresses[route % addresses.len()])
        })
}
