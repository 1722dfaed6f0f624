//! Keeps each frame of a response charged until HTTP/2 has written or dropped it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::Frame;
use porthold_protocol::wire::encode_status;
use tokio::sync::Semaphore;
use tokio_util::sync::PollSemaphore;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, HeaderValue, Response};

use super::EntryCharge;
use crate::MemoryCharge;
use crate::memory::attach_owner;

/// The chunks of one call that HTTP/2 may queue. Messages that wait meanwhile share the next chunk.
const MAX_QUEUED_CHUNKS: usize = 4;
/// A large commit fills the queues of all subscribers at once, and the read-only share is the smaller.
const MAX_READ_ONLY_CHUNKS: usize = 1;

struct MeteredBody {
    body: Body,
    call: Arc<EntryCharge>,
    /// tonic's buffer, which keeps the size of the largest chunk.
    buffer: MemoryCharge,
    queue_slots: PollSemaphore,
}

/// Returns `response`, whose frames now keep the charge of its `call`.
pub(super) fn meter_response(mut response: Response<Body>, call: EntryCharge) -> Response<Body> {
    let call = Arc::new(call);
    attach_to_status(response.headers_mut(), &call);
    response.map(|body| {
        let buffer = call.connection.account.create_charge();
        let is_read_only = call.connection.account.is_read_only();
        let slot_count = if is_read_only { MAX_READ_ONLY_CHUNKS } else { MAX_QUEUED_CHUNKS };
        let queue_slots = PollSemaphore::new(Arc::new(Semaphore::new(slot_count)));
        Body::new(MeteredBody { body, call, buffer, queue_slots })
    })
}

/// The last frame of every call has the `grpc-status` header.
fn attach_to_status(headers: &mut HeaderMap, call: &Arc<EntryCharge>) {
    if let Some(status) = headers.get_mut("grpc-status") {
        let bytes = attach_owner(Bytes::copy_from_slice(status.as_bytes()), call.clone());
        *status = HeaderValue::from_maybe_shared(bytes).expect("it was a header's value");
        // Otherwise the connection's header table would keep it.
        status.set_sensitive(true);
    }
}

impl http_body::Body for MeteredBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let this = self.get_mut();
        if !this.call.connection.account.is_limited() {
            return Pin::new(&mut this.body).poll_frame(context);
        }
        let slot = ready!(this.queue_slots.poll_acquire(context));
        let Some(mut frame) = ready!(Pin::new(&mut this.body).poll_frame(context)?) else {
            return Poll::Ready(None);
        };
        if let Some(trailers) = frame.trailers_mut() {
            attach_to_status(trailers, &this.call);
        } else if let Some(data) = frame.data_mut() {
            this.buffer.grow_to(data.len()).map_err(encode_status)?;
            // A buffer grows by doubling.
            let charge = this.call.connection.charge_entry(2 * data.len());
            let owner = (charge.map_err(encode_status)?, slot, this.call.clone());
            *data = attach_owner(std::mem::take(data), owner);
        }
        Poll::Ready(Some(Ok(frame)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
