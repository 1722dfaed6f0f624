//! Refuses a read whole, before it sends anything (invariants 11 and 14).
//!
//! The cache has no window, queue or retry budget: those belong to its sources. It refuses a read
//! that would spend over half of its remaining time in their queues, and bounds what waiting misses
//! hold. See `journal/design/load-state-machine.md` and `journal/design/waiting-memory.md`.

use std::ops::Range;
use std::time::Duration;

use porthold_core::{Error, Lsn, PageId, Priority, Result};
use tokio::time::Instant;

use super::load::Load;
use super::read::Miss;
use super::table::Entry;
use crate::cache::{Shared, State};
use crate::metrics::Counter;
use crate::{ReadOptions, ReadSource, Snapshot};

/// The misses of one read that are in progress at once. Its others start as these finish.
pub(super) const MAX_CONCURRENT_MISSES: usize = 1024;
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
/// An overload is standing once refusals have recurred for this time, with no longer gap than this.
const MAX_BURST_TIME: Duration = Duration::from_secs(2);
const REFUSAL_MEMORY: Duration = Duration::from_millis(500);
/// A prime, because records of equal length make LSNs multiples of it.
const ADMITTED_LSN_COUNT: usize = 4093;

fn refuse_if(shared: &Shared, is_refused: bool) -> Result<()> {
    if !is_refused {
        return Ok(());
    }
    shared.metrics.add(Counter::Refusals, 1);
    Err(Error::Overloaded { retry_after_ms: 20 })
}

/// Admits a read at `snapshot` that has `misses`.
pub(super) fn admit_read(
    Snapshot { cache, lsn }: Snapshot<'_>,
    state: &mut State,
    misses: &[Miss],
    options: ReadOptions,
    now: Instant,
) -> Result<()> {
    let (shared, ReadOptions { deadline, priority }) = (&*cache.0, options);
    let miss_limit = MAX_WAITING_MISSES
        + if misses.len() <= MAX_SMALL_READ_MISSES { SMALL_READ_HEADROOM } else { 0 }
        + if priority == Priority::Commit { COMMIT_HEADROOM } else { 0 };
    let divisor = state.loads.usage.get_wait_divisor(lsn, priority, now);
    let is_late = |wait: Duration| !wait.is_zero() && wait > (deadline - now) / divisor;
    let is_refused =
        misses.iter().take(MAX_CONCURRENT_MISSES).map(|it| it.slice.page).any(|page| {
            if state.loads.usage.is_shard_full(shared, page, miss_limit) {
                return true;
            }
            let is_image_late = is_late(shared.sources.find_images(page).estimate_wait(priority));
            let are_records_late = is_late(shared.sources.get_records().estimate_wait(priority));
            if !(is_image_late || are_records_late)
                || state.loads.find_load(page).is_some()
                || state.pool.find_current_frame(page).is_some()
            {
                return false;
            }
            let load = Load::new(shared, state, page, lsn, options);
            match load.predict_source() {
                ReadSource::SurvivingImage => are_records_late && !load.is_complete(),
                ReadSource::LogRecords => true,
                _ => is_image_late,
            }
        });
    state.loads.usage.record_admission(lsn, priority, is_refused, now);
    refuse_if(shared, is_refused)
}

/// What the loads in progress hold. A load counts as one miss, and so does each miss that joined it.
#[derive(Default)]
pub(super) struct Usage {
    miss_count: usize,
    shards: Box<[ShardUsage]>,
    /// The misses that wait for the page service to catch up.
    pub(super) wait_count: usize,
    /// By priority, when the current run of refusals counts as a standing overload.
    overloads: [Option<Range<Instant>>; 3],
    /// The LSNs of recently admitted reads, each at its remainder.
    admitted_lsns: Box<[Lsn]>,
    record_bytes: usize,
    pub(super) waiter_count: usize,
    pub(super) fetch_count: usize,
}

/// The part of [`Usage`] that is of one shard.
#[derive(Clone, Default)]
struct ShardUsage {
    miss_count: usize,
    wait_count: usize,
    record_bytes: usize,
    last_wait_progress: Option<Instant>,
}

impl Usage {
    pub(super) fn new(shard_count: u32) -> Self {
        Self {
            shards: vec![ShardUsage::default(); shard_count.max(1) as usize].into(),
            admitted_lsns: vec![Lsn(0); ADMITTED_LSN_COUNT].into(),
            ..Self::default()
        }
    }

    pub(super) fn locate_shard(&self, shared: &Shared, page: PageId) -> usize {
        (shared.services.pages.locate_shard(page) as usize).min(self.shards.len() - 1)
    }

    /// Returns how many times its expected wait the remaining time of a read at `lsn` must be.
    ///
    /// A query's later reads have less time left than its first, so with one divisor a standing
    /// queue would serve first reads and refuse the rest. The reads of a query share an LSN.
    fn get_wait_divisor(&self, lsn: Lsn, priority: Priority, now: Instant) -> u32 {
        let is_started = priority == Priority::Demand
            && self.admitted_lsns[lsn.0 as usize % ADMITTED_LSN_COUNT] == lsn;
        let is_standing = self.overloads[priority as usize].iter().any(|it| it.contains(&now));
        if is_standing && !is_started { NEW_WORK_WAIT_DIVISOR } else { WAIT_DIVISOR }
    }

    fn record_admission(&mut self, lsn: Lsn, priority: Priority, is_refused: bool, now: Instant) {
        let overload = &mut self.overloads[priority as usize];
        if is_refused {
            overload.take_if(|it| it.end < now);
            overload.get_or_insert(now + MAX_BURST_TIME..now).end = now + REFUSAL_MEMORY;
        } else if priority == Priority::Demand {
            self.admitted_lsns[lsn.0 as usize % ADMITTED_LSN_COUNT] = lsn;
        }
    }

    fn is_shard_full(&self, shared: &Shared, page: PageId, limit: usize) -> bool {
        self.miss_count >= limit
            && self.has_equal_share(self.shards[self.locate_shard(shared, page)].miss_count, limit)
    }

    /// A shard below an equal share of a `limit` is not refused for what other shards hold.
    fn has_equal_share(&self, shard_amount: usize, limit: usize) -> bool {
        shard_amount * self.shards.len() >= limit
    }

    /// Admits a new load's copy of the tail. Loads of different pages copy at most the whole tail, but
    /// each load of one page at another LSN copies that page's records again.
    pub(super) fn admit_records(
        &self,
        shared: &Shared,
        shard_index: usize,
        record_bytes: usize,
    ) -> Result<()> {
        let limit_bytes = (shared.config.log_memory_bytes as usize / 2).max(MIN_RECORD_LIMIT_BYTES);
        let is_full = self.record_bytes >= limit_bytes
            && self.has_equal_share(self.shards[shard_index].record_bytes, MIN_RECORD_LIMIT_BYTES);
        refuse_if(shared, record_bytes > 0 && is_full)
    }

    /// Adds what `entry` holds, or with a `sign` of -1 subtracts it.
    #[inline]
    pub(super) fn add_entry(&mut self, entry: &Entry, sign: isize) {
        let add_count = |total: &mut usize, count: usize| {
            *total = total.wrapping_add_signed(sign * count.cast_signed());
        };
        let miss_count = 1 + entry.waiters.joined.len();
        add_count(&mut self.miss_count, miss_count);
        let shard = &mut self.shards[entry.shard_index];
        let wait_count = miss_count * usize::from(entry.is_waiting);
        add_count(&mut shard.miss_count, miss_count);
        add_count(&mut shard.wait_count, wait_count);
        add_count(&mut shard.record_bytes, entry.record_bytes);
        add_count(&mut self.wait_count, wait_count);
        add_count(&mut self.record_bytes, entry.record_bytes);
        add_count(&mut self.waiter_count, miss_count - usize::from(entry.waiters.first.is_none()));
        add_count(&mut self.fetch_count, entry.load.is_fetching().into());
    }

    /// Admits one more miss that waits for the page service to catch up. Otherwise the readers of a
    /// few changed pages could hold every client connection until their deadlines.
    pub(super) fn admit_wait(
        &mut self,
        shared: &Shared,
        shard_index: usize,
        now: Instant,
    ) -> Result<()> {
        let ShardUsage { wait_count, ref mut last_wait_progress, .. } = self.shards[shard_index];
        if wait_count == 0 {
            *last_wait_progress = Some(now);
        }
        let is_stalled = last_wait_progress.is_some_and(|time| now > time + STALL_THRESHOLD);
        let limit = if is_stalled { MAX_STALLED_WAITS } else { MAX_WAITS };
        refuse_if(shared, self.wait_count >= limit && self.has_equal_share(wait_count, limit))
    }

    pub(super) fn record_finished_wait(&mut self, entry: &Entry, now: Instant) {
        if now < entry.started_at + STALL_THRESHOLD {
            self.shards[entry.shard_index].last_wait_progress = Some(now);
        }
    }
}
