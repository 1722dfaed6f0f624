//! The client's stream to one node: batching, verification, liveness and reconnection.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream};
use porthold_config::NodeConfig;
use porthold_core::{EpochId, Error, LogPosition, Lsn, Result};
use rand::Rng;
use tokio::time::MissedTickBehavior;

use super::MAX_REPLY_BATCH_BYTES;
use super::client::Lane;
use porthold_net::Transport;
use porthold_protocol::page_reads::{HEARTBEAT_INTERVAL, Progress, compute_reply_checksum};
use porthold_protocol::wire::page_reads_client::PageReadsClient;
use porthold_protocol::wire::{self, decode_status};

/// After this many heartbeat intervals of silence, a node's progress is unknown and its requests
/// move. Intervals are counted, not timed, so a pause of this process does not count as silence.
const SILENT_INTERVALS: u32 = 6;
/// After this many, the connection is replaced: TCP's own retransmission can take minutes.
const RECONNECT_INTERVALS: u32 = 40;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Keeps a message of requests far below gRPC's default limit of 4 MiB.
const MAX_BATCH_REQUESTS: usize = 1024;

pub(super) async fn maintain_connection(
    lane: Arc<Lane>,
    index: usize,
    node: NodeConfig,
    transport: Transport,
) {
    let mut reconnect_delay = MIN_RECONNECT_DELAY;
    loop {
        let mut connection = Connection {
            lane: lane.clone(),
            index,
            is_closed: Arc::default(),
            has_received: false,
        };
        let Err(error) = connection.exchange_batches(&transport, &node.address).await;
        if connection.has_received {
            tracing::warn!(node = node.name, %error, "read stream broke");
            reconnect_delay = MIN_RECONNECT_DELAY;
        }
        drop(connection);
        lane.update_progress(|dispatcher, now| dispatcher.handle_disconnect(index, error, now));
        let jittered_delay = reconnect_delay.mul_f64(rand::rng().random_range(0.5..1.5));
        tokio::time::sleep(jittered_delay).await;
        reconnect_delay = (2 * reconnect_delay).min(MAX_RECONNECT_DELAY);
    }
}

struct Connection {
    lane: Arc<Lane>,
    index: usize,
    /// Ends the request stream, which the HTTP/2 task owns, before it can take the requests of
    /// the next connection. Accessed under the dispatcher's lock.
    is_closed: Arc<AtomicBool>,
    has_received: bool,
}

impl Connection {
    async fn exchange_batches(
        &mut self,
        transport: &Transport,
        address: &str,
    ) -> Result<Infallible> {
        let report_silence = || Error::Unavailable(format!("{address} is silent"));
        let mut client = PageReadsClient::new(transport.connect(address)?)
            .max_decoding_message_size(MAX_REPLY_BATCH_BYTES);
        let opening = client.read(self.create_request_stream());
        let response =
            tokio::time::timeout(RECONNECT_INTERVALS * HEARTBEAT_INTERVAL, opening).await;
        let mut replies =
            response.map_err(|_| report_silence())?.map_err(decode_status)?.into_inner();
        let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut silent_count = 0;
        loop {
            tokio::select! {
                biased;
                batch = replies.message() => {
                    let closed = || Error::Unavailable(format!("{address} closed the stream"));
                    self.handle_batch(batch.map_err(decode_status)?.ok_or_else(closed)?)?;
                    silent_count = 0;
                }
                _ = interval.tick() => {
                    silent_count += 1;
                    if silent_count == SILENT_INTERVALS {
                        self.lane.update_progress(|dispatcher, now| {
                            dispatcher.handle_progress(self.index, None, now);
                        });
                    } else if silent_count == RECONNECT_INTERVALS {
                        return Err(report_silence());
                    }
                }
            }
        }
    }

    /// Yields whatever has gathered in the outbox since the HTTP/2 task last ran.
    fn create_request_stream(&self) -> impl Stream<Item = wire::PageReadBatch> + use<> {
        let (lane, index, is_closed) = (self.lane.clone(), self.index, self.is_closed.clone());
        let database = Bytes::copy_from_slice(&lane.database.0.to_le_bytes());
        stream::poll_fn(move |context| {
            lane.update(|dispatcher| {
                if is_closed.load(Relaxed) {
                    return Poll::Ready(None);
                }
                let outbox = &mut dispatcher.outboxes[index];
                if outbox.requests.is_empty() {
                    outbox.waker = Some(context.waker().clone());
                    return Poll::Pending;
                }
                let request_count = outbox.requests.len().min(MAX_BATCH_REQUESTS);
                let requests = outbox.requests.drain(..request_count).collect();
                dispatcher.router.nodes[index].unsent_count -= request_count;
                Poll::Ready(Some(wire::PageReadBatch { database: database.clone(), requests }))
            })
        })
    }

    /// An error breaks the stream, because the id of a damaged reply cannot be trusted.
    fn handle_batch(&mut self, batch: wire::PageReplyBatch) -> Result<()> {
        let (database, index) = (self.lane.database, self.index);
        if batch.database[..] != database.0.to_le_bytes() {
            return Err(Error::Invalid(format!("a node does not hold database {database}")));
        }
        let observation = self.lane.observation.as_ref().filter(|_| !batch.replies.is_empty());
        let lineage = observation.map(|observation| observation.get_lineage());
        for reply in &batch.replies {
            if reply.checksum != compute_reply_checksum(database, reply) {
                return Err(Error::Corrupt(format!("checksum mismatch in reply {}", reply.id)));
            }
            let position =
                LogPosition { epoch_id: EpochId(reply.epoch_id), lsn: Lsn(reply.high_lsn) };
            if lineage.as_ref().is_some_and(|lineage| lineage.contradicts(position)) {
                return Err(Error::Unavailable(format!(
                    "a node has another history at lsn={}",
                    position.lsn
                )));
            }
        }
        self.has_received = true;
        let progress = batch.progress.map(|progress| Progress {
            applied_lsn: Lsn(progress.applied_lsn),
            durable_lsn: Lsn(progress.durable_lsn),
        });
        self.lane.update_progress(|dispatcher, now| {
            let health = &mut dispatcher.router.nodes[index];
            health.last_heard = Some(now);
            health.refusal = None;
            dispatcher.handle_progress(index, progress, now);
            for reply in batch.replies {
                dispatcher.handle_reply(index, reply, now);
            }
        });
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.lane.update(|dispatcher| {
            self.is_closed.store(true, Relaxed);
            dispatcher.wakers.extend(dispatcher.outboxes[self.index].waker.take());
        });
    }
}
