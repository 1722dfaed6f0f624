//! A run: an immutable file of the changes in one interval of the log, sorted by page and LSN.
//!
//! Each block starts with a checkpoint of its first page's entries in earlier blocks, so one block
//! answers for the whole run.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut};
use porthold_core::{Error, FileFormat, Lsn, PageId, PatchView, Result, compute_checksum};
use porthold_server::read_cached;

use super::ShardIdentity;
use super::entry::visit_patches;
use super::run_index::RunIndex;

pub(super) const RUN_FORMAT: FileFormat = FileFormat { magic: *b"PORTPRUN", version: 3 };
/// The `u64` offset of the index, its `u32` checksum, and a `u32` checksum of those two.
const TRAILER_BYTES: u64 = 16;

/// Whether a read may wait for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoMode {
    /// It may.
    Blocking,
    /// It fails unless the data is in the kernel's page cache.
    CachedOnly,
}

#[derive(Debug)]
pub(crate) struct Run {
    file: File,
    pub(super) index: RunIndex,
    pub size_bytes: u64,
    /// Set once a block has failed to read or verify.
    pub(super) is_damaged: AtomicBool,
    /// Set while a merge has this run as an input.
    pub(super) is_merging: AtomicBool,
}

impl Run {
    pub(super) fn new(file: File, index: RunIndex, size_bytes: u64) -> Self {
        Self { file, index, size_bytes, is_damaged: false.into(), is_merging: false.into() }
    }

    /// Loads and verifies the index of `file`. Blocks are verified when they are read.
    ///
    /// Fails with `Corrupt` if the file is damaged, and `Invalid` if it is not of this shard.
    pub(super) fn load(file: File, identity: ShardIdentity) -> Result<Self> {
        let size_bytes = file.metadata().map_err(describe_unreadable)?.len();
        let read_range = |start: u64, end: u64| {
            let mut bytes = vec![0; end.saturating_sub(start) as usize];
            file.read_exact_at(&mut bytes, start).map(|()| bytes).map_err(describe_unreadable)
        };
        let header = read_range(0, FileFormat::HEADER_BYTES as u64)?;
        let format = RUN_FORMAT.select_version(&header);
        format.check_header(&header, identity.database)?;
        let index_end = size_bytes - TRAILER_BYTES;
        let trailer = read_range(index_end, size_bytes)?;
        let mut fields = &trailer[..];
        let (index_offset, checksum) = (fields.get_u64_le(), fields.get_u32_le());
        // Checked first, so that a damaged offset never sizes an allocation.
        if trailer != encode_trailer(index_offset, checksum) {
            return Err(Error::Corrupt("trailer checksum mismatch".into()));
        }
        let index_bytes = read_range(index_offset, index_end)?;
        if compute_checksum(&index_bytes) != checksum {
            return Err(Error::Corrupt("index checksum mismatch".into()));
        }
        let index = RunIndex::decode(&index_bytes, format.version)?;
        if (index.shard, index.shard_count) != (identity.shard, identity.shard_count) {
            return Err(Error::Invalid(format!(
                "file holds shard {} of {}, expected shard {} of {}",
                index.shard, index.shard_count, identity.shard, identity.shard_count
            )));
        }
        Ok(Self::new(file, index, size_bytes))
    }

    pub fn count_blocks(&self) -> usize {
        self.index.block_keys.len()
    }

    /// Reads raw bytes of the file, for a copy that the receiver verifies.
    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file.read_exact_at(buffer, offset).map_err(|error| self.mark_damaged(error))
    }

    /// Reads a block into `buffer` and verifies it. Returns false if `mode` prevented that.
    pub fn read_block(&self, block: usize, mode: IoMode, buffer: &mut Vec<u8>) -> Result<bool> {
        let location = self.index.block_locations[block];
        buffer.resize(location.length as usize, 0);
        if mode == IoMode::Blocking {
            self.read_bytes(location.offset, buffer)?;
        } else if !read_cached(&self.file, location.offset, buffer) {
            return Ok(false);
        }
        if compute_checksum(buffer) != location.checksum {
            return Err(self.mark_damaged(format!("checksum mismatch at {}", location.offset)));
        }
        Ok(true)
    }

    /// Returns the only block that can hold the last entry of `page` at or below `lsn`.
    pub(super) fn find_block(&self, page: PageId, lsn: Lsn) -> Option<usize> {
        self.index.block_keys.partition_point(|key| *key <= (page, lsn)).checked_sub(1)
    }

    fn mark_damaged(&self, cause: impl std::fmt::Display) -> Error {
        self.is_damaged.store(true, Relaxed);
        let RunIndex { start_lsn, end_lsn, .. } = self.index;
        Error::Corrupt(format!("run of LSNs {start_lsn} to {end_lsn}: {cause}"))
    }
}

/// A `u16` length, the checkpoint and the entries.
pub(super) struct Block<'a> {
    checkpoint: &'a [u8],
    pub entries: &'a [u8],
}

impl<'a> Block<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self> {
        let length = bytes.try_get_u16_le().ok();
        let parts = length.and_then(|length| bytes.split_at_checked(length.into()));
        let (checkpoint, entries) =
            parts.ok_or_else(|| Error::Corrupt("truncated block".into()))?;
        Ok(Self { checkpoint, entries })
    }

    /// Applies the run's entries of `page` through `lsn`, and returns the LSN of the last.
    pub fn apply(&self, page: PageId, lsn: Lsn, image: &mut [u8]) -> Result<Option<Lsn>> {
        if self.entries.starts_with(&page.0.to_le_bytes()) {
            PatchView::parse(self.checkpoint)?.apply_to_slice(0, image);
        }
        visit_patches(self.entries, page, lsn, |patch| patch.apply_to_slice(0, image))
    }
}

pub(super) fn encode_trailer(index_offset: u64, index_checksum: u32) -> Vec<u8> {
    let mut trailer = index_offset.to_le_bytes().to_vec();
    trailer.put_u32_le(index_checksum);
    trailer.put_u32_le(compute_checksum(&trailer));
    trailer
}

fn describe_unreadable(error: io::Error) -> Error {
    Error::Corrupt(format!("cannot read the file: {error}"))
}
