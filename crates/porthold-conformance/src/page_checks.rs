//! The contracts of `PageService`.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use porthold_core::{
    Deadline, ImageRequest, Lsn, PageId, PageImage, PageRequest, PageService, Priority,
};

use crate::report::{create_deadline, ensure};
use crate::sink::receive_result;
use crate::{Outcome, Report};

/// The expected contents of a page from `page_lsn` until its next version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageVersion {
    /// The page.
    pub page: PageId,
    /// The LSN of the change that produced this version, or 0 for the initial contents.
    pub page_lsn: Lsn,
    /// The whole page.
    pub bytes: Bytes,
}

/// Returns the last version of `page` at or below `lsn`.
pub(crate) fn find_version(
    versions: &[PageVersion],
    page: PageId,
    lsn: Lsn,
) -> Option<&PageVersion> {
    versions.iter().rfind(|version| version.page == page && version.page_lsn <= lsn)
}

pub(crate) fn create_request(
    page: PageId,
    request_lsn: Lsn,
    not_modified_since: Lsn,
) -> PageRequest {
    let (priority, deadline) = (Priority::Demand, create_deadline());
    PageRequest { page, request_lsn, not_modified_since, priority, deadline }
}

pub(crate) async fn run_checks(
    report: &mut Report,
    pages: &dyn PageService,
    versions: &[PageVersion],
    end_lsn: Lsn,
) {
    let checker = Checker { pages, versions, end_lsn };
    report.run_check("pages: every version is exact", checker.check_versions()).await;
    report.run_check("pages: request_lsn is not waited for", checker.check_future_request()).await;
    report.run_check("pages: not_modified_since is waited for", checker.check_waiting()).await;
}

struct Checker<'a> {
    pages: &'a dyn PageService,
    versions: &'a [PageVersion],
    end_lsn: Lsn,
}

impl Checker<'_> {
    /// Checks each form of `request` that the service has. The cache prefers `find_source`.
    async fn check_image(&self, request: PageRequest) -> Result<(), Outcome> {
        let image = self.pages.get_page(request).await?;
        let page_size = image.bytes.len();
        self.check_reply(request, None, image)?;
        let fragment = self.pages.supports_fragments().then_some(1..page_size / 4);
        if let Some(range) = fragment.clone() {
            let image = self.pages.get_fragment(request, range).await?;
            self.check_reply(request, fragment.clone(), image)?;
        }
        for range in [None].into_iter().chain(fragment.map(Some)) {
            let fetch = ImageRequest { request, range: range.clone().unwrap_or(0..page_size) };
            let source = self.pages.find_source(request.page);
            if let Some(result) = receive_result(source, fetch, request.deadline).await? {
                self.check_reply(request, range, result?)?;
            }
        }
        Ok(())
    }

    fn check_reply(
        &self,
        PageRequest { page, request_lsn, not_modified_since, .. }: PageRequest,
        range: Option<Range<usize>>,
        image: PageImage,
    ) -> Result<(), Outcome> {
        let subject = format!(
            "page={page} request_lsn={request_lsn} not_modified_since={not_modified_since} \
             range={range:?}"
        );
        ensure!(
            image.page == page
                && (not_modified_since..=request_lsn.min(self.end_lsn))
                    .contains(&image.through_lsn),
            "{subject} gave page={} through_lsn={}",
            image.page,
            image.through_lsn
        );
        let expected = find_version(self.versions, page, image.through_lsn)
            .expect("not_modified_since is at or above a version");
        ensure!(
            image.page_lsn == expected.page_lsn,
            "{subject} gave page_lsn={}, expected {}",
            image.page_lsn,
            expected.page_lsn
        );
        let range = range.unwrap_or(0..expected.bytes.len());
        ensure!(image.bytes == expected.bytes[range], "{subject} gave wrong bytes");
        Ok(())
    }

    /// Reads concurrently at, just before and long after each version.
    async fn check_versions(&self) -> Result<(), Outcome> {
        ensure!(!self.versions.is_empty(), "no versions were given");
        for &PageVersion { page, page_lsn, .. } in self.versions {
            let previous_lsn = Lsn(page_lsn.0.saturating_sub(1));
            let requests = [page_lsn, previous_lsn, self.end_lsn]
                .into_iter()
                .filter(|&lsn| find_version(self.versions, page, lsn).is_some())
                .flat_map(|lsn| {
                    [lsn, self.end_lsn].map(|through| create_request(page, through, lsn))
                });
            try_join_all(requests.map(|request| self.check_image(request))).await?;
        }
        Ok(())
    }

    async fn check_future_request(&self) -> Result<(), Outcome> {
        for &PageVersion { page, page_lsn, .. } in self.versions {
            self.check_image(create_request(page, Lsn(self.end_lsn.0 + 1000), page_lsn)).await?;
        }
        Ok(())
    }

    /// A request that cannot be served fails by its deadline. Neither it nor its cancellation
    /// affects another request.
    async fn check_waiting(&self) -> Result<(), Outcome> {
        let Some(&PageVersion { page, .. }) = self.versions.first() else { return Ok(()) };
        let future_lsn = Lsn(self.end_lsn.0 + 1);
        let unservable = create_request(page, future_lsn, future_lsn);
        let servable = create_request(page, self.end_lsn, self.end_lsn);

        let mut cancelled = self.pages.get_page(unservable);
        let early = (&mut cancelled).now_or_never();
        self.check_image(servable).await?;
        drop(cancelled);
        self.check_image(servable).await?;

        let deadline = Deadline::now() + Duration::from_millis(200);
        let request = self.pages.get_page(PageRequest { deadline, ..unservable });
        let Ok(result) = tokio::time::timeout(Duration::from_secs(10), request).await else {
            return Err(Outcome::Failed("a request outlived its deadline by 10 s".into()));
        };
        let range = 0..self
            .pages
            .get_page(PageRequest { deadline: create_deadline(), ..servable })
            .await?
            .bytes
            .len();
        let request =
            PageRequest { deadline: Deadline::now() + Duration::from_millis(200), ..unservable };
        let (source, fetch) =
            (self.pages.find_source(request.page), ImageRequest { request, range });
        let sink_result = receive_result(source, fetch, request.deadline).await?;
        ensure!(
            [Some(result), early, sink_result].iter().flatten().all(Result::is_err),
            "not_modified_since={future_lsn} was served, past the log's end {}",
            self.end_lsn
        );
        Ok(())
    }
}
