//! What a reader process sends to the coordinator on its standard output.
//!
//! A frame is a `u32` length, a Postcard-encoded [`FrameHeader`], and encoded query records. The
//! first frame says that the process has attached.

use std::io;
use std::os::fd::BorrowedFd;

use anyhow::Result;
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::history::{QueryRecord, encode_record};

/// What reader processes did after the warm-up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReaderUsage {
    pub cpu_seconds: f64,
    /// Slices that were copied from shared memory.
    pub hit_count: u64,
    /// Slices that the node was asked for.
    pub miss_count: u64,
}

impl ReaderUsage {
    pub fn add_usage(&mut self, other: Self) {
        self.cpu_seconds += other.cpu_seconds;
        self.hit_count += other.hit_count;
        self.miss_count += other.miss_count;
    }

    pub fn subtract_usage(self, earlier: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds - earlier.cpu_seconds,
            hit_count: self.hit_count - earlier.hit_count,
            miss_count: self.miss_count - earlier.miss_count,
        }
    }
}

/// What happened since the previous frame.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FrameHeader {
    pub answered_count: u64,
    pub failed_count: u64,
    pub usage: ReaderUsage,
    pub error_example: Option<String>,
}

/// Writes frames without blocking, so that a slow coordinator is not measured as latency.
pub struct FrameWriter {
    pipe: BorrowedFd<'static>,
    pub header: FrameHeader,
    records: Vec<u8>,
    unsent: Vec<u8>,
}

impl FrameWriter {
    pub fn new(pipe: BorrowedFd<'static>) -> io::Result<Self> {
        fcntl_setfl(pipe, OFlags::NONBLOCK)?;
        Ok(Self { pipe, header: FrameHeader::default(), records: Vec::new(), unsent: Vec::new() })
    }

    pub fn append_record(&mut self, record: &QueryRecord) {
        if record.timing.failure.is_some() {
            self.header.failed_count += 1;
        } else {
            self.header.answered_count += 1;
        }
        encode_record(record, &mut self.records);
    }

    /// Returns the size of the records that are in no frame yet.
    pub fn count_record_bytes(&self) -> usize {
        self.records.len()
    }

    pub fn has_unsent_frames(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Ends the current frame, and sends as much as the pipe accepts.
    pub fn send_frame(&mut self) -> Result<()> {
        let header = postcard::to_stdvec(&std::mem::take(&mut self.header))?;
        self.unsent.extend(u32::try_from(header.len() + self.records.len())?.to_le_bytes());
        self.unsent.extend(header);
        self.unsent.append(&mut self.records);
        self.write_unsent()
    }

    fn write_unsent(&mut self) -> Result<()> {
        match rustix::io::write(self.pipe, &self.unsent) {
            Ok(length) => drop(self.unsent.drain(..length)),
            Err(Errno::AGAIN) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Waits until every frame is sent.
    pub fn finish(mut self) -> Result<()> {
        fcntl_setfl(self.pipe, OFlags::empty())?;
        while self.has_unsent_frames() {
            self.write_unsent()?;
        }
        Ok(())
    }
}

/// Returns the next frame's header and records, or `None` once the process has exited. A process that
/// was killed may leave part of a frame.
pub async fn read_frame<'a>(
    pipe: &mut (impl AsyncRead + Unpin),
    buffer: &'a mut Vec<u8>,
) -> Result<Option<(FrameHeader, &'a [u8])>> {
    let read_payload = async {
        buffer.resize(pipe.read_u32_le().await? as usize, 0);
        pipe.read_exact(buffer).await
    };
    match read_payload.await {
        Ok(_) => Ok(Some(postcard::take_from_bytes(buffer)?)),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        Err(error) => Err(error.into()),
    }
}
