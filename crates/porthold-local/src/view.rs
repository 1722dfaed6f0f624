//! The reader's view of the node's cache. The node shares no memory yet, so every read is a miss.

use std::os::fd::OwnedFd;

use porthold_client::Slice;
use porthold_core::{LogPosition, Lsn, PageId, Result};

use crate::Position;
use crate::request::Miss;

#[derive(Clone, Default)]
pub(crate) struct View {
    position: LogPosition,
}

impl View {
    pub fn attach_cache(&mut self, _descriptors: Vec<OwnedFd>) -> Result<()> {
        Ok(())
    }

    pub fn detach_cache(&mut self) {}

    pub fn position(&self) -> LogPosition {
        self.position
    }

    pub fn observe_position(&mut self) -> bool {
        true
    }

    pub fn choose_lsn(&mut self, _position: Position, _token: Lsn) -> Option<Lsn> {
        None
    }

    pub fn contains_page(&self, _page: PageId) -> bool {
        false
    }

    pub fn read_page(&mut self, _: Lsn, _: PageId, _: usize, _: &mut [u8]) -> Option<Lsn> {
        None
    }

    pub fn read_batch(
        &mut self,
        _lsn: Lsn,
        slices: &[Slice],
        _output: &mut [u8],
        _page_lsns: &mut [Lsn],
        mut report_miss: impl FnMut(Miss),
    ) {
        let mut output_offset = 0;
        for (index, &slice) in slices.iter().enumerate() {
            report_miss(Miss { slice, index, output_offset });
            output_offset += slice.length;
        }
    }
}
