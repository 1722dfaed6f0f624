//! Reads cached pages and requests missing ones, during one miss.

use std::sync::Arc;

use bytes::Buf;
use rustc_hash::{FxHashMap, FxHashSet};

use super::page::{FileFormat, Node};
use super::{MAX_WINDOW_BYTES, PageSource};

/// The unused prefetches that a transaction may have before it has needed any page.
const INITIAL_CREDIT: usize = 192;
const MAX_UNUSED_COUNT: usize = 4096;
const MAX_PARSED_COUNT: usize = 256;
/// Searches for a loop pause while they have tested this many keys without starting a prefetch.
const MAX_UNPRODUCTIVE_KEY_COUNT: usize = 65_536;
/// What each miss subtracts from that count. A key takes about 0.1 microseconds.
const KEYS_PER_MISS: usize = 1024;

/// Limits a transaction's unused prefetches to the fetches that it needed, plus [`INITIAL_CREDIT`],
/// and the CPU time of its searches for a loop.
#[derive(Default)]
pub(super) struct Budget {
    /// The pages that were requested and have not been read since.
    unused_pages: FxHashSet<u32>,
    needed_count: usize,
    /// The prefetches that have started.
    pub prefetch_count: usize,
    unproductive_key_count: usize,
}

impl Budget {
    pub fn record_read(&mut self, page: u32, is_miss: bool) {
        if self.unused_pages.remove(&page) || is_miss {
            self.needed_count += 1;
        }
    }

    /// Counts every request as used, because the reads that would tell were not recorded.
    pub fn assume_all_used(&mut self) {
        self.needed_count += self.unused_pages.len();
        self.unused_pages.clear();
    }

    /// Returns whether the current miss may search for a loop. Call it once for each miss.
    pub fn admit_search(&mut self) -> bool {
        self.unproductive_key_count = self.unproductive_key_count.saturating_sub(KEYS_PER_MISS);
        self.unproductive_key_count < MAX_UNPRODUCTIVE_KEY_COUNT
    }

    /// Records a search that tested `key_count` keys, and began at `initial_prefetch_count`.
    pub fn record_search(&mut self, key_count: usize, initial_prefetch_count: usize) {
        if self.prefetch_count > initial_prefetch_count {
            self.unproductive_key_count = 0;
        } else {
            self.unproductive_key_count += key_count;
        }
    }

    fn has_credit(&mut self) -> bool {
        if self.unused_pages.len() == MAX_UNUSED_COUNT {
            self.needed_count = self.needed_count.saturating_sub(MAX_UNUSED_COUNT);
            self.unused_pages.clear();
        }
        self.unused_pages.len() < INITIAL_CREDIT + self.needed_count
    }
}

/// What happens to a page that is not cached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OnMiss {
    Ignore,
    Prefetch,
}

pub(super) struct PageReader<'a> {
    pub format: FileFormat,
    pub budget: &'a mut Budget,
    source: &'a mut dyn PageSource,
    nodes: FxHashMap<u32, Arc<Node>>,
}

impl<'a> PageReader<'a> {
    pub fn new(format: FileFormat, source: &'a mut dyn PageSource, budget: &'a mut Budget) -> Self {
        Self { format, budget, source, nodes: FxHashMap::default() }
    }

    /// Returns the most pages that one prediction may be ahead of the reads.
    pub fn get_max_window(&self) -> usize {
        (MAX_WINDOW_BYTES / self.format.page_size) as usize
    }

    pub fn prefetch_page(&mut self, page: u32) {
        if !self.budget.unused_pages.contains(&page)
            && self.budget.has_credit()
            && let Some(range) = self.format.locate_page(page)
            && self.source.start_prefetch(range)
        {
            self.budget.unused_pages.insert(page);
            self.budget.prefetch_count += 1;
        }
    }

    pub fn read_node(&mut self, page: u32, on_miss: OnMiss) -> Option<Arc<Node>> {
        if let Some(node) = self.nodes.get(&page) {
            return Some(node.clone());
        }
        let bytes = self.read_page(page, on_miss)?;
        let node = Arc::new(Node::parse(self.format, page, bytes)?);
        if self.nodes.len() == MAX_PARSED_COUNT {
            self.nodes.clear();
        }
        self.nodes.insert(page, node.clone());
        Some(node)
    }

    /// Returns the page that follows `page` in its overflow chain, which is 0 after the last.
    pub fn read_next_overflow_page(&mut self, page: u32, on_miss: OnMiss) -> Option<u32> {
        self.read_page(page, on_miss)?.try_get_u32().ok()
    }

    fn read_page(&mut self, page: u32, on_miss: OnMiss) -> Option<bytes::Bytes> {
        let bytes = self.source.read_cached(self.format.locate_page(page)?);
        if bytes.is_none() && on_miss == OnMiss::Prefetch {
            self.prefetch_page(page);
        }
        bytes
    }
}
