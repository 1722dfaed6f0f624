//! No content of a SQLite file, and no order of reads, makes the page parser or the prefetch panic,
//! hang or request more than its budget. The input is a list of reads, a 0, and the file.

#![no_main]

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use porthold_sqlite::prefetch::{FileFormat, Node, PageSource, Prefetcher};

/// The unused prefetches that a transaction may have beyond the pages that it has needed.
const INITIAL_CREDIT: usize = 192;

struct Cache {
    file: Bytes,
    page_size: u64,
    cached_indexes: BTreeSet<u64>,
}

impl PageSource for Cache {
    fn read_cached(&mut self, range: Range<u64>) -> Option<Bytes> {
        self.cached_indexes.get(&(range.start / self.page_size))?;
        Some(self.file.slice_ref(self.file.get(range.start as usize..range.end as usize)?))
    }

    fn start_prefetch(&mut self, range: Range<u64>) -> bool {
        self.cached_indexes.insert(range.start / self.page_size)
    }
}

fuzz_target!(|input: &[u8]| {
    let Some(read_count) = input.iter().position(|&byte| byte == 0) else { return };
    let file = Bytes::copy_from_slice(&input[read_count + 1..]);
    let Some(format) = FileFormat::parse(&file) else { return };
    for (page, bytes) in (1..).zip(file.chunks(format.page_size as usize)) {
        let Some(node) = Node::parse(format, page, file.slice_ref(bytes)) else { continue };
        for cell in (0..node.count_cells()).filter_map(|index| node.get_cell(index)) {
            let key: Vec<_> = cell.list_values().take(4).collect();
            assert!(node.search_key(&key).is_none_or(|index| index <= node.count_cells()));
        }
    }

    let mut cache = Cache { file, page_size: format.page_size, cached_indexes: [0].into() };
    let mut prefetcher = Prefetcher::default();
    for &page in &input[..read_count] {
        let index = u64::from(page - 1);
        prefetcher.record_read(index * format.page_size);
        if cache.cached_indexes.insert(index) {
            prefetcher.handle_miss(&mut cache);
        }
    }
    assert!(cache.cached_indexes.len() <= 1 + 2 * read_count + INITIAL_CREDIT);
});
