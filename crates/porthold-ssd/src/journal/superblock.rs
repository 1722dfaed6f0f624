//! The file's first block: the common header, the layout, and where the journal starts.

use bytes::{Buf, BufMut};
use porthold_core::{DatabaseId, Error, FileFormat, Result};

use super::block::BlockAddress;
use crate::layout::{BLOCK_BYTES, Layout};

const FORMAT: FileFormat = FileFormat { magic: *b"PHSSDTIR", version: 1 };
/// Keeps the journal's offsets far from overflow.
const MAX_START_OFFSET: u64 = 1 << 62;

fn encode_layout(layout: &Layout) -> Vec<u8> {
    let mut output = Vec::new();
    output.put_u64_le(layout.page_size as u64);
    output.put_u64_le(layout.journal_bytes);
    output.put_u64_le(layout.segment_count as u64);
    output.put_u64_le(layout.segment_slot_count as u64);
    output.put_u64_le(layout.record_area_bytes as u64);
    output
}

pub(crate) fn encode_superblock(
    database: DatabaseId,
    layout: &Layout,
    start: BlockAddress,
) -> Vec<u8> {
    let mut body = encode_layout(layout);
    body.put_u64_le(start.offset);
    body.put_u64_le(start.previous_id);
    body.resize(BLOCK_BYTES - FORMAT.encode_file(database, &[]).len(), 0);
    FORMAT.encode_file(database, &body)
}

/// Returns where the journal starts. Fails if `block` is damaged, or of another database or layout.
pub(crate) fn decode_superblock(
    block: &[u8],
    database: DatabaseId,
    layout: &Layout,
) -> Result<BlockAddress> {
    let body = FORMAT.decode_file(block, database)?;
    let Some(mut fields) =
        body.strip_prefix(&encode_layout(layout)[..]).and_then(|it| it.get(..16))
    else {
        return Err(Error::Invalid("the file was written with another ssd_cache_size".into()));
    };
    let offset = fields.get_u64_le();
    if offset > MAX_START_OFFSET || offset % BLOCK_BYTES as u64 != 0 {
        return Err(Error::Corrupt(format!("the journal cannot start at offset={offset}")));
    }
    Ok(BlockAddress { offset, previous_id: fields.get_u64_le() })
}
