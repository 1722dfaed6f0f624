//! The writer: group commit, pipelining, heartbeats, and resending to a new leader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{BoxStream, StreamExt};
use parking_lot::Mutex;
use porthold_core::{Deadline, Epoch, Error, LogBatch, LogWriter, Lsn, Result, WriterIdentity};
use porthold_routing::{ATTEMPT_TIMEOUT, ErrorClass};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::LogClient;
use super::leader_route::{Route, RouteMonitor, reach_leader};
use super::nodes::Nodes;
use super::observation::Observation;
use porthold_net::{Delay, TrafficClass};
use porthold_protocol::log_codec::{Packet, PacketReader, split_packets};
use porthold_protocol::wire::{LogAcknowledgement, LogGap, LogWrite, LogWriterClaim};

/// One packet becomes one Raft entry. Only a single record makes a larger one.
const MAX_PACKET_BYTES: usize = 1 << 20;
/// With this many packets unacknowledged, appends are grouped until one is acknowledged,
/// `FULL_GROUP_BYTES` have accumulated, or `MAX_GROUP_DELAY` has passed.
const EAGER_PACKET_COUNT: usize = 2;
const FULL_GROUP_BYTES: u64 = 256 << 10;
const MAX_GROUP_DELAY: Duration = Duration::from_millis(1);
/// Long enough to find a new leader. A close that the log misses leaves the writer silent.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves time to reach the leader by another route, before it reports the writer as inactive.
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_millis(700);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A batch, split at record boundaries into parts that each fit one packet.
struct Append {
    parts: Vec<LogBatch>,
    end_lsn: Lsn,
    completion: oneshot::Sender<Result<()>>,
}

/// What the last acknowledgement said about admitting commits.
#[derive(Default)]
struct Limits {
    is_overloaded: AtomicBool,
    is_subscriber_behind: AtomicBool,
    is_id_budget_full: AtomicBool,
    unix_seconds: AtomicU64,
    archive_start_lsn: AtomicU64,
}

pub(super) struct Writer {
    epoch: Epoch,
    start_lsn: Lsn,
    /// Locked while an append is queued, so that the queue is in LSN order.
    end_lsn: Mutex<Lsn>,
    /// The caller of `append` bounds the bytes in this queue.
    appends: mpsc::UnboundedSender<Append>,
    limits: Arc<Limits>,
    /// Cancelled by `close`, and by `_drop_guard` through its parent.
    closing: CancellationToken,
    /// Cancelled when the writer's task ends.
    closed: CancellationToken,
    _drop_guard: DropGuard,
}

impl LogClient {
    /// As [`LogService::open_writer`](porthold_core::LogService::open_writer), for the import of a
    /// copy that ends at `restored_lsn`. The epoch starts above `above_lsn`, after a
    /// [gap](porthold_core::LsnGap). Both LSNs are raised to the log's end.
    ///
    /// # Errors
    ///
    /// Also [`Error::Invalid`] above [`MAX_ABOVE_LSN`](porthold_core::MAX_ABOVE_LSN).
    pub async fn open_writer_above(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        Lsn(restored_lsn): Lsn,
        Lsn(above_lsn): Lsn,
        deadline: Deadline,
    ) -> Result<Box<dyn LogWriter>> {
        let gap = LogGap { restored_lsn, through_lsn: above_lsn, ..LogGap::default() };
        self.open_epoch(previous_epoch, identity, Some(gap), deadline).await
    }

    pub(super) async fn open_epoch(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        gap: Option<LogGap>,
        deadline: Deadline,
    ) -> Result<Box<dyn LogWriter>> {
        let writer = Writer::open(self.nodes.clone(), previous_epoch, identity, gap);
        Ok(Box::new(self.nodes.run_until(deadline, Lsn(0), writer).await?))
    }
}

impl Writer {
    async fn open(
        nodes: Arc<Nodes>,
        previous_epoch: Epoch,
        WriterIdentity { name, address }: WriterIdentity,
        gap: Option<LogGap>,
    ) -> Result<Self> {
        let epoch = Epoch(previous_epoch.0.saturating_add(1));
        let token = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
        let claim = LogWriterClaim {
            epoch: epoch.0,
            token,
            name,
            address,
            epoch_id: rand::random_range(1..=u64::MAX),
            gap,
        };
        let (appends, receiver) = mpsc::unbounded_channel();
        let delayed_appends = Delay::new(nodes.cluster.injection.log_append_delay)
            .delay_stream(UnboundedReceiverStream::new(receiver), usize::MAX)?;
        let (mut connection, first) = connect_to_leader(&nodes, &claim).await?;
        let start_lsn = Lsn(first.epoch_lsn);
        let limits = Arc::<Limits>::default();
        let mut pipeline = Pipeline {
            appends: delayed_appends,
            completions: VecDeque::new(),
            unacknowledged: VecDeque::new(),
            sent_count: 0,
            packet_ends: VecDeque::new(),
            limits: limits.clone(),
            observation: nodes.observation.clone(),
        };
        pipeline.acknowledge(first);
        let (dropped, closed) = (CancellationToken::new(), CancellationToken::new());
        let (closing, _drop_guard) = (dropped.child_token(), dropped.clone().drop_guard());
        let (close_request, closed_guard) = (closing.clone(), closed.clone().drop_guard());
        tokio::spawn(async move {
            let _guard = closed_guard;
            tokio::select! {
                biased;
                () = close_request.cancelled() => {}
                () = pipeline.run(&nodes, &claim, &mut connection) => {}
            }
            if timeout(CLOSE_TIMEOUT, report_close(&nodes, &claim, connection, &dropped))
                .await
                .is_err()
            {
                tracing::warn!(
                    epoch = claim.epoch,
                    "the log did not confirm that the writer closed"
                );
            }
        });
        Ok(Self {
            epoch,
            start_lsn,
            end_lsn: Mutex::new(start_lsn),
            appends,
            limits,
            closing,
            closed,
            _drop_guard,
        })
    }

    fn queue_append(&self, batch: &LogBatch) -> Result<oneshot::Receiver<Result<()>>> {
        let parts = split_batch(batch)?;
        let mut end_lsn = self.end_lsn.lock();
        if batch.start_lsn != *end_lsn {
            return Err(Error::Invalid(format!(
                "append has start_lsn={}, expected {end_lsn}",
                batch.start_lsn
            )));
        }
        *end_lsn = batch.end_lsn();
        let (completion, receiver) = oneshot::channel();
        self.appends.send(Append { parts, end_lsn: *end_lsn, completion }).ok();
        Ok(receiver)
    }
}

impl LogWriter for Writer {
    fn epoch(&self) -> Epoch {
        self.epoch
    }

    fn start_lsn(&self) -> Lsn {
        self.start_lsn
    }

    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>> {
        match self.queue_append(&batch) {
            Ok(completion) => Box::pin(async {
                let closed = || Error::Unknown("the log writer was closed".into());
                completion.await.unwrap_or_else(|_| Err(closed()))
            }),
            Err(error) => Box::pin(future::ready(Err(error))),
        }
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        self.closing.cancel();
        Box::pin(self.closed.cancelled())
    }

    fn is_overloaded(&self) -> bool {
        self.limits.is_overloaded.load(Ordering::Relaxed)
    }

    fn get_unix_seconds(&self) -> Option<u64> {
        Some(self.limits.unix_seconds.load(Ordering::Relaxed))
    }

    fn get_archive_start_lsn(&self) -> Lsn {
        Lsn(self.limits.archive_start_lsn.load(Ordering::Relaxed))
    }

    fn is_subscriber_behind(&self) -> bool {
        self.limits.is_subscriber_behind.load(Ordering::Relaxed)
    }

    fn is_id_budget_full(&self) -> bool {
        self.limits.is_id_budget_full.load(Ordering::Relaxed)
    }
}

fn split_batch(batch: &LogBatch) -> Result<Vec<LogBatch>> {
    let slice_batch = |start: usize, end: usize| LogBatch {
        start_lsn: Lsn(batch.start_lsn.0 + start as u64),
        bytes: batch.bytes.slice(start..end),
    };
    let mut parts = Vec::with_capacity(1);
    let (mut start, mut end) = (0, 0);
    for record in batch.records() {
        let record_end = (record?.0.0 - batch.start_lsn.0) as usize;
        if record_end - start > MAX_PACKET_BYTES && end > start {
            parts.push(slice_batch(start, end));
            start = end;
        }
        end = record_end;
    }
    parts.push(slice_batch(start, end));
    Ok(parts)
}

struct Connection {
    packets: mpsc::Sender<Packet<LogWrite>>,
    acknowledgements: PacketReader<LogAcknowledgement>,
    route: RouteMonitor,
    silence_timeout: Duration,
}

/// Presents `claim` to every node. Only the leader answers, once the epoch record is durable.
async fn connect_to_leader(
    nodes: &Arc<Nodes>,
    claim: &LogWriterClaim,
) -> Result<(Connection, LogAcknowledgement)> {
    let attempt = |route: Route| async move {
        let (packets, receiver) = mpsc::channel(4);
        let observation = Some(nodes.observation.encode());
        let header = LogWrite { claim: Some(claim.clone()), observation, ..LogWrite::default() };
        packets.try_send((header, Bytes::new())).expect("the channel is new");
        let fragments = route.create_request(split_packets(nodes.database.clone(), receiver));
        let mut acknowledgements = nodes.create_reader(
            nodes.connect_as(TrafficClass::Urgent, route.node_index)?.write(fragments).await,
        )?;
        let (first, _) = acknowledgements.read_packet(ATTEMPT_TIMEOUT).await?;
        Ok((packets, acknowledgements, first, route.start_monitor(nodes)))
    };
    let (index, (packets, acknowledgements, first, route)) =
        reach_leader(nodes, None, attempt).await?;
    let silence_timeout = nodes.leader_routes.lock_endpoints().get_silence_timeout(index);
    let LogAcknowledgement { lineage, .. } = &first;
    nodes.observe_lineage(lineage.clone()).await?;
    Ok((
        Connection {
            packets,
            acknowledgements,
            route,
            silence_timeout: silence_timeout.min(MAX_SILENCE_TIMEOUT),
        },
        first,
    ))
}

/// Tells the log that the writer has closed, which the end of a stream does not prove.
async fn report_close(
    nodes: &Arc<Nodes>,
    claim: &LogWriterClaim,
    mut connection: Connection,
    dropped: &CancellationToken,
) {
    loop {
        let packet = (LogWrite { is_closing: true, ..LogWrite::default() }, Bytes::new());
        if let Ok(Ok(())) =
            timeout(connection.silence_timeout, connection.packets.send(packet)).await
        {
            while let Ok((reply, _)) =
                connection.acknowledgements.read_packet(connection.silence_timeout).await
            {
                if reply.is_closed {
                    return;
                }
            }
        }
        // A dropped writer opens no connection, and one that the log refuses has no role to give up.
        let result = dropped.run_until_cancelled(connect_to_leader(nodes, claim)).await;
        let Some(Ok((replacement, _))) = result else { return };
        connection = replacement;
    }
}

struct Pipeline {
    appends: BoxStream<'static, Append>,
    completions: VecDeque<(Lsn, oneshot::Sender<Result<()>>)>,
    unacknowledged: VecDeque<LogBatch>,
    /// How many of `unacknowledged` were sent on the current connection.
    sent_count: usize,
    /// The end LSN of each unacknowledged packet on the current connection.
    packet_ends: VecDeque<Lsn>,
    limits: Arc<Limits>,
    observation: Arc<Observation>,
}

impl Pipeline {
    async fn run(
        mut self,
        nodes: &Arc<Nodes>,
        claim: &LogWriterClaim,
        connection: &mut Connection,
    ) {
        let error = loop {
            let Err(error) = self.exchange_packets(connection).await else { return };
            if matches!(ErrorClass::from(&error), ErrorClass::Rejected | ErrorClass::Final) {
                break error;
            }
            tracing::info!(%error, "the log writer is reconnecting");
            // The old connection stays open meanwhile: closing it would report the writer as gone.
            match connect_to_leader(nodes, claim).await {
                Ok((replacement, first)) => {
                    *connection = replacement;
                    self.sent_count = 0;
                    self.packet_ends.clear();
                    self.acknowledge(first);
                }
                Err(error) => break error,
            }
        };
        // Any unacknowledged append may be durable, so the error must leave its outcome open.
        let error = match error {
            Error::Fenced { .. } => error,
            _ => Error::Unknown(format!("the log refused the writer: {error}")),
        };
        for (_, completion) in self.completions {
            completion.send(Err(error.clone())).ok();
        }
        while let Some(append) = self.appends.next().await {
            append.completion.send(Err(error.clone())).ok();
        }
    }

    /// Runs until the connection fails, or returns `Ok` if the writer was dropped.
    async fn exchange_packets(&mut self, connection: &mut Connection) -> Result<()> {
        let (mut sent_at, mut received_at) = (Instant::now(), Instant::now());
        let mut timer = std::pin::pin!(sleep_until(sent_at));
        loop {
            if connection.route.has_shorter_route() {
                return Err(Error::Unavailable("the log leader is reachable directly".into()));
            }
            let unsent_bytes = self.count_unsent_bytes();
            let send_at = match unsent_bytes {
                None => sent_at + HEARTBEAT_INTERVAL,
                Some(FULL_GROUP_BYTES..) => sent_at,
                Some(_) if self.packet_ends.len() < EAGER_PACKET_COUNT => sent_at,
                Some(_) => sent_at + MAX_GROUP_DELAY,
            };
            let is_due = send_at <= Instant::now();
            let silent_at = received_at + connection.silence_timeout;
            timer.as_mut().reset(if is_due { silent_at } else { send_at.min(silent_at) });
            tokio::select! {
                biased;
                fragment = connection.acknowledgements.read_fragment() => {
                    received_at = Instant::now();
                    if let Some((acknowledgement, _)) = fragment? {
                        self.acknowledge(acknowledgement);
                    }
                }
                append = self.appends.next(), if unsent_bytes < Some(MAX_PACKET_BYTES as u64) => {
                    let Some(append) = append else { return Ok(()) };
                    self.unacknowledged.extend(append.parts);
                    self.completions.push_back((append.end_lsn, append.completion));
                }
                // If the stream has closed, the first branch reports why.
                Ok(permit) = connection.packets.reserve(), if is_due => {
                    permit.send(self.take_packet());
                    sent_at = Instant::now();
                }
                () = &mut timer => if Instant::now() >= silent_at {
                    return Err(Error::Unavailable("the log leader is silent".into()));
                },
            }
        }
    }

    fn count_unsent_bytes(&self) -> Option<u64> {
        let first = self.unacknowledged.get(self.sent_count)?;
        Some(self.unacknowledged.back()?.end_lsn().0 - first.start_lsn.0)
    }

    /// Joins unsent parts into a packet. With none, returns a heartbeat.
    fn take_packet(&mut self) -> Packet<LogWrite> {
        let Some(first) = self.unacknowledged.get(self.sent_count) else {
            return Packet::default();
        };
        let limit = first.end_lsn().max(Lsn(first.start_lsn.0 + MAX_PACKET_BYTES as u64));
        let parts = self.unacknowledged.range(self.sent_count..);
        let parts: Vec<&[u8]> =
            parts.take_while(|part| part.end_lsn() <= limit).map(|part| &part.bytes[..]).collect();
        let payload = if parts.len() == 1 { first.bytes.clone() } else { parts.concat().into() };
        self.sent_count += parts.len();
        self.packet_ends.push_back(Lsn(first.start_lsn.0 + payload.len() as u64));
        (LogWrite { start_lsn: first.start_lsn.0, ..LogWrite::default() }, payload)
    }

    fn acknowledge(&mut self, acknowledgement: LogAcknowledgement) {
        let durable_lsn = Lsn(acknowledgement.durable_lsn);
        self.observation.observe_lsn(durable_lsn);
        self.limits.is_overloaded.store(acknowledgement.is_overloaded, Ordering::Relaxed);
        self.limits.unix_seconds.store(acknowledgement.unix_seconds, Ordering::Relaxed);
        self.limits
            .archive_start_lsn
            .fetch_max(acknowledgement.archive_start_lsn, Ordering::Relaxed);
        self.limits
            .is_subscriber_behind
            .store(acknowledgement.is_subscriber_behind, Ordering::Relaxed);
        self.limits.is_id_budget_full.store(acknowledgement.is_id_budget_full, Ordering::Relaxed);
        while self.packet_ends.pop_front_if(|end_lsn| *end_lsn <= durable_lsn).is_some() {}
        while self.unacknowledged.pop_front_if(|part| part.end_lsn() <= durable_lsn).is_some() {
            self.sent_count = self.sent_count.saturating_sub(1);
        }
        while let Some((_, completion)) =
            self.completions.pop_front_if(|(end_lsn, _)| *end_lsn <= durable_lsn)
        {
            completion.send(Ok(())).ok();
        }
    }
}
