//! A load thread's event loop: the schedule, the timers and the connections' tasks.
//!
//! A connection's errors are `io::Error`s. With `RUST_BACKTRACE=1`, each `anyhow::Error` captures a
//! backtrace under a global lock, which stalls the thread when thousands of connections close.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::iter::Peekable;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use porthold_client::resp;
use porthold_net::{Stream, Timer};
use porthold_protocol::resp::{Reply, parse_reply};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use slab::Slab;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, ReadBuf};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::Semaphore;
use tokio::task::{spawn_local, unconstrained};

use super::commits::{Commit, WriterRouter};
use super::connections::{ConnectionPool, OperationKey, Pending, REPLY_GRACE_US};
use super::library::Library;
use super::plan::{CommitSequence, ThreadPlan};
use super::queries::Query;
use super::readers::ThreadSessions;
use super::takeover::TakeoverCursor;
use super::{LoadState, WatermarkGuard};
use crate::history::{CommitRecord, Failure, QueryRecord, Recorder, Timing};
use crate::request::{RequestKind, RequestSource};
use crate::scenario::Interface;

/// Bounds how late a thread notices that the clock runs again, or a timer set by a reply.
const MAX_SLEEP_US: u64 = 2_000;
/// Bounds how long starting requests can delay reading replies.
const MAX_STARTS_PER_TURN: usize = 32;
const SWEEP_INTERVAL_US: u64 = 50_000;
/// Bounds how much of a failed share's commit history the coordinator lacks, and how long a
/// record takes to reach a streaming checker.
const FLUSH_INTERVAL_US: u64 = 1_000_000;
/// After the last request, how long open commits are resent without any being settled.
const SETTLE_TIMEOUT_US: u64 = 60_000_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// Connection attempts in flight to one compute. It prevents a storm while the compute is down.
const MAX_CONNECTS_IN_FLIGHT: usize = 2;

#[derive(Default)]
pub(super) struct Session {
    /// The highest LSN that the session has seen.
    pub token: u64,
    /// Unfinished commits, and the queries that wait for them, in scheduled order.
    pub backlog: VecDeque<OperationKey>,
    /// The token as the client library tracks and sends it. The checker uses only `token`.
    pub library_token: porthold_core::Lsn,
}

pub(super) struct Worker {
    pub state: Arc<LoadState>,
    /// Set unless `interface = "resp"`, in which case `pool` is empty.
    pub library: Option<Rc<Library>>,
    pub pool: ConnectionPool,
    pub sessions: Vec<Session>,
    pub queries: Slab<Query>,
    pub commits: Slab<Commit>,
    pub router: WriterRouter,
    pub commit_sequence: CommitSequence,
    /// Set if this thread sends the commits of a failed share.
    pub takeover: Option<TakeoverCursor>,
    /// Set if the sessions' queries run in reader processes.
    pub shared_sessions: Option<ThreadSessions>,
    /// Operations to send again at a real time.
    pub timers: BinaryHeap<Reverse<(u64, OperationKey)>>,
    pub query_recorder: Recorder<QueryRecord>,
    pub commit_recorder: Recorder<CommitRecord>,
    pub rng: SmallRng,
    pub timeout_us: u64,
    /// When the schedule ended, or a commit last ended after that.
    pub settle_progress_us: u64,
    /// Follows `commit_recorder`, which must be dropped first.
    watermark: WatermarkGuard,
    source: Peekable<RequestSource>,
    min_sleep_us: u64,
    next_sweep_us: u64,
    next_flush_us: u64,
    has_connected: bool,
}

pub(super) fn run_worker(
    state: Arc<LoadState>,
    plan: ThreadPlan,
    (query_recorder, commit_recorder): (Recorder<QueryRecord>, Recorder<CommitRecord>),
) -> anyhow::Result<()> {
    plan.cpu.map_or(Ok(()), |cpu| porthold_core::set_thread_cpus(&[cpu]))?;
    // In a `LocalSet`, the library's task would run again before the queries that it has woken.
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default())?;
    let _runtime_guard = runtime.enter();
    let uses_library = state.workload.interface != Interface::Resp;
    let counts = &plan.connection_counts[..];
    let create_worker = |library| Worker {
        state: state.clone(),
        library,
        pool: ConnectionPool::new(if uses_library { &[] } else { counts }, state.computes.len()),
        sessions: Vec::new(),
        queries: Slab::new(),
        commits: Slab::new(),
        router: WriterRouter::default(),
        commit_sequence: plan.commit_sequence,
        takeover: plan.takeover,
        shared_sessions: plan.shared_sessions,
        timers: BinaryHeap::new(),
        query_recorder,
        commit_recorder,
        rng: SmallRng::seed_from_u64(plan.seed),
        timeout_us: state.workload.timeout.as_micros() as u64,
        settle_progress_us: 0,
        watermark: state.hold_watermark(),
        source: plan.source.peekable(),
        min_sleep_us: plan.min_sleep_us,
        next_sweep_us: 0,
        next_flush_us: 0,
        has_connected: false,
    };
    let worker = Rc::new_cyclic(|worker| {
        let create_library = || Rc::new(Library::new(state.clone(), worker.clone(), counts));
        RefCell::new(create_worker(uses_library.then(create_library)))
    });
    runtime.block_on(async {
        let permits: Rc<[_]> =
            state.computes.iter().map(|_| Semaphore::new(MAX_CONNECTS_IN_FLIGHT)).collect();
        for index in 0..worker.borrow().pool.count_connections() {
            spawn_local(unconstrained(run_connection(worker.clone(), index, permits.clone())));
        }
        let mut timer = Timer::new()?;
        loop {
            let Some(wake_us) = worker.borrow_mut().start_due_work() else { break };
            if wake_us <= state.clock.get_real_us() {
                tokio::task::yield_now().await;
            }
            poll_fn(|context| timer.poll_until(context, state.clock.to_instant(wake_us))).await;
        }
        worker.borrow_mut().abandon_commits();
        if let Some(library) = &worker.borrow().library {
            state.client_nodes.lock().extend(library.get_client().list_nodes());
        }
        Ok(())
    })
}

/// Keeps one connection open and passes its replies to the worker.
async fn run_connection(worker: Rc<RefCell<Worker>>, index: usize, permits: Rc<[Semaphore]>) {
    thread_local! {
        static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 256 << 10]);
    }
    let state = worker.borrow().state.clone();
    let compute_index = worker.borrow().pool.get_compute_index(index);
    let mut failed_stream = None;
    loop {
        let permit = permits[compute_index].acquire().await;
        // Closing thousands of sockets at once would delay the replies on every other connection.
        drop(failed_stream.take());
        let attempt = tokio::time::timeout(HANDSHAKE_TIMEOUT, open_stream(&state, compute_index));
        let Ok(Ok(stream)) = attempt.await else {
            tokio::time::sleep(RECONNECT_DELAY).await;
            continue;
        };
        drop(permit);
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        worker.borrow_mut().pool.attach_socket(index, stream, waker);
        let mut partial_reply = Vec::new();
        let _: io::Result<()> = poll_fn(|context| {
            READ_BUFFER.with_borrow_mut(|buffer| {
                worker.borrow_mut().poll_replies(index, context, buffer, &mut partial_reply)
            })
        })
        .await;
        failed_stream = worker.borrow_mut().end_connection(index, Failure::Disconnected);
    }
}

/// Connects and waits for `PONG`, since the kernel also accepts connections for a paused process.
async fn open_stream(state: &LoadState, compute_index: usize) -> io::Result<Stream> {
    let address = &state.computes[compute_index].address;
    let mut stream = resp::connect(address, &state.credentials).await.map_err(io::Error::other)?;
    stream.write_all(b"*1\r\n$4\r\nPING\r\n").await?;
    stream.flush().await?;
    let mut line = String::new();
    BufReader::with_capacity(64, &mut stream).read_line(&mut line).await?;
    // An isolated node gets load too, because its answers must be checked.
    let is_isolated = line.starts_with("-LOADING the node is isolated");
    if line != "+PONG\r\n" && !is_isolated {
        return Err(io::Error::other(format!("unexpected reply {line:?} to PING")));
    }
    Ok(stream)
}

impl Worker {
    /// Starts what is due and returns when to be called again, or `None` at the end of the run.
    fn start_due_work(&mut self) -> Option<u64> {
        if self.state.is_aborted.load(Relaxed) {
            return None;
        }
        if !self.has_connected
            && self.pool.is_fully_connected()
            && self.library.as_ref().is_none_or(|library| library.is_fully_connected())
        {
            self.has_connected = true;
            self.state.progress.connected_threads.fetch_add(1, Relaxed);
        }
        let interval = self.state.clock.get_interval();
        let mut now_us = self.state.clock.get_real_us();
        let mut wake_us = now_us + MAX_SLEEP_US;
        for start_count in 0.. {
            let Some(request) = self.source.peek() else { break };
            let due_us = request.scheduled_us + interval.offset_us;
            if request.scheduled_us >= interval.limit_us {
                break;
            } else if due_us > now_us {
                wake_us = wake_us.min(due_us.max(now_us + self.min_sleep_us));
                break;
            } else if start_count == MAX_STARTS_PER_TURN {
                wake_us = now_us;
                break;
            }
            self.start_next_request(due_us, now_us);
            now_us = self.state.clock.get_real_us();
        }
        while let Some(&Reverse((due_us, key))) = self.timers.peek() {
            if due_us > now_us {
                wake_us = wake_us.min(due_us.max(now_us + self.min_sleep_us));
                break;
            }
            self.timers.pop();
            match key {
                OperationKey::Query(key) => self.send_query(key, now_us),
                OperationKey::Commit(key) => self.send_commit(key, now_us),
            }
        }
        self.send_parked_commits(now_us);
        if now_us >= self.next_sweep_us {
            self.next_sweep_us = now_us + SWEEP_INTERVAL_US;
            for index in self.pool.list_unresponsive(now_us) {
                self.end_connection(index, Failure::ClientTimeout);
            }
        }
        if now_us >= self.next_flush_us {
            self.next_flush_us = now_us + FLUSH_INTERVAL_US;
            self.commit_recorder.flush_block();
            self.query_recorder.flush_block();
            let open_lsns = self.commits.iter().map(|(_, commit)| commit.record.since_lsn);
            self.watermark.advance_to(open_lsns.fold(self.state.get_acknowledged_lsn(), u64::min));
        }
        // The clock's limit is lifted once the faults are undone, and only then can commits settle.
        if interval.limit_us != u64::MAX || self.source.peek().is_some() {
            self.settle_progress_us = now_us;
            return Some(wake_us);
        }
        let is_finished = self.queries.is_empty()
            && (self.commits.is_empty()
                || now_us > self.settle_progress_us + self.timeout_us + SETTLE_TIMEOUT_US);
        (!is_finished).then_some(wake_us)
    }

    fn start_next_request(&mut self, due_us: u64, now_us: u64) {
        let request = self.source.next().expect("the request was peeked");
        self.state.progress.started_requests.increment();
        let session_count = self.sessions.len().max(request.session_index as usize + 1);
        self.sessions.resize_with(session_count, Session::default);
        let timing = Timing {
            scheduled_us: request.scheduled_us,
            lateness_us: now_us - due_us,
            ..Timing::default()
        };
        match request.kind {
            RequestKind::Query { class, target } => {
                self.start_query(Query::new(request, class, target, timing, due_us), now_us);
            }
            _ => self.start_commit(&request, timing, due_us, now_us),
        }
    }

    /// Handles replies until the socket has no more. It is ready only when the connection failed.
    fn poll_replies(
        &mut self,
        index: usize,
        context: &mut Context<'_>,
        buffer: &mut [u8],
        partial_reply: &mut Vec<u8>,
    ) -> Poll<io::Result<()>> {
        loop {
            let mut buffer = ReadBuf::new(buffer);
            ready!(self.pool.poll_input(index, context, &mut buffer))?;
            if partial_reply.is_empty() {
                let length = self.handle_replies(index, buffer.filled())?;
                partial_reply.extend_from_slice(&buffer.filled()[length..]);
            } else {
                partial_reply.extend_from_slice(buffer.filled());
                let length = self.handle_replies(index, partial_reply)?;
                partial_reply.drain(..length);
            }
        }
    }

    /// Handles the complete replies at the start of `input` and returns their length.
    fn handle_replies(&mut self, index: usize, input: &[u8]) -> io::Result<usize> {
        let compute_index = self.pool.get_compute_index(index);
        let mut consumed = 0;
        while let Some((reply, length)) =
            parse_reply(&input[consumed..]).map_err(io::Error::other)?
        {
            consumed += length;
            self.handle_reply(index, compute_index, reply)?;
        }
        Ok(consumed)
    }

    fn handle_reply(
        &mut self,
        index: usize,
        compute_index: usize,
        reply: Reply<'_>,
    ) -> io::Result<()> {
        let now_us = self.state.clock.get_real_us();
        match self.pool.pop_pending(index, now_us) {
            Some(OperationKey::Query(key)) => {
                self.handle_read_reply(key, compute_index, reply, now_us)
            }
            Some(OperationKey::Commit(key)) => {
                self.handle_commit_reply(key, compute_index, reply, now_us);
            }
            None => return Err(io::Error::other("a reply arrived with no command pending")),
        }
        Ok(())
    }

    /// Resends the connection's commands, and returns its socket.
    fn end_connection(&mut self, index: usize, failure: Failure) -> Option<Stream> {
        let now_us = self.state.clock.get_real_us();
        let compute_index = self.pool.get_compute_index(index);
        let (stream, commands) = self.pool.detach_socket(index);
        for pending in commands {
            match pending.key {
                OperationKey::Query(key) => self.retry_query(key, compute_index, failure, now_us),
                OperationKey::Commit(key) => self.handle_open_outcome(key, failure, now_us),
            }
        }
        stream
    }
}

/// Returns the `TIMEOUT` argument and the pending entry of a command that is due by `deadline_us`.
pub(super) fn prepare_command(key: OperationKey, now_us: u64, deadline_us: u64) -> (u64, Pending) {
    (
        (deadline_us - now_us).div_ceil(1000),
        Pending { key, expiry_us: deadline_us + REPLY_GRACE_US },
    )
}

/// Returns the delay before retry number `retry_count`: none at first, then 4 ms, doubling.
pub(super) fn compute_backoff_us(retry_count: u32) -> u64 {
    if retry_count <= 1 { 0 } else { 1_000 << retry_count.min(7) }
}
