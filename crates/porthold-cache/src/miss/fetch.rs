//! One request to the page service, under admission control.

use std::ops::Range;
use std::time::Duration;

use porthold_core::{Error, Lsn, PageId, PageImage, PageRequest, Result};
use tokio::time::Instant;

use super::admission::Permit;
use super::load::LoadPlan;
use crate::ReadOptions;
use crate::cache::Shared;
use crate::metrics::Counter;

const INVALID_REPLY_DELAY: Duration = Duration::from_millis(20);

pub(super) enum FetchOutcome {
    /// An image here is valid.
    Finished(Result<PageImage>),
    RetryAt(Instant),
}

pub(super) fn create_request(plan: &LoadPlan, not_modified_since: Lsn) -> PageRequest {
    let ReadOptions { deadline, priority } = plan.options;
    PageRequest { page: plan.page, request_lsn: plan.lsn, not_modified_since, priority, deadline }
}

/// Validates the `result` of one request. `retry_delay` is what admission decided for it.
pub(super) fn check_reply(
    shared: &Shared,
    plan: &LoadPlan,
    not_modified_since: Lsn,
    result: Result<PageImage>,
    retry_delay: Option<Duration>,
) -> FetchOutcome {
    let request = create_request(plan, not_modified_since);
    let length = plan.fragment.as_ref().map_or(shared.frames.page_size(), Range::len);
    let delay = match (retry_delay, result) {
        (Some(delay), _) => delay,
        (None, Err(error)) => return FetchOutcome::Finished(Err(error)),
        (None, Ok(image)) => match validate_image(image, &request, length) {
            Ok(image) => return FetchOutcome::Finished(Ok(image)),
            Err(error) => {
                tracing::warn!(%error, "retrying the fetch");
                INVALID_REPLY_DELAY
            }
        },
    };
    FetchOutcome::RetryAt(request.deadline.min(Instant::now() + delay))
}

/// Fetches an image of the plan's page that is exact through at least `not_modified_since`.
pub(super) async fn fetch_image(
    shared: &Shared,
    plan: &LoadPlan,
    not_modified_since: Lsn,
) -> Result<PageImage> {
    let request = create_request(plan, not_modified_since);
    let pages = &shared.services.pages;
    let describe_timeout = || describe_timeout(shared, plan.page, not_modified_since);
    loop {
        if Instant::now() >= request.deadline {
            return Err(describe_timeout());
        }
        let permit = if plan.applied_lsn.is_some_and(|applied_lsn| applied_lsn < not_modified_since)
        {
            shared.metrics.add(Counter::Waits, 1);
            admit_wait(shared)?
        } else {
            shared
                .admission
                .acquire_slot(plan.page, plan.options)
                .await?
                .ok_or_else(describe_timeout)?
        };
        shared.metrics.add(Counter::Fetches, 1);
        let result = match plan.fragment.clone() {
            Some(range) => pages.get_fragment(request, range).await,
            None => pages.get_page(request).await,
        };
        let retry_delay = permit.complete(&result, plan.options);
        match check_reply(shared, plan, not_modified_since, result, retry_delay) {
            FetchOutcome::Finished(result) => return result,
            FetchOutcome::RetryAt(start_at) => Box::pin(tokio::time::sleep_until(start_at)).await,
        }
    }
}

pub(super) fn describe_timeout(shared: &Shared, page: PageId, need_lsn: Lsn) -> Error {
    let have_lsn = shared.services.pages.get_applied_lsn(page).unwrap_or(need_lsn);
    Error::Timeout { waiting_on: "page-service".into(), need_lsn, have_lsn }
}

/// Admits a read that waits for the page service to catch up, or counts its refusal.
pub(super) fn admit_wait(shared: &Shared) -> Result<Permit<'_>> {
    shared.admission.admit_wait().inspect_err(|_| shared.metrics.add(Counter::Refusals, 1))
}

/// Checks that `image` answers `request` and that its interval joins the plan's (invariant 6).
fn validate_image(image: PageImage, request: &PageRequest, length: usize) -> Result<PageImage> {
    if image.page == request.page
        && image.bytes.len() == length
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
