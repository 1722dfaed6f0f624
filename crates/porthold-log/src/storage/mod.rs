//! A node's disk: segment files of Raft entries, commit id files, and the manifest that names them.

mod commit_ids;
mod directory;
mod entry_reader;
mod entry_table;
mod frame;
mod load;
mod manifest;
mod read;
mod restart_record;
mod rows;
mod segment_files;
mod space_wait;
mod synced_marker;
mod verify;
mod writer;

use std::sync::atomic::AtomicBool;

use parking_lot::RwLock;
use porthold_core::{DatabaseId, Result};

pub(crate) use self::commit_ids::{
    EncodedEntry, describe_unfinished_import, list_files, read_commit_id_entries,
    read_commit_id_file, scan_commit_ids, scan_until_import, verify_commit_id_file,
    write_commit_id_file,
};
pub(crate) use self::directory::{Directory, describe_io};
pub(crate) use self::entry_reader::EntryReader;
pub(crate) use self::entry_table::EntryTable;
pub(crate) use self::frame::Position;
pub(crate) use self::load::{is_copy_unfinished, load_storage};
pub(crate) use self::manifest::{
    ManifestFile, PinnedSnapshot, create_damaged_manifest, read_manifest,
};
pub(crate) use self::read::{MIN_SHARED_BYTES, ReadPlan, join_payloads};
pub(crate) use self::restart_record::RestartRecord;
pub(crate) use self::segment_files::start_segment_threads;
pub(crate) use self::space_wait::SpaceWait;
pub(crate) use self::synced_marker::{raise_synced_marker, start_marker_thread};
pub(crate) use self::writer::{DiskWriter, WriteRequest};

/// Lock order: `manifest`, then `table`. No I/O is done under `table`.
pub(crate) struct Storage {
    pub directory: Directory,
    /// Whether the node started on a copy of its files, which may be old.
    pub is_copy: AtomicBool,
    /// The end of the valid frames that [`load_storage`] found.
    loaded_end: Position,
    pub manifest: ManifestFile,
    pub restart_record: RestartRecord,
    pub table: RwLock<EntryTable>,
}

/// Parses `bytes` as a log node's manifest or first segment, and returns the number of valid
/// entries. It is the entry point for fuzzing: no input may make it panic.
///
/// # Errors
///
/// If `bytes` is neither kind of file of `database`.
pub fn fuzz_file_parsers(bytes: &[u8], database: DatabaseId) -> Result<usize> {
    if manifest::parse_manifest(bytes, database).is_ok() {
        return Ok(0);
    }
    frame::SEGMENT_FORMAT.check_header(bytes, database)?;
    let start = Position::first_in(1);
    let mut table = EntryTable::new(Default::default(), start);
    load::load_frames(&mut table, start, bytes);
    Ok(table.get_last_index() as usize)
}
