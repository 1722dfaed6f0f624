//! The reads in progress on one link, and when each is abandoned for the page service. It does no I/O.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use porthold_cache::PageCopy;
use porthold_core::{PageRequest, Priority, Sink};
use porthold_protocol::frame::{begin_frame, end_frame};
use porthold_protocol::peer_reads::{MAX_FRAME_MESSAGES, PeerRequest};
use tokio::time::Instant;

/// The hedge delay is the time of a fetch, and at least this. Most shorter silences are a scheduler's, and end
/// before a fetch would.
pub(crate) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(5);
/// No query waits for a prefetch, so it is not worth a second fetch.
const MIN_PREFETCH_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A peer that has acknowledged a read gets this many hedge delays to fetch the page, which is enough for
/// almost every fetch. From then on it must answer probes.
const FETCH_HEDGE_DELAYS: u32 = 2;
/// The longest wait for a peer that answers them. Its fetch is then probably slow because the page service is,
/// and a second one would add to that load (invariant 14).
const MAX_HEDGE_DELAYS: u32 = 20;
/// Bounds the ids from the oldest read in progress to the newest.
const MAX_LENGTH: usize = 4096;

pub(crate) struct Read {
    pub request: PageRequest,
    may_fetch: bool,
    pub sink: Arc<dyn Sink<Option<PageCopy>>>,
    pub tag: u64,
    started_at: Instant,
}

impl Read {
    pub fn new(
        request: PageRequest,
        may_fetch: bool,
        sink: Arc<dyn Sink<Option<PageCopy>>>,
        tag: u64,
    ) -> Self {
        Self { request, may_fetch, sink, tag, started_at: Instant::now() }
    }

    fn get_hedge_delay(&self, fetch_time: Duration) -> Duration {
        let is_prefetch = self.request.priority == Priority::Prefetch;
        fetch_time.max(if is_prefetch { MIN_PREFETCH_HEDGE_DELAY } else { MIN_HEDGE_DELAY })
    }
}

/// A frame that has not been acknowledged.
pub(crate) struct SentFrame {
    pub sent_at: Instant,
    pub is_probe: bool,
    /// The id after that of its last read.
    end_id: u64,
}

/// What a check of the deadlines found.
#[derive(Default)]
pub(crate) struct Expiry {
    pub reads: Vec<Read>,
    /// Whether the peer has acknowledged nothing for a hedge delay, although it should have.
    pub is_peer_silent: bool,
    /// Whether only a probe can show that the peer is still working on the other reads.
    pub is_probe_due: bool,
    /// When to check those again.
    pub next_check: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct ReadQueue {
    /// By id, from `first_id`. The first is never `None`.
    reads: VecDeque<Option<Read>>,
    first_id: u64,
    first_unsent_id: u64,
    first_unacknowledged_id: u64,
    frames: VecDeque<SentFrame>,
    acknowledged_at: Option<Instant>,
}

impl ReadQueue {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.reads.len() >= MAX_LENGTH
    }

    fn get_end_id(&self) -> u64 {
        self.first_id + self.reads.len() as u64
    }

    pub fn has_unsent_reads(&self) -> bool {
        self.first_unsent_id.max(self.first_id) < self.get_end_id()
    }

    /// Returns when the oldest unacknowledged frame was sent.
    pub fn get_oldest_send_time(&self) -> Option<Instant> {
        self.frames.front().map(|frame| frame.sent_at)
    }

    pub fn add_read(&mut self, read: Read) {
        self.reads.push_back(Some(read));
    }

    /// Appends a frame of the next unsent reads to `output`. With none, the frame is a probe.
    pub fn encode_frame(&mut self, now: Instant, output: &mut BytesMut) {
        let offset = begin_frame(output);
        let start_id = self.first_unsent_id.max(self.first_id);
        let end_id = self.get_end_id().min(start_id + MAX_FRAME_MESSAGES as u64);
        for id in start_id..end_id {
            let Some(read) = &self.reads[(id - self.first_id) as usize] else { continue };
            let request = PeerRequest {
                id,
                page: read.request.page,
                min_lsn: read.request.not_modified_since,
                max_lsn: read.request.request_lsn,
                timeout: read.request.deadline - now,
                priority: read.request.priority,
                may_fetch: read.may_fetch,
            };
            request.encode(output);
        }
        end_frame(output, offset);
        self.first_unsent_id = end_id;
        self.frames.push_back(SentFrame { sent_at: now, is_probe: start_id == end_id, end_id });
    }

    /// Removes and returns the oldest unacknowledged frame.
    pub fn acknowledge_frame(&mut self, now: Instant) -> Option<SentFrame> {
        let frame = self.frames.pop_front()?;
        self.first_unacknowledged_id = frame.end_id;
        self.acknowledged_at = Some(now);
        Some(frame)
    }

    /// Removes the read `id`, unless it has ended.
    pub fn take_read(&mut self, id: u64) -> Option<Read> {
        let index = usize::try_from(id.checked_sub(self.first_id)?).ok()?;
        let read = self.reads.get_mut(index)?.take();
        self.drop_ended_reads();
        read
    }

    /// Removes every read, and forgets the frames of a connection that has ended.
    pub fn take_all_reads(&mut self) -> Vec<Read> {
        std::mem::take(self).reads.into_iter().flatten().collect()
    }

    /// Removes the reads whose time has passed, given how long `estimate_fetch_time` says that each would
    /// take without the peer.
    pub fn take_expired_reads(
        &mut self,
        now: Instant,
        mut estimate_fetch_time: impl FnMut(&PageRequest) -> Duration,
    ) -> Expiry {
        let mut expiry = Expiry::default();
        let oldest_send_time = self.get_oldest_send_time();
        for (id, slot) in (self.first_id..).zip(&mut self.reads) {
            let Some(read) = slot else { continue };
            let hedge_delay = read.get_hedge_delay(estimate_fetch_time(&read.request));
            let mut waiting_since = read.started_at;
            let mut is_probe_due = false;
            if id < self.first_unacknowledged_id {
                waiting_since += FETCH_HEDGE_DELAYS * hedge_delay;
                is_probe_due = oldest_send_time.is_none() && now >= waiting_since;
                waiting_since = waiting_since.max(oldest_send_time.unwrap_or(now));
            }
            // A wide read takes several frames, which the peer acknowledges in turn.
            waiting_since = waiting_since.max(self.acknowledged_at.unwrap_or(waiting_since));
            let silence_deadline = waiting_since + hedge_delay;
            let last_deadline =
                read.request.deadline.min(read.started_at + MAX_HEDGE_DELAYS * hedge_delay);
            let deadline = silence_deadline.min(last_deadline);
            if now >= deadline {
                expiry.is_peer_silent |= now >= silence_deadline;
                expiry.reads.extend(slot.take());
                continue;
            }
            expiry.is_probe_due |= is_probe_due;
            let check_at = if waiting_since > now { waiting_since.min(deadline) } else { deadline };
            expiry.next_check = Some(check_at.min(expiry.next_check.unwrap_or(check_at)));
        }
        self.drop_ended_reads();
        expiry
    }

    fn drop_ended_reads(&mut self) {
        while self.reads.pop_front_if(|read| read.is_none()).is_some() {
            self.first_id += 1;
        }
    }
}
