//! What a caller passes to a read.

use porthold_core::{Deadline, PageId, Priority};

/// A range of bytes in a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The page.
    pub page: PageId,
    /// The offset of the first byte.
    pub offset: usize,
    /// The number of bytes.
    pub length: usize,
}

/// How a read treats misses.
#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    /// When the read fails.
    pub deadline: Deadline,
    /// The priority of its fetches.
    pub priority: Priority,
}

impl ReadOptions {
    /// Returns the options of an ordinary read.
    pub fn new(deadline: Deadline) -> Self {
        Self { deadline, priority: Priority::Demand }
    }
}
