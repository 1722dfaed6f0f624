//! The holds of long reads, which outlive a leader (`journal/design/snapshot-holds.md`).
//!
//! The leader's heartbeats carry them, and every node saves them with its retention clocks. They
//! expire only on a leader, since no reader can renew one while there is none.

use std::time::Duration;

use porthold_core::{Lsn, SnapshotHolds};
use porthold_protocol::wire::LogSnapshotHold;

pub(crate) enum ReplicatedHolds {
    /// Ascending in the LSN and in the remaining time.
    Paused(Vec<LogSnapshotHold>),
    /// On the leader.
    Running(SnapshotHolds),
}

impl ReplicatedHolds {
    /// Lets the holds expire if `is_leader`, and otherwise pauses them.
    pub fn set_leading(&mut self, is_leader: bool) {
        match self {
            Self::Paused(holds) if is_leader => {
                let decode_hold = |hold: &LogSnapshotHold| {
                    (Lsn(hold.lsn), Duration::from_millis(hold.remaining_ms))
                };
                *self = Self::Running(holds.iter().map(decode_hold).collect());
            }
            Self::Running(_) if !is_leader => *self = Self::Paused(self.encode()),
            _ => {}
        }
    }

    /// Adds `lsn` on a leader, and returns the lowest held LSN.
    pub fn renew_hold(&mut self, lsn: Option<Lsn>, retention: Duration) -> Option<Lsn> {
        match self {
            Self::Paused(holds) => holds.first().map(|hold| Lsn(hold.lsn)),
            Self::Running(holds) => {
                if let Some(lsn) = lsn {
                    holds.add_hold(lsn, retention);
                }
                holds.find_held_lsn()
            }
        }
    }

    pub fn encode(&mut self) -> Vec<LogSnapshotHold> {
        let encode_hold = |(Lsn(lsn), remaining): (Lsn, Duration)| LogSnapshotHold {
            lsn,
            remaining_ms: remaining.as_millis() as u64,
        };
        match self {
            Self::Paused(holds) => holds.clone(),
            Self::Running(holds) => holds.list_holds().map(encode_hold).collect(),
        }
    }

    /// Adds the holds of a manifest or of another node, to a node that does not lead.
    pub fn merge_holds(&mut self, additions: &[LogSnapshotHold]) {
        let mut holds = self.encode();
        holds.extend(additions);
        holds.sort_by_key(|hold| (hold.lsn, std::cmp::Reverse(hold.remaining_ms)));
        holds.dedup_by(|higher, lower| higher.remaining_ms <= lower.remaining_ms);
        *self = Self::Paused(holds);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_hold_expires_after_its_time_under_any_number_of_leaders() {
        let retention = Duration::from_secs(16);
        let mut holds = ReplicatedHolds::Running(SnapshotHolds::default());
        holds.renew_hold(Some(Lsn(7)), retention);
        for second in 0..20 {
            let expected = (second < 17).then_some(Lsn(7));
            assert_eq!(holds.renew_hold(None, retention), expected, "second={second}");
            advance(Duration::from_secs(1)).await;
            holds.set_leading(false);
            advance(retention).await;
            let saved = holds.encode();
            holds.merge_holds(&saved);
            holds.set_leading(true);
        }
    }
}
