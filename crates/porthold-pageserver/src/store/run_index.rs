//! The index at the end of a run file, which stays in memory. `docs/internals/file-formats.md` has the layout.

use std::ops::Range;

use bytes::{Buf, BufMut, TryGetError};
use porthold_core::{
    BloomFilter, EpochId, Error, FileFormat, Lineage, LogPosition, Lsn, PageId, Result,
};
use porthold_protocol::log_codec::{decode_epochs, encode_epochs};

use super::discards::{AlignedRange, SortedDiscards};

/// The largest checkpoint, the entries that it allows, and one more entry fit well within this.
const MAX_BLOCK_BYTES: u32 = 1 << 20;
const PART_BYTES: usize = 16 << 10;

/// The page and LSN of a block's first entry.
pub(super) type BlockKey = (PageId, Lsn);

#[derive(Clone, Copy, Debug)]
pub(super) struct BlockLocation {
    pub offset: u64,
    pub length: u32,
    /// Kept apart from the block, so that a misplaced or stale block fails it too.
    pub checksum: u32,
}

impl BlockLocation {
    pub fn get_range(self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }
}

#[derive(Debug)]
pub(super) struct RunIndex {
    pub shard: u32,
    pub shard_count: u32,
    /// The run holds the shard's changes in `(start_lsn, end_lsn]`.
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// Versions below this LSN may have been folded. At most `end_lsn`.
    pub horizon: Lsn,
    /// The epochs from `start_lsn`, or from `horizon` in the first run, to `end_lsn` (invariant 12).
    pub lineage: Lineage,
    /// If set, the run omits changes that are overwritten between `end_lsn` and this position. It is
    /// then correct only in a chain that reaches the position, and only for reads at or above it.
    pub required_end: Option<LogPosition>,
    pub page_count: u64,
    /// The size of each page's first entry, summed: an estimate of the run's size once folded.
    pub folded_bytes: u64,
    pub block_keys: Vec<BlockKey>,
    pub block_locations: Vec<BlockLocation>,
    pub filter: BloomFilter,
    pub discards: SortedDiscards,
}

impl RunIndex {
    /// Returns the offset of the end of the last block.
    pub fn get_blocks_end(&self) -> u64 {
        let last = self.block_locations.last();
        last.map_or(FileFormat::HEADER_BYTES as u64, |block| block.get_range().end)
    }

    /// Returns the memory that the block list, the filter and the discards take.
    pub fn count_memory_bytes(&self) -> u64 {
        let block_bytes =
            size_of_val(&self.block_keys[..]) + size_of_val(&self.block_locations[..]);
        (block_bytes + size_of_val(&self.filter.words[..]) + self.discards.count_memory_bytes())
            as u64
    }

    /// Returns the oldest version of the file format that can hold this index.
    pub fn get_version(&self) -> u32 {
        if self.required_end.is_some() { 4 } else { 3 }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let append_part = |part: &[u8]| {
            bytes.extend(part);
            Ok(())
        };
        self.encode_in_parts(append_part).expect("appending cannot fail");
        bytes
    }

    /// Passes the encoding to `write_part`, so that a large index is never in memory twice.
    pub fn encode_in_parts(&self, mut write_part: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut write_if_full = |output: &mut Vec<u8>| -> Result<()> {
            if output.len() >= PART_BYTES {
                write_part(output)?;
                output.clear();
            }
            Ok(())
        };
        let mut output = Vec::new();
        let epochs = encode_epochs(&self.lineage);
        output.put_u32_le(epochs.len() as u32);
        output.put_slice(&epochs);
        if let Some(end) = self.required_end {
            output.put_u64_le(end.lsn.0);
            output.put_u64_le(end.epoch_id.0);
        }
        output.put_u32_le(self.shard);
        output.put_u32_le(self.shard_count);
        for field in [self.start_lsn.0, self.end_lsn.0, self.horizon.0] {
            output.put_u64_le(field);
        }
        output.put_u64_le(self.page_count);
        output.put_u64_le(self.folded_bytes);
        output.put_u64_le(self.block_keys.len() as u64);
        for ((page, lsn), location) in self.block_keys.iter().zip(&self.block_locations) {
            output.put_u64_le(page.0);
            output.put_u64_le(lsn.0);
            output.put_u32_le(location.length);
            output.put_u32_le(location.checksum);
            write_if_full(&mut output)?;
        }
        output.put_u64_le(self.filter.words.len() as u64);
        for word in &self.filter.words {
            output.put_u64_le(*word);
            write_if_full(&mut output)?;
        }
        for (range, lsn) in self.discards.iter() {
            output.put_u8(range.level);
            output.put_u64_le(range.index);
            output.put_u64_le(lsn.0);
            write_if_full(&mut output)?;
        }
        write_part(&output)
    }

    pub fn decode(bytes: &[u8], version: u32) -> Result<Self> {
        let describe_malformed =
            || Error::Corrupt(format!("malformed index of {} bytes", bytes.len()));
        let (mut index, rest) =
            Self::decode_fields(bytes, version).map_err(|_| describe_malformed())?;
        let (discards, rest) = rest.as_chunks::<17>();
        if discards.iter().any(|fields| fields[0] >= 64) {
            return Err(describe_malformed());
        }
        index.discards = SortedDiscards::from_iter(discards.iter().map(|fields| {
            let mut fields = &fields[..];
            let range = AlignedRange { level: fields.get_u8(), index: fields.get_u64_le() };
            (range, Lsn(fields.get_u64_le()))
        }));
        let is_valid = rest.is_empty()
            && index.start_lsn < index.end_lsn
            && index.horizon <= index.end_lsn
            && !index.filter.words.is_empty()
            && index.block_keys.is_sorted()
            && index.block_locations.iter().all(|block| block.length <= MAX_BLOCK_BYTES);
        if is_valid { Ok(index) } else { Err(describe_malformed()) }
    }

    /// Decodes everything but the discards, and returns their bytes.
    fn decode_fields(mut bytes: &[u8], version: u32) -> Result<(Self, &[u8]), TryGetError> {
        let requested = if version == 1 { 0 } else { bytes.try_get_u32_le()? as usize };
        let available = bytes.len();
        let epochs = bytes.split_off(..requested).ok_or(TryGetError { requested, available })?;
        let mut required_end = None;
        if version >= 4 {
            let (lsn, epoch_id) = (Lsn(bytes.try_get_u64_le()?), EpochId(bytes.try_get_u64_le()?));
            required_end = Some(LogPosition { epoch_id, lsn });
        }
        let mut index = Self {
            required_end,
            lineage: decode_epochs(epochs),
            shard: bytes.try_get_u32_le()?,
            shard_count: bytes.try_get_u32_le()?,
            start_lsn: Lsn(bytes.try_get_u64_le()?),
            end_lsn: Lsn(bytes.try_get_u64_le()?),
            horizon: Lsn(bytes.try_get_u64_le()?),
            page_count: bytes.try_get_u64_le()?,
            folded_bytes: bytes.try_get_u64_le()?,
            block_keys: Vec::new(),
            block_locations: Vec::new(),
            filter: BloomFilter { words: Vec::new() },
            discards: SortedDiscards::default(),
        };
        for _ in 0..bytes.try_get_u64_le()? {
            index.block_keys.push((PageId(bytes.try_get_u64_le()?), Lsn(bytes.try_get_u64_le()?)));
            let (length, checksum) = (bytes.try_get_u32_le()?, bytes.try_get_u32_le()?);
            let offset = index.get_blocks_end();
            index.block_locations.push(BlockLocation { offset, length, checksum });
        }
        for _ in 0..bytes.try_get_u64_le()? {
            index.filter.words.push(bytes.try_get_u64_le()?);
        }
        Ok((index, bytes))
    }
}
