//! Compares the marked restores of disks, and plans the gap of a pending one (invariant 15).
//!
//! Disks of one incarnation can still have different restores, since marked disks can be copied again.

use std::cmp::Reverse;
use std::collections::HashSet;

use porthold_core::{Epoch, Lsn, MAX_ABOVE_LSN, choose_above_lsn, encode_epoch_after_gap};
use porthold_protocol::wire::{LogDiskCondition, LogGap, LogMarkedTail, LogSummary};

use super::decision::NamedSummary;
use super::refusal::Refusal;
use crate::restore::TERM_INCREMENT;

/// A shorter gap might not cover one record that only a node without its restart record has written.
const MIN_DEFAULT_GAP_LENGTH: u64 = porthold_core::MAX_RECORD_BYTES as u64;

/// Returns whether two disks can have the same last marked restore, or `None` if one does not show it.
pub(super) fn compare_restores(left: &LogSummary, right: &LogSummary) -> Option<bool> {
    Some(left.restore.as_ref()?.matches(right.restore.as_ref()?))
}

/// Returns whether the disk of `node` shows no part in the last marked restore of `other`.
fn lacks_restore(node: &LogSummary, other: &LogSummary) -> bool {
    // Two copies of marked disks have the same marks, and commit different gaps.
    let has_other_gap = (node.restore.as_ref().zip(other.restore.as_ref()))
        .is_some_and(|(left, right)| left.shares_marks(right) && !left.matches(right))
        && [node, other].iter().all(|it| it.condition() == LogDiskCondition::Intact);
    has_other_gap || other.marked_gaps.last().is_some_and(|gap| !has_joined_restore(node, gap))
}

/// Returns whether the disk of `node` shows that its `gap` was committed.
fn is_gap_committed(node: &LogSummary, gap: &LogGap) -> bool {
    let skipped_count = gap.through_lsn.saturating_sub(gap.after_lsn);
    let record_bytes = encode_epoch_after_gap(&mut Vec::new(), Epoch(0), skipped_count) as u64;
    let tail = node.restore_mark.as_ref().and_then(|mark| mark.tail.as_ref());
    // A leader accepts no other record until it has committed the gap.
    node.end_lsn.saturating_sub(gap.through_lsn) > record_bytes
        || tail.is_some_and(|tail| tail.committed_lsn > gap.through_lsn)
        || node.restore.as_ref().is_some_and(|restore| restore.epoch_id == gap.epoch_id)
}

/// Returns whether two disks have committed different restores. Equal terms then do not imply equal
/// entries, so neither log may continue the other.
fn have_diverged(left: &LogSummary, right: &LogSummary) -> bool {
    left.marked_gaps.iter().zip(&right.marked_gaps).any(|(left_gap, right_gap)| {
        left_gap.epoch_id != right_gap.epoch_id
            && is_gap_committed(left, left_gap)
            && is_gap_committed(right, right_gap)
    })
}

/// Returns the names of two of `nodes` that have committed different restores.
pub(super) fn find_diverged_disks<'a>(nodes: &[&NamedSummary<'a>]) -> Option<[&'a str; 2]> {
    nodes.iter().find_map(|node| {
        let other = nodes.iter().find(|other| have_diverged(&node.summary, &other.summary))?;
        Some([node.name, other.name])
    })
}

/// Returns whether the disk of `node` has a restore that the other disks lack, and not because they are
/// older. `nodes` are all log nodes, including `node`.
pub(super) fn has_abandoned_restore(node: &LogSummary, nodes: &[&LogSummary]) -> bool {
    let others = || nodes.iter().copied().filter(|other| other.node_id != node.node_id);
    let is_minority = others().all(|other| {
        have_diverged(node, other) && !others().any(|third| have_diverged(other, third))
    });
    let has_pending_mark = |summary: &LogSummary| {
        (summary.restore_mark.as_ref())
            .is_some_and(|mark| !nodes.iter().any(|it| has_used_mark(it, mark.id)))
    };
    // No node runs through a restore.
    let has_running_peer = others().any(|other| !other.is_recovering);
    // A disk that continues the history of another has been marked more often.
    let is_rival = |other: &LogSummary| {
        !other.marked_gaps.is_empty() && count_marks(other) >= count_marks(node)
    };
    // A damaged disk cannot be marked, so the damage hides the gap of its mark.
    let has_hidden_gap = node.condition() != LogDiskCondition::Intact
        && has_pending_mark(node)
        && (has_running_peer || others().any(is_rival))
        && others().all(|it| it.condition() == LogDiskCondition::Intact && !has_pending_mark(it));
    // The running log would take the `observed_lsn` of another history for lost commits.
    let has_foreign_observation = node.condition() != LogDiskCondition::Intact
        && has_running_peer
        && others().all(|other| {
            other.condition() == LogDiskCondition::Intact
                && compare_restores(node, other) == Some(false)
                && node.observed_lsn > other.end_lsn
        });
    let has_unshared_gap = !nodes.iter().all(|summary| has_unused_mark(summary))
        && others().all(|other| lacks_restore(other, node))
        && (has_running_peer || others().all(|other| lacks_restore(node, other)));
    node.is_recovering
        && (is_minority || has_hidden_gap || has_foreign_observation || has_unshared_gap)
}

/// Returns whether `peer` runs in another log than the disks of `own` and `third`, which agree. A later
/// restore proves that only if `third` runs too.
pub(super) fn is_of_another_log(peer: &LogSummary, own: &LogSummary, third: &LogSummary) -> bool {
    !peer.is_recovering
        && compare_restores(peer, own) == Some(false)
        && compare_restores(third, own) == Some(true)
        && (!third.is_recovering || lacks_restore(peer, own))
}

/// Returns the LSN through which two logs are equal, or 0 if they list no common term.
fn find_common_lsn(left: &LogMarkedTail, right: &LogMarkedTail) -> u64 {
    let lsns = (left.term_end_lsns.iter())
        .filter_map(|(term, lsn)| Some(*right.term_end_lsns.get(term)?.min(lsn)));
    lsns.max().unwrap_or(0)
}

/// Returns the LSN through which no leader of the lost history can have replaced the most up-to-date
/// of `tails`, which has one for each node. Only the most up-to-date majority could win an election.
fn find_confirmed_lsn(mut tails: Vec<&LogMarkedTail>) -> u64 {
    let (majority_count, mut start_ids) = (raft::majority(tails.len()), HashSet::new());
    tails.sort_by_key(|&tail| Reverse(tail.term_end_lsns.iter().max()));
    // Copies of one disk count once. So do the disks from before version 0.3.0, whose start id is 0.
    tails.retain(|tail| start_ids.insert(tail.start_id));
    let common_lsns = Vec::from_iter(tails.iter().map(|tail| find_common_lsn(tails[0], tail)));
    let majority_lsn = common_lsns.get(..majority_count).and_then(|lsns| lsns.iter().min());
    let committed_lsns =
        tails.iter().zip(&common_lsns).map(|(tail, &lsn)| tail.committed_lsn.min(lsn));
    committed_lsns.chain(majority_lsn.copied()).max().unwrap_or(0)
}

/// Returns how many marks have raised the term of `summary`.
fn count_marks(summary: &LogSummary) -> u64 {
    summary.term / TERM_INCREMENT
}

fn has_used_mark(summary: &LogSummary, id: u64) -> bool {
    summary.marked_gaps.iter().any(|gap| gap.mark_ids.contains(&id))
}

/// Returns whether the disk of `summary` has a mark, and no gap for it.
pub(super) fn has_unused_mark(summary: &LogSummary) -> bool {
    summary.restore_mark.as_ref().is_some_and(|mark| !has_used_mark(summary, mark.id))
}

/// Returns the gap that the marks of `nodes` ask for, if `best`, the most up-to-date log, lacks it.
/// The gap also covers every LSN that a node has observed.
pub(super) fn find_pending_gap(
    nodes: &[&NamedSummary],
    best: &LogSummary,
    random: u64,
) -> Result<Option<LogGap>, Refusal> {
    let (mut marks, mut unmarked_names) = (Vec::new(), Vec::new());
    let (mut observed_lsn, mut highest_lsn) = (0, 0);
    for &NamedSummary { name, summary } in nodes {
        match summary.restore_mark.as_ref().filter(|mark| !has_used_mark(best, mark.id)) {
            Some(mark) => marks.push(mark),
            None => unmarked_names.push((*name).to_owned()),
        }
        let lsns = summary.client_lsns.values().copied().chain([summary.observed_lsn]);
        observed_lsn = lsns.fold(observed_lsn, u64::max);
        highest_lsn = highest_lsn.max(summary.highest_lsn).max(observed_lsn);
    }
    if marks.is_empty() {
        return Ok(None);
    } else if !unmarked_names.is_empty() {
        return Err(Refusal::UnmarkedDisks(unmarked_names));
    }
    let [min_length, default_length] = [0, random].map(|random| {
        choose_above_lsn(Lsn(0), None, random).expect("one default gap is below the limit").0
    });
    let extra_length = default_length - min_length;
    // Gaps that ended at the limit would repeat LSNs for certain, so an LSN that no gap can cover is
    // ignored.
    let above_lsns = marks.iter().flat_map(|mark| {
        if mark.is_randomized {
            [Some(mark.above_lsn + extra_length), fit_default_gap(highest_lsn, default_length)]
        } else {
            [Some(mark.above_lsn), Some(observed_lsn).filter(|lsn| *lsn <= MAX_ABOVE_LSN.0)]
        }
    });
    let tails: Option<Vec<_>> = marks.iter().map(|mark| mark.tail.as_ref()).collect();
    Ok(Some(LogGap {
        through_lsn: above_lsns.flatten().fold(0, u64::max).min(MAX_ABOVE_LSN.0),
        mark_ids: marks.iter().map(|mark| mark.id).collect(),
        confirmed_lsn: tails.map(find_confirmed_lsn),
        ..LogGap::default()
    }))
}

/// Returns the end of a gap above `highest_lsn`, after which the lost history may have continued. If
/// `default_length` does not fit, the gap takes an eighth to a quarter of the remaining LSNs.
fn fit_default_gap(highest_lsn: u64, default_length: u64) -> Option<u64> {
    let free_count = MAX_ABOVE_LSN.0.saturating_sub(highest_lsn);
    if default_length <= free_count {
        return Some(highest_lsn + default_length);
    }
    (free_count / 8 >= MIN_DEFAULT_GAP_LENGTH)
        .then(|| highest_lsn + free_count / 8 + default_length % (free_count / 8))
}

/// Returns whether the disk of `summary` has `gap`, or one of its marks.
pub(super) fn has_joined_restore(summary: &LogSummary, gap: &LogGap) -> bool {
    let has_mark = |id| summary.restore_mark.as_ref().is_some_and(|mark| mark.id == id);
    gap.mark_ids.iter().any(|&id| has_used_mark(summary, id) || has_mark(id))
}

#[cfg(test)]
mod tests {
    use porthold_protocol::wire::LogRestoreMark;

    use super::*;

    /// Returns the gap for disks with `summaries`, of which the last is the most up-to-date.
    fn plan_gap(summaries: &[&LogSummary]) -> LogGap {
        let name_summary = |&it: &&LogSummary| NamedSummary { name: "log", summary: it.clone() };
        let nodes = Vec::from_iter(summaries.iter().map(name_summary));
        let best = summaries[summaries.len() - 1];
        find_pending_gap(&Vec::from_iter(&nodes), best, 0x9e37_79b9_7f4a_7c15).unwrap().unwrap()
    }

    fn create_mark(is_randomized: bool) -> Option<LogRestoreMark> {
        Some(LogRestoreMark { id: 1, above_lsn: 1 << 45, is_randomized, tail: None })
    }

    #[test]
    fn confirms_only_what_every_possible_leader_had() {
        let create_tail = |start_id, ends: &[(u64, u64)], committed_lsn| LogMarkedTail {
            start_id,
            term_end_lsns: ends.iter().copied().collect(),
            committed_lsn,
        };
        let [short, middle, long] = [10, 20, 30].map(|lsn| create_tail(lsn, &[(1, lsn)], 5));
        let committed = create_tail(1, &[(1, 30)], 25);
        let rival = create_tail(2, &[(1, 15), (2, 18)], 5);
        let without_id = create_tail(0, &[(1, 30)], 5);
        for (tails, expected_lsn) in [
            ([&short, &long, &middle], 20),
            ([&short, &middle, &committed], 25),
            ([&long, &long, &short], 10),
            ([&long, &long, &long], 5),
            ([&long, &middle, &rival], 15),
            ([&without_id, &without_id, &short], 10),
        ] {
            assert_eq!(find_confirmed_lsn(tails.into()), expected_lsn, "{tails:?}");
        }
    }

    #[test]
    fn default_gap_shrinks_to_fit_above_a_restart_record() {
        for highest_lsn in [44, 40, 33].map(|bits| MAX_ABOVE_LSN.0 - (1 << bits)) {
            let summary =
                LogSummary { restore_mark: create_mark(true), highest_lsn, ..Default::default() };
            let gap = plan_gap(&[&summary]);
            assert!(
                (highest_lsn + (1 << 30)..MAX_ABOVE_LSN.0).contains(&gap.through_lsn),
                "{gap:?}"
            );
        }
    }

    #[test]
    fn requested_gap_does_not_end_just_below_an_observation_past_the_limit() {
        let (restore_mark, observed_lsn) = (create_mark(false), MAX_ABOVE_LSN.0 + 100);
        let summary = LogSummary { restore_mark, observed_lsn, ..LogSummary::default() };
        let gap = plan_gap(&[&summary]);
        assert_eq!(gap.through_lsn, 1 << 45);
    }

    #[test]
    fn default_gap_starts_at_the_copy_if_it_does_not_fit_above_an_observation() {
        let restore_mark = create_mark(true);
        let summary =
            LogSummary { restore_mark, observed_lsn: MAX_ABOVE_LSN.0 - 1, ..LogSummary::default() };
        let gap = plan_gap(&[&summary]);
        assert!((1 << 45..1 << 46).contains(&gap.through_lsn), "{gap:?}");
    }

    #[test]
    fn default_gap_has_its_full_length_above_an_observation() {
        let restore_mark = create_mark(true);
        let marked = LogSummary { restore_mark, ..LogSummary::default() };
        for summary in [
            LogSummary { observed_lsn: 1 << 47, ..marked.clone() },
            LogSummary { client_lsns: [(7, 1 << 47)].into(), ..marked.clone() },
        ] {
            let length = plan_gap(&[&summary, &marked]).through_lsn - (1 << 47);
            assert!((1 << 45..1 << 46).contains(&length), "length={length}");
        }
    }
}
