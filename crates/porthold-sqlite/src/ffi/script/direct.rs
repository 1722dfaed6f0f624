//! Runs a script on the caller's connection, as a transaction with a commit of its own.

use std::ffi::CStr;
use std::rc::Rc;

use porthold_core::{Deadline, Lsn};
use rusqlite::ffi::SQLITE_ERROR;

use super::keyword::split_keyword;
use crate::Result;
use crate::ffi::connection::{RawConnection, create_sql_error};
use crate::ffi::functions::Call;
use crate::ffi::report::add_vfs_reason;
use crate::ffi::statement::{OwnedValue, Statement, execute_statements};

/// The pragmas whose effect commits or rolls back with the transaction.
const TRANSACTIONAL_PRAGMAS: [&str; 3] = ["USER_VERSION", "APPLICATION_ID", "DEFER_FOREIGN_KEYS"];

/// Returns the transaction's token once it is durable.
pub(super) fn execute_directly(
    call: &Call<'_>,
    script: &CStr,
    arguments: &[OwnedValue],
) -> Result<Lsn> {
    let (store, timeout) = (call.database.store(), call.options.timeout);
    // `BEGIN IMMEDIATE` would wait for `busy_timeout` instead, and write every attached database.
    let guard = store.acquire_write_lock(Deadline::now() + timeout)?;
    // The snapshot must follow any commit whose outcome was unknown.
    store.begin_chain(timeout)?;
    call.with_file(|file| file.session.reserved_guard = Some(guard));
    let result = run_transaction(call.connection, script, arguments).map_err(add_vfs_reason);
    if !call.connection.is_autocommit() {
        call.connection.execute_sql(c"ROLLBACK");
    }
    call.with_file(|file| file.session.reserved_guard = None);
    result?;
    Ok(call.get_visible_lsn())
}

fn run_transaction(
    connection: RawConnection,
    script: &CStr,
    arguments: &[OwnedValue],
) -> rusqlite::Result<()> {
    // An authorizer can turn `BEGIN` and `COMMIT` into statements that do nothing.
    let check_state = |is_open: bool, text: &str| match connection.is_autocommit() != is_open {
        true => Ok(()),
        false => Err(create_sql_error(SQLITE_ERROR, text)),
    };
    let check_open =
        || check_state(true, "a script must not end its transaction, as ROLLBACK does");
    connection.query_rows(c"BEGIN", |_| {})?;
    execute_statements(script, arguments, |rest| {
        check_open()?;
        check_statement_kind(rest.to_bytes())?;
        // SAFETY: the statement is dropped during the call, on this thread.
        unsafe { Statement::prepare(connection, rest) }.map(Rc::new)
    })?;
    check_open()?;
    connection.query_rows(c"COMMIT", |_| {})?;
    check_state(false, "the connection's authorizer ignores COMMIT")
}

/// Refuses a statement whose effect would not commit or roll back with the others.
fn check_statement_kind(sql: &[u8]) -> rusqlite::Result<()> {
    let (keyword, rest) = split_keyword(sql);
    let remedy = match keyword.as_str() {
        "BEGIN" | "COMMIT" | "END" => "it is one transaction already",
        "PRAGMA" if is_transactional_pragma(rest) => return Ok(()),
        "PRAGMA" | "ATTACH" | "DETACH" | "EXPLAIN" => "run it on the connection, before the call",
        _ => return Ok(()),
    };
    Err(create_sql_error(SQLITE_ERROR, format!("a script must not contain {keyword}: {remedy}")))
}

fn is_transactional_pragma(text: &[u8]) -> bool {
    let (mut name, mut rest) = split_keyword(text);
    if rest.starts_with(b".") {
        (name, rest) = split_keyword(rest);
    }
    TRANSACTIONAL_PRAGMAS.contains(&name.as_str())
        && matches!(rest.trim_ascii_start().first(), Some(b'=' | b'('))
}
