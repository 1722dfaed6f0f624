//! Which incarnation and which marked restore a node belongs to (invariant 17).

use porthold_core::{Error, Incarnation, Result};
use porthold_protocol::log_codec::check_incarnation;
use porthold_protocol::wire::{LogDiskCondition, LogGap, LogRestore};

use crate::restore::has_pending_mark;
use crate::shared::Shared;

impl Shared {
    /// Fails unless the cluster file of a caller has this node's `incarnation`.
    pub(crate) fn check_incarnation(&self, incarnation: u64) -> Result<()> {
        check_incarnation(Incarnation(incarnation), self.cluster.get_incarnation())
    }

    /// Returns the last marked restore of this node's log, even after a failure. A disk that is lost or
    /// has a pending mark does not show it, so it is then `None` until recovery has found it.
    pub(crate) fn get_restore(&self) -> Option<LogRestore> {
        let storage = self.storage.get()?;
        let recovered_ids = self.restore_mark_ids.lock().clone();
        let mark_ids = recovered_ids.or_else(|| {
            let is_intact = storage.manifest.get_contents().condition() == LogDiskCondition::Intact;
            (is_intact && !self.has_pending_mark()).then(|| {
                LogRestore::from_gaps(&Vec::from_iter(storage.table.read().list_gaps())).mark_ids
            })
        })?;
        let restore = LogRestore { mark_ids, epoch_id: 0 };
        if restore.mark_ids.is_empty() {
            return Some(restore);
        }
        let (manifest, table) = (storage.manifest.get_contents(), storage.table.read());
        let committed_lsn = manifest.committed_lsn.max(table.get_committed().end_lsn);
        let gaps = Vec::from_iter(table.list_gaps().filter(|gap| gap.through_lsn < committed_lsn));
        let committed = LogRestore::from_gaps(&gaps);
        Some(if committed.shares_marks(&restore) { committed } else { restore })
    }

    /// Returns whether this node's disk has a mark, and no gap for it.
    pub(crate) fn has_pending_mark(&self) -> bool {
        self.storage.get().is_some_and(|storage| {
            has_pending_mark(&storage.manifest.get_contents(), &storage.table.read())
        })
    }

    /// Records that the log's last marked restore has `gap`, which this node may still lack.
    pub(crate) fn set_restore(&self, gap: Option<&LogGap>) {
        *self.restore_mark_ids.lock() = Some(gap.map_or_else(Vec::new, |gap| gap.mark_ids.clone()));
    }

    /// Fails if the sender of a Raft message has another `restore`. Every node of a log learns its
    /// restore during recovery, so the sender is of another log, whose entries would replace this node's.
    pub(crate) fn check_sender_restore(&self, restore: &LogRestore) -> Result<()> {
        if !self.get_restore().is_some_and(|own| own.matches(restore)) {
            let reason = format!("{} took no part in the restore of the sender", self.name);
            return Err(Error::Unavailable(reason));
        }
        Ok(())
    }
}
