//! Plain transactions build on commits that are not durable, and wait before they read their changes.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rusqlite::ffi::*;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::{Connection, ErrorCode, MAIN_DB};

use crate::fixture::*;

const INSERT: &str = "INSERT INTO accounts (id, balance) VALUES (5000, 0)";
const UPDATE_INSERTED: &str = "UPDATE accounts SET balance = 1 WHERE id = 5000";
/// Shares no page with [`DEPOSIT`] or [`INSERT`].
const UNRELATED_DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 50";
const SELECT_BALANCE: &str = "SELECT balance FROM accounts WHERE id = 1";

/// A primary whose log holds back one commit, and a connection that was opened before it.
struct Scenario {
    cluster: Cluster,
    primary: Node,
    connection: Connection,
    commit: Option<JoinHandle<rusqlite::Result<()>>>,
}

impl Scenario {
    fn hold_commit(sql: &str) -> Self {
        let cluster = Cluster::new();
        let primary = cluster.start_primary();
        let (writer, connection) = (primary.create_accounts(100), primary.connect());
        assert_eq!(get_total(&connection), 10_000);
        let requests = &primary.log.gates().append.requests;
        requests.hold_if(is_commit);
        let sql = format!("BEGIN; {sql}; COMMIT");
        let commit = Some(thread::spawn(move || writer.execute_batch(&sql)));
        wait_until(|| requests.get_held_count() == 1);
        Self { cluster, primary, connection, commit }
    }

    fn complete_commit(&mut self) {
        self.primary.log.gates().append.requests.open();
        self.commit.take().unwrap().join().unwrap().unwrap();
    }

    /// Returns the primary that has replaced this one.
    fn lose_commit(&mut self) -> Node {
        let successor = self.cluster.start_primary();
        self.primary.log.gates().append.requests.open();
        self.commit.take().unwrap().join().unwrap().unwrap_err();
        successor
    }
}

fn count_lock_grants(node: &Node) -> u64 {
    get_metric(node, "write_lock_grants_total")
}

fn count_lock_waiters(node: &Node) -> u64 {
    get_metric(node, "write_lock_waiters")
}

#[track_caller]
fn assert_io_error(error: &rusqlite::Error, context: &str) {
    assert_eq!(error.sqlite_error_code(), Some(ErrorCode::SystemIoFailure), "{context}: {error}");
    assert!(!error.to_string().contains("constraint"), "{context}: {error}");
}

/// Returns the change counter of the newest version of the file, and its copy.
fn read_change_counters(connection: &Connection) -> [u32; 2] {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export.db");
    connection.query_row("SELECT porthold_export(?)", [path.to_str()], |_| Ok(())).unwrap();
    let bytes = std::fs::read(path).unwrap();
    [24, 92].map(|offset| u32::from_be_bytes(*bytes[offset..].first_chunk().unwrap()))
}

#[test]
fn writers_of_different_pages_commit_while_earlier_commits_are_not_durable() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(100);
    let [first_counter, _] = read_change_counters(&reader);
    let deposit = |id: u32| format!("UPDATE accounts SET balance = balance + 1 WHERE id = {id}");
    let transactions = [
        deposit(10),
        format!("BEGIN; {}; COMMIT", deposit(30)),
        format!("BEGIN IMMEDIATE; {}; COMMIT", deposit(50)),
        format!("SAVEPOINT first; {}; RELEASE first", deposit(70)),
    ];
    let connections = transactions.each_ref().map(|_| primary.connect());
    primary.log.gates().append.replies.hold_if(is_commit);
    thread::scope(|scope| {
        let mut commits = Vec::new();
        for (sql, connection) in transactions.iter().zip(connections) {
            // The lock is free, so no connection needs a busy timeout.
            connection.busy_timeout(Duration::ZERO).unwrap();
            let start_lsn = cluster.log.end_lsn();
            commits.push(scope.spawn(move || connection.execute_batch(sql).unwrap()));
            wait_until(|| cluster.log.end_lsn().0 > start_lsn.0 + 100);
        }
        assert!(commits.iter().all(|commit| !commit.is_finished()));
        assert_eq!(get_total(&reader), 10_000);
        primary.log.gates().append.replies.open();
    });
    assert_eq!(get_total(&reader), 10_004);
    assert_eq!(read_change_counters(&reader), [first_counter + 4; 2]);
}

#[test]
fn no_result_depends_on_a_lost_commit() {
    let statements = [
        SELECT_BALANCE,
        DEPOSIT,
        INSERT,
        "SELECT porthold_token()",
        "INSERT INTO accounts (balance) VALUES (porthold_token())",
        "UPDATE accounts SET balance = 0 WHERE id = 1 RETURNING id",
        "UPDATE accounts SET balance = 0 WHERE id = 1 AND balance = 100",
        "DELETE FROM accounts WHERE id = 1 AND balance = 100",
        "INSERT OR IGNORE INTO accounts (id) VALUES (5000)",
        "INSERT INTO accounts (id) VALUES (5000) ON CONFLICT DO NOTHING",
        "RELEASE first; COMMIT",
    ];
    for (sql, mmap_size) in statements.into_iter().flat_map(|sql| [(sql, 0), (sql, 1 << 30)]) {
        let mut scenario = Scenario::hold_commit(&format!("{DEPOSIT}; {INSERT}"));
        let prefix =
            format!("PRAGMA mmap_size={mmap_size}; BEGIN; SAVEPOINT first; {UNRELATED_DEPOSIT}");
        scenario.connection.execute_batch(&prefix).unwrap();
        let _successor = scenario.lose_commit();
        let connection = &scenario.connection;
        assert_io_error(&connection.execute_batch(sql).unwrap_err(), sql);
        if !connection.is_autocommit() {
            connection.execute_batch("ROLLBACK").unwrap();
        }
        assert_eq!(query_value::<i64>(connection, SELECT_BALANCE), 100, "{sql}");
        assert_eq!(query_value::<i64>(connection, "SELECT count(*) FROM accounts"), 100, "{sql}");
    }
}

#[test]
fn transaction_cannot_continue_after_a_write_has_met_a_lost_commit() {
    for sql in [
        "UPDATE accounts SET balance = 0 WHERE id = 1 AND balance = 100",
        "DELETE FROM accounts WHERE id = 1 AND balance = 100",
        "INSERT OR IGNORE INTO accounts (id) VALUES (5000)",
        "INSERT INTO accounts (id) VALUES (5000) ON CONFLICT DO NOTHING",
    ] {
        for next_sql in ["ROLLBACK", "COMMIT", DEPOSIT] {
            let mut scenario = Scenario::hold_commit(&format!("{DEPOSIT}; {INSERT}"));
            scenario.connection.execute_batch(&format!("BEGIN; {UNRELATED_DEPOSIT}")).unwrap();
            let _successor = scenario.lose_commit();
            let connection = &scenario.connection;
            assert_fails(connection, sql, SQLITE_IOERR_READ);
            assert_last_error("did not become durable");
            let result = connection.execute_batch(next_sql);
            assert_eq!(result.is_ok(), next_sql == "ROLLBACK", "{sql}; {next_sql}");
            // A failed transaction stays open until the application ends it.
            if next_sql == DEPOSIT {
                connection.execute_batch("COMMIT").unwrap_err();
            }
            assert!(connection.is_autocommit(), "{sql}; {next_sql}");
            assert_eq!(get_total(connection), 10_000, "{sql}; {next_sql}");
        }
    }
}

#[test]
fn results_include_a_commit_once_it_is_durable() {
    let mut scenario = Scenario::hold_commit(&format!("{DEPOSIT}; {INSERT}"));
    scenario.connection.execute_batch(&format!("BEGIN; {UNRELATED_DEPOSIT}")).unwrap();
    scenario.complete_commit();
    let (connection, reader) = (&scenario.connection, scenario.primary.connect());
    let [first_counter, _] = read_change_counters(&reader);
    connection.execute_batch(DEPOSIT).unwrap();
    assert_eq!(query_value::<i64>(connection, SELECT_BALANCE), 102);
    assert_fails(connection, INSERT, SQLITE_CONSTRAINT_PRIMARYKEY);
    let pinned = scenario.primary.try_connect(&format!("&lsn={}", get_token(connection))).unwrap();
    assert_eq!(query_value::<i64>(&pinned, SELECT_BALANCE), 101);
    connection.execute_batch("COMMIT").unwrap();
    assert_eq!(query_value::<i64>(&reader, SELECT_BALANCE), 102);
    assert_eq!(read_change_counters(&reader), [first_counter + 1; 2]);
}

#[test]
fn page_that_a_lost_commit_has_restored_is_not_read() {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    let sql = "SELECT porthold_execute('UPDATE accounts SET balance = 100 WHERE id = 1')";
    let (writer, grant_count) = (scenario.primary.connect(), count_lock_grants(&scenario.primary));
    let call = thread::spawn(move || writer.execute_batch(sql));
    wait_until(|| count_lock_grants(&scenario.primary) > grant_count);
    scenario.connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    let _successor = scenario.lose_commit();
    call.join().unwrap().unwrap_err();
    assert_io_error(&scenario.connection.execute_batch(SELECT_BALANCE).unwrap_err(), "");
}

#[test]
fn page_count_of_a_lost_commit_is_not_read() {
    let mut scenario =
        Scenario::hold_commit("INSERT INTO accounts VALUES (5000, 0, zeroblob(50000))");
    let (connection, grant_count) =
        (scenario.primary.connect(), count_lock_grants(&scenario.primary));
    let begin = thread::spawn(move || connection.execute_batch("BEGIN IMMEDIATE"));
    wait_until(|| count_lock_grants(&scenario.primary) > grant_count);
    let _successor = scenario.lose_commit();
    assert_io_error(&begin.join().unwrap().unwrap_err(), "");
}

#[test]
fn write_that_changes_no_row_waits_only_for_a_page_that_is_not_durable() {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    let sql = "DELETE FROM accounts WHERE id = ? AND balance = 0";
    scenario.connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(scenario.connection.execute(sql, [99]), Ok(0));
    scenario.complete_commit();
    assert_eq!(scenario.connection.execute(sql, [1]), Ok(0));
    scenario.connection.execute_batch(&format!("{DEPOSIT}; COMMIT")).unwrap();
    assert_eq!(get_total(&scenario.connection), 10_002);
}

/// Returns the row ids that the update hook of `connection` is called with.
fn record_changed_rows(connection: &mut Connection) -> mpsc::Receiver<i64> {
    let (sender, row_ids) = mpsc::channel();
    let hook = move |_, _: &str, _: &str, row_id| sender.send(row_id).unwrap();
    connection.update_hook(Some(hook)).unwrap();
    row_ids
}

#[test]
fn update_hook_sees_no_lost_commit() {
    for prefix in ["", UNRELATED_DEPOSIT] {
        let mut scenario = Scenario::hold_commit(INSERT);
        scenario.connection.execute_batch(&format!("BEGIN IMMEDIATE; {prefix}")).unwrap();
        let row_ids = record_changed_rows(&mut scenario.connection);
        let _successor = scenario.lose_commit();
        assert_io_error(&scenario.connection.execute_batch(UPDATE_INSERTED).unwrap_err(), prefix);
        assert_eq!(row_ids.try_recv().ok(), None, "{prefix}");
    }
}

#[test]
fn update_hook_of_a_script_sees_no_lost_commit() {
    let mut scenario = Scenario::hold_commit(INSERT);
    let mut connection = scenario.primary.connect();
    let row_ids = record_changed_rows(&mut connection);
    let grant_count = count_lock_grants(&scenario.primary);
    let sql = format!("SELECT porthold_execute('{UPDATE_INSERTED}')");
    let call = thread::spawn(move || connection.execute_batch(&sql));
    wait_until(|| count_lock_grants(&scenario.primary) > grant_count);
    let _successor = scenario.lose_commit();
    call.join().unwrap().unwrap_err();
    assert_eq!(row_ids.try_recv().ok(), None);
}

#[test]
fn transaction_that_has_read_no_lost_change_rolls_back_and_cannot_commit() {
    for sql in ["COMMIT", "ROLLBACK", "RELEASE first", "ROLLBACK TO first"] {
        let mut scenario = Scenario::hold_commit(INSERT);
        scenario.connection.execute_batch("SAVEPOINT first").unwrap();
        assert_eq!(scenario.connection.execute(UNRELATED_DEPOSIT, []), Ok(1));
        let _successor = scenario.lose_commit();
        let result = scenario.connection.execute_batch(sql);
        assert_eq!(result.is_ok(), sql.starts_with("ROLLBACK"), "{sql}");
        assert_eq!(get_total(&scenario.primary.connect()), 10_000, "{sql}");
    }
}

/// Returns a scenario whose connection has the write lock, and builds on a lost [`INSERT`].
fn begin_on_lost_insert() -> (Scenario, Node) {
    let mut scenario = Scenario::hold_commit(INSERT);
    scenario.connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    let successor = scenario.lose_commit();
    (scenario, successor)
}

#[test]
fn changes_and_last_insert_rowid_show_no_lost_commit() {
    let (Scenario { connection, .. }, _successor) = &begin_on_lost_insert();
    let sql = "INSERT INTO accounts (balance) SELECT 0 FROM accounts WHERE id >= 99";
    assert_io_error(&connection.execute(sql, []).unwrap_err(), "");
    assert_eq!((connection.changes(), connection.last_insert_rowid()), (0, 0));
}

#[test]
fn function_of_the_application_sees_no_lost_commit() {
    let (Scenario { connection, .. }, _successor) = &begin_on_lost_insert();
    let (sender, arguments) = mpsc::channel();
    let record_argument =
        move |context: &mut Context<'_>| Ok(sender.send(context.get::<i64>(0)?).is_ok());
    connection
        .create_scalar_function("record", 1, FunctionFlags::empty(), record_argument)
        .unwrap();
    let _ = connection.execute_batch("UPDATE accounts SET balance = record(id) WHERE id = 5000");
    assert_eq!(arguments.try_recv().ok(), None, "the argument comes from a lost commit");
}

#[test]
fn first_write_to_an_fts5_table_fails_after_a_lost_commit() {
    let table_sql = "CREATE VIRTUAL TABLE temp.notes USING fts5 (body)";
    for prefix in ["", UNRELATED_DEPOSIT] {
        let mut scenario = Scenario::hold_commit(DEPOSIT);
        scenario
            .connection
            .execute_batch(&format!("{table_sql}; BEGIN IMMEDIATE; {prefix}"))
            .unwrap();
        let _successor = scenario.lose_commit();
        let connection = &scenario.connection;
        // This is the statement of FTS5's `xBegin`.
        query_value::<i64>(connection, "PRAGMA 'temp'.data_version");
        let sql = "INSERT INTO notes VALUES ('paid'); COMMIT";
        assert_io_error(&connection.execute_batch(sql).unwrap_err(), prefix);
        assert_eq!(query_value::<i64>(connection, "SELECT count(*) FROM notes"), 0);
    }
}

#[test]
fn query_waits_only_for_a_page_that_is_not_durable() {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    scenario.connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    let sql = "SELECT balance FROM accounts WHERE id = 99";
    assert_eq!(query_value::<i64>(&scenario.connection, sql), 100);
    let _successor = scenario.lose_commit();
    assert_io_error(&scenario.connection.execute_batch(SELECT_BALANCE).unwrap_err(), "");
    assert_last_error("did not become durable");
    assert_fails(&scenario.connection, "COMMIT", SQLITE_IOERR_WRITE);
    assert!(scenario.connection.is_autocommit());
}

#[test]
fn query_under_a_new_trace_callback_reads_no_lost_commit() {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    scenario.connection.execute_batch(&format!("BEGIN; {UNRELATED_DEPOSIT}")).unwrap();
    let _successor = scenario.lose_commit();
    // SAFETY: the connection is open.
    #[allow(unsafe_code)]
    unsafe {
        sqlite3_trace_v2(scenario.connection.handle(), 0, None, std::ptr::null_mut());
    }
    assert_io_error(&scenario.connection.execute_batch(SELECT_BALANCE).unwrap_err(), "");
}

#[test]
fn blob_reads_no_lost_commit() {
    let update = "UPDATE accounts SET padding = zeroblob(400) WHERE id = 1";
    for (mmap_size, is_read_only) in [(0, true), (0, false), (1 << 30, true), (1 << 30, false)] {
        let mut scenario = Scenario::hold_commit(update);
        let prefix = &format!("PRAGMA mmap_size={mmap_size}; BEGIN; {UNRELATED_DEPOSIT}");
        scenario.connection.execute_batch(prefix).unwrap();
        let _successor = scenario.lose_commit();
        let blob = scenario.connection.blob_open(MAIN_DB, "accounts", "padding", 1, is_read_only);
        assert_io_error(&blob.err().unwrap(), prefix);
    }
}

#[test]
fn autocommit_result_does_not_depend_on_a_lost_commit() {
    let script = format!("SELECT porthold_execute('SAVEPOINT first; {INSERT}')");
    for sql in [INSERT, "DELETE FROM accounts WHERE id = 2 AND balance = 100", &script] {
        let mut scenario =
            Scenario::hold_commit(&format!("{INSERT}; UPDATE accounts SET balance = 0"));
        let connection = scenario.primary.connect();
        let grant_count = count_lock_grants(&scenario.primary);
        let sql = sql.to_owned();
        let write = thread::spawn(move || connection.execute_batch(&sql));
        wait_until(|| count_lock_grants(&scenario.primary) > grant_count);
        let _successor = scenario.lose_commit();
        let error = write.join().unwrap().unwrap_err();
        assert!(!error.to_string().contains("constraint"), "{error}");
    }
}

#[test]
fn other_databases_keep_no_data_of_a_lost_commit() {
    let directory = tempfile::tempdir().unwrap();
    let attach = format!("ATTACH '{}' AS local", directory.path().join("local.db").display());
    for (schema, set_up) in [("temp", ""), ("local", &attach)] {
        let mut scenario = Scenario::hold_commit(DEPOSIT);
        let sql = format!(
            "{set_up}; PRAGMA {schema}.journal_mode=WAL; CREATE TABLE {schema}.copies (balance);
             BEGIN IMMEDIATE"
        );
        scenario.connection.execute_batch(&sql).unwrap();
        let _successor = scenario.lose_commit();
        let sql = format!("INSERT INTO copies {SELECT_BALANCE}; COMMIT");
        assert_io_error(&scenario.connection.execute_batch(&sql).unwrap_err(), schema);
        assert_eq!(query_value::<i64>(&scenario.connection, "SELECT count(*) FROM copies"), 0);
    }
}

#[test]
fn script_that_only_reads_the_database_copies_no_lost_commit() {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    let connection = scenario.primary.connect();
    connection.execute_batch("CREATE TEMP TABLE copies (balance)").unwrap();
    let grant_count = count_lock_grants(&scenario.primary);
    let sql = format!("SELECT porthold_execute('INSERT INTO copies {SELECT_BALANCE}')");
    let call = thread::spawn(move || (connection.execute_batch(&sql), connection));
    wait_until(|| count_lock_grants(&scenario.primary) > grant_count);
    let _successor = scenario.lose_commit();
    let (result, connection) = call.join().unwrap();
    assert_contains(result.unwrap_err(), "did not become durable");
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM copies"), 0);
}

#[test]
fn schema_of_a_lost_commit_is_never_loaded() {
    let mut scenario = Scenario::hold_commit("CREATE TABLE lost (x)");
    let connection = scenario.primary.connect();
    let grant_count = count_lock_grants(&scenario.primary);
    let write = thread::spawn(move || {
        let result = connection.execute_batch("BEGIN IMMEDIATE; INSERT INTO lost VALUES (1)");
        (connection, result)
    });
    wait_until(|| count_lock_grants(&scenario.primary) > grant_count);
    // This table gets the same schema version and root page.
    let sql = "CREATE TABLE kept AS SELECT 1 AS x";
    scenario.lose_commit().connect().execute_batch(sql).unwrap();
    let (connection, result) = write.join().unwrap();
    assert_io_error(&result.unwrap_err(), "");
    let _primary = scenario.primary.promote();
    assert_contains(connection.execute_batch("DELETE FROM lost").unwrap_err(), "no such table");
    assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM kept"), 1);
}

#[test]
fn rollback_does_not_wait_for_an_earlier_commit() {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    for end in ["ROLLBACK", "ROLLBACK", ""] {
        scenario.connection.execute_batch(&format!("BEGIN; {UNRELATED_DEPOSIT}; {end}")).unwrap();
    }
    scenario.complete_commit();
    scenario.connection.execute_batch("COMMIT").unwrap();
    assert_eq!(get_total(&scenario.connection), 10_002);
}

#[test]
fn cursor_that_outlives_a_rollback_reads_no_lost_commit() {
    let mut scenario = Scenario::hold_commit("UPDATE accounts SET balance = 0 WHERE id = 99");
    let connection = scenario.primary.connect();
    connection.execute_batch("BEGIN IMMEDIATE").unwrap();
    let mut statement = connection.prepare("SELECT balance FROM accounts").unwrap();
    let mut balances = statement.query_map([], |row| row.get::<_, i64>(0)).unwrap();
    balances.next().unwrap().unwrap();
    connection.execute_batch("ROLLBACK").unwrap();
    let _successor = scenario.lose_commit();
    let error = balances.find(|balance| *balance != Ok(100)).unwrap().unwrap_err();
    assert_io_error(&error, "");
}

#[test]
fn transaction_that_has_read_cannot_write_over_a_pending_commit() {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    scenario.connection.execute_batch(&format!("BEGIN; {SELECT_BALANCE}")).unwrap();
    assert_fails(&scenario.connection, DEPOSIT, SQLITE_BUSY_SNAPSHOT);
    assert_eq!(query_value::<i64>(&scenario.connection, SELECT_BALANCE), 100);
    scenario.complete_commit();
    scenario.primary.connect().execute_batch(DEPOSIT).unwrap();
}

#[test]
fn writers_get_the_lock_in_order_of_arrival() {
    let primary = Cluster::new().start_primary();
    let holder = primary.connect();
    holder.execute_batch("CREATE TABLE arrivals (number); BEGIN IMMEDIATE").unwrap();
    thread::scope(|scope| {
        for number in 0..8 {
            let connection = primary.connect();
            let sql = format!("BEGIN; INSERT INTO arrivals VALUES ({number}); COMMIT");
            scope.spawn(move || connection.execute_batch(&sql).unwrap());
            wait_until(|| count_lock_waiters(&primary) > number);
        }
        holder.execute_batch("COMMIT").unwrap();
    });
    let numbers: String = query_value(&holder, "SELECT group_concat(number, '') FROM arrivals");
    assert_eq!(numbers, "01234567");
}

#[test]
fn waits_for_the_busy_timeout_and_keeps_it() {
    let primary = Cluster::new().start_primary();
    let (holder, connection) = (primary.create_accounts(10), primary.connect());
    let timeout = Duration::from_millis(100);
    connection.busy_timeout(timeout).unwrap();
    holder.execute_batch("BEGIN IMMEDIATE").unwrap();
    for _ in 0..2 {
        let started_at = std::time::Instant::now();
        assert_fails(&connection, DEPOSIT, SQLITE_BUSY);
        assert!(started_at.elapsed() >= timeout);
        assert_eq!(count_lock_waiters(&primary), 0);
    }
    // This pragma asks for the lock, and calls no busy handler.
    connection.execute_batch("PRAGMA journal_mode=PERSIST; PRAGMA journal_mode=DELETE").unwrap();
    holder.execute_batch("COMMIT").unwrap();
    connection.execute_batch(DEPOSIT).unwrap();
    assert_eq!(query_value::<i64>(&connection, "PRAGMA busy_timeout"), 100);
}

#[test]
fn calls_the_busy_handler_of_the_application() {
    static CALL_COUNT: AtomicU32 = AtomicU32::new(0);
    let primary = Cluster::new().start_primary();
    let (holder, mut connection) = (primary.create_accounts(10), primary.connect());
    let count_call = |call_index| {
        CALL_COUNT.fetch_add(1, Ordering::Relaxed);
        call_index < 2
    };
    connection.busy_handler(Some(count_call)).unwrap();
    connection.execute_batch(DEPOSIT).unwrap();
    holder.execute_batch("BEGIN IMMEDIATE").unwrap();
    for expected_count in [3, 6] {
        assert_fails(&connection, DEPOSIT, SQLITE_BUSY);
        assert_eq!(CALL_COUNT.load(Ordering::Relaxed), expected_count);
    }
}

#[test]
fn script_holds_no_lock_while_it_waits_for_the_log() {
    // The first script runs in the queue, and the second on the caller's connection.
    check_script_holds_no_lock(&format!("{SELECT_BALANCE}; {DEPOSIT}"));
    check_script_holds_no_lock("SAVEPOINT first; UPDATE accounts SET balance = 101 WHERE id = 99");
}

fn check_script_holds_no_lock(script: &str) {
    let mut scenario = Scenario::hold_commit(DEPOSIT);
    let connection = scenario.primary.connect();
    let grant_count = count_lock_grants(&scenario.primary);
    let sql = format!("SELECT porthold_execute('{script}')");
    let call = thread::spawn(move || connection.execute_batch(&sql));
    wait_until(|| count_lock_grants(&scenario.primary) > grant_count);
    scenario.connection.execute_batch(&format!("BEGIN; {UNRELATED_DEPOSIT}")).unwrap();
    assert!(!call.is_finished());
    scenario.complete_commit();
    call.join().unwrap().unwrap();
    assert_eq!(get_total(&scenario.connection), 10_003);
}

#[test]
fn write_that_has_missed_before_fetches_without_the_lock() {
    let statement = "UPDATE accounts SET balance = balance + 1 WHERE id = ?";
    for sql in [statement, &format!("SELECT porthold_execute('{statement}', ?)")] {
        let cluster = Cluster::new();
        cluster.start_primary().create_accounts(1_000);
        let primary = cluster.start_primary();
        let (mut connection, other) = (primary.connect(), primary.connect());
        let row_ids = record_changed_rows(&mut connection);
        let deposit = |connection: &Connection, id: i64| {
            connection.prepare(sql).unwrap().query([id]).unwrap().next().unwrap();
        };
        deposit(&connection, 300);
        let grant_count = count_lock_grants(&primary);
        let requests = &primary.pages.gates().requests;
        requests.hold_all();
        thread::scope(|scope| {
            scope.spawn(move || deposit(&connection, 900));
            wait_until(|| requests.get_held_count() > 0);
            assert_eq!(count_lock_grants(&primary), grant_count, "{sql}");
            requests.open();
        });
        assert_eq!(row_ids.try_iter().collect::<Vec<_>>(), [300, 900]);
        assert_eq!(get_total(&other), 100_002);
    }
}

#[test]
fn dry_run_writes_no_file() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    cluster.start_primary().create_accounts(1_000);
    let mut connection = cluster.start_primary().connect();
    connection.execute_batch(DEPOSIT).unwrap();
    let authorize = |context: AuthContext<'_>| match context.action {
        AuthAction::Attach { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    };
    connection.authorizer(Some(authorize)).unwrap();
    let path = directory.path().join("export.db");
    // The quotes hide the call from the check that skips a dry run.
    let sql = r#"SELECT porthold_execute('SELECT "porthold_export"(?)', ?)"#;
    connection.query_row(sql, [path.to_str()], |_| Ok(())).unwrap_err();
    assert!(!path.exists());
}
