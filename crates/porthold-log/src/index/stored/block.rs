//! A block of rows of integers, compressed so that any field is read without decoding the others.
//!
//! Each column stores its values as differences from its minimum, in as many bytes as the largest
//! needs. The layout is the `u64` row count, each column's `u64` minimum and `u8` width, the rows,
//! and 8 bytes of padding.

use bytes::{Buf, BufMut};

/// The first columns of a row, by which a block is sorted.
pub(super) type Key = [u64; 3];

#[derive(Clone, Copy)]
struct Column {
    minimum: u64,
    mask: u64,
    /// From the start of the block, for the first row.
    offset: usize,
}

pub(super) struct Block<const COLUMN_COUNT: usize> {
    bytes: Vec<u8>,
    columns: [Column; COLUMN_COUNT],
    row_bytes: usize,
    pub row_count: usize,
}

/// Encodes at least one row.
pub(super) fn encode_block<const COLUMN_COUNT: usize>(rows: &[[u64; COLUMN_COUNT]]) -> Vec<u8> {
    let mut minimums = rows[0];
    let mut maximums = rows[0];
    for row in rows {
        for column in 0..COLUMN_COUNT {
            minimums[column] = minimums[column].min(row[column]);
            maximums[column] = maximums[column].max(row[column]);
        }
    }
    let widths: [usize; COLUMN_COUNT] = std::array::from_fn(|column| {
        8 - (maximums[column] - minimums[column]).leading_zeros() as usize / 8
    });
    let mut bytes = Vec::new();
    bytes.put_u64_le(rows.len() as u64);
    for (minimum, width) in minimums.into_iter().zip(widths) {
        bytes.put_u64_le(minimum);
        bytes.put_u8(width as u8);
    }
    let mut offset = bytes.len();
    bytes.resize(offset + rows.len() * widths.iter().sum::<usize>() + 8, 0);
    for row in rows {
        for column in 0..COLUMN_COUNT {
            // The next field overwrites the zeros beyond this one's width.
            let difference = row[column] - minimums[column];
            bytes[offset..offset + 8].copy_from_slice(&difference.to_le_bytes());
            offset += widths[column];
        }
    }
    bytes
}

impl<const COLUMN_COUNT: usize> Block<COLUMN_COUNT> {
    /// Opens a result of [`encode_block`], whose checksum the caller has verified.
    pub fn new(bytes: Vec<u8>) -> Self {
        let mut header = &bytes[..];
        let row_count = header.get_u64_le() as usize;
        let header_bytes = 8 + 9 * COLUMN_COUNT;
        let mut row_bytes = 0;
        let columns = std::array::from_fn(|_| {
            let minimum = header.get_u64_le();
            let width = header.get_u8();
            let mask = u64::MAX.unbounded_shr(64 - 8 * u32::from(width));
            let offset = header_bytes + row_bytes;
            row_bytes += usize::from(width);
            Column { minimum, mask, offset }
        });
        Self { bytes, columns, row_bytes, row_count }
    }

    /// Returns the first `FIELD_COUNT` fields of row `index`.
    pub fn get_fields<const FIELD_COUNT: usize>(&self, index: usize) -> [u64; FIELD_COUNT] {
        std::array::from_fn(|column| {
            let Column { minimum, mask, offset } = self.columns[column];
            let word = self.bytes[offset + index * self.row_bytes..].first_chunk();
            minimum + (u64::from_le_bytes(*word.expect("the block is padded")) & mask)
        })
    }

    /// Returns whether `key` is between the first row's and the last row's, inclusive.
    pub fn spans_key(&self, key: Key) -> bool {
        self.get_fields(0) <= key && key <= self.get_fields(self.row_count - 1)
    }

    /// Returns the last row whose key is at most `key`. The first row's must be.
    pub fn find_last(&self, key: Key) -> [u64; COLUMN_COUNT] {
        let mut index = 0;
        let mut candidate_count = self.row_count;
        while candidate_count > 1 {
            let half = candidate_count / 2;
            if self.get_fields(index + half) <= key {
                index += half;
            }
            candidate_count -= half;
        }
        self.get_fields(index)
    }

    pub fn into_rows(self) -> impl DoubleEndedIterator<Item = [u64; COLUMN_COUNT]> {
        (0..self.row_count).map(move |index| self.get_fields(index))
    }
}
