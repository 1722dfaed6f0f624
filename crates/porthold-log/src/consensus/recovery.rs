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

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use porthold_core::{EpochId, Error, LogPosition, Lsn, Result};
use porthold_net::Channel;
use porthold_net::TrafficClass;
use porthold_protocol::log_codec::{PacketReader, encode_database};
use porthold_protocol::wire::log_peer_client::LogPeerClient;
use porthold_protocol::wire::log_summary::TermEnd;
use porthold_protocol::wire::{
    LogDiskCondition, LogEntries, LogEntriesRequest, LogGap, LogRequest, LogRestore,
    LogRestoreMark, LogSnapshot, LogStartAnnouncement, LogSummary, decode_status,
};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Response, Status};

use super::messages::{check_node_id, decode_entries};
use super::snapshot::fetch_snapshot;
use crate::commit_ids::remove_outcomes_after;
use crate::identity::{
    check_peer_identity, check_single_history, compare_restores, has_abandoned_restore,
};
use crate::maintenance::{SpaceMonitor, truncate_log};
use crate::observations::describe_loss;
use crate::restore::{
    check_not_abandoned, find_pending_gap, has_joined_restore, has_unfinished_import,
    has_unused_mark,
};
use crate::shared::Shared;
use crate::storage::{DiskWriter, Position, RestartRecord, Storage, WriteRequest, list_files};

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
/// Bounds the fetched messages that wait for the disk.
const MAX_QUEUED_WRITES: u64 = 64;

/// Describes this node's disk to a recovering node.
pub(crate) fn summarize_log(shared: &Shared) -> Result<LogSummary> {
    let storage = shared.get_storage()?;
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
        addresses: shared.list_log_addresses(),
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

fn create_request(shared: &Shared) -> LogRequest {
    LogRequest { database: encode_database(shared.cluster.database), ..LogRequest::default() }
}

fn get_last_entry(summary: &LogSummary) -> (u64, u64) {
    summary.term_ends.last().map_or((0, 0), |end| (end.term, end.last_index))
}

/// Another node's answer to a recovering one.
struct PeerAnswer<'a> {
    id: u64,
    name: &'a str,
    stub: LogPeerClient<Channel>,
    summary: LogSummary,
}

/// Asks every other node for its summary. Returns the answers, and the error of a node that gave none.
/// The node `stalled_id` is not asked, and a node of a marked copy counts as down.
async fn fetch_summaries<'a>(
    shared: &'a Shared,
    own: &LogSummary,
    stalled_id: Option<u64>,
) -> (Vec<PeerAnswer<'a>>, Option<Error>) {
    let mut outcomes = join_all(shared.peers.iter().map(|(&id, peer)| async move {
        if stalled_id == Some(id) {
            return Err(Error::Unavailable(format!("waiting for {} to send its log", peer.name)));
        }
        let channel = shared.transport.connect_as(TrafficClass::Background, &peer.address)?;
        let mut stub = LogPeerClient::new(channel).max_decoding_message_size(MAX_SUMMARY_BYTES);
        let summary = call(stub.get_summary(create_request(shared))).await;
        let summary = summary.and_then(|it| check_node_id(it.node_id, id).map(|()| it));
        let describe = |error| Error::Unavailable(format!("waiting for {}: {error}", peer.name));
        Ok(PeerAnswer { id, name: &peer.name, stub, summary: summary.map_err(describe)? })
    }))
    .await;
    for index in 0..outcomes.len() {
        let peers = outcomes.iter().flatten().map(|answer| &answer.summary);
        if let Ok(answer) = &outcomes[index]
            && let Err(error) = check_peer_identity(own, &answer.summary, peers)
        {
            outcomes[index] =
                Err(Error::Unavailable(format!("waiting for {}: {error}", answer.name)));
        }
    }
    let error = outcomes.iter().find_map(|outcome| outcome.as_ref().err()).cloned();
    (outcomes.into_iter().flatten().collect(), error)
}

/// Counts a disk of an abandoned restore as lost, since its term may be the highest. Fails if that is
/// this node's disk. `answers` are of all other nodes.
fn exclude_abandoned_restore(own: &LogSummary, answers: &mut [PeerAnswer]) -> Result<()> {
    let nodes = Vec::from_iter(answers.iter().map(|answer| &answer.summary).chain([own]));
    if has_abandoned_restore(own, &nodes) {
        return Err(Error::Unavailable(
            "this disk is from a restore in which the other log nodes took no part. If theirs is the \
             current history, do not run `porthold mark-restored`: delete its directory, and the node \
             rebuilds it"
                .into(),
        ));
    }
    if let Some(index) = nodes.iter().position(|node| has_abandoned_restore(node, &nodes)) {
        // The mark still completes a restore of all disks, but confirms none of their entries.
        let is_restoring = nodes.iter().all(|node| has_unused_mark(node));
        let summary = &mut answers[index].summary;
        let mark = summary.restore_mark.take().filter(|_| is_restoring);
        *summary = LogSummary {
            node_id: summary.node_id,
            start_id: summary.start_id,
            condition: LogDiskCondition::Rebuilding.into(),
            is_recovering: true,
            restore_mark: mark.map(|it| LogRestoreMark { tail: Some(Default::default()), ..it }),
            highest_lsn: summary.highest_lsn.max(summary.end_lsn),
            ..LogSummary::default()
        };
    }
    Ok(())
}

/// Sets `stalled_id` to the source of a copy that timed out, as one with a stalled disk does. The next
/// attempt treats that node as down.
async fn try_recover(
    shared: &Arc<Shared>,
    disk: &mut Option<DiskWriter>,
    space: &mut SpaceMonitor,
    stalled_id: &mut Option<u64>,
) -> Result<Option<LogGap>> {
    // In this order, so that `own` includes the observation of every node that has reported.
    let reports = shared.list_reports();
    let own = summarize_log(shared)?;
    let (mut answers, peer_error) = fetch_summaries(shared, &own, stalled_id.take()).await;
    if peer_error.is_none() {
        exclude_abandoned_restore(&own, &mut answers)?;
    }
    let peers = answers.iter().map(|answer| (answer.name, &answer.summary));
    let nodes = Vec::from_iter(peers.chain([(&*shared.name, &own)]));
    let summaries = Vec::from_iter(nodes.iter().map(|(_, summary)| *summary));
    match &peer_error {
        None => check_failure_budget(&summaries)?,
        Some(peer_error) => check_disk_current(shared, &nodes)
            .map_err(|error| Error::Unavailable(format!("{peer_error}; {error}")))?,
    }
    let restore_gap = check_history(shared, &nodes, reports)?;
    for samples in answers.iter().flat_map(|answer| &answer.summary.retention_samples) {
        shared.retention_clocks.lock().merge_samples(samples);
    }
    let start_id = announce_start(shared, &answers).await?;

    let term = summaries.iter().map(|summary| summary.term).max().unwrap_or(0);
    shared.term.store(term, Ordering::SeqCst);
    let disk = disk.get_or_insert_with(|| DiskWriter::start(shared));
    // A vote for itself, in a term in which it is not a candidate, withholds the vote.
    disk.submit(WriteRequest { vote: Some((term, shared.id)), ..WriteRequest::default() });
    remove_outcomes_past_marked_log(shared, disk).await?;

    // Of two equal logs, a later attempt may need the other.
    answers.shuffle(&mut rand::rng());
    let best = answers.into_iter().max_by_key(|answer| get_last_entry(&answer.summary));
    // The missing node may be a leader that counts entries as stored here, which a copy could replace.
    if let Some(PeerAnswer { id, stub, summary: source, .. }) = best
        && peer_error.is_none()
        && get_last_entry(&source) >= get_last_entry(&own)
    {
        let started_at = Instant::now();
        copy_log(shared, disk, space, stub, &source).await.inspect_err(|_| {
            let is_full = shared.is_disk_full.load(Ordering::Relaxed);
            *stalled_id = (!is_full && started_at.elapsed() >= FRAGMENT_TIMEOUT).then_some(id);
        })?;
        remove_outcomes_past_marked_log(shared, disk).await?;
    }
    if shared.has_pending_mark() && ends_inside_import(shared.get_storage()?) {
        return Err(Error::Unavailable(
            "the most up-to-date marked disk holds an unfinished import. Replace one log disk with a \
             copy from after the import, or all with earlier ones, and run `porthold mark-restored` \
             on the replaced disks"
                .into(),
        ));
    }
    let (recovered_start_id, restore) = (Some(start_id), shared.get_restore());
    let number =
        disk.submit(WriteRequest { recovered_start_id, restore, ..WriteRequest::default() });
    disk.wait_until_durable(number).await?;
    tracing::info!(term, used_restart_record = peer_error.is_some(), "the log node has recovered");
    Ok(restore_gap)
}

fn find_best_summary<'a>(nodes: &[(&str, &'a LogSummary)]) -> &'a LogSummary {
    let summaries = nodes.iter().map(|(_, summary)| *summary);
    summaries.max_by_key(|summary| get_last_entry(summary)).expect("it includes this node")
}

/// Fails unless this node may recover without the nodes that `nodes` lacks. `nodes` are the peers
/// that answered and then this node.
fn check_disk_current(shared: &Shared, nodes: &[(&str, &LogSummary)]) -> Result<()> {
    let refuse = |reason: String| Err(Error::Unavailable(reason));
    let record = &shared.get_storage()?.restart_record;
    let (_, peers) = nodes.split_last().expect("it includes this node");
    if !record.matches_disk() {
        return refuse("no restart record shows that this disk is current".into());
    } else if nodes.len() < raft::majority(shared.peers.len() + 1) {
        return refuse("no majority of the log nodes answers".into());
    }
    for (name, summary) in peers {
        if !confirms_record(summary, shared.id, record) {
            return refuse(format!(
                "{name} does not confirm that the restart record is the last one"
            ));
        }
    }
    let best = find_best_summary(nodes);
    if find_pending_gap(nodes, best)?.is_some() {
        return refuse("a marked restore needs every log node".into());
    }
    // Memory can be reverted together with the disk.
    if let Some(observed_lsn) = find_missing_observation(nodes, best) {
        return refuse(format!("end_lsn={} is below observed_lsn={observed_lsn}", best.end_lsn));
    }
    Ok(())
}

/// Returns whether `record` includes the last process of node `id` that `summary` knows of.
fn confirms_record(summary: &LogSummary, id: u64, record: &RestartRecord) -> bool {
    summary.peer_start_ids.get(&id).is_some_and(|start_id| record.has_start_id(*start_id))
}

/// Makes the nodes of `answers` confirm only restart records that include this process. Returns its
/// start id.
async fn announce_start(shared: &Shared, answers: &[PeerAnswer<'_>]) -> Result<u64> {
    let peer_start_ids = answers.iter().map(|answer| (answer.id, answer.summary.start_id));
    let record = &shared.get_storage()?.restart_record;
    let is_confirmed = answers.iter().any(|it| confirms_record(&it.summary, shared.id, record));
    let start_id = record.register_start(is_confirmed, peer_start_ids)?;
    try_join_all(answers.iter().map(|answer| {
        let (database, mut stub) = (encode_database(shared.cluster.database), answer.stub.clone());
        let announcement =
            LogStartAnnouncement { database, node_id: shared.id, start_id, to: answer.id };
        async move { call(stub.announce_start(announcement)).await }
    }))
    .await?;
    Ok(start_id)
}

/// Fails if so many disks are lost that a committed entry may be on none of the others.
fn check_failure_budget(summaries: &[&LogSummary]) -> Result<()> {
    // A disk that was created empty replaces a lost one, unless there has never been an election.
    let has_history = summaries.iter().any(|summary| summary.term > 0);
    let is_lost = |summary: &LogSummary| match summary.condition() {
        LogDiskCondition::Intact => false,
        LogDiskCondition::Created => has_history,
        LogDiskCondition::Rebuilding => true,
    };
    let lost_count = summaries.iter().filter(|summary| is_lost(summary)).count();
    if lost_count > (summaries.len() - 1) / 2 {
        let hint = if has_history { "" } else { "; a new database needs --create" };
        return Err(Error::Unavailable(format!(
            "{lost_count} of {} log disks are empty or damaged, which exceeds the failure \
             budget{hint}",
            summaries.len()
        )));
    }
    Ok(())
}

/// Checks the marks of a deliberate restore, or else the observations. `nodes` are the peers and
/// then this node. Returns the gap of the last marked restore.
fn check_history(
    shared: &Shared,
    nodes: &[(&str, &LogSummary)],
    mut reports: BTreeMap<String, LogPosition>,
) -> Result<Option<LogGap>> {
    let mut lost_after_lsn = shared.observations.lost_after_lsn.lock();
    *lost_after_lsn = None;
    check_single_history(nodes)?;
    let (own, best) = (nodes[nodes.len() - 1].1, find_best_summary(nodes));
    if let Some(gap) = find_pending_gap(nodes, best)? {
        shared.set_restore(Some(&gap));
        return Ok(Some(gap));
    }
    check_not_abandoned(own, best)?;
    // The reports of a page node with other addresses are refused until this is known.
    shared.set_restore(best.marked_gaps.last());
    // With two such disks the failure budget may be exceeded, and any page node may be the only witness.
    let is_replaced = |(_, summary): &&(&str, &LogSummary)| {
        summary.is_recovering
            && (summary.is_copy || summary.condition() != LogDiskCondition::Intact)
    };
    let needs_every_copy = nodes.iter().filter(is_replaced).count() > shared.peers.len() / 2;
    let missing_copy = shared.find_missing_page_node(&reports).filter(|_| needs_every_copy);
    // A copy from another restore may be newer than these disks, so it cannot show that they are
    // current.
    let restored_lsn = best.marked_gaps.last().map_or(best.end_lsn, |gap| gap.after_lsn);
    reports.retain(|_, position| {
        position.lsn.0 <= restored_lsn
            || !position.epoch_id.precedes_restore(EpochId(best.restore_id))
    });
    let missing_report = shared.find_missing_report(&reports).or(missing_copy);
    check_observations(nodes, best, missing_report, &mut lost_after_lsn)?;
    Ok(best.marked_gaps.last().cloned())
}

/// Returns the highest LSN that `nodes` know to be committed, if `best` ends before it.
fn find_missing_observation(nodes: &[(&str, &LogSummary)], best: &LogSummary) -> Option<Lsn> {
    let client_lsns = (nodes.iter().flat_map(|(_, summary)| &summary.client_lsns))
        .filter(|(id, _)| !EpochId(**id).precedes_restore(EpochId(best.restore_id)))
        .map(|(_, lsn)| *lsn);
    let observed_lsn =
        nodes.iter().map(|(_, summary)| summary.observed_lsn).chain(client_lsns).max();
    observed_lsn.filter(|lsn| *lsn > best.end_lsn).map(Lsn)
}

/// Fails if a majority has restarted, and the most up-to-date log may end before a commit.
fn check_observations(
    nodes: &[(&str, &LogSummary)],
    best: &LogSummary,
    missing_report: Option<String>,
    lost_after_lsn: &mut Option<Lsn>,
) -> Result<()> {
    if nodes.iter().filter(|(_, summary)| summary.is_recovering).count() <= nodes.len() / 2 {
        return Ok(());
    }
    if let Some(observed_lsn) = find_missing_observation(nodes, best) {
        *lost_after_lsn = Some(Lsn(best.end_lsn));
        return Err(Error::Unavailable(describe_loss(observed_lsn, Lsn(best.end_lsn))));
    }
    // The nodes of a new database start before its computes.
    match missing_report.filter(|_| nodes.iter().any(|(_, summary)| summary.term > 0)) {
        Some(node) => Err(Error::Unavailable(format!("waiting for the observation of {node}"))),
        None => Ok(()),
    }
}

/// Returns the index and term of the last entry that both logs retain.
fn find_last_common_entry(own: &LogSummary, source: &LogSummary) -> Option<(u64, u64)> {
    source.term_ends.iter().rev().find_map(|&TermEnd { term, last_index }| {
        // One leader wrote all the entries of a term, so both logs start it at the same index.
        let own_index = own.term_ends.binary_search_by_key(&term, |end| end.term).ok()?;
        let index = own.term_ends[own_index].last_index.min(last_index);
        (index >= own.checkpoint_index.max(source.checkpoint_index)).then_some((index, term))
    })
}

/// Removes the segments that a snapshot has replaced, or that the source has truncated. This log must
/// match the source's through `checkpoint_index`, which is the source's.
async fn free_truncated_segments(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
    checkpoint_index: u64,
) -> Result<()> {
    let number = disk.submit(WriteRequest::default());
    disk.wait_until_durable(number).await?;
    let free_segments = shared.run_blocking(move |_, storage| {
        storage.table.write().commit_through(checkpoint_index);
        truncate_log(storage, u64::MAX, checkpoint_index)?;
        let start = Position(storage.manifest.get_contents().start_position);
        storage.directory.remove_segments_before(start, || true)?;
        storage.manifest.remove_obsolete_files()
    });
    free_segments.await
}

fn ends_inside_import(storage: &Storage) -> bool {
    let manifest = storage.manifest.get_contents();
    has_unfinished_import(&manifest, &storage.table.read())
}

/// Cuts the id files at the log's end while the mark of an intact disk is pending. A snapshot's files
/// are ahead of its checkpoint, and the restore may continue without the disk that has the rest.
/// It cannot continue from inside an import, whose files the recorder could not complete after a cut.
async fn remove_outcomes_past_marked_log(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
) -> Result<()> {
    let condition = shared.get_storage()?.manifest.get_contents().condition();
    if condition != LogDiskCondition::Intact || !shared.has_pending_mark() {
        return Ok(());
    }
    let number = disk.submit(WriteRequest::default());
    disk.wait_until_durable(number).await?;
    if ends_inside_import(shared.get_storage()?) {
        return Ok(());
    }
    let update = shared.run_blocking(|_, storage| {
        let end_lsn = {
            let table = storage.table.read();
            Lsn(table.get_end_lsn(table.get_last_index()))
        };
        storage.manifest.update(|manifest| {
            let Some(snapshot) = &mut manifest.snapshot else { return Ok(()) };
            remove_outcomes_after(&storage.directory, snapshot, end_lsn)
        })
    });
    update.await
}

/// Replaces what this disk has recorded about the entries after `index`, which may be of another
/// history. The node behind `stub` has the same entries through `index`, and `restore` in its summary.
async fn forget_entries_after(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
    index: u64,
    stub: &mut LogPeerClient<Channel>,
    restore: Option<LogRestore>,
) -> Result<()> {
    let number = disk.submit(WriteRequest::default());
    disk.wait_until_durable(number).await?;
    let manifest = shared.get_storage()?.manifest.get_contents();
    let end_lsn = shared.get_storage()?.table.read().get_end_lsn(index);
    let is_intact = manifest.condition() == LogDiskCondition::Intact;
    // An intact disk keeps its entries if the copy fails, so its files must fit both histories. But a
    // file that is cut inside an import would keep its `import_lsn`.
    let needs_source = (manifest.snapshot.iter().flat_map(list_files))
        .any(|file| !is_intact || file.import_lsn > end_lsn);
    let source = if needs_source { Some(fetch_snapshot(shared, stub).await?) } else { None };
    let update = shared.run_blocking(move |_, storage| {
        storage.manifest.update(|manifest| {
            manifest.committed_lsn = manifest.committed_lsn.min(end_lsn);
            manifest.restore = restore;
            let Some(own) = &mut manifest.snapshot else { return Ok(()) };
            let Some(source) = source.as_deref() else {
                return remove_outcomes_after(&storage.directory, own, Lsn(end_lsn));
            };
            let last_file = source.commit_id_files.last();
            let saved_lsn = last_file.map_or(0, |file| file.through_lsn.max(file.import_lsn));
            // The files must reach this disk's checkpoint, since it has no earlier records.
            if own.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.end_lsn > saved_lsn) {
                return remove_outcomes_after(&storage.directory, own, Lsn(end_lsn));
            }
            *own = LogSnapshot { checkpoint: own.checkpoint.take(), ..source.clone() };
            Ok(())
        })
    });
    update.await
}

/// Makes this node's log a copy of the one that `source` describes.
async fn copy_log(
    shared: &Arc<Shared>,
    disk: &mut DiskWriter,
    space: &mut SpaceMonitor,
    mut stub: LogPeerClient<Channel>,
    source: &LogSummary,
) -> Result<()> {
    let (database, storage) = (shared.cluster.database, shared.get_storage()?);
    let own = summarize_log(shared)?;
    let common = find_last_common_entry(&own, source);
    if common.map_or(source.checkpoint_index, |(index, _)| index) < own.commit_index {
        return Err(Error::Unavailable(format!(
            "the most up-to-date log lacks committed entry {}: more than one disk is old",
            own.commit_index
        )));
    }
    let (mut previous_index, previous_term) = match common {
        Some(common @ (index, _)) => {
            // Damage can hide the gap of any history, so the mark of a damaged disk proves nothing.
            let has_restore = |gap| match own.condition() {
                LogDiskCondition::Intact => has_joined_restore(&own, gap),
                _ => own.marked_gaps.contains(gap),
            };
            let hides_restore = own.condition() != LogDiskCondition::Intact
                && compare_restores(&own, source) != Some(true);
            if hides_restore || !source.marked_gaps.iter().all(has_restore) {
                forget_entries_after(shared, disk, index, &mut stub, source.restore.clone())
                    .await?;
            }
            common
        }
        None => {
            let snapshot = fetch_snapshot(shared, &mut stub).await?;
            let checkpoint = snapshot.checkpoint.clone().unwrap_or_default();
            let (index, term) = (checkpoint.index, checkpoint.term);
            if !(source.checkpoint_index..=get_last_entry(source).1).contains(&index) {
                return Err(Error::Unavailable("the source's checkpoint has moved".into()));
            }
            let start = storage.table.write().install_checkpoint(checkpoint);
            let (snapshot, restore) = (Some((snapshot, start)), source.restore.clone());
            disk.submit(WriteRequest { snapshot, restore, ..WriteRequest::default() });
            (index, term)
        }
    };
    let (last_term, through_index) = get_last_entry(source);
    space.check_space(shared, storage)?;
    if shared.is_disk_low.load(Ordering::Relaxed) {
        free_truncated_segments(shared, disk, source.checkpoint_index).await?;
    }
    let mut check_space = |is_complete: bool| {
        space.check_space(shared, storage)?;
        if !is_complete && shared.is_disk_full.load(Ordering::Relaxed) {
            return Err(Error::Unavailable("the disk has no room for the rest of the log".into()));
        }
        Ok(())
    };
    check_space(previous_index >= through_index)?;
    let request = LogEntriesRequest {
        database: encode_database(database),
        previous_index,
        previous_term,
        through_index,
    };
    let mut reader =
        PacketReader::<LogEntries>::new(database, call(stub.fetch_entries(request)).await?);
    while previous_index < through_index {
        let (header, payload) = reader.read_packet(FRAGMENT_TIMEOUT).await?;
        let entries = decode_entries(&header, payload)?;
        if header.previous_index != previous_index
            || entries.iter().any(|entry| entry.term > last_term)
        {
            return Err(Error::Unavailable("the source's log has changed".into()));
        }
        previous_index += entries.len() as u64;
        let number = {
            let (mut table, segment_bytes) = (storage.table.write(), shared.options.segment_bytes);
            let frames =
                entries.into_iter().map(|entry| table.append(entry, segment_bytes)).collect();
            disk.submit(WriteRequest { frames, ..WriteRequest::default() })
        };
        disk.wait_until_durable(number.saturating_sub(MAX_QUEUED_WRITES)).await?;
        check_space(previous_index >= through_index)?;
    }
    let mut table = storage.table.write();
    if table.find_term(through_index) != Some(last_term) {
        return Err(Error::Unavailable("the source's log has changed".into()));
    }
    // Knowing the commit index lets this node tell the leader to skip what it has just copied.
    table.commit_through(source.commit_index);
    Ok(())
}
