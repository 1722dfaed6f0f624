//! The misses of one read. Each starts a load or joins one, a batch for each hold of the lock.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use porthold_core::{Lsn, PageId, Result};
use tokio::time::{Instant, Sleep, sleep_until};

use super::admission::{MAX_CONCURRENT_MISSES, admit_read};
use super::completion::send_requests;
use super::inbox::{Inbox, Outcome, Waiter};
use super::load::Load;
use super::sharing::{Join, JoinPolicy};
use super::table::{RequestList, WaiterKey};
use crate::cache::State;
use crate::eviction::Placement;
use crate::metrics::Counter;
use crate::{Cache, ReadOptions, ReadSource, Slice, Snapshot};

/// The most misses that one hold of the lock starts.
const MAX_BATCH_MISSES: usize = 32;

/// A valid slice that the lock-free path did not find.
pub(crate) struct Miss {
    pub(crate) slice: Slice,
    /// Where its result goes in the read's `page_lsns` and `output`.
    slice_index: usize,
    output_offset: usize,
    /// Of the current or next attempt. Only the first has `Any`.
    policy: JoinPolicy,
    /// Set while it waits for a load.
    waiter_key: Option<WaiterKey>,
    /// Set if another miss started that load.
    join: Option<Box<Join>>,
}

impl Miss {
    pub(crate) fn new(slice: Slice, slice_index: usize, output_offset: usize) -> Self {
        let policy = JoinPolicy::Any;
        Self { slice, slice_index, output_offset, policy, waiter_key: None, join: None }
    }

    fn select_output<'a>(&self, output: &'a mut [u8]) -> &'a mut [u8] {
        &mut output[self.output_offset..][..self.slice.length]
    }
}

/// A read from [`Snapshot::start_read`] whose misses are loading. It borrows nothing, and dropping it
/// cancels the read.
#[must_use = "dropping a read cancels it"]
pub struct PendingRead {
    cache: Cache,
    lsn: Lsn,
    options: ReadOptions,
    placement: Placement,
    misses: Vec<Miss>,
    /// The misses below this index have made their first attempt.
    started_count: usize,
    /// The misses whose outcome has not been taken from `inbox`.
    pending_count: usize,
    inbox: Arc<Inbox>,
    /// At or before the `leave_at` of each join.
    next_leave_at: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
    has_failed: bool,
}

impl PendingRead {
    /// Admits the read, and starts its first misses.
    pub(crate) fn start(
        Snapshot { cache, lsn }: Snapshot<'_>,
        misses: Vec<Miss>,
        placement: Placement,
        options: ReadOptions,
        (output, page_lsns): (&mut [u8], &mut [Lsn]),
    ) -> Result<Self> {
        let mut read = Self {
            cache: cache.clone(),
            lsn,
            options,
            placement,
            misses,
            started_count: 0,
            pending_count: 0,
            inbox: Arc::default(),
            next_leave_at: None,
            timer: None,
            has_failed: false,
        };
        read.start_new_misses(output, page_lsns)?;
        Ok(read)
    }

    /// Writes the results of the misses. `output` and `page_lsns` are the buffers that were passed to
    /// [`Snapshot::start_read`], or copies of them. Must be called inside a Tokio runtime.
    ///
    /// # Errors
    ///
    /// As [`Snapshot::read_batch`].
    ///
    /// # Panics
    ///
    /// If a buffer has become shorter, or an earlier call returned an error.
    pub fn poll_result(
        &mut self,
        context: &mut Context<'_>,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Poll<Result<()>> {
        assert!(!self.has_failed, "poll_result was called after it returned an error");
        let poll = self.poll_misses(context, output, page_lsns);
        self.has_failed = matches!(poll, Poll::Ready(Err(_)));
        poll
    }

    fn poll_misses(
        &mut self,
        context: &mut Context<'_>,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Poll<Result<()>> {
        loop {
            let mut retries = self.receive_outcomes(context, output, page_lsns)?;
            let has_timer_expired = self.pending_count > 0 && self.poll_timer(context);
            if has_timer_expired {
                self.leave_late_loads(&mut retries)?;
            }
            for indexes in retries.chunks(MAX_BATCH_MISSES) {
                self.start_attempts(indexes.iter().copied(), output, page_lsns)?;
            }
            let has_started = self.start_new_misses(output, page_lsns)?;
            if self.pending_count == 0 {
                return Poll::Ready(Ok(()));
            } else if retries.is_empty() && !has_started && !has_timer_expired {
                return Poll::Pending;
            }
        }
    }

    /// Returns the indexes of the misses that need another attempt.
    fn receive_outcomes(
        &mut self,
        context: &Context<'_>,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Result<Vec<usize>> {
        let (mut retries, mut failures) = (Vec::new(), Vec::new());
        let batch_length =
            if self.started_count < self.misses.len() { MAX_BATCH_MISSES } else { usize::MAX };
        let consume = |index: usize, outcome: Outcome<&[u8]>| {
            let miss = &mut self.misses[index];
            miss.waiter_key = None;
            match outcome {
                Outcome::Read { page_lsn, bytes } => {
                    miss.select_output(output).copy_from_slice(bytes);
                    page_lsns[miss.slice_index] = page_lsn;
                }
                Outcome::OtherVersion => {
                    miss.policy = JoinPolicy::Never;
                    retries.push(index);
                }
                Outcome::Failed(error) => failures.push((index, *error)),
            }
        };
        self.inbox.drain_outcomes(context.waker(), &mut self.pending_count, batch_length, consume);
        for (index, error) in failures {
            let miss = &mut self.misses[index];
            let Some(join) = &miss.join else { return Err(error) };
            miss.policy = join.choose_retry(&self.cache.0, Some(error), self.options.deadline)?;
            retries.push(index);
        }
        Ok(retries)
    }

    /// Returns whether `next_leave_at` has passed.
    fn poll_timer(&mut self, context: &mut Context<'_>) -> bool {
        let Some(deadline) = self.next_leave_at else { return false };
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        timer.as_mut().poll(context).is_ready()
    }

    /// Ends the joins whose time has passed, and adds their misses to `retries`.
    fn leave_late_loads(&mut self, retries: &mut Vec<usize>) -> Result<()> {
        let (shared, now) = (&*self.cache.0, Instant::now());
        self.next_leave_at = None;
        for (index, miss) in self.misses[..self.started_count].iter_mut().enumerate() {
            let (Some(key), Some(join)) = (miss.waiter_key, &miss.join) else { continue };
            if now < join.leave_at {
                self.next_leave_at = self.next_leave_at.into_iter().chain([join.leave_at]).min();
            } else if shared.state.lock().loads.remove_waiter(key) {
                miss.waiter_key = None;
                self.pending_count -= 1;
                miss.policy = join.choose_retry(shared, None, self.options.deadline)?;
                retries.push(index);
            }
        }
        Ok(())
    }

    /// Starts misses until [`MAX_CONCURRENT_MISSES`] are pending. Returns whether it started any.
    fn start_new_misses(&mut self, output: &mut [u8], page_lsns: &mut [Lsn]) -> Result<bool> {
        let initial_count = self.started_count;
        loop {
            let free_count = (MAX_CONCURRENT_MISSES - self.pending_count).min(MAX_BATCH_MISSES);
            let indexes =
                self.started_count..self.misses.len().min(self.started_count + free_count);
            if indexes.is_empty() {
                return Ok(self.started_count > initial_count);
            }
            self.start_attempts(indexes, output, page_lsns)?;
        }
    }

    /// Makes an attempt of each miss at `indexes`, with one hold of the lock. After an error, none of
    /// them has sent a request.
    fn start_attempts(
        &mut self,
        mut indexes: impl Iterator<Item = usize> + Clone,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Result<()> {
        let (shared, snapshot) = (&*self.cache.0, Snapshot { cache: &self.cache, lsn: self.lsn });
        let (mut requests, now) = (RequestList::new(), Instant::now());
        let mut guard = shared.state.lock();
        let state = &mut *guard;
        // Otherwise each miss would wait for memory in turn.
        indexes
            .clone()
            .for_each(|index| state.history.prefetch_page(self.misses[index].slice.page));
        if self.started_count == 0 {
            let pages = self.misses.iter().map(|miss| miss.slice.page);
            admit_read(snapshot, state, pages, self.options, now)?;
        }
        let result = indexes.try_for_each(|miss_index| {
            let miss = &mut self.misses[miss_index];
            let (Slice { page, offset, length }, lsn) = (miss.slice, self.lsn);
            let is_first_attempt = miss.policy == JoinPolicy::Any;
            self.started_count += usize::from(is_first_attempt);
            let is_resident = state.pool.prepare_read(page);
            if is_resident
                && let Some(page_lsn) =
                    shared.frames.read(page, lsn, offset, miss.select_output(output))
            {
                page_lsns[miss.slice_index] = page_lsn;
                return Ok(());
            }
            shared.metrics.add(Counter::Misses, usize::from(is_first_attempt));
            let range = offset..offset + length;
            let mut waiter = Waiter { inbox: self.inbox.clone(), miss_index, lsn, range };
            miss.join =
                Join::find(&state.loads, (page, lsn), miss.policy, self.options, now).map(Box::new);
            miss.waiter_key = Some(if let Some(join) = &miss.join {
                shared.metrics.add(Counter::SharedMisses, usize::from(is_first_attempt));
                self.next_leave_at = self.next_leave_at.into_iter().chain([join.leave_at]).min();
                state.loads.join_load(shared, join.tag, waiter, now)?
            } else {
                let mut load = Load::new(shared, state, page, lsn, self.options);
                if load.choose_fragment(shared, state, waiter.range.clone(), now) {
                    shared.metrics.add(Counter::FragmentLoads, 1);
                    waiter.range = 0..length;
                } else if is_first_attempt
                    && !is_resident
                    && let Some(newest_load) = plan_newest_load(snapshot, state, page, self.options)
                {
                    load = newest_load;
                }
                state.loads.start_load(
                    shared,
                    (load, self.placement),
                    waiter,
                    now,
                    &mut requests,
                )?
            });
            self.pending_count += 1;
            Ok(())
        });
        if result.is_err() {
            requests.drain(..).for_each(|(tag, _)| drop(state.loads.remove_load(tag)));
        }
        drop(guard);
        send_requests(&self.cache, &mut requests);
        result
    }
}

/// Plans a load of the newest version of a page that is not resident, if a load at `snapshot` is too
/// old to be cached. Most pages have not changed since, so it serves both. Otherwise the miss makes a
/// second attempt.
fn plan_newest_load(
    Snapshot { cache, lsn }: Snapshot<'_>,
    state: &mut State,
    page: PageId,
    options: ReadOptions,
) -> Option<Load> {
    if state.history.is_tail_complete(page, lsn) {
        return None;
    }
    let load = Load::new(&cache.0, state, page, cache.visible_lsn(), options);
    (load.predict_source() == ReadSource::Fetch).then_some(load)
}

impl Drop for PendingRead {
    fn drop(&mut self) {
        let shared = &*self.cache.0;
        // Otherwise a refused or cancelled read would count as hits.
        shared.metrics.add(Counter::Misses, self.misses.len() - self.started_count);
        if self.pending_count > 0 {
            let keys = Vec::from_iter(self.misses.iter().filter_map(|miss| miss.waiter_key));
            let loads = &mut shared.state.lock().loads;
            keys.into_iter().for_each(|key| _ = loads.remove_waiter(key));
        }
    }
}

impl std::fmt::Debug for PendingRead {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("PendingRead");
        fields.field("lsn", &self.lsn).field("pending_count", &self.pending_count).finish()
    }
}
