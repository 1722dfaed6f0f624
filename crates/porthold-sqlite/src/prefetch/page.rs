//! The file header and B-tree pages, as in sections 1.3, 1.6 and 1.7 of
//! <https://sqlite.org/fileformat2.html>. Invalid input gives `None`.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::{Buf, Bytes};

use super::record::{Value, decode_record, take_varint};

pub(super) const FILE_HEADER_BYTES: usize = 100;
const MAGIC: &[u8] = b"SQLite format 3\0";
const MIN_USABLE_SIZE: u64 = 480;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileFormat {
    pub page_size: u64,
    /// `page_size` without the bytes that are reserved at the end of each page.
    usable_size: u64,
}

impl FileFormat {
    pub fn parse(header: &[u8]) -> Option<Self> {
        let mut fields = header.strip_prefix(MAGIC)?;
        let page_size = match fields.try_get_u16().ok()? {
            1 => 65_536,
            size => u64::from(size),
        };
        let usable_size = page_size.checked_sub(u64::from(*fields.get(2)?))?;
        let is_valid = page_size.is_power_of_two() && usable_size >= MIN_USABLE_SIZE;
        is_valid.then_some(Self { page_size, usable_size })
    }

    /// Returns the file offsets of `page`, unless it is the null page number 0.
    pub fn locate_page(self, page: u32) -> Option<Range<u64>> {
        let start = u64::from(page.checked_sub(1)?) * self.page_size;
        Some(start..start + self.page_size)
    }

    /// Returns how many of a payload's `payload_size` bytes are in its cell.
    fn compute_local_size(self, payload_size: u64, is_table: bool) -> u64 {
        let usable_size = self.usable_size;
        let max_size = if is_table { usable_size - 35 } else { (usable_size - 12) * 64 / 255 - 23 };
        if payload_size <= max_size {
            return payload_size;
        }
        let min_size = (usable_size - 12) * 32 / 255 - 23;
        let size = min_size + (payload_size - min_size) % (usable_size - 4);
        if size <= max_size { size } else { min_size }
    }
}

/// A B-tree page.
pub struct Node {
    pub page: u32,
    /// False in an index and in a `WITHOUT ROWID` table.
    pub is_table: bool,
    /// Empty in a leaf. Otherwise cell `i` lies between the children `i` and `i + 1`.
    pub children: Vec<u32>,
    format: FileFormat,
    bytes: Bytes,
    cell_pointers: Bytes,
}

#[derive(Clone, Copy)]
pub struct Cell<'a> {
    rowid: Option<i64>,
    local_payload: &'a [u8],
    pub overflow: Option<OverflowChain>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OverflowChain {
    pub first_page: u32,
    pub page_count: u64,
}

impl Node {
    pub fn parse(format: FileFormat, page: u32, bytes: Bytes) -> Option<Self> {
        let mut input = bytes.get(if page == 1 { FILE_HEADER_BYTES } else { 0 }..)?;
        let header = input.split_off(..8)?;
        let (is_table, is_interior) = match header[0] {
            0x02 => (false, true),
            0x05 => (true, true),
            0x0a => (false, false),
            0x0d => (true, false),
            _ => return None,
        };
        let right_child = if is_interior { Some(input.try_get_u32().ok()?) } else { None };
        let cell_count = usize::from(u16::from_be_bytes([header[3], header[4]]));
        let cell_pointers = bytes.slice_ref(input.get(..2 * cell_count)?);
        let mut node = Self { page, is_table, children: Vec::new(), format, bytes, cell_pointers };
        if let Some(right_child) = right_child {
            node.children.reserve_exact(cell_count + 1);
            for index in 0..cell_count {
                node.children.push(node.get_cell_bytes(index)?.try_get_u32().ok()?);
            }
            node.children.push(right_child);
        }
        Some(node)
    }

    pub fn is_leaf(&self) -> bool {
        self.children.is_empty()
    }

    pub fn count_cells(&self) -> usize {
        self.cell_pointers.len() / 2
    }

    fn get_cell_bytes(&self, index: usize) -> Option<&[u8]> {
        let offset = self.cell_pointers.get(index.checked_mul(2)?..)?.try_get_u16().ok()?;
        self.bytes.get(usize::from(offset)..)
    }

    pub fn get_cell(&self, index: usize) -> Option<Cell<'_>> {
        let mut input = self.get_cell_bytes(index)?;
        if !self.is_leaf() {
            input = input.get(size_of::<u32>()..)?;
        }
        let has_payload = self.is_leaf() || !self.is_table;
        let payload_size = if has_payload { take_varint(&mut input)? } else { 0 };
        let rowid = if self.is_table { Some(take_varint(&mut input)?.cast_signed()) } else { None };
        let local_size = self.format.compute_local_size(payload_size, self.is_table);
        let local_payload = input.split_off(..local_size as usize)?;
        let mut overflow = None;
        if local_size < payload_size {
            let page_count = (payload_size - local_size).div_ceil(self.format.usable_size - 4);
            overflow = Some(OverflowChain { first_page: input.try_get_u32().ok()?, page_count });
        }
        Some(Cell { rowid, local_payload, overflow })
    }

    /// Returns the index of the first cell that is not below `key`, or the number of cells.
    pub fn search_key(&self, key: &[Value<'_>]) -> Option<usize> {
        let mut range = 0..self.count_cells();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            if self.get_cell(middle)?.compare_key(key).is_lt() {
                range.start = middle + 1;
            } else {
                range.end = middle;
            }
        }
        Some(range.start)
    }
}

impl<'a> Cell<'a> {
    /// Returns the rowid, if the cell is a table's, and then the record's values that are in the cell.
    pub fn list_values(self) -> impl Iterator<Item = Value<'a>> {
        self.rowid.map(Value::Integer).into_iter().chain(decode_record(self.local_payload))
    }

    /// Compares the cell's first values with `key`.
    pub(super) fn compare_key(self, key: &[Value<'_>]) -> Ordering {
        let mut orders = key.iter().zip(self.list_values()).map(|(&key, value)| value.compare(key));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}
