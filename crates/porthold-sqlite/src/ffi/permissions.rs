//! Applies a connection's restrictions to the functions that work below SQLite's statements.

use std::ffi::CStr;

use rusqlite::ffi::{SQLITE_AUTH, SQLITE_LIMIT_ATTACHED, SQLITE_READONLY};

use super::connection::create_sql_error;
use super::functions::Call;

/// Requires that the connection could create a table in the database.
pub(super) fn check_write_permission(call: &Call<'_>) -> rusqlite::Result<()> {
    let mut is_query_only = true;
    if !call.options.is_read_only {
        call.connection
            .query_rows(c"PRAGMA query_only", |row| is_query_only = row.get_integer(0) != 0)?;
    }
    if is_query_only {
        return Err(create_sql_error(SQLITE_READONLY, "the connection is read-only"));
    }
    let sql = [b"CREATE TABLE ", &*quote_text(call.schema), b".porthold_permission_check (x)"];
    check_authorizer(call, &sql.concat(), "CreateBtree", "CREATE TABLE")
}

/// Requires that the connection could attach the local file `path`, as `VACUUM INTO` does.
pub(super) fn check_file_permission(call: &Call<'_>, path: &CStr) -> rusqlite::Result<()> {
    if call.connection.get_limit(SQLITE_LIMIT_ATTACHED) == 0 {
        let text = "the connection may not use local files: SQLITE_LIMIT_ATTACHED=0";
        return Err(create_sql_error(SQLITE_AUTH, text));
    }
    let sql = [b"ATTACH ", &*quote_text(path), b" AS porthold_permission_check"];
    check_authorizer(call, &sql.concat(), "Function", &format!("ATTACH {path:?}"))
}

/// Compiles `sql`. An authorizer that ignores the statement leaves `opcode` out.
fn check_authorizer(call: &Call<'_>, sql: &[u8], opcode: &str, name: &str) -> rusqlite::Result<()> {
    match call.connection.list_instructions(sql) {
        Ok((instructions, _)) if instructions.iter().any(|item| item.opcode == opcode) => Ok(()),
        Err(error)
            if error.sqlite_error_code()
                != Some(rusqlite::ErrorCode::AuthorizationForStatementDenied) =>
        {
            Err(error)
        }
        _ => {
            let text = format!("the connection's authorizer does not allow {name}");
            Err(create_sql_error(SQLITE_AUTH, text))
        }
    }
}

fn quote_text(text: &CStr) -> Vec<u8> {
    let parts: Vec<_> = text.to_bytes().split(|&byte| byte == b'\'').collect();
    [b"'", &*parts.join(&b"''"[..]), b"'"].concat()
}
