//! A tier that knows nothing but its cache's events, as one on a local disk would. It serves a wrong page if
//! an event is missing or out of order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use porthold_cache::{CacheEvent, CacheObserver, CopySource, PageCopy};
use porthold_core::{
    Change, Lsn, PageChanges, PageId, PageImage, PageRecord, PageRequest, Sink, Source,
};

use crate::context::{Context, require};

struct StoredPage {
    image: PageImage,
    /// Every applied change above the image.
    records: Vec<PageRecord>,
}

#[derive(Default)]
struct Store {
    pages: BTreeMap<PageId, StoredPage>,
    published_lsn: Lsn,
}

pub(super) struct ObservedCopies {
    context: Arc<Context>,
    store: Mutex<Store>,
}

fn copy_record(lsn: Lsn, record: &[u8]) -> PageRecord {
    PageRecord { lsn, record: Some(Bytes::copy_from_slice(record)) }
}

impl Store {
    fn apply_change(&mut self, change: Change<'_>) {
        match change {
            Change::Page { lsn, page, record } => {
                if let Some(stored) = self.pages.get_mut(&page) {
                    stored.records.push(copy_record(lsn, record));
                }
            }
            Change::Discard { range, .. } => self.pages.retain(|&page, _| !range.contains(page)),
        }
    }

    fn find_copy(&self, page: PageId, lsn: Lsn) -> Option<PageCopy> {
        let stored = self.pages.get(&page).filter(|stored| stored.image.page_lsn <= lsn)?;
        let after_lsn = stored.image.through_lsn.min(lsn);
        let records = stored.records.iter().filter(|record| record.lsn <= lsn).cloned().collect();
        Some(PageCopy {
            image: PageImage { through_lsn: after_lsn, ..stored.image.clone() },
            later_changes: Some(PageChanges { page, after_lsn, through_lsn: lsn, records }),
        })
    }
}

impl ObservedCopies {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, store: Mutex::default() }
    }
}

impl CacheObserver for ObservedCopies {
    fn handle_event(&self, event: CacheEvent<'_>) {
        let mut store = self.store.lock();
        match event {
            CacheEvent::Applied(changes) => {
                for &change in changes {
                    store.apply_change(change);
                }
            }
            CacheEvent::Published(lsn) => store.published_lsn = lsn,
            CacheEvent::Loaded(page) => {
                let records =
                    page.later_records.iter().map(|&(lsn, record)| copy_record(lsn, record));
                let stored = StoredPage { image: page.image.clone(), records: records.collect() };
                store.pages.insert(page.image.page, stored);
            }
            CacheEvent::Skipped { lsn, .. } => {
                store.pages.clear();
                store.published_lsn = lsn;
            }
            _ => {}
        }
    }
}

impl Source<PageRequest, Option<PageCopy>> for ObservedCopies {
    fn start_request(&self, request: PageRequest, sink: Arc<dyn Sink<Option<PageCopy>>>, tag: u64) {
        let PageRequest { page, request_lsn, .. } = request;
        let store = self.store.lock();
        let published_lsn = store.published_lsn;
        let copy = store.find_copy(page, request_lsn);
        // The sink may send an event.
        drop(store);
        require!(
            self.context,
            request_lsn <= published_lsn,
            "a read at lsn={request_lsn} preceded its event: the observer has published_lsn={published_lsn}"
        );
        sink.complete_requests(&mut [(tag, Ok(copy))].into_iter());
    }
}

impl CopySource for ObservedCopies {
    fn get_name(&self) -> &'static str {
        "observed"
    }

    fn get_timeout(&self) -> Duration {
        Duration::from_millis(1)
    }

    fn may_contain(&self, page: PageId) -> bool {
        self.store.lock().pages.contains_key(&page)
    }
}
