//! Large tables whose memory a thread commits shortly before it is used.
//!
//! On a virtual machine the first touch of a page takes about 15 us, which must not be spent under
//! the cache's lock or on the commit path. Committing everything at the start would make a cache
//! costly to open, so it is done in proportion to use. See `journal/design/cold-start-memory.md`.
#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Weak};

use bytemuck::Pod;

use super::region::Region;
use super::shared_table::SharedTable;

/// Until this much is used there is no thread.
const MIN_USED_BYTES: usize = 256 << 10;
/// Memory is committed ahead by as much as is in use, up to this.
const MAX_LEAD_BYTES: usize = 8 << 20;
/// One call commits this much. It blocks the process's `mmap` calls meanwhile.
const CHUNK_BYTES: usize = 128 << 10;
/// A hash table is committed whole once it has had one write for this many of its bytes.
const BYTES_PER_RANDOM_WRITE: usize = 32 << 10;

/// Commits the first `length` bytes of a region ahead of a writer that fills them in order. Its
/// thread exits when they are committed, or when it is dropped.
pub(crate) struct SequentialPrefaulter {
    length: usize,
    /// The used length at which more is committed.
    threshold: usize,
    targets: Option<Sender<usize>>,
}

impl SequentialPrefaulter {
    pub(crate) fn new(length: usize) -> Self {
        let threshold = if length > 4 * MIN_USED_BYTES { MIN_USED_BYTES } else { usize::MAX };
        Self { length, threshold, targets: None }
    }

    /// Notes that `used_bytes` have been written to the region of `owner`.
    #[inline(always)]
    pub(crate) fn advance<T: Send + Sync + 'static>(
        &mut self,
        used_bytes: usize,
        owner: &Arc<T>,
        get_region: fn(&T) -> &Region,
    ) {
        if used_bytes >= self.threshold {
            self.raise_target(used_bytes, Arc::downgrade(owner), get_region);
        }
    }

    /// If no thread can start, memory is committed on first touch.
    #[cold]
    fn raise_target<T: Send + Sync + 'static>(
        &mut self,
        used_bytes: usize,
        owner: Weak<T>,
        get_region: fn(&T) -> &Region,
    ) {
        let targets = self.targets.take().unwrap_or_else(|| {
            let (sender, targets) = channel();
            _ = porthold_core::spawn_thread("prefault", move || {
                porthold_core::unpin_thread();
                let mut offset = 0;
                for target in targets {
                    while offset < target {
                        get_region(&*owner.upgrade()?).populate_range(offset..offset + CHUNK_BYTES);
                        offset += CHUNK_BYTES;
                    }
                }
                Some(())
            });
            sender
        });
        let target = (used_bytes + used_bytes.min(MAX_LEAD_BYTES)).min(self.length);
        _ = targets.send(target);
        if target < self.length {
            self.threshold = used_bytes + MIN_USED_BYTES;
            self.targets = Some(targets);
        } else {
            self.threshold = usize::MAX;
        }
    }
}

/// A zeroed array that takes no memory until it is used.
pub struct PrefaultedArray<T> {
    region: Arc<Region>,
    /// Set if `region` is in shared memory.
    shared_table: Option<SharedTable>,
    /// The length of the slice. Only an array in shared memory has further items.
    usable_count: usize,
    prefaulter: SequentialPrefaulter,
    random_write_count: usize,
    item_type: PhantomData<T>,
}

impl<T: Pod> PrefaultedArray<T> {
    /// Panics if the address space cannot be reserved.
    pub fn new(item_count: usize) -> Self {
        let length = item_count * size_of::<T>();
        Self {
            region: Arc::new(Region::reserve(length).expect("out of memory")),
            shared_table: None,
            usable_count: item_count,
            prefaulter: SequentialPrefaulter::new(length),
            random_write_count: 0,
            item_type: PhantomData,
        }
    }

    /// Returns the size of the array in bytes.
    pub fn count_bytes(&self) -> usize {
        self.prefaulter.length
    }

    /// Moves an unused array to `table`, of [`Self::count_bytes`]. Its slice then has only the items
    /// that [`Self::commit_ahead`] has covered, until [`Self::count_random_write`] is called.
    pub(crate) fn move_to_table(&mut self, table: SharedTable) {
        assert_eq!(table.region.as_raw_slice().len(), self.count_bytes());
        self.region = table.region.clone();
        self.usable_count = 0;
        self.shared_table = Some(table);
    }

    #[cold]
    fn extend_slice(&mut self, prepare_bytes: impl FnOnce(&mut SharedTable) -> usize) {
        if let Some(table) = &mut self.shared_table {
            self.usable_count = prepare_bytes(table) / size_of::<T>();
        }
    }

    /// Keeps memory committed ahead of the first `used_bytes`. Call it before they are written.
    #[inline]
    pub fn commit_ahead(&mut self, used_bytes: usize) {
        if used_bytes.min(self.count_bytes()) > self.usable_count * size_of::<T>() {
            self.extend_slice(|table| {
                table.prepare_prefix(used_bytes.next_multiple_of(size_of::<T>()))
            });
        }
        self.prefaulter.advance(used_bytes, &self.region, |region| region);
    }

    /// Starts committing the whole array.
    pub fn commit_all(&mut self) {
        self.commit_ahead(self.prefaulter.length);
    }

    /// As [`Self::commit_all`], in huge pages, so that a random access needs no walk of the page table.
    /// Call it before the array is used: the first touch of a huge page takes milliseconds.
    pub fn commit_huge_pages(&mut self) {
        self.request_huge_pages();
        self.commit_all();
    }

    /// Makes later commits use huge pages.
    pub fn request_huge_pages(&self) {
        self.region.request_huge_pages();
    }

    /// Precedes a write at a random index. Once they have touched about an eighth of the array's
    /// pages, the others are committed.
    #[inline]
    pub fn count_random_write(&mut self) {
        if self.random_write_count == 0 {
            self.extend_slice(SharedTable::prepare_all);
        }
        self.random_write_count += 1;
        if self.random_write_count == self.prefaulter.length / BYTES_PER_RANDOM_WRITE {
            self.commit_all();
        }
    }
}

impl<T: Pod> Default for PrefaultedArray<T> {
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T: Pod> Deref for PrefaultedArray<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: the region is aligned and holds that many `Pod` items. Writing needs `&mut self`, and
        // committing memory does not change its contents.
        unsafe { std::slice::from_raw_parts(self.region.as_raw_slice().cast(), self.usable_count) }
    }
}

impl<T: Pod> DerefMut for PrefaultedArray<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as above. Every reference to the region borrows `self`, and the thread makes none.
        unsafe {
            std::slice::from_raw_parts_mut(self.region.as_raw_slice().cast(), self.usable_count)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    const LENGTH: usize = 32 << 20;

    fn count_resident_bytes(array: &mut PrefaultedArray<u8>) -> usize {
        let page_bytes = rustix::param::page_size();
        let mut flags = vec![0; LENGTH / page_bytes];
        // SAFETY: the array is mapped, and `flags` has a byte for each of its pages.
        let status =
            unsafe { libc::mincore(array.as_mut_ptr().cast(), LENGTH, flags.as_mut_ptr()) };
        assert_eq!(status, 0);
        flags.iter().filter(|flag| *flag & 1 == 1).count() * page_bytes
    }

    fn wait_until_resident(array: &mut PrefaultedArray<u8>, expected_bytes: usize) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while count_resident_bytes(array) != expected_bytes {
            assert!(Instant::now() < deadline, "resident_bytes={}", count_resident_bytes(array));
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    #[test]
    fn commits_in_proportion_to_use_and_keeps_the_contents() {
        let mut array = PrefaultedArray::<u8>::new(LENGTH);
        array.commit_ahead(MIN_USED_BYTES - 1);
        assert!(array.prefaulter.targets.is_none() && count_resident_bytes(&mut array) == 0);
        array[3 << 20] = 7;
        array.commit_ahead(2 << 20);
        wait_until_resident(&mut array, 4 << 20);
        (0..LENGTH / BYTES_PER_RANDOM_WRITE).for_each(|_| array.count_random_write());
        wait_until_resident(&mut array, LENGTH);
        assert_eq!(array[3 << 20], 7);
    }
}
