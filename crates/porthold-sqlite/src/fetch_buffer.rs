//! Fetches a transaction's misses and prefetches, at the transaction's own LSN.
//!
//! The cache's prefetch loads the newest versions, and the cache keeps no others. Under a busy writer
//! most pages have changed since a long scan began, so the transaction holds the fetched images itself
//! (journal/design/sqlite-vfs.md).

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use porthold_core::{Deadline, Lsn, PAGE_SIZE, PageId, Result};
use porthold_embed::{ReadOptions, Snapshot};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::layout::{BLOCK_BYTES, get_block_offset, get_block_page};
use crate::prefetch::{MAX_WINDOW_BYTES, PageSource, Prefetcher};
use crate::reader::{Source, StoreReader};
use crate::store::{Store, fetch_page};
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

/// The pages that a transaction has fetched or is prefetching, all at one snapshot.
struct Fetches<'a> {
    store: &'a Store,
    snapshot: Snapshot<'a>,
    file_size: u64,
    /// For the fetches that the current miss starts.
    options: ReadOptions,
    images: FxHashMap<PageId, Bytes>,
    /// The keys of `images`, oldest first.
    arrival_order: VecDeque<PageId>,
    /// Polled only during a miss. In between, the cache receives the replies.
    prefetches: FuturesUnordered<BoxFuture<'a, (PageId, Option<Bytes>)>>,
    in_flight_pages: FxHashSet<PageId>,
    /// The page whose miss started the last prediction. Its own read fetches it.
    missed_page: Option<PageId>,
    /// The prefetches that have ended since the last prediction.
    arrival_count: usize,
}

impl<'a> FetchBuffer<'a> {
    /// Records a read at the file offset `offset`. [`Self::read_page`] records its own.
    #[inline]
    pub fn record_read(&mut self, offset: u64) {
        self.prefetcher.record_read(offset);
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
        let Source::Embedded(compute) = reader.source else {
            return reader.read_page(view.lsn, (page, offset), output, timeout).map(drop);
        };
        let (store, snapshot) = (reader.store, compute.cache().snapshot_at(view.lsn)?);
        let options = ReadOptions::new(Deadline::now() + timeout);
        self.fetches.take_if(|fetches| fetches.get_lsn() != snapshot.lsn());
        let fetches = self.fetches.get_or_insert_with(|| Fetches::new(store, snapshot, options));
        fetches.file_size = view.file_size;
        fetches.options = options;
        let image = match fetches.images.get(&page) {
            Some(image) => image.clone(),
            None => store.block_on(fetches.load_page(page, &mut self.prefetcher))?,
        };
        output.copy_from_slice(&image[offset..offset + output.len()]);
        Ok(())
    }
}

impl<'a> Fetches<'a> {
    fn new(store: &'a Store, snapshot: Snapshot<'a>, options: ReadOptions) -> Box<Self> {
        Box::new(Self {
            store,
            snapshot,
            file_size: 0,
            options,
            images: FxHashMap::default(),
            arrival_order: VecDeque::new(),
            prefetches: FuturesUnordered::new(),
            in_flight_pages: FxHashSet::default(),
            missed_page: None,
            arrival_count: 0,
        })
    }

    fn get_lsn(&self) -> Lsn {
        self.snapshot.lsn()
    }

    /// Only the read of `page` itself can fail this. The cache lets it share a prefetch's fetch.
    async fn load_page(&mut self, page: PageId, prefetcher: &mut Prefetcher) -> Result<Bytes> {
        futures::future::lazy(|context| self.receive_prefetches(context)).await;
        if let Some(image) = self.images.get(&page) {
            return Ok(image.clone());
        }
        let mut image = vec![0; PAGE_SIZE];
        {
            let read = fetch_page(self.snapshot, (page, 0), &mut image, self.options);
            let mut read = std::pin::pin!(futures::future::maybe_done(read));
            // The fetch is sent first, so that the prediction takes none of the query's time.
            // The first read of a resident page can leave the hit path too, and needs no fetch.
            let is_fetching = futures::poll!(&mut read).is_pending();
            if is_fetching && self.is_prediction_due(page) {
                self.arrival_count = 0;
                self.missed_page = Some(page);
                prefetcher.handle_miss(self);
            }
            poll_fn(|context| {
                self.receive_prefetches(context);
                read.poll_unpin(context)
            })
            .await;
            read.take_output().expect("the read has completed")?;
        }
        let image = Bytes::from(image);
        self.insert_image(page, image.clone());
        Ok(image)
    }

    fn is_prediction_due(&self, missed_page: PageId) -> bool {
        !self.in_flight_pages.contains(&missed_page)
            || self.arrival_count * IN_FLIGHT_PAGES_PER_ARRIVAL >= self.in_flight_pages.len()
    }

    /// Sends the new prefetches, and stores the images of those that have completed.
    fn receive_prefetches(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some((page, image))) = self.prefetches.poll_next_unpin(context) {
            self.in_flight_pages.remove(&page);
            self.arrival_count += 1;
            if let Some(image) = image {
                self.insert_image(page, image);
            }
        }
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

    /// Unlike a read, this does not count as a use of the page for eviction.
    fn peek_image(&self, page: PageId) -> Option<Bytes> {
        if let Some(image) = self.images.get(&page) {
            return Some(image.clone());
        }
        Some(self.store.compute().cache().peek_page(page, self.get_lsn())?.bytes)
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
        let initial_count = self.prefetches.len();
        for (page, _) in self.locate_range(range) {
            if self.prefetches.len() >= MAX_PAGE_COUNT
                || self.missed_page == Some(page)
                || self.in_flight_pages.contains(&page)
                || self.images.contains_key(&page)
                || self.store.compute().cache().is_hit(page, self.get_lsn())
            {
                continue;
            }
            self.in_flight_pages.insert(page);
            self.prefetches.push(prefetch_page(self.snapshot, page, self.options).boxed());
        }
        self.prefetches.len() > initial_count
    }
}

/// A refusal is not retried, and no error is reported: the page may never be read.
async fn prefetch_page(
    snapshot: Snapshot<'_>,
    page: PageId,
    options: ReadOptions,
) -> (PageId, Option<Bytes>) {
    let mut image = vec![0; PAGE_SIZE];
    let result = snapshot.read(page, 0, &mut image, options).await;
    (page, result.ok().map(|_| image.into()))
}
