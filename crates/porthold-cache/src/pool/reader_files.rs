//! The files through which other processes read the cache.
//!
//! | File | Readers may | Contents | Lasts |
//! |---|---|---|---|
//! | Index | Read | The control block, the hash buckets and the undo ring | One process, after which it never changes |
//! | Hints | Write | The sample and the count of reads, and one usage hint for each frame | One process |
//! | The [shared file](super::shared_file) | Read | The frame headers and the images | Across restarts |
//!
//! A cache in private memory shares only its control block, so all of its readers' reads miss. Its
//! frames could be in an anonymous file too, but an idle reader would then keep the whole cache of a
//! killed process allocated. See `journal/design/attached-memory.md`.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use rustix::rand::{GetRandomFlags, getrandom};

use super::shared_file::{FrameLayout, SharedFile};
use crate::frames::{
    BUCKETS_PER_FRAME, ControlBlock, FrameHeader, FrameRegions, FrameTable, RING_BYTES, UsageHints,
    UsedExtent,
};
use crate::memory::{HUGE_PAGE_BYTES, MappedValue, Region, create_sealed_file, reopen_read_only};
use crate::sampling::AttachedReads;

/// Raise it with each change to what a reader maps.
const LAYOUT_VERSION: u64 = 1;
/// In the index and the hints, what follows the first item starts here.
const ARRAYS_OFFSET: u64 = HUGE_PAGE_BYTES as u64;

/// The descriptors that a reader gets: the index, the hints, and the shared file if there is one.
pub(crate) struct ReaderFiles(Vec<Arc<File>>);

/// The length of each array in the index and the hints.
struct ArrayLengths {
    bucket_bytes: usize,
    hint_bytes: usize,
}

impl ArrayLengths {
    fn new(max_frame_count: usize) -> Self {
        let hint_bytes = max_frame_count * size_of::<u32>();
        Self { bucket_bytes: hint_bytes * BUCKETS_PER_FRAME, hint_bytes }
    }

    fn get_undo_offset(&self) -> u64 {
        ARRAYS_OFFSET + self.bucket_bytes.next_multiple_of(HUGE_PAGE_BYTES) as u64
    }

    fn map_hints(
        &self,
        map_range: impl Fn(u64, usize) -> io::Result<Region>,
    ) -> io::Result<UsageHints> {
        let frames = map_range(ARRAYS_OFFSET, self.hint_bytes)?;
        Ok(UsageHints::new(frames, map_range(0, size_of::<AttachedReads>())?))
    }
}

impl ReaderFiles {
    /// Creates the files, and the table over them and `shared_file`.
    pub(super) fn create(
        layout: FrameLayout,
        shared_file: Option<&SharedFile>,
    ) -> io::Result<(Self, FrameTable)> {
        let lengths = ArrayLengths::new(layout.max_frame_count);
        let index_bytes = lengths.get_undo_offset() + RING_BYTES as u64;
        let index = Arc::new(create_sealed_file("porthold-index", index_bytes)?);
        let hint_bytes = ARRAYS_OFFSET + lengths.hint_bytes as u64;
        let hints = Arc::new(create_sealed_file("porthold-hints", hint_bytes)?);
        let mut files = vec![Arc::new(reopen_read_only(&index)?), hints.clone()];
        let mut regions = FrameRegions::reserve(layout.page_size, layout.max_frame_count)?;
        regions.control = Region::map_file(&index, 0, size_of::<ControlBlock>())?;
        if let Some(shared_file) = shared_file {
            shared_file.map_frames(&mut regions)?;
            regions.buckets = Region::map_file(&index, ARRAYS_OFFSET, lengths.bucket_bytes)?;
            regions.undo_ring = Region::map_file(&index, lengths.get_undo_offset(), RING_BYTES)?;
            let map_range = |offset, length| Region::map_file(&hints, offset, length);
            regions.hints = Some(lengths.map_hints(map_range)?);
            files.push(Arc::new(shared_file.reopen_read_only()?));
        }
        let table = FrameTable::create(layout.page_size, regions);
        let header = &table.control.header;
        header.layout_version.set(LAYOUT_VERSION);
        header.page_size.set(layout.page_size as u64);
        header.max_frame_count.set(layout.max_frame_count as u64);
        let mut random_bytes = [0; size_of::<u64>()];
        getrandom(&mut random_bytes, GetRandomFlags::empty())?;
        header.cache_id.set(u64::from_ne_bytes(random_bytes));
        Ok((Self(files), table))
    }

    pub(crate) fn list_descriptors(&self) -> Vec<BorrowedFd<'_>> {
        self.0.iter().map(AsFd::as_fd).collect()
    }
}

/// Maps another process's [`ReaderFiles`], and returns its table and the extent that is mapped, if any.
///
/// The files are sparse, and sized for the machine's memory. `mlockall` would allocate each hole that a
/// reader has mapped, so it maps only the part in use.
pub(crate) fn map_reader_files(files: &[File]) -> io::Result<(FrameTable, Option<UsedExtent>)> {
    let [index, hints, shared_file @ ..] = files else {
        return Err(io::Error::other(format!("descriptor_count={} is below 2", files.len())));
    };
    let map_control = || Region::map_read_only(index, 0, size_of::<ControlBlock>());
    let control = MappedValue::<ControlBlock>::new(map_control()?);
    let version = control.header.layout_version.get();
    if version != LAYOUT_VERSION {
        let text = format!("layout_version={version} is not this build's {LAYOUT_VERSION}");
        return Err(io::Error::other(text));
    }
    let page_size = control.header.page_size.get() as usize;
    let max_frame_count = control.header.max_frame_count.get() as usize;
    let [shared_file] = shared_file else {
        // Without a bucket, every read misses.
        let mut regions = FrameRegions::reserve(page_size, 0)?;
        regions.control = map_control()?;
        return Ok((FrameTable::from_regions(page_size, regions), None));
    };
    let extent = control.get_used_extent();
    let undo_offset = ArrayLengths::new(max_frame_count).get_undo_offset();
    let [headers, images] = FrameLayout { page_size, max_frame_count }.locate_arrays();
    let header_bytes = extent.frame_count * size_of::<FrameHeader>();
    let map_hints = |offset, length| Region::map_foreign_file(hints, offset, length);
    let regions = FrameRegions {
        control: map_control()?,
        headers: Region::map_read_only(shared_file, headers.offset, header_bytes)?,
        images: Region::map_read_only(shared_file, images.offset, extent.frame_count * page_size)?,
        buckets: Region::map_read_only(
            index,
            ARRAYS_OFFSET,
            extent.bucket_count * size_of::<u32>(),
        )?,
        undo_ring: Region::map_read_only(index, undo_offset, extent.undo_bytes)?,
        hints: Some(ArrayLengths::new(extent.frame_count).map_hints(map_hints)?),
    };
    Ok((FrameTable::from_regions(page_size, regions), Some(extent)))
}
