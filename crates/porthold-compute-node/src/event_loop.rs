//! One task that serves many connections from an epoll instance of its own.
//!
//! The loop's buffers stay in the CPU cache, and a request that need not wait costs no task switch.
//! See `journal/design/client-port-runtime.md` and `journal/design/port-batches.md`.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use mio::{Events, Token};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};

use crate::balance::{BALANCE_INTERVAL, LoadMeter, Transfer, plan_transfer};
use crate::connection::{Connection, RECEIVE_BYTES, TURN_OUTPUT_BYTES};
use crate::metrics::Counter;
use crate::packing::Packer;
use crate::port::{LoopState, PortState};
use crate::ring::{Operation, RING_ENTRIES, Ring};
use crate::rounds::Rounds;
use crate::session::{Scratch, Session, SessionState};
use crate::socket::Socket;

/// How long the loop runs before it yields to the runtime's other tasks, such as replay.
const TIME_SLICE: Duration = Duration::from_micros(200);
/// How often the loop goes to the end of the run queue before a time slice. A message from the log
/// passes through several tasks, and would otherwise wait for the slice after the first of them.
const RUN_QUEUE_PASSES: u32 = 8;
/// After a shorter slice one pass is enough. Such a slice delays no message, and costs less than the passes.
const SHORT_SLICE_TIME: Duration = Duration::from_micros(30);
/// A turn with more input receives the rest by itself. A multiple of 4 KiB would put the start of
/// every buffer in one set of the CPU cache.
const MAX_BATCHED_INPUT_BYTES: usize = (8 << 10) + 320;
/// A turn with more output sends it at once.
const MAX_BATCHED_OUTPUT_BYTES: usize = 2 << 10;
/// A turn with this many tagged requests shows a client that waits for this loop, and whose next
/// batch follows soon. A loop with a core of its own then polls for `SPIN_TIME` instead of sleeping,
/// since a wake-up delays a step and its sender. See `journal/design/serving-path.md`.
const MIN_SPIN_REQUESTS: usize = 16;
const SPIN_TIME: Duration = Duration::from_micros(200);
/// For how long a polling loop holds the replies of misses. They then share a packet with each other, or
/// with the replies to the connection's next batch.
const MISS_REPLY_HOLD: Duration = Duration::from_micros(300);
const EVENTS_PER_POLL: usize = 256;
/// A loop with more connections frees their spare capacity after each turn.
const MAX_CONNECTIONS_WITH_CAPACITY: usize = 256;
/// For how long after a refusal the shared buffers count as contended.
const CONTENTION_TIME: Duration = Duration::from_secs(2);
/// Stall checks within one stall timeout.
const STALL_CHECK_COUNT: u32 = 8;
/// An acknowledgement causes no event, so a loop that is stopping polls for the last ones.
const DELIVERY_CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// A connection that was accepted, or that another loop handed over.
pub(crate) type NewConnection = (Socket, SessionState);

/// The connections that asked for a turn.
#[derive(Debug, Default)]
struct ReadyQueue {
    keys: Vec<usize>,
    /// Set only while the event loop sleeps, so that a busy loop is never rescheduled.
    sleeper: Option<Waker>,
}

#[derive(Debug)]
struct ConnectionWaker {
    key: usize,
    queue: Arc<Mutex<ReadyQueue>>,
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let sleeper = {
            let mut queue = self.queue.lock();
            queue.keys.push(self.key);
            queue.sleeper.take()
        };
        if let Some(sleeper) = sleeper {
            sleeper.wake();
        }
    }
}

/// An epoll (or kqueue) instance that a Tokio runtime watches.
pub(crate) struct Selector {
    /// Declared before `poll`, so that it is deregistered before that closes.
    readiness: AsyncFd<RawFd>,
    poll: mio::Poll,
}

impl Selector {
    pub(crate) fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        Ok(Self { readiness: Self::register_poll(&poll)?, poll })
    }

    #[expect(unsafe_code)]
    fn register_poll(poll: &mio::Poll) -> io::Result<AsyncFd<RawFd>> {
        // SAFETY: each caller keeps the result beside `poll`, which is dropped later and never replaced.
        Ok(unsafe { AsyncFd::register_with_interest(poll.as_raw_fd(), Interest::READABLE) }?)
    }

    /// After an error, the old runtime continues to deliver the events.
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.readiness = Self::register_poll(&self.poll)?;
        Ok(())
    }
}

struct EventLoop<'a> {
    port: &'a PortState,
    state: &'a LoopState,
    transfer: Transfer,
    selector: Selector,
    connections: Slab<Connection<'a>>,
    ready: Arc<Mutex<ReadyQueue>>,
    /// Swapped with the keys of `ready`, so that neither allocates.
    woken_keys: Vec<usize>,
    rounds: Rounds,
    /// The turns that have executed and not sent, with their ranges of `batched_output`.
    batched_turns: Vec<(usize, Range<usize>)>,
    batched_output: Vec<u8>,
    batched_input: Vec<u8>,
    ring: Ring,
    events: Events,
    receive_buffer: Vec<u8>,
    scratch: Scratch,
    /// `None` unless the loop has a core of its own.
    spin_end: Option<Instant>,
    /// The woken connections whose turns wait until `hold_end`, unless they get input.
    held_keys: Vec<usize>,
    hold_end: Instant,
    /// Whether a connection may wait for room in the shared buffers.
    has_blocked_input: bool,
    /// The shared buffers' count at the last check, and the end of the contention that it shows.
    refusal_count: usize,
    contention_end: Instant,
    /// The credentials' count when the connections were last checked.
    revocation_count: u64,
}

/// Serves the sockets of `arrivals`. Once that closes, answers the running commands and returns.
pub(crate) async fn run_event_loop(
    port: &PortState,
    loop_index: usize,
    selector: Selector,
    has_own_core: bool,
    mut arrivals: mpsc::Receiver<NewConnection>,
) {
    let state = &port.loops[loop_index];
    let mut event_loop = EventLoop {
        port,
        state,
        transfer: Transfer::default(),
        selector,
        connections: Slab::new(),
        ready: Arc::default(),
        woken_keys: Vec::new(),
        rounds: Rounds::new(Instant::now()),
        batched_turns: Vec::new(),
        batched_output: Vec::new(),
        batched_input: vec![0; RING_ENTRIES * MAX_BATCHED_INPUT_BYTES],
        ring: Ring::new(port.limits.allows_io_uring),
        events: Events::with_capacity(EVENTS_PER_POLL),
        receive_buffer: vec![0; RECEIVE_BYTES],
        scratch: Scratch::default(),
        spin_end: has_own_core.then(Instant::now),
        held_keys: Vec::new(),
        hold_end: Instant::now(),
        has_blocked_input: false,
        refusal_count: 0,
        contention_end: Instant::now(),
        revocation_count: 0,
    };
    let stall_interval =
        (port.limits.stall_timeout / STALL_CHECK_COUNT).max(Duration::from_millis(1));
    let mut stall_timer = interval(stall_interval);
    // A pause of this process is not the clients' fault.
    stall_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut balance_timer, mut load_meter) = (interval(BALANCE_INTERVAL), LoadMeter::new());
    balance_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut delivery_timer = interval(DELIVERY_CHECK_INTERVAL);
    delivery_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut is_stopping = false;
    let mut remaining_pass_count = 0;
    let mut packer = Packer::new(port, loop_index, Instant::now());
    let mut was_packed = false;
    std::future::poll_fn(|context| {
        if remaining_pass_count > 0 {
            remaining_pass_count -= 1;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if was_packed != packer.is_packed() {
            was_packed = !was_packed;
            load_meter = LoadMeter::new();
            balance_timer.reset();
            if let Err(error) = event_loop.selector.move_to_current_runtime() {
                tracing::warn!(%error, loop_index, "cannot move an event loop's selector");
            }
        }
        if was_packed {
            packer.check_overload(Instant::now());
        }
        while !is_stopping && let Poll::Ready(arrival) = arrivals.poll_recv(context) {
            match arrival {
                Some(arrival) => event_loop.add_connection(arrival),
                None => {
                    is_stopping = true;
                    event_loop.connections.iter_mut().for_each(|(_, open)| open.start_closing());
                }
            }
        }
        while stall_timer.poll_tick(context).is_ready() {
            event_loop.close_stalled_connections(stall_interval);
        }
        while balance_timer.poll_tick(context).is_ready() {
            state.load_percent.store(
                load_meter.take_load_percent(event_loop.rounds.take_total_wait()),
                Ordering::Relaxed,
            );
            event_loop.transfer = plan_transfer(state, &port.loops);
            packer.handle_interval(Instant::now());
            event_loop.close_abandoned_connections(Instant::now());
            event_loop.retry_blocked_input();
        }
        event_loop.close_revoked_connections();
        let slice_time = event_loop.run_time_slice(context);
        remaining_pass_count = if slice_time < SHORT_SLICE_TIME { 1 } else { RUN_QUEUE_PASSES };
        if is_stopping {
            if event_loop.connections.iter().all(|(_, open)| open.has_delivered_replies()) {
                return Poll::Ready(());
            }
            while delivery_timer.poll_tick(context).is_ready() {}
        }
        Poll::Pending
    })
    .await;
}

impl<'a> EventLoop<'a> {
    /// Serves connections until the round or the time slice ends, and arranges the next wake-up. Returns
    /// the time that it took.
    fn run_time_slice(&mut self, context: &mut Context<'_>) -> Duration {
        let start = Instant::now();
        let end = start + TIME_SLICE;
        let mut now = start;
        self.ready.lock().sleeper = None;
        if self.rounds.is_start_due(now) {
            self.start_round(context, now);
        }
        while !self.rounds.are_finished() && now < end {
            let is_untrusted = self.rounds.is_untrusted_next();
            self.run_batch(is_untrusted);
            now = Instant::now();
            self.rounds.finish_batch(is_untrusted, now);
        }
        let can_sleep = self.rounds.is_empty()
            && self.held_keys.is_empty()
            && self.spin_end.is_none_or(|spin_end| now >= spin_end)
            && self.selector.readiness.poll_read_ready(context).is_pending();
        let mut ready = self.ready.lock();
        if can_sleep && ready.keys.is_empty() {
            ready.sleeper = Some(context.waker().clone());
        } else {
            // Unlike waking itself, this lets the runtime poll its sockets and timers first.
            let _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
        }
        now - start
    }

    /// Schedules the connections that were woken or have socket events. Those of one incoming CPU
    /// are adjacent, so that a local client's thread is woken once for several replies.
    fn start_round(&mut self, context: &mut Context<'_>, now: Instant) {
        std::mem::swap(&mut self.ready.lock().keys, &mut self.woken_keys);
        self.close_evicted_connections();
        self.hold_miss_replies(now);
        self.events.clear();
        if let Poll::Ready(Ok(mut guard)) = self.selector.readiness.poll_read_ready(context) {
            let result = self.selector.poll.poll(&mut self.events, Some(Duration::ZERO));
            // Tokio keeps any readiness that arrived after the guard was made.
            if result.is_ok() && self.events.iter().count() < EVENTS_PER_POLL {
                guard.clear_ready();
            }
        }
        let mut first_cpu = None;
        let woken = self.woken_keys.drain(..).map(|key| (key, None));
        for (key, event) in
            woken.chain(self.events.iter().map(|event| (event.token().0, Some(event))))
        {
            // The key of a closed connection may have been reused, which causes a harmless turn.
            if let Some(connection) = self.connections.get_mut(key)
                && connection.schedule_turn(event)
            {
                connection.prefetch_state();
                // Counting from the oldest event's CPU keeps any client from always being last.
                let cpu = connection.incoming_cpu;
                let sort_key = cpu.wrapping_sub(*first_cpu.get_or_insert(cpu));
                self.rounds.add_turn(connection.is_untrusted(), sort_key, key);
            }
        }
        self.rounds.start_rounds(now);
    }

    /// Frees the memory of the evicted connections among `woken_keys`, whose turns may be far off.
    fn close_evicted_connections(&mut self) {
        for index in 0..self.woken_keys.len() {
            let key = self.woken_keys[index];
            if self.connections.get(key).is_some_and(Connection::check_eviction) {
                self.handle_turn_result(key, Ok(false));
            }
        }
    }

    /// Moves keys from `woken_keys` to `held_keys` while the loop polls, and back once their time is up.
    fn hold_miss_replies(&mut self, now: Instant) {
        if self.held_keys.is_empty() {
            self.hold_end = now + MISS_REPLY_HOLD;
        }
        if self.spin_end.is_some_and(|spin_end| now < spin_end.min(self.hold_end)) {
            let can_wait = |key: &mut usize| {
                self.connections.get(*key).is_some_and(Connection::has_only_miss_replies)
            };
            self.held_keys.extend(self.woken_keys.extract_if(.., can_wait));
        } else {
            self.woken_keys.append(&mut self.held_keys);
        }
    }

    /// Runs the next turns of the round, step by step, so that each step's code stays in the CPU
    /// cache. No execution starts after one time slice.
    fn run_batch(&mut self, is_untrusted: bool) {
        let turn_count = self.rounds.get_round(is_untrusted).turns.len().min(RING_ENTRIES);
        self.start_turns(is_untrusted, turn_count);
        let mut now = Instant::now();
        let end = now + TIME_SLICE;
        for _ in 0..turn_count {
            let turns = &mut self.rounds.get_round(is_untrusted).turns;
            let Some((_, key)) = turns.pop_front_if(|_| now < end) else { break };
            self.execute_turn(is_untrusted, key, now);
            now = Instant::now();
            if let Some(connection) = self.connections.get_mut(key) {
                connection.record_latencies(now);
            }
        }
        self.finish_turns();
    }

    fn start_turns(&mut self, is_untrusted: bool, turn_count: usize) {
        let buffers = self.batched_input.chunks_exact_mut(MAX_BATCHED_INPUT_BYTES);
        let turns = &self.rounds.get_round(is_untrusted).turns;
        let receives = turns.range(..turn_count).zip(buffers).map(|(&(_, key), buffer)| {
            let descriptor = self.connections.get_mut(key)?.prepare_receive(buffer.len())?;
            Some(Operation { descriptor, buffer })
        });
        let lengths = self.ring.receive_batch(receives);
        for (index, &length) in lengths[..turn_count].iter().enumerate() {
            let (_, key) = self.rounds.get_round(is_untrusted).turns[index];
            let Some(connection) = self.connections.get_mut(key) else { continue };
            if length > 0 {
                let (buffers, _) = self.batched_input.as_chunks::<MAX_BATCHED_INPUT_BYTES>();
                connection.finish_receive(&buffers[index], length as usize);
            }
            if let Err(error) = connection.start_turn(&mut self.receive_buffer) {
                self.handle_turn_result(key, Err(error));
            }
        }
    }

    fn execute_turn(&mut self, is_untrusted: bool, key: usize, now: Instant) {
        let keeps_capacity = self.can_keep_capacity();
        let Some(connection) = self.connections.get_mut(key) else { return };
        let timer = &mut self.rounds.get_round(is_untrusted).timer;
        connection.execute_turn(timer, now, &mut self.scratch);
        if self.scratch.tagged_request_count >= MIN_SPIN_REQUESTS
            && let Some(spin_end) = &mut self.spin_end
        {
            *spin_end = now + SPIN_TIME;
        }
        let (output, start) = (&mut self.scratch.output, self.batched_output.len());
        if output.len() <= MAX_BATCHED_OUTPUT_BYTES {
            self.batched_output.extend_from_slice(output);
            self.batched_turns.push((key, start..self.batched_output.len()));
        } else {
            let result = connection.finish_turn(output, 0, keeps_capacity);
            if output.capacity() > 4 * TURN_OUTPUT_BYTES {
                *output = Vec::new();
            }
            self.handle_turn_result(key, result);
        }
        self.scratch.read_data.shrink_to(TURN_OUTPUT_BYTES);
    }

    fn finish_turns(&mut self) {
        let sends = self.batched_turns.iter().map(|(key, range)| {
            let descriptor = self.connections[*key].prepare_send().filter(|_| !range.is_empty())?;
            Some(Operation { descriptor, buffer: &self.batched_output[range.clone()] })
        });
        let lengths = self.ring.send_batch(sends);
        for (index, &length) in lengths[..self.batched_turns.len()].iter().enumerate() {
            let (key, range) = self.batched_turns[index].clone();
            let output = &self.batched_output[range];
            let keeps_capacity = self.can_keep_capacity();
            let result = self.connections[key].finish_turn(output, length as usize, keeps_capacity);
            self.handle_turn_result(key, result);
        }
        self.batched_turns.clear();
        self.batched_output.clear();
    }

    /// Closes a connection unless `result` says that it stays open, and otherwise may transfer it.
    fn handle_turn_result(&mut self, key: usize, result: io::Result<bool>) {
        if !result
            .inspect_err(|error| tracing::debug!(%error, "a client connection failed"))
            .unwrap_or(false)
        {
            self.connections.remove(key);
            self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
        } else if self.connections[key].lacks_input_room() {
            self.has_blocked_input = true;
        } else if self.transfer.count > 0 && self.connections[key].is_between_requests() {
            self.transfer_connection(key);
        }
    }

    /// Hands an idle connection to the transfer's target, unless that is stopping or has a backlog.
    fn transfer_connection(&mut self, key: usize) {
        self.transfer.count -= 1;
        let target_index = self.transfer.target_index;
        let Some(sender) = self.port.arrivals[target_index].upgrade() else { return };
        let Ok(permit) = sender.try_reserve() else { return };
        let (mut socket, session) = self.connections.remove(key).into_parts();
        // A registration left behind would only cause harmless turns.
        let _ = socket.deregister(self.selector.poll.registry());
        self.port.loops[target_index].connection_count.fetch_add(1, Ordering::Relaxed);
        self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
        self.state.counters.increment(Counter::TransferredConnections);
        permit.send((socket, session));
    }

    fn add_connection(&mut self, (mut socket, session): NewConnection) {
        // It may have been between loops when they checked their connections.
        if socket.permit.get_grant().is_revoked() {
            self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
            return;
        }
        let key = self.connections.vacant_key();
        self.rounds.remove_turn(key);
        if let Err(error) = socket.register(self.selector.poll.registry(), Token(key)) {
            tracing::warn!(%error, "cannot register a client connection");
            self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
            return;
        }
        let session = Session::new(session, self.port, &self.state.counters);
        let waker: Waker = Arc::new(ConnectionWaker { key, queue: self.ready.clone() }).into();
        // This leads to the first check for an eviction.
        waker.wake_by_ref();
        self.connections.insert(Connection::new(socket, session, &self.port.limits, waker));
    }

    fn can_keep_capacity(&self) -> bool {
        self.connections.len() <= MAX_CONNECTIONS_WITH_CAPACITY
    }

    fn retry_blocked_input(&mut self) {
        if std::mem::take(&mut self.has_blocked_input) {
            let connections = self.connections.iter().map(|(_, connection)| connection);
            connections.filter(|it| it.lacks_input_room()).for_each(Connection::request_turn);
        }
    }

    /// Their running commands get no reply, since a read that waits would return later changes.
    fn close_revoked_connections(&mut self) {
        let revocation_count = self.port.credentials.count_revocations();
        if std::mem::replace(&mut self.revocation_count, revocation_count) != revocation_count {
            self.close_connections(Connection::is_revoked);
            self.port.compute.cache().publish_revocations(revocation_count);
        }
    }

    fn close_abandoned_connections(&mut self, now: Instant) {
        let refusal_count = self.port.budget.count_refusals();
        if std::mem::replace(&mut self.refusal_count, refusal_count) != refusal_count {
            self.contention_end = now + CONTENTION_TIME;
        }
        if now < self.contention_end {
            self.close_connections(Connection::has_abandoned_reads);
        }
    }

    fn close_connections(&mut self, must_close: impl Fn(&Connection<'a>) -> bool) {
        let open_count = self.connections.len();
        self.connections.retain(|_, connection| !must_close(connection));
        let closed_count = open_count - self.connections.len();
        self.state.connection_count.fetch_sub(closed_count, Ordering::Relaxed);
    }

    fn close_stalled_connections(&mut self, elapsed: Duration) {
        let open_count = self.connections.len();
        self.connections.retain(|_, connection| !connection.check_stall(elapsed));
        // The metrics change only after the connections have released their buffers.
        for _ in self.connections.len()..open_count {
            self.state.counters.increment(Counter::StalledConnections);
            self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
        }
    }
}
