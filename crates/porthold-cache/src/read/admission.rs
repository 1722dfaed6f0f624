//! Refuses a read whole, before it sends anything (invariants 11 and 14), if it would spend too much of
//! its remaining time in the services' queues, or too many misses are in progress.
//!
//! A copy source may spare a miss those queues. Such a miss is refused only once it has got no copy.

use porthold_core::{Lsn, Result};
use tokio::time::Instant;

use super::attempt::Miss;
use crate::context::CacheContext;
use crate::miss::refuse_if;
use crate::read_options::ReadOptions;
use crate::read_source::ReadSource;
use crate::state::CacheState;

/// The misses of one read that are in progress at once. Its others start as these finish.
pub(super) const MAX_CONCURRENT_MISSES: usize = 1024;

/// Returns whether a request for one of `misses` may have to queue. It needs no lock.
pub(super) fn has_queue(context: &CacheContext, misses: &[Miss], options: ReadOptions) -> bool {
    let has_fetch_queue = |miss: &Miss| {
        !context.sources.find_images(miss.slice.page).estimate_wait(options.priority).is_zero()
    };
    !context.sources.get_records().estimate_wait(options.priority).is_zero()
        || misses.iter().take(MAX_CONCURRENT_MISSES).any(has_fetch_queue)
}

/// Admits a read at `lsn` that has `misses`. `is_queued` is their result of [`has_queue`].
pub(super) fn admit_read(
    context: &CacheContext,
    state: &mut CacheState,
    misses: &mut [Miss],
    is_queued: bool,
    lsn: Lsn,
    options: ReadOptions,
    now: Instant,
) -> Result<()> {
    let priority = options.priority;
    let miss_count = misses.len();
    let is_refused = misses.iter_mut().take(MAX_CONCURRENT_MISSES).any(|miss| {
        state.loads.limits.is_shard_full(context, miss.slice.page, miss_count, priority)
            || (is_queued && !admit_miss(context, state, miss, lsn, options, now))
    });
    state.loads.limits.record_admission(lsn, priority, is_refused, now);
    refuse_if(context, is_refused)
}

/// Returns false if `miss` needs a service whose queue is too long.
fn admit_miss(
    context: &CacheContext,
    state: &mut CacheState,
    miss: &mut Miss,
    lsn: Lsn,
    options: ReadOptions,
    now: Instant,
) -> bool {
    let page = miss.slice.page;
    let max_queue_time = state.loads.limits.get_max_queue_time(lsn, miss.is_for_peer, options, now);
    if !miss.candidates.is_empty() {
        miss.max_queue_time = Some(max_queue_time);
    }
    let (limits, sources) = (&state.loads.limits, &context.sources);
    let is_image_late =
        limits.estimate_queue_time(sources.find_images(page), options, now) > max_queue_time;
    let are_records_late =
        limits.estimate_queue_time(sources.get_records(), options, now) > max_queue_time;
    if !(is_image_late || are_records_late)
        || state.loads.find_load(page).is_some()
        || state.pool.find_current_frame(page).is_some()
    {
        return true;
    }
    let load = state.plan_load(context, page, lsn, options);
    let is_late = match load.predict_source() {
        ReadSource::SurvivingImage => are_records_late && !load.is_complete(),
        ReadSource::LogRecords => true,
        _ => is_image_late,
    };
    !is_late || (!load.has_base() && !miss.candidates.is_empty())
}
