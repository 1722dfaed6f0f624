//! Asks the page service which pages were written or discarded.

use std::time::Duration;

use porthold_core::{Error, Lsn, PageId, PageRange, Result};
use porthold_rpc::wire::page_listing_client::PageListingClient;
use porthold_rpc::wire::{ListPagesReply, ListPagesRequest, decode_status};
use porthold_rpc::{Channel, Transport};
use tokio::time::{Instant, sleep, timeout};

use crate::Cluster;
use crate::retry::POLL_INTERVAL;

/// How long a backup waits for a shard that is unreachable, overloaded or behind.
pub(super) const SHARD_TIMEOUT: Duration = Duration::from_secs(60);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_REPLY_BYTES: usize = 1 << 30;

/// The copies of one shard, at one LSN.
pub(super) struct ShardListing {
    copies: Vec<PageListingClient<Channel>>,
    lsn: Lsn,
}

impl ShardListing {
    pub(super) fn new(
        cluster: &Cluster,
        transport: &Transport,
        shard: u32,
        lsn: Lsn,
    ) -> Result<Self> {
        let copies =
            (cluster.config.nodes.iter().filter(|node| node.shard == Some(shard))).map(|node| {
                Ok(PageListingClient::new(transport.connect(&node.address)?)
                    .max_decoding_message_size(MAX_REPLY_BYTES))
            });
        Ok(Self { copies: copies.collect::<Result<_>>()?, lsn })
    }

    /// Returns the next pages, from `first_page`, that may have been written. None is the end.
    pub(super) async fn list_pages(&mut self, first_page: u64) -> Result<Vec<u64>> {
        Ok(self
            .call(ListPagesRequest { lsn: self.lsn.0, first_page, includes_discards: false })
            .await?
            .pages)
    }

    /// Returns the discarded pages of every shard, as sorted ranges that do not touch.
    pub(super) async fn list_discards(&mut self) -> Result<Vec<PageRange>> {
        let request =
            ListPagesRequest { lsn: self.lsn.0, first_page: u64::MAX, includes_discards: true };
        let mut discards = self.call(request).await?.discards;
        discards.sort_unstable_by_key(|range| range.first_page);
        let mut ranges: Vec<PageRange> = Vec::new();
        for discard in discards {
            match ranges.last_mut() {
                Some(last) if discard.first_page <= last.first.0 + last.count => {
                    last.count =
                        last.count.max(discard.first_page + discard.page_count - last.first.0);
                }
                _ => ranges.push(PageRange {
                    first: PageId(discard.first_page),
                    count: discard.page_count,
                }),
            }
        }
        Ok(ranges)
    }

    async fn call(&mut self, request: ListPagesRequest) -> Result<ListPagesReply> {
        let deadline = Instant::now() + SHARD_TIMEOUT;
        loop {
            let error = match timeout(ATTEMPT_TIMEOUT, self.copies[0].list_pages(request)).await {
                Ok(Ok(reply)) => return Ok(reply.into_inner()),
                Ok(Err(status)) => decode_status(status),
                Err(_) => {
                    Error::Unavailable(format!("a page node did not answer in {ATTEMPT_TIMEOUT:?}"))
                }
            };
            if Instant::now() >= deadline
                || !matches!(error, Error::Unavailable(_) | Error::Corrupt(_))
            {
                return Err(error);
            }
            self.copies.rotate_left(1);
            sleep(POLL_INTERVAL).await;
        }
    }
}
