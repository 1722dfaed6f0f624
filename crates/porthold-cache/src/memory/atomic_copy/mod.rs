//! Copies to and from memory that one thread may write while others read it.
//!
//! A plain copy that races is undefined behavior even if its result is ignored, and Rust has no
//! bytewise atomic copy. Each function here behaves as relaxed atomic accesses, in any order, to the
//! shared side of the copy. See `journal/design/sound-seqlock.md`.
//!
//! # Safety
//!
//! For each function, the aligned 8-byte words that cover the shared range must be mapped, and must
//! be written only by these functions, on one thread at a time. No reference may cover a word while
//! it is stored to.
#![allow(unsafe_code)]

#[cfg(any(test, not(target_arch = "x86_64")))]
mod portable;
#[cfg(target_arch = "x86_64")]
mod x86_64;

// Unit tests use the portable form, whose accesses the model checkers see.
#[cfg(any(test, not(target_arch = "x86_64")))]
pub(crate) use portable::{
    fence_bypassing_stores, load_bytes, store_bytes, store_bytes as store_bypassing_cache,
};
#[cfg(target_arch = "x86_64")]
pub(crate) use x86_64::store_vectors_bypassing_cache;
#[cfg(all(not(test), target_arch = "x86_64"))]
pub(crate) use x86_64::{fence_bypassing_stores, load_bytes, store_bypassing_cache, store_bytes};

#[cfg(test)]
mod tests {
    use super::*;

    const BUFFER_BYTES: usize = 320;

    /// Copies every range of a buffer in both directions, and checks the bytes around it too.
    fn check_copies(load: unsafe fn(*const u8, &mut [u8]), store: unsafe fn(*mut u8, &[u8])) {
        let initial: [u8; BUFFER_BYTES] = std::array::from_fn(|index| (index % 127) as u8);
        let source = initial.map(|byte| !byte);
        for (offset, length) in (0..=17).flat_map(|offset| (0..300).map(move |end| (offset, end))) {
            let mut shared: [u128; BUFFER_BYTES / 16] = bytemuck::cast(initial);
            let address = shared.as_mut_ptr().cast::<u8>().wrapping_add(offset);
            let mut output = source;
            // SAFETY: the range is inside `shared`, which is aligned and not otherwise used.
            unsafe {
                load(address, &mut output[1..][..length]);
                store(address, &source[1..][..length]);
            }
            let (mut expected_output, mut expected_shared) = (source, initial);
            expected_output[1..][..length]
                .swap_with_slice(&mut expected_shared[offset..][..length]);
            assert_eq!(output, expected_output, "offset={offset} length={length}");
            assert_eq!(
                bytemuck::bytes_of(&shared),
                expected_shared,
                "offset={offset} length={length}"
            );
        }
    }

    #[test]
    fn portable_copies_are_exact() {
        check_copies(portable::load_bytes, portable::store_bytes);
    }

    #[test]
    #[cfg(target_arch = "x86_64")]
    fn x86_64_copies_are_exact() {
        check_copies(x86_64::load_bytes, x86_64::store_bytes);
        check_copies(x86_64::load_bytes, |target, source| {
            // SAFETY: `check_copies` passes a range of its own buffer.
            unsafe { x86_64::store_bypassing_cache(target, source) };
            x86_64::fence_bypassing_stores();
        });
    }
}
