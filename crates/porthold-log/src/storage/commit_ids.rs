//! Commit id files, which outlive the records that they were taken from.
//!
//! Format: a file header, then encoded entries. The manifest holds their checksum and interval.

use bytes::Bytes;
use porthold_core::{
    CommitIdBatch, CommitIdEntry, Error, FileFormat, Lsn, Record, Result, compute_checksum,
};
use porthold_net::retry_open;
use porthold_protocol::wire::{LogCommitIdFile, LogCommitIdFileKind, LogSnapshot};

use super::directory::describe_io;
use super::{Directory, Storage};

const COMMIT_ID_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGIDS", version: 2 };
/// The length of an entry in version 1, in which every id is undated and has committed.
const SHORT_ENTRY_BYTES: usize = 32;

/// An encoded [`CommitIdEntry`]. Entries sort by id.
pub(crate) type EncodedEntry = [u8; CommitIdEntry::BYTES];

/// Returns every commit id file of `snapshot`.
pub(crate) fn list_files(snapshot: &LogSnapshot) -> impl Iterator<Item = &LogCommitIdFile> {
    let dated_files = snapshot.dated_ids.iter().flat_map(|dated_ids| &dated_ids.files);
    let files = snapshot.commit_id_files.iter().chain(&snapshot.archive_files);
    files.chain(&snapshot.age_files).chain(dated_files)
}

/// Returns the error of a request for commit ids while imported ones are not all in files.
pub(crate) fn describe_unfinished_import() -> Error {
    Error::Unavailable("the commit ids of an import are not all recorded".into())
}

/// Visits each outcome from the record boundary `after_lsn` through `through_lsn`. Imported ids are
/// served only from files, so a record of them is [`Error::Unavailable`].
pub(crate) fn scan_commit_ids(
    storage: &Storage,
    after_lsn: Lsn,
    through_lsn: Lsn,
    visit: impl FnMut(CommitIdEntry),
) -> Result<()> {
    let import = scan_until_import(storage, after_lsn, through_lsn, visit)?;
    import.map_or(Ok(()), |_| Err(describe_unfinished_import()))
}

/// As [`scan_commit_ids`], but stops at a record of imported ids, and returns its LSN and batch.
pub(crate) fn scan_until_import(
    storage: &Storage,
    after_lsn: Lsn,
    through_lsn: Lsn,
    mut visit: impl FnMut(CommitIdEntry),
) -> Result<Option<(Lsn, CommitIdBatch)>> {
    let mut import = None;
    let scan = storage.scan_log(after_lsn, through_lsn, |batch| {
        for record in batch.records() {
            if let (lsn, Record::Commit(commit)) = record?
                && after_lsn < lsn
                && lsn <= through_lsn
            {
                if let Some(ids) = commit.decode_imported_ids() {
                    import = Some((lsn, ids));
                    return Err(describe_unfinished_import());
                }
                visit(CommitIdEntry { outcome: commit.outcome, lsn });
            }
        }
        Ok(())
    });
    if import.is_some() { Ok(import) } else { scan.map(|()| None) }
}

/// Durably writes `entries`, and returns `file` with their count and checksum.
pub(crate) fn write_commit_id_file(
    directory: &Directory,
    file: LogCommitIdFile,
    entries: &[EncodedEntry],
) -> Result<LogCommitIdFile> {
    let (entry_count, entries) = (entries.len() as u64, entries.as_flattened());
    let file = LogCommitIdFile { entry_count, checksum: compute_checksum(entries), ..file };
    let header = COMMIT_ID_FORMAT.encode_header(directory.database);
    directory.write_commit_ids(&file, &[&header, entries])?;
    Ok(file)
}

/// Checks that `bytes` are the whole of `file`.
pub(crate) fn verify_commit_id_file(
    directory: &Directory,
    file: &LogCommitIdFile,
    bytes: &[u8],
) -> Result<()> {
    COMMIT_ID_FORMAT.select_version(bytes).check_header(bytes, directory.database)?;
    if compute_checksum(&bytes[FileFormat::HEADER_BYTES..]) != file.checksum {
        let path = directory.locate_commit_ids(file);
        return Err(Error::Corrupt(format!("checksum mismatch in {}", path.display())));
    }
    Ok(())
}

/// Returns the whole of `file`, verified.
pub(crate) fn read_commit_id_file(directory: &Directory, file: &LogCommitIdFile) -> Result<Bytes> {
    let path = directory.locate_commit_ids(file);
    let bytes = retry_open(|| std::fs::read(&path)).map_err(describe_io("read", &path))?;
    verify_commit_id_file(directory, file, &bytes)?;
    Ok(bytes.into())
}

/// Returns the verified entries of `file`, in the current encoding.
pub(crate) fn read_commit_id_entries(
    directory: &Directory,
    file: &LogCommitIdFile,
) -> Result<Bytes> {
    let entries = read_commit_id_file(directory, file)?.slice(FileFormat::HEADER_BYTES..);
    if file.kind() != LogCommitIdFileKind::RecentShort {
        return Ok(entries);
    }
    let extension = [0; CommitIdEntry::BYTES - SHORT_ENTRY_BYTES];
    Ok(entries
        .chunks(SHORT_ENTRY_BYTES)
        .flat_map(|entry| entry.iter().chain(&extension))
        .copied()
        .collect())
}
