//! Table memory in the shared file, which the next process reuses with none of its contents.
//!
//! The kernel frees a killed process's private memory before it closes its sockets, so that time is
//! part of every restart's outage. See `journal/design/restart-outage.md`.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::sync::Arc;

use super::region::Region;
use super::shared_file::allocate_range;

/// A table is prepared in multiples of this, which is a multiple of every base page size.
const CHUNK_BYTES: usize = 256 << 10;

/// A mapped part of the shared file, of which only a prefix may be accessed. The rest holds an earlier
/// process's bytes, or has no space in the file system, so that touching it could raise SIGBUS.
pub(crate) struct SharedTable {
    pub(super) region: Arc<Region>,
    file: Arc<File>,
    file_offset: u64,
    prepared_bytes: usize,
}

impl SharedTable {
    pub(super) fn map(file: Arc<File>, file_offset: u64, length: usize) -> io::Result<Self> {
        let region = Arc::new(Region::map_file(&file, file_offset, length)?);
        region.disable_recency_tracking();
        Ok(Self { region, file, file_offset, prepared_bytes: 0 })
    }

    /// Extends the accessible prefix with zeros to cover `used_bytes`, and returns its length.
    pub(super) fn prepare_prefix(&mut self, used_bytes: usize) -> usize {
        let (start, bytes) = (self.prepared_bytes, self.region.as_raw_slice());
        let end = used_bytes.next_multiple_of(CHUNK_BYTES).clamp(start, bytes.len());
        if allocate_range(&self.file, self.file_offset + start as u64, end - start).is_err() {
            return self.prepare_all();
        }
        // SAFETY: the range is mapped, and nothing accesses the bytes beyond the prefix.
        unsafe { bytes.cast::<u8>().add(start).write_bytes(0, end - start) };
        self.prepared_bytes = end;
        end
    }

    /// As [`Self::prepare_prefix`] for the whole table, with private memory that is not yet committed.
    /// Panics if the address space cannot be reserved.
    pub(super) fn prepare_all(&mut self) -> usize {
        // SAFETY: nothing accesses the bytes beyond the prefix.
        unsafe { self.region.make_suffix_private(self.prepared_bytes) }.expect("out of memory");
        self.prepared_bytes = self.region.as_raw_slice().len();
        self.prepared_bytes
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::super::PrefaultedArray;
    use super::*;

    const LENGTH: usize = 3 * CHUNK_BYTES + 100;

    /// Returns a table in a file that an earlier process has filled.
    fn map_used_table() -> (SharedTable, Arc<File>) {
        let file = Arc::new(tempfile::tempfile().unwrap());
        file.write_all_at(&vec![0xFF; LENGTH], 0).unwrap();
        (SharedTable::map(file.clone(), 0, LENGTH).unwrap(), file)
    }

    #[test]
    fn array_uses_the_file_and_shows_none_of_its_earlier_bytes() {
        let ((table, file), mut array) = (map_used_table(), PrefaultedArray::<u8>::new(LENGTH));
        array.move_to_table(table);
        assert!(array.is_empty());
        array.commit_ahead(CHUNK_BYTES + 1);
        assert!(*array == *vec![0; 2 * CHUNK_BYTES]);
        array[CHUNK_BYTES] = 7;
        let mut file_bytes = [0];
        file.read_exact_at(&mut file_bytes, CHUNK_BYTES as u64).unwrap();
        assert_eq!(file_bytes, [7]);

        array.count_random_write();
        let mut expected = vec![0; LENGTH];
        expected[CHUNK_BYTES] = 7;
        assert!(*array == *expected);
        assert!(file.metadata().unwrap().blocks() * 512 < 3 * CHUNK_BYTES as u64);
    }

    #[test]
    fn array_continues_in_private_memory_if_the_file_gets_no_space() {
        let ((mut table, file), mut array) = (map_used_table(), PrefaultedArray::<u8>::new(LENGTH));
        table.file = Arc::new(File::open("/dev/null").unwrap());
        // Any access to the file's mapping now raises SIGBUS.
        file.set_len(0).unwrap();
        array.move_to_table(table);
        array.commit_ahead(1);
        assert!(*array == *vec![0; LENGTH]);
    }
}
