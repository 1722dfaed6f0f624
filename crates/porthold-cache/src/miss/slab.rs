//! The loads that need one fetch and nothing else. They have no future: the page service passes their
//! replies to a sink, which installs them in batches. See `journal/miss-slab.md`.
//!
//! A fetch in the slab keeps its slot until the service ends it, and is installed even if its read
//! was cancelled. One that must be retried leaves the slab and continues as a future.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use porthold_core::{Error, FetchSink, PageImage, Result};
use slab::Slab;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::admission::Grant;
use super::fetch::{FetchOutcome, check_reply, create_request};
use super::flight::{Load, SharedLoad, create_finished_load};
use super::inbox::{Inbox, Selection};
use crate::Cache;
use crate::cache::{Shared, State};
use crate::metrics::Counter;
use crate::sync::Mutex;

/// Images installed for each hold of the state lock. Other threads spin for this long.
const INSTALL_BATCH_LENGTH: usize = 8;

/// A load that has its slot, and the miss that started it.
pub(super) struct Fetch {
    pub(super) load: Load,
    pub(super) grant: Grant,
    pub(super) selection: Selection,
    pub(super) miss_index: usize,
}

struct Entry {
    /// A sequence number in the high half and the slab index in the low half, so that a result which
    /// arrives twice matches no later fetch.
    tag: u64,
    fetch: Fetch,
    inbox: Weak<Inbox>,
}

#[derive(Default)]
struct Entries {
    slab: Slab<Entry>,
    sequence_number: u32,
}

impl Entries {
    fn insert(&mut self, fetch: Fetch, inbox: Weak<Inbox>) -> u64 {
        self.sequence_number = self.sequence_number.wrapping_add(1);
        let tag = u64::from(self.sequence_number) << 32 | self.slab.vacant_key() as u64;
        self.slab.insert(Entry { tag, fetch, inbox });
        tag
    }

    fn remove(&mut self, tag: u64) -> Option<Entry> {
        let index = tag as u32 as usize;
        (self.slab.get(index)?.tag == tag).then(|| self.slab.remove(index))
    }
}

pub(crate) struct FetchSlab {
    entries: Mutex<Entries>,
    sink: Arc<dyn FetchSink>,
    /// Cleared when the page service turns out to have no `start_fetch`.
    is_supported: AtomicBool,
}

impl FetchSlab {
    pub(crate) fn new(shared: Weak<Shared>) -> Self {
        let sink = Arc::new(Sink(shared));
        Self { entries: Mutex::default(), sink, is_supported: AtomicBool::new(true) }
    }

    pub(super) fn is_supported(&self) -> bool {
        self.is_supported.load(Relaxed)
    }

    /// Sends `fetches`, and returns the inbox of their results. The caller must not hold the state
    /// lock, because the sink may run at once.
    pub(super) fn start_fetches(
        &self,
        shared: &Shared,
        fetches: impl ExactSizeIterator<Item = Fetch>,
    ) -> Arc<Inbox> {
        let inbox = Arc::new(Inbox::new(fetches.len()));
        let mut requests = SmallVec::<[_; 8]>::new();
        let mut entries = self.entries.lock();
        for fetch in fetches {
            let plan = &fetch.load.plan;
            let (request, range) = (create_request(plan, plan.required_lsn), plan.fragment.clone());
            requests.push((request, range, entries.insert(fetch, Arc::downgrade(&inbox))));
        }
        drop(entries);
        for (request, range, tag) in requests.drain(..) {
            if shared.services.pages.start_fetch(request, range, &self.sink, tag) {
                shared.metrics.add(Counter::Fetches, 1);
            } else {
                self.is_supported.store(false, Relaxed);
                let error = Error::Unsupported("start_fetch");
                self.sink.complete_fetches(&mut [(tag, Err(error))].into_iter());
            }
        }
        inbox
    }
}

struct Sink(Weak<Shared>);

impl FetchSink for Sink {
    fn complete_fetches(&self, results: &mut dyn Iterator<Item = (u64, Result<PageImage>)>) {
        let Some(cache) = self.0.upgrade().map(Cache) else { return results.for_each(drop) };
        let mut results = results.fuse().peekable();
        while results.peek().is_some() {
            complete_batch(&cache, results.by_ref().take(INSTALL_BATCH_LENGTH));
        }
    }
}

/// Ends a batch of fetches with one hold of the state lock, or none if all are fragments.
fn complete_batch(cache: &Cache, results: impl Iterator<Item = (u64, Result<PageImage>)>) {
    let (shared, now) = (&*cache.0, Instant::now());
    let mut loaded = SmallVec::<[_; INSTALL_BATCH_LENGTH]>::new();
    for (tag, result) in results {
        let Some(entry) = shared.fetches.entries.lock().remove(tag) else { continue };
        let Fetch { load, grant, .. } = &entry.fetch;
        let plan = &load.plan;
        let retry_delay = shared.admission.complete_fetch(*grant, &result, plan.options, now);
        let outcome = match result {
            Err(Error::Unsupported(_)) if !shared.fetches.is_supported() => {
                continue_as_future(cache, entry, None);
                continue;
            }
            result => check_reply(shared, plan, plan.required_lsn, result, retry_delay),
        };
        match outcome {
            FetchOutcome::RetryAt(start_at) => continue_as_future(cache, entry, Some(start_at)),
            FetchOutcome::Finished(base) => {
                let result = base.and_then(|base| plan.finish_fetch(shared, base));
                let block_sum =
                    result.as_ref().ok().and_then(|image| load.prepare_install(shared, image));
                loaded.push((entry, result, block_sum, None));
            }
        }
    }
    if loaded.iter().any(|(entry, ..)| !entry.fetch.load.is_fragment()) {
        let state = &mut *shared.state.lock();
        for (entry, result, block_sum, subscriber) in &mut loaded {
            end_flight(cache, state, &entry.fetch.load, result, *block_sum);
            *subscriber = state.flights.take_subscriber(&entry.fetch.load);
        }
    }
    for (entry, result, _, subscriber) in &mut loaded {
        if let Some(subscriber) = subscriber.take() {
            let _ = subscriber.send(create_finished_load(result.clone()));
        }
        let Some(inbox) = entry.inbox.upgrade() else { continue };
        let Fetch { selection, miss_index, .. } = &entry.fetch;
        if let Ok(image) = result
            && let Some(bytes) = selection.select_bytes(image)
        {
            inbox.push_bytes(*miss_index, image.page_lsn, bytes);
        } else {
            inbox.push_load(*miss_index, create_finished_load(result.clone()), selection.clone());
        }
    }
}

fn end_flight(
    cache: &Cache,
    state: &mut State,
    load: &Load,
    result: &mut Result<PageImage>,
    block_sum: Option<u64>,
) {
    match result {
        Ok(image) => load.install(cache, state, image, block_sum),
        Err(_) => state.flights.remove(load),
    }
}

/// Hands the load to its waiters as a future. If none is left, that cancels it.
#[cold]
fn continue_as_future(cache: &Cache, entry: Entry, start_at: Option<Instant>) {
    let Fetch { load, selection, miss_index, .. } = entry.fetch;
    let mut state = cache.0.state.lock();
    let subscriber = state.flights.take_subscriber(&load);
    let future: SharedLoad = load.into_future(cache, &mut state, start_at);
    drop(state);
    if let Some(subscriber) = subscriber {
        let _ = subscriber.send(future.clone());
    }
    if let Some(inbox) = entry.inbox.upgrade() {
        inbox.push_load(miss_index, future, selection);
    }
}
