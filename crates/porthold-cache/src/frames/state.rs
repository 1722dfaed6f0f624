//! A frame's state: the generation in which it was current, and flags that keep it off the hit path.
//!
//! The hit path compares the whole state with the table's generation, which has no flags.

/// The state of a frame that is in no hash chain.
pub(crate) const UNLINKED: u32 = 0;
/// The state of a linked frame whose contents must never be used.
pub(crate) const POISONED: u32 = u32::MAX;

/// The frame outlived its process, and its checksum has not been verified.
pub(crate) const UNVERIFIED: u32 = 1;
/// The frame is of an earlier generation, and its page has changed since.
pub(crate) const CHANGED: u32 = 2;
/// The page was loaded for a scan, and has not been read from its frame.
pub(crate) const UNREAD: u32 = 4;

/// The difference between consecutive generations, and the first one.
pub(crate) const GENERATION_STEP: u32 = 8;

/// A file at a higher generation is emptied, which leaves each process 2^28 of them.
pub(crate) const MAX_SAVED_GENERATION: u32 = u32::MAX / 2 - 4 * GENERATION_STEP;

/// Returns the generation after `generation`. Wrapping around would make stale frames current.
pub(crate) fn get_next_generation(generation: u32) -> u32 {
    assert!(
        generation < get_generation(POISONED) - GENERATION_STEP,
        "too many skips in one process"
    );
    generation + GENERATION_STEP
}

pub(crate) fn get_generation(state: u32) -> u32 {
    state & !(GENERATION_STEP - 1)
}
