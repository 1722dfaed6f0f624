//! A run: an immutable file of the changes in one interval of the log, sorted by page and LSN.
//!
//! Each block starts with a checkpoint of its first page's entries in earlier blocks, so one block
//! answers for the whole run.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use porthold_core::{
    DatabaseId, Error, FileFormat, Lsn, PageId, PatchView, Result, compute_checksum,
};

use super::ShardIdentity;
use super::block_scanner::BlockScanner;
use super::entry::visit_patches;
use super::run_index::RunIndex;
use crate::disk::{AlignedBuffer, DiskReader, ImmutableFile};

pub(super) const RUN_FORMAT: FileFormat = FileFormat { magic: *b"PORTPRUN", version: 4 };
/// The `u64` offset of the index, its `u32` checksum, and a `u32` checksum of those two.
const TRAILER_BYTES: u64 = 16;
/// [`Run::verify_blocks`] reads about this much.
const VERIFIED_STEP_BYTES: u64 = 4 << 20;
/// It verifies at most this many blocks.
const VERIFIED_STEP_BLOCKS: usize = 512;

#[derive(Debug)]
pub(crate) struct Run {
    file: ImmutableFile,
    pub(super) index: RunIndex,
    pub size_bytes: u64,
    /// Set once a block is missing or has a wrong checksum, or has stayed unreadable.
    pub(super) is_damaged: AtomicBool,
    /// Set once the file's header, index or trailer is damaged. A merge restores them from `index`.
    pub(super) needs_rewrite: AtomicBool,
    /// The bytes of a read that had an I/O error, until [`Self::retry_failed_read`] reads them.
    failed_range: Mutex<Option<Range<u64>>>,
    /// Set while a merge has this run as an input.
    pub(super) is_merging: AtomicBool,
}

impl Run {
    pub(super) fn new(file: ImmutableFile, index: RunIndex, size_bytes: u64) -> Self {
        Self {
            file,
            index,
            size_bytes,
            is_damaged: false.into(),
            needs_rewrite: false.into(),
            failed_range: Mutex::default(),
            is_merging: false.into(),
        }
    }

    /// Loads and verifies the index of `file`. Blocks are verified when they are read.
    ///
    /// Fails with `Corrupt` if the file is damaged, `Unavailable` after an I/O error, and `Invalid`
    /// if it is not of this shard.
    pub(super) fn load(file: File, identity: ShardIdentity) -> Result<Self> {
        let size_bytes = file.metadata().map_err(describe_unreadable)?.len();
        let file = ImmutableFile::new(file, size_bytes);
        let (index_bytes, version) = read_index_bytes(&file, size_bytes, identity.database)?;
        let index = RunIndex::decode(&index_bytes, version)?;
        if (index.shard, index.shard_count) != (identity.shard, identity.shard_count) {
            return Err(Error::Invalid(format!(
                "file holds shard {} of {}, expected shard {} of {}",
                index.shard, index.shard_count, identity.shard, identity.shard_count
            )));
        }
        Ok(Self::new(file, index, size_bytes))
    }

    pub fn get_start_lsn(&self) -> Lsn {
        self.index.start_lsn
    }

    pub fn count_blocks(&self) -> usize {
        self.index.block_keys.len()
    }

    /// Reads raw bytes of the file, for a copy that the receiver verifies.
    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let range = offset..offset + buffer.len() as u64;
        self.file
            .read_exact_at(buffer, offset)
            .map_err(|error| self.record_read_error(range, error))
    }

    /// Verifies the header, index and trailer on the device.
    pub(super) fn verify_index(&self, database: DatabaseId) -> Result<()> {
        let outcome = read_index_bytes(&self.file, self.size_bytes, database);
        outcome.map(drop).inspect_err(|_| self.needs_rewrite.store(true, Relaxed))
    }

    /// Verifies some blocks on the device, from `first_block`, and returns the next block's index.
    pub fn verify_blocks(&self, first_block: usize) -> Result<usize> {
        let rest = &self.index.block_locations[first_block..];
        let start = rest[0].offset;
        let count = rest.partition_point(|block| block.offset < start + VERIFIED_STEP_BYTES);
        let blocks = &rest[..count.min(VERIFIED_STEP_BLOCKS)];
        let range = start..start + blocks.iter().map(|block| u64::from(block.length)).sum::<u64>();
        let bytes = self
            .file
            .read_uncached(range.clone())
            .map_err(|error| self.record_read_error(range, error))?;
        for (block, location) in (first_block..).zip(blocks) {
            let offset = (location.offset - start) as usize;
            self.verify_block(block, &bytes[offset..][..location.length as usize])?;
        }
        Ok(first_block + blocks.len())
    }

    /// Verifies every block on the device.
    pub fn verify_all_blocks(&self) -> Result<()> {
        let mut block = 0;
        while block < self.count_blocks() {
            block = self.verify_blocks(block)?;
        }
        Ok(())
    }

    /// Evicts the file from the kernel's cache, which may hold damage that the device does not, and
    /// verifies every block as fetches read it.
    pub(super) fn reload_all_blocks(&self) -> Result<()> {
        self.file.evict_from_cache();
        let mut scanner = BlockScanner::new(self, 0);
        while scanner.read_next_block()?.is_some() {}
        Ok(())
    }

    /// Returns whether a read had an I/O error, and no retry has succeeded.
    pub fn has_failed_read(&self) -> bool {
        self.failed_range.lock().is_some()
    }

    /// Repeats the read that had an I/O error.
    pub fn retry_failed_read(&self) -> io::Result<()> {
        let range = self.failed_range.lock().clone();
        range.map(|range| self.file.read_uncached(range)).transpose()?;
        *self.failed_range.lock() = None;
        Ok(())
    }

    /// An I/O error does not prove that the file is damaged.
    pub(super) fn record_read_error(&self, range: Range<u64>, error: io::Error) -> Error {
        if error.kind() == io::ErrorKind::UnexpectedEof {
            return self.mark_damaged(error);
        }
        self.failed_range.lock().get_or_insert(range);
        describe_unreadable(error)
    }

    /// Reads a block into `buffer` and verifies it. Blocks.
    pub fn read_block(&self, block: usize, buffer: &mut Vec<u8>) -> Result<()> {
        let location = self.index.block_locations[block];
        buffer.resize(location.length as usize, 0);
        self.read_bytes(location.offset, buffer)?;
        self.verify_block(block, buffer)
    }

    /// Reads a block and verifies it, or returns `None` if it is not in the kernel's page cache.
    pub fn read_cached_block(&self, block: usize) -> Result<Option<AlignedBuffer>> {
        let range = self.index.block_locations[block].get_range();
        let Some(bytes) = self.file.read_cached(range) else { return Ok(None) };
        self.verify_block(block, &bytes).map(|()| Some(bytes))
    }

    /// Reads a block that is not in the kernel's page cache, and verifies it.
    pub async fn read_device_block(
        &self,
        block: usize,
        disk: &DiskReader,
    ) -> Result<AlignedBuffer> {
        let range = self.index.block_locations[block].get_range();
        let outcome = disk.read_range(&self.file, range.clone()).await;
        let bytes = outcome.map_err(|error| self.record_read_error(range, error))?;
        self.verify_block(block, &bytes).map(|()| bytes)
    }

    pub(super) fn verify_block(&self, block: usize, bytes: &[u8]) -> Result<()> {
        let location = self.index.block_locations[block];
        if compute_checksum(bytes) != location.checksum {
            return Err(self.mark_damaged(format!("checksum mismatch at {}", location.offset)));
        }
        Ok(())
    }

    /// Returns the only block that can hold the last entry of `page` at or below `lsn`.
    pub(super) fn find_block(&self, page: PageId, lsn: Lsn) -> Option<usize> {
        self.index.block_keys.partition_point(|key| *key <= (page, lsn)).checked_sub(1)
    }

    /// Returns the size of what follows the blocks in the file.
    pub fn count_index_bytes(&self) -> u64 {
        self.size_bytes.saturating_sub(self.index.get_blocks_end())
    }

    pub fn mark_damaged(&self, cause: impl std::fmt::Display) -> Error {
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

    /// Calls `visit` with the run's patches of `page` through `lsn`, oldest first, and returns the
    /// LSN of the last.
    pub fn visit_patches(
        &self,
        page: PageId,
        lsn: Lsn,
        mut visit: impl FnMut(PatchView<'_>),
    ) -> Result<Option<Lsn>> {
        if self.entries.starts_with(&page.0.to_le_bytes()) {
            visit(PatchView::parse(self.checkpoint)?);
        }
        visit_patches(self.entries, page, lsn, visit)
    }
}

pub(super) fn encode_trailer(index_offset: u64, index_checksum: u32) -> Vec<u8> {
    let mut trailer = index_offset.to_le_bytes().to_vec();
    trailer.put_u32_le(index_checksum);
    trailer.put_u32_le(compute_checksum(&trailer));
    trailer
}

/// Verifies the header, index and trailer on the device. Returns the index and the file's version.
fn read_index_bytes(
    file: &ImmutableFile,
    size_bytes: u64,
    database: DatabaseId,
) -> Result<(AlignedBuffer, u32)> {
    let read_range = |range| file.read_uncached(range).map_err(describe_unreadable);
    let header = read_range(0..FileFormat::HEADER_BYTES as u64)?;
    let format = RUN_FORMAT.select_version(&header);
    format.check_header(&header, database)?;
    let index_end = size_bytes - TRAILER_BYTES;
    let trailer = read_range(index_end..size_bytes)?;
    let mut fields = &trailer[..];
    let (index_offset, checksum) = (fields.get_u64_le(), fields.get_u32_le());
    // Checked first, so that a damaged offset never sizes an allocation.
    if *trailer != encode_trailer(index_offset, checksum) {
        return Err(Error::Corrupt("trailer checksum mismatch".into()));
    }
    let index_bytes = read_range(index_offset..index_end)?;
    if compute_checksum(&index_bytes) != checksum {
        return Err(Error::Corrupt("index checksum mismatch".into()));
    }
    Ok((index_bytes, format.version))
}

fn describe_unreadable(error: io::Error) -> Error {
    let text = format!("cannot read the file: {error}");
    match error.kind() {
        io::ErrorKind::UnexpectedEof => Error::Corrupt(text),
        _ => Error::Unavailable(text),
    }
}
