//! The client's connection to one node: batching, verification, liveness and reconnection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use porthold_config::{NodeConfig, Role};
use porthold_core::{Error, Lineage, Result};
use porthold_net::{FramedConnection, LazyTimer, Transport, describe_connection_error};
use porthold_protocol::frame::{begin_frame, end_frame};
use porthold_protocol::page_reads::{
    HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVALS, KEEPALIVE_INTERVALS, MAX_BATCH_INTERVAL,
    ReplyHeader, ReplyMessage, RequestHeader,
};
use rand::Rng;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::client::Lane;
use crate::log_client::Observation;

/// After this many heartbeat intervals of silence, a node that owes a reply has unknown progress and
/// its requests move. Intervals are counted, not timed, so a pause of this process is not silence.
const SILENT_INTERVALS: u32 = 6;
/// After this many, the connection is replaced: TCP's own retransmission can take minutes.
const RECONNECT_INTERVALS: u32 = 40;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
const MAX_REPLY_FRAME_BYTES: usize = 1 << 20;
/// A frame with this many requests is sent without waiting for more, and the most that one takes.
const FULL_FRAME_REQUESTS: usize = 64;
const MAX_FRAME_REQUESTS: usize = 1024;
/// A shorter batch interval saves less than its timer costs.
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(100);
const DISTANT_ROUND_TRIP: Duration = Duration::from_millis(1);

pub(super) async fn maintain_connection(
    lane: Arc<Lane>,
    index: usize,
    node: NodeConfig,
    transport: Transport,
) {
    let mut reconnect_delay = MIN_RECONNECT_DELAY;
    loop {
        let opening = transport.connect_framed(&node.address, lane.database);
        let error =
            match tokio::time::timeout(RECONNECT_INTERVALS * HEARTBEAT_INTERVAL, opening).await {
                Ok(Ok(frames)) => {
                    let mut connection = Connection::new(&lane, index, node.role, frames);
                    let Err(error) = poll_fn(|context| connection.poll_frames(context)).await;
                    tracing::warn!(node = node.name, %error, "read connection broke");
                    reconnect_delay = MIN_RECONNECT_DELAY;
                    error
                }
                Ok(Err(error)) => error,
                Err(_) => describe_silence(),
            };
        lane.update_progress(|dispatcher, now| dispatcher.handle_disconnect(index, error, now));
        let jittered_delay = reconnect_delay.mul_f64(rand::rng().random_range(0.5..1.5));
        tokio::time::sleep(jittered_delay).await;
        reconnect_delay = (2 * reconnect_delay).min(MAX_RECONNECT_DELAY);
    }
}

fn describe_silence() -> Error {
    Error::Unavailable("the node is silent".into())
}

struct Connection<'a> {
    lane: &'a Lane,
    index: usize,
    role: Role,
    frames: FramedConnection,
    /// Storage for the replies of one frame.
    replies: Vec<ReplyMessage>,
    opened_at: Instant,
    /// The moving average of the network's and both event loops' share of a read.
    round_trip: Duration,
    sent_at: Instant,
    timer: LazyTimer,
    ticks: Interval,
    /// The heartbeat intervals since the last frame sent and received, and those of the latter in
    /// which a frame was expected.
    unsent_ticks: u32,
    unheard_ticks: u32,
    silent_ticks: u32,
}

impl<'a> Connection<'a> {
    fn new(lane: &'a Lane, index: usize, role: Role, mut frames: FramedConnection) -> Self {
        frames.codec_mut().max_body_bytes = MAX_REPLY_FRAME_BYTES;
        let (mut ticks, now) = (tokio::time::interval(HEARTBEAT_INTERVAL), Instant::now());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            lane,
            index,
            role,
            frames,
            replies: Vec::new(),
            opened_at: now,
            round_trip: Duration::ZERO,
            sent_at: now,
            timer: LazyTimer::default(),
            ticks,
            unsent_ticks: 0,
            unheard_ticks: 0,
            silent_ticks: 0,
        }
    }

    fn poll_frames(&mut self, context: &mut Context<'_>) -> Poll<Result<Infallible>> {
        while let Poll::Ready(frame) = self.frames.poll_next_unpin(context) {
            let frame = frame.ok_or_else(|| Error::Unavailable("the node has closed it".into()))?;
            self.handle_frame(frame.map_err(describe_connection_error)?)?;
        }
        while self.ticks.poll_tick(context).is_ready() {
            self.handle_tick()?;
        }
        loop {
            ready!(self.frames.poll_flush_unpin(context)).map_err(describe_connection_error)?;
            ready!(self.poll_requests(context))?;
        }
    }

    /// Frames are at least half a round trip apart. So a request on a quiet connection never waits,
    /// and batches grow with the request rate and with any queue in the network or an event loop.
    /// See `journal/read-transport.md`.
    fn get_batch_interval(&self) -> Duration {
        Some(self.round_trip / 2)
            .filter(|interval| *interval >= MIN_BATCH_INTERVAL)
            .unwrap_or_default()
    }

    fn read_clock_micros(&self, now: Instant) -> u32 {
        (now - self.opened_at).as_micros() as u32
    }

    /// Resolves once it has written a frame of the requests in the outbox.
    fn poll_requests(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        let batch_interval = self.get_batch_interval();
        loop {
            let (now, batch_end) = (Instant::now(), self.sent_at + batch_interval);
            let header =
                RequestHeader { clock_micros: self.read_clock_micros(now), batch_interval };
            let mut dispatcher = self.lane.lock_dispatcher();
            let outbox = &mut dispatcher.outboxes[self.index];
            let request_count = outbox.requests.len();
            let is_due =
                request_count >= FULL_FRAME_REQUESTS || (request_count > 0 && now >= batch_end);
            if is_due || self.unsent_ticks >= KEEPALIVE_INTERVALS {
                let output = self.frames.write_buffer_mut();
                let offset = begin_frame(output);
                header.encode(output);
                for (id, request) in outbox.requests.drain(..request_count.min(MAX_FRAME_REQUESTS))
                {
                    request.encode(id, now, output);
                }
                dispatcher.router.nodes[self.index].unsent_count -=
                    request_count.min(MAX_FRAME_REQUESTS);
                drop(dispatcher);
                end_frame(output, offset);
                (self.sent_at, self.unsent_ticks) = (now, 0);
                return Poll::Ready(Ok(()));
            }
            outbox.waker = Some(context.waker().clone());
            outbox.wakeup_count = if request_count == 0 { 1 } else { FULL_FRAME_REQUESTS };
            drop(dispatcher);
            if request_count == 0 {
                return Poll::Pending;
            }
            ready!(self.timer.poll_until(context, batch_end.into_std()))?;
        }
    }

    /// An error breaks the connection, which sends its requests elsewhere.
    fn handle_frame(&mut self, mut frame: Bytes) -> Result<()> {
        let header = ReplyHeader::decode(&mut frame)?;
        let observation = self.lane.observation.as_ref().filter(|_| !frame.is_empty());
        let history = observation.map(|observation| (observation, observation.get_lineage()));
        while !frame.is_empty() {
            let mut reply = ReplyMessage::decode(&mut frame)?;
            if let Some((observation, lineage)) = &history {
                check_history(observation, lineage, &mut reply)?;
            }
            self.replies.push(reply);
        }
        if let Some(echo_micros) = header.echo_micros {
            let micros =
                self.read_clock_micros(Instant::now()).wrapping_sub(echo_micros.get()) as i32;
            let sample = Duration::from_micros(micros.max(0) as u64).min(2 * MAX_BATCH_INTERVAL);
            self.round_trip = (self.round_trip * 15 + sample) / 16;
        }
        (self.unheard_ticks, self.silent_ticks) = (0, 0);
        let is_distant = self.round_trip >= DISTANT_ROUND_TRIP;
        let is_leader = self.role == Role::Log
            && self.lane.observation.as_ref().is_some_and(|log| log.is_leader(self.index));
        self.lane.update_progress(|dispatcher, now| {
            let health = &mut dispatcher.router.nodes[self.index];
            (health.last_heard, health.refusal) = (Some(now), None);
            (health.is_leader, health.is_distant) = (is_leader, is_distant);
            dispatcher.handle_progress(self.index, header.progress, now);
            self.replies
                .drain(..)
                .for_each(|reply| dispatcher.handle_reply(self.index, reply, now));
        });
        Ok(())
    }

    fn handle_tick(&mut self) -> Result<()> {
        (self.unsent_ticks, self.unheard_ticks) = (self.unsent_ticks + 1, self.unheard_ticks + 1);
        // A node that has just sent a frame needs no look at the lock.
        let is_frame_expected = self.unheard_ticks == 1
            || self.unheard_ticks > IDLE_HEARTBEAT_INTERVALS + SILENT_INTERVALS
            || self.lane.lock_dispatcher().router.nodes[self.index].unanswered_count > 0;
        self.silent_ticks += u32::from(is_frame_expected);
        if is_frame_expected && self.silent_ticks == SILENT_INTERVALS {
            self.lane.update_progress(|dispatcher, now| {
                dispatcher.handle_progress(self.index, None, now)
            });
        }
        if self.silent_ticks < RECONNECT_INTERVALS { Ok(()) } else { Err(describe_silence()) }
    }
}

/// Refuses a reply that `lineage` does not prove to be of this history (invariant 12).
fn check_history(
    observation: &Observation,
    lineage: &Lineage,
    reply: &mut ReplyMessage,
) -> Result<()> {
    let Ok(page) = &reply.outcome else { return Ok(()) };
    let lsn = page.high_lsn;
    match lineage.locate(lsn) {
        Some(position) if position.epoch_id != page.epoch_id => {
            Err(Error::Unavailable(format!("the node has another history at lsn={lsn}")))
        }
        None if !lineage.is_empty() => {
            // Only this read is retried, while the log client fetches the epoch.
            reply.outcome = observation.check_remembered(lsn).and_then(|()| {
                observation.request_epoch(lsn);
                Err(Error::Unavailable(format!(
                    "waiting for the log to name the epoch of lsn={lsn}"
                )))
            });
            Ok(())
        }
        _ => Ok(()),
    }
}
