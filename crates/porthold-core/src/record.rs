//! The log record format. All integers are little-endian.
//!
//! | Field | Encoding |
//! |---|---|
//! | Header | `u32` total length, `u32` CRC-32C of the rest, `u8` kind |
//! | Commit (1) | 16-byte id, `u64` digest, `u32` discard count, discards (`u64` first, `u64` count), then pages (`u64` page, `u16` length, patch) to the end |
//! | Commit (4) | As kind 1, with a `u32` [`IdAge`](crate::IdAge) and a `u32` conflicting operation plus 1 (or 0) after the digest. Not both are 0 |
//! | Imported ids (6) | `u64` digest, then a [`CommitIdBatch`]: `u64` start, `u64` end, `u32` forgotten age, and entries to the end. It decodes as a commit with no changes |
//! | Imported ids (8) | As kind 6, with the forgotten times before the entries: a `u8` count from 1 to 64, and the first and last `u32` second of each range |
//! | Epoch (2) | `u64` epoch |
//! | Epoch (5) | As kind 2, then the `u64` length of the [gap](crate::LsnGap) before the record, which is not 0. The record is alone in its batch |
//! | Retention (3) | `u64` horizon, then pins (`u64` id, `u64` LSN, `u64` expiry) to the end |
//! | Retention (7) | As kind 3, with the `u64` remaining running time after each expiry. Not all are 0 |

use bytes::{Buf, BufMut, Bytes};

use crate::{
    Change, CommitId, CommitIdBatch, Epoch, Error, Lsn, MAX_ABOVE_LSN, Outcome, PageId, PageRange,
    PatchView, Result, compute_checksum,
};

/// The length of a record's header.
pub const RECORD_HEADER_BYTES: usize = 9;
/// The largest record, and so the largest commit.
pub const MAX_RECORD_BYTES: usize = 1 << 30;

const COMMIT: u8 = 1;
const EPOCH: u8 = 2;
const RETENTION: u8 = 3;
const EXTENDED_COMMIT: u8 = 4;
const EPOCH_AFTER_GAP: u8 = 5;
const IMPORTED_IDS: u8 = 6;
const EXTENDED_RETENTION: u8 = 7;
const EXTENDED_IMPORTED_IDS: u8 = 8;

/// A snapshot pin, which keeps the retention horizon at or below `lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pin {
    /// The pin's cluster-wide id.
    pub id: u64,
    /// The pinned LSN.
    pub lsn: Lsn,
    /// The earliest time at which the primary removes the pin, in milliseconds since the Unix epoch.
    pub expires_unix_ms: u64,
    /// The running time that must also pass after this record, in milliseconds (invariant 16).
    pub remaining_ms: u64,
}

/// The complete retention state. Each retention record replaces the previous one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// The lowest readable LSN (invariant 10). It never decreases and is at most every pin's LSN.
    /// It is above the log's end only during an import.
    pub horizon: Lsn,
    /// Every live pin.
    pub pins: Vec<Pin>,
}

/// A decoded record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// One atomic commit. A conflict or a batch of imported ids is one that changes no page.
    Commit(CommitView<'a>),
    /// The first record of a writer's epoch, appended by the log service.
    Epoch(Epoch),
    /// A new horizon or set of pins, appended by the primary.
    Retention(Retention),
}

/// A validated commit record. Its discards apply first. A page has at most one patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitView<'a> {
    /// The outcome of the client's id.
    pub outcome: Outcome,
    discards: &'a [u8],
    pages: &'a [u8],
    imported_ids: &'a [u8],
    has_forgotten_times: bool,
}

impl<'a> CommitView<'a> {
    /// Returns the outcomes that the record restores from a backup, with their original LSNs. If it
    /// has such a batch, [`Self::outcome`] belongs to no client.
    pub fn decode_imported_ids(self) -> Option<CommitIdBatch> {
        CommitIdBatch::decode(self.imported_ids, self.has_forgotten_times)
    }

    /// Returns the discarded ranges.
    pub fn discards(self) -> impl Iterator<Item = PageRange> + 'a {
        self.discards.chunks_exact(16).map(|mut fields| PageRange {
            first: PageId(fields.get_u64_le()),
            count: fields.get_u64_le(),
        })
    }

    /// Returns each changed page and its encoded patch, which [`PatchView::parse`] accepts.
    pub fn pages(self) -> impl Iterator<Item = (PageId, &'a [u8])> {
        let mut rest = self.pages;
        std::iter::from_fn(move || split_page(&mut rest))
    }

    /// Returns the changes in the order that they apply. `lsn` is the record's LSN.
    pub fn changes(self, lsn: Lsn) -> impl Iterator<Item = Change<'a>> {
        let discards = self.discards().map(move |range| Change::Discard { lsn, range });
        discards.chain(self.pages().map(move |(page, record)| Change::Page { lsn, page, record }))
    }

    fn parse(mut body: &'a [u8], is_extended: bool) -> Option<Self> {
        let mut id = CommitId::default();
        body.try_copy_to_slice(&mut id.0).ok()?;
        let digest = body.try_get_u64_le().ok()?;
        let extension =
            if is_extended { body.try_get_u64_le().ok().filter(|word| *word != 0)? } else { 0 };
        let outcome = Outcome::decode(id, digest, extension);
        let discard_count = body.try_get_u32_le().ok()? as usize;
        let (discards, pages) = body.split_at_checked(discard_count.checked_mul(16)?)?;
        let mut rest = pages;
        while !rest.is_empty() {
            PatchView::parse(split_page(&mut rest)?.1).ok()?;
        }
        let commit =
            Self { outcome, discards, pages, imported_ids: &[], has_forgotten_times: false };
        (outcome.conflict.is_none() || body.is_empty()).then_some(commit)
    }

    fn parse_imported_ids(mut body: &'a [u8], has_forgotten_times: bool) -> Option<Self> {
        let outcome = Outcome::new(CommitId::default(), body.try_get_u64_le().ok()?);
        let commit =
            Self { outcome, discards: &[], pages: &[], imported_ids: body, has_forgotten_times };
        commit.decode_imported_ids().map(|_| commit)
    }
}

fn split_page<'a>(rest: &mut &'a [u8]) -> Option<(PageId, &'a [u8])> {
    let page = PageId(rest.try_get_u64_le().ok()?);
    let length = rest.try_get_u16_le().ok()?;
    Some((page, rest.split_off(..usize::from(length))?))
}

impl<'a> Record<'a> {
    /// Validates the record at the start of `bytes` and returns it with its length.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] if it is truncated, fails its checksum or is malformed.
    pub fn decode(bytes: &'a [u8]) -> Result<(Self, usize)> {
        let mut header = bytes;
        let length = header.try_get_u32_le().map_or(0, |length| length as usize);
        if !(RECORD_HEADER_BYTES..=bytes.len().min(MAX_RECORD_BYTES)).contains(&length) {
            return Err(Error::Corrupt(format!(
                "record has length {length} with {} bytes available",
                bytes.len()
            )));
        }
        if header.get_u32_le() != compute_checksum(&bytes[8..length]) {
            return Err(Error::Corrupt("record checksum mismatch".into()));
        }
        let (kind, mut body) = (header.get_u8(), &bytes[RECORD_HEADER_BYTES..length]);
        let record = match kind {
            COMMIT | EXTENDED_COMMIT => {
                CommitView::parse(body, kind == EXTENDED_COMMIT).map(Self::Commit)
            }
            IMPORTED_IDS | EXTENDED_IMPORTED_IDS => {
                CommitView::parse_imported_ids(body, kind == EXTENDED_IMPORTED_IDS)
                    .map(Self::Commit)
            }
            EPOCH if body.len() == 8 => Some(Self::Epoch(Epoch(body.get_u64_le()))),
            EPOCH_AFTER_GAP if body.len() == 16 && count_skipped_lsns(bytes) > 0 => {
                Some(Self::Epoch(Epoch(body.get_u64_le())))
            }
            RETENTION => decode_retention(body, false).map(Self::Retention),
            EXTENDED_RETENTION => decode_retention(body, true).map(Self::Retention),
            _ => None,
        };
        record
            .map(|record| (record, length))
            .ok_or_else(|| Error::Corrupt(format!("malformed record of kind {kind}")))
    }
}

fn has_remaining_time(retention: &Retention) -> bool {
    retention.pins.iter().any(|pin| pin.remaining_ms > 0)
}

fn decode_retention(mut body: &[u8], is_extended: bool) -> Option<Retention> {
    let mut retention = Retention { horizon: Lsn(body.try_get_u64_le().ok()?), pins: Vec::new() };
    while !body.is_empty() {
        let mut read_field = || body.try_get_u64_le().ok();
        retention.pins.push(Pin {
            id: read_field()?,
            lsn: Lsn(read_field()?),
            expires_unix_ms: read_field()?,
            remaining_ms: if is_extended { read_field()? } else { 0 },
        });
    }
    (has_remaining_time(&retention) == is_extended).then_some(retention)
}

fn encode_record(output: &mut Vec<u8>, kind: u8, encode_body: impl FnOnce(&mut Vec<u8>)) -> usize {
    let start = output.len();
    output.put_u64_le(0);
    output.put_u8(kind);
    encode_body(output);
    let length = output.len() - start;
    let checksum = compute_checksum(&output[start + 8..]);
    let mut header = &mut output[start..];
    header.put_u32_le(length as u32);
    header.put_u32_le(checksum);
    length
}

/// Returns the length of the record that [`encode_outcome`] would append.
pub fn measure_commit<'a>(
    outcome: Outcome,
    discards: &[PageRange],
    patches: impl IntoIterator<Item = PatchView<'a>>,
) -> usize {
    let extension_bytes = if outcome.encode_extension() == 0 { 0 } else { size_of::<u64>() };
    let fixed_bytes = size_of::<CommitId>() + size_of::<u64>() + extension_bytes + size_of::<u32>();
    let page_header_bytes = size_of::<PageId>() + size_of::<u16>();
    let page_lengths = patches.into_iter().map(|patch| page_header_bytes + patch.as_bytes().len());
    RECORD_HEADER_BYTES + fixed_bytes + size_of_val(discards) + page_lengths.sum::<usize>()
}

/// As [`encode_outcome`], for an undated id that commits.
pub fn encode_commit<'a>(
    output: &mut Vec<u8>,
    id: CommitId,
    digest: u64,
    discards: &[PageRange],
    pages: impl IntoIterator<Item = (PageId, PatchView<'a>)>,
) -> usize {
    encode_outcome(output, Outcome::new(id, digest), discards, pages)
}

/// Appends a commit record to `output` and returns its length. The caller must refuse a commit
/// whose length exceeds [`MAX_RECORD_BYTES`], and pass no changes with a conflict.
pub fn encode_outcome<'a>(
    output: &mut Vec<u8>,
    outcome: Outcome,
    discards: &[PageRange],
    pages: impl IntoIterator<Item = (PageId, PatchView<'a>)>,
) -> usize {
    let extension = outcome.encode_extension();
    encode_record(output, if extension == 0 { COMMIT } else { EXTENDED_COMMIT }, |output| {
        output.put_slice(&outcome.id.0);
        output.put_u64_le(outcome.digest);
        if extension != 0 {
            output.put_u64_le(extension);
        }
        output.put_u32_le(discards.len() as u32);
        for range in discards {
            output.put_u64_le(range.first.0);
            output.put_u64_le(range.count);
        }
        for (page, patch) in pages {
            let bytes = patch.as_bytes();
            output.put_u64_le(page.0);
            output.put_u16_le(bytes.len().try_into().expect("a folded patch is under 64 KiB"));
            output.put_slice(bytes);
        }
    })
}

/// Appends a record that restores the outcomes of `batch` to `output`, and returns its length.
pub fn encode_imported_ids(output: &mut Vec<u8>, digest: u64, batch: &CommitIdBatch) -> usize {
    let kind = if batch.has_forgotten_times() { EXTENDED_IMPORTED_IDS } else { IMPORTED_IDS };
    encode_record(output, kind, |output| {
        output.put_u64_le(digest);
        batch.encode(output);
    })
}

/// Appends an epoch record to `output` and returns its length.
pub fn encode_epoch(output: &mut Vec<u8>, epoch: Epoch) -> usize {
    encode_record(output, EPOCH, |output| output.put_u64_le(epoch.0))
}

/// As [`encode_epoch`], for an epoch that follows a gap of `skipped_count` LSNs.
pub fn encode_epoch_after_gap(output: &mut Vec<u8>, epoch: Epoch, skipped_count: u64) -> usize {
    if skipped_count == 0 {
        return encode_epoch(output, epoch);
    }
    encode_record(output, EPOCH_AFTER_GAP, |output| {
        output.put_u64_le(epoch.0);
        output.put_u64_le(skipped_count);
    })
}

/// Returns the length of the gap before `records`, the bytes of one batch, or 0 if there is none.
#[inline]
pub fn count_skipped_lsns(records: &[u8]) -> u64 {
    match records.split_at_checked(RECORD_HEADER_BYTES) {
        Some(([.., EPOCH_AFTER_GAP], body)) if body.len() == 16 => {
            Some((&body[8..]).get_u64_le()).filter(|count| *count <= MAX_ABOVE_LSN.0).unwrap_or(0)
        }
        _ => 0,
    }
}

/// Appends a retention record to `output` and returns its length.
pub fn encode_retention(output: &mut Vec<u8>, retention: &Retention) -> usize {
    let is_extended = has_remaining_time(retention);
    encode_record(output, if is_extended { EXTENDED_RETENTION } else { RETENTION }, |output| {
        output.put_u64_le(retention.horizon.0);
        for pin in &retention.pins {
            output.put_u64_le(pin.id);
            output.put_u64_le(pin.lsn.0);
            output.put_u64_le(pin.expires_unix_ms);
            if is_extended {
                output.put_u64_le(pin.remaining_ms);
            }
        }
    })
}

/// Consecutive whole records, or a [gap](crate::LsnGap) and the one epoch record after it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogBatch {
    /// The byte offset at which the first record, or the gap, starts.
    pub start_lsn: Lsn,
    /// The encoded records.
    pub bytes: Bytes,
}

impl LogBatch {
    /// Returns the LSN of the last record.
    pub fn end_lsn(&self) -> Lsn {
        Lsn(self.start_lsn.0 + count_skipped_lsns(&self.bytes) + self.bytes.len() as u64)
    }

    /// Returns where each record starts. Unlike [`Self::records`], it verifies nothing.
    pub fn list_start_lsns(&self) -> impl Iterator<Item = Lsn> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            let length = self.bytes.get(offset..)?.try_get_u32_le().ok()?;
            let start_lsn = Lsn(self.start_lsn.0 + offset as u64);
            offset += (length as usize).max(RECORD_HEADER_BYTES);
            Some(start_lsn)
        })
    }

    /// Returns each record with its LSN. The iterator ends after the first error.
    pub fn records(&self) -> impl Iterator<Item = Result<(Lsn, Record<'_>)>> {
        let (base_lsn, mut offset) = (self.start_lsn.0 + count_skipped_lsns(&self.bytes), 0);
        std::iter::from_fn(move || {
            let rest = self.bytes.get(offset..).filter(|rest| !rest.is_empty())?;
            let decoded = if offset > 0 && count_skipped_lsns(rest) > 0 {
                Err(Error::Corrupt("a gap follows other records of its batch".into()))
            } else {
                Record::decode(rest)
            };
            offset += decoded.as_ref().map_or(rest.len(), |(_, length)| *length);
            Some(decoded.map(|(record, _)| (Lsn(base_lsn + offset as u64), record)))
        })
    }
}
