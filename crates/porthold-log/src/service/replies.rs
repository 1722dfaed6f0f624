//! Runs a handler as a task whose packets form a response stream.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Error, Result};
use porthold_protocol::log_codec::{encode_database, split_packet};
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

#[derive(Clone)]
pub(super) struct Replies {
    database: Bytes,
    fragments: mpsc::Sender<Result<LogFragment, Status>>,
}

impl Replies {
    /// Sends one packet, waiting for flow control. Not cancel safe.
    pub async fn send(&self, header: impl Message, payload: Bytes) -> Result<()> {
        for fragment in split_packet(self.database.clone(), (header, payload)) {
            self.send_fragment(fragment).await?;
        }
        Ok(())
    }

    /// Sends a fragment that adds nothing to the next packet.
    pub async fn send_heartbeat(&self) -> Result<()> {
        let empty = split_packet(self.database.clone(), ((), Bytes::new())).next();
        let empty = empty.expect("a packet has a fragment");
        self.send_fragment(LogFragment { is_header_incomplete: true, ..empty }).await
    }

    pub async fn send_fragment(&self, fragment: LogFragment) -> Result<()> {
        let sent = self.fragments.send(Ok(fragment)).await;
        sent.map_err(|_| Error::Unavailable("the client has disconnected".into()))
    }
}

/// Runs `handler` until it returns, the client disconnects or the node stops.
pub(super) fn spawn_handler<Handler: Future<Output = Result<()>> + Send + 'static>(
    shared: &Arc<Shared>,
    handler: impl FnOnce(Arc<Shared>, Replies) -> Handler,
) -> StreamResult {
    let (fragments, receiver) = mpsc::channel(MAX_QUEUED_FRAGMENTS);
    let database = encode_database(shared.cluster.database);
    let handler = handler(shared.clone(), Replies { database, fragments: fragments.clone() });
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
