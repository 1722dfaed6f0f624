//! Pass the sources' replies to the cache, unless it has been dropped.

use std::sync::{Arc, Weak};

use porthold_core::{PageChanges, PageImage, Result, Sink};

use super::completion::handle_replies;
use crate::context::CacheContext;
use crate::inner::{CacheInner, ReplySinks};
use crate::miss::{DETACH_FLAG, Reply, detach_bytes};
use crate::source::{PageCopy, SourceIndex};

pub(crate) fn create_sinks(cache: &Weak<CacheInner>, context: &CacheContext) -> ReplySinks {
    let create_copy_sink = |source| Arc::new(CopySink { cache: cache.clone(), source }) as _;
    ReplySinks {
        applied_fetches: Arc::new(ImageSink { cache: cache.clone(), accepts_early_timeout: true }),
        other_fetches: Arc::new(ImageSink { cache: cache.clone(), accepts_early_timeout: false }),
        records: Arc::new(RecordSink { cache: cache.clone() }),
        copies: context.copy_sources.list_indexes().map(create_copy_sink).collect(),
    }
}

struct ImageSink {
    cache: Weak<CacheInner>,
    accepts_early_timeout: bool,
}

impl Sink<PageImage> for ImageSink {
    fn accepts_early_timeout(&self) -> bool {
        self.accepts_early_timeout
    }

    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<PageImage>)>) {
        let Some(cache) = self.cache.upgrade() else { return results.for_each(drop) };
        let create_reply = |(tag, mut result): (u64, Result<PageImage>)| {
            if tag & DETACH_FLAG != 0
                && let Ok(image) = &mut result
            {
                image.bytes = detach_bytes(&image.bytes);
            }
            (tag & !DETACH_FLAG, Reply::Image(result))
        };
        handle_replies(&cache, results.map(create_reply));
    }
}

struct RecordSink {
    cache: Weak<CacheInner>,
}

impl Sink<PageChanges> for RecordSink {
    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<PageChanges>)>) {
        let Some(cache) = self.cache.upgrade() else { return results.for_each(drop) };
        let create_reply = |result| Reply::Records(cache.context.divergence.check_result(result));
        handle_replies(&cache, results.map(|(tag, result)| (tag, create_reply(result))));
    }
}

struct CopySink {
    cache: Weak<CacheInner>,
    source: SourceIndex,
}

impl Sink<Option<PageCopy>> for CopySink {
    fn complete_requests(
        &self,
        results: &mut dyn Iterator<Item = (u64, Result<Option<PageCopy>>)>,
    ) {
        let Some(cache) = self.cache.upgrade() else { return results.for_each(drop) };
        let create_reply = |result: Result<Option<PageCopy>>| Reply::Copy {
            source: self.source,
            result: result.map(|copy| copy.map(Box::new)),
        };
        handle_replies(&cache, results.map(|(tag, result)| (tag, create_reply(result))));
    }
}
