//! Writes a fixed history to the log, and keeps what every read of it must return.

use std::collections::BTreeMap;

use porthold_core::{
    CommitId, CommitIdEntry, Epoch, LogBatch, LogService, LogWriter, Lsn, PAGE_SIZE, PageId,
    PageRange, PageService, Patch, Pin, Retention, WriterIdentity, encode_commit, encode_retention,
};

use crate::page_checks::{PageVersion, create_request, find_version};
use crate::report::{create_deadline, ensure};
use crate::{CHECKED_PAGE_COUNT, Outcome};

/// The pages whose versions are checked. No commit changes the last one.
const TRACKED_PAGES: [u64; 6] = [0, 1, 2, 70, 700, CHECKED_PAGE_COUNT - 1];

pub(crate) fn create_identity(name: &str) -> WriterIdentity {
    WriterIdentity { name: name.into(), address: Some(format!("{name}.invalid:1")) }
}

pub(crate) struct History {
    pub writer: Box<dyn LogWriter>,
    /// Every record after the writer's `start_lsn`, one to a batch.
    pub batches: Vec<LogBatch>,
    pub ids: Vec<CommitIdEntry>,
    pub retention: Retention,
    /// Every version of the tracked pages, oldest first.
    pub versions: Vec<PageVersion>,
}

impl History {
    pub async fn write_records(
        log: &dyn LogService,
        pages: &dyn PageService,
    ) -> Result<Self, Outcome> {
        let epoch = log.read_status(create_deadline()).await?.epoch;
        ensure!(epoch == Epoch(0), "the suite needs a new log, and this one has epoch={epoch}");
        let writer = log.open_writer(epoch, create_identity("first"), create_deadline()).await?;
        let mut versions = Vec::new();
        for page in TRACKED_PAGES.map(PageId) {
            let bytes = pages.get_page(create_request(page, Lsn(0), Lsn(0))).await?.bytes;
            ensure!(bytes.len() == PAGE_SIZE, "page={page} has {} bytes", bytes.len());
            versions.push(PageVersion { page, page_lsn: Lsn(0), bytes });
        }
        let (batches, ids, retention) = Default::default();
        let mut history = Self { writer, batches, ids, retention, versions };

        for offset in [0, 5, 100, PAGE_SIZE - 8] {
            history.add_commit(&[], &[(0, offset, 8), (70, offset / 2, 16)]);
        }
        history.add_commit(&[], &[]);
        history.add_commit(&[(0, 100)], &[(1, 40, 3)]);
        history.add_commit(&[], &[(2, 9, 1), (0, 3, 2)]);
        // One record above gRPC's default message limit of 4 MiB.
        let large: Vec<_> = (100..=700).map(|page| (page, 0, PAGE_SIZE)).collect();
        history.add_commit(&[], &large);
        let pin = Pin {
            id: 1,
            lsn: history.writer.start_lsn(),
            expires_unix_ms: u64::MAX >> 1,
            remaining_ms: 60_000,
        };
        let retention = Retention { horizon: Lsn(0), pins: vec![pin] };
        history.add_record(|bytes| encode_retention(bytes, &retention));
        history.retention = retention;
        history.add_commit(&[(2, 1), (600, 200)], &[(70, 1, 1)]);

        // Every batch is queued before any is awaited, and one future is dropped unpolled.
        let mut appends: Vec<_> =
            history.batches.iter().map(|batch| history.writer.append(batch.clone())).collect();
        drop(appends.remove(1));
        futures::future::try_join_all(appends).await?;
        Ok(history)
    }

    pub fn get_end_lsn(&self) -> Lsn {
        self.batches.last().map_or(self.writer.start_lsn(), LogBatch::end_lsn)
    }

    pub fn get_version(&self, page: PageId, lsn: Lsn) -> &PageVersion {
        find_version(&self.versions, page, lsn).expect("a tracked page has a version at 0")
    }

    pub fn list_tracked_pages() -> impl Iterator<Item = PageId> {
        TRACKED_PAGES.into_iter().map(PageId)
    }

    /// Returns 0, the writer's start, and the end and middle of each record, ascending.
    pub fn list_lsns(&self) -> Vec<Lsn> {
        let ends = self.batches.iter().map(LogBatch::end_lsn);
        let starts = [Lsn(0), self.writer.start_lsn()];
        starts.into_iter().chain(ends.flat_map(|end| [Lsn(end.0 - 5), end])).collect()
    }

    /// Adds, without appending it, a commit of `(first, count)` discards and then
    /// `(page, offset, length)` writes.
    pub fn add_commit(
        &mut self,
        discards: &[(u64, u64)],
        writes: &[(u64, usize, usize)],
    ) -> LogBatch {
        let number = self.ids.len() as u8 + 1;
        let (id, digest) = (CommitId([number; 16]), u64::from(number) << 40);
        let discards: Vec<_> = discards
            .iter()
            .map(|&(first, count)| PageRange { first: PageId(first), count })
            .collect();
        let mut patches = BTreeMap::<_, Patch>::new();
        for &(page, offset, length) in writes {
            patches.entry(PageId(page)).or_default().write(offset, &vec![number; length]);
        }
        let views = patches.iter().map(|(&page, patch)| (page, patch.view()));
        let batch = self.add_record(|bytes| encode_commit(bytes, id, digest, &discards, views));
        let lsn = batch.end_lsn();
        self.ids.push(CommitIdEntry { outcome: porthold_core::Outcome::new(id, digest), lsn });
        for page in Self::list_tracked_pages() {
            let is_discarded = discards.iter().any(|range| range.contains(page));
            if is_discarded || patches.contains_key(&page) {
                let mut bytes = self.get_version(page, lsn).bytes.to_vec();
                if is_discarded {
                    bytes.fill(0);
                }
                for &(_, offset, length) in writes.iter().filter(|write| write.0 == page.0) {
                    bytes[offset..offset + length].fill(number);
                }
                self.versions.push(PageVersion { page, page_lsn: lsn, bytes: bytes.into() });
            }
        }
        batch
    }

    fn add_record(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> usize) -> LogBatch {
        let mut bytes = Vec::new();
        encode(&mut bytes);
        let batch = LogBatch { start_lsn: self.get_end_lsn(), bytes: bytes.into() };
        self.batches.push(batch.clone());
        batch
    }
}
