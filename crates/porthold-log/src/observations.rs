//! Detects the loss of committed records, by comparing the log with what other processes have seen.
//!
//! A disk cannot show that it is old. With two such disks, or one and a lost one, every log can be
//! valid and still end before the last commit. But the remaining log node, the page nodes and the
//! computes remember how far the log once reached. See `journal/lost-log-records.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use porthold_config::{NodeConfig, Role};
use porthold_core::{EpochId, Error, LogPosition, Lsn, Result};
use porthold_protocol::log_codec::decode_epochs;
use porthold_protocol::wire::{LogCheckpoint, LogObservation};

use crate::LogOptions;
use crate::consensus::View;
use crate::shared::Shared;

pub(crate) struct Observations {
    /// The highest committed LSN that this node has seen or heard of from a leader. It is saved in
    /// the manifest.
    pub replicated_lsn: AtomicU64,
    /// The highest committed LSN that a client has reported since this node started. It is not
    /// saved, so an operator can withdraw it by stopping the client and restarting the node.
    client_lsn: AtomicU64,
    /// The last LSN that each node of the cluster file has reported since `started_at`.
    reported_lsns: Mutex<BTreeMap<String, u64>>,
    waits_for_shards: AtomicBool,
    started_at: Instant,
}

impl Observations {
    pub fn new(options: &LogOptions, replicated_lsn: u64) -> Self {
        Self {
            replicated_lsn: replicated_lsn.into(),
            client_lsn: AtomicU64::new(0),
            reported_lsns: Mutex::default(),
            waits_for_shards: options.waits_for_shards.into(),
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
            if self.cluster.nodes.iter().any(|node| node.name == observation.client) {
                let mut reported_lsns = self.observations.reported_lsns.lock();
                reported_lsns.insert(observation.client.clone(), observation.committed_lsn);
            }
        }
        ClientObservation { observation, is_trusted }
    }

    /// Describes a report that the recovery of a majority still waits for.
    pub fn find_missing_report(&self) -> Option<String> {
        let Observations { reported_lsns, waits_for_shards, started_at, .. } = &self.observations;
        let durable_reports = self.durable_reports.lock().clone();
        let reported_lsns = reported_lsns.lock();
        // The requests that precede a page node's durable report may not cover its runs.
        let get_report = |node: &NodeConfig| {
            let is_complete = node.role != Role::Page || durable_reports.contains_key(&node.name);
            reported_lsns.get(&node.name).copied().filter(|_| is_complete)
        };
        // A copy that reports nothing may have lost its disk, and speaks only for itself.
        let is_unheard = |shard: &u32| {
            let copies =
                self.cluster.list_nodes(Role::Page).filter(|node| node.shard == Some(*shard));
            let reports: Vec<_> = copies.map(get_report).collect();
            reports.contains(&None) && reports.iter().all(|lsn| lsn.is_none_or(|lsn| lsn == 0))
        };
        if waits_for_shards.load(Ordering::Relaxed)
            && let Some(shard) = (0..self.cluster.shard_count).find(is_unheard)
        {
            return Some(format!(
                "a page node of shard={shard}, which shows whether the log disks are old. Start \
                 one, or run `porthold skip-page-nodes` if every copy is lost for good"
            ));
        }
        let mut nodes = self.cluster.nodes.iter().filter(|node| node.role != Role::Log);
        let node = nodes.find(|node| get_report(node).is_none())?;
        (started_at.elapsed() < self.options.observation_timeout).then(|| node.name.clone())
    }

    /// Ends the wait for a copy of every shard, until this process exits.
    pub fn skip_page_nodes(&self) -> Result<()> {
        tracing::warn!("an operator has ended the wait for the page nodes");
        self.observations.waits_for_shards.store(false, Ordering::Relaxed);
        Ok(())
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
    /// Returns the LSN that a node must have committed before it can check the client's history.
    pub fn get_position_lsn(&self) -> Lsn {
        Lsn(self.observation.position_lsn)
    }

    /// Checks that the client's position is in the history of `committed` (invariant 12), which
    /// must be the log's end or reach that position.
    pub fn check_history(&self, shared: &Shared, committed: &LogCheckpoint) -> Result<()> {
        let LogObservation { ref client, epoch_id, position_lsn, is_saved, .. } = self.observation;
        let position = LogPosition { epoch_id: EpochId(epoch_id), lsn: Lsn(position_lsn) };
        let lineage = decode_epochs(committed.get_epochs());
        if position_lsn > committed.end_lsn || lineage.contradicts(position) {
            let reason =
                format!("{client:?} has seen other records at or below lsn={position_lsn}");
            return Err(if self.is_trusted {
                shared.fail_after_loss(&reason)
            } else {
                Error::Diverged(reason)
            });
        } else if !is_saved && !lineage.contains(position) {
            return Err(Error::Diverged(format!(
                "lsn={position_lsn} of {client:?} is too old to compare"
            )));
        }
        Ok(())
    }
}
