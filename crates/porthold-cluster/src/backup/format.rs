//! The backup file. All integers are little-endian.
//!
//! | Part | Encoding |
//! |---|---|
//! | Header | [`FileFormat`], with the source database |
//! | Manifest | `u64` LSN, `u64` page count, `u64` fill seed, `u8` flags (1: has a fill seed, 2: may omit changed pages), `u32` CRC-32C |
//! | Gaps | `u32` count, each earlier [`LsnGap`] as three `u64` LSNs, `u32` CRC-32C. Not in version 1 |
//! | Commit ids | Records of imported ids, by ascending LSN. Not in version 1 |
//! | Pages | Commit records that turn an unwritten database into the source. Discards come first |
//! | End | An empty commit record |
//!
//! Every record has a checksum, and its digest is its index. Versions 1 and 2 omit a changed page that
//! equals an unwritten one, and so does a backup of a database that was imported from such a file.
//! Version 2 has only the greatest time of the forgotten ids.

use std::io::{self, Read, Write};

use bytes::{Buf, BufMut};
use porthold_core::{
    CommitId, CommitIdBatch, CommitView, DatabaseId, Error, FileFormat, Lsn, LsnGap, LsnGaps,
    PageId, PageRange, Patch, Record, Result, compute_checksum, encode_commit, encode_imported_ids,
};

pub(super) const BACKUP_FORMAT: FileFormat = FileFormat { magic: *b"PHLDBKUP", version: 3 };
/// Keeps a restored record within the client port's limits on bytes and operations.
pub(super) const MAX_RECORD_PAGES: usize = 128;
const MAX_RECORD_BYTES: usize = 4 << 20;
/// More than a message of the log service can list.
const MAX_GAP_COUNT: u32 = 1 << 20;
const MANIFEST_BYTES: usize = 25;

/// What a backup says about its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// The source's identity.
    pub database: DatabaseId,
    /// The LSN that every page was read at.
    pub lsn: Lsn,
    /// The source's number of addressable pages.
    pub page_count: u64,
    /// The source's seed of unwritten pages.
    pub fill_seed: Option<u64>,
}

pub(super) struct BackupWriter<W> {
    output: W,
    record_count: u64,
}

impl<W: Write> BackupWriter<W> {
    pub(super) fn new(mut output: W, manifest: &Manifest, gaps: &LsnGaps) -> io::Result<Self> {
        let mut fields = Vec::new();
        for number in [manifest.lsn.0, manifest.page_count, manifest.fill_seed.unwrap_or(0)] {
            fields.put_u64_le(number);
        }
        let may_omit_pages = (Lsn(1)..=manifest.lsn).contains(&gaps.get_min_page_lsn());
        fields.put_u8(u8::from(manifest.fill_seed.is_some()) | u8::from(may_omit_pages) << 1);
        fields.put_u32_le(compute_checksum(&fields));
        output.write_all(&BACKUP_FORMAT.encode_header(manifest.database))?;
        output.write_all(&fields)?;
        let gap_count = gaps.as_slice().partition_point(|gap| gap.through_lsn < manifest.lsn);
        output.write_all(&encode_gaps(&gaps.as_slice()[..gap_count]))?;
        Ok(Self { output, record_count: 0 })
    }

    /// Appends a batch of commit ids. Every batch must precede the pages.
    pub(super) fn write_commit_ids(&mut self, batch: &CommitIdBatch) -> io::Result<()> {
        let mut record = Vec::new();
        encode_imported_ids(&mut record, self.record_count, batch);
        self.record_count += 1;
        self.output.write_all(&record)
    }

    /// Appends one record, which must not be empty unless it is the last.
    pub(super) fn write_record(
        &mut self,
        discards: &[PageRange],
        pages: &[(PageId, Patch)],
    ) -> io::Result<()> {
        let mut record = Vec::new();
        let pages = pages.iter().map(|(page, patch)| (*page, patch.view()));
        encode_commit(&mut record, CommitId::default(), self.record_count, discards, pages);
        self.record_count += 1;
        self.output.write_all(&record)
    }

    pub(super) fn finish(mut self) -> io::Result<()> {
        self.write_record(&[], &[])?;
        self.output.flush()
    }
}

pub(super) struct BackupReader<R> {
    input: R,
    pub(super) manifest: Manifest,
    /// The gaps that earlier restores left below the manifest's LSN.
    pub(super) gaps: Vec<LsnGap>,
    pub(super) has_commit_ids: bool,
    /// Whether a page that is in no record was never changed.
    pub(super) has_all_changed_pages: bool,
    /// The length of the records that were returned.
    pub(super) record_bytes: u64,
    record: Vec<u8>,
    record_count: u64,
}

fn read_bytes(input: &mut impl Read, buffer: &mut [u8]) -> Result<()> {
    input
        .read_exact(buffer)
        .map_err(|error| Error::Corrupt(format!("the file is truncated or unreadable: {error}")))
}

fn encode_gaps(gaps: &[LsnGap]) -> Vec<u8> {
    let mut fields = Vec::new();
    fields.put_u32_le(gaps.len() as u32);
    for gap in gaps {
        for Lsn(lsn) in [gap.after_lsn, gap.restored_lsn, gap.through_lsn] {
            fields.put_u64_le(lsn);
        }
    }
    fields.put_u32_le(compute_checksum(&fields));
    fields
}

fn read_gaps(input: &mut impl Read) -> Result<Vec<LsnGap>> {
    let (mut word, mut gaps) = ([0; 4], Vec::new());
    read_bytes(input, &mut word)?;
    let gap_count = u32::from_le_bytes(word);
    if gap_count > MAX_GAP_COUNT {
        return Err(Error::Corrupt(format!("gap_count={gap_count} exceeds {MAX_GAP_COUNT}")));
    }
    for _ in 0..gap_count {
        let mut fields = [[0; 8]; 3];
        read_bytes(input, fields.as_flattened_mut())?;
        let [after_lsn, restored_lsn, through_lsn] = fields.map(u64::from_le_bytes).map(Lsn);
        gaps.push(LsnGap { after_lsn, restored_lsn, through_lsn });
    }
    read_bytes(input, &mut word)?;
    if !encode_gaps(&gaps).ends_with(&word) {
        return Err(Error::Corrupt("gap checksum mismatch".into()));
    }
    Ok(gaps)
}

/// Returns whether `input` has a backup's magic number, or a backup's checksums after a damaged one.
pub(super) fn is_backup(mut input: impl Read) -> bool {
    let mut magic = [0; 8];
    input.read_exact(&mut magic).is_ok()
        && (magic == BACKUP_FORMAT.magic
            || BackupReader::new(Read::chain(&BACKUP_FORMAT.magic[..], input)).is_ok())
}

impl<R: Read> BackupReader<R> {
    pub(super) fn new(mut input: R) -> Result<Self> {
        let mut prefix = [0; FileFormat::HEADER_BYTES + MANIFEST_BYTES + 4];
        read_bytes(&mut input, &mut prefix)?;
        let format = BACKUP_FORMAT.select_version(&prefix);
        let database = format.decode_header(&prefix)?;
        let (mut fields, mut checksum) =
            prefix[FileFormat::HEADER_BYTES..].split_at(MANIFEST_BYTES);
        if compute_checksum(fields) != checksum.get_u32_le() {
            return Err(Error::Corrupt("manifest checksum mismatch".into()));
        }
        let [lsn, page_count, seed] = [(); 3].map(|()| fields.get_u64_le());
        let flags = fields.get_u8();
        let fill_seed = (flags & 1 != 0).then_some(seed);
        let manifest = Manifest { database, lsn: Lsn(lsn), page_count, fill_seed };
        let has_commit_ids = format.version > 1;
        Ok(Self {
            gaps: if has_commit_ids { read_gaps(&mut input)? } else { Vec::new() },
            has_commit_ids,
            has_all_changed_pages: format.version > 2 && flags & 2 == 0,
            input,
            manifest,
            record_bytes: 0,
            record: Vec::new(),
            record_count: 0,
        })
    }

    /// Returns the bytes of the last result of [`Self::read_record`].
    pub(super) fn take_record(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.record)
    }

    /// Returns the next verified record, or `None` at the end marker.
    pub(super) fn read_record(&mut self) -> Result<Option<CommitView<'_>>> {
        let mut length_bytes = [0; 4];
        read_bytes(&mut self.input, &mut length_bytes)?;
        self.record
            .resize((u32::from_le_bytes(length_bytes) as usize).clamp(4, MAX_RECORD_BYTES), 0);
        self.record[..4].copy_from_slice(&length_bytes);
        read_bytes(&mut self.input, &mut self.record[4..])?;
        let commit = match Record::decode(&self.record)?.0 {
            Record::Commit(commit) if commit.outcome.digest == self.record_count => commit,
            _ => return Err(Error::Corrupt(format!("record {} is missing", self.record_count))),
        };
        self.record_count += 1;
        if commit.changes(Lsn(0)).next().is_some() || commit.decode_imported_ids().is_some() {
            self.record_bytes += self.record.len() as u64;
            Ok(Some(commit))
        } else if self.input.read(&mut [0]).is_ok_and(|length| length == 0) {
            Ok(None)
        } else {
            Err(Error::Corrupt("bytes follow the end marker".into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use porthold_core::{CommitIdEntry, IdAgeSet, Outcome};

    use super::*;
    use crate::backup::difference::compute_difference;

    fn count_records(bytes: &[u8]) -> Result<(Manifest, usize)> {
        let (mut reader, mut record_count) = (BackupReader::new(bytes)?, 0);
        while reader.read_record()?.is_some() {
            record_count += 1;
        }
        Ok((reader.manifest, record_count))
    }

    #[test]
    fn detects_every_changed_byte_and_truncation() {
        let manifest =
            Manifest { database: DatabaseId(7), lsn: Lsn(9), page_count: 50, fill_seed: Some(0) };
        let mut bytes = Vec::new();
        let gaps = [LsnGap { after_lsn: Lsn(1), restored_lsn: Lsn(2), through_lsn: Lsn(3) }];
        let mut writer =
            BackupWriter::new(&mut bytes, &manifest, &LsnGaps::from_iter(gaps)).unwrap();
        let entries = vec![CommitIdEntry { outcome: Outcome::default(), lsn: Lsn(8) }];
        let forgotten_times = IdAgeSet::from_bounds(&[10, 20, 30, 30]);
        let ids = CommitIdBatch {
            through_lsn: Lsn(9),
            entries,
            forgotten_times,
            ..CommitIdBatch::default()
        };
        writer.write_commit_ids(&ids).unwrap();
        writer.write_record(&[PageRange { first: PageId(1), count: 2 }], &[]).unwrap();
        writer.write_record(&[], &[(PageId(3), compute_difference(&[0; 32], &[1; 32]))]).unwrap();
        writer.finish().unwrap();
        assert_eq!(count_records(&bytes), Ok((manifest, 3)));
        let mut reader = BackupReader::new(&bytes[..]).unwrap();
        assert_eq!(reader.gaps, gaps);
        assert_eq!(reader.read_record().unwrap().unwrap().decode_imported_ids(), Some(ids));
        for index in 0..bytes.len() {
            assert!(count_records(&bytes[..index]).is_err(), "truncated at {index}");
            bytes[index] ^= 1;
            assert!(count_records(&bytes).is_err(), "changed at {index}");
            bytes[index] ^= 1;
        }
        bytes.push(0);
        assert!(count_records(&bytes).is_err());
    }
}
