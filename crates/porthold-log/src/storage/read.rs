//! Reads of entries and log bytes, from memory or from verified frames on disk.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use porthold_core::{Error, LogBatch, Lsn, Result};
use porthold_server::CacheProbe;
use raft::eraftpb::Entry;

use super::entry_table::Source;
use super::frame::parse_frame;
use super::{EntryTable, Position, Storage};

/// How much a scan reads at a time. It stays in the processor's cache.
const SCAN_BYTES: u64 = 1 << 20;

/// Concurrent reads of the same range share their buffer from this length, which only a single large
/// entry reaches. Otherwise each subscriber and peer would hold a copy of up to 1 GiB.
pub(crate) const MIN_SHARED_BYTES: u64 = 8 << 20;

/// The large buffers that are in use, with their files and ranges. It is locked during their reads.
static SHARED_BUFFERS: Mutex<Vec<BufferEntry>> = Mutex::new(Vec::new());
type BufferEntry = (Weak<File>, Range<Position>, Weak<Bytes>);

/// The default `segment_bytes`. Only a single large entry extends past it, and that part counts as uncached.
const PROBED_BYTES: u64 = 64 << 20;

/// An open segment.
pub(super) struct SegmentFile {
    pub file: Arc<File>,
    probe: CacheProbe,
}

impl SegmentFile {
    pub fn new(file: Arc<File>) -> Self {
        Self { probe: CacheProbe::new(&file, PROBED_BYTES), file }
    }

    /// Returns `length` bytes at `offset` if they are in the page cache. It starts no disk read.
    fn read_cached(&self, offset: u64, length: usize) -> Option<Bytes> {
        let mut buffer = vec![0; length];
        self.probe.read_cached(&self.file, offset, &mut buffer).then(|| buffer.into())
    }
}

struct SharedBuffer(Arc<Bytes>);

impl AsRef<[u8]> for SharedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Entries that were located under the table's lock, and are read without it.
pub(crate) struct ReadPlan {
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// The length of the interval, less any gap.
    pub payload_bytes: u64,
    sources: Vec<Source>,
}

impl ReadPlan {
    fn new(table: &EntryTable, indexes: Range<u64>) -> Self {
        let start_lsn = Lsn(table.get_end_lsn(indexes.start - 1));
        let end_lsn = Lsn(table.get_end_lsn(indexes.end - 1));
        let payload_bytes = table.count_payload_bytes(indexes.clone());
        let sources = indexes.map(|index| table.locate_payload(index)).collect();
        Self { start_lsn, end_lsn, payload_bytes, sources }
    }

    /// Returns the start of the first entry and the end of the last.
    pub fn get_interval(&self) -> (Lsn, Lsn) {
        (self.start_lsn, self.end_lsn)
    }

    /// Returns whether reading needs no I/O.
    pub fn is_in_memory(&self) -> bool {
        !matches!(self.sources.first(), Some(Source::Disk { .. }))
    }

    /// Returns the records of the entries as one batch.
    pub fn read_batch(self) -> Result<LogBatch> {
        Ok(LogBatch { start_lsn: self.start_lsn, bytes: join_payloads(self.read_payloads()?) })
    }

    /// Returns the records of each entry as a batch, with no copy to join them.
    pub fn read_batches(self) -> Result<Vec<LogBatch>> {
        let mut start_lsn = self.start_lsn;
        let create_batch = |bytes| {
            let batch = LogBatch { start_lsn, bytes };
            start_lsn = batch.end_lsn();
            batch
        };
        Ok(self.read_payloads()?.into_iter().map(create_batch).collect())
    }

    /// Returns the payload of each entry. Adjacent frames take one read.
    pub fn read_payloads(self) -> Result<Vec<Bytes>> {
        let are_adjacent = |left: &Source, right: &Source| match (left, right) {
            (Source::Disk { frame, .. }, Source::Disk { frame: next, .. }) => {
                frame.end == next.start
            }
            _ => false,
        };
        let mut payloads = Vec::with_capacity(self.sources.len());
        for group in self.sources.chunk_by(are_adjacent) {
            match (&group[0], &group[group.len() - 1]) {
                (Source::Disk { file, frame }, Source::Disk { frame: last, .. }) => {
                    read_frames(file, frame.start..last.end, &mut payloads)?;
                }
                (Source::Memory(payload), _) | (_, Source::Memory(payload)) => {
                    payloads.push(payload.clone());
                }
            }
        }
        Ok(payloads)
    }
}

/// Concatenates `payloads`. A single one is not copied.
pub(crate) fn join_payloads(mut payloads: Vec<Bytes>) -> Bytes {
    payloads.retain(|payload| !payload.is_empty());
    if payloads.len() == 1 { payloads.swap_remove(0) } else { payloads.concat().into() }
}

pub(super) fn read_range(file: &File, range: Range<Position>) -> Result<Bytes> {
    let mut buffer = vec![0; (range.end.0 - range.start.0) as usize];
    file.read_exact_at(&mut buffer, range.start.get_offset()).map_err(|error| {
        Error::Corrupt(format!("cannot read segment {}: {error}", range.start.get_segment()))
    })?;
    Ok(buffer.into())
}

/// As [`read_range`], but a large range is in memory only once.
fn read_shared_range(file: &Arc<File>, range: Range<Position>) -> Result<Bytes> {
    if range.end.0 - range.start.0 < MIN_SHARED_BYTES {
        return read_range(file, range);
    }
    let (mut entries, key) = (SHARED_BUFFERS.lock(), Arc::downgrade(file));
    entries.retain(|(_, _, buffer)| buffer.strong_count() > 0);
    let entry = entries.iter().find(|entry| entry.0.ptr_eq(&key) && entry.1 == range);
    let buffer = match entry.and_then(|(_, _, buffer)| buffer.upgrade()) {
        Some(buffer) => buffer,
        None => {
            let buffer = Arc::new(read_range(file, range.clone())?);
            entries.push((key, range, Arc::downgrade(&buffer)));
            buffer
        }
    };
    Ok(Bytes::from_owner(SharedBuffer(buffer)))
}

pub(super) fn describe_invalid_frame(position: Position) -> Error {
    let (segment, offset) = (position.get_segment(), position.get_offset());
    Error::Corrupt(format!("invalid frame in segment {segment} at offset {offset}"))
}

fn read_frames(file: &Arc<File>, range: Range<Position>, payloads: &mut Vec<Bytes>) -> Result<()> {
    let buffer = read_shared_range(file, range.clone())?;
    let mut offset = 0;
    while offset < buffer.len() {
        let position = Position(range.start.0 + offset as u64);
        let frame = parse_frame(&buffer[offset..], position)
            .ok_or_else(|| describe_invalid_frame(position))?;
        offset += super::frame::measure_frame(frame.effects, frame.payload) as usize;
        payloads.push(buffer.slice(offset - frame.payload.len()..offset));
    }
    Ok(())
}

impl Storage {
    /// Plans a read of committed entries, from the one that holds the byte at `offset`, within
    /// `max_bytes` unless that one is larger. Returns `None` at the end of the log.
    pub fn plan_log_read(&self, offset: Lsn, max_bytes: u64) -> Result<Option<ReadPlan>> {
        let table = self.table.read();
        Ok(table.find_committed_index(offset)?.map(|first| {
            let end = table.limit_range(first..table.get_committed().index + 1, max_bytes);
            ReadPlan::new(&table, first..end)
        }))
    }

    /// As [`Self::plan_log_read`], for an `offset` that is known to be committed.
    pub fn plan_committed_read(&self, offset: Lsn, max_bytes: u64) -> Result<ReadPlan> {
        let plan = self.plan_log_read(offset, max_bytes)?;
        plan.ok_or_else(|| Error::Unavailable(format!("lsn={offset} is the end")))
    }

    /// Plans a read of `entries`, as [`EntryTable::describe_entry`] returned them. Returns `None`
    /// if they were truncated or replaced since.
    pub fn plan_entry_read(&self, entries: &[Entry]) -> Option<ReadPlan> {
        let (first, last) = (entries.first()?, entries.last()?);
        let table = self.table.read();
        // Raft's log matching: if the last entry is unchanged, so is every earlier one.
        (first.index > table.get_checkpoint().index && table.find_term(last.index)? == last.term)
            .then(|| ReadPlan::new(&table, first.index..last.index + 1))
    }

    /// Visits the committed entries from the one that holds the byte at `offset` to the one that
    /// reaches `through_lsn`, and perhaps some more. It may block.
    pub fn scan_log(
        &self,
        mut offset: Lsn,
        through_lsn: Lsn,
        mut visit: impl FnMut(LogBatch) -> Result<()>,
    ) -> Result<()> {
        while offset < through_lsn {
            let plan =
                self.plan_committed_read(offset, SCAN_BYTES.min(through_lsn.0 - offset.0))?;
            offset = plan.end_lsn;
            plan.read_batches()?.into_iter().try_for_each(&mut visit)?;
        }
        Ok(())
    }

    /// Returns where the committed byte at `offset` is stored, or is about to be. That never changes.
    pub fn locate_byte(&self, offset: Lsn) -> Result<Position> {
        let table = self.table.read();
        let index = table.find_committed_index(offset)?.expect("the byte is committed");
        Ok(Position(table.get_frame_end(index).0 - (table.get_end_lsn(index) - offset.0)))
    }

    /// Reads `length` bytes at `start`, in the committed record that ends at `lsn`. The caller
    /// verifies them. Unless `may_block`, bytes that need the disk are [`Error::Unavailable`].
    pub fn read_slice(
        &self,
        lsn: Lsn,
        start: Position,
        length: usize,
        may_block: bool,
    ) -> Result<Bytes> {
        let table = self.table.read();
        let horizon = Lsn(table.get_checkpoint().end_lsn);
        if lsn <= horizon {
            return Err(Error::TooOld { lsn: Lsn(lsn.0 - 1), horizon });
        } else if lsn.0 > table.get_tail_start_lsn() {
            let index = table.find_committed_index(Lsn(lsn.0 - 1))?.expect("it is committed");
            let Source::Memory(payload) = table.locate_payload(index) else {
                unreachable!("lsn={lsn} is in the tail")
            };
            let offset = payload.len() - (table.get_frame_end(index).0 - start.0) as usize;
            return Ok(payload.slice(offset..offset + length));
        }
        let segment = table.get_segment_file(start.get_segment());
        drop(table);
        if may_block {
            return read_range(&segment.file, start..Position(start.0 + length as u64));
        }
        segment
            .read_cached(start.get_offset(), length)
            .ok_or_else(|| Error::Unavailable(format!("lsn={lsn} is not in memory")))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::fs::{Advice, fadvise};

    use super::*;

    #[test]
    fn a_probe_of_an_uncached_segment_starts_no_read() {
        // A tmpfs cannot evict a file, so it is beside the test program.
        let program = std::env::current_exe().unwrap();
        let file = Arc::new(tempfile::tempfile_in(program.parent().unwrap()).unwrap());
        let segment = SegmentFile::new(file.clone());
        file.write_all_at(&[7; 1 << 16], 0).unwrap();
        assert_eq!(segment.read_cached(5000, 100).unwrap(), [7; 100][..]);
        file.sync_all().unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();

        for _ in 0..20 {
            assert_eq!(segment.read_cached(5000, 100), None);
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn readers_of_one_large_range_share_a_buffer() {
        let files = [(); 2].map(|()| Arc::new(tempfile::tempfile().unwrap()));
        files.iter().for_each(|file| file.set_len(MIN_SHARED_BYTES + 1).unwrap());
        let buffers = [(0, 0), (0, 0), (0, 1), (1, 0)].map(|(index, start)| {
            let range = Position(start)..Position(start + MIN_SHARED_BYTES);
            read_shared_range(&files[index], range).unwrap()
        });
        let is_shared = buffers.each_ref().map(|buffer| buffer.as_ptr() == buffers[0].as_ptr());
        assert_eq!(is_shared, [true, true, false, false]);
    }
}
