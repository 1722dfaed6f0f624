//! The node's end of one client's stream.
//!
//! The reply stream does all the work when the HTTP/2 task polls it, so a read that need not wait
//! crosses no task or channel. A client that stops reading stops its own requests and no other's.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use porthold_core::{Error, Lsn, PageId, Priority, Result};
use tokio::time::{Instant, Interval, MissedTickBehavior};
use tonic::{Status, Streaming};

use super::server::{Client, MAX_CLIENT_WAITERS, Shared, Started};
use porthold_net::DelayQueue;
use porthold_protocol::page_reads::{
    HEARTBEAT_INTERVAL, ReadReply, ReadRequest, compute_reply_checksum,
};
use porthold_protocol::wire::{self, encode_status};

/// Requests started or resumed in one poll, so that a burst does not delay the replies that are due.
const MAX_READS_PER_POLL: usize = 48;
/// A batch is sent once its payload reaches this size.
const BATCH_BYTES: usize = 256 << 10;
/// With this many requests not yet started, the session stops reading more.
const MAX_BACKLOG: usize = 65_536;
/// When requests arrive faster than one core serves them, those older than this are refused.
/// Otherwise the queue would grow until every reply came after its deadline.
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(20);
/// A shorter backlog is old only because the process was not running, and is served. So is one
/// burst of the widest read that a client port accepts.
const MIN_SHED_BACKLOG: usize = 4096;
/// With this many requests started and unanswered, more are refused. Waiters cannot fill it.
const MAX_UNANSWERED: usize = 2 * MAX_CLIENT_WAITERS;
/// A request with a later deadline times out after this long, and its client sends it again.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Session {
    shared: Arc<Shared>,
    client: Client,
    database: Bytes,
    inbound: Streaming<wire::PageReadBatch>,
    /// The requests not yet started, and when they arrived.
    backlog: VecDeque<(Instant, wire::PageRead)>,
    pending: FuturesUnordered<BoxFuture<'static, (wire::PageRead, Result<ReadReply>)>>,
    delayed: DelayQueue<wire::PageReply>,
    ready: Vec<wire::PageReply>,
    heartbeat: Interval,
    has_sent_since_heartbeat: bool,
}

impl Session {
    pub fn new(
        shared: Arc<Shared>,
        client: Client,
        inbound: Streaming<wire::PageReadBatch>,
    ) -> Result<Self> {
        let mut heartbeat = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            client,
            database: Bytes::copy_from_slice(&shared.database.0.to_le_bytes()),
            inbound,
            backlog: VecDeque::new(),
            pending: FuturesUnordered::new(),
            delayed: shared.delay.create_queue()?,
            ready: Vec::new(),
            heartbeat,
            has_sent_since_heartbeat: false,
            shared,
        })
    }

    /// Moves requests to the backlog, where their age is known. Returns `Ready` when the client has
    /// closed the stream or broken it.
    fn poll_inbound(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Status>> {
        while self.backlog.len() < MAX_BACKLOG {
            let Some(batch) = std::task::ready!(self.inbound.poll_next_unpin(context)?) else {
                return Poll::Ready(Ok(()));
            };
            if batch.database != self.database {
                let text = format!("this node holds database {}", self.shared.database);
                return Poll::Ready(Err(encode_status(Error::Invalid(text))));
            }
            let arrival = Instant::now();
            self.backlog.extend(batch.requests.into_iter().map(|message| (arrival, message)));
        }
        Poll::Pending
    }

    fn start_reads(&mut self) {
        let (progress, now) = (self.shared.gate.get_progress(), Instant::now());
        let mut started_count = 0;
        while started_count < MAX_READS_PER_POLL
            && let Some((arrival, message)) = self.backlog.pop_front()
        {
            let timeout = Duration::from_micros(message.timeout_micros).min(MAX_TIMEOUT);
            let request = ReadRequest {
                page: PageId(message.page),
                need_lsn: Lsn(message.need_lsn),
                low_lsn: Lsn(message.low_lsn),
                high_lsn: Lsn(message.high_lsn),
                priority: message.priority().into(),
                deadline: arrival + timeout,
            };
            let is_behind =
                self.backlog.len() > MIN_SHED_BACKLOG && now - arrival > MAX_BACKLOG_AGE;
            if request.deadline <= now {
                self.queue_reply(message, Err(self.shared.report_timeout(&request)));
                continue;
            } else if (is_behind && request.priority != Priority::Commit)
                || self.pending.len() + self.delayed.len() >= MAX_UNANSWERED
            {
                self.queue_reply(message, Err(Error::Overloaded { retry_after_ms: 20 }));
                continue;
            }
            started_count += 1;
            match self.shared.start_read(&self.client, request, progress) {
                Started::Finished(outcome) => self.queue_reply(message, outcome),
                Started::Pending(read) => {
                    self.pending.push(read.map(move |outcome| (message, outcome)).boxed());
                }
            }
        }
    }

    fn poll_pending_reads(&mut self, context: &mut Context<'_>) {
        for _ in 0..MAX_READS_PER_POLL {
            match self.pending.poll_next_unpin(context) {
                Poll::Ready(Some((message, outcome))) => self.queue_reply(message, outcome),
                _ => return,
            }
        }
        context.waker().wake_by_ref();
    }

    /// Refusals skip the injected delay, which stands for the time to read a page.
    fn queue_reply(&mut self, request: wire::PageRead, outcome: Result<ReadReply>) {
        self.shared.count_outcome(&outcome);
        let (ReadReply { low_lsn, high_lsn, epoch_id, bytes }, error) = match outcome {
            Ok(reply) => (reply, None),
            Err(error) => (ReadReply::default(), Some(error.into())),
        };
        let mut reply = wire::PageReply {
            id: request.id,
            page: request.page,
            low_lsn: low_lsn.0,
            high_lsn: high_lsn.0,
            epoch_id: epoch_id.0,
            bytes,
            error,
            checksum: 0,
        };
        reply.checksum = compute_reply_checksum(self.shared.database, &reply);
        if reply.error.is_some() || self.shared.delay.is_zero() {
            self.ready.push(reply);
        } else {
            self.delayed.push(reply);
        }
    }
}

impl Stream for Session {
    type Item = Result<wire::PageReplyBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let session = &mut *self;
        if let Poll::Ready(outcome) = session.poll_inbound(context) {
            return Poll::Ready(outcome.err().map(Err));
        }
        session.start_reads();
        session.poll_pending_reads(context);
        let mut payload_bytes = 0;
        while payload_bytes < BATCH_BYTES
            && let Poll::Ready(reply) = session.delayed.poll_due(context)
        {
            payload_bytes += reply.bytes.len();
            session.ready.push(reply);
        }
        let mut is_heartbeat_due = false;
        while session.heartbeat.poll_tick(context).is_ready() {
            is_heartbeat_due |= !std::mem::take(&mut session.has_sent_since_heartbeat);
        }
        if session.ready.is_empty() && !is_heartbeat_due {
            if !session.backlog.is_empty() {
                context.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        session.has_sent_since_heartbeat = !session.ready.is_empty();
        let progress = session.shared.gate.get_progress().map(|progress| wire::ReadProgress {
            applied_lsn: progress.applied_lsn.0,
            durable_lsn: progress.durable_lsn.0,
        });
        Poll::Ready(Some(Ok(wire::PageReplyBatch {
            database: session.database.clone(),
            progress,
            replies: std::mem::take(&mut session.ready),
        })))
    }
}
