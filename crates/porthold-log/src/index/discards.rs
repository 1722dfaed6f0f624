//! The discarded ranges of one run.

use porthold_core::{Lsn, PageId, PageRange};

#[derive(Debug)]
struct Discard {
    range: PageRange,
    lsn: Lsn,
    /// The highest end of this range and of those sorted before it.
    max_end: u64,
}

/// Ranges sorted by their first page, so that a lookup visits few that do not hold its page.
#[derive(Debug, Default)]
pub(super) struct Discards(Box<[Discard]>);

impl Discards {
    pub fn new(mut discards: Vec<(PageRange, Lsn)>) -> Self {
        discards.sort_unstable_by_key(|(range, lsn)| (range.first, range.count, *lsn));
        let mut max_end = 0;
        let discards = discards.into_iter().map(|(range, lsn)| {
            max_end = max_end.max(range.first.0.saturating_add(range.count));
            Discard { range, lsn, max_end }
        });
        Self(discards.collect())
    }

    /// Returns the LSN of each discard of `page`, in no order.
    pub fn find_lsns(&self, page: PageId) -> impl Iterator<Item = Lsn> {
        let end = self.0.partition_point(|discard| discard.range.first <= page);
        let candidates =
            self.0[..end].iter().rev().take_while(move |discard| discard.max_end > page.0);
        candidates.filter(move |discard| discard.range.contains(page)).map(|discard| discard.lsn)
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = PageRange> {
        self.0.iter().map(|discard| discard.range)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn count_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
