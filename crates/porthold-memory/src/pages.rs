//! The in-memory page service.

use std::sync::Arc;

use futures::future::BoxFuture;
use porthold_core::{
    Error, ImageRequest, ImageSource, Lsn, PAGE_SIZE, PageId, PageImage, PageRequest, PageService,
    PatchView, Result, Sink, Source, fill_initial_page,
};

use crate::monitor::Monitor;
use crate::{CallGates, FetchBatcher, MemoryLog};

#[derive(Clone, Copy)]
struct Controls {
    applied_limit: Lsn,
    horizon: Lsn,
    reports_progress: bool,
}

/// A connection to a page service that follows a [`MemoryLog`]. Clones share the gates.
#[derive(Clone)]
pub struct MemoryPages {
    log: MemoryLog,
    fill_seed: Option<u64>,
    controls: Arc<Monitor<Controls>>,
    gates: Arc<CallGates<PageRequest>>,
    batcher: FetchBatcher,
}

impl MemoryPages {
    /// Creates a service that applies each record of `log` as it is appended. Unwritten pages are
    /// given by [`fill_initial_page`].
    pub fn new(log: &MemoryLog, fill_seed: Option<u64>) -> Self {
        let controls =
            Controls { applied_limit: Lsn(u64::MAX), horizon: Lsn(0), reports_progress: true };
        let controls = Arc::new(Monitor::new(controls));
        Self {
            log: log.clone(),
            fill_seed,
            controls,
            gates: Arc::default(),
            batcher: FetchBatcher::default(),
        }
    }

    /// Returns another connection to the same service, with its own gates.
    pub fn connect(&self) -> Self {
        Self { gates: Arc::default(), batcher: FetchBatcher::default(), ..self.clone() }
    }

    /// Returns the gates of this connection.
    pub fn gates(&self) -> &CallGates<PageRequest> {
        &self.gates
    }

    /// Applies the log only through `lsn`, which may be below the current applied LSN.
    pub fn set_applied_limit(&self, lsn: Lsn) {
        self.controls.modify(|controls| controls.applied_limit = lsn);
    }

    /// Applies the whole log again.
    pub fn clear_applied_limit(&self) {
        self.set_applied_limit(Lsn(u64::MAX));
    }

    /// Refuses requests below `lsn`, besides those below the last applied retention record's
    /// horizon.
    pub fn set_horizon(&self, lsn: Lsn) {
        self.controls.modify(|controls| controls.horizon = lsn);
    }

    /// Sets whether `get_applied_lsn` and `get_durable_lsn` return a value. Default: true.
    pub fn set_reports_progress(&self, reports_progress: bool) {
        self.controls.modify(|controls| controls.reports_progress = reports_progress);
    }

    /// Returns the LSN through which the service has applied the log.
    pub fn applied_lsn(&self) -> Lsn {
        let applied_limit = self.controls.lock().applied_limit;
        applied_limit.min(self.log.end_lsn())
    }

    /// Returns the exact image of `page` at `lsn`, whatever the gates, lag and horizon.
    pub fn compute_image(&self, page: PageId, lsn: Lsn) -> PageImage {
        let records = self.log.list_page_changes(page, lsn);
        let mut bytes = vec![0; PAGE_SIZE];
        fill_initial_page(self.fill_seed, page, &mut bytes);
        for record in &records {
            match &record.record {
                Some(patch) => PatchView::parse(patch)
                    .expect("append validated the patch")
                    .apply_to_slice(0, &mut bytes),
                None => bytes.fill(0),
            }
        }
        let page_lsn = records.last().map_or(Lsn(0), |record| record.lsn);
        PageImage { page, page_lsn, through_lsn: lsn, bytes: bytes.into() }
    }

    async fn serve_request(&self, request: PageRequest) -> Result<PageImage> {
        let PageRequest { page, request_lsn, not_modified_since, .. } = request;
        if not_modified_since > request_lsn {
            return Err(Error::Invalid(format!(
                "not_modified_since={not_modified_since} is above request_lsn={request_lsn}"
            )));
        }
        self.log.wait_for_lsn(not_modified_since).await;
        let select_if_applied = |controls: &mut Controls| {
            (controls.applied_limit >= not_modified_since).then_some(*controls)
        };
        let controls = self.controls.wait_for(select_if_applied).await;
        let applied_lsn = controls.applied_limit.min(self.log.end_lsn());
        let retention = self.log.state.lock().history.get_retention(applied_lsn);
        let horizon = retention.horizon.max(controls.horizon);
        if request_lsn < horizon {
            return Err(Error::TooOld { lsn: request_lsn, horizon });
        }
        Ok(self.compute_image(page, applied_lsn.min(request_lsn)))
    }
}

impl Source<ImageRequest, PageImage> for MemoryPages {
    fn start_request(&self, request: ImageRequest, sink: Arc<dyn Sink<PageImage>>, tag: u64) {
        self.batcher.start_fetch(self.clone(), request, sink, tag);
    }
}

impl PageService for MemoryPages {
    fn get_page(&self, request: PageRequest) -> BoxFuture<'_, Result<PageImage>> {
        Box::pin(async move {
            let call = self.gates.call(request, self.serve_request(request));
            tokio::time::timeout_at(request.deadline, call).await.unwrap_or_else(|_| {
                Err(Error::Timeout {
                    waiting_on: "pages".into(),
                    need_lsn: request.not_modified_since,
                    have_lsn: self.applied_lsn(),
                })
            })
        })
    }

    fn find_source(&self, _page: PageId) -> Option<&ImageSource> {
        Some(self)
    }

    fn supports_fragments(&self) -> bool {
        true
    }

    fn get_applied_lsn(&self, _page: PageId) -> Option<Lsn> {
        self.get_durable_lsn()
    }

    fn get_durable_lsn(&self) -> Option<Lsn> {
        let reports_progress = self.controls.lock().reports_progress;
        reports_progress.then(|| self.applied_lsn())
    }
}
