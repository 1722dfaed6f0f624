//! The library's private connections and SQLite's error log, whose callback belongs to the process.
#![allow(unsafe_code, reason = "SQLite's error log has only a C interface")]

#[expect(dead_code, reason = "this test uses part of the fixture")]
#[path = "vfs/fixture.rs"]
mod fixture;

use std::cell::RefCell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::Once;

use rusqlite::ffi::*;

use crate::fixture::*;

thread_local! {
    static MESSAGES: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

unsafe extern "C" fn record_message(_: *mut c_void, code: c_int, text: *const c_char) {
    // SAFETY: SQLite passes a C string.
    let text = unsafe { CStr::from_ptr(text) }.to_string_lossy();
    // SQLite writes this one on a local file too, and then compiles the statement again.
    if code != SQLITE_SCHEMA {
        MESSAGES.with_borrow_mut(|messages| messages.push(format!("code={code}: {text}")));
    }
}

/// Returns a primary with an empty cache, and records the error log from before the first open.
fn start_cold_primary() -> Node {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let callback = record_message as *const c_void;
        // SAFETY: SQLite is not initialized yet, and the callback has the type that it calls.
        let code =
            unsafe { sqlite3_config(SQLITE_CONFIG_LOG, callback, std::ptr::null::<c_void>()) };
        assert_eq!(code, SQLITE_OK);
    });
    let cluster = Cluster::new();
    cluster.start_primary().create_accounts(1_000);
    cluster.start_primary()
}

#[test]
fn first_open_and_cold_writes_log_no_error() {
    let connection = start_cold_primary().connect();
    for id in [1, 300, 600, 900] {
        connection.execute("UPDATE accounts SET balance = 0 WHERE id = ?", [id]).unwrap();
    }
    query_value::<i64>(&connection, &format!("SELECT porthold_execute('{DEPOSIT}')"));
    assert_eq!(MESSAGES.take(), [""; 0]);
    connection.execute_batch("DELETE FROM missing").unwrap_err();
    assert_contains(MESSAGES.take().concat(), "no such table");
}

#[test]
fn cold_write_that_calls_a_function_of_the_application_logs_no_error() {
    let connection = start_cold_primary().connect();
    create_sql_runner(&connection);
    for id in [1, 900] {
        let sql = "UPDATE accounts SET balance = run_sql('SELECT 1') WHERE id = ?";
        connection.execute(sql, [id]).unwrap();
    }
    assert_eq!(MESSAGES.take(), [""; 0]);
}

#[test]
fn cold_write_to_a_new_table_logs_no_error() {
    let connection = start_cold_primary().connect();
    for id in [1, 900] {
        connection.execute("UPDATE accounts SET balance = 0 WHERE id = ?", [id]).unwrap();
    }
    connection
        .execute_batch("CREATE TABLE payments (amount); INSERT INTO payments VALUES (1)")
        .unwrap();
    assert_eq!(MESSAGES.take(), [""; 0]);
}

#[test]
fn cold_write_that_reads_a_temporary_table_logs_no_error() {
    let connection = start_cold_primary().connect();
    connection.execute_batch("CREATE TEMP TABLE changed_ids AS SELECT 900 AS id").unwrap();
    connection.execute_batch(DEPOSIT).unwrap();
    connection.execute_batch("UPDATE accounts SET balance = 0 WHERE id IN changed_ids").unwrap();
    assert_eq!(MESSAGES.take(), [""; 0]);
}
