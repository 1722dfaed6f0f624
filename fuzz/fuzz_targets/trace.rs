//! A trace is either rejected, or yields valid requests in time order.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| porthold_harness::fuzz_trace_parser(input));
