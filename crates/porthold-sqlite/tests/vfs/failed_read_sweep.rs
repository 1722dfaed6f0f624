//! Fails the read of each page in turn, under each statement. The statement must return the right rows
//! or an I/O error, and leave a right database and a usable connection.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use porthold_core::{Error, PageId, Priority};
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode};

use crate::fixture::*;

const SCHEMA: &str = "PRAGMA page_size=8192; PRAGMA auto_vacuum=INCREMENTAL; BEGIN;
    CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT, word, amount, padding);
    CREATE TABLE items (id INTEGER PRIMARY KEY, order_id REFERENCES orders ON DELETE CASCADE, padding);
    CREATE TABLE names (name PRIMARY KEY, value) WITHOUT ROWID;
    CREATE TABLE events (text);
    CREATE VIRTUAL TABLE text5 USING fts5(text);
    CREATE VIRTUAL TABLE text4 USING fts4(text);
    CREATE VIRTUAL TABLE external5 USING fts5(word, content=orders, content_rowid=id);
    CREATE VIRTUAL TABLE external4 USING fts4(word, content=orders);
    CREATE VIRTUAL TABLE terms5 USING fts5vocab(text5, row);
    CREATE VIRTUAL TABLE terms4 USING fts4aux(text4);
    CREATE VIRTUAL TABLE places USING rtree(id, low, high, +name);
    CREATE VIEW ids AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 400)
        SELECT id FROM ids;
    CREATE VIEW filler AS SELECT 'PADDING';
    CREATE VIEW more_filler AS SELECT 'PADDING';
    CREATE UNIQUE INDEX amounts ON orders (amount);
    CREATE TRIGGER index_event AFTER INSERT ON events BEGIN
        INSERT INTO text5 VALUES (new.text); INSERT INTO text4 VALUES (new.text);
        INSERT INTO places VALUES (NULL, 200, 201, new.text);
    END;
    INSERT INTO orders SELECT id, 'w' || (id % 7), id * 79 % 400, zeroblob(iif(id = 5, 20000, 10)) FROM ids;
    INSERT INTO items SELECT id, id, zeroblob(20) FROM ids;
    INSERT INTO names SELECT 'name' || id, 'a longer value' || id FROM ids;
    INSERT INTO text5 (rowid, text) SELECT id, 'w' || (id % 7) || ' all other' || id FROM ids;
    INSERT INTO text4 (docid, text) SELECT rowid, text FROM text5;
    INSERT INTO places SELECT id, id, id + 3, 'the name of place ' || id FROM ids;
    INSERT INTO external5 (external5) VALUES ('rebuild');
    INSERT INTO external4 (external4) VALUES ('rebuild');
    CREATE TABLE dropped AS SELECT zeroblob(20000);
    COMMIT;
    INSERT INTO events VALUES ('all w1'); ANALYZE; DROP TABLE dropped";

type Rows = Vec<String>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    Autocommit,
    /// Between two other writes, by an application that ignores the statement's error.
    Transaction,
    /// SQLite then ignores the errors of a schema load.
    WritableSchema,
}

/// Fails the prefetches of `page`, and the first read that waits for it, so that a retry would succeed.
struct Fault<'a>(&'a Node);

impl<'a> Fault<'a> {
    fn inject(node: &'a Node, page: PageId) -> Self {
        let has_failed = AtomicBool::new(false);
        node.pages.gates().requests.hold_if(move |request| {
            request.page == page
                && (request.priority == Priority::Prefetch
                    || !has_failed.swap(true, Ordering::Relaxed))
        });
        Self(node)
    }
}

impl Drop for Fault<'_> {
    fn drop(&mut self) {
        self.0.pages.gates().requests.open();
    }
}

struct Sweep {
    template: Connection,
    node: Node,
    observer: Connection,
    /// How many fetches other than prefetches have failed.
    failure_count: Arc<AtomicUsize>,
}

impl Sweep {
    fn new() -> Self {
        let template = Connection::open_in_memory().unwrap();
        template.execute_batch(&SCHEMA.replace("PADDING", &"x".repeat(6_000))).unwrap();
        let configure = |config: &mut porthold_embed::ComputeConfig| config.cache.readahead = false;
        let node = Cluster::new().start_node("bank", LARGE_CACHE_BYTES, configure).promote();
        let failure_count = Arc::new(AtomicUsize::new(0));
        let (pages, counter) = (node.pages.clone(), failure_count.clone());
        node.block_on(async {
            tokio::spawn(async move {
                loop {
                    let request = pages.gates().requests.wait_for_held().await;
                    let is_read = request.message.priority != Priority::Prefetch;
                    counter.fetch_add(is_read.into(), Ordering::Relaxed);
                    request.fail(Error::Invalid("the fetch failed".into()));
                }
            });
        });
        let mut sweep = Self { template, observer: node.connect(), node, failure_count };
        sweep.restore_database();
        sweep
    }

    fn restore_database(&mut self) {
        let backup = Backup::new(&self.template, &mut self.observer).unwrap();
        assert_eq!(backup.step(-1).unwrap(), StepResult::Done);
    }

    /// Returns a connection that has read only the header, on an empty cache.
    fn connect_cold(&self, mode: Mode) -> Connection {
        self.node.database.compute().cache().clear();
        let connection = self.node.connect();
        connection.execute_batch("PRAGMA foreign_keys=ON").unwrap();
        match mode {
            Mode::Autocommit => {}
            Mode::Transaction => connection.execute_batch("BEGIN; PRAGMA user_version=1").unwrap(),
            Mode::WritableSchema => connection.execute_batch("PRAGMA writable_schema=ON").unwrap(),
        }
        connection
    }

    fn check_statement(&mut self, sql: &str, modes: &[Mode]) {
        let connection = self.connect_cold(Mode::Autocommit);
        let pages = Arc::new(Mutex::new(BTreeSet::new()));
        let recorded_pages = pages.clone();
        self.node.pages.gates().requests.hold_if(move |request| {
            recorded_pages.lock().insert(request.page);
            false
        });
        let token = get_token(&self.observer);
        let (expected_rows, result) = collect_rows(&connection, sql);
        result.unwrap();
        self.node.pages.gates().requests.open();
        let expected_hash = (get_token(&self.observer) > token).then(|| hash_tables(&connection));
        self.restore_database();
        let pages = pages.lock().clone();
        for &mode in modes {
            self.failure_count.store(0, Ordering::Relaxed);
            for &page in &pages {
                self.run_case(&Case {
                    sql,
                    mode,
                    page,
                    expected_rows: &expected_rows,
                    expected_hash,
                });
            }
            let failure_count = self.failure_count.load(Ordering::Relaxed);
            assert!(failure_count > 0, "no read failed: sql={sql:?} mode={mode:?}");
        }
    }

    fn run_case(&mut self, case: &Case<'_>) {
        let &Case { sql, mode, page, expected_rows, expected_hash } = case;
        let context = format!("sql={sql:?} mode={mode:?} page={page}");
        let (connection, token) = (self.connect_cold(mode), get_token(&self.observer));
        let fault = Fault::inject(&self.node, page);
        let (rows, mut result) = collect_rows(&connection, sql);
        assert!(expected_rows.starts_with(&rows), "{context}: wrong row {:?}", rows.last());
        assert!(result.is_err() || rows == *expected_rows, "{context}: rows are missing");
        if mode == Mode::Transaction {
            assert!(!connection.is_autocommit(), "{context}: the transaction has ended");
            let write_result = connection.execute_batch("PRAGMA application_id=1");
            assert!(result.is_ok() || write_result.is_err(), "{context}: a later write succeeded");
            let commit_result = connection.execute_batch("COMMIT");
            result = result.and(write_result).and(commit_result);
        }
        drop(fault);
        assert!(connection.is_autocommit(), "{context}: a transaction is open");
        let Err(error) = result else {
            if let Some(expected_hash) = expected_hash {
                assert_eq!(hash_tables(&self.observer), expected_hash, "{context}: wrong commit");
            }
            let user_version: i64 = query_value(&self.observer, "PRAGMA user_version");
            assert_eq!(user_version == 1, mode == Mode::Transaction, "{context}: partial commit");
            self.restore_database();
            return;
        };
        assert_eq!(get_error_code(&error), Some(ErrorCode::SystemIoFailure), "{context}: {error}");
        let is_true_message = ["disk I/O error", "vtable constructor failed"]
            .map(|text| error.to_string().starts_with(text));
        assert!(is_true_message.contains(&true), "{context}: {error}");
        assert_last_error("the fetch failed");
        assert_eq!(get_token(&self.observer), token, "{context}: the failure has committed");
        let (rows, result) = collect_rows(&connection, sql);
        assert!(result.is_ok() && rows == *expected_rows, "{context}: the retry gave {result:?}");
        if let Some(expected_hash) = expected_hash {
            assert_eq!(hash_tables(&self.observer), expected_hash, "{context}: wrong retry");
            self.restore_database();
        }
    }
}

struct Case<'a> {
    sql: &'a str,
    mode: Mode,
    page: PageId,
    expected_rows: &'a Rows,
    /// Of the tables after the statement, if it is a write.
    expected_hash: Option<u64>,
}

fn get_error_code(error: &rusqlite::Error) -> Option<ErrorCode> {
    match error {
        rusqlite::Error::SqlInputError { error, .. } => Some(error.code),
        error => error.sqlite_error_code(),
    }
}

/// Returns the rows that precede the result.
fn collect_rows(connection: &Connection, sql: &str) -> (Rows, rusqlite::Result<()>) {
    let mut texts = Vec::new();
    let result = connection.prepare(sql).and_then(|mut statement| {
        let column_count = statement.column_count();
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let values: Vec<_> = (0..column_count).map(|index| row.get_ref_unwrap(index)).collect();
            texts.push(format!("{values:?}"));
        }
        Ok(())
    });
    (texts, result)
}

/// Covers the schema, an index, and the rows of every table, including those of virtual tables.
fn hash_tables(connection: &Connection) -> u64 {
    let list_tables = "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0";
    let mut statement = connection.prepare(list_tables).unwrap();
    let names = statement.query_map([], |row| row.get::<_, String>(0)).unwrap();
    let mut queries: Vec<_> =
        names.map(|name| format!("SELECT * FROM {}", name.unwrap())).collect();
    queries.push("SELECT name, sql FROM sqlite_schema".into());
    queries.push("PRAGMA integrity_check(orders)".into());
    let mut hasher = DefaultHasher::new();
    for sql in queries {
        let mut statement = connection.prepare(&sql).unwrap();
        let column_count = statement.column_count();
        let mut rows = statement.query([]).unwrap();
        while let Some(row) = rows.next().unwrap() {
            for value in (0..column_count).map(|index| row.get_ref_unwrap(index)) {
                (value.as_bytes().ok(), value.as_i64().ok()).hash(&mut hasher);
            }
        }
    }
    hasher.finish()
}

fn check_statements(statements: &[&str]) {
    let mut sweep = Sweep::new();
    for sql in statements {
        sweep.check_statement(sql, &[Mode::Autocommit, Mode::Transaction]);
    }
}

#[test]
fn fails_each_read_of_a_query() {
    check_statements(&[
        "SELECT id, word, length(hex(padding)) FROM orders",
        "SELECT count(*) FROM items",
        "SELECT word FROM orders ORDER BY amount",
        "SELECT * FROM names",
        "SELECT name, ncell FROM dbstat WHERE name = 'orders'",
    ]);
}

#[test]
fn fails_each_read_of_a_check() {
    check_statements(&[
        "PRAGMA integrity_check",
        "PRAGMA quick_check(names)",
        "PRAGMA foreign_key_check",
        "SELECT rtreecheck('places')",
        "INSERT INTO text5 (text5) VALUES ('integrity-check')",
        "INSERT INTO text4 (text4) VALUES ('integrity-check')",
    ]);
}

#[test]
fn fails_each_read_of_a_schema_load() {
    let mut sweep = Sweep::new();
    for sql in [
        "PRAGMA table_list",
        "SELECT * FROM pragma_table_list",
        "PRAGMA table_info(places)",
        "PRAGMA table_xinfo(text4)",
        "PRAGMA index_list(orders)",
        "SELECT * FROM pragma_table_info('text5')",
        "SELECT count(*) FROM more_filler",
        "INSERT OR IGNORE INTO orders (amount) VALUES (5), (1000)",
    ] {
        sweep.check_statement(sql, &[Mode::Autocommit, Mode::Transaction, Mode::WritableSchema]);
    }
}

#[test]
fn fails_each_read_of_a_write() {
    check_statements(&[
        "DELETE FROM orders WHERE id % 100 = 5",
        "UPDATE orders SET amount = amount + 1000 WHERE id = 300",
        "INSERT INTO events VALUES ('new all')",
        "ANALYZE orders",
        "REINDEX amounts",
    ]);
    for sql in ["VACUUM", "PRAGMA incremental_vacuum"] {
        Sweep::new().check_statement(sql, &[Mode::Autocommit]);
    }
}

#[test]
fn fails_each_read_of_a_schema_change() {
    check_statements(&[
        "DROP TABLE names",
        "DROP TABLE external5",
        "DROP TABLE places",
        "ALTER TABLE text4 RENAME TO renamed",
        "ALTER TABLE items DROP COLUMN padding",
        "CREATE UNIQUE INDEX name_values ON names (value)",
    ]);
}

#[test]
fn fails_each_read_of_fts5() {
    check_statements(&[
        "SELECT rowid, snippet(text5, 0, '[', ']', '.', 3) FROM text5('all') ORDER BY rank",
        "SELECT rowid, text FROM text5('other1*')",
        "SELECT count(*) FROM text5('all NOT w1')",
        "SELECT rowid, word FROM external5('w1')",
        "SELECT * FROM terms5",
        "INSERT INTO text5 (text5) VALUES ('optimize')",
        "INSERT INTO external5 (external5) VALUES ('rebuild')",
        "REPLACE INTO text5 (rowid, text) VALUES (300, 'new all')",
    ]);
}

#[test]
fn fails_each_read_of_fts4() {
    check_statements(&[
        "SELECT matchinfo(text4, 'pcxnals'), offsets(text4), snippet(text4) FROM text4('w1')",
        "SELECT docid, text FROM text4 WHERE text4 MATCH 'other77 all'",
        "SELECT * FROM text4 WHERE docid = 300",
        "SELECT docid, word, snippet(external4) FROM external4('w1')",
        "SELECT * FROM terms4",
        "INSERT INTO text4 (text4) VALUES ('optimize')",
        "DELETE FROM external4 WHERE docid = 300",
        "REPLACE INTO text4 (docid, text) VALUES (300, 'new all')",
    ]);
}

#[test]
fn fails_each_read_of_an_r_tree() {
    check_statements(&[
        "SELECT * FROM places WHERE id = 300",
        "SELECT * FROM places WHERE low > 100 AND high < 390",
        "INSERT INTO places VALUES (NULL, 200, 201, 'new')",
        "REPLACE INTO places VALUES (300, 1, 2, 'new')",
        "UPDATE places SET low = 0 WHERE id = 300",
        "DELETE FROM places WHERE id % 5 = 0",
    ]);
}
