//! A writer that keeps a copy of everything that it appends, to compare the service with.

use futures::TryStreamExt;
use futures::future::BoxFuture;
use porthold_core::{
    CommitId, CommitIdEntry, Epoch, IdAge, LogBatch, LogService, LogWriter, Lsn, Outcome, PageId,
    PageRange, Patch, Result, Retention, WriterIdentity, encode_commit, encode_epoch,
    encode_outcome, encode_retention,
};
use tokio::time::timeout;

use crate::cluster::{TIMEOUT, create_deadline};

pub struct History {
    pub writer: Box<dyn LogWriter>,
    /// The whole expected log, from LSN 0.
    pub bytes: Vec<u8>,
    pub commits: Vec<CommitIdEntry>,
    sent_bytes: usize,
}

pub fn create_identity(name: &str) -> WriterIdentity {
    WriterIdentity { name: name.into(), address: Some(format!("{name}:6379")) }
}

pub fn create_patch(offset: usize, bytes: &[u8]) -> Patch {
    let mut patch = Patch::default();
    patch.write(offset, bytes);
    patch
}

impl History {
    /// Opens epoch 1 of an empty log.
    pub async fn open(log: &dyn LogService) -> Self {
        let writer =
            log.open_writer(Epoch(0), create_identity("first"), create_deadline()).await.unwrap();
        let mut bytes = Vec::new();
        let sent_bytes = encode_epoch(&mut bytes, Epoch(1));
        assert_eq!((writer.epoch(), writer.start_lsn()), (Epoch(1), Lsn(sent_bytes as u64)));
        Self { writer, bytes, commits: Vec::new(), sent_bytes }
    }

    /// Continues from the start of `writer`. The earlier bytes are unknown, and left as zeros.
    pub fn resume(writer: Box<dyn LogWriter>) -> Self {
        let sent_bytes = writer.start_lsn().0 as usize;
        Self { writer, bytes: vec![0; sent_bytes], commits: Vec::new(), sent_bytes }
    }

    /// Opens the next epoch, once every append is acknowledged, and returns the previous writer.
    pub async fn open_next_epoch(&mut self, log: &dyn LogService) -> Box<dyn LogWriter> {
        let writer =
            log.open_writer(self.writer.epoch(), create_identity("next"), create_deadline());
        let writer = writer.await.unwrap();
        self.sent_bytes += encode_epoch(&mut self.bytes, writer.epoch());
        assert_eq!(writer.start_lsn(), self.get_end_lsn());
        std::mem::replace(&mut self.writer, writer)
    }

    pub fn get_end_lsn(&self) -> Lsn {
        Lsn(self.bytes.len() as u64)
    }

    /// Adds a commit to the next batch.
    pub fn add_commit(&mut self, discards: &[PageRange], pages: &[(PageId, Patch)]) -> Lsn {
        let number = self.commits.len() as u64;
        let (id, digest) = (CommitId(u128::from(number).to_le_bytes()), !number);
        let pages = pages.iter().map(|(page, patch)| (*page, patch.view()));
        encode_commit(&mut self.bytes, id, digest, discards, pages);
        self.commits
            .push(CommitIdEntry { outcome: Outcome::new(id, digest), lsn: self.get_end_lsn() });
        self.get_end_lsn()
    }

    /// Adds a record with no changes to the next batch.
    pub fn add_outcome(&mut self, age: IdAge, conflict: Option<u32>) {
        let number = self.commits.len() as u64;
        let id = CommitId(
            u128::from(number)
                .wrapping_mul(0x9E37_79B9_7F4A_7C15_F39C_C060_5CED_C835)
                .to_be_bytes(),
        );
        let outcome = Outcome { id, digest: !number, age, conflict };
        encode_outcome(&mut self.bytes, outcome, &[], []);
        self.commits.push(CommitIdEntry { outcome, lsn: self.get_end_lsn() });
    }

    pub fn add_retention(&mut self, retention: &Retention) {
        encode_retention(&mut self.bytes, retention);
    }

    pub fn send_batch(&mut self) -> BoxFuture<'static, Result<()>> {
        let start = std::mem::replace(&mut self.sent_bytes, self.bytes.len());
        let bytes = self.bytes[start..].to_vec().into();
        self.writer.append(LogBatch { start_lsn: Lsn(start as u64), bytes })
    }

    pub async fn commit_batch(&mut self) {
        timeout(TIMEOUT, self.send_batch()).await.unwrap().unwrap();
    }

    /// Sends `count` commits of about 350 bytes, in batches of 10, and returns the last one's future.
    pub fn send_commits(&mut self, count: usize) -> BoxFuture<'static, Result<()>> {
        for index in 1..=count {
            let page = PageId(self.commits.len() as u64);
            self.add_commit(&[], &[(page, create_patch(8, &[page.0 as u8; 300]))]);
            if index % 10 == 0 && index < count {
                drop(self.send_batch());
            }
        }
        self.send_batch()
    }

    pub async fn write_commits(&mut self, count: usize) {
        timeout(TIMEOUT, self.send_commits(count)).await.unwrap().unwrap();
    }

    /// Asserts that a new subscription from `start_lsn` returns exactly this history.
    pub async fn check_log(&self, log: &dyn LogService, start_lsn: Lsn) {
        self.check_stream(&mut log.subscribe(start_lsn), start_lsn).await;
    }

    pub async fn check_stream(
        &self,
        stream: &mut futures::stream::BoxStream<'static, Result<LogBatch>>,
        mut position: Lsn,
    ) {
        while position < self.get_end_lsn() {
            let batch = timeout(TIMEOUT, stream.try_next()).await.unwrap().unwrap().unwrap();
            assert_eq!(batch.start_lsn, position);
            let expected = self.bytes.get(position.0 as usize..batch.end_lsn().0 as usize);
            assert!(expected == Some(&batch.bytes[..]), "wrong records after lsn={position}");
            position = batch.end_lsn();
        }
    }
}

/// Reads commit ids, and asserts that the batches are adjacent and end at `through_lsn`.
pub async fn read_commit_ids(
    log: &dyn LogService,
    after_lsn: Lsn,
    through_lsn: Lsn,
) -> Vec<CommitIdEntry> {
    let batches = log.read_commit_ids(after_lsn, through_lsn, create_deadline());
    let batches: Vec<_> = batches.try_collect().await.unwrap();
    assert!(batches.windows(2).all(|pair| pair[0].through_lsn == pair[1].after_lsn));
    assert_eq!(batches.last().unwrap().through_lsn, through_lsn);
    batches.into_iter().flat_map(|batch| batch.entries).collect()
}
