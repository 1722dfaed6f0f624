//! Positions in a B-tree, and movement through its cached pages.

use std::sync::Arc;

use super::page::{Cell, Node};
use super::reader::{OnMiss, PageReader};
use super::record::Value;

/// SQLite's `BTCURSOR_MAX_DEPTH`. It also ends a cycle of damaged pages.
pub(super) const MAX_DEPTH: usize = 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Direction {
    #[default]
    Ascending,
    Descending,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Ascending, Self::Descending];

    pub fn reverse(self) -> Self {
        match self {
            Self::Ascending => Self::Descending,
            Self::Descending => Self::Ascending,
        }
    }

    /// Returns the indexes below `length` from `start`, inclusive.
    pub fn list_indexes(self, start: usize, length: usize) -> impl Iterator<Item = usize> {
        let first = Some(start).filter(|&start| start < length);
        std::iter::successors(first, move |&index| self.get_next_index(index, length))
    }

    fn get_next_index(self, index: usize, length: usize) -> Option<usize> {
        match self {
            Self::Ascending => Some(index + 1).filter(|&next| next < length),
            Self::Descending => index.checked_sub(1),
        }
    }

    fn get_first_index(self, length: usize) -> usize {
        match self {
            Self::Ascending => 0,
            Self::Descending => length.saturating_sub(1),
        }
    }
}

/// A page, and the index of one of its cells or children.
#[derive(Clone)]
pub(super) struct Position {
    pub node: Arc<Node>,
    pub index: usize,
}

impl Position {
    pub fn get_cell(&self) -> Option<Cell<'_>> {
        self.node.get_cell(self.index)
    }

    fn is_first_child(&self, direction: Direction) -> bool {
        self.index == direction.get_first_index(self.node.children.len())
    }
}

/// The path from a root to `page`.
#[derive(Clone)]
pub(super) struct Path {
    /// The interior pages, root first, each with the index of the child that comes next.
    pub ancestors: Vec<Position>,
    pub page: u32,
}

/// The keys that a search sends to one page: above `lower`, and up to `upper`, inclusive.
pub(super) struct KeyRange<'a> {
    pub lower: Option<Cell<'a>>,
    pub upper: Option<Cell<'a>>,
}

impl KeyRange<'_> {
    pub fn contains_key(&self, key: &[Value<'_>]) -> bool {
        self.lower.is_none_or(|cell| cell.compare_key(key).is_lt())
            && self.upper.is_none_or(|cell| cell.compare_key(key).is_ge())
    }

    /// Returns whether a key that starts with `value` can be in the range.
    pub fn may_contain_prefix(&self, value: Value<'_>) -> bool {
        self.lower.is_none_or(|cell| cell.compare_key(&[value]).is_le())
            && self.upper.is_none_or(|cell| cell.compare_key(&[value]).is_ge())
    }
}

impl Path {
    pub fn get_root_page(&self) -> u32 {
        self.ancestors.first().map_or(self.page, |root| root.node.page)
    }

    pub fn get_key_range(&self) -> KeyRange<'_> {
        let ancestors = || self.ancestors.iter().rev();
        KeyRange {
            lower: ancestors()
                .find_map(|parent| parent.node.get_cell(parent.index.checked_sub(1)?)),
            upper: ancestors().find_map(Position::get_cell),
        }
    }

    /// Estimates the number of pages at this depth of the tree.
    pub fn estimate_level_width(&self) -> usize {
        let child_counts = self.ancestors.iter().map(|parent| parent.node.children.len());
        child_counts.fold(1, usize::saturating_mul)
    }

    /// Returns by how many pages `other` follows this one, if they have the same parent or adjacent ones.
    pub fn measure_distance(&self, other: &Self, direction: Direction) -> Option<usize> {
        if self.ancestors.len() != other.ancestors.len() {
            return None;
        }
        let pairs = self.ancestors.iter().zip(&other.ancestors);
        let mut pairs = pairs.skip_while(|(from, to)| from.index == to.index).peekable();
        let (from, to) = pairs.next()?;
        let mut distance = match direction {
            Direction::Ascending => to.index.checked_sub(from.index)?,
            Direction::Descending => from.index.checked_sub(to.index)?,
        };
        while let Some((from, to)) = pairs.next() {
            let is_parent = pairs.peek().is_none();
            let are_adjacent =
                from.is_first_child(direction.reverse()) && to.is_first_child(direction);
            if distance != 1 || !(is_parent || are_adjacent) {
                return None;
            }
            distance +=
                from.index.abs_diff(direction.reverse().get_first_index(from.node.children.len()));
            distance += to.index.abs_diff(direction.get_first_index(to.node.children.len()));
        }
        Some(distance)
    }

    /// Moves to the next page at the same depth, and returns the interior cell between the two.
    /// After `None`, which ends the tree or its cached interior pages, the path is unspecified.
    pub fn advance(
        &mut self,
        direction: Direction,
        reader: &mut PageReader<'_>,
    ) -> Option<Position> {
        let depth = self.ancestors.len();
        while self.ancestors.last()?.is_first_child(direction.reverse()) {
            self.ancestors.pop();
        }
        let parent = self.ancestors.last_mut()?;
        let next_index = direction.get_next_index(parent.index, parent.node.children.len())?;
        let divider = Position { node: parent.node.clone(), index: parent.index.min(next_index) };
        parent.index = next_index;
        self.page = parent.node.children[next_index];
        while self.ancestors.len() < depth {
            let node = reader.read_node(self.page, OnMiss::Prefetch)?;
            let index = direction.get_first_index(node.children.len());
            self.page = *node.children.get(index)?;
            self.ancestors.push(Position { node, index });
        }
        Some(divider)
    }
}

/// Returns at most `max_count` rows from cell `start_index` of the leaf at `path`, while they satisfy
/// `predicate`. It ends at a page that is not cached, which it prefetches.
pub(super) fn list_rows(
    reader: &mut PageReader<'_>,
    path: &Path,
    start_index: usize,
    direction: Direction,
    max_count: usize,
    predicate: impl Fn(&Position) -> bool,
) -> Vec<Position> {
    let mut path = path.clone();
    let mut start_index = Some(start_index);
    let mut rows = Vec::new();
    // Damaged leaves may be empty, so the number of leaves needs its own limit.
    for _ in 0..max_count {
        let Some(node) = reader.read_node(path.page, OnMiss::Prefetch) else { break };
        let cell_count = node.count_cells();
        let first_index = start_index.take().unwrap_or(direction.get_first_index(cell_count));
        for index in direction.list_indexes(first_index, cell_count) {
            let row = Position { node: node.clone(), index };
            if rows.len() >= max_count || !predicate(&row) {
                return rows;
            }
            rows.push(row);
        }
        let Some(divider) = path.advance(direction, reader) else { break };
        // Only an index keeps rows in its interior pages.
        if !divider.node.is_table {
            if rows.len() >= max_count || !predicate(&divider) {
                break;
            }
            rows.push(divider);
        }
    }
    rows
}

/// Returns the first row that is not below `key` in the leaf to which a search for `key` leads.
pub(super) fn find_row(
    reader: &mut PageReader<'_>,
    root: &Arc<Node>,
    key: &[Value<'_>],
    on_miss: OnMiss,
) -> Option<Position> {
    let mut node = root.clone();
    for _ in 0..MAX_DEPTH {
        let index = node.search_key(key)?;
        if node.is_leaf() {
            return Some(Position { node, index });
        }
        node = reader.read_node(node.children[index], on_miss)?;
    }
    None
}
