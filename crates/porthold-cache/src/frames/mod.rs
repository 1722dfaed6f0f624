//! Page frames: the memory that lock-free readers share with the single writer.
//!
//! | Module | Job |
//! |---|---|
//! | `region` | Raw mapped memory |
//! | `atomic_copy` | Copies that may race |
//! | `table` | Frame headers, the hash table and the read side of the sequence lock |
//! | `writer`, `reservation` | The write side: the only code that changes a frame |
//! | `undo` | Previous contents of changed bytes |
//! | `pool` | Allocation and eviction |
//! | `versions` | Installing images and applying records |
//! | `stamp`, `survivors` | Generations, and frames that survive a skip or a restart |
//! | `shared_file`, `shared_table`, `checksum` | The shared memory that outlives the process |
//! | `prefault`, `prefaulted_array` | Commit memory ahead of use |

mod atomic_copy;
mod checksum;
#[cfg(test)]
mod interleaving_tests;
#[cfg(test)]
mod ordering_tests;
mod pool;
mod prefault;
mod prefaulted_array;
mod region;
mod reservation;
mod shared_file;
mod shared_table;
mod stamp;
mod survivors;
mod table;
#[cfg(test)]
mod test_pages;
mod undo;
mod versions;
mod writer;

pub(crate) use pool::FramePool;
pub use prefaulted_array::PrefaultedArray;
pub use region::prefetch_line;
pub(crate) use reservation::ReservedFrame;
pub use table::PageGuard;
pub(crate) use table::{FrameId, FrameTable};
