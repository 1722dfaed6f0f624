//! Hints that overlap the cache misses of a batch.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the cache line at `address`, on processors with a stable intrinsic for it.
#[inline(always)]
#[allow(unsafe_code)]
pub fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no observable effect, whatever the address, and x86-64 includes SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts loading every cache line of the `T` at `address`.
#[inline(always)]
pub fn prefetch_value<T>(address: *const T) {
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        prefetch_line(address.wrapping_byte_add(offset));
    }
    if align_of::<T>() < CACHE_LINE_BYTES {
        prefetch_line(address.wrapping_add(1).wrapping_byte_sub(1));
    }
}

/// As [`prefetch_line`], but also takes the line from other cores, so that a store to it does not wait.
#[inline(always)]
#[allow(unsafe_code)]
pub fn prefetch_line_for_write<T>(address: *const T) {
    // The intrinsic emits an ordinary prefetch unless the whole build enables `prfchw`.
    #[cfg(all(target_arch = "x86_64", not(miri)))]
    // SAFETY: a prefetch has no observable effect, whatever the address. A processor that lacks this one
    // executes it as a no-op.
    unsafe {
        std::arch::asm!(
            "prefetchw [{}]",
            in(reg) address.addr(),
            options(nomem, nostack, preserves_flags)
        );
    }
    #[cfg(not(all(target_arch = "x86_64", not(miri))))]
    prefetch_line(address);
}
