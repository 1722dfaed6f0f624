//! Turns futures into the batches of an [`ImageSource`](porthold_core::ImageSource).

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use porthold_core::{ImageRequest, PAGE_SIZE, PageImage, PageService, Result, Sink};

type Delivery = (Arc<dyn Sink<PageImage>>, u64, Result<PageImage>);

/// Runs fetches as tasks, and passes those that end together to their sink in one call, as the
/// replies in one frame are. Clones share their batches.
#[derive(Clone, Default)]
pub struct FetchBatcher(Arc<Mutex<Vec<Delivery>>>);

impl FetchBatcher {
    /// Implements `start_request` with the futures of `service`. It polls the fetch once, and continues
    /// it on the current runtime. If the fetch is ready at once, `sink` runs before this returns.
    pub fn start_fetch(
        &self,
        service: impl PageService,
        ImageRequest { request, range }: ImageRequest,
        sink: Arc<dyn Sink<PageImage>>,
        tag: u64,
    ) {
        let mut fetch = Box::pin(async move {
            match range.len() < PAGE_SIZE {
                true => service.get_fragment(request, range).await,
                false => service.get_page(request).await,
            }
        });
        if let Some(result) = (&mut fetch).now_or_never() {
            return sink.complete_requests(&mut [(tag, result)].into_iter());
        }
        let batcher = self.clone();
        tokio::spawn(async move {
            let result = fetch.await;
            batcher.0.lock().push((sink, tag, result));
            tokio::task::yield_now().await;
            batcher.deliver_results();
        });
    }

    fn deliver_results(&self) {
        let deliveries = std::mem::take(&mut *self.0.lock());
        for run in deliveries.chunk_by(|left, right| Arc::ptr_eq(&left.0, &right.0)) {
            let mut results = run.iter().map(|(_, tag, result)| (*tag, result.clone()));
            run[0].0.complete_requests(&mut results);
        }
    }
}
