//! Shards, and the part of the log that one shard needs.
//!
//! An encoded [`ShardBatch`] is a sequence of entries, whose integers are all varints. Each starts
//! with `distance << 2 | kind`, where `distance` is its LSN less the previous entry's.
//!
//! | Kind | Fields |
//! |---|---|
//! | Page (0) | Page, length, patch |
//! | Discard (1) | First page, count |
//! | Horizon (2) | The horizon of a retention record |

use std::ops::Range;

use bytes::Bytes;
use prost::encoding::{decode_varint, encode_varint};

use crate::{Error, LogBatch, Lsn, PageId, PageRange, PatchView, Record, Result};

/// Consecutive pages on one shard, so that the misses of one read usually share a message.
const STRIPE_PAGES: u64 = 64;

const PAGE: u64 = 0;
const DISCARD: u64 = 1;
const HORIZON: u64 = 2;
const KIND_BITS: u32 = 2;

/// One of the `count` shards of a page service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    /// The shard's number, below `count`.
    pub index: u32,
    /// The number of shards.
    pub count: u32,
}

/// Returns the index of the shard that holds `page`. Stored data depends on this function.
pub fn locate_shard(page: PageId, shard_count: u32) -> u32 {
    // Hashing keeps strided layouts, such as one account every 24 pages, off a single shard.
    let hash = (page.0 / STRIPE_PAGES).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    ((hash * u64::from(shard_count)) >> 32) as u32
}

/// One part of a record. A commit's discards come before its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardEntry<'a> {
    /// A page of the shard and its encoded patch, which [`PatchView::parse`] accepts.
    Page(PageId, &'a [u8]),
    /// A discarded range, which need not have a page of the shard.
    Discard(PageRange),
    /// The horizon of a retention record.
    Horizon(Lsn),
}

impl<'a> ShardEntry<'a> {
    fn encode(self, distance: u64, output: &mut Vec<u8>) {
        let (kind, fields, patch): (_, &[u64], &[u8]) = match self {
            Self::Page(page, patch) => (PAGE, &[page.0, patch.len() as u64], patch),
            Self::Discard(range) => (DISCARD, &[range.first.0, range.count], &[]),
            Self::Horizon(horizon) => (HORIZON, &[horizon.0], &[]),
        };
        encode_varint(distance << KIND_BITS | kind, output);
        fields.iter().for_each(|field| encode_varint(*field, output));
        output.extend_from_slice(patch);
    }

    /// Removes the first entry of `rest`, and returns it with its LSN.
    pub fn split_first(rest: &mut &'a [u8], previous_lsn: Lsn) -> Option<(Lsn, Self)> {
        let mut read_field = || decode_varint(rest).ok();
        let (header, first) = (read_field()?, read_field()?);
        let entry = match header & ((1 << KIND_BITS) - 1) {
            PAGE => {
                let length = read_field()?.try_into().ok()?;
                Self::Page(PageId(first), rest.split_off(..length)?)
            }
            DISCARD => Self::Discard(PageRange { first: PageId(first), count: read_field()? }),
            HORIZON => Self::Horizon(Lsn(first)),
            _ => return None,
        };
        Some((Lsn(previous_lsn.0.checked_add(header >> KIND_BITS)?), entry))
    }
}

/// Visits each entry of `batch`, with the indexes of the shards that need it and its record's LSN.
fn visit_entries(
    batch: &LogBatch,
    shard_count: u32,
    mut visit: impl FnMut(Range<usize>, Lsn, ShardEntry<'_>) -> Result<()>,
) -> Result<()> {
    for record in batch.records() {
        match record? {
            (lsn, Record::Commit(commit)) => {
                for range in commit.discards() {
                    visit(0..shard_count as usize, lsn, ShardEntry::Discard(range))?;
                }
                for (page, patch) in commit.pages() {
                    let index = locate_shard(page, shard_count) as usize;
                    visit(index..index + 1, lsn, ShardEntry::Page(page, patch))?;
                }
            }
            (lsn, Record::Retention(retention)) => {
                visit(0..shard_count as usize, lsn, ShardEntry::Horizon(retention.horizon))?;
            }
            (_, Record::Epoch(_)) => {}
        }
    }
    Ok(())
}

/// Every change to one shard's pages in `(after_lsn, through_lsn]`, with every discard and
/// retention record (invariant 6). Its entries are valid, and may be none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardBatch {
    after_lsn: Lsn,
    through_lsn: Lsn,
    /// The LSN from which the first entry's distance counts. At most `after_lsn`.
    base_lsn: Lsn,
    bytes: Bytes,
}

impl ShardBatch {
    /// Parses `batch` once, and returns the part of each of `shard_count` shards, by index.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if a record is invalid.
    pub fn split_log(batch: &LogBatch, shard_count: u32) -> Result<Vec<Self>> {
        Self::split_batches(batch.start_lsn, batch.bytes.len(), [batch], shard_count)
    }

    /// As [`Self::split_log`], for the adjacent `batches` from `after_lsn`, of about `log_bytes` in all.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if a record is invalid.
    pub fn split_batches<'a>(
        after_lsn: Lsn,
        log_bytes: usize,
        batches: impl IntoIterator<Item = &'a LogBatch>,
        shard_count: u32,
    ) -> Result<Vec<Self>> {
        let capacity = log_bytes / shard_count as usize;
        let mut through_lsn = after_lsn;
        let mut outputs: Vec<_> =
            (0..shard_count).map(|_| (after_lsn, Vec::with_capacity(capacity))).collect();
        for batch in batches {
            assert_eq!(batch.start_lsn, through_lsn, "the batches are adjacent");
            through_lsn = batch.end_lsn();
            visit_entries(batch, shard_count, |indexes, lsn, entry| {
                for (previous_lsn, output) in &mut outputs[indexes] {
                    entry.encode(lsn.0 - std::mem::replace(previous_lsn, lsn).0, output);
                }
                Ok(())
            })?;
        }
        let create_batch = |(_, bytes): (Lsn, Vec<u8>)| Self {
            after_lsn,
            through_lsn,
            base_lsn: after_lsn,
            bytes: bytes.into(),
        };
        Ok(outputs.into_iter().map(create_batch).collect())
    }

    /// Passes the encoded part of `batch` for `shard` to `write_chunk`, in chunks of about
    /// `chunk_bytes`. The last may be empty.
    ///
    /// # Errors
    ///
    /// As for [`Self::split_log`], and any error of `write_chunk`.
    pub fn encode_in_chunks(
        batch: &LogBatch,
        shard: Shard,
        chunk_bytes: usize,
        mut write_chunk: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut previous_lsn, mut chunk) = (batch.start_lsn, Vec::new());
        visit_entries(batch, shard.count, |indexes, lsn, entry| {
            if indexes.contains(&(shard.index as usize)) {
                if chunk.len() >= chunk_bytes {
                    write_chunk(&chunk)?;
                    chunk.clear();
                }
                entry.encode(lsn.0 - std::mem::replace(&mut previous_lsn, lsn).0, &mut chunk);
            }
            Ok(())
        })?;
        write_chunk(&chunk)
    }

    /// Validates the result of [`Self::into_encoded`].
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if an entry is malformed or outside `(after_lsn, through_lsn]`.
    pub fn decode(after_lsn: Lsn, through_lsn: Lsn, bytes: Bytes) -> Result<Self> {
        let corrupt =
            || Error::Corrupt(format!("malformed shard batch for ({after_lsn}, {through_lsn}]"));
        let (mut rest, mut lsn) = (&bytes[..], after_lsn);
        while !rest.is_empty() {
            let entry;
            (lsn, entry) = ShardEntry::split_first(&mut rest, lsn)
                .filter(|(lsn, _)| *lsn > after_lsn)
                .ok_or_else(corrupt)?;
            if let ShardEntry::Page(_, patch) = entry {
                u16::try_from(patch.len()).map_err(|_| corrupt())?;
                PatchView::parse(patch)?;
            }
        }
        if lsn > through_lsn {
            return Err(corrupt());
        }
        Ok(Self { after_lsn, through_lsn, base_lsn: after_lsn, bytes })
    }

    /// Returns the arguments of [`Self::decode`]. Panics after [`Self::skip_through`].
    pub fn into_encoded(self) -> (Lsn, Lsn, Bytes) {
        assert_eq!(self.base_lsn, self.after_lsn, "the batch has lost its first entries");
        (self.after_lsn, self.through_lsn, self.bytes)
    }

    /// Returns the exclusive start of the interval.
    pub fn after_lsn(&self) -> Lsn {
        self.after_lsn
    }

    /// Returns the inclusive end of the interval, which is the LSN of a record.
    pub fn through_lsn(&self) -> Lsn {
        self.through_lsn
    }

    /// Returns the length of the encoded entries.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns each entry with the LSN of its record, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = (Lsn, ShardEntry<'_>)> {
        let (mut rest, mut previous_lsn) = (&self.bytes[..], self.base_lsn);
        std::iter::from_fn(move || {
            ShardEntry::split_first(&mut rest, previous_lsn).inspect(|entry| previous_lsn = entry.0)
        })
    }

    /// Returns `patch`, which must be from [`Self::entries`], without copying it.
    pub fn share_patch(&self, patch: &[u8]) -> Bytes {
        self.bytes.slice_ref(patch)
    }

    /// Removes the part of the interval that is at or below `lsn`.
    pub fn skip_through(&mut self, lsn: Lsn) {
        self.after_lsn = lsn.clamp(self.after_lsn, self.through_lsn);
        if self.after_lsn == self.through_lsn {
            return self.bytes.clear();
        }
        let (mut rest, mut skipped_bytes) = (&self.bytes[..], 0);
        while let Some((entry_lsn, _)) = ShardEntry::split_first(&mut rest, self.base_lsn)
            && entry_lsn <= lsn
        {
            (self.base_lsn, skipped_bytes) = (entry_lsn, self.bytes.len() - rest.len());
        }
        self.bytes = self.bytes.slice(skipped_bytes..);
    }
}
