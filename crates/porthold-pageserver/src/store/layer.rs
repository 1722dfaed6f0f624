//! How the layers of a store, runs and memtables, combine into a page.
//!
//! A layer holds the changes of one interval of the log, as entries and discards. An entry that
//! follows a discard of its page in the same layer is stored as a zeroing patch. So any sequence
//! of a layer's entries can be folded, and only a discard after the last entry needs handling.

use std::ops::Range;

use bytes::Bytes;
use porthold_core::{Lsn, PAGE_SIZE, PageId, PatchView, fill_initial_page};

/// Collects a page's writes from the newest layer back, until older layers cannot affect `range`.
pub(super) struct PageBuilder {
    pub page: PageId,
    pub through_lsn: Lsn,
    /// The requested bytes. It is not empty.
    range: Range<usize>,
    page_lsn: Option<Lsn>,
    /// The writes of the finished layers, newest first, and then those of the open one, oldest first.
    writes: Vec<Write>,
    finished_write_count: usize,
    data: Vec<u8>,
    /// The bytes that the finished layers write.
    written: ByteSet,
    /// Whether the page was zeroed before the oldest of `writes`.
    is_zeroed: bool,
    is_complete: bool,
}

struct Write {
    page_range: Range<usize>,
    data_offset: usize,
}

impl PageBuilder {
    pub fn new(page: PageId, through_lsn: Lsn, range: Range<usize>) -> Self {
        Self {
            page,
            through_lsn,
            range,
            page_lsn: None,
            writes: Vec::new(),
            finished_write_count: 0,
            data: Vec::new(),
            written: ByteSet([0; _]),
            is_zeroed: false,
            is_complete: false,
        }
    }

    /// Returns whether the finished layers determine every requested byte. If so, add no other.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Adds the next patch of the open layer, oldest first.
    pub fn add_patch(&mut self, patch: PatchView<'_>) {
        if patch.is_zeroing() {
            self.zero_page();
        }
        for (offset, bytes) in patch.runs() {
            let start = offset.max(self.range.start);
            let end = (offset + bytes.len()).min(self.range.end);
            if start < end {
                self.writes.push(Write { page_range: start..end, data_offset: self.data.len() });
                self.data.extend_from_slice(&bytes[start - offset..end - offset]);
            }
        }
    }

    /// Completes a layer whose patches, the last at `entry_lsn`, have been added. `discard_lsn` is
    /// the layer's last discard of the page.
    pub fn finish_layer(&mut self, entry_lsn: Option<Lsn>, discard_lsn: Option<Lsn>) {
        if discard_lsn > entry_lsn {
            self.zero_page();
        }
        self.page_lsn = self.page_lsn.or(discard_lsn.max(entry_lsn));
        let layer_writes = &mut self.writes[self.finished_write_count..];
        layer_writes.reverse();
        if self.is_zeroed || layer_writes.iter().any(|write| write.page_range == self.range) {
            self.is_complete = true;
        } else if !layer_writes.is_empty() {
            for write in layer_writes {
                self.written.insert(write.page_range.clone());
            }
            self.is_complete = self.written.contains(self.range.clone());
        }
        self.finished_write_count = self.writes.len();
    }

    /// Returns the LSN of the page's last change, and the requested bytes.
    pub fn finish(self, fill_seed: Option<u64>) -> (Lsn, Bytes) {
        let page_lsn = self.page_lsn.unwrap_or_default();
        if let [write] = &self.writes[..]
            && write.page_range == self.range
        {
            let data_range = write.data_offset..write.data_offset + self.range.len();
            return (page_lsn, Bytes::from(self.data).slice(data_range));
        }
        let mut image = vec![0; PAGE_SIZE];
        if !self.is_complete {
            fill_initial_page(fill_seed, self.page, &mut image);
        }
        for Write { page_range, data_offset } in self.writes.iter().rev() {
            image[page_range.clone()]
                .copy_from_slice(&self.data[*data_offset..][..page_range.len()]);
        }
        let bytes = if self.range.len() == PAGE_SIZE {
            image.into()
        } else {
            Bytes::copy_from_slice(&image[self.range.clone()])
        };
        (page_lsn, bytes)
    }

    fn zero_page(&mut self) {
        self.writes.truncate(self.finished_write_count);
        self.is_zeroed = true;
    }
}

/// A bit for each byte of a page.
struct ByteSet([u64; PAGE_SIZE / 64]);

impl ByteSet {
    fn insert(&mut self, range: Range<usize>) {
        for (index, mask) in list_masks(range) {
            self.0[index] |= mask;
        }
    }

    fn contains(&self, range: Range<usize>) -> bool {
        list_masks(range).all(|(index, mask)| self.0[index] & mask == mask)
    }
}

/// Returns the index of each word that the nonempty `range` touches, and its bits there.
fn list_masks(range: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    (range.start / 64..range.end.div_ceil(64)).map(move |index| {
        let bits_below = range.start.saturating_sub(64 * index);
        let bits_above = (64 * (index + 1)).saturating_sub(range.end);
        (index, (u64::MAX << bits_below) & (u64::MAX >> bits_above))
    })
}
