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

struct Connection {
    compute_index: usize,
    /// The socket and the waker of the task that reads it, while connected.
    socket: Option<(Stream, Waker)>,
    /// Bytes that the socket has not accepted yet.
    output: Vec<u8>,
    pending: VecDeque<Pending>,
}

#[derive(Default)]
struct ComputeConnections {
    open: Vec<usize>,
    /// In least recently used order, so that the load spreads over all connections.
    idle: VecDeque<usize>,
    next_pipelined: usize,
}

pub struct ConnectionPool {
    connections: Vec<Connection>,
    computes: Vec<ComputeConnections>,
}

impl ConnectionPool {
    pub fn new(connection_counts: &[usize]) -> Self {
        let connections = (connection_counts.iter().enumerate())
            .flat_map(|(compute_index, &count)| std::iter::repeat_n(compute_index, count))
            .map(|compute_index| Connection {
                compute_index,
                socket: None,
                output: Vec::new(),
                pending: VecDeque::new(),
            });
        let computes = connection_counts.iter().map(|_| ComputeConnections::default());
        Self { connections: connections.collect(), computes: computes.collect() }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn get_compute_index(&self, connection_index: usize) -> usize {
        self.connections[connection_index].compute_index
    }

    pub fn is_fully_connected(&self) -> bool {
        self.computes.iter().map(|compute| compute.open.len()).sum::<usize>()
            == self.connections.len()
    }

    pub fn is_connected(&self, compute_index: usize) -> bool {
        !self.computes[compute_index].open.is_empty()
    }

    pub fn attach_socket(&mut self, connection_index: usize, stream: Stream, waker: Waker) {
        let connection = &mut self.connections[connection_index];
        connection.socket = Some((stream, waker));
        let compute = &mut self.computes[connection.compute_index];
        compute.open.push(connection_index);
        compute.idle.push_back(connection_index);
    }

    /// Closes a connection, wakes its task and returns its unanswered commands.
    pub fn close_socket(&mut self, connection_index: usize) -> VecDeque<Pending> {
        let connection = &mut self.connections[connection_index];
        if let Some((_, waker)) = connection.socket.take() {
            waker.wake();
        }
        connection.output.clear();
        let compute = &mut self.computes[connection.compute_index];
        compute.open.retain(|&index| index != connection_index);
        compute.idle.retain(|&index| index != connection_index);
        std::mem::take(&mut connection.pending)
    }

    /// Sends the command that `encode_command` writes to a connected compute.
    pub fn send_command(
        &mut self,
        compute_index: usize,
        pending: Pending,
        encode_command: impl FnOnce(&mut Vec<u8>),
    ) {
        let compute = &mut self.computes[compute_index];
        let connection_index = compute.idle.pop_front().unwrap_or_else(|| {
            compute.next_pipelined = (compute.next_pipelined + 1) % compute.open.len();
            compute.open[compute.next_pipelined]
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
            None => self.computes[connection.compute_index].idle.push_back(connection_index),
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
