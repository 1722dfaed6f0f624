//! Predicts the lookups of a loop: an index entry's table row, and the rows that it is joined to.
//!
//! Neither the schema nor the query is known. The loop is inferred from the leaves that were read: it
//! is the run of adjacent rows in one tree whose values, as keys, lead to another tree's last leaves.

use std::cell::Cell;
use std::sync::Arc;

use super::cursors::{Cursor, CursorSet};
use super::page::Node;
use super::reader::{OnMiss, PageReader};
use super::record::Value;
use super::tree::{Direction, KeyRange, Path, Position, find_row, list_rows};

/// Only a row's first values are tried as keys, and fewer of them in keys of two and three values.
const MAX_COLUMN_COUNT: usize = 32;
const MAX_PAIR_COLUMN_COUNT: usize = 12;
const MAX_TRIPLE_COLUMN_COUNT: usize = 6;
/// A tree belongs to the current loop only if it had one of this many last reads of a leaf.
const MAX_IDLE_TIME: u64 = 16;
/// A key leads to any one page by chance, unless that page's level has this many.
const MIN_LEVEL_WIDTH: usize = 16;
const MIN_WINDOW_ROWS: usize = 8;
const MAX_WINDOW_ROWS: usize = 256;
/// A group is a run of index entries with an equal first value, as `WHERE column = ?` selects.
const MIN_GROUP_WINDOW_ROWS: usize = 32;
/// A group that ends within this many rows is prefetched whole.
const MAX_SMALL_GROUP_ROWS: usize = 64;

type Values<'a> = Vec<Value<'a>>;

/// A tree in which the loop searches, and the pages that its last searches reached.
struct Target<'a> {
    cursor: &'a Cursor,
    root: &'a Arc<Node>,
    /// Newest first. Never empty.
    key_ranges: Vec<KeyRange<'a>>,
    /// The number of pages at the depth of the newest.
    level_width: usize,
    /// The searches since the loop began.
    search_count: usize,
    /// The keys that were compared with `key_ranges`, as a measure of CPU time.
    tested_key_count: Cell<usize>,
}

/// For each iteration, a search in a tree.
struct Lookup<'a> {
    /// 0 if the key is from the loop's own row, and otherwise from the row of lookup `source_index - 1`.
    source_index: usize,
    columns: Vec<usize>,
    cursor: &'a Cursor,
    root: &'a Arc<Node>,
}

/// The current iteration of a loop over the rows of `cursor`.
struct Loop<'a> {
    cursor: &'a Cursor,
    row: Position,
    direction: Direction,
    iteration_count: usize,
    lookups: Vec<Lookup<'a>>,
}

/// Prefetches for the loop that missed in the tree at `missed_root`, and returns whether there is one.
/// `missed_interior` is the missed page, unless it is a leaf, which `cursors` has already.
pub(super) fn prefetch_lookups(
    reader: &mut PageReader<'_>,
    cursors: &CursorSet,
    missed_root: u32,
    missed_interior: Option<&Path>,
) -> bool {
    if !reader.budget.admit_search() {
        return false;
    }
    let initial_prefetch_count = reader.budget.prefetch_count;
    let mut key_count = 0;
    let mut sources: Vec<_> = cursors.cursors.iter().collect();
    sources.sort_by_key(|cursor| cursor.scan.start_time);
    let mut has_loop = false;
    for source in sources {
        let targets: Vec<_> = (cursors.cursors.iter())
            .filter(|cursor| cursor.root_page != source.root_page)
            .filter(|cursor| cursors.time - cursor.last_read_time < MAX_IDLE_TIME)
            .filter_map(|cursor| Target::new(cursor, source, missed_interior))
            .collect();
        if let Some(found) = Loop::find(reader, source, &targets)
            && found.lookups.iter().any(|lookup| lookup.cursor.root_page == missed_root)
        {
            found.prefetch_rows(reader);
            has_loop = true;
        }
        key_count += targets.iter().map(|target| target.tested_key_count.get()).sum::<usize>();
    }
    reader.budget.record_search(key_count, initial_prefetch_count);
    has_loop
}

impl<'a> Target<'a> {
    fn new(cursor: &'a Cursor, source: &Cursor, missed_interior: Option<&'a Path>) -> Option<Self> {
        let interior = missed_interior.filter(|path| {
            path.get_root_page() == cursor.root_page
                && path.estimate_level_width() >= MIN_LEVEL_WIDTH
        });
        let leaf_count = cursor.count_visits_after(source.scan.start_time);
        let paths: Vec<_> =
            interior.into_iter().chain(cursor.leaves.iter().take(leaf_count)).collect();
        let newest = paths.first()?;
        Some(Self {
            cursor,
            root: &newest.ancestors.first()?.node,
            level_width: newest.estimate_level_width(),
            search_count: leaf_count + usize::from(interior.is_some()),
            key_ranges: paths.into_iter().map(Path::get_key_range).collect(),
            tested_key_count: Cell::new(0),
        })
    }

    /// Returns the column lists of `row` whose values lead to the newest page.
    fn list_matching_keys(&self, row: &[Value<'_>]) -> Vec<Vec<usize>> {
        let range = &self.key_ranges[0];
        let mut keys = Vec::new();
        for (first, &value) in row.iter().enumerate() {
            if !is_searchable(self.root, value) || !range.may_contain_prefix(value) {
                continue;
            }
            keys.push(vec![first]);
            if self.root.is_table {
                continue;
            }
            for second in (0..row.len().min(MAX_PAIR_COLUMN_COUNT)).filter(|&it| it != first) {
                keys.push(vec![first, second]);
                if row.len() <= MAX_TRIPLE_COLUMN_COUNT {
                    let thirds = (0..row.len()).filter(|&it| it != first && it != second);
                    keys.extend(thirds.map(|third| vec![first, second, third]));
                }
            }
            // An index entry ends with the primary key of its `WITHOUT ROWID` table.
            keys.push((first..row.len()).collect());
        }
        self.tested_key_count.update(|count| count + row.len() + keys.len());
        keys.retain(|columns| select_key(row, columns).is_some_and(|key| range.contains_key(&key)));
        keys
    }

    /// Returns to how many of the last pages `columns` of `rows` lead. Both are newest first.
    fn count_matches<'r>(
        &self,
        rows: impl Iterator<Item = &'r Values<'r>>,
        columns: &[usize],
    ) -> usize {
        let mut match_count = 0;
        for key in rows.map_while(|row| select_key(row, columns)) {
            let Some(range) = self.key_ranges.get(match_count) else { break };
            self.tested_key_count.update(|count| count + 1);
            if range.contains_key(&key) {
                match_count += 1;
            } else if match_count < 2 || !self.key_ranges[match_count - 1].contains_key(&key) {
                break;
            }
        }
        match_count
    }

    fn create_lookup(&self, source_index: usize, columns: Vec<usize>) -> Lookup<'a> {
        Lookup { source_index, columns, cursor: self.cursor, root: self.root }
    }

    /// Finds the key of a join among `levels`, which are the last rows of the loop and of its lookups.
    fn find_join(&self, levels: &[Vec<Option<Position>>]) -> Option<Lookup<'a>> {
        if self.level_width < MIN_LEVEL_WIDTH {
            return None;
        }
        let mut best = None;
        let mut best_count = self.key_ranges.len().min(2) - 1;
        for (source_index, rows) in levels.iter().enumerate() {
            let rows: Vec<_> = rows.iter().map(|row| decode_row(row.as_ref())).collect();
            // The current iteration may not have reached this tree yet.
            for (age, row) in rows.iter().enumerate().take(2) {
                for columns in self.list_matching_keys(row) {
                    let match_count = self.count_matches(rows[age..].iter(), &columns);
                    if match_count > best_count {
                        best_count = match_count;
                        best = Some(self.create_lookup(source_index, columns));
                    }
                }
            }
        }
        best
    }
}

impl<'a> Loop<'a> {
    fn find(
        reader: &mut PageReader<'_>,
        cursor: &'a Cursor,
        targets: &[Target<'a>],
    ) -> Option<Self> {
        let mut candidates = targets.iter().filter(|target| target.key_ranges.len() > 1).peekable();
        candidates.peek()?;
        let leaf = reader.read_node(cursor.get_leaf().page, OnMiss::Ignore)?;
        let positions: Vec<_> =
            (0..leaf.count_cells()).map(|index| Position { node: leaf.clone(), index }).collect();
        let rows: Vec<_> = positions.iter().map(|row| decode_row(Some(row))).collect();
        let mut best = None;
        let mut best_count = 1;
        for target in candidates {
            for (index, row) in rows.iter().enumerate() {
                for columns in target.list_matching_keys(row) {
                    for direction in Direction::ALL {
                        let past_indexes = direction.reverse().list_indexes(index, rows.len());
                        let past_rows =
                            past_indexes.take(MAX_WINDOW_ROWS).map(|index| &rows[index]);
                        let match_count = target.count_matches(past_rows, &columns);
                        if match_count > best_count {
                            best_count = match_count;
                            best = Some(Self {
                                cursor,
                                row: positions[index].clone(),
                                direction,
                                iteration_count: target.search_count,
                                lookups: vec![target.create_lookup(0, columns.clone())],
                            });
                        }
                    }
                }
            }
        }
        let mut found = best?;
        found.add_joins(reader, targets);
        Some(found)
    }

    /// Returns the current row and those before it in its leaf, newest first.
    fn list_past_rows(&self) -> impl Iterator<Item = Position> {
        let Position { node, index } = &self.row;
        let indexes = self.direction.reverse().list_indexes(*index, node.count_cells());
        indexes.map(|index| Position { node: node.clone(), index })
    }

    fn add_joins(&mut self, reader: &mut PageReader<'_>, targets: &[Target<'a>]) {
        let mut levels = vec![self.list_past_rows().take(MIN_WINDOW_ROWS).map(Some).collect()];
        while let Some(lookup) = self.lookups.get(levels.len() - 1) {
            levels.push(lookup.find_rows(reader, &levels, OnMiss::Ignore));
            let is_new = |target: &&Target<'_>| {
                self.lookups.iter().all(|lookup| lookup.root.page != target.root.page)
            };
            let join = targets.iter().filter(is_new).find_map(|target| target.find_join(&levels));
            self.lookups.extend(join);
        }
    }

    /// Returns the current row and those to prefetch for.
    fn list_next_rows(&self, reader: &mut PageReader<'_>) -> Vec<Position> {
        let max_window = MAX_WINDOW_ROWS.min(reader.get_max_window() / 2);
        let mut list_window = |window: usize, predicate: &dyn Fn(&Position) -> bool| {
            let leaf = self.cursor.get_leaf();
            let row_count = 1 + window.min(max_window);
            list_rows(reader, leaf, self.row.index, self.direction, row_count, predicate)
        };
        let window = self.iteration_count * 3 / 4;
        let group_value = get_first_value(&self.row);
        let is_in_group = |row: &Position| get_first_value(row) == group_value;
        if !self.list_past_rows().take(self.iteration_count).all(|row| is_in_group(&row)) {
            return list_window(window.max(MIN_WINDOW_ROWS), &|_| true);
        }
        let mut rows = list_window(window.max(MAX_SMALL_GROUP_ROWS), &is_in_group);
        if rows.len() > MAX_SMALL_GROUP_ROWS {
            rows.truncate(1 + window.max(MIN_GROUP_WINDOW_ROWS));
        }
        rows
    }

    fn prefetch_rows(&self, reader: &mut PageReader<'_>) {
        let mut levels = vec![self.list_next_rows(reader).into_iter().map(Some).collect()];
        for lookup in &self.lookups {
            let rows = lookup.find_rows(reader, &levels, OnMiss::Prefetch);
            if lookup.cursor.is_reading_overflow() {
                lookup.cursor.prefetch_chains(reader, rows.iter().flatten());
            }
            levels.push(rows);
        }
        self.cursor.scan.prefetch_leaves(reader);
    }
}

impl Lookup<'_> {
    /// Returns each iteration's row, if the pages that lead to it are cached.
    fn find_rows(
        &self,
        reader: &mut PageReader<'_>,
        levels: &[Vec<Option<Position>>],
        on_miss: OnMiss,
    ) -> Vec<Option<Position>> {
        let find_target_row = |source: &Option<Position>| {
            let key = select_key(&decode_row(source.as_ref()), &self.columns)?;
            if !is_searchable(self.root, key[0]) {
                return None;
            }
            find_row(reader, self.root, &key, on_miss)
        };
        levels[self.source_index].iter().map(find_target_row).collect()
    }
}

fn decode_row(row: Option<&Position>) -> Values<'_> {
    let cell = row.and_then(Position::get_cell);
    cell.map(|cell| cell.list_values().take(MAX_COLUMN_COUNT).collect()).unwrap_or_default()
}

fn get_first_value(row: &Position) -> Option<Value<'_>> {
    row.get_cell()?.list_values().next()
}

fn select_key<'a>(row: &[Value<'a>], columns: &[usize]) -> Option<Values<'a>> {
    columns.iter().map(|&column| row.get(column).copied()).collect()
}

/// Returns whether SQLite would search the tree at `root` for a key that starts with `value`.
fn is_searchable(root: &Node, value: Value<'_>) -> bool {
    match value {
        Value::Null => false,
        Value::Integer(_) => true,
        _ => !root.is_table,
    }
}
