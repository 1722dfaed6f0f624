//! Connections to the log nodes, and the choice among them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use porthold_config::{ClusterConfig, Role};
use porthold_core::{Deadline, Error, Lsn, Result, compute_checksum};
use prost::Message;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout, timeout_at};
use tonic::{Response, Status, Streaming};

use super::observation::Observation;
use porthold_net::{Channel, TrafficClass, Transport};
use porthold_protocol::log_codec::{PacketReader, encode_database, is_database_mismatch};
use porthold_protocol::wire::log_client::LogClient as Stub;
use porthold_protocol::wire::{LogFragment, LogRequest, decode_status};

/// A node that sends nothing for this long is presumed lost. Nodes send heartbeats every 100 ms.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// The limit of one attempt on one node, after which it is repeated on a new connection.
pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);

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
    pub page_set_bytes: AtomicU64,
    pub commit_id_bytes: AtomicU64,
    pub lineage_bytes: AtomicU64,
    /// Notified when a node refuses this client's history.
    pub divergence_found: Notify,
    /// Why each node's last attempt failed, by index, since the last [`Self::race`] that succeeded.
    refusals: Mutex<BTreeMap<usize, Error>>,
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
        Ok(Self {
            database: encode_database(cluster.database),
            spread,
            observation: Arc::new(Observation::new(client)),
            cluster,
            refusals: Mutex::default(),
            addresses,
            transport,
            expired_commit: Mutex::default(),
            down_shards: Mutex::default(),
            is_serving: false.into(),
            subscription_bytes: AtomicU64::new(0),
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

    /// Returns the node that this client reads from while every node is healthy: a follower, so
    /// that the leader's link and CPUs are left to appends.
    pub fn get_preferred_index(&self) -> usize {
        let followers = (0..self.get_count()).filter(|index| !self.observation.is_leader(*index));
        let followers: Vec<_> = followers.collect();
        self.spread.checked_rem(followers.len()).map_or(0, |index| followers[index])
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

    /// Runs `attempt` on node `first_index`, and on one more node after each failure or
    /// `hedge_delay`, with the leader last. Retries until one succeeds or a majority refuses
    /// permanently.
    pub async fn race<T, Attempt: Future<Output = Result<T>>>(
        &self,
        first_index: usize,
        hedge_delay: Duration,
        attempt: impl Fn(usize) -> Attempt,
    ) -> Result<T> {
        let attempt = &attempt;
        let run_attempt = |index: usize, is_retry: bool| async move {
            if is_retry {
                sleep(RETRY_DELAY).await;
            }
            (index, timeout(ATTEMPT_TIMEOUT, attempt(index)).await)
        };
        let node_count = self.get_count();
        let mut order: Vec<_> =
            (0..node_count).map(|step| (first_index + step) % node_count).collect();
        order.sort_by_key(|index| self.observation.is_leader(*index));
        let mut attempts = FuturesUnordered::new();
        let (mut started_count, mut refusal_count) = (0, 0);
        loop {
            if started_count < node_count {
                attempts.push(run_attempt(order[started_count], false));
                started_count += 1;
            }
            tokio::select! {
                Some((index, outcome)) = attempts.next() => match outcome {
                    Ok(Ok(value)) => {
                        self.refusals.lock().clear();
                        return Ok(value);
                    }
                    Ok(Err(error @ Error::Fenced { .. })) => return Err(error),
                    Ok(Err(error @ Error::Diverged(_))) => {
                        self.divergence_found.notify_one();
                        return Err(error);
                    }
                    Ok(Err(error)) if is_permanent(&error) => {
                        refusal_count += 1;
                        if refusal_count > node_count / 2 {
                            return Err(self.interpret_refusal(error));
                        }
                    }
                    Ok(Err(error)) => {
                        self.record_refusal(index, error);
                        attempts.push(run_attempt(index, true));
                    }
                    Err(_) => {
                        self.refusals.lock().remove(&index);
                        attempts.push(run_attempt(index, true));
                    }
                },
                () = sleep(hedge_delay), if started_count < node_count => {}
            }
        }
    }

    /// Returns the error for a majority's refusal. Nodes that served this client, and now have
    /// another database, have been replaced, as by an import.
    fn interpret_refusal(&self, error: Error) -> Error {
        if is_database_mismatch(&error) && !self.observation.get_lineage().is_empty() {
            return Error::Diverged(format!(
                "its nodes no longer have database {}",
                self.cluster.database
            ));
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

    /// Records why an attempt on node `index` failed, for the text of a later timeout.
    pub fn record_refusal(&self, index: usize, error: Error) {
        self.refusals.lock().insert(index, error);
    }

    /// Lists every node's refusal, since a follower's would otherwise hide the leader's.
    fn describe_refusals(&self) -> Option<String> {
        let refusals = self.refusals.lock();
        let texts = (self.cluster.list_nodes(Role::Log).enumerate())
            .filter_map(|(index, node)| Some(format!("{}: {}", node.name, refusals.get(&index)?)));
        (!refusals.is_empty()).then(|| Vec::from_iter(texts).join("; "))
    }
}

/// Returns whether the same request to the same node would fail again.
pub(super) fn is_permanent(error: &Error) -> bool {
    use Error::{Diverged, Fenced, Invalid, TooOld, Unauthorized, Unsupported};
    matches!(
        error,
        Diverged(_) | Fenced { .. } | Invalid(_) | TooOld { .. } | Unauthorized(_) | Unsupported(_)
    )
}

pub(super) fn count_bytes(counter: &AtomicU64, bytes: &[u8]) {
    counter.fetch_add(bytes.len() as u64, Ordering::Relaxed);
}
