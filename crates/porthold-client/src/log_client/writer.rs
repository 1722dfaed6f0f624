//! The writer: pipelining, heartbeats, and resending to a new leader. Its caller groups commits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use porthold_core::{Deadline, Epoch, Error, LogBatch, LogWriter, Lsn, Result, WriterIdentity};
use porthold_routing::ErrorClass;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::LogClient;
use super::call::{Call, create_request};
use super::heartbeat_thread::{WriterProgress, run_heartbeat_thread};
use super::nodes::Nodes;
use porthold_net::Delay;
use porthold_protocol::log_codec::Packet;
use porthold_protocol::wire::{LogAcknowledgement, LogGap, LogMethod, LogRequest, LogWriterClaim};

/// Long enough to find a new leader. A close that the log misses leaves the writer silent.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves time to reach the leader by another route, before it reports the writer as inactive.
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_millis(700);
/// Each new call starts the oldest batch again. So after a call that was silent while it sent one,
/// the silence timeout doubles, at most this often, until a batch is acknowledged. During the added
/// time, the writer probes the other nodes for a new leader.
const MAX_SILENCE_DOUBLINGS: u32 = 4;
/// How often one batch starts again for a shorter route. A follower can win each new call's race.
const MAX_REROUTE_COUNT: u32 = 3;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A batch, which becomes one Raft entry, and where its result goes.
type Append = (LogBatch, oneshot::Sender<Result<()>>);

pub(super) struct Writer {
    epoch: Epoch,
    /// Locked while an append is queued, so that the queue is in LSN order.
    end_lsn: Mutex<Lsn>,
    /// The caller of `append` bounds the bytes in this queue.
    appends: mpsc::UnboundedSender<Append>,
    last_acknowledgement: Arc<Mutex<LogAcknowledgement>>,
    /// A message or its drop closes the writer. The receiver lasts as long as the writer's task.
    close_requests: mpsc::Sender<()>,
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
        self.open_writer_after_gap(previous_epoch, identity, gap, deadline).await
    }

    /// As [`Self::open_writer_above`], with every field of the requested `gap`.
    ///
    /// # Errors
    ///
    /// As [`Self::open_writer_above`].
    pub async fn open_writer_after_gap(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        gap: LogGap,
        deadline: Deadline,
    ) -> Result<Box<dyn LogWriter>> {
        self.open_epoch(previous_epoch, identity, Some(gap), None, deadline).await
    }

    /// As [`LogService::open_writer`](porthold_core::LogService::open_writer), if the log is unchanged.
    ///
    /// # Errors
    ///
    /// Also [`Error::Fenced`] if the log does not end at `end_lsn`.
    pub async fn open_writer_at(
        &self,
        previous_epoch: Epoch,
        identity: WriterIdentity,
        end_lsn: Lsn,
        deadline: Deadline,
    ) -> Result<Box<dyn LogWriter>> {
        self.open_epoch(previous_epoch, identity, None, Some(end_lsn.0), deadline).await
    }

    pub(super) async fn open_epoch(
        &self,
        previous_epoch: Epoch,
        WriterIdentity { name, address }: WriterIdentity,
        gap: Option<LogGap>,
        expected_end_lsn: Option<u64>,
        deadline: Deadline,
    ) -> Result<Box<dyn LogWriter>> {
        let (nodes, epoch) = (self.nodes.clone(), previous_epoch.0.saturating_add(1));
        let (token, epoch_id) = draw_claim_ids();
        let token = Bytes::copy_from_slice(&token);
        let mut claim = create_request(LogMethod::Write, Lsn(0), Lsn(0));
        claim.0.claim =
            Some(LogWriterClaim { epoch, token, name, address, epoch_id, gap, expected_end_lsn });
        let (appends, receiver) = mpsc::unbounded_channel();
        let delayed_appends = Delay::new(nodes.cluster.injection.log_append_delay)
            .delay_stream(UnboundedReceiverStream::new(receiver), usize::MAX)?;
        let (call, first) =
            nodes.run_until(deadline, Lsn(0), present_claim(&nodes, &claim)).await?;
        let (close_requests, mut close_receiver) = mpsc::channel(1);
        let end_lsn = Mutex::new(Lsn(first.epoch_lsn));
        let mut pipeline = Pipeline::new(nodes.clone(), claim.clone(), call, delayed_appends);
        pipeline.acknowledge(first);
        let last_acknowledgement = pipeline.last_acknowledgement.clone();
        let writer =
            Writer { epoch: Epoch(epoch), end_lsn, appends, last_acknowledgement, close_requests };
        tokio::spawn(async move {
            let heartbeats = || send_heartbeats(nodes.clone(), claim.clone());
            let progress = pipeline.progress.clone();
            tokio::select! {
                biased;
                _ = close_receiver.recv() => {}
                () = pipeline.send_appends() => {}
                never = run_heartbeat_thread(heartbeats, progress) => match never {},
            }
            pipeline.unacknowledged.clear();
            if timeout(CLOSE_TIMEOUT, pipeline.report_close(&close_receiver)).await.is_err() {
                tracing::warn!(epoch, "the log did not confirm that the writer closed");
            }
        });
        Ok(Box::new(writer))
    }
}

impl LogWriter for Writer {
    fn epoch(&self) -> Epoch {
        self.epoch
    }

    fn start_lsn(&self) -> Lsn {
        Lsn(self.last_acknowledgement.lock().epoch_lsn)
    }

    fn was_previous_writer_open(&self) -> bool {
        self.last_acknowledgement.lock().was_previous_writer_open
    }

    fn append(&self, batch: LogBatch) -> BoxFuture<'static, Result<()>> {
        let completion = batch.records().try_for_each(|record| record.map(drop)).and_then(|()| {
            let (start_lsn, mut end_lsn) = (batch.start_lsn, self.end_lsn.lock());
            if start_lsn != *end_lsn {
                let reason = format!("append has start_lsn={start_lsn}, expected {end_lsn}");
                return Err(Error::Invalid(reason));
            }
            *end_lsn = batch.end_lsn();
            let (sender, receiver) = oneshot::channel();
            self.appends.send((batch.clone(), sender)).ok();
            Ok(receiver)
        });
        let describe_closed = |_| Error::Unknown("the log writer was closed".into());
        Box::pin(async move { completion?.await.map_err(describe_closed)? })
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        self.close_requests.try_send(()).ok();
        Box::pin(self.close_requests.closed())
    }

    fn is_overloaded(&self) -> bool {
        self.last_acknowledgement.lock().is_overloaded
    }

    fn get_unix_seconds(&self) -> Option<u64> {
        Some(self.last_acknowledgement.lock().unix_seconds)
    }

    fn get_archive_start_lsn(&self) -> Lsn {
        Lsn(self.last_acknowledgement.lock().archive_start_lsn)
    }

    fn is_subscriber_behind(&self) -> bool {
        self.last_acknowledgement.lock().is_subscriber_behind
    }

    fn is_id_budget_full(&self) -> bool {
        self.last_acknowledgement.lock().is_id_budget_full
    }
}

/// Returns a claim's `token` and `epoch_id`. The log takes equal claims for one writer, so they do
/// not come from the thread's generator, which `fork` copies.
fn draw_claim_ids() -> ([u8; 16], u64) {
    let mut generator = OsRng.unwrap_err();
    (generator.random::<u128>().to_le_bytes(), generator.random_range(1..=u64::MAX))
}

/// Presents `claim` to every node. Only the leader answers, once the epoch record is durable.
async fn present_claim(
    nodes: &Arc<Nodes>,
    claim: &Packet<LogRequest>,
) -> Result<(Call<LogAcknowledgement>, LogAcknowledgement)> {
    let (call, (mut first, _)) = nodes.call_log::<LogAcknowledgement>(None, claim.clone()).await?;
    nodes.observe_lineage(first.lineage.take()).await?;
    Ok((call, first))
}

/// Keeps a second call open, whose heartbeats wait behind no append, until the log refuses `claim`.
async fn send_heartbeats(nodes: Arc<Nodes>, mut claim: Packet<LogRequest>) {
    claim.0.has_no_appends = true;
    if let Ok((call, _)) = present_claim(&nodes, &claim).await {
        Pipeline::new(nodes, claim, call, stream::pending().boxed()).exchange_until_refused().await;
    }
}

struct Pipeline {
    nodes: Arc<Nodes>,
    claim: Packet<LogRequest>,
    call: Call<LogAcknowledgement>,
    appends: BoxStream<'static, Append>,
    unacknowledged: VecDeque<Append>,
    /// How many of `unacknowledged` were sent on `call`.
    sent_count: usize,
    silence_doublings: u32,
    reroute_count: u32,
    last_acknowledgement: Arc<Mutex<LogAcknowledgement>>,
    progress: Arc<WriterProgress>,
}

impl Pipeline {
    fn new(
        nodes: Arc<Nodes>,
        claim: Packet<LogRequest>,
        call: Call<LogAcknowledgement>,
        appends: BoxStream<'static, Append>,
    ) -> Self {
        Self {
            nodes,
            claim,
            call,
            appends,
            unacknowledged: VecDeque::new(),
            sent_count: 0,
            silence_doublings: 0,
            reroute_count: 0,
            last_acknowledgement: Arc::default(),
            progress: Arc::default(),
        }
    }

    /// The old call stays open meanwhile: closing it would report the writer as gone.
    async fn replace_call(&mut self) -> Result<()> {
        let (call, first) = present_claim(&self.nodes, &self.claim).await?;
        (self.call, self.sent_count) = (call, 0);
        self.acknowledge(first);
        Ok(())
    }

    /// Tells the log that the writer has closed, which the end of a stream does not prove.
    async fn report_close(&mut self, close_receiver: &mpsc::Receiver<()>) {
        self.appends = stream::pending().boxed();
        self.unacknowledged.clear();
        while self.exchange_packets(true).await.is_err() {
            // A dropped writer opens no call, and one that the log refuses has no role to give up.
            if close_receiver.is_closed() || self.replace_call().await.is_err() {
                return;
            }
        }
    }

    /// Reconnects after each transient error, and returns the first other one.
    async fn exchange_until_refused(&mut self) -> Error {
        loop {
            let error = self.exchange_packets(false).await.expect_err("only a close succeeds");
            self.progress.is_call_late.store(true, Ordering::Relaxed);
            if !ErrorClass::from(&error).is_retryable() {
                return error;
            }
            let has_appends = !self.claim.0.has_no_appends;
            tracing::info!(%error, has_appends, "the log writer is reconnecting");
            if let Err(error) = self.replace_call().await {
                return error;
            }
        }
    }

    async fn send_appends(&mut self) {
        let error = self.exchange_until_refused().await;
        // Any unacknowledged append may be durable, so the error must leave its outcome open.
        let error = match error {
            Error::Fenced { .. } => error,
            _ => Error::Unknown(format!("the log refused the writer: {error}")),
        };
        let mut appends = stream::iter(self.unacknowledged.drain(..)).chain(&mut self.appends);
        while let Some((_, completion)) = appends.next().await {
            completion.send(Err(error.clone())).ok();
        }
    }

    /// Runs until the connection fails, or the log confirms a heartbeat that `is_closing`.
    async fn exchange_packets(&mut self, is_closing: bool) -> Result<()> {
        let limit = self.nodes.leader_routes.lock_endpoints().get_silence_timeout(self.call.route);
        let (requests, mut checked_lsn) = (self.call.requests.clone(), None);
        let (mut heartbeats, mut received_at) = (interval(HEARTBEAT_INTERVAL), Instant::now());
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut leader_probe: Option<BoxFuture<'static, ()>> = None;
        loop {
            tokio::select! {
                biased;
                fragment = self.call.replies.read_fragment() => {
                    (received_at, leader_probe) = (Instant::now(), None);
                    match fragment? {
                        Some((reply, _)) if is_closing && reply.is_closed => return Ok(()),
                        Some((reply, _)) => self.acknowledge(reply),
                        None => {}
                    }
                }
                // If the stream has closed, the first branch reports why.
                Ok(permit) = requests.reserve(), if self.sent_count < self.unacknowledged.len() => {
                    let (LogBatch { start_lsn, bytes }, _) = &self.unacknowledged[self.sent_count];
                    let header = LogRequest { after_lsn: start_lsn.0, ..LogRequest::default() };
                    permit.send((header, bytes.clone()));
                    self.sent_count += 1;
                }
                _ = heartbeats.tick() => {
                    let oldest_lsn = self.unacknowledged.front().map(|(batch, _)| batch.start_lsn);
                    let is_same_batch = oldest_lsn.is_some() && oldest_lsn == checked_lsn;
                    checked_lsn = oldest_lsn;
                    self.progress.is_call_late.store(is_same_batch, Ordering::Relaxed);
                    let (limit, silence) = (limit.min(MAX_SILENCE_TIMEOUT), received_at.elapsed());
                    if silence >= limit * (1 << self.silence_doublings) {
                        let doublings = self.silence_doublings + u32::from(is_same_batch);
                        self.silence_doublings = doublings.min(MAX_SILENCE_DOUBLINGS);
                        return Err(Error::Unavailable("the log leader is silent".into()));
                    } else if !is_closing
                        && self.reroute_count < MAX_REROUTE_COUNT
                        && self.call.has_shorter_route()
                    {
                        self.reroute_count += u32::from(is_same_batch);
                        return Err(Error::Unavailable("the log leader answers directly".into()));
                    } else if silence >= limit && leader_probe.is_none() {
                        let probe = self.nodes.clone().wait_for_other_leader(self.call.route);
                        leader_probe = Some(Box::pin(probe));
                    }
                    let header = LogRequest { is_closing, ..LogRequest::default() };
                    requests.try_send((header, Bytes::new())).ok();
                }
                Some(()) = OptionFuture::from(leader_probe.as_mut()) => {
                    return Err(Error::Unavailable("the log has another leader".into()));
                }
                Some(append) = self.appends.next() => self.unacknowledged.push_back(append),
            }
        }
    }

    fn acknowledge(&mut self, acknowledgement: LogAcknowledgement) {
        let durable_lsn = Lsn(acknowledgement.durable_lsn);
        self.nodes.observation.observe_lsn(durable_lsn);
        let mut last = self.last_acknowledgement.lock();
        let archive_start_lsn = last.archive_start_lsn.max(acknowledgement.archive_start_lsn);
        *last = LogAcknowledgement { archive_start_lsn, ..acknowledgement };
        drop(last);
        let is_durable = |(batch, _): &mut Append| batch.end_lsn() <= durable_lsn;
        while let Some((_, completion)) = self.unacknowledged.pop_front_if(is_durable) {
            self.sent_count = self.sent_count.saturating_sub(1);
            (self.silence_doublings, self.reroute_count) = (0, 0);
            completion.send(Ok(())).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    #[allow(unsafe_code)]
    fn forked_process_draws_other_claim_ids() {
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        draw_claim_ids();
        // SAFETY: the child neither allocates nor locks, and leaves through `_exit`.
        let child = unsafe { libc::fork() };
        let (token, epoch_id) = draw_claim_ids();
        if child == 0 {
            writer.write_all(&token).and(writer.write_all(&epoch_id.to_le_bytes())).ok();
            // SAFETY: it ends the child without running the test harness's exit handlers.
            unsafe { libc::_exit(0) };
        }
        // SAFETY: the status may be null.
        assert!(child > 0 && unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) } == child);
        let mut child_ids = [0; 24];
        reader.read_exact(&mut child_ids).unwrap();
        assert_ne!(child_ids[..16], token);
        assert_ne!(child_ids[16..], epoch_id.to_le_bytes());
    }
}
