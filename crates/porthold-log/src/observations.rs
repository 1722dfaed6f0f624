//! Detects the loss of committed records, by comparing the log with what other processes have seen.
//!
//! A disk cannot show that it is old. With two such disks, or one and a lost one, every log can be
//! valid and still end before the last commit. But the remaining log node, the page nodes and the
//! computes remember how far the log once reached. See `journal/lost-log-records.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use porthold_config::{ClusterConfig, Role};
use porthold_core::{Error, Lsn, Result};
use porthold_rpc::wire::LogObservation;

use crate::consensus::View;
use crate::shared::Shared;

pub(crate) struct Observations {
    /// The highest committed LSN that this node has seen or heard of from a leader. It is saved in
    /// the manifest.
    pub replicated_lsn: AtomicU64,
    /// The highest committed LSN that a client has reported since this node started. It is not
    /// saved, so an operator can withdraw it by stopping the client and restarting the node.
    client_lsn: AtomicU64,
    /// The page nodes and computes of the cluster file that have not reported since `started_at`.
    unreported_nodes: Mutex<BTreeSet<String>>,
    started_at: Instant,
}

impl Observations {
    pub fn new(cluster: &ClusterConfig, replicated_lsn: u64) -> Self {
        let nodes = cluster.nodes.iter().filter(|node| node.role != Role::Log);
        Self {
            replicated_lsn: replicated_lsn.into(),
            client_lsn: AtomicU64::new(0),
            unreported_nodes: Mutex::new(nodes.map(|node| node.name.clone()).collect()),
            started_at: Instant::now(),
        }
    }

    /// Returns the highest LSN that is known to have been committed.
    pub fn get_highest_lsn(&self) -> u64 {
        self.replicated_lsn.load(Ordering::SeqCst).max(self.client_lsn.load(Ordering::SeqCst))
    }
}

/// A client's observation, and whether the client has the read-write token. One without it is
/// refused if its observation contradicts the log, but cannot stop the node.
#[derive(Clone)]
pub(crate) struct ClientObservation {
    observation: LogObservation,
    is_trusted: bool,
}

/// The start of the message of every refusal in this module.
pub(crate) const LOSS_MESSAGE: &str =
    "the log has lost committed records, which exceeds the failure budget";

impl Shared {
    /// Records the observation of a request. It works during recovery too.
    pub fn record_observation(
        &self,
        observation: Option<LogObservation>,
        is_trusted: bool,
    ) -> ClientObservation {
        let observation = observation.unwrap_or_default();
        if is_trusted {
            // In this order, so that recovery sees the LSN of every node that has reported.
            self.observations.client_lsn.fetch_max(observation.committed_lsn, Ordering::SeqCst);
            self.observations.unreported_nodes.lock().remove(&observation.client);
        }
        ClientObservation { observation, is_trusted }
    }

    /// Returns a node that has not reported, until `observation_timeout` after the start.
    pub fn find_unreported_node(&self) -> Option<String> {
        let Observations { unreported_nodes, started_at, .. } = &self.observations;
        let node = unreported_nodes.lock().first().cloned();
        node.filter(|_| started_at.elapsed() < self.options.observation_timeout)
    }

    /// Returns a view that includes every commit made before the call (invariant 9), or fails the
    /// node if the view ends below an observation.
    pub async fn read_verified_view(&self) -> Result<View> {
        // Read first: only an observation that precedes the ReadIndex round must be in its view.
        let observed_lsn = self.observations.get_highest_lsn();
        let view = self.get_consensus()?.read_index().await?;
        let end_lsn = view.committed.end_lsn;
        if end_lsn < observed_lsn {
            let reason = format!("observed_lsn={observed_lsn}, but end_lsn={end_lsn}");
            return Err(self.fail_after_loss(&reason));
        }
        Ok(view)
    }

    fn fail_after_loss(&self, reason: &str) -> Error {
        let error = Error::Unavailable(format!("{LOSS_MESSAGE}: {reason}"));
        self.fail(error.clone());
        error
    }
}

impl ClientObservation {
    /// Compares the client's last record with the log's, which detects a loss even after the log
    /// has grown past it. Returns false if this node has not committed that far yet.
    pub async fn verify_last_record(&self, shared: &Arc<Shared>) -> Result<bool> {
        let Some(record) = self.observation.last_record else { return Ok(true) };
        if shared.get_storage()?.table.read().get_committed().end_lsn <= record.start_lsn {
            return Ok(false);
        }
        let start_lsn = Lsn(record.start_lsn);
        let header = shared.run_blocking(move |_, storage| storage.read_record_header(start_lsn));
        match header.await {
            Ok(header) if header == Some(record.header) => Ok(true),
            Err(Error::TooOld { .. }) => Ok(true),
            Err(error) => Err(error),
            Ok(_) => {
                let client = &self.observation.client;
                let reason = format!("{client:?} has seen another record at start_lsn={start_lsn}");
                Err(if self.is_trusted {
                    shared.fail_after_loss(&reason)
                } else {
                    Error::Invalid(format!("{LOSS_MESSAGE}: {reason}"))
                })
            }
        }
    }
}
