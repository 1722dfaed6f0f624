//! The term, LSN and file position of every entry, in about 4 bytes each.
//!
//! The table grows for as long as the page service lags. It is kept in blocks, since one array would
//! be copied whole, under the table's lock, whenever it doubles.

use std::collections::VecDeque;

use super::frame::{Position, measure_frame};

const MAX_BLOCK_ROWS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Row {
    pub term: u64,
    pub end_lsn: u64,
    /// The end of the entry's frame, which is also the end of its payload.
    pub frame_end: Position,
}

/// Rows of one term whose frames are adjacent and, after the first, have no effects and no gap.
struct Block {
    /// How many rows precede it, the removed ones included.
    start: usize,
    first: Row,
    /// For each row, the distance of its `end_lsn` from that of `first`.
    lsn_offsets: Vec<u32>,
}

impl Block {
    fn compute_row(&self, index: usize, lsn_offset: u32) -> Row {
        let Row { term, end_lsn, frame_end } = self.first;
        let frame_offset = u64::from(lsn_offset) + index as u64 * measure_frame(&[], &[]);
        let end_lsn = end_lsn + u64::from(lsn_offset);
        Row { term, end_lsn, frame_end: Position(frame_end.0 + frame_offset) }
    }

    fn get_row(&self, index: usize) -> Row {
        self.compute_row(index, self.lsn_offsets[index])
    }

    fn get_end(&self) -> usize {
        self.start + self.lsn_offsets.len()
    }
}

/// A queue of rows, in which no field ever falls.
#[derive(Default)]
pub(super) struct Rows {
    /// None is empty.
    blocks: VecDeque<Block>,
    /// The number of rows removed from the front. The first block may still hold some of them.
    start: usize,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.blocks.back().map_or(0, |block| block.get_end() - self.start)
    }

    pub fn get(&self, index: usize) -> Option<Row> {
        if index >= self.len() {
            return None;
        }
        let number = self.start + index;
        let block = self.find_last_block(|block| block.start <= number)?;
        Some(block.get_row(number - block.start))
    }

    /// Returns the number of leading rows for which `predicate` holds.
    pub fn partition_point(&self, predicate: impl Fn(Row) -> bool) -> usize {
        let Some(block) = self.find_last_block(|block| predicate(block.first)) else { return 0 };
        let mut last_index = 0;
        let mut candidate_count = block.lsn_offsets.len();
        while candidate_count > 1 {
            let half = candidate_count / 2;
            if predicate(block.get_row(last_index + half)) {
                last_index += half;
            }
            candidate_count -= half;
        }
        (block.start + last_index + 1).saturating_sub(self.start)
    }

    pub fn push_back(&mut self, row: Row) {
        if let Some(block) = self.blocks.back_mut() {
            let row_count = block.lsn_offsets.len();
            if let Ok(lsn_offset) = u32::try_from(row.end_lsn - block.first.end_lsn)
                && row_count < MAX_BLOCK_ROWS
                && block.compute_row(row_count, lsn_offset) == row
            {
                return block.lsn_offsets.push(lsn_offset);
            }
            block.lsn_offsets.shrink_to_fit();
        }
        let start = self.start + self.len();
        self.blocks.push_back(Block { start, first: row, lsn_offsets: vec![0] });
    }

    /// Removes the last row, of at least one.
    pub fn pop_back(&mut self) {
        let block = self.blocks.back_mut().expect("there is a row");
        block.lsn_offsets.pop();
        if block.get_end() == block.start.max(self.start) {
            self.blocks.pop_back();
        }
    }

    /// Removes the first `row_count` rows.
    pub fn remove_front(&mut self, row_count: usize) {
        assert!(row_count <= self.len(), "row_count={row_count} exceeds the table");
        self.start += row_count;
        let block_count = self.blocks.partition_point(|block| block.get_end() <= self.start);
        self.blocks.drain(..block_count);
    }

    /// Returns the last of the leading blocks for which `predicate` holds.
    fn find_last_block(&self, predicate: impl Fn(&Block) -> bool) -> Option<&Block> {
        // Most lookups are for the newest entries.
        if let Some(block) = self.blocks.back().filter(|block| predicate(block)) {
            return Some(block);
        }
        self.blocks.get(self.blocks.partition_point(predicate).checked_sub(1)?)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn matches_a_plain_queue_and_takes_few_blocks() {
        for (seed, irregular_count) in [(1, 1), (2, 100), (3, 1000)] {
            let random = &mut SmallRng::seed_from_u64(seed);
            let mut rows = Rows::default();
            let mut expected = VecDeque::new();
            let mut checkpoint = Row { term: 1, end_lsn: 0, frame_end: Position(0) };
            for _ in 0..30_000 {
                let mut row = expected.back().copied().unwrap_or(checkpoint);
                let payload_bytes = random.random_range(0..500);
                row.end_lsn += payload_bytes;
                row.frame_end.0 += payload_bytes + measure_frame(&[], &[]);
                if random.random_ratio(irregular_count, 2000) {
                    match random.random_range(0..5) {
                        0 => row.term += 1,
                        1 => row.end_lsn += 1 << random.random_range(0..40),
                        2 => row.frame_end.0 += 7,
                        3 => {
                            for _ in 0..random.random_range(0..5).min(expected.len()) {
                                expected.pop_back();
                                rows.pop_back();
                            }
                            continue;
                        }
                        _ => {
                            let row_count = random.random_range(0..5).min(expected.len());
                            let mut removed = expected.drain(..row_count);
                            checkpoint = removed.next_back().unwrap_or(checkpoint);
                            rows.remove_front(row_count);
                            continue;
                        }
                    }
                }
                expected.push_back(row);
                rows.push_back(row);
                assert_eq!(rows.len(), expected.len());
                let index = random.random_range(0..=expected.len());
                assert_eq!(rows.get(index), expected.get(index).copied());
                let lsn =
                    expected.get(index).unwrap_or(&checkpoint).end_lsn.saturating_sub(seed % 2);
                let row_count = expected.partition_point(|row| row.end_lsn <= lsn);
                assert_eq!(rows.partition_point(|row| row.end_lsn <= lsn), row_count);
            }
            assert!(rows.blocks.len() < 30 + 15 * irregular_count as usize);
        }
    }
}
