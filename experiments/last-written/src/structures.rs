//! The candidates.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use porthold_core::{Lsn, PageId};
use roaring::RoaringBitmap;
use rustc_hash::FxBuildHasher;

use crate::WINDOW_BYTES;
use crate::global_floor::GlobalFloorMap;
use crate::window::WindowIndex;

/// A key, an LSN, two links and a table slot.
const LRU_ENTRY_BYTES: usize = 48;
const SEGMENT_BYTES: u64 = WINDOW_BYTES / 32;

pub trait Structure {
    fn insert_pages(&mut self, pages: &[u32], lsn: Lsn, service_lsn: Lsn);
    fn get_bound(&self, page: PageId) -> Lsn;
    fn get_memory_bytes(&self) -> usize;
}

struct Window(WindowIndex, usize);

impl Structure for Window {
    fn insert_pages(&mut self, pages: &[u32], lsn: Lsn, service_lsn: Lsn) {
        self.0.raise_floor(service_lsn);
        self.0.insert_batch(pages.iter().map(|&page| (PageId(page.into()), lsn)));
    }

    fn get_bound(&self, page: PageId) -> Lsn {
        self.0.get_bound(page)
    }

    fn get_memory_bytes(&self) -> usize {
        self.1
    }
}

struct GlobalFloor(GlobalFloorMap, usize);

impl Structure for GlobalFloor {
    fn insert_pages(&mut self, pages: &[u32], lsn: Lsn, _: Lsn) {
        pages.iter().for_each(|&page| self.0.insert(PageId(page.into()), lsn));
    }

    fn get_bound(&self, page: PageId) -> Lsn {
        self.0.get_bound(page)
    }

    fn get_memory_bytes(&self) -> usize {
        self.1
    }
}

/// The highest LSN, in units of 4 KiB, of each of `hash_count` cells. One hash is Socrates' map.
struct MaxSketch {
    cells: Vec<u32>,
    hash_count: u64,
}

impl MaxSketch {
    fn locate_cells(&self, page: u64) -> impl Iterator<Item = usize> + use<> {
        let length = self.cells.len();
        (0..self.hash_count).map(move |index| {
            let hash = FxBuildHasher.hash_one((page, index));
            FxBuildHasher.hash_one(hash ^ hash >> 29) as usize % length
        })
    }
}

impl Structure for MaxSketch {
    fn insert_pages(&mut self, pages: &[u32], lsn: Lsn, _: Lsn) {
        for &page in pages {
            self.locate_cells(page.into())
                .for_each(|index| self.cells[index] = lsn.0.div_ceil(4096) as u32);
        }
    }

    fn get_bound(&self, page: PageId) -> Lsn {
        Lsn(self
            .locate_cells(page.0)
            .map(|index| u64::from(self.cells[index]) * 4096)
            .min()
            .unwrap_or(0))
    }

    fn get_memory_bytes(&self) -> usize {
        self.cells.len() * 4
    }
}

/// An exact page set for each log segment, oldest first, with its last LSN.
#[derive(Default)]
struct SegmentSets(VecDeque<(Lsn, RoaringBitmap)>);

impl Structure for SegmentSets {
    fn insert_pages(&mut self, pages: &[u32], lsn: Lsn, service_lsn: Lsn) {
        if self
            .0
            .back()
            .is_none_or(|(last_lsn, _)| last_lsn.0 / SEGMENT_BYTES != lsn.0 / SEGMENT_BYTES)
        {
            self.0.retain(|(last_lsn, _)| *last_lsn > service_lsn);
            self.0.push_back(Default::default());
        }
        let (last_lsn, set) = self.0.back_mut().expect("a segment is open");
        *last_lsn = lsn;
        set.extend(pages);
    }

    fn get_bound(&self, page: PageId) -> Lsn {
        self.0
            .iter()
            .rev()
            .find(|(_, set)| set.contains(page.0 as u32))
            .map_or(Lsn(0), |segment| segment.0)
    }

    fn get_memory_bytes(&self) -> usize {
        self.0.iter().map(|(_, set)| set.serialized_size()).sum()
    }
}

pub fn list_structures() -> impl Iterator<Item = (&'static str, Box<dyn Structure>)> {
    let sized = [4, 8, 16, 32, 64, 128].into_iter().flat_map(|mebibytes: usize| {
        let bytes = mebibytes << 20;
        let create_sketch =
            |hash_count| Box::new(MaxSketch { cells: vec![0; bytes / 4], hash_count });
        let structures: [(_, Box<dyn Structure>); 4] = [
            ("Porthold window index", Box::new(Window(WindowIndex::new(bytes), bytes))),
            (
                "LRU map with a global floor",
                Box::new(GlobalFloor(GlobalFloorMap::new(bytes / LRU_ENTRY_BYTES), bytes)),
            ),
            ("Highest LSN per bucket", create_sketch(1)),
            ("Two-hash max sketch", create_sketch(2)),
        ];
        structures
    });
    sized.chain([("Roaring set per segment", Box::new(SegmentSets::default()) as _)])
}
