//! Sends the loads' requests, and takes their replies.
//!
//! A batch of replies takes the lock twice. The first hold advances the loads, and reserves a frame
//! for each that is complete. Rolling forward, checksums and copies need no lock. The second hold
//! proves each image current and links its frame (invariant 5). Misses join a load until then.

use std::sync::{Arc, Weak};

use porthold_core::{ChangeSink, FetchSink, Lsn, PageChanges, PageImage, Result};
use smallvec::{SmallVec, smallvec};
use tokio::time::{Instant, sleep_until};

use super::load::{LoadParts, Reply, Request};
use super::table::{RequestList, Tag, Waiters};
use crate::Cache;
use crate::cache::{Shared, State};
use crate::eviction::Placement;
use crate::frames::ReservedFrame;
use crate::metrics::Counter;

/// Replies handled for each hold of the lock.
const BATCH_LENGTH: usize = 16;

type ReplyBatch = SmallVec<[(Tag, Reply); BATCH_LENGTH]>;

/// Passes the sources' replies to the cache, unless it has been dropped.
pub(crate) struct ReplySink(pub(crate) Weak<Shared>);

impl ReplySink {
    fn handle_replies(&self, mut replies: impl Iterator<Item = (Tag, Reply)>) {
        let Some(cache) = self.0.upgrade().map(Cache) else { return replies.for_each(drop) };
        let mut batch = ReplyBatch::new();
        loop {
            batch.extend(replies.by_ref().take(BATCH_LENGTH));
            let reply_count = batch.len();
            if reply_count > 0 {
                handle_batch(&cache, &mut batch);
            }
            if reply_count < BATCH_LENGTH {
                return;
            }
        }
    }
}

impl FetchSink for ReplySink {
    fn complete_fetches(&self, results: &mut dyn Iterator<Item = (u64, Result<PageImage>)>) {
        self.handle_replies(results.map(|(tag, result)| (tag, Reply::Image(result))));
    }
}

impl ChangeSink for ReplySink {
    fn complete_reads(&self, results: &mut dyn Iterator<Item = (u64, Result<PageChanges>)>) {
        let Some(shared) = self.0.upgrade() else { return results.for_each(drop) };
        let latch = &shared.divergence;
        self.handle_replies(
            results.map(|(tag, result)| (tag, Reply::Records(latch.check_result(result)))),
        );
    }
}

/// The caller must not hold the lock, because a source may reply at once.
pub(super) fn send_requests(cache: &Cache, requests: &mut RequestList) {
    let shared = &cache.0;
    for (tag, request) in requests.drain(..) {
        match request {
            Request::Image(request) => {
                shared.metrics.add(Counter::Fetches, 1);
                shared.images.start_request(request, tag);
            }
            Request::Records(request) => {
                shared.metrics.add(Counter::LogReads, 1);
                shared.records.start_request(request, tag);
            }
            Request::Timer(deadline) => {
                let sink = ReplySink(Arc::downgrade(shared));
                shared.runtime.spawn(async move {
                    sleep_until(deadline).await;
                    sink.handle_replies([(tag, Reply::Timer)].into_iter());
                });
            }
            Request::Completion => handle_batch(cache, &mut smallvec![(tag, Reply::Completion)]),
        }
    }
}

/// A complete load, between the two holds of the lock.
struct Completion {
    tag: Tag,
    parts: Result<LoadParts>,
    placement: Placement,
    frame: Option<ReservedFrame>,
    waiters: Waiters,
}

fn handle_batch(cache: &Cache, replies: &mut ReplyBatch) {
    let (shared, now) = (&*cache.0, Instant::now());
    let mut requests = RequestList::new();
    let mut completions = SmallVec::<[Completion; BATCH_LENGTH]>::new();
    let mut failures = Vec::new();
    for (_, reply) in replies.iter() {
        if let Reply::Image(Ok(image)) = reply {
            shared.frames.prefetch_bucket(image.page);
        }
    }
    let mut state = shared.state.lock();
    replies.iter().for_each(|&(tag, _)| state.loads.prefetch_load(tag));
    for (tag, reply) in replies.drain(..) {
        match state.loads.handle_reply(shared, (tag, reply), now, &mut requests) {
            Ok(None) => {}
            Ok(Some((parts, mut placement))) => {
                let plan = &parts.plan;
                let frame = (!plan.is_fragment(shared)
                    && state.history.is_tail_complete(plan.page, plan.lsn))
                .then(|| {
                    state.history.prefetch_records(plan.page);
                    state.pool.reserve_frame_for(plan.page, &mut placement)
                });
                let (parts, frame, waiters) = (Ok(parts), frame.flatten(), Waiters::default());
                completions.push(Completion { tag, parts, placement, frame, waiters });
            }
            Err(error) => failures.push((state.loads.remove_load(tag), error)),
        }
    }
    drop(state);

    for Completion { parts, frame, .. } in &mut completions {
        if let Ok(Err(error)) = parts.as_mut().map(|parts| parts.build_image(shared)) {
            *parts = Err(error);
        } else if let (Ok(parts), Some(frame)) = (parts, frame) {
            frame.fill(&shared.frames, &parts.image.bytes);
        }
    }
    if !completions.is_empty() {
        let state = &mut *shared.state.lock();
        completions.iter_mut().for_each(|completion| completion.end_load(cache, state));
    }
    for Completion { parts, waiters, .. } in &completions {
        waiters.deliver_result(parts.as_ref().map(|parts| &parts.image));
    }
    failures.iter().for_each(|(waiters, error)| waiters.deliver_result(Err(error)));
    send_requests(cache, &mut requests);
}

impl Completion {
    /// Ends the load, and caches its image if that can be brought up to replay's position.
    fn end_load(&mut self, cache: &Cache, state: &mut State) {
        let shared = &*cache.0;
        self.waiters = state.loads.remove_load(self.tag);
        if let Ok(LoadParts { plan, image, .. }) = &mut self.parts
            && !plan.is_fragment(shared)
        {
            if let Some(records) = state.history.list_records_after(image.page, image.through_lsn) {
                // Waiters at later LSNs can use the image even if it has no frame.
                let unchanged_lsn =
                    records.first().map_or(Lsn(u64::MAX), |(lsn, _)| Lsn(lsn.0 - 1));
                image.through_lsn = unchanged_lsn.min(cache.visible_lsn());
                let redo = &*shared.services.redo;
                // A later record that cannot be applied does not invalidate the image itself.
                if let Some(frame) = self.frame.take()
                    && let Err(error) =
                        state.pool.install(frame, image, records, redo, self.placement)
                {
                    tracing::warn!(page = %image.page, %error, "redo failed; the page is not cached");
                }
            } else {
                shared.metrics.add(Counter::UninstalledImages, 1);
            }
        }
        if let Some(frame) = self.frame.take() {
            state.pool.cancel_reservation(frame);
        }
    }
}

impl Waiters {
    fn deliver_result(&self, result: Result<&PageImage, &porthold_core::Error>) {
        let joined = self.joined.iter().flat_map(|joined| joined.iter()).map(|(_, waiter)| waiter);
        self.first.iter().chain(joined).for_each(|waiter| waiter.deliver_result(result));
    }
}
