//! Page sets, merged from many runs once for all the computes that ask for about the same interval.
//!
//! The first compute gets its whole interval as one set. A later one, whose interval ends a little
//! higher, gets a small set for the difference and then that same set. See `journal/design/page-sets.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use itertools::Either;
use porthold_core::{CompactChangedPages, Lsn, Result};
use porthold_protocol::log_codec::{Packet, encode_page_set};
use porthold_protocol::wire::LogPageSet;
use porthold_server::run_in_time_slices;

use super::page_union::merge_pages;
use super::run::Run;
use super::stored::StoredPageSet;

/// The most that the sources of one set may hold, unless it has only one. With 390 million pages, such
/// a set covers 2.8 GiB of uniformly drawn changes in 21 MB.
pub(crate) const MAX_CLIENT_MERGED_PAGES: u64 = 1 << 25;
/// The same for a node, whose replies no port budget bounds: 11 GiB in 43 MB, half the size of four sets.
const MAX_NODE_MERGED_PAGES: u64 = 1 << 27;
/// In a larger database, whose pages take more bits each, this lowers that limit.
const MAX_NODE_SET_BYTES: u64 = 64 << 20;
const MAX_MERGED_DISCARDS: u64 = 1 << 18;
/// A cached set serves an interval if it covers at least half of it, which keeps the number of sets
/// for one compute logarithmic, and at most this fraction of its length outside it.
const MAX_EXCESS_DIVISOR: u64 = 8;
/// The cache's bounds, by the pages of the runs that were merged and by sets.
const MAX_CACHED_PAGES: u64 = MAX_NODE_MERGED_PAGES + MAX_CLIENT_MERGED_PAGES;
const MAX_CACHED_SETS: usize = 64;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A set that is being merged or has been. Its header's `through_lsn` may be above the request's.
pub(crate) type PendingPageSet = Shared<BoxFuture<'static, Result<Packet<LogPageSet>>>>;

/// The pages and the discards of one interval, which a set takes whole.
#[derive(Clone)]
pub(super) enum PageSource {
    Memory(Arc<Run>),
    Stored(StoredPageSet),
}

impl PageSource {
    /// Returns the interval and the size of the source.
    fn get_header(&self) -> LogPageSet {
        match self {
            Self::Memory(run) => LogPageSet {
                after_lsn: run.after_lsn.0,
                through_lsn: run.through_lsn.0,
                page_count: run.pages.page_count as u64,
                discard_count: run.discards.len() as u64,
            },
            Self::Stored(set) => set.header,
        }
    }
}

struct CachedSet {
    after_lsn: Lsn,
    through_lsn: Lsn,
    source_count: usize,
    page_count: u64,
    last_use: Instant,
    packet: PendingPageSet,
}

#[derive(Default)]
pub(super) struct PageSetCache {
    sets: Vec<CachedSet>,
    /// The pages of all the runs that were merged since the node started.
    pub merged_page_count: u64,
}

impl PageSetCache {
    /// Returns a set that covers the newest part of `sources` through `through_lsn`, which is in the
    /// last of them. It is merged from at most `max_page_count` pages, or from one source.
    pub fn get_page_set(
        &mut self,
        sources: &[PageSource],
        through_lsn: Lsn,
        max_page_count: u64,
    ) -> PendingPageSet {
        let sources = limit_sources(sources, max_page_count);
        let mut after_lsn = Lsn(sources[0].get_header().after_lsn);
        let end_lsn = Lsn(sources[sources.len() - 1].get_header().through_lsn);
        while let Some(set) = self.find_set(after_lsn, through_lsn, end_lsn, max_page_count) {
            set.last_use = Instant::now();
            if set.through_lsn >= through_lsn {
                return set.packet.clone();
            }
            after_lsn = set.through_lsn;
        }
        let first =
            sources.partition_point(|source| source.get_header().through_lsn <= after_lsn.0);
        let sources = sources[first..].to_vec();
        let source_count = sources.len();
        let page_count = sources.iter().map(|source| source.get_header().page_count).sum();
        let merge = move || run_in_time_slices(|| merge_page_sources(&sources, after_lsn, end_lsn));
        let packet = porthold_net::run_blocking(merge).boxed().shared();
        self.merged_page_count += page_count;
        self.sets.push(CachedSet {
            after_lsn,
            through_lsn: end_lsn,
            source_count,
            page_count,
            last_use: Instant::now(),
            packet: packet.clone(),
        });
        self.evict_sets();
        packet
    }

    /// Returns the set that covers the most of `(after_lsn, through_lsn]`, if one serves it. Pages
    /// through `end_lsn` are no excess, since a new set would have them too.
    fn find_set(
        &mut self,
        after_lsn: Lsn,
        through_lsn: Lsn,
        end_lsn: Lsn,
        max_page_count: u64,
    ) -> Option<&mut CachedSet> {
        let length = through_lsn.0 - after_lsn.0;
        let count_overlap = |set: &CachedSet| {
            set.through_lsn.min(through_lsn).0.saturating_sub(set.after_lsn.max(after_lsn).0)
        };
        let count_excess = |set: &CachedSet| {
            after_lsn.0.saturating_sub(set.after_lsn.0)
                + set.through_lsn.0.saturating_sub(end_lsn.0)
        };
        (self.sets.iter_mut())
            .filter(|set| set.page_count <= max_page_count || set.source_count == 1)
            .filter(|set| count_overlap(set) >= length.div_ceil(2))
            .filter(|set| count_excess(set) <= length / MAX_EXCESS_DIVISOR)
            .max_by_key(|set| count_overlap(set))
    }

    /// Drops the sets that are idle or have failed, and the least recently used beyond the bounds.
    pub fn evict_sets(&mut self) {
        self.sets.sort_by_key(|set| std::cmp::Reverse(set.last_use));
        self.sets.truncate(MAX_CACHED_SETS);
        let mut page_count = 0;
        self.sets.retain(|set| {
            page_count += set.page_count;
            page_count <= MAX_CACHED_PAGES
                && set.last_use.elapsed() < IDLE_TIMEOUT
                && set.packet.peek().is_none_or(Result::is_ok)
        });
    }
}

/// Returns how many pages may be merged into one set for a node, if the database has `page_count`.
pub(crate) fn count_node_merged_pages(page_count: u64) -> u64 {
    let bits_per_page = u64::from((page_count / MAX_NODE_MERGED_PAGES).max(1).ilog2()) + 3;
    (8 * MAX_NODE_SET_BYTES / bits_per_page).clamp(MAX_CLIENT_MERGED_PAGES, MAX_NODE_MERGED_PAGES)
}

/// Returns the newest of `sources` that fit in one set, and at least one.
fn limit_sources(sources: &[PageSource], max_page_count: u64) -> &[PageSource] {
    let (mut page_count, mut discard_count) = (0, 0);
    let last_excluded = sources.iter().map(PageSource::get_header).rposition(|header| {
        page_count += header.page_count;
        discard_count += header.discard_count;
        page_count > max_page_count || discard_count > MAX_MERGED_DISCARDS
    });
    &sources[last_excluded.map_or(0, |index| index + 1).min(sources.len() - 1)..]
}

/// Returns the union of `sources`, as the set of `(after_lsn, through_lsn]`. It may block.
pub(super) fn merge_page_sources(
    sources: &[PageSource],
    after_lsn: Lsn,
    through_lsn: Lsn,
) -> Result<Packet<LogPageSet>> {
    let mut stored_pages = Vec::new();
    let mut lists = Vec::new();
    let mut discards = Vec::new();
    for source in sources {
        match source {
            PageSource::Memory(run) => {
                lists.push(Either::Left(run.pages.list_pages()));
                discards.extend(run.discards.list_entries().map(|(range, _)| range));
            }
            PageSource::Stored(set) => {
                let set = set.read_pages()?;
                stored_pages.push(set.pages);
                discards.extend(set.discards);
            }
        }
    }
    lists.extend(stored_pages.iter().map(|set| Either::Right(set.iter().map(|page| page.0))));
    let pages = merge_pages(lists);
    discards.sort_unstable_by_key(|range| (range.first, range.count));
    discards.dedup();
    Ok(encode_page_set(&CompactChangedPages { after_lsn, through_lsn, pages, discards }))
}

#[cfg(test)]
mod tests {
    use super::super::page_table::PageTable;
    use super::super::run::RunBuilder;
    use super::*;

    /// Returns the run of `(100 * index, 100 * (index + 1)]`, which changes 10 pages of its own.
    fn create_source(index: u64) -> PageSource {
        let mut run = RunBuilder::new(Lsn(100 * index)).finish().unwrap();
        run.through_lsn = Lsn(100 * (index + 1));
        run.pages = PageTable::new((10 * index..10 * (index + 1)).map(|page| (page, 1)));
        PageSource::Memory(Arc::new(run))
    }

    #[tokio::test]
    async fn cached_set_serves_only_the_callers_whose_limit_it_meets() {
        let (mut cache, sources) =
            (PageSetCache::default(), Vec::from_iter((0..20).map(create_source)));
        for (max_page_count, expected_page_count, expected_merged_count) in
            [(200, 200, 200), (190, 190, 390), (5, 10, 400), (5, 10, 400), (200, 200, 400)]
        {
            let (header, _) =
                cache.get_page_set(&sources, Lsn(2000), max_page_count).await.unwrap();
            assert_eq!(header.page_count, expected_page_count);
            assert_eq!(cache.merged_page_count, expected_merged_count);
        }
    }

    #[test]
    fn larger_database_lowers_the_pages_of_a_set_for_a_node() {
        let counts = [1, 390_000_000, 1 << 34, u64::MAX].map(count_node_merged_pages);
        assert_eq!(counts, [1 << 27, 1 << 27, (512 << 20) / 10, MAX_CLIENT_MERGED_PAGES]);
    }
}
