//! Uses of SQLite that would give wrong results.

use std::path::Path;

use rusqlite::ffi::*;
use rusqlite::{Connection, OpenFlags};

use crate::fixture::*;

#[test]
fn refuses_attach_without_a_fixed_lsn() {
    let clusters = [Cluster::new(), Cluster::new()];
    let [primary, other] = clusters.each_ref().map(Cluster::start_primary);
    let _writer = primary.create_accounts(10);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("local.db").display().to_string();
    for main in [":memory:", &path, &other.database.get_uri()] {
        let connection = Connection::open(main).unwrap();
        for schema in ["bank", "vacuum_db"] {
            let sql = format!("ATTACH '{}' AS {schema}", primary.database.get_uri());
            assert_fails(&connection, &sql, SQLITE_PERM);
            assert_last_error("open this database as main");
            assert_fails(&connection, "SELECT * FROM accounts", SQLITE_ERROR);
        }
    }
}

#[test]
fn refuses_allow_attach_with_a_remedy() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let uri = format!("{}&allow_attach=1", primary.database.get_uri());
    let remedy = "allow_attach=1 is not supported; remove it, and open this database as main";
    assert_contains(Connection::open(&uri).unwrap_err(), remedy);
    Connection::open_in_memory().unwrap().execute("ATTACH ? AS bank", [uri]).unwrap_err();
    assert_last_error(remedy);
}

#[test]
fn attaches_a_fixed_lsn_in_any_locking_mode() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, connection) = (primary.create_accounts(10), Connection::open_in_memory().unwrap());
    let uri = format!("{}&lsn={}", primary.database.get_uri(), get_token(&writer));
    writer.execute_batch(DEPOSIT).unwrap();
    query_value::<String>(&connection, "PRAGMA locking_mode=EXCLUSIVE");
    connection.execute("ATTACH ? AS bank", [uri]).unwrap();
    assert_eq!(get_total(&connection), 1_000);
}

#[test]
fn refuses_exclusive_locking_inside_a_read_transaction() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, reader) = (primary.create_accounts(10), primary.connect());
    reader.execute_batch("ATTACH ':memory:' AS local; BEGIN").unwrap();
    assert_eq!(get_total(&reader), 1_000);
    for sql in [
        "PRAGMA locking_mode=EXCLUSIVE",
        "PRAGMA main.locking_mode('exclusive')",
        "EXPLAIN PRAGMA \"locking_mode\" = [EXCLUSIVE]",
    ] {
        assert_contains(reader.prepare(sql).unwrap_err(), "locking_mode=EXCLUSIVE would keep");
    }
    for schema in ["local", "temp"] {
        query_value::<String>(&reader, &format!("PRAGMA {schema}.locking_mode=EXCLUSIVE"));
    }
    reader.execute_batch("COMMIT").unwrap();
    writer.execute_batch(DEPOSIT).unwrap();
    assert_eq!(get_total(&reader), 1_001);
}

#[test]
fn refuses_to_attach_without_locking() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (_writer, connection) = (primary.create_accounts(1), Connection::open_in_memory().unwrap());
    for parameter in ["nolock=1", "nolock=on", "immutable=1", "immutable=2"] {
        let uri = format!("{}&{parameter}", primary.database.get_uri());
        connection.execute("ATTACH ? AS bank", [uri]).unwrap_err();
        assert_last_error(parameter);
    }
}

#[test]
fn refuses_unsafe_pragmas_with_a_reason() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().create_accounts(1);
    for value in ["OFF", "of", "'o'"] {
        let error = connection.pragma_update(None, "journal_mode", value.trim_matches('\''));
        assert_contains(error.unwrap_err(), "journal_mode=OFF would commit");
    }
    let error = connection.execute_batch("PRAGMA Locking_Mode = Exclusive").unwrap_err();
    assert_contains(error, "locking_mode=EXCLUSIVE would keep");
    assert_eq!(query_value::<String>(&connection, "PRAGMA journal_mode=WAL"), "delete");
    assert_eq!(query_value::<String>(&connection, "PRAGMA journal_mode=MEMORY"), "memory");
}

#[test]
fn inherits_no_unsafe_mode_from_an_attached_file() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let primary = cluster.start_primary();
    let writer = primary.create_accounts(10);
    let connection = connect_with_local_file(&primary, &directory.path().join("local"));
    for (pragma, expected_total) in [("journal_mode=OFF", 1_001), ("locking_mode=EXCLUSIVE", 1_002)]
    {
        assert_fails(&connection, &format!("PRAGMA {pragma}"), SQLITE_ERROR);
        for schema in ["other", "temp"] {
            query_value::<String>(&connection, &format!("PRAGMA {schema}.{pragma}"));
        }
        connection
            .execute_batch(&format!("SAVEPOINT a; {DEPOSIT}; ROLLBACK TO a; RELEASE a"))
            .unwrap();
        writer.execute_batch(DEPOSIT).unwrap();
        assert_eq!([get_total(&writer), get_total(&connection)], [expected_total; 2]);
    }
}

#[test]
fn refuses_a_transaction_over_two_databases() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("local.db");
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    primary.create_accounts(2);
    Connection::open(&path).unwrap().execute_batch("CREATE TABLE notes (text)").unwrap();
    let path = path.to_str().unwrap();
    // With `MEMORY`, SQLite commits one file after the other without a super-journal.
    for journal_mode in ["DELETE", "MEMORY"] {
        let connection = primary.connect();
        connection.execute("ATTACH ? AS other", [path]).unwrap();
        query_value::<String>(&connection, &format!("PRAGMA journal_mode={journal_mode}"));
        let sql = format!("BEGIN; {DEPOSIT}; INSERT INTO notes VALUES (1); COMMIT");
        assert_fails(&connection, &sql, SQLITE_PERM);
        assert_last_error("several databases");
        assert_eq!(get_total(&connection), 200);
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM notes"), 0);
    }

    let connection = primary.connect();
    connection.execute("ATTACH ? AS local", [path]).unwrap();
    let sql = "INSERT INTO notes SELECT balance FROM accounts; CREATE TEMP TABLE copy (text);
        BEGIN; UPDATE accounts SET balance = (SELECT 3 * text FROM notes);
        INSERT INTO copy VALUES (1); COMMIT";
    connection.execute_batch(sql).unwrap();
    assert_eq!(get_total(&connection), 600);
}

#[test]
fn refused_transaction_commits_nothing_in_an_attached_wal_file() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(100);
    let directory = tempfile::tempdir().unwrap();
    let connection = connect_with_local_file(&primary, &directory.path().join("local"));
    query_value::<String>(&connection, "PRAGMA other.journal_mode=WAL");
    let (note, count_notes) = ("INSERT INTO notes VALUES (1)", "SELECT count(*) FROM notes");
    let spill = "PRAGMA main.cache_size=1; UPDATE accounts SET padding = randomblob(20000)";
    // All but the first two take the exclusive lock before their commit.
    for sql in [
        format!("BEGIN; {DEPOSIT}; {note}; COMMIT"),
        format!(
            "CREATE TEMP TRIGGER pay AFTER INSERT ON notes WHEN new.text = 2 BEGIN {DEPOSIT}; END;
            INSERT INTO notes VALUES (2)"
        ),
        format!("BEGIN EXCLUSIVE; {note}; {DEPOSIT}; COMMIT"),
        format!("BEGIN; {DEPOSIT}; {spill}; {note}; end"),
        format!("SAVEPOINT outer; {note}; {DEPOSIT}; {spill}; RELEASE outer"),
    ] {
        assert_fails(&connection, &sql, SQLITE_PERM);
        assert_last_error("several databases");
        assert_fails(&connection, "COMMIT", SQLITE_ERROR);
        assert!(connection.is_autocommit(), "{sql}");
        assert_eq!(
            (get_total(&reader), query_value(&connection, count_notes)),
            (10_000, 0),
            "{sql}"
        );
    }
    // A lock alone is no change, and either database can be written by itself.
    for mode in ["IMMEDIATE", "EXCLUSIVE"] {
        connection.execute_batch(&format!("BEGIN {mode}; {note}; COMMIT")).unwrap();
        connection.execute_batch(&format!("BEGIN; {DEPOSIT}; {spill}; COMMIT")).unwrap();
    }
    assert_eq!((get_total(&reader), query_value(&connection, count_notes)), (10_002, 2));
}

/// Writes more pages than SQLite's cache then holds, which takes the exclusive lock.
const OVERFLOW_CACHE: &str = "UPDATE accounts SET balance = 0, padding = randomblob(20000)";

/// Returns a connection to the database and to a local file with the table `notes`.
fn connect_with_local_file(node: &Node, path: &Path) -> Connection {
    Connection::open(path).unwrap().execute_batch("CREATE TABLE notes (text)").unwrap();
    let connection = node.connect();
    connection.execute("ATTACH ? AS other", [path.to_str()]).unwrap();
    connection.execute_batch("PRAGMA main.cache_size=1; PRAGMA other.cache_size=1").unwrap();
    connection
}

#[test]
#[allow(unsafe_code)]
fn write_after_a_refused_commit_excludes_its_pages() {
    for journal_mode in ["DELETE", "TRUNCATE", "PERSIST", "MEMORY"] {
        let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
        let primary = cluster.start_primary();
        let reader = primary.create_accounts(100);
        let connection = connect_with_local_file(&primary, &directory.path().join("local"));
        query_value::<String>(&connection, &format!("PRAGMA journal_mode={journal_mode}"));
        let mut statement = connection.prepare("SELECT id FROM accounts").unwrap();
        let mut cursor = statement.query([]).unwrap();
        cursor.next().unwrap();
        let sql = format!("BEGIN; {OVERFLOW_CACHE}; INSERT INTO notes VALUES (1)");
        connection.execute_batch(&sql).unwrap();
        // SAFETY: the connection is open.
        unsafe { sqlite3_trace_v2(connection.handle(), 0, None, std::ptr::null_mut()) };
        assert_fails(&connection, "COMMIT", SQLITE_PERM);
        connection.execute_batch(DEPOSIT).unwrap();
        check_integrity(&reader);
        assert_eq!([get_total(&reader), get_total(&connection)], [10_001; 2], "{journal_mode}");
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM notes"), 0);
    }
}

#[test]
fn refused_index_flush_commits_nothing_in_an_attached_wal_file() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(100);
    let sql = "CREATE VIRTUAL TABLE terms USING fts5(text, content='', columnsize=0)";
    reader.execute_batch(sql).unwrap();
    let connection = connect_with_local_file(&primary, &directory.path().join("local"));
    query_value::<String>(&connection, "PRAGMA other.journal_mode=WAL");
    connection.execute_batch("CREATE VIRTUAL TABLE other.local_terms USING fts5(text)").unwrap();
    let mut statement = connection.prepare("SELECT id FROM accounts").unwrap();
    let mut cursor = statement.query([]).unwrap();
    cursor.next().unwrap();
    let [term, local_term] = ["terms", "local_terms"]
        .map(|table| format!("INSERT INTO {table} (rowid, text) VALUES (1, 'paid')"));
    let count_terms = || -> [i64; 2] {
        [(&reader, "terms"), (&connection, "local_terms")].map(|(connection, table)| {
            query_value(connection, &format!("SELECT count(*) FROM {table}('paid')"))
        })
    };
    // The flush of a row with no term has only one write.
    let empty_row = format!("{local_term}; INSERT INTO terms (rowid, text) VALUES (1, '')");
    for writes in [format!("{term}; {local_term}"), format!("{local_term}; {term}"), empty_row] {
        assert_fails(&connection, &format!("BEGIN EXCLUSIVE; {writes}; COMMIT"), SQLITE_PERM);
        assert_last_error("several databases");
        assert!(connection.is_autocommit());
        assert_eq!(count_terms(), [0, 0]);
    }
    // Either index can be written by itself, and the cursor is not interrupted.
    connection.execute_batch(&format!("BEGIN EXCLUSIVE; {local_term}; COMMIT")).unwrap();
    connection.execute_batch(&format!("BEGIN; {OVERFLOW_CACHE}; {term}; COMMIT")).unwrap();
    assert_eq!(count_terms(), [1, 1]);
    assert!(cursor.next().unwrap().is_some());
    check_integrity(&reader);
}

#[test]
fn persistent_journal_is_no_change() {
    for journal_mode in ["TRUNCATE", "PERSIST"] {
        let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
        let primary = cluster.start_primary();
        let reader = primary.create_accounts(100);
        let connection = connect_with_local_file(&primary, &directory.path().join("local"));
        query_value::<String>(&connection, "PRAGMA other.journal_mode=WAL");
        query_value::<String>(&connection, &format!("PRAGMA main.journal_mode={journal_mode}"));
        let mut statement = connection.prepare("SELECT id FROM accounts").unwrap();
        let mut cursor = statement.query([]).unwrap();
        cursor.next().unwrap();
        let note = "INSERT INTO notes VALUES (1)";
        for mode in ["IMMEDIATE", "EXCLUSIVE"] {
            connection.execute_batch(&format!("{DEPOSIT}; BEGIN {mode}; {note}; COMMIT")).unwrap();
        }
        assert_fails(&connection, &format!("BEGIN; {DEPOSIT}; {note}; COMMIT"), SQLITE_PERM);
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM notes"), 2);
        assert_eq!(get_total(&reader), 10_002);
    }
}

#[test]
fn rollback_over_two_databases_releases_the_write_lock_under_a_cursor() {
    for journal_mode in ["DELETE", "PERSIST", "MEMORY"] {
        let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
        let primary = cluster.start_primary();
        let reader = primary.create_accounts(100);
        let connection = connect_with_local_file(&primary, &directory.path().join("local"));
        query_value::<String>(&connection, &format!("PRAGMA journal_mode={journal_mode}"));
        let mut statement = connection.prepare("SELECT id FROM accounts").unwrap();
        let mut cursor = statement.query([]).unwrap();
        cursor.next().unwrap();
        let duplicate = "INSERT OR ROLLBACK INTO accounts (id) VALUES (1)";
        let endings = [
            ("ROLLBACK", None),
            ("COMMIT", Some(SQLITE_PERM)),
            (duplicate, Some(SQLITE_CONSTRAINT_PRIMARYKEY)),
        ];
        for (expected_total, (ending, code)) in (10_001..).zip(endings) {
            let sql = format!("BEGIN; {OVERFLOW_CACHE}; INSERT INTO notes VALUES (1); {ending}");
            match code {
                Some(code) => assert_fails(&connection, &sql, code),
                None => connection.execute_batch(&sql).unwrap(),
            }
            connection.execute_batch(DEPOSIT).unwrap();
            assert_eq!([get_total(&reader), get_total(&connection)], [expected_total; 2]);
        }
        check_integrity(&reader);
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM notes"), 0);
    }
}

#[test]
fn refuses_the_first_commit_of_a_database_with_another_database() {
    for size in [1, 40_000_000] {
        let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
        let primary = cluster.start_primary();
        let connection = connect_with_local_file(&primary, &directory.path().join("local"));
        let sql = format!(
            "PRAGMA main.cache_size=100000; PRAGMA synchronous=OFF;
            BEGIN; CREATE TABLE files AS SELECT zeroblob({size}); INSERT INTO notes VALUES (1); COMMIT"
        );
        assert_fails(&connection, &sql, SQLITE_PERM);
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM notes"), 0);
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM sqlite_schema"), 0);
    }
}

#[test]
fn refuses_returning_outside_a_transaction() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    let sql = format!("{DEPOSIT} RETURNING balance");
    assert_fails(&connection, &sql, SQLITE_PERM);
    assert_last_error("between BEGIN and COMMIT");

    connection.execute_batch("BEGIN").unwrap();
    assert_eq!(query_value::<i64>(&connection, &sql), 101);
    connection.execute_batch("COMMIT; UPDATE accounts SET padding = 'returning'").unwrap();
    let permissive = primary.try_connect("&autocommit_returning=1").unwrap();
    assert_eq!(query_value::<i64>(&permissive, &sql), 102);
}

#[test]
fn refuses_a_local_file_whose_name_was_meant_for_a_cluster() {
    porthold_sqlite::register_vfs().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bank").display().to_string();
    let error = Connection::open(format!("{path}?vfs=porthold&dir=data")).unwrap_err();
    assert_contains(error, "start it with file:");
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
    let error = Connection::open(format!("file:{path}?dir=data&role=primary")).unwrap_err();
    assert_contains(error, "without vfs=porthold");
    Connection::open(format!("file:{path}?mode=rwc")).unwrap();
}

#[test]
fn refuses_a_mistaken_uri_in_a_local_connection() {
    let connection = Connection::open_in_memory().unwrap();
    porthold_sqlite::register_vfs().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bank").display().to_string();
    for sql in ["ATTACH ? AS bank", "VACUUM INTO ?"] {
        for (uri, expected) in [
            (format!("file:{path}?dir=data&role=primary"), "without vfs=porthold"),
            (format!("{path}?vfs=porthold&dir=data"), "start it with file:"),
        ] {
            let error = connection.execute(sql, [uri]).unwrap_err();
            assert_eq!(error.sqlite_error_code(), Some(ErrorCode::CannotOpen));
            assert_last_error(expected);
        }
    }
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
    connection.execute("VACUUM INTO ?", [format!("file:{path}?mode=rwc")]).unwrap();
}

#[test]
fn name_includes_the_directory_of_the_first_commit() {
    let open_path = |node: &Node, path: &str| {
        let uri = node.database.get_uri();
        Connection::open(format!("file:{path}?{}", uri.split_once('?').unwrap().1))
    };
    let start_primary =
        |cluster: &Cluster, name| cluster.start_node(name, LARGE_CACHE_BYTES, |_| {}).promote();
    let cluster = Cluster::new();
    let primary = start_primary(&cluster, "production/bank");
    primary.create_accounts(1);
    assert_eq!(get_total(&open_path(&primary, "./production/bank").unwrap()), 100);
    for path in ["staging/bank", "bank", &format!("{}/bank", "x".repeat(100))] {
        assert_contains(open_path(&primary, path).unwrap_err(), "holds only one");
    }
    let error = start_primary(&cluster, "staging/bank").try_connect("").unwrap_err();
    assert_contains(error, "holds only one");

    // Earlier releases recorded only the last component, and a commit must not change it.
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(2);
    start_primary(&cluster, "production/bank").connect().execute_batch(DEPOSIT).unwrap();
    assert_eq!(get_total(&cluster.start_replica().connect()), 201);
}

#[test]
fn refuses_bad_uris_with_a_reason() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    primary.create_accounts(1);
    for (parameters, expected) in [
        ("&nolock=1", "nolock=1 is not supported"),
        ("&role=primary&role=replica", "role is repeated"),
        ("&rol=primary", "rol=primary is unknown"),
        ("&role=writer", "role=writer is not one of primary, replica"),
        ("&takeover=1", "takeover=1 requires role=primary"),
        ("&dir=data", "exactly one of"),
        ("&timeout_ms=0", "timeout_ms=0 is not a positive number"),
        ("&cache_size=16M", "cache_size=16M is not a size such as"),
        ("&lsn=999999999", "past the log's end"),
    ] {
        let error = primary.try_connect(parameters).unwrap_err();
        assert_eq!(error.sqlite_error_code(), Some(ErrorCode::CannotOpen));
        assert_contains(error, expected);
    }
    primary.try_connect("&immutable=1").unwrap_err();
    assert_last_error("immutable=1 is not supported");
    assert_fails(&primary.try_connect("&role=replica").unwrap(), DEPOSIT, SQLITE_READONLY);

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bank");
    let error = Connection::open_with_flags_and_vfs(&path, OpenFlags::default(), "porthold");
    assert_contains(error.unwrap_err(), "must be a URI");
    for uri in ["file:?vfs=porthold&dir=data", "file:bank?vfs=porthold&dir=data&mode=memory"] {
        assert_contains(Connection::open(uri).unwrap_err(), "must be a URI");
    }
    let uri = format!("file:bank?vfs=porthold&dir={}", directory.path().display());
    assert_contains(porthold_sqlite::Database::open(&uri).unwrap_err(), "cluster.toml");
    let error = Connection::open(format!("{uri}&role=replica&handle_role=primary")).unwrap_err();
    assert_contains(error, "handle_role=primary is unknown");
}

#[test]
fn refuses_a_cluster_with_other_contents() {
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(1);
    let node = cluster.start_node("shop", LARGE_CACHE_BYTES, |_| {});
    assert_contains(node.try_connect("").unwrap_err(), "holds the database \"bank\", not \"shop\"");

    let cluster = Cluster::new();
    cluster.log.commit_writes(&[(0, 0, b"other engine")]);
    assert_contains(cluster.start_primary().try_connect("").unwrap_err(), "not SQLite's");
}

#[test]
fn shared_cache_mode_keeps_clusters_apart() {
    let clusters = [Cluster::new(), Cluster::new()];
    let nodes = clusters.each_ref().map(Cluster::start_primary);
    nodes[0].create_accounts(1);
    nodes[1].create_accounts(2);
    let connections = nodes.each_ref().map(|node| node.try_connect("&cache=shared").unwrap());
    assert_eq!(connections.each_ref().map(get_total), [100, 200]);
}

#[test]
fn refuses_a_writable_blob_outside_a_transaction() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().create_accounts(1);
    let open_blob =
        |is_read_only| connection.blob_open("main", "accounts", "padding", 0, is_read_only);
    assert_eq!(
        open_blob(false).err().and_then(|error| error.sqlite_extended_error_code()),
        Some(SQLITE_PERM)
    );
    assert_last_error("a writable blob");
    open_blob(true).unwrap();
    connection.execute_batch("BEGIN").unwrap();
    open_blob(false).unwrap().write_at(b"paid", 0).unwrap();
    connection.execute_batch("COMMIT").unwrap();
    assert_eq!(query_value::<Vec<u8>>(&connection, "SELECT padding FROM accounts")[..4], *b"paid");
}

#[test]
fn refuses_count_changes_outside_a_transaction() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().create_accounts(2);
    connection.execute_batch("PRAGMA count_changes=1").unwrap();
    assert_fails(&connection, DEPOSIT, SQLITE_PERM);
    assert_eq!(get_total(&connection), 200);
}
