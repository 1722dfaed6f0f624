//! Page frames: the memory that lock-free readers share with the single writer.
//!
//! | Module | Job |
//! |---|---|
//! | `header`, `state`, `usage` | A frame's metadata |
//! | `hints` | The usage that attached readers record |
//! | `control` | The scalars that readers load |
//! | `table` | The frames, and the hash table over them |
//! | `undo` | Previous contents of changed bytes |
//! | `reader` | The read side of the sequence lock, which copies |
//! | `guard` | Reads that borrow a frame |
//! | `writer`, `reservation` | The write side: the only code that changes a frame |
//! | `checksum` | Protects the frames that outlive their process |

mod checksum;
mod control;
mod guard;
#[cfg(test)]
mod guard_tests;
mod header;
mod hints;
#[cfg(test)]
mod interleaving_tests;
#[cfg(test)]
mod ordering_tests;
mod reader;
mod reservation;
pub(crate) mod state;
mod table;
#[cfg(test)]
pub(crate) mod test_pages;
mod undo;
mod usage;
mod writer;

pub(crate) use control::{ControlBlock, RobustList, UsedExtent};
pub use guard::PageGuard;
pub(crate) use header::{FrameHeader, FrameId, Version};
pub(crate) use hints::UsageHints;
pub(crate) use reader::{FrameReader, NullRecorder, UsageRecorder};
pub(crate) use reservation::ReservedFrame;
pub(crate) use table::{BUCKETS_PER_FRAME, FrameRegions, FrameTable};
pub(crate) use undo::{MAX_UNDO_BYTES, RING_BYTES};
pub(crate) use usage::{FREQUENCY_COUNT, Usage};
pub(crate) use writer::FrameWriter;
