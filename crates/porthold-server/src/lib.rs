//! What Porthold's nodes share: their interface to the process, the server of per-page reads, and
//! the pacing of background work.

mod background;
mod disk_space;
mod node;
mod page_reads;
mod umask;

pub use background::{
    BackgroundWriter, ThreadPool, TournamentTree, remove_file_gradually, run_in_time_slices,
    shrink_unlinked_file, sort_by_integer_key, yield_cpu_at_slice_end, yield_cpu_if_due,
};
pub use disk_space::measure_free_bytes;
pub use node::{HOT_LIST_FILE_NAME, Node, NodeContext, TEMPORARY_FILE_NAME};
pub use page_reads::{CacheProbe, ReadAttempt, ReadHandler, ReadServer};
pub use umask::{apply_original_umask, pass_original_umask, restrict_umask};
