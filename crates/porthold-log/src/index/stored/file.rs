//! A file of the index. It has no name, so it ends with the process, and no copy of the data
//! directory has it. Every read is verified against a checksum that is kept elsewhere.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use porthold_core::{Error, Result, compute_checksum};
use porthold_server::{BackgroundWriter, CacheProbe};

/// Some bytes of a file.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::index) struct FileRange {
    pub offset: u64,
    pub length: u64,
    pub checksum: u32,
}

#[derive(Debug)]
pub(in crate::index) struct IndexFile {
    pub file: File,
    pub length: u64,
    probe: CacheProbe,
    is_damaged: AtomicBool,
}

impl IndexFile {
    /// Unless `may_block`, it fails if the bytes are not in the page cache.
    ///
    /// Damage is [`Error::Unavailable`] too: [`Error::Corrupt`] would stop the node, whose log is intact.
    pub fn read_range(&self, range: FileRange, may_block: bool) -> Result<Vec<u8>> {
        let FileRange { offset, length, checksum } = range;
        let mut bytes = vec![0; length as usize];
        if may_block {
            self.file.read_exact_at(&mut bytes, offset).map_err(|error| {
                self.report_damage(format!("cannot read offset={offset}: {error}"))
            })?;
        } else if !self.probe.read_cached(&self.file, offset, &mut bytes) {
            return Err(Error::Unavailable("the index is not in memory".into()));
        }
        if compute_checksum(&bytes) != checksum {
            return Err(self.report_damage(format!("checksum mismatch at offset={offset}")));
        }
        Ok(bytes)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    fn report_damage(&self, reason: String) -> Error {
        if !self.is_damaged.swap(true, Relaxed) {
            tracing::warn!(reason, "an index file is damaged, so its records are indexed again");
        }
        Error::Unavailable(format!("an index file is damaged: {reason}"))
    }
}

pub(super) struct IndexFileWriter {
    writer: BackgroundWriter<File>,
    length: u64,
}

fn describe_write_error(error: io::Error) -> Error {
    Error::Unavailable(format!("cannot write an index file: {error}"))
}

impl IndexFileWriter {
    /// Creates a file on the file system of `directory`.
    pub fn create(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory).map_err(describe_write_error)?;
        Ok(Self { writer: BackgroundWriter::new(file), length: 0 })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<FileRange> {
        self.writer.write_all(bytes).map_err(describe_write_error)?;
        let offset = self.length;
        let length = bytes.len() as u64;
        self.length += length;
        Ok(FileRange { offset, length, checksum: compute_checksum(bytes) })
    }

    pub fn finish(mut self) -> Result<IndexFile> {
        self.writer.write_back().map_err(describe_write_error)?;
        let file = self.writer.into_inner();
        let probe = CacheProbe::new(&file, self.length);
        Ok(IndexFile { file, length: self.length, probe, is_damaged: AtomicBool::new(false) })
    }
}
