//! Serves the list of written pages, for backups.

use std::sync::Arc;

use porthold_core::{EpochId, Error, Lsn, PageId};
use porthold_net::MemoryAccount;
use porthold_protocol::wire::page_listing_server::PageListing;
use porthold_protocol::wire::{DiscardedRange, ListPagesReply, ListPagesRequest, encode_status};
use tonic::{Request, Response, Status};

use crate::state::{CurrentStore, run_blocking};

const MAX_REPLY_PAGES: usize = 1 << 16;
const MAX_REPLY_DISCARDS: usize = 1 << 17;
/// The sorted sets from which the longest reply is built, and that reply.
const MAX_LISTING_BYTES: usize = 12 << 20;

pub(crate) struct PageLister(pub Arc<CurrentStore>);

#[tonic::async_trait]
impl PageListing for PageLister {
    async fn list_pages(
        &self,
        request: Request<ListPagesRequest>,
    ) -> Result<Response<ListPagesReply>, Status> {
        let account = MemoryAccount::from_request(&request);
        let ListPagesRequest {
            lsn,
            first_page,
            includes_discards,
            epoch_id,
            shard,
            first_discarded_page,
        } = request.into_inner();
        let store = self.0.get();
        let reply = run_blocking(move || {
            store.check_shard(shard.as_ref())?;
            let pages = store.list_pages(Lsn(lsn), PageId(first_page), MAX_REPLY_PAGES)?;
            // Only an applied `lsn` has a known epoch, so this follows the listing (invariant 12).
            if store.find_epoch_id(Lsn(lsn))? != EpochId(epoch_id) {
                return Err(Error::Unavailable(format!("a node has another history at lsn={lsn}")));
            }
            let discards = if includes_discards {
                store.list_discards(Lsn(lsn), PageId(first_discarded_page), MAX_REPLY_DISCARDS)?
            } else {
                Vec::new()
            };
            Ok(ListPagesReply {
                remaining_page_count: pages
                    .last()
                    .map_or(0, |&last| store.estimate_pages_above(last)),
                pages: pages.into_iter().map(|page| page.0).collect(),
                discards: (discards.into_iter())
                    .map(|range| DiscardedRange {
                        first_page: range.first.0,
                        page_count: range.count,
                    })
                    .collect(),
            })
        });
        // The port charges the encoded reply, which replaces this one before the task next waits.
        let reply = account.build_reply(MAX_LISTING_BYTES, reply, |_| 0).await;
        reply.map(|(reply, _)| Response::new(reply)).map_err(encode_status)
    }
}
