//! Filler commits, which lengthen the log for the `lag` fault.

use porthold_core::{Lsn, PAGE_SIZE, PageId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use crate::commit_writer::{CommitWriter, Operations};
use crate::{Cluster, Result};

const WRITE_BYTES: usize = 64;
/// The length of a filler commit's log record. It only sizes the last batches.
const RECORD_BYTES: u64 = 361;
const BATCH_COMMITS: u64 = 1024;
const CONNECTION_COUNT: usize = 16;

/// A deterministic sequence of commits, each changing 64 bytes on four uniformly drawn pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Filler {
    /// Selects the sequence.
    pub seed: u64,
    /// The number of pages to draw from.
    pub page_count: u64,
    /// Where in a page each write starts.
    pub offset: usize,
    /// The index of the first commit that was not sent yet.
    pub next_index: u64,
}

/// One filler commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FillerCommit {
    /// The suffix of the commit's id, which also has an LSN.
    pub id: [u8; 24],
    /// The pages and the bytes written at [`Filler::offset`], in order.
    pub writes: [(PageId, [u8; WRITE_BYTES]); 4],
}

/// One acknowledged batch of filler commits. Batches may finish out of order.
#[derive(Clone, Copy, Debug)]
pub struct FillerProgress<'a> {
    /// The index of the commit whose LSN is `lsns[0]`.
    pub first_index: u64,
    /// The LSNs of consecutive commits.
    pub lsns: &'a [Lsn],
    /// How far the log has grown so far.
    pub written_bytes: u64,
    /// How far it must grow.
    pub target_bytes: u64,
}

impl Filler {
    /// Returns the start of a sequence that writes the last 64 bytes of its pages.
    pub fn new(seed: u64, page_count: u64) -> Self {
        Self { seed, page_count, offset: PAGE_SIZE - WRITE_BYTES, next_index: 0 }
    }

    /// Returns commit `index`, a pure function of it, `seed` and `page_count`.
    pub fn get_commit(&self, index: u64) -> FillerCommit {
        let mut id = [0; 24];
        id.as_chunks_mut().0.copy_from_slice(&[
            *b"filler--",
            self.seed.to_le_bytes(),
            index.to_le_bytes(),
        ]);
        let mut random = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ index);
        let writes = [(); 4].map(|()| {
            let mut bytes = [0; WRITE_BYTES];
            random.fill(&mut bytes);
            (PageId(random.random_range(0..self.page_count)), bytes)
        });
        FillerCommit { id, writes }
    }

    fn encode_commit(&self, index: u64, since: Lsn, output: &mut Vec<u8>) {
        let FillerCommit { id, writes } = self.get_commit(index);
        let mut operations = Operations::default();
        writes.iter().for_each(|(page, bytes)| operations.push_write(*page, self.offset, bytes));
        operations.encode_commit(&id, since, output);
    }

    /// Commits until the log, now at `start_lsn`, reaches `target_lsn`. Returns the highest LSN.
    pub(crate) async fn write_until(
        &mut self,
        cluster: &Cluster,
        start_lsn: Lsn,
        target_lsn: Lsn,
        mut on_progress: impl FnMut(FillerProgress<'_>),
    ) -> Result<Lsn> {
        let mut idle_writers: Vec<_> =
            (0..CONNECTION_COUNT).map(|_| CommitWriter::new(cluster.clone())).collect();
        let mut batches = JoinSet::new();
        let (mut end_lsn, mut in_flight_count) = (start_lsn, 0);
        loop {
            let missing_count = target_lsn.0.saturating_sub(end_lsn.0).div_ceil(RECORD_BYTES);
            let count = missing_count.saturating_sub(in_flight_count).min(BATCH_COMMITS);
            if count > 0
                && let Some(mut writer) = idle_writers.pop()
            {
                let filler = *self;
                self.next_index += count;
                in_flight_count += count;
                batches.spawn(async move {
                    let encode = |index, output: &mut _| {
                        filler.encode_commit(filler.next_index + index as u64, end_lsn, output)
                    };
                    let lsns = writer.commit_batch(count as usize, encode).await;
                    (writer, filler.next_index, lsns)
                });
                continue;
            }
            let Some(batch) = batches.join_next().await else { return Ok(end_lsn) };
            let (writer, first_index, lsns) = batch.expect("a batch task does not panic");
            let lsns = lsns?;
            idle_writers.push(writer);
            in_flight_count -= lsns.len() as u64;
            end_lsn = lsns.iter().copied().fold(end_lsn, Lsn::max);
            on_progress(FillerProgress {
                first_index,
                lsns: &lsns,
                written_bytes: end_lsn.0 - start_lsn.0,
                target_bytes: target_lsn.0 - start_lsn.0,
            });
        }
    }
}
