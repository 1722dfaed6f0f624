//! Page fetches and per-page log reads, as the requests of a [`Driver`](crate::Driver).

use std::ops::Range;
use std::sync::Arc;

use porthold_core::{
    ChangeSink, FetchSink, PageChanges, PageChangesRequest, PageImage, PageRequest, Result,
};
use tokio::sync::oneshot;

use crate::{Deliver, Request, RequestOptions};

/// Where the result of a request goes.
pub enum Completion<Sink: ?Sized, Reply> {
    /// To a sink, with a tag.
    Sink(Arc<Sink>, u64),
    /// To the caller of [`Driver::call`](crate::Driver::call).
    Channel(oneshot::Sender<Result<Reply>>),
}

/// A request for the image of a page.
pub struct Fetch {
    /// The page and its LSNs.
    pub request: PageRequest,
    /// The requested bytes: a fragment, or the whole page.
    pub range: Range<usize>,
    /// Where the image goes.
    pub completion: Completion<dyn FetchSink, PageImage>,
}

/// A request for the changes to a page.
pub struct ChangeRead {
    /// The page and its interval.
    pub request: PageChangesRequest,
    /// Where the changes go.
    pub completion: Completion<dyn ChangeSink, PageChanges>,
}

impl Request for Fetch {
    type Reply = PageImage;

    #[inline]
    fn get_options(&self) -> RequestOptions {
        let PageRequest { priority, deadline, not_modified_since, .. } = self.request;
        RequestOptions { priority, deadline, need_lsn: not_modified_since, affinity: None }
    }

    #[inline]
    fn validate_reply(&self, image: &PageImage) -> Result<()> {
        self.request.validate_image(image, self.range.len())
    }
}

impl Request for ChangeRead {
    type Reply = PageChanges;

    /// A log node caches its results by page.
    fn get_options(&self) -> RequestOptions {
        let PageChangesRequest { page, priority, deadline, through_lsn, .. } = self.request;
        RequestOptions { priority, deadline, need_lsn: through_lsn, affinity: Some(page.0) }
    }

    fn validate_reply(&self, changes: &PageChanges) -> Result<()> {
        self.request.validate_changes(changes)
    }
}

impl Deliver for Fetch {
    fn deliver_results(results: Vec<(Self, Result<PageImage>)>) {
        let results = results.into_iter().map(|(fetch, result)| (fetch.completion, result));
        deliver_runs(results, FetchSink::complete_fetches);
    }
}

impl Deliver for ChangeRead {
    fn deliver_results(results: Vec<(Self, Result<PageChanges>)>) {
        let results = results.into_iter().map(|(read, result)| (read.completion, result));
        deliver_runs(results, ChangeSink::complete_reads);
    }
}

/// Passes each run of `results` for one sink to `complete` in one call.
fn deliver_runs<Sink: ?Sized, Reply>(
    results: impl Iterator<Item = (Completion<Sink, Reply>, Result<Reply>)>,
    complete: impl Fn(&Sink, &mut dyn Iterator<Item = (u64, Result<Reply>)>),
) {
    let tagged_results = results.filter_map(|(completion, result)| match completion {
        Completion::Sink(sink, tag) => Some((sink, (tag, result))),
        Completion::Channel(sender) => {
            sender.send(result).ok();
            None
        }
    });
    let mut results = tagged_results.peekable();
    while let Some((sink, first)) = results.next() {
        let rest =
            std::iter::from_fn(|| Some(results.next_if(|next| Arc::ptr_eq(&next.0, &sink))?.1));
        complete(&sink, &mut std::iter::once(first).chain(rest));
    }
}
