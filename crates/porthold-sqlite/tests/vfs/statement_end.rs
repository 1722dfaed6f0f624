//! By default, a write that has succeeded outside a transaction is durable, whatever cursors are open.
#![allow(unsafe_code)]

use rusqlite::Connection;
use rusqlite::ffi::*;
use rusqlite::functions::FunctionFlags;

use crate::commit_timing::{BLOB, Cursor, INSERT, RETURNING, VACUUM, create_tables};
use crate::fixture::*;
use crate::statement_trace::set_trace;

const COUNT_ORDERS: &str = "SELECT count(*) FROM orders";

fn count_pages(connection: &Connection) -> i64 {
    query_value(connection, "PRAGMA page_count")
}

#[test]
fn incremental_vacuum_commits_before_its_first_step_returns() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.connect();
    let reader = primary.connect();
    create_tables(&connection);
    let old_page_count = count_pages(&reader);
    let mut statement = connection.prepare(VACUUM).unwrap();
    assert_eq!(statement.column_count(), 0);
    for run_count in 1..=2 {
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap();
        assert_eq!(count_pages(&reader), old_page_count - 2 * run_count);
        set_trace(&connection, false);
        connection.execute_batch(INSERT).unwrap();
        assert_eq!(query_value::<i64>(&reader, COUNT_ORDERS), run_count);
    }
    connection.execute_batch("PRAGMA main.Incremental_Vacuum").unwrap();
    assert_eq!(query_value::<i64>(&reader, "PRAGMA freelist_count"), 0);
}

#[test]
fn no_write_waits_for_the_cursor_of_an_incremental_vacuum() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.connect();
    let reader = primary.connect();
    create_tables(&connection);
    let nested_insert = format!("SELECT run_sql('{}')", INSERT.replace('\'', "''"));
    let transaction = format!("BEGIN; {INSERT}; COMMIT");
    for (index, sql) in [INSERT, &nested_insert, &transaction].into_iter().enumerate() {
        let old_page_count = count_pages(&reader);
        let (vacuum, _) = Cursor::open(&connection, VACUUM, 0);
        let (blob, code) = Cursor::open(&connection, BLOB, 1);
        assert_eq!(code, SQLITE_PERM);
        blob.close(false);
        let conflict = "INSERT OR ROLLBACK INTO orders (id) VALUES (9), (9)";
        assert_fails(&connection, conflict, SQLITE_CONSTRAINT_PRIMARYKEY);
        let (write, _) = Cursor::open(&connection, "INSERT INTO ids VALUES (1)", 0);
        assert_eq!(write.close(true), [SQLITE_DONE, SQLITE_OK]);
        connection.execute_batch(sql).unwrap();
        assert_eq!(query_value::<i64>(&reader, COUNT_ORDERS), index as i64 + 1, "{sql}");
        assert_eq!(count_pages(&reader), old_page_count - 2);
        vacuum.close(false);
    }
}

#[test]
fn incremental_vacuum_keeps_the_value_of_query_only() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().connect();
    create_tables(&connection);
    let (cursor, _) = Cursor::open(&connection, VACUUM, 0);
    assert!(!query_value::<bool>(&connection, "PRAGMA temp.query_only"));
    connection.execute_batch("PRAGMA temp.query_only=1").unwrap();
    cursor.close(false);
    assert_fails(&connection, INSERT, SQLITE_READONLY);
    assert_fails(&connection, VACUUM, SQLITE_READONLY);
}

#[test]
fn refuses_an_incremental_vacuum_that_was_prepared_in_an_earlier_transaction() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().connect();
    create_tables(&connection);
    connection.execute_batch("BEGIN").unwrap();
    let mut statement = connection.prepare(VACUUM).unwrap();
    connection.execute_batch("COMMIT").unwrap();
    let error = statement.exists([]).unwrap_err();
    assert_eq!(error.sqlite_extended_error_code(), Some(SQLITE_PERM));
    assert_last_error("prepare it outside a transaction");
}

#[test]
fn incremental_vacuum_fails_behind_an_unfinished_one() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.connect();
    create_tables(&connection);
    let old_page_count = count_pages(&connection);
    let local_file = "ATTACH '' AS local; PRAGMA local.auto_vacuum=INCREMENTAL;
        CREATE TABLE local.filler AS SELECT zeroblob(100000); DELETE FROM local.filler";
    connection.execute_batch(local_file).unwrap();
    let (cursor, _) = Cursor::open(&connection, "PRAGMA local.incremental_vacuum", 0);
    assert_fails(&connection, VACUUM, SQLITE_NOMEM);
    cursor.close(false);
    connection.execute_batch("ROLLBACK").unwrap();
    assert_eq!(count_pages(&primary.connect()), old_page_count);
}

#[test]
fn write_fails_if_its_function_leaves_a_write_unfinished() {
    thread_local! {
        static CURSOR: std::cell::Cell<Option<Cursor>> = const { std::cell::Cell::new(None) };
    }
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.connect();
    let reader = primary.connect();
    create_tables(&connection);
    connection
        .create_scalar_function("open_cursor", 1, FunctionFlags::empty(), |context| {
            // SAFETY: the reference stays on this thread.
            let connection = unsafe { context.get_connection() }?;
            let (cursor, code) = Cursor::open(&connection, &context.get::<String>(0)?, 1);
            CURSOR.set(Some(cursor));
            Ok(code)
        })
        .unwrap();
    for sql in [RETURNING, BLOB, "PRAGMA journal_mode", "EXPLAIN DELETE FROM orders"] {
        set_trace(&connection, false);
        let result = connection.execute("INSERT INTO orders (state) SELECT open_cursor(?)", [sql]);
        assert_eq!(result.unwrap_err().sqlite_extended_error_code(), Some(SQLITE_NOMEM), "{sql}");
        assert_last_error("cursor was open");
        reader.execute_batch("BEGIN IMMEDIATE; ROLLBACK").unwrap();
        CURSOR.take().unwrap().close(false);
        assert_fails(&connection, "COMMIT", SQLITE_IOERR_WRITE);
        assert!(connection.is_autocommit());
        assert_eq!(query_value::<i64>(&reader, COUNT_ORDERS), 0);
    }
    let sql =
        format!("INSERT INTO orders (state) SELECT run_sql('{}')", INSERT.replace('\'', "''"));
    connection.execute_batch(&sql).unwrap();
    assert_eq!(query_value::<i64>(&reader, COUNT_ORDERS), 2);
}

#[test]
fn failed_commit_of_a_release_leaves_no_transaction_to_retry() {
    let check_release = |replaces_trace: bool| {
        let cluster = Cluster::new();
        let primary = cluster.start_primary();
        let _writer = primary.create_accounts(10);
        let connection = primary.try_connect("&timeout_ms=2000").unwrap();
        connection.execute_batch(&format!("SAVEPOINT payment; {DEPOSIT}")).unwrap();
        assert_fails(&connection, "RELEASE missing", SQLITE_ERROR);
        primary.log.gates().append.requests.hold_if(is_commit);
        if replaces_trace {
            set_trace(&connection, false);
        }
        assert_fails(&connection, "RELEASE payment", SQLITE_IOERR_FSYNC);
        assert!(connection.is_autocommit());
        assert_fails(&connection, "RELEASE payment", SQLITE_ERROR);
        primary.log.gates().append.requests.open();
    };
    std::thread::scope(|scope| {
        scope.spawn(|| check_release(false));
        scope.spawn(|| check_release(true));
    });
}

#[test]
fn untraced_pragma_reads_no_header_of_a_failed_commit() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let _writer = primary.create_accounts(10);
    let connection = primary.try_connect("&timeout_ms=2000").unwrap();
    let mut pragma = connection.prepare("PRAGMA user_version").unwrap();
    let (cursor, _) = Cursor::open(&connection, "SELECT * FROM accounts", 0);
    primary.log.gates().append.requests.hold_if(is_commit);
    assert_fails(&connection, "PRAGMA user_version=5", SQLITE_IOERR_FSYNC);
    for _ in 0..2 {
        set_trace(&connection, false);
        let result = pragma.query_row([], |row| row.get::<_, i64>(0));
        assert_eq!(result.unwrap_err().sqlite_extended_error_code(), Some(SQLITE_IOERR_READ));
        assert_fails(&connection, "PRAGMA user_version", SQLITE_IOERR_READ);
    }
    cursor.close(false);
    assert_eq!(pragma.query_row([], |row| row.get(0)), Ok(0));
    primary.log.gates().append.requests.open();
}
