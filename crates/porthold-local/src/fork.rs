//! Tells a forked child from its parent, without a system call or a process-wide handler.
#![expect(unsafe_code)]

use std::io;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

/// The kernel rounds it up to a page.
const MAPPING_BYTES: usize = size_of::<AtomicBool>();

/// A flag on a page that the kernel fills with zeros in every child.
pub(crate) struct ForkDetector(NonNull<AtomicBool>);

// SAFETY: the value owns its mapping, which holds only an atomic.
unsafe impl Send for ForkDetector {}

impl ForkDetector {
    pub fn new() -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses an unused address.
        let address = unsafe {
            mmap_anonymous(std::ptr::null_mut(), MAPPING_BYTES, protection, MapFlags::PRIVATE)
        }?;
        let detector = Self(NonNull::new(address.cast()).expect("mmap never returns address 0"));
        // SAFETY: the range is the new mapping, and zero is a valid `AtomicBool`.
        unsafe { madvise(address, MAPPING_BYTES, Advice::LinuxWipeOnFork) }?;
        detector.reset();
        Ok(detector)
    }

    fn flag(&self) -> &AtomicBool {
        // SAFETY: the mapping is aligned and initialized, and lives as long as `self`.
        unsafe { self.0.as_ref() }
    }

    /// Returns whether this process descends from the one that last called [`Self::reset`].
    #[inline]
    pub fn is_child(&self) -> bool {
        !self.flag().load(Ordering::Relaxed)
    }

    pub fn reset(&self) {
        self.flag().store(true, Ordering::Relaxed);
    }
}

impl Drop for ForkDetector {
    fn drop(&mut self) {
        // SAFETY: no reference to the flag outlives `self`.
        let _ = unsafe { munmap(self.0.as_ptr().cast(), MAPPING_BYTES) };
    }
}
