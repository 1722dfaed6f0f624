//! The reads in progress on one link, and when each is abandoned for the page service. It does no I/O.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use porthold_cache::PageCopy;
use porthold_core::{PageRequest, Priority, Sink};
use porthold_protocol::frame::{begin_frame, end_frame};
use porthold_protocol::peer_reads::{MAX_FRAME_MESSAGES, PeerRequest, PeerRequestHeader};
use tokio::time::Instant;

/// A peer that has acknowledged a read gets this many hedge delays to fetch the page: one for the fetch, and
/// the one that any slow peer may cost.
const FETCH_HEDGE_DELAYS: u32 = 2;
/// While a read waits for the congestion of the page service to end, it is checked at this interval.
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the ids from the oldest read in progress to the newest.
const MAX_LENGTH: usize = 4096;

pub(crate) struct Read {
    pub request: PageRequest,
    may_fetch: bool,
    pub sink: Arc<dyn Sink<Option<PageCopy>>>,
    pub tag: u64,
    started_at: Instant,
    /// Whether `started_at` has been moved to the end of a pause of this thread, which happens at most once.
    is_restarted: bool,
}

impl Read {
    pub fn new(
        request: PageRequest,
        may_fetch: bool,
        sink: Arc<dyn Sink<Option<PageCopy>>>,
        tag: u64,
    ) -> Self {
        Self { request, may_fetch, sink, tag, started_at: Instant::now(), is_restarted: false }
    }
}

/// A frame that has not been acknowledged.
pub(crate) struct SentFrame {
    pub sent_at: Instant,
    pub is_probe: bool,
    /// The id after that of its last read.
    end_id: u64,
}

/// How long the reads of one priority wait.
#[derive(Clone, Copy)]
pub(crate) struct WaitLimits {
    /// For an acknowledgement.
    pub hedge_delay: Duration,
    /// Whether the page service is congested. That explains a slow fetch of the peer, and a second fetch would
    /// add to it (invariant 14), so an acknowledged read then waits until its deadline.
    pub is_congested: bool,
}

/// What a check of the deadlines found.
#[derive(Default)]
pub(crate) struct Expiry {
    /// The reads that were abandoned after a wait.
    pub late_reads: Vec<Read>,
    /// The reads that a stuck peer has missed.
    pub missed_reads: Vec<Read>,
    /// Whether the peer has acknowledged nothing for a hedge delay, although it should have.
    pub is_peer_silent: bool,
    /// Whether a fetch of the peer is late, although the page service is not congested.
    pub is_peer_stuck: bool,
    /// When to check the other reads again.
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
    first_sent_at: Option<Instant>,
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
        let clock = now - *self.first_sent_at.get_or_insert(now);
        PeerRequestHeader { clock_micros: clock.as_micros() as u64 }.encode(output);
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

    /// Makes the reads wait anew from `now`, because their peer may have been paused with this thread.
    pub fn restart_waits(&mut self, now: Instant) {
        for read in self.reads.iter_mut().flatten().filter(|read| !read.is_restarted) {
            (read.started_at, read.is_restarted) = (now, true);
        }
    }

    /// Removes the reads whose time has passed. No read waits for a fetch of a peer that `is_stuck`.
    pub fn take_expired_reads(
        &mut self,
        now: Instant,
        is_stuck: bool,
        mut get_limits: impl FnMut(&PageRequest) -> WaitLimits,
    ) -> Expiry {
        let mut expiry = Expiry::default();
        for (id, slot) in (self.first_id..).zip(&mut self.reads) {
            let Some(read) = slot else { continue };
            let WaitLimits { hedge_delay, is_congested } = get_limits(&read.request);
            let mut deadline = read.request.deadline;
            if id >= self.first_unacknowledged_id {
                // A wide read takes several frames, which the peer acknowledges in turn.
                let waiting_since = self.acknowledged_at.unwrap_or(read.started_at);
                let silence_deadline = waiting_since.max(read.started_at) + hedge_delay;
                expiry.is_peer_silent |= now >= silence_deadline;
                deadline = deadline.min(silence_deadline);
            } else if !is_congested {
                if is_stuck && read.request.priority != Priority::Prefetch {
                    expiry.missed_reads.extend(slot.take());
                    continue;
                }
                let fetch_deadline = read.started_at + FETCH_HEDGE_DELAYS * hedge_delay;
                expiry.is_peer_stuck |= now >= fetch_deadline;
                deadline = deadline.min(fetch_deadline);
            }
            if now >= deadline {
                expiry.late_reads.extend(slot.take());
            } else {
                let next_check = expiry.next_check.unwrap_or(now + MAX_CHECK_INTERVAL);
                expiry.next_check = Some(next_check.min(deadline));
            }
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
