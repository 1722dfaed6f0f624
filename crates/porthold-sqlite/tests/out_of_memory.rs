//! Fails each allocation of a write or a script in turn. It replaces SQLite's allocator, so it has its own process.
#![allow(unsafe_code, reason = "SQLite's allocator has only a C interface")]

#[expect(dead_code, reason = "this test uses part of the fixture")]
#[path = "vfs/fixture.rs"]
mod fixture;

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::{Once, OnceLock};

use rusqlite::ffi::*;

use crate::fixture::*;

static ALLOCATE: OnceLock<unsafe extern "C" fn(c_int) -> *mut c_void> = OnceLock::new();

thread_local! {
    /// How many more allocations of this thread succeed.
    static REMAINING_COUNT: Cell<u64> = const { Cell::new(u64::MAX) };
}

unsafe extern "C" fn allocate_memory(size: c_int) -> *mut c_void {
    match REMAINING_COUNT.replace(REMAINING_COUNT.get().saturating_sub(1)) {
        0 => std::ptr::null_mut(),
        // SAFETY: it is SQLite's own allocator.
        _ => unsafe { ALLOCATE.get().unwrap()(size) },
    }
}

fn install_allocator() {
    static INSTALLATION: Once = Once::new();
    // SAFETY: SQLite is not initialized yet, and it copies the methods.
    INSTALLATION.call_once(|| unsafe {
        let mut methods: sqlite3_mem_methods = std::mem::zeroed();
        assert_eq!(sqlite3_config(SQLITE_CONFIG_GETMALLOC, &raw mut methods), SQLITE_OK);
        ALLOCATE.set(methods.xMalloc.replace(allocate_memory).unwrap()).unwrap();
        assert_eq!(sqlite3_config(SQLITE_CONFIG_MALLOC, &raw const methods), SQLITE_OK);
        assert_eq!(sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0), SQLITE_OK);
    });
}

#[test]
fn failed_allocation_neither_splits_a_transaction_nor_hides_its_commit() {
    install_allocator();
    let primary = Cluster::new().start_primary();
    let (reader, connection) = (primary.create_accounts(10), primary.connect());
    connection.execute_batch("CREATE VIRTUAL TABLE notes USING fts5(text)").unwrap();
    for is_in_transaction in [false, true] {
        for index in 0.. {
            let total = get_total(&reader);
            if is_in_transaction {
                connection.execute_batch(&format!("BEGIN; {DEPOSIT}")).unwrap();
            }
            let mut statement = connection.prepare("INSERT INTO notes VALUES ('paid')").unwrap();
            let count_notes = || query_value::<i64>(&reader, "SELECT count(*) FROM notes");
            let note_count = count_notes();
            REMAINING_COUNT.set(index);
            let result = statement.execute([]);
            let unused_count = REMAINING_COUNT.replace(u64::MAX);
            let context = format!("index={index} is_in_transaction={is_in_transaction} {result:?}");
            if is_in_transaction {
                assert!(!connection.is_autocommit(), "{context}");
                let is_committed = connection.execute_batch("COMMIT").is_ok();
                assert_eq!(get_total(&reader) - total, i64::from(is_committed), "{context}");
            }
            let code = result.as_ref().err().and_then(rusqlite::Error::sqlite_extended_error_code);
            if code != Some(SQLITE_IOERR_FSYNC) {
                assert_eq!(count_notes() - note_count, i64::from(result.is_ok()), "{context}");
            }
            if unused_count > 0 {
                assert!(result.is_ok() && index > 3, "{context}");
                break;
            }
        }
    }
}

#[test]
fn failed_allocation_neither_splits_a_script_nor_loses_the_next_write() {
    install_allocator();
    let cluster = Cluster::new();
    let primary = cluster.start_primary();
    let (reader, connection) = (primary.create_accounts(10), primary.connect());
    let get_payer_balance =
        || query_value::<i64>(&reader, "SELECT balance FROM accounts WHERE id = 0");
    for (statement, expires_statements) in [
        ("SAVEPOINT first", false),
        ("SELECT 1", false),
        ("CREATE INDEX balances ON accounts (balance); DROP INDEX balances", true),
    ] {
        let script = format!(
            "UPDATE accounts SET balance = balance - 1 WHERE id = 0; {statement}; {DEPOSIT}"
        );
        // The first call allocates more, and would use up the indexes.
        connection.query_row("SELECT porthold_execute(?)", [&script], |_| Ok(())).unwrap();
        for index in 0.. {
            let (total, balance) = (get_total(&connection), get_payer_balance());
            let mut call = connection.prepare("SELECT porthold_execute(?)").unwrap();
            REMAINING_COUNT.set(index);
            let result = call.query_row([&script], |_| Ok(()));
            let unused_count = REMAINING_COUNT.replace(u64::MAX);
            let context = format!("index={index} {statement} {result:?}");
            if !connection.is_autocommit() {
                assert!(expires_statements, "{context}");
                assert_fails(&connection, DEPOSIT, SQLITE_IOERR_WRITE);
            }
            connection.execute_batch(DEPOSIT).unwrap();
            assert_eq!(get_total(&reader), total + 1, "{context}");
            let code = result.as_ref().err().and_then(rusqlite::Error::sqlite_extended_error_code);
            if code != Some(SQLITE_IOERR_FSYNC) {
                assert_eq!(balance - get_payer_balance(), i64::from(result.is_ok()), "{context}");
            }
            if unused_count > 0 {
                assert!(result.is_ok() && index > 10, "{context}");
                break;
            }
        }
    }
    check_integrity(&reader);
}

#[test]
fn failed_allocation_after_a_script_does_not_hide_its_commit() {
    install_allocator();
    let primary = Cluster::new().start_primary();
    let (reader, connection) = (primary.create_accounts(10), primary.connect());
    for (expression, replaces_trace) in [
        ("porthold_execute(?)", false),
        ("hex(zeroblob(1000 + (porthold_execute(?) > 0)))", false),
        ("hex(zeroblob(1000 + (porthold_execute(?) > 0)))", true),
    ] {
        // The first call allocates more, and would use up the indexes.
        connection.query_row("SELECT porthold_execute(?)", [DEPOSIT], |_| Ok(())).unwrap();
        for index in 0.. {
            let total = get_total(&reader);
            let mut call = connection.prepare(&format!("SELECT {expression}")).unwrap();
            if replaces_trace {
                // SAFETY: the connection is open.
                unsafe { sqlite3_trace_v2(connection.handle(), 0, None, std::ptr::null_mut()) };
            }
            REMAINING_COUNT.set(index);
            let result = call.query_row([DEPOSIT], |_| Ok(()));
            let unused_count = REMAINING_COUNT.replace(u64::MAX);
            let context = format!("index={index} {expression} {replaces_trace} {result:?}");
            let code = result.as_ref().err().and_then(rusqlite::Error::sqlite_extended_error_code);
            if code != Some(SQLITE_IOERR_FSYNC) {
                assert_eq!(get_total(&reader) - total, i64::from(result.is_ok()), "{context}");
            }
            if !connection.is_autocommit() {
                connection.execute_batch("ROLLBACK").unwrap();
            }
            if unused_count > 0 {
                assert!(result.is_ok(), "{context}");
                break;
            }
        }
    }
}
