//! A compute's client of the simulated page service. It runs the policy of the real client.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use porthold_core::{
    ImageRequest, ImageSource, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, PageService, Result,
};
use porthold_memory::MemoryPages;
use porthold_protocol::page_reads::HEARTBEAT_INTERVAL;
use porthold_routing::{Driver, EndpointSet};

use crate::context::trace;
use crate::network::Link;

pub(crate) const SHARD_COUNT: usize = 2;
pub(crate) const COPY_COUNT: usize = 2;

pub(crate) struct RemotePages {
    link: Arc<Link>,
    /// [`COPY_COUNT`] adjacent copies for each shard. Each lags independently.
    copies: Vec<MemoryPages>,
    /// By shard.
    pub drivers: Vec<Arc<Driver<ImageRequest>>>,
}

/// Starts the tasks that connect a new driver to `copies`. They end with the process.
fn start_driver(link: &Arc<Link>, copies: &[MemoryPages]) -> Arc<Driver<ImageRequest>> {
    let names = (0..COPY_COUNT).map(|index| format!("copy-{index}"));
    let driver = Arc::new(Driver::new(EndpointSet::new(names, link.context.draw(0..=u64::MAX))));
    for (index, copy) in copies.iter().cloned().enumerate() {
        let (driver, link) = (driver.clone(), link.clone());
        tokio::spawn(receive_heartbeats(driver.clone(), link.clone(), index, copy.clone()));
        let execute = move |fetch: &ImageRequest| {
            execute_fetch(link.clone(), copy.clone(), fetch.request, fetch.range.clone())
        };
        tokio::spawn(async move { driver.serve_endpoint(index, execute).await });
    }
    let timers = driver.clone();
    tokio::spawn(async move { timers.run_timers().await });
    driver
}

async fn receive_heartbeats(
    driver: Arc<Driver<ImageRequest>>,
    link: Arc<Link>,
    index: usize,
    copy: MemoryPages,
) {
    loop {
        let is_partitioned = link.get_conditions().drops_replies;
        let counters = driver.update(|dispatcher, now| {
            if !is_partitioned {
                dispatcher.handle_progress(index, Some(copy.applied_lsn()), now);
            }
            dispatcher.check_silence(index, true, now);
            dispatcher.get_counters()
        });
        for (event, count) in
            [("routing.hedge", counters.hedges_total), ("routing.retry", counters.retries_total)]
        {
            if count > 0 {
                link.context.count(event);
            }
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn execute_fetch(
    link: Arc<Link>,
    copy: MemoryPages,
    request: PageRequest,
    range: Range<usize>,
) -> Result<PageImage> {
    let Link { context, node_name, .. } = &*link;
    let PageRequest { page, request_lsn, not_modified_since, priority, .. } = request;
    trace!(
        context,
        "{node_name} get_page page={page} request_lsn={request_lsn} \
         not_modified_since={not_modified_since} {priority:?}"
    );
    let mismatch_probability = link.get_conditions().mismatch_probability;
    let reply = if context.draw_fault("network.mismatched_image", mismatch_probability) {
        let other_page = PageId(page.0 ^ context.draw(0..=1));
        Ok(copy.compute_image(other_page, Lsn(context.draw(0..=copy.applied_lsn().0))))
    } else {
        let execute = move |deadline| {
            let copy = copy.clone();
            async move { copy.get_page(PageRequest { deadline, ..request }).await }
        };
        link.call(request.deadline, execute).await
    };
    let summary = reply.as_ref().map(|image| (image.page, image.page_lsn, image.through_lsn));
    trace!(context, "{node_name} get_page page={page} -> {summary:?}");
    reply.map(|image| PageImage { bytes: image.bytes.slice(range), ..image })
}

impl RemotePages {
    /// Must be called inside the runtime of the compute's process.
    pub fn connect(link: Arc<Link>, copies: Vec<MemoryPages>) -> Self {
        let drivers = copies.chunks(COPY_COUNT).map(|shard| start_driver(&link, shard)).collect();
        Self { link, copies, drivers }
    }

    fn find_driver(&self, page: PageId) -> &Driver<ImageRequest> {
        &self.drivers[self.locate_shard(page) as usize]
    }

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
        Box::pin(self.find_driver(request.page).call(ImageRequest { request, range: 0..PAGE_SIZE }))
    }

    fn find_source(&self, page: PageId) -> Option<&ImageSource> {
        Some(self.find_driver(page))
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
