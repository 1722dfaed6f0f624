//! Keeps a large batch of a shard in a temporary file while it arrives, instead of in memory.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use porthold_core::{Error, Lsn, Result, ShardBatch, compute_checksum};
use porthold_net::run_blocking;
use porthold_protocol::log_codec::PacketReader;
use porthold_protocol::wire::LogInterval;

const PART_BYTES: usize = 1 << 20;

/// Returns an empty file for a batch of the given length, or `None` to keep it in memory. It may block.
pub type SpillFileFactory = Arc<dyn Fn(u64) -> Option<File> + Send + Sync>;

/// What [`LogClient::subscribe_shard_with_files`](super::LogClient::subscribe_shard_with_files) streams.
#[derive(Debug)]
pub enum ReceivedBatch {
    /// A batch in memory.
    Memory(ShardBatch),
    /// A batch in a file.
    Spilled(SpilledBatch),
}

/// An encoded [`ShardBatch`] whose entries are not yet validated.
#[derive(Debug)]
pub struct SpilledBatch {
    /// The LSN that the encoding starts from.
    pub base_lsn: Lsn,
    /// The end of the previous batch. Entries at or below it are repeats.
    pub after_lsn: Lsn,
    /// The end of this batch.
    pub through_lsn: Lsn,
    /// The encoding.
    pub file: SpillFile,
}

impl SpilledBatch {
    /// Reads the whole batch into memory. It blocks.
    ///
    /// # Errors
    ///
    /// As [`SpillFile::read_parts`] and [`ShardBatch::decode`].
    pub fn load_batch(&self) -> Result<ShardBatch> {
        let mut bytes = Vec::with_capacity(self.file.size_bytes as usize);
        for part in self.file.read_parts() {
            bytes.extend(part?);
        }
        let mut batch = ShardBatch::decode(self.base_lsn, self.through_lsn, bytes.into())?;
        batch.skip_through(self.after_lsn);
        Ok(batch)
    }
}

/// A file that is never synced, and the checksums of its parts.
#[derive(Debug)]
pub struct SpillFile {
    file: File,
    /// The length and the checksum of each part.
    parts: Vec<(usize, u32)>,
    size_bytes: u64,
}

impl SpillFile {
    /// Wraps the empty `file`.
    pub fn new(file: File) -> Self {
        Self { file, parts: Vec::new(), size_bytes: 0 }
    }

    /// Returns the length of all parts.
    pub fn count_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Adds `part` at the end. It blocks.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the write fails.
    pub fn append_part(&mut self, part: &[u8]) -> Result<()> {
        self.file.write_all_at(part, self.size_bytes).map_err(|error| {
            Error::Unavailable(format!("cannot write a batch to a temporary file: {error}"))
        })?;
        self.parts.push((part.len(), compute_checksum(part)));
        self.size_bytes += part.len() as u64;
        Ok(())
    }

    /// Reads the parts in order, each with the errors of [`Self::read_range`]. It blocks.
    pub fn read_parts(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        self.parts.iter().scan(0, |offset, &(length, checksum)| {
            let mut part = vec![0; length];
            let outcome = self.read_range(*offset, &mut part, checksum);
            *offset += length as u64;
            Some(outcome.map(|()| part))
        })
    }

    /// Fills `buffer` from `offset`. It blocks.
    ///
    /// # Errors
    ///
    /// [`Error::Corrupt`] unless it reads bytes that have `checksum`.
    pub fn read_range(&self, offset: u64, buffer: &mut [u8], checksum: u32) -> Result<()> {
        let reason = match self.file.read_exact_at(buffer, offset) {
            Ok(()) if compute_checksum(buffer) == checksum => return Ok(()),
            Ok(()) => "checksum mismatch".into(),
            Err(error) => error.to_string(),
        };
        Err(Error::Corrupt(format!("cannot read a batch's file at offset={offset}: {reason}")))
    }
}

/// What the streams of one subscription share.
pub(super) struct SpillPolicy {
    create_file: SpillFileFactory,
    /// Set by a failed write, so that the batch stays in memory when it is received again.
    has_failed: AtomicBool,
}

impl SpillPolicy {
    pub fn new(create_file: SpillFileFactory) -> Arc<Self> {
        Arc::new(Self { create_file, has_failed: false.into() })
    }
}

/// Moves the payloads of one stream to files.
pub(super) struct Spiller {
    policy: Option<Arc<SpillPolicy>>,
    /// Whether the current packet was offered to `create_file`, and the file that it got.
    has_offered: bool,
    file: Option<SpillFile>,
}

impl Spiller {
    pub fn new(policy: Option<Arc<SpillPolicy>>) -> Self {
        Self { policy, has_offered: false, file: None }
    }

    pub fn count_spilled_bytes(&self) -> u64 {
        self.file.as_ref().map_or(0, SpillFile::count_bytes)
    }

    /// Takes what `reader` has of an incomplete packet, if that has a file. Not cancel safe.
    pub async fn spill_partial_packet(
        &mut self,
        reader: &mut PacketReader<LogInterval>,
    ) -> Result<()> {
        if reader.count_partial_bytes() < PART_BYTES {
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_offered, true)
            && let Some(policy) = &self.policy
            && !policy.has_failed.swap(false, Relaxed)
        {
            let create_file = policy.create_file.clone();
            let size_bytes = reader.get_expected_bytes() as u64;
            self.file =
                run_blocking(move || Ok(create_file(size_bytes).map(SpillFile::new))).await?;
        }
        if let Some(file) = self.file.take() {
            self.file = Some(self.append_part(file, reader.take_partial_payload()).await?);
        }
        Ok(())
    }

    /// Returns the file of the packet that ends with `payload`, if it has one. Not cancel safe.
    pub async fn finish_packet(&mut self, payload: &Bytes) -> Result<Option<SpillFile>> {
        self.has_offered = false;
        let Some(file) = self.file.take() else { return Ok(None) };
        self.append_part(file, payload.clone()).await.map(Some)
    }

    async fn append_part(&self, mut file: SpillFile, part: Bytes) -> Result<SpillFile> {
        let outcome = run_blocking(move || file.append_part(&part).map(|()| file)).await;
        if let (Err(error), Some(policy)) = (&outcome, &self.policy) {
            tracing::warn!(%error, "a large batch will be received again, in memory");
            policy.has_failed.store(true, Relaxed);
        }
        outcome
    }
}
