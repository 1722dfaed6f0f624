//! The loads that need one fetch and nothing else. They have no future: the page service passes their
//! replies to a sink, which installs them in batches. See `journal/miss-slab.md`.
//!
//! A fetch in the slab keeps its slot until the service ends it, and is installed even if its read
//! was cancelled. One that must queue for a slot or be retried continues as a future.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use porthold_core::{Error, FetchSink, PageImage, Result};
use slab::Slab;
use smallvec::SmallVec;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::admission::Grant;
use super::fetch::{FetchOutcome, check_reply, create_request};
use super::flight::{Load, SharedLoad, create_finished_load};
use super::inbox::{Inbox, Selection};
use crate::Cache;
use crate::cache::{Shared, State};
use crate::metrics::Counter;
use crate::sync::Mutex;

/// Replies handled for each hold of a lock. Other threads spin while their images are installed.
const BATCH_LENGTH: usize = 8;

/// A load, and the miss that started it.
pub(super) struct Fetch {
    pub(super) load: Load,
    pub(super) selection: Selection,
    pub(super) miss_index: usize,
}

pub(super) type FetchList = SmallVec<[Fetch; 6]>;

struct Entry {
    /// A sequence number in the high half and the slab index in the low half, so that a result which
    /// arrives twice matches no later fetch.
    tag: u64,
    fetch: Fetch,
    grant: Grant,
    inbox: Weak<Inbox>,
}

#[derive(Default)]
struct Entries {
    slab: Slab<Entry>,
    sequence_number: u32,
}

impl Entries {
    fn insert(&mut self, fetch: Fetch, grant: Grant, inbox: Weak<Inbox>) -> u64 {
        self.sequence_number = self.sequence_number.wrapping_add(1);
        let tag = u64::from(self.sequence_number) << 32 | self.slab.vacant_key() as u64;
        self.slab.insert(Entry { tag, fetch, grant, inbox });
        tag
    }

    fn remove(&mut self, tag: u64) -> Option<Entry> {
        let index = tag as u32 as usize;
        (self.slab.get(index)?.tag == tag).then(|| self.slab.remove(index))
    }
}

pub(crate) struct FetchSlab {
    /// Taken after admission's lock.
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
        cache: &Cache,
        fetches: &mut FetchList,
        now: Instant,
    ) -> Arc<Inbox> {
        let (shared, inbox) = (&*cache.0, Arc::new(Inbox::new(fetches.len())));
        let (mut requests, mut queued) = (SmallVec::<[_; 8]>::new(), Vec::new());
        let (mut slots, mut entries) = (shared.admission.lock_slots(), self.entries.lock());
        for fetch in fetches.drain(..) {
            let plan = &fetch.load.plan;
            let (request, range) = (create_request(plan, plan.required_lsn), plan.fragment.clone());
            match slots.try_acquire_slot(request.page, request.priority, now) {
                Some(grant) => requests.push((
                    request,
                    range,
                    entries.insert(fetch, grant, Arc::downgrade(&inbox)),
                )),
                None => queued.push(fetch),
            }
        }
        drop((entries, slots));
        queued.into_iter().for_each(|fetch| continue_as_future(cache, fetch, Some(&inbox), None));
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
        loop {
            let mut batch: SmallVec<[_; BATCH_LENGTH]> = results.take(BATCH_LENGTH).collect();
            let is_last = batch.len() < BATCH_LENGTH;
            complete_batch(&cache, &mut batch);
            if is_last {
                return;
            }
        }
    }
}

/// A load that has its final result.
struct FinishedLoad {
    entry: Entry,
    result: Result<PageImage>,
    block_sum: Option<u64>,
    subscriber: Option<oneshot::Sender<SharedLoad>>,
}

/// Ends a batch of fetches with one hold of each lock. Fragments need no hold of the state lock.
fn complete_batch(cache: &Cache, results: &mut SmallVec<[(u64, Result<PageImage>); BATCH_LENGTH]>) {
    if results.is_empty() {
        return;
    }
    let (shared, now) = (&*cache.0, Instant::now());
    let mut replies = SmallVec::<[_; BATCH_LENGTH]>::new();
    let (mut slots, mut entries) = (shared.admission.lock_slots(), shared.fetches.entries.lock());
    for (tag, result) in results.drain(..) {
        if let Some(entry) = entries.remove(tag) {
            let options = entry.fetch.load.plan.options;
            let retry_delay = slots.complete_fetch(entry.grant, &result, options, now);
            replies.push((entry, result, retry_delay));
        }
    }
    drop((entries, slots));

    let mut loads = SmallVec::<[_; BATCH_LENGTH]>::new();
    for (entry, result, retry_delay) in replies.drain(..) {
        let load = &entry.fetch.load;
        let outcome = match result {
            Err(Error::Unsupported(_)) if !shared.fetches.is_supported() => Err(None),
            result => {
                match check_reply(shared, &load.plan, load.plan.required_lsn, result, retry_delay) {
                    FetchOutcome::Finished(base) => Ok(base),
                    FetchOutcome::RetryAt(start_at) => Err(Some(start_at)),
                }
            }
        };
        match outcome {
            Ok(base) => {
                let result = base.and_then(|base| load.plan.finish_fetch(shared, base));
                let block_sum =
                    result.as_ref().ok().and_then(|image| load.prepare_install(shared, image));
                loads.push(FinishedLoad { entry, result, block_sum, subscriber: None });
            }
            Err(start_at) => {
                continue_as_future(cache, entry.fetch, entry.inbox.upgrade().as_deref(), start_at)
            }
        }
    }
    if loads.iter().any(|load| !load.entry.fetch.load.is_fragment()) {
        end_flights(cache, &mut shared.state.lock(), &mut loads);
    }
    loads.iter_mut().for_each(FinishedLoad::deliver_result);
}

fn end_flights(cache: &Cache, state: &mut State, loads: &mut [FinishedLoad]) {
    for page in loads.iter().map(|load| load.entry.fetch.load.plan.page) {
        state.history.prefetch_records(page);
        state.pool.prefetch_install(page);
    }
    for FinishedLoad { entry, result, block_sum, subscriber } in loads {
        let load = &entry.fetch.load;
        match result {
            Ok(image) => load.install(cache, state, image, *block_sum),
            Err(_) => state.flights.remove(load),
        }
        *subscriber = state.flights.take_subscriber(load);
    }
}

impl FinishedLoad {
    fn deliver_result(&mut self) {
        let share_result = || create_finished_load(self.result.clone());
        if let Some(subscriber) = self.subscriber.take() {
            let _ = subscriber.send(share_result());
        }
        let Some(inbox) = self.entry.inbox.upgrade() else { return };
        let Fetch { selection, miss_index, .. } = &self.entry.fetch;
        if let Ok(image) = &self.result
            && let Some(bytes) = selection.select_bytes(image)
        {
            inbox.push_bytes(*miss_index, image.page_lsn, bytes);
        } else {
            inbox.push_load(*miss_index, share_result(), selection.clone());
        }
    }
}

/// Hands the load to its waiters as a future. If none is left, that cancels it.
#[cold]
fn continue_as_future(
    cache: &Cache,
    fetch: Fetch,
    inbox: Option<&Inbox>,
    start_at: Option<Instant>,
) {
    let Fetch { load, selection, miss_index } = fetch;
    let mut state = cache.0.state.lock();
    let subscriber = state.flights.take_subscriber(&load);
    let future = load.into_future(cache, &mut state, start_at);
    drop(state);
    if let Some(subscriber) = subscriber {
        let _ = subscriber.send(future.clone());
    }
    if let Some(inbox) = inbox {
        inbox.push_load(miss_index, future, selection);
    }
}
