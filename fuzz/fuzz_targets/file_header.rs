//! The only file header accepted for a database is the one that was written for it.

#![no_main]

use libfuzzer_sys::fuzz_target;
use porthold_core::{FileFormat, compute_checksum};

const FORMAT: FileFormat = FileFormat { magic: *b"PHFUZZ00", version: 1 };

fuzz_target!(|input: &[u8]| {
    // Random bytes almost never pass the checksum, so also give them a valid one.
    let with_checksum = [input, &compute_checksum(input).to_le_bytes()].concat();
    for bytes in [input, &with_checksum] {
        if let Ok(database) = FORMAT.decode_header(bytes) {
            assert!(bytes.starts_with(&FORMAT.encode_header(database)));
        }
    }
});
