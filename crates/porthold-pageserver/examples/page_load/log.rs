//! A log whose records are a function of their index, so that any image can be checked cheaply.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream, StreamExt};
use porthold_core::{
    CommitId, CommitIdBatch, CommitIdSearch, Deadline, Epoch, Error, LogBatch, LogIndex,
    LogService, LogStatus, LogWriter, Lsn, PageId, PageImage, Patch, Result, WriterIdentity,
    encode_commit, fill_initial_page,
};
use tokio::sync::watch;

pub const FILL_SEED: Option<u64> = Some(1);
pub const RECORD_BYTES: u64 = 353;
/// Every commit changes this page, and three pages that no other commit changes.
pub const HOT_PAGE: PageId = PageId(389_999_999);
const BATCH_RECORDS: u64 = 2048;

/// Returns the page of the `change_index`th change that is not to the hot page.
pub fn locate_change(change_index: u64) -> PageId {
    PageId(change_index * 240_000_007 % HOT_PAGE.0)
}

fn generate_write(commit_index: u64) -> (usize, [u8; 64]) {
    let bytes = std::array::from_fn(|index| commit_index.to_le_bytes()[index % 8]);
    ((commit_index % 4) as usize * 64, bytes)
}

/// Panics unless `image` is exact. `change_index` names its page, unless that is the hot page.
pub fn check_image(image: &PageImage, change_index: u64) {
    let commit_count = image.through_lsn.0 / RECORD_BYTES;
    let commits = match image.page {
        HOT_PAGE => commit_count.saturating_sub(4)..commit_count,
        _ => change_index / 3..commit_count.min(change_index / 3 + 1),
    };
    let (mut expected, mut page_lsn) = ([0; 256], Lsn(0));
    fill_initial_page(FILL_SEED, image.page, &mut expected);
    for commit_index in commits {
        let (offset, bytes) = generate_write(commit_index);
        expected[offset..][..64].copy_from_slice(&bytes);
        page_lsn = Lsn((commit_index + 1) * RECORD_BYTES);
    }
    assert_eq!((image.page_lsn, &image.bytes[..256]), (page_lsn, &expected[..]));
}

pub struct GeneratedLog {
    records: Bytes,
    /// The number of commits that are visible.
    pub commit_count: watch::Sender<u64>,
}

impl GeneratedLog {
    pub fn new(max_commit_count: u64) -> Arc<Self> {
        let (mut records, mut patch) = (Vec::new(), Patch::default());
        for index in 0..max_commit_count {
            let (offset, bytes) = generate_write(index);
            patch.clear();
            patch.write(offset, &bytes);
            let pages = (3 * index..3 * index + 3).map(locate_change).chain([HOT_PAGE]);
            let pages = pages.map(|page| (page, patch.view()));
            assert_eq!(
                encode_commit(&mut records, CommitId::default(), 0, &[], pages) as u64,
                RECORD_BYTES
            );
        }
        Arc::new(Self { records: records.into(), commit_count: watch::Sender::new(0) })
    }

    pub fn get_end_lsn(&self) -> Lsn {
        Lsn(*self.commit_count.borrow() * RECORD_BYTES)
    }
}

impl LogIndex for GeneratedLog {}

impl LogService for GeneratedLog {
    fn read_status(&self, _: Deadline) -> BoxFuture<'_, Result<LogStatus>> {
        Box::pin(future::ok(LogStatus { end_lsn: self.get_end_lsn(), ..LogStatus::default() }))
    }

    fn subscribe(&self, start_lsn: Lsn) -> BoxStream<'static, Result<LogBatch>> {
        let state =
            (self.records.clone(), self.commit_count.subscribe(), start_lsn.0 / RECORD_BYTES);
        let batches = stream::unfold(state, async |(records, mut commit_count, first)| {
            let end = commit_count
                .wait_for(|count| *count > first)
                .await
                .ok()?
                .min(first + BATCH_RECORDS);
            let bytes =
                records.slice((first * RECORD_BYTES) as usize..(end * RECORD_BYTES) as usize);
            Some((
                Ok(LogBatch { start_lsn: Lsn(first * RECORD_BYTES), bytes }),
                (records, commit_count, end),
            ))
        });
        batches.boxed()
    }

    fn open_writer(
        &self,
        _: Epoch,
        _: WriterIdentity,
        _: Deadline,
    ) -> BoxFuture<'_, Result<Box<dyn LogWriter>>> {
        Box::pin(future::err(Error::Unsupported("appends")))
    }

    fn find_commit_id(
        &self,
        _: CommitId,
        _: Lsn,
        _: Deadline,
    ) -> BoxFuture<'_, Result<CommitIdSearch>> {
        Box::pin(future::err(Error::Unsupported("commit ids")))
    }

    fn read_commit_ids(
        &self,
        _: Lsn,
        _: Lsn,
        _: Deadline,
    ) -> BoxStream<'static, Result<CommitIdBatch>> {
        stream::iter([Err(Error::Unsupported("commit ids"))]).boxed()
    }
}
