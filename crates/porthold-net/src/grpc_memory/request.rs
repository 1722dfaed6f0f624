//! Bounds the request of a call with the read-only token.
//!
//! HTTP/2's windows are sized for appends, and tonic allocates the length that a message declares.

use bytes::Bytes;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use porthold_protocol::wire::encode_status;
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Status;
use tonic::body::Body;

use super::TABLE_ENTRY_BYTES;
use super::scanner::HeaderScanner;
use crate::MemoryAccount;

/// The largest such request is the first of a log call, with a few hundred bytes.
const MAX_MESSAGE_BYTES: usize = 4 << 10;
/// tonic copies a whole chunk into its buffer, which never shrinks.
const MAX_CHUNK_BYTES: usize = 2 << 10;

type FrameSender = mpsc::UnboundedSender<Result<Frame<Bytes>, Status>>;

/// Moves the data of `body` out of HTTP/2's window as it arrives, into a queue that is charged.
pub(crate) fn buffer_request_body(body: Body, account: MemoryAccount) -> Body {
    let (sender, receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        tokio::select! {
            outcome = copy_body(body, &account, &sender) => if let Err(status) = outcome {
                sender.send(Err(status)).ok();
            },
            () = sender.closed() => {}
        }
    });
    Body::new(StreamBody::new(UnboundedReceiverStream::new(receiver)))
}

async fn copy_body(
    mut body: Body,
    account: &MemoryAccount,
    sender: &FrameSender,
) -> Result<(), Status> {
    let mut scanner = HeaderScanner::new(0);
    while let Some(frame) = body.frame().await {
        let Ok(data) = frame?.into_data() else { break };
        let mut max_length = 0;
        scanner.scan_input(&data, |[_, length @ ..]: [u8; 5]| {
            let length = u32::from_be_bytes(length) as usize;
            max_length = max_length.max(length);
            length
        });
        if max_length > MAX_MESSAGE_BYTES {
            return Err(Status::out_of_range(format!(
                "message_bytes={max_length} exceeds {MAX_MESSAGE_BYTES}, the limit of the read-only token"
            )));
        }
        for chunk in data.chunks(MAX_CHUNK_BYTES) {
            let charge = account.charge(TABLE_ENTRY_BYTES + chunk.len()).map_err(encode_status)?;
            let chunk = charge.attach_to(Bytes::copy_from_slice(chunk));
            sender.send(Ok(Frame::data(chunk))).ok();
        }
    }
    Ok(())
}
