//! Import, export and large transactions.

use rusqlite::Connection;
use rusqlite::backup::Backup;
use rusqlite::ffi::{SQLITE_FULL, SQLITE_READONLY};

use crate::fixture::*;

/// Inserts 20 MB, more than two spills.
const LARGE_INSERT: &str = "INSERT INTO accounts
    WITH RECURSIVE ids(id) AS (SELECT 1000 UNION ALL SELECT id + 1 FROM ids LIMIT 2000)
    SELECT id, 1, randomblob(10000) FROM ids";

fn call_function(
    connection: &Connection,
    call: &str,
    path: &std::path::Path,
) -> Result<i64, String> {
    let result = connection.query_row(&format!("SELECT {call}"), [path.to_str()], |row| row.get(0));
    result.map_err(|error| error.to_string())
}

#[test]
fn imports_a_wal_file_of_any_page_size() {
    for page_size in [512, 4096, 65_536] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("source.db");
        // The connection stays open, so the rows are only in the WAL.
        let source = Connection::open(&path).unwrap();
        source.pragma_update(None, "page_size", page_size).unwrap();
        source.pragma_update(None, "journal_mode", "WAL").unwrap();
        let sql = "CREATE TABLE accounts (balance, padding);
            INSERT INTO accounts VALUES (5, randomblob(100000)), (7, NULL)";
        source.execute_batch(sql).unwrap();

        let cluster = Cluster::new();
        let mut connection = cluster.start_primary().connect();
        call_function(&connection, "porthold_import(?)", &path).unwrap();
        connection.execute_batch("INSERT INTO accounts VALUES (1, NULL)").unwrap();
        assert_eq!(get_total(&cluster.start_replica().connect()), 13);
        let error = call_function(&connection, "porthold_import(?)", &path).unwrap_err();
        assert_contains(error, "the database is not empty");

        Backup::new(&source, &mut connection).unwrap().step(-1).unwrap();
        for connection in [connection, cluster.start_replica().connect()] {
            assert_eq!(get_total(&connection), 12);
            assert_eq!(query_value::<String>(&connection, "PRAGMA journal_mode"), "delete");
            check_integrity(&connection);
        }
    }
}

#[test]
fn failed_import_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("source.db");
    let cluster = Cluster::new();
    let connection = cluster.start_primary().connect();
    let import = || call_function(&connection, "porthold_import(?)", &path).unwrap_err();
    assert_contains(import(), "unable to open");
    std::fs::write(&path, [7; 8192]).unwrap();
    assert_contains(import(), "not a database");
    assert_eq!(query_value::<i64>(&connection, "PRAGMA page_count"), 0);
}

#[test]
fn exports_and_opens_any_retained_lsn() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.db");
    let cluster = Cluster::new();
    let (primary, replica) = (cluster.start_primary(), cluster.start_replica());
    let writer = primary.create_accounts(500);
    let token = get_token(&writer);
    writer.execute_batch("DELETE FROM accounts WHERE id >= 3; VACUUM").unwrap();

    let (reader, call) =
        (replica.try_connect("&allow_export=1").unwrap(), format!("porthold_export(?, {token})"));
    assert_eq!(call_function(&reader, &call, &path), Ok(token.0 as i64));
    assert_contains(call_function(&reader, &call, &path).unwrap_err(), "already exists");
    let historical = replica.try_connect(&format!("&lsn={token}")).unwrap();
    assert_fails(&historical, "DELETE FROM accounts", SQLITE_READONLY);
    let vacuum_path = directory.path().join("vacuum.db");
    historical.execute("VACUUM INTO ?", [vacuum_path.to_str()]).unwrap();
    let [exported, vacuumed] = [path, vacuum_path].map(|path| Connection::open(path).unwrap());
    for connection in [exported, vacuumed, historical] {
        assert_eq!(get_total(&connection), 50_000);
        check_integrity(&connection);
    }

    let path = directory.path().join("latest.db");
    let error = call_function(&reader, "porthold_export(?, 999999999)", &path).unwrap_err();
    assert_contains(error, "past the log's end");
    call_function(&reader, "porthold_export(?)", &path).unwrap();
    assert_eq!(get_total(&Connection::open(path).unwrap()), 300);
}

#[test]
fn vacuum_into_imports_a_local_file() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let source = Connection::open_in_memory().unwrap();
    source.execute_batch("CREATE TABLE accounts AS SELECT 9 AS balance").unwrap();
    source.execute("VACUUM INTO ?", [primary.database.get_uri()]).unwrap();
    assert_eq!(get_total(&primary.connect()), 9);
}

#[test]
fn large_transaction_is_atomic_although_it_spills() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, reader) = (primary.create_accounts(11), primary.connect());
    for (ending, expected_total) in [("ROLLBACK", 1_100), ("COMMIT", 5_111)] {
        let start_lsn = cluster.log.end_lsn();
        writer.execute_batch(&format!("BEGIN; {LARGE_INSERT}")).unwrap();
        writer.execute_batch("UPDATE accounts SET balance = balance + 1").unwrap();
        assert!(cluster.log.end_lsn().0 - start_lsn.0 > 16_000_000, "the blocks are in the log");
        // This is the state that a crash of the primary would leave.
        for connection in [&reader, &cluster.start_replica().connect()] {
            assert_eq!(get_total(connection), 1_100);
            check_integrity(connection);
        }
        writer.execute_batch(ending).unwrap();
        for connection in [&writer, &reader, &cluster.start_replica().connect()] {
            assert_eq!(get_total(connection), expected_total);
            check_integrity(connection);
        }
    }
    writer
        .execute_batch("DELETE FROM accounts WHERE id % 2; PRAGMA page_size=16384; VACUUM")
        .unwrap();
    assert_eq!((get_total(&reader), query_value(&reader, "PRAGMA page_size")), (2_606, 16_384));
    check_integrity(&reader);
}

#[test]
fn full_cluster_fails_the_transaction() {
    let cluster = Cluster::new();
    let primary = cluster.start_node("bank", LARGE_CACHE_BYTES, |config| config.page_count = 1500);
    let connection = primary.promote().create_accounts(10);
    assert_fails(&connection, LARGE_INSERT, SQLITE_FULL);
    assert_last_error("does not fit");
    assert_eq!(get_total(&connection), 1_000);
    check_integrity(&connection);
}

#[test]
fn export_without_an_lsn_ignores_the_snapshot_of_a_cursor_or_a_transaction() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let writer = primary.create_accounts(10);
    let connection = primary.connect();
    let mut statement = connection.prepare("SELECT id FROM accounts").unwrap();
    let mut cursor = statement.query([]).unwrap();
    cursor.next().unwrap();
    for (sql, call, expected_total) in [
        ("", "porthold_export(?)", 1_001),
        ("BEGIN", "porthold_export(?)", 1_002),
        ("", "porthold_export(?, porthold_token())", 1_000),
    ] {
        connection.execute_batch(sql).unwrap();
        writer.execute_batch(DEPOSIT).unwrap();
        let path = directory.path().join(expected_total.to_string());
        call_function(&connection, call, &path).unwrap();
        assert_eq!(get_total(&Connection::open(path).unwrap()), expected_total);
    }
}

#[allow(unsafe_code)]
fn serialize_database(connection: &Connection) -> Option<Vec<u8>> {
    let mut length = 0;
    // SAFETY: the connection is open, and the image is copied before it is freed.
    unsafe {
        let image =
            rusqlite::ffi::sqlite3_serialize(connection.handle(), c"main".as_ptr(), &mut length, 0);
        if image.is_null() {
            return None;
        }
        let bytes = std::slice::from_raw_parts(image, length as usize).to_vec();
        rusqlite::ffi::sqlite3_free(image.cast());
        Some(bytes)
    }
}

#[test]
fn serialize_returns_no_image_with_an_old_page_size() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let writer = primary.create_accounts(100);
    let connection = primary.try_connect("&timeout_ms=2000").unwrap();
    for (page_size, times_out) in [(8192, false), (16384, true)] {
        assert_eq!(get_total(&connection), 10_000);
        let vacuum = format!("PRAGMA page_size={page_size}; VACUUM");
        if times_out {
            primary.log.gates().append.requests.hold_if(is_commit);
            assert_fails(&connection, &vacuum, rusqlite::ffi::SQLITE_IOERR_FSYNC);
            primary.log.gates().append.requests.open();
            // A write transaction waits for the outcome.
            writer.execute_batch("BEGIN IMMEDIATE; COMMIT").unwrap();
        } else {
            writer.execute_batch(&vacuum).unwrap();
        }
        let path = directory.path().join(page_size.to_string());
        call_function(&writer, "porthold_export(?)", &path).unwrap();
        let expected = std::fs::read(path).unwrap();
        let image = serialize_database(&connection).unwrap_or_else(|| {
            assert_last_error("page_size has changed");
            serialize_database(&connection).unwrap()
        });
        assert_eq!(image.len(), expected.len(), "times_out={times_out}");
        assert!(image == expected);
    }
}

#[test]
fn export_refuses_a_path_with_a_leftover_journal() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.db");
    let cluster = Cluster::new();
    let connection = cluster.start_primary().create_accounts(10);
    for name in ["export.db-wal", "export.db-journal"] {
        std::fs::write(directory.path().join(name), "old pages").unwrap();
        assert_contains(call_function(&connection, "porthold_export(?)", &path).unwrap_err(), name);
        assert!(!path.exists());
        std::fs::remove_file(directory.path().join(name)).unwrap();
    }
    // `journal_mode=TRUNCATE` leaves an empty one.
    std::fs::write(directory.path().join("export.db-journal"), "").unwrap();
    call_function(&connection, "porthold_export(?)", &path).unwrap();
}

#[test]
fn connections_of_a_database_have_the_parameters_of_its_uri() {
    let cluster = Cluster::new();
    let (primary, replica) = (cluster.start_primary(), cluster.start_replica());
    let writer = primary.create_accounts(10);
    let open_database = |node: &Node, parameters: &str| {
        let uri = format!("{}&timeout_ms=60000&{parameters}", node.database.get_uri());
        porthold_sqlite::Database::open(&uri).unwrap()
    };
    let historical = open_database(&primary, &format!("lsn={}", get_token(&writer)));
    let connection = open_database(&primary, "autocommit_returning=1").connect().unwrap();
    assert_eq!(query_value::<i64>(&connection, &format!("{DEPOSIT} RETURNING id")), 1);
    assert_eq!(get_total(&historical.connect().unwrap()), 1_000);
    let uri = format!("{}&timeout_ms=59000&lsn={}", historical.get_uri(), get_token(&writer));
    assert_eq!(get_total(&Connection::open(uri).unwrap()), 1_001);
    let read_only = open_database(&primary, "mode=ro");
    assert_fails(&read_only.connect().unwrap(), DEPOSIT, SQLITE_READONLY);
    let uri = format!("{}&role=primary", read_only.get_uri());
    assert_fails(&Connection::open(uri).unwrap(), DEPOSIT, SQLITE_READONLY);
    let uri = format!("{}&consistency=latest", historical.get_uri());
    assert_contains(Connection::open(uri).unwrap_err(), "consistency=latest cannot replace");

    let latest = open_database(&replica, "consistency=latest").connect().unwrap();
    let error = porthold_core::Error::Invalid("the log was asked".into());
    replica.log.gates().status.requests.fail_all(error);
    latest.execute_batch("SELECT * FROM accounts").unwrap_err();
    assert_last_error("the log was asked");
}

#[test]
fn open_cursor_exposes_no_header_of_a_transaction_that_did_not_fit() {
    let cluster = Cluster::new();
    let primary = cluster.start_node("bank", LARGE_CACHE_BYTES, |config| config.page_count = 1500);
    let connection = primary.promote().create_accounts(10);
    // SQLite can roll back after a failed write of a commit, but not after one of a full cache.
    for (cache_size, expected) in [(100, None), (100_000, Some(0))] {
        connection.pragma_update(None, "cache_size", cache_size).unwrap();
        let mut statement = connection.prepare("SELECT id FROM accounts").unwrap();
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap().unwrap();
        let sql = format!("BEGIN; PRAGMA user_version=1; {LARGE_INSERT}; COMMIT");
        assert_fails(&connection, &sql, SQLITE_FULL);
        // Only a failed `COMMIT` ends the transaction.
        assert_eq!(connection.is_autocommit(), expected.is_some());
        if expected.is_none() {
            connection.execute_batch("ROLLBACK").unwrap();
        }
        let version = connection.query_row("PRAGMA user_version", [], |row| row.get::<_, i64>(0));
        assert_eq!(version.ok(), expected);
        drop(rows);
        assert_eq!(query_value::<i64>(&connection, "PRAGMA user_version"), 0);
    }
}
