//! What a recovering node does with the answers of its peers: one function, with no I/O or clock.
//!
//! [`decide_recovery`] applies these rules in order.
//!
//! 1. A peer of another log counts as down. A later incarnation also keeps this node from serving,
//!    unless a peer of its own incarnation is running.
//! 2. A disk of another incarnation, or of an abandoned restore, counts as lost.
//! 3. With every peer, at most one disk may be lost. Without one, the restart record must show that
//!    this disk is current.
//! 4. A pending restore needs a mark on every disk.
//! 5. Without one, a log that has stopped must not return to an incarnation that a restore replaced.
//! 6. If a majority has restarted, the most up-to-date log must reach every observation.
//! 7. A log that was restored needs an incarnation other than 0.

use std::collections::BTreeMap;

use porthold_config::{ClusterConfig, NodeConfig, Role};
use porthold_core::{EpochId, Incarnation, LogPosition, Lsn};
use porthold_protocol::wire::{LogDiskCondition, LogGap, LogRestoreMark, LogSummary};

use super::marks::{
    find_diverged_disks, find_pending_gap, has_abandoned_restore, has_joined_restore,
    has_unused_mark, is_of_another_log,
};
use super::refusal::Refusal;

/// Everything that the decision depends on.
pub(super) struct RecoveryInput<'a> {
    pub cluster: &'a ClusterConfig,
    pub own: NamedSummary<'a>,
    /// Each other log node's summary, or why it gave none. Of two equal logs, the later is copied.
    pub peers: Vec<(&'a str, Result<LogSummary, String>)>,
    /// Whether the disk has everything in the restart record.
    pub is_record_matched: bool,
    /// The start ids in the restart record.
    pub record_start_ids: Vec<u64>,
    /// The position that each page node and compute has reported.
    pub reports: BTreeMap<String, LogPosition>,
    /// False after `porthold skip-page-nodes`.
    pub waits_for_page_nodes: bool,
    /// Whether the wait for the other observers has ended.
    pub has_observation_timed_out: bool,
    /// Selects the length of a randomized gap.
    pub random: u64,
}

#[derive(Clone)]
pub(super) struct NamedSummary<'a> {
    pub name: &'a str,
    pub summary: LogSummary,
}

#[expect(clippy::large_enum_variant, reason = "there is one for each attempt")]
pub(super) enum Decision {
    /// Change no file, and try again.
    Wait(Refusal),
    /// Move the files of another incarnation away, and try again with an empty disk.
    SetDiskAside,
    Join(JoinPlan),
}

pub(super) struct JoinPlan {
    /// The term to adopt, in which this node casts no vote.
    pub term: u64,
    /// The peers that must hear of this start.
    pub peers: Vec<LogSummary>,
    /// The peer whose log replaces this node's.
    pub source: Option<LogSummary>,
    /// Whether a peer confirms that the restart record is this node's last one.
    pub is_record_confirmed: bool,
    /// The gap of the last marked restore, which may not be committed.
    pub restore_gap: Option<LogGap>,
}

pub(super) fn decide_recovery(input: &RecoveryInput) -> Decision {
    check_rules(input).unwrap_or_else(Decision::Wait)
}

fn check_rules(input: &RecoveryInput) -> Result<Decision, Refusal> {
    let own = &input.own.summary;
    let (mut peers, absence) = select_peers(input)?;
    if let Some(disk) = own.foreign_incarnation {
        // Anything less could be a stale cluster file, or a restore that still needs this disk.
        if absence.is_none() && peers.iter().all(|peer| !peer.summary.is_recovering) {
            return Ok(Decision::SetDiskAside);
        }
        let file = input.cluster.get_incarnation();
        return Err(Refusal::ForeignDisk { disk: Incarnation(disk), file });
    }
    if absence.is_none() {
        exclude_abandoned_restore(own, &mut peers)?;
    }
    let nodes = Vec::from_iter(peers.iter().chain([&input.own]));
    let best = find_best_summary(&nodes);
    let pending_gap = find_pending_gap(&nodes, best, input.random);
    if let Some(absence) = &absence {
        let is_restoring = pending_gap != Ok(None);
        check_disk_current(input, &nodes, is_restoring)
            .map_err(|reason| Refusal::PeerDown { absence: absence.clone(), reason })?;
    } else {
        check_failure_budget(&nodes)?;
    }
    if let Some(names) = find_diverged_disks(&nodes) {
        return Err(Refusal::DivergedDisks(names.map(String::from)));
    }
    let mut restore_gap = pending_gap?;
    if restore_gap.is_none() {
        restore_gap = best.marked_gaps.last().cloned();
        check_restore_joined(own, restore_gap.as_ref())?;
        check_incarnation_current(input, &nodes)?;
        check_observations(input, &nodes)?;
    }
    if restore_gap.is_some() && input.cluster.get_incarnation() == Incarnation::default() {
        return Err(Refusal::RestoreWithoutIncarnation);
    }
    let term = nodes.iter().map(|node| node.summary.term).fold(0, u64::max);
    let peers = Vec::from_iter(peers.into_iter().map(|peer| peer.summary));
    // A missing peer may be a leader that counts entries as stored here, which a copy could replace.
    let source = (peers.iter().max_by_key(|peer| get_last_entry(peer)))
        .filter(|peer| absence.is_none() && get_last_entry(peer) >= get_last_entry(own))
        .cloned();
    let is_record_confirmed = peers.iter().any(|peer| confirms_record(input, peer));
    Ok(Decision::Join(JoinPlan { term, peers, source, is_record_confirmed, restore_gap }))
}

/// Returns the term and the index of the last entry.
pub(super) fn get_last_entry(summary: &LogSummary) -> (u64, u64) {
    summary.term_ends.last().map_or((0, 0), |end| (end.term, end.last_index))
}

fn find_best_summary<'a>(nodes: &[&'a NamedSummary]) -> &'a LogSummary {
    let summaries = nodes.iter().map(|node| &node.summary);
    summaries.max_by_key(|summary| get_last_entry(summary)).expect("it includes this node")
}

/// Returns the peers of this node's log that have answered, and why one is missing.
fn select_peers<'a>(
    input: &RecoveryInput<'a>,
) -> Result<(Vec<NamedSummary<'a>>, Option<String>), Refusal> {
    let file = input.cluster.get_incarnation();
    let mut peers = Vec::new();
    let mut absence = None;
    let mut superseded = None;
    for &(name, ref answer) in &input.peers {
        match answer {
            Ok(summary) if summary.incarnation == file.0 => {
                peers.push(NamedSummary { name, summary: summary.clone() });
            }
            Ok(summary) => {
                let incarnation = Incarnation(summary.incarnation);
                if incarnation > file {
                    superseded = Some(Refusal::Superseded { peer: name.into(), incarnation, file });
                }
                absence = Some(format!("{name}: it has incarnation={incarnation}, not {file}"));
            }
            Err(error) => absence = Some(format!("{name}: {error}")),
        }
    }
    // No node runs through a restore, so a running peer shows that the later one is of a copy.
    if let Some(refusal) = superseded
        && peers.iter().all(|peer| peer.summary.is_recovering)
    {
        return Err(refusal);
    }
    if let [first, second] = &peers[..]
        && let Some(index) = [[first, second], [second, first]].iter().position(|[peer, third]| {
            is_of_another_log(&peer.summary, &input.own.summary, &third.summary)
        })
    {
        absence = Some(format!("{}: it runs with another restore", peers.remove(index).name));
    }
    Ok((peers, absence))
}

/// Counts a disk of an abandoned restore as lost, since its term may be the highest. Fails if that is
/// this node's disk. `peers` are all other nodes.
fn exclude_abandoned_restore(own: &LogSummary, peers: &mut [NamedSummary]) -> Result<(), Refusal> {
    let nodes = Vec::from_iter(peers.iter().map(|peer| &peer.summary).chain([own]));
    if has_abandoned_restore(own, &nodes) {
        return Err(Refusal::AbandonedRestore);
    }
    if let Some(index) = nodes.iter().position(|node| has_abandoned_restore(node, &nodes)) {
        // The mark still completes a restore of all disks, but confirms none of their entries.
        let is_restoring = nodes.iter().all(|node| has_unused_mark(node));
        let summary = &mut peers[index].summary;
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

/// Returns whether the restart record includes the last process of this node that `peer` knows of.
fn confirms_record(input: &RecoveryInput, peer: &LogSummary) -> bool {
    let start_id = peer.peer_start_ids.get(&input.own.summary.node_id);
    start_id.is_some_and(|start_id| input.record_start_ids.contains(start_id))
}

/// Fails unless this node may recover without the nodes that `nodes` lacks. `nodes` are the peers
/// that answered and then this node.
fn check_disk_current(
    input: &RecoveryInput,
    nodes: &[&NamedSummary],
    is_restoring: bool,
) -> Result<(), String> {
    let (_, peers) = nodes.split_last().expect("it includes this node");
    if !input.is_record_matched {
        return Err("no restart record shows that this disk is current".into());
    }
    if nodes.len() < raft::majority(input.peers.len() + 1) {
        return Err("no majority of the log nodes answers".into());
    }
    if let Some(peer) = peers.iter().find(|peer| !confirms_record(input, &peer.summary)) {
        let name = peer.name;
        return Err(format!("{name} does not confirm that the restart record is the last one"));
    }
    if is_restoring {
        return Err("a marked restore needs every log node".into());
    }
    // Memory can be reverted together with the disk.
    if let Some(observed_lsn) = find_missing_observation(nodes) {
        let end_lsn = find_best_summary(nodes).end_lsn;
        return Err(format!("end_lsn={end_lsn} is below observed_lsn={observed_lsn}"));
    }
    Ok(())
}

/// Fails if so many disks are lost that a committed entry may be on none of the others.
fn check_failure_budget(nodes: &[&NamedSummary]) -> Result<(), Refusal> {
    // A disk that was created empty replaces a lost one, unless there has never been an election.
    let has_history = has_history(nodes);
    let is_lost = |summary: &LogSummary| match summary.condition() {
        LogDiskCondition::Intact => false,
        LogDiskCondition::Created => has_history,
        LogDiskCondition::Rebuilding => true,
    };
    let lost_count = nodes.iter().filter(|node| is_lost(&node.summary)).count();
    if lost_count <= (nodes.len() - 1) / 2 {
        return Ok(());
    }
    let unmarked = nodes.iter().filter(|node| node.summary.foreign_incarnation.is_some());
    let unmarked_names = Vec::from_iter(unmarked.map(|node| node.name.to_owned()));
    if !unmarked_names.is_empty() && nodes.iter().any(|node| has_unused_mark(&node.summary)) {
        return Err(Refusal::UnmarkedDisks(unmarked_names));
    }
    Err(Refusal::LostDisks { lost_count, node_count: nodes.len(), has_history })
}

fn has_history(nodes: &[&NamedSummary]) -> bool {
    nodes.iter().any(|node| node.summary.term > 0)
}

/// Fails if the disk of `own` took no part in the restore of `gap`. It may have continued the abandoned
/// history, whose outcomes it would still serve.
fn check_restore_joined(own: &LogSummary, gap: Option<&LogGap>) -> Result<(), Refusal> {
    match gap {
        Some(gap)
            if own.condition() == LogDiskCondition::Intact && !has_joined_restore(own, gap) =>
        {
            Err(Refusal::DiskBeforeRestore(Lsn(gap.after_lsn)))
        }
        _ => Ok(()),
    }
}

/// Fails if the directory of one of `nodes` has served a restore that the cluster file lacks. Clients
/// may hold its LSNs, which this log would issue again.
fn check_incarnation_current(
    input: &RecoveryInput,
    nodes: &[&NamedSummary],
) -> Result<(), Refusal> {
    // No node runs through a restore, so a running peer shows that the restore was of a copy.
    if nodes.iter().any(|node| !node.summary.is_recovering) {
        return Ok(());
    }
    // So does a majority whose records match their disks. Only such nodes list start ids.
    let current_count = nodes.iter().filter(|node| !node.summary.peer_start_ids.is_empty()).count();
    if current_count >= raft::majority(input.peers.len() + 1) {
        return Ok(());
    }
    let file = input.cluster.get_incarnation();
    for node in nodes {
        let served = Incarnation(node.summary.served_incarnation);
        if served.is_foreign_to(file) {
            return Err(Refusal::RevertedRestore { node: node.name.into(), served, file });
        }
    }
    Ok(())
}

/// Returns the highest LSN that `nodes` know to be committed, if the most up-to-date log ends before it.
fn find_missing_observation(nodes: &[&NamedSummary]) -> Option<Lsn> {
    let best = find_best_summary(nodes);
    let client_lsns = (nodes.iter().flat_map(|node| &node.summary.client_lsns))
        .filter(|(id, _)| !EpochId(**id).precedes_restore(EpochId(best.restore_id)))
        .map(|(_, lsn)| *lsn);
    let observed_lsn = nodes.iter().map(|node| node.summary.observed_lsn).chain(client_lsns).max();
    observed_lsn.filter(|lsn| *lsn > best.end_lsn).map(Lsn)
}

/// Fails if a majority has restarted, and the most up-to-date log may end before a commit.
fn check_observations(input: &RecoveryInput, nodes: &[&NamedSummary]) -> Result<(), Refusal> {
    if nodes.iter().filter(|node| node.summary.is_recovering).count() <= nodes.len() / 2 {
        return Ok(());
    }
    if let Some(observed_lsn) = find_missing_observation(nodes) {
        let end_lsn = Lsn(find_best_summary(nodes).end_lsn);
        return Err(Refusal::LostRecords { observed_lsn, end_lsn });
    }
    // The nodes of a new database start before its computes.
    match find_missing_observer(input, nodes) {
        Some(observer) if has_history(nodes) => Err(Refusal::MissingObserver(observer)),
        _ => Ok(()),
    }
}

/// Describes a report that the recovery of a majority still waits for.
fn find_missing_observer(input: &RecoveryInput, nodes: &[&NamedSummary]) -> Option<String> {
    let cluster = input.cluster;
    let best = find_best_summary(nodes);
    // A copy from another restore may be newer than these disks, so it cannot show that they are
    // current.
    let restored_lsn = best.marked_gaps.last().map_or(best.end_lsn, |gap| gap.after_lsn);
    let get_report = |node: &NodeConfig| {
        let position = input.reports.get(&node.name)?;
        let is_of_this_history = position.lsn.0 <= restored_lsn
            || !position.epoch_id.precedes_restore(EpochId(best.restore_id));
        is_of_this_history.then_some(position.lsn.0)
    };
    // A copy that reports nothing may have lost its disk, and speaks only for itself.
    let is_unheard = |shard: &u32| {
        let copies = cluster.list_nodes(Role::Page).filter(|node| node.shard == Some(*shard));
        let reports = Vec::from_iter(copies.map(get_report));
        reports.contains(&None) && reports.iter().all(|lsn| lsn.is_none_or(|lsn| lsn == 0))
    };
    if input.waits_for_page_nodes
        && let Some(shard) = (0..cluster.shard_count).find(is_unheard)
    {
        return Some(format!(
            "a page node of shard={shard}, which shows whether the log disks are old. Start one \
             that has this log's history, or run `porthold skip-page-nodes` if every copy is lost \
             for good"
        ));
    }
    let mut observers = cluster.nodes.iter().filter(|node| node.role != Role::Log);
    if !input.has_observation_timed_out
        && let Some(node) = observers.find(|node| get_report(node).is_none())
    {
        return Some(node.name.clone());
    }
    // With two such disks the failure budget may be exceeded, and any page node may be the only witness.
    let is_replaced = |summary: &LogSummary| {
        summary.is_recovering
            && (summary.is_copy || summary.condition() != LogDiskCondition::Intact)
    };
    let replaced_count = nodes.iter().filter(|node| is_replaced(&node.summary)).count();
    if !input.waits_for_page_nodes || replaced_count <= input.peers.len() / 2 {
        return None;
    }
    let node =
        cluster.list_nodes(Role::Page).find(|node| !input.reports.contains_key(&node.name))?;
    Some(format!(
        "{}, since the log disks were copied and may be old. Start it, or run \
         `porthold skip-page-nodes` if it is lost for good",
        node.name
    ))
}
