//! `SLOWLOG`: the last slow reads and commits, with what each waited for.

use std::collections::VecDeque;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use porthold_core::metrics::WaitList;
use porthold_core::{PageId, Result};
use porthold_protocol::resp::{Arguments, RespBuffer};

use crate::arguments::{Keyword, TypedArguments, reject_argument};
use crate::metrics::RequestKind;

/// The name of the threshold in `CONFIG`. It and the three defaults are those of Redis.
pub(crate) const THRESHOLD_SETTING: &str = "slowlog-log-slower-than";
const DEFAULT_THRESHOLD_US: i64 = 10_000;
const MAX_ENTRY_COUNT: usize = 128;
const DEFAULT_REPLY_COUNT: usize = 10;
/// An entry has at most 15 sources, of about 40 bytes each.
const MAX_ENTRY_BYTES: usize = 1024;

/// A read or a commit that has been answered.
#[derive(Clone)]
pub(crate) struct FinishedRequest {
    pub(crate) kind: RequestKind,
    /// The first page that it names.
    pub(crate) page: Option<PageId>,
    pub(crate) duration: Duration,
    pub(crate) waits: WaitList,
    pub(crate) has_failed: bool,
}

#[derive(Clone)]
struct Entry {
    id: u64,
    finished_at: SystemTime,
    request: FinishedRequest,
}

struct Entries {
    next_id: u64,
    /// Newest first.
    list: VecDeque<Entry>,
}

pub(crate) struct SlowLog {
    /// Negative if nothing is logged.
    pub(crate) threshold_us: AtomicI64,
    entries: Mutex<Entries>,
}

impl SlowLog {
    pub(crate) fn new() -> Self {
        // A hit allocates nothing, even a slow one.
        let entries = Entries { next_id: 0, list: VecDeque::with_capacity(MAX_ENTRY_COUNT) };
        Self { threshold_us: DEFAULT_THRESHOLD_US.into(), entries: entries.into() }
    }

    #[inline]
    pub(crate) fn is_slow(&self, duration: Duration) -> bool {
        let threshold_us = u64::try_from(self.threshold_us.load(Relaxed));
        threshold_us.is_ok_and(|threshold_us| duration >= Duration::from_micros(threshold_us))
    }

    #[cold]
    pub(crate) fn add_request(&self, request: FinishedRequest) {
        let finished_at = SystemTime::now();
        let Entries { next_id, list } = &mut *self.entries.lock();
        list.truncate(MAX_ENTRY_COUNT - 1);
        list.push_front(Entry { id: *next_id, finished_at, request });
        *next_id += 1;
    }

    pub(crate) fn execute_command(&self, command: SlowLogCommand, output: &mut Vec<u8>) {
        match command {
            SlowLogCommand::Get { count } => {
                let entries = Vec::from_iter(self.entries.lock().list.iter().take(count).cloned());
                output.put_array_header(entries.len());
                entries.iter().for_each(|entry| entry.encode_reply(output));
            }
            SlowLogCommand::Length => output.put_integer(self.entries.lock().list.len() as u64),
            SlowLogCommand::Reset => {
                self.entries.lock().list.clear();
                output.put_ok();
            }
        }
    }
}

impl Entry {
    /// Appends the six fields of Redis. The waits are in the place of the command's arguments.
    fn encode_reply(&self, output: &mut Vec<u8>) {
        let unix_time = self.finished_at.duration_since(SystemTime::UNIX_EPOCH);
        output.put_array_header(6);
        output.put_integer(self.id);
        output.put_integer(unix_time.unwrap_or_default().as_secs());
        output.put_integer(self.request.duration.as_micros() as u64);
        let words = self.request.format_words();
        output.put_array_header(words.len());
        words.iter().for_each(|word| output.put_bulk(word.as_bytes()));
        // The client's address and name.
        output.put_bulk(b"");
        output.put_bulk(b"");
    }
}

impl FinishedRequest {
    fn format_words(&self) -> Vec<String> {
        let mut waits = WaitList::new();
        for &(source, duration) in &self.waits {
            match waits.iter_mut().find(|(listed, _)| *listed == source) {
                Some((_, total)) => *total += duration,
                None => waits.push((source, duration)),
            }
        }
        let listed_time = waits.iter().map(|&(_, duration)| duration).sum();
        waits.push(("queue", self.duration.saturating_sub(listed_time)));
        waits.sort_by_key(|&(_, duration)| std::cmp::Reverse(duration));
        let mut words = vec![self.kind.get_command_name().to_owned()];
        words.extend(self.page.map(|page| format!("page={page}")));
        // A load that the request joined may have started before it.
        words.extend(waits.into_iter().map(|(source, duration)| {
            format!("{source}={:.1}ms", duration.min(self.duration).as_secs_f64() * 1e3)
        }));
        words.extend(self.has_failed.then(|| "failed".into()));
        words
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SlowLogCommand {
    Get { count: usize },
    Length,
    Reset,
}

impl SlowLogCommand {
    pub(crate) fn parse(mut arguments: Arguments<'_>) -> Result<Self> {
        let subcommand = arguments.take_bytes("subcommand")?;
        let command = match Keyword::new(subcommand).as_bytes() {
            b"GET" if arguments.len() == 0 => Self::Get { count: DEFAULT_REPLY_COUNT },
            b"GET" => {
                let parse_count = |text: &str| match text {
                    "-1" => Ok(MAX_ENTRY_COUNT),
                    _ => text.parse::<usize>(),
                };
                let count =
                    arguments.take_parsed("count", "a number, or -1 for all", parse_count)?;
                Self::Get { count: count.min(MAX_ENTRY_COUNT) }
            }
            b"LEN" => Self::Length,
            b"RESET" => Self::Reset,
            _ => return Err(reject_argument("subcommand", subcommand, "GET, LEN or RESET")),
        };
        arguments.expect_end()?;
        Ok(command)
    }

    pub(crate) fn get_max_reply_bytes(self) -> usize {
        if let Self::Get { count } = self { count * MAX_ENTRY_BYTES } else { 0 }
    }
}
