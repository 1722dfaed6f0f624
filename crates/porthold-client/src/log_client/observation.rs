//! What a client has seen of the log. Every call carries it, so the client is served only from the
//! same history (invariant 12), and the log nodes learn if old disks have lost what it has seen.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use porthold_core::{
    DatabaseId, EpochId, Error, FileFormat, Incarnation, Lineage, LogPosition, Lsn, LsnGaps, Result,
};
use porthold_protocol::wire::LogObservation;
use porthold_routing::Rounds;

/// The body is a `u64` incarnation, a `u64` LSN and its `u64` epoch id. Version 2 has no incarnation.
/// In version 1 it is the `u64` start of a record and the record's header.
const FILE_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGOBS", version: 3 };
const SAVE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Observation {
    pub client: String,
    /// That of the cluster file.
    incarnation: Incarnation,
    runs: Mutex<Runs>,
    /// The LSNs whose epochs replies have needed, and the lineage lacked.
    pub(super) missing_lsns: Rounds<Lsn, ()>,
    history: RwLock<History>,
}

/// What a page node has on its disk.
#[derive(Clone, Copy, Default)]
struct Runs {
    /// The highest position that was reported as durable, in whichever history.
    position: LogPosition,
    /// Whether `position` is of a later or an independent incarnation.
    is_foreign: bool,
}

#[derive(Debug, Default)]
struct History {
    /// Empty until the log has answered, and then reaches `position`.
    lineage: Lineage,
    /// The log has forgotten the epochs at or below this LSN, and `lineage` never has them again.
    forgotten_lsn: Lsn,
    /// The highest position seen. While `lineage` is empty, it is an earlier process's.
    position: LogPosition,
    /// Whether that earlier process had a later or an independent incarnation.
    is_saved_position_foreign: bool,
}

/// Consecutive epochs that the log has sent.
pub(super) struct LineagePart {
    pub epochs: Lineage,
    /// As in `LogLineage`.
    pub forgotten_lsn: Lsn,
}

impl History {
    fn set_lineage(&mut self, lineage: &Lineage, forgotten_lsn: Lsn) {
        self.forgotten_lsn = self.forgotten_lsn.max(forgotten_lsn);
        self.lineage = lineage.keep_from(Lsn(self.forgotten_lsn.0.saturating_add(1)));
    }
}

impl Observation {
    pub fn new(client: &str, incarnation: Incarnation) -> Self {
        Self { client: client.into(), incarnation, ..Self::default() }
    }

    pub fn encode(&self) -> LogObservation {
        let runs = *self.runs.lock();
        let history = self.history.read();
        let is_saved = history.lineage.is_empty();
        LogObservation {
            client: self.client.clone(),
            durable_lsn: runs.position.lsn.0,
            durable_epoch_id: runs.position.epoch_id.0,
            epoch_id: history.position.epoch_id.0,
            position_lsn: history.position.lsn.0,
            is_saved,
            is_foreign: runs.is_foreign || is_saved && history.is_saved_position_foreign,
        }
    }

    pub fn get_lineage(&self) -> Lineage {
        self.history.read().lineage.clone()
    }

    /// Records a position that a page node has in its runs.
    pub fn observe_durable_position(&self, position: LogPosition) {
        let mut runs = self.runs.lock();
        runs.position = std::cmp::max_by_key(position, runs.position, |position| position.lsn);
    }

    /// Records that a page node's runs are of `incarnation`, and forgets a foreign position.
    pub fn set_run_incarnation(&self, incarnation: Incarnation) {
        let mut runs = self.runs.lock();
        if runs.is_foreign {
            runs.position = LogPosition::default();
        }
        runs.is_foreign = incarnation.is_foreign_to(self.incarnation);
    }

    /// Returns the highest LSN that the log has shown to this process.
    pub fn get_seen_lsn(&self) -> Lsn {
        let history = self.history.read();
        if history.lineage.is_empty() { Lsn(0) } else { history.position.lsn }
    }

    /// Records a reply that shows `lsn` as committed, after every lineage of its stream.
    pub fn observe_lsn(&self, lsn: Lsn) {
        let History { lineage, position, .. } = &mut *self.history.write();
        if lsn > position.lsn {
            *position = lineage.locate(lsn).unwrap_or(*position);
        }
    }

    /// Continues the lineage through `end_lsn`. `part` must reach back to [`Self::get_seen_lsn`],
    /// or else to the oldest epoch that the log remembers.
    pub(super) fn append_epochs(
        &self,
        part: &LineagePart,
        gaps: LsnGaps,
        end_lsn: Lsn,
    ) -> Result<()> {
        let history = &mut *self.history.write();
        let lineage = if history.lineage.is_empty() {
            // The log has accepted the saved position, or has given it up in a restore.
            part.epochs.clone()
        } else if end_lsn < history.position.lsn {
            return Ok(());
        } else if part.epochs.contradicts(history.position) {
            // The node has checked the position of the request, but not one seen since.
            return Err(Error::Diverged(format!("it lacks lsn={}", history.position.lsn)));
        } else if history.position.lsn > Lsn(0) && part.epochs.contains(history.position) {
            history.lineage.with_lineage(&part.epochs.keep_from(history.position.lsn))
        } else {
            // Nothing proves the earlier positions, so their users start cold.
            part.epochs.clone()
        };
        history.position = lineage.locate(end_lsn).unwrap_or_default();
        history.set_lineage(&lineage.with_gaps(gaps), part.forgotten_lsn);
        Ok(())
    }

    /// Adds older epochs. The last of `part` must have been the first of the lineage.
    pub(super) fn prepend_epochs(&self, part: &LineagePart) {
        let history = &mut *self.history.write();
        let lineage = part.epochs.with_lineage(&history.lineage);
        history.set_lineage(&lineage.with_gaps(history.lineage.gaps().clone()), part.forgotten_lsn);
    }

    /// Fails with [`Error::TooOld`] if the log has forgotten the epoch of `lsn`, which is not 0.
    pub fn check_remembered(&self, lsn: Lsn) -> Result<()> {
        let horizon = Lsn(self.history.read().forgotten_lsn.0.saturating_add(1));
        if lsn < horizon { Err(Error::TooOld { lsn, horizon }) } else { Ok(()) }
    }

    /// Returns whether the lineage has the `position` of a per-page reply, or is empty. If it lacks that
    /// epoch, the error has the read retried while the log client fetches it.
    pub fn check_position(&self, position @ LogPosition { lsn, .. }: LogPosition) -> Result<bool> {
        let history = self.history.read();
        match history.lineage.locate(lsn) {
            Some(own_position) => return Ok(own_position == position),
            None if history.lineage.is_empty() => return Ok(true),
            None => drop(history),
        }
        self.check_remembered(lsn)?;
        drop(self.missing_lsns.join_round(lsn));
        Err(Error::Unavailable(format!("waiting for the log to name the epoch of lsn={lsn}")))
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
            && let ([prefix @ .., first, second], []) = body.as_chunks()
        {
            let [first, second] = [*first, *second].map(u64::from_le_bytes);
            // A record's header starts with its length.
            let (lsn, epoch_id) = if format.version == 1 {
                (first + u64::from(second as u32), 0)
            } else {
                (first, second)
            };
            let incarnation = prefix.first().map(|bytes| Incarnation(u64::from_le_bytes(*bytes)));
            let mut history = self.history.write();
            history.position = LogPosition { epoch_id: EpochId(epoch_id), lsn: Lsn(lsn) };
            history.is_saved_position_foreign =
                incarnation.is_some_and(|saved| saved.is_foreign_to(self.incarnation));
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
            let body =
                [self.incarnation.0, position.lsn.0, position.epoch_id.0].map(u64::to_le_bytes);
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
