//! Connections to the log nodes, and the choice among them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use porthold_config::{ClusterConfig, Role};
use porthold_core::{Deadline, Error, Lsn, Result, compute_checksum};
use porthold_routing::{EndpointSet, ErrorClass, Failover};
use prost::Message;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tonic::{Response, Status, Streaming};

use super::observation::Observation;
use porthold_net::{Channel, TrafficClass, Transport};
use porthold_protocol::log_codec::{PacketReader, encode_database, is_database_mismatch};
use porthold_protocol::wire::log_client::LogClient as Stub;
use porthold_protocol::wire::{LogFragment, LogRequest, decode_status};

/// The hedge delay of a call that is costly for its node, and that a whole fleet may make at once.
pub(super) const BULK_HEDGE_DELAY: Duration = Duration::from_millis(200);

/// What every part of a client shares.
#[derive(Debug)]
pub(super) struct Nodes {
    pub cluster: Arc<ClusterConfig>,
    pub database: Bytes,
    /// Spreads clients over the nodes.
    spread: usize,
    pub observation: Arc<Observation>,
    /// From the last status: a retention period, and a commit that is at least that old.
    pub expired_commit: Mutex<(Duration, Lsn)>,
    /// From the last status.
    pub down_shards: Mutex<Vec<u32>>,
    /// Sent with each durable report.
    pub is_serving: AtomicBool,
    pub subscription_bytes: AtomicU64,
    pub subscription_connects: AtomicU64,
    /// The position of the newest subscription to every record, while that lasts.
    pub subscribed_lsn: Mutex<Weak<AtomicU64>>,
    pub page_set_bytes: AtomicU64,
    pub commit_id_bytes: AtomicU64,
    pub lineage_bytes: AtomicU64,
    /// Notified when a node refuses this client's history.
    pub divergence_found: Notify,
    /// For the calls that any node answers.
    pub readers: Failover,
    /// The routes to the leader: each node directly, and then through each node.
    pub leader_routes: Failover,
    addresses: Vec<String>,
    transport: Transport,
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
        Ok(Self {
            readers: create_failover(&cluster),
            leader_routes: Failover::new(
                EndpointSet::new(route_names, rand::random()),
                addresses.len() / 2 + 1,
            ),
            database: encode_database(cluster.database),
            spread,
            observation: Arc::new(Observation::new(client)),
            cluster,
            addresses,
            transport,
            expired_commit: Mutex::default(),
            down_shards: Mutex::default(),
            is_serving: false.into(),
            subscription_bytes: AtomicU64::new(0),
            subscribed_lsn: Mutex::default(),
            subscription_connects: AtomicU64::new(0),
            page_set_bytes: AtomicU64::new(0),
            commit_id_bytes: AtomicU64::new(0),
            lineage_bytes: AtomicU64::new(0),
            divergence_found: Notify::new(),
        })
    }

    pub fn get_count(&self) -> usize {
        self.addresses.len()
    }

    /// Prefers one follower, and puts the leader last, so that its link and CPUs are left to appends.
    pub fn set_preferences(&self, endpoints: &mut EndpointSet) {
        let followers = (0..self.get_count()).filter(|index| !self.observation.is_leader(*index));
        let followers: Vec<_> = followers.collect();
        for index in 0..self.get_count() {
            endpoints.set_preference(index, if followers.contains(&index) { 1 } else { 2 });
        }
        if let Some(offset) = self.spread.checked_rem(followers.len()) {
            endpoints.set_preference(followers[offset], 0);
        }
    }

    /// Opens a new connection. A stream that has its own never queues behind bulk data, and never
    /// inherits the TCP retransmission backoff of a partition that has healed.
    pub fn connect(&self, index: usize) -> Result<Stub<Channel>> {
        self.connect_as(TrafficClass::Standard, index)
    }

    pub fn connect_as(&self, class: TrafficClass, index: usize) -> Result<Stub<Channel>> {
        Ok(Stub::new(self.transport.connect_as(class, &self.addresses[index])?))
    }

    /// Returns the first request of a call.
    pub fn create_request(&self, after_lsn: Lsn, through_lsn: Lsn) -> LogRequest {
        LogRequest {
            database: self.database.clone(),
            after_lsn: after_lsn.0,
            through_lsn: through_lsn.0,
            observation: Some(self.observation.encode()),
        }
    }

    pub fn create_reader<Header: Message + Default>(
        &self,
        response: Result<Response<Streaming<LogFragment>>, Status>,
    ) -> Result<PacketReader<Header>> {
        Ok(PacketReader::new(self.cluster.database, response.map_err(decode_status)?.into_inner()))
    }

    /// Runs `attempt` as [`Failover::race_endpoints`] does, first on node `connected_index`.
    pub async fn call_any_node<T, Attempt: Future<Output = Result<T>>>(
        &self,
        connected_index: Option<usize>,
        hedge_delay: Duration,
        attempt: impl Fn(usize) -> Attempt,
    ) -> Result<(usize, T)> {
        let mut indexes = {
            let (endpoints, now) = (&mut *self.readers.lock_endpoints(), Instant::now());
            endpoints.forget_old_failures(now);
            self.set_preferences(endpoints);
            endpoints.rank_endpoints(now)
        };
        indexes.sort_by_key(|index| Some(*index) != connected_index);
        let result = self.readers.race_endpoints(indexes, hedge_delay, attempt).await;
        result.map_err(|error| self.interpret_error(error))
    }

    /// Takes the error that ended a call. Nodes that served this client, and now have another
    /// database, have been replaced, as by an import.
    pub fn interpret_error(&self, error: Error) -> Error {
        if matches!(error, Error::Diverged(_)) {
            self.divergence_found.notify_one();
        } else if is_database_mismatch(&error) && !self.observation.get_lineage().is_empty() {
            let database = self.cluster.database;
            return Error::Diverged(format!("its nodes no longer have database {database}"));
        }
        error
    }

    /// Records that a stream from node `index` failed. Returns `error` unless a retry may succeed.
    pub fn check_stream_error(&self, index: usize, error: Error) -> Result<()> {
        match self.readers.lock_endpoints().record_failure(index, &error, Instant::now()) {
            ErrorClass::Transient | ErrorClass::Overloaded => Ok(()),
            ErrorClass::Rejected | ErrorClass::Final => Err(error),
        }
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
        let texts = [&self.leader_routes, &self.readers].into_iter().filter_map(|failover| {
            let mut endpoints = failover.lock_endpoints();
            endpoints.forget_old_failures(Instant::now());
            endpoints.describe_failures()
        });
        texts.reduce(|first, second| format!("{first}; {second}"))
    }
}

/// Returns untried endpoints for the log nodes, of which a majority can reject a call.
pub(super) fn create_failover(cluster: &ClusterConfig) -> Failover {
    let endpoints =
        EndpointSet::new(cluster.list_nodes(Role::Log).map(|node| &node.name), rand::random());
    let majority = endpoints.get_count() / 2 + 1;
    Failover::new(endpoints, majority)
}

pub(super) fn count_bytes(counter: &AtomicU64, bytes: &[u8]) {
    counter.fetch_add(bytes.len() as u64, Ordering::Relaxed);
}
