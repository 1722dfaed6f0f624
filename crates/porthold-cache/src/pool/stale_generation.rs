//! The frames that were current before a skip or a restart.
//!
//! They belong to an earlier generation, so no hit uses them. Each is exact through one LSN. Until
//! the log's page sets prove it current, it can only be the base of a roll-forward.

use porthold_core::Lsn;

use crate::frames::FrameHeader;
use crate::frames::state::get_generation;

#[derive(Clone, Copy)]
pub(super) struct StaleGeneration {
    generation: u32,
    /// The frames include every change at or below this LSN.
    pub(super) lsn: Lsn,
    /// The frames that an earlier process left in the shared file. They are linked in order.
    pub(super) inherited_count: u32,
    /// Whether the unchanged frames have been made current.
    pub(super) is_revalidated: bool,
}

impl StaleGeneration {
    pub(super) fn new(generation: u32, lsn: Lsn, inherited_count: u32) -> Self {
        Self { generation, lsn, inherited_count, is_revalidated: false }
    }

    pub(super) fn contains(self, header: &FrameHeader) -> bool {
        // A frame above `lsn` may hold only part of a commit.
        get_generation(header.state.get()) == self.generation && header.page_lsn.get() <= self.lsn.0
    }
}
