//! The Raft library's view of the entry table.
//!
//! It gets entries without payloads and snapshots without files. Other tasks copy those, so
//! the Raft task never reads the disk, however far behind a follower is.

use std::ops::Range;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::storage::Storage;

/// Bounds the work of describing tiny entries.
const MAX_MESSAGE_ENTRIES: u64 = 4096;

pub(super) struct RaftStorage<'a> {
    pub storage: &'a Storage,
    pub node_count: u64,
}

fn list_voters(node_count: u64) -> ConfState {
    ConfState { voters: (1..=node_count).collect(), ..ConfState::default() }
}

pub(super) fn describe_snapshot(index: u64, term: u64, node_count: u64) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (index, term);
    metadata.set_conf_state(list_voters(node_count));
    snapshot
}

/// Returns a non-empty prefix of `indexes`, without payloads, or `None` if it was truncated.
pub(super) fn describe_entries(
    storage: &Storage,
    indexes: Range<u64>,
    max_bytes: Option<u64>,
) -> Option<Vec<Entry>> {
    let table = storage.table.read();
    if indexes.start <= table.get_checkpoint().index || indexes.end > table.get_last_index() + 1 {
        return None;
    }
    let end = max_bytes.map_or(indexes.end, |max_bytes| {
        table.limit_range(
            indexes.start..indexes.end.min(indexes.start + MAX_MESSAGE_ENTRIES),
            max_bytes,
        )
    });
    Some((indexes.start..end).map(|index| table.describe_entry(index)).collect())
}

impl raft::Storage for RaftStorage<'_> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let manifest = self.storage.manifest.get_contents();
        let commit = self.storage.table.read().get_committed().index;
        let hard_state =
            HardState { term: manifest.term, vote: manifest.vote, commit, ..HardState::default() };
        Ok(RaftState::new(hard_state, list_voters(self.node_count)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().filter(|max_bytes| *max_bytes != raft::NO_LIMIT);
        Ok(describe_entries(self.storage, low..high, max_bytes).ok_or(StorageError::Compacted)?)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let table = self.storage.table.read();
        let is_truncated = index < table.get_checkpoint().index;
        let error = if is_truncated { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(table.find_term(index).ok_or(error)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.storage.table.read().get_checkpoint().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.storage.table.read().get_last_index())
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let table = self.storage.table.read();
        let checkpoint = table.get_checkpoint();
        Ok(describe_snapshot(checkpoint.index, checkpoint.term, self.node_count))
    }
}
