//! A page set from the log either is rejected or is ascending and of the stated length.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: (usize, &[u8])| {
    let (page_count, bytes) = input;
    if let Ok(pages) = porthold_protocol::log_codec::decode_page_set(bytes, page_count) {
        assert!(pages.len() == page_count && pages.is_sorted());
    }
});
