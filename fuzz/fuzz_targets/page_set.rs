//! A page set from the log either is rejected, or is ascending, of the stated length, and finds
//! exactly the pages that it lists.

#![no_main]

use porthold_core::PageId;
use porthold_protocol::log_codec::decode_page_set;
use porthold_protocol::wire::LogPageSet;

libfuzzer_sys::fuzz_target!(|input: (u64, u64, &[u8])| {
    let (page_count, discard_count, bytes) = input;
    let header = LogPageSet { page_count, discard_count, ..LogPageSet::default() };
    if let Ok(set) = decode_page_set((header, bytes.to_vec().into())) {
        let pages = Vec::from_iter(set.pages.iter());
        assert!(pages.len() as u64 == page_count && pages.is_sorted_by(|left, right| left < right));
        assert_eq!(set.discards.len() as u64, discard_count);
        for page in pages.iter().flat_map(|page| [*page, PageId(page.0 ^ 1)]) {
            assert_eq!(set.pages.contains(page), pages.binary_search(&page).is_ok());
        }
    }
});
