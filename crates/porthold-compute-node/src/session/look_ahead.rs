//! Overlaps the memory accesses of a batch of packed reads. Each would otherwise wait by itself for
//! its page's bucket, and then for its frame. See `journal/design/serving-path.md`.

use porthold_compute::{Compute, Slice};
use porthold_protocol::resp::{PackedRead, RequestParser};

/// The input that one look-ahead covers: about 40 reads, whose lines fit the first-level cache.
pub(crate) const LOOK_AHEAD_BYTES: usize = 4 << 10;
/// A shorter input has too few reads to overlap.
const MIN_INPUT_BYTES: usize = 256;

/// Scratch space.
#[derive(Debug, Default)]
pub(crate) struct LookAhead {
    parser: RequestParser,
    slices: Vec<Slice>,
}

impl LookAhead {
    /// Starts loading what the tagged packed reads at the start of `input` will copy. It is only a
    /// hint, so their execution reports any error.
    pub(crate) fn prefetch_reads(&mut self, input: &[u8], compute: &Compute) {
        if input.len() < MIN_INPUT_BYTES {
            return;
        }
        let mut rest = &input[..input.len().min(LOOK_AHEAD_BYTES)];
        while let Some(length) = self.collect_slices(rest) {
            rest = &rest[length..];
        }
        compute.cache().snapshot().prefetch_frames(&self.slices);
        self.slices.clear();
    }

    /// Adds the slices of the packed read at the start of `input`, if there is one, and returns its length.
    fn collect_slices(&mut self, input: &[u8]) -> Option<usize> {
        self.parser.reset();
        let (mut arguments, length) = self.parser.parse_request(input, LOOK_AHEAD_BYTES).ok()??;
        if arguments.nth(3)? != b"PACKED" {
            return None;
        }
        let (_, slices) = PackedRead::decode_argument(arguments.next()?).ok()?;
        self.slices.extend(slices.map(|slice| Slice {
            page: slice.page,
            offset: slice.offset as usize,
            length: slice.length as usize,
        }));
        Some(length)
    }
}
