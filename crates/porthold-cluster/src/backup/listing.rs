//! Asks the page service which pages were written or discarded.

use std::time::Duration;

use porthold_client::LogClient;
use porthold_core::{EpochId, Error, LogService, Lsn, Result};
use porthold_net::{Channel, Transport};
use porthold_protocol::wire::page_listing_client::PageListingClient;
use porthold_protocol::wire::{ListPagesReply, ListPagesRequest, ShardName, decode_status};
use rangemap::RangeSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Cluster;
use crate::retry::{POLL_INTERVAL, STALL_TIMEOUT};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_REPLY_BYTES: usize = 1 << 30;

/// The copies of one shard, at one LSN of the log's history (invariant 12).
pub(super) struct ShardListing {
    copies: Vec<PageListingClient<Channel>>,
    lsn: Lsn,
    epoch_id: EpochId,
    shard: ShardName,
}

impl ShardListing {
    pub(super) fn new(
        cluster: &Cluster,
        transport: &Transport,
        log: &LogClient,
        shard: u32,
        lsn: Lsn,
    ) -> Result<Self> {
        let copies =
            (cluster.config.nodes.iter().filter(|node| node.shard == Some(shard))).map(|node| {
                Ok(PageListingClient::new(transport.connect(&node.address)?)
                    .max_decoding_message_size(MAX_REPLY_BYTES))
            });
        let epoch_id = log.get_lineage().find_epoch_id(lsn)?;
        let database = cluster.config.database.0.to_le_bytes().to_vec().into();
        let incarnation = cluster.config.get_incarnation().0;
        let shard =
            ShardName { database, incarnation, shard, shard_count: cluster.config.shard_count };
        Ok(Self { copies: copies.collect::<Result<_>>()?, lsn, epoch_id, shard })
    }

    /// Returns the next pages, from `first_page`, that may have been written, and an estimate of
    /// how many follow. An empty list is the end.
    pub(super) async fn list_pages(&mut self, first_page: u64) -> Result<(Vec<u64>, u64)> {
        let reply = self.call(first_page, None).await?;
        Ok((reply.pages, reply.remaining_page_count))
    }

    /// Returns the discarded pages of every shard.
    pub(super) async fn list_discards(&mut self) -> Result<RangeSet<u64>> {
        let mut pages = RangeSet::<u64>::new();
        loop {
            let first_page = pages.last().map_or(0, |range| range.end);
            let discards = self.call(u64::MAX, Some(first_page)).await?.discards;
            if discards.is_empty() {
                return Ok(pages);
            }
            pages.extend(
                discards.iter().map(|range| range.first_page..range.first_page + range.page_count),
            );
        }
    }

    async fn call(
        &mut self,
        first_page: u64,
        first_discarded_page: Option<u64>,
    ) -> Result<ListPagesReply> {
        let (Lsn(lsn), EpochId(epoch_id)) = (self.lsn, self.epoch_id);
        let shard = Some(self.shard.clone());
        let request = ListPagesRequest {
            lsn,
            first_page,
            includes_discards: first_discarded_page.is_some(),
            first_discarded_page: first_discarded_page.unwrap_or(0),
            epoch_id,
            shard,
        };
        let deadline = Instant::now() + STALL_TIMEOUT;
        loop {
            let attempt = self.copies[0].list_pages(request.clone());
            let error = match timeout(ATTEMPT_TIMEOUT, attempt).await {
                Ok(Ok(reply)) => return Ok(reply.into_inner()),
                Ok(Err(status)) => decode_status(status),
                Err(_) => {
                    Error::Unavailable(format!("a page node did not answer in {ATTEMPT_TIMEOUT:?}"))
                }
            };
            if Instant::now() >= deadline
                || !matches!(
                    error,
                    Error::Unavailable(_)
                        | Error::Overloaded { .. }
                        | Error::Timeout { .. }
                        | Error::Corrupt(_)
                )
            {
                return Err(error);
            }
            self.copies.rotate_left(1);
            sleep(POLL_INTERVAL).await;
        }
    }
}
