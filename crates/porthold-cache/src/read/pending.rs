//! The misses of one read. Each starts a load or joins one, a batch for each hold of the lock.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use porthold_core::{Error, Lsn, Result};
use smallvec::SmallVec;
use tokio::time::{Instant, Sleep, sleep_until};

use super::admission::{MAX_CONCURRENT_MISSES, admit_read, has_queue};
use super::attempt::{Miss, MissStarter};
use super::completion::send_requests;
use crate::eviction::Placement;
use crate::inner::CacheInner;
use crate::metrics::Counter;
use crate::miss::{Entry, Inbox, JoinPolicy, Load, Outcome, RequestList, SourceWaits, Waiter};
use crate::read_options::{ReadOptions, Slice};
use crate::sync::Mutex;

/// The most misses that one hold of the lock starts.
const MAX_BATCH_MISSES: usize = 32;

/// A read from [`Snapshot::start_read`](crate::Snapshot::start_read) whose misses are loading. It borrows nothing, and dropping it
/// cancels the read.
#[must_use = "dropping a read cancels it"]
pub struct PendingRead {
    cache: Arc<CacheInner>,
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
    waits: SourceWaits,
}

impl PendingRead {
    /// Admits the read, and starts its first misses.
    pub(crate) fn start(
        cache: &Arc<CacheInner>,
        lsn: Lsn,
        misses: Vec<Miss>,
        placement: Placement,
        options: ReadOptions,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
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
            waits: SourceWaits::default(),
        };
        read.start_misses(output, page_lsns)?;
        Ok(read)
    }

    /// Writes the results of the misses. `output` and `page_lsns` are the buffers that were passed to
    /// [`Snapshot::start_read`](crate::Snapshot::start_read), or copies of them. Must be called inside a Tokio runtime.
    ///
    /// # Errors
    ///
    /// As [`Snapshot::read_batch`](crate::Snapshot::read_batch).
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
        let result = self.poll_read(context, output, page_lsns);
        self.has_failed = matches!(result, Poll::Ready(Err(_)));
        if result.is_ready() {
            self.cache.context.metrics.report_read_waits(&self.waits);
        }
        result
    }

    fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
    ) -> Poll<Result<()>> {
        if let Some(wait) = &mut self.horizon_wait {
            return wait.as_mut().poll(context).map(Err);
        }
        let result = self.poll_misses(context, output, page_lsns);
        if let Poll::Ready(Err(Error::TooOld { horizon, .. })) = result
            && self.cache.context.has_horizon.load(Relaxed)
        {
            let cache = self.cache.clone();
            let lsn = self.lsn;
            let deadline = self.options.deadline;
            let wait = async move { cache.context.wait_for_horizon(lsn, horizon, deadline).await };
            let wait = self.horizon_wait.insert(Box::pin(wait));
            return wait.as_mut().poll(context).map(Err);
        }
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
        let Inbox { outcomes, bytes, awaited_count, waker, waits } = &mut *self.inbox.lock();
        self.pending_count -= outcomes.len();
        self.waits = *waits;
        for (index, outcome) in outcomes.drain(..) {
            let miss = &mut self.misses[index];
            miss.waiter_key = None;
            let policy = match (outcome, miss.join.take()) {
                (Outcome::Read(page_lsn, offset), _) => {
                    miss.select_output(output)
                        .copy_from_slice(&bytes[offset..][..miss.slice.length]);
                    page_lsns[miss.slice_index] =
                        self.cache.context.frames.control.resolve_page_lsn(page_lsn, self.lsn);
                    continue;
                }
                (Outcome::OtherVersion, _) => JoinPolicy::Never,
                (Outcome::OutdatedPlan, _) => JoinPolicy::NotWeaker,
                (Outcome::Failed(error), None) => return Err(*error),
                (Outcome::Failed(error), Some(join)) => {
                    join.choose_retry(&self.cache.context, Some(*error), self.options.deadline)?
                }
            };
            self.misses.push(self.misses[index].create_retry(policy));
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
            let now = Instant::now();
            self.next_leave_at = None;
            for index in 0..self.started_count {
                let miss = &mut self.misses[index];
                let (Some(key), Some(join)) = (miss.waiter_key, &miss.join) else { continue };
                if now < join.leave_at {
                    lower_instant(&mut self.next_leave_at, join.leave_at);
                    continue;
                }
                let cache = &self.cache;
                let loads = &mut cache.state.lock().loads;
                if loads.remove_waiter(key) {
                    let timeout = loads.describe_timeout(&cache.context, key, now);
                    miss.waiter_key = None;
                    self.pending_count -= 1;
                    let policy =
                        join.choose_retry(&cache.context, timeout, self.options.deadline)?;
                    self.misses.push(self.misses[index].create_retry(policy));
                }
            }
        }
        Ok(())
    }

    /// Starts misses until [`MAX_CONCURRENT_MISSES`] are pending, and returns whether it started any.
    /// A batch that has an error sends no request.
    fn start_misses(&mut self, output: &mut [u8], page_lsns: &mut [Lsn]) -> Result<bool> {
        let initial_count = self.started_count;
        loop {
            let free_count = (MAX_CONCURRENT_MISSES - self.pending_count).min(MAX_BATCH_MISSES);
            let end = self.misses.len().min(self.started_count + free_count);
            if self.started_count == end {
                return Ok(self.started_count > initial_count);
            }
            let mut requests = RequestList::new();
            self.start_batch(end, output, page_lsns, &mut requests)?;
            send_requests(&self.cache, &mut requests);
        }
    }

    /// Starts the misses below `end` with one hold of the lock, and adds their first requests.
    fn start_batch(
        &mut self,
        end: usize,
        output: &mut [u8],
        page_lsns: &mut [Lsn],
        requests: &mut RequestList,
    ) -> Result<()> {
        let Self { lsn, options, placement, .. } = *self;
        let context = &self.cache.context;
        let now = Instant::now();
        for miss in &self.misses[self.started_count..end] {
            self.cache.addresses.prefetch_page(miss.slice.page);
        }
        let mut entries: SmallVec<[_; MAX_BATCH_MISSES]> = SmallVec::new();
        for miss_index in self.started_count..end {
            let Slice { page, offset, length } = self.misses[miss_index].slice;
            let inbox = self.inbox.clone();
            let waiter = Waiter { inbox, miss_index, lsn, range: offset..offset + length };
            entries.push(Entry::new(context, Load::new(context, page, lsn, options), waiter, now));
        }
        let is_queued = self.started_count == 0 && has_queue(context, &self.misses, options);
        let state = &mut *self.cache.state.lock();
        // The read's other slices are of the history that was replaced (invariant 12).
        if lsn < state.history_start_lsn {
            return Err(Error::TooOld { lsn, horizon: context.get_horizon() });
        }
        state.loads.prefetch_counters();
        self.cache.addresses.history.update_usage(&state.history);
        if self.started_count == 0 {
            admit_read(context, state, &mut self.misses, is_queued, lsn, options, now)?;
        }
        let mut starter = MissStarter { context, state, lsn, options, placement, now, requests };
        for (index, entry) in (self.started_count..end).zip(entries.drain(..)) {
            self.started_count += 1;
            let miss = &mut self.misses[index];
            match starter.start_miss(miss, entry, output) {
                Ok(Some(page_lsn)) => page_lsns[miss.slice_index] = page_lsn,
                Ok(None) => self.pending_count += 1,
                Err(error) => {
                    for &(tag, _) in requests.iter() {
                        state.loads.remove_load(tag);
                    }
                    return Err(error);
                }
            }
            if let Some(join) = &miss.join {
                lower_instant(&mut self.next_leave_at, join.leave_at);
            }
        }
        Ok(())
    }
}

/// Sets `earliest` to `instant`, unless it is already earlier.
fn lower_instant(earliest: &mut Option<Instant>, instant: Instant) {
    *earliest = Some(earliest.map_or(instant, |earliest| earliest.min(instant)));
}

impl Drop for PendingRead {
    fn drop(&mut self) {
        // Otherwise a refused or cancelled read would count as hits.
        let unstarted = &self.misses[self.started_count..];
        let miss_count = unstarted.iter().filter(|miss| miss.is_first_attempt()).count();
        self.cache.context.metrics.add(Counter::Misses, miss_count);
        if self.pending_count > 0 {
            let keys = Vec::from_iter(self.misses.iter().filter_map(|miss| miss.waiter_key));
            let loads = &mut self.cache.state.lock().loads;
            for key in keys {
                loads.remove_waiter(key);
            }
        }
    }
}

impl std::fmt::Debug for PendingRead {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("PendingRead");
        fields.field("lsn", &self.lsn).field("pending_count", &self.pending_count).finish()
    }
}
