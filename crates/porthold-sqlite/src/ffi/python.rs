//! Detects a Python whose `sqlite3` module has `autocommit=False`, in which it keeps a transaction open at all times.

use std::ffi::c_ulong;

/// The `PY_VERSION_HEX` of 3.12.
const FIRST_AUTOCOMMIT_VERSION: c_ulong = 0x030c_0000;

/// Returns whether this process runs such a Python. It loads no library.
#[cold]
pub(super) fn has_python_autocommit() -> bool {
    // SAFETY: since 3.11, the interpreter exports `Py_Version` as a constant `unsigned long`.
    let version = unsafe {
        libc::dlsym(libc::RTLD_DEFAULT, c"Py_Version".as_ptr()).cast::<c_ulong>().as_ref()
    };
    version.is_some_and(|&version| version >= FIRST_AUTOCOMMIT_VERSION)
}
