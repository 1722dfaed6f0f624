//! The content of a commit under the write lock, in the encoding that is sent to the primary.
//!
//! Each entry is a kind byte and a little-endian `u64` page. A write continues with a `u32` offset, a
//! `u32` length and the bytes, and a discard with a `u64` count.

use bytes::{Buf, BufMut};

use crate::{Error, PAGE_SIZE, PageId, PageRange, Result};

const WRITE: u8 = 1;
const DISCARD: u8 = 2;

/// Writes and discards, which apply in order. The primary validates their ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageWrites(Vec<u8>);

/// A validated entry of [`PageWrites`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageWrite<'a> {
    /// Stores bytes.
    Write {
        /// The changed page.
        page: PageId,
        /// The byte offset in the page.
        offset: usize,
        /// At least one byte.
        bytes: &'a [u8],
    },
    /// Changes every page of a range to zeros.
    Discard(PageRange),
}

impl PageWrites {
    /// Adds a write of at least one byte.
    pub fn write_bytes(&mut self, page: PageId, offset: usize, bytes: &[u8]) {
        self.0.put_u8(WRITE);
        self.0.put_u64_le(page.0);
        self.0.put_u32_le(offset.try_into().unwrap_or(u32::MAX));
        self.0.put_u32_le(bytes.len().try_into().unwrap_or(u32::MAX));
        self.0.put_slice(bytes);
    }

    /// Adds a discard of at least one page.
    pub fn discard_pages(&mut self, range: PageRange) {
        self.0.put_u8(DISCARD);
        self.0.put_u64_le(range.first.0);
        self.0.put_u64_le(range.count);
    }

    /// Removes every entry, and keeps the allocation.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Returns whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl<'a> PageWrite<'a> {
    /// Removes the first entry from `encoding`, for a database of `page_count` pages.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if it is malformed, is empty, or ends past its page or the database.
    pub fn split_first(encoding: &mut &'a [u8], page_count: u64) -> Result<Self> {
        let entry = Self::parse(encoding)
            .ok_or_else(|| Error::Invalid("the commit's writes are malformed".into()))?;
        let reason = match entry {
            Self::Write { page, .. } if page.0 >= page_count => {
                format!("page={page} is not below page_count={page_count}")
            }
            Self::Write { offset, bytes, .. }
                if bytes.is_empty() || offset + bytes.len() > PAGE_SIZE =>
            {
                let length = bytes.len();
                format!("offset={offset} length={length} is empty or ends past {PAGE_SIZE} bytes")
            }
            Self::Discard(PageRange { first, count })
                if count == 0 || first.0.checked_add(count).is_none_or(|end| end > page_count) =>
            {
                format!("page={first} count={count} is empty or ends past page_count={page_count}")
            }
            _ => return Ok(entry),
        };
        Err(Error::Invalid(reason))
    }

    fn parse(encoding: &mut &'a [u8]) -> Option<Self> {
        let kind = encoding.try_get_u8().ok()?;
        let page = PageId(encoding.try_get_u64_le().ok()?);
        match kind {
            WRITE => {
                let offset = encoding.try_get_u32_le().ok()? as usize;
                let length = encoding.try_get_u32_le().ok()? as usize;
                Some(Self::Write { page, offset, bytes: encoding.split_off(..length)? })
            }
            DISCARD => {
                let count = encoding.try_get_u64_le().ok()?;
                Some(Self::Discard(PageRange { first: page, count }))
            }
            _ => None,
        }
    }
}
