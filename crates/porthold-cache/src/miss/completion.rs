//! Sends the loads' requests, and takes their replies.
//!
//! A batch of replies takes the lock twice. The first hold advances the loads, and reserves a frame
//! for each that is complete. Rolling forward, checksums and copies need no lock. The second hold
//! proves each image current and links its frame (invariant 5). Misses join a load until then.

use std::sync::Weak;

use porthold_core::{Lsn, PageChanges, PageImage, Result, Sink};
use smallvec::{SmallVec, smallvec};
use tokio::time::{Instant, sleep_until};

use super::load::{Reply, Request};
use super::table::{RequestList, Tag};
use crate::Cache;
use crate::cache::{Shared, State};
use crate::eviction::Placement;
use crate::frames::ReservedFrame;
use crate::memory::prefetch_line;
use crate::metrics::Counter;

/// Replies handled for each hold of the lock.
const BATCH_LENGTH: usize = 16;

type Batch<T> = SmallVec<[T; BATCH_LENGTH]>;

/// Passes the sources' replies to the cache, unless it has been dropped.
pub(crate) struct ReplySink {
    pub(crate) shared: Weak<Shared>,
    /// Whether it is for the fetches that by their plans wait for no LSN.
    pub(crate) is_for_applied_fetches: bool,
}

impl Sink<PageImage> for ReplySink {
    fn accepts_early_timeout(&self) -> bool {
        self.is_for_applied_fetches
    }

    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<PageImage>)>) {
        let Some(cache) = self.shared.upgrade().map(Cache) else { return results.for_each(drop) };
        handle_replies(&cache, results.map(|(tag, result)| (tag, Reply::Image(result))));
    }
}

impl Sink<PageChanges> for ReplySink {
    fn complete_requests(&self, results: &mut dyn Iterator<Item = (u64, Result<PageChanges>)>) {
        let Some(cache) = self.shared.upgrade().map(Cache) else { return results.for_each(drop) };
        let create_reply = |result| Reply::Records(cache.0.divergence.check_result(result));
        handle_replies(&cache, results.map(|(tag, result)| (tag, create_reply(result))));
    }
}

/// The caller must not hold the lock, because a source may reply at once.
pub(super) fn send_requests(cache: &Cache, requests: &mut RequestList) {
    let shared = &cache.0;
    for (tag, request) in requests.drain(..) {
        match request {
            Request::Image(request, is_applied) => {
                shared.metrics.add(Counter::Fetches, 1);
                shared.sources.request_image(request, is_applied, tag);
            }
            Request::Records(request) => {
                shared.metrics.add(Counter::LogReads, 1);
                shared.sources.request_records(request, tag);
            }
            Request::DelayedImage(request, is_applied, send_at) => {
                let cache = cache.clone();
                shared.runtime.spawn(async move {
                    sleep_until(send_at).await;
                    send_requests(
                        &cache,
                        &mut smallvec![(tag, Request::Image(request, is_applied))],
                    );
                });
            }
            Request::Completion => handle_batch(cache, &mut smallvec![(tag, Reply::Completion)]),
        }
    }
}

fn handle_replies(cache: &Cache, replies: impl Iterator<Item = (Tag, Reply)>) {
    let (mut replies, mut batch) = (replies.peekable(), Batch::new());
    while replies.peek().is_some() {
        batch.extend(replies.by_ref().take(BATCH_LENGTH));
        handle_batch(cache, &mut batch);
    }
}

fn handle_batch(cache: &Cache, replies: &mut Batch<(Tag, Reply)>) {
    let (shared, now) = (&*cache.0, Instant::now());
    let (mut loads, mut images, mut results) = (Batch::new(), Batch::new(), Batch::new());
    let (mut requests, mut addresses) = (RequestList::new(), Batch::new());
    shared.frames.prefetch_headers(replies.iter().filter_map(|(_, reply)| match reply {
        Reply::Image(Ok(image)) => Some(image.page),
        _ => None,
    }));
    let mut state = shared.state.lock();
    replies.iter().for_each(|&(tag, _)| state.loads.prefetch_load(tag));
    for (tag, reply) in replies.drain(..) {
        match state.loads.handle_reply(shared, (tag, reply), now, &mut requests) {
            Ok(None) => {}
            Ok(Some(mut load)) => {
                let plan = &mut load.plan;
                let frame = (!plan.is_fragment(shared)
                    && state.history.is_tail_complete(plan.page, plan.lsn))
                .then(|| {
                    addresses.push([
                        state.history.locate_records(plan.page),
                        state.pool.locate_ghost(plan.page),
                        state.loads.locate_bucket(plan.page),
                    ]);
                    state.pool.reserve_frame_for(plan.page, &mut plan.placement)
                });
                loads.push((tag, load, frame.flatten()));
            }
            Err(error) => results.push((state.loads.remove_load(tag), Err(error))),
        }
    }
    drop(state);
    // A prefetch waits for its TLB miss, so these do not run under the lock.
    addresses.iter().flatten().copied().for_each(prefetch_line);

    for (tag, load, mut frame) in loads.drain(..) {
        let (placement, result) = (load.plan.placement, load.build_image(shared));
        if let (Ok(image), Some(frame)) = (&result, &mut frame) {
            frame.fill(&shared.frames, &image.bytes);
        }
        images.push((tag, result, frame, placement));
    }
    if !images.is_empty() {
        let state = &mut *shared.state.lock();
        for (tag, mut result, mut frame, placement) in images.drain(..) {
            if let Ok(image) = &mut result
                && image.bytes.len() == shared.frames.page_size()
                && state.loads.contains_load(tag)
            {
                install_image(cache, state, image, &mut frame, placement);
            }
            frame.into_iter().for_each(|frame| state.pool.cancel_reservation(frame));
            results.push((state.loads.remove_load(tag), result));
        }
    }
    for (waiters, result) in &results {
        waiters.deliver_result(result);
    }
    send_requests(cache, &mut requests);
}

/// Takes `frame`, which holds `image`, and caches it if it can be brought up to replay's position.
fn install_image(
    cache: &Cache,
    state: &mut State,
    image: &mut PageImage,
    frame: &mut Option<ReservedFrame>,
    placement: Placement,
) {
    let Some(records) = state.history.list_records_after(image.page, image.through_lsn) else {
        return cache.0.metrics.add(Counter::UninstalledImages, 1);
    };
    // Waiters at later LSNs can use the image even if it has no frame.
    let unchanged_lsn = records.first().map_or(Lsn(u64::MAX), |(lsn, _)| Lsn(lsn.0 - 1));
    image.through_lsn = unchanged_lsn.min(cache.visible_lsn());
    let redo = &*cache.0.services.redo;
    // A later record that cannot be applied does not invalidate the image itself.
    if let Some(frame) = frame.take()
        && let Err(error) = state.pool.install(frame, image, records, redo, placement)
    {
        tracing::warn!(page = %image.page, %error, "redo failed; the page is not cached");
    }
}
