//! Where a SQLite file is stored. Page 0 is the superblock, and the file follows in blocks of one
//! page each, whatever SQLite's own page size is. Bytes past the file's size are unspecified.

use std::borrow::Cow;

use bytes::{Buf, BufMut};
use porthold_config::SQLITE_MAGIC;
use porthold_core::{DatabaseId, Error, FileFormat, PAGE_SIZE, PageId, Result, compute_checksum};

/// Every commit rewrites this page, so its `page_lsn` is the version of the whole file.
pub(crate) const SUPERBLOCK_PAGE: PageId = PageId(0);
pub(crate) const BLOCK_BYTES: u64 = PAGE_SIZE as u64;
pub(crate) const MAX_NAME_BYTES: usize = 64;

const CHECKSUM_DIGIT_COUNT: usize = 8;
const FORMAT: FileFormat = FileFormat { magic: SQLITE_MAGIC, version: 1 };
const CHECKSUM_OFFSET: usize = FileFormat::HEADER_BYTES + size_of::<u64>() + MAX_NAME_BYTES;

/// The format header, the file's size, its zero-padded name, and a checksum of all three.
pub(crate) type Superblock = [u8; CHECKSUM_OFFSET + size_of::<u32>()];

pub(crate) fn get_block_page(block_index: u64) -> PageId {
    PageId(block_index + 1)
}

/// Returns the file offset of the block that `page` holds.
pub(crate) fn get_block_offset(page: PageId) -> u64 {
    (page.0 - 1) * BLOCK_BYTES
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

/// Returns the name of the database at a URI's `path`. A checksum replaces a directory that is too long.
pub(crate) fn derive_database_name(path: &str) -> String {
    let Some((directory, file_name)) = path.rsplit_once('/').filter(|(_, name)| !name.is_empty())
    else {
        return if path.ends_with('/') { String::new() } else { path.into() };
    };
    let components = directory.split('/').filter(|component| !["", "."].contains(component));
    let prefix: String = components.flat_map(|component| [component, "/"]).collect();
    if prefix.is_empty() || prefix.len() + file_name.len() <= MAX_NAME_BYTES {
        return prefix + file_name;
    }
    format!("{:08x}/{file_name}", compute_checksum(prefix.as_bytes()))
}

/// Returns whether `name` fits the superblock, apart from the checksum of its directory.
pub(crate) fn is_valid_name(name: &str) -> bool {
    let counted_part = match name.split_once('/') {
        Some((checksum, file_name)) if checksum.len() == CHECKSUM_DIGIT_COUNT => file_name,
        _ => name,
    };
    !name.is_empty() && counted_part.len() <= MAX_NAME_BYTES && !name.contains('\0')
}

/// Returns the form of `name` that a new superblock records. A checksum replaces an end that is too long.
pub(crate) fn shorten_name(name: &str) -> Cow<'_, str> {
    if name.len() <= MAX_NAME_BYTES {
        return name.into();
    }
    let start = &name[..name.floor_char_boundary(MAX_NAME_BYTES - CHECKSUM_DIGIT_COUNT)];
    format!("{start}{:08x}", compute_checksum(name.as_bytes())).into()
}

/// Releases before 0.4.0 recorded no directory, and 0.5.0 none with a long file name. So a recorded name
/// without one matches in any.
pub(crate) fn matches_name(recorded_name: &str, name: &str) -> bool {
    shorten_name(name) == recorded_name || name.rsplit('/').next() == Some(recorded_name)
}

/// Returns the size and the recorded name of the file called `name`, or `None` in an unwritten cluster.
pub(crate) fn decode_superblock<'a>(
    superblock: &'a Superblock,
    name: &str,
) -> Result<Option<(u64, Cow<'a, str>)>> {
    if *superblock == [0; _] {
        return Ok(None);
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
    let stored_name = String::from_utf8_lossy(stored_name);
    if !matches_name(&stored_name, name) {
        return Err(Error::Invalid(format!(
            "the cluster holds the database {stored_name:?}, not {name:?}, and holds only one"
        )));
    }
    Ok(Some((file_size, stored_name)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_file_name_matches_only_in_its_directory() {
        for file_name in ["n".repeat(55), "n".repeat(56), "n".repeat(64), "ü".repeat(32)] {
            let name = derive_database_name(&format!("/srv/production/{file_name}"));
            let recorded_name = shorten_name(&name);
            assert!(is_valid_name(&name) && recorded_name.len() <= MAX_NAME_BYTES, "{name}");
            assert!(matches_name(&recorded_name, &name) && matches_name(&file_name, &name));
            // `Database::get_uri` has the recorded name.
            assert_eq!(derive_database_name(&recorded_name), recorded_name);
            for other_path in [format!("/srv/staging/{file_name}"), file_name] {
                assert!(!matches_name(&recorded_name, &derive_database_name(&other_path)));
            }
        }
        assert!(!is_valid_name(&derive_database_name(&format!("a/{}", "n".repeat(65)))));
    }

    #[test]
    fn rejects_every_damaged_byte() {
        let superblock = encode_superblock("bank", 4096);
        assert_eq!(decode_superblock(&superblock, "bank"), Ok(Some((4096, "bank".into()))));
        for index in 0..superblock.len() {
            let mut damaged = superblock;
            damaged[index] ^= 1;
            assert!(decode_superblock(&damaged, "bank").is_err(), "index={index}");
        }
    }
}
