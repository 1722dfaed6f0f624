//! The node's end of one client's connection: admits requests, holds those that wait for an LSN,
//! and batches replies. A client that stops reading stops its own requests and no other's.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{SinkExt, StreamExt};
use porthold_core::{Error, Lsn, Priority, Result, Shard};
use porthold_net::{
    DelayQueue, FramedConnection, LazyTimer, MemoryAccount, MemoryCharge, PollingTrigger,
    describe_connection_error, pace_task,
};
use porthold_protocol::frame::{begin_frame, end_frame};
use porthold_protocol::page_reads::{
    HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVALS, KEEPALIVE_INTERVALS, Progress, ReadRequest,
    ReplyHeader, ReplyMessage, RequestHeader,
};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, Interval, MissedTickBehavior};
use tokio_stream::wrappers::WatchStream;
use tokio_util::task::AbortOnDropHandle;

use super::fair_queue::FairQueue;
use super::placement::Placement;
use super::scheduler::{Job, JobOutcome, MESSAGE_BYTES, Reply};
use super::server::{Counter, MAX_WAITERS, Shared};

const MAX_REQUEST_FRAME_BYTES: usize = 128 << 10;
/// A frame of this size is sent without waiting for more. One of twice the size takes no further reply.
const FULL_FRAME_BYTES: usize = 48 << 10;
/// Only a frame with this many requests or replies counts toward polling the connection.
const MIN_POLLING_MESSAGES: usize = 4;
/// The requests of one client that may wait for an LSN.
const MAX_CLIENT_WAITERS: usize = 4096;
/// With this many requests unanswered, more are refused. Waiters cannot fill it.
const MAX_UNANSWERED: usize = 2 * MAX_CLIENT_WAITERS;
/// With this many, refusals included, the session stops reading.
const MAX_BACKLOG: usize = 65_536;
/// A client that has sent a request within this many heartbeat intervals hears of all progress.
const ACTIVE_INTERVALS: u32 = 100;
/// With this much that its socket has not taken, a client that is not a node gets no further read.
const BLOCKED_READY_BYTES: usize = 4 * FULL_FRAME_BYTES;
/// The postponed jobs that return to the worker at once.
const RESUMED_JOB_COUNT: usize = 64;
/// After this many requests of a client that is not a node, the session yields to the others.
const MAX_TURN_REQUESTS: usize = 1024;

pub(super) struct Session {
    shared: Arc<Shared>,
    placement: Placement,
    /// The requests since the last heartbeat interval.
    request_count: usize,
    shard: Option<Shard>,
    connection: FramedConnection,
    client: u64,
    account: MemoryAccount,
    /// The connection's buffers and the session's queues, at their largest since it was last idle.
    buffers: MemoryCharge,
    reply_sender: mpsc::UnboundedSender<JobOutcome>,
    finished: mpsc::UnboundedReceiver<JobOutcome>,
    /// As [`Job::is_session_blocked`].
    is_blocked: Option<Arc<AtomicBool>>,
    postponed: FairQueue<Job>,
    /// The requests that wait for an LSN, by that LSN and their id.
    waiters: BTreeMap<(Lsn, u64), (ReadRequest, MemoryCharge, OwnedSemaphorePermit)>,
    /// Polled only while there are waiters, so that progress wakes no other session.
    progress_changes: WatchStream<Option<Progress>>,
    delayed: DelayQueue<Reply>,
    /// The replies that wait for a frame.
    ready: VecDeque<Reply>,
    ready_bytes: usize,
    unanswered_count: usize,
    /// The last request header and when it arrived, until it is echoed.
    unechoed: Option<(u32, Instant)>,
    batch_interval: Duration,
    timer: LazyTimer,
    polling: PollingTrigger,
    sent_at: Instant,
    sent_progress: Option<Progress>,
    ticks: Interval,
    /// The heartbeat intervals since the last frame sent, frame received and request.
    unsent_ticks: u32,
    unheard_ticks: u32,
    idle_ticks: u32,
    is_heartbeat_due: bool,
}

fn measure_reply(reply: &ReplyMessage) -> usize {
    size_of_val(reply) + reply.outcome.as_ref().map_or(0, |reply| reply.bytes.len())
}

fn create_ticks() -> Interval {
    let mut ticks = tokio::time::interval(HEARTBEAT_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

impl Session {
    pub fn new(
        shared: Arc<Shared>,
        placement: Placement,
        shard: Option<Shard>,
        mut connection: FramedConnection,
    ) -> Self {
        connection.codec_mut().max_body_bytes = MAX_REQUEST_FRAME_BYTES;
        // Without it, congestion is only noticed later.
        connection.get_ref().limit_unsent_bytes(2 * FULL_FRAME_BYTES as u32).ok();
        let (reply_sender, finished) = mpsc::unbounded_channel();
        let account = connection.get_ref().get_memory_account();
        Self {
            buffers: account.create_charge(),
            is_blocked: account.is_limited().then(Arc::default),
            postponed: FairQueue::default(),
            account,
            placement,
            request_count: 0,
            shard,
            connection,
            client: shared.session_count.fetch_add(1, Relaxed),
            reply_sender,
            finished,
            waiters: BTreeMap::new(),
            progress_changes: WatchStream::new(shared.progress.subscribe()),
            delayed: shared.delay.create_queue(),
            ready: Default::default(),
            ready_bytes: 0,
            unanswered_count: 0,
            unechoed: None,
            batch_interval: Duration::ZERO,
            timer: LazyTimer::default(),
            polling: PollingTrigger::default(),
            sent_at: Instant::now(),
            sent_progress: None,
            ticks: create_ticks(),
            unsent_ticks: 0,
            unheard_ticks: 0,
            idle_ticks: 0,
            is_heartbeat_due: true,
            shared,
        }
    }

    pub async fn run(mut self) {
        let mut result = poll_fn(|context| self.poll_connection(context)).await.map(|()| self);
        while let Ok(session) = result {
            let (runtime, account) = (session.placement.runtime.clone(), session.account.clone());
            let task = runtime.spawn(pace_task(account, session.continue_after_move()));
            let Ok(next_result) = AbortOnDropHandle::new(task).await else { return };
            result = next_result;
        }
        tracing::debug!(error = ?result.err(), "a read connection ended");
    }

    /// Serves the connection on the calling thread's runtime, until it must move again.
    async fn continue_after_move(mut self) -> Result<Self> {
        // With no descriptor to spare, the old runtime continues to deliver the socket's events.
        self.connection.get_mut().move_to_current_runtime().ok();
        self.timer = LazyTimer::default();
        self.ticks = create_ticks();
        self.ticks.reset();
        poll_fn(|context| self.poll_connection(context)).await?;
        Ok(self)
    }

    /// Resolves once the connection has failed, or its `placement` names another worker.
    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        let result = self.poll_messages(context)?;
        if self.account.is_limited() {
            self.charge_buffers()?;
            self.resume_jobs();
        }
        result.map(Ok)
    }

    fn charge_buffers(&mut self) -> Result<()> {
        let queue_bytes = self.ready.capacity() * size_of::<Reply>();
        let input_bytes = self.connection.read_buffer().capacity();
        self.buffers.grow_to(queue_bytes + input_bytes + self.connection.write_buffer().capacity())
    }

    /// Frees the buffers of a session that has nothing to answer.
    fn release_buffers(&mut self) -> Result<()> {
        if self.connection.read_buffer().is_empty() && self.connection.write_buffer().is_empty() {
            *self.connection.read_buffer_mut() = BytesMut::new();
            *self.connection.write_buffer_mut() = BytesMut::new();
            self.ready = VecDeque::new();
            self.buffers.resize(0)?;
        }
        Ok(())
    }

    /// Stops or continues the session's reads. The outcome of each resumed job wakes it again.
    fn resume_jobs(&mut self) {
        let is_blocked = self.ready_bytes >= BLOCKED_READY_BYTES;
        if let Some(flag) = &self.is_blocked {
            flag.store(is_blocked, Relaxed);
        }
        for job in
            std::iter::from_fn(|| self.postponed.pop(|_| !is_blocked)).take(RESUMED_JOB_COUNT)
        {
            self.placement.worker.push_job(job);
        }
    }

    fn receive_requests(&mut self, context: &mut Context<'_>) -> Result<()> {
        let mut turn_request_count = 0;
        while self.unanswered_count < MAX_BACKLOG
            && let Poll::Ready(frame) = self.connection.poll_next_unpin(context)
        {
            let frame =
                frame.ok_or_else(|| Error::Unavailable("the client has closed it".into()))?;
            turn_request_count += self.admit_requests(frame.map_err(describe_connection_error)?)?;
            if turn_request_count >= MAX_TURN_REQUESTS && self.account.is_limited() {
                context.waker().wake_by_ref();
                break;
            }
        }
        Ok(())
    }

    fn poll_messages(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        self.receive_requests(context)?;
        let is_backlogged = self.unanswered_count >= MAX_BACKLOG;
        self.release_waiters(context);
        while self.ticks.poll_tick(context).is_ready() {
            self.handle_tick()?;
            if self.placement.record_interval(std::mem::take(&mut self.request_count)) {
                return Poll::Ready(Ok(()));
            }
        }
        while let Poll::Ready(Some(outcome)) = self.finished.poll_recv(context) {
            match outcome {
                // Refusals skip the injected delay, which stands for the time to read a page.
                JobOutcome::Finished(reply)
                    if reply.0.outcome.is_err() || self.shared.delay.is_zero() =>
                {
                    self.push_ready(reply)
                }
                JobOutcome::Finished(reply) => self.delayed.push(reply),
                JobOutcome::Postponed(job) => job.join_queue(&mut self.postponed),
            }
        }
        loop {
            ready!(self.connection.poll_flush_unpin(context)).map_err(describe_connection_error)?;
            if is_backlogged && self.unanswered_count < MAX_BACKLOG {
                context.waker().wake_by_ref();
            }
            let now = ready!(self.poll_frame_due(context))?;
            let frame_bytes = self.write_frame(now);
            // A buffer grows by doubling.
            self.buffers.grow_to(2 * frame_bytes)?;
        }
    }

    /// Returns the number of requests in `frame`.
    fn admit_requests(&mut self, mut frame: Bytes) -> Result<usize> {
        let (header, now) = (RequestHeader::decode(&mut frame)?, Instant::now());
        (self.unechoed, self.batch_interval) =
            (Some((header.clock_micros, now)), header.batch_interval);
        self.unheard_ticks = 0;
        let initial_count = self.request_count;
        let progress = *self.shared.progress.borrow();
        let is_read_only = self.account.is_read_only();
        self.buffers.grow_to(2 * frame.len())?;
        while !frame.is_empty() {
            let (id, mut request) = ReadRequest::decode(&mut frame, now)?;
            if is_read_only && request.priority == Priority::Commit {
                request.priority = Priority::Demand;
            }
            (self.unanswered_count, self.idle_ticks) = (self.unanswered_count + 1, 0);
            self.request_count += 1;
            self.start_read(id, request, self.account.charge(MESSAGE_BYTES)?, progress);
        }
        let request_count = self.request_count - initial_count;
        if request_count >= MIN_POLLING_MESSAGES {
            self.polling.record_message(now.into_std());
        }
        Ok(request_count)
    }

    /// `progress` is any recent value of the node's.
    fn start_read(
        &mut self,
        id: u64,
        request: ReadRequest,
        charge: MemoryCharge,
        progress: Option<Progress>,
    ) {
        let error = match progress {
            _ if self.unanswered_count > MAX_UNANSWERED => Error::Overloaded { retry_after_ms: 20 },
            None => self.shared.report_unavailable(),
            Some(progress) if request.need_lsn <= progress.applied_lsn => {
                let (client, replies) = (self.client, self.reply_sender.clone());
                let is_session_blocked = self.is_blocked.clone();
                let job = Job { id, request, client, replies, is_session_blocked, charge };
                return self.placement.worker.push_job(job);
            }
            Some(_) => {
                let reserved_count = if self.account.is_read_only() { MAX_WAITERS / 2 } else { 0 };
                if self.waiters.len() < MAX_CLIENT_WAITERS
                    && self.shared.waiter_permits.available_permits() > reserved_count
                    && let Entry::Vacant(entry) = self.waiters.entry((request.need_lsn, id))
                    && let Ok(permit) = self.shared.waiter_permits.clone().try_acquire_owned()
                {
                    entry.insert((request, charge, permit));
                    return;
                }
                Error::Overloaded { retry_after_ms: 100 }
            }
        };
        self.push_ready((ReplyMessage { id, page: request.page, outcome: Err(error) }, charge));
    }

    fn push_ready(&mut self, reply: Reply) {
        self.ready_bytes += measure_reply(&reply.0);
        self.ready.push_back(reply);
    }

    /// Starts the reads whose LSN has been applied, or refuses all if the node has stopped serving.
    fn release_waiters(&mut self, context: &mut Context<'_>) {
        while !self.waiters.is_empty()
            && let Poll::Ready(Some(progress)) = self.progress_changes.poll_next_unpin(context)
        {
            while let Some(waiter) = self.waiters.first_entry()
                && progress.is_none_or(|progress| progress.applied_lsn >= waiter.key().0)
            {
                let ((_, id), (request, charge, _)) = waiter.remove_entry();
                self.start_read(id, request, charge, progress);
            }
        }
    }

    fn handle_tick(&mut self) -> Result<()> {
        for ticks in [&mut self.unsent_ticks, &mut self.unheard_ticks, &mut self.idle_ticks] {
            *ticks = ticks.saturating_add(1);
        }
        if self.unheard_ticks > 4 * KEEPALIVE_INTERVALS {
            return Err(Error::Unavailable("the client is silent".into()));
        }
        if self.idle_ticks == IDLE_HEARTBEAT_INTERVALS
            && self.unanswered_count == 0
            && self.account.is_limited()
        {
            self.release_buffers()?;
        }
        let now = Instant::now();
        let expired: Vec<_> =
            self.waiters.extract_if(.., |_, (request, ..)| request.deadline <= now).collect();
        for ((_, id), (request, charge, _)) in expired {
            let outcome = Err(self.shared.report_timeout(&request));
            self.push_ready((ReplyMessage { id, page: request.page, outcome }, charge));
        }
        let (progress, sent_progress) = (*self.shared.progress.borrow(), self.sent_progress);
        let has_news = progress != sent_progress && self.idle_ticks <= ACTIVE_INTERVALS;
        self.is_heartbeat_due |= progress.is_some() != sent_progress.is_some()
            || self.unsent_ticks
                >= if has_news || self.unanswered_count > 0 { 2 } else { IDLE_HEARTBEAT_INTERVALS };
        Ok(())
    }

    /// Resolves once there is something to send and either the frame is full or the batch interval
    /// has passed. So a reply on a quiet connection never waits.
    fn poll_frame_due(&mut self, context: &mut Context<'_>) -> Poll<Result<Instant>> {
        loop {
            let now = Instant::now();
            while let Some(reply) = self.delayed.pop_due(now.into_std()) {
                self.push_ready(reply);
            }
            let batch_end = self.sent_at + self.batch_interval;
            let is_due =
                self.ready_bytes >= FULL_FRAME_BYTES || (self.ready_bytes > 0 && now >= batch_end);
            if is_due || self.is_heartbeat_due {
                return Poll::Ready(Ok(now));
            }
            let ready_at = (self.ready_bytes > 0).then_some(now.into_std());
            let Some(first_due) = ready_at.or(self.delayed.get_next_due()) else {
                return Poll::Pending;
            };
            ready!(self.timer.poll_until(context, first_due.max(batch_end.into_std())))?;
        }
    }

    /// Returns the frame's length.
    fn write_frame(&mut self, now: Instant) -> usize {
        let echo = |(clock, arrival): (u32, Instant)| {
            NonZeroU32::new(clock.wrapping_add((now - arrival).as_micros() as u32))
        };
        let progress = *self.shared.progress.borrow();
        let output = self.connection.write_buffer_mut();
        let offset = begin_frame(output);
        let echo_micros = self.unechoed.take().and_then(echo);
        ReplyHeader { echo_micros, progress, shard: self.shard }.encode(output);
        let mut served_count = 0;
        while output.len() - offset < 2 * FULL_FRAME_BYTES
            && let Some((reply, _charge)) = self.ready.pop_front()
        {
            self.ready_bytes -= measure_reply(&reply);
            self.unanswered_count -= 1;
            match &reply.outcome {
                Ok(_) => served_count += 1,
                Err(error) => self.shared.count_error(error),
            }
            reply.encode(output);
        }
        end_frame(output, offset);
        let frame_bytes = output.len() - offset;
        self.shared.counters.add(Counter::Served, served_count);
        self.shared.counters.increment(Counter::Frames);
        if served_count as usize >= MIN_POLLING_MESSAGES {
            self.polling.record_message(now.into_std());
        }
        (self.sent_at, self.sent_progress) = (now, progress);
        (self.unsent_ticks, self.is_heartbeat_due) = (0, false);
        frame_bytes
    }
}
