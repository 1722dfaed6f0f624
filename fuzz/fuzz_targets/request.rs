//! A client's bytes parse to the same requests however they are split, and never cause a panic.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| porthold_compute_node::fuzz_request_parser(input));
