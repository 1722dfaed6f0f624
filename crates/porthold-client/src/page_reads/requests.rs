//! The wire form of each kind of per-page read.

use porthold_core::{
    ImageRequest, Lsn, PAGE_SIZE, PageChanges, PageChangesRequest, PageId, PageImage, PageRecord,
    PageRequest,
};
use porthold_protocol::page_reads::{ReadReply, ReadRequest};
use porthold_routing::Request;

/// A request that travels as a [`ReadRequest`].
pub trait WireRequest: Request {
    /// Returns the message to send.
    fn create_message(&self) -> ReadRequest;

    /// Converts a `reply` that names `page`. The dispatcher validates the result.
    fn convert_reply(page: PageId, reply: ReadReply) -> Self::Reply;
}

impl WireRequest for ImageRequest {
    fn create_message(&self) -> ReadRequest {
        let PageRequest { page, request_lsn, not_modified_since, priority, deadline } =
            self.request;
        let (need_lsn, low_lsn, high_lsn) = (not_modified_since, not_modified_since, request_lsn);
        let (offset, length) = (self.range.start as u16, (self.range.len() % PAGE_SIZE) as u16);
        ReadRequest { page, need_lsn, low_lsn, high_lsn, offset, length, priority, deadline }
    }

    fn convert_reply(page: PageId, reply: ReadReply) -> PageImage {
        PageImage { page, page_lsn: reply.low_lsn, through_lsn: reply.high_lsn, bytes: reply.bytes }
    }
}

impl WireRequest for PageChangesRequest {
    fn create_message(&self) -> ReadRequest {
        let PageChangesRequest { page, after_lsn, through_lsn, priority, deadline } = *self;
        let (need_lsn, low_lsn, high_lsn) = (through_lsn, after_lsn, through_lsn);
        ReadRequest { page, need_lsn, low_lsn, high_lsn, offset: 0, length: 0, priority, deadline }
    }

    /// The bytes are empty, or the LSN of the last change and the fold of every change.
    fn convert_reply(page: PageId, reply: ReadReply) -> PageChanges {
        let record = reply.bytes.first_chunk().map(|lsn| PageRecord {
            lsn: Lsn(u64::from_le_bytes(*lsn)),
            record: Some(reply.bytes.slice(lsn.len()..)),
        });
        PageChanges {
            page,
            after_lsn: reply.low_lsn,
            through_lsn: reply.high_lsn,
            records: Vec::from_iter(record),
        }
    }
}
