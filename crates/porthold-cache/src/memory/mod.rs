//! Mapped memory, with no knowledge of pages.
//!
//! | Module | Job |
//! |---|---|
//! | `region` | Raw mapped memory |
//! | `atomic_copy` | Copies that may race |
//! | `fault_guard` | Survives `SIGBUS` in another process's file |
//! | `sigbus_handler` | Shares that signal with the application |
//! | `shared_table` | Memory in a file, which the next process reuses |
//! | `shared_value` | One mapped value, and files for other processes |
//! | `prefaulted_array` | Commits memory ahead of use |

mod atomic_copy;
mod fault_guard;
mod prefaulted_array;
mod region;
mod shared_table;
#[cfg(test)]
mod shared_table_tests;
mod shared_value;
mod sigbus_handler;

pub(crate) use atomic_copy::fence_bypassing_stores;
#[cfg(target_arch = "x86_64")]
pub(crate) use atomic_copy::store_vectors_bypassing_cache;
pub(crate) use fault_guard::FaultGuard;
pub use porthold_core::prefetch_line;
pub use prefaulted_array::PrefaultedArray;
pub(crate) use prefaulted_array::SequentialPrefaulter;
pub(crate) use region::{Atomics, HUGE_PAGE_BYTES, Region};
pub(crate) use shared_table::{SharedTable, allocate_range};
pub(crate) use shared_value::{MappedValue, create_sealed_file, reopen_read_only};
pub(crate) use sigbus_handler::{prepare_first_read, prepare_for_faults};
