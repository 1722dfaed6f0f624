//! Reconstructs SQLite's B-tree cursors from the pages that it reads.

use std::collections::VecDeque;
use std::sync::Arc;

use super::overflow::OverflowReads;
use super::page::Node;
use super::reader::{OnMiss, PageReader};
use super::tree::{Direction, MAX_DEPTH, Path, Position};

const MAX_CURSOR_COUNT: usize = 8;
const MAX_INTERIOR_COUNT: usize = 32;
/// The interior pages that outlive a transaction. SQLite does not read again what its own page cache holds.
const RETAINED_INTERIOR_COUNT: usize = 8;
const MAX_RECENT_LEAF_COUNT: usize = 8;
const MAX_VISIT_TIME_COUNT: usize = 512;
/// Consecutive leaves after which a scan is assumed. A write that splits a page reads three.
const MIN_SCAN_LEAF_COUNT: usize = 4;
/// A scan may skip every other leaf.
const MAX_SCAN_STRIDE: usize = 2;
/// It may take longer steps, as lookups of sorted keys do, while its mean step stays below this.
const MAX_MEAN_STRIDE: usize = 3;
const MAX_STRIDE_CREDIT: usize = 16;

/// The recent reads of one B-tree. Times count the reads of leaves in all trees.
pub(super) struct Cursor {
    pub root_page: u32,
    /// The last leaves, newest first, without immediate repetitions. Never empty.
    pub leaves: VecDeque<Path>,
    /// When each of the last leaves was entered, oldest first.
    visit_times: VecDeque<u64>,
    pub last_read_time: u64,
    pub scan: Scan,
    pub overflow_reads: OverflowReads,
}

/// A run of consecutive leaves, which may have only one.
pub(super) struct Scan {
    last_leaf: Path,
    pub direction: Direction,
    pub leaf_count: usize,
    pub start_time: u64,
    /// Whether reads since `last_leaf` may have gone unrecorded.
    has_gap: bool,
    /// By how many leaves the last steps together were shorter than [`MAX_MEAN_STRIDE`] allows.
    stride_credit: usize,
}

impl Scan {
    fn new(leaf: Path, start_time: u64) -> Self {
        let direction = Direction::default();
        Self {
            last_leaf: leaf,
            direction,
            leaf_count: 1,
            start_time,
            has_gap: false,
            stride_credit: 0,
        }
    }

    /// Returns whether `leaf` continues the scan.
    fn try_extend(&mut self, leaf: &Path) -> bool {
        let max_stride = MAX_SCAN_STRIDE.max(self.stride_credit);
        let max_distance = max_stride + if self.has_gap { self.leaf_count } else { 0 };
        for direction in Direction::ALL {
            if (self.leaf_count == 1 || direction == self.direction)
                && let Some(distance) = self.last_leaf.measure_distance(leaf, direction)
                && distance <= max_distance
            {
                self.last_leaf = leaf.clone();
                self.direction = direction;
                self.leaf_count += distance;
                self.has_gap = false;
                let credit = (self.stride_credit + MAX_MEAN_STRIDE).saturating_sub(distance);
                self.stride_credit = credit.min(MAX_STRIDE_CREDIT);
                return true;
            }
        }
        false
    }

    /// Prefetches as many leaves as the scan has passed, and the interior pages that name them.
    pub fn prefetch_leaves(&self, reader: &mut PageReader<'_>) {
        if self.leaf_count < MIN_SCAN_LEAF_COUNT {
            return;
        }
        let mut start = self.last_leaf.clone();
        let mut window = self.leaf_count.min(reader.get_max_window());
        while window > 0 {
            let mut path = start.clone();
            for _ in 0..window {
                if path.advance(self.direction, reader).is_none() {
                    break;
                }
                reader.prefetch_page(path.page);
            }
            let Some(parent) = start.ancestors.pop() else { break };
            start.page = parent.node.page;
            // The parents of this window and of the next.
            window = 2 * window / parent.node.children.len().max(2);
        }
    }
}

impl Cursor {
    fn new(leaf: Path, time: u64) -> Self {
        Self {
            root_page: leaf.get_root_page(),
            scan: Scan::new(leaf.clone(), time),
            leaves: [leaf].into(),
            visit_times: [time].into(),
            last_read_time: time,
            overflow_reads: OverflowReads::default(),
        }
    }

    pub fn get_leaf(&self) -> &Path {
        &self.leaves[0]
    }

    /// Returns how many leaves the cursor has entered after `time`.
    pub fn count_visits_after(&self, time: u64) -> usize {
        self.visit_times.len() - self.visit_times.partition_point(|&visit_time| visit_time <= time)
    }

    fn record_leaf(&mut self, leaf: Path, time: u64) {
        self.last_read_time = time;
        if self.get_leaf().page == leaf.page {
            return;
        }
        // Lookups in nearly ascending order alternate between adjacent leaves.
        let is_repeated = self.leaves.iter().any(|recent| recent.page == leaf.page);
        if !self.scan.try_extend(&leaf) && !is_repeated {
            self.scan = Scan::new(leaf.clone(), time);
        }
        self.leaves.truncate(MAX_RECENT_LEAF_COUNT - 1);
        self.leaves.push_front(leaf);
        if self.visit_times.len() == MAX_VISIT_TIME_COUNT {
            self.visit_times.pop_front();
        }
        self.visit_times.push_back(time);
    }
}

#[derive(Default)]
pub(super) struct CursorSet {
    /// The most recently read first.
    pub cursors: VecDeque<Cursor>,
    pub time: u64,
    /// The candidates for a page's parent, the most recently used first.
    interiors: VecDeque<Arc<Node>>,
}

impl CursorSet {
    pub fn end_transaction(&mut self) {
        self.cursors.clear();
        self.interiors.truncate(RETAINED_INTERIOR_COUNT);
    }

    /// Records that some reads are missing from those that follow.
    pub fn record_gap(&mut self) {
        for cursor in &mut self.cursors {
            cursor.scan.has_gap = true;
        }
    }

    /// Records a read of `page`, and returns whether it is known to be a B-tree page.
    pub fn record_read(&mut self, page: u32, reader: &mut PageReader<'_>) -> bool {
        let path = self.find_path(page);
        if !self.is_known_leaf(&path) {
            let Some(node) = reader.read_node(page, OnMiss::Ignore) else { return false };
            if !node.is_leaf() {
                self.record_interior(node);
                return true;
            }
        }
        self.record_leaf(path);
        true
    }

    /// Tells a leaf without reading it: all leaves of a tree have the same depth.
    pub fn is_known_leaf(&self, path: &Path) -> bool {
        let cursor = self.find_cursor(path.get_root_page());
        cursor.is_some_and(|cursor| cursor.get_leaf().ancestors.len() == path.ancestors.len())
    }

    fn record_interior(&mut self, node: Arc<Node>) {
        if let Some(index) = self.interiors.iter().position(|interior| interior.page == node.page) {
            self.interiors.remove(index);
        }
        self.interiors.truncate(MAX_INTERIOR_COUNT - 1);
        self.interiors.push_front(node);
    }

    pub fn record_leaf(&mut self, leaf: Path) {
        self.time += 1;
        let index = self.cursors.iter().position(|cursor| cursor.root_page == leaf.get_root_page());
        let cursor = match index.and_then(|index| self.cursors.remove(index)) {
            Some(mut cursor) => {
                cursor.record_leaf(leaf, self.time);
                cursor
            }
            None => Cursor::new(leaf, self.time),
        };
        self.cursors.truncate(MAX_CURSOR_COUNT - 1);
        self.cursors.push_front(cursor);
    }

    pub fn find_cursor(&self, root_page: u32) -> Option<&Cursor> {
        self.cursors.iter().find(|cursor| cursor.root_page == root_page)
    }

    /// Returns the path to `page` from the highest of its ancestors that is known.
    pub fn find_path(&mut self, page: u32) -> Path {
        let mut ancestors = Vec::new();
        let mut child = page;
        while ancestors.len() < MAX_DEPTH
            && self.find_cursor(child).is_none()
            && let Some(parent) = self.find_parent(child)
        {
            child = parent.node.page;
            self.record_interior(parent.node.clone());
            ancestors.push(parent);
        }
        ancestors.reverse();
        Path { ancestors, page }
    }

    fn find_parent(&self, page: u32) -> Option<Position> {
        // A slow cursor's ancestors are displaced from `interiors` by those of a fast one.
        let ancestors = self.cursors.iter().flat_map(|cursor| &cursor.get_leaf().ancestors);
        let mut candidates = self.interiors.iter().chain(ancestors.map(|parent| &parent.node));
        let node = candidates.find(|node| node.children.contains(&page))?;
        let index = node.children.iter().position(|&child| child == page)?;
        Some(Position { node: node.clone(), index })
    }
}
