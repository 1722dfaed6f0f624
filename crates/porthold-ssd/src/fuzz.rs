//! The entry point of the fuzz target `ssd_file`.

use std::path::PathBuf;

use bytes::Bytes;
use porthold_core::{DatabaseId, LogPosition, Lsn, PageId, PageImage, PageRequest, Priority};
use tokio::time::Instant;

use crate::config::SsdConfig;
use crate::format::{decode_chunk, decode_records, decode_slot, write_checksum};
use crate::journal::{Block, BlockAddress, decode_journal_start, decode_spent_bytes, parse_block};
use crate::layout::{BLOCK_BYTES, Layout, SlotId};
use crate::store::{Candidate, Store};

/// Parses `input` as each part of the file, with a valid checksum, and uses the store that it gives as a
/// journal. None of that may panic.
pub fn fuzz_file_parsers(input: &[u8]) {
    let mut config = SsdConfig::new(PathBuf::new(), DatabaseId(0), 1 << 20);
    config.record_memory_bytes = 1000;
    config.folds_patches = true;
    let layout = Layout::new(&config).expect("the size is valid");
    _ = decode_spent_bytes(input);
    _ = decode_journal_start(input, config.database, &layout);

    let mut item = [&[0; 4], input].concat();
    write_checksum(&mut item);
    if let Some(records) = decode_chunk(&item, 0, 0) {
        decode_records(&Bytes::copy_from_slice(records), &mut Vec::new());
    }
    decode_slot(item.clone().into(), 0, PageId(0));
    item.resize(item.len().next_multiple_of(BLOCK_BYTES), 0);
    parse_block(&item, BlockAddress::default(), usize::MAX);

    let mut store = Store::new(&config, layout, 0, Instant::now());
    let block = Block { id: 0, position: LogPosition::default(), spent_bytes: 0, entries: input };
    if store.replay_block(BlockAddress::default(), &block).is_err() {
        store.clear();
    }
    use_store(&mut store, &layout, &item);
}

/// Reads every page, spills with `old_area` as the bytes on the disk, and evicts.
fn use_store(store: &mut Store, layout: &Layout, old_area: &[u8]) {
    let slots = (0..layout.count_slots() as u32).map(SlotId);
    let pages = Vec::from_iter(slots.filter_map(|slot| store.get_index().get_page(slot)));
    assert_eq!(pages.len(), store.count_pages());
    for page in pages {
        let request = PageRequest {
            page,
            request_lsn: Lsn(0),
            not_modified_since: Lsn(0),
            priority: Priority::Demand,
            deadline: Instant::now(),
        };
        assert!(store.plan_read(&request).is_some(), "page={page} is in a slot, and not found");
    }
    while let Some(plan) = store.plan_spill() {
        store.merge_records(&plan, old_area);
        store.finish_spill(plan);
    }
    let bytes = Bytes::from(vec![0; layout.page_size]);
    let create_candidate = |page| Candidate {
        image: PageImage {
            page: PageId(page),
            page_lsn: Lsn(0),
            through_lsn: Lsn(0),
            bytes: bytes.clone(),
        },
        is_scan: false,
    };
    store.advance_position((0..6).map(create_candidate).collect(), &[], LogPosition::default());
    store.seal_block(true);
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::journal::{Entry, SegmentIds, SlotTable};

    /// Returns well-formed entries whose values are often inconsistent.
    fn draw_entries(random: &mut SmallRng) -> Vec<u8> {
        let mut entries = Vec::new();
        for _ in 0..random.random_range(0..60) {
            let slot = SlotId(random.random_range(0..12));
            let mut rows = Vec::new();
            for position in 0..4 {
                let page = random.random_bool(0.7).then(|| PageId(random.random_range(0..16)));
                SlotTable::encode_row(page, position * 4 + random.random_range(0..4), &mut rows);
            }
            let ids = SegmentIds { sequence: random.random_range(1..4), ..SegmentIds::default() };
            let record = vec![0; random.random_range(0..200)];
            let entry = match random.random_range(0..8) {
                0 => Entry::Segment {
                    segment_index: slot.get_index() / 4,
                    ids,
                    slots: SlotTable(&rows),
                },
                1 => Entry::Insert { slot, page: PageId(random.random_range(0..16)) },
                2 => Entry::Remove { slot },
                3 => Entry::Resume { start_offset: random.random_range(0..1 << 14) },
                _ => Entry::Record { slot, lsn: Lsn(random.random()), record: &record },
            };
            entry.encode(&mut entries);
        }
        entries
    }

    #[test]
    fn survives_inconsistent_and_damaged_journals() {
        let random = &mut SmallRng::seed_from_u64(0);
        for _ in 0..5000 {
            let mut input = draw_entries(random);
            if random.random() && !input.is_empty() {
                let index = random.random_range(0..input.len());
                input[index] = random.random();
            }
            fuzz_file_parsers(&input);
        }
    }
}
