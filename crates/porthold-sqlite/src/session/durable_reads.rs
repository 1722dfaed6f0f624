//! Keeps the changes that are not durable from SQLite (invariant 7).
//!
//! SQLite can show what it has read in more ways than the VFS can see. So a read of bytes that a pending
//! commit has written waits until that commit is durable. Any other read returns what the durable
//! snapshot holds too. See journal/design/sqlite-group-commit.md.

use std::ops::Range;

use porthold_core::Error;

use super::Session;
use crate::error::{VfsError, VfsResult};
use crate::layout::{BLOCK_BYTES, get_block_page};
use crate::write_set::split_into_blocks;

/// The change counter in SQLite's header, and its copy that validates the page count. Every commit
/// writes both, so SQLite gets the snapshot's values instead of a wait.
pub(super) const CHANGE_COUNTERS: [Range<u64>; 2] = [24..28, 92..96];
/// The whole file but the header's settings and its schema cookie. SQLite keeps a parsed schema past the
/// transaction, and validates it by that cookie, which a lost commit and its replacement can share.
const ROW_RANGES: [Range<u64>; 2] = [24..40, 92..u64::MAX];

impl Session<'_> {
    /// Like [`Self::read_bytes`], for SQLite.
    pub fn read_durable_bytes(&mut self, offset: u64, output: &mut [u8]) -> VfsResult<bool> {
        if self.has_pending_change(offset..offset + output.len() as u64) {
            self.wait_for_base()?;
        }
        let mut read = |session: &mut Self| session.read_shifted_bytes(offset, output);
        match self.run_read(&mut read) {
            // The commits under a long write transaction have superseded its snapshot.
            Err(VfsError::Cluster(Error::TooOld { .. })) if self.view.pending_changes.is_some() => {
                self.wait_for_base()?;
                self.run_read(read)
            }
            result => result,
        }
    }

    /// Returns whether SQLite must not get the file offsets `range` before the base is durable.
    #[inline]
    fn has_pending_change(&self, range: Range<u64>) -> bool {
        let Some(changes) = &self.view.pending_changes else { return false };
        let exempt_ranges: &[_] =
            if self.may_read_pending_rows { &ROW_RANGES } else { &CHANGE_COUNTERS };
        let is_exempt = |run: Range<u64>| {
            exempt_ranges.iter().any(|exempt| exempt.start <= run.start && run.end <= exempt.end)
        };
        let length = (range.end - range.start) as usize;
        split_into_blocks(range.start, length).any(|(index, offset, part)| {
            let block_start = index * BLOCK_BYTES;
            let is_hidden = |run: Range<usize>| {
                !is_exempt(block_start + run.start as u64..block_start + run.end as u64)
            };
            let (page, range) = (get_block_page(index), offset..offset + part.len());
            !is_exempt(block_start..block_start + BLOCK_BYTES)
                && changes.list_changed_ranges(self.view.lsn, page, range).any(is_hidden)
        })
    }

    /// Reads the file, with [`Self::counter_shift`] subtracted from its change counters.
    fn read_shifted_bytes(&mut self, offset: u64, output: &mut [u8]) -> VfsResult<bool> {
        let is_complete = self.read_bytes(offset, output)?;
        if offset > CHANGE_COUNTERS[1].start {
            return Ok(is_complete);
        }
        if self.counter_shift == 0
            && !self.may_read_pending_rows
            && self.view.pending_changes.is_some()
        {
            self.counter_shift = self.compute_counter_shift()?;
        }
        shift_counters(offset, output, self.counter_shift.wrapping_neg());
        Ok(is_complete)
    }

    /// Returns how much the pending commits have added to the change counter.
    fn compute_counter_shift(&mut self) -> VfsResult<u32> {
        let pending_counter = self.read_header_field(CHANGE_COUNTERS[0].start)?;
        let pending_changes = self.view.pending_changes.take();
        let durable_counter = self.read_header_field(CHANGE_COUNTERS[0].start);
        self.view.pending_changes = pending_changes;
        Ok(pending_counter.wrapping_sub(durable_counter?))
    }

    /// Returns the 32-bit field at `offset` of the header.
    pub(super) fn read_header_field(&self, offset: u64) -> VfsResult<u32> {
        let mut field = [0; size_of::<u32>()];
        self.read_bytes(offset, &mut field)?;
        Ok(u32::from_be_bytes(field))
    }
}

/// Adds `shift` to each change counter in `bytes`, which are those of the file from `offset`.
pub(super) fn shift_counters(offset: u64, bytes: &mut [u8], shift: u32) {
    for counter in CHANGE_COUNTERS {
        if let Some(start) = counter.start.checked_sub(offset)
            && let Some(field) = bytes.get_mut(start as usize..).and_then(<[u8]>::first_chunk_mut)
        {
            *field = u32::from_be_bytes(*field).wrapping_add(shift).to_be_bytes();
        }
    }
}
