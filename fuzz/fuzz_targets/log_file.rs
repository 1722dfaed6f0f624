//! A log node's manifest and segment files never cause a panic.
//!
//! Random bytes almost never pass a checksum, so this frames them as the log service would.

#![no_main]

use libfuzzer_sys::fuzz_target;
use porthold_core::{DatabaseId, FileFormat, compute_checksum};
use porthold_log::fuzz_file_parsers;

const DATABASE: DatabaseId = DatabaseId(1);

/// The index, term and previous term of an entry, its effects and its payload.
type Frame<'a> = ([u8; 3], &'a [u8], &'a [u8]);

fn start_file(magic: &[u8; 8]) -> Vec<u8> {
    FileFormat { magic: *magic, version: 1 }.encode_header(DATABASE).to_vec()
}

fn append_with_checksum(file: &mut Vec<u8>, bytes: &[u8]) {
    file.extend(compute_checksum(bytes).to_le_bytes());
    file.extend(bytes);
}

fn append_frame(segment: &mut Vec<u8>, (numbers, effects, payload): Frame<'_>) {
    let body_checksum = compute_checksum(effects).rotate_left(1) ^ compute_checksum(payload);
    let lengths = [effects, payload].map(|bytes| bytes.len() as u32);
    let mut header = [body_checksum, lengths[0], lengths[1]].map(u32::to_le_bytes).concat();
    header.extend((1 << 32 | segment.len() as u64).to_le_bytes());
    header.extend(numbers.map(|number| u64::from(number).to_le_bytes()).concat());
    append_with_checksum(segment, &header);
    segment.extend([effects, payload].concat());
}

fuzz_target!(|input: (Vec<Frame<'_>>, &[u8])| {
    let (frames, rest) = input;
    let mut manifest = start_file(b"PHLOGMAN");
    append_with_checksum(&mut manifest, rest);
    let _ = fuzz_file_parsers(&manifest, DATABASE);

    // The first frame is valid, which shows that this file still matches the format.
    let mut segment = start_file(b"PHLOGSEG");
    append_frame(&mut segment, ([1, 1, 0], &[], &[]));
    frames.iter().for_each(|&frame| append_frame(&mut segment, frame));
    segment.extend(rest);
    let entry_count = fuzz_file_parsers(&segment, DATABASE).unwrap();
    assert!((1..=frames.len() + 1).contains(&entry_count));
});
