//! What a client has seen of the log. Every call carries it, so the client is served only from the
//! same history (invariant 12), and the log nodes learn if old disks have lost what it has seen.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use porthold_core::{DatabaseId, EpochId, Error, FileFormat, Lineage, LogPosition, Lsn, Result};

use porthold_protocol::log_codec::{decode_epochs, decode_gaps};
use porthold_protocol::wire::{LogLineage, LogObservation};

/// The body is a `u64` LSN and its `u64` epoch id. In version 1 it is the `u64` start of a record
/// and the record's header.
const FILE_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGOBS", version: 2 };
const SAVE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Observation {
    pub client: String,
    /// The highest LSN that is known to be committed, in whichever history.
    committed_lsn: AtomicU64,
    history: RwLock<History>,
    /// The leader that a node last named, as in `LogStatusReply`. A wrong one costs only speed.
    leader_id: AtomicU64,
}

#[derive(Debug, Default)]
struct History {
    /// Empty until the log has answered.
    lineage: Lineage,
    /// The highest position seen. While `lineage` is empty, it is an earlier process's.
    position: LogPosition,
}

impl Observation {
    pub fn new(client: &str) -> Self {
        Self { client: client.into(), ..Self::default() }
    }

    pub fn encode(&self) -> LogObservation {
        let history = self.history.read();
        LogObservation {
            client: self.client.clone(),
            committed_lsn: self.committed_lsn.load(Ordering::Relaxed).max(history.position.lsn.0),
            epoch_id: history.position.epoch_id.0,
            position_lsn: history.position.lsn.0,
            is_saved: history.lineage.epochs().is_empty(),
        }
    }

    pub fn get_lineage(&self) -> Lineage {
        self.history.read().lineage.clone()
    }

    pub fn observe_leader(&self, leader_id: u64) {
        if leader_id != 0 {
            self.leader_id.store(leader_id, Ordering::Relaxed);
        }
    }

    /// Returns whether the log node `index` is probably the leader, which readers avoid.
    pub fn is_leader(&self, index: usize) -> bool {
        self.leader_id.load(Ordering::Relaxed) == index as u64 + 1
    }

    /// Records an LSN that is committed, but whose history is not known.
    pub fn observe_lsn(&self, committed_lsn: Lsn) {
        self.committed_lsn.fetch_max(committed_lsn.0, Ordering::Relaxed);
    }

    /// Records a reply that shows `lsn` as committed. Its stream must have sent `lineage`, or an
    /// earlier one that describes `lsn`.
    pub fn observe_reply(&self, lsn: Lsn, lineage: Option<&LogLineage>) -> Result<()> {
        let History { lineage: own, position } = &mut *self.history.write();
        let mut lsn = lsn;
        // An older lineage may lack an epoch that another stream has sent.
        if let Some(LogLineage { epochs, end_lsn, gaps }) = lineage
            && *end_lsn >= position.lsn.0
        {
            let lineage = decode_epochs(epochs).with_gaps(decode_gaps(gaps));
            // The node has checked the position of the request, but not one seen since.
            if !own.epochs().is_empty() && !lineage.contains(*position) {
                return Err(Error::Diverged(format!("it lacks lsn={}", position.lsn)));
            }
            (*own, lsn) = (lineage, lsn.max(Lsn(*end_lsn)));
        }
        if lsn > position.lsn {
            *position = own.locate(lsn).unwrap_or(*position);
        }
        Ok(())
    }

    /// Records a committed `position` that a relay has sent, unless the lineage lacks it.
    pub fn adopt_position(&self, position: LogPosition) -> bool {
        let history = &mut *self.history.write();
        let is_known = history.lineage.contains(position);
        if is_known && position.lsn > history.position.lsn {
            history.position = position;
        }
        is_known
    }

    /// Restores the position from `path`. A missing or damaged file is only less evidence.
    pub fn load_position(&self, path: &Path, database: DatabaseId) {
        if let Ok(bytes) = std::fs::read(path)
            && let format = FILE_FORMAT.select_version(&bytes)
            && let Ok(body) = format.decode_file(&bytes, database)
            && let ([first, second], []) = body.as_chunks()
        {
            let [first, second] = [*first, *second].map(u64::from_le_bytes);
            // A record's header starts with its length.
            let (lsn, epoch_id) = if format.version == 1 {
                (first + u64::from(second as u32), 0)
            } else {
                (first, second)
            };
            self.history.write().position =
                LogPosition { epoch_id: EpochId(epoch_id), lsn: Lsn(lsn) };
        }
    }

    /// Overwrites `path` whenever the position has changed. It needs no fsync, since any earlier
    /// position is valid too.
    pub async fn save_positions(self: Arc<Self>, path: PathBuf, database: DatabaseId) {
        let mut saved_position = self.history.read().position;
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            let position = self.history.read().position;
            if std::mem::replace(&mut saved_position, position) == position {
                continue;
            }
            let body = [position.lsn.0, position.epoch_id.0].map(u64::to_le_bytes);
            let (path, bytes) =
                (path.clone(), FILE_FORMAT.encode_file(database, body.as_flattened()));
            let write_file = move || {
                let file = File::options().write(true).create(true).truncate(false).open(&path);
                if let Err(error) = file.and_then(|file| file.write_all_at(&bytes, 0)) {
                    tracing::debug!(%error, path = %path.display(), "cannot save the position");
                }
            };
            tokio::task::spawn_blocking(write_file).await.ok();
        }
    }
}
