//! Runs a script on the caller's connection, as a transaction with a commit of its own.

use std::ffi::CStr;
use std::rc::Rc;

use porthold_core::{Deadline, Lsn};
use porthold_embed::Position;
use rusqlite::ffi::SQLITE_ERROR;

use super::keyword::split_keyword;
use crate::Result;
use crate::ffi::connection::{RawConnection, create_sql_error};
use crate::ffi::functions::Call;
use crate::ffi::report::add_vfs_reason;
use crate::ffi::statement::{OwnedValue, Statement, execute_statements};
use crate::ffi::transaction::AbortStatement;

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
    let guard = store.acquire_write_lock(Deadline::now() + timeout, || call.check_interrupt())?;
    // The snapshot must follow any commit whose outcome was unknown.
    call.wait_for_position(Position::Min(store.compute().begin_chain()?.get_start_lsn()), timeout)?;
    call.with_file(|file| file.session.reserved_guard = Some(guard));
    let mut abort_statement = None;
    let result = run_transaction(call.connection, script, arguments, &mut abort_statement);
    roll_back_transaction(call, abort_statement);
    call.with_file(|file| file.session.reserved_guard = None);
    result?;
    Ok(call.get_visible_lsn())
}

/// Keeps `abort_statement` ready, since nothing can be compiled after a failed allocation.
fn run_transaction(
    connection: RawConnection,
    script: &CStr,
    arguments: &[OwnedValue],
    abort_statement: &mut Option<AbortStatement>,
) -> Result<()> {
    let mut prepare_statement = |sql: &CStr| {
        // SAFETY: the statements are dropped during the call, on this thread.
        unsafe {
            // The previous statement may have expired it, as `CREATE INDEX` does.
            *abort_statement = Some(AbortStatement::prepare(connection)?);
            Statement::prepare(connection, sql)
        }
    };
    // An authorizer can also turn `BEGIN` into a statement that does nothing.
    let check_open = || match connection.is_autocommit() {
        false => Ok(()),
        true => {
            let text = "a script must not end its transaction, as ROLLBACK does";
            Err(create_sql_error(SQLITE_ERROR, text))
        }
    };
    prepare_statement(c"BEGIN")?.execute(&[], |_| {})?;
    let result = execute_statements(script, arguments, |rest| {
        check_open()?;
        check_statement_kind(rest.to_bytes())?;
        prepare_statement(rest).map(Rc::new)
    });
    result.map_err(add_vfs_reason)?;
    check_open()?;
    let result = prepare_statement(c"COMMIT")?.execute(&[], |_| {});
    connection.get_commit_outcome(result.map_err(add_vfs_reason))
}

/// Ends the script's transaction, if it is still open.
fn roll_back_transaction(call: &Call<'_>, abort_statement: Option<AbortStatement>) {
    let connection = call.connection;
    if connection.is_autocommit() {
        if call.with_file(|file| file.session.get_snapshot_lsn()).is_some() {
            connection.release_leaked_lock(call.schema);
        }
        return;
    }
    // The connection's state tells whether it took effect, and its result does not.
    let _ = connection.query_rows(c"ROLLBACK", |_| {});
    if let Some(statement) = abort_statement {
        statement.abort_transaction();
    }
    if !connection.force_rollback() {
        call.with_file(|file| file.is_rollback_pending = true);
        connection.flush_page_cache();
    }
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
