use std::sync::Arc;
use std::time::{Duration, Instant};

use porthold_core::metrics::Registry;
use porthold_core::{Deadline, LogBatch, Lsn};
use porthold_embed::{BlockingCompute, Compute, ComputeConfig};
use porthold_memory::{MemoryLog, MemoryPages};
use porthold_sqlite::Database;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::FromSql;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const LARGE_CACHE_BYTES: u64 = 16 << 20;
pub const DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

pub struct Cluster {
    pub log: MemoryLog,
    pages: MemoryPages,
}

/// A compute, with its own connections to the services.
pub struct Node {
    pub database: Database,
    pub log: MemoryLog,
    pub pages: MemoryPages,
    runtime: tokio::runtime::Handle,
}

impl Cluster {
    /// Every page but the superblock starts as random bytes, which the VFS must never read.
    pub fn new() -> Self {
        let log = MemoryLog::default();
        let pages = MemoryPages::new(&log, Some(1));
        log.commit_discard(0, 1);
        Self { log, pages }
    }

    pub fn start_primary(&self) -> Node {
        self.start_node("bank", LARGE_CACHE_BYTES, |_| {}).promote()
    }

    pub fn start_replica(&self) -> Node {
        self.start_node("bank", LARGE_CACHE_BYTES, |_| {})
    }

    pub fn start_node(
        &self,
        name: &str,
        cache_bytes: u64,
        configure: impl FnOnce(&mut ComputeConfig),
    ) -> Node {
        let (log, pages) = (self.log.connect(), self.pages.connect());
        let mut config = ComputeConfig::new(&format!("node-{}", rand::random::<u64>()), 1 << 20);
        config.cache.capacity_bytes = cache_bytes;
        config.cache.log_memory_bytes = 4 << 20;
        config.remembered_commit_ids = 1024;
        configure(&mut config);
        let start = async {
            let compute = Compute::start(config, Arc::new(log.clone()), Arc::new(pages.clone()))?;
            compute.wait_until_ready(Deadline::now() + TIMEOUT).await?;
            Ok(compute)
        };
        let compute = BlockingCompute::start(TIMEOUT, start).unwrap();
        let runtime = compute.runtime().clone();
        Node { database: Database::new(name, compute).unwrap(), log, pages, runtime }
    }
}

impl Node {
    pub fn promote(self) -> Self {
        self.block_on(self.database.compute().promote(Deadline::now() + TIMEOUT)).unwrap();
        self
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    pub fn connect(&self) -> Connection {
        self.try_connect("").unwrap()
    }

    pub fn try_connect(&self, parameters: &str) -> rusqlite::Result<Connection> {
        let timeout = if parameters.contains("timeout_ms") { "" } else { "&timeout_ms=60000" };
        let uri = format!("{}{timeout}{parameters}", self.database.get_uri());
        let connection = Connection::open(uri)?;
        connection.busy_timeout(TIMEOUT)?;
        Ok(connection)
    }

    /// Returns a connection to a database whose table `accounts` has `count` balances of 100.
    pub fn create_accounts(&self, count: u32) -> Connection {
        let connection = self.connect();
        connection
            .execute_batch(&format!(
                "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB);
                 INSERT INTO accounts
                 WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {count})
                 SELECT id, 100, randomblob(400) FROM ids"
            ))
            .unwrap();
        connection
    }
}

/// Makes the R-tree `places` keep its blob open, as one that the library has not wrapped does.
#[allow(unsafe_code)]
pub fn unwrap_rtree(connection: &Connection) {
    let get_table = |connection: &Connection| -> *mut rusqlite::ffi::sqlite3_vtab {
        let mut statement = connection.prepare("EXPLAIN SELECT * FROM places").unwrap();
        let mut operands = statement.query_map([], |row| row.get::<_, String>("p4")).unwrap();
        let address = operands
            .find_map(|text| usize::from_str_radix(text.ok()?.strip_prefix("vtab:")?, 16).ok());
        std::ptr::with_exposed_provenance_mut(address.unwrap())
    };
    let local = Connection::open_in_memory().unwrap();
    local.execute_batch("CREATE VIRTUAL TABLE places USING rtree(id, low, high)").unwrap();
    // SAFETY: both tables are connected, and the module is static.
    unsafe { (*get_table(connection)).pModule = (*get_table(&local)).pModule };
}

/// Defines `run_sql(sql)`, which runs nested statements and returns their result code.
#[allow(unsafe_code)]
pub fn create_sql_runner(connection: &Connection) {
    connection
        .create_scalar_function("run_sql", 1, FunctionFlags::empty(), |context| {
            // SAFETY: the reference stays on this thread.
            let connection = unsafe { context.get_connection() }?;
            let result = connection.execute_batch(&context.get::<String>(0)?);
            Ok(result.err().and_then(|error| error.sqlite_extended_error_code()).unwrap_or(0))
        })
        .unwrap();
}

/// Tells the appends of a SQLite commit, which rewrites the superblock, from the compute's own.
pub fn is_commit(batch: &LogBatch) -> bool {
    batch.bytes.len() > 100
}

/// Waits for the metric `name`, which is omitted while the sequencer is busy.
pub fn get_metric(node: &Node, name: &str) -> u64 {
    let mut value = None;
    wait_until(|| {
        let mut registry = Registry::new();
        node.database.compute().collect_metrics(&mut registry);
        value = registry.get(name).copied();
        value.is_some()
    });
    value.unwrap() as u64
}

pub fn query_value<T: FromSql>(connection: &Connection, sql: &str) -> T {
    connection.query_row(sql, [], |row| row.get(0)).unwrap()
}

pub fn get_total(connection: &Connection) -> i64 {
    query_value(connection, "SELECT sum(balance) FROM accounts")
}

pub fn get_token(connection: &Connection) -> Lsn {
    Lsn(query_value::<i64>(connection, "SELECT porthold_token()") as u64)
}

pub fn wait_for_token(connection: &Connection, token: Lsn) {
    query_value::<i64>(connection, &format!("SELECT porthold_wait({token})"));
}

pub fn check_integrity(connection: &Connection) {
    assert_eq!(query_value::<String>(connection, "PRAGMA integrity_check"), "ok");
}

/// Asserts that `sql` fails with the extended result code `code`.
#[track_caller]
pub fn assert_fails(connection: &Connection, sql: &str, code: i32) {
    let error = connection.execute_batch(sql).unwrap_err();
    assert_eq!(
        error.sqlite_error().map(|error| error.extended_code.get()),
        Some(code),
        "{sql}: {error}"
    );
}

#[track_caller]
pub fn assert_contains(text: impl ToString, expected: &str) {
    let text = text.to_string();
    assert!(text.contains(expected), "{text:?} does not contain {expected:?}");
}

#[track_caller]
pub fn assert_last_error(expected: &str) {
    assert_contains(porthold_sqlite::get_last_error().unwrap_or_default(), expected);
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
