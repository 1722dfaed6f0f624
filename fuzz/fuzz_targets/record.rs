//! A log record either fails to decode, or encodes back to the same bytes and can be applied.

#![no_main]

use libfuzzer_sys::fuzz_target;
use porthold_core::{
    LogBatch, Lsn, PAGE_SIZE, PatchRedo, PatchView, Record, Redo, compute_checksum,
    count_skipped_lsns, encode_epoch_after_gap, encode_imported_ids, encode_outcome,
    encode_retention,
};

fn check_batch(bytes: Vec<u8>) {
    let batch = LogBatch { start_lsn: Lsn(0), bytes: bytes.into() };
    let gap_length = count_skipped_lsns(&batch.bytes);
    let mut encoded = Vec::new();
    for (lsn, record) in batch.records().flatten() {
        match record {
            Record::Epoch(epoch) => encode_epoch_after_gap(&mut encoded, epoch, gap_length),
            Record::Retention(retention) => encode_retention(&mut encoded, &retention),
            Record::Commit(commit) if let Some(ids) = commit.decode_imported_ids() => {
                encode_imported_ids(&mut encoded, commit.outcome.digest, &ids)
            }
            Record::Commit(commit) => {
                let discards: Vec<_> = commit.discards().collect();
                let pages = commit.pages().map(|(page, patch)| {
                    PatchRedo.apply(patch, &mut &mut [0; PAGE_SIZE][..]).unwrap();
                    (page, PatchView::parse(patch).unwrap())
                });
                encode_outcome(&mut encoded, commit.outcome, &discards, pages)
            }
        };
        assert_eq!(encoded, batch.bytes[..(lsn.0 - gap_length) as usize]);
    }
}

fuzz_target!(|input: &[u8]| {
    check_batch(input.to_vec());
    // Random bytes almost never pass the checksum, so also give them a valid header.
    let header = [input.len() as u32 + 8, compute_checksum(input)].map(u32::to_le_bytes);
    check_batch([header.as_flattened(), input].concat());
});
