//! One change to one page, as memtables and runs store it: `u64` page, `u64` LSN, `u16` length and
//! the patch.

use bytes::{Buf, BufMut};
use porthold_core::{Error, Lsn, PageId, Patch, PatchView, Result};

const HEADER_BYTES: usize = 18;
const MIN_CHECKPOINT_INTERVAL_BYTES: usize = 2048;

#[derive(Clone, Copy, Debug)]
pub(super) struct Entry<'a> {
    pub page: PageId,
    pub lsn: Lsn,
    /// An encoded patch, which is validated when it is used.
    pub patch: &'a [u8],
}

impl<'a> Entry<'a> {
    /// Removes the first entry of `bytes`, if there is one.
    pub fn split_first(bytes: &mut &'a [u8]) -> Result<Option<Self>> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let describe_truncated = || Error::Corrupt("truncated entry".into());
        let mut header = bytes.split_off(..HEADER_BYTES).ok_or_else(describe_truncated)?;
        let (page, lsn) = (PageId(header.get_u64_le()), Lsn(header.get_u64_le()));
        let patch = bytes.split_off(..header.get_u16_le().into()).ok_or_else(describe_truncated)?;
        Ok(Some(Self { page, lsn, patch }))
    }

    pub fn count_bytes(self) -> usize {
        HEADER_BYTES + self.patch.len()
    }

    pub fn encode(self, output: &mut Vec<u8>) {
        output.reserve(self.count_bytes());
        output.put_u64_le(self.page.0);
        output.put_u64_le(self.lsn.0);
        output.put_u16_le(self.patch.len().try_into().expect("a patch is under 64 KiB"));
        output.put_slice(self.patch);
    }

    /// Returns this change preceded by zeroing the page, with `scratch` holding the patch.
    pub fn prepend_zeroing(self, scratch: &'a mut Patch) -> Result<Self> {
        scratch.zero_page();
        scratch.fold(PatchView::parse(self.patch)?);
        Ok(Self { patch: scratch.view().as_bytes(), ..self })
    }
}

/// Calls `visit` with each patch of `page` at or below `lsn` in the sorted `entries`, oldest first,
/// and returns the LSN of the last.
pub(super) fn visit_patches(
    mut entries: &[u8],
    page: PageId,
    lsn: Lsn,
    mut visit: impl FnMut(PatchView<'_>),
) -> Result<Option<Lsn>> {
    let mut last_lsn = None;
    while let Some(entry) = Entry::split_first(&mut entries)?
        && (entry.page, entry.lsn) <= (page, lsn)
    {
        if entry.page == page {
            visit(PatchView::parse(entry.patch)?);
            last_lsn = Some(entry.lsn);
        }
    }
    Ok(last_lsn)
}

/// Returns whether `entry_bytes` of entries after `checkpoint` call for a new checkpoint.
///
/// A checkpoint folds a page's earlier entries into one patch. The interval bounds the work of a
/// read, however hot the page, and keeps checkpoints to about half the size of the entries.
pub(super) fn is_checkpoint_due(entry_bytes: usize, checkpoint: Option<&Patch>) -> bool {
    let checkpoint_bytes = checkpoint.map_or(0, |patch| patch.view().as_bytes().len());
    entry_bytes >= MIN_CHECKPOINT_INTERVAL_BYTES.max(2 * checkpoint_bytes)
}
