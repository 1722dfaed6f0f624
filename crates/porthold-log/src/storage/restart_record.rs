//! The restart record: a file in shared memory that proves, after a process restart, that the disk
//! is current. See `journal/design/log-rejoin.md`.
//!
//! It is overwritten after every sync and before the acknowledgement or vote, and no copy of the
//! data directory includes it. So an old disk is behind it. The record could be old too, if the node
//! has since run on another machine. So each process has a random **start id**, which the other
//! nodes keep in their records.
//!
//! Format: a file header, the `u32` checksum of the rest, and a length-delimited `LogRestartRecord`,
//! padded with zeros.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use parking_lot::Mutex;
use porthold_core::{DatabaseId, Error, FileFormat, Result};
use porthold_net::retry_open;
use porthold_protocol::wire::{LogDiskCondition, LogManifest, LogRestartRecord};
use prost::Message;
use rustix::fs::OFlags;

use super::Position;

const RECORD_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGRST", version: 1 };
const BODY_BYTES: usize = 512;
/// Another node can confirm the record if it has heard of one of this many last starts.
const MAX_START_IDS: usize = 32;

#[derive(Default)]
pub(crate) struct RestartRecord {
    database: DatabaseId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// `None` if the record is not kept.
    file: Option<File>,
    contents: LogRestartRecord,
    /// Whether the disk had everything in `contents` when this process started.
    matches_disk: bool,
    /// This process's, or 0 before [`RestartRecord::register_start`].
    start_id: u64,
    /// The start ids that other nodes have announced to this process, by Raft id.
    announced_ids: HashMap<u64, u64>,
}

/// Opens or creates `path`, in a directory in which any user can create files.
fn open_own_file(path: &Path) -> io::Result<(File, Vec<u8>)> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    let file = retry_open(|| options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path))?;
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other("it is not a regular file of this user"));
    }
    let mut bytes = Vec::new();
    (&file).take(2 * BODY_BYTES as u64).read_to_end(&mut bytes)?;
    Ok((file, bytes))
}

impl RestartRecord {
    /// Reads the record at `path`. One that is missing, damaged or unusable proves nothing.
    pub fn open(path: &Path, database: DatabaseId) -> Self {
        let read_state = || -> io::Result<State> {
            // The file is never synced, so it may be stale if its file system outlives a reboot.
            let boot_id =
                retry_open(|| std::fs::read_to_string("/proc/sys/kernel/random/boot_id"))?;
            let (file, bytes) = open_own_file(path)?;
            let contents = (RECORD_FORMAT.decode_file(&bytes, database).ok())
                .and_then(|body| LogRestartRecord::decode_length_delimited(body).ok())
                .filter(|contents| contents.boot_id == boot_id);
            if contents.is_none() {
                file.set_len(0)?;
            }
            let contents = contents.unwrap_or(LogRestartRecord { boot_id, ..Default::default() });
            Ok(State { file: Some(file), contents, ..State::default() })
        };
        let state = read_state().unwrap_or_else(|error| {
            warn_not_kept(format_args!("cannot open {}: {error}", path.display()));
            State::default()
        });
        Self { database, state: state.into() }
    }

    /// Compares the record with the loaded disk, whose valid frames end at `end`.
    pub(super) fn compare_disk(&self, manifest: &LogManifest, end: Position) {
        let State { contents, matches_disk, .. } = &mut *self.state.lock();
        // The disk may be ahead, as it is written first.
        let mut start_ids =
            contents.start_ids.iter().skip_while(|id| **id != contents.disk_start_id);
        *matches_disk = manifest.condition() == LogDiskCondition::Intact
            && start_ids.any(|id| *id == manifest.start_id)
            && manifest.term >= contents.term
            && end.0 >= contents.synced_position;
    }

    /// Returns whether the disk had every vote and acknowledged entry of the record's processes.
    pub fn matches_disk(&self) -> bool {
        self.state.lock().matches_disk
    }

    /// Returns the start ids of the record's processes.
    pub fn list_start_ids(&self) -> Vec<u64> {
        self.state.lock().contents.start_ids.clone()
    }

    /// Returns this process's start id, or 0 before [`Self::register_start`].
    pub fn get_start_id(&self) -> u64 {
        self.state.lock().start_id
    }

    /// Returns the highest LSN that this node has written since the boot, in whichever history.
    pub fn get_highest_lsn(&self) -> u64 {
        self.state.lock().contents.highest_lsn
    }

    /// Returns the incarnation that last finished recovery in this directory, or 0 if that is unknown.
    pub fn get_served_incarnation(&self) -> u64 {
        self.state.lock().contents.served_incarnation
    }

    /// Returns the last start id of each other node, by Raft id.
    pub fn list_peer_start_ids(&self) -> HashMap<u64, u64> {
        self.state.lock().contents.peer_start_ids.clone()
    }

    /// Adds this process to the record, and returns its start id. `peer_start_ids` are from the
    /// other nodes' summaries. A record that did not match the disk is replaced, and matches no disk
    /// until the manifest has that id. So is one that another node has not confirmed, since the new id
    /// would make the nodes confirm an old record.
    pub fn register_start(
        &self,
        is_confirmed: bool,
        peer_start_ids: impl Iterator<Item = (u64, u64)>,
    ) -> Result<u64> {
        self.update(|State { contents, matches_disk, start_id, announced_ids, .. }| {
            if *start_id == 0 {
                *start_id = rand::random_range(1..=u64::MAX);
                *matches_disk &= is_confirmed;
                if !*matches_disk {
                    let boot_id = std::mem::take(&mut contents.boot_id);
                    let highest_lsn = contents.highest_lsn;
                    *contents = LogRestartRecord { boot_id, highest_lsn, ..Default::default() };
                }
                contents.start_ids.push(*start_id);
                contents.start_ids.drain(..contents.start_ids.len().saturating_sub(MAX_START_IDS));
            }
            contents.peer_start_ids.extend(peer_start_ids.filter(|(_, start_id)| *start_id != 0));
            // An announcement may be newer than a summary.
            contents.peer_start_ids.extend(&*announced_ids);
        })?;
        Ok(self.get_start_id())
    }

    /// Records that node `node_id` is about to take part in Raft as `start_id`.
    pub fn register_peer_start(&self, node_id: u64, start_id: u64) -> Result<()> {
        self.update(|state| {
            state.announced_ids.insert(node_id, start_id);
            state.contents.peer_start_ids.insert(node_id, start_id);
        })
    }

    /// Records that `manifest`, and every frame before `end`, is durable. None is above `end_lsn`.
    pub(super) fn advance_to(
        &self,
        manifest: &LogManifest,
        end: Position,
        end_lsn: u64,
    ) -> Result<()> {
        self.update(|State { contents, .. }| {
            contents.highest_lsn = contents.highest_lsn.max(end_lsn);
            contents.served_incarnation = manifest.incarnation;
            (contents.disk_start_id, contents.term) = (manifest.start_id, manifest.term);
            // An installed snapshot moves the start past the last frame.
            contents.synced_position = end.0.max(manifest.start_position);
        })
    }

    /// Empties the file for the rest of this process, so that the next start needs every other node.
    pub fn discard(&self) -> Result<()> {
        self.state.lock().discard_file()
    }

    fn update(&self, change: impl FnOnce(&mut State)) -> Result<()> {
        let state = &mut *self.state.lock();
        change(state);
        let Some(file) = &state.file else { return Ok(()) };
        let mut body = state.contents.encode_length_delimited_to_vec();
        body.resize(BODY_BYTES, 0);
        if let Err(error) = file.write_all_at(&RECORD_FORMAT.encode_file(self.database, &body), 0) {
            warn_not_kept(error);
            state.discard_file()?;
        }
        Ok(())
    }
}

impl State {
    fn discard_file(&mut self) -> Result<()> {
        let outcome = self.file.take().map_or(Ok(()), |file| file.set_len(0));
        outcome.map_err(|error| {
            Error::Unavailable(format!("cannot empty the restart record: {error}"))
        })
    }
}

fn warn_not_kept(error: impl std::fmt::Display) {
    tracing::warn!(%error, "cannot keep a restart record, so a restart will need every log node");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_only_a_disk_with_its_start_id_term_and_frames_in_the_same_boot() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let record = RestartRecord::open(file.path(), DatabaseId(1));
        let start_id = record.register_start(false, std::iter::empty()).unwrap();
        let mut manifest = LogManifest { start_id, term: 5, ..LogManifest::default() };
        manifest.set_condition(LogDiskCondition::Intact);
        record.advance_to(&manifest, Position(100), 0).unwrap();
        let matches_disk = |start_id, term, end| {
            let record = RestartRecord::open(file.path(), DatabaseId(1));
            record.compare_disk(&LogManifest { start_id, term, ..manifest.clone() }, Position(end));
            record.matches_disk()
        };
        assert!(matches_disk(start_id, 5, 100) && matches_disk(start_id, 6, 101));
        assert!(!matches_disk(start_id, 4, 100), "it has forgotten a vote");
        assert!(!matches_disk(start_id, 5, 99), "it has forgotten an entry");
        assert!(!matches_disk(!start_id, 5, 100), "it is of a copy of the cluster");
        record.update(|state| state.contents.boot_id = "earlier".into()).unwrap();
        assert!(!matches_disk(start_id, 5, 100), "the record is from before a reboot");
    }
}
