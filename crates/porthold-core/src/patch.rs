//! The bundled engine's page record: byte runs that overwrite parts of a page.
//!
//! Encoding: one flag byte (1 if the page is zeroed first), then for each run a little-endian
//! `u16` offset, a `u16` length and the bytes. Patches are idempotent, so a patch that folds the
//! changes in `(a, b]` turns the image at any LSN in `a..=b` into the image at `b`.

use std::ops::Range;

use bytes::BufMut;

use crate::{Error, PAGE_SIZE, PageMut, Redo, Result};

const RUN_HEADER_BYTES: usize = 4;

/// A validated, borrowed patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PatchView<'a>(&'a [u8]);

impl<'a> PatchView<'a> {
    /// Validates an encoded patch.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if it is truncated or a run ends past the page.
    pub fn parse(bytes: &'a [u8]) -> Result<Self> {
        let corrupt = || Error::Corrupt(format!("malformed patch of {} bytes", bytes.len()));
        let Some((0 | 1, mut rest)) = bytes.split_first() else {
            return Err(corrupt());
        };
        while !rest.is_empty() {
            match split_run(&mut rest) {
                Some((offset, run)) if offset + run.len() <= PAGE_SIZE => {}
                _ => return Err(corrupt()),
            }
        }
        Ok(Self(bytes))
    }

    /// Wraps `bytes`, which [`Self::parse`] has accepted.
    pub(crate) fn from_validated(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Returns the encoding.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Returns whether the page is zeroed before the runs are written.
    pub fn is_zeroing(self) -> bool {
        self.0[0] == 1
    }

    /// Returns the offset and bytes of each run.
    pub fn runs(self) -> impl Iterator<Item = (usize, &'a [u8])> {
        let mut rest = &self.0[1..];
        std::iter::from_fn(move || split_run(&mut rest))
    }

    /// Applies the patch to `slice`, which holds the page's bytes from `slice_offset`.
    pub fn apply_to_slice(self, slice_offset: usize, slice: &mut [u8]) {
        if self.is_zeroing() {
            slice.fill(0);
        }
        for (offset, run) in self.runs() {
            let start = offset.max(slice_offset);
            let end = (offset + run.len()).min(slice_offset + slice.len());
            if start < end {
                slice[start - slice_offset..end - slice_offset]
                    .copy_from_slice(&run[start - offset..end - offset]);
            }
        }
    }
}

fn split_run<'a>(rest: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (&[offset_0, offset_1, length_0, length_1], body) = rest.split_first_chunk()?;
    let (run, tail) = body.split_at_checked(u16::from_le_bytes([length_0, length_1]).into())?;
    *rest = tail;
    Some((u16::from_le_bytes([offset_0, offset_1]).into(), run))
}

/// An owned patch that folds any number of writes into sorted, non-adjacent runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Patch(Vec<u8>);

impl Default for Patch {
    fn default() -> Self {
        Self(vec![0])
    }
}

impl Patch {
    /// Returns a view of the patch.
    pub fn view(&self) -> PatchView<'_> {
        PatchView(&self.0)
    }

    /// Removes every change and keeps the allocation.
    pub fn clear(&mut self) {
        self.0.truncate(1);
        self.0[0] = 0;
    }

    /// Replaces every change so far with zeroing the page.
    pub fn zero_page(&mut self) {
        self.0.truncate(1);
        self.0[0] = 1;
    }

    /// Adds the changes of a `newer` patch.
    pub fn fold(&mut self, newer: PatchView<'_>) {
        if newer.is_zeroing() {
            self.zero_page();
        }
        let (mut position, mut previous_offset) = (1, 0);
        for (offset, run) in newer.runs() {
            // Ascending runs take one scan in all.
            let start = if offset >= previous_offset { position } else { 1 };
            (position, previous_offset) = (self.write_from(start, offset, run), offset);
        }
    }

    /// Adds a write of `bytes` at `offset`. Panics if it ends past the page.
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.write_from(1, offset, bytes);
    }

    /// As [`Self::write`], if the runs encoded before `position` end before `offset`. Returns the
    /// position of the run that has the write.
    #[inline]
    fn write_from(&mut self, position: usize, offset: usize, bytes: &[u8]) -> usize {
        let end = offset + bytes.len();
        assert!(end <= PAGE_SIZE, "write ends at {end}, past the page");
        if bytes.is_empty() {
            return position;
        }
        // `replaced` spans the encodings of the runs that overlap or touch the write.
        let mut replaced = position..position;
        let (mut prefix_bytes, mut suffix_bytes) = (0, 0);
        let mut rest = &self.0[position..];
        while let Some((run_offset, run)) = split_run(&mut rest) {
            let run_end = run_offset + run.len();
            let body = replaced.end + RUN_HEADER_BYTES;
            if run_offset > end {
                break;
            } else if run_offset <= offset && end <= run_end {
                let start = body + offset - run_offset;
                self.0[start..start + bytes.len()].copy_from_slice(bytes);
                return replaced.end;
            }
            replaced.end = body + run.len();
            if run_end < offset {
                replaced.start = replaced.end;
            } else if run_offset < offset {
                prefix_bytes = offset - run_offset;
            } else if run_end > end {
                suffix_bytes = run_end - end;
            }
        }
        // The merged run keeps the first run's prefix in position. The last run's suffix moves
        // together with the later runs.
        let body = replaced.start + RUN_HEADER_BYTES;
        let written = body + prefix_bytes..body + prefix_bytes + bytes.len();
        let moved = replaced.end - suffix_bytes..self.0.len();
        let patch_bytes = written.end + moved.len();
        self.0.resize(patch_bytes.max(self.0.len()), 0);
        self.0.copy_within(moved, written.end);
        self.0.truncate(patch_bytes);
        let mut header = &mut self.0[replaced.start..body];
        header.put_u16_le((offset - prefix_bytes) as u16);
        header.put_u16_le((prefix_bytes + bytes.len() + suffix_bytes) as u16);
        self.0[written].copy_from_slice(bytes);
        replaced.start
    }
}

/// The [`Redo`] of the bundled engine, whose page records are encoded patches.
#[derive(Clone, Copy, Debug, Default)]
pub struct PatchRedo;

impl Redo for PatchRedo {
    fn is_bytewise(&self) -> bool {
        true
    }

    fn overwrites_range(&self, record: &[u8], range: Range<usize>) -> bool {
        let covers_range = |(offset, run): (usize, &[u8])| {
            offset <= range.start && range.end <= offset + run.len()
        };
        PatchView::parse(record)
            .is_ok_and(|patch| patch.is_zeroing() || patch.runs().any(covers_range))
    }

    fn predict_range(&self, record: &[u8]) -> Range<usize> {
        let first_run = record.get(1..).and_then(|mut runs| split_run(&mut runs));
        first_run.map_or(0..0, |(offset, run)| offset..offset + run.len())
    }

    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()> {
        let patch = PatchView::parse(record)?;
        if patch.is_zeroing() {
            page.write(0, &[0; PAGE_SIZE]);
        }
        for (offset, run) in patch.runs() {
            page.write(offset, run);
        }
        Ok(())
    }
}
