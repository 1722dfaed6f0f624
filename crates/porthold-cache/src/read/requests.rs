//! Passes the loads' requests to their sources, with one call for each run that shares a source.

use std::sync::Arc;

use porthold_core::{Sink, Source};
use smallvec::SmallVec;

use crate::miss::Tag;

type Destination<'a, Request, Reply> = (&'a dyn Source<Request, Reply>, &'a Arc<dyn Sink<Reply>>);

/// Consecutive requests of one kind that have the same source and sink.
pub(super) struct RequestBatch<'a, Request, Reply> {
    destination: Option<Destination<'a, Request, Reply>>,
    requests: SmallVec<[(Tag, Request); 8]>,
}

impl<'a, Request, Reply> RequestBatch<'a, Request, Reply> {
    pub(super) fn new() -> Self {
        Self { destination: None, requests: SmallVec::new() }
    }

    /// Adds `request`, after sending the earlier ones if they have another `source` or `sink`.
    #[inline(always)]
    pub(super) fn push_request(
        &mut self,
        source: &'a dyn Source<Request, Reply>,
        sink: &'a Arc<dyn Sink<Reply>>,
        tag: Tag,
        request: Request,
    ) {
        let is_same = self.destination.is_some_and(|(last_source, last_sink)| {
            std::ptr::eq(last_source, source) && std::ptr::eq(last_sink, sink)
        });
        if !is_same {
            self.flush();
            self.destination = Some((source, sink));
        }
        self.requests.push((tag, request));
    }

    #[inline(always)]
    pub(super) fn flush(&mut self) {
        if let Some((source, sink)) = self.destination.take() {
            source.start_requests(&mut self.requests.drain(..), sink);
        }
    }
}
