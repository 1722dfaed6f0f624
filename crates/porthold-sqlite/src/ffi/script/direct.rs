//! Runs a script as one plain transaction on the caller's connection.
//!
//! The script is compiled before it takes the write lock, and no call of the application comes
//! between its statements, so it holds the lock for as short a time as SQLite allows.

use std::ffi::CStr;
use std::time::Instant;

use porthold_core::Lsn;
use rusqlite::ErrorCode;
use rusqlite::ffi::{SQLITE_ERROR, sqlite3_value};

use super::observable_state::{ObservableLayout, WriteResults};
use crate::Result;
use crate::error::VfsResult;
use crate::ffi::connection::{RawConnection, create_sql_error};
use crate::ffi::dry_run::prefetch_script;
use crate::ffi::functions::Call;
use crate::ffi::keyword::{is_data_statement, split_keyword};
use crate::ffi::open_file::OpenFile;
use crate::ffi::report::add_vfs_reason;
use crate::ffi::statement::{Statement, check_parameter_count};
use crate::ffi::transaction::AbortStatement;
use crate::session::LockState;
use crate::store::POLL_INTERVAL;

/// The pragmas whose effect commits or rolls back with the transaction.
const TRANSACTIONAL_PRAGMAS: [&str; 3] = ["USER_VERSION", "APPLICATION_ID", "DEFER_FOREIGN_KEYS"];
/// Bounds the memory of the statements that are compiled ahead.
const MAX_COMPILED_COUNT: usize = 64;

/// Returns the transaction's token once it is durable. With the schema `verified_version`, the script
/// is known to call no function, collation, virtual table or hook of the application.
pub(super) fn execute_directly(
    call: &Call<'_>,
    text: &CStr,
    verified_version: Option<i64>,
) -> Result<Lsn> {
    let arguments = &call.values[1..];
    // SAFETY: the file is the call's database, of which no method is running.
    unsafe { prefetch_script(call.connection.get_file(call.schema), text, arguments) };
    let mut script = Script::new(call.connection, text, arguments);
    let write_results = match verified_version {
        Some(_) => save_write_results(call.connection)?,
        None => None,
    };
    let verified_version = verified_version.filter(|_| write_results.is_some());
    let result = run_transaction(call, &mut script, verified_version);
    roll_back_transaction(call, script.abort_statement.take());
    let token = call.with_file(|file| {
        let session = &mut file.session;
        session.release_lock();
        // An error may have been caused by a commit that is not durable.
        let token = session.wait_for_base().map(|()| session.get_view_lsn());
        session.end_reservation();
        token
    });
    let result = token.map_err(Into::into).and_then(|token| result.map(|()| token));
    // They may count the rows of a lost commit.
    if let (Err(_), Some(write_results)) = (&result, write_results) {
        write_results.restore();
    }
    result
}

/// Returns `None` if the results cannot be restored, or a progress handler could observe the script.
fn save_write_results(connection: RawConnection) -> Result<Option<WriteResults>> {
    let layout = ObservableLayout::get()?.filter(|layout| !layout.has_progress_handler(connection));
    Ok(layout.map(|layout| layout.save_write_results(connection)))
}

/// The statements of a script that have not run.
pub(in crate::ffi) struct Script<'a> {
    connection: RawConnection,
    /// They have their arguments, and precede `text`.
    statements: Vec<Statement>,
    text: &'a CStr,
    arguments: &'a [*mut sqlite3_value],
    /// The parameters of the statements before `text`.
    parameter_count: usize,
    /// Kept ready, since nothing can be compiled after a failed allocation.
    abort_statement: Option<AbortStatement>,
}

impl<'a> Script<'a> {
    pub fn new(
        connection: RawConnection,
        text: &'a CStr,
        arguments: &'a [*mut sqlite3_value],
    ) -> Self {
        let statements = Vec::new();
        Self { connection, statements, text, arguments, parameter_count: 0, abort_statement: None }
    }

    fn prepare_statement(&self, sql: &CStr) -> rusqlite::Result<Statement> {
        // SAFETY: the statement is dropped during the call, on this thread.
        unsafe { Statement::prepare(self.connection, sql) }
    }

    fn prepare_abort(&mut self) -> rusqlite::Result<()> {
        // SAFETY: as in `prepare_statement`.
        self.abort_statement = Some(unsafe { AbortStatement::prepare(self.connection) }?);
        Ok(())
    }

    /// Compiles the next statement, and binds as many of the next arguments as it has parameters.
    fn compile_next(&mut self) -> rusqlite::Result<Statement> {
        check_statement_kind(self.text.to_bytes())?;
        let statement = self.prepare_statement(self.text)?;
        let text = &self.text[statement.text_length..];
        let parameter_count = self.parameter_count + statement.get_parameter_count();
        check_parameter_count(parameter_count, text, self.arguments.len())?;
        // SAFETY: the arguments are those of the running call.
        unsafe {
            statement.bind_arguments(&self.arguments[self.parameter_count..parameter_count])
        }?;
        self.text = text;
        self.parameter_count = parameter_count;
        Ok(statement)
    }

    /// Compiles the leading statements that only read and write rows. None of them changes how a
    /// later one compiles.
    pub fn compile_ahead(&mut self) -> rusqlite::Result<()> {
        while !self.text.is_empty()
            && self.statements.len() < MAX_COMPILED_COUNT
            && is_data_statement(self.text.to_bytes())
        {
            match self.compile_next() {
                Ok(statement) => self.statements.push(statement),
                // It may compile once the connection has read the newest schema.
                Err(error) if error.sqlite_extended_error_code() == Some(SQLITE_ERROR) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Runs the statements of [`Self::compile_ahead`], and discards the rows.
    pub fn execute_compiled(&self) -> rusqlite::Result<()> {
        self.statements.iter().try_for_each(|statement| {
            check_transaction_is_open(self.connection)?;
            statement.execute(|_| {})
        })
    }

    /// Runs every statement, and discards the rows.
    fn execute_statements(&mut self) -> rusqlite::Result<()> {
        self.execute_compiled()?;
        // SQLite reloads a changed schema only as a statement runs, so a valid one could fail to compile.
        if !self.text.is_empty()
            && let Err(error) = self.connection.begin_read(c"main")
            && error.sqlite_error_code() != Some(ErrorCode::AuthorizationForStatementDenied)
        {
            return Err(error);
        }
        while !self.text.is_empty() {
            check_transaction_is_open(self.connection)?;
            self.compile_next()?.execute(|_| {})?;
            // The statement may have expired it, as `CREATE INDEX` does.
            self.prepare_abort()?;
        }
        check_transaction_is_open(self.connection)
    }
}

fn run_transaction(
    call: &Call<'_>,
    script: &mut Script<'_>,
    verified_version: Option<i64>,
) -> Result<()> {
    script.compile_ahead().map_err(add_vfs_reason)?;
    script.prepare_abort()?;
    let commit_statement = script.prepare_statement(c"COMMIT")?;
    // `BEGIN IMMEDIATE` would wait for `busy_timeout` instead, and write every attached database.
    script.prepare_statement(c"BEGIN")?.execute(|_| {})?;
    reserve_write_lock(call)?;
    // An authorizer would see a later statement compile, and so learn that the earlier ones succeeded.
    if let Some(schema_version) = verified_version.filter(|_| script.text.is_empty()) {
        call.with_file(|file| allow_pending_rows(file, schema_version))?;
    }
    script.execute_statements().map_err(add_vfs_reason)?;
    // A script that writes nothing has no commit, and its token is the LSN of its base.
    call.with_file(|file| match file.session.is_writing() {
        true => Ok(()),
        false => file.session.wait_for_base(),
    })?;
    let result = commit_statement.execute(|_| {});
    call.connection.get_commit_outcome(result.map_err(add_vfs_reason))
}

/// Lets a verified script read the rows of pending commits, unless the application could observe them.
fn allow_pending_rows(file: &mut OpenFile, schema_version: i64) -> VfsResult<()> {
    if !file.session.has_schema_version(schema_version)? {
        file.verified_scripts.clear();
        return Ok(());
    }
    let is_traced = file.get_tracer().is_none_or(|tracer| tracer.has_application_callback());
    file.session.may_read_pending_rows = !is_traced;
    Ok(())
}

/// Waits for the write lock, for at most the connection's `timeout_ms`.
fn reserve_write_lock(call: &Call<'_>) -> Result<()> {
    let deadline = Instant::now() + call.options.timeout;
    call.with_file(|file| file.session.catch_up())?;
    loop {
        call.check_interrupt()?;
        let timeout = deadline.saturating_duration_since(Instant::now()).min(POLL_INTERVAL);
        let state = call.with_file(|file| file.session.poll_lock(timeout))?;
        match state {
            LockState::Held => {
                call.with_file(|file| file.session.is_lock_reserved = true);
                return Ok(());
            }
            _ if Instant::now() < deadline => {}
            LockState::Queued => {
                return Err(call.database.store().create_timeout_error("write-lock").into());
            }
            LockState::Unreachable(error) => return Err(error.into()),
        }
    }
}

/// An authorizer can also turn `BEGIN` into a statement that does nothing.
fn check_transaction_is_open(connection: RawConnection) -> rusqlite::Result<()> {
    if connection.is_autocommit() {
        let text = "a script must not end its transaction, as ROLLBACK does";
        return Err(create_sql_error(SQLITE_ERROR, text));
    }
    Ok(())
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
        call.tracer.abandon_transaction("a script has failed, and could not roll back");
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
