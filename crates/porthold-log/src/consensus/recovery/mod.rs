//! The recovery rule.
//!
//! A disk cannot show that it is old, so a node may have forgotten votes and acknowledged
//! entries. After a start it therefore takes no part in Raft until it has heard from every
//! other node and holds the highest term and the most up-to-date log among them.
//!
//! - Any vote that it has forgotten was for a candidate that had saved that term. So it adopts the
//!   highest term and casts no vote in it.
//! - Any committed entry that it has forgotten is on another node, and so in the most up-to-date
//!   log. So is any entry that a leader still counts as acknowledged by this node.
//!
//! Both hold only if the other disks are current, which is certain for nodes that have not
//! restarted. If a majority has, that log must also reach every LSN that was observed as committed.
//!
//! A node whose restart record proves its disk current has forgotten nothing, so it needs to hear only
//! from a majority, and keeps its log.
//!
//! [`decision`] has every rule. This module collects its input, and carries out its result.

mod copy;
mod decision;
#[cfg(test)]
mod decision_tests;
mod marks;
mod refusal;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use porthold_core::{Error, Result};
use porthold_net::{Channel, TrafficClass};
use porthold_protocol::log_codec::encode_database;
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::{
    LogDiskCondition, LogGap, LogManifest, LogRequest, LogStartAnnouncement, LogSummary,
    decode_status,
};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Response, Status};

use self::copy::{
    copy_log, ends_inside_import, remove_lost_outcomes, remove_outcomes_past_marked_log,
};
use self::decision::{Decision, JoinPlan, NamedSummary, RecoveryInput, decide_recovery};
use self::refusal::Refusal;
use super::messages::check_node_id;
use crate::maintenance::SpaceMonitor;
use crate::shared::Shared;
use crate::storage::{DiskWriter, Storage, WriteRequest, load_storage};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// The same on a full disk, which can last for hours. Each attempt writes the manifest.
const FULL_RETRY_DELAY: Duration = Duration::from_millis(500);
/// The delay before a damaged disk is read again doubles between these bounds.
const MIN_RELOAD_DELAY: Duration = Duration::from_millis(250);
const MAX_RELOAD_DELAY: Duration = Duration::from_secs(4);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A summary has about 10 bytes for each term in the retained log, which can exceed the default limit.
const MAX_SUMMARY_BYTES: usize = 1 << 30;

/// Describes this node's disk to a recovering node.
pub(crate) fn summarize_log(shared: &Shared) -> Result<LogSummary> {
    let storage = shared.get_storage()?;
    let foreign_incarnation = shared.foreign_incarnation.lock().map(|incarnation| incarnation.0);
    let manifest = storage.manifest.get_contents();
    let retention_samples = Some(shared.retention_clocks.lock().encode());
    let (record, is_recovering) = (&storage.restart_record, shared.consensus.get().is_none());
    let is_current = !is_recovering || record.matches_disk();
    let peer_start_ids = if is_current { record.list_peer_start_ids() } else { Default::default() };
    let (start_id, highest_lsn) = (record.get_start_id(), record.get_highest_lsn());
    let restore = match manifest.condition() {
        LogDiskCondition::Intact => shared.get_restore(),
        _ => manifest.restore.clone(),
    };
    let table = storage.table.read();
    Ok(LogSummary {
        restore,
        node_id: shared.id,
        incarnation: shared.cluster.get_incarnation().0,
        foreign_incarnation,
        served_incarnation: record.get_served_incarnation(),
        start_id,
        peer_start_ids,
        retention_samples,
        condition: manifest.condition,
        restore_mark: manifest.restore_mark.clone(),
        marked_gaps: table.list_gaps().filter(|gap| !gap.mark_ids.is_empty()).collect(),
        // Read under the table's lock, so that it is at least the term of every entry.
        term: shared.term.load(Ordering::SeqCst).max(manifest.term),
        checkpoint_index: table.get_checkpoint().index,
        commit_index: table.get_committed().index,
        term_ends: table.list_term_ends(),
        is_recovering,
        is_copy: storage.is_copy.load(Ordering::SeqCst),
        highest_lsn,
        end_lsn: table.get_end_lsn(table.get_last_index()),
        observed_lsn: shared.observations.replicated_lsn.load(Ordering::SeqCst),
        client_lsns: (shared.observations.list_client_positions().iter())
            .map(|position| (position.epoch_id.0, position.lsn.0))
            .collect(),
        restore_id: table.find_last_restore_id(),
    })
}

/// Retries until this node may vote and acknowledge, and returns its disk's writer and the gap of
/// the last marked restore, which may not be committed.
pub(crate) async fn recover(shared: &Arc<Shared>) -> Result<(DiskWriter, Option<LogGap>)> {
    let (mut disk, mut space, mut stalled_id) = (None, SpaceMonitor::default(), None);
    let mut warn_at = Instant::now() + WARNING_INTERVAL;
    let (mut reload_delay, mut loaded_at) = (MIN_RELOAD_DELAY, Instant::now());
    loop {
        let error = match try_recover(shared, &mut disk, &mut space, &mut stalled_id).await {
            Ok(gap) => return Ok((disk.expect("recovery has written the manifest"), gap)),
            Err(error) => error,
        };
        if Instant::now() >= warn_at {
            tracing::warn!(%error, "the log node cannot finish recovery yet");
            warn_at = Instant::now() + WARNING_INTERVAL;
        }
        if disk.is_none() && loaded_at.elapsed() >= reload_delay {
            if let Err(error) = shared.run_blocking(reload_damaged_disk).await {
                tracing::warn!(%error, "cannot read the damaged disk again");
            }
            (reload_delay, loaded_at) = ((2 * reload_delay).min(MAX_RELOAD_DELAY), Instant::now());
        }
        let is_full = shared.is_disk_full.load(Ordering::Relaxed);
        sleep(if is_full { FULL_RETRY_DELAY } else { RETRY_DELAY }).await;
    }
}

/// Stops counting the disk as lost if it now reads as intact, as after a transient I/O error. Call it
/// only before the first write.
fn reload_damaged_disk(shared: &Shared, storage: &Storage) -> Result<()> {
    if storage.manifest.get_contents().condition() == LogDiskCondition::Rebuilding
        && let Some(loaded) = storage.reload_intact_disk()?
    {
        let manifest = loaded.manifest.get_contents();
        shared.merge_manifest(&manifest);
        storage.replace_contents(loaded);
        *shared.foreign_incarnation.lock() = None;
        tracing::info!("the disk now reads as intact");
    }
    Ok(())
}

pub(super) async fn call<T>(
    request: impl Future<Output = Result<Response<T>, Status>>,
) -> Result<T> {
    let response = timeout(REQUEST_TIMEOUT, request).await;
    let response = response.map_err(|_| Error::Unavailable("no response".into()))?;
    Ok(response.map_err(decode_status)?.into_inner())
}

fn connect_peer(shared: &Shared, id: u64) -> Result<LogPeerClient<Channel>> {
    let address = &shared.peers[&id].address;
    let channel = shared.transport.connect_as(TrafficClass::Background, address)?;
    Ok(LogPeerClient::new(channel).max_decoding_message_size(MAX_SUMMARY_BYTES))
}

/// The connections of one attempt, by Raft id. Later calls use those that gave the summaries.
type PeerStubs = BTreeMap<u64, LogPeerClient<Channel>>;

/// Asks every other node but `stalled_id` for its summary, and collects this node's own state.
async fn collect_input<'a>(
    shared: &'a Shared,
    stubs: &PeerStubs,
    stalled_id: Option<u64>,
) -> Result<RecoveryInput<'a>> {
    // In this order, so that `own` includes the observation of every node that has reported.
    let reports = shared.list_reports();
    let own = NamedSummary { name: &shared.name, summary: summarize_log(shared)? };
    let fetch_summary = async |id: u64| {
        if stalled_id == Some(id) {
            return Err(Error::Unavailable("it has stopped sending its log".into()));
        }
        let database = encode_database(shared.cluster.database);
        let request = LogRequest { database, ..LogRequest::default() };
        let summary = call(stubs[&id].clone().get_summary(request)).await?;
        check_node_id(summary.node_id, id).map(|()| summary)
    };
    let answers = join_all(shared.peers.keys().map(|&id| fetch_summary(id))).await;
    let answers = answers.into_iter().map(|answer| answer.map_err(|error| error.to_string()));
    let mut peers = Vec::from_iter(shared.peers.values().map(|peer| &*peer.name).zip(answers));
    // Of two equal logs, a later attempt may need the other.
    peers.shuffle(&mut rand::rng());
    let record = &shared.get_storage()?.restart_record;
    let observations = &shared.observations;
    let timeout = shared.options.observation_timeout;
    Ok(RecoveryInput {
        cluster: &shared.cluster,
        own,
        peers,
        is_record_matched: record.matches_disk(),
        record_start_ids: record.list_start_ids(),
        reports,
        waits_for_page_nodes: observations.waits_for_shards.load(Ordering::Relaxed),
        has_observation_timed_out: observations.started_at.elapsed() >= timeout,
        random: rand::random(),
    })
}

/// Sets `stalled_id` to the source of a copy that timed out, as one with a stalled disk does. The next
/// attempt treats that node as down.
async fn try_recover(
    shared: &Arc<Shared>,
    disk: &mut Option<DiskWriter>,
    space: &mut SpaceMonitor,
    stalled_id: &mut Option<u64>,
) -> Result<Option<LogGap>> {
    let stubs = shared.peers.keys().map(|&id| Ok((id, connect_peer(shared, id)?)));
    let stubs: PeerStubs = stubs.collect::<Result<_>>()?;
    let input = collect_input(shared, &stubs, stalled_id.take()).await?;
    let plan = match decide_recovery(&input) {
        Decision::Wait(refusal) => {
            record_refusal(shared, &refusal);
            return Err(Error::Unavailable(refusal.to_string()));
        }
        Decision::SetDiskAside => {
            shared.run_blocking(set_disk_aside).await?;
            return Err(Error::Unavailable("the disk is now empty".into()));
        }
        Decision::Join(plan) => plan,
    };
    *shared.observations.lost_after_lsn.lock() = None;
    shared.set_restore(plan.restore_gap.as_ref());
    for samples in plan.peers.iter().flat_map(|peer| &peer.retention_samples) {
        shared.retention_clocks.lock().merge_samples(samples);
    }
    if let Some(observer) = shared.options.creation_observer.clone().filter(|_| plan.term == 0) {
        shared
            .run_blocking(move |_, _| {
                observer.observe_creation();
                Ok(())
            })
            .await?;
    }
    let start_id = announce_start(shared, &stubs, &plan).await?;

    shared.term.store(plan.term, Ordering::SeqCst);
    let disk = disk.get_or_insert_with(|| DiskWriter::start(shared));
    // A vote for itself, in a term in which it is not a candidate, withholds the vote.
    disk.submit(WriteRequest { vote: Some((plan.term, shared.id)), ..WriteRequest::default() });
    remove_outcomes_past_marked_log(shared, disk).await?;

    if let Some(source) = &plan.source {
        let started_at = Instant::now();
        let outcome = copy_log(shared, disk, space, stubs[&source.node_id].clone(), source).await;
        let is_full = shared.is_disk_full.load(Ordering::Relaxed);
        if outcome.is_err() && !is_full && started_at.elapsed() >= FRAGMENT_TIMEOUT {
            *stalled_id = Some(source.node_id);
        }
        outcome?;
        remove_outcomes_past_marked_log(shared, disk).await?;
    }
    if shared.has_pending_mark() && ends_inside_import(shared.get_storage()?) {
        return Err(Error::Unavailable(
            "the most up-to-date marked disk holds an unfinished import. Replace one log disk with a \
             copy from after the import, or all with earlier ones, and run `porthold new-incarnation` \
             and `porthold mark-restored` again"
                .into(),
        ));
    }
    remove_lost_outcomes(shared, disk).await?;
    let recovered_start_id = Some(start_id);
    let restore = shared.get_restore();
    let number =
        disk.submit(WriteRequest { recovered_start_id, restore, ..WriteRequest::default() });
    disk.wait_until_durable(number).await?;
    let used_restart_record = plan.peers.len() < shared.peers.len();
    tracing::info!(term = plan.term, used_restart_record, "the log node has recovered");
    Ok(plan.restore_gap)
}

/// Tells the clients whether the log has lost records. A missing peer or disk leaves that as it was.
fn record_refusal(shared: &Shared, refusal: &Refusal) {
    let mut lost_after_lsn = shared.observations.lost_after_lsn.lock();
    match refusal {
        Refusal::LostRecords { end_lsn, .. } => *lost_after_lsn = Some(*end_lsn),
        Refusal::PeerDown { .. } | Refusal::LostDisks { .. } => {}
        _ => *lost_after_lsn = None,
    }
}

/// Keeps the files of another incarnation under a new name, and continues with an empty disk.
fn set_disk_aside(shared: &Shared, storage: &Storage) -> Result<()> {
    let path = storage.directory.set_aside()?;
    tracing::warn!(
        path = %path.display(),
        "the disk was of another incarnation, and is rebuilt. Delete its old files unless you need them"
    );
    let incarnation = shared.cluster.get_incarnation().0;
    let manifest = LogManifest { incarnation, ..LogManifest::default() };
    storage.replace_contents(load_storage(storage.directory.clone(), manifest)?);
    *shared.foreign_incarnation.lock() = None;
    Ok(())
}

/// Makes the peers of `plan` confirm only restart records that include this process. Returns its
/// start id.
async fn announce_start(shared: &Shared, stubs: &PeerStubs, plan: &JoinPlan) -> Result<u64> {
    let peer_start_ids = plan.peers.iter().map(|peer| (peer.node_id, peer.start_id));
    let record = &shared.get_storage()?.restart_record;
    let start_id = record.register_start(plan.is_record_confirmed, peer_start_ids)?;
    try_join_all(plan.peers.iter().map(|peer| {
        let announcement = LogStartAnnouncement {
            database: encode_database(shared.cluster.database),
            incarnation: shared.cluster.get_incarnation().0,
            node_id: shared.id,
            start_id,
            to: peer.node_id,
        };
        let mut stub = stubs[&peer.node_id].clone();
        async move { call(stub.announce_start(announcement)).await }
    }))
    .await?;
    Ok(start_id)
}
