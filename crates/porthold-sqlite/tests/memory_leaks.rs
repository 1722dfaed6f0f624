//! Counts SQLite's allocated bytes, which belong to the process.
#![allow(unsafe_code, reason = "SQLite's memory statistics have only a C interface")]

#[expect(dead_code, reason = "this test uses part of the fixture")]
#[path = "vfs/fixture.rs"]
mod fixture;

use rusqlite::ffi::*;

use crate::fixture::*;

#[test]
fn transaction_that_first_writes_temporary_virtual_tables_leaks_nothing() {
    // SAFETY: SQLite is not initialized yet.
    unsafe {
        assert_eq!(sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 1), SQLITE_OK);
        assert_eq!(sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0), SQLITE_OK);
    }
    let primary = Cluster::new().start_primary();
    primary.create_accounts(10);
    for table_count in 0..=10 {
        // SAFETY: the function has no requirement.
        let initial_bytes = unsafe { sqlite3_memory_used() };
        let mut sql = String::from("BEGIN;");
        for index in 0..table_count {
            sql += &format!("CREATE VIRTUAL TABLE temp.places_{index} USING rtree(id, low, high);");
        }
        primary.connect().execute_batch(&format!("{sql} {DEPOSIT}; COMMIT")).unwrap();
        // SAFETY: as above.
        let final_bytes = unsafe { sqlite3_memory_used() };
        assert_eq!(final_bytes, initial_bytes, "table_count={table_count} leaks memory");
    }
}
