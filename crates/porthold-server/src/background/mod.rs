//! Background work in steps so short that a commit never waits long for the disk or a CPU behind
//! one. See `journal/design/commit-tail.md`.

mod removal;
mod sort;
mod thread_pool;
mod tournament;
mod writer;
mod yielding;

pub use self::removal::{remove_file_gradually, shrink_unlinked_file};
pub use self::sort::sort_by_integer_key;
pub use self::thread_pool::ThreadPool;
pub use self::tournament::TournamentTree;
pub use self::writer::BackgroundWriter;
pub use self::yielding::{run_in_time_slices, yield_cpu_at_slice_end, yield_cpu_if_due};
