//! The misses of one read. Each starts a load or joins one, a batch for each hold of the lock.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use porthold_core::{Error, Lsn, PageId, Priority, Result};
use tokio::time::{Instant, Sleep, sleep_until};

use super::admission::{MAX_CONCURRENT_MISSES, admit_read};
use super::completion::send_requests;
use super::inbox::{Inbox, Outcome, Waiter};
use super::load::Load;
use super::sharing::{Join, JoinPolicy};
use super::table::{RequestList, WaiterKey};
use crate::cache::State;
use crate::eviction::Placement;
use crate::memory::prefetch_line;
use crate::metrics::Counter;
use crate::sync::Mutex;
use crate::{Cache, ReadOptions, ReadSource, Slice, Snapshot};

/// The most misses that one hold of the lock starts.
const MAX_BATCH_MISSES: usize = 32;

/// One attempt at a valid slice that the lock-free path did not find.
pub(crate) struct Miss {
    pub(crate) slice: Slice,
    /// Where its result goes in the read's `page_lsns` and `output`.
    slice_index: usize,
    output_offset: usize,
    /// Only a first attempt has `Any`.
    pub(super) policy: JoinPolicy,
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
    /// In the order in which they start. A retry is appended.
    misses: Vec<Miss>,
    started_count: usize,
    /// The misses whose outcome has not been taken from `inbox`.
    pending_count: usize,
    inbox: Arc<Mutex<Inbox>>,
    /// At or before the `leave_at` of each join.
    next_leave_at: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
    /// Set once the page service has refused `lsn`. It gives the read's error.
    horizon_wait: Option<Pin<Box<dyn Future<Output = Error> + Send + Sync>>>,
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
            horizon_wait: None,
            has_failed: false,
        };
        read.start_misses(output, page_lsns)?;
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
        let result = match &mut self.horizon_wait {
            Some(wait) => wait.as_mut().poll(context).map(Err),
            None => match self.poll_misses(context, output, page_lsns) {
                Poll::Ready(Err(Error::TooOld { horizon, .. }))
                    if self.cache.0.has_horizon.load(Relaxed)
                        && self.options.priority != Priority::Prefetch =>
                {
                    let wait = self.cache.clone().wait_for_horizon(
                        self.lsn,
                        horizon,
                        self.options.deadline,
                    );
                    self.horizon_wait.insert(Box::pin(wait)).as_mut().poll(context).map(Err)
                }
                result => result,
            },
        };
        self.has_failed = matches!(result, Poll::Ready(Err(_)));
        result
    }

    fn poll_misses(
        &mut self,
        context: &mut Context<'_>,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Poll<Result<()>> {
        loop {
            self.leave_late_loads(context)?;
            self.receive_outcomes(context, output, page_lsns)?;
            if !self.start_misses(output, page_lsns)? {
                return if self.pending_count == 0 { Poll::Ready(Ok(())) } else { Poll::Pending };
            }
        }
    }

    fn receive_outcomes(
        &mut self,
        context: &Context<'_>,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Result<()> {
        let snapshot = Snapshot { cache: &self.cache, lsn: self.lsn };
        let Inbox { outcomes, bytes, awaited_count, waker } = &mut *self.inbox.lock();
        self.pending_count -= outcomes.len();
        for (index, outcome) in outcomes.drain(..) {
            let miss = &mut self.misses[index];
            miss.waiter_key = None;
            let policy = match (outcome, miss.join.take()) {
                (Outcome::Read(page_lsn, offset), _) => {
                    miss.select_output(output)
                        .copy_from_slice(&bytes[offset..][..miss.slice.length]);
                    page_lsns[miss.slice_index] = snapshot.resolve_page_lsn(page_lsn);
                    continue;
                }
                (Outcome::OtherVersion, _) => JoinPolicy::Never,
                (Outcome::OutdatedPlan, _) => JoinPolicy::NotWeaker,
                (Outcome::Failed(error), None) => return Err(*error),
                (Outcome::Failed(error), Some(join)) => {
                    join.choose_retry(&self.cache.0, Some(*error), self.options.deadline)?
                }
            };
            self.misses.push(Miss { policy, join: None, ..self.misses[index] });
        }
        bytes.clear();
        let batch_length =
            if self.started_count < self.misses.len() { MAX_BATCH_MISSES } else { usize::MAX };
        *awaited_count = batch_length.min(self.pending_count);
        *waker = (self.pending_count > 0).then(|| context.waker().clone());
        Ok(())
    }

    /// Ends the joins whose time has passed, retries their misses, and arms the timer for the others.
    fn leave_late_loads(&mut self, context: &mut Context<'_>) -> Result<()> {
        while let Some(deadline) = self.next_leave_at {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
            if timer.deadline() != deadline {
                timer.as_mut().reset(deadline);
            }
            if timer.as_mut().poll(context).is_pending() {
                break;
            }
            let (shared, now) = (&*self.cache.0, Instant::now());
            self.next_leave_at = None;
            for index in 0..self.started_count {
                let miss = &mut self.misses[index];
                let (Some(key), Some(join)) = (miss.waiter_key, &miss.join) else { continue };
                if now < join.leave_at {
                    self.next_leave_at =
                        self.next_leave_at.into_iter().chain([join.leave_at]).min();
                } else if shared.state.lock().loads.remove_waiter(key) {
                    miss.waiter_key = None;
                    self.pending_count -= 1;
                    let policy = join.choose_retry(shared, None, self.options.deadline)?;
                    self.misses.push(Miss { policy, join: None, ..self.misses[index] });
                }
            }
        }
        Ok(())
    }

    /// Starts misses until [`MAX_CONCURRENT_MISSES`] are pending, and returns whether it started any.
    /// A batch that has an error sends no request.
    fn start_misses(&mut self, output: &mut [u8], page_lsns: &mut [Lsn]) -> Result<bool> {
        let (shared, snapshot) = (&*self.cache.0, Snapshot { cache: &self.cache, lsn: self.lsn });
        let (initial_count, lsn, options) = (self.started_count, self.lsn, self.options);
        loop {
            let free_count = (MAX_CONCURRENT_MISSES - self.pending_count).min(MAX_BATCH_MISSES);
            let mut batch =
                self.started_count..self.misses.len().min(self.started_count + free_count);
            if batch.is_empty() {
                return Ok(self.started_count > initial_count);
            }
            let (mut requests, now) = (RequestList::new(), Instant::now());
            let mut guard = shared.state.lock();
            let state = &mut *guard;
            // Otherwise each miss would wait for memory in turn.
            for miss in &self.misses[batch.clone()] {
                prefetch_line(state.loads.locate_bucket(miss.slice.page));
                state.history.prefetch_page(miss.slice.page);
            }
            if self.started_count == 0 {
                admit_read(snapshot, state, &self.misses, options, now)?;
            }
            let result = batch.try_for_each(|miss_index| {
                let miss = &mut self.misses[miss_index];
                let Slice { page, offset, length } = miss.slice;
                let is_first_attempt = miss.policy == JoinPolicy::Any;
                self.started_count += 1;
                let is_resident = state.pool.prepare_read(page);
                if is_resident
                    && let Some(page_lsn) = shared.frames.get_reader().read(
                        page,
                        lsn,
                        offset,
                        miss.select_output(output),
                    )
                {
                    page_lsns[miss.slice_index] = snapshot.resolve_page_lsn(page_lsn);
                    return Ok(());
                }
                shared.metrics.add(Counter::Misses, usize::from(is_first_attempt));
                let range = offset..offset + length;
                let mut waiter = Waiter { inbox: self.inbox.clone(), miss_index, lsn, range };
                miss.join =
                    Join::find(&state.loads, (page, lsn), miss.policy, options, now).map(Box::new);
                miss.waiter_key = Some(if let Some(join) = &miss.join {
                    shared.metrics.add(Counter::SharedMisses, usize::from(is_first_attempt));
                    self.next_leave_at =
                        self.next_leave_at.into_iter().chain([join.leave_at]).min();
                    state.loads.join_load(shared, join.tag, waiter, now)?
                } else {
                    let mut load = Load::new(shared, state, page, lsn, options);
                    if load.choose_fragment(shared, state, waiter.range.clone(), now) {
                        waiter.range = 0..length;
                    } else if is_first_attempt
                        && !is_resident
                        && let Some(newest_load) = plan_newest_load(snapshot, state, page, options)
                    {
                        load = newest_load;
                    }
                    load.plan.placement = self.placement;
                    state.loads.start_load(shared, load, waiter, now, &mut requests)?
                });
                self.pending_count += 1;
                Ok(())
            });
            if let Err(error) = result {
                requests.iter().for_each(|&(tag, _)| drop(state.loads.remove_load(tag)));
                return Err(error);
            }
            drop(guard);
            send_requests(&self.cache, &mut requests);
        }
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
        let unstarted = self.misses[self.started_count..].iter();
        shared
            .metrics
            .add(Counter::Misses, unstarted.filter(|it| it.policy == JoinPolicy::Any).count());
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
