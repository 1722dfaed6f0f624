//! The reasons for which a node cannot finish recovery, and what an operator does about each.

use std::fmt;

use porthold_core::{Incarnation, Lsn};

use crate::observations::describe_loss;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    /// The cluster file of `peer` has a later `incarnation` than this node's `file`.
    Superseded {
        peer: String,
        incarnation: Incarnation,
        file: Incarnation,
    },
    /// This node's disk is of another incarnation than its cluster file.
    ForeignDisk {
        disk: Incarnation,
        file: Incarnation,
    },
    /// The directory of `node` has `served` a restore that the cluster `file` lacks.
    RevertedRestore {
        node: String,
        served: Incarnation,
        file: Incarnation,
    },
    /// A release before 0.5.0 has marked the log as restored, so it shares its original's identity.
    RestoreWithoutIncarnation,
    /// This node's disk has a restore that the others lack.
    AbandonedRestore,
    /// A peer is missing because of `absence`, and is needed because of `reason`.
    PeerDown {
        absence: String,
        reason: String,
    },
    LostDisks {
        lost_count: usize,
        node_count: usize,
        has_history: bool,
    },
    /// These two nodes have committed different restores.
    DivergedDisks([String; 2]),
    /// These nodes lack the mark of a pending restore.
    UnmarkedDisks(Vec<String>),
    /// This node's disk lacks the restore at this LSN.
    DiskBeforeRestore(Lsn),
    LostRecords {
        observed_lsn: Lsn,
        end_lsn: Lsn,
    },
    MissingObserver(String),
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Superseded { peer, incarnation, file } => write!(
                formatter,
                "this node's cluster file has incarnation={file}, from before the restore with \
                 incarnation={incarnation}, which {peer} has. If that is a restore of this cluster, \
                 start this node with its cluster file. If it is a copy, move it off that address"
            ),
            Self::ForeignDisk { disk, file } => write!(
                formatter,
                "this disk has incarnation={disk}, and the cluster file has {file}. If that file is \
                 stale, replace it. If the disk is part of a restore, run `porthold mark-restored` \
                 on it. Otherwise the node rebuilds its disk once both other log nodes are running"
            ),
            Self::RevertedRestore { node, served, file } => write!(
                formatter,
                "{node} has served the restore with incarnation={served}, and the cluster file has \
                 incarnation={file}, which would issue its LSNs again. Put that restore's disks and \
                 cluster file back. To give up its commits instead, run `porthold new-incarnation` \
                 and `porthold mark-restored` on these disks, with that restore's cluster file. If it was \
                 a separate copy, stop {node} and delete its restart record in /dev/shm"
            ),
            Self::RestoreWithoutIncarnation => formatter.write_str(
                "a release before 0.5.0 restored this log, so it has incarnation=0 like its original. \
                 Stop every node, and run `porthold new-incarnation` and `porthold mark-restored`, \
                 which keep its data. First replace a lost disk with a copy of another log node's \
                 `data`. If only one disk is from a restored copy, delete that disk's \
                 directory instead",
            ),
            Self::AbandonedRestore => formatter.write_str(
                "this disk is from a restore in which the other log nodes took no part. If theirs is \
                 the current history, do not run `porthold mark-restored`: delete its directory, and \
                 the node rebuilds it",
            ),
            Self::PeerDown { absence, reason } => {
                write!(formatter, "waiting for {absence}; {reason}")
            }
            Self::LostDisks { lost_count, node_count, has_history } => {
                let hint = if *has_history { "" } else { "; a new database needs --create" };
                write!(
                    formatter,
                    "{lost_count} of {node_count} log disks are empty or damaged, or of another \
                     incarnation, which exceeds the failure budget{hint}"
                )
            }
            Self::DivergedDisks([name, other_name]) => write!(
                formatter,
                "the disks of {name} and {other_name} are from different restores: restore log \
                 disks of one history"
            ),
            Self::UnmarkedDisks(names) => write!(
                formatter,
                "waiting for `porthold mark-restored` on {}. If another disk was marked by mistake, \
                 delete that disk's directory",
                names.join(" and ")
            ),
            Self::DiskBeforeRestore(lsn) => write!(
                formatter,
                "this disk is from before the restore at lsn={lsn}, which another log node has. If \
                 that is a restore of this cluster, delete its directory, and the node rebuilds it. \
                 If it is of a copy of this cluster, keep this disk and delete the copy's"
            ),
            Self::LostRecords { observed_lsn, end_lsn } => {
                formatter.write_str(&describe_loss(*observed_lsn, *end_lsn))
            }
            Self::MissingObserver(observer) => {
                write!(formatter, "waiting for the observation of {observer}")
            }
        }
    }
}
