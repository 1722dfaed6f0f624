//! Copies made of aligned 8-byte atomic accesses.

use std::ops::Range;

use crate::sync::AtomicU64;

const WORD_BYTES: usize = size_of::<u64>();

/// Calls `visit` with each word that covers `length` bytes from `address`, the part of the word that
/// they fill, and that part's offset among them.
///
/// # Safety
///
/// See the parent module.
#[inline(always)]
unsafe fn visit_words(
    address: *const u8,
    length: usize,
    mut visit: impl FnMut(&AtomicU64, Range<usize>, usize),
) {
    // SAFETY: the caller guarantees that the word is mapped, and that no plain access races with ours.
    let get_word = |offset: usize| unsafe {
        &*address.wrapping_add(offset).map_addr(|address| address & !(WORD_BYTES - 1)).cast()
    };
    let misalignment = address.addr() % WORD_BYTES;
    let mut offset = address.align_offset(WORD_BYTES).min(length);
    if offset > 0 {
        visit(get_word(0), misalignment..misalignment + offset, 0);
    }
    while length - offset >= WORD_BYTES {
        visit(get_word(offset), 0..WORD_BYTES, offset);
        offset += WORD_BYTES;
    }
    if offset < length {
        visit(get_word(offset), 0..length - offset, offset);
    }
}

/// Fills `output` from shared memory at `source`.
///
/// # Safety
///
/// See the parent module.
#[inline(always)]
pub(crate) unsafe fn load_bytes(source: *const u8, output: &mut [u8]) {
    // SAFETY: the contract is the caller's.
    unsafe {
        visit_words(source, output.len(), |word, part, offset| {
            output[offset..][..part.len()].copy_from_slice(&word.get().to_ne_bytes()[part]);
        });
    }
}

/// Copies `source` to shared memory at `target`.
///
/// # Safety
///
/// See the parent module.
#[inline(always)]
pub(crate) unsafe fn store_bytes(target: *mut u8, source: &[u8]) {
    // SAFETY: the contract is the caller's.
    unsafe {
        visit_words(target, source.len(), |word, part, offset| {
            let length = part.len();
            // No other thread stores to the word, so its other bytes cannot change meanwhile.
            let mut bytes = if length < WORD_BYTES { word.get() } else { 0 }.to_ne_bytes();
            bytes[part].copy_from_slice(&source[offset..][..length]);
            word.set(u64::from_ne_bytes(bytes));
        });
    }
}

/// Does nothing, because these stores do not bypass the cache.
pub(crate) fn fence_bypassing_stores() {}
