//! Keeps a read of another process's file from ending this process with `SIGBUS`.
//!
//! The kernel raises it for a read past the end of a truncated file, and for a read of a hole while the
//! file system is full. The handler then replaces the guarded mappings with zeros, and the read continues.
//! See `journal/bugs/cache/stopped-reader-gets-sigbus.md`.
#![allow(unsafe_code)]

use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

use super::region::{HUGE_PAGE_BYTES, Region};
use super::sigbus_handler::prepare_for_faults;

/// The low bits of a packed range, which hold its length in huge pages. The others hold its start.
const LENGTH_BITS: u32 = 28;

/// An entry of a list that only grows, so that the handler needs no lock.
#[derive(Default)]
struct Slot {
    is_used: AtomicBool,
    has_faulted: AtomicBool,
    is_released_in_child: AtomicBool,
    /// Each is one word, so that the handler never combines the ends of two ranges.
    packed_ranges: [AtomicU64; 2],
    next: AtomicPtr<Slot>,
}

static FIRST_SLOT: AtomicPtr<Slot> = AtomicPtr::new(null_mut());

fn pack_range(range: Range<usize>) -> u64 {
    let start_index = (range.start / HUGE_PAGE_BYTES) as u64;
    start_index << LENGTH_BITS | (range.len() / HUGE_PAGE_BYTES) as u64
}

fn unpack_range(packed_range: &AtomicU64) -> Range<usize> {
    let value = packed_range.load(SeqCst);
    let start = (value >> LENGTH_BITS) as usize * HUGE_PAGE_BYTES;
    start..start + (value % (1 << LENGTH_BITS)) as usize * HUGE_PAGE_BYTES
}

fn list_slots() -> impl Iterator<Item = &'static Slot> {
    // SAFETY: a link is null, or leads to a slot that is never freed.
    let follow_link = |link: &AtomicPtr<Slot>| unsafe { link.load(SeqCst).as_ref() };
    std::iter::successors(follow_link(&FIRST_SLOT), move |slot| follow_link(&slot.next))
}

fn claim_slot() -> &'static Slot {
    if let Some(slot) = list_slots().find(|slot| !slot.is_used.swap(true, SeqCst)) {
        return slot;
    }
    let slot: &Slot = Box::leak(Box::new(Slot { is_used: true.into(), ..Slot::default() }));
    let link_slot = |first_slot| {
        slot.next.store(first_slot, SeqCst);
        Some(std::ptr::from_ref(slot).cast_mut())
    };
    FIRST_SLOT.fetch_update(SeqCst, SeqCst, link_slot).expect("link_slot returns a value");
    slot
}

/// While it lives, a `SIGBUS` in either of two regions turns both into zeros.
pub(crate) struct FaultGuard(&'static Slot);

impl FaultGuard {
    /// Guards `regions`, which are replaced in their order.
    ///
    /// # Safety
    ///
    /// The regions must outlive the guard, and be read only as atomics or optimistically.
    pub(crate) unsafe fn new(regions: [&Region; 2]) -> Self {
        prepare_for_faults();
        let slot = claim_slot();
        slot.has_faulted.store(false, SeqCst);
        for (packed_range, region) in slot.packed_ranges.iter().zip(regions) {
            packed_range.store(pack_range(region.locate_huge_pages()), SeqCst);
        }
        Self(slot)
    }

    /// Turns both regions into zeros, as a fault does. They then no longer keep their file allocated.
    pub(crate) fn release_regions(&self) {
        self.0.replace_regions();
    }

    /// Makes each later `fork` call [`Self::release_regions`] in the child.
    pub(crate) fn release_regions_in_children(&self) {
        static IS_REGISTERED: AtomicBool = AtomicBool::new(false);
        extern "C" fn release_in_child() {
            for slot in list_slots().filter(|slot| slot.is_released_in_child.load(SeqCst)) {
                slot.replace_regions();
            }
        }
        self.0.is_released_in_child.store(true, SeqCst);
        if !IS_REGISTERED.swap(true, SeqCst) {
            // SAFETY: the handler takes no lock and does not allocate.
            unsafe { libc::pthread_atfork(None, None, Some(release_in_child)) };
        }
    }

    /// Returns whether the regions have been replaced.
    pub(crate) fn has_faulted(&self) -> bool {
        self.0.has_faulted.load(SeqCst)
    }
}

impl Drop for FaultGuard {
    fn drop(&mut self) {
        for packed_range in &self.0.packed_ranges {
            packed_range.store(0, SeqCst);
        }
        self.0.is_released_in_child.store(false, SeqCst);
        self.0.is_used.store(false, SeqCst);
    }
}

impl Slot {
    /// Returns whether both regions now hold zeros. The caller keeps the guard alive.
    fn replace_regions(&self) -> bool {
        self.has_faulted.store(true, SeqCst);
        self.packed_ranges.iter().map(unpack_range).filter(|range| !range.is_empty()).all(|range| {
            let start = std::ptr::without_provenance_mut(range.start);
            let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
            // SAFETY: the regions outlive the guard. Their contents may change at any time.
            unsafe { mmap_anonymous(start, range.len(), ProtFlags::READ, flags) }.is_ok()
        })
    }
}

/// Returns whether the faulting `address` was in a guarded region, which now holds zeros. It takes no lock
/// and does not allocate.
pub(super) fn recover_from_fault(address: usize) -> bool {
    let has_address = |slot: &&Slot| {
        slot.packed_ranges.iter().any(|packed_range| unpack_range(packed_range).contains(&address))
    };
    list_slots().find(has_address).is_some_and(Slot::replace_regions)
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Write;
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    fn map_ones() -> (File, Region) {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&[1; 4096]).unwrap();
        let region = Region::map_read_only(&file, 0, 4096).unwrap();
        (file, region)
    }

    fn read_byte(region: &Region) -> u8 {
        let mut output = [0];
        region.copy_optimistically(0, &mut output);
        output[0]
    }

    #[test]
    #[cfg_attr(miri, ignore)]
    fn fault_in_either_region_zeroes_both_and_no_other() {
        for truncated_index in 0..2 {
            let mappings = [(); 4].map(|()| map_ones());
            let regions = mappings.each_ref().map(|(_, region)| region);
            // SAFETY: the guards are dropped first, and the regions are only copied.
            let guards = [0, 2]
                .map(|index| unsafe { FaultGuard::new([regions[index], regions[index + 1]]) });
            mappings[truncated_index].0.set_len(0).unwrap();
            assert_eq!(read_byte(regions[truncated_index]), 0);
            assert_eq!(regions.map(read_byte), [0, 0, 1, 1]);
            assert_eq!(guards.each_ref().map(FaultGuard::has_faulted), [true, false]);
        }
    }

    #[test]
    #[cfg_attr(miri, ignore)]
    fn fault_outside_the_regions_still_ends_the_process() {
        const CHILD_VARIABLE: &str = "PORTHOLD_TEST_UNGUARDED_FAULT";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let [(_, first), (_, second), (file, unguarded)] = [(); 3].map(|()| map_ones());
            // SAFETY: the guard is dropped first, and the regions are not read.
            let _guard = unsafe { FaultGuard::new([&first, &second]) };
            file.set_len(0).unwrap();
            panic!("read byte={} past the end of a file", read_byte(&unguarded));
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("fault_outside_the_regions").env(CHILD_VARIABLE, "1");
        assert_eq!(child.output().unwrap().status.signal(), Some(libc::SIGBUS));
    }
}
