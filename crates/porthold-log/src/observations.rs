//! Detects the loss of committed records, by comparing the log with what other processes have seen.
//!
//! A disk cannot show that it is old. With two such disks, or one and a lost one, every log can be
//! valid and still end before the last commit. But the remaining log node, the page nodes and the
//! computes remember how far the log once reached. See `journal/design/lost-log-records.md`.
//!
//! A deliberate restore gives up what was seen before it. Any node refuses a client of another
//! history, but only the leader knows the last restore, so only it decides that records are lost.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use porthold_config::Role;
use porthold_core::{EpochId, Error, Lineage, LogPosition, Lsn, Result};
use porthold_protocol::wire::LogObservation;

use crate::LogOptions;
use crate::consensus::View;
use crate::shared::Shared;

/// The most unverified observations that a node keeps. The lowest are dropped.
const MAX_UNVERIFIED_COUNT: usize = 256;

pub(crate) struct Observations {
    /// The highest committed LSN that this node has seen or heard of from a leader. It is saved in
    /// the manifest.
    pub replicated_lsn: AtomicU64,
    /// What clients have seen and this node's committed log lacked. It is not saved, so an operator
    /// can withdraw it by stopping the client and restarting the node.
    unverified: Mutex<Vec<Evidence>>,
    /// The end of the log, once it is known to have lost records.
    pub lost_after_lsn: Mutex<Option<Lsn>>,
    /// The last position that each node of the cluster file has reported since `started_at`.
    reports: Mutex<BTreeMap<String, LogPosition>>,
    /// When each of those nodes last reported.
    reported_at: Mutex<BTreeMap<String, Instant>>,
    /// Whether the recovery of a majority waits for the reports of page nodes.
    pub waits_for_shards: AtomicBool,
    pub started_at: Instant,
}

impl Observations {
    pub fn new(options: &LogOptions) -> Self {
        Self {
            replicated_lsn: AtomicU64::default(),
            unverified: Mutex::default(),
            lost_after_lsn: Mutex::default(),
            reports: Mutex::default(),
            reported_at: Mutex::default(),
            waits_for_shards: options.waits_for_shards.into(),
            started_at: Instant::now(),
        }
    }

    /// Returns the time since the node `name` last reported, or else since this node started.
    pub fn measure_silence(&self, name: &str) -> std::time::Duration {
        self.reported_at.lock().get(name).unwrap_or(&self.started_at).elapsed()
    }

    /// Returns the highest LSN that a log node has seen committed, unless a client's position is unverified.
    pub fn get_verified_lsn(&self) -> Option<u64> {
        self.unverified.lock().is_empty().then_some(self.replicated_lsn.load(Ordering::SeqCst))
    }

    /// Returns the highest LSN that is known to have been committed, in whichever history.
    pub fn get_highest_lsn(&self) -> u64 {
        let replicated_lsn = self.replicated_lsn.load(Ordering::SeqCst);
        self.list_client_positions()
            .iter()
            .map(|position| position.lsn.0)
            .fold(replicated_lsn, u64::max)
    }

    /// Returns the positions that clients have seen and that are not verified, ascending by LSN.
    pub fn list_client_positions(&self) -> Vec<LogPosition> {
        self.unverified.lock().iter().map(|evidence| evidence.position).collect()
    }
}

/// A position that a trusted client knows to be committed.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Evidence {
    position: LogPosition,
    /// Whether it is from a page node's runs, which the page node itself compares with the log.
    /// Only their LSN counts here.
    is_from_runs: bool,
}

impl Evidence {
    /// Returns the highest position that the client has seen, and its durable one.
    fn decode_observation(observation: &LogObservation) -> [Self; 2] {
        let LogObservation { epoch_id, position_lsn, durable_epoch_id, durable_lsn, .. } =
            *observation;
        [(epoch_id, position_lsn, false), (durable_epoch_id, durable_lsn, true)].map(
            |(id, lsn, is_from_runs)| Self {
                position: LogPosition { epoch_id: EpochId(id), lsn: Lsn(lsn) },
                is_from_runs,
            },
        )
    }

    /// Returns whether a log with `lineage` and `end_lsn` lacks the position.
    fn is_missing(&self, lineage: &Lineage, end_lsn: u64) -> bool {
        self.position.lsn.0 > end_lsn || !self.is_from_runs && lineage.contradicts(self.position)
    }

    /// Returns whether every log that has this position has that of `other` too.
    fn implies(&self, other: &Self) -> bool {
        (self.position.epoch_id, self.is_from_runs) == (other.position.epoch_id, other.is_from_runs)
            && self.position.lsn >= other.position.lsn
    }
}

/// An observation that [`Shared::record_observation`] has recorded.
pub(crate) struct ClientObservation {
    pub client: String,
    pub position: LogPosition,
    /// Whether `position` is from an earlier process, so that the client can start cold.
    pub is_saved: bool,
    /// Whether the client has the read-write token. Nothing that another reports may affect commits.
    pub is_trusted: bool,
}

/// Explains that a log which ends at `end_lsn` lacks the records that were seen at `observed_lsn`.
pub(crate) fn describe_loss(observed_lsn: Lsn, end_lsn: Lsn) -> String {
    format!(
        "the log has lost committed records, which exceeds the failure budget: it has \
         end_lsn={end_lsn}, and lacks what was seen at observed_lsn={observed_lsn}. Put the current \
         log disks back, or run `porthold new-incarnation` and `porthold mark-restored` if they were \
         restored on purpose"
    )
}

impl Shared {
    /// Records the observation of a request. It works during recovery too. A client without the
    /// read-write token is not trusted, and cannot stop the node.
    ///
    /// Neither can one whose directory is of a foreign incarnation (invariant 17). It counts as not
    /// having reported, since the log disks and the cluster file may both be from before its restore.
    pub fn record_observation(
        &self,
        observation: Option<LogObservation>,
        is_trusted: bool,
    ) -> ClientObservation {
        let observation = observation.unwrap_or_default();
        let additions = Evidence::decode_observation(&observation);
        let [position, durable] = additions.map(|evidence| evidence.position);
        let LogObservation { client, is_saved, is_foreign, .. } = observation;
        // While a mark is pending, an observation can only raise the end of the gap.
        if is_trusted && is_foreign && !self.has_pending_mark() {
            self.observations.reports.lock().remove(&client);
        } else if is_trusted {
            // In this order, so that recovery sees the LSN of every node that has reported.
            self.add_evidence(additions);
            if self.cluster.find_node(&client).is_some() || self.page_copies.contains(&client) {
                self.observations.reported_at.lock().insert(client.clone(), Instant::now());
                let mut reports = self.observations.reports.lock();
                reports.insert(
                    client.clone(),
                    if durable.lsn > position.lsn { durable } else { position },
                );
            }
        }
        ClientObservation { client, position, is_saved, is_trusted }
    }

    fn add_evidence(&self, additions: [Evidence; 2]) {
        let (lineage, end_lsn) = self.get_committed_lineage();
        let mut unverified = self.observations.unverified.lock();
        for addition in additions {
            if !unverified.iter().any(|evidence| evidence.implies(&addition)) {
                unverified.retain(|evidence| !addition.implies(evidence));
                unverified.push(addition);
            }
        }
        unverified.retain(|evidence| evidence.is_missing(&lineage, end_lsn));
        unverified.sort_by_key(|evidence| evidence.position.lsn);
        let excess_count = unverified.len().saturating_sub(MAX_UNVERIFIED_COUNT);
        unverified.drain(..excess_count);
    }

    /// Returns the epochs and the end of what this node knows to be committed, in any state.
    pub fn get_committed_lineage(&self) -> (Lineage, u64) {
        self.storage.get().map_or_else(Default::default, |storage| {
            let table = storage.table.read();
            (table.get_lineage().clone(), table.get_committed().end_lsn)
        })
    }

    /// Returns the position of each node of the cluster file that has reported.
    pub fn list_reports(&self) -> BTreeMap<String, LogPosition> {
        let durable_reports = self.durable_reports.lock().clone();
        let mut reports = self.observations.reports.lock().clone();
        // The requests that precede a page node's durable report may not cover its runs.
        for node in self.cluster.list_nodes(Role::Page) {
            if !durable_reports.contains_key(&node.name) {
                reports.remove(&node.name);
            }
        }
        reports
    }

    /// Ends the wait for page nodes, until this process exits.
    pub fn skip_page_nodes(&self) -> Result<()> {
        tracing::warn!("an operator has ended the wait for the page nodes");
        self.observations.waits_for_shards.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Returns a view that includes every commit made before the call (invariant 9), or fails the
    /// node if the view lacks an observation since the last restore.
    pub async fn read_verified_view(&self) -> Result<View> {
        let observations = &self.observations;
        // Read first: only an observation that precedes the ReadIndex round must be in its view.
        let replicated_lsn = observations.replicated_lsn.load(Ordering::SeqCst);
        let unverified = observations.unverified.lock().clone();
        let view = self.get_consensus()?.read_index().await?;
        let (end_lsn, restore_id) = (view.committed.end_lsn, view.committed.get_restore_id());
        let mut lost_lsn = (replicated_lsn > end_lsn).then_some(Lsn(replicated_lsn));
        if !unverified.is_empty() {
            let (lineage, _) = self.get_committed_lineage();
            let lost = unverified.iter().rfind(|evidence| {
                !evidence.position.epoch_id.precedes_restore(restore_id)
                    && evidence.is_missing(&lineage, end_lsn)
            });
            lost_lsn = lost_lsn.max(lost.map(|evidence| evidence.position.lsn));
            if lost_lsn.is_none() {
                observations.unverified.lock().retain(|evidence| !unverified.contains(evidence));
            }
        }
        let Some(lost_lsn) = lost_lsn else { return Ok(view) };
        *observations.lost_after_lsn.lock() = Some(Lsn(end_lsn));
        let error = Error::Unavailable(describe_loss(lost_lsn, Lsn(end_lsn)));
        self.fail(error.clone());
        Err(error)
    }
}
