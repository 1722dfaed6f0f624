//! `libporthold`: the C API of `porthold_local`. `include/porthold.h` is generated from this crate, and
//! its first comment is the contract that makes each `unsafe` function sound.
#![expect(unsafe_code)]

mod arguments;
mod attachment;
mod commits;
#[cfg(test)]
mod header_tests;
mod reads;
mod requests;
mod status;
