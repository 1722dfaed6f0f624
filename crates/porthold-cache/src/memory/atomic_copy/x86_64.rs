//! Copies in inline assembly. The compiler must treat each block as unknown code, and to the
//! processor every load or store of a byte is atomic. So they are as fast as plain copies.

use std::arch::asm;
use std::arch::x86_64::{__m128i, __m256i, _mm_sfence};

const VECTOR_BYTES: usize = size_of::<__m128i>();

/// Runs the C library's `memcpy` as machine code, not as a call whose meaning the compiler knows.
///
/// # Safety
///
/// Both ranges must be mapped and must not overlap. An access that races must be atomic.
#[inline(always)]
unsafe fn copy_opaquely(target: *mut u8, source: *const u8, length: usize) {
    // SAFETY: the call follows the C ABI, and only loads from `source` and stores to `target`.
    unsafe {
        asm!(
            "call qword ptr [rip + {memcpy}@GOTPCREL]",
            memcpy = sym libc::memcpy,
            in("rdi") target,
            in("rsi") source,
            in("rdx") length,
            clobber_abi("C"),
        );
    }
}

/// Fills `output` from shared memory at `source`. A constant length up to 64 becomes a few moves.
///
/// # Safety
///
/// See the parent module.
#[inline(always)]
pub(crate) unsafe fn load_bytes(source: *const u8, output: &mut [u8]) {
    let target = output.as_mut_ptr();
    let length = output.len();
    /// Copies the values of `$type` at each `$offset` from the start of the range, and from
    /// `$span` bytes before its end. The two groups may overlap.
    macro_rules! copy_ends {
        ($span:literal, [$($offset:literal),+], $type:ty, $load:literal, $register:ident) => {
            for start in [0, length - $span] {$(
                let value: $type;
                asm!(
                    concat!($load, ", [{} + ", $offset, "]"),
                    lateout($register) value,
                    in(reg) source.add(start),
                    options(nostack, preserves_flags, readonly),
                );
                target.add(start + $offset).cast::<$type>().write_unaligned(value);
            )+}
        };
    }
    // SAFETY: each arm stays inside both ranges, since its lowest length is at least its span.
    unsafe {
        if length > 64 {
            return copy_opaquely(target, source, length);
        }
        match length {
            33.. => copy_ends!(32, [0, 16], __m128i, "movups {}", xmm_reg),
            // The fields of an undo entry then go straight to registers.
            17.. => copy_ends!(16, [0, 8], u64, "mov {}", reg),
            8.. => copy_ends!(8, [0], u64, "mov {}", reg),
            4.. => copy_ends!(4, [0], u32, "mov {:e}", reg),
            2.. => copy_ends!(2, [0], u16, "mov {:x}", reg),
            1 => copy_ends!(1, [0], u8, "mov {}", reg_byte),
            0 => {}
        }
    }
}

/// Copies `source` to shared memory at `target`.
///
/// # Safety
///
/// See the parent module.
#[inline(always)]
pub(crate) unsafe fn store_bytes(target: *mut u8, source: &[u8]) {
    // SAFETY: the caller guarantees that no reference, such as `source`, covers the target.
    unsafe { copy_opaquely(target, source.as_ptr(), source.len()) }
}

/// As [`store_bytes`], for a target that is not in any CPU cache and will not be read soon. Ordinary
/// stores would first load each line from memory, and would evict lines that are in use.
///
/// # Safety
///
/// See the parent module. These stores are not ordered after earlier ones, except by a sequentially
/// consistent store. [`fence_bypassing_stores`] must precede any other access to the target.
pub(crate) unsafe fn store_bypassing_cache(target: *mut u8, source: &[u8]) {
    let (vectors, remainder) = source.as_chunks::<VECTOR_BYTES>();
    // SAFETY: the stores are aligned and inside the range.
    unsafe {
        if !remainder.is_empty() || !target.cast::<__m128i>().is_aligned() {
            return store_bytes(target, source);
        }
        for (index, &vector) in vectors.iter().enumerate() {
            asm!(
                "movntps [{}], {}",
                in(reg) target.add(index * VECTOR_BYTES),
                in(xmm_reg) bytemuck::cast::<_, __m128i>(vector),
                options(nostack, preserves_flags),
            );
        }
    }
}

/// As [`store_bypassing_cache`], for `vectors` that are in registers.
///
/// # Safety
///
/// As [`store_bypassing_cache`]. `target` must be aligned.
#[inline]
#[target_feature(enable = "avx")]
pub(crate) unsafe fn store_vectors_bypassing_cache(
    target: *mut [__m256i; 4],
    vectors: [__m256i; 4],
) {
    for (index, vector) in vectors.into_iter().enumerate() {
        // SAFETY: the store is aligned and inside `target`.
        unsafe {
            asm!(
                "vmovntps [{}], {}",
                in(reg) target.cast::<__m256i>().add(index),
                in(ymm_reg) vector,
                options(nostack, preserves_flags),
            );
        }
    }
}

/// Orders every earlier [`store_bypassing_cache`] before later stores.
pub(crate) fn fence_bypassing_stores() {
    // SAFETY: x86-64 includes SSE.
    unsafe { _mm_sfence() }
}
