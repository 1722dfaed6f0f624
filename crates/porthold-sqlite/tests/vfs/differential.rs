//! Runs the same random SQL through the VFS and on a plain file, and compares every result.
//!
//! `PORTHOLD_SQLITE_SEEDS=FIRST..END` selects other seeds.

use porthold_sqlite::WriterQueue;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rusqlite::Connection;
use rusqlite::types::Value;

use crate::fixture::*;

const STEP_COUNT: usize = 400;
pub const SCHEMA: &str =
    "CREATE TABLE a (id INTEGER PRIMARY KEY, number INTEGER UNIQUE, text TEXT);
    CREATE TABLE b (key TEXT PRIMARY KEY, number INTEGER, text TEXT) WITHOUT ROWID";
pub const CONTENTS: &str = "SELECT * FROM a UNION ALL SELECT * FROM b
    UNION ALL SELECT name, rootpage, sql FROM sqlite_schema ORDER BY 1";

pub type Rows = Vec<Vec<Value>>;

pub fn query_rows(connection: &Connection, sql: &str) -> rusqlite::Result<Rows> {
    let mut statement = connection.prepare(sql)?;
    let column_count = statement.column_count();
    statement
        .query_map([], |row| (0..column_count).map(|index| row.get(index)).collect())?
        .collect()
}

pub fn run_statement(connection: &Connection, sql: &str) -> Result<Rows, String> {
    query_rows(connection, sql).map_err(|error| error.to_string())
}

pub fn generate_data_statement(random: &mut StdRng) -> String {
    let (id, number) = (random.random_range(0..400), random.random_range(0..2_000));
    let count = random.random_range(1..60);
    let length = [10, 200, 3_000, 20_000].choose(random).unwrap();
    let text = format!("printf('%.*c', {length}, char({}))", random.random_range(65..91));
    let ids =
        format!("WITH RECURSIVE s(i) AS (SELECT {id} UNION ALL SELECT i + 1 FROM s LIMIT {count})");
    let conflict = ["ABORT", "REPLACE", "REPLACE", "IGNORE", "FAIL"].choose(random).unwrap();
    match random.random_range(0..12) {
        0..3 => format!("{ids} INSERT OR {conflict} INTO a SELECT i, i + {number}, {text} FROM s"),
        3 => format!("{ids} INSERT OR {conflict} INTO b SELECT 'key' || i, i, {text} FROM s"),
        4 => format!("UPDATE a SET text = {text} WHERE id BETWEEN {id} AND {id} + {count}"),
        5 => format!("UPDATE OR {conflict} a SET number = number + {count} WHERE id > {id}"),
        6 => format!("DELETE FROM a WHERE id BETWEEN {id} AND {id} + 3 * {count}"),
        7 => format!("DELETE FROM b WHERE number % {count} = 0"),
        8 => {
            format!("SELECT count(*), sum(length(text)), max(text) FROM a WHERE number > {number}")
        }
        9 => "SELECT id, key, length(b.text) FROM a JOIN b ON b.number = a.id ORDER BY 1".into(),
        // Without the conditions, the error would depend on when a connection last read the schema.
        10 => "CREATE INDEX IF NOT EXISTS by_text ON a (substr(text, 1, 300), number)".into(),
        _ => "DROP INDEX IF EXISTS by_text".into(),
    }
}

fn generate_control_statement(random: &mut StdRng) -> String {
    let statements = [
        "BEGIN",
        "BEGIN IMMEDIATE",
        "COMMIT",
        "COMMIT",
        "ROLLBACK",
        "SAVEPOINT s",
        "ROLLBACK TO s",
        "RELEASE s",
        "VACUUM",
        "PRAGMA incremental_vacuum(20)",
        "PRAGMA page_count",
        "PRAGMA freelist_count",
    ];
    let settings: [(&str, &[&str]); 7] = [
        ("page_size", &["512", "1024", "4096", "8192", "32768"]),
        ("auto_vacuum", &["NONE", "FULL", "INCREMENTAL"]),
        ("cache_size", &["2", "20", "2000"]),
        ("journal_mode", &["DELETE", "TRUNCATE", "PERSIST", "MEMORY"]),
        ("mmap_size", &["0", "100000000"]),
        ("secure_delete", &["ON", "OFF"]),
        ("user_version", &["1", "2"]),
    ];
    if random.random_bool(0.6) {
        return (*statements.choose(random).unwrap()).into();
    }
    let (name, values) = settings.choose(random).unwrap();
    format!("PRAGMA {name} = {}", values.choose(random).unwrap())
}

fn run_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let directory = tempfile::tempdir().unwrap();
    let open_file = || {
        let connection = Connection::open(directory.path().join("plain.db")).unwrap();
        connection.pragma_update(None, "synchronous", "OFF").unwrap();
        connection
    };
    let cluster = Cluster::new();
    let cache_bytes = *[128 << 10, 1 << 20, LARGE_CACHE_BYTES].choose(&mut random).unwrap();
    let primary = cluster.start_node("bank", cache_bytes, |_| {}).promote();
    let replica = cluster.start_node("bank", cache_bytes, |_| {});
    let (actual, expected, queue_expected) = (primary.connect(), open_file(), open_file());
    let (reader, queue) = (replica.connect(), WriterQueue::start(primary.connect()).unwrap());
    for connection in [&actual, &expected] {
        connection.execute_batch(SCHEMA).unwrap();
    }

    for step in 0..STEP_COUNT {
        let context = format!("seed={seed} step={step}");
        match random.random_range(0..20) {
            0 => primary.database.compute().cache().clear(),
            1 if actual.is_autocommit() => {
                wait_for_token(&reader, get_token(&actual));
                // Both writers run it: a query refreshes the schema that its connection caches.
                let expected_rows = run_statement(&expected, CONTENTS);
                for (name, connection) in [("replica", &reader), ("primary", &actual)] {
                    assert!(
                        run_statement(connection, CONTENTS) == expected_rows,
                        "{context}: the {name} differs"
                    );
                }
            }
            2 if actual.is_autocommit() => {
                let statements: Vec<_> =
                    (0..6).map(|_| generate_data_statement(&mut random)).collect();
                run_burst(&primary, &queue, &queue_expected, statements, &context);
            }
            choice => {
                let sql = match choice {
                    ..10 => generate_control_statement(&mut random),
                    _ => generate_data_statement(&mut random),
                };
                let mut results =
                    [&actual, &expected].map(|connection| run_statement(connection, &sql));
                // Outside a transaction, `incremental_vacuum` omits its rows, which have no column.
                if actual.is_autocommit()
                    && let Ok(rows) = &mut results[1]
                {
                    rows.retain(|row| !row.is_empty());
                }
                assert_eq!(results[0], results[1], "{context}: {sql}");
            }
        }
    }
    for connection in [&actual, &expected] {
        let _ = connection.execute_batch("COMMIT");
    }
    let cold_reader = cluster.start_replica().connect();
    assert!(
        run_statement(&cold_reader, CONTENTS) == run_statement(&expected, CONTENTS),
        "seed={seed}"
    );
    check_integrity(&cold_reader);
}

/// Runs each statement as one queued transaction, and then on the file in the order of their last
/// runs, which a miss changes.
fn run_burst(
    node: &Node,
    queue: &WriterQueue,
    file: &Connection,
    statements: Vec<String>,
    context: &str,
) {
    let order = std::sync::Arc::new(parking_lot::Mutex::new(Vec::new()));
    let transactions = statements.iter().cloned().enumerate().map(|(index, sql)| {
        let order = order.clone();
        queue.execute(move |connection| {
            let mut order = order.lock();
            order.retain(|&earlier| earlier != index);
            order.push(index);
            query_rows(connection, &sql)
        })
    });
    let results = node.block_on(futures::future::join_all(transactions));
    for &index in order.lock().iter() {
        let sql = &statements[index];
        file.execute_batch("BEGIN").unwrap();
        let expected = run_statement(file, sql);
        file.execute_batch(if expected.is_ok() { "COMMIT" } else { "ROLLBACK" }).unwrap();
        let actual = results[index].as_ref().map(|committed| committed.value.clone());
        assert_eq!(actual.map_err(ToString::to_string), expected, "{context}: queued {sql}");
    }
}

pub fn list_seeds(default_range: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("PORTHOLD_SQLITE_SEEDS").unwrap_or(default_range.into());
    let (first, end) = seeds.split_once("..").expect("PORTHOLD_SQLITE_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn matches_a_plain_file() {
    list_seeds("0..12").for_each(run_seed);
}
