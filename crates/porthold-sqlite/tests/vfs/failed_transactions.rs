//! A transaction that an error has ended stays open, and commits nothing, until the application ends it.

use std::sync::atomic::{AtomicI64, Ordering};

use porthold_core::Error;
use rusqlite::Connection;
use rusqlite::backup::Backup;
use rusqlite::ffi::*;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};

use crate::fixture::*;
use crate::statement_trace::set_trace;

const WITHDRAWAL: &str = "UPDATE accounts SET balance = balance - 1 WHERE id = 0";
const READ_NOTE: &str = "SELECT length(hex(text)) FROM notes";

struct Scenario {
    connection: Connection,
    observer: Connection,
    primary: Node,
}

impl Scenario {
    /// Runs `begin_sql` and a withdrawal.
    fn new(begin_sql: &str) -> Self {
        // A readahead in flight would refill the cache during an outage.
        let configure = |config: &mut porthold_embed::ComputeConfig| config.cache.readahead = false;
        let primary = Cluster::new().start_node("bank", LARGE_CACHE_BYTES, configure).promote();
        let observer = primary.create_accounts(10);
        observer.execute_batch("CREATE TABLE notes AS SELECT zeroblob(100000) AS text").unwrap();
        let connection = primary.connect();
        connection.execute_batch(&format!("{begin_sql}; {WITHDRAWAL}")).unwrap();
        Self { connection, observer, primary }
    }

    fn run_during_outage<T>(&self, run: impl FnOnce() -> T) -> T {
        self.primary.pages.gates().requests.fail_all(Error::Invalid("the fetch failed".into()));
        self.primary.database.compute().cache().clear();
        let result = run();
        self.primary.pages.gates().requests.open();
        result
    }

    fn fail_read(&self) {
        self.run_during_outage(|| assert_fails(&self.connection, READ_NOTE, SQLITE_IOERR_READ));
    }

    #[track_caller]
    fn assert_refuses_statements(&self) {
        for sql in [DEPOSIT, READ_NOTE, "PRAGMA user_version", "SELECT porthold_token()"] {
            assert!(!self.connection.is_autocommit(), "before {sql}");
            assert_fails(&self.connection, sql, SQLITE_IOERR_WRITE);
        }
        let reason: String = query_value(&self.connection, "SELECT porthold_last_error()");
        assert_contains(reason, "an earlier error has ended the transaction");
    }

    /// Asserts that the withdrawal is gone, and that the connection commits again.
    #[track_caller]
    fn assert_recovered(&self) {
        assert!(self.connection.is_autocommit());
        assert_eq!(get_total(&self.observer), 1_000);
        self.connection.execute_batch(DEPOSIT).unwrap();
        assert_eq!(get_total(&self.observer), 1_001);
    }
}

#[test]
fn rollback_to_the_first_savepoint_keeps_the_tables() {
    const MIGRATION: &str = "SAVEPOINT a; PRAGMA user_version=3; ROLLBACK TO a; RELEASE a";
    let primary = Cluster::new().start_node("bank", LARGE_CACHE_BYTES, |_| {}).promote();
    // This connection has last seen an empty file.
    let early_reader = primary.connect();
    assert_eq!(query_value::<i64>(&early_reader, "SELECT count(*) FROM sqlite_schema"), 0);
    primary.create_accounts(10);
    let traced_connection = primary.connect();
    set_trace(&traced_connection, false);
    for connection in [early_reader, traced_connection, primary.connect()] {
        connection.execute_batch(MIGRATION).unwrap();
        assert_eq!(get_total(&primary.connect()), 1_000);
    }
}

/// SQLite unlocks the file and reads page 1 again, within one request to begin a transaction.
#[test]
fn rollback_to_the_first_savepoint_keeps_tables_of_another_page_size() {
    for page_size in [512, 65_536] {
        let primary = Cluster::new().start_node("bank", LARGE_CACHE_BYTES, |_| {}).promote();
        let early_reader = primary.connect();
        assert_eq!(query_value::<i64>(&early_reader, "SELECT count(*) FROM sqlite_schema"), 0);
        let sql = format!("PRAGMA page_size={page_size}; CREATE TABLE t AS SELECT zeroblob(9000)");
        primary.connect().execute_batch(&sql).unwrap();
        early_reader
            .execute_batch("SAVEPOINT a; PRAGMA user_version=3; ROLLBACK TO a; RELEASE a")
            .unwrap();
        assert_eq!(query_value::<i64>(&primary.connect(), "PRAGMA page_size"), page_size);
        assert_eq!(query_value::<i64>(&primary.connect(), "SELECT count(*) FROM t"), 1);
    }
}

#[test]
fn failed_transaction_lasts_until_the_application_ends_it() {
    for replaces_trace in [false, true] {
        for (end_sql, succeeds) in [("ROLLBACK", true), ("COMMIT", false), ("END", false)] {
            let scenario = Scenario::new("BEGIN");
            let replace_trace = || replaces_trace.then(|| set_trace(&scenario.connection, false));
            replace_trace();
            scenario.fail_read();
            replace_trace();
            scenario.assert_refuses_statements();
            replace_trace();
            assert_eq!(scenario.connection.execute_batch(end_sql).is_ok(), succeeds, "{end_sql}");
            scenario.assert_recovered();
        }
    }
}

#[test]
fn failed_transaction_releases_the_write_lock() {
    let scenario = Scenario::new("BEGIN IMMEDIATE");
    scenario.fail_read();
    scenario.observer.execute_batch(DEPOSIT).unwrap();
    scenario.connection.execute_batch("ROLLBACK").unwrap();
    assert_eq!(get_total(&scenario.connection), 1_001);
}

#[test]
fn begin_replaces_a_failed_transaction() {
    for sql in ["BEGIN", "BEGIN IMMEDIATE"] {
        let scenario = Scenario::new(sql);
        scenario.fail_read();
        scenario.connection.execute_batch(&format!("{sql}; {DEPOSIT}; COMMIT")).unwrap();
        assert_eq!(get_total(&scenario.observer), 1_001);
    }
}

#[test]
fn begin_after_a_successful_statement_replaces_no_transaction() {
    let scenario = Scenario::new("BEGIN");
    scenario.fail_read();
    scenario.connection.execute_batch("SELECT porthold_last_error()").unwrap();
    assert_fails(&scenario.connection, "BEGIN", SQLITE_ERROR);
    scenario.assert_refuses_statements();
}

#[test]
fn one_rollback_succeeds_after_a_failed_commit() {
    for (begin_sql, commit_sql) in [("BEGIN", "COMMIT"), ("SAVEPOINT step", "RELEASE step")] {
        let scenario = Scenario::new(begin_sql);
        scenario.fail_read();
        assert_fails(&scenario.connection, commit_sql, SQLITE_IOERR_WRITE);
        scenario.connection.execute_batch("SELECT porthold_last_error(); ROLLBACK").unwrap();
        assert_fails(&scenario.connection, "ROLLBACK", SQLITE_ERROR);
        scenario.assert_recovered();
    }
}

#[test]
fn rollback_to_an_inner_savepoint_revives_no_transaction() {
    for (begin_sql, commit_sql) in [("BEGIN", "COMMIT"), ("SAVEPOINT step", "RELEASE step")] {
        let scenario = Scenario::new(begin_sql);
        scenario.connection.execute_batch("SAVEPOINT step").unwrap();
        scenario.fail_read();
        scenario.connection.execute_batch("ROLLBACK TO step; RELEASE step").unwrap();
        scenario.assert_refuses_statements();
        assert_fails(&scenario.connection, commit_sql, SQLITE_IOERR_WRITE);
        scenario.assert_recovered();
    }
}

/// FTS5 writes its pending terms at the `RELEASE`, and reads a page to do so.
#[test]
fn failed_inner_release_keeps_the_transaction_open() {
    for (begin_sql, commit_sql) in [("BEGIN", "COMMIT"), ("SAVEPOINT first", "RELEASE first")] {
        let scenario = Scenario::new("CREATE VIRTUAL TABLE terms USING fts5(text); BEGIN");
        let sql = format!(
            "ROLLBACK; {begin_sql}; {WITHDRAWAL}; SAVEPOINT second; SAVEPOINT third;
             INSERT INTO terms VALUES ('paid'); PRAGMA shrink_memory"
        );
        scenario.connection.execute_batch(&sql).unwrap();
        scenario.run_during_outage(|| {
            assert_fails(&scenario.connection, "RELEASE second", SQLITE_IOERR_READ);
        });
        scenario.assert_refuses_statements();
        assert_fails(&scenario.connection, commit_sql, SQLITE_IOERR_WRITE);
        scenario.assert_recovered();
    }
}

#[test]
fn release_that_a_commit_hook_rejects_fails_its_transaction() {
    let mut scenario = Scenario::new("SAVEPOINT first");
    scenario.connection.commit_hook(Some(|| true)).unwrap();
    assert_fails(&scenario.connection, "RELEASE first", SQLITE_CONSTRAINT_COMMITHOOK);
    scenario.connection.commit_hook(None::<fn() -> bool>).unwrap();
    scenario.assert_refuses_statements();
    assert_fails(&scenario.connection, "RELEASE first", SQLITE_IOERR_WRITE);
    scenario.assert_recovered();
}

#[test]
fn release_of_an_unknown_savepoint_keeps_the_transaction_usable() {
    let scenario = Scenario::new("SAVEPOINT first");
    assert_fails(&scenario.connection, "RELEASE second", SQLITE_ERROR);
    scenario.connection.execute_batch("RELEASE first").unwrap();
    assert_eq!(get_total(&scenario.observer), 999);
}

#[test]
fn rollback_to_the_savepoint_that_began_the_transaction_revives_it() {
    let scenario = Scenario::new("SAVEPOINT \"the \"\"first\"\"\"; SAVEPOINT second");
    scenario.fail_read();
    scenario.assert_refuses_statements();
    let sql = format!("ROLLBACK TO 'THE \"first\"'; {DEPOSIT}; RELEASE [the \"first\"]");
    scenario.connection.execute_batch(&sql).unwrap();
    assert!(scenario.connection.is_autocommit());
    assert_eq!(get_total(&scenario.observer), 1_001);
}

#[test]
fn open_cursor_keeps_no_failed_transaction_readable() {
    let scenario = Scenario::new("PRAGMA mmap_size=0; BEGIN");
    let mut statement = scenario.connection.prepare("SELECT id FROM accounts").unwrap();
    let mut rows = statement.query([]).unwrap();
    rows.next().unwrap().unwrap();
    scenario.fail_read();
    scenario.assert_refuses_statements();
    scenario.connection.execute_batch("ROLLBACK").unwrap();
    drop(rows);
    scenario.assert_recovered();
}

#[test]
fn failed_blob_or_backup_fails_its_transaction() {
    let open_blob =
        |connection: &Connection| connection.blob_open("main", "notes", "text", 1, true).map(drop);
    let scenario = Scenario::new("BEGIN");
    scenario.connection.execute_batch("PRAGMA shrink_memory").unwrap();
    scenario.run_during_outage(|| open_blob(&scenario.connection)).unwrap_err();
    scenario.assert_refuses_statements();
    assert_fails(&scenario.connection, "COMMIT", SQLITE_IOERR_WRITE);
    scenario.assert_recovered();

    scenario.connection.execute_batch(&format!("{WITHDRAWAL}; BEGIN; {WITHDRAWAL}")).unwrap();
    let blob = scenario.connection.blob_open("main", "notes", "text", 1, true).unwrap();
    scenario.run_during_outage(|| blob.read_at_exact(&mut [0], 99_999)).unwrap_err();
    drop(blob);
    scenario.assert_refuses_statements();
    assert_fails(&scenario.connection, "COMMIT", SQLITE_IOERR_WRITE);
    scenario.assert_recovered();

    scenario.connection.execute_batch(&format!("{WITHDRAWAL}; BEGIN")).unwrap();
    let mut copy = Connection::open_in_memory().unwrap();
    let backup = Backup::new(&scenario.connection, &mut copy).unwrap();
    scenario.run_during_outage(|| backup.step(-1)).unwrap_err();
    drop(backup);
    scenario.assert_refuses_statements();
    scenario.connection.execute_batch("ROLLBACK").unwrap();
    scenario.assert_recovered();
}

#[test]
fn close_of_a_failed_blob_keeps_a_later_transaction() {
    let scenario = Scenario::new("BEGIN");
    let blob = scenario.connection.blob_open("main", "notes", "text", 1, true).unwrap();
    scenario.run_during_outage(|| blob.read_at_exact(&mut [0], 99_999)).unwrap_err();
    scenario.connection.execute_batch(&format!("ROLLBACK; BEGIN; {DEPOSIT}")).unwrap();
    drop(blob);
    scenario.connection.execute_batch("COMMIT").unwrap();
    assert_eq!(get_total(&scenario.observer), 1_001);
}

#[test]
fn interrupted_write_fails_its_transaction() {
    let mut scenario = Scenario::new("BEGIN");
    let countdown = AtomicI64::new(3);
    let handler = move || countdown.fetch_sub(1, Ordering::Relaxed) == 0;
    scenario.connection.progress_handler(1, Some(handler)).unwrap();
    assert_fails(&scenario.connection, "UPDATE accounts SET balance = 0", SQLITE_INTERRUPT);
    scenario.assert_refuses_statements();
    scenario.connection.execute_batch("ROLLBACK").unwrap();
    scenario.assert_recovered();
}

#[test]
fn conflict_that_asks_for_a_rollback_ends_the_transaction() {
    let scenario = Scenario::new("BEGIN");
    let sql = "INSERT OR ROLLBACK INTO accounts (id) VALUES (1)";
    assert_fails(&scenario.connection, sql, SQLITE_CONSTRAINT_PRIMARYKEY);
    scenario.assert_recovered();
}

#[test]
fn statement_fails_although_its_function_ignores_a_failed_read() {
    let ignore_error = format!("run_sql('{READ_NOTE}')");
    for sql in [
        format!("SELECT 1 FROM accounts WHERE id = 1 AND {ignore_error} = 0"),
        format!("{DEPOSIT} AND {ignore_error}"),
    ] {
        for is_in_transaction in [false, true] {
            let scenario = Scenario::new("BEGIN");
            create_sql_runner(&scenario.connection);
            if !is_in_transaction {
                scenario.connection.execute_batch("ROLLBACK; SELECT * FROM accounts").unwrap();
            }
            scenario
                .run_during_outage(|| assert_fails(&scenario.connection, &sql, SQLITE_IOERR_READ));
            if is_in_transaction {
                assert_fails(&scenario.connection, "COMMIT", SQLITE_IOERR_WRITE);
            }
            scenario.assert_recovered();
        }
    }
}

#[test]
fn failed_check_of_the_schema_reports_no_missing_table() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (writer, replica) = (primary.create_accounts(10), cluster.start_replica());
    let reader = replica.try_connect("&consistency=latest").unwrap();
    assert_eq!(get_total(&reader), 1_000);
    writer.execute_batch("CREATE TABLE refunds (id)").unwrap();
    replica.log.gates().status.requests.fail_all(Error::Invalid("the log is down".into()));
    for sql in ["SELECT * FROM refunds", "SELECT missing FROM accounts"] {
        let error = reader.prepare(sql).unwrap_err();
        assert_eq!(error.sqlite_extended_error_code(), Some(SQLITE_IOERR_LOCK), "{error}");
        assert_eq!(error.to_string(), "disk I/O error");
    }
    replica.log.gates().status.requests.open();
    reader.execute_batch("SELECT * FROM refunds").unwrap();
}

#[test]
fn authorizer_does_not_keep_the_schema_of_a_failed_load() {
    let mut scenario = Scenario::new("BEGIN");
    scenario.connection.execute_batch("ROLLBACK").unwrap();
    scenario.observer.execute_batch("ANALYZE").unwrap();
    scenario.connection = scenario.primary.connect();
    let deny_pragmas = |context: AuthContext<'_>| match context.action {
        AuthAction::Pragma { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    };
    scenario.connection.authorizer(Some(deny_pragmas)).unwrap();
    scenario.connection.execute_batch("SELECT porthold_token()").unwrap();
    scenario.run_during_outage(|| scenario.connection.execute_batch(READ_NOTE)).unwrap_err();
    scenario.assert_recovered();
    assert_fails(&scenario.connection, "PRAGMA user_version", SQLITE_AUTH);
}

#[test]
fn write_reports_its_commit_wherever_a_progress_handler_stops_it() {
    let primary = Cluster::new().start_primary();
    let (observer, mut connection) = (primary.create_accounts(10), primary.connect());
    for sql in [
        DEPOSIT.into(),
        format!("BEGIN; {DEPOSIT}; COMMIT"),
        format!("SAVEPOINT a; {DEPOSIT}; RELEASE a"),
    ] {
        let mut late_count = 0;
        for index in 0.. {
            let (total, countdown) = (get_total(&observer), AtomicI64::new(index));
            let handler = move || countdown.fetch_sub(1, Ordering::Relaxed) <= 0;
            connection.progress_handler(1, Some(handler)).unwrap();
            let result = connection.execute_batch(&sql);
            connection.progress_handler(0, None::<fn() -> bool>).unwrap();
            if !connection.is_autocommit() {
                connection.execute_batch("ROLLBACK").unwrap();
            }
            let code = result.err().and_then(|error| error.sqlite_extended_error_code());
            match (code, get_total(&observer) - total) {
                (None, 1) => break,
                (Some(SQLITE_INTERRUPT), 0) => {}
                (Some(SQLITE_IOERR_FSYNC), 1) => late_count += 1,
                outcome => panic!("sql={sql:?} index={index} outcome={outcome:?}"),
            }
        }
        assert!(late_count > 0, "{sql}");
    }
}
