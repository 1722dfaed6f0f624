//! Checks every combination of three nodes' states against a table of rules.

use std::collections::BTreeSet;

use porthold_config::{ClusterConfig, ClusterSpec, Role};
use porthold_core::{DatabaseId, EpochId, Incarnation, LogPosition, Lsn};
use porthold_protocol::wire::log_summary::TermEnd;
use porthold_protocol::wire::{LogDiskCondition, LogGap, LogRestore, LogRestoreMark, LogSummary};

use self::Disk::*;
use self::Peer::*;
use super::decision::{Decision, NamedSummary, RecoveryInput, decide_recovery, get_last_entry};
use super::refusal::Refusal;

const EARLIER: u64 = 1 << 48;
const CURRENT: u64 = 2 << 48;
const INDEPENDENT: u64 = CURRENT + 1;
const LATER: u64 = 3 << 48;
const OWN_START_ID: u64 = 77;
const OLD_LSN: u64 = 100;
const CURRENT_LSN: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Current,
    /// It lacks the last commit.
    Old,
    /// It is empty or damaged.
    Lost,
    /// It is of another incarnation than its node's cluster file.
    Foreign,
    /// It is `Old`, and has a pending mark.
    Marked,
}

const DISKS: [Disk; 5] = [Current, Old, Lost, Foreign, Marked];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Peer {
    Down,
    Running,
    Recovering(Disk),
    /// It runs with this incarnation in its cluster file.
    Other(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Record {
    Missing,
    /// It matches the disk, and the peers know of a later start.
    Unconfirmed,
    Confirmed,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    disk: Disk,
    record: Record,
    peers: [Peer; 2],
    /// The LSN that the page nodes report, if they do.
    observed_lsn: Option<u64>,
}

impl Case {
    fn has_peer(&self, peer: Peer) -> bool {
        self.peers.contains(&peer)
    }

    /// Returns the disks of this node, and of the peers of its incarnation that answer.
    fn list_disks(&self) -> Vec<Disk> {
        let peer_disks = self.peers.iter().filter_map(|peer| match peer {
            Running => Some(Current),
            Recovering(disk) => Some(*disk),
            Down | Other(_) => None,
        });
        peer_disks.chain([self.disk]).collect()
    }

    fn count_disks(&self, kinds: &[Disk]) -> usize {
        self.list_disks().iter().filter(|disk| kinds.contains(disk)).count()
    }

    fn lacks_peer(&self) -> bool {
        self.list_disks().len() < 3
    }

    fn has_restarted_majority(&self) -> bool {
        self.peers.iter().any(|peer| matches!(peer, Recovering(_)))
    }

    fn lacks_observed_commit(&self) -> bool {
        self.observed_lsn == Some(CURRENT_LSN) && self.count_disks(&[Current]) == 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Superseded,
    SetDiskAside,
    ForeignDisk,
    PeerDown,
    UnmarkedDisks,
    LostDisks,
    LostRecords,
    MissingObserver,
    Restore,
    Join,
}

type Rule = (fn(&Case) -> bool, Outcome);

/// The first rule that matches gives the expected outcome.
const RULES: [Rule; 15] = [
    (|case| case.has_peer(Other(LATER)) && !case.has_peer(Running), Outcome::Superseded),
    (|case| case.disk == Foreign && case.peers == [Running; 2], Outcome::SetDiskAside),
    (|case| case.disk == Foreign, Outcome::ForeignDisk),
    (|case| case.list_disks().len() == 1, Outcome::PeerDown),
    (|case| case.lacks_peer() && case.record != Record::Confirmed, Outcome::PeerDown),
    (|case| case.lacks_peer() && case.count_disks(&[Current, Old]) < 2, Outcome::PeerDown),
    (|case| case.lacks_peer() && case.lacks_observed_commit(), Outcome::PeerDown),
    (|case| case.count_disks(&[Marked]) == 3, Outcome::Restore),
    (|case| case.count_disks(&[Lost]) >= 2, Outcome::LostDisks),
    (|case| case.count_disks(&[Marked]) > 0, Outcome::UnmarkedDisks),
    (|case| case.count_disks(&[Lost, Foreign]) >= 2, Outcome::LostDisks),
    (|case| !case.has_restarted_majority(), Outcome::Join),
    (Case::lacks_observed_commit, Outcome::LostRecords),
    (|case| case.observed_lsn.is_none(), Outcome::MissingObserver),
    (|_| true, Outcome::Join),
];

fn create_summary(node_id: u64, disk: Disk) -> LogSummary {
    let mut summary =
        LogSummary { node_id, incarnation: CURRENT, is_recovering: true, ..LogSummary::default() };
    summary.term = 1;
    if disk == Foreign {
        summary.foreign_incarnation = Some(EARLIER);
    } else if disk != Lost {
        summary.set_condition(LogDiskCondition::Intact);
        summary.end_lsn = if disk == Current { CURRENT_LSN } else { OLD_LSN };
        summary.term = summary.end_lsn;
        summary.term_ends = vec![TermEnd { term: 1, last_index: summary.end_lsn }];
        if disk == Marked {
            let mark = LogRestoreMark { id: node_id, above_lsn: 1 << 40, ..Default::default() };
            summary.restore_mark = Some(mark);
        } else {
            summary.restore = Some(LogRestore::default());
        }
    }
    summary
}

fn create_answer(node_id: u64, peer: Peer, record: Record) -> Result<LogSummary, String> {
    let running = LogSummary { is_recovering: false, ..create_summary(node_id, Current) };
    let mut summary = match peer {
        Down => return Err("no response".into()),
        Running => running,
        Recovering(disk) => create_summary(node_id, disk),
        Other(incarnation) => LogSummary { incarnation, term: 1 << 40, ..running },
    };
    // Only a node whose own restart record matches its disk lists start ids.
    if summary.restore.is_some() {
        let start_id = if record == Record::Confirmed { OWN_START_ID } else { OWN_START_ID + 1 };
        summary.peer_start_ids.insert(1, start_id);
    }
    Ok(summary)
}

fn create_cluster() -> ClusterConfig {
    let cluster = ClusterSpec::default().build_placeholder_config(DatabaseId(1)).unwrap();
    ClusterConfig { incarnation: Some(Incarnation(CURRENT)), ..cluster }
}

fn create_input<'a>(cluster: &'a ClusterConfig, case: &Case) -> RecoveryInput<'a> {
    let mut input = RecoveryInput {
        cluster,
        own: NamedSummary { name: "log-0", summary: create_summary(1, case.disk) },
        peers: vec![
            ("log-1", create_answer(2, case.peers[0], case.record)),
            ("log-2", create_answer(3, case.peers[1], case.record)),
        ],
        is_record_matched: case.record != Record::Missing && case.disk != Lost,
        record_start_ids: vec![OWN_START_ID],
        reports: Default::default(),
        waits_for_page_nodes: true,
        has_observation_timed_out: true,
        random: 0,
    };
    if let Some(lsn) = case.observed_lsn {
        input.own.summary.client_lsns.insert(1, lsn);
        for node in cluster.list_nodes(Role::Page) {
            let position = LogPosition { epoch_id: EpochId(1), lsn: Lsn(lsn) };
            input.reports.insert(node.name.clone(), position);
        }
    }
    input
}

fn list_cases() -> Vec<Case> {
    let mut peers = vec![Down, Running, Other(EARLIER), Other(INDEPENDENT), Other(LATER)];
    peers.extend(DISKS.map(Recovering));
    let mut cases = Vec::new();
    for disk in DISKS {
        for record in [Record::Missing, Record::Unconfirmed, Record::Confirmed] {
            for observed_lsn in [None, Some(OLD_LSN), Some(CURRENT_LSN)] {
                for &first in &peers {
                    for &second in &peers {
                        cases.push(Case { disk, record, peers: [first, second], observed_lsn });
                    }
                }
            }
        }
    }
    cases
}

fn classify_decision(decision: &Decision) -> Outcome {
    match decision {
        Decision::SetDiskAside => Outcome::SetDiskAside,
        Decision::Join(plan) if plan.restore_gap.is_some() => Outcome::Restore,
        Decision::Join(_) => Outcome::Join,
        Decision::Wait(Refusal::Superseded { .. }) => Outcome::Superseded,
        Decision::Wait(Refusal::ForeignDisk { .. }) => Outcome::ForeignDisk,
        Decision::Wait(Refusal::PeerDown { .. }) => Outcome::PeerDown,
        Decision::Wait(Refusal::UnmarkedDisks(_)) => Outcome::UnmarkedDisks,
        Decision::Wait(Refusal::LostDisks { .. }) => Outcome::LostDisks,
        Decision::Wait(Refusal::LostRecords { .. }) => Outcome::LostRecords,
        Decision::Wait(Refusal::MissingObserver(_)) => Outcome::MissingObserver,
        Decision::Wait(refusal) => panic!("unexpected refusal={refusal:?}"),
    }
}

#[test]
fn every_combination_of_states_has_the_outcome_of_its_rule() {
    let cluster = create_cluster();
    let mut used_rules = BTreeSet::new();
    for case in list_cases() {
        let rule_index = RULES.iter().position(|(is_match, _)| is_match(&case)).unwrap();
        used_rules.insert(rule_index);
        let outcome = classify_decision(&decide_recovery(&create_input(&cluster, &case)));
        assert_eq!(outcome, RULES[rule_index].1, "rule_index={rule_index} {case:?}");
    }
    assert_eq!(used_rules.len(), RULES.len());
}

#[test]
fn every_join_adopts_the_highest_term_and_the_best_log_of_its_own_incarnation() {
    let cluster = create_cluster();
    for case in list_cases() {
        let input = create_input(&cluster, &case);
        let Decision::Join(plan) = decide_recovery(&input) else { continue };
        let best_lsn = if case.count_disks(&[Current]) > 0 { CURRENT_LSN } else { OLD_LSN };
        assert_eq!(plan.term, best_lsn, "{case:?}");
        assert_eq!(plan.peers.len() + 1, case.list_disks().len(), "{case:?}");
        if case.lacks_peer() {
            assert_eq!(plan.source, None, "{case:?}");
        } else {
            let log = plan.source.as_ref().unwrap_or(&input.own.summary);
            assert_eq!(get_last_entry(log), (1, best_lsn), "{case:?}");
        }
    }
}

/// Returns an intact disk that has committed the restore `restore_id`, or none if that is 0.
fn create_restored_summary(node_id: u64, restore_id: u64, is_recovering: bool) -> LogSummary {
    let answer = create_answer(node_id, Recovering(Current), Record::Confirmed);
    let mut summary = LogSummary { is_recovering, ..answer.unwrap() };
    if restore_id != 0 {
        let gap = LogGap { mark_ids: vec![restore_id], epoch_id: restore_id, ..LogGap::default() };
        summary.marked_gaps = vec![gap];
        summary.restore = Some(LogRestore::from_gaps(&summary.marked_gaps));
        summary.term_ends.push(TermEnd { term: restore_id << 32, last_index: CURRENT_LSN + 1 });
    }
    summary
}

#[test]
fn compares_the_marks_of_restores_within_one_incarnation() {
    let cluster = create_cluster();
    let observed_lsn = Some(OLD_LSN);
    let case = Case { disk: Current, record: Record::Confirmed, peers: [Down; 2], observed_lsn };
    let diverged = Refusal::DivergedDisks(["log-1".into(), "log-2".into()]);
    // The restore of each node, whether each peer is recovering, and the ids of the peers that count.
    for (restore_ids, are_recovering, expected) in [
        ([1, 1, 1], [true, true], Ok(vec![2, 3])),
        ([1, 1, 0], [true, true], Ok(vec![2, 3])),
        ([1, 1, 2], [true, true], Ok(vec![2])),
        ([1, 1, 0], [true, false], Ok(vec![2])),
        ([0, 0, 1], [false, false], Ok(vec![2])),
        ([0, 0, 1], [false, true], Ok(vec![2])),
        ([0, 0, 1], [true, false], Err(Refusal::DiskBeforeRestore(Lsn(0)))),
        ([0, 1, 1], [false, false], Err(Refusal::DiskBeforeRestore(Lsn(0)))),
        ([2, 1, 1], [true, true], Err(Refusal::AbandonedRestore)),
        ([1, 0, 0], [false, false], Err(Refusal::AbandonedRestore)),
        ([1, 2, 3], [false, false], Err(Refusal::AbandonedRestore)),
        ([0, 1, 2], [false, false], Err(diverged)),
    ] {
        let mut input = create_input(&cluster, &case);
        input.own.summary = create_restored_summary(1, restore_ids[0], true);
        input.peers[0].1 = Ok(create_restored_summary(2, restore_ids[1], are_recovering[0]));
        input.peers[1].1 = Ok(create_restored_summary(3, restore_ids[2], are_recovering[1]));
        let actual = match decide_recovery(&input) {
            Decision::Join(plan) => {
                let peers = plan.peers.iter();
                let intact = peers.filter(|peer| peer.condition() == LogDiskCondition::Intact);
                Ok(Vec::from_iter(intact.map(|peer| peer.node_id)))
            }
            Decision::Wait(refusal) => Err(refusal),
            Decision::SetDiskAside => panic!("the disk has the file's incarnation"),
        };
        assert_eq!(actual, expected, "{restore_ids:?} {are_recovering:?}");
    }
}
