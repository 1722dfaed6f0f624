//! Admission control: an adaptive limit on fetches in flight, priority queues, a retry budget, and
//! early refusal (invariant 11).
//!
//! The limit shrinks multiplicatively when the page service refuses a fetch, and grows while it is
//! the constraint. Fetches that wait for the service to catch up take no slot, so they delay no
//! other read.
//!
//! Each shard of the page service may always use an equal share of the limit, so the fetches that are
//! stuck on one shard cannot exclude the others. See `journal/miss-slab.md`.
//!
//! A miss that shares a fetch needs no slot but holds memory, so waiting misses have a limit of their
//! own. See `journal/waiting-memory.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::MutexGuard;
use porthold_core::{Error, PageId, PageService, Priority, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::budget::{Budget, Reservation};
use crate::ReadOptions;
use crate::sync::Mutex;

const INITIAL_LIMIT: f64 = 1024.0;
const MIN_LIMIT: f64 = 4.0;
const MAX_LIMIT: f64 = 8192.0;
const DECREASE_FACTOR: f64 = 0.8;
/// Fetches this slow are queueing somewhere, and more of them in flight would only lengthen that queue.
const CONGESTED_LATENCY_SECONDS: f64 = 0.05;
/// Faster fetches show that the link has no queue, and so that they are not what delays replay.
const THROTTLED_LATENCY_SECONDS: f64 = 0.02;
const MAX_QUEUE_LENGTH: usize = 1 << 17;
/// How long a refusal by the page service counts as overload.
const OVERLOAD_MEMORY: Duration = Duration::from_millis(500);
/// The longest expected queueing that a read is admitted to, under overload and otherwise.
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(3);
const BURST_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Retries earned by each successful fetch, and the most that can be saved.
const RETRY_RATIO: f64 = 0.1;
const MAX_RETRY_TOKENS: f64 = 32.0;
/// The page service counts as stalled when no wait has finished this quickly for this long.
const STALL_THRESHOLD: Duration = Duration::from_millis(50);
/// Limits on the fetches that wait for the page service, normally and while it is stalled.
const MAX_WAITS: usize = 8192;
const MAX_STALLED_WAITS: usize = 32;
/// The misses of one read that are in progress at once. Its others start as these finish.
pub(crate) const MAX_CONCURRENT_MISSES: usize = 1024;
/// A read with more misses than this is wide.
const MAX_SMALL_READ_MISSES: usize = 30;
/// With this many misses in progress, wide reads are refused. Each holds under 2 KiB, and at most two
/// pages while it rolls an image forward.
const MAX_WAITING_MISSES: usize = 32_768;
/// What small reads and commits each add to that limit, so that other reads cannot exclude them.
const SMALL_READ_HEADROOM: usize = 16_384;
const COMMIT_HEADROOM: usize = 8192;
const REFUSAL: Error = Error::Overloaded { retry_after_ms: 20 };

pub(crate) struct Admission {
    state: Mutex<AdmissionState>,
    pages: Arc<dyn PageService>,
    shard_count: usize,
    /// Set under the lock when a fetch queues. While it is clear, admitting a read needs no lock.
    may_have_queue: CachePadded<AtomicBool>,
    waiting_misses: Budget,
    /// The bytes of the tail's records that loads have copied.
    copied_records: Budget,
}

struct AdmissionState {
    limit: f64,
    slot_count: usize,
    shards: Box<[ShardSlots]>,
    /// The lengths of all shards' queues, by priority.
    queued_counts: [usize; 3],
    /// The moving average of successful fetches.
    latency_seconds: f64,
    last_overload: Option<Instant>,
    /// When the limit was last lowered for replay, and to what. It then at most doubles each second.
    throttle: Option<(Instant, f64)>,
    retry_tokens: f64,
    wait_count: usize,
    last_wait_progress: Instant,
    random: SmallRng,
}

#[derive(Default)]
struct ShardSlots {
    slot_count: usize,
    /// Indexed by priority. A successful send hands the receiver a slot.
    queues: [VecDeque<oneshot::Sender<()>>; 3],
}

impl AdmissionState {
    fn is_overloaded(&self, now: Instant) -> bool {
        self.last_overload.is_some_and(|time| now < time + OVERLOAD_MEMORY)
    }

    /// Prefetches leave half of the slots to reads.
    fn has_free_slot(&self, shard: usize, priority_index: usize) -> bool {
        if priority_index == Priority::Prefetch as usize {
            return (self.slot_count as f64) < self.limit / 2.0;
        }
        (self.slot_count as f64) < self.limit
            || ((self.shards[shard].slot_count * self.shards.len()) as f64) < self.limit
    }

    fn count_queued(&self, priority: Priority) -> usize {
        self.queued_counts[..=priority as usize].iter().sum()
    }

    /// Returns how many slots are granted in all before a fetch that joins the queue of `shard` now.
    fn count_queued_ahead(&self, shard: usize, priority: Priority) -> usize {
        let queues = &self.shards[shard].queues[..=priority as usize];
        let shard_queued_count: usize = queues.iter().map(VecDeque::len).sum();
        self.count_queued(priority).min(shard_queued_count * self.shards.len())
    }

    /// Within a priority, the shard that holds the fewest slots goes first.
    fn grant_slots(&mut self) {
        for index in 0..self.queued_counts.len() {
            while self.queued_counts[index] > 0
                && let Some(shard) = (0..self.shards.len())
                    .filter(|&shard| !self.shards[shard].queues[index].is_empty())
                    .min_by_key(|&shard| self.shards[shard].slot_count)
                && self.has_free_slot(shard, index)
                && let Some(waiter) = self.shards[shard].queues[index].pop_front()
            {
                self.queued_counts[index] -= 1;
                if waiter.send(()).is_ok() {
                    self.add_slot(shard);
                }
            }
        }
    }

    fn add_slot(&mut self, shard: usize) {
        self.slot_count += 1;
        self.shards[shard].slot_count += 1;
    }

    fn try_acquire_slot(
        &mut self,
        shard: usize,
        priority: Priority,
        now: Instant,
    ) -> Option<Grant> {
        self.forget_past_overload(now);
        self.has_free_slot(shard, priority as usize).then(|| {
            self.add_slot(shard);
            Grant { kind: PermitKind::Slot { shard }, start: now }
        })
    }

    fn release(&mut self, kind: PermitKind) {
        match kind {
            PermitKind::Slot { shard } => {
                self.slot_count -= 1;
                self.shards[shard].slot_count -= 1;
                self.grant_slots();
            }
            PermitKind::Wait => self.wait_count -= 1,
        }
    }

    fn record_success(&mut self, latency: Duration, now: Instant) {
        self.latency_seconds += (latency.as_secs_f64() - self.latency_seconds) / 32.0;
        self.retry_tokens = (self.retry_tokens + RETRY_RATIO).min(MAX_RETRY_TOKENS);
        if self.latency_seconds > CONGESTED_LATENCY_SECONDS && self.limit >= INITIAL_LIMIT {
            self.limit = (self.limit - 0.25).max(INITIAL_LIMIT);
        } else if self.slot_count as f64 >= self.limit / 2.0 {
            let increase = if self.is_overloaded(now) { 1.0 / self.limit } else { 0.25 };
            self.limit = (self.limit + increase).min(MAX_LIMIT);
        }
        if let Some((time, limit)) = self.throttle {
            let ceiling = limit * (now - time).as_secs_f64().exp2();
            self.limit = self.limit.min(ceiling);
            self.throttle.take_if(|_| ceiling > MAX_LIMIT);
        }
    }

    fn admit_retry(&mut self, deadline: Instant, now: Instant) -> Option<Duration> {
        let delay = Duration::from_micros(self.random.random_range(1000..5000));
        (self.retry_tokens >= 1.0 && now + delay < deadline).then(|| {
            self.retry_tokens -= 1.0;
            delay
        })
    }

    /// Successes raise the limit only while it binds, so a lull must restore it for the next burst.
    fn forget_past_overload(&mut self, now: Instant) {
        if self.limit < INITIAL_LIMIT
            && (self.slot_count as f64) < self.limit / 4.0
            && !self.is_overloaded(now)
        {
            self.limit = INITIAL_LIMIT;
        }
    }

    fn record_overload(&mut self, start: Instant, now: Instant) {
        // A fetch sent before the last decrease says nothing about the new limit.
        if self.last_overload.is_none_or(|time| start > time) {
            self.limit = (self.limit.min(self.slot_count as f64) * DECREASE_FACTOR).max(MIN_LIMIT);
            self.last_overload = Some(now);
        }
    }
}

impl Admission {
    pub(crate) fn new(seed: u64, pages: Arc<dyn PageService>) -> Self {
        let shard_count = pages.count_shards().max(1) as usize;
        let state = Mutex::new(AdmissionState {
            limit: INITIAL_LIMIT,
            slot_count: 0,
            shards: (0..shard_count).map(|_| ShardSlots::default()).collect(),
            queued_counts: [0; 3],
            latency_seconds: 0.003,
            last_overload: None,
            throttle: None,
            retry_tokens: MAX_RETRY_TOKENS,
            wait_count: 0,
            last_wait_progress: Instant::now(),
            random: SmallRng::seed_from_u64(seed),
        });
        Self {
            state,
            pages,
            shard_count,
            may_have_queue: CachePadded::default(),
            waiting_misses: Budget::default(),
            copied_records: Budget::default(),
        }
    }

    fn locate_shard(&self, page: PageId) -> usize {
        (self.pages.locate_shard(page) as usize).min(self.shard_count - 1)
    }

    /// Admits a read that misses `pages`, unless too many misses wait or its fetches would queue
    /// for too long. The read holds the result until it ends.
    pub(crate) fn admit_read(
        &self,
        pages: impl Iterator<Item = PageId> + Clone,
        options: ReadOptions,
    ) -> Result<Reservation<'_>> {
        let miss_count = pages.clone().count();
        self.check_queue_delay(pages.take(MAX_CONCURRENT_MISSES), options)?;
        let limit = MAX_WAITING_MISSES
            + if miss_count <= MAX_SMALL_READ_MISSES { SMALL_READ_HEADROOM } else { 0 }
            + if options.priority == Priority::Commit { COMMIT_HEADROOM } else { 0 };
        self.waiting_misses.try_reserve(miss_count.min(MAX_CONCURRENT_MISSES), limit).ok_or(REFUSAL)
    }

    /// Admits a load that holds `record_bytes` of copied records, unless such loads hold `limit_bytes`.
    pub(super) fn admit_records(
        &self,
        record_bytes: usize,
        limit_bytes: usize,
    ) -> Result<Reservation<'_>> {
        self.copied_records.try_reserve(record_bytes, limit_bytes).ok_or(REFUSAL)
    }

    fn check_queue_delay(
        &self,
        pages: impl Iterator<Item = PageId>,
        options: ReadOptions,
    ) -> Result<()> {
        if !self.may_have_queue.load(Relaxed) {
            return Ok(());
        }
        let state = self.state.lock();
        if state.count_queued(Priority::Prefetch) == 0 {
            self.may_have_queue.store(false, Relaxed);
            return Ok(());
        }
        let count_ahead =
            |page| state.count_queued_ahead(self.locate_shard(page), options.priority);
        let queued_count = pages.map(count_ahead).max().unwrap_or(0);
        let now = Instant::now();
        let is_shedding = state.is_overloaded(now) && options.priority != Priority::Commit;
        let max_delay = if is_shedding { OVERLOAD_QUEUE_DELAY } else { BURST_QUEUE_DELAY }
            .min(options.deadline.saturating_duration_since(now) / 2);
        let delay_seconds = queued_count as f64 * state.latency_seconds / state.limit;
        if delay_seconds > max_delay.as_secs_f64() { Err(REFUSAL) } else { Ok(()) }
    }

    pub(super) fn lock_slots(&self) -> LockedSlots<'_> {
        LockedSlots { admission: self, state: self.state.lock() }
    }

    /// Waits for a slot. Returns `None` at the deadline. Cancel safe.
    pub(super) async fn acquire_slot(
        &self,
        page: PageId,
        options: ReadOptions,
    ) -> Result<Option<Permit<'_>>> {
        let shard = self.locate_shard(page);
        let receiver = {
            let (index, now) = (options.priority as usize, Instant::now());
            let mut state = self.state.lock();
            if let Some(grant) = state.try_acquire_slot(shard, options.priority, now) {
                return Ok(Some(Permit { admission: self, grant: Some(grant) }));
            } else if state.shards[shard].queues[index].len() >= MAX_QUEUE_LENGTH / self.shard_count
                && state.queued_counts[index] >= MAX_QUEUE_LENGTH
            {
                return Err(REFUSAL);
            }
            let (sender, receiver) = oneshot::channel();
            state.shards[shard].queues[index].push_back(sender);
            state.queued_counts[index] += 1;
            self.may_have_queue.store(true, Relaxed);
            receiver
        };
        let kind = PermitKind::Slot { shard };
        let mut waiter = QueuedWaiter { admission: self, kind, receiver };
        let grant = Box::pin(tokio::time::timeout_at(options.deadline, &mut waiter.receiver)).await;
        Ok(grant.ok().map(|_| Permit::new(self, kind)))
    }

    /// Admits a fetch that must wait for the page service to catch up.
    pub(super) fn admit_wait(&self) -> Result<Permit<'_>> {
        let now = Instant::now();
        let mut state = self.state.lock();
        if state.wait_count == 0 {
            state.last_wait_progress = now;
        }
        let is_stalled = now > state.last_wait_progress + STALL_THRESHOLD;
        if state.wait_count >= if is_stalled { MAX_STALLED_WAITS } else { MAX_WAITS } {
            return Err(REFUSAL);
        }
        state.wait_count += 1;
        Ok(Permit::new(self, PermitKind::Wait))
    }

    /// Returns the delay before a refused log read is sent again, if the retry budget allows that.
    pub(super) fn admit_retry(&self, deadline: Instant) -> Option<Duration> {
        self.state.lock().admit_retry(deadline, Instant::now())
    }

    /// Halves the limit as after a refusal, if fetches are queueing.
    pub(crate) fn throttle_fetches(&self) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let is_repeated = state.throttle.is_some_and(|(time, _)| now < time + OVERLOAD_MEMORY);
        let threshold_seconds = THROTTLED_LATENCY_SECONDS / if is_repeated { 2.0 } else { 1.0 };
        if state.latency_seconds > threshold_seconds && state.slot_count as f64 >= MIN_LIMIT {
            state.limit = (state.limit.min(state.slot_count as f64) / 2.0).max(MIN_LIMIT);
            (state.last_overload, state.throttle) = (Some(now), Some((now, state.limit)));
        }
    }

    /// Returns the average latency of fetches, and whether the page service is overloaded.
    pub(crate) fn get_load(&self) -> (Duration, bool) {
        let state = self.state.lock();
        (Duration::from_secs_f64(state.latency_seconds), state.is_overloaded(Instant::now()))
    }

    pub(crate) fn collect_metrics(&self, output: &mut BTreeMap<String, f64>) {
        let state = self.state.lock();
        let gauges = [
            ("cache_fetch_limit", state.limit.floor()),
            ("cache_fetches_in_flight", state.slot_count as f64),
            ("cache_fetches_queued", state.count_queued(Priority::Prefetch) as f64),
            ("cache_fetches_waiting", state.wait_count as f64),
            ("cache_waiting_misses", self.waiting_misses.get_used_amount() as f64),
        ];
        output.extend(gauges.map(|(name, value)| (name.into(), value)));
    }
}

/// One hold of admission's lock, for a batch of fetches.
pub(super) struct LockedSlots<'a> {
    admission: &'a Admission,
    state: MutexGuard<'a, AdmissionState>,
}

impl LockedSlots<'_> {
    /// Takes a slot if one is free. The caller must pass it to [`Self::complete_fetch`] once.
    pub(super) fn try_acquire_slot(
        &mut self,
        page: PageId,
        priority: Priority,
        now: Instant,
    ) -> Option<Grant> {
        self.state.try_acquire_slot(self.admission.locate_shard(page), priority, now)
    }

    /// Releases `grant` and records its fetch's `result`. Returns the delay before a retry, if the
    /// fetch should be retried.
    pub(super) fn complete_fetch<T>(
        &mut self,
        Grant { kind, start }: Grant,
        result: &Result<T>,
        options: ReadOptions,
        now: Instant,
    ) -> Option<Duration> {
        let state = &mut *self.state;
        let mut retry_delay = None;
        match (kind, result) {
            (PermitKind::Slot { .. }, Ok(_)) => state.record_success(now - start, now),
            (PermitKind::Wait, Ok(_)) if now < start + STALL_THRESHOLD => {
                state.last_wait_progress = now;
            }
            // A service refuses prefetches as soon as it has no spare capacity: that is not overload.
            (PermitKind::Slot { .. }, Err(Error::Overloaded { .. }))
                if options.priority != Priority::Prefetch =>
            {
                state.record_overload(start, now);
                retry_delay = state.admit_retry(options.deadline, now);
            }
            _ => {}
        }
        state.release(kind);
        retry_delay
    }
}

/// Returns a slot that was granted to a waiter which was cancelled.
struct QueuedWaiter<'a> {
    admission: &'a Admission,
    kind: PermitKind,
    receiver: oneshot::Receiver<()>,
}

impl Drop for QueuedWaiter<'_> {
    fn drop(&mut self) {
        self.receiver.close();
        if self.receiver.try_recv().is_ok() {
            drop(Permit::new(self.admission, self.kind));
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum PermitKind {
    Slot { shard: usize },
    Wait,
}

/// The right to have one fetch outstanding.
#[derive(Clone, Copy)]
pub(super) struct Grant {
    kind: PermitKind,
    start: Instant,
}

/// A [`Grant`] that dropping releases.
pub(super) struct Permit<'a> {
    admission: &'a Admission,
    /// `None` once released.
    grant: Option<Grant>,
}

impl<'a> Permit<'a> {
    fn new(admission: &'a Admission, kind: PermitKind) -> Self {
        Self { admission, grant: Some(Grant { kind, start: Instant::now() }) }
    }

    /// As [`LockedSlots::complete_fetch`].
    pub(super) fn complete<T>(
        mut self,
        result: &Result<T>,
        options: ReadOptions,
    ) -> Option<Duration> {
        let now = Instant::now();
        self.admission.lock_slots().complete_fetch(self.grant.take()?, result, options, now)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        if let Some(grant) = self.grant {
            self.admission.state.lock().release(grant.kind);
        }
    }
}
