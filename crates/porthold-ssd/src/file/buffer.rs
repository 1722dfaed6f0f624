//! Buffers for direct I/O.

use bytes::{Buf, BytesMut};

/// Returns an empty buffer that starts at a multiple of `alignment`, and holds `capacity` bytes in place.
pub(super) fn allocate_aligned(capacity: usize, alignment: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity + alignment);
    let address = buffer.as_ptr().addr();
    let padding_bytes = address.next_multiple_of(alignment) - address;
    buffer.resize(padding_bytes, 0);
    buffer.advance(padding_bytes);
    buffer
}
