//! The messages of per-page reads: images from the page service, and changes from the log service.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use porthold_core::{DatabaseId, Deadline, EpochId, Lsn, PageId, Priority, compute_checksum};
use prost::Message;

use crate::wire;

/// A node sends a batch in every second interval of this length, at least.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// A read of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadRequest {
    /// The requested page.
    pub page: PageId,
    /// The node waits until it has applied this LSN.
    pub need_lsn: Lsn,
    /// The start of an interval whose meaning the service defines.
    pub low_lsn: Lsn,
    /// The end of that interval.
    pub high_lsn: Lsn,
    /// The request's priority under overload.
    pub priority: Priority,
    /// When the request fails.
    pub deadline: Deadline,
}

/// The answer to a [`ReadRequest`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadReply {
    /// The start of the interval that `bytes` covers completely (invariant 6).
    pub low_lsn: Lsn,
    /// The end of that interval.
    pub high_lsn: Lsn,
    /// The epoch of `high_lsn` in the node's history (invariant 12).
    pub epoch_id: EpochId,
    /// The payload, in the service's own encoding.
    pub bytes: Bytes,
}

/// How far a node has followed the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The highest LSN that the node can serve.
    pub applied_lsn: Lsn,
    /// The highest LSN that the node would still have after a power loss.
    pub durable_lsn: Lsn,
}

/// Computes the value of `reply.checksum`.
pub fn compute_reply_checksum(database: DatabaseId, reply: &wire::PageReply) -> u32 {
    let mut fields = [0; 64];
    let mut output = &mut fields[..];
    output.put_u128_le(database.0);
    for field in [reply.id, reply.page, reply.low_lsn, reply.high_lsn, reply.epoch_id] {
        output.put_u64_le(field);
    }
    output.put_u32_le(compute_checksum(&reply.bytes));
    output.put_u32_le(
        reply.error.as_ref().map_or(0, |error| compute_checksum(&error.encode_to_vec())),
    );
    compute_checksum(&fields)
}
