//! The file that tells damage to synced frames from a torn tail.
//!
//! It holds the end of the synced frames, and is overwritten after every fdatasync of a segment and
//! before the acknowledgement. Waiting for its own sync would double the commit latency, so another
//! thread does that. It is exact after a process crash, and a lower bound after a power loss.
//!
//! Format: a file header, the `u32` checksum of the rest, and the `u64` position.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use porthold_core::{FileFormat, Result};
use porthold_net::retry_open;

use super::directory::describe_io;
use super::load::reject_foreign_file;
use super::space_wait::is_out_of_space;
use super::{Directory, Position};
use crate::shared::Shared;

const MARKER_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGEND", version: 1 };
const SYNC_INTERVAL: Duration = Duration::from_millis(20);
/// After a sync, the thread pauses this many times as long, to leave a slow disk to the appends.
const SYNC_PAUSE_FACTOR: u32 = 20;
const MAX_SYNC_PAUSE: Duration = Duration::from_secs(2);

/// Starts the thread that makes the marker durable. Call it only after recovery, which replaces the file.
pub(crate) fn start_marker_thread(shared: &Arc<Shared>) {
    let (mut durable_position, mut next_sync_at) = (Position::default(), Instant::now());
    shared.spawn_periodic("log-marker", SYNC_INTERVAL, move |_, storage| {
        let position = storage.table.read().get_synced();
        if Instant::now() >= next_sync_at
            && std::mem::replace(&mut durable_position, position) != position
        {
            let (path, started_at) = (storage.directory.locate_synced_marker(), Instant::now());
            let file = retry_open(|| File::open(&path));
            match file.and_then(|file| file.sync_data()) {
                // The file remains a lower bound, and the next append overwrites it.
                Err(error) if is_out_of_space(&error) => {}
                outcome => outcome.map_err(describe_io("fsync", &path))?,
            }
            next_sync_at =
                Instant::now() + (started_at.elapsed() * SYNC_PAUSE_FACTOR).min(MAX_SYNC_PAUSE);
        }
        Ok(())
    });
}

fn encode_marker(directory: &Directory, position: Position) -> Vec<u8> {
    MARKER_FORMAT.encode_file(directory.database, &position.0.to_le_bytes())
}

/// Returns `None` if the file is damaged, or missing as in a directory of version 0.1.0.
///
/// Fails if it belongs to another database or format version.
pub(super) fn read_synced_marker(directory: &Directory) -> Result<Option<Position>> {
    let path = directory.locate_synced_marker();
    let Ok(bytes) = retry_open(|| std::fs::read(&path)) else { return Ok(None) };
    match MARKER_FORMAT.decode_file(&bytes, directory.database) {
        Ok(body) => Ok(body.try_into().ok().map(|body| Position(u64::from_le_bytes(body)))),
        Err(error) => reject_foreign_file(&error, &path).map(|()| None),
    }
}

/// Raises the marker of a stopped node to `position`, if it has one that is lower.
pub(crate) fn raise_synced_marker(directory: &Directory, position: Position) -> Result<()> {
    if read_synced_marker(directory)?.is_some_and(|marker| marker < position) {
        SyncedMarker::create(directory, position)?;
    }
    Ok(())
}

pub(super) struct SyncedMarker<'a> {
    directory: &'a Directory,
    file: File,
}

impl<'a> SyncedMarker<'a> {
    /// Replaces the file durably, because `position` is below its contents after a repair.
    pub fn create(directory: &'a Directory, position: Position) -> Result<Self> {
        let path = directory.locate_synced_marker();
        directory.replace_file(&path, &[&encode_marker(directory, position)])?;
        let file = retry_open(|| File::options().write(true).open(&path))
            .map_err(describe_io("open", &path))?;
        Ok(Self { directory, file })
    }

    /// Records that every frame before `position` is durable.
    pub fn advance_to(&self, position: Position) -> Result<()> {
        let bytes = encode_marker(self.directory, position);
        let outcome = self.directory.space_wait.retry_write(|| self.file.write_all_at(&bytes, 0));
        outcome.map_err(|error| describe_io("write", &self.directory.locate_synced_marker())(error))
    }
}
