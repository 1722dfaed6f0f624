//! Interrupts, progress handlers and authorizers that stop a script, its `COMMIT` or its `ROLLBACK`.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::thread;
use std::time::Duration;

use porthold_sqlite::{Error, WriterQueue};
use rusqlite::Connection;
use rusqlite::ffi::*;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization, TransactionOperation};

use crate::fixture::*;

const WITHDRAWAL: &str = "UPDATE accounts SET balance = balance - 1 WHERE id = 0";

/// Steps the statement to its end, as Python's driver does, and returns its result code.
fn call_function(connection: &Connection, sql: &str, argument: &str) -> i32 {
    let result = connection.prepare(sql).and_then(|mut statement| {
        statement.query_map([argument], |_| Ok(()))?.collect::<rusqlite::Result<()>>()
    });
    match result {
        Ok(()) => SQLITE_OK,
        // A progress handler that keeps aborting replaces the function's code, but not its message.
        Err(error) if error.to_string().contains("COMMIT ran") => SQLITE_IOERR_FSYNC,
        Err(error) => error.sqlite_extended_error_code().unwrap(),
    }
}

fn execute_script(connection: &Connection, script: &str) -> i32 {
    call_function(connection, "SELECT porthold_execute(?)", script)
}

fn get_payee_balance(connection: &Connection) -> i64 {
    query_value(connection, "SELECT balance FROM accounts WHERE id = 1")
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Interrupt,
    AbortOnce,
    AbortAlways,
}

/// Returns the number of progress callbacks that are left before `fault`.
fn install_fault(connection: &mut Connection, fault: Fault) -> Arc<AtomicI64> {
    let countdown = Arc::new(AtomicI64::new(i64::MAX));
    let (counter, handle) = (countdown.clone(), connection.get_interrupt_handle());
    let handler = move || match (fault, counter.fetch_sub(1, Ordering::Relaxed)) {
        (Fault::Interrupt, 0) => {
            handle.interrupt();
            false
        }
        (Fault::AbortOnce, 0) | (Fault::AbortAlways, ..=0) => true,
        _ => false,
    };
    connection.progress_handler(1, Some(handler)).unwrap();
    countdown
}

#[test]
fn script_is_atomic_and_reports_its_outcome_wherever_it_is_stopped() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    for fault in [Fault::Interrupt, Fault::AbortOnce, Fault::AbortAlways] {
        for statement in [
            "SAVEPOINT first; SELECT count(*) FROM accounts WHERE balance; RELEASE first",
            // This expires every prepared statement.
            "CREATE INDEX balances ON accounts (balance); DROP INDEX balances",
            "SELECT 1",
        ] {
            let script = format!("{WITHDRAWAL}; {statement}; {DEPOSIT}");
            let mut connection = primary.connect();
            let countdown = install_fault(&mut connection, fault);
            // SQLite can fail any statement after its last instruction, so faults end with the call.
            let counter = countdown.clone();
            connection
                .create_scalar_function("disable_fault", 1, FunctionFlags::empty(), move |_| {
                    Ok(counter.swap(i64::MAX, Ordering::Relaxed))
                })
                .unwrap();
            assert_eq!(execute_script(&connection, &script), SQLITE_OK);
            let callback_count = i64::MAX - countdown.load(Ordering::Relaxed);
            let mut failure_count = 0;
            for index in 0..callback_count {
                let balance = get_payee_balance(&reader);
                countdown.store(index, Ordering::Relaxed);
                let sql = "SELECT disable_fault(porthold_execute(?))";
                let code = call_function(&connection, sql, &script);
                let context = format!("{fault:?} index={index} code={code} {statement}");
                assert!(connection.is_autocommit(), "{context}");
                // The write lock is free only when no commit is in flight.
                reader.execute_batch("BEGIN IMMEDIATE; COMMIT").unwrap();
                assert_eq!(get_total(&reader), 1_000, "{context}");
                match (code, get_payee_balance(&reader) - balance) {
                    (SQLITE_INTERRUPT, 0) => failure_count += 1,
                    (SQLITE_OK | SQLITE_IOERR_FSYNC, 1) => {}
                    (_, amount) => panic!("amount={amount} {context}"),
                }
            }
            assert!(failure_count > 10, "{fault:?} {statement}");
        }
    }
}

#[test]
fn queued_transaction_is_atomic_and_reports_its_outcome_wherever_it_is_stopped() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    let transfer = |queued: &Connection| {
        queued.execute_batch(WITHDRAWAL)?;
        queued.query_row("SELECT 1", [], |_| Ok(()))?;
        queued.execute_batch(DEPOSIT)
    };
    for fault in [Fault::Interrupt, Fault::AbortOnce, Fault::AbortAlways] {
        let mut connection = primary.connect();
        let countdown = install_fault(&mut connection, fault);
        let queue = WriterQueue::start(connection).unwrap();
        queue.execute_blocking(transfer).unwrap();
        for index in 0..i64::MAX - countdown.load(Ordering::Relaxed) {
            let balance = get_payee_balance(&reader);
            countdown.store(index, Ordering::Relaxed);
            let result = queue.execute_blocking(transfer);
            countdown.store(i64::MAX, Ordering::Relaxed);
            queue.execute_blocking(transfer).unwrap();
            let expected = balance + if matches!(result, Err(Error::Sql(_))) { 1 } else { 2 };
            let actual = (get_payee_balance(&reader), get_total(&reader));
            assert_eq!(actual, (expected, 1_000), "{fault:?} index={index} {result:?}");
        }
    }
}

#[test]
fn transaction_ends_although_the_authorizer_allows_only_begin() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    for answer in [Authorization::Deny, Authorization::Ignore] {
        let mut connection = primary.connect();
        let authorize = move |context: AuthContext<'_>| match context.action {
            AuthAction::Transaction { operation: TransactionOperation::Begin } => {
                Authorization::Allow
            }
            AuthAction::Transaction { .. } => answer,
            _ => Authorization::Allow,
        };
        connection.authorizer(Some(authorize)).unwrap();
        assert_ne!(execute_script(&connection, &format!("SAVEPOINT first; {DEPOSIT}")), SQLITE_OK);
        assert!(connection.is_autocommit());
        let queue = WriterQueue::start(connection).unwrap();
        for _ in 0..2 {
            let result = queue.execute_blocking(|queued| queued.execute_batch(DEPOSIT));
            assert_contains(result.unwrap_err(), "authorize");
        }
        assert_eq!(get_total(&reader), 1_000);
    }
}

#[test]
fn interrupt_stops_a_script_that_runs_in_the_queue() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (reader, connection) = (primary.create_accounts(10), primary.connect());
    reader.busy_timeout(Duration::ZERO).unwrap();
    let script = format!(
        "{WITHDRAWAL}; WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id FROM ids)
         SELECT count(*) FROM ids"
    );
    let handle = connection.get_interrupt_handle();
    let call = thread::spawn(move || (execute_script(&connection, &script), connection));
    wait_until(|| reader.execute_batch("BEGIN IMMEDIATE; COMMIT").is_err());
    handle.interrupt();
    wait_until(|| call.is_finished());
    let (code, connection) = call.join().unwrap();
    assert_eq!((code, execute_script(&connection, DEPOSIT)), (SQLITE_INTERRUPT, SQLITE_OK));
    assert_eq!(get_total(&reader), 1_001);
}

#[test]
fn interrupt_during_a_commit_is_not_reported_as_a_rollback() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("source.db");
    Connection::open(&path).unwrap().execute_batch("CREATE TABLE items (id)").unwrap();
    for (function, argument, row_count) in [
        ("porthold_import", path.to_str().unwrap(), 0),
        ("porthold_execute", "INSERT INTO items VALUES (1)", 1),
        ("porthold_execute", "SAVEPOINT first; INSERT INTO items VALUES (2)", 2),
    ] {
        let (connection, requests) = (primary.connect(), &primary.log.gates().append.requests);
        let handle = connection.get_interrupt_handle();
        requests.hold_if(is_commit);
        let code = thread::scope(|scope| {
            scope.spawn(|| {
                let append = primary.block_on(requests.wait_for_held());
                handle.interrupt();
                append.release();
                requests.open();
            });
            call_function(&connection, &format!("SELECT {function}(?)"), argument)
        });
        assert_eq!(code, SQLITE_IOERR_FSYNC, "{argument}");
        assert_eq!(query_value::<i64>(&connection, "SELECT count(*) FROM items"), row_count);
    }
}

#[test]
fn import_whose_commit_times_out_has_an_unknown_outcome() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("source.db");
    Connection::open(&path).unwrap().execute_batch("CREATE TABLE items (id)").unwrap();
    let connection = primary.try_connect("&timeout_ms=2000").unwrap();
    primary.log.gates().append.replies.hold_if(is_commit);
    let code = call_function(&connection, "SELECT porthold_import(?)", path.to_str().unwrap());
    primary.log.gates().append.replies.open();
    assert_eq!(code, SQLITE_IOERR_FSYNC);
}
