//! Builds the record of a commit under the write lock. That needs no state of the sequencer, so work
//! that grows with the commit's bytes delays no other thread (invariant 11).

use porthold_core::{LockedCommitId, Outcome, PageRange, PageWrite, Result, encode_outcome};
use smallvec::SmallVec;

use crate::change_set::ChangeSet;
use crate::sequencer::measure_record;

/// Builds the next commit of one hold, on any thread.
#[derive(Clone, Copy, Debug)]
pub struct RecordBuilder {
    pub(super) id: LockedCommitId,
    pub(super) outcome: Outcome,
    pub(super) page_count: u64,
}

/// A holder's commit, ready for [`LockSession::submit_record`](super::LockSession::submit_record).
pub struct LockedRecord {
    pub(super) id: LockedCommitId,
    pub(super) outcome: Outcome,
    pub(super) bytes: Vec<u8>,
    pub(super) discards: Vec<PageRange>,
    pub(super) changes: ChangeSet,
}

impl RecordBuilder {
    /// Builds the record of `writes`, an encoding of [`PageWrites`](porthold_core::PageWrites).
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`](porthold_core::Error::Invalid) if they are out of range or too large.
    pub fn build_record(self, mut writes: &[u8]) -> Result<LockedRecord> {
        let Self { id, outcome, page_count } = self;
        let (mut changes, mut version) = (ChangeSet::default(), 0);
        while !writes.is_empty() {
            version += 1;
            match PageWrite::split_first(&mut writes, page_count)? {
                PageWrite::Write { page, offset, bytes } => {
                    changes.add_write(page, offset, bytes, version);
                }
                PageWrite::Discard(range) => changes.add_discard(range, version),
            }
        }
        let discards = changes.resolve_discards();
        let patches: SmallVec<[_; 8]> = changes.list_patches().collect();
        let mut bytes = Vec::with_capacity(measure_record(outcome, &discards, &patches)?);
        encode_outcome(&mut bytes, outcome, &discards, patches);
        Ok(LockedRecord { id, outcome, bytes, discards, changes })
    }
}
