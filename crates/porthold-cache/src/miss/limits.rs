//! Bounds what the loads in progress hold, and for how long they queue (invariants 11 and 14).
//!
//! The cache has no window, queue or retry budget: those belong to its sources. See
//! `journal/design/load-state-machine.md` and `journal/design/waiting-memory.md`.

use std::time::Duration;

use porthold_core::{Error, Lsn, PageId, Priority, Result, Source, prefetch_line_for_write};
use tokio::time::Instant;

use super::overload::Overload;
use crate::context::CacheContext;
use crate::metrics::Counter;
use crate::read_options::ReadOptions;

/// A read with more misses than this is wide.
const MAX_SMALL_READ_MISSES: usize = 30;
/// With this many misses in progress, a wide read is refused if one of its shards holds an equal share
/// of them. Each holds under 2 KiB, and a page more while it waits for records.
const MAX_WAITING_MISSES: usize = 32_768;
/// What small reads and commits each add to that limit, so that other reads cannot exclude them.
const SMALL_READ_HEADROOM: usize = 16_384;
const COMMIT_HEADROOM: usize = 8192;
/// Limits on the misses that wait for the page service to catch up, normally and while it is stalled.
const MAX_WAITS: usize = 8192;
const MAX_STALLED_WAITS: usize = 32;
/// A shard counts as stalled when no wait for it has finished this quickly for this long.
const STALL_THRESHOLD: Duration = Duration::from_millis(50);
/// The least that all loads together may copy from the tail, however small `log_memory` is.
const MIN_RECORD_LIMIT_BYTES: usize = 4 << 20;
/// A read may queue for its remaining time over this. The rest covers the request itself and the
/// error of the estimate.
const WAIT_DIVISOR: u32 = 2;
/// The same for a commit or a query's first miss in a standing overload. See `journal/design/admission.md`.
const NEW_WORK_WAIT_DIVISOR: u32 = 8;
/// The same for any other read. On an untagged connection, each step of a query that only hits waits as long.
const STARTED_WORK_WAIT_DIVISOR: u32 = 4;
/// A prime, because records of equal length make LSNs multiples of it.
const ADMITTED_LSN_COUNT: usize = 4093;

pub(crate) fn refuse_if(context: &CacheContext, is_refused: bool) -> Result<()> {
    if !is_refused {
        return Ok(());
    }
    context.metrics.add(Counter::Refusals, 1);
    Err(Error::Overloaded { retry_after_ms: 20 })
}

/// What one load holds. It counts as one miss, and so does each miss that joined it.
#[derive(Clone, Copy)]
pub(super) struct LoadCost {
    pub(super) shard_index: usize,
    pub(super) miss_count: usize,
    pub(super) waiter_count: usize,
    /// What its copy of the tail takes beyond a page.
    pub(super) record_bytes: usize,
    /// Whether it has had to wait for the page service to catch up.
    pub(super) is_waiting: bool,
    pub(super) is_fetching: bool,
}

/// What the loads in progress hold.
#[derive(Default)]
pub(crate) struct LoadLimits {
    miss_count: usize,
    shards: Box<[ShardCounts]>,
    /// The misses that wait for the page service to catch up.
    pub(super) wait_count: usize,
    /// By priority.
    overloads: [Option<Overload>; 3],
    /// The LSNs of recently admitted reads, each at its remainder.
    admitted_lsns: Box<[Lsn]>,
    record_bytes: usize,
    pub(super) waiter_count: usize,
    pub(super) fetch_count: usize,
}

/// The part of [`LoadLimits`] that is of one shard.
#[derive(Clone, Default)]
struct ShardCounts {
    miss_count: usize,
    wait_count: usize,
    record_bytes: usize,
    last_wait_progress: Option<Instant>,
}

impl LoadLimits {
    pub(super) fn new(shard_count: u32) -> Self {
        Self {
            shards: vec![ShardCounts::default(); shard_count.max(1) as usize].into(),
            admitted_lsns: vec![Lsn(0); ADMITTED_LSN_COUNT].into(),
            ..Self::default()
        }
    }

    #[inline]
    pub(super) fn prefetch_counters(&self) {
        prefetch_line_for_write(&self.miss_count);
        prefetch_line_for_write(&self.fetch_count);
        prefetch_line_for_write(self.shards.as_ptr());
    }

    pub(super) fn clamp_shard_index(&self, shard_index: usize) -> usize {
        shard_index.min(self.shards.len() - 1)
    }

    fn locate_shard(&self, context: &CacheContext, page: PageId) -> usize {
        self.clamp_shard_index(context.services.pages.locate_shard(page) as usize)
    }

    /// Returns for how long a read at `lsn` may queue.
    ///
    /// A query's later reads have less time left than its first, so with one divisor a standing
    /// queue would serve first reads and refuse the rest. The reads of a query share an LSN.
    /// A read that `is_for_peer` was classified by that peer.
    pub(crate) fn get_max_queue_time(
        &self,
        lsn: Lsn,
        is_for_peer: bool,
        options: ReadOptions,
        now: Instant,
    ) -> Duration {
        let ReadOptions { deadline, priority } = options;
        let is_started = priority == Priority::Demand
            && (is_for_peer || self.admitted_lsns[lsn.0 as usize % ADMITTED_LSN_COUNT] == lsn);
        let divisor = match (self.is_overload_standing(priority, now), is_started) {
            (false, _) => WAIT_DIVISOR,
            (true, false) => NEW_WORK_WAIT_DIVISOR,
            (true, true) => STARTED_WORK_WAIT_DIVISOR,
        };
        (deadline - now) / divisor
    }

    fn is_overload_standing(&self, priority: Priority, now: Instant) -> bool {
        self.overloads[priority as usize].as_ref().is_some_and(|it| it.is_standing(now))
    }

    /// Returns the wait at `source` by which a read is admitted. In a standing overload that is the whole
    /// queue's, since a read that overtakes it makes those that were admitted before it late.
    pub(crate) fn estimate_queue_time<Request, Reply>(
        &self,
        source: &dyn Source<Request, Reply>,
        options: ReadOptions,
        now: Instant,
    ) -> Duration {
        match self.is_overload_standing(options.priority, now) {
            true => source.estimate_wait(options.priority),
            false => source.estimate_wait_with_deadline(options.priority, options.deadline),
        }
    }

    pub(crate) fn record_admission(
        &mut self,
        lsn: Lsn,
        priority: Priority,
        is_refused: bool,
        now: Instant,
    ) {
        let overload = &mut self.overloads[priority as usize];
        if is_refused {
            overload.take_if(|it| it.has_ended(now));
            return overload.get_or_insert_with(|| Overload::new(now)).record_refusal(now);
        }
        if let Some(overload) = overload {
            overload.record_admission();
        }
        if priority == Priority::Demand {
            self.admitted_lsns[lsn.0 as usize % ADMITTED_LSN_COUNT] = lsn;
        }
    }

    /// Returns whether the shard of `page` has no room for a read with `miss_count` misses.
    pub(crate) fn is_shard_full(
        &self,
        context: &CacheContext,
        page: PageId,
        miss_count: usize,
        priority: Priority,
    ) -> bool {
        let mut limit = MAX_WAITING_MISSES;
        if miss_count <= MAX_SMALL_READ_MISSES {
            limit += SMALL_READ_HEADROOM;
        }
        if priority == Priority::Commit {
            limit += COMMIT_HEADROOM;
        }
        self.miss_count >= limit
            && self.has_equal_share(self.shards[self.locate_shard(context, page)].miss_count, limit)
    }

    /// A shard below an equal share of a `limit` is not refused for what other shards hold.
    fn has_equal_share(&self, shard_amount: usize, limit: usize) -> bool {
        shard_amount * self.shards.len() >= limit
    }

    /// Admits a new load's copy of the tail. Loads of different pages copy at most the whole tail, but
    /// each load of one page at another LSN copies that page's records again.
    pub(super) fn admit_records(
        &self,
        context: &CacheContext,
        shard_index: usize,
        record_bytes: usize,
    ) -> Result<()> {
        let limit_bytes =
            (context.config.log_memory_bytes as usize / 2).max(MIN_RECORD_LIMIT_BYTES);
        let is_full = self.record_bytes >= limit_bytes
            && self.has_equal_share(self.shards[shard_index].record_bytes, MIN_RECORD_LIMIT_BYTES);
        refuse_if(context, record_bytes > 0 && is_full)
    }

    /// Adds `cost`, or with a `sign` of -1 subtracts it.
    #[inline]
    pub(super) fn add_cost(&mut self, cost: LoadCost, sign: isize) {
        let add_count = |total: &mut usize, count: usize| {
            *total = total.wrapping_add_signed(sign * count.cast_signed());
        };
        let miss_count = cost.miss_count;
        add_count(&mut self.miss_count, miss_count);
        let shard = &mut self.shards[cost.shard_index];
        let wait_count = miss_count * usize::from(cost.is_waiting);
        add_count(&mut shard.miss_count, miss_count);
        add_count(&mut shard.wait_count, wait_count);
        add_count(&mut shard.record_bytes, cost.record_bytes);
        add_count(&mut self.wait_count, wait_count);
        add_count(&mut self.record_bytes, cost.record_bytes);
        add_count(&mut self.waiter_count, cost.waiter_count);
        add_count(&mut self.fetch_count, cost.is_fetching.into());
    }

    /// Admits one more miss that waits for the page service to catch up. Otherwise the readers of a
    /// few changed pages could hold every client connection until their deadlines.
    pub(super) fn admit_wait(
        &mut self,
        context: &CacheContext,
        shard_index: usize,
        now: Instant,
    ) -> Result<()> {
        let ShardCounts { wait_count, ref mut last_wait_progress, .. } = self.shards[shard_index];
        if wait_count == 0 {
            *last_wait_progress = Some(now);
        }
        let is_stalled = last_wait_progress.is_some_and(|time| now > time + STALL_THRESHOLD);
        let limit = if is_stalled { MAX_STALLED_WAITS } else { MAX_WAITS };
        refuse_if(context, self.wait_count >= limit && self.has_equal_share(wait_count, limit))
    }

    pub(super) fn record_finished_wait(
        &mut self,
        shard_index: usize,
        started_at: Instant,
        now: Instant,
    ) {
        if now < started_at + STALL_THRESHOLD {
            self.shards[shard_index].last_wait_progress = Some(now);
        }
    }
}
