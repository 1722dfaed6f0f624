//! Reads one committed entry in parts, so that a slow subscriber never keeps it in memory.

use std::fs::File;
use std::ops::Range;

use bytes::Bytes;
use porthold_core::{Lsn, Result, RunningChecksum};

use super::entry_table::Source;
use super::frame::is_frame_intact;
use super::read::{describe_invalid_frame, read_range};
use super::{Position, ReadPlan, Storage};

/// The progress through the payload of one entry, which may leave memory between two parts.
pub(crate) struct EntryReader {
    start_lsn: Lsn,
    payload_bytes: usize,
    offset: usize,
    /// Of the payload before `offset`.
    checksum: RunningChecksum,
}

impl EntryReader {
    /// `plan` must have exactly one entry.
    pub fn new(plan: &ReadPlan) -> Self {
        Self {
            start_lsn: plan.get_interval().0,
            payload_bytes: plan.payload_bytes as usize,
            offset: 0,
            checksum: RunningChecksum::default(),
        }
    }

    pub fn count_remaining_bytes(&self) -> usize {
        self.payload_bytes - self.offset
    }

    /// Returns a copy of the next part, or `None` if the entry is only on disk.
    pub fn read_memory_part(
        &mut self,
        storage: &Storage,
        max_bytes: usize,
    ) -> Result<Option<Bytes>> {
        let Source::Memory(payload) = self.locate_payload(storage)? else { return Ok(None) };
        let length = max_bytes.min(self.count_remaining_bytes());
        let part = Bytes::copy_from_slice(&payload[self.offset..][..length]);
        self.advance_offset(&part);
        Ok(Some(part))
    }

    /// Returns the next part after [`Self::read_memory_part`] has returned `None`. It may block.
    ///
    /// The last part is an error if any was corrupt, so the caller must use only a whole payload.
    pub fn read_disk_part(&mut self, storage: &Storage, max_bytes: usize) -> Result<Bytes> {
        let Source::Disk { file, frame } = self.locate_payload(storage)? else {
            unreachable!("an entry never returns to memory")
        };
        self.read_frame_part(&file, frame, max_bytes)
    }

    fn read_frame_part(
        &mut self,
        file: &File,
        frame: Range<Position>,
        max_bytes: usize,
    ) -> Result<Bytes> {
        let payload_start = frame.end.0 - self.payload_bytes as u64;
        let start = payload_start + self.offset as u64;
        let end = frame.end.0.min(start + max_bytes as u64);
        let part = read_range(file, Position(start)..Position(end))?;
        self.advance_offset(&part);
        if self.count_remaining_bytes() == 0 {
            let prefix = read_range(file, frame.start..Position(payload_start))?;
            if !is_frame_intact(&prefix, frame.start, self.payload_bytes, self.checksum.get_value())
            {
                return Err(describe_invalid_frame(frame.start));
            }
        }
        Ok(part)
    }

    fn locate_payload(&self, storage: &Storage) -> Result<Source> {
        let table = storage.table.read();
        let index = table.find_committed_index(self.start_lsn)?.expect("the entry is committed");
        Ok(table.locate_payload(index))
    }

    fn advance_offset(&mut self, part: &[u8]) {
        self.offset += part.len();
        self.checksum.add_bytes(part);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use porthold_core::Error;
    use raft::eraftpb::Entry;

    use super::super::frame::Frame;
    use super::*;

    fn read_in_parts(frame_bytes: &[u8], payload_bytes: usize) -> Result<Vec<u8>> {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(frame_bytes, 0).unwrap();
        let checksum = RunningChecksum::default();
        let mut reader = EntryReader { start_lsn: Lsn(0), payload_bytes, offset: 0, checksum };
        let mut payload = Vec::new();
        while reader.count_remaining_bytes() > 0 {
            let frame = Position(0)..Position(frame_bytes.len() as u64);
            payload.extend(reader.read_frame_part(&file, frame, 7)?);
        }
        Ok(payload)
    }

    #[test]
    fn corrupt_byte_anywhere_in_the_frame_fails_the_read() {
        let payload = Vec::from_iter(0..100);
        let entry =
            Entry { context: vec![1; 5].into(), data: payload.clone().into(), ..Entry::default() };
        let mut frame_bytes = Vec::new();
        Frame { position: Position(0), previous_term: 0, entry }.encode_prefix(&mut frame_bytes);
        frame_bytes.extend(&payload);
        assert_eq!(read_in_parts(&frame_bytes, payload.len()).unwrap(), payload);

        for offset in 0..frame_bytes.len() {
            let mut corrupt_bytes = frame_bytes.clone();
            corrupt_bytes[offset] ^= 1;
            let outcome = read_in_parts(&corrupt_bytes, payload.len());
            assert!(matches!(outcome, Err(Error::Corrupt(_))), "{offset}: {outcome:?}");
        }
    }
}
