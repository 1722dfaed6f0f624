//! Commit id files, which outlive the records that they were taken from.
//!
//! Format: a file header, then 32-byte entries. The manifest holds their checksum and interval.

use bytes::Bytes;
use porthold_core::{CommitIdEntry, Error, FileFormat, Lsn, Record, Result, compute_checksum};
use porthold_rpc::log_codec::{COMMIT_ID_ENTRY_BYTES, encode_commit_id_entry};
use porthold_rpc::wire::LogCommitIdFile;

use super::directory::describe_io;
use super::{Directory, Storage};

const COMMIT_ID_FORMAT: FileFormat = FileFormat { magic: *b"PHLOGIDS", version: 1 };

/// Appends an entry for each commit from the record boundary `after_lsn` through `through_lsn`.
pub(crate) fn collect_commit_ids(
    storage: &Storage,
    after_lsn: Lsn,
    through_lsn: Lsn,
    output: &mut Vec<u8>,
) -> Result<()> {
    storage.scan_log(after_lsn, through_lsn, |batch| {
        for record in batch.records() {
            if let (lsn, Record::Commit(commit)) = record?
                && lsn <= through_lsn
            {
                let entry = CommitIdEntry { id: commit.id, digest: commit.digest, lsn };
                encode_commit_id_entry(output, entry);
            }
        }
        Ok(())
    })
}

/// Durably writes the `entries` of `(after_lsn, through_lsn]`. Call it within a manifest update.
pub(crate) fn write_commit_id_file(
    directory: &Directory,
    after_lsn: u64,
    through_lsn: u64,
    entries: &[u8],
) -> Result<LogCommitIdFile> {
    let entry_count = (entries.len() / COMMIT_ID_ENTRY_BYTES) as u64;
    let checksum = compute_checksum(entries);
    let file = LogCommitIdFile { after_lsn, through_lsn, entry_count, checksum };
    let header = COMMIT_ID_FORMAT.encode_header(directory.database);
    directory.replace_file(&directory.locate_commit_ids(&file), &[&header, entries])?;
    Ok(file)
}

/// Returns the verified entries of `file`.
pub(crate) fn read_commit_id_file(directory: &Directory, file: &LogCommitIdFile) -> Result<Bytes> {
    let path = directory.locate_commit_ids(file);
    let mut bytes = Bytes::from(std::fs::read(&path).map_err(describe_io("read", &path))?);
    COMMIT_ID_FORMAT.check_header(&bytes, directory.database)?;
    let entries = bytes.split_off(FileFormat::HEADER_BYTES);
    if compute_checksum(&entries) != file.checksum {
        return Err(Error::Corrupt(format!("checksum mismatch in {}", path.display())));
    }
    Ok(entries)
}
