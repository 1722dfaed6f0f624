//! Mapped memory that one writer and many optimistic readers share.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use porthold_core::prefetch_line;
use rustix::fs::FallocateFlags;
use rustix::mm::{MapFlags, ProtFlags};

use super::atomic_copy;
use crate::sync::{AtomicU32, AtomicU64};

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A multiple of the base page size of every supported kernel.
const RELEASE_ALIGNMENT: usize = 64 << 10;
/// From Linux 6.1. The `libc` crate defines it only for glibc.
const MADV_COLLAPSE: i32 = 25;
const OFFSET_PAST_ANY_FILE: u64 = 1 << 56;

/// A type made only of atomic integers.
///
/// # Safety
///
/// Every bit pattern must be valid, and every byte must allow mutation through `&self`.
pub(crate) unsafe trait Atomics: Sync {}

// SAFETY: it is a transparent wrapper of an atomic integer.
unsafe impl Atomics for AtomicU32 {}
// SAFETY: as above.
unsafe impl Atomics for AtomicU64 {}

/// Reserved address space. Memory is committed on first touch and reads as zeros until written.
pub(crate) struct Region {
    map: MmapRaw,
    /// The offset in `map` of the region's first byte, which is aligned to a huge page.
    start: usize,
    /// The address of that byte, which saves each access a load and an addition.
    base: *mut u8,
    length: usize,
    /// The file of a shared region, and the offset in it.
    file: Option<(Arc<File>, u64)>,
}

// SAFETY: `base` only points into `map`, which is `Send` and `Sync`.
unsafe impl Send for Region {}
// SAFETY: as above.
unsafe impl Sync for Region {}

impl Region {
    pub(crate) fn reserve(length: usize) -> io::Result<Self> {
        let map = MmapRaw::from(
            MmapOptions::new().len(length + 2 * HUGE_PAGE_BYTES).no_reserve_swap().map_anon()?,
        );
        Ok(Self::align_reservation(map, length))
    }

    fn align_reservation(map: MmapRaw, length: usize) -> Self {
        let start = map.as_ptr().align_offset(HUGE_PAGE_BYTES);
        let base = map.as_mut_ptr().wrapping_add(start);
        Self { map, start, base, length, file: None }
    }

    /// Maps `file` from `offset`, a multiple of the huge page size. Other processes may write only
    /// a region that is used as atomics.
    pub(crate) fn map_file(file: &Arc<File>, offset: u64, length: usize) -> io::Result<Self> {
        let region = Self { file: Some((file.clone(), offset)), ..Self::reserve(length)? };
        // SAFETY: nothing borrows the reservation yet.
        unsafe { region.map_file_range(0..length) }?;
        Ok(region)
    }

    /// As [`Self::map_file`], and keeps no descriptor, whose number a forked child could reuse.
    pub(crate) fn map_foreign_file(file: &File, offset: u64, length: usize) -> io::Result<Self> {
        Self::map_with_protection(file, offset, length, ProtFlags::READ | ProtFlags::WRITE)
    }

    /// Maps another process's `file` from `offset`, a multiple of the base page size. The region allows
    /// only relaxed loads and [`Self::copy_optimistically`].
    pub(crate) fn map_read_only(file: &File, offset: u64, length: usize) -> io::Result<Self> {
        Self::map_with_protection(file, offset, length, ProtFlags::READ)
    }

    fn map_with_protection(
        file: &File,
        offset: u64,
        length: usize,
        protection: ProtFlags,
    ) -> io::Result<Self> {
        // A writable reservation would count against `RLIMIT_DATA`, and `mlockall` would commit it.
        // `memmap2` creates no inaccessible one, so that replaces a mapping which has no page.
        let reservation = MmapOptions::new()
            .offset(OFFSET_PAST_ANY_FILE)
            .len(length + 2 * HUGE_PAGE_BYTES)
            .map_raw_read_only(file)?;
        let (start, flags) = (reservation.as_mut_ptr().cast(), MapFlags::PRIVATE | MapFlags::FIXED);
        // SAFETY: nothing borrows the reservation yet.
        unsafe { rustix::mm::mmap_anonymous(start, reservation.len(), ProtFlags::empty(), flags) }?;
        let region = Self::align_reservation(reservation, length);
        if length > 0 {
            let flags = MapFlags::SHARED | MapFlags::FIXED;
            // SAFETY: it replaces part of the reservation, which nothing borrows yet.
            unsafe {
                rustix::mm::mmap(region.base.cast(), length, protection, flags, file, offset)
            }?;
        }
        // A core dump of a reader must neither hold the whole cache nor allocate its holes.
        region.map.advise(Advice::DontDump)?;
        Ok(region)
    }

    #[inline(always)]
    pub(crate) fn length(&self) -> usize {
        self.length
    }

    /// Returns the addresses of the huge pages that overlap the region, all of which it has reserved.
    pub(super) fn locate_huge_pages(&self) -> Range<usize> {
        self.base.addr()..self.base.addr() + self.length.next_multiple_of(HUGE_PAGE_BYTES)
    }

    /// Returns whether the region maps a file for writing.
    pub(crate) fn is_shared(&self) -> bool {
        self.file.is_some()
    }

    /// Maps the region's file, if any, over the base pages that overlap `range`.
    ///
    /// # Safety
    ///
    /// No reference may overlap those of the pages that are private.
    pub(crate) unsafe fn map_file_range(&self, range: Range<usize>) -> io::Result<()> {
        let Some((file, offset)) = &self.file else { return Ok(()) };
        let start = range.start - range.start % rustix::param::page_size();
        let length = range.end - start;
        let address = self.get_pointer(start, length).cast();
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::SHARED | MapFlags::FIXED;
        // SAFETY: it replaces part of the reservation, which unmaps it on drop, and changes only private
        // bytes. The lock keeps other caches from changing the file.
        unsafe {
            rustix::mm::mmap(address, length, protection, flags, file, offset + start as u64)
        }?;
        Ok(())
    }

    /// Asks for huge pages. A kernel without them leaves the region on base pages.
    pub(crate) fn request_huge_pages(&self) {
        let _ = self.map.advise(Advice::HugePage);
    }

    /// Stops the kernel from moving each page to its active list, under one lock, when it is unmapped.
    pub(crate) fn disable_recency_tracking(&self) {
        let _ = self.map.advise(Advice::Random);
    }

    /// Commits the huge page that starts at `offset`, so that its first use does not fault. Failure
    /// only loses that gain. Unless `is_new`, it is not collapsed again, which interrupts every core.
    pub(crate) fn populate(&self, offset: usize, is_new: bool) {
        if offset + HUGE_PAGE_BYTES > self.length {
            return;
        }
        let populate =
            |length| _ = self.map.advise_range(Advice::PopulateWrite, self.start + offset, length);
        if self.file.is_some() && is_new {
            // Shared memory rarely has transparent huge pages enabled. An explicit collapse works
            // regardless, given one present page.
            populate(1);
            let address = self.get_pointer(offset, HUGE_PAGE_BYTES).cast();
            // SAFETY: the range is mapped, and collapsing it preserves its contents.
            unsafe { libc::madvise(address, HUGE_PAGE_BYTES, MADV_COLLAPSE) };
        }
        populate(HUGE_PAGE_BYTES);
    }

    /// Commits the part of `range` that is in the region. Failure only loses that gain.
    pub(crate) fn populate_range(&self, range: Range<usize>) {
        if let Some(length) = range.end.min(self.length).checked_sub(range.start) {
            // A read fault on shared memory maps the neighboring pages too, and for writing.
            let advice =
                if self.file.is_some() { Advice::PopulateRead } else { Advice::PopulateWrite };
            _ = self.map.advise_range(advice, self.start + range.start, length);
        }
    }

    /// Replaces the bytes from `offset`, a multiple of the page size or the region's length, with
    /// private zeros. Their memory is freed.
    ///
    /// # Safety
    ///
    /// No reference may overlap those bytes.
    pub(crate) unsafe fn make_suffix_private(&self, offset: usize) -> io::Result<()> {
        // SAFETY: the caller excludes references to the range.
        unsafe {
            self.release(offset..self.length);
            self.map_private_range(offset..self.length)
        }
    }

    /// # Safety
    ///
    /// No reference may overlap `range`.
    unsafe fn map_private_range(&self, range: Range<usize>) -> io::Result<()> {
        if !range.is_empty() {
            let address = self.get_pointer(range.start, range.len()).cast();
            let protection = ProtFlags::READ | ProtFlags::WRITE;
            let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
            // SAFETY: the range is part of the reservation, and the caller excludes references to it.
            unsafe { rustix::mm::mmap_anonymous(address, range.len(), protection, flags) }?;
        }
        Ok(())
    }

    /// As [`Self::release`], for bytes that optimistic readers may still copy. Reading a hole of a
    /// full file system raises `SIGBUS`, so they become private until [`Self::map_file_range`].
    ///
    /// # Safety
    ///
    /// As [`Self::release`].
    pub(crate) unsafe fn release_under_readers(&self, range: Range<usize>) {
        let range = self.align_inwards(range);
        // SAFETY: the caller excludes references to the range.
        let Some((file, offset)) = &self.file else { return unsafe { self.release(range) } };
        // SAFETY: as above.
        if !range.is_empty() && unsafe { self.map_private_range(range.clone()) }.is_ok() {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            _ = rustix::fs::fallocate(file, flags, offset + range.start as u64, range.len() as u64);
        }
    }

    fn align_inwards(&self, range: Range<usize>) -> Range<usize> {
        let end = range.end.min(self.length) / RELEASE_ALIGNMENT * RELEASE_ALIGNMENT;
        range.start.next_multiple_of(RELEASE_ALIGNMENT)..end
    }

    /// Returns the memory of the whole pages in `range` to the kernel.
    ///
    /// # Safety
    ///
    /// No reference from [`Self::get_bytes`] may overlap `range`.
    pub(crate) unsafe fn release(&self, range: Range<usize>) {
        let Range { start, end } = self.align_inwards(range);
        if start < end {
            let advice = if self.file.is_some() {
                UncheckedAdvice::Remove
            } else {
                UncheckedAdvice::DontNeed
            };
            // SAFETY: zeroing the range is a write, and the caller excludes references to it.
            let _ =
                unsafe { self.map.unchecked_advise_range(advice, self.start + start, end - start) };
        }
    }

    #[inline(always)]
    pub(crate) fn get_pointer(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(length <= self.length && offset <= self.length - length);
        self.base.wrapping_add(offset)
    }

    /// Returns the whole region, for an owner that shares it with no reader.
    #[inline(always)]
    pub(crate) fn as_raw_slice(&self) -> *mut [u8] {
        std::ptr::slice_from_raw_parts_mut(self.get_pointer(0, self.length), self.length)
    }

    /// Views the region as an array of `T`. A region is used either this way or as bytes.
    #[inline(always)]
    pub(crate) fn as_atomics<T: Atomics>(&self) -> &[T] {
        let pointer = self.base.cast_const().cast();
        // SAFETY: the region is mapped while `self` lives, is aligned to a huge page, and holds a
        // valid `T` whatever its contents.
        unsafe { std::slice::from_raw_parts(pointer, self.length / size_of::<T>()) }
    }

    /// Copies bytes that the writer may be changing. The caller must then check, after an acquire
    /// fence, that no write overlapped the copy, and must otherwise ignore `output`.
    #[inline(always)]
    pub(crate) fn copy_optimistically(&self, offset: usize, output: &mut [u8]) {
        // SAFETY: the range is in bounds, and the bytes of a region are written only by the stores
        // below, which are atomic too.
        unsafe { atomic_copy::load_bytes(self.get_pointer(offset, output.len()), output) }
    }

    /// Borrows bytes.
    ///
    /// # Safety
    ///
    /// Nothing may write to the range while the reference lives.
    #[inline(always)]
    pub(crate) unsafe fn get_bytes(&self, offset: usize, length: usize) -> &[u8] {
        // SAFETY: the range is in bounds, and the caller excludes writers.
        let bytes = unsafe { std::slice::from_raw_parts(self.get_pointer(offset, length), length) };
        #[cfg(test)]
        crate::model_checking::check_plain_read(bytes);
        bytes
    }

    /// Writes bytes that readers may be copying.
    ///
    /// # Safety
    ///
    /// No other thread may write to the aligned 8-byte words that cover the range, and no reference
    /// from [`Self::get_bytes`] may overlap them.
    #[inline(always)]
    pub(crate) unsafe fn store(&self, offset: usize, bytes: &[u8]) {
        // SAFETY: the range is in bounds, and the caller excludes other writers and references.
        unsafe { atomic_copy::store_bytes(self.get_pointer(offset, bytes.len()), bytes) }
    }

    /// As [`Self::store`], for bytes that are in no CPU cache and will not be read soon.
    ///
    /// # Safety
    ///
    /// As [`Self::store`]. Only a sequentially consistent store is ordered before these, and the caller
    /// ends them with [`atomic_copy::fence_bypassing_stores`].
    pub(crate) unsafe fn store_bypassing_cache(&self, offset: usize, bytes: &[u8]) {
        // SAFETY: as in `store`.
        unsafe { atomic_copy::store_bypassing_cache(self.get_pointer(offset, bytes.len()), bytes) }
    }

    /// Starts loading the cache line at `offset`.
    #[inline(always)]
    pub(crate) fn prefetch(&self, offset: usize) {
        prefetch_line(self.base.wrapping_add(offset));
    }
}
