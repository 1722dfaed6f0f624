//! `porthold_execute`, which gives plain connections the writer queue.

use std::thread;

use rusqlite::ffi::*;
use rusqlite::{Connection, Params};

use crate::fixture::*;

const TRANSFER: &str = "SELECT porthold_execute('
    UPDATE accounts SET balance = balance - ? WHERE id = ?;
    UPDATE accounts SET balance = balance + ? WHERE id = ?; -- the payee', ?3, ?1, ?3, ?2)";

fn call_function(
    connection: &Connection,
    sql: &str,
    arguments: impl Params,
) -> rusqlite::Result<i64> {
    connection.query_row(sql, arguments, |row| row.get(0))
}

#[test]
fn connections_commit_without_waiting_for_each_other() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let reader = primary.create_accounts(10);
    let connections: Vec<_> = (0..4).map(|_| primary.connect()).collect();
    let get_payee_balance =
        || query_value::<i64>(&reader, "SELECT balance FROM accounts WHERE id = 0");
    primary.log.gates().append.replies.hold_if(is_commit);
    let log_end = || cluster.log.end_lsn();
    thread::scope(|scope| {
        let mut calls = Vec::new();
        for (payer, connection) in (1..).zip(connections) {
            let start_lsn = log_end();
            calls.push(scope.spawn(move || call_function(&connection, TRANSFER, [payer, 0, 5])));
            wait_until(|| log_end() > start_lsn);
        }
        assert!(calls.iter().all(|call| !call.is_finished()));
        assert_eq!(get_payee_balance(), 100);
        primary.log.gates().append.replies.open();
        let tokens: Vec<_> = calls.into_iter().map(|call| call.join().unwrap().unwrap()).collect();
        assert!(tokens.is_sorted() && tokens[3] as u64 <= get_token(&reader).0, "{tokens:?}");
    });
    assert_eq!((get_payee_balance(), get_total(&reader)), (120, 1_000));
}

#[test]
fn failed_script_changes_nothing_and_keeps_its_result_code() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    connection.execute_batch("CREATE TABLE cards (id REFERENCES accounts)").unwrap();
    for (statement, arguments, code) in [
        ("INSERT INTO accounts (id) VALUES (?)", ", 1", SQLITE_CONSTRAINT_PRIMARYKEY),
        ("INSERT INTO cards VALUES (99)", "", SQLITE_CONSTRAINT_FOREIGNKEY),
        ("INSERT INTO missing VALUES (1)", "", SQLITE_ERROR),
        ("SELECT ?, ?", ", 1", SQLITE_RANGE),
        ("SELECT ?", ", 1, 2", SQLITE_RANGE),
        ("COMMIT", "", SQLITE_ERROR),
        ("ROLLBACK; SELECT porthold_execute(?)", ", 'SELECT 1'", SQLITE_ERROR),
    ] {
        let script = format!("UPDATE accounts SET balance = 0; {statement}");
        assert_fails(&connection, &format!("SELECT porthold_execute('{script}'{arguments})"), code);
        assert_eq!(get_total(&connection), 1_000, "{statement}");
    }
    connection.pragma_update(None, "foreign_keys", false).unwrap();
    call_function(&connection, "SELECT porthold_execute('INSERT INTO cards VALUES (99)')", [])
        .unwrap();
}

#[test]
fn passes_values_of_every_type() {
    let cluster = Cluster::new();
    let connection = cluster.start_primary().connect();
    let values = "NULL, 7, 0.5, 'text', X'00FF'";
    let script = "CREATE TABLE items (a, b, c, d, e); INSERT INTO items VALUES (?, ?, ?, ?, ?)";
    call_function(&connection, &format!("SELECT porthold_execute('{script}', {values})"), [])
        .unwrap();
    let sql = "SELECT printf('%s, %s, %s, %s, %s', quote(a), quote(b), quote(c), quote(d), quote(e)) FROM items";
    assert_eq!(query_value::<String>(&connection, sql), values);
}

#[test]
fn refuses_a_call_that_cannot_commit() {
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let connection = primary.create_accounts(10);
    let sql = "SELECT porthold_execute('DELETE FROM accounts')";
    for replica in
        [primary.try_connect("&role=replica").unwrap(), cluster.start_replica().connect()]
    {
        assert_fails(&replica, sql, SQLITE_READONLY);
    }
    for (sql, expected) in [
        ("SELECT porthold_execute()", "the script is NULL or empty"),
        (&format!("{sql} FROM accounts"), "outside a transaction"),
        (&format!("BEGIN; {sql}"), "outside a transaction"),
    ] {
        assert_contains(connection.execute_batch(sql).unwrap_err(), expected);
    }
    assert_eq!(get_total(&connection), 1_000);
}

#[test]
fn constraint_error_that_depends_on_a_lost_commit_is_never_returned() {
    let cluster = Cluster::new();
    let old = cluster.start_primary();
    let _reader = old.create_accounts(10);
    let (first, second) = (old.connect(), old.connect());
    let sql = "SELECT porthold_execute('INSERT INTO accounts (id, balance) VALUES (99, 1)')";
    let requests = &old.log.gates().append.requests;
    requests.hold_if(is_commit);
    thread::scope(|scope| {
        let get_sequenced_lsn = || old.database.compute().begin_chain().unwrap().get_start_lsn();
        for connection in [first, second] {
            let start_lsn = get_sequenced_lsn();
            scope.spawn(move || assert_fails(&connection, sql, SQLITE_IOERR_FSYNC));
            wait_until(|| get_sequenced_lsn() > start_lsn);
        }
        let new = cluster.start_primary();
        requests.open();
        assert_eq!(get_total(&new.connect()), 1_000);
    });
}
