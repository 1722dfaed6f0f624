//! The hot list: page numbers, hottest first, as saved in a file and as sent to a peer.
//!
//! The layout is a [`FileFormat`] header, the body's CRC-32C, and the body: each page's difference
//! from the one before, as a zigzag varint.

use std::path::Path;
use std::{fs, io};

use porthold_config::ClusterConfig;
use porthold_core::{DatabaseId, Error, FileFormat, PageId, Result};
use prost::Message;

const FORMAT: FileFormat = FileFormat { magic: *b"PHLDHOTL", version: 1 };

#[derive(Message)]
struct Body {
    #[prost(sint64, repeated, tag = "1")]
    deltas: Vec<i64>,
}

/// Returns the greatest length of a list of `page_count` pages.
pub(crate) fn compute_max_list_bytes(page_count: usize) -> usize {
    const MAX_VARINT_BYTES: usize = 10;
    // The checksum, and the tag and length of `deltas`.
    const PREFIX_BYTES: usize = FileFormat::HEADER_BYTES + size_of::<u32>() + 1 + MAX_VARINT_BYTES;
    PREFIX_BYTES + MAX_VARINT_BYTES * page_count
}

pub(crate) fn encode_list(database: DatabaseId, pages: &[PageId]) -> Vec<u8> {
    let mut previous = 0;
    let compute_delta =
        |page: &PageId| page.0.wrapping_sub(std::mem::replace(&mut previous, page.0)) as i64;
    let body = Body { deltas: pages.iter().map(compute_delta).collect() }.encode_to_vec();
    FORMAT.encode_file(database, &body)
}

pub(crate) fn decode_list(cluster: &ClusterConfig, bytes: &[u8]) -> Result<Vec<PageId>> {
    let body = Body::decode(FORMAT.decode_file(bytes, cluster.database)?)
        .map_err(|error| Error::Corrupt(format!("hot list: {error}")))?;
    let (mut page, page_count) = (0_u64, cluster.page_count);
    let apply_delta = |delta| {
        page = page.wrapping_add_signed(delta);
        (page < page_count).then_some(PageId(page)).ok_or_else(|| {
            Error::Corrupt(format!("hot list page={page} is not below page_count={page_count}"))
        })
    };
    body.deltas.into_iter().map(apply_delta).collect()
}

/// Replaces the file atomically. There is no `fsync`: a file torn by a power loss fails its
/// checksum, and the compute then asks a peer.
pub(super) fn write_list(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let partial_path = path.with_extension("partial");
    fs::write(&partial_path, bytes)?;
    fs::rename(partial_path, path)
}

#[cfg(test)]
mod tests {
    use porthold_config::ClusterSpec;

    use super::*;

    fn create_cluster() -> ClusterConfig {
        let spec = ClusterSpec { page_count: 1 << 30, ..ClusterSpec::default() };
        spec.build_placeholder_config(DatabaseId(7)).unwrap()
    }

    #[test]
    fn keeps_the_order_and_stores_a_consecutive_page_in_one_byte() {
        let pages = Vec::from_iter((1_000_000..1_001_000).chain([0, (1 << 30) - 1, 5]).map(PageId));
        let bytes = encode_list(DatabaseId(7), &pages);
        assert_eq!(decode_list(&create_cluster(), &bytes).unwrap(), pages);
        assert!(bytes.len() < 1060, "{}", bytes.len());
    }

    #[test]
    fn rejects_damage_another_database_and_a_page_out_of_range() {
        let cluster = create_cluster();
        let bytes = encode_list(DatabaseId(7), &[9, 300, 2].map(PageId));
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 4;
            assert!(decode_list(&cluster, &damaged).is_err(), "bit flip at {index}");
            assert!(decode_list(&cluster, &bytes[..index]).is_err(), "length {index}");
        }
        assert!(decode_list(&cluster, &encode_list(DatabaseId(8), &[PageId(1)])).is_err());
        assert!(decode_list(&cluster, &encode_list(DatabaseId(7), &[PageId(1 << 30)])).is_err());
    }
}
