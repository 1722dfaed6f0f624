//! The segment format: a file header, then one frame for each Raft entry.
//!
//! A frame is a header, the entry's effects and its payload. The header is little-endian: `u32`
//! checksum of the rest of the header, `u32` checksum of effects and payload, `u32` effects length,
//! `u32` payload length, then as `u64` the frame's position, the index, the term, and the term of
//! the previous entry. Frames are never overwritten: one with a repeated index replaces that entry
//! and every later one.

use bytes::{Buf, BufMut};
use porthold_core::{FileFormat, compute_checksum};
use raft::eraftpb::Entry;

pub(super) const SEGMENT_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGSEG", version: 1 };
pub(super) const FRAME_HEADER_BYTES: usize = 48;

/// A segment number in the high 32 bits and a file offset in the low 32. It only increases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(pub u64);

impl Position {
    /// Returns the position of the first frame of `segment`.
    pub fn first_in(segment: u32) -> Self {
        Self(u64::from(segment) << 32 | FileFormat::HEADER_BYTES as u64)
    }

    pub fn get_segment(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub fn get_offset(self) -> u64 {
        self.0 & u64::from(u32::MAX)
    }
}

/// An entry and where it is written.
#[derive(Debug)]
pub(crate) struct Frame {
    pub position: Position,
    pub previous_term: u64,
    pub entry: Entry,
}

/// A validated frame.
#[derive(Debug)]
pub(super) struct FrameView<'a> {
    pub index: u64,
    pub term: u64,
    pub previous_term: u64,
    pub effects: &'a [u8],
    pub payload: &'a [u8],
}

pub(super) fn measure_frame(effects: &[u8], payload: &[u8]) -> u64 {
    (FRAME_HEADER_BYTES + effects.len() + payload.len()) as u64
}

fn compute_body_checksum(effects: &[u8], payload_checksum: u32) -> u32 {
    compute_checksum(effects).rotate_left(1) ^ payload_checksum
}

impl Frame {
    /// Appends everything but the payload to `output`.
    pub(super) fn encode_prefix(&self, output: &mut Vec<u8>) {
        let Entry { index, term, context: effects, data: payload, .. } = &self.entry;
        let start = output.len();
        output.put_u32_le(0);
        output.put_u32_le(compute_body_checksum(effects, compute_checksum(payload)));
        output.put_u32_le(effects.len() as u32);
        output.put_u32_le(payload.len() as u32);
        for field in [self.position.0, *index, *term, self.previous_term] {
            output.put_u64_le(field);
        }
        let checksum = compute_checksum(&output[start + 4..]);
        output[start..start + 4].copy_from_slice(&checksum.to_le_bytes());
        output.put_slice(effects);
    }
}

/// The header and the effects of a frame. Only the header is verified.
struct FramePrefix<'a> {
    /// Its payload is empty.
    view: FrameView<'a>,
    payload_bytes: usize,
    body_checksum: u32,
}

impl<'a> FramePrefix<'a> {
    /// Removes the prefix from `bytes`, if its header is intact and was written at `position`.
    fn parse(bytes: &mut &'a [u8], position: Position) -> Option<Self> {
        let mut header = bytes.split_off(..FRAME_HEADER_BYTES)?;
        if header.get_u32_le() != compute_checksum(header) {
            return None;
        }
        let body_checksum = header.get_u32_le();
        let effects = bytes.split_off(..header.get_u32_le() as usize)?;
        let payload_bytes = header.get_u32_le() as usize;
        let [written_at, index, term, previous_term] = [(); 4].map(|()| header.get_u64_le());
        let view = FrameView { index, term, previous_term, effects, payload: &[] };
        (written_at == position.0).then_some(Self { view, payload_bytes, body_checksum })
    }

    fn is_body_intact(&self, payload_checksum: u32) -> bool {
        self.body_checksum == compute_body_checksum(self.view.effects, payload_checksum)
    }
}

/// Returns the frame at the start of `bytes`, if it is intact and was written at `position`.
pub(super) fn parse_frame(mut bytes: &[u8], position: Position) -> Option<FrameView<'_>> {
    let prefix = FramePrefix::parse(&mut bytes, position)?;
    let payload = bytes.get(..prefix.payload_bytes)?;
    prefix.is_body_intact(compute_checksum(payload)).then_some(FrameView { payload, ..prefix.view })
}

/// Makes the checks of [`parse_frame`] on a frame whose payload was read apart from its `prefix`.
pub(super) fn is_frame_intact(
    mut prefix: &[u8],
    position: Position,
    payload_bytes: usize,
    payload_checksum: u32,
) -> bool {
    FramePrefix::parse(&mut prefix, position).is_some_and(|prefix| {
        prefix.payload_bytes == payload_bytes && prefix.is_body_intact(payload_checksum)
    })
}
