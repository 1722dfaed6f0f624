//! The read side of the frames' sequence locks. A reader copies, and only its [`UsageRecorder`] writes.

use std::sync::atomic::Ordering::Acquire;

use porthold_core::{Lsn, PageId};

use super::header::{FrameHeader, FrameId};
use super::table::FrameTable;
use crate::sync::fence;

/// Bounds a reader's retries against a descheduled writer. It then takes the lock instead.
/// Unit tests retry less, because a model checker bounds the length of an execution.
const MAX_READ_ATTEMPTS: usize = if cfg!(test) { 2 } else { 128 };

/// Tells eviction which frames are read.
pub(crate) trait UsageRecorder: Copy {
    /// The flags of a frame's state that do not keep this reader from it.
    const IGNORED_FLAGS: u32 = 0;

    /// Records a read of `frame`, which has `header`. By now it may hold another page.
    fn record_read(self, table: &FrameTable, frame: FrameId, header: &FrameHeader);

    /// Returns whether the frames still belong to the process whose table led to them. A new owner
    /// resets their sequence numbers, so a copy counts only if this holds after it.
    #[inline(always)]
    fn is_owner_unchanged(self, _table: &FrameTable) -> bool {
        true
    }
}

/// Writes the usage in the frame's header, at most once a tick.
#[derive(Clone, Copy)]
pub(crate) struct HeaderRecorder;

impl UsageRecorder for HeaderRecorder {
    #[inline(always)]
    fn record_read(self, table: &FrameTable, _frame: FrameId, header: &FrameHeader) {
        let tick = table.control.tick.get();
        if header.tick.get() != tick {
            header.store_usage(header.load_usage().add_read(tick));
        }
    }
}

/// Records nothing, so that its reader writes no shared memory.
#[derive(Clone, Copy)]
pub(crate) struct NullRecorder;

impl UsageRecorder for NullRecorder {
    fn record_read(self, _table: &FrameTable, _frame: FrameId, _header: &FrameHeader) {}
}

/// Copies versions of resident pages, with no lock.
#[derive(Clone, Copy)]
pub(crate) struct FrameReader<'a, R: UsageRecorder> {
    table: &'a FrameTable,
    recorder: R,
}

/// What a frame's header held during a copy that no write overlapped.
struct HeaderCopy<V> {
    /// Whether the frame is current, and holds the requested page.
    is_current: bool,
    version: V,
}

impl FrameTable {
    /// Returns the reader for this process's own reads.
    #[inline(always)]
    pub(crate) fn get_reader(&self) -> FrameReader<'_, HeaderRecorder> {
        FrameReader::new(self, HeaderRecorder)
    }
}

impl<'a, R: UsageRecorder> FrameReader<'a, R> {
    #[inline(always)]
    pub(crate) fn new(table: &'a FrameTable, recorder: R) -> Self {
        Self { table, recorder }
    }

    /// Copies the bytes of `page` at `lsn`, from `offset`, and returns the version's `page_lsn`.
    /// Returns `None`, with `output` unspecified, if that version is not resident.
    ///
    /// `lsn` must be published, and the slice must be inside the page.
    #[inline(always)]
    pub(crate) fn read(
        self,
        page: PageId,
        lsn: Lsn,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        // The common case is kept short and free of loops, so that the processor overlaps the memory
        // accesses of consecutive reads: the newest version, in the first frame of its chain.
        let (frame, header) = self.table.follow_link(self.table.find_bucket(page)?)?;
        let load_page_lsn = || Lsn(header.page_lsn.get());
        match self.copy_newest(frame, header, page, offset, output, load_page_lsn) {
            Some(HeaderCopy { is_current: true, version: page_lsn }) if page_lsn <= lsn => {
                self.recorder.record_read(self.table, frame, header);
                Some(page_lsn)
            }
            _ => self.read_any_version(page, lsn, offset, output),
        }
    }

    /// Copies a slice of `frame`, which has `header`, and what `load_version` reads of that. Returns
    /// `None` if a write interfered.
    #[inline(always)]
    fn copy_newest<V>(
        self,
        frame: FrameId,
        header: &FrameHeader,
        page: PageId,
        offset: usize,
        output: &mut [u8],
        load_version: impl FnOnce() -> V,
    ) -> Option<HeaderCopy<V>> {
        let table = self.table;
        let sequence = header.sequence.get();
        fence(Acquire);
        table.images.copy_optimistically(table.get_image_offset(frame) + offset, output);
        let state = header.state.get() & !R::IGNORED_FLAGS;
        let is_current = (header.page.get() == page.0) & (state == table.get_generation());
        let version = load_version();
        fence(Acquire);
        let is_intact =
            (header.sequence.get() == sequence & !1) & self.recorder.is_owner_unchanged(table);
        #[cfg(test)]
        if !is_intact {
            crate::model_checking::skip_retries();
        }
        is_intact.then_some(HeaderCopy { is_current, version })
    }

    #[inline(never)]
    fn read_any_version(
        self,
        page: PageId,
        lsn: Lsn,
        offset: usize,
        output: &mut [u8],
    ) -> Option<Lsn> {
        let frame = self.table.find_frame(page)?;
        let header = self.table.get_header(frame);
        for _ in 0..MAX_READ_ATTEMPTS {
            let load_version = || header.load_version();
            let Some(copy) = self.copy_newest(frame, header, page, offset, output, load_version)
            else {
                std::hint::spin_loop();
                continue;
            };
            if !copy.is_current {
                return None;
            }
            self.recorder.record_read(self.table, frame, header);
            if copy.version.page_lsn <= lsn {
                return Some(copy.version.page_lsn);
            }
            return self.table.get_undo_log().rewind(copy.version, lsn, offset, output);
        }
        None
    }
}
