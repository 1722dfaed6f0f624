//! The framing of a connection that does not speak gRPC: a `u32` length, the `u32` CRC-32C of the
//! body, and the body. Integers are little-endian.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use porthold_core::compute_checksum;
use tokio_util::codec::{Decoder, Encoder};

const HEADER_BYTES: usize = 8;
/// A read gets at least a quarter of this much space, so that one system call takes a whole batch.
const READ_BYTES: usize = 128 << 10;
/// The same if no frame exceeds `READ_BYTES`. Such frames hold requests, of a server's many clients.
const REQUEST_READ_BYTES: usize = 16 << 10;

/// Splits a byte stream into verified bodies.
#[derive(Clone, Copy, Debug)]
pub struct FrameCodec {
    /// A longer body is an error.
    pub max_body_bytes: usize,
}

/// Reuses the start of an unshared `buffer`, which is still in the processor's cache.
fn rewind_if_empty(buffer: &mut BytesMut) {
    if buffer.is_empty() {
        _ = buffer.try_reclaim(buffer.capacity() + 1);
    }
}

/// Starts a frame whose body the caller appends to `output`. Returns its offset.
pub fn begin_frame(output: &mut BytesMut) -> usize {
    rewind_if_empty(output);
    output.put_bytes(0, HEADER_BYTES);
    output.len() - HEADER_BYTES
}

/// Completes the frame at `offset`, which ends with `output`.
pub fn end_frame(output: &mut BytesMut, offset: usize) {
    let (mut header, body) = output[offset..].split_at_mut(HEADER_BYTES);
    header.put_u32_le(body.len() as u32);
    header.put_u32_le(compute_checksum(body));
}

impl Decoder for FrameCodec {
    type Item = Bytes;
    type Error = io::Error;

    fn decode(&mut self, input: &mut BytesMut) -> io::Result<Option<Bytes>> {
        let describe_invalid = |text: String| io::Error::new(io::ErrorKind::InvalidData, text);
        if let Some(mut header) = input.get(..HEADER_BYTES) {
            let (length, checksum) = (header.get_u32_le() as usize, header.get_u32_le());
            if length > self.max_body_bytes {
                let limit = self.max_body_bytes;
                return Err(describe_invalid(format!("frame_bytes={length} exceeds {limit}")));
            } else if input.len() >= HEADER_BYTES + length {
                input.advance(HEADER_BYTES);
                let body = input.split_to(length).freeze();
                if compute_checksum(&body) != checksum {
                    return Err(describe_invalid("frame checksum mismatch".into()));
                }
                return Ok(Some(body));
            }
        }
        rewind_if_empty(input);
        let read_bytes = match self.max_body_bytes {
            max_body_bytes @ ..=READ_BYTES => max_body_bytes.min(REQUEST_READ_BYTES),
            _ => READ_BYTES,
        };
        if input.capacity() - input.len() < read_bytes / 4 {
            input.reserve(read_bytes);
        }
        Ok(None)
    }
}

impl Encoder<&[u8]> for FrameCodec {
    type Error = io::Error;

    fn encode(&mut self, body: &[u8], output: &mut BytesMut) -> io::Result<()> {
        let offset = begin_frame(output);
        output.put_slice(body);
        end_frame(output, offset);
        Ok(())
    }
}
