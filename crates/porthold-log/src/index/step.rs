//! The steps of a per-page read, and their fold.

use std::sync::Arc;

use bytes::Bytes;
use porthold_core::{Error, Lsn, PAGE_SIZE, Patch, PatchView, Result, compute_checksum};

use super::stored::{FileRange, IndexFile};
use crate::storage::{Position, Storage};

/// The most patches that a fold which may not block applies.
const MAX_INLINE_PATCHES: usize = 64;

/// A range of a page that holds every byte that a patch writes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Span {
    start: u16,
    end: u16,
}

impl Span {
    const WHOLE_PAGE: Self = Self { start: 0, end: PAGE_SIZE as u16 };

    pub fn new(patch: PatchView<'_>) -> Self {
        if patch.is_zeroing() {
            return Self::WHOLE_PAGE;
        }
        patch.runs().fold(Self { start: u16::MAX, end: 0 }, |span, (offset, run)| Self {
            start: span.start.min(offset as u16),
            end: span.end.max((offset + run.len()) as u16),
        })
    }

    pub fn to_bits(self) -> u32 {
        u32::from(self.start) << 16 | u32::from(self.end)
    }

    pub fn from_bits(bits: u32) -> Self {
        Self { start: (bits >> 16) as u16, end: bits as u16 }
    }

    /// The runs of a [`Patch`] are not adjacent, so one of them must cover the span.
    fn is_overwritten_by(self, newer: &Patch) -> bool {
        newer.view().runs().any(|(offset, run)| {
            offset <= self.start.into() && offset + run.len() >= self.end.into()
        })
    }
}

/// One change to a page, or the fold of several.
#[derive(Debug)]
pub(super) struct Step {
    pub lsn: Lsn,
    pub span: Span,
    pub source: PatchSource,
}

#[derive(Debug)]
pub(super) enum PatchSource {
    Memory(Bytes),
    IndexFile(Arc<IndexFile>, FileRange),
    Log { start: Position, length: u16, checksum: u32 },
}

impl Step {
    /// Creates the step for the folded `patch`, whose last change is at `lsn`.
    pub fn from_fold(lsn: Lsn, patch: Bytes) -> Self {
        Self { lsn, span: Span::WHOLE_PAGE, source: PatchSource::Memory(patch) }
    }

    pub fn from_discard(lsn: Lsn) -> Self {
        let mut patch = Patch::default();
        patch.zero_page();
        Self::from_fold(lsn, Bytes::copy_from_slice(patch.view().as_bytes()))
    }

    fn read_patch(&self, storage: &Storage, may_block: bool) -> Result<Bytes> {
        match self.source {
            PatchSource::Memory(ref bytes) => Ok(bytes.clone()),
            PatchSource::IndexFile(ref file, range) => {
                Ok(file.read_range(range, may_block)?.into())
            }
            PatchSource::Log { start, length, checksum } => {
                let lsn = self.lsn;
                let bytes = storage.read_slice(lsn, start, length.into(), may_block)?;
                if compute_checksum(&bytes) != checksum {
                    return Err(Error::Corrupt(format!("patch checksum mismatch at lsn={lsn}")));
                }
                Ok(bytes)
            }
        }
    }
}

/// Folds `steps`, which are newest first, without reading those that newer ones overwrite. Unless
/// `may_block`, it fails if that needs the disk or many patches.
pub(super) fn fold_steps<'a>(
    steps: impl Iterator<Item = &'a Step>,
    storage: &Storage,
    may_block: bool,
) -> Result<Patch> {
    // In this pass only the ranges of `folded` are right.
    let (mut folded, mut patches) = (Patch::default(), Vec::new());
    for step in steps {
        if step.span.is_overwritten_by(&folded) {
            continue;
        } else if patches.len() == MAX_INLINE_PATCHES && !may_block {
            return Err(Error::Unavailable(format!("patch_count exceeds {MAX_INLINE_PATCHES}")));
        }
        let bytes = step.read_patch(storage, may_block)?;
        folded.fold(PatchView::parse(&bytes)?);
        patches.push(bytes);
        if folded.view().is_zeroing() {
            break;
        }
    }
    // The oldest patch was folded last.
    for bytes in patches.iter().rev().skip(1) {
        folded.fold(PatchView::parse(bytes)?);
    }
    Ok(folded)
}
