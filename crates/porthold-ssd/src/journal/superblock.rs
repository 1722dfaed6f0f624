//! The file's first block: the common header, the layout, where the journal starts, and the spent write budget.

use bytes::{Buf, BufMut};
use porthold_core::{DatabaseId, Error, FileFormat, Result};

use super::block::BlockAddress;
use crate::layout::{BLOCK_BYTES, Layout};

const FORMAT: FileFormat = FileFormat { magic: *b"PHSSDTIR", version: 1 };
/// Keeps the journal's offsets far from overflow.
const MAX_START_OFFSET: u64 = 1 << 62;
/// After the five fields of the layout, and the two of the journal's start.
const SPENT_BYTES_OFFSET: usize = 7 * size_of::<u64>();

pub(crate) struct Superblock {
    pub journal_start: BlockAddress,
    /// The journal's blocks have a later value, but there may be none, or the layout may have changed.
    pub spent_bytes: u64,
}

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
    superblock: &Superblock,
) -> Vec<u8> {
    let mut body = encode_layout(layout);
    body.put_u64_le(superblock.journal_start.offset);
    body.put_u64_le(superblock.journal_start.previous_id);
    body.put_u64_le(superblock.spent_bytes);
    body.resize(BLOCK_BYTES - FORMAT.encode_file(database, &[]).len(), 0);
    FORMAT.encode_file(database, &body)
}

/// Returns the spent write budget, unless `block` is damaged. It limits the wear of the drive, so it holds
/// for any database and layout.
pub(crate) fn decode_spent_bytes(block: &[u8]) -> Option<u64> {
    let body = FORMAT.decode_file(block, FORMAT.decode_header(block).ok()?).ok()?;
    body.get(SPENT_BYTES_OFFSET..)?.try_get_u64_le().ok()
}

/// Returns where the journal starts. Fails if `block` is damaged, or of another database or layout.
pub(crate) fn decode_journal_start(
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
