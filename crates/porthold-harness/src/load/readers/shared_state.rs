//! The memory that the coordinator shares with its reader processes: the scenario's clock, the
//! schedule of queries and the sessions.
//!
//! It holds only atomic words, so a process that is killed or stopped blocks no other.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use crate::clock::Interval;

/// Values that different cores write are this many words apart.
const LINE_WORDS: usize = 16;
const SESSION_WORDS: usize = 4;
const CLOCK_LINE: usize = 0;
const ACKNOWLEDGED_LINE: usize = 1;
const FIRST_TARGET_LINE: usize = 2;
const LINES_PER_TARGET: usize = 2;

/// The sizes of the tables.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dimensions {
    /// The computes that get queries.
    pub target_count: usize,
    pub process_count: usize,
    /// A multiple of `target_count`.
    pub session_count: usize,
}

impl Dimensions {
    fn locate_process_line(self, process_index: usize) -> usize {
        FIRST_TARGET_LINE + LINES_PER_TARGET * self.target_count + process_index
    }

    fn locate_session_word(self, session_index: usize) -> usize {
        LINE_WORDS * self.locate_process_line(self.process_count) + SESSION_WORDS * session_index
    }
}

pub struct SharedState {
    file: File,
    mapping: MmapRaw,
    dimensions: Dimensions,
}

impl SharedState {
    pub fn create(dimensions: Dimensions) -> io::Result<Self> {
        let file = File::from(memfd_create("porthold-bench", MemfdFlags::CLOEXEC)?);
        let word_count = dimensions.locate_session_word(dimensions.session_count);
        file.set_len((word_count * size_of::<AtomicU64>()) as u64)?;
        Self::open(file, dimensions)
    }

    pub fn open(file: File, dimensions: Dimensions) -> io::Result<Self> {
        Ok(Self { mapping: MmapRaw::map_raw(&file)?, file, dimensions })
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    #[allow(unsafe_code)]
    fn get_words(&self) -> &[AtomicU64] {
        let word_count = self.mapping.len() / size_of::<AtomicU64>();
        // SAFETY: The mapping is page-aligned, lives as long as `self`, and is accessed only through
        // these atomics. No process resizes the file.
        unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().cast(), word_count) }
    }

    fn get_line(&self, line_index: usize) -> &[AtomicU64] {
        &self.get_words()[LINE_WORDS * line_index..][..LINE_WORDS]
    }

    pub fn get_interval(&self) -> Interval {
        let line = self.get_line(CLOCK_LINE);
        // A reader that sees a limit also sees the offset that was stored before it.
        let limit_us = line[1].load(Acquire);
        Interval { offset_us: line[0].load(Relaxed), limit_us }
    }

    pub fn set_interval(&self, interval: Interval) {
        let line = self.get_line(CLOCK_LINE);
        line[0].store(interval.offset_us, Relaxed);
        line[1].store(interval.limit_us, Release);
    }

    /// Returns the highest LSN of an acknowledged commit.
    pub fn get_acknowledged_lsn(&self) -> &AtomicU64 {
        &self.get_line(ACKNOWLEDGED_LINE)[0]
    }

    /// Returns the bits of the `f64` scenario time of the target's last query that a process took.
    pub fn get_schedule_position(&self, target_index: usize) -> &AtomicU64 {
        &self.get_line(FIRST_TARGET_LINE + LINES_PER_TARGET * target_index)[0]
    }

    /// Returns the highest LSN of a snapshot that any process got from the target.
    pub fn get_compute_lsn(&self, target_index: usize) -> &AtomicU64 {
        &self.get_line(FIRST_TARGET_LINE + LINES_PER_TARGET * target_index + 1)[0]
    }

    /// Returns the number of queries that the process and its predecessors have started.
    pub fn get_started_count(&self, process_index: usize) -> &AtomicU64 {
        &self.get_line(self.dimensions.locate_process_line(process_index))[0]
    }

    pub fn get_session(&self, session_index: usize) -> SharedSession<'_> {
        let words = &self.get_words()[self.dimensions.locate_session_word(session_index)..];
        SharedSession {
            token: &words[0],
            library_token: &words[1],
            started_commits: &words[2],
            ended_commits: &words[3],
        }
    }
}

/// A session, whose commits a load thread sends and whose queries run in any reader process.
pub struct SharedSession<'a> {
    token: &'a AtomicU64,
    library_token: &'a AtomicU64,
    started_commits: &'a AtomicU64,
    ended_commits: &'a AtomicU64,
}

/// A session's token, as two independent values.
#[derive(Clone, Copy)]
pub struct Tokens {
    /// The highest LSN that the session has seen. The checker uses only this one.
    pub observed: u64,
    /// The token as the libraries track it.
    pub library: u64,
}

impl SharedSession<'_> {
    /// Returns a `library` token that includes every update that `observed` does.
    pub fn get_tokens(&self) -> Tokens {
        let observed = self.token.load(Acquire);
        Tokens { observed, library: self.library_token.load(Relaxed) }
    }

    pub fn advance_tokens(&self, tokens: Tokens) {
        self.library_token.fetch_max(tokens.library, Relaxed);
        self.token.fetch_max(tokens.observed, Release);
    }

    pub fn count_started_commits(&self) -> u64 {
        self.started_commits.load(Relaxed)
    }

    pub fn count_ended_commits(&self) -> u64 {
        self.ended_commits.load(Acquire)
    }
}

/// The shared sessions of one load thread.
pub struct ThreadSessions {
    pub state: Arc<SharedState>,
    pub thread_index: usize,
    pub thread_count: usize,
}

impl ThreadSessions {
    fn get_session(&self, local_index: usize) -> SharedSession<'_> {
        let session_index = local_index * self.thread_count + self.thread_index;
        self.state.get_session(session_index % self.state.dimensions.session_count)
    }

    /// Makes the session's next queries wait for [`Self::end_commit`].
    pub fn start_commit(&self, local_index: usize) {
        self.get_session(local_index).started_commits.fetch_add(1, Relaxed);
    }

    pub fn record_acknowledgement(&self, local_index: usize, lsn: u64) {
        self.get_session(local_index).advance_tokens(Tokens { observed: lsn, library: lsn });
        self.state.get_acknowledged_lsn().fetch_max(lsn, Release);
    }

    pub fn end_commit(&self, local_index: usize) {
        self.get_session(local_index).ended_commits.fetch_add(1, Release);
    }
}
