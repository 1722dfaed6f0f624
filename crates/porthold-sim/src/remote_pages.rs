//! A compute's client of the simulated page service.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use porthold_core::{FetchSink, Lsn, PageId, PageImage, PageRequest, PageService, Result};
use porthold_memory::{FetchBatcher, MemoryPages};

use crate::context::trace;
use crate::network::Link;

pub(crate) const SHARD_COUNT: usize = 2;
pub(crate) const COPY_COUNT: usize = 2;

#[derive(Clone)]
pub(crate) struct RemotePages {
    pub link: Arc<Link>,
    /// [`COPY_COUNT`] adjacent copies for each shard. Each lags independently.
    pub copies: Vec<MemoryPages>,
    pub batcher: FetchBatcher,
}

impl RemotePages {
    fn get_shard(&self, page: PageId) -> &[MemoryPages] {
        &self.copies[self.locate_shard(page) as usize * COPY_COUNT..][..COPY_COUNT]
    }

    fn distort_hint(&self, lsn: Option<Lsn>) -> Option<Lsn> {
        let (context, conditions) = (&self.link.context, self.link.get_conditions());
        if !context.draw_fault("network.wrong_hint", conditions.wrong_hint_probability) {
            return lsn;
        }
        let arbitrary = Lsn(context.draw(0..=lsn?.0 * 2));
        context.choose(&[None, Some(Lsn(0)), Some(arbitrary)])
    }
}

impl PageService for RemotePages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(async move {
            let Link { context, node_name, .. } = &*self.link;
            let PageRequest { page, request_lsn, not_modified_since, priority, .. } = request;
            trace!(
                context,
                "{node_name} get_page page={page} request_lsn={request_lsn} \
                 not_modified_since={not_modified_since} {priority:?}"
            );
            let mismatch_probability = self.link.get_conditions().mismatch_probability;
            if context.draw_fault("network.mismatched_image", mismatch_probability) {
                let other_page = PageId(page.0 ^ context.draw(0..=1));
                let other_lsn = Lsn(context.draw(0..=self.copies[0].applied_lsn().0));
                trace!(context, "{node_name} is sent page={other_page} at lsn={other_lsn}");
                return Ok(self.copies[0].compute_image(other_page, other_lsn));
            }
            let shard = self.get_shard(page);
            let first_copy = context.draw_index(COPY_COUNT);
            let copy = (shard.iter().cycle().skip(first_copy).take(COPY_COUNT))
                .find(|copy| copy.applied_lsn() >= not_modified_since)
                .unwrap_or(&shard[first_copy])
                .clone();
            let execute = move |deadline| {
                let copy = copy.clone();
                async move { copy.get_page(PageRequest { deadline, ..request }).await }
            };
            let reply = self.link.call(request.deadline, execute).await;
            let summary =
                reply.as_ref().map(|image| (image.page, image.page_lsn, image.through_lsn));
            trace!(context, "{node_name} get_page page={page} -> {summary:?}");
            reply
        })
    }

    fn start_fetch(
        &self,
        request: PageRequest,
        range: Option<Range<usize>>,
        sink: &Arc<dyn FetchSink>,
        tag: u64,
    ) -> bool {
        self.batcher.start_fetch(self.clone(), request, range, sink, tag);
        true
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn count_shards(&self) -> u32 {
        SHARD_COUNT as u32
    }

    fn locate_shard(&self, page: PageId) -> u32 {
        (page.0 % SHARD_COUNT as u64) as u32
    }

    fn get_applied_lsn(&self, page: PageId) -> Option<Lsn> {
        self.distort_hint(self.get_shard(page).iter().map(MemoryPages::applied_lsn).max())
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        self.distort_hint(self.copies.iter().map(MemoryPages::applied_lsn).min())
    }
}
