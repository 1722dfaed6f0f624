//! `porthold_execute`: runs a script as one transaction, with the meaning that it has on the
//! caller's connection.
//!
//! Passing the write lock between threads costs ten times as much as a short script, so an embedded
//! primary runs scripts on one thread: its writer queue (`shared_queue`). A script goes there only if the
//! caller's connection compiles it to the same program as the queue's (`program`, remembered by
//! `verified`), so the queue's connection runs nothing that changes its own state. Any other script is a
//! plain transaction on the caller's connection (`direct`). That builds on commits which are not durable
//! without a wait only if the same check shows that it calls no code of the application.
//! See journal/design/sqlite-script-isolation.md and journal/design/sqlite-group-commit.md.

mod cancellation;
mod direct;
mod observable_state;
mod program;
mod shared_queue;
mod verified;

use std::ffi::CStr;
use std::sync::Arc;

use porthold_core::{Error, Lsn};

pub(super) use self::direct::Script;
use self::direct::execute_directly;
use self::program::{Mismatch, Program};
pub(crate) use self::shared_queue::SharedQueue;
pub(super) use self::verified::VerifiedScripts;
use super::callbacks::CallbackLayout;
use super::functions::Call;
use super::statement::OwnedValue;
use crate::Result;
use crate::error::VfsError;

/// How often a script is checked and queued, if the schema keeps changing in between.
const MAX_ATTEMPT_COUNT: usize = 2;

/// Returns the transaction's token once it is durable.
pub(super) fn execute_script(call: &Call<'_>) -> Result<Lsn> {
    // This comes first, so that every run of the calling statement is counted.
    VerifiedScripts::track_statement(call);
    let (script, queue) = begin_call(call)?;
    // Setting a hook compiles no statement again.
    if CallbackLayout::get()?.may_have_hooks(call.connection) {
        call.with_file(|file| file.verified_scripts.clear());
    }
    let Some(queue) = queue else {
        let schema_version = find_verified_schema(call, None, script)?.flatten();
        return call.report_commit(execute_directly(call, script, schema_version)?);
    };
    // SAFETY: the values are arguments of the running call.
    let arguments = call.values[1..].iter().map(|&value| unsafe { OwnedValue::new(value) });
    let copy_arguments = || arguments.clone().collect::<rusqlite::Result<Vec<_>>>();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Some(schema_version) = find_verified_schema(call, Some(&queue), script)? else { break };
        match queue.execute_script(call, script, copy_arguments()?, schema_version)? {
            Some(token) => return call.report_commit(token),
            None => call.with_file(|file| file.verified_scripts.clear()),
        }
    }
    call.report_commit(execute_directly(call, script, None)?)
}

/// Returns the [`Program::schema_version`] with which `script` passes [`verify_script`].
fn find_verified_schema(
    call: &Call<'_>,
    queue: Option<&SharedQueue>,
    script: &CStr,
) -> Result<Option<Option<i64>>> {
    if let Some(schema_version) = call.with_file(|file| file.verified_scripts.find(script)) {
        return Ok(Some(schema_version));
    }
    let Ok(program) = verify_script(call, queue, script)? else { return Ok(None) };
    // SQLite compiles no statement again when a new function overrides a built-in one.
    if !program.calls_functions() {
        VerifiedScripts::insert(call, script, program.schema_version);
    }
    Ok(Some(program.schema_version))
}

/// Says whether a script would share a commit, and if not, why.
pub(super) fn explain_script(call: &Call<'_>) -> Result<String> {
    let (script, queue) = begin_call(call)?;
    let Some(queue) = queue else { return Ok("own commit: the connection uses a node".into()) };
    Ok(match verify_script(call, Some(&queue), script)? {
        Ok(_) => "group commit".into(),
        Err(Mismatch(reason)) => format!("own commit: {reason}"),
    })
}

/// Returns the script, and the queue of an embedded primary. A node's process has few writers, and may fork.
fn begin_call<'a>(call: &'a Call<'_>) -> Result<(&'a CStr, Option<Arc<SharedQueue>>)> {
    if call.options.is_read_only {
        return Err(Error::ReadOnly { primary: None }.into());
    }
    // The caller could not see the commit, and might hold the write lock that the queue needs.
    if call.snapshot_lsn.is_some()
        || call.with_file(|file| file.session.is_lock_reserved)
        || !call.connection.is_autocommit()
    {
        let text = "porthold_execute must be a statement of its own, outside a transaction";
        return Err(VfsError::Refused(text.into()).into());
    }
    let script = call.get_text("script")?;
    let queue = (!call.database.store().is_attached()).then(|| SharedQueue::open(call));
    Ok((script, queue.transpose()?))
}

/// Returns the script's program if it calls no code of the application, and `queue` would run the same one.
fn verify_script(
    call: &Call<'_>,
    queue: Option<&SharedQueue>,
    script: &CStr,
) -> Result<Result<Program, Mismatch>> {
    if CallbackLayout::get()?.may_have_hooks(call.connection) {
        return Ok(Err(Mismatch(
            "the connection has a commit, rollback, autovacuum or update hook".into(),
        )));
    }
    let program = match Program::compile(call.connection, script)? {
        Ok(program) => program,
        mismatch => return Ok(mismatch),
    };
    let Some(queue) = queue else { return Ok(Ok(program)) };
    Ok(queue.check_program(script, &program, call.options.timeout)?.map(|()| program))
}
