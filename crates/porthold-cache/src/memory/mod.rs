//! Mapped memory, with no knowledge of pages.
//!
//! | Module | Job |
//! |---|---|
//! | `region` | Raw mapped memory |
//! | `atomic_copy` | Copies that may race |
//! | `shared_table` | Memory in a file, which the next process reuses |
//! | `shared_value` | One mapped value, and files for other processes |
//! | `prefaulted_array` | Commits memory ahead of use |

mod atomic_copy;
mod prefaulted_array;
mod region;
mod shared_table;
#[cfg(test)]
mod shared_table_tests;
mod shared_value;

pub(crate) use atomic_copy::fence_bypassing_stores;
pub use porthold_core::prefetch_line;
pub use prefaulted_array::PrefaultedArray;
pub(crate) use prefaulted_array::SequentialPrefaulter;
pub(crate) use region::{Atomics, HUGE_PAGE_BYTES, Region};
pub(crate) use shared_table::{SharedTable, allocate_range};
pub(crate) use shared_value::{MappedValue, create_sealed_file, reopen_read_only};
