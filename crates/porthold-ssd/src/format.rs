//! The encoding of images and records. All integers are little-endian.
//!
//! | Item | Fields |
//! |---|---|
//! | Slot | CRC-32C of the rest (4), zeros (4), image id (8), page (8), `page_lsn` (8), the image |
//! | Chunk, a slot's spilled records | CRC-32C of the rest (4), length (2), position (2), record id (8), records, padding |
//! | Record | LSN (8), length (2), bytes |
//!
//! The ids are never repeated, so an item that is intact but old or misplaced is rejected.

use bytes::{Buf, BufMut, Bytes};
use porthold_core::{Lsn, PageId, PageImage, PageRecord, compute_checksum};

use crate::layout::RECORD_UNIT_BYTES;

pub(crate) const SLOT_HEADER_BYTES: usize = 32;
pub(crate) const RECORD_HEADER_BYTES: usize = 10;
const CHUNK_HEADER_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;

/// Stores the checksum of the rest of `item` in its first bytes.
pub(crate) fn write_checksum(item: &mut [u8]) {
    let (field, rest) = item.split_at_mut(CHECKSUM_BYTES);
    field.copy_from_slice(&compute_checksum(rest).to_le_bytes());
}

/// Returns the rest of an item from [`write_checksum`], if it is intact.
pub(crate) fn verify_checksum(item: &[u8]) -> Option<&[u8]> {
    let (field, rest) = item.split_first_chunk::<CHECKSUM_BYTES>()?;
    (compute_checksum(rest).to_le_bytes() == *field).then_some(rest)
}

pub(crate) fn encode_slot(image_id: u64, image: &PageImage) -> Bytes {
    let mut slot = Vec::with_capacity(SLOT_HEADER_BYTES + image.bytes.len());
    slot.put_u64_le(0);
    slot.put_u64_le(image_id);
    slot.put_u64_le(image.page.0);
    slot.put_u64_le(image.page_lsn.0);
    slot.put_slice(&image.bytes);
    write_checksum(&mut slot);
    slot.into()
}

/// Returns the image of `page` in `slot`, as of its last change, if it is intact and has `image_id`.
pub(crate) fn decode_slot(mut slot: Bytes, image_id: u64, page: PageId) -> Option<PageImage> {
    let mut fields = verify_checksum(&slot)?.get(4..SLOT_HEADER_BYTES - CHECKSUM_BYTES)?;
    if fields.get_u64_le() != image_id || fields.get_u64_le() != page.0 {
        return None;
    }
    let page_lsn = Lsn(fields.get_u64_le());
    slot.advance(SLOT_HEADER_BYTES);
    Some(PageImage { page, page_lsn, through_lsn: page_lsn, bytes: slot })
}

/// `record` has at most `u16::MAX` bytes.
pub(crate) fn encode_record(lsn: Lsn, record: &[u8], output: &mut Vec<u8>) {
    output.extend_from_slice(&lsn.0.to_le_bytes());
    output.extend_from_slice(&(record.len() as u16).to_le_bytes());
    output.extend_from_slice(record);
}

/// Removes the first record of `rest`.
pub(crate) fn split_record<'a>(rest: &mut &'a [u8]) -> Option<(Lsn, &'a [u8])> {
    let lsn = Lsn(rest.try_get_u64_le().ok()?);
    let length = rest.try_get_u16_le().ok()?;
    Some((lsn, rest.split_off(..usize::from(length))?))
}

/// Appends the encoded `records` to `output`. Returns `None` if they are malformed.
pub(crate) fn decode_records(records: &Bytes, output: &mut Vec<PageRecord>) -> Option<()> {
    let mut rest = &records[..];
    while !rest.is_empty() {
        let (lsn, record) = split_record(&mut rest)?;
        output.push(PageRecord { lsn, record: Some(records.slice_ref(record)) });
    }
    Some(())
}

/// Returns the length of the chunk of `record_bytes` of encoded records. Without records there is no chunk.
pub(crate) fn measure_chunk(record_bytes: usize) -> usize {
    if record_bytes == 0 {
        return 0;
    }
    (CHUNK_HEADER_BYTES + record_bytes).next_multiple_of(RECORD_UNIT_BYTES)
}

/// Appends the chunk of the slot at `position`, which has the encoded `records`.
pub(crate) fn encode_chunk(record_id: u64, position: usize, records: &[u8], output: &mut Vec<u8>) {
    let record_bytes = records.len();
    if record_bytes == 0 {
        return;
    }
    let start = output.len();
    output.put_u32_le(0);
    output.put_u16_le(record_bytes as u16);
    output.put_u16_le(position as u16);
    output.put_u64_le(record_id);
    output.extend_from_slice(records);
    output.resize(start + measure_chunk(record_bytes), 0);
    write_checksum(&mut output[start..]);
}

/// Returns the encoded records in `chunk`, if it is intact and has `record_id` and `position`.
pub(crate) fn decode_chunk(chunk: &[u8], record_id: u64, position: usize) -> Option<&[u8]> {
    let mut rest = verify_checksum(chunk)?;
    let record_bytes = rest.try_get_u16_le().ok()?;
    let identity = (usize::from(rest.try_get_u16_le().ok()?), rest.try_get_u64_le().ok()?);
    if identity != (position, record_id) {
        return None;
    }
    rest.get(..usize::from(record_bytes))
}
