//! One load thread's connections.
//!
//! Replies arrive in order, so a hit pipelined behind a miss would wait for it. A command
//! therefore takes an idle connection while there is one, and is pipelined only otherwise.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use porthold_net::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// How long past a command's deadline the server's own `TIMEOUT` reply may take.
pub const REPLY_GRACE_US: u64 = 500_000;

/// A command that awaits its reply.
#[derive(Clone, Copy, Debug)]
pub struct Pending {
    pub key: OperationKey,
    /// When the connection is given up as unresponsive.
    pub expiry_us: u64,
}

/// A key into the thread's table of queries or of commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OperationKey {
    Query(usize),
    Commit(usize),
}

/// What a connection carries. With `shared_connections`, both name the same connections.
#[derive(Clone, Copy)]
pub enum Purpose {
    Commits,
    Queries,
}

struct Connection {
    group_index: usize,
    /// The socket and the waker of the task that reads it, while connected.
    socket: Option<(Stream, Waker)>,
    /// Bytes that the socket has not accepted yet.
    output: Vec<u8>,
    pending: VecDeque<Pending>,
}

/// The connections to one compute for one purpose.
#[derive(Default)]
struct ConnectionGroup {
    open: Vec<usize>,
    /// In least recently used order, so that the load spreads over all connections.
    idle: VecDeque<usize>,
    next_pipelined: usize,
}

pub struct ConnectionPool {
    connections: Vec<Connection>,
    groups: Vec<ConnectionGroup>,
    compute_count: usize,
}

impl ConnectionPool {
    /// `connection_counts` is as in [`ThreadPlan`](super::plan::ThreadPlan).
    pub fn new(connection_counts: &[usize], compute_count: usize) -> Self {
        let connections = (connection_counts.iter().enumerate())
            .flat_map(|(group_index, &count)| std::iter::repeat_n(group_index, count))
            .map(|group_index| Connection {
                group_index,
                socket: None,
                output: Vec::new(),
                pending: VecDeque::new(),
            });
        let groups = connection_counts.iter().map(|_| ConnectionGroup::default());
        Self { connections: connections.collect(), groups: groups.collect(), compute_count }
    }

    fn locate_group(&self, purpose: Purpose, compute_index: usize) -> usize {
        match purpose {
            Purpose::Commits => compute_index,
            Purpose::Queries => self.groups.len() - self.compute_count + compute_index,
        }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn get_compute_index(&self, connection_index: usize) -> usize {
        self.connections[connection_index].group_index % self.compute_count
    }

    pub fn is_fully_connected(&self) -> bool {
        self.groups.iter().map(|group| group.open.len()).sum::<usize>() == self.connections.len()
    }

    pub fn is_connected(&self, purpose: Purpose, compute_index: usize) -> bool {
        !self.groups[self.locate_group(purpose, compute_index)].open.is_empty()
    }

    pub fn attach_socket(&mut self, connection_index: usize, stream: Stream, waker: Waker) {
        let connection = &mut self.connections[connection_index];
        connection.socket = Some((stream, waker));
        let group = &mut self.groups[connection.group_index];
        group.open.push(connection_index);
        group.idle.push_back(connection_index);
    }

    /// Ends the use of a connection and wakes its task. Returns its socket and its unanswered commands.
    pub fn detach_socket(
        &mut self,
        connection_index: usize,
    ) -> (Option<Stream>, VecDeque<Pending>) {
        let connection = &mut self.connections[connection_index];
        let (stream, waker) = connection.socket.take().unzip();
        if let Some(waker) = waker {
            waker.wake();
        }
        connection.output.clear();
        let group = &mut self.groups[connection.group_index];
        group.open.retain(|&index| index != connection_index);
        group.idle.retain(|&index| index != connection_index);
        (stream, std::mem::take(&mut connection.pending))
    }

    /// Sends the command that `encode_command` writes to a connected compute.
    pub fn send_command(
        &mut self,
        purpose: Purpose,
        compute_index: usize,
        pending: Pending,
        encode_command: impl FnOnce(&mut Vec<u8>),
    ) {
        let group_index = self.locate_group(purpose, compute_index);
        let group = &mut self.groups[group_index];
        let connection_index = group.idle.pop_front().unwrap_or_else(|| {
            group.next_pipelined = (group.next_pipelined + 1) % group.open.len();
            group.open[group.next_pipelined]
        });
        let connection = &mut self.connections[connection_index];
        connection.pending.push_back(pending);
        encode_command(&mut connection.output);
        let (stream, waker) = connection.socket.as_mut().expect("an open connection has a socket");
        if connection.pending.len() > 1 {
            // The connection's task writes all the commands of this turn with one system call.
            return waker.wake_by_ref();
        }
        // The connection's task continues a partial write, and meets an error again by itself.
        let mut context = Context::from_waker(waker);
        if let Poll::Ready(Err(_)) = poll_output(stream, &mut connection.output, &mut context) {
            waker.wake_by_ref();
        }
    }

    /// Continues a partial write, then reads into `buffer`. A closed connection is an error.
    pub fn poll_input(
        &mut self,
        connection_index: usize,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Connection { socket, output, .. } = &mut self.connections[connection_index];
        let (stream, _) = socket.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let _ = poll_output(stream, output, context)?;
        ready!(Pin::new(stream).poll_read(context, buffer))?;
        if buffer.filled().is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        Poll::Ready(Ok(()))
    }

    /// Returns the command that the connection's next reply answers.
    pub fn pop_pending(&mut self, connection_index: usize, now_us: u64) -> Option<OperationKey> {
        let connection = &mut self.connections[connection_index];
        let pending = connection.pending.pop_front()?;
        match connection.pending.front_mut() {
            // A connection that delivers replies is slow, not unresponsive.
            Some(next) => next.expiry_us = next.expiry_us.max(now_us + REPLY_GRACE_US),
            None => self.groups[connection.group_index].idle.push_back(connection_index),
        }
        Some(pending.key)
    }

    /// Returns the connections whose next reply is overdue.
    pub fn list_unresponsive(&self, now_us: u64) -> Vec<usize> {
        let is_overdue = |pending: &Pending| pending.expiry_us < now_us;
        (0..self.connections.len())
            .filter(|&index| self.connections[index].pending.front().is_some_and(is_overdue))
            .collect()
    }
}

fn poll_output(
    stream: &mut Stream,
    output: &mut Vec<u8>,
    context: &mut Context<'_>,
) -> Poll<io::Result<()>> {
    while !output.is_empty() {
        match ready!(Pin::new(&mut *stream).poll_write(context, output))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            length => drop(output.drain(..length)),
        }
    }
    Pin::new(stream).poll_flush(context)
}
