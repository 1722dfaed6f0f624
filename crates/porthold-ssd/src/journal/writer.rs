//! Collects entries into blocks, and tracks which blocks a later process can reach.

use std::collections::VecDeque;

use bytes::Bytes;
use porthold_core::LogPosition;

use super::block::{Block, BlockAddress, HEADER_BYTES};
use super::entry::Entry;
use crate::budget::{WriteBudget, WritePurpose};
use crate::layout::Layout;

/// Bounds the blocks that wait for a slow disk.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const TARGET_BLOCK_BYTES: usize = 1 << 20;

pub(crate) struct SealedBlock {
    pub offset: u64,
    pub bytes: Bytes,
}

pub(crate) struct JournalWriter {
    capacity_bytes: u64,
    /// The open block.
    entries: Vec<u8>,
    address: BlockAddress,
    /// Of the last sealed block.
    position: LogPosition,
    /// The block after the last one that was lost.
    chain_start: BlockAddress,
    queue: VecDeque<SealedBlock>,
    queued_bytes: usize,
}

impl JournalWriter {
    /// Creates a journal that no block on the disk continues, because `previous_id` is new.
    pub fn new(layout: &Layout, previous_id: u64) -> Self {
        let address = BlockAddress { offset: 0, previous_id };
        Self {
            capacity_bytes: layout.journal_bytes,
            entries: Vec::new(),
            address,
            position: LogPosition::default(),
            chain_start: address,
            queue: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    pub fn get_max_block_bytes(&self) -> usize {
        MAX_QUEUED_BYTES.min(self.capacity_bytes as usize / 4)
    }

    /// Returns the address of the open block.
    pub fn get_address(&self) -> BlockAddress {
        self.address
    }

    /// Continues an earlier process's run of blocks, which starts at `chain_start`, at `address`.
    pub fn resume_chain(&mut self, chain_start: BlockAddress, address: BlockAddress) {
        self.chain_start = chain_start;
        self.address = address;
        self.append_entry(Entry::Resume { start_offset: chain_start.offset });
    }

    #[inline]
    pub fn append_entry(&mut self, entry: Entry<'_>) {
        entry.encode(&mut self.entries);
    }

    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn is_block_full(&self) -> bool {
        self.entries.len() >= TARGET_BLOCK_BYTES.min(self.get_max_block_bytes() / 4)
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    pub fn is_backlogged(&self) -> bool {
        self.queued_bytes > MAX_QUEUED_BYTES / 4
    }

    /// Ends the open block at `position`. It is lost if `budget` or the queue has no room for it.
    pub fn seal_block(&mut self, id: u64, position: LogPosition, budget: &mut WriteBudget) {
        let entries = std::mem::take(&mut self.entries);
        let spent_bytes = budget.get_spent_bytes();
        let block = Block { id, position, spent_bytes, entries: &entries };
        let address = self.address;
        self.address = block.get_successor(address);
        self.position = position;
        if HEADER_BYTES + entries.len() > self.get_max_block_bytes()
            || self.queued_bytes + block.count_bytes() > MAX_QUEUED_BYTES
            || !budget.allows_write(WritePurpose::Journal, block.count_bytes())
        {
            self.chain_start = self.address;
            return;
        }
        budget.charge_write(block.count_bytes());
        let bytes = Bytes::from(block.encode(address));
        self.queued_bytes += bytes.len();
        self.queue.push_back(SealedBlock { offset: address.offset, bytes });
    }

    pub fn pop_block(&mut self) -> Option<SealedBlock> {
        let block = self.queue.pop_front()?;
        self.queued_bytes -= block.bytes.len();
        Some(block)
    }

    /// Records that no earlier block leads to the open one, as after a failed write.
    pub fn break_chain(&mut self) {
        self.chain_start = self.address;
        self.queue.clear();
        self.queued_bytes = 0;
    }

    /// Forgets every entry, and makes the later blocks unreachable from the earlier ones.
    pub fn restart_chain(&mut self, previous_id: u64) {
        self.entries.clear();
        self.address.previous_id = previous_id;
        self.break_chain();
    }

    /// Returns whether a segment that was listed at `address` should be listed again, because that block is
    /// unreachable, over `max_age_bytes` old, or the ring is halfway to overwriting it.
    pub fn is_expiring(&self, address: BlockAddress, max_age_bytes: u64) -> bool {
        !self.is_within(address, max_age_bytes.min(self.capacity_bytes / 2))
    }

    /// Returns whether the blocks from `address` lead to the open one, and will for some time.
    pub fn is_reachable(&self, address: BlockAddress) -> bool {
        self.is_within(address, self.capacity_bytes / 4 * 3)
    }

    fn is_within(&self, address: BlockAddress, distance_bytes: u64) -> bool {
        (address.offset > self.chain_start.offset || address == self.chain_start)
            && self.address.offset - address.offset <= distance_bytes
    }
}
