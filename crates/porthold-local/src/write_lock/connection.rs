//! A writer's open socket, and the thread that shows the primary that the writer is running.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use porthold_core::{LOCK_RESERVATION_TIMEOUT, Result};
use porthold_protocol::frame::{FrameCodec, begin_frame, end_frame};
use porthold_protocol::write_lock::{HEARTBEAT_INTERVAL, LockRequest, MAX_REPLY_BYTES};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, Shutdown, recv, send, shutdown};
use tokio_util::codec::Decoder;

use crate::descriptor::convert_duration;
use crate::link::describe_loss;
use crate::socket::Socket;

const RECEIVE_BYTES: usize = 64 << 10;
/// The thread ends once the lock has not been used for this long.
const THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const THREAD_STACK_BYTES: usize = 128 << 10;

/// What the writer is doing with the lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Activity {
    Idle,
    /// It holds the lock, or is in a call that waits for it.
    Active,
    /// It has had a position in the queue, and no such call, since then.
    Absent(Instant),
}

/// What the caller shares with the thread.
struct Shared {
    socket: Socket,
    /// Held while a frame is sent. A wait for a `parking_lot` mutex would lock a process-wide table,
    /// which a forked child can inherit locked.
    state: Mutex<State>,
    stop: Condvar,
}

struct State {
    activity: Activity,
    /// When a request other than a heartbeat was last sent.
    requested_at: Instant,
    is_thread_running: bool,
    is_closed: bool,
    output: BytesMut,
}

pub(super) struct Connection {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    chunk: Vec<u8>,
    input: BytesMut,
}

impl Connection {
    pub fn new(socket: Socket) -> Self {
        let state = State {
            activity: Activity::Idle,
            requested_at: Instant::now(),
            is_thread_running: false,
            is_closed: false,
            output: BytesMut::new(),
        };
        let shared = Arc::new(Shared { socket, state: Mutex::new(state), stop: Condvar::new() });
        Self { shared, thread: None, chunk: Vec::new(), input: BytesMut::new() }
    }

    /// Sets the activity, and returns the previous one. The thread makes an absent writer idle.
    pub fn replace_activity(&self, activity: Activity) -> Activity {
        std::mem::replace(&mut self.shared.lock_state().activity, activity)
    }

    /// Starts the heartbeats of a writer that is not idle, unless they are running.
    pub fn start_heartbeats(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.shared.lock_state().is_thread_running, true) {
            return Ok(());
        }
        self.join_thread();
        let shared = self.shared.clone();
        let builder = thread::Builder::new().name("porthold-lock".into());
        let thread = porthold_core::run_with_signals_blocked(|| {
            builder.stack_size(THREAD_STACK_BYTES).spawn(move || shared.send_heartbeats())
        });
        self.thread = Some(thread.map_err(describe_loss)?);
        Ok(())
    }

    fn join_thread(&mut self) {
        if let Some(thread) = self.thread.take() {
            thread.join().expect("the thread does not panic");
        }
    }

    /// Sends `request` by `deadline`. After an error the node never executes it, and the connection
    /// must be closed.
    pub fn send_request(&self, request: LockRequest<'_>, deadline: Instant) -> Result<()> {
        let mut state = self.shared.lock_state();
        state.requested_at = Instant::now();
        self.shared.send_request(&mut state, request, deadline)
    }

    /// Returns the body of the next frame that has arrived, without blocking.
    pub fn receive_frame(&mut self) -> Result<Option<Bytes>> {
        let mut codec = FrameCodec { max_body_bytes: MAX_REPLY_BYTES };
        loop {
            if !self.input.is_empty()
                && let Some(body) = codec.decode(&mut self.input).map_err(describe_loss)?
            {
                return Ok(Some(body));
            }
            self.chunk.clear();
            self.chunk.reserve(RECEIVE_BYTES);
            match recv(&self.shared.socket, spare_capacity(&mut self.chunk), RecvFlags::empty()) {
                Err(Errno::AGAIN) => return Ok(None),
                Err(error) => return Err(describe_loss(error)),
                Ok((0, _)) => return Err(describe_loss("the node closed it")),
                Ok(_) => self.input.extend_from_slice(&self.chunk),
            }
        }
    }

    pub fn get_socket(&self) -> &Socket {
        &self.shared.socket
    }

    /// Ends the connection, even if a forked child holds the socket open, and the thread.
    pub fn close(mut self) {
        let _ = shutdown(&self.shared.socket, Shutdown::Both);
        self.shared.lock_state().is_closed = true;
        self.shared.stop.notify_one();
        self.join_thread();
    }

    /// Forgets the parent's connection in a forked child, which has no thread and must not lock.
    pub fn abandon(self) {
        std::mem::forget(self.thread);
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn send_request(
        &self,
        state: &mut State,
        request: LockRequest<'_>,
        deadline: Instant,
    ) -> Result<()> {
        let output = &mut state.output;
        output.clear();
        let offset = begin_frame(output);
        request.encode(output);
        end_frame(output, offset);
        let mut rest = &output[..];
        while !rest.is_empty() {
            match send(&self.socket, rest, SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) if Instant::now() < deadline => {
                    wait_for_socket(&self.socket, PollFlags::OUT, deadline);
                }
                Err(Errno::AGAIN) => return Err(describe_loss("the node does not read requests")),
                result => rest = &rest[result.map_err(describe_loss)?..],
            }
        }
        Ok(())
    }

    /// Also gives up the position of an absent writer, to which the lock would stay granted.
    fn send_heartbeats(&self) {
        let mut state = self.lock_state();
        let mut heartbeat_at = Instant::now();
        while !state.is_closed {
            let now = Instant::now();
            let request = match state.activity {
                Activity::Idle if now >= state.requested_at + THREAD_IDLE_TIMEOUT => break,
                Activity::Idle => None,
                Activity::Absent(since) if now >= since + LOCK_RESERVATION_TIMEOUT => {
                    state.activity = Activity::Idle;
                    Some(LockRequest::Release)
                }
                _ if now < heartbeat_at.max(state.requested_at) + HEARTBEAT_INTERVAL => None,
                _ => {
                    heartbeat_at = now;
                    Some(LockRequest::Heartbeat)
                }
            };
            if let Some(request) = request
                && self.send_request(&mut state, request, now + STALL_TIMEOUT).is_err()
            {
                // The caller finds the socket closed. A partial frame must have no successor.
                let _ = shutdown(&self.socket, Shutdown::Write);
                break;
            }
            let result = self.stop.wait_timeout(state, LOCK_RESERVATION_TIMEOUT);
            (state, _) = result.unwrap_or_else(PoisonError::into_inner);
        }
        state.is_thread_running = false;
    }
}

/// How long a request other than a commit waits for room in the socket.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Blocks until `socket` has `events`, a signal arrives, or `deadline`.
pub(super) fn wait_for_socket(socket: &Socket, events: PollFlags, deadline: Instant) {
    let timeout = convert_duration(deadline.saturating_duration_since(Instant::now()));
    // The caller's next system call reports any error.
    let _ = poll(&mut [PollFd::new(socket, events)], Some(&timeout));
}
