//! Sends the loads' requests, and takes their replies.
//!
//! A batch of replies takes the lock twice. The first hold advances the loads, and reserves a frame
//! for each that is complete. Rolling forward, checksums and copies need no lock. The second hold
//! proves each image current and links its frame (invariant 5). Misses join a load until then.

use std::sync::Arc;

use porthold_core::{Error, Lsn, prefetch_line_for_write, prefetch_value};
use smallvec::{SmallVec, smallvec};
use tokio::time::{Instant, sleep_until};

use super::requests::RequestBatch;
use crate::context::CacheContext;
use crate::eviction::Placement;
use crate::frames::ReservedFrame;
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::miss::{
    DETACH_FLAG, Entry, Fetch, Inbox, LoadParts, Reply, Request, RequestList, Tag, Waiters,
};
use crate::source::{CacheEvent, LoadedPage};
use crate::state::CacheState;
use crate::sync::Mutex;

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
            Request::Image(Fetch { request, is_applied, needs_records }) => {
                context.metrics.add(Counter::Fetches, 1);
                let sink = if is_applied { &sinks.applied_fetches } else { &sinks.other_fetches };
                let source = context.sources.prepare_images(request.request.page);
                let tag = if needs_records { tag | DETACH_FLAG } else { tag };
                images.push_request(source, sink, tag, request);
            }
            Request::Records(request) => {
                context.metrics.add(Counter::LogReads, 1);
                records.push_request(context.sources.get_records(), &sinks.records, tag, request);
            }
            Request::DelayedImage { fetch, send_at } => {
                send_delayed_request(cache, tag, Request::Image(fetch), send_at);
            }
            Request::DelayedRecords { request, send_at } => {
                send_delayed_request(cache, tag, Request::Records(request), send_at);
            }
            Request::Completion => handle_batch(cache, &mut smallvec![(tag, Reply::Completion)]),
        }
    }
    copies.flush();
    images.flush();
    records.flush();
}

fn send_delayed_request(cache: &Arc<CacheInner>, tag: Tag, request: Request, send_at: Instant) {
    let task_cache = cache.clone();
    cache.context.runtime.spawn(async move {
        sleep_until(send_at).await;
        send_requests(&task_cache, &mut smallvec![(tag, request)]);
    });
}

pub(super) fn handle_replies(cache: &Arc<CacheInner>, replies: impl Iterator<Item = (Tag, Reply)>) {
    let mut replies = replies.peekable();
    let mut batch = Batch::new();
    while replies.peek().is_some() {
        batch.extend(replies.by_ref().take(BATCH_LENGTH));
        handle_batch(cache, &mut batch);
    }
}

/// A load that has every part. It stays in its batch, since a move would copy hundreds of bytes.
struct CompleteLoad {
    tag: Tag,
    parts: LoadParts,
    frame: Option<ReservedFrame>,
    /// What to prefetch between the two holds of the lock.
    ghost_address: *const u8,
    inbox_address: *const Mutex<Inbox>,
    /// Set if its image could not be built.
    error: Option<Box<Error>>,
    /// Set once it has left the table.
    entry: Option<Box<Entry>>,
}

impl CompleteLoad {
    /// Builds the image, and copies it to the frame.
    fn build_image(&mut self, context: &CacheContext) {
        prefetch_line_for_write(self.ghost_address);
        prefetch_value(self.inbox_address);
        if let Err(error) = self.parts.build_image(context) {
            self.error = Some(Box::new(error));
        } else if let Some(frame) = &mut self.frame {
            frame.fill(&context.frames, &self.parts.get_image().bytes);
        }
    }

    /// Returns whether the load continues with its next source (invariant 19).
    fn has_failed_copy(&self) -> bool {
        self.error.is_some() && self.parts.is_copy()
    }
}

fn handle_batch(cache: &Arc<CacheInner>, replies: &mut Batch<(Tag, Reply)>) {
    let mut loads = Batch::new();
    let mut requests = RequestList::new();
    for (entry, error) in advance_loads(cache, replies, &mut loads, &mut requests) {
        entry.waiters.deliver_result(Err(&error));
        cache.context.metrics.record_load_waits(&entry.waiters.waits);
    }
    if !loads.is_empty() {
        for load in &mut loads {
            load.build_image(&cache.context);
        }
        finish_loads(cache, &mut loads);
    }
    if !requests.is_empty() {
        send_requests(cache, &mut requests);
    }
    for load in loads.iter().filter(|load| load.has_failed_copy()) {
        handle_batch(cache, &mut smallvec![(load.tag, Reply::CopyBuildFailure)]);
    }
}

/// Passes `replies` to their loads with one hold of the lock, and adds those that are now complete to
/// `complete_loads`. Returns each that has failed.
fn advance_loads(
    cache: &CacheInner,
    replies: &mut Batch<(Tag, Reply)>,
    complete_loads: &mut Batch<CompleteLoad>,
    requests: &mut RequestList,
) -> Vec<(Box<Entry>, Error)> {
    let context = &cache.context;
    let now = Instant::now();
    cache.addresses.loads.prefetch_loads(replies.iter().map(|&(tag, _)| tag));
    let pages = replies.iter().filter_map(|(_, reply)| reply.get_page());
    pages.clone().for_each(|page| cache.addresses.history.prefetch_page(page));
    context.frames.prefetch_headers(pages);
    let mut failures = Vec::new();
    let CacheState { pool, history, loads, .. } = &mut *cache.state.lock();
    loads.prefetch_counters();
    prefetch_value(pool);
    pool.prefetch_free_frames(replies.len());
    for (tag, reply) in replies.drain(..) {
        let add_load = |mut parts: LoadParts, waiters: &Waiters| {
            let plan = &mut parts.plan;
            let mut frame = None;
            if !plan.is_fragment(context) && history.is_tail_complete(plan.page, plan.lsn) {
                frame = pool.reserve_frame_for(plan.page, &mut plan.placement);
            }
            // A prefetch waits for its TLB miss, so these do not run under the lock.
            let ghost_address = pool.locate_ghost(plan.page);
            let inbox_address = waiters.locate_inbox();
            let load = CompleteLoad {
                tag,
                parts,
                frame,
                ghost_address,
                inbox_address,
                error: None,
                entry: None,
            };
            complete_loads.push(load);
        };
        if let Err(error) =
            loads.handle_reply(context, history, (tag, reply), now, requests, add_load)
        {
            failures.extend(loads.remove_load(tag).map(|entry| (entry, error)));
        }
    }
    failures
}

/// Installs the images of `loads` and ends them with one hold of the lock, and then tells their waiters.
fn finish_loads(cache: &CacheInner, loads: &mut [CompleteLoad]) {
    let context = &cache.context;
    for load in &*loads {
        cache.addresses.loads.prefetch_bucket(load.parts.plan.page);
    }
    let mut guard = cache.state.lock();
    let state = &mut *guard;
    state.loads.prefetch_counters();
    prefetch_value(&state.pool);
    for load in &mut *loads {
        if load.error.is_none()
            && !load.parts.plan.is_fragment(context)
            && state.loads.contains_load(load.tag)
        {
            install_image(context, state, &mut load.parts, &mut load.frame);
        }
        if let Some(frame) = load.frame.take() {
            state.pool.cancel_reservation(frame);
        }
        if !load.has_failed_copy() {
            load.entry = state.loads.remove_load(load.tag);
        }
    }
    drop(guard);
    for load in loads {
        let Some(entry) = load.entry.take() else { continue };
        match &load.error {
            Some(error) => entry.waiters.deliver_result(Err(error)),
            None => entry.waiters.deliver_result(Ok(load.parts.get_image())),
        }
        context.metrics.record_load_waits(&entry.waiters.waits);
        entry.recycle();
    }
}

/// Takes `frame`, which holds the image of `parts`, and caches it if it can be brought up to replay's position.
fn install_image(
    context: &CacheContext,
    state: &mut CacheState,
    parts: &mut LoadParts,
    frame: &mut Option<ReservedFrame>,
) {
    let placement = parts.plan.placement;
    let priority = parts.plan.options.priority;
    let origin = parts.get_origin(context);
    let image = parts.get_image_mut();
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
