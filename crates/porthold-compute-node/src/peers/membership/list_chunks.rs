//! Splits a hot list into the chunks of announcements, and joins them again. No I/O.

use super::HotList;
use super::messages::ListChunk;
use crate::prewarm::list::compute_max_list_bytes;

/// A chunk must arrive as soon as a heartbeat, also beside those of all other computes.
const MAX_CHUNK_BYTES: usize = 32 << 10;

/// Removes the next chunk from `rest`, the unsent part of a list.
pub(super) fn take_chunk(rest: &mut Option<HotList>) -> Option<ListChunk> {
    let HotList { id, is_for_warming, mut bytes } = rest.take()?;
    let chunk_bytes = bytes.split_to(bytes.len().min(MAX_CHUNK_BYTES));
    let is_last = bytes.is_empty();
    if !is_last {
        *rest = Some(HotList { id, is_for_warming, bytes });
    }
    Some(ListChunk { id, is_for_warming, bytes: chunk_bytes, is_last })
}

/// The received part of one list.
#[derive(Default)]
pub(super) struct ListAssembler {
    buffer: Vec<u8>,
    is_oversized: bool,
}

impl ListAssembler {
    /// Adds `chunk`, and returns the list if it is complete. A list with more bytes than `max_page_count`
    /// pages can take is returned with none, so that it is acknowledged but not loaded. That is no error
    /// of the connection, because the cache may have shrunk since the sender computed the list.
    pub fn append_chunk(&mut self, chunk: ListChunk, max_page_count: usize) -> Option<HotList> {
        let ListChunk { id, is_for_warming, bytes, is_last } = chunk;
        let max_byte_count = compute_max_list_bytes(max_page_count);
        if !self.is_oversized && self.buffer.len() + bytes.len() > max_byte_count {
            tracing::info!(max_byte_count, "discarding a hot list that is too long for this cache");
            *self = Self { buffer: Vec::new(), is_oversized: true };
        }
        if !self.is_oversized {
            self.buffer.extend_from_slice(&bytes);
        }
        if !is_last {
            return None;
        }
        Some(HotList { id, is_for_warming, bytes: std::mem::take(self).buffer.into() })
    }
}

#[cfg(test)]
mod tests {
    use porthold_core::{DatabaseId, PageId};

    use super::*;
    use crate::prewarm::list::encode_list;

    fn create_list(bytes: Vec<u8>) -> HotList {
        HotList { id: 7, is_for_warming: true, bytes: bytes.into() }
    }

    fn transfer_list(
        assembler: &mut ListAssembler,
        list: &HotList,
        max_page_count: usize,
    ) -> Vec<HotList> {
        let mut rest = Some(list.clone());
        let chunks = std::iter::from_fn(|| take_chunk(&mut rest));
        chunks.filter_map(|chunk| assembler.append_chunk(chunk, max_page_count)).collect()
    }

    #[test]
    fn reassembles_lists_of_every_length_from_their_chunks() {
        let mut assembler = ListAssembler::default();
        for length in [0, 1, MAX_CHUNK_BYTES, 2 * MAX_CHUNK_BYTES + 1] {
            let list = create_list((0..length).map(|index| (index % 251) as u8).collect());
            assert_eq!(transfer_list(&mut assembler, &list, length), [list]);
        }
    }

    #[test]
    fn bounds_the_memory_of_an_endless_list_by_the_cache_size_and_accepts_the_next_list() {
        const MAX_PAGE_COUNT: usize = 32_768;
        let mut assembler = ListAssembler::default();
        let bytes = vec![1; MAX_CHUNK_BYTES].into();
        let chunk = ListChunk { id: 7, is_for_warming: true, bytes, is_last: false };
        for _ in 0..100 {
            assert_eq!(assembler.append_chunk(chunk.clone(), MAX_PAGE_COUNT), None);
            let byte_count = assembler.buffer.capacity();
            assert!(byte_count <= 20 * MAX_PAGE_COUNT, "byte_count={byte_count}");
        }
        let list = assembler.append_chunk(ListChunk { is_last: true, ..chunk }, MAX_PAGE_COUNT);
        assert_eq!(list, Some(create_list(Vec::new())));

        // Each difference between these pages has the longest encoding.
        let pages = Vec::from_iter((1..=MAX_PAGE_COUNT as u64).map(|index| PageId(index << 63)));
        let list = create_list(encode_list(DatabaseId(7), &pages));
        assert_eq!(transfer_list(&mut assembler, &list, MAX_PAGE_COUNT), [list]);
    }
}
