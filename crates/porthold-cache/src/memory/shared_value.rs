//! One value in mapped memory, and the anonymous files through which other processes map it.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::ptr::NonNull;

use rustix::fs::{MemfdFlags, Mode, SealFlags, fchmod, fcntl_add_seals, memfd_create};

use super::region::{Atomics, Region};

/// The `T` at the start of a region.
pub(crate) struct MappedValue<T> {
    value: NonNull<T>,
    _region: Region,
}

// SAFETY: it owns the mapping, and lends only `&T`, which `Atomics` makes `Sync`.
unsafe impl<T: Atomics> Send for MappedValue<T> {}
// SAFETY: as above.
unsafe impl<T: Atomics> Sync for MappedValue<T> {}

impl<T: Atomics> MappedValue<T> {
    /// Panics if `region` is shorter than a `T`.
    pub(crate) fn new(region: Region) -> Self {
        Self { value: NonNull::from(&region.as_atomics()[0]), _region: region }
    }
}

impl<T> std::ops::Deref for MappedValue<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        // SAFETY: the region stays mapped at one address while `self` lives.
        unsafe { self.value.as_ref() }
    }
}

/// Creates a sparse file in memory. No process can resize it, so no access to it raises `SIGBUS`, or
/// seal it further. Only its owner's user can open it again through `/proc`.
pub(crate) fn create_sealed_file(name: &str, length: u64) -> io::Result<File> {
    let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(length)?;
    fchmod(&file, Mode::RUSR)?;
    fcntl_add_seals(&file, SealFlags::GROW | SealFlags::SHRINK | SealFlags::SEAL)?;
    Ok(file)
}

/// Returns a new description of `file`, which can neither write it nor map it for writing.
pub(crate) fn reopen_read_only(file: &File) -> io::Result<File> {
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))
}
