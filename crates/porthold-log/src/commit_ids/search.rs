//! Finds undated and dated ids: in their files through an index in memory, and past those in the log.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use porthold_core::{
    BloomFilter, CommitId, CommitIdEntry, Error, FileFormat, Lsn, Result, compute_checksum,
};
use porthold_protocol::log_codec::decode_commit_id_entries;
use porthold_protocol::wire::{LogCommitIdFile, LogInterval};

use crate::shared::Shared;
use crate::storage::{Directory, Storage, describe_io, read_commit_id_entries, scan_commit_ids};

const BLOCK_BYTES: usize = 100 * CommitIdEntry::BYTES;

/// The index of one archive file: about 3 bytes for each entry.
struct FileIndex {
    file: LogCommitIdFile,
    filter: BloomFilter,
    /// The first id and the checksum of each block.
    blocks: Vec<([u8; 16], u32)>,
}

fn extract_key(id: CommitId) -> u64 {
    u128::from_le_bytes(id.0) as u64
}

impl FileIndex {
    fn load(directory: &Directory, file: LogCommitIdFile) -> Result<Self> {
        let entries = read_commit_id_entries(directory, &file)?;
        // A search probes every file, so each has fewer false positives than by default.
        let mut filter = BloomFilter::with_capacity(file.entry_count * 3 / 2);
        decode_commit_id_entries(&entries)
            .for_each(|entry| filter.insert(extract_key(entry.outcome.id)));
        let describe_block = |block: &[u8]| {
            (*block.first_chunk().expect("a block has an entry"), compute_checksum(block))
        };
        Ok(Self { file, filter, blocks: entries.chunks(BLOCK_BYTES).map(describe_block).collect() })
    }

    fn find_entry(&self, directory: &Directory, id: CommitId) -> Result<Option<CommitIdEntry>> {
        let Some(index) = self.blocks.partition_point(|(first, _)| *first <= id.0).checked_sub(1)
        else {
            return Ok(None);
        };
        let (offset, mut buffer) = (index * BLOCK_BYTES, [0; BLOCK_BYTES]);
        let block = &mut buffer
            [..BLOCK_BYTES.min(self.file.entry_count as usize * CommitIdEntry::BYTES - offset)];
        // If a merge has removed the file, the client asks again.
        let path = directory.locate_commit_ids(&self.file);
        let file =
            porthold_net::retry_open(|| File::open(&path)).map_err(describe_io("open", &path))?;
        let outcome = file.read_exact_at(block, (FileFormat::HEADER_BYTES + offset) as u64);
        if outcome.is_err() || compute_checksum(block) != self.blocks[index].1 {
            return Err(Error::Corrupt(format!("cannot read block {index} of {}", path.display())));
        }
        Ok(decode_commit_id_entries(block).find(|entry| entry.outcome.id == id))
    }
}

/// The indexes of sorted files, and the interval that they cover. Empty until they are loaded.
#[derive(Default)]
pub(crate) struct ArchiveIndex(Mutex<Option<Arc<LoadedFiles>>>);

#[derive(Default)]
struct LoadedFiles {
    /// Oldest first.
    indexes: Vec<Arc<FileIndex>>,
    interval: LogInterval,
}

impl ArchiveIndex {
    /// Makes this the index of `files`, which cover `interval`, reading only those that are new.
    pub(super) fn load_files(
        &self,
        directory: &Directory,
        files: &[LogCommitIdFile],
        interval: LogInterval,
    ) -> Result<()> {
        let loaded = self.0.lock().clone().unwrap_or_default();
        let load_file = |file: &LogCommitIdFile| {
            let position =
                loaded.indexes.partition_point(|index| index.file.through_lsn < file.through_lsn);
            match loaded.indexes.get(position).filter(|index| index.file == *file) {
                Some(index) => Ok(index.clone()),
                None => FileIndex::load(directory, *file).map(Arc::new),
            }
        };
        let indexes = files.iter().map(load_file).collect::<Result<_>>()?;
        *self.0.lock() = Some(Arc::new(LoadedFiles { indexes, interval }));
        Ok(())
    }
}

/// Returns the entries of those `ids` that `archive_index` or the log after it has, and the interval
/// that the search covered, which reaches the committed `through_lsn`. It may block.
pub(crate) fn search_commit_ids(
    shared: &Shared,
    storage: &Storage,
    archive_index: &ArchiveIndex,
    ids: &[CommitId],
    through_lsn: Lsn,
) -> Result<(Vec<CommitIdEntry>, LogInterval)> {
    let describe_loading =
        || Error::Unavailable(format!("{} is loading its commit ids", shared.name));
    let loaded = archive_index.0.lock().clone().ok_or_else(describe_loading)?;
    let archived_lsn = Lsn(loaded.interval.through_lsn);
    let mut entries = Vec::new();
    for index in &loaded.indexes {
        for &id in ids.iter().filter(|id| index.filter.may_contain(extract_key(**id))) {
            entries.extend(index.find_entry(&storage.directory, id)?);
        }
    }
    if through_lsn <= archived_lsn {
        return Ok((entries, loaded.interval.clone()));
    }
    // Only a primary that remembers few ids asks for so recent an LSN.
    let (ids, end_lsn) =
        (HashSet::<_>::from_iter(ids), Lsn(storage.table.read().get_committed().end_lsn));
    let scan = scan_commit_ids(storage, archived_lsn, end_lsn, |entry| {
        entries.extend(ids.contains(&entry.outcome.id).then_some(entry));
    });
    match scan {
        // Truncation has overtaken the index that was read.
        Err(Error::TooOld { .. }) => Err(describe_loading()),
        Err(error) => Err(error),
        Ok(()) => Ok((entries, LogInterval { through_lsn: end_lsn.0, ..loaded.interval.clone() })),
    }
}
