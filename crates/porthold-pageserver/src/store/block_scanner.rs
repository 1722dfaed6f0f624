//! Sequential reads of a run's blocks.

use porthold_core::Result;

use super::run::Run;

/// The most that a scan puts in the device's queue ahead of a fetch, unless one block is larger.
const CHUNK_BYTES: u64 = 256 << 10;

/// Reads adjacent blocks together, since the kernel's readahead is off for runs.
pub(super) struct BlockScanner<'a> {
    run: &'a Run,
    next_block: usize,
    /// The index of the first block after `chunk`.
    chunk_end_block: usize,
    chunk_offset: u64,
    chunk: Vec<u8>,
}

impl<'a> BlockScanner<'a> {
    pub fn new(run: &'a Run, first_block: usize) -> Self {
        let chunk = Vec::new();
        Self { run, next_block: first_block, chunk_end_block: first_block, chunk_offset: 0, chunk }
    }

    /// Returns the next block, verified, or `None` after the last.
    pub fn read_next_block(&mut self) -> Result<Option<&[u8]>> {
        let locations = &self.run.index.block_locations[self.next_block..];
        let Some(location) = locations.first() else { return Ok(None) };
        if self.next_block == self.chunk_end_block {
            let max_end = location.get_range().end.max(location.offset + CHUNK_BYTES);
            let block_count = locations.partition_point(|block| block.get_range().end <= max_end);
            let end = locations[block_count - 1].get_range().end;
            self.chunk.resize((end - location.offset) as usize, 0);
            self.run.read_bytes(location.offset, &mut self.chunk)?;
            self.chunk_offset = location.offset;
            self.chunk_end_block = self.next_block + block_count;
        }
        let start = (location.offset - self.chunk_offset) as usize;
        let bytes = &self.chunk[start..][..location.length as usize];
        self.run.verify_block(self.next_block, bytes)?;
        self.next_block += 1;
        Ok(Some(bytes))
    }
}
