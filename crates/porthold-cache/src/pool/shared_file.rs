//! The shared memory file that lets frames outlive their process.
//!
//! | Offset | Contents |
//! |---|---|
//! | 0 | `FileFormat` header, then a hash of the layout and the boot id |
//! | 2 MiB | Two copies of the [`Marker`], each with a checksum |
//! | 4 MiB | Frame headers, then images, each sized for the machine's memory and sparse |
//! | After the images | [`SharedTable`]s, if the file system has room for them |
//!
//! Nothing is synced. Within one boot the file holds every store that the dead process made.
//!
//! An attached reader of an earlier process may have been stopped inside a copy. So space is freed by
//! punching holes, since truncation would raise `SIGBUS` in that reader.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

use porthold_core::{EpochId, FileFormat, LogPosition, Lsn};
use rustix::fs::FallocateFlags;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::file_lock::{FileLock, open_locked_file};
use crate::config::{CacheConfig, INITIAL_MEMORY_BYTES, SharedMemoryConfig};
use crate::frames::state::MAX_SAVED_GENERATION;
use crate::frames::{FrameHeader, FrameRegions};
use crate::memory::{HUGE_PAGE_BYTES, Region, SharedTable, allocate_range, reopen_read_only};
use crate::sync::AtomicU64;

/// A file of another version is emptied. Version 1 had no proof of its history, and versions 2
/// to 4 other checksums.
const FORMAT: FileFormat = FileFormat { magic: *b"PHCACHE\0", version: 5 };
const MARKER_OFFSET: u64 = HUGE_PAGE_BYTES as u64;
const MARKER_BYTES: usize = 64 << 10;
const HEADERS_OFFSET: u64 = 2 * MARKER_OFFSET;

pub(super) const MAX_FRAME_COUNT: u64 = 1 << 30;

/// Above the end of every log, so no process accepts the frames of a marker at this LSN.
pub(super) const DISCARDED_LSN: Lsn = Lsn(u64::MAX);

/// States that each intact frame of `generation` below `frame_count` includes every change to its
/// page at or below `position`, and no change of another history (invariant 12).
#[derive(Clone, Copy, Debug)]
pub(super) struct Marker {
    pub(super) generation: u32,
    pub(super) frame_count: u32,
    pub(super) position: LogPosition,
}

/// The dimensions of the arrays of frames.
#[derive(Clone, Copy)]
pub(super) struct FrameLayout {
    pub(super) page_size: usize,
    pub(super) max_frame_count: usize,
}

/// An array of the file that has one item for each frame.
pub(super) struct FrameArray {
    pub(super) offset: u64,
    pub(super) length: usize,
    item_bytes: usize,
}

impl FrameLayout {
    /// Returns the headers and the images.
    pub(super) fn locate_arrays(self) -> [FrameArray; 2] {
        let locate_array = |offset, item_bytes| FrameArray {
            offset,
            length: self.max_frame_count * item_bytes,
            item_bytes,
        };
        let headers = locate_array(HEADERS_OFFSET, size_of::<FrameHeader>());
        let images_offset =
            HEADERS_OFFSET + headers.length.next_multiple_of(HUGE_PAGE_BYTES) as u64;
        [headers, locate_array(images_offset, self.page_size)]
    }
}

/// An open file, locked for this process.
pub(super) struct SharedFile {
    file: Arc<File>,
    _lock: FileLock,
    markers: Region,
    layout: FrameLayout,
    /// Seeds every checksum, so that data from another database, layout or boot fails it.
    pub(super) seed: u64,
}

/// Returns how many frames the machine's memory could hold.
pub(super) fn count_max_frames(page_size: usize) -> usize {
    (*INITIAL_MEMORY_BYTES / page_size as u64).min(MAX_FRAME_COUNT) as usize
}

/// Returns the space that `file` holds, and that its file system has left.
fn count_available_bytes(file: &File) -> io::Result<u64> {
    Ok(count_free_bytes(file)? + file.metadata()?.blocks() * 512)
}

fn count_free_bytes(file: &File) -> io::Result<u64> {
    let space = rustix::fs::fstatvfs(file)?;
    Ok(space.f_bavail * space.f_frsize)
}

/// Frees the bytes of `file` in `range`, which then read as zeros.
fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    if range.is_empty() {
        return Ok(());
    }
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(rustix::fs::fallocate(file, flags, range.start, range.end - range.start)?)
}

/// Makes `file` at least `length` bytes long, and frees all bytes from there.
fn set_used_length(file: &File, length: u64) -> io::Result<()> {
    let old_length = file.metadata()?.len();
    if old_length < length { file.set_len(length) } else { punch_hole(file, length..old_length) }
}

impl SharedFile {
    /// Opens or creates the file. Returns its marker, or empties it if it has no valid one.
    pub(super) fn open(
        config: &SharedMemoryConfig,
        page_size: usize,
        max_frame_count: usize,
        capacity_bytes: u64,
    ) -> io::Result<(Self, Option<Marker>)> {
        let (file, lock) = open_locked_file(&config.path, FORMAT)?;
        let metadata = file.metadata()?;
        let file = Arc::new(file);
        let empty_file = || punch_hole(&file, 0..metadata.len());
        if count_available_bytes(&file)? < capacity_bytes {
            empty_file()?;
            return Err(io::ErrorKind::StorageFull.into());
        }

        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let seed = xxh3_64(
            format!("{} {page_size} {max_frame_count} {boot_id}", config.database).as_bytes(),
        );
        let expected_header =
            [&FORMAT.encode_header(config.database)[..], &seed.to_le_bytes()].concat();
        let markers = Region::map_file(&file, MARKER_OFFSET, MARKER_BYTES)?;
        let layout = FrameLayout { page_size, max_frame_count };
        let shared = Self { file: file.clone(), _lock: lock, markers, layout, seed };
        let length = shared.get_images_end();

        let mut header = vec![0; expected_header.len()];
        let is_intact = metadata.len() >= length
            && shared.file.read_exact_at(&mut header, 0).is_ok()
            && header == expected_header
            && allocate_range(&shared.file, MARKER_OFFSET, MARKER_BYTES).is_ok();
        let marker = if is_intact { shared.read_marker() } else { None };
        let marker = marker.filter(|marker| marker.generation <= MAX_SAVED_GENERATION);
        if marker.is_none() {
            empty_file()?;
            set_used_length(&file, length)?;
            shared.file.write_all_at(&expected_header, 0)?;
            allocate_range(&shared.file, MARKER_OFFSET, MARKER_BYTES)?;
        }
        Ok((shared, marker))
    }

    /// Returns a description for readers. It shares no lock with this process.
    pub(super) fn reopen_read_only(&self) -> io::Result<File> {
        reopen_read_only(&self.file)
    }

    fn get_images_end(&self) -> u64 {
        let [_, images] = self.layout.locate_arrays();
        images.offset + images.length as u64
    }

    /// Replaces the headers and the images of `regions` with those of the file.
    pub(super) fn map_frames(&self, regions: &mut FrameRegions) -> io::Result<()> {
        let [headers, images] = self.layout.locate_arrays();
        regions.headers = Region::map_file(&self.file, headers.offset, headers.length)?;
        regions.images = Region::map_file(&self.file, images.offset, images.length)?;
        Ok(())
    }

    /// Maps a table for each of `lengths`. Call it at most once. It fails, and frees an earlier
    /// process's tables, if they would leave the frames less than `frame_bytes`.
    pub(super) fn map_tables(
        &self,
        lengths: &[usize],
        frame_bytes: u64,
    ) -> io::Result<Vec<SharedTable>> {
        let mut end_offset = self.get_images_end();
        if count_available_bytes(&self.file)? < frame_bytes + lengths.iter().sum::<usize>() as u64 {
            set_used_length(&self.file, end_offset)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        let map_table = |&length: &usize| {
            let offset = end_offset.next_multiple_of(HUGE_PAGE_BYTES as u64);
            end_offset = offset + length as u64;
            SharedTable::map(self.file.clone(), offset, length)
        };
        let tables = lengths.iter().map(map_table).collect();
        set_used_length(&self.file, end_offset).and(tables)
    }

    /// Fails unless the file system now has space for the images of `frame_count` more frames.
    pub(super) fn check_free_space(&self, frame_count: usize) -> io::Result<()> {
        if count_free_bytes(&self.file)? < (frame_count * self.layout.page_size) as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    /// Reserves space for `frames`, which is not empty. Touching a frame without it raises SIGBUS
    /// if the file system is full.
    pub(super) fn allocate_frames(&self, frames: Range<u32>) -> io::Result<()> {
        for FrameArray { offset, item_bytes, .. } in self.layout.locate_arrays() {
            let start = offset + u64::from(frames.start) * item_bytes as u64;
            allocate_range(&self.file, start, frames.len() * item_bytes)?;
        }
        Ok(())
    }

    fn get_marker_copies(&self) -> &[[AtomicU64; 4]] {
        &self.markers.as_atomics().as_chunks().0[..2]
    }

    fn hash_marker(&self, fields: [u64; 3]) -> u64 {
        xxh3_64_with_seed(bytemuck::bytes_of(&fields), self.seed)
    }

    fn read_marker(&self) -> Option<Marker> {
        self.get_marker_copies().iter().find_map(|copy| {
            let [frames, epoch_id, lsn, checksum] = copy.each_ref().map(AtomicU64::get);
            let marker = Marker {
                generation: (frames >> 32) as u32,
                frame_count: frames as u32,
                position: LogPosition { epoch_id: EpochId(epoch_id), lsn: Lsn(lsn) },
            };
            (checksum == self.hash_marker([frames, epoch_id, lsn])).then_some(marker)
        })
    }

    /// Writes the copies in turn, so that a kill leaves one intact. After `None`, the next process
    /// empties the file.
    pub(super) fn write_marker(&self, marker: Option<Marker>) {
        let words = match marker {
            Some(Marker { generation, frame_count, position: LogPosition { epoch_id, lsn } }) => {
                let frames = u64::from(generation) << 32 | u64::from(frame_count);
                [frames, epoch_id.0, lsn.0, self.hash_marker([frames, epoch_id.0, lsn.0])]
            }
            None => [0; 4],
        };
        for copy in self.get_marker_copies() {
            for (target, word) in copy.iter().zip(words) {
                target.store(word, Release);
            }
        }
    }
}

impl SharedMemoryConfig {
    /// Makes every page in the file unusable, for a cold start. Unlike deleting the file, it leaves
    /// the memory to the next cache of `page_size`: freeing and committing gigabytes takes seconds.
    ///
    /// # Errors
    ///
    /// If the file cannot be opened, or a cache is using it. Its pages are then still usable.
    pub fn discard_pages(&self, page_size: usize) -> io::Result<()> {
        CacheConfig { page_size, capacity_bytes: 0, log_memory_bytes: 0, ..CacheConfig::default() }
            .validate()
            .map_err(io::Error::other)?;
        let (file, marker) = SharedFile::open(self, page_size, count_max_frames(page_size), 0)?;
        // The generation stays, so the next process starts above that of every frame.
        let position = LogPosition { lsn: DISCARDED_LSN, ..LogPosition::default() };
        file.write_marker(marker.map(|marker| Marker { position, ..marker }));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_emptied_before_its_generation_can_wrap() {
        let directory = tempfile::tempdir().unwrap();
        let database = porthold_core::DatabaseId(1);
        let config = SharedMemoryConfig { path: directory.path().join("cache"), database };
        let open_file = || SharedFile::open(&config, 8192, 16, 0).unwrap();
        for (generation, is_kept) in [(MAX_SAVED_GENERATION, true), (u32::MAX - 7, false)] {
            let marker = Marker { generation, frame_count: 1, position: LogPosition::default() };
            open_file().0.write_marker(Some(marker));
            assert_eq!(open_file().1.is_some(), is_kept);
        }
    }

    #[test]
    fn tables_keep_the_marker_and_yield_their_space_to_the_frames() {
        let directory = tempfile::tempdir().unwrap();
        let database = porthold_core::DatabaseId(1);
        let config = SharedMemoryConfig { path: directory.path().join("cache"), database };
        let open_file = || SharedFile::open(&config, 8192, 256, 0).unwrap();
        let marker = Marker { generation: 8, frame_count: 1, position: LogPosition::default() };
        open_file().0.write_marker(Some(marker));
        for (frame_bytes, expected_bytes) in [(0, 100), (u64::MAX / 2, 0)] {
            let (file, marker) = open_file();
            assert!(marker.is_some());
            assert_eq!(file.map_tables(&[100], frame_bytes).is_ok(), expected_bytes > 0);
            let table_offset = file.get_images_end().next_multiple_of(HUGE_PAGE_BYTES as u64);
            assert_eq!(config.path.metadata().unwrap().len(), table_offset + 100);
            let mut table = [0; 100];
            if expected_bytes > 0 {
                file.file.write_all_at(&[1; 100], table_offset).unwrap();
            }
            file.file.read_exact_at(&mut table, table_offset).unwrap();
            assert_eq!(table.iter().filter(|byte| **byte == 1).count(), expected_bytes);
        }
    }

    #[test]
    fn lock_ends_with_its_descriptor_although_a_mapping_remains() {
        let directory = tempfile::tempdir().unwrap();
        let database = porthold_core::DatabaseId(1);
        let config = SharedMemoryConfig { path: directory.path().join("cache"), database };
        let open_file = || SharedFile::open(&config, 8192, 16, 0).map(|(file, _)| file);
        let first = open_file().unwrap();
        let _mapping = Region::map_file(&first.file, MARKER_OFFSET, MARKER_BYTES).unwrap();
        assert!(open_file().is_err());
        drop(first);
        open_file().unwrap();
    }
}
