//! Where a SQLite file is stored. Page 0 is the superblock, and the file follows in blocks of one
//! page each, whatever SQLite's own page size is. Bytes past the file's size are unspecified.

use bytes::{Buf, BufMut};
use porthold_config::SQLITE_MAGIC;
use porthold_core::{DatabaseId, Error, FileFormat, PAGE_SIZE, PageId, Result, compute_checksum};

/// Every commit rewrites this page, so its `page_lsn` is the version of the whole file.
pub(crate) const SUPERBLOCK_PAGE: PageId = PageId(0);
pub(crate) const BLOCK_BYTES: u64 = PAGE_SIZE as u64;
pub(crate) const MAX_NAME_BYTES: usize = 64;

const FORMAT: FileFormat = FileFormat { magic: SQLITE_MAGIC, version: 1 };
const CHECKSUM_OFFSET: usize = FileFormat::HEADER_BYTES + size_of::<u64>() + MAX_NAME_BYTES;

/// The format header, the file's size, its zero-padded name, and a checksum of all three.
pub(crate) type Superblock = [u8; CHECKSUM_OFFSET + size_of::<u32>()];

pub(crate) fn get_block_page(block_index: u64) -> PageId {
    PageId(block_index + 1)
}

pub(crate) fn encode_superblock(name: &str, file_size: u64) -> Superblock {
    let mut superblock = [0; _];
    let mut output = &mut superblock[..];
    // Every page reply names its database already.
    output.put_slice(&FORMAT.encode_header(DatabaseId::default()));
    output.put_u64_le(file_size);
    output.put_slice(name.as_bytes());
    let checksum = compute_checksum(&superblock[..CHECKSUM_OFFSET]);
    superblock[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
    superblock
}

/// Returns the size of the file called `name`, which is 0 in an unwritten cluster.
pub(crate) fn decode_superblock(superblock: &Superblock, name: &str) -> Result<u64> {
    if *superblock == [0; _] {
        return Ok(0);
    }
    if !superblock.starts_with(&FORMAT.magic) {
        return Err(Error::Invalid("page 0 of the cluster holds data that is not SQLite's".into()));
    }
    FORMAT.decode_header(superblock)?;
    let (content, mut checksum) = superblock.split_at(CHECKSUM_OFFSET);
    if compute_checksum(content) != checksum.get_u32_le() {
        return Err(Error::Corrupt("superblock checksum mismatch".into()));
    }
    let mut fields = &content[FileFormat::HEADER_BYTES..];
    let file_size = fields.get_u64_le();
    let stored_name = fields.split(|&byte| byte == 0).next().unwrap_or_default();
    if stored_name != name.as_bytes() {
        return Err(Error::Invalid(format!(
            "the cluster holds the database {:?}, not {name:?}, and holds only one",
            String::from_utf8_lossy(stored_name)
        )));
    }
    Ok(file_size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_every_damaged_byte() {
        let superblock = encode_superblock("bank", 4096);
        assert_eq!(decode_superblock(&superblock, "bank"), Ok(4096));
        for index in 0..superblock.len() {
            let mut damaged = superblock;
            damaged[index] ^= 1;
            assert!(decode_superblock(&damaged, "bank").is_err(), "index={index}");
        }
    }
}
