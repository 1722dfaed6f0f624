//! No part of the SSD tier's file causes a panic, when it is parsed or later.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| porthold_ssd::fuzz_file_parsers(input));
