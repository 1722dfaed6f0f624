//! The discarded ranges of one run.

use porthold_core::{Lsn, PageId, PageRange};

/// The most children of a node, and the most discards of a leaf.
const FAN_OUT: usize = 16;

type Discard = (PageRange, Lsn);

/// Discards in log order, under a tree that holds the union of each block of them.
///
/// A lookup descends at most two paths, however the ranges overlap. A discard takes at most 16
/// bytes on each level, however long it is. See `journal/bugs/log-service/log-discard-lookup.md`.
#[derive(Debug)]
pub(super) struct Discards {
    entries: Box<[Discard]>,
    root: Node,
}

/// The index of a block of consecutive discards.
#[derive(Debug)]
struct Node {
    /// The first and last page of each range of their union, ascending and disjoint.
    union: Box<[(u64, u64)]>,
    /// One for each block of [`split_block`]. Empty in a leaf.
    children: Box<[Node]>,
}

impl Discards {
    /// `entries` must be in ascending order of LSN.
    pub fn new(entries: Vec<Discard>) -> Self {
        assert!(entries.is_sorted_by_key(|(_, lsn)| lsn), "discards are in log order");
        Self { root: Node::new(&entries), entries: entries.into() }
    }

    /// Returns the LSN of the last discard of `page` at or below `through_lsn`.
    pub fn find_last(&self, page: PageId, through_lsn: Lsn) -> Option<Lsn> {
        self.root.find_last(&self.entries, page, through_lsn)
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (PageRange, Lsn)> {
        self.entries.iter().copied()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of_val(&*self.entries) + self.root.count_memory_bytes()
    }
}

impl Node {
    fn new(block: &[Discard]) -> Self {
        let (mut union, mut children) = (Vec::new(), Vec::new());
        if block.len() <= FAN_OUT {
            union.extend(block.iter().filter_map(|(range, _)| {
                Some((range.first.0, range.first.0.saturating_add(range.count.checked_sub(1)?)))
            }));
        } else {
            children.extend(split_block(block).map(Self::new));
            union.extend(children.iter().flat_map(|child| &child.union));
        }
        // The stable sort merges the children's sorted unions.
        union.sort();
        union.dedup_by(|(first, last), (_, kept_last)| {
            let is_joined = *first <= kept_last.saturating_add(1);
            if is_joined {
                *kept_last = (*last).max(*kept_last);
            }
            is_joined
        });
        Self { union: union.into(), children: children.into() }
    }

    /// Only a block that extends past `through_lsn` can be descended without a result.
    fn find_last(&self, block: &[Discard], page: PageId, through_lsn: Lsn) -> Option<Lsn> {
        count_probe();
        if block.first()?.1 > through_lsn || !self.contains(page) {
            None
        } else if self.children.is_empty() {
            let mut entries = block.iter().rev().inspect(|_| count_probe());
            let entry = entries.find(|(range, lsn)| *lsn <= through_lsn && range.contains(page));
            entry.map(|(_, lsn)| *lsn)
        } else {
            let mut children = self.children.iter().zip(split_block(block)).rev();
            children.find_map(|(child, block)| child.find_last(block, page, through_lsn))
        }
    }

    fn contains(&self, page: PageId) -> bool {
        let index = self.union.partition_point(|(_, last)| *last < page.0);
        self.union.get(index).is_some_and(|(first, _)| *first <= page.0)
    }

    fn count_memory_bytes(&self) -> usize {
        let descendant_bytes: usize = self.children.iter().map(Self::count_memory_bytes).sum();
        size_of_val(&*self.union) + size_of_val(&*self.children) + descendant_bytes
    }
}

fn split_block(block: &[Discard]) -> std::slice::Chunks<'_, Discard> {
    block.chunks(block.len().div_ceil(FAN_OUT).max(FAN_OUT))
}

fn count_probe() {
    #[cfg(test)]
    tests::PROBE_COUNT.set(tests::PROBE_COUNT.get() + 1);
}

#[cfg(test)]
#[path = "discards_tests.rs"]
mod tests;
