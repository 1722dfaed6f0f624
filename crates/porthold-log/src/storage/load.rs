//! Reads and verifies the whole disk at start. It changes no file: recovery does, once it has
//! established that the other nodes hold what this one has lost.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::RwLock;
use porthold_core::{Error, Result};
use porthold_protocol::wire::{LogDiskCondition, LogManifest, LogState};
use prost::Message;

use super::directory::describe_io;
use super::frame::{SEGMENT_FORMAT, parse_frame};
use super::manifest::{is_manifest_copied, read_manifest};
use super::read::SegmentFile;
use super::synced_marker::read_synced_marker;
use super::{
    Directory, EntryTable, ManifestFile, Position, RestartRecord, Storage, list_files,
    read_commit_id_file,
};

/// Loads the longest valid prefix of the log that `manifest` describes. It has no restart record.
pub(crate) fn load_storage(directory: Directory, mut manifest: LogManifest) -> Result<Storage> {
    // Only a leader causes these files, so they show an election although the manifest is lost.
    if manifest.term == 0
        && !(directory.list_segments()?.is_empty()
            && directory.list_obsolete_files(std::iter::empty())?.is_empty())
    {
        manifest.term = 1;
    }
    let snapshot = manifest.snapshot.clone().unwrap_or_default();
    if let Some((file, error)) = list_files(&snapshot)
        .find_map(|file| Some((file, read_commit_id_file(&directory, file).err()?)))
    {
        reject_foreign_file(&error, &directory.locate_commit_ids(file))?;
        tracing::warn!(%error, "a commit id file is damaged, so the disk counts as lost");
        let LogManifest { term, restore, incarnation, .. } = manifest;
        return load_storage(
            directory,
            LogManifest { term, restore, incarnation, ..Default::default() },
        );
    }
    let checkpoint = snapshot.checkpoint.unwrap_or_default();
    let start = Position(manifest.start_position);
    let mut table = EntryTable::new(checkpoint.clone(), start);
    let unreadable_segment = if start == Position::default() {
        None
    } else {
        load_segments(&directory, &mut table, start)?
    };
    // A log that ends at the synced position has at worst a torn tail or an old disk's. One that
    // ends before it has lost data, which counts against the failure budget. So may one that ends at
    // a read error, since the marker can lag or be unreadable too.
    let marker = read_synced_marker(&directory)?;
    let is_copy = is_manifest_copied(&directory, &manifest);
    // Every process that sets `start_id` has written the marker first, so this copy is unfinished.
    if (is_copy && marker.is_none() && manifest.start_id != 0)
        || table.get_cursor() < marker.unwrap_or_default().max(Position(manifest.synced_position))
        || unreadable_segment >= Some(table.get_cursor().get_segment())
    {
        let (segment, offset) = (table.get_cursor().get_segment(), table.get_cursor().get_offset());
        tracing::warn!(segment, offset, "the log is damaged, so the disk counts as lost");
        manifest.set_condition(LogDiskCondition::Rebuilding);
    }
    let loaded_end = table.get_cursor();
    if table.get_cursor() == start {
        let last_segment = directory.list_segments()?.into_iter().max().unwrap_or(0);
        let start = Position::first_in(last_segment.max(start.get_segment()) + 1);
        table = EntryTable::new(checkpoint, start);
        manifest.start_position = start.0;
    }
    // Recovery makes the loaded frames durable before it writes this manifest.
    manifest.synced_position = table.get_cursor().0;
    table.mark_synced(table.get_cursor(), 0);
    let is_copy = is_copy.into();
    let manifest = ManifestFile::new(directory.clone(), manifest);
    let (restart_record, table) = (RestartRecord::default(), RwLock::new(table));
    Ok(Storage { directory, is_copy, loaded_end, manifest, restart_record, table })
}

/// Returns whether `manifest` has been copied into `directory`, and the marker that belongs to it has not.
/// The segments may then be incomplete too, although they reach the manifest's position.
pub(crate) fn is_copy_unfinished(directory: &Directory, manifest: &LogManifest) -> Result<bool> {
    if manifest.start_id == 0 || !is_manifest_copied(directory, manifest) {
        return Ok(false);
    }
    // An installed snapshot moves the manifest's position, and not the marker.
    let has_frames = manifest.synced_position > manifest.start_position;
    let min_position = Position(if has_frames { manifest.synced_position } else { 0 });
    Ok(read_synced_marker(directory)? < Some(min_position))
}

impl Storage {
    /// Adds `restart_record`, after comparing it with the loaded disk.
    pub fn with_restart_record(self, restart_record: RestartRecord) -> Self {
        restart_record.compare_disk(&self.manifest.get_contents(), self.loaded_end);
        Self { restart_record, ..self }
    }

    /// Reads the disk again, and returns its contents if they are intact, and of the node's
    /// incarnation. It blocks.
    pub fn reload_intact_disk(&self) -> Result<Option<Self>> {
        let incarnation = self.manifest.get_contents().incarnation;
        let is_intact = |manifest: &LogManifest| {
            manifest.condition() == LogDiskCondition::Intact && manifest.incarnation == incarnation
        };
        let Some(manifest) = read_manifest(&self.directory)?.filter(is_intact) else {
            return Ok(None);
        };
        // A file system without creation times shows no copy.
        let lacks_marker = manifest.start_id != 0 && read_synced_marker(&self.directory)?.is_none();
        if lacks_marker || is_copy_unfinished(&self.directory, &manifest)? {
            return Ok(None);
        }
        let loaded = load_storage(self.directory.clone(), manifest)?;
        Ok(is_intact(&loaded.manifest.get_contents()).then_some(loaded))
    }

    /// Adopts a later reading of the disk. Call it only before the first write.
    pub fn replace_contents(&self, loaded: Self) {
        let manifest = loaded.manifest.get_contents();
        // In this order, so that a summary with an intact condition has the whole log.
        self.is_copy.store(loaded.is_copy.into_inner(), Ordering::SeqCst);
        *self.table.write() = loaded.table.into_inner();
        self.restart_record.compare_disk(&manifest, loaded.loaded_end);
        self.manifest.set_contents(manifest);
    }
}

/// Fails if `error` is that of an intact file of another version or database, which recovery would
/// delete as damaged.
pub(super) fn reject_foreign_file(error: &Error, path: &Path) -> Result<()> {
    match error {
        Error::Invalid(text) => Err(Error::Invalid(format!("{}: {text}", path.display()))),
        _ => Ok(()),
    }
}

/// Adds the frames from `start` to `table`, and returns the last segment that had a read error.
fn load_segments(
    directory: &Directory,
    table: &mut EntryTable,
    mut start: Position,
) -> Result<Option<u32>> {
    let (mut bytes, mut unreadable_segment) = (Vec::new(), None);
    loop {
        let path = directory.locate_segment(start.get_segment());
        let mut file = match porthold_net::retry_open(|| File::open(&path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(unreadable_segment),
            outcome => outcome.map_err(describe_io("open", &path))?,
        };
        if !directory.locate_segment(start.get_segment() + 1).exists() {
            drop_cached_pages(&file).map_err(describe_io("fsync", &path))?;
        }
        bytes.clear();
        // After a read error, the bytes so far are a prefix like any other.
        if let Err(error) = file.read_to_end(&mut bytes) {
            tracing::warn!(%error, path = %path.display(), "cannot read a segment");
            unreadable_segment = Some(start.get_segment());
        }
        if let Err(error) = SEGMENT_FORMAT.check_header(&bytes, directory.database) {
            return reject_foreign_file(&error, &path).map(|()| unreadable_segment);
        }
        let previous_cursor = table.get_cursor();
        load_frames(table, start, &bytes);
        // Only the first segment may contribute nothing: the checkpoint can be at its end.
        if table.get_cursor() == previous_cursor && start != previous_cursor {
            return Ok(unreadable_segment);
        }
        table.add_segment(start.get_segment(), SegmentFile::new(Arc::new(file)));
        start = Position::first_in(start.get_segment() + 1);
    }
}

/// Makes reads of the last segment come from the device. After a failed fsync, Linux keeps the
/// unwritten pages in its cache as clean, so a restarted node would load frames that no later fsync
/// writes. See `journal/design/assumptions.md`.
fn drop_cached_pages(file: &File) -> io::Result<()> {
    file.sync_data()?;
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

/// Adds the frames of one segment file from `position`, up to the first that is invalid or does not
/// continue the log. Matching the previous term detects frames that an earlier segment has lost.
pub(super) fn load_frames(table: &mut EntryTable, mut position: Position, bytes: &[u8]) {
    while let Some(rest) = bytes.get(position.get_offset() as usize..)
        && let Some(frame) = parse_frame(rest, position)
        && let Some(previous_index) = frame.index.checked_sub(1)
        && table.find_term(previous_index) == Some(frame.previous_term)
        && LogState::decode(frame.effects).is_ok()
    {
        table.push_row(&frame, position);
        position = table.get_cursor();
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use porthold_core::DatabaseId;
    use raft::eraftpb::Entry;

    use super::*;

    const PAYLOAD_BYTES: usize = 1 << 20;

    /// Returns how many bytes `operation` reads from a device, as opposed to the page cache.
    fn count_device_reads(operation: impl FnOnce()) -> usize {
        let read_counter = || -> Option<usize> {
            let text = fs::read_to_string("/proc/thread-self/io").ok()?;
            text.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
        };
        let before = read_counter();
        operation();
        read_counter().zip(before).map_or(0, |(after, before)| after - before)
    }

    #[test]
    fn a_read_error_is_no_torn_tail_although_the_marker_is_missing() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = Directory::new(temporary.path().into(), DatabaseId(1));
        // A directory opens, and then fails every read.
        fs::create_dir(directory.locate_segment(1)).unwrap();
        let start_position = Position::first_in(1).0;
        let mut manifest = LogManifest { start_position, ..LogManifest::default() };
        manifest.set_condition(LogDiskCondition::Intact);
        let storage = load_storage(directory, manifest).unwrap();
        assert_eq!(storage.manifest.get_contents().condition(), LogDiskCondition::Rebuilding);
    }

    /// After a failed fsync, the page cache can hold clean pages that the device does not have.
    #[test]
    fn loads_the_last_segment_from_the_device_although_it_is_cached() {
        // The default temporary directory may be in memory.
        let executable = std::env::current_exe().unwrap();
        let temporary = tempfile::tempdir_in(executable.parent().unwrap()).unwrap();
        let directory = Directory::new(temporary.path().into(), DatabaseId(1));
        let (start, path) = (Position::first_in(1), directory.locate_segment(1));
        let entry =
            Entry { index: 1, term: 1, data: vec![7; PAYLOAD_BYTES].into(), ..Entry::default() };
        let frame = EntryTable::new(Default::default(), start).append(entry, u32::MAX);
        let mut bytes = SEGMENT_FORMAT.encode_header(directory.database).to_vec();
        frame.encode_prefix(&mut bytes);
        directory.replace_file(&path, &[&bytes, &frame.entry.data]).unwrap();

        // This read also puts the clean pages back in the cache.
        rustix::fs::fadvise(File::open(&path).unwrap(), 0, None, rustix::fs::Advice::DontNeed)
            .unwrap();
        assert!(
            count_device_reads(|| drop(fs::read(&path))) >= PAYLOAD_BYTES,
            "the test needs /proc/thread-self/io, and a block device under {}",
            path.display()
        );
        let manifest = LogManifest { start_position: start.0, ..LogManifest::default() };
        let device_bytes = count_device_reads(|| {
            let storage = load_storage(directory, manifest).unwrap();
            assert_eq!(storage.table.read().get_last_index(), 1);
        });
        assert!(device_bytes >= PAYLOAD_BYTES, "device_bytes={device_bytes}");
    }
}
