//! Runs a batch of tagged packed reads, which are nearly all that the client library and attached readers send.
//!
//! The batch is parsed once, without the general parser. Its memory accesses then overlap: each read would
//! otherwise wait for its page's bucket, and then for its frame. See `journal/design/serving-path.md`.

use porthold_compute::Slice;
use porthold_protocol::resp::{PackedRead, TaggedPackedRead};

use super::{Admission, Class, Scratch, Session};
use crate::connection::TURN_OUTPUT_BYTES;

/// The input of one batch: about 40 reads, whose lines fit the first-level cache.
const MAX_BATCH_BYTES: usize = 4 << 10;

/// Scratch space.
#[derive(Debug, Default)]
pub(crate) struct PackedBatch {
    reads: Vec<TaggedPackedRead>,
    slices: Vec<Slice>,
}

impl PackedBatch {
    /// Replaces the batch with the whole reads at the start of `input`.
    fn parse_reads(&mut self, mut input: &[u8]) {
        self.reads.clear();
        self.slices.clear();
        while let Some(read) = TaggedPackedRead::parse_command(input) {
            // Its execution reports any error.
            if let Ok((_, slices)) = PackedRead::decode_argument(read.get_argument(input)) {
                self.slices.extend(slices.map(|slice| Slice {
                    page: slice.page,
                    offset: slice.offset as usize,
                    length: slice.length as usize,
                }));
            }
            input = &input[read.command_bytes..];
            self.reads.push(read);
        }
    }
}

impl Session<'_> {
    /// Answers or starts the tagged packed reads at the start of `input`, and returns their length. Whatever
    /// it leaves, such as a read that must be deferred, goes to [`Self::offer_request`].
    pub(crate) fn offer_packed_reads(
        &mut self,
        input: &[u8],
        max_request_bytes: usize,
        scratch: &mut Scratch,
    ) -> usize {
        if self.running_class != Class::Tagged || self.state.is_inside_multi {
            return 0;
        }
        let batch = &mut scratch.packed_batch;
        batch.parse_reads(&input[..input.len().min(MAX_BATCH_BYTES).min(max_request_bytes)]);
        if batch.reads.len() > 1 {
            self.port.compute.cache().snapshot().prefetch_frames(&batch.slices);
        }
        let page_count = self.port.compute.config().page_count;
        self.is_commit = false;
        let mut offset = 0;
        for index in 0..batch.reads.len() {
            if scratch.output.len() >= TURN_OUTPUT_BYTES {
                break;
            }
            let read = scratch.packed_batch.reads[index];
            let argument = read.get_argument(&input[offset..]);
            self.tag = Some(read.tag);
            let result = self.start_read(
                |request| request.parse_packed(argument, page_count),
                true,
                scratch,
            );
            if self.finish_offer(result, read.command_bytes, scratch) == Admission::Deferred {
                break;
            }
            offset += read.command_bytes;
        }
        offset
    }
}
