//! Fetches a transaction's misses and prefetches, at the transaction's own LSN.
//!
//! The cache's prefetch loads the newest versions, and the cache keeps no others. Under a busy writer
//! most pages have changed since a long scan began, so the transaction holds the fetched images itself
//! (journal/design/sqlite-vfs.md).

mod attached;
mod embedded;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Lsn, PageId, Result};
use porthold_embed::Position;
use rustc_hash::{FxHashMap, FxHashSet};

use self::attached::AttachedLoader;
use self::embedded::EmbeddedLoader;
use crate::layout::{BLOCK_BYTES, get_block_offset, get_block_page};
use crate::prefetch::{MAX_WINDOW_BYTES, PageSource, Prefetcher};
use crate::reader::{Source, StoreReader};
use crate::store::Store;
use crate::view::View;
use crate::write_set::split_into_blocks;

/// The limit on the fetched images, and separately on the prefetches in flight.
const MAX_PAGE_COUNT: usize = (2 * MAX_WINDOW_BYTES / BLOCK_BYTES) as usize;
/// A miss of a page in flight predicts again only after one arrival for this many pages in flight.
const IN_FLIGHT_PAGES_PER_ARRIVAL: usize = 4;

#[derive(Default)]
pub(crate) struct FetchBuffer<'a> {
    prefetcher: Prefetcher,
    /// `None` until the transaction's first miss.
    fetches: Option<Box<Fetches<'a>>>,
}

/// Loads whole pages at one snapshot, on one backend. Dropping it cancels its prefetches.
trait PageLoader: Send {
    /// Copies `page` if it is cached.
    fn peek_page(&mut self, page: PageId) -> Option<Bytes>;

    fn is_cached(&mut self, page: PageId) -> bool;

    /// Returns the image if that needs no wait. Otherwise it sends the request, and
    /// [`Self::finish_read`] must follow. The prefetches in between get the same `timeout`.
    fn start_read(&mut self, page: PageId, timeout: Duration) -> Result<Option<Bytes>>;

    /// Sends the new prefetches, and waits for the read.
    fn finish_read(&mut self, table: &mut PageTable) -> Result<Bytes>;

    /// Returns whether it queued a prefetch. No error is reported: the page may never be read.
    fn start_prefetch(&mut self, page: PageId) -> bool;

    /// Records the prefetches that have ended, without waiting.
    fn receive_prefetches(&mut self, table: &mut PageTable);
}

/// The pages that a transaction has fetched or is prefetching.
#[derive(Default)]
struct PageTable {
    images: FxHashMap<PageId, Bytes>,
    /// The keys of `images`, oldest first.
    arrival_order: VecDeque<PageId>,
    in_flight_pages: FxHashSet<PageId>,
    /// The prefetches that have ended since the last prediction.
    arrival_count: usize,
}

/// The state of a transaction that has missed, at one snapshot.
struct Fetches<'a> {
    lsn: Lsn,
    file_size: u64,
    loader: Box<dyn PageLoader + 'a>,
    table: PageTable,
    /// The page whose miss started the last prediction. Its own read fetches it.
    missed_page: Option<PageId>,
}

impl<'a> FetchBuffer<'a> {
    /// Records a read at the file offset `offset`. [`Self::read_page`] records its own.
    #[inline]
    pub fn record_read(&mut self, offset: u64) {
        self.prefetcher.record_read(offset);
    }

    /// Returns whether a read of the transaction has missed the cache.
    pub fn has_missed(&self) -> bool {
        self.fetches.is_some()
    }

    /// Drops the images and cancels the prefetches.
    #[inline]
    pub fn end_transaction(&mut self) {
        self.prefetcher.end_transaction();
        self.fetches = None;
    }

    /// Reads part of a page of the snapshot of `view`, and blocks on a miss.
    pub fn read_page(
        &mut self,
        reader: &mut StoreReader<'a>,
        view: &View,
        (page, offset): (PageId, usize),
        output: &mut [u8],
        timeout: Duration,
    ) -> Result<()> {
        self.record_read(get_block_offset(page) + offset as u64);
        if reader.try_read(view.lsn, page, offset, output).is_some() {
            return Ok(());
        }
        // The horizon is checked before the images are (invariant 10). After a restart of the node,
        // this also maps its new cache.
        reader.take_snapshot(Position::At(view.lsn), timeout)?;
        self.fetches.take_if(|fetches| fetches.lsn != view.lsn);
        let fetches = match &mut self.fetches {
            Some(fetches) => fetches,
            fetches => fetches.insert(Fetches::new(reader.store, view.lsn)?.into()),
        };
        fetches.file_size = view.file_size;
        let image = fetches.load_page(page, &mut self.prefetcher, timeout)?;
        output.copy_from_slice(&image[offset..offset + output.len()]);
        Ok(())
    }
}

impl PageTable {
    /// Records the end of a prefetch.
    fn record_arrival(&mut self, page: PageId, image: Option<Bytes>) {
        self.in_flight_pages.remove(&page);
        self.arrival_count += 1;
        if let Some(image) = image {
            self.insert_image(page, image);
        }
    }

    fn is_prediction_due(&self, missed_page: PageId) -> bool {
        !self.in_flight_pages.contains(&missed_page)
            || self.arrival_count * IN_FLIGHT_PAGES_PER_ARRIVAL >= self.in_flight_pages.len()
    }

    fn insert_image(&mut self, page: PageId, image: Bytes) {
        if self.images.insert(page, image).is_none() {
            self.arrival_order.push_back(page);
        }
        if self.images.len() > MAX_PAGE_COUNT
            && let Some(oldest_page) = self.arrival_order.pop_front()
        {
            self.images.remove(&oldest_page);
        }
    }
}

impl<'a> Fetches<'a> {
    fn new(store: &'a Store, lsn: Lsn) -> Result<Self> {
        let loader: Box<dyn PageLoader> = match store.open_reader()?.source {
            Source::Embedded(compute) => {
                Box::new(EmbeddedLoader::new(store, compute.cache().snapshot_at(lsn)?))
            }
            Source::Attached(reader) => Box::new(AttachedLoader::new(reader, lsn)),
        };
        Ok(Self { lsn, file_size: 0, loader, table: PageTable::default(), missed_page: None })
    }

    /// Only the read of `page` itself can fail this. The cache lets it share a prefetch's fetch.
    fn load_page(
        &mut self,
        page: PageId,
        prefetcher: &mut Prefetcher,
        timeout: Duration,
    ) -> Result<Bytes> {
        if !self.table.images.contains_key(&page) {
            self.loader.receive_prefetches(&mut self.table);
        }
        if let Some(image) = self.table.images.get(&page) {
            return Ok(image.clone());
        }
        // The fetch is sent first, so that the prediction takes none of the query's time.
        let image = match self.loader.start_read(page, timeout)? {
            Some(image) => image,
            None => {
                if self.table.is_prediction_due(page) {
                    self.table.arrival_count = 0;
                    self.missed_page = Some(page);
                    prefetcher.handle_miss(self);
                }
                self.loader.finish_read(&mut self.table)?
            }
        };
        self.table.insert_image(page, image.clone());
        Ok(image)
    }

    fn peek_image(&mut self, page: PageId) -> Option<Bytes> {
        self.table.images.get(&page).cloned().or_else(|| self.loader.peek_page(page))
    }

    /// Returns the pages that hold the file offsets `range`, each with its part of them.
    fn locate_range(&self, range: Range<u64>) -> Vec<(PageId, Range<usize>)> {
        let length = if range.end <= self.file_size { range.end - range.start } else { 0 };
        split_into_blocks(range.start, length as usize)
            .map(|(index, offset, part)| (get_block_page(index), offset..offset + part.len()))
            .collect()
    }
}

impl PageSource for Fetches<'_> {
    fn read_cached(&mut self, range: Range<u64>) -> Option<Bytes> {
        let parts = self.locate_range(range).into_iter();
        let parts = parts.map(|(page, range)| Some(self.peek_image(page)?.slice(range)));
        let mut parts: Vec<_> = parts.collect::<Option<_>>()?;
        if parts.len() > 1 { Some(parts.concat().into()) } else { parts.pop() }
    }

    fn start_prefetch(&mut self, range: Range<u64>) -> bool {
        let initial_count = self.table.in_flight_pages.len();
        for (page, _) in self.locate_range(range) {
            let is_needed = self.table.in_flight_pages.len() < MAX_PAGE_COUNT
                && self.missed_page != Some(page)
                && !self.table.in_flight_pages.contains(&page)
                && !self.table.images.contains_key(&page)
                && !self.loader.is_cached(page);
            if is_needed && self.loader.start_prefetch(page) {
                self.table.in_flight_pages.insert(page);
            }
        }
        self.table.in_flight_pages.len() > initial_count
    }
}
