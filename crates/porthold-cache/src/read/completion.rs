//! Sends the loads' requests, and takes their replies.
//!
//! A batch of replies takes the lock twice. The first hold advances the loads, and reserves a frame
//! for each that is complete. Rolling forward, checksums and copies need no lock. The second hold
//! proves each image current and links its frame (invariant 5). Misses join a load until then.

use std::sync::Arc;

use porthold_core::{Lsn, PageImage, Priority, Result, prefetch_line_for_write, prefetch_value};
use smallvec::{SmallVec, smallvec};
use tokio::time::{Instant, sleep_until};

use super::requests::RequestBatch;
use crate::context::CacheContext;
use crate::eviction::Placement;
use crate::frames::ReservedFrame;
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::miss::{LoadParts, Reply, Request, RequestList, Tag, Waiters};
use crate::source::{CacheEvent, ImageOrigin, LoadedPage};
use crate::state::CacheState;

/// Replies handled for each hold of the lock.
const BATCH_LENGTH: usize = 16;

type Batch<T> = SmallVec<[T; BATCH_LENGTH]>;

/// The caller must not hold the lock, because a source may reply at once.
pub(super) fn send_requests(cache: &Arc<CacheInner>, requests: &mut RequestList) {
    let CacheInner { context, sinks, .. } = &**cache;
    let mut copies = RequestBatch::new();
    let mut images = RequestBatch::new();
    let mut records = RequestBatch::new();
    for (tag, request) in requests.drain(..) {
        match request {
            Request::Copy { source, request } => {
                let sink = &sinks.copies[usize::from(source)];
                copies.push_request(&*context.copy_sources.get(source).source, sink, tag, request);
            }
            Request::Image { fetch, is_applied } => {
                context.metrics.add(Counter::Fetches, 1);
                let sink = if is_applied { &sinks.applied_fetches } else { &sinks.other_fetches };
                let source = context.sources.prepare_images(fetch.request.page);
                images.push_request(source, sink, tag, fetch);
            }
            Request::Records(request) => {
                context.metrics.add(Counter::LogReads, 1);
                records.push_request(context.sources.get_records(), &sinks.records, tag, request);
            }
            Request::DelayedImage { fetch, is_applied, send_at } => {
                let cache = cache.clone();
                context.runtime.spawn(async move {
                    sleep_until(send_at).await;
                    let request = Request::Image { fetch, is_applied };
                    send_requests(&cache, &mut smallvec![(tag, request)]);
                });
            }
            Request::Completion => handle_batch(cache, &mut smallvec![(tag, Reply::Completion)]),
        }
    }
    copies.flush();
    images.flush();
    records.flush();
}

pub(super) fn handle_replies(cache: &Arc<CacheInner>, replies: impl Iterator<Item = (Tag, Reply)>) {
    let mut replies = replies.peekable();
    let mut batch = Batch::new();
    while replies.peek().is_some() {
        for (tag, reply) in replies.by_ref().take(BATCH_LENGTH) {
            cache.addresses.loads.prefetch_load(tag);
            batch.push((tag, reply));
        }
        handle_batch(cache, &mut batch);
    }
}

/// A load that has every part.
struct CompleteLoad {
    tag: Tag,
    parts: LoadParts,
    frame: Option<ReservedFrame>,
}

/// A load whose image has been built, and copied to its frame.
struct BuiltLoad {
    tag: Tag,
    result: Result<PageImage>,
    frame: Option<ReservedFrame>,
    attributes: LoadAttributes,
}

/// What installing an image needs to know of its load.
#[derive(Clone, Copy)]
struct LoadAttributes {
    placement: Placement,
    priority: Priority,
    origin: ImageOrigin,
}

/// A load that has left the table.
struct EndedLoad {
    waiters: Waiters,
    result: Result<PageImage>,
}

fn handle_batch(cache: &Arc<CacheInner>, replies: &mut Batch<(Tag, Reply)>) {
    let context = &cache.context;
    let mut complete_loads = Batch::new();
    let mut ended_loads = Batch::new();
    let mut requests = RequestList::new();
    advance_loads(cache, replies, &mut complete_loads, &mut ended_loads, &mut requests);

    let mut built_loads = Batch::new();
    for CompleteLoad { tag, parts, mut frame } in complete_loads.drain(..) {
        let attributes = LoadAttributes {
            placement: parts.plan.placement,
            priority: parts.plan.options.priority,
            origin: parts.get_origin(context),
        };
        let result = parts.build_image(context);
        if let (Ok(image), Some(frame)) = (&result, &mut frame) {
            frame.fill(&context.frames, &image.bytes);
        }
        built_loads.push(BuiltLoad { tag, result, frame, attributes });
    }

    let mut failed_copy_tags = Vec::new();
    if !built_loads.is_empty() {
        for image in built_loads.iter().filter_map(|load| load.result.as_ref().ok()) {
            cache.addresses.loads.prefetch_bucket(image.page);
        }
        let state = &mut *cache.state.lock();
        state.loads.prefetch_counters();
        prefetch_value(&state.pool);
        for BuiltLoad { tag, mut result, mut frame, attributes } in built_loads.drain(..) {
            if let Ok(image) = &mut result
                && image.bytes.len() == context.frames.page_size()
                && state.loads.contains_load(tag)
            {
                install_image(context, state, image, &mut frame, attributes);
            }
            if let Some(frame) = frame {
                state.pool.cancel_reservation(frame);
            }
            if result.is_err() && matches!(attributes.origin, ImageOrigin::CopySource(_)) {
                failed_copy_tags.push(tag);
            } else {
                ended_loads.push(EndedLoad { waiters: state.loads.remove_load(tag), result });
            }
        }
    }
    for load in &ended_loads {
        load.waiters.deliver_result(&load.result);
    }
    if !requests.is_empty() {
        send_requests(cache, &mut requests);
    }
    for tag in failed_copy_tags {
        handle_batch(cache, &mut smallvec![(tag, Reply::CopyBuildFailure)]);
    }
}

/// Passes `replies` to their loads with one hold of the lock, and sorts the loads by what follows.
fn advance_loads(
    cache: &CacheInner,
    replies: &mut Batch<(Tag, Reply)>,
    complete_loads: &mut Batch<CompleteLoad>,
    ended_loads: &mut Batch<EndedLoad>,
    requests: &mut RequestList,
) {
    let context = &cache.context;
    let now = Instant::now();
    let mut ghost_addresses = Batch::new();
    let pages = replies.iter().filter_map(|(_, reply)| reply.get_page());
    pages.clone().for_each(|page| cache.addresses.history.prefetch_page(page));
    context.frames.prefetch_headers(pages);
    let mut guard = cache.state.lock();
    let state = &mut *guard;
    state.loads.prefetch_counters();
    prefetch_value(&state.pool);
    for (tag, reply) in replies.drain(..) {
        match state.loads.handle_reply(context, &state.history, tag, reply, now, requests) {
            Ok(None) => {}
            Ok(Some(mut parts)) => {
                let plan = &mut parts.plan;
                let mut frame = None;
                if !plan.is_fragment(context) && state.history.is_tail_complete(plan.page, plan.lsn)
                {
                    ghost_addresses.push(state.pool.locate_ghost(plan.page));
                    frame = state.pool.reserve_frame_for(plan.page, &mut plan.placement);
                }
                complete_loads.push(CompleteLoad { tag, parts, frame });
            }
            Err(error) => {
                let waiters = state.loads.remove_load(tag);
                ended_loads.push(EndedLoad { waiters, result: Err(error) });
            }
        }
    }
    drop(guard);
    // A prefetch waits for its TLB miss, so these do not run under the lock.
    ghost_addresses.iter().copied().for_each(prefetch_line_for_write);
}

/// Takes `frame`, which holds `image`, and caches it if it can be brought up to replay's position.
fn install_image(
    context: &CacheContext,
    state: &mut CacheState,
    image: &mut PageImage,
    frame: &mut Option<ReservedFrame>,
    attributes: LoadAttributes,
) {
    let LoadAttributes { placement, priority, origin } = attributes;
    let Some(records) = state.history.list_records_after(image.page, image.through_lsn) else {
        context.metrics.add(Counter::UninstalledImages, 1);
        return;
    };
    // Waiters at later LSNs can use the image even if it has no frame.
    let unchanged_lsn = records.first().map_or(Lsn(u64::MAX), |(lsn, _)| Lsn(lsn.0 - 1));
    image.through_lsn = unchanged_lsn.min(context.get_visible_lsn());
    let is_scan = placement == Placement::Scan;
    let page = LoadedPage { image, later_records: &records, origin, priority, is_scan };
    context.notify_observers(CacheEvent::Loaded(page));
    let Some(frame) = frame.take() else { return };
    // A later record that cannot be applied does not invalidate the image itself.
    if let Err(error) =
        state.pool.install(frame, image, records, &*context.services.redo, placement)
    {
        tracing::warn!(page = %image.page, %error, "redo failed; the page is not cached");
    }
}
