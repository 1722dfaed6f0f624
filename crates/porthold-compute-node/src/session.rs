//! Executes one connection's requests and orders their replies. It does no I/O.
//!
//! Pipelined commands behave as if they ran one at a time, but their waits overlap:
//!
//! 1. Consecutive reads run together, and so do consecutive commits. Any other command, and a
//!    change between reads and commits, waits until everything before it has been answered.
//! 2. Commits take their positions in the log in request order.
//! 3. A `LATEST` or `MIN` read never returns a lower LSN than an earlier reply (promise P3). One
//!    that overtook an earlier read is repeated at that read's LSN before its reply is sent.
//! 4. `LATEST` reads that were received together share one confirmation of the log's end, after
//!    which they run as `MIN` reads.

use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, StreamExt};
use porthold_compute::{CommitOrder, Position};
use porthold_core::{Deadline, Error, Lsn, Result};
use porthold_net::{Access, ConnectionPermit, PeerKind};
use porthold_protocol::resp::{Arguments, RespBuffer};

use crate::arguments::{Keyword, TypedArguments, check_limit};
use crate::commit::parse_commit;
use crate::confirmation::Confirmation;
use crate::control::ControlCommand;
use crate::handshake::Handshake;
use crate::limits::{
    MAX_OPERATIONS, MAX_RUNNING_BYTES, MAX_RUNNING_COMMANDS, PRIVATE_BUFFER_BYTES,
    PRIVATE_WAITING_BYTES, Reservation,
};
use crate::metrics::{Counter, Counters};
use crate::port::PortState;
use crate::read::{ReadData, ReadRequest};

/// An estimate of the memory of a running command, besides its request and reply.
const COMMAND_OVERHEAD_BYTES: usize = 2048;
/// An estimate of what a running commit holds for each argument, besides the argument's bytes. An
/// operation has four, and needs its parsed form, its slice and its entry in the overlay.
const COMMIT_ARGUMENT_BYTES: usize = 48;
/// The refusal of a command that a budget has no room for.
pub(crate) const BUFFERS_EXHAUSTED: Error = Error::Overloaded { retry_after_ms: 100 };
const PORT_FULL: Error = Error::Overloaded { retry_after_ms: 1000 };
const MULTI_REFUSAL: &str = "MULTI is not supported, and nothing was executed: TXN.COMMIT is \
    atomic by itself, so use a plain pipeline (in redis-py, transaction=False)";

/// Buffers that the connections of one event loop use in turn, so that they stay in the CPU cache.
#[derive(Debug, Default)]
pub(crate) struct Scratch {
    /// The current connection's new replies.
    pub(crate) output: Vec<u8>,
    pub(crate) read_data: ReadData,
    read_request: ReadRequest,
}

/// What became of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    /// It is answered or running.
    Accepted,
    /// It must be offered again once the running commands or the new replies are gone.
    Deferred,
    /// It is answered, and the connection must close.
    Quit,
}

/// Commands of one class may run together, except [`Class::Other`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Read,
    Commit,
    Other,
}

enum Outcome {
    Read(ReadRequest, ReadData),
    Commit(Lsn),
    Encoded(Vec<u8>),
    /// The result of a [`Confirmation`], which has no reply of its own.
    LogEnd(Result<Lsn>),
}

/// The result of a running command, and its part of `Session::running_bytes`.
type Completion = (Result<Outcome>, usize);

/// What a connection remembers between commands. It moves with the connection to another loop.
pub(crate) struct SessionState {
    handshake: Handshake,
    is_inside_multi: bool,
    /// The highest LSN of any reply so far.
    session_lsn: Lsn,
    commit_order: CommitOrder,
}

impl SessionState {
    pub(crate) fn new(id: u64, port: &PortState) -> Self {
        Self {
            handshake: Handshake::new(id, port),
            is_inside_multi: false,
            session_lsn: Lsn(0),
            commit_order: CommitOrder::default(),
        }
    }
}

/// The protocol state of one connection. Dropping it cancels the running commands.
pub(crate) struct Session<'a> {
    port: &'a PortState,
    counters: &'a Counters,
    state: SessionState,
    running: FuturesOrdered<BoxFuture<'a, Completion>>,
    running_class: Class,
    confirmation: Option<Confirmation>,
    running_bytes: usize,
    /// What the connection holds in its own input and output buffers.
    buffered_bytes: usize,
    reservation: Reservation<'a>,
    waiting_reservation: Reservation<'a>,
}

impl<'a> Session<'a> {
    pub(crate) fn new(state: SessionState, port: &'a PortState, counters: &'a Counters) -> Self {
        Self {
            port,
            counters,
            state,
            running: FuturesOrdered::new(),
            running_class: Class::Other,
            confirmation: None,
            running_bytes: 0,
            buffered_bytes: 0,
            reservation: Reservation::new(&port.budget),
            waiting_reservation: Reservation::new(&port.waiting_budget),
        }
    }

    /// Ends an idle session.
    pub(crate) fn into_state(self) -> SessionState {
        self.state
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.state.handshake.is_authenticated()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub(crate) fn uses_shared_buffers(&self) -> bool {
        !self.reservation.is_empty()
    }

    /// Returns whether the connection may hold `extra_bytes` more, and reserves them if so.
    #[inline]
    pub(crate) fn try_reserve(&mut self, extra_bytes: usize) -> bool {
        self.reservation.try_grow(self.buffered_bytes + self.running_bytes + extra_bytes)
    }

    /// Returns whether commands of `extra_bytes` more may wait, and reserves them if so.
    fn try_reserve_waiting(&mut self, extra_bytes: usize) -> bool {
        self.waiting_reservation.try_grow(compute_waiting_bytes(self.running_bytes + extra_bytes))
    }

    /// Records the size of the connection's buffers, and releases any excess reservation.
    #[inline]
    pub(crate) fn set_buffered_bytes(&mut self, buffered_bytes: usize) {
        self.buffered_bytes = buffered_bytes;
        self.reservation.shrink_to(buffered_bytes + self.running_bytes);
        self.waiting_reservation.shrink_to(compute_waiting_bytes(self.running_bytes));
    }

    /// Records that more input has arrived, which no earlier confirmation covers (invariant 9).
    pub(crate) fn handle_new_input(&mut self) {
        self.confirmation = None;
    }

    /// Answers the request, starts it or defers it. `request_bytes` is its encoded length, and
    /// `is_pipelined` says whether more input follows it.
    pub(crate) fn offer_request(
        &mut self,
        mut arguments: Arguments<'_>,
        request_bytes: usize,
        is_pipelined: bool,
        scratch: &mut Scratch,
    ) -> Admission {
        let Some(name) = arguments.next() else {
            return Admission::Accepted;
        };
        let class = match () {
            () if self.state.is_inside_multi => Class::Other,
            () if name.eq_ignore_ascii_case(b"PAGE.READ") => Class::Read,
            () if name.eq_ignore_ascii_case(b"TXN.COMMIT") => Class::Commit,
            () => Class::Other,
        };
        if !self.is_idle() && !self.try_overlap(class) {
            return Admission::Deferred;
        }
        self.running_class = class;
        let result = match class {
            Class::Read => self.start_read(arguments, is_pipelined, scratch),
            Class::Commit => self.start_commit(arguments, request_bytes, scratch),
            Class::Other => self.start_other(name, arguments, request_bytes, scratch),
        };
        let admission = result.unwrap_or_else(|error| {
            self.queue_error(error, &mut scratch.output);
            Admission::Accepted
        });
        if admission != Admission::Deferred {
            self.counters.increment(Counter::Commands);
        }
        admission
    }

    /// Returns whether a command of `class` may start behind the running ones. If so, reserves the
    /// room that its error needs if it is invalid.
    fn try_overlap(&mut self, class: Class) -> bool {
        class == self.running_class
            && class != Class::Other
            && self.running.len() < MAX_RUNNING_COMMANDS
            && self.running_bytes < MAX_RUNNING_BYTES
            && self.try_reserve(COMMAND_OVERHEAD_BYTES)
            && self.try_reserve_waiting(COMMAND_OVERHEAD_BYTES)
    }

    /// As [`Self::offer_request`], on a connection that is not established. Its first authenticated
    /// request establishes it, or is refused without effect if the port is full.
    #[cold]
    pub(crate) fn offer_pending_request(
        &mut self,
        permit: &ConnectionPermit,
        arguments: Arguments<'_>,
        request_bytes: usize,
        is_pipelined: bool,
        scratch: &mut Scratch,
    ) -> Admission {
        // No command runs before authentication, so a reply is produced at once.
        let reply_start = scratch.output.len();
        let admission = (!self.is_authenticated())
            .then(|| self.offer_request(arguments.clone(), request_bytes, is_pipelined, scratch));
        if self.is_authenticated()
            && let Err(full) = permit.establish(PeerKind::Client)
        {
            scratch.output.truncate(reply_start);
            scratch.output.put_line(b'-', &format!("{PORT_FULL} {full}"));
            return Admission::Quit;
        }
        admission
            .unwrap_or_else(|| self.offer_request(arguments, request_bytes, is_pipelined, scratch))
    }

    /// Sends `error` after the replies of the running commands.
    pub(crate) fn queue_error(&mut self, error: Error, output: &mut Vec<u8>) {
        if self.is_idle() {
            self.put_error(&error, output);
        } else {
            self.push_command(0, async { Err(error) });
        }
    }

    /// Polls the running commands, and appends the replies that are next in order. Returns whether
    /// any command finished.
    #[inline]
    pub(crate) fn poll_replies(&mut self, context: &mut Context<'_>, output: &mut Vec<u8>) -> bool {
        let mut has_finished = false;
        while !self.is_idle()
            && let Poll::Ready(Some((result, bytes))) = self.running.poll_next_unpin(context)
        {
            match result {
                Ok(Outcome::Read(mut request, data))
                    if data.lsn < self.state.session_lsn
                        && !matches!(request.position, Position::At(_)) =>
                {
                    // Rule 3. A newer LSN than this one would invalidate every later read too.
                    request.position = Position::At(self.state.session_lsn);
                    self.counters.increment(Counter::RepeatedReads);
                    let read = execute_read(request, self.port, Deadline::now());
                    self.running.push_front(read.map(move |result| (result, bytes)).boxed());
                    continue;
                }
                Ok(Outcome::Read(request, data)) => self.put_read(&request, &data, output),
                Ok(Outcome::Commit(lsn)) => {
                    self.counters.increment(Counter::AcknowledgedCommits);
                    self.state.session_lsn = self.state.session_lsn.max(lsn);
                    output.put_integer(lsn.0);
                }
                Ok(Outcome::Encoded(reply)) => output.extend_from_slice(&reply),
                Ok(Outcome::LogEnd(result)) => {
                    if let Some(confirmation) = &mut self.confirmation {
                        confirmation.set_result(result);
                    }
                }
                Err(error) => self.put_error(&error, output),
            }
            self.running_bytes -= bytes;
            has_finished = true;
        }
        has_finished
    }

    fn start_read(
        &mut self,
        arguments: Arguments<'_>,
        is_pipelined: bool,
        scratch: &mut Scratch,
    ) -> Result<Admission> {
        self.state.handshake.require_access(Access::ReadOnly)?;
        let Scratch { output, read_request: request, read_data } = scratch;
        request.parse(arguments, self.port.compute.config().page_count)?;
        let reply_bytes = request.estimate_reply_bytes();
        if !self.reserve_for_command(reply_bytes, output)? {
            return Ok(Admission::Deferred);
        }
        let mut started_at = None;
        if request.position == Position::Latest {
            if let Some(confirmation) = &mut self.confirmation {
                (request.position, started_at) = confirmation.resolve_read()?;
            } else if is_pipelined && self.is_idle() {
                self.start_confirmation(request.timeout);
                return Ok(Admission::Deferred);
            }
        }
        if let Position::Min(lsn) = &mut request.position {
            *lsn = self.state.session_lsn.max(*lsn);
        }
        if self.is_idle() && request.try_execute(&self.port.compute, read_data)? {
            self.counters.increment(Counter::ImmediateReads);
            self.put_read(request, read_data, output);
        } else if !self.reserve_for_wait(reply_bytes, output)? {
            return Ok(Admission::Deferred);
        } else {
            self.counters.increment(Counter::DeferredReads);
            let started_at = started_at.unwrap_or_else(Deadline::now);
            self.push_command(reply_bytes, execute_read(request.clone(), self.port, started_at));
        }
        Ok(Admission::Accepted)
    }

    /// Rule 4. No other command starts until the confirmation has ended.
    fn start_confirmation(&mut self, timeout: Duration) {
        let (compute, started_at) = (&self.port.compute, Deadline::now());
        self.confirmation = Some(Confirmation::new(started_at));
        self.running_class = Class::Other;
        self.push_command(0, async move {
            let snapshot = compute.snapshot(Position::Latest, started_at + timeout).await;
            Ok(Outcome::LogEnd(snapshot.map(|snapshot| snapshot.lsn())))
        });
    }

    fn start_commit(
        &mut self,
        arguments: Arguments<'_>,
        request_bytes: usize,
        scratch: &Scratch,
    ) -> Result<Admission> {
        self.state.handshake.require_access(Access::ReadWrite)?;
        let commit_bytes = request_bytes + arguments.len() * COMMIT_ARGUMENT_BYTES;
        if !self.reserve_for_command(commit_bytes, &scratch.output)?
            || !self.reserve_for_wait(commit_bytes, &scratch.output)?
        {
            return Ok(Admission::Deferred);
        }
        let compute = &self.port.compute;
        let (transaction, timeout) = parse_commit(arguments, compute.config().page_count)?;
        let commit = compute.commit_after(
            &mut self.state.commit_order,
            transaction,
            Deadline::now() + timeout,
        );
        self.counters.increment(Counter::Commits);
        self.push_command(commit_bytes, commit.map(|result| result.map(Outcome::Commit)));
        Ok(Admission::Accepted)
    }

    fn start_other(
        &mut self,
        name: &[u8],
        mut arguments: Arguments<'_>,
        request_bytes: usize,
        Scratch { output, .. }: &mut Scratch,
    ) -> Result<Admission> {
        let port = self.port;
        match Keyword::new(name).as_bytes() {
            b"QUIT" => {
                output.put_ok();
                return Ok(Admission::Quit);
            }
            b"DISCARD" if self.state.is_inside_multi => {
                self.state.is_inside_multi = false;
                output.put_ok();
            }
            keyword if self.state.is_inside_multi || keyword == b"MULTI" => {
                self.state.is_inside_multi = keyword != b"EXEC";
                return Err(Error::Invalid(MULTI_REFUSAL.into()));
            }
            b"EXEC" => return Err(Error::Invalid("EXEC without MULTI".into())),
            b"DISCARD" => return Err(Error::Invalid("DISCARD without MULTI".into())),
            b"AUTH" | b"HELLO" => self.state.handshake.execute(name, arguments, port, output)?,
            b"PAGE.PREFETCH" => {
                self.state.handshake.require_access(Access::ReadOnly)?;
                check_limit("prefetch_count", arguments.len() as u64, MAX_OPERATIONS as u64)?;
                let page_count = port.compute.config().page_count;
                let pages = (0..arguments.len().max(1)).map(|_| arguments.take_page(page_count));
                let pages = pages.collect::<Result<Vec<_>>>()?;
                // Fails while the node is loading, when the cache has no LSN to fetch at.
                port.compute.try_snapshot(Position::Latest)?;
                port.compute.cache().prefetch(pages);
                output.put_ok();
            }
            keyword => {
                self.state.handshake.require_access(Access::ReadOnly)?;
                // The reply of ECHO is as long as its request.
                if !self.reserve_for_command(request_bytes, output)? {
                    return Ok(Admission::Deferred);
                }
                match ControlCommand::parse(keyword, arguments.clone())? {
                    None => self.state.handshake.execute(name, arguments, port, output)?,
                    Some(command) => {
                        if command.needs_write_access() {
                            self.state.handshake.require_access(Access::ReadWrite)?;
                        }
                        let reply = command.execute(&port.compute);
                        self.push_command(0, reply.map(|result| result.map(Outcome::Encoded)));
                    }
                }
            }
        }
        Ok(Admission::Accepted)
    }

    /// Returns false if the command must wait for this connection's earlier ones to free `bytes`.
    #[inline]
    fn reserve_for_command(&mut self, bytes: usize, output: &[u8]) -> Result<bool> {
        let is_reserved = self.try_reserve(output.len() + bytes + COMMAND_OVERHEAD_BYTES);
        self.check_reservation(is_reserved, output)
    }

    /// As [`Self::reserve_for_command`], for the further limit on a command that will wait.
    fn reserve_for_wait(&mut self, bytes: usize, output: &[u8]) -> Result<bool> {
        let is_reserved = self.try_reserve_waiting(bytes + COMMAND_OVERHEAD_BYTES);
        self.check_reservation(is_reserved, output)
    }

    /// Refuses a command that has no reservation, unless this connection has memory to free first.
    #[inline]
    fn check_reservation(&self, is_reserved: bool, output: &[u8]) -> Result<bool> {
        if !is_reserved && self.is_idle() && output.is_empty() {
            return Err(BUFFERS_EXHAUSTED);
        }
        Ok(is_reserved)
    }

    fn push_command(
        &mut self,
        bytes: usize,
        command: impl Future<Output = Result<Outcome>> + Send + 'a,
    ) {
        let bytes = bytes + COMMAND_OVERHEAD_BYTES;
        self.running_bytes += bytes;
        self.running.push_back(command.map(move |result| (result, bytes)).boxed());
    }

    #[inline]
    fn put_read(&mut self, request: &ReadRequest, data: &ReadData, output: &mut Vec<u8>) {
        self.state.session_lsn = self.state.session_lsn.max(data.lsn);
        request.encode_reply(data, output);
    }

    fn put_error(&mut self, error: &Error, output: &mut Vec<u8>) {
        if let Error::Conflict { lsn, .. } = *error {
            self.state.session_lsn = self.state.session_lsn.max(lsn);
        }
        self.counters.count_error(error);
        output.put_error(error);
    }
}

/// Returns the part of `running_bytes` that the budget of buffers does not bound. It is rounded up, so
/// that a pipeline changes the shared counter only once in several commands.
#[inline]
fn compute_waiting_bytes(running_bytes: usize) -> usize {
    running_bytes.next_multiple_of(PRIVATE_WAITING_BYTES).min(PRIVATE_BUFFER_BYTES)
}

async fn execute_read(
    request: ReadRequest,
    port: &PortState,
    started_at: Deadline,
) -> Result<Outcome> {
    let data = request.execute(&port.compute, started_at).await?;
    Ok(Outcome::Read(request, data))
}
