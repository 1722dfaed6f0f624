//! Loads pages through the process's own compute.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, lazy};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use porthold_core::{Deadline, Lsn, PAGE_SIZE, PageId, Priority, Result};
use porthold_embed::{ReadOptions, Slice, Snapshot};

use super::{PageLoader, PageTable};
use crate::store::{Store, fetch_page};

pub(super) struct EmbeddedLoader<'a> {
    store: &'a Store,
    snapshot: Snapshot<'a>,
    /// For the fetches that the current miss starts.
    options: ReadOptions,
    read: Option<BoxFuture<'a, Result<Bytes>>>,
    /// Polled only during a miss. In between, the cache receives the replies.
    prefetches: FuturesUnordered<BoxFuture<'a, (PageId, Option<Bytes>)>>,
}

impl<'a> EmbeddedLoader<'a> {
    pub fn new(store: &'a Store, snapshot: Snapshot<'a>) -> Self {
        let options = ReadOptions::new(Deadline::now());
        Self { store, snapshot, options, read: None, prefetches: FuturesUnordered::new() }
    }

    /// Sends the new prefetches, and records those that have completed.
    fn poll_prefetches(&mut self, context: &mut Context<'_>, table: &mut PageTable) {
        while let Poll::Ready(Some((page, image))) = self.prefetches.poll_next_unpin(context) {
            table.record_arrival(page, image);
        }
    }
}

impl PageLoader for EmbeddedLoader<'_> {
    fn peek_page(&mut self, page: PageId) -> Option<Bytes> {
        Some(self.store.compute().cache().peek_page(page, self.snapshot.lsn())?.bytes)
    }

    fn is_cached(&mut self, page: PageId) -> bool {
        self.store.compute().cache().is_hit(page, self.snapshot.lsn())
    }

    fn start_read(&mut self, page: PageId, timeout: Duration) -> Result<Option<Bytes>> {
        self.options = ReadOptions::new(Deadline::now() + timeout);
        let (snapshot, options) = (self.snapshot, self.options);
        let mut read = Box::pin(async move {
            let mut image = vec![0; PAGE_SIZE];
            fetch_page(snapshot, (page, 0), &mut image, options).await?;
            Ok(Bytes::from(image))
        });
        // The first read of a resident page can leave the hit path too, and needs no fetch.
        if let Poll::Ready(image) = self.store.block_on(lazy(|context| read.poll_unpin(context))) {
            return image.map(Some);
        }
        self.read = Some(read);
        Ok(None)
    }

    fn finish_read(&mut self, table: &mut PageTable) -> Result<Bytes> {
        let mut read = self.read.take().expect("a read was started");
        self.store.block_on(poll_fn(|context| {
            self.poll_prefetches(context, table);
            read.poll_unpin(context)
        }))
    }

    /// A refusal is not retried.
    fn start_prefetch(&mut self, page: PageId) -> bool {
        let options = ReadOptions { priority: Priority::Prefetch, ..self.options };
        let image = prefetch_page(self.snapshot, page, options);
        self.prefetches.push(Box::pin(async move { (page, image.await.ok()) }));
        true
    }

    fn receive_prefetches(&mut self, table: &mut PageTable) {
        if !self.prefetches.is_empty() {
            self.store.block_on(lazy(|context| self.poll_prefetches(context, table)));
        }
    }
}

/// Unlike `Snapshot::read` at this priority, it lets the cache recognize a scan, whose pages it evicts first.
async fn prefetch_page(
    snapshot: Snapshot<'_>,
    page: PageId,
    options: ReadOptions,
) -> Result<Bytes> {
    let (mut image, mut page_lsns) = (vec![0; PAGE_SIZE], [Lsn(0)]);
    let slices = [Slice { page, offset: 0, length: PAGE_SIZE }];
    if let Some(mut read) =
        snapshot.start_read_without_readahead(&slices, &mut image, &mut page_lsns, options)?
    {
        poll_fn(|context| read.poll_result(context, &mut image, &mut page_lsns)).await?;
    }
    Ok(image.into())
}
