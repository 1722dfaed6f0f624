//! Reads from the device that block no worker: through the worker's io_uring, or else on a thread.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use porthold_net::Workers;

use super::miss_history::MissHistory;
use super::ring::RingHandle;
use super::{AlignedBuffer, ImmutableFile};
use crate::state::run_blocking;

pub(crate) struct DiskReader {
    /// By worker index. `None` if that worker could not create one.
    rings: Mutex<BTreeMap<usize, Option<RingHandle>>>,
    is_io_uring_enabled: bool,
    misses: MissHistory,
}

impl DiskReader {
    pub fn new(is_io_uring_enabled: bool) -> Self {
        Self { rings: Mutex::default(), is_io_uring_enabled, misses: MissHistory::new() }
    }

    /// Reads `range` of `file`, which is not in the page cache. Fails with `UnexpectedEof` if the
    /// file ends earlier.
    pub async fn read_range(
        &self,
        file: &ImmutableFile,
        range: Range<u64>,
    ) -> io::Result<AlignedBuffer> {
        let descriptor = self.choose_descriptor(file, range.start);
        if let Some(buffer) = self.read_through_ring(descriptor, range.clone()).await {
            return Ok(buffer);
        }
        let descriptor = descriptor.clone();
        let buffered = file.buffered.clone();
        let mut buffer = AlignedBuffer::new(range);
        run_blocking(move || {
            let (offset, aligned) = buffer.get_aligned_target();
            if !descriptor.read_at(aligned, offset).is_ok_and(|bytes| buffer.is_filled_by(bytes)) {
                // This read reports the error again, unless `O_DIRECT` was its cause.
                let (offset, requested) = buffer.get_requested_target();
                buffered.read_exact_at(requested, offset)?;
            }
            Ok(buffer)
        })
        .await
    }

    /// Caching a read costs CPU and evicts other data, so only a repeated one is cached.
    fn choose_descriptor<'a>(&self, file: &'a ImmutableFile, offset: u64) -> &'a Arc<File> {
        let key = (Arc::as_ptr(&file.buffered).addr() as u64).rotate_left(32) ^ offset;
        if self.misses.record_miss(key) {
            return &file.buffered;
        }
        file.open_direct().unwrap_or(&file.buffered)
    }

    async fn read_through_ring(
        &self,
        file: &Arc<File>,
        range: Range<u64>,
    ) -> Option<AlignedBuffer> {
        let completion = {
            let mut rings = self.rings.lock();
            let ring = rings
                .entry(Workers::get_current_index())
                .or_insert_with(|| RingHandle::start(self.is_io_uring_enabled));
            ring.as_ref()?.submit_read(file.clone(), AlignedBuffer::new(range))
        };
        completion.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    const FILE_BYTES: u64 = (1 << 20) + 77;

    fn generate_bytes(range: Range<u64>) -> Vec<u8> {
        range.map(|offset| (offset % 251) as u8).collect()
    }

    /// The file is beside the test program, since a tmpfs cannot evict it.
    fn create_uncached_file() -> ImmutableFile {
        let program = std::env::current_exe().unwrap();
        let mut file = tempfile::tempfile_in(program.parent().unwrap()).unwrap();
        file.write_all(&generate_bytes(0..FILE_BYTES)).unwrap();
        file.sync_all().unwrap();
        let file = ImmutableFile::new(file, FILE_BYTES);
        file.evict_from_cache();
        file
    }

    #[tokio::test]
    async fn reads_any_range_and_reports_the_end_of_the_file_with_and_without_a_ring() {
        for reader in [true, false].map(DiskReader::new) {
            let file = create_uncached_file();
            let mut ranges = Vec::from_iter((0..200).map(|index| index * 4095..index * 4200 + 1));
            ranges.extend([FILE_BYTES - 5000..FILE_BYTES, FILE_BYTES - 5000..FILE_BYTES]);
            let reads = ranges.iter().map(|range| reader.read_range(&file, range.clone()));
            for (range, bytes) in ranges.iter().zip(join_all(reads).await) {
                assert!(*bytes.unwrap() == generate_bytes(range.clone()), "range={range:?}");
            }
            let error = reader.read_range(&file, FILE_BYTES - 1..FILE_BYTES + 1).await.err();
            assert_eq!(error.map(|error| error.kind()), Some(io::ErrorKind::UnexpectedEof));
            let has_ring = reader.rings.lock().values().any(Option::is_some);
            assert!(reader.is_io_uring_enabled || !has_ring);
        }
    }

    #[tokio::test]
    async fn caches_a_range_at_its_second_read_and_never_reads_ahead() {
        let reader = DiskReader::new(true);
        let file = create_uncached_file();
        let is_cached = |offset| file.read_cached(offset..offset + 100).is_some();
        reader.read_range(&file, 0..100).await.unwrap();
        assert!(!is_cached(0));
        reader.read_range(&file, 0..100).await.unwrap();
        assert!(is_cached(0));
        assert!(!is_cached(8192));
    }

    #[test]
    fn a_probe_of_the_cache_starts_no_read() {
        let file = create_uncached_file();
        for _ in 0..20 {
            assert!(file.read_cached(50_000..60_000).is_none());
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
