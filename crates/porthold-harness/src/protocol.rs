//! The commands that the benchmark sends, and the decoding of their replies.

use porthold_cluster::resp::{Reply, encode_array_header, encode_bulk, encode_number};
use porthold_core::PAGE_SIZE;

use crate::history::{CommitRecord, Failure, SliceRecord};
use crate::layout::{CommitKind, SLICE_BYTES, compute_entry_offset};

/// Wider steps are sent as several consecutive reads at the same LSN.
pub const MAX_SLICES_PER_READ: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub enum Position {
    Latest,
    Min(u64),
    At(u64),
}

pub fn compute_slice_length(slice: &SliceRecord) -> usize {
    if slice.is_whole_page { PAGE_SIZE } else { SLICE_BYTES }
}

pub fn encode_read(
    output: &mut Vec<u8>,
    position: Position,
    timeout_ms: u64,
    slices: &[SliceRecord],
) {
    let (keyword, lsn): (&[u8], _) = match position {
        Position::Latest => (b"LATEST", None),
        Position::Min(lsn) => (b"MIN", Some(lsn)),
        Position::At(lsn) => (b"AT", Some(lsn)),
    };
    encode_array_header(output, 4 + usize::from(lsn.is_some()) + 3 * slices.len());
    encode_bulk(output, b"PAGE.READ");
    encode_bulk(output, keyword);
    if let Some(lsn) = lsn {
        encode_number(output, lsn);
    }
    encode_bulk(output, b"TIMEOUT");
    encode_number(output, timeout_ms);
    for slice in slices {
        encode_number(output, slice.page);
        encode_bulk(output, b"0");
        encode_number(output, compute_slice_length(slice));
    }
}

/// Stores the answers of a read's reply in `slices` and returns its LSN, or `None` if the reply
/// does not have the requested shape.
pub fn decode_read(reply: Reply<'_>, slices: &mut [SliceRecord]) -> Option<u64> {
    let Reply::Array(mut elements) = reply else { return None };
    let lsn = decode_lsn(elements.next()?)?;
    for slice in slices {
        let Reply::Array(mut pair) = elements.next()? else { return None };
        let page_lsn = decode_lsn(pair.next()?)?;
        match pair.next()? {
            Reply::Bulk(bytes) if bytes.len() == compute_slice_length(slice) => {
                slice.set_answer(page_lsn, bytes);
            }
            _ => return None,
        }
    }
    elements.next().is_none().then_some(lsn)
}

pub fn decode_lsn(reply: Reply<'_>) -> Option<u64> {
    match reply {
        Reply::Integer(lsn) => lsn.try_into().ok(),
        _ => None,
    }
}

pub fn encode_commit(
    output: &mut Vec<u8>,
    commit: &CommitRecord,
    page_count: u64,
    timeout_ms: u64,
) {
    let has_balance_check = commit.number.get_kind() == CommitKind::Payment;
    encode_array_header(output, 6 + 4 * usize::from(has_balance_check) + 8 * commit.pages.len());
    encode_bulk(output, b"TXN.COMMIT");
    encode_number(output, commit.number.0);
    encode_bulk(output, b"SINCE");
    encode_number(output, commit.since_lsn);
    encode_bulk(output, b"TIMEOUT");
    encode_number(output, timeout_ms);
    if has_balance_check {
        // Counters start at arbitrary values, so this is the only minimum that always holds.
        encode_bulk(output, b"CHECKMIN");
        encode_number(output, commit.pages[0]);
        encode_bulk(output, b"0");
        encode_number(output, i64::MIN);
    }
    for &page in &commit.pages {
        encode_bulk(output, b"ADD");
        encode_number(output, page);
        encode_bulk(output, b"0");
        encode_bulk(output, b"1");
        encode_bulk(output, b"WRITE");
        encode_number(output, page);
        encode_number(output, compute_entry_offset(commit.number.locate_entry(page, page_count)));
        encode_bulk(output, &commit.number.generate_entry(page));
    }
}

/// Returns the kind of an error reply.
pub fn classify_error(message: &str) -> Failure {
    match message.split(' ').next() {
        Some("TIMEOUT") => Failure::Timeout,
        Some("OVERLOADED") => Failure::Overloaded,
        Some("LOADING") => Failure::Loading,
        Some("TOOOLD") => Failure::TooOld,
        Some("CONFLICT") => Failure::Conflict,
        Some("READONLY") => Failure::ReadOnly,
        Some("UNKNOWN" | "EXPIRED") => Failure::Unknown,
        Some("NOAUTH") => Failure::NoAuth,
        _ => Failure::Err,
    }
}
