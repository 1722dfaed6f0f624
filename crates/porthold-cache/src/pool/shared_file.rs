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

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::sync::Arc;

use porthold_core::{EpochId, FileFormat, LogPosition, Lsn};
use rustix::fs::OFlags;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::config::{CacheConfig, INITIAL_MEMORY_BYTES, SharedMemoryConfig};
use crate::frames::state::MAX_SAVED_GENERATION;
use crate::frames::{FrameHeader, FrameTable};
use crate::memory::{HUGE_PAGE_BYTES, Region, SharedTable, allocate_range};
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

/// An open file, locked for this process.
pub(super) struct SharedFile {
    file: Arc<File>,
    /// A second, unmapped description of the file. A lock on `file` would last as long as its
    /// mappings, which the kernel may tear down after a killed process has been reaped.
    _lock: File,
    markers: Region,
    page_size: usize,
    max_frame_count: usize,
    /// Seeds every checksum, so that data from another database, layout or boot fails it.
    pub(super) seed: u64,
}

/// Returns how many frames the machine's memory could hold.
pub(super) fn count_max_frames(page_size: usize) -> usize {
    (*INITIAL_MEMORY_BYTES / page_size as u64).min(MAX_FRAME_COUNT) as usize
}

/// Returns the space that `file` holds, and that its file system has left.
fn count_available_bytes(file: &File) -> io::Result<u64> {
    let space = rustix::fs::fstatvfs(file)?;
    Ok(space.f_bavail * space.f_frsize + file.metadata()?.blocks() * 512)
}

impl SharedFile {
    /// Opens or creates the file. Returns its marker, or empties it if it has no valid one.
    pub(super) fn open(
        config: &SharedMemoryConfig,
        page_size: usize,
        max_frame_count: usize,
        capacity_bytes: u64,
    ) -> io::Result<(Self, Option<Marker>)> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
            .open(&config.path)?;
        let metadata = file.metadata()?;
        // Shared memory directories are writable by everyone.
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
            return Err(io::Error::other("the file is not private to this user"));
        }
        let lock = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        lock.try_lock()?;
        if count_available_bytes(&file)? < capacity_bytes {
            file.set_len(0)?;
            return Err(io::ErrorKind::StorageFull.into());
        }

        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let seed = xxh3_64(
            format!("{} {page_size} {max_frame_count} {boot_id}", config.database).as_bytes(),
        );
        let expected_header =
            [&FORMAT.encode_header(config.database)[..], &seed.to_le_bytes()].concat();
        let markers = Region::map_file(&file, MARKER_OFFSET, MARKER_BYTES)?;
        let shared =
            Self { file: Arc::new(file), _lock: lock, markers, page_size, max_frame_count, seed };
        let length = shared.get_images_end();

        let mut header = vec![0; expected_header.len()];
        let is_intact = metadata.len() >= length
            && shared.file.read_exact_at(&mut header, 0).is_ok()
            && header == expected_header
            && allocate_range(&shared.file, MARKER_OFFSET, MARKER_BYTES).is_ok();
        let marker = if is_intact { shared.read_marker() } else { None };
        let marker = marker.filter(|marker| marker.generation <= MAX_SAVED_GENERATION);
        if marker.is_none() {
            shared.file.set_len(0)?;
            shared.file.set_len(length)?;
            shared.file.write_all_at(&expected_header, 0)?;
            allocate_range(&shared.file, MARKER_OFFSET, MARKER_BYTES)?;
        }
        Ok((shared, marker))
    }

    fn get_images_offset(&self) -> u64 {
        let header_bytes = self.max_frame_count * size_of::<FrameHeader>();
        HEADERS_OFFSET + header_bytes.next_multiple_of(HUGE_PAGE_BYTES) as u64
    }

    fn get_images_end(&self) -> u64 {
        self.get_images_offset() + (self.max_frame_count * self.page_size) as u64
    }

    /// Maps the frame headers and the images.
    pub(super) fn map_frames(&self) -> io::Result<FrameTable> {
        let count = self.max_frame_count;
        let headers =
            Region::map_file(&self.file, HEADERS_OFFSET, count * size_of::<FrameHeader>())?;
        let images =
            Region::map_file(&self.file, self.get_images_offset(), count * self.page_size)?;
        FrameTable::from_regions(self.page_size, count, headers, images)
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
            self.file.set_len(end_offset)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        let map_table = |&length: &usize| {
            let offset = end_offset.next_multiple_of(HUGE_PAGE_BYTES as u64);
            end_offset = offset + length as u64;
            SharedTable::map(self.file.clone(), offset, length)
        };
        let tables = lengths.iter().map(map_table).collect();
        self.file.set_len(end_offset).and(tables)
    }

    /// Reserves space for `frames`, which is not empty. Touching a frame without it raises SIGBUS
    /// if the file system is full.
    pub(super) fn allocate_frames(&self, frames: Range<u32>) -> io::Result<()> {
        let arrays = [
            (HEADERS_OFFSET, size_of::<FrameHeader>()),
            (self.get_images_offset(), self.page_size),
        ];
        arrays.into_iter().try_for_each(|(offset, item_bytes)| {
            allocate_range(
                &self.file,
                offset + u64::from(frames.start) * item_bytes as u64,
                frames.len() * item_bytes,
            )
        })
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
                target.store(word, std::sync::atomic::Ordering::Release);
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
            assert_eq!(
                config.path.metadata().unwrap().len(),
                file.get_images_end() + expected_bytes
            );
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
