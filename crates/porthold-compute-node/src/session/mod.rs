//! Executes one connection's requests and orders their replies. It does no I/O.
//!
//! Pipelined commands behave as if they ran one at a time, but their waits overlap:
//!
//! 1. Consecutive reads run together, and so do consecutive commits. Any other command, and a
//!    change between reads and commits, waits until everything before it has been answered.
//! 2. Commits take their positions in the log in request order, also through `PRIMARY`.
//! 3. A `LATEST` or `MIN` read never returns a lower LSN than an earlier reply (promise P3). One
//!    that overtook an earlier read is repeated at that read's LSN before its reply is sent.
//! 4. `LATEST` reads that were received together share one confirmation of the log's end, after
//!    which they run as `MIN` reads.
//!
//! Consecutive tagged commands run together too, but rules 2 to 4 do not apply to them: each is
//! answered as soon as it ends, as if it had a connection of its own.

mod commands;
mod forwarding;
mod latency;
mod latest_reads;
mod memory;
mod packed_reads;
mod redirects;

use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, FuturesUnordered, StreamExt};
use porthold_client::LateReply;
use porthold_compute::{CommitOrder, Position};
use porthold_core::metrics::{WaitList, track_waits};
use porthold_core::{Deadline, Error, Lsn, Result};
use porthold_net::{Access, ConnectionPermit, PeerKind};
use porthold_protocol::resp::{Arguments, RespBuffer};

use self::commands::execute_read;
use self::latency::{ImmediateReads, RequestStart};
use self::latest_reads::LatestRead;
use self::memory::{COMMAND_OVERHEAD_BYTES, SessionMemory};
use self::packed_reads::PackedBatch;
use self::redirects::RedirectState;
use crate::arguments::{DEFAULT_TIMEOUT, TypedArguments};
use crate::commit::CommitHeader;
use crate::commit_backlog::CommitBacklog;
use crate::confirmation::Confirmation;
use crate::handshake::Handshake;
use crate::limits::{MAX_RUNNING_BYTES, MAX_RUNNING_COMMANDS};
use crate::metrics::{Counter, LoopMetrics};
use crate::port::PortState;
use crate::queue_delay::{Arrival, COMMIT_DELAY_FACTOR};
use crate::read::{ReadData, ReadRequest};

/// The refusal of a command that a budget has no room for.
pub(crate) const BUFFERS_EXHAUSTED: Error = Error::Overloaded { retry_after_ms: 100 };
const WORKER_OVERLOADED: Error = Error::Overloaded { retry_after_ms: 20 };
/// A shorter timeout, as of a read that only probes the cache, counts as this when work is shed.
const MIN_SHED_TIMEOUT: Duration = Duration::from_millis(250);
const PORT_FULL: Error = Error::Overloaded { retry_after_ms: 1000 };
/// Buffers that the connections of one event loop use in turn, so that they stay in the CPU cache.
#[derive(Debug, Default)]
pub(crate) struct Scratch {
    /// The current connection's new replies.
    pub(crate) output: Vec<u8>,
    pub(crate) read_data: ReadData,
    read_request: ReadRequest,
    packed_batch: PackedBatch,
    /// The tagged requests that the current turn has taken.
    pub(crate) tagged_request_count: usize,
    /// The read-only token's requests in the current turn, other than reads.
    pub(crate) auxiliary_request_count: usize,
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
    Tagged,
    Other,
}

enum Outcome<'a> {
    Read(ReadRequest, ReadData),
    Commit(Lsn),
    ForwardedCommit(Lsn),
    /// The id and the error of a commit that `PRIMARY` sent, and that got no reply.
    UnansweredCommit(Box<[u8]>, Error, Box<LateReply<'a>>),
    /// Whether its reply has arrived after all. It has no reply of its own.
    LateReply(bool),
    Encoded(Vec<u8>),
    /// The result of a [`Confirmation`], which has no reply of its own.
    LogEnd(Result<Lsn>),
    /// Tagged reads, and the result of their shared wait for the log's end.
    LatestReads(Vec<LatestRead>, Result<Lsn>),
}

/// A command that has ended.
struct Completion<'a> {
    result: Result<Outcome<'a>>,
    /// Its part of `SessionMemory::running_bytes`.
    bytes: usize,
    tag: Option<u64>,
    /// Set for a read or a commit.
    start: Option<RequestStart>,
    waits: WaitList,
    /// Whether it counts in `Session::loading_read_count`.
    is_loading_read: bool,
}

/// Returns `command` as a running command that has reserved `bytes`.
fn box_command<'a>(
    command: impl Future<Output = Result<Outcome<'a>>> + Send + 'a,
    bytes: usize,
    tag: Option<u64>,
    start: Option<RequestStart>,
    is_loading_read: bool,
) -> BoxFuture<'a, Completion<'a>> {
    let complete =
        move |(result, waits)| Completion { result, bytes, tag, start, waits, is_loading_read };
    track_waits(command).map(complete).boxed()
}

/// What a connection remembers between commands. It moves with the connection to another loop.
pub(crate) struct SessionState {
    handshake: Handshake,
    is_inside_multi: bool,
    /// The highest LSN of any reply so far.
    session_lsn: Lsn,
    commit_order: CommitOrder,
    /// An untagged forwarded commit that got no reply. Until it has an outcome, no other id may commit.
    unanswered_commit_id: Option<Box<[u8]>>,
    redirects: RedirectState,
}

impl SessionState {
    pub(crate) fn new(permit: &ConnectionPermit, port: &PortState) -> Self {
        Self {
            handshake: Handshake::new(permit, port),
            is_inside_multi: false,
            session_lsn: Lsn(0),
            commit_order: CommitOrder::default(),
            unanswered_commit_id: None,
            redirects: RedirectState::default(),
        }
    }

    /// Records that the peer has authenticated before its first command.
    pub(crate) fn grant_access(&mut self, access: Access) {
        self.handshake.grant_access(access);
    }
}

/// The protocol state of one connection. Dropping it cancels the running commands.
pub(crate) struct Session<'a> {
    port: &'a PortState,
    counters: &'a LoopMetrics,
    state: SessionState,
    /// The running commands. While `tagged` has any, `ordered` has at most a final error.
    ordered: FuturesOrdered<BoxFuture<'a, Completion<'a>>>,
    tagged: FuturesUnordered<BoxFuture<'a, Completion<'a>>>,
    /// The most commands that `ordered` has had. It keeps room for the result of each.
    max_ordered_count: usize,
    /// The running commands that wait only for pages.
    loading_read_count: usize,
    running_class: Class,
    /// The tag of the request that is being offered.
    tag: Option<u64>,
    /// Whether that request, or the last one, is a commit, which may be inside `PRIMARY`.
    is_commit: bool,
    /// Of this turn's untagged requests, and of its tagged ones.
    arrivals: [Arrival; 2],
    /// Set while input waits behind untagged commits.
    pub(crate) commit_backlog: Option<Box<CommitBacklog>>,
    /// Whether commits have waited at the limit of running ones since the input was last drained.
    pub(crate) is_deep_pipeline: bool,
    confirmation: Option<Confirmation>,
    /// Of the only attempt of `SessionState::unanswered_commit_id` that got no reply.
    late_reply: Option<Box<LateReply<'a>>>,
    /// The tagged `LATEST` reads since the replies were last polled.
    latest_reads: Vec<LatestRead>,
    immediate_reads: Option<ImmediateReads>,
    pub(crate) memory: SessionMemory<'a>,
}

impl<'a> Session<'a> {
    pub(crate) fn new(state: SessionState, port: &'a PortState, counters: &'a LoopMetrics) -> Self {
        let mut memory = SessionMemory::new(port);
        memory.set_access(state.handshake.get_access());
        Self {
            port,
            counters,
            state,
            ordered: FuturesOrdered::new(),
            tagged: FuturesUnordered::new(),
            max_ordered_count: 0,
            loading_read_count: 0,
            running_class: Class::Other,
            tag: None,
            is_commit: false,
            arrivals: [Arrival { time: Instant::now(), delay_seconds: 0.0 }; 2],
            commit_backlog: None,
            is_deep_pipeline: false,
            confirmation: None,
            late_reply: None,
            latest_reads: Vec::new(),
            immediate_reads: None,
            memory,
        }
    }

    /// Ends an idle session.
    pub(crate) fn into_state(self) -> SessionState {
        self.state
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.state.handshake.get_access().is_some()
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.state.handshake.get_access() == Some(Access::ReadOnly)
    }

    /// Returns whether the request that starts with `arguments` is a commit. One whose name has not
    /// arrived counts as the last request does.
    pub(crate) fn expects_commit(&self, mut arguments: Arguments<'_>) -> bool {
        match arguments.take_command() {
            Ok(Some((_, name))) => is_commit_command(name),
            _ => self.is_commit,
        }
    }

    /// Returns the memory that the queue of untagged commands keeps beyond what they have reserved.
    #[inline]
    pub(crate) fn measure_spare_queue(&self) -> usize {
        (self.max_ordered_count - self.ordered.len()) * size_of::<Completion>()
    }

    /// Frees what [`Self::measure_spare_queue`] counts, if no untagged command runs.
    pub(crate) fn free_spare_queue(&mut self) {
        if self.ordered.is_empty() {
            (self.ordered, self.max_ordered_count) = (FuturesOrdered::new(), 0);
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.ordered.is_empty() && self.tagged.is_empty() && self.latest_reads.is_empty()
    }

    /// Returns whether the client needs a new connection for its commits.
    pub(crate) fn must_reconnect(&self) -> bool {
        self.state.redirects == RedirectState::MustClose
    }

    /// Returns whether the running commands are all tagged reads that wait for pages.
    pub(crate) fn has_only_loading_reads(&self) -> bool {
        self.loading_read_count > 0 && self.loading_read_count == self.tagged.len()
    }

    /// Returns whether untagged reads are running.
    pub(crate) fn has_ordered_reads(&self) -> bool {
        self.running_class == Class::Read && !self.ordered.is_empty()
    }

    /// Returns whether the last command that started had a tag.
    pub(crate) fn is_tagged(&self) -> bool {
        self.running_class == Class::Tagged
    }

    /// Records the `waiting_bytes` of input that a turn has left for the node to get to.
    #[inline]
    pub(crate) fn update_commit_backlog(&mut self, waiting_bytes: usize) {
        let is_idle = self.is_idle();
        if self.running_class != Class::Commit {
            self.commit_backlog = None;
        } else if waiting_bytes > 0 || self.commit_backlog.is_some() {
            let now = Instant::now();
            let backlog = self.commit_backlog.get_or_insert_with(|| CommitBacklog::new(now).into());
            backlog.record_input(waiting_bytes, now);
            // The input of a backlog that waits at the sender arrives in bursts, with gaps between them.
            let is_deep = waiting_bytes > 0 || self.ordered.len() >= MAX_RUNNING_COMMANDS / 2;
            if !backlog.update_flush(is_idle, now) && !is_deep {
                self.commit_backlog = None;
            }
        }
    }

    /// Returns whether no running command must be answered before a new one.
    fn can_reply(&self) -> bool {
        self.ordered.is_empty()
    }

    /// Records that more input has arrived, which no earlier confirmation covers (invariant 9).
    pub(crate) fn handle_new_input(&mut self) {
        self.confirmation = None;
    }

    #[inline]
    pub(crate) fn set_arrivals(&mut self, untagged: Arrival, tagged: Arrival) {
        self.arrivals = [untagged, tagged];
    }

    /// Returns when the timeout of the request that is being offered began.
    fn get_arrival_time(&self) -> Deadline {
        self.arrivals[usize::from(self.tag.is_some())].time.into()
    }

    /// Refuses a commit or a query's first step that this worker cannot finish within `timeout`.
    #[inline]
    fn admit_new_work(&self, timeout: Duration, delay_factor: f32) -> Result<()> {
        let arrival = &self.arrivals[usize::from(self.tag.is_some())];
        if timeout.max(MIN_SHED_TIMEOUT).as_secs_f32() < delay_factor * arrival.delay_seconds {
            self.counters.increment(Counter::ShedCommands);
            return Err(WORKER_OVERLOADED);
        }
        Ok(())
    }

    /// Returns the deadline of a commit with `header`, or refuses it. It is refused as by
    /// [`Self::admit_new_work`], or if it has spent half of its timeout in its connection's backlog.
    fn admit_commit(
        &mut self,
        request_bytes: usize,
        header: &CommitHeader<'_>,
    ) -> Result<Deadline> {
        self.check_commit_order(header.id)?;
        let timeout = header.timeout;
        let duration = timeout.unwrap_or(DEFAULT_TIMEOUT);
        self.admit_new_work(duration, COMMIT_DELAY_FACTOR)?;
        let Some(backlog) = self.commit_backlog.as_mut().filter(|_| self.tag.is_none()) else {
            return Ok(self.get_arrival_time() + duration);
        };
        let Some(start) = backlog.admit_commit(request_bytes, timeout, Instant::now()) else {
            self.counters.increment(Counter::ShedCommands);
            return Err(WORKER_OVERLOADED);
        };
        Ok(Deadline::from(start) + duration)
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
        let (tag, name) = match arguments.take_command() {
            Ok(Some(command)) => command,
            Ok(None) => return Admission::Accepted,
            // The client could not match the error with a request.
            Err(error) => {
                self.queue_error(error, &mut scratch.output);
                return Admission::Quit;
            }
        };
        let class = match () {
            () if self.state.is_inside_multi => Class::Other,
            () if name.eq_ignore_ascii_case(b"PAGE.READ") => Class::Read,
            () if name.eq_ignore_ascii_case(b"TXN.COMMIT") => Class::Commit,
            () => Class::Other,
        };
        let running_class = if tag.is_some() { Class::Tagged } else { class };
        self.is_commit = is_commit_command(name);
        if !self.is_idle() && !self.try_overlap(running_class) {
            self.is_deep_pipeline |= [running_class, self.running_class] == [Class::Commit; 2];
            return Admission::Deferred;
        }
        (self.running_class, self.tag) = (running_class, tag);
        if class != Class::Read {
            scratch.auxiliary_request_count += usize::from(self.is_read_only());
            // The reads behind this command have not waited for the confirmation.
            self.confirmation.take_if(|confirmation| confirmation.has_failed());
        }
        let result = match class {
            Class::Read => {
                let page_count = self.port.compute.config().page_count;
                self.start_read(
                    |request| request.parse(arguments, page_count),
                    is_pipelined,
                    scratch,
                )
            }
            Class::Commit => self.start_commit(arguments, request_bytes, scratch),
            _ => self.start_other(name, arguments, request_bytes, scratch),
        };
        self.finish_offer(result, request_bytes, scratch)
    }

    /// Sends the error of the request that is being offered, and counts it unless it was deferred.
    #[inline]
    fn finish_offer(
        &mut self,
        result: Result<Admission>,
        request_bytes: usize,
        scratch: &mut Scratch,
    ) -> Admission {
        let admission = result.unwrap_or_else(|error| {
            self.queue_error(error, &mut scratch.output);
            Admission::Accepted
        });
        let tag = self.tag.take();
        if admission != Admission::Deferred {
            self.counters.increment(Counter::Commands);
            scratch.tagged_request_count += usize::from(tag.is_some());
            if let Some(backlog) = &mut self.commit_backlog {
                backlog.record_execution(request_bytes);
            }
        }
        admission
    }

    /// Returns whether a command of `class` may start behind the running ones. If so, reserves the
    /// room that its error needs if it is invalid.
    fn try_overlap(&mut self, class: Class) -> bool {
        match class {
            _ if class != self.running_class => false,
            Class::Tagged => true,
            Class::Other => false,
            Class::Read | Class::Commit => {
                self.ordered.len() < MAX_RUNNING_COMMANDS
                    && self.memory.running_bytes < MAX_RUNNING_BYTES
                    && self.memory.try_reserve(COMMAND_OVERHEAD_BYTES, self.is_commit)
                    && self.memory.try_reserve_waiting(COMMAND_OVERHEAD_BYTES, self.is_commit)
            }
        }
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
        if let Some(access) = self.state.handshake.get_access()
            && let Err(full) = permit.establish(PeerKind::for_client(access))
        {
            scratch.output.truncate(reply_start);
            scratch.output.put_line(b'-', &format!("{PORT_FULL} {full}"));
            return Admission::Quit;
        }
        admission
            .unwrap_or_else(|| self.offer_request(arguments, request_bytes, is_pipelined, scratch))
    }

    /// Sends `error`: at once if its request has a tag, and otherwise after the running commands.
    pub(crate) fn queue_error(&mut self, error: Error, output: &mut Vec<u8>) {
        if self.is_idle() || self.tag.is_some() {
            self.put_error(self.tag, &error, output);
        } else {
            self.push_command(0, async { Err(error) });
        }
    }

    /// Polls the running commands, and appends the replies that are next in order. Returns whether
    /// any command finished.
    #[inline]
    pub(crate) fn poll_replies(&mut self, context: &mut Context<'_>, output: &mut Vec<u8>) -> bool {
        let mut has_finished = false;
        if !self.latest_reads.is_empty() {
            self.confirm_latest_reads();
        }
        let mut now = None;
        while let Poll::Ready(Some(completion)) = self.poll_next(context) {
            let Completion { result, bytes, tag, start, waits, is_loading_read } = completion;
            self.loading_read_count -= usize::from(is_loading_read);
            let has_failed = result.is_err();
            match result {
                Ok(Outcome::Read(mut request, data))
                    if tag.is_none()
                        && data.lsn < self.state.session_lsn
                        && request.repeat_lsn.is_none()
                        && !matches!(request.position, Position::At(_)) =>
                {
                    // Rule 3. A newer LSN than this one would invalidate every later read too.
                    request.repeat_lsn = Some(self.state.session_lsn);
                    self.counters.increment(Counter::RepeatedReads);
                    let read = execute_read(request, self.port, Deadline::now());
                    self.ordered.push_front(box_command(read, bytes, tag, start, false));
                    continue;
                }
                Ok(Outcome::Read(request, data)) => self.put_read(tag, &request, &data, output),
                Ok(Outcome::Commit(lsn)) => {
                    self.counters.increment(Counter::AcknowledgedCommits);
                    if tag.is_none() {
                        self.state.redirects = RedirectState::Committed;
                    }
                    self.put_commit(tag, lsn, output);
                }
                Ok(Outcome::ForwardedCommit(lsn)) => self.put_commit(tag, lsn, output),
                Ok(Outcome::UnansweredCommit(id, error, late_reply)) => {
                    if tag.is_none() {
                        let is_first = self.state.unanswered_commit_id.replace(id).is_none();
                        self.late_reply = is_first.then_some(late_reply);
                    }
                    self.put_error(tag, &error, output);
                }
                Ok(Outcome::LateReply(has_arrived)) => {
                    self.state.unanswered_commit_id.take_if(|_| has_arrived);
                }
                Ok(Outcome::Encoded(reply)) => {
                    put_tag(tag, output);
                    output.extend(reply);
                }
                Ok(Outcome::LatestReads(reads, end_lsn)) => {
                    self.run_latest_reads(reads, end_lsn, output);
                }
                Ok(Outcome::LogEnd(result)) => {
                    if let Some(confirmation) = &mut self.confirmation {
                        confirmation.set_result(result);
                    }
                }
                Err(error) => self.put_error(tag, &error, output),
            }
            if let Some(start) = start {
                self.record_replies(
                    start,
                    1,
                    waits,
                    has_failed,
                    *now.get_or_insert_with(Instant::now),
                );
            }
            self.memory.running_bytes -= bytes;
            has_finished = true;
        }
        has_finished
    }

    #[inline]
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Option<Completion<'a>>> {
        match (self.tagged.is_empty(), self.ordered.is_empty()) {
            (false, _) => self.tagged.poll_next_unpin(context),
            (true, false) => self.ordered.poll_next_unpin(context),
            (true, true) => Poll::Ready(None),
        }
    }

    #[inline]
    fn put_read(
        &mut self,
        tag: Option<u64>,
        request: &ReadRequest,
        data: &ReadData,
        output: &mut Vec<u8>,
    ) {
        self.state.session_lsn = self.state.session_lsn.max(data.lsn);
        put_tag(tag, output);
        request.encode_reply(data, output);
    }

    #[inline]
    fn put_commit(&mut self, tag: Option<u64>, lsn: Lsn, output: &mut Vec<u8>) {
        self.record_commit_outcome(tag, lsn);
        put_tag(tag, output);
        output.put_integer(lsn.0);
    }

    /// Records that a commit has succeeded or conflicted at `lsn`.
    #[inline]
    fn record_commit_outcome(&mut self, tag: Option<u64>, lsn: Lsn) {
        self.state.session_lsn = self.state.session_lsn.max(lsn);
        if tag.is_none() {
            // `check_commit_order` has admitted no other id.
            self.state.unanswered_commit_id = None;
        }
    }

    fn put_error(&mut self, tag: Option<u64>, error: &Error, output: &mut Vec<u8>) {
        if let Error::Diverged(reason) = error {
            // Only this node is of the old history, so the client should try another.
            let text = format!("the log has another history, as after a restore: {reason}");
            return self.put_error(tag, &Error::Unavailable(text), output);
        }
        if let Error::Conflict { lsn, .. } = *error {
            self.record_commit_outcome(tag, lsn);
        }
        if tag.is_none() && matches!(error, Error::ReadOnly { .. }) {
            self.state.redirects.record_redirect(Instant::now());
        }
        self.counters.count_error(error);
        put_tag(tag, output);
        output.put_error(error);
    }
}

#[inline]
fn is_commit_command(name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(b"TXN.COMMIT") || name.eq_ignore_ascii_case(b"PRIMARY")
}

/// Appends what precedes the reply to a request with `tag`.
#[inline]
fn put_tag(tag: Option<u64>, output: &mut Vec<u8>) {
    if let Some(tag) = tag {
        output.put_array_header(2);
        output.put_integer(tag);
    }
}
