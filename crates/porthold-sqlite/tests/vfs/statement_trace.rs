//! Statements that SQLite runs, and transactions that it ends, with no call to the VFS.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};

use porthold_core::{Deadline, Error};
use rusqlite::Connection;
use rusqlite::ffi::*;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};

use crate::fixture::*;

const CONFLICT: &str = "INSERT OR ROLLBACK INTO places SELECT 1, 1, 2 FROM accounts";
const CREATE_RTREE: &str = "CREATE VIRTUAL TABLE temp.places USING rtree(id, low, high)";
const SUM: &str = "SELECT sum(balance) FROM accounts";

fn attach_snapshot(connection: &Connection, node: &Node, schema: &str) {
    let uri = format!("{}&lsn={}", node.database.get_uri(), get_token(&node.connect()));
    connection.execute("ATTACH ? AS ?", [&uri, schema]).unwrap();
}

thread_local! {
    static TRACED_TEXTS: std::cell::RefCell<Vec<String>> = const { std::cell::RefCell::new(Vec::new()) };
}

/// Records each statement in `TRACED_TEXTS`.
pub fn set_trace(connection: &Connection, is_legacy: bool) {
    type Callback = unsafe extern "C" fn(*mut c_void, *const c_char);
    unsafe extern "C" {
        fn sqlite3_trace(_: *mut sqlite3, _: Callback, _: *mut c_void) -> *mut c_void;
    }
    unsafe extern "C" fn record_text(argument: *mut c_void, text: *const c_char) {
        assert_eq!(argument.addr(), 7);
        // SAFETY: SQLite passes a C string.
        let text = unsafe { CStr::from_ptr(text) }.to_string_lossy().into();
        TRACED_TEXTS.with_borrow_mut(|texts| texts.push(text));
    }
    unsafe extern "C" fn record_event(
        event: c_uint,
        argument: *mut c_void,
        _: *mut c_void,
        text: *mut c_void,
    ) -> c_int {
        assert_eq!(event, SQLITE_TRACE_STMT);
        // SAFETY: this event has a text.
        unsafe { record_text(argument, text.cast()) };
        0
    }
    let argument = std::ptr::without_provenance_mut(7);
    // SAFETY: the connection is open, and no callback follows the argument.
    unsafe {
        match is_legacy {
            true => _ = sqlite3_trace(connection.handle(), record_text, argument),
            false => {
                _ = sqlite3_trace_v2(
                    connection.handle(),
                    SQLITE_TRACE_STMT,
                    Some(record_event),
                    argument,
                )
            }
        }
    }
}

#[test]
fn transaction_after_a_rollback_under_an_r_tree_has_a_new_snapshot() {
    for (schema, mmap_size) in [("main", 0), ("main", 1 << 30), ("temp", 0), ("temp", 1 << 30)] {
        let cluster = Cluster::new();
        let primary = cluster.start_primary();
        let (writer, connection) = (primary.create_accounts(10), primary.connect());
        set_trace(&connection, false);
        let sql = format!("PRAGMA mmap_size={mmap_size}; {}", CREATE_RTREE.replace("temp", schema));
        connection.execute_batch(&sql).unwrap();
        unwrap_rtree(&connection);
        assert_contains(connection.execute_batch(CONFLICT).unwrap_err(), "UNIQUE constraint");
        writer.execute_batch(&format!("{DEPOSIT}; PRAGMA user_version=1")).unwrap();
        connection.execute_batch("BEGIN").unwrap();
        assert_eq!(query_value::<i64>(&connection, "PRAGMA user_version"), 1);
        assert_eq!(get_total(&connection), 1_001);
    }
}

#[test]
fn lock_that_cannot_be_released_fails_only_a_stale_read() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, mut connection) = (primary.create_accounts(10), primary.connect());
    connection.execute_batch(CREATE_RTREE).unwrap();
    unwrap_rtree(&connection);
    let deny_pragmas = |context: AuthContext<'_>| match context.action {
        AuthAction::Pragma { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    };
    connection.authorizer(Some(deny_pragmas)).unwrap();
    connection.execute_batch(CONFLICT).unwrap_err();
    assert_eq!(get_total(&connection), 1_000);
    connection.execute_batch(CONFLICT).unwrap_err();
    connection.execute_batch("SELECT porthold_token(); BEGIN").unwrap();
    writer.execute_batch(DEPOSIT).unwrap();
    for _ in 0..2 {
        assert_fails(&connection, SUM, SQLITE_BUSY_SNAPSHOT);
    }
    connection.execute_batch("ROLLBACK").unwrap();
    assert_eq!(get_total(&connection), 1_001);
}

#[test]
fn write_that_is_refused_for_a_stale_snapshot_fails_its_transaction() {
    let primary = Cluster::new().start_primary();
    let (writer, mut connection) = (primary.create_accounts(10), primary.connect());
    connection.execute_batch(&format!("CREATE TABLE temp.totals (total); {CREATE_RTREE}")).unwrap();
    unwrap_rtree(&connection);
    let deny_pragmas = |context: AuthContext<'_>| match context.action {
        AuthAction::Pragma { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    };
    connection.authorizer(Some(deny_pragmas)).unwrap();
    connection.execute_batch(CONFLICT).unwrap_err();
    connection.execute_batch("SELECT porthold_token(); BEGIN").unwrap();
    writer.execute_batch(DEPOSIT).unwrap();
    assert_fails(&connection, &format!("INSERT INTO totals {SUM}"), SQLITE_BUSY_SNAPSHOT);
    assert_fails(&connection, DEPOSIT, SQLITE_IOERR_WRITE);
    connection.execute_batch("ROLLBACK").unwrap();
    assert_eq!(get_total(&connection), 1_001);
}

#[test]
fn open_transaction_reads_nothing_once_its_compute_has_stopped() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    let sql = format!("PRAGMA mmap_size=0; CREATE TABLE temp.notes (text); BEGIN; {SUM}");
    connection.execute_batch(&sql).unwrap();
    primary.block_on(primary.database.compute().shut_down(Deadline::now() + TIMEOUT));
    for sql in ["PRAGMA user_version", "SELECT * FROM sqlite_schema", SUM] {
        assert_fails(&connection, sql, SQLITE_IOERR_READ);
    }
    connection
        .execute_batch("SELECT porthold_last_error(); SELECT * FROM notes; ROLLBACK")
        .unwrap();
}

#[test]
fn interrupt_after_a_function_has_committed_reports_the_commit() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    let handle = connection.get_interrupt_handle();
    let handle = std::panic::AssertUnwindSafe(handle);
    connection
        .create_scalar_function("send_interrupt", 1, FunctionFlags::empty(), move |_| {
            handle.interrupt();
            Ok(0)
        })
        .unwrap();
    let sql = "SELECT send_interrupt(CASE WHEN ? THEN porthold_execute(?) END)";
    let mut statement = connection.prepare(sql).unwrap();
    for (commits, code) in [(true, SQLITE_IOERR_FSYNC), (false, SQLITE_INTERRUPT)] {
        let rows = statement.query_map((commits, DEPOSIT), |_| Ok(())).unwrap();
        let error = rows.collect::<rusqlite::Result<()>>().unwrap_err();
        assert_eq!(error.sqlite_extended_error_code(), Some(code));
        assert_last_error("committed with token=");
        assert_eq!(get_total(&connection), 1_001);
    }
}

#[test]
fn application_keeps_its_trace_callback() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let main = primary.create_accounts(10);
    for (is_legacy, argument) in [(false, "?"), (true, "1")] {
        let check_trace = |connection: &Connection| {
            TRACED_TEXTS.take();
            connection.query_row("SELECT ?", [1], |_| Ok(())).unwrap();
            assert_eq!(TRACED_TEXTS.take(), [format!("SELECT {argument}")]);
        };
        TRACED_TEXTS.take();
        set_trace(&main, is_legacy);
        for sql in ["VACUUM", SUM, "VACUUM"] {
            main.execute_batch(sql).unwrap();
            assert_eq!(TRACED_TEXTS.take(), [sql]);
            check_trace(&main);
        }
        let local = Connection::open_in_memory().unwrap();
        set_trace(&local, is_legacy);
        attach_snapshot(&local, &primary, "first");
        attach_snapshot(&local, &primary, "second");
        for sql in [SUM, "DETACH first", SUM, "DETACH second"] {
            local.execute_batch(sql).unwrap();
            check_trace(&local);
        }
    }
}

fn create_cluster_with_uncached_metadata(has_virtual_tables: bool) -> Cluster {
    let cluster = Cluster::new();
    // The schema and the accounts share the first block, which every open reads.
    let schema = "PRAGMA page_size=4096; CREATE TABLE accounts AS SELECT 1 AS id, 100 AS balance;
            CREATE TABLE filler AS SELECT zeroblob(1000000)";
    let unreadable = match has_virtual_tables {
        true => {
            "CREATE VIRTUAL TABLE notes USING fts5(text); CREATE VIRTUAL TABLE titles USING fts5(text)"
        }
        false => "ANALYZE",
    };
    cluster.start_primary().connect().execute_batch(&format!("{schema}; {unreadable}")).unwrap();
    cluster
}

#[test]
fn read_error_outside_a_statement_fails_the_commit() {
    for (explains, end) in [(false, "COMMIT"), (true, "COMMIT"), (true, "ROLLBACK")] {
        let cluster = create_cluster_with_uncached_metadata(explains);
        let primary = cluster.start_primary();
        let connection = primary.try_connect("&timeout_ms=3000").unwrap();
        connection.execute_batch("BEGIN; PRAGMA user_version=1").unwrap();
        primary.pages.gates().requests.fail_all(Error::Invalid("the fetch failed".into()));
        match explains {
            true => drop(connection.prepare("EXPLAIN PRAGMA table_list").unwrap()),
            false => assert!(connection.table_exists(None, "accounts").unwrap()),
        }
        primary.pages.gates().requests.open();
        assert!(!connection.is_autocommit(), "explains={explains}");
        match end {
            "COMMIT" => assert_fails(&connection, end, SQLITE_IOERR_WRITE),
            _ => connection.execute_batch(end).unwrap(),
        }
        assert!(connection.is_autocommit());
        assert_eq!(query_value::<i64>(&connection, "PRAGMA user_version"), 0);
        connection.execute_batch(DEPOSIT).unwrap();
    }
}

#[test]
fn rollback_that_the_compiler_ignores_fails_the_statement() {
    for sql in [DEPOSIT, SUM, "PRAGMA table_list", "SELECT * FROM pragma_table_list"] {
        let cluster = create_cluster_with_uncached_metadata(sql.contains("table_list"));
        let primary = cluster.start_primary();
        let mut connection = primary.try_connect("&timeout_ms=3000").unwrap();
        let pages = primary.pages.clone();
        connection.rollback_hook(Some(move || pages.gates().requests.open())).unwrap();
        connection.execute_batch("BEGIN; PRAGMA user_version=1").unwrap();
        primary.pages.gates().requests.fail_all(Error::Invalid("the fetch failed".into()));
        // Only this one is executing as the read fails.
        let code = if sql.contains("pragma_") { SQLITE_IOERR_READ } else { SQLITE_IOERR_WRITE };
        assert_fails(&connection, sql, code);
        assert_last_error("the fetch failed");
        assert_fails(&connection, DEPOSIT, SQLITE_IOERR_WRITE);
        connection.execute_batch("ROLLBACK").unwrap();
        assert_eq!(get_total(&connection), 100, "{sql}");
        connection.execute_batch(DEPOSIT).unwrap();
    }
}

#[test]
fn refuses_a_write_whose_commit_waits_for_an_unfinished_pragma() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (connection, reader) = (primary.create_accounts(100), primary.connect());
    let local_file = "ATTACH '' AS local; PRAGMA local.auto_vacuum=INCREMENTAL;
        CREATE TABLE local.filler AS SELECT zeroblob(100000); DELETE FROM filler";
    connection.execute_batch(local_file).unwrap();
    connection
        .execute_batch("DELETE FROM accounts WHERE id > 9; CREATE TABLE temp.notes (text)")
        .unwrap();
    for pragma in ["journal_mode", "wal_checkpoint", "local.incremental_vacuum"] {
        let total = get_total(&reader);
        let mut statement = connection.prepare(&format!("PRAGMA {pragma}")).unwrap();
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap().unwrap();
        connection.execute_batch("INSERT INTO notes SELECT id FROM accounts").unwrap();
        assert_fails(&connection, DEPOSIT, SQLITE_PERM);
        assert_last_error("unfinished PRAGMA");
        drop(rows);
        connection.execute_batch(DEPOSIT).unwrap();
        assert_eq!(get_total(&reader), total + 1);
    }
}

/// A new trace callback hides the end of each transaction, so only the file's methods can refuse.
#[test]
fn file_methods_refuse_a_lock_that_was_kept_with_no_event() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let writer = primary.create_accounts(10);
    for schema in ["temp", "main"] {
        let mut connection = primary.connect();
        connection.execute_batch(&CREATE_RTREE.replace("temp", schema)).unwrap();
        unwrap_rtree(&connection);
        // SAFETY: the connection owns the hook, and so is open while it runs.
        let handle = std::sync::atomic::AtomicPtr::new(unsafe { connection.handle() });
        // SAFETY: as above.
        let remove_trace = move || unsafe {
            sqlite3_trace_v2(*handle.as_ptr(), 0, None, std::ptr::null_mut());
        };
        connection.rollback_hook(Some(remove_trace)).unwrap();
        connection.execute_batch(CONFLICT).unwrap_err();
        writer.execute_batch(DEPOSIT).unwrap();
        assert_fails(&connection, SUM, SQLITE_BUSY_SNAPSHOT);
    }
}

#[test]
fn refuses_every_autocommit_write_behind_an_unfinished_statement() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (connection, reader) = (primary.create_accounts(10), primary.connect());
    for (sql, replaces_trace) in [
        ("PRAGMA journal_mode", false),
        ("PRAGMA journal_mode", true),
        ("EXPLAIN QUERY PLAN DELETE FROM accounts WHERE balance = 0", false),
    ] {
        let mut statement = connection.prepare(sql).unwrap();
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap().unwrap();
        if replaces_trace {
            set_trace(&connection, false);
        }
        assert_fails(&connection, DEPOSIT, SQLITE_PERM);
        let reason: String = query_value(&connection, "SELECT porthold_last_error()");
        assert_contains(reason, "unfinished PRAGMA or EXPLAIN");
        assert!(rows.next().unwrap().is_none());
        connection.execute_batch(DEPOSIT).unwrap();
    }
    assert_eq!(get_total(&reader), 1_003);
}

#[test]
fn explicit_transaction_begins_behind_an_unfinished_pragma() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    let mut statement = connection.prepare("PRAGMA journal_mode=WAL").unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap().unwrap();
    connection.execute_batch(&format!("BEGIN IMMEDIATE; {DEPOSIT}")).unwrap();
    assert_fails(&connection, "COMMIT", SQLITE_BUSY);
    drop(rows);
    connection.execute_batch("COMMIT").unwrap();
    assert_eq!(get_total(&primary.connect()), 1_001);
}

#[test]
fn reset_of_returning_commits_the_writes_of_a_virtual_table() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (reader, connection) = create_indexed_accounts(&primary);
    let mut statement = connection.prepare(&format!("{DEPOSIT} RETURNING id")).unwrap();
    for (replaces_trace, row_count) in [false, true, false].into_iter().zip(1..) {
        if replaces_trace {
            set_trace(&connection, false);
        }
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap().unwrap();
        drop(rows);
        assert_eq!(query_value::<i64>(&reader, "SELECT count(*) FROM notes('paid')"), row_count);
    }
}

#[test]
fn failed_check_interrupts_no_other_statement() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    connection.execute_batch(&format!("BEGIN; {SUM}")).unwrap();
    let mut statement = connection.prepare("VALUES (1), (2), (3)").unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap().unwrap();
    primary.block_on(primary.database.compute().shut_down(Deadline::now() + TIMEOUT));
    assert_fails(&connection, SUM, SQLITE_IOERR_READ);
    connection.execute_batch("SELECT porthold_last_error(); ROLLBACK").unwrap();
    rows.next().unwrap().unwrap();
}

#[test]
fn untraced_rollback_under_an_r_tree_keeps_no_snapshot() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let writer = primary.create_accounts(10);
    let mut version = 0;
    for (schema, module) in [("temp", "rtree"), ("temp", "rtree_i32"), ("main", "rtree")] {
        let connection = primary.connect();
        let sql = CREATE_RTREE.replace("temp", schema).replace("rtree", module);
        connection.execute_batch(&format!("{sql}; CREATE TEMP TABLE ids (id UNIQUE)")).unwrap();
        for conflict in [
            "INSERT OR ROLLBACK INTO places VALUES (1, 1, 2)",
            "SELECT * FROM places; INSERT OR ROLLBACK INTO ids VALUES (1)",
        ] {
            let begin = "BEGIN; INSERT INTO ids VALUES (1); INSERT INTO places VALUES (1, 1, 2)";
            connection.execute_batch(&format!("PRAGMA mmap_size=0; {begin}; {SUM}")).unwrap();
            set_trace(&connection, false);
            assert_contains(connection.execute_batch(conflict).unwrap_err(), "UNIQUE constraint");
            version += 1;
            writer.pragma_update(None, "user_version", version).unwrap();
            assert_eq!(query_value::<i64>(&connection, "PRAGMA user_version"), version);
        }
    }
}

const COUNT_NOTES: &str = "SELECT count(*) FROM notes('paid')";

/// Returns a plain connection and one with `autocommit_returning=1`. Each deposit writes an FTS5 table.
fn create_indexed_accounts(primary: &Node) -> (Connection, Connection) {
    let reader = primary.create_accounts(10);
    let schema = "CREATE VIRTUAL TABLE notes USING fts5(text);
        CREATE TRIGGER add_note AFTER UPDATE ON accounts BEGIN INSERT INTO notes VALUES ('paid'); END";
    reader.execute_batch(schema).unwrap();
    (reader, primary.try_connect("&autocommit_returning=1").unwrap())
}

#[test]
fn unfinished_returning_allows_temporary_writes_transactions_and_query_only() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (reader, connection) = create_indexed_accounts(&primary);
    connection.execute_batch("CREATE TEMP TABLE ids (id)").unwrap();
    let run_at_row = |sql: &str| {
        let returning = format!("{DEPOSIT} RETURNING id");
        connection.query_row(&returning, [], |_| connection.execute_batch(sql)).unwrap();
    };
    run_at_row("INSERT INTO ids VALUES (1)");
    run_at_row(COUNT_NOTES);
    run_at_row(&format!("BEGIN; {DEPOSIT}"));
    connection.execute_batch("COMMIT").unwrap();
    run_at_row("PRAGMA query_only=0");
    assert_eq!((get_total(&reader), query_value(&reader, COUNT_NOTES)), (1_005, 5));
    connection.execute_batch("DROP TRIGGER add_note").unwrap();
    run_at_row("PRAGMA query_only=1");
    assert_fails(&connection, DEPOSIT, SQLITE_READONLY);
    assert_eq!(get_total(&reader), 1_006);
}

#[test]
fn executing_write_can_open_a_blob_and_run_a_nested_write() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    let insert = "INSERT INTO accounts (balance) VALUES (add_account())";
    for (options, setup, suffix, total) in [
        ("", "ATTACH ':memory:' AS scratch", "", 1_101),
        ("&autocommit_returning=1", "", "RETURNING id", 1_202),
    ] {
        let connection = primary.try_connect(options).unwrap();
        connection.execute_batch(setup).unwrap();
        connection
            .create_scalar_function("add_account", 0, FunctionFlags::empty(), |context| {
                // SAFETY: the reference stays on this thread.
                let connection = unsafe { context.get_connection() }?;
                let _blob = connection.blob_open("main", "accounts", "padding", 1, false)?;
                connection.execute_batch("INSERT INTO accounts (balance) VALUES (100)")?;
                Ok(1)
            })
            .unwrap();
        let mut statement = connection.prepare(&format!("{insert} {suffix}")).unwrap();
        statement.query_map([], |_| Ok(())).unwrap().for_each(Result::unwrap);
        assert_eq!(get_total(&reader), total);
    }
}

#[test]
fn full_text_index_flushes_behind_an_unfinished_returning() {
    for module in ["fts5", "fts4"] {
        let cluster = Cluster::new();
        let primary = cluster.start_primary();
        let (reader, connection) = create_indexed_accounts(&primary);
        let schema = format!(
            "DROP TABLE notes; CREATE VIRTUAL TABLE notes USING {module}(text);
            CREATE TEMP TABLE ids (id UNIQUE)"
        );
        connection.execute_batch(&schema).unwrap();
        // Its statement journal calls `xSavepoint`.
        let insert = "INSERT INTO ids VALUES (1), (2)";
        let returning = format!("{DEPOSIT} RETURNING id");
        connection.query_row(&returning, [], |_| connection.execute_batch(insert)).unwrap();
        let count_matches = "SELECT count(*) FROM notes WHERE notes MATCH 'paid'";
        assert_eq!((get_total(&reader), query_value(&reader, count_matches)), (1_001, 1));
    }
}

#[test]
fn returning_keeps_a_query_only_that_was_set_through_another_schema() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    let connection = primary.try_connect("&autocommit_returning=1").unwrap();
    let returning = format!("{DEPOSIT} RETURNING id");
    for pragma in ["PRAGMA temp.query_only=0", "PRAGMA temp.query_only=1"] {
        connection.query_row(&returning, [], |_| connection.execute_batch(pragma)).unwrap();
    }
    assert_fails(&connection, DEPOSIT, SQLITE_READONLY);
    assert_eq!(get_total(&reader), 1_002);
}

#[test]
fn full_text_index_with_a_quote_in_its_name_flushes_under_an_authorizer() {
    for module in ["fts5", "fts4"] {
        for select_result in [Authorization::Allow, Authorization::Ignore, Authorization::Deny] {
            let cluster = Cluster::new();
            let primary = cluster.start_primary();
            let reader = primary.create_accounts(10);
            let mut connection = primary.try_connect("&autocommit_returning=1").unwrap();
            let schema = format!(
                r#"CREATE VIRTUAL TABLE "payer's_notes" USING {module}(text);
                CREATE TEMP TABLE ids (id UNIQUE)"#
            );
            connection.execute_batch(&schema).unwrap();
            let authorize = move |context: AuthContext<'_>| match context.action {
                AuthAction::Read { table_name: "payer's_notes", .. } => select_result,
                _ => Authorization::Allow,
            };
            connection.authorizer(Some(authorize)).unwrap();
            let returning = r#"INSERT INTO "payer's_notes" VALUES ('paid') RETURNING 1"#;
            let insert = "INSERT INTO ids VALUES (1), (2)";
            connection.query_row(returning, [], |_| connection.execute_batch(insert)).unwrap();
            let count_matches = r#"SELECT count(*) FROM "payer's_notes" WHERE text MATCH 'paid'"#;
            assert_eq!(query_value::<i64>(&reader, count_matches), 1);
        }
    }
}

#[test]
fn query_only_has_the_value_of_the_application_behind_a_returning() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    let connection = primary.try_connect("&autocommit_returning=1").unwrap();
    let mut statement = connection.prepare(&format!("{DEPOSIT} RETURNING id")).unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap().unwrap();
    for expected in [0, 1, 0] {
        for sql in
            ["PRAGMA query_only", "pragma temp.QUERY_ONLY", "SELECT * FROM pragma_query_only"]
        {
            assert_eq!(query_value::<i64>(&connection, sql), expected, "{sql}");
        }
        assert_eq!(query_value::<i64>(&connection, "SELECT 1 AS query_only"), 1);
        connection.pragma_update(None, "query_only", 1 - expected).unwrap();
    }
    assert!(rows.next().unwrap().is_none());
    assert_eq!(get_total(&reader), 1_001);
}

#[test]
fn query_only_that_was_prepared_behind_a_returning_has_the_value_of_the_application() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    let connection = primary.try_connect("&autocommit_returning=1").unwrap();
    for expected in [0, 1] {
        let mut statement = connection.prepare(&format!("{DEPOSIT} RETURNING id")).unwrap();
        let mut rows = statement.query([]).unwrap();
        rows.next().unwrap().unwrap();
        let mut pragma = connection.prepare("PRAGMA query_only").unwrap();
        assert!(rows.next().unwrap().is_none());
        assert_eq!(get_total(&connection), get_total(&reader));
        if expected == 1 {
            connection.pragma_update(None, "query_only", 1).unwrap();
        }
        assert_eq!(pragma.query_row([], |row| row.get::<_, i64>(0)).unwrap(), expected);
        assert_eq!(query_value::<i64>(&connection, "PRAGMA query_only"), expected);
        assert_eq!(query_value::<i64>(&connection, "SELECT 1 AS query_only"), 1);
    }
}
