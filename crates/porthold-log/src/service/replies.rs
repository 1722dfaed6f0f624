//! Runs a handler as a task whose packets form a response stream.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{BoxStream, StreamExt};
use porthold_core::{Error, Result};
use porthold_net::{MemoryAccount, MemoryCharge};
use porthold_protocol::log_codec::{encode_database, split_packet, split_packet_part};
use porthold_protocol::wire::{LogFragment, encode_status};
use prost::Message;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Response, Status};

use crate::shared::Shared;

/// The longest silence on a stream whose client watches for a lost node.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUEUED_FRAGMENTS: usize = 2;

pub(super) type FragmentStream = ReceiverStream<Result<LogFragment, Status>>;
pub(super) type StreamResult = Result<Response<FragmentStream>, Status>;

/// A payload, of which only `first_part` may exist yet.
#[derive(Default)]
pub(super) struct Payload {
    pub first_part: Bytes,
    /// The length of the other parts, and their source.
    pub remainder: Option<(usize, BoxStream<'static, Result<Bytes>>)>,
    /// Of the memory that the parts are made from.
    pub charge: MemoryCharge,
}

impl Payload {
    pub fn new(first_part: Bytes, charge: MemoryCharge) -> Self {
        Self { first_part, remainder: None, charge }
    }
}

#[derive(Clone)]
pub(super) struct Replies {
    pub account: MemoryAccount,
    database: Bytes,
    fragments: mpsc::Sender<Result<LogFragment, Status>>,
}

impl Replies {
    /// Sends one packet, waiting for flow control. The caller has charged `payload`. Not cancel safe.
    pub async fn send(&self, header: impl Message, payload: Bytes) -> Result<()> {
        self.send_parts(header, Payload::new(payload, MemoryCharge::default())).await
    }

    /// As [`Self::send`], and it waits for each part of `payload`.
    pub async fn send_parts(&self, header: impl Message, payload: Payload) -> Result<()> {
        let Payload { first_part, remainder, charge: _charge } = payload;
        // For the header and its encoding.
        let _header_charge = self.account.charge(2 * header.encoded_len())?;
        let length = first_part.len() + remainder.as_ref().map_or(0, |(length, _)| *length);
        for fragment in
            split_packet_part(self.database.clone(), (header, first_part), length as u64)
        {
            self.send_fragment(fragment).await?;
        }
        let Some((mut missing_bytes, mut parts)) = remainder else { return Ok(()) };
        while missing_bytes > 0 {
            let part = parts.next().await.ok_or_else(|| {
                Error::Unavailable(format!("a payload ended with missing_bytes={missing_bytes}"))
            })??;
            missing_bytes -= part.len();
            for fragment in split_packet_part(self.database.clone(), ((), part), 0) {
                self.send_fragment(fragment).await?;
            }
        }
        Ok(())
    }

    /// Sends a fragment that adds nothing to the next packet.
    pub async fn send_heartbeat(&self) -> Result<()> {
        let empty = split_packet(self.database.clone(), ((), Bytes::new())).next();
        let empty = empty.expect("a packet has a fragment");
        self.send_fragment(LogFragment { is_header_incomplete: true, ..empty }).await
    }

    pub async fn send_fragment(&self, mut fragment: LogFragment) -> Result<()> {
        let slot = self.account.close_if_stalled(self.fragments.reserve()).await;
        let slot = slot.map_err(|_| Error::Unavailable("the client has disconnected".into()))?;
        if self.account.is_limited() {
            // A slice would keep its whole packet in memory, after the charge of that has ended.
            for part in [&mut fragment.header, &mut fragment.chunk] {
                *part = self.account.charge(part.len())?.attach_to(Bytes::copy_from_slice(part));
            }
        }
        slot.send(Ok(fragment));
        Ok(())
    }
}

/// Runs `handler` until it returns, the client disconnects or the node stops.
pub(super) fn spawn_handler<Handler: Future<Output = Result<()>> + Send + 'static>(
    shared: &Arc<Shared>,
    account: MemoryAccount,
    handler: impl FnOnce(Arc<Shared>, Replies) -> Handler,
) -> StreamResult {
    let queue_length = if account.is_read_only() { 1 } else { MAX_QUEUED_FRAGMENTS };
    let (fragments, receiver) = mpsc::channel(queue_length);
    let database = encode_database(shared.cluster.database);
    let handler =
        handler(shared.clone(), Replies { account, database, fragments: fragments.clone() });
    // A child token has its own lock, which every poll of this task takes.
    let stop = shared.stop.child_token();
    tokio::spawn(async move {
        tokio::select! {
            biased;
            outcome = handler => if let Err(error) = outcome {
                fragments.send(Err(encode_status(error))).await.ok();
            },
            () = fragments.closed() => {}
            () = stop.cancelled() => {}
        }
    });
    Ok(Response::new(ReceiverStream::new(receiver)))
}
