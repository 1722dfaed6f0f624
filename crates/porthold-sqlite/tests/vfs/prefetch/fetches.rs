//! Prefetch in the VFS, on in-memory services.

use std::thread;

use porthold_core::{Error, PAGE_SIZE};
use rusqlite::Connection;
use rusqlite::types::Value;

use super::predictions::{POINT_QUERIES, RANGE_QUERIES, create_schema};
use super::simulation::LocalFile;
use crate::fixture::{Cluster, LARGE_CACHE_BYTES, Node, get_token, wait_until};

const LOOKUP_QUERY: &str = "SELECT note FROM orders WHERE shop = 5";

fn query_rows(connection: &Connection, sql: &str) -> Vec<Value> {
    let mut statement = connection.prepare(sql).unwrap();
    statement.query_map([], |row| row.get(0)).and_then(Iterator::collect).unwrap()
}

/// Returns a cluster and a local file with equal contents, and a connection to the cluster's primary.
fn create_databases(pragmas: &str) -> (Cluster, Connection, LocalFile) {
    let schema = create_schema(pragmas, 6000, true);
    let cluster = Cluster::new();
    let writer = cluster.start_primary().connect();
    writer.execute_batch(&schema).unwrap();
    (cluster, writer, LocalFile::create(&schema))
}

/// The cache's own readahead is off, as it is on a compute that a URI starts.
fn start_replica(cluster: &Cluster) -> Node {
    cluster.start_node("bank", LARGE_CACHE_BYTES, |config| config.cache.readahead = false)
}

/// Returns a connection that has loaded the schema.
fn connect_and_prepare(replica: &Node, parameters: &str) -> Connection {
    let connection = replica.try_connect(parameters).unwrap();
    connection.prepare(LOOKUP_QUERY).unwrap();
    connection
}

#[test]
fn cold_queries_of_a_superseded_snapshot_match_a_local_file() {
    for page_size in [1024, 8192, 65_536] {
        let (cluster, writer, file) = create_databases(&format!("PRAGMA page_size={page_size}"));
        let token = get_token(&writer);
        writer
            .execute_batch(
                "UPDATE orders SET note = 'new', shop = shop + 1; UPDATE customers SET name = 'new';
                 DELETE FROM events WHERE kind < 50; DELETE FROM documents WHERE id % 2 = 0",
            )
            .unwrap();
        let replica = start_replica(&cluster);
        for sql in POINT_QUERIES.into_iter().chain(RANGE_QUERIES.map(|(sql, _)| sql)) {
            replica.database.compute().cache().clear();
            let reader = connect_and_prepare(&replica, &format!("&lsn={token}"));
            let is_equal = query_rows(&reader, sql) == query_rows(&file.connect(), sql);
            assert!(is_equal, "page_size={page_size}: {sql}");
        }
    }
}

#[test]
fn rows_of_an_index_are_fetched_concurrently_and_a_failed_prefetch_is_harmless() {
    let (cluster, _writer, file) = create_databases("");
    let replica = start_replica(&cluster);
    let reader = connect_and_prepare(&replica, "");
    // This caches the index leaf, and the path to the first row.
    query_rows(&reader, &format!("{LOOKUP_QUERY} LIMIT 1"));
    let requests = &replica.pages.gates().requests;
    let first_count = requests.get_count();
    requests.hold_all();
    let query = thread::spawn(move || query_rows(&reader, LOOKUP_QUERY));
    wait_until(|| requests.get_held_count() >= 16);
    let held_calls: Vec<_> = (0..16).map(|_| replica.block_on(requests.wait_for_held())).collect();
    requests.open();
    for call in held_calls {
        call.fail(Error::Unavailable("injected".into()));
    }
    let expected = query_rows(&file.connect(), LOOKUP_QUERY);
    assert_eq!(query.join().unwrap(), expected);
    assert!(requests.get_count() - first_count <= 2 * expected.len() as u64 + 16);
}

#[test]
fn blocks_of_one_large_page_are_fetched_concurrently() {
    let (cluster, _writer, file) = create_databases("PRAGMA page_size=65536");
    let replica = start_replica(&cluster);
    let reader = connect_and_prepare(&replica, "");
    let requests = &replica.pages.gates().requests;
    requests.hold_all();
    let sql = "SELECT note FROM orders WHERE id = 777";
    let query = thread::spawn(move || query_rows(&reader, sql));
    wait_until(|| requests.get_held_count() == 65_536 / PAGE_SIZE);
    requests.open();
    assert_eq!(query.join().unwrap(), query_rows(&file.connect(), sql));
}
