//! Gets the exact image of a page at an LSN from the services.

use porthold_core::{Error, Lsn, PageId, PageImage, PageRequest, Result};
use tokio::time::Instant;

use crate::ReadOptions;
use crate::cache::{Shared, State};
use crate::metrics::Counter;

/// What the cache knew about a page when a miss began.
pub(super) struct LoadPlan {
    page: PageId,
    lsn: Lsn,
    /// The page has no change in `(required_lsn, lsn]`.
    pub(super) required_lsn: Lsn,
    options: ReadOptions,
}

impl LoadPlan {
    pub(super) fn new(state: &State, page: PageId, lsn: Lsn, options: ReadOptions) -> Self {
        Self { page, lsn, required_lsn: state.history.get_bound(page).min(lsn), options }
    }

    /// Returns an image whose `through_lsn` is the plan's LSN.
    pub(super) async fn load(self, shared: &Shared) -> Result<PageImage> {
        let image = self.fetch_image(shared, self.required_lsn).await?;
        Ok(PageImage { through_lsn: self.lsn, ..image })
    }

    /// Fetches an image that is exact through at least `not_modified_since`.
    async fn fetch_image(&self, shared: &Shared, not_modified_since: Lsn) -> Result<PageImage> {
        let ReadOptions { deadline, priority } = self.options;
        let (page, request_lsn) = (self.page, self.lsn);
        let request = PageRequest { page, request_lsn, not_modified_since, priority, deadline };
        let pages = &shared.services.pages;
        loop {
            let applied_lsn = pages.get_applied_lsn(page);
            let describe_timeout = || Error::Timeout {
                waiting_on: "page-service".into(),
                need_lsn: not_modified_since,
                have_lsn: applied_lsn.unwrap_or_default(),
            };
            if Instant::now() >= deadline {
                return Err(describe_timeout());
            }
            let permit = if applied_lsn.is_some_and(|applied| applied < not_modified_since) {
                shared.metrics.add(Counter::Waits, 1);
                shared
                    .admission
                    .admit_wait()
                    .inspect_err(|_| shared.metrics.add(Counter::Refusals, 1))?
            } else {
                shared.admission.acquire_slot(self.options).await?.ok_or_else(describe_timeout)?
            };
            shared.metrics.add(Counter::Fetches, 1);
            let result = pages.get_page(request).await;
            let Some(delay) = permit.complete(&result, self.options) else {
                return validate_image(result?, &request, shared.frames.page_size());
            };
            tokio::time::sleep(delay).await;
        }
    }
}

/// Checks that `image` answers `request` and that its interval joins the plan's (invariant 6).
fn validate_image(image: PageImage, request: &PageRequest, page_size: usize) -> Result<PageImage> {
    if image.page == request.page
        && image.bytes.len() == page_size
        && image.page_lsn <= image.through_lsn
        && (request.not_modified_since..=request.request_lsn).contains(&image.through_lsn)
    {
        return Ok(image);
    }
    Err(Error::Corrupt(format!(
        "reply page={} page_lsn={} through_lsn={} length={} does not answer page={} request_lsn={} not_modified_since={}",
        image.page,
        image.page_lsn,
        image.through_lsn,
        image.bytes.len(),
        request.page,
        request.request_lsn,
        request.not_modified_since
    )))
}
