//! The fetches and round trips of cold queries. The files are deterministic, and so are the counts.

use super::simulation::{LocalFile, replay_partly_cached_reads, replay_reads};

/// A pseudorandom function of the integer column `i`.
const HASH: &str = "((i * 2654435761 % 1000003) * (i * 40503 % 999983) % 1000033)";
const FREE_SCATTERED_PAGES: &str = "CREATE TABLE junk (id INTEGER PRIMARY KEY, body);
    INSERT INTO junk SELECT i, zeroblob(400) FROM numbers ORDER BY hash;
    DELETE FROM junk WHERE id IN (SELECT i FROM numbers WHERE hash % 8 > 0);";

/// Returns the SQL that creates the test database, whose largest tables have `row_count` rows.
pub fn create_schema(pragmas: &str, row_count: u32, is_fragmented: bool) -> String {
    // Rows that arrive in random order split pages everywhere, and reuse the pages of deleted ones.
    let order = if is_fragmented { "hash" } else { "i" };
    let free_pages = if is_fragmented { FREE_SCATTERED_PAGES } else { "" };
    format!(
        "{pragmas};
         BEGIN;
         CREATE TEMP TABLE numbers AS
         WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT {row_count})
         SELECT i, {HASH} AS hash FROM series;
         {free_pages}
         CREATE TABLE documents (id INTEGER PRIMARY KEY, owner INTEGER, body TEXT);
         CREATE INDEX documents_owner ON documents (owner);
         INSERT INTO documents SELECT i, hash % 7, printf('%.*c', iif(i = 1, 900000, 20000), 'x')
         FROM numbers WHERE i <= {row_count} / 100 ORDER BY {order};
         CREATE TABLE customers (id INTEGER PRIMARY KEY, email TEXT UNIQUE, name TEXT);
         INSERT INTO customers SELECT i, 'user' || hash || '.' || i, printf('%100d', i)
         FROM numbers WHERE i <= {row_count} / 2 ORDER BY {order};
         CREATE TABLE orders (
             id INTEGER PRIMARY KEY, shop INTEGER, buyer INTEGER, customer INTEGER, email TEXT,
             time INTEGER, note TEXT);
         CREATE INDEX orders_shop ON orders (shop, time);
         CREATE INDEX orders_buyer ON orders (buyer);
         CREATE INDEX orders_time ON orders (time);
         INSERT INTO orders
         SELECT i, hash % 97, hash % 1999, customers.id, email, 1700000000 + i, printf('%150d', i)
         FROM numbers CROSS JOIN customers ON customers.id = 1 + hash % ({row_count} / 2)
         ORDER BY {order};
         CREATE TABLE events (
             tenant INTEGER, name TEXT, kind INTEGER, body TEXT, PRIMARY KEY (tenant, name)
         ) WITHOUT ROWID;
         CREATE INDEX events_kind ON events (kind);
         INSERT INTO events SELECT i % 3, printf('event%08d', i), hash % 97, printf('%60d', i)
         FROM numbers ORDER BY {order};
         COMMIT"
    )
}

/// Each must fetch exactly the pages that it reads.
pub const POINT_QUERIES: [&str; 8] = [
    "SELECT * FROM orders WHERE id = 12345",
    "SELECT * FROM orders WHERE time = 1700004321",
    "SELECT * FROM orders WHERE shop = 5 ORDER BY time DESC LIMIT 1",
    "SELECT * FROM events WHERE tenant = 1 AND name = 'event00010000'",
    "SELECT name FROM orders o JOIN customers c ON c.email = o.email WHERE o.id = 777",
    "SELECT note FROM orders WHERE id IN (11, 5000, 9000, 13000, 17000, 19000)",
    "SELECT owner FROM documents WHERE id = 50",
    "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT 200)
     SELECT (SELECT note FROM orders WHERE time = 1700000000 + i * i * i * 7919 % 60000) FROM series",
];

/// Each has the least factor by which prefetch must reduce its round trips.
pub const RANGE_QUERIES: [(&str, usize); 21] = [
    ("SELECT sum(length(note)) FROM orders NOT INDEXED", 40),
    ("SELECT note FROM orders ORDER BY id DESC", 40),
    ("SELECT note FROM orders WHERE id > 7000 LIMIT 3000", 5),
    ("SELECT sum(shop) FROM orders INDEXED BY orders_shop", 5),
    ("SELECT time FROM orders ORDER BY time DESC", 5),
    ("SELECT note FROM orders WHERE time BETWEEN 1700002000 AND 1700015000", 15),
    ("SELECT note FROM orders WHERE shop = 5", 15),
    ("SELECT note FROM orders WHERE shop = 6 ORDER BY time DESC", 15),
    ("SELECT note FROM orders WHERE shop = 7 ORDER BY time DESC LIMIT 50", 4),
    ("SELECT note FROM orders WHERE buyer = 123", 2),
    ("SELECT note FROM orders WHERE buyer BETWEEN 100 AND 130", 15),
    ("SELECT name FROM orders o JOIN customers c ON c.id = customer WHERE shop = 8 LIMIT 100", 6),
    ("SELECT name FROM orders o JOIN customers c ON c.email = o.email WHERE shop = 9", 10),
    ("SELECT name FROM orders o JOIN customers c ON c.id = customer WHERE o.id < 500", 10),
    ("SELECT sum(length(body)) FROM events", 20),
    ("SELECT body FROM events WHERE tenant = 1 ORDER BY name DESC", 10),
    ("SELECT body FROM events WHERE kind = 5", 10),
    ("SELECT unicode(body) FROM documents WHERE id > 1", 5),
    ("SELECT unicode(body) FROM documents WHERE id > 1 ORDER BY id DESC", 5),
    ("SELECT unicode(body) FROM documents WHERE owner = 3 AND id > 1", 3),
    ("SELECT unicode(body) FROM documents WHERE id = 1", 1),
];

fn create_file(pragmas: &str, is_fragmented: bool) -> LocalFile {
    LocalFile::create(&create_schema(pragmas, 60_000, is_fragmented))
}

fn create_files() -> [(&'static str, LocalFile); 4] {
    [
        ("default", create_file("", false)),
        ("small pages", create_file("PRAGMA page_size=1024", false)),
        ("fragmented", create_file("", true)),
        ("auto_vacuum", create_file("PRAGMA page_size=2048; PRAGMA auto_vacuum=FULL", true)),
    ]
}

#[test]
fn point_query_fetches_only_its_pages() {
    for (name, file) in &create_files() {
        for sql in POINT_QUERIES {
            let cost = replay_reads(&file.bytes, &file.trace_reads(sql, true));
            assert_eq!(cost.fetch_count, cost.needed_count, "{name}: {sql}");
        }
    }
}

#[test]
fn range_query_takes_few_round_trips_and_at_most_twice_its_fetches() {
    let mut failures = Vec::new();
    for (name, file) in &create_files() {
        for (sql, min_speedup) in RANGE_QUERIES {
            let cost = replay_reads(&file.bytes, &file.trace_reads(sql, true));
            let report = format!("{name}: {cost:?}: {sql}");
            if cost.round_trip_count * min_speedup > cost.needed_count
                || cost.fetch_count > 2 * cost.needed_count
            {
                failures.push(report);
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// In a fragmented file, only each page of a chain names the next.
#[test]
fn consecutive_overflow_chain_is_prefetched_to_its_end() {
    let file = create_file("", false);
    let offsets = file.trace_reads("SELECT body FROM documents WHERE id = 1", true);
    let cost = replay_reads(&file.bytes, &offsets);
    assert!(cost.round_trip_count * 20 < cost.needed_count, "{cost:?}");
    assert_eq!(cost.fetch_count, cost.needed_count);
}

#[test]
fn scan_keeps_its_root_through_thousands_of_hits() {
    let file = create_file("", false);
    let offsets = file.trace_reads(RANGE_QUERIES[1].0, true);
    let offsets: Vec<_> = offsets.into_iter().flat_map(|offset| [offset; 8]).collect();
    let cost = replay_partly_cached_reads(&file.bytes, &offsets, 5000);
    assert!(cost.round_trip_count < 25, "{cost:?}");
}

/// Without `mmap_size`, SQLite does not read again the pages in its own cache.
#[test]
fn lookups_are_predicted_from_first_reads_alone() {
    let file = create_file("", false);
    let cost = replay_reads(&file.bytes, &file.trace_reads(RANGE_QUERIES[6].0, false));
    assert!(cost.round_trip_count * 10 < cost.needed_count, "{cost:?}");
    assert!(cost.fetch_count <= 2 * cost.needed_count, "{cost:?}");
}

#[test]
fn reads_in_file_order_are_prefetched() {
    for (name, file) in &create_files() {
        let offsets: Vec<_> = (0..file.bytes.len() as u64).step_by(512).collect();
        let cost = replay_reads(&file.bytes, &offsets);
        assert!(cost.round_trip_count * 100 < cost.needed_count, "{name}: {cost:?}");
    }
}

/// No loop is found, because `second_key` is past the columns that a key of two values may use.
/// Each search inspects the outer table's leaf, and tries hundreds of keys for each of its rows.
#[test]
fn unproductive_search_for_a_loop_is_not_repeated_on_every_miss() {
    let flags: String = (0..28).map(|bit| format!("i >> {bit} & 1 AS flag{bit}, ")).collect();
    let file = LocalFile::create(&format!(
        "CREATE TEMP TABLE numbers AS
         WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT 20000)
         SELECT i FROM series;
         CREATE TABLE facts AS
         SELECT {flags} -i, {HASH} % 20000 AS second_key FROM numbers LIMIT 1000;
         CREATE TABLE dimensions (first_key, second_key, body, PRIMARY KEY (first_key, second_key))
         WITHOUT ROWID;
         INSERT INTO dimensions SELECT 0, i, zeroblob(100) FROM numbers"
    ));
    let sql = "SELECT body FROM facts CROSS JOIN dimensions
               ON first_key = flag27 AND dimensions.second_key = facts.second_key";
    let cost = replay_reads(&file.bytes, &file.trace_reads(sql, true));
    assert!(cost.inspection_count < 3 * cost.needed_count, "{cost:?}");
}

/// FTS5 and `IN` look up their rows in key order, with irregular steps.
#[test]
fn dense_lookups_of_sorted_keys_are_prefetched() {
    let file = LocalFile::create(&format!(
        "CREATE VIRTUAL TABLE documents USING fts5(body);
         WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT 20000)
         INSERT INTO documents SELECT printf('word%d%200s', {HASH} % 25, '') FROM series"
    ));
    let offsets = file.trace_reads("SELECT body FROM documents('word7')", true);
    let cost = replay_reads(&file.bytes, &offsets);
    assert!(cost.round_trip_count * 5 < cost.needed_count, "{cost:?}");
    assert!(cost.fetch_count <= 2 * cost.needed_count, "{cost:?}");
}
