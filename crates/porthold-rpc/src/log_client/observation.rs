//! What a client has seen of the log. It tells the log nodes, which refuse service if their log
//! lacks it: an old disk cannot be detected in any other way.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{DatabaseId, FileFormat, LogBatch, Lsn};

use crate::wire::{LogObservation, LogRecordIdentity};

/// The body is the two `u64` fields of a [`LogRecordIdentity`].
const FILE_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGOBS", version: 1 };
const SAVE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct Observation {
    client: String,
    committed_lsn: AtomicU64,
    last_record: Mutex<Option<LogRecordIdentity>>,
}

impl Observation {
    pub fn new(client: &str) -> Self {
        Self { client: client.into(), committed_lsn: 0.into(), last_record: Mutex::new(None) }
    }

    pub fn encode(&self) -> LogObservation {
        LogObservation {
            client: self.client.clone(),
            committed_lsn: self.committed_lsn.load(Ordering::Relaxed),
            last_record: *self.last_record.lock(),
        }
    }

    pub fn observe_lsn(&self, committed_lsn: Lsn) {
        self.committed_lsn.fetch_max(committed_lsn.0, Ordering::Relaxed);
    }

    /// Remembers the last record of `batch`, which is committed.
    pub fn observe_batch(&self, batch: &LogBatch) {
        if let Some((Lsn(start_lsn), header)) = batch.list_headers().last() {
            self.observe_record(LogRecordIdentity { start_lsn, header });
        }
    }

    fn observe_record(&self, record: LogRecordIdentity) {
        // A header starts with the record's length.
        self.observe_lsn(Lsn(record.start_lsn + u64::from(record.header as u32)));
        let mut last_record = self.last_record.lock();
        if last_record.is_none_or(|last| last.start_lsn < record.start_lsn) {
            *last_record = Some(record);
        }
    }

    /// Restores the last record from `path`. A missing or damaged file is only less evidence.
    pub fn load_last_record(&self, path: &Path, database: DatabaseId) {
        if let Ok(bytes) = std::fs::read(path)
            && let Ok(body) = FILE_FORMAT.decode_file(&bytes, database)
            && let ([start_lsn, header], []) = body.as_chunks()
        {
            let [start_lsn, header] = [*start_lsn, *header].map(u64::from_le_bytes);
            self.observe_record(LogRecordIdentity { start_lsn, header });
        }
    }

    /// Overwrites `path` whenever the last record has changed. It needs no fsync, since any earlier
    /// record is valid too.
    pub async fn save_last_records(self: Arc<Self>, path: PathBuf, database: DatabaseId) {
        let mut saved_record = *self.last_record.lock();
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            let last_record = *self.last_record.lock();
            let Some(record) = last_record.filter(|_| last_record != saved_record) else {
                continue;
            };
            saved_record = last_record;
            let body = [record.start_lsn, record.header].map(u64::to_le_bytes);
            let (path, bytes) =
                (path.clone(), FILE_FORMAT.encode_file(database, body.as_flattened()));
            let write_file = move || {
                let file = File::options().write(true).create(true).truncate(false).open(&path);
                if let Err(error) = file.and_then(|file| file.write_all_at(&bytes, 0)) {
                    tracing::debug!(%error, path = %path.display(), "cannot save the last record");
                }
            };
            tokio::task::spawn_blocking(write_file).await.ok();
        }
    }
}
