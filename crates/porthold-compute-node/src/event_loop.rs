//! One task that serves many connections from an epoll instance of its own.
//!
//! The loop's buffers stay in the CPU cache, and a request that need not wait costs no task switch.
//! See `journal/client-port-runtime.md`.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use mio::{Events, Token};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};

use crate::balance::{BALANCE_INTERVAL, LoadMeter, Transfer, plan_transfer};
use crate::connection::{Connection, RECEIVE_BYTES};
use crate::metrics::Counter;
use crate::port::{LoopState, PortState};
use crate::queue_delay::RoundTimer;
use crate::session::{Scratch, Session, SessionState};
use crate::socket::Socket;

/// How long the loop runs before it yields to the runtime's other tasks, such as replay.
const TIME_SLICE: Duration = Duration::from_micros(200);
const EVENTS_PER_POLL: usize = 256;
/// Stall checks within one stall timeout.
const STALL_CHECK_COUNT: u32 = 8;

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

/// An epoll (or kqueue) instance that the Tokio runtime watches.
pub(crate) struct Selector(AsyncFd<mio::Poll>);

impl Selector {
    #[expect(unsafe_code)]
    pub(crate) fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        // SAFETY: `poll` owns its descriptor until it is dropped, and is never replaced.
        Ok(Self(unsafe { AsyncFd::register_with_interest(poll, tokio::io::Interest::READABLE) }?))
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
    /// The connections that have not had their turn in this round, each once, oldest first.
    round: VecDeque<usize>,
    round_timer: RoundTimer,
    events: Events,
    receive_buffer: Vec<u8>,
    scratch: Scratch,
}

/// Serves the sockets of `arrivals`. Once that closes, answers the running commands and returns.
pub(crate) async fn run_event_loop(
    port: &PortState,
    state: &LoopState,
    selector: Selector,
    mut arrivals: mpsc::Receiver<NewConnection>,
) {
    let mut event_loop = EventLoop {
        port,
        state,
        transfer: Transfer::default(),
        selector,
        connections: Slab::new(),
        ready: Arc::default(),
        woken_keys: Vec::new(),
        round: VecDeque::new(),
        round_timer: RoundTimer::new(Instant::now()),
        events: Events::with_capacity(EVENTS_PER_POLL),
        receive_buffer: vec![0; RECEIVE_BYTES],
        scratch: Scratch::default(),
    };
    let stall_interval =
        (port.limits.stall_timeout / STALL_CHECK_COUNT).max(Duration::from_millis(1));
    let mut stall_timer = interval(stall_interval);
    // A pause of this process is not the clients' fault.
    stall_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut balance_timer, mut load_meter) = (interval(BALANCE_INTERVAL), LoadMeter::new());
    balance_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut is_stopping = false;
    std::future::poll_fn(|context| {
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
            state.load_percent.store(load_meter.take_load_percent(), Ordering::Relaxed);
            event_loop.transfer = plan_transfer(state, &port.loops);
        }
        event_loop.run_time_slice(context);
        if is_stopping && event_loop.connections.iter().all(|(_, open)| open.is_lingering()) {
            return Poll::Ready(());
        }
        Poll::Pending
    })
    .await;
}

impl EventLoop<'_> {
    /// Serves connections until the round or the time slice ends, and arranges the next wake-up.
    fn run_time_slice(&mut self, context: &mut Context<'_>) {
        let mut now = Instant::now();
        let end = now + TIME_SLICE;
        self.ready.lock().sleeper = None;
        if self.round.is_empty() {
            self.round_timer.start_round(now);
            self.start_round(context);
        }
        while let Some(key) = self.round.pop_front() {
            self.run_turn(key, now);
            now = Instant::now();
            if self.round.is_empty() {
                self.round_timer.finish_round(now);
            } else if now >= end {
                break;
            }
        }
        let can_sleep =
            self.round.is_empty() && self.selector.0.poll_read_ready(context).is_pending();
        let mut ready = self.ready.lock();
        if can_sleep && ready.keys.is_empty() {
            ready.sleeper = Some(context.waker().clone());
        } else {
            // Unlike waking itself, this lets the runtime poll its sockets and timers first.
            let _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
        }
    }

    /// Schedules the connections that were woken, and then those with socket events.
    fn start_round(&mut self, context: &mut Context<'_>) {
        std::mem::swap(&mut self.ready.lock().keys, &mut self.woken_keys);
        self.events.clear();
        if let Poll::Ready(Ok(mut guard)) = self.selector.0.poll_read_ready_mut(context) {
            let result = guard.get_inner_mut().poll(&mut self.events, Some(Duration::ZERO));
            // Tokio keeps any readiness that arrived after the guard was made.
            if result.is_ok() && self.events.iter().count() < EVENTS_PER_POLL {
                guard.clear_ready();
            }
        }
        let woken = self.woken_keys.drain(..).map(|key| (key, None));
        for (key, event) in
            woken.chain(self.events.iter().map(|event| (event.token().0, Some(event))))
        {
            // The key of a closed connection may have been reused, which causes a harmless turn.
            if self
                .connections
                .get_mut(key)
                .is_some_and(|connection| connection.schedule_turn(event))
            {
                self.round.push_back(key);
            }
        }
    }

    fn run_turn(&mut self, key: usize, now: Instant) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let result = connection.run_turn(
            &mut self.round_timer,
            now,
            &mut self.receive_buffer,
            &mut self.scratch,
        );
        if !result
            .inspect_err(|error| tracing::debug!(%error, "a client connection failed"))
            .unwrap_or(false)
        {
            self.connections.remove(key);
            self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
        } else if self.transfer.count > 0 && connection.is_between_requests() {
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
        let _ = socket.deregister(self.selector.0.get_ref().registry());
        self.port.loops[target_index].connection_count.fetch_add(1, Ordering::Relaxed);
        self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
        self.state.counters.increment(Counter::TransferredConnections);
        permit.send((socket, session));
    }

    fn add_connection(&mut self, (mut socket, session): NewConnection) {
        let key = self.connections.vacant_key();
        if let Err(error) = socket.register(self.selector.0.get_ref().registry(), Token(key)) {
            tracing::warn!(%error, "cannot register a client connection");
            self.state.connection_count.fetch_sub(1, Ordering::Relaxed);
            return;
        }
        let session = Session::new(session, self.port, &self.state.counters);
        let waker = Arc::new(ConnectionWaker { key, queue: self.ready.clone() }).into();
        self.connections.insert(Connection::new(socket, session, &self.port.limits, waker));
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
