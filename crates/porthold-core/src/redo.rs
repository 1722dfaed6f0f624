//! How a log record changes one page.

use std::ops::Range;

use crate::{Lsn, PageId, PageRange, Result};

/// Applies an engine's page records.
pub trait Redo: Send + Sync + 'static {
    /// Applies one `record` to one `page`. The result must depend on nothing else.
    ///
    /// # Errors
    ///
    /// Returns an error if `record` is malformed. The caller then discards the image.
    fn apply(&self, record: &[u8], page: &mut dyn PageMut) -> Result<()>;

    /// Returns whether the new value of each byte depends only on the record and on that byte's old
    /// value. A commit's miss can then fetch and roll forward only the bytes that it reads.
    fn is_bytewise(&self) -> bool {
        false
    }

    /// Returns whether `record` sets every byte of `range`, whatever the page held. If the redo
    /// [is bytewise](Self::is_bytewise), a commit then reads recently written bytes with no fetch.
    fn overwrites_range(&self, _record: &[u8], _range: Range<usize>) -> bool {
        false
    }

    /// Returns a range of the page that `record` probably changes, which replay then prefetches
    /// into the processor's cache. A wrong answer costs only time.
    fn predict_range(&self, _record: &[u8]) -> Range<usize> {
        0..0
    }
}

/// A page image being changed. The cache saves the previous contents of each modified range, so
/// narrow ranges make older versions cheaper to keep.
pub trait PageMut {
    /// Returns the whole image.
    fn as_bytes(&self) -> &[u8];

    /// Returns `range` of the image for writing. Panics if it is out of bounds.
    fn modify(&mut self, range: Range<usize>) -> &mut [u8];

    /// Overwrites the image from `offset` with `bytes`. Panics if they are out of bounds. In the
    /// cache this is faster than [`Self::modify`], which lends a copy of the range.
    fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.modify(offset..offset + bytes.len()).copy_from_slice(bytes);
    }
}

impl PageMut for &mut [u8] {
    fn as_bytes(&self) -> &[u8] {
        self
    }

    fn modify(&mut self, range: Range<usize>) -> &mut [u8] {
        &mut self[range]
    }
}

/// One part of a durable log record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    /// Applies `record` to `page` through [`Redo`].
    Page {
        /// The LSN of the log record.
        lsn: Lsn,
        /// The changed page.
        page: PageId,
        /// The input of [`Redo::apply`].
        record: &'a [u8],
    },
    /// Changes every page of `range` to zeros. Precedes the page changes that have the same LSN.
    Discard {
        /// The LSN of the log record.
        lsn: Lsn,
        /// The discarded pages.
        range: PageRange,
    },
}

impl Change<'_> {
    /// Returns the page of a page change.
    pub fn page(&self) -> Option<PageId> {
        match *self {
            Self::Page { page, .. } => Some(page),
            Self::Discard { .. } => None,
        }
    }

    /// Returns the LSN of the log record.
    pub fn lsn(&self) -> Lsn {
        match *self {
            Self::Page { lsn, .. } | Self::Discard { lsn, .. } => lsn,
        }
    }
}
