//! The store's changes, in a ring on the disk, from which a later process rebuilds it.
//!
//! Each block names the one before it, and ends at a log position. A segment's state is its last
//! [`Entry::Segment`] and the entries after that, and entries of a segment that was not yet listed are
//! ignored. [`Entry::Resume`] drops the segments that a restarted process did not know. So *any* run of linked
//! blocks gives an exact store at the position of its last one, and a lost or damaged block costs only pages.
//! The superblock names the block that the run starts with.

mod block;
mod entry;
mod superblock;
mod writer;

pub(crate) use block::{Block, BlockAddress, BlockStatus, parse_block};
pub(crate) use entry::{Entry, SegmentIds, SlotTable};
pub(crate) use superblock::{
    Superblock, decode_journal_start, decode_spent_bytes, encode_superblock,
};
pub(crate) use writer::{JournalWriter, SealedBlock};
