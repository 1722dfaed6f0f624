//! Serves the reads of one peer's connection.

use std::future::poll_fn;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use porthold_cache::{PendingRead, ReadOptions, Slice};
use porthold_compute::Position;
use porthold_core::{Error, Lineage, Lsn, PageImage, Priority, Result};
use porthold_protocol::frame::{begin_frame, end_frame};
use porthold_protocol::peer_reads::{
    ImageFields, MAX_FRAME_MESSAGES, PeerOutcome, PeerReply, PeerReplyHeader, PeerRequest,
    PeerRequestHeader,
};
use smallvec::SmallVec;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use crate::client::OWNER_SOURCE_NAME;
use crate::link::IDLE_TIMEOUT;
use crate::network::PeerConnection;
use crate::server::Counter;
use crate::server::{PeerServer, WorkerTurn};

/// A client closes an idle connection first, so one that stays silent for this long has lost its client.
const SESSION_TIMEOUT: Duration = IDLE_TIMEOUT.saturating_mul(2);

/// How a request is answered.
enum Answer {
    /// With the session's page buffer.
    Hit(ImageFields),
    Fetch(Box<Fetch>),
    Ready(PeerOutcome),
}

/// A miss of the server's own cache, for a peer.
struct Fetch {
    id: u64,
    fields: ImageFields,
    read: PendingRead,
    bytes: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl Future for Fetch {
    type Output = PeerReply;

    fn poll(self: std::pin::Pin<&mut Self>, context: &mut Context<'_>) -> Poll<PeerReply> {
        let Self { id, fields, read, bytes, .. } = self.get_mut();
        let mut page_lsns = [Lsn(0)];
        if let Err(error) = ready!(read.poll_result(context, bytes, &mut page_lsns)) {
            return Poll::Ready(PeerReply { id: *id, outcome: convert_error(&error) });
        }
        let image = PageImage {
            page: fields.page,
            page_lsn: page_lsns[0],
            through_lsn: fields.through_lsn,
            bytes: std::mem::take(bytes).into(),
        };
        Poll::Ready(PeerReply { id: *id, outcome: PeerOutcome::Image(image, fields.epoch_id) })
    }
}

fn convert_error(error: &Error) -> PeerOutcome {
    match error {
        Error::Overloaded { .. } => PeerOutcome::Overloaded,
        _ => PeerOutcome::Refused,
    }
}

enum Event {
    Frame(Bytes),
    Fetched(PeerReply),
}

pub(crate) struct Session<'a> {
    server: &'a PeerServer,
    turn: &'a WorkerTurn,
    connection: Box<dyn PeerConnection>,
    fetches: FuturesUnordered<Box<Fetch>>,
    page_buffer: Vec<u8>,
}

impl<'a> Session<'a> {
    pub fn new(
        server: &'a PeerServer,
        turn: &'a WorkerTurn,
        connection: Box<dyn PeerConnection>,
    ) -> Self {
        let page_buffer = vec![0; server.cache.page_size()];
        Self { server, turn, connection, fetches: FuturesUnordered::new(), page_buffer }
    }

    pub async fn run(mut self) -> Result<()> {
        let mut timer = std::pin::pin!(sleep_until(Instant::now() + SESSION_TIMEOUT));
        loop {
            tokio::select! {
                biased;
                result = self.serve_event() => result?,
                () = timer.as_mut() => return Ok(()),
            }
            timer.as_mut().reset(Instant::now() + SESSION_TIMEOUT);
        }
    }

    /// Sends one frame. A client that does not receive it is sent no other, which bounds the memory.
    async fn serve_event(&mut self) -> Result<()> {
        match poll_fn(|context| self.poll_event(context)).await? {
            Event::Frame(frame) => self.serve_frame(frame).await?,
            Event::Fetched(reply) => self.send_fetched_pages(reply).await,
        }
        poll_fn(|context| self.connection.poll_flush(context)).await
    }

    /// Completed fetches go first: only frames start them, so they cannot starve the frames.
    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<Event>> {
        if let Poll::Ready(Some(reply)) = self.fetches.poll_next_unpin(context) {
            return Poll::Ready(Ok(Event::Fetched(reply)));
        }
        self.connection.poll_frame(context).map_ok(Event::Frame)
    }

    async fn send_fetched_pages(&mut self, first_reply: PeerReply) {
        let mut replies = vec![first_reply];
        poll_fn(|context| {
            while replies.len() < MAX_FRAME_MESSAGES
                && let Poll::Ready(Some(reply)) = self.fetches.poll_next_unpin(context)
            {
                replies.push(reply);
            }
            Poll::Ready(())
        })
        .await;
        self.turn.wait_for_turn(replies.len()).await;
        let offset = self.begin_reply_frame(false);
        replies.iter().for_each(|reply| self.encode_reply(reply));
        end_frame(self.connection.get_output(), offset);
    }

    async fn serve_frame(&mut self, mut frame: Bytes) -> Result<()> {
        PeerRequestHeader::decode(&mut frame)?;
        let mut requests = SmallVec::<[_; 8]>::new();
        while !frame.is_empty() {
            if requests.len() == MAX_FRAME_MESSAGES {
                return Err(Error::Corrupt(format!("a frame has over {MAX_FRAME_MESSAGES} reads")));
            }
            requests.push(PeerRequest::decode(&mut frame)?);
        }
        self.turn.wait_for_turn(requests.len()).await;

        let now = Instant::now();
        // In this order, the lineage has the epoch of every LSN up to `visible_lsn`.
        let visible_lsn = self.server.cache.visible_lsn();
        let lineage = self.server.client.context.log.get_lineage();
        let offset = self.begin_reply_frame(true);
        let mut demand_reads = SmallVec::<[_; 8]>::new();
        let mut hit_count = 0;
        let mut miss_count = 0;
        for request in requests {
            let answer = self.answer_request(request, visible_lsn, &lineage, now);
            let is_hit = matches!(answer, Answer::Hit(_) | Answer::Ready(PeerOutcome::Image(..)));
            let is_miss = matches!(answer, Answer::Fetch(_) | Answer::Ready(PeerOutcome::Absent));
            hit_count += u64::from(is_hit);
            miss_count += u64::from(is_miss);
            if request.priority == Priority::Demand && !matches!(answer, Answer::Ready(_)) {
                demand_reads.push((request.page, is_hit));
            }
            match answer {
                Answer::Hit(fields) => {
                    let output = self.connection.get_output();
                    PeerReply::encode_image(request.id, fields, &self.page_buffer, output);
                }
                Answer::Fetch(fetch) => self.fetches.push(fetch),
                Answer::Ready(outcome) => self.encode_reply(&PeerReply { id: request.id, outcome }),
            }
        }
        end_frame(self.connection.get_output(), offset);
        self.server.hit_rate.lock().record_frame(&demand_reads);
        self.server.counters.add(Counter::Hits, hit_count);
        self.server.counters.add(Counter::Misses, miss_count);
        Ok(())
    }

    fn begin_reply_frame(&mut self, is_acknowledgement: bool) -> usize {
        let rarely_hits = self.server.hit_rate.lock().rarely_hits();
        let is_backlogged = self.server.client.context.network.is_worker_backlogged();
        let output = self.connection.get_output();
        let offset = begin_frame(output);
        PeerReplyHeader { is_acknowledgement, rarely_hits, is_backlogged }.encode(output);
        offset
    }

    fn encode_reply(&mut self, reply: &PeerReply) {
        if matches!(reply.outcome, PeerOutcome::Refused | PeerOutcome::Overloaded) {
            self.server.counters.increment(Counter::Refusals);
        }
        reply.encode(self.connection.get_output());
    }

    fn answer_request(
        &mut self,
        request: PeerRequest,
        visible_lsn: Lsn,
        lineage: &Lineage,
        now: Instant,
    ) -> Answer {
        let answer = self.read_page(request, request.max_lsn.min(visible_lsn), lineage, now);
        answer.unwrap_or(Answer::Ready(PeerOutcome::Refused))
    }

    /// Reads at the published `lsn`, and never waits for another. Returns `None` to refuse.
    fn read_page(
        &mut self,
        request: PeerRequest,
        lsn: Lsn,
        lineage: &Lineage,
        now: Instant,
    ) -> Option<Answer> {
        let PeerServer { compute, client, cache, fetch_permits, .. } = self.server;
        let page = request.page;
        if lsn < request.min_lsn {
            return None;
        }
        let snapshot = compute.try_snapshot(Position::At(lsn)).ok()??;
        let epoch_id = lineage.locate(lsn)?.epoch_id;
        // If this compute's own miss would ask another, two that disagree could wait for each other.
        let network = &client.context.network;
        let is_owner = network.find_owner(page).is_none();
        if !(request.may_fetch && is_owner && network.can_fetch_page(page)) {
            let image = cache.peek_page(page, lsn);
            let outcome = image.map_or(PeerOutcome::Absent, |it| PeerOutcome::Image(it, epoch_id));
            return Some(Answer::Ready(outcome));
        }

        let slices = [Slice { page, offset: 0, length: self.page_buffer.len() }];
        // The cache lets a read queue for half of its time.
        let options =
            ReadOptions { deadline: now + request.timeout * 4 / 3, priority: request.priority };
        let buffer = &mut self.page_buffer;
        let page_lsns = &mut [Lsn(0)];
        let read =
            snapshot.start_read_without(OWNER_SOURCE_NAME, &slices, buffer, page_lsns, options);
        let mut fields = ImageFields { page, page_lsn: Lsn(0), through_lsn: lsn, epoch_id };
        let read = match read {
            Ok(read) => read,
            Err(error) => return Some(Answer::Ready(convert_error(&error))),
        };
        if let Some(mut read) = read {
            // The first read of a page that was read ahead or inherited completes at once.
            let context = &mut Context::from_waker(Waker::noop());
            let Poll::Ready(result) = read.poll_result(context, buffer, page_lsns) else {
                return Some(Answer::Fetch(Box::new(Fetch {
                    id: request.id,
                    fields,
                    read,
                    bytes: vec![0; buffer.len()],
                    _permit: fetch_permits.clone().try_acquire_owned().ok()?,
                })));
            };
            result.ok()?;
        }
        fields.page_lsn = page_lsns[0];
        Some(Answer::Hit(fields))
    }
}
