//! Records the reads of a query on a local file, and replays them on a cold cache in virtual time.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::ffi::{c_int, c_void};
use std::ops::Range;

use bytes::Bytes;
use porthold_sqlite::prefetch::{FileFormat, PageSource, Prefetcher};
use rusqlite::Connection;
use rusqlite::ffi::{
    SQLITE_FCNTL_FILE_POINTER, sqlite3_file, sqlite3_file_control, sqlite3_io_methods,
};
use tempfile::NamedTempFile;

thread_local! {
    static ORIGINAL_METHODS: Cell<Option<sqlite3_io_methods>> = const { Cell::new(None) };
    static READ_OFFSETS: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) };
}

pub struct LocalFile {
    file: NamedTempFile,
    pub bytes: Bytes,
}

impl LocalFile {
    pub fn create(sql: &str) -> Self {
        let file = NamedTempFile::new().unwrap();
        let connection = Connection::open(file.path()).unwrap();
        connection.execute_batch("PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF").unwrap();
        connection.execute_batch(sql).unwrap();
        Self { bytes: std::fs::read(file.path()).unwrap().into(), file }
    }

    pub fn connect(&self) -> Connection {
        Connection::open(self.file.path()).unwrap()
    }

    /// Returns the file offsets that `sql` reads on a new connection, once its schema is loaded.
    #[allow(unsafe_code)]
    pub fn trace_reads(&self, sql: &str, uses_mmap: bool) -> Vec<u64> {
        let connection = self.connect();
        connection.pragma_update(None, "mmap_size", i64::from(uses_mmap) << 31).unwrap();
        let mut statement = connection.prepare(sql).unwrap();
        // SAFETY: the file is open, and its methods are restored before the copy is dropped.
        unsafe {
            let mut file: *mut sqlite3_file = std::ptr::null_mut();
            let argument = (&raw mut file).cast();
            let schema = c"main".as_ptr();
            sqlite3_file_control(connection.handle(), schema, SQLITE_FCNTL_FILE_POINTER, argument);
            let original = (*file).pMethods;
            ORIGINAL_METHODS.set(Some(*original));
            let methods = sqlite3_io_methods {
                xRead: Some(trace_read),
                xFetch: Some(trace_fetch),
                ..*original
            };
            (*file).pMethods = &raw const methods;
            let result = statement.query_map([], |_| Ok(())).and_then(Iterator::collect);
            (*file).pMethods = original;
            let () = result.unwrap();
        }
        READ_OFFSETS.take()
    }
}

#[allow(unsafe_code)]
unsafe extern "C" fn trace_read(
    file: *mut sqlite3_file,
    output: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    READ_OFFSETS.with_borrow_mut(|offsets| offsets.push(offset as u64));
    // SAFETY: the arguments are SQLite's own.
    unsafe { ORIGINAL_METHODS.get().unwrap().xRead.unwrap()(file, output, length, offset) }
}

#[allow(unsafe_code)]
unsafe extern "C" fn trace_fetch(
    file: *mut sqlite3_file,
    offset: i64,
    length: c_int,
    output: *mut *mut c_void,
) -> c_int {
    READ_OFFSETS.with_borrow_mut(|offsets| offsets.push(offset as u64));
    // SAFETY: the arguments are SQLite's own.
    unsafe { ORIGINAL_METHODS.get().unwrap().xFetch.unwrap()(file, offset, length, output) }
}

/// A cache that starts with only page 1. Every fetch takes one unit of time, and nothing else takes any.
struct ColdCache {
    bytes: Bytes,
    page_size: u64,
    /// By page index.
    arrival_times: HashMap<u64, usize>,
    time: usize,
    inspection_count: usize,
}

impl PageSource for ColdCache {
    fn read_cached(&mut self, range: Range<u64>) -> Option<Bytes> {
        self.inspection_count += 1;
        let arrival_time = *self.arrival_times.get(&(range.start / self.page_size))?;
        let bytes = self.bytes.get(range.start as usize..range.end as usize)?;
        (arrival_time <= self.time).then(|| self.bytes.slice_ref(bytes))
    }

    fn start_prefetch(&mut self, range: Range<u64>) -> bool {
        let index = range.start / self.page_size;
        range.end <= self.bytes.len() as u64
            && !self.arrival_times.contains_key(&index)
            && self.arrival_times.insert(index, self.time + 1).is_none()
    }
}

#[derive(Debug)]
pub struct Cost {
    /// The fetches, and also the round trips, without prefetch.
    pub needed_count: usize,
    pub fetch_count: usize,
    pub round_trip_count: usize,
    /// The cached pages that the predictions read.
    pub inspection_count: usize,
}

pub fn replay_reads(bytes: &Bytes, offsets: &[u64]) -> Cost {
    replay_partly_cached_reads(bytes, offsets, 0)
}

/// The pages of the first `hit_count` reads are cached too, and count as fetched.
pub fn replay_partly_cached_reads(bytes: &Bytes, offsets: &[u64], hit_count: usize) -> Cost {
    let page_size = FileFormat::parse(bytes).unwrap().page_size;
    let arrival_times =
        offsets[..hit_count].iter().chain([&0]).map(|offset| (offset / page_size, 0)).collect();
    let mut cache =
        ColdCache { bytes: bytes.clone(), page_size, arrival_times, time: 0, inspection_count: 0 };
    let mut prefetcher = Prefetcher::default();
    for &offset in offsets {
        prefetcher.record_read(offset);
        let arrival_time = *cache.arrival_times.entry(offset / page_size).or_insert(cache.time + 1);
        if arrival_time > cache.time {
            prefetcher.handle_miss(&mut cache);
            cache.time = arrival_time;
        }
    }
    let needed: HashSet<_> = offsets.iter().map(|offset| offset / page_size).chain([0]).collect();
    Cost {
        needed_count: needed.len() - 1,
        fetch_count: cache.arrival_times.len() - 1,
        round_trip_count: cache.time,
        inspection_count: cache.inspection_count,
    }
}
