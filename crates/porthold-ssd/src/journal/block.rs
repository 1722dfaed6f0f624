//! A block of the journal: CRC-32C of the rest (4), length (4), the previous block's id (8), its own id (8),
//! the position's epoch id (8) and LSN (8), the spent write budget (8), and entries.

use bytes::{Buf, BufMut};
use porthold_core::{EpochId, LogPosition, Lsn};

use crate::format::{verify_checksum, write_checksum};
use crate::layout::BLOCK_BYTES;

pub(super) const HEADER_BYTES: usize = 48;

/// Identifies the successor of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BlockAddress {
    /// The journal's bytes before the block, over all passes through the ring.
    pub offset: u64,
    pub previous_id: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Block<'a> {
    pub id: u64,
    /// With this block, the store has every change through this position and no later one.
    pub position: LogPosition,
    pub spent_bytes: u64,
    pub entries: &'a [u8],
}

impl Block<'_> {
    /// Returns its length on the disk.
    pub fn count_bytes(&self) -> usize {
        (HEADER_BYTES + self.entries.len()).next_multiple_of(BLOCK_BYTES)
    }

    pub fn get_successor(&self, address: BlockAddress) -> BlockAddress {
        BlockAddress { offset: address.offset + self.count_bytes() as u64, previous_id: self.id }
    }

    pub fn encode(&self, address: BlockAddress) -> Vec<u8> {
        let length = HEADER_BYTES + self.entries.len();
        let mut output = Vec::with_capacity(length);
        output.put_u32_le(0);
        output.put_u32_le(length as u32);
        output.put_u64_le(address.previous_id);
        output.put_u64_le(self.id);
        output.put_u64_le(self.position.epoch_id.0);
        output.put_u64_le(self.position.lsn.0);
        output.put_u64_le(self.spent_bytes);
        output.put_slice(self.entries);
        write_checksum(&mut output);
        output
    }
}

pub(crate) enum BlockStatus<'a> {
    Complete(Block<'a>),
    /// The input ends before the block and its padding do.
    Incomplete,
    /// The run of linked blocks has ended.
    Invalid,
}

/// Parses the block at `address`, which `input` starts with. No block is longer than `max_length`.
pub(crate) fn parse_block(
    input: &[u8],
    address: BlockAddress,
    max_length: usize,
) -> BlockStatus<'_> {
    let Some(mut fields) = input.get(4..HEADER_BYTES) else { return BlockStatus::Incomplete };
    let length = fields.get_u32_le() as usize;
    if fields.get_u64_le() != address.previous_id || !(HEADER_BYTES..=max_length).contains(&length)
    {
        return BlockStatus::Invalid;
    }
    if input.len() < length.next_multiple_of(BLOCK_BYTES) {
        return BlockStatus::Incomplete;
    }
    if verify_checksum(&input[..length]).is_none() {
        return BlockStatus::Invalid;
    }
    BlockStatus::Complete(Block {
        id: fields.get_u64_le(),
        position: LogPosition {
            epoch_id: EpochId(fields.get_u64_le()),
            lsn: Lsn(fields.get_u64_le()),
        },
        spent_bytes: fields.get_u64_le(),
        entries: &input[HEADER_BYTES..length],
    })
}
