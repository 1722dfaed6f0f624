//! Starts each class of command: answers it at once, or adds it to the running ones.

use std::time::{Duration, Instant};

use futures::{FutureExt, TryFutureExt};
use porthold_compute::{Operation, PendingRead, Position};
use porthold_core::{Deadline, Error, Result};
use porthold_net::Access;
use porthold_protocol::resp::{Arguments, RespBuffer};

use super::latency::RequestStart;
use super::latest_reads::LatestRead;
use super::memory::COMMAND_OVERHEAD_BYTES;
use super::{Admission, BUFFERS_EXHAUSTED, Class, Outcome, Scratch, Session, box_command, put_tag};
use crate::arguments::{Keyword, TypedArguments, check_limit, reject_argument};
use crate::commit::{check_commit_token, parse_commit};
use crate::confirmation::Confirmation;
use crate::control::ControlCommand;
use crate::limits::MAX_OPERATIONS;
use crate::local_readers::ForwardedCommand;
use crate::metrics::{Counter, RequestKind};
use crate::port::PortState;
use crate::queue_delay::QUERY_DELAY_FACTOR;
use crate::read::{ReadData, ReadProgress, ReadRequest};
use crate::slow_log::SlowLogCommand;

/// An estimate of what a running commit holds for each argument, besides the argument's bytes. An
/// operation has four, and needs its parsed form, its slice and its entry in the overlay.
const COMMIT_ARGUMENT_BYTES: usize = 48;
const MULTI_REFUSAL: &str = "MULTI is not supported, and nothing was executed: TXN.COMMIT is \
    atomic by itself, so use a plain pipeline (in redis-py, transaction=False)";

impl<'a> Session<'a> {
    #[inline]
    pub(super) fn start_read(
        &mut self,
        parse_request: impl FnOnce(&mut ReadRequest) -> Result<()>,
        is_pipelined: bool,
        scratch: &mut Scratch,
    ) -> Result<Admission> {
        self.state.handshake.require_access(Access::ReadOnly)?;
        let Scratch { output, read_request: request, read_data, .. } = scratch;
        parse_request(request)?;
        // An `AT` read usually continues a query, whose earlier steps a refusal would waste.
        if !matches!(request.position, Position::At(_)) {
            self.admit_new_work(request.timeout, QUERY_DELAY_FACTOR)?;
        }
        let reply_bytes = request.estimate_reply_bytes();
        if !self.reserve_for_command(reply_bytes, output)? {
            return Ok(Admission::Deferred);
        }
        let (mut started_at, tag) = (None, self.tag);
        if request.position == Position::Latest && tag.is_none() {
            if let Some(confirmation) = &mut self.confirmation {
                (request.position, started_at) = confirmation.resolve_read()?;
            } else if is_pipelined && self.is_idle() {
                self.start_confirmation(request.timeout);
                return Ok(Admission::Deferred);
            }
        }
        if let (Position::Min(lsn), None) = (&mut request.position, tag) {
            self.port.compute.check_token(*lsn)?;
            // A resend can return an unconfirmed LSN, which every new snapshot exceeds.
            if !self.port.compute.is_token_unconfirmed(self.state.session_lsn) {
                *lsn = self.state.session_lsn.max(*lsn);
            }
        }
        let started_at = started_at.unwrap_or_else(|| self.get_arrival_time());
        // A read that has no memory to wait with fetches nothing.
        let may_wait = self.try_reserve_for_wait(reply_bytes);
        let progress = match self.can_reply() {
            true => request.start(&self.port.compute, read_data, may_wait.then_some(started_at))?,
            false => ReadProgress::NotStarted,
        };
        match progress {
            ReadProgress::Finished => {
                self.counters.increment(Counter::ImmediateReads);
                self.count_immediate_read(request, started_at);
                self.put_read(tag, request, read_data, output);
                return Ok(Admission::Accepted);
            }
            ReadProgress::Loading(read) => {
                let data = request.copy_data(read_data);
                self.push_loading_read(request.clone(), data, read, started_at);
            }
            ReadProgress::NotStarted
                if may_wait && tag.is_some() && request.position == Position::Latest =>
            {
                let request = request.clone();
                self.add_latest_read(LatestRead { tag, request, started_at, reply_bytes });
            }
            ReadProgress::NotStarted if self.check_reservation(may_wait, output)? => {
                self.push_unstarted_read(request.clone(), reply_bytes, started_at);
            }
            ReadProgress::NotStarted => return Ok(Admission::Deferred),
        }
        self.counters.increment(Counter::DeferredReads);
        Ok(Admission::Accepted)
    }

    pub(super) fn push_unstarted_read(
        &mut self,
        request: ReadRequest,
        reply_bytes: usize,
        started_at: Deadline,
    ) {
        let start = Some(self.describe_read(&request, started_at));
        self.push_request(reply_bytes, start, execute_read(request, self.port, started_at));
    }

    /// Adds a read whose `data` lacks the slices that `read` loads.
    pub(super) fn push_loading_read(
        &mut self,
        request: ReadRequest,
        data: ReadData,
        read: PendingRead,
        started_at: Deadline,
    ) {
        let compute = &self.port.compute;
        let start = Some(self.describe_read(&request, started_at));
        self.loading_read_count += 1;
        self.push_running_command(request.estimate_reply_bytes(), start, true, async move {
            let data = match data.finish_read(read).await {
                Err(error) if request.can_restart_after(&error, compute) => {
                    // Boxing the rare path keeps a read's future small.
                    Box::pin(request.execute(compute, started_at)).await
                }
                result => result,
            };
            Ok(Outcome::Read(request, data?))
        });
    }

    /// Rule 4. No other command starts until the confirmation has ended.
    fn start_confirmation(&mut self, timeout: Duration) {
        let (compute, started_at) = (&self.port.compute, self.get_arrival_time());
        self.confirmation = Some(Confirmation::new(started_at));
        self.running_class = Class::Other;
        self.push_command(0, async move {
            let snapshot = compute.snapshot(Position::Latest, started_at + timeout).await;
            Ok(Outcome::LogEnd(snapshot.map(|snapshot| snapshot.lsn())))
        });
    }

    pub(super) fn start_commit(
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
        let (transaction, deadline, token) =
            parse_commit(arguments, compute.config().page_count, |it| {
                self.admit_commit(request_bytes, it)
            })?;
        // The sequencer checks an unconfirmed token, once it has found no outcome of the id.
        if !compute.is_token_unconfirmed(token) {
            compute.check_token(token)?;
        }
        // A bulk load waits for its earlier commits instead of being refused for their queue. For
        // other clients the wait would only turn a refusal into a late reply.
        if self.is_deep_pipeline
            && !(self.can_reply() || compute.try_admit_next(&mut self.state.commit_order, deadline))
        {
            return Ok(Admission::Deferred);
        }
        self.counters.increment(Counter::Commits);
        if let Some(backlog) = &mut self.commit_backlog {
            backlog.record_start(transaction.operations.len(), request_bytes, Instant::now());
        }
        let page = transaction.operations.first().map(Operation::get_first_page);
        let start = Some(self.describe_start(RequestKind::Commit, page, self.get_arrival_time()));
        let finish_commit =
            move |result| check_commit_token(compute, token, result).map(Outcome::Commit);
        if self.tag.is_some() {
            let commit = compute.commit_with_token(transaction, token, deadline);
            self.push_request(commit_bytes, start, commit.map(finish_commit));
        } else {
            let order = &mut self.state.commit_order;
            let commit = compute.commit_after_with_token(order, transaction, token, deadline);
            self.push_request(commit_bytes, start, commit.map(finish_commit));
        }
        Ok(Admission::Accepted)
    }

    pub(super) fn start_other(
        &mut self,
        name: &[u8],
        mut arguments: Arguments<'_>,
        request_bytes: usize,
        Scratch { output, .. }: &mut Scratch,
    ) -> Result<Admission> {
        let (port, reply_start) = (self.port, output.len());
        match Keyword::new(name).as_bytes() {
            b"QUIT" | b"MULTI" | b"AUTH" | b"HELLO" | b"TAG" if self.tag.is_some() => {
                return Err(reject_argument("command", name, "allowed after TAG"));
            }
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
            b"SLOWLOG" => {
                self.state.handshake.require_access(Access::ReadOnly)?;
                let command = SlowLogCommand::parse(arguments)?;
                if command == SlowLogCommand::Reset {
                    self.state.handshake.require_access(Access::ReadWrite)?;
                }
                if !self.reserve_for_command(command.get_max_reply_bytes(), output)? {
                    return Ok(Admission::Deferred);
                }
                port.slow_log.execute_command(command, output);
            }
            b"PRIMARY" => {
                self.state.handshake.require_access(Access::ReadWrite)?;
                // The client's batch holds a second copy.
                let bytes = 2 * request_bytes;
                if !self.reserve_for_command(bytes, output)?
                    || !self.reserve_for_wait(bytes, output)?
                {
                    return Ok(Admission::Deferred);
                }
                return self.start_forwarding(ForwardedCommand::parse(arguments)?, bytes);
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
                        let reply_bytes = command.get_max_reply_bytes();
                        if !self.reserve_for_command(reply_bytes, output)?
                            || !self.reserve_for_wait(reply_bytes, output)?
                        {
                            return Ok(Admission::Deferred);
                        }
                        let reply = command.execute(&port.compute);
                        self.push_command(reply_bytes, reply.map_ok(Outcome::Encoded));
                    }
                }
            }
        }
        self.memory.set_access(self.state.handshake.get_access());
        if self.tag.is_some() && output.len() > reply_start {
            let reply = output.split_off(reply_start);
            put_tag(self.tag, output);
            output.extend(reply);
        }
        Ok(Admission::Accepted)
    }

    /// Returns false if the command must wait for this connection's earlier ones to free `bytes`.
    #[inline]
    fn reserve_for_command(&mut self, bytes: usize, output: &[u8]) -> Result<bool> {
        let bytes = output.len() + bytes + COMMAND_OVERHEAD_BYTES;
        let is_reserved = self.memory.try_reserve(bytes, self.is_commit);
        self.check_reservation(is_reserved, output)
    }

    /// As [`Self::reserve_for_command`], for the further limit on a command that will wait.
    fn reserve_for_wait(&mut self, bytes: usize, output: &[u8]) -> Result<bool> {
        let is_reserved = self.try_reserve_for_wait(bytes);
        self.check_reservation(is_reserved, output)
    }

    #[inline]
    fn try_reserve_for_wait(&mut self, bytes: usize) -> bool {
        let bytes = bytes + COMMAND_OVERHEAD_BYTES;
        self.memory.try_reserve_waiting(bytes, self.is_commit)
            && (self.tag.is_none() || self.memory.try_reserve_headroom(bytes, self.is_commit))
    }

    /// Refuses a command that has no reservation, unless replies that precede its own can free some.
    #[inline]
    fn check_reservation(&self, is_reserved: bool, output: &[u8]) -> Result<bool> {
        if !is_reserved && self.can_reply() && output.is_empty() {
            return Err(BUFFERS_EXHAUSTED);
        }
        Ok(is_reserved)
    }

    pub(super) fn push_command(
        &mut self,
        bytes: usize,
        command: impl Future<Output = Result<Outcome<'a>>> + Send + 'a,
    ) {
        self.push_request(bytes, None, command);
    }

    /// As [`Self::push_command`]. With `start`, the command's latency is measured.
    fn push_request(
        &mut self,
        bytes: usize,
        start: Option<RequestStart>,
        command: impl Future<Output = Result<Outcome<'a>>> + Send + 'a,
    ) {
        self.push_running_command(bytes, start, false, command);
    }

    fn push_running_command(
        &mut self,
        bytes: usize,
        start: Option<RequestStart>,
        is_loading_read: bool,
        command: impl Future<Output = Result<Outcome<'a>>> + Send + 'a,
    ) {
        let (bytes, tag) = (bytes + COMMAND_OVERHEAD_BYTES, self.tag);
        self.memory.running_bytes += bytes;
        let command = box_command(command, bytes, tag, start, is_loading_read);
        match tag {
            Some(_) => self.tagged.push(command),
            None => {
                self.ordered.push_back(command);
                self.max_ordered_count = self.max_ordered_count.max(self.ordered.len());
            }
        }
    }
}

pub(super) async fn execute_read(
    request: ReadRequest,
    port: &PortState,
    started_at: Deadline,
) -> Result<Outcome<'_>> {
    let data = request.execute(&port.compute, started_at).await?;
    Ok(Outcome::Read(request, data))
}
