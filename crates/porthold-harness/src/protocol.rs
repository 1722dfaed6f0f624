//! The commands that the benchmark sends, and the decoding of their replies.

use porthold_client::Commit;
use porthold_core::{Lsn, PAGE_SIZE, PageId};
use porthold_protocol::resp::{Reply, RespBuffer};
use uuid::Builder;
use uuid::fmt::Hyphenated;

use crate::history::{CommitOutcome, CommitRecord, Failure, SliceRecord};
use crate::layout::{CommitKind, CommitNumber, SLICE_BYTES, compute_entry_offset};
use crate::page_image::fill_page_image;

/// Wider steps are sent as several consecutive reads at the same LSN.
pub const MAX_SLICES_PER_READ: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub enum Position {
    /// With the session's token.
    Latest(u64),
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
    let (keywords, lsn): (&[&[u8]], _) = match position {
        Position::Latest(token) => (&[b"LATEST", b"SESSION"], token),
        Position::Min(lsn) => (&[b"MIN"], lsn),
        Position::At(lsn) => (&[b"AT"], lsn),
    };
    output.put_array_header(4 + keywords.len() + 3 * slices.len());
    output.put_bulk(b"PAGE.READ");
    keywords.iter().for_each(|keyword| output.put_bulk(keyword));
    output.put_bulk_number(lsn);
    output.put_bulk(b"TIMEOUT");
    output.put_bulk_number(timeout_ms);
    for slice in slices {
        output.put_bulk_number(slice.page);
        output.put_bulk(b"0");
        output.put_bulk_number(compute_slice_length(slice));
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

/// Returns a UUIDv7 of the commit's number and scheduled time, which takes no `commit_id_budget`.
/// Unlike an id with an LSN, it can be generated again for a share that has failed.
fn format_commit_id(commit: &CommitRecord, start_unix_seconds: u64) -> [u8; Hyphenated::LENGTH] {
    let unix_ms = start_unix_seconds * 1000 + commit.timing.scheduled_us / 1000;
    // The version and the variant replace bits of the bytes at the indexes 0 and 2.
    let [highest_byte, lower_bytes @ ..] = commit.number.0.to_be_bytes();
    let mut bytes = [0; 10];
    bytes[1] = highest_byte;
    bytes[3..].copy_from_slice(&lower_bytes);
    let mut text = [0; Hyphenated::LENGTH];
    let uuid = Builder::from_unix_timestamp_millis(unix_ms, &bytes).into_uuid();
    uuid.hyphenated().encode_lower(&mut text);
    text
}

pub fn encode_commit(
    output: &mut Vec<u8>,
    commit: &CommitRecord,
    start_unix_seconds: u64,
    token: u64,
    page_count: u64,
    timeout_ms: u64,
) {
    let has_balance_check = commit.number.get_kind() == CommitKind::Payment;
    let is_image = commit.number.get_kind() == CommitKind::Image;
    let page_argument_count = if is_image { 4 } else { 8 } * commit.pages.len();
    output.put_array_header(8 + 4 * usize::from(has_balance_check) + page_argument_count);
    output.put_bulk(b"TXN.COMMIT");
    output.put_bulk(&format_commit_id(commit, start_unix_seconds));
    output.put_bulk(b"SINCE");
    output.put_bulk_number(commit.since_lsn);
    output.put_bulk(b"SESSION");
    output.put_bulk_number(token);
    output.put_bulk(b"TIMEOUT");
    output.put_bulk_number(timeout_ms);
    if has_balance_check {
        // Counters start at arbitrary values, so this is the only minimum that always holds.
        output.put_bulk(b"CHECKMIN");
        output.put_bulk_number(commit.pages[0]);
        output.put_bulk(b"0");
        output.put_bulk_number(i64::MIN);
    }
    for &page in &commit.pages {
        if is_image {
            output.put_bulk(b"WRITE");
            output.put_bulk_number(page);
            output.put_bulk(b"0");
            output.put_bulk(&generate_image(commit.number, page));
            continue;
        }
        output.put_bulk(b"ADD");
        output.put_bulk_number(page);
        output.put_bulk(b"0");
        output.put_bulk(b"1");
        output.put_bulk(b"WRITE");
        output.put_bulk_number(page);
        output.put_bulk_number(compute_entry_offset(commit.number.locate_entry(page, page_count)));
        output.put_bulk(&commit.number.generate_entry(page));
    }
}

/// Returns the commit that [`encode_commit`] encodes, for the client library.
pub fn build_commit(record: &CommitRecord, start_unix_seconds: u64, page_count: u64) -> Commit {
    let (number, since) = (record.number, Some(Lsn(record.since_lsn)));
    let id = format_commit_id(record, start_unix_seconds);
    let mut commit = match record.outcome {
        CommitOutcome::Rejected => Commit::with_id(id, since),
        _ => Commit::resume(id, since),
    };
    if number.get_kind() == CommitKind::Payment {
        commit = commit.check_minimum(PageId(record.pages[0]), 0, i64::MIN);
    }
    record.pages.iter().fold(commit, |commit, &page| {
        if number.get_kind() == CommitKind::Image {
            return commit.write_bytes(PageId(page), 0, &generate_image(number, page));
        }
        let offset = compute_entry_offset(number.locate_entry(page, page_count));
        let commit = commit.add_i64(PageId(page), 0, 1);
        commit.write_bytes(PageId(page), offset, &number.generate_entry(page))
    })
}

fn generate_image(number: CommitNumber, page: u64) -> Vec<u8> {
    let mut image = vec![0; PAGE_SIZE];
    fill_page_image(number, page, &mut image);
    image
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
