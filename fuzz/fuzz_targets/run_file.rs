//! The index and the blocks of a page node's run file never cause a panic.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| porthold_pageserver::fuzz_run_parsers(input));
