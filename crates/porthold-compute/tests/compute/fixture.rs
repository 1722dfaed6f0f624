//! A cluster of computes on in-memory services.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use porthold_compute::{
    Compute, ComputeConfig, Operation, PendingCommit, Position, ReadOptions, StartRole, Transaction,
};
use porthold_core::metrics::Registry;
use porthold_core::{Deadline, Lsn, PageId, PageRange, Result, WallClock};
use porthold_memory::{MemoryLog, MemoryPages};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

pub const PAGE_COUNT: u64 = 1_000_000;
/// The wall-clock time at which a cluster is created.
pub const START_UNIX_SECONDS: u64 = 3_000_000_000;
pub const TIMEOUT: Duration = Duration::from_secs(20);

pub fn create_deadline() -> Deadline {
    Deadline::now() + TIMEOUT
}

/// Returns once no task can run: the paused clock advances only then.
pub async fn run_until_idle() {
    sleep(Duration::from_millis(1)).await;
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = create_deadline();
    while !condition() {
        assert!(Deadline::now() < deadline, "the condition is still false after {TIMEOUT:?}");
        sleep(Duration::from_millis(5)).await;
    }
}

pub fn create_write(page: u64, value: i64) -> Operation {
    let bytes = Bytes::copy_from_slice(&value.to_le_bytes());
    Operation::Write { page: PageId(page), offset: 0, bytes }
}

pub fn create_add(page: u64, delta: i64) -> Operation {
    Operation::Add { page: PageId(page), offset: 0, delta }
}

pub fn create_check_min(page: u64, minimum: i64) -> Operation {
    Operation::CheckMin { page: PageId(page), offset: 0, minimum }
}

pub fn create_discard(first: u64, count: u64) -> Operation {
    Operation::Discard { range: PageRange { first: PageId(first), count } }
}

/// Returns a clock that shows `unix_seconds` at `start`, and advances with Tokio's.
pub fn create_clock(start: Instant, unix_seconds: u64) -> WallClock {
    WallClock::from_fn(move || 1000 * unix_seconds + start.elapsed().as_millis() as u64)
}

/// Returns a UUIDv7 of the time `unix_seconds`.
pub fn format_dated_id(unix_seconds: u64, number: u64) -> String {
    let unix_ms = 1000 * unix_seconds;
    format!("{:08x}-{:04x}-7000-8000-{number:012x}", unix_ms >> 16, unix_ms & 0xFFFF)
}

pub fn create_transaction(id: &str, operations: &[Operation]) -> Transaction {
    Transaction::new(id.to_owned(), operations.to_vec())
}

pub struct Cluster {
    pub log: MemoryLog,
    pub pages: MemoryPages,
    created_at: Instant,
}

impl Cluster {
    pub fn new() -> Self {
        let log = MemoryLog::default();
        Self { pages: MemoryPages::new(&log, None), log, created_at: Instant::now() }
    }

    /// Starts a compute with its own connections, and does not wait for it.
    pub fn spawn_node(&self, name: &str, configure: impl FnOnce(&mut ComputeConfig)) -> Node {
        let mut config = ComputeConfig::new(name, PAGE_COUNT);
        config.identity.address = Some(format!("{name}:1"));
        config.cache.capacity_bytes = 1 << 20;
        config.cache.log_memory_bytes = 1 << 20;
        config.remembered_commit_ids = 100_000;
        config.wall_clock = create_clock(self.created_at, START_UNIX_SECONDS);
        configure(&mut config);
        let (log, pages) = (self.log.connect(), self.pages.connect());
        let compute = Compute::start(config, Arc::new(log.clone()), Arc::new(pages.clone()));
        Node { compute: compute.unwrap(), log, pages }
    }

    pub async fn start_node(&self, name: &str, configure: impl FnOnce(&mut ComputeConfig)) -> Node {
        let node = self.spawn_node(name, configure);
        node.wait_until_ready(create_deadline()).await.unwrap();
        node
    }

    pub async fn start_replica(&self) -> Node {
        self.start_node("replica", |_| {}).await
    }

    pub async fn start_primary(&self) -> Node {
        self.start_primary_with(|_| {}).await
    }

    pub async fn start_primary_with(&self, configure: impl FnOnce(&mut ComputeConfig)) -> Node {
        self.start_node("primary", |config| {
            config.start_role = StartRole::PrimaryIfVacant;
            configure(config);
        })
        .await
    }
}

/// A compute and the gates of its connections.
pub struct Node {
    pub compute: Compute,
    pub log: MemoryLog,
    pub pages: MemoryPages,
}

impl Deref for Node {
    type Target = Compute;

    fn deref(&self) -> &Compute {
        &self.compute
    }
}

impl Node {
    pub async fn run_commit(&self, id: &str, operations: &[Operation]) -> Result<Lsn> {
        self.commit(create_transaction(id, operations), create_deadline()).await
    }

    pub async fn submit_commit(&self, id: &str, operations: &[Operation]) -> PendingCommit {
        self.submit(create_transaction(id, operations), create_deadline()).await.unwrap()
    }

    /// Starts a commit and returns once it can make no more progress.
    pub async fn spawn_commit(
        &self,
        id: &str,
        operations: &[Operation],
    ) -> JoinHandle<Result<Lsn>> {
        let (compute, transaction) = (self.compute.clone(), create_transaction(id, operations));
        let task =
            tokio::spawn(async move { compute.commit(transaction, create_deadline()).await });
        run_until_idle().await;
        task
    }

    /// Returns the number at the start of `page`, and the page's LSN.
    pub async fn read_number(&self, position: Position, page: u64) -> Result<(i64, Lsn)> {
        let snapshot = self.snapshot(position, create_deadline()).await?;
        let (mut bytes, options) = ([0; 8], ReadOptions::new(create_deadline()));
        let page_lsn = snapshot.read(PageId(page), 0, &mut bytes, options).await?;
        Ok((i64::from_le_bytes(bytes), page_lsn))
    }

    pub async fn read_latest(&self, page: u64) -> i64 {
        self.read_number(Position::Latest, page).await.unwrap().0
    }

    pub async fn read_visible(&self, page: u64) -> i64 {
        self.read_number(Position::At(self.cache().visible_lsn()), page).await.unwrap().0
    }

    pub fn get_metric(&self, name: &str) -> u64 {
        let mut metrics = Registry::new();
        self.collect_metrics(&mut metrics);
        metrics[name] as u64
    }

    /// Holds every request to the log and every batch from it.
    pub fn isolate(&self) {
        let gates = self.log.gates();
        gates.status.requests.hold_all();
        gates.append.requests.hold_all();
        gates.stream.hold_all();
    }

    pub fn heal(&self) {
        let gates = self.log.gates();
        gates.status.requests.open();
        gates.append.requests.open();
        gates.stream.open();
    }
}

/// Asserts that a result is an error that matches a pattern.
macro_rules! assert_error {
    ($result:expr, $pattern:pat $(if $guard:expr)?) => {
        match $result {
            Err($pattern) $(if $guard)? => {}
            other => panic!("expected {}, got {other:?}", stringify!($pattern)),
        }
    };
}
pub(crate) use assert_error;
