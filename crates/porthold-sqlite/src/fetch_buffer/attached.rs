//! Loads pages through a compute node.
//!
//! A prefetch asks for one byte, since the page itself arrives in shared memory. The node caches only
//! the newest versions, so once a prefetched page has missed, prefetches ask for whole images.

use std::time::Duration;

use bytes::Bytes;
use porthold_core::{Lsn, PAGE_SIZE, PageId, Result};
use porthold_local::{ReadMode, RequestId, Slice, Snapshot};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{MAX_PAGE_COUNT, PageLoader, PageTable};
use crate::reader::PooledReader;

pub(super) struct AttachedLoader<'a> {
    /// Not the connection's own reader, so that each completion is of this loader.
    reader: PooledReader<'a>,
    snapshot: Snapshot,
    timeout: Duration,
    read: Option<RequestId>,
    prefetches: FxHashMap<RequestId, Slice>,
    /// The last pages that one-byte prefetches have loaded.
    loaded_pages: FxHashSet<PageId>,
    needs_images: bool,
}

impl<'a> AttachedLoader<'a> {
    pub fn new(mut reader: PooledReader<'a>, lsn: Lsn) -> Self {
        reader.get_reader().set_batching(true);
        Self {
            reader,
            snapshot: Snapshot::from_lsn(lsn),
            timeout: Duration::ZERO,
            read: None,
            prefetches: FxHashMap::default(),
            loaded_pages: FxHashSet::default(),
            needs_images: false,
        }
    }

    /// Fills `output` and returns `None` if `slice` is cached.
    fn start_request(
        &mut self,
        slice: Slice,
        mode: ReadMode,
        output: &mut [u8],
    ) -> Result<Option<RequestId>> {
        self.reader.run_request(self.timeout, |reader, _| {
            reader.set_read_mode(mode);
            reader.start_read(self.snapshot, &[slice], output, &mut [Lsn(0)])
        })
    }

    fn finish_request(&mut self, request: RequestId, length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        self.reader.run_request(self.timeout, |reader, _| {
            reader.finish_read(request, &mut bytes, &mut [Lsn(0)])
        })?;
        Ok(bytes.into())
    }
}

impl PageLoader for AttachedLoader<'_> {
    fn peek_page(&mut self, page: PageId) -> Option<Bytes> {
        let mut image = self.is_cached(page).then(|| vec![0; PAGE_SIZE])?;
        self.reader.get_reader().try_read(self.snapshot, page, 0, &mut image)?;
        Some(image.into())
    }

    fn is_cached(&mut self, page: PageId) -> bool {
        self.reader.get_reader().try_read(self.snapshot, page, 0, &mut []).is_some()
    }

    fn start_read(&mut self, page: PageId, timeout: Duration) -> Result<Option<Bytes>> {
        self.timeout = timeout;
        let mut image = vec![0; PAGE_SIZE];
        self.read = self.start_request(
            Slice::new(page, 0, PAGE_SIZE),
            ReadMode::WithoutReadahead,
            &mut image,
        )?;
        if self.read.is_none() {
            return Ok(Some(image.into()));
        }
        self.needs_images |= self.loaded_pages.contains(&page);
        self.reader.get_reader().flush();
        Ok(None)
    }

    /// The wait sends the queued prefetches.
    fn finish_read(&mut self, _: &mut PageTable) -> Result<Bytes> {
        let request = self.read.take().expect("a read was started");
        let image = self.finish_request(request, PAGE_SIZE);
        self.reader.get_reader().flush();
        image
    }

    fn start_prefetch(&mut self, page: PageId) -> bool {
        let slice = Slice::new(page, 0, if self.needs_images { PAGE_SIZE } else { 1 });
        let Ok(Some(request)) = self.start_request(slice, ReadMode::Prefetch, &mut [0; PAGE_SIZE])
        else {
            return false;
        };
        self.prefetches.insert(request, slice);
        true
    }

    fn receive_prefetches(&mut self, table: &mut PageTable) {
        while !self.prefetches.is_empty()
            && let Some(request) = self.reader.get_reader().poll_completion()
        {
            let slice = self.prefetches.remove(&request).expect("only prefetches are unfinished");
            let bytes = self.finish_request(request, slice.length).ok();
            if bytes.is_some() && !self.needs_images {
                if self.loaded_pages.len() == MAX_PAGE_COUNT {
                    self.loaded_pages.clear();
                }
                self.loaded_pages.insert(slice.page);
            }
            table.record_arrival(slice.page, bytes.filter(|bytes| bytes.len() == PAGE_SIZE));
        }
    }
}

impl Drop for AttachedLoader<'_> {
    fn drop(&mut self) {
        let reader = self.reader.get_reader();
        for request in self.prefetches.keys() {
            reader.cancel(*request);
        }
        reader.set_batching(false);
        reader.set_read_mode(ReadMode::WithoutReadahead);
    }
}
