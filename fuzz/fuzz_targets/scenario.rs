//! A scenario file and its overrides are either rejected or consistent.

#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| porthold_harness::fuzz_scenario_parser(text));
