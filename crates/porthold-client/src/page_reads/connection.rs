//! The client's connection to one node: batching, verification, liveness and reconnection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use porthold_config::NodeConfig;
use porthold_core::{Error, Result};
use porthold_net::{
    FramedConnection, FramedServiceId, LazyTimer, Transport, describe_connection_error,
};
use porthold_protocol::frame::{begin_frame, end_frame};
use porthold_protocol::page_reads::{
    HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVALS, KEEPALIVE_INTERVALS, MAX_BATCH_INTERVAL,
    ReplyHeader, ReplyMessage, RequestHeader,
};
use porthold_routing::Liveness;
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::client::Lane;
use super::history::check_positions;
use super::requests::WireRequest;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_FRAME_BYTES: usize = 1 << 20;
/// A frame with this many requests is sent without waiting for more, and the most that one takes.
const FULL_FRAME_REQUESTS: usize = 64;
const MAX_FRAME_REQUESTS: usize = 1024;
/// With a shorter round trip, a batch interval adds latency and saves less than its timer costs.
const DISTANT_ROUND_TRIP: Duration = Duration::from_millis(1);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(8);
/// The frames that a fleet sends to one log node in a round trip, if that is under two for each compute.
const FLEET_FRAME_COUNT: u32 = 80;

pub(super) async fn maintain_connection<R: WireRequest>(
    lane: Arc<Lane<R>>,
    index: usize,
    node: NodeConfig,
    transport: Transport,
) {
    loop {
        let opening =
            transport.connect_framed(&node.address, lane.identity, FramedServiceId::PageReads);
        let connect_timeout = CONNECT_TIMEOUT + transport.estimate_connect_time(&node.address);
        let error = match tokio::time::timeout(connect_timeout, opening).await {
            Ok(Ok(frames)) => {
                let mut connection = Connection::new(&lane, index, frames);
                let Err(error) = poll_fn(|context| connection.poll_frames(context)).await;
                tracing::warn!(node = node.name, %error, "read connection broke");
                error
            }
            Ok(Err(error)) => error,
            Err(_) => describe_silence(),
        };
        lane.progress[index].store(None);
        let delay =
            lane.driver.update(|dispatcher, now| dispatcher.handle_disconnect(index, &error, now));
        tokio::time::sleep(delay).await;
    }
}

fn describe_silence() -> Error {
    Error::Unavailable("the node is silent".into())
}

struct Connection<'a, R: WireRequest> {
    lane: &'a Lane<R>,
    index: usize,
    frames: FramedConnection,
    opened_at: Instant,
    /// The moving average of the network's and both event loops' share of a read.
    round_trip: Duration,
    sent_at: Instant,
    timer: LazyTimer,
    ticks: Interval,
    /// The heartbeat intervals since the last frame sent and received.
    unsent_ticks: u32,
    unheard_ticks: u32,
    /// The received part of the next frame, at the last tick.
    partial_bytes: usize,
    /// Empty between frames.
    replies: Vec<ReplyMessage>,
}

impl<'a, R: WireRequest> Connection<'a, R> {
    fn new(lane: &'a Lane<R>, index: usize, mut frames: FramedConnection) -> Self {
        frames.codec_mut().max_body_bytes = MAX_REPLY_FRAME_BYTES;
        let (mut ticks, now) = (tokio::time::interval(HEARTBEAT_INTERVAL), Instant::now());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            lane,
            index,
            frames,
            opened_at: now,
            round_trip: Duration::ZERO,
            sent_at: now,
            timer: LazyTimer::default(),
            ticks,
            unsent_ticks: 0,
            unheard_ticks: 0,
            partial_bytes: 0,
            replies: Vec::new(),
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
    /// See `journal/design/read-transport.md`.
    fn get_batch_interval(&self) -> Duration {
        let fleet_interval = self.round_trip * self.lane.compute_count / FLEET_FRAME_COUNT;
        let interval = fleet_interval.clamp(self.round_trip / 2, MAX_BATCH_INTERVAL);
        if self.round_trip >= DISTANT_ROUND_TRIP { interval } else { Duration::ZERO }
    }

    fn read_clock_micros(&self, now: Instant) -> u32 {
        (now - self.opened_at).as_micros() as u32
    }

    /// Resolves once it has written a frame of the requests in the outbox.
    fn poll_requests(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        let (driver, index, batch_interval) =
            (&self.lane.driver, self.index, self.get_batch_interval());
        if self.unsent_ticks < KEEPALIVE_INTERVALS {
            ready!(driver.poll_unsent(index, 1, context.waker()));
            if !batch_interval.is_zero()
                && driver.poll_unsent(index, FULL_FRAME_REQUESTS, context.waker()).is_pending()
            {
                ready!(self.timer.poll_until(context, (self.sent_at + batch_interval).into_std()))?;
            }
        }
        let offset = begin_frame(self.frames.write_buffer_mut());
        driver.update(|dispatcher, now| {
            let header =
                RequestHeader { clock_micros: self.read_clock_micros(now), batch_interval };
            let output = self.frames.write_buffer_mut();
            header.encode(output);
            for _ in 0..MAX_FRAME_REQUESTS {
                let Some((id, call)) = dispatcher.poll_transmit(index, now) else { break };
                call.request.create_message().encode(id, now, output);
            }
            (self.sent_at, self.unsent_ticks) = (now, 0);
        });
        end_frame(self.frames.write_buffer_mut(), offset);
        Poll::Ready(Ok(()))
    }

    /// An error breaks the connection, which sends its requests elsewhere.
    fn handle_frame(&mut self, mut frame: Bytes) -> Result<()> {
        let header = ReplyHeader::decode(&mut frame)?;
        // Reconnecting resolves the node's address again.
        if header.shard != self.lane.shard {
            return Err(Error::Unavailable(format!(
                "the node at this address has shard={:?}, expected {:?}",
                header.shard, self.lane.shard
            )));
        }
        let mut payload_bytes = 0;
        while !frame.is_empty() {
            let reply = ReplyMessage::decode(&mut frame)?;
            payload_bytes += reply.outcome.as_ref().map_or(0, |reply| reply.bytes.len() as u64);
            self.replies.push(reply);
        }
        check_positions(&mut self.replies, &*self.lane.check_history)?;
        self.lane.received_bytes.fetch_add(payload_bytes, Relaxed);
        if let Some(echo_micros) = header.echo_micros {
            let micros =
                self.read_clock_micros(Instant::now()).wrapping_sub(echo_micros.get()) as i32;
            let sample = Duration::from_micros(micros.max(0) as u64).min(MAX_ROUND_TRIP);
            self.round_trip = (self.round_trip * 15 + sample) / 16;
        }
        (self.unheard_ticks, self.partial_bytes) = (0, 0);
        self.lane.progress[self.index].store(header.progress);
        self.lane.driver.update(|dispatcher, now| {
            dispatcher.set_distant(self.index, self.round_trip >= DISTANT_ROUND_TRIP);
            dispatcher.handle_progress(self.index, header.progress.map(|it| it.applied_lsn), now);
            dispatcher.prefetch_requests(self.replies.iter().map(|reply| reply.id));
            for ReplyMessage { id, page, outcome } in self.replies.drain(..) {
                let result = outcome.map(|reply| R::convert_reply(page, reply));
                dispatcher.handle_reply(self.index, id, result, now);
            }
        });
        Ok(())
    }

    fn handle_tick(&mut self) -> Result<()> {
        (self.unsent_ticks, self.unheard_ticks) = (self.unsent_ticks + 1, self.unheard_ticks + 1);
        let previous_bytes =
            std::mem::replace(&mut self.partial_bytes, self.frames.read_buffer().len());
        let liveness = self.lane.driver.update(|dispatcher, now| {
            if self.partial_bytes > previous_bytes {
                dispatcher.handle_bytes(self.index, now);
            }
            dispatcher.check_silence(self.index, self.unheard_ticks > IDLE_HEARTBEAT_INTERVALS, now)
        });
        if liveness != Liveness::Live {
            self.lane.progress[self.index].store(None);
        }
        if liveness == Liveness::Lost { Err(describe_silence()) } else { Ok(()) }
    }
}
