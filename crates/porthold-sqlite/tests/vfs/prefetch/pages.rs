//! The page parser against SQLite's own files, intact and damaged.

use bytes::Bytes;
use porthold_sqlite::prefetch::{FileFormat, Node, Value};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rusqlite::types::{Value as SqlValue, ValueRef};

use super::predictions::{RANGE_QUERIES, create_schema};
use super::simulation::{LocalFile, replay_reads};

fn draw_literal(random: &mut SmallRng, page_size: u64) -> String {
    let max_length = if random.random_bool(0.8) { 40 } else { 3 * page_size };
    let length = random.random_range(1..max_length);
    match random.random_range(0..5) {
        0 => "NULL".into(),
        1 => (random.random::<i64>() >> random.random_range(0..64)).to_string(),
        2 => format!("{}.5", random.random::<i32>()),
        3 => format!("printf('%{length}d', {})", random.random::<u32>()),
        _ => format!("zeroblob({length})"),
    }
}

fn read_page(bytes: &Bytes, page: u32) -> Bytes {
    let range = FileFormat::parse(bytes).unwrap().locate_page(page).unwrap();
    bytes.slice(range.start as usize..range.end as usize)
}

/// Appends the values that are in the cells of the tree at `page`, in key order, each row with whether
/// it overflows. Returns the number of the tree's pages, after checking the length of each chain.
fn collect_rows(bytes: &Bytes, page: u32, rows: &mut Vec<(Vec<SqlValue>, bool)>) -> u64 {
    let format = FileFormat::parse(bytes).unwrap();
    let node = Node::parse(format, page, read_page(bytes, page)).unwrap();
    let mut page_count = 1;
    for index in 0..=node.count_cells() {
        if let Some(&child) = node.children.get(index) {
            page_count += collect_rows(bytes, child, rows);
        }
        if index == node.count_cells() || (node.is_table && !node.is_leaf()) {
            continue;
        }
        let cell = node.get_cell(index).unwrap();
        if let Some(chain) = cell.overflow {
            let get_next_page =
                |page, _| u32::from_be_bytes(*read_page(bytes, page).first_chunk().unwrap());
            assert_eq!((0..chain.page_count).fold(chain.first_page, get_next_page), 0);
            page_count += chain.page_count;
        }
        let values = cell.list_values().map(|value| match value {
            Value::Null => SqlValue::Null,
            Value::Integer(integer) => SqlValue::Integer(integer),
            Value::Real(real) => SqlValue::Real(real),
            Value::Text(text) => SqlValue::Text(ValueRef::Text(text).as_str().unwrap().into()),
            Value::Blob(blob) => SqlValue::Blob(blob.into()),
        });
        rows.push((values.collect(), cell.overflow.is_some()));
    }
    page_count
}

#[test]
fn parser_finds_every_page_and_row_that_sqlite_wrote() {
    for seed in 0..16 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let page_size = 512 << (seed % 8);
        let mut sql = format!(
            "PRAGMA page_size={page_size}; BEGIN; CREATE TABLE t (a, b); CREATE INDEX i ON t (a, b);"
        );
        for _ in 0..200 {
            let rowid = random.random::<i64>() >> random.random_range(0..64);
            let [a, b] = [(); 2].map(|()| draw_literal(random, page_size));
            sql += &format!("INSERT OR IGNORE INTO t (rowid, a, b) VALUES ({rowid}, {a}, {b});");
        }
        let file = LocalFile::create(&(sql + "COMMIT"));
        let connection = file.connect();
        let mut page_count = 1;
        for (root_page, query) in [
            (2, "SELECT rowid, a, b FROM t ORDER BY rowid"),
            (3, "SELECT a, b, rowid FROM t ORDER BY a, b, rowid"),
        ] {
            let mut rows = Vec::new();
            page_count += collect_rows(&file.bytes, root_page, &mut rows);
            let mut statement = connection.prepare(query).unwrap();
            let expected_rows: Vec<[SqlValue; 3]> = statement
                .query_map([], |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?]))
                .and_then(Iterator::collect)
                .unwrap();
            assert_eq!(rows.len(), expected_rows.len(), "seed={seed}");
            for ((values, has_overflow), expected) in rows.iter().zip(&expected_rows) {
                assert!(expected.starts_with(values), "seed={seed}");
                assert_eq!(values.len() < expected.len(), *has_overflow, "seed={seed}");
            }
        }
        let free_count: u32 = crate::fixture::query_value(&connection, "PRAGMA freelist_count");
        let file_page_count = file.bytes.len() as u64 / page_size;
        assert_eq!(page_count + u64::from(free_count), file_page_count, "seed={seed}");
    }
}

/// The reads are those of the intact file, so they contradict the damaged pages too.
#[test]
fn damaged_pages_cause_no_panic_and_few_fetches() {
    const PAGE_SIZE: usize = 512;
    let file = LocalFile::create(&create_schema("PRAGMA page_size=512", 3000, true));
    let traces = RANGE_QUERIES.map(|(sql, _)| file.trace_reads(sql, true));
    for seed in 0..300 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let offsets = &traces[seed as usize % traces.len()];
        let mut bytes = file.bytes.to_vec();
        for _ in 0..random.random_range(1..=offsets.len().min(200)) {
            let mut draw_start = || {
                let offset = offsets[random.random_range(0..offsets.len())] as usize;
                (offset - offset % PAGE_SIZE).max(PAGE_SIZE)
            };
            let [start, other_start] = [draw_start(), draw_start()];
            match random.random_range(0..4) {
                0 => bytes[start + random.random_range(0..16)] = random.random(),
                1 => bytes[start + random.random_range(0..PAGE_SIZE)] = random.random(),
                2 => bytes.copy_within(other_start..other_start + PAGE_SIZE, start),
                // The page becomes its own right child or its own next overflow page.
                _ => {
                    let page = (start / PAGE_SIZE + 1) as u32;
                    let field = start + if bytes[start] == 0 { 0 } else { 8 };
                    bytes[field..field + 4].copy_from_slice(&page.to_be_bytes());
                }
            }
        }
        let cost = replay_reads(&bytes.into(), offsets);
        assert!(cost.fetch_count <= 2 * cost.needed_count + 192, "seed={seed}: {cost:?}");
    }
}
