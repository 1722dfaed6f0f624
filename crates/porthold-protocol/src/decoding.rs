//! Removes fields from the start of a message that may be truncated.

use bytes::{Buf, Bytes, TryGetError};

/// Removes `requested` bytes, which share the buffer of `input`.
#[inline]
pub(crate) fn take_bytes(input: &mut Bytes, requested: usize) -> Result<Bytes, TryGetError> {
    let available = input.len();
    if requested > available {
        return Err(TryGetError { requested, available });
    }
    Ok(input.split_to(requested))
}

/// Removes `LENGTH` bytes, and returns a copy of them.
#[inline]
pub(crate) fn take_array<const LENGTH: usize>(
    input: &mut Bytes,
) -> Result<[u8; LENGTH], TryGetError> {
    let mut array = [0; LENGTH];
    input.try_copy_to_slice(&mut array)?;
    Ok(array)
}
