//! Moves bytes between one socket and its session, within the buffer limits.

use std::io;
use std::os::fd::RawFd;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use mio::event::Event;
use porthold_cache::prefetch_line;
use porthold_protocol::resp::{MAX_SMALL_REQUEST_BYTES, RequestParser};

use crate::limits::Limits;
use crate::queue_delay::{Backlog, RoundTimer};
use crate::session::{Admission, BUFFERS_EXHAUSTED, Scratch, Session, SessionState};
use crate::socket::Socket;

/// The most input that one turn executes, which bounds how long it delays other connections.
pub(crate) const RECEIVE_BYTES: usize = 32 << 10;
/// The most input of a backlog that is buffered ahead of its execution. Left in the socket, most of it
/// would queue at the sender, where its wait cannot be measured.
const MAX_BACKLOG_BYTES: usize = 4 << 20;
/// A turn executes no further request once it has produced this much.
pub(crate) const TURN_OUTPUT_BYTES: usize = 256 << 10;
/// Nor does it once the read-only token has sent this many requests other than reads.
/// One of a few bytes, such as `INFO`, can take as long as a hundred reads.
const MAX_AUXILIARY_REQUESTS: usize = 8;
/// A client that transfers less than this within the stall timeout has stalled.
const MIN_PROGRESS_BYTES: usize = 64 << 10;
/// A connection is closed after this much output without a token: about 130 refusals.
const MAX_UNAUTHENTICATED_REPLY_BYTES: usize = 8 << 10;
/// What the kernel may queue for the read-only token, in each direction.
const MAX_READER_QUEUE_BYTES: u32 = 128 << 10;
/// What an idle connection is charged: its state, its keys and [`MIN_BUFFER_BYTES`].
const IDLE_CONNECTION_BYTES: usize = 8 << 10;
/// The capacity that an empty buffer may keep on a loop with many connections. Charges change in these
/// steps, so that small requests never touch the port's ledger.
const MIN_BUFFER_BYTES: usize = 4 << 10;
/// Above this, a queue of replies has at most a quarter of spare capacity. Admission counts only their
/// length, so a charge for more would evict clients whose reads were admitted.
const LARGE_OUTPUT_BYTES: usize = 128 << 10;

/// A first-in, first-out buffer whose capacity follows its length. That is a power of two, since an
/// allocator keeps partly used pages for each size. Large output has four sizes for each power.
#[derive(Debug, Default)]
struct ByteQueue {
    bytes: Vec<u8>,
    start: usize,
    /// Whether [`LARGE_OUTPUT_BYTES`] applies.
    is_output: bool,
}

impl ByteQueue {
    fn as_slice(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    fn compute_capacity(&self, length: usize) -> usize {
        if self.is_output && length > LARGE_OUTPUT_BYTES {
            length.next_multiple_of(length.next_power_of_two() / 8)
        } else {
            length.next_power_of_two()
        }
    }

    #[inline]
    fn append_bytes(&mut self, bytes: &[u8]) {
        let length = self.bytes.len();
        if length + bytes.len() > self.bytes.capacity() {
            self.bytes.reserve_exact(self.compute_capacity(length + bytes.len()) - length);
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Returns the capacity that is unused after `added_bytes` are appended.
    fn measure_spare_capacity(&self, added_bytes: usize) -> usize {
        let length = self.bytes.len() + added_bytes;
        self.bytes.capacity().max(self.compute_capacity(length)) - length
    }

    #[inline]
    fn consume(&mut self, length: usize) {
        self.start += length;
        // Moving no more than was consumed keeps the total cost linear.
        if self.start > 0 && 2 * self.start >= self.bytes.len() {
            if self.is_output && self.bytes.capacity() > LARGE_OUTPUT_BYTES {
                let old_bytes = std::mem::take(&mut self.bytes);
                self.append_bytes(&old_bytes[self.start..]);
            } else {
                self.bytes.drain(..self.start);
            }
            self.start = 0;
            self.free_spare_capacity(RECEIVE_BYTES);
        }
    }

    /// Keeps a capacity of up to `kept_bytes`. An allocator may not release any memory when a block
    /// shrinks by half, so it shrinks by more.
    #[inline]
    fn free_spare_capacity(&mut self, kept_bytes: usize) {
        let (length, capacity) = (self.bytes.len(), self.bytes.capacity());
        if capacity > kept_bytes && length == 0 {
            self.bytes = Vec::new();
        } else if capacity > kept_bytes && length <= capacity / 4 {
            self.bytes.shrink_to(length.next_power_of_two());
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Requests are executed.
    Open,
    /// The running commands are answered, and further input is discarded.
    Closing,
    /// Everything is sent. Closing with unread input would reset the connection, which can
    /// destroy the last replies, so input is discarded until the client closes.
    Lingering,
}

/// What the earlier steps of a turn did.
#[derive(Clone, Copy, Debug, Default)]
struct Turn {
    has_input_room: bool,
    has_progressed: bool,
}

/// One client. A turn does a bounded amount of its work in three steps, between which the loop
/// serves other connections: [`Self::start_turn`], [`Self::execute_turn`] and [`Self::finish_turn`].
pub(crate) struct Connection<'a> {
    socket: Socket,
    session: Session<'a>,
    limits: &'a Limits,
    waker: Waker,
    is_scheduled: bool,
    turn: Turn,
    /// The CPU that delivers its packets, which for a local client is the client's own.
    pub(crate) incoming_cpu: u16,
    /// Wraps. Each time that it is 1, `incoming_cpu` is read again.
    receive_count: u8,
    /// A copy of the permit's state, which saves each request a cache miss.
    is_established: bool,
    parser: RequestParser,
    input: ByteQueue,
    /// Replies that the socket has not accepted. No request starts until it is empty.
    unsent: ByteQueue,
    phase: Phase,
    /// False once the parser has asked for more input, until that arrives.
    may_have_request: bool,
    has_input_ended: bool,
    /// Whether the last turn left no command, so that the next input has waited behind none.
    was_idle: bool,
    backlog: Option<Backlog>,
    progress_bytes: usize,
    stalled_duration: Duration,
    /// What the connection's account has beyond [`IDLE_CONNECTION_BYTES`]. `None` before the first turn.
    charged_bytes: Option<usize>,
    unauthenticated_reply_bytes: usize,
}

impl<'a> Connection<'a> {
    /// `waker` schedules another turn.
    pub(crate) fn new(
        socket: Socket,
        session: Session<'a>,
        limits: &'a Limits,
        waker: Waker,
    ) -> Self {
        Self {
            is_established: socket.permit.is_established(),
            socket,
            session,
            limits,
            waker,
            is_scheduled: false,
            turn: Turn::default(),
            incoming_cpu: 0,
            receive_count: 0,
            parser: RequestParser::default(),
            input: ByteQueue::default(),
            unsent: ByteQueue { is_output: true, ..ByteQueue::default() },
            phase: Phase::Open,
            may_have_request: false,
            has_input_ended: false,
            was_idle: true,
            backlog: None,
            progress_bytes: 0,
            stalled_duration: Duration::ZERO,
            charged_bytes: None,
            unauthenticated_reply_bytes: 0,
        }
    }

    /// Records `event`, and returns false if a turn is already scheduled.
    pub(crate) fn schedule_turn(&mut self, event: Option<&Event>) -> bool {
        if let Some(event) = event {
            self.socket.handle_event(event);
        }
        !std::mem::replace(&mut self.is_scheduled, true)
    }

    /// Returns whether the client has the read-only token, or has sent a request without any.
    #[inline]
    pub(crate) fn is_untrusted(&self) -> bool {
        self.session.is_read_only() || !self.is_established && self.unauthenticated_reply_bytes > 0
    }

    /// Returns whether the port's memory limits have evicted it. If not, that will wake it.
    pub(crate) fn check_eviction(&self) -> bool {
        let account = self.socket.permit.get_memory_account();
        account.poll_closed(&mut Context::from_waker(&self.waker)).is_ready()
    }

    /// Returns whether a turn could only send the replies of tagged reads that have missed.
    pub(crate) fn has_only_miss_replies(&self) -> bool {
        self.phase == Phase::Open
            && self.session.has_only_loading_reads()
            && !(self.may_have_request || self.socket.is_readable())
    }

    /// Executes no further request, and closes once the running ones are answered.
    pub(crate) fn start_closing(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::Closing;
            (self.input, self.parser) = Default::default();
            self.waker.wake_by_ref();
        }
    }

    /// Returns whether the connection holds no request, reply or unread input.
    pub(crate) fn is_between_requests(&self) -> bool {
        self.phase == Phase::Open
            && self.session.is_idle()
            && self.is_established
            && self.input.is_empty()
            && self.unsent.is_empty()
            && self.socket.is_flushed()
            && !(self.socket.is_readable() || self.has_input_ended)
    }

    /// Takes apart a connection that [is between requests](Self::is_between_requests).
    pub(crate) fn into_parts(self) -> (Socket, SessionState) {
        (self.socket, self.session.into_state())
    }

    /// Returns whether every reply has reached the kernel, and no more will follow.
    fn is_lingering(&self) -> bool {
        self.phase == Phase::Lingering
    }

    /// Returns whether every reply has reached the client's machine, and no more will follow. Input
    /// that arrives after the close then resets the connection without destroying a reply.
    pub(crate) fn has_delivered_replies(&self) -> bool {
        self.is_lingering() && !self.socket.has_undelivered_output()
    }

    /// Returns whether the node no longer accepts the client's token.
    pub(crate) fn is_revoked(&self) -> bool {
        self.socket.permit.get_grant().is_revoked()
    }

    /// Returns whether reads hold shared buffers for a client that has closed its side. Most such clients
    /// have left, which shows only when a reply is sent.
    pub(crate) fn has_abandoned_reads(&self) -> bool {
        self.socket.has_peer_closed()
            && self.session.has_ordered_reads()
            && self.session.memory.uses_shared_buffers()
    }

    /// Returns whether the last turn could not receive. No event shows that the budget has room again.
    pub(crate) fn lacks_input_room(&self) -> bool {
        !self.turn.has_input_room
    }

    pub(crate) fn request_turn(&self) {
        self.waker.wake_by_ref();
    }

    /// Frees the capacity that later requests would reuse, and that no budget counts.
    fn free_spare_capacity(&mut self) {
        self.input.free_spare_capacity(MIN_BUFFER_BYTES);
        self.unsent.free_spare_capacity(MIN_BUFFER_BYTES);
        if self.parser.is_between_requests() && self.parser.measure_memory() >= MIN_BUFFER_BYTES {
            self.parser = RequestParser::default();
        }
    }

    /// Records that `elapsed` has passed, and returns whether the client has stalled.
    ///
    /// An idle client, and one that stays within its private buffers, never stalls.
    pub(crate) fn check_stall(&mut self, elapsed: Duration) -> bool {
        let is_waiting_for_client = self.session.is_idle() || !self.unsent.is_empty();
        let is_suspect = self.socket.has_peer_closed()
            || is_waiting_for_client
                && (self.phase == Phase::Closing || self.session.memory.uses_shared_buffers());
        if self.is_lingering() || is_suspect && self.progress_bytes < MIN_PROGRESS_BYTES {
            self.stalled_duration += elapsed;
        } else {
            (self.stalled_duration, self.progress_bytes) = (Duration::ZERO, 0);
        }
        self.stalled_duration > self.limits.stall_timeout
    }

    /// Starts loading the connection's state. With hundreds of connections, the kernel's work on
    /// the others has evicted it from the CPU cache.
    #[inline]
    pub(crate) fn prefetch_state(&self) {
        for offset in (0..size_of::<Self>()).step_by(64) {
            prefetch_line(std::ptr::from_ref(self).wrapping_byte_add(offset));
        }
    }

    /// Returns the descriptor from which the loop may receive `buffer_length` bytes for this turn.
    pub(crate) fn prepare_receive(&mut self, buffer_length: usize) -> Option<RawFd> {
        prefetch_line(self.input.bytes.as_ptr());
        // The rest of a long request or pipeline is received in larger parts.
        let descriptor = self.socket.get_plain_descriptor().filter(|_| self.input.is_empty());
        descriptor.filter(|_| self.needs_input() && self.try_reserve_input(buffer_length))
    }

    /// Takes the first `length` bytes of `buffer`, which the loop has received.
    pub(crate) fn finish_receive(&mut self, buffer: &[u8], length: usize) {
        self.socket.record_read(length, buffer.len());
        self.append_input(&buffer[..length]);
    }

    /// Returns the descriptor to which the loop may send this turn's output.
    pub(crate) fn prepare_send(&self) -> Option<RawFd> {
        self.socket.get_plain_descriptor().filter(|_| self.unsent.is_empty())
    }

    /// Sends earlier replies, and receives input. It may be repeated before the turn continues.
    pub(crate) fn start_turn(&mut self, receive_buffer: &mut [u8]) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let length = self.socket.send(self.unsent.as_slice())?;
            self.unsent.consume(length);
            self.progress_bytes += length;
            self.update_reservation();
        }
        self.turn.has_input_room = !self.needs_input() || self.receive_input(receive_buffer)?;
        // It leaves room for the replies.
        while self.can_read_ahead() && self.session.memory.try_reserve(2 * TURN_OUTPUT_BYTES, false)
        {
            self.receive_input(receive_buffer)?;
        }
        Ok(())
    }

    /// Executes requests and polls the running commands. Their replies replace `scratch.output`.
    pub(crate) fn execute_turn(
        &mut self,
        round_timer: &mut RoundTimer,
        now: Instant,
        scratch: &mut Scratch,
    ) {
        self.is_scheduled = false;
        scratch.output.clear();
        scratch.tagged_request_count = 0;
        scratch.auxiliary_request_count = 0;
        if !self.turn.has_input_room && self.session.is_idle() && self.unsent.is_empty() {
            // The incomplete request can neither finish nor be skipped.
            self.session.queue_error(BUFFERS_EXHAUSTED, &mut scratch.output);
            self.start_closing();
        }
        self.record_arrival(round_timer, now);

        // Commands are polled even if the client does not read: others may be waiting for them.
        self.session.poll_replies(&mut Context::from_waker(&self.waker), &mut scratch.output);
        let can_execute = self.phase == Phase::Open && self.unsent.is_empty();
        let has_executed = can_execute && self.execute_requests(scratch);
        let mut context = Context::from_waker(&self.waker);
        let has_finished = self.session.poll_replies(&mut context, &mut scratch.output);
        self.turn.has_progressed = has_executed || has_finished || !scratch.output.is_empty();
    }

    /// Records that the turn ended at `now`.
    #[inline]
    pub(crate) fn record_latencies(&mut self, now: Instant) {
        self.session.record_immediate_reads(now);
    }

    /// Sends the turn's `output` after its first `sent_length` bytes, and returns whether the
    /// connection stays open. `keeps_capacity` says whether its buffers may stay larger than needed.
    pub(crate) fn finish_turn(
        &mut self,
        output: &[u8],
        sent_length: usize,
        keeps_capacity: bool,
    ) -> io::Result<bool> {
        let mut length = sent_length;
        if self.unsent.is_empty() {
            length += self.socket.send(&output[length..])?;
        }
        self.progress_bytes += length;
        if !keeps_capacity {
            self.free_spare_capacity();
        }
        if self.session.measure_spare_queue() >= MIN_BUFFER_BYTES {
            self.session.free_spare_queue();
        }
        let rest = &output[length..];
        self.session.memory.set_buffered_bytes(self.count_buffered_bytes() + rest.len());
        let is_charged = self.update_charge(rest.len())?;
        self.unsent.append_bytes(rest);
        // A wait for a client that does not read its replies is no backlog.
        let is_waiting = self.may_have_request && self.unsent.is_empty();
        let waiting_bytes = if is_waiting { self.input.as_slice().len() } else { 0 };
        self.session.update_commit_backlog(waiting_bytes);
        let has_peer_closed = self.has_input_ended || self.socket.has_peer_closed();
        if has_peer_closed {
            self.socket.permit.release_slot();
        }
        // After the turn's work, so that a request that has arrived is served or refused.
        if (!self.is_established || has_peer_closed || is_charged)
            && self.socket.permit.poll_eviction(&mut Context::from_waker(&self.waker)).is_ready()
        {
            return Ok(false);
        }

        let is_drained =
            self.session.is_idle() && self.unsent.is_empty() && self.socket.is_flushed();
        if is_drained
            && self.has_input_ended
            && (self.phase != Phase::Open || !self.may_have_request)
        {
            if !self.socket.has_untrusted_output() {
                return Ok(false);
            }
            // The acknowledgement of the shutdown causes an event.
            self.start_closing();
        }
        if is_drained && self.phase == Phase::Closing {
            self.socket.shut_down_writes()?;
            self.phase = Phase::Lingering;
        }
        // Without progress in this turn, only an event or a finished command can change anything.
        let Turn { has_input_room, has_progressed } = self.turn;
        let can_resume = has_progressed && self.phase == Phase::Open && self.unsent.is_empty();
        let can_receive = (has_input_room || can_resume) && self.needs_input();
        if can_receive || can_resume && self.may_have_request {
            self.waker.wake_by_ref();
        }
        self.was_idle = is_drained && !self.may_have_request && !can_receive;
        self.session.is_deep_pipeline &= !self.was_idle;
        if self.was_idle && self.input.is_empty() && self.session.must_reconnect() {
            self.start_closing();
        }
        Ok(true)
    }

    /// Only tagged requests have their wait behind the connection's earlier ones in their arrival.
    #[inline]
    fn record_arrival(&mut self, round_timer: &mut RoundTimer, now: Instant) {
        let mut time = now;
        if self.was_idle
            && self.may_have_request
            && (self.receive_count == 1 || round_timer.may_have_old_input(now))
        {
            let age = self.socket.measure_input_age();
            time = now.min(Instant::now().checked_sub(age).unwrap_or(now));
        }
        let arrival = round_timer.record_arrival(time, now);
        let tagged_arrival =
            self.backlog.as_mut().map_or(arrival, |backlog| backlog.adjust_arrival(arrival, now));
        tagged_arrival.report_backlog(now);
        self.session.set_arrivals(arrival, tagged_arrival);
    }

    fn get_max_request_bytes(&self) -> usize {
        if self.session.is_authenticated() {
            self.limits.max_request_bytes
        } else {
            MAX_SMALL_REQUEST_BYTES
        }
    }

    fn needs_input(&self) -> bool {
        if self.has_input_ended || !self.socket.is_readable() {
            return false;
        }
        // redis-py writes a whole pipeline before it reads, so refusing input while its replies
        // are blocked would deadlock it.
        self.phase != Phase::Open
            || !self.may_have_request
            || !self.unsent.is_empty() && self.input.as_slice().len() < self.get_max_request_bytes()
    }

    fn can_read_ahead(&self) -> bool {
        // Running commits need the same memory, so many backlogs must not take it all.
        let has_commit_backlog =
            self.session.commit_backlog.is_some() && self.session.memory.has_spare_buffers();
        (self.session.is_tagged() || has_commit_backlog)
            && self.socket.is_readable()
            && (self.phase == Phase::Open && self.is_established && !self.has_input_ended)
            && self.input.as_slice().len() < MAX_BACKLOG_BYTES
    }

    #[inline]
    fn try_reserve_input(&mut self, bytes: usize) -> bool {
        if self.session.memory.try_reserve(bytes, false) {
            return true;
        }
        let arguments = self.parser.get_parsed_arguments(self.input.as_slice());
        self.session.expects_commit(arguments) && self.session.memory.try_reserve(bytes, true)
    }

    /// Returns false if the buffer budget has no room for more input.
    fn receive_input(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        if self.phase == Phase::Open && !self.try_reserve_input(buffer.len()) {
            return Ok(false);
        }
        match self.socket.receive(buffer)? {
            Some(0) => self.has_input_ended = true,
            Some(length) => self.append_input(&buffer[..length]),
            None => {}
        }
        Ok(true)
    }

    fn append_input(&mut self, bytes: &[u8]) {
        if self.phase != Phase::Open {
            return;
        }
        self.input.append_bytes(bytes);
        self.progress_bytes += bytes.len();
        self.may_have_request = true;
        self.session.handle_new_input();
        self.update_reservation();
        self.receive_count = self.receive_count.wrapping_add(1);
        if self.receive_count == 1 {
            self.incoming_cpu = self.socket.read_incoming_cpu();
        }
    }

    /// Offers buffered requests to the session, and returns whether it took any.
    fn execute_requests(&mut self, scratch: &mut Scratch) -> bool {
        let mut offset = 0;
        while scratch.output.len() < TURN_OUTPUT_BYTES
            && offset <= RECEIVE_BYTES
            && scratch.auxiliary_request_count < MAX_AUXILIARY_REQUESTS
        {
            let max_request_bytes = self.get_max_request_bytes();
            let input = &self.input.as_slice()[offset..];
            if self.is_established && self.parser.is_between_requests() {
                let length = self.session.offer_packed_reads(input, max_request_bytes, scratch);
                offset += length;
                if length > 0 {
                    continue;
                }
            }
            let admission = match self.parser.parse_request(input, max_request_bytes) {
                Ok(None) => {
                    self.may_have_request = false;
                    break;
                }
                Ok(Some((arguments, length))) => {
                    let is_pipelined = length < input.len();
                    let admission = if self.is_established {
                        self.session.offer_request(arguments, length, is_pipelined, scratch)
                    } else {
                        let (permit, reply_start) = (&self.socket.permit, scratch.output.len());
                        let admission = self.session.offer_pending_request(
                            permit,
                            arguments,
                            length,
                            is_pipelined,
                            scratch,
                        );
                        let reply_bytes = scratch.output.len() - reply_start;
                        let stays_open = self.finish_pending_request(reply_bytes);
                        if self.session.is_read_only() {
                            // Its further requests belong in the other round.
                            scratch.auxiliary_request_count = MAX_AUXILIARY_REQUESTS;
                        }
                        if stays_open { admission } else { Admission::Quit }
                    };
                    if admission == Admission::Deferred {
                        break;
                    }
                    offset += length;
                    self.parser.reset();
                    admission
                }
                Err(error) => {
                    self.session.queue_error(error, &mut scratch.output);
                    Admission::Quit
                }
            };
            if admission == Admission::Quit {
                self.start_closing();
                return true;
            }
        }
        self.input.consume(offset);
        let buffered_bytes = self.input.as_slice().len();
        match &mut self.backlog {
            _ if !(self.may_have_request && self.session.is_tagged()) => self.backlog = None,
            Some(backlog) => backlog.record_turn(offset, buffered_bytes, Instant::now()),
            None => self.backlog = Some(Backlog::new(buffered_bytes, Instant::now())),
        }
        offset > 0
    }

    /// Records a request of a connection that was not established, and returns whether it stays open.
    #[cold]
    fn finish_pending_request(&mut self, reply_bytes: usize) -> bool {
        self.is_established = self.socket.permit.is_established();
        if self.session.is_read_only() {
            self.socket.limit_queues(MAX_READER_QUEUE_BYTES);
        } else if !self.session.is_authenticated() {
            self.unauthenticated_reply_bytes += reply_bytes;
        }
        self.unauthenticated_reply_bytes <= MAX_UNAUTHENTICATED_REPLY_BYTES
    }

    #[inline]
    fn count_buffered_bytes(&self) -> usize {
        self.input.bytes.len() + self.unsent.bytes.len() + self.parser.measure_memory()
    }

    fn update_reservation(&mut self) {
        self.session.memory.set_buffered_bytes(self.count_buffered_bytes());
    }

    /// Charges the connection's account for what it keeps until its next turn, outside the shared
    /// buffers. Returns whether that exceeds an idle connection's, so that it may be evicted.
    #[inline]
    fn update_charge(&mut self, added_unsent_bytes: usize) -> io::Result<bool> {
        let mut bytes = self.session.memory.count_private_bytes()
            + self.session.measure_spare_queue()
            + self.socket.measure_buffers();
        let is_empty = self.input.is_empty() && self.unsent.is_empty() && added_unsent_bytes == 0;
        if !is_empty && self.is_untrusted() {
            bytes += self.input.measure_spare_capacity(0);
            bytes += self.unsent.measure_spare_capacity(added_unsent_bytes);
        }
        let bytes = bytes - bytes % MIN_BUFFER_BYTES;
        if self.charged_bytes.replace(bytes) != Some(bytes) {
            let result = self.socket.permit.resize_buffer_charge(IDLE_CONNECTION_BYTES + bytes);
            result.map_err(io::Error::other)?;
        }
        Ok(bytes > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_output_keeps_its_order_with_little_spare_capacity() {
        let reply: Vec<u8> = (0..9_000_000_u32).map(|index| (index % 251) as u8).collect();
        let mut queue = ByteQueue { is_output: true, ..ByteQueue::default() };
        reply.chunks(2_100_000).for_each(|chunk| queue.append_bytes(chunk));
        for chunk in reply.chunks(50_000) {
            let max_spare_bytes = LARGE_OUTPUT_BYTES.max(queue.bytes.len() / 4);
            assert!(queue.measure_spare_capacity(0) <= max_spare_bytes);
            assert!(queue.as_slice().starts_with(chunk));
            queue.consume(chunk.len());
        }
        assert_eq!(queue.bytes.capacity(), 0);
    }
}
