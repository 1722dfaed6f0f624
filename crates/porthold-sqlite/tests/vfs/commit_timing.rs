//! With `autocommit_returning=1`, a statement commits exactly when it would on a local file, and a
//! failed commit fails the next statement.
#![allow(unsafe_code)]

use std::ffi::{CString, c_int};
use std::ptr::null_mut;

use rusqlite::Connection;
use rusqlite::ffi::*;

use crate::fixture::*;
use crate::statement_trace::set_trace;

const SCHEMA: &str = "PRAGMA auto_vacuum=INCREMENTAL;
    CREATE TABLE orders (id INTEGER PRIMARY KEY, state);
    CREATE TABLE receipts AS SELECT zeroblob(1) AS image;
    CREATE TABLE filler AS SELECT zeroblob(2000000);
    DELETE FROM filler;
    CREATE VIRTUAL TABLE notes USING fts5(text);
    CREATE VIRTUAL TABLE titles USING fts4(text);
    CREATE TRIGGER add_note AFTER INSERT ON orders WHEN new.state = 'indexed' BEGIN
        INSERT INTO notes VALUES ('paid');
        INSERT INTO titles VALUES ('paid');
    END";
/// Differs after the commit of any write below.
const STATE_QUERY: &str = "SELECT format('orders=%d notes=%d titles=%d setting=%d image=%s',
    (SELECT count(*) FROM orders),
    (SELECT count(*) FROM notes('paid')),
    (SELECT count(*) FROM titles WHERE text MATCH 'paid'),
    (SELECT v FROM notes_config WHERE k = 'counter'),
    (SELECT hex(image) FROM receipts))";
/// Stands for a write through `sqlite3_blob_open`.
pub const BLOB: &str = "blob";
pub const INSERT: &str = "INSERT INTO orders (state) VALUES ('new')";
pub const RETURNING: &str = "INSERT INTO orders (state) VALUES ('new'), ('new') RETURNING id";
const CONFLICT: &str = "INSERT OR ROLLBACK INTO orders (id) VALUES (1), (1)";
pub const VACUUM: &str = "PRAGMA incremental_vacuum(2)";
/// Each of these keeps other writes from committing until it ends.
const UNFINISHED_STATEMENTS: [&str; 8] = [
    RETURNING,
    "INSERT INTO orders (state) VALUES ('indexed') RETURNING id",
    "INSERT INTO ids VALUES (1) RETURNING id",
    BLOB,
    "EXPLAIN DELETE FROM orders",
    "PRAGMA journal_mode",
    "PRAGMA temp.journal_mode",
    VACUUM,
];
const OTHER_STATEMENTS: [&str; 10] = [
    INSERT,
    "INSERT INTO orders (state) VALUES ('indexed')",
    "INSERT INTO ids VALUES (1), (2)",
    CONFLICT,
    "SELECT run_sql('INSERT INTO orders (state) VALUES (''new'')')",
    "SELECT run_sql('REPLACE INTO ''main''.''notes_config''
        SELECT ''counter'', 1 + total(v) FROM notes_config WHERE k = ''counter''')",
    "SELECT * FROM notes('paid')",
    "SELECT * FROM pragma_journal_mode",
    "PRAGMA query_only",
    "BEGIN",
];

/// A statement or a blob that has had its first step. It must be closed before its connection.
pub enum Cursor {
    Statement(*mut sqlite3_stmt, c_int),
    Blob(*mut sqlite3_blob),
}

impl Cursor {
    /// Returns the cursor and the result code of its first step. A blob gets the value `byte`.
    pub fn open(connection: &Connection, sql: &str, byte: u8) -> (Self, c_int) {
        // SAFETY: the connection is open, and each text is a C string.
        unsafe {
            let handle = connection.handle();
            if sql == BLOB {
                let [schema, table, column] =
                    [c"main", c"receipts", c"image"].map(|name| name.as_ptr());
                let mut blob = null_mut();
                let mut code = sqlite3_blob_open(handle, schema, table, column, 1, 1, &mut blob);
                if code == SQLITE_OK {
                    code = sqlite3_blob_write(blob, (&raw const byte).cast(), 1, 0);
                }
                return (Self::Blob(blob), code);
            }
            let sql = CString::new(sql).unwrap();
            let mut statement = null_mut();
            let mut code = sqlite3_prepare_v2(handle, sql.as_ptr(), -1, &mut statement, null_mut());
            if code == SQLITE_OK {
                code = sqlite3_step(statement);
            }
            (Self::Statement(statement, code), code)
        }
    }

    /// Returns the result code of the last step if `reads_rows`, and that of the close.
    pub fn close(self, reads_rows: bool) -> [c_int; 2] {
        // SAFETY: each handle is open or null.
        unsafe {
            match self {
                Self::Blob(blob) => [SQLITE_OK, sqlite3_blob_close(blob)],
                Self::Statement(statement, mut code) => {
                    while reads_rows && code == SQLITE_ROW {
                        code = sqlite3_step(statement);
                    }
                    [code, sqlite3_finalize(statement)]
                }
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Case {
    statements: [&'static str; 2],
    replaces_trace: bool,
    closes_in_reverse: bool,
    reads_rows: bool,
}

fn list_cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for first in UNFINISHED_STATEMENTS {
        for second in UNFINISHED_STATEMENTS.into_iter().chain(OTHER_STATEMENTS) {
            cases.extend((0..8).map(|bits| Case {
                statements: [first, second],
                replaces_trace: bits & 1 != 0,
                closes_in_reverse: bits & 2 != 0,
                reads_rows: bits & 4 != 0,
            }));
        }
    }
    // On a local file, that vacuum goes on with no transaction. It has a test of its own below.
    cases.retain(|case| !(case.statements == [VACUUM, CONFLICT] && case.reads_rows));
    cases
}

pub fn create_tables(connection: &Connection) {
    connection.execute_batch(SCHEMA).unwrap();
    connection.execute_batch("PRAGMA synchronous=OFF; CREATE TEMP TABLE ids (id)").unwrap();
    create_sql_runner(connection);
}

/// Returns the result of each call, and what `reader` sees after it.
fn run_case(case: Case, writer: &Connection, reader: &Connection, byte: u8) -> Vec<String> {
    let mut history = Vec::new();
    let mut record_result = |codes: &[c_int]| {
        let state: String = query_value(reader, STATE_QUERY);
        history.push(format!("codes={codes:?} is_autocommit={} {state}", writer.is_autocommit()));
    };
    let mut cursors = Vec::new();
    for sql in case.statements {
        let (cursor, code) = Cursor::open(writer, sql, byte);
        cursors.push(cursor);
        record_result(&[code]);
        if case.replaces_trace {
            set_trace(writer, false);
        }
    }
    if case.closes_in_reverse {
        cursors.reverse();
    }
    for cursor in cursors {
        record_result(&cursor.close(case.reads_rows));
    }
    if !writer.is_autocommit() {
        writer.execute_batch("COMMIT").unwrap();
    }
    // The writer's own view, which would also report an earlier failure.
    history.push(query_value(writer, STATE_QUERY));
    history
}

#[test]
fn every_pair_of_statements_commits_as_on_a_local_file() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let writer = primary.try_connect("&autocommit_returning=1").unwrap();
    let reader = primary.connect();
    let directory = tempfile::tempdir().unwrap();
    let local_writer = Connection::open(directory.path().join("local.db")).unwrap();
    let local_reader = Connection::open(directory.path().join("local.db")).unwrap();
    create_tables(&writer);
    create_tables(&local_writer);
    for (index, case) in list_cases().into_iter().enumerate() {
        let expected = run_case(case, &local_writer, &local_reader, index as u8);
        assert_eq!(run_case(case, &writer, &reader, index as u8), expected, "{case:?}");
    }
    assert!(query_value::<i64>(&reader, "PRAGMA freelist_count") > 0, "each vacuum had a row");
    check_integrity(&primary.connect());
}

/// SQLite lets it go on, and would then change the cache's own pages, which it has only borrowed.
#[test]
fn write_cannot_continue_after_its_transaction_was_rolled_back() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.connect();
    create_tables(&connection);
    let trigger = format!(
        "CREATE TEMP VIEW requests AS SELECT 1 AS id;
        CREATE TEMP TRIGGER add_order INSTEAD OF INSERT ON requests BEGIN
            SELECT run_sql('BEGIN; ROLLBACK');
            {INSERT};
        END"
    );
    connection.execute_batch(&trigger).unwrap();
    let old_state: String = query_value(&connection, STATE_QUERY);
    for mmap_size in [1 << 30, 0] {
        connection.pragma_update(None, "mmap_size", mmap_size).unwrap();
        check_integrity(&connection);
        connection.execute_batch("BEGIN").unwrap();
        let (cursor, _) = Cursor::open(&connection, VACUUM, 0);
        connection.execute_batch("ROLLBACK").unwrap();
        assert_eq!(cursor.close(true), [SQLITE_IOERR_READ; 2], "mmap_size={mmap_size}");
        assert_last_error("transaction was rolled back");
        assert_fails(&connection, "INSERT INTO requests VALUES (1)", SQLITE_IOERR_READ);
    }
    assert_eq!(query_value::<String>(&primary.connect(), STATE_QUERY), old_state);
    connection.execute_batch(INSERT).unwrap();
    check_integrity(&primary.connect());
}

/// Closes `statements` in order, without their results, while no commit is acknowledged.
fn check_failed_commit(statements: &[&str], next_sql: &str, keeps_read_cursor: bool) {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    create_tables(&primary.connect());
    let connection = primary.try_connect("&autocommit_returning=1&timeout_ms=2000").unwrap();
    let old_state: String = query_value(&connection, STATE_QUERY);
    let read_sql = if keeps_read_cursor { "SELECT * FROM receipts" } else { "SELECT 1" };
    let (read_cursor, _) = Cursor::open(&connection, read_sql, 0);
    primary.log.gates().append.requests.hold_if(is_commit);
    let cursors: Vec<_> = statements.iter().map(|sql| Cursor::open(&connection, sql, 1)).collect();
    for (cursor, code) in cursors {
        assert!([SQLITE_OK, SQLITE_ROW, SQLITE_DONE].contains(&code), "{statements:?}");
        cursor.close(false);
    }
    assert_fails(&connection, next_sql, SQLITE_IOERR_FSYNC);
    assert_last_error("the commit of an earlier one failed: UNKNOWN");
    read_cursor.close(false);
    assert_eq!(query_value::<String>(&connection, STATE_QUERY), old_state);
    primary.log.gates().append.requests.open();
}

#[test]
fn failed_commit_fails_the_next_statement() {
    let select = "SELECT * FROM orders";
    std::thread::scope(|scope| {
        for next_sql in [
            select,
            "DELETE FROM orders",
            "SELECT porthold_token()",
            "SELECT porthold_execute('DELETE FROM orders')",
        ] {
            scope.spawn(move || check_failed_commit(&[RETURNING], next_sql, false));
        }
        for statements in [
            &[BLOB][..],
            &["PRAGMA journal_mode", INSERT],
            &["PRAGMA incremental_vacuum", INSERT],
            &[RETURNING, "EXPLAIN DELETE FROM orders"],
        ] {
            scope.spawn(move || check_failed_commit(statements, select, false));
        }
        scope.spawn(move || check_failed_commit(&[RETURNING], select, true));
    });
}
