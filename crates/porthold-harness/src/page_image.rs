//! The contents that a commit of the kind [`Image`](crate::layout::CommitKind::Image) gives a page:
//! rows of a payments table, which compress about as well as a database's pages do.

use crate::layout::{CommitNumber, mix_bits};

const ROW_BYTES: usize = 64;
/// 2026-01-01, in Unix microseconds.
const FIRST_TIME_US: u64 = 1_767_225_600_000_000;
const DESCRIPTIONS: [&[u8; 24]; 8] = [
    b"card payment, groceries ",
    b"card payment, fuel      ",
    b"card payment, restaurant",
    b"direct debit, utilities ",
    b"standing order, rent    ",
    b"transfer to savings     ",
    b"cash machine withdrawal ",
    b"refund of online order  ",
];
const STATES: [&[u8; 8]; 4] = [b"SETTLED ", b"SETTLED ", b"PENDING ", b"REVERSED"];

/// Fills `bytes` with the start of the image that commit `number` writes to `page`.
pub fn fill_page_image(number: CommitNumber, page: u64, bytes: &mut [u8]) {
    let seed = mix_bits(mix_bits(number.0) ^ page);
    let mut time_us = FIRST_TIME_US + (seed >> 20);
    for (row_index, output) in bytes.chunks_mut(ROW_BYTES).enumerate() {
        let id = mix_bits(seed.wrapping_add(row_index as u64));
        let fields = mix_bits(id);
        time_us += fields & 0xF_FFFF;
        let amount = fields >> 20 & 0xFFFF;
        let counterparty = fields >> 36 & 0x3F_FFFF;
        let mut row = [0; ROW_BYTES];
        for (index, value) in [id, time_us, amount, counterparty].into_iter().enumerate() {
            row[8 * index..][..8].copy_from_slice(&value.to_le_bytes());
        }
        row[32..56].copy_from_slice(DESCRIPTIONS[(fields >> 58 & 7) as usize]);
        row[56..].copy_from_slice(STATES[(fields >> 62) as usize]);
        output.copy_from_slice(&row[..output.len()]);
    }
}
