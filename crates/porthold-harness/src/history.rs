//! The record of what clients sent and were told, kept on disk until the checker reads it.
//!
//! A file is a header and a sequence of blocks. A block is a `u32` length, a `u32` checksum and
//! Postcard-encoded records. Times are microseconds since the run was created, except
//! `scheduled_us`, which is on the scenario's clock.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use porthold_core::{DatabaseId, FileFormat, compute_checksum};
use porthold_server::BackgroundWriter;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tempfile::NamedTempFile;

use crate::layout::CommitNumber;
use crate::request::QueryClass;

const FORMAT: FileFormat = FileFormat { magic: *b"PHBENCHH", version: 1 };
const BLOCK_BYTES: usize = 256 << 10;
/// Blocks that may wait for the disk before load threads block: 128 MiB.
const MAX_QUEUED_BLOCKS: usize = 512;

/// Why a request failed: the first word of the error reply, or what the client observed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Failure {
    Timeout,
    Overloaded,
    Loading,
    #[serde(rename = "TOOOLD")]
    TooOld,
    Conflict,
    #[serde(rename = "READONLY")]
    ReadOnly,
    Unknown,
    #[serde(rename = "NOAUTH")]
    NoAuth,
    Err,
    /// No reply arrived by the deadline.
    ClientTimeout,
    /// The connection was lost, or there was none.
    Disconnected,
}

/// The schedule and outcome of a query or commit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    pub scheduled_us: u64,
    /// How long after its scheduled time the load thread started the request.
    pub lateness_us: u64,
    /// From the scheduled time to success or failure, without the waits that a trace asked for.
    pub latency_us: u64,
    /// When the last reply arrived.
    pub finished_us: u64,
    pub failure: Option<Failure>,
}

/// One slice of a read's reply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SliceRecord {
    pub page: u64,
    pub is_whole_page: bool,
    pub page_lsn: u64,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    /// The lowest byte of the page's counter, which tells a lost commit from a repeated one.
    pub counter: u8,
}

impl SliceRecord {
    pub fn new(page: u64, is_whole_page: bool) -> Self {
        Self { page, is_whole_page, page_lsn: 0, checksum: 0, counter: 0 }
    }

    pub fn set_answer(&mut self, page_lsn: u64, bytes: &[u8]) {
        self.page_lsn = page_lsn;
        self.checksum = compute_checksum(bytes);
        self.counter = bytes[0];
    }
}

/// What the client knew when it sent a query's first step. The reply's LSN must cover all of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LowerBounds {
    /// The session's token.
    pub session_lsn: u64,
    /// The highest LSN at which the same compute had answered a first step, to any session.
    pub compute_lsn: u64,
    /// For `LATEST`, the highest LSN of an acknowledged commit. Otherwise 0.
    pub acknowledged_lsn: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryRecord {
    pub timing: Timing,
    pub class: QueryClass,
    /// The compute that was sent the first step, or else the query's target.
    pub compute_index: u16,
    /// When the first step was sent.
    pub sent_us: u64,
    pub bounds: LowerBounds,
    /// The LSN of the first step's reply.
    pub lsn: Option<u64>,
    /// Describes a reply that had the wrong shape, or another LSN than the one requested by `AT`.
    pub protocol_violation: Option<String>,
    /// The slices of every answered step, also if a later step failed.
    pub slices: SmallVec<[SliceRecord; 8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitOutcome {
    /// Acknowledged, possibly only after the commit had been counted as failed.
    Committed { lsn: u64 },
    /// Every attempt got an error that means it did not commit.
    Rejected,
    /// An attempt's outcome is open, and resending never settled it.
    Unsettled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitRecord {
    pub timing: Timing,
    pub number: CommitNumber,
    pub outcome: CommitOutcome,
    /// The highest LSN that the client had seen before the first attempt.
    pub since_lsn: u64,
    /// The LSN in a reply that the client pretended to lose.
    pub discarded_lsn: Option<u64>,
    /// Distinct pages in ascending order.
    pub pages: SmallVec<[u64; 4]>,
}

/// A history file that is open for appending.
pub struct HistoryFile {
    /// The kernel would write back 30 s of blocks at once, and stall a log node on the same disk.
    file: BackgroundWriter<File>,
    error_context: String,
}

impl HistoryFile {
    pub fn create(path: &Path, database: DatabaseId) -> Result<Self> {
        let error_context = format!("cannot write the history file {}", path.display());
        let mut file = File::create_new(path).context(error_context.clone())?;
        file.write_all(&FORMAT.encode_header(database)).context(error_context.clone())?;
        Ok(Self { file: BackgroundWriter::new(file), error_context })
    }

    pub fn append_block(&mut self, block: &[u8]) -> Result<()> {
        let header = [u32::try_from(block.len())?, compute_checksum(block)].map(u32::to_le_bytes);
        (self.file.write_all(header.as_flattened()).and_then(|()| self.file.write_all(block)))
            .and_then(|()| self.file.write_back())
            .with_context(|| self.error_context.clone())
    }
}

enum WriterInput {
    Block(Vec<u8>),
    Callback(Box<dyn FnOnce() + Send>),
}

/// A history being written by a background thread, so that no load thread waits for the disk.
pub struct HistoryWriter<T> {
    sender: SyncSender<WriterInput>,
    thread: JoinHandle<Result<()>>,
    record_type: PhantomData<T>,
}

impl<T> HistoryWriter<T> {
    pub fn create(path: &Path, database: DatabaseId) -> Result<Self> {
        let mut file = HistoryFile::create(path, database)?;
        Ok(Self::forward_blocks(move |block| file.append_block(&block)))
    }

    /// Creates a writer that passes each block to `store_block`.
    pub fn forward_blocks(
        mut store_block: impl FnMut(Vec<u8>) -> Result<()> + Send + 'static,
    ) -> Self {
        let (sender, receiver) = sync_channel(MAX_QUEUED_BLOCKS);
        let thread = std::thread::spawn(move || {
            for input in receiver {
                match input {
                    WriterInput::Block(block) => store_block(block)?,
                    WriterInput::Callback(callback) => callback(),
                }
            }
            Ok(())
        });
        Self { sender, thread, record_type: PhantomData }
    }

    pub fn create_recorder(&self) -> Recorder<T> {
        Recorder { sender: self.sender.clone(), block: Vec::new(), record_type: PhantomData }
    }

    /// Runs `callback` after the blocks that are queued. It drops `callback` if the queue is full.
    pub fn try_queue_callback(&self, callback: impl FnOnce() + Send + 'static) {
        let _ = self.sender.try_send(WriterInput::Callback(Box::new(callback)));
    }

    /// Waits until every recorder is dropped and its records are written.
    pub fn finish(self) -> Result<()> {
        drop(self.sender);
        self.thread.join().expect("the history thread panicked")
    }
}

/// One thread's buffer in front of a [`HistoryWriter`]. Dropping it flushes it.
pub struct Recorder<T> {
    sender: SyncSender<WriterInput>,
    block: Vec<u8>,
    record_type: PhantomData<T>,
}

impl<T: Serialize> Recorder<T> {
    pub fn append_record(&mut self, record: &T) {
        encode_record(record, &mut self.block);
        if self.block.len() >= BLOCK_BYTES {
            self.flush_block();
        }
    }
}

impl<T> Recorder<T> {
    /// Appends whole records from [`encode_record`].
    pub fn append_encoded_records(&mut self, records: &[u8]) {
        self.block.extend_from_slice(records);
        if self.block.len() >= BLOCK_BYTES {
            self.flush_block();
        }
    }

    pub fn flush_block(&mut self) {
        if self.block.is_empty() {
            return;
        }
        // Sending fails only after a write error, which `HistoryWriter::finish` reports.
        let _ = self.sender.send(WriterInput::Block(self.block.clone()));
        self.block.clear();
    }
}

impl<T> Drop for Recorder<T> {
    fn drop(&mut self) {
        self.flush_block();
    }
}

/// Returns a temporary file with the blocks of every history in `paths`.
pub fn concatenate_histories(paths: &[PathBuf], database: DatabaseId) -> Result<NamedTempFile> {
    let mut output = NamedTempFile::with_prefix("porthold-bench-")?;
    output.write_all(&FORMAT.encode_header(database))?;
    for path in paths {
        let result = open_file(path, database)
            .and_then(|mut reader| Ok(std::io::copy(&mut reader, output.as_file_mut())?));
        result.with_context(|| {
            format!("cannot copy {} to {}", path.display(), output.path().display())
        })?;
    }
    Ok(output)
}

/// Returns a reader at the first block.
fn open_file(path: &Path, database: DatabaseId) -> Result<BufReader<File>> {
    let mut reader = BufReader::new(File::open(path)?);
    let mut header = [0; FileFormat::HEADER_BYTES];
    reader.read_exact(&mut header)?;
    FORMAT.check_header(&header, database)?;
    Ok(reader)
}

/// Calls `process_block` with the records of every block in `paths`, in parallel and in any order.
pub fn read_history<T: DeserializeOwned>(
    paths: &[PathBuf],
    database: DatabaseId,
    process_block: impl Fn(Vec<T>) + Sync,
) -> Result<()> {
    paths.iter().try_for_each(|path| {
        read_file(path, database, &process_block)
            .with_context(|| format!("cannot read the history file {}", path.display()))
    })
}

fn read_file<T: DeserializeOwned>(
    path: &Path,
    database: DatabaseId,
    process_block: &(impl Fn(Vec<T>) + Sync),
) -> Result<()> {
    let mut reader = open_file(path, database)?;
    std::iter::from_fn(|| read_block(&mut reader).transpose()).par_bridge().try_for_each(|block| {
        process_block(decode_block(&block?)?);
        Ok(())
    })
}

pub fn encode_block<T: Serialize>(records: &[T]) -> Vec<u8> {
    let mut block = Vec::new();
    records.iter().for_each(|record| encode_record(record, &mut block));
    block
}

pub fn encode_record(record: &impl Serialize, block: &mut Vec<u8>) {
    postcard::to_io(record, block).expect("writing to a Vec cannot fail");
}

pub fn decode_block<T: DeserializeOwned>(mut block: &[u8]) -> Result<Vec<T>> {
    let mut records = Vec::new();
    while !block.is_empty() {
        let record;
        (record, block) = postcard::take_from_bytes(block)?;
        records.push(record);
    }
    Ok(records)
}

fn read_block(reader: &mut impl BufRead) -> Result<Option<Vec<u8>>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut header = [[0; 4]; 2];
    reader.read_exact(header.as_flattened_mut())?;
    let [length, checksum] = header.map(u32::from_le_bytes);
    let mut block = Vec::with_capacity(2 * BLOCK_BYTES);
    reader.take(length.into()).read_to_end(&mut block)?;
    ensure!(compute_checksum(&block) == checksum, "checksum mismatch in a block of {length} bytes");
    Ok(Some(block))
}
