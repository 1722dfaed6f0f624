//! Remembers which scripts of a connection have passed `verify_script`.
//!
//! A result lasts as long as the compiled form of the statement that calls `porthold_execute`.
//! SQLite compiles that statement again whenever it would compile the script's statements again,
//! such as for a new authorizer, option, temporary object or collation. A statement of this crate's
//! own cannot tell that, since it would make `sqlite3_close` fail.

use std::ffi::{CStr, CString, c_int};

use rusqlite::ffi::{
    SQLITE_LIMIT_WORKER_THREADS, SQLITE_STMTSTATUS_REPREPARE, SQLITE_STMTSTATUS_RUN,
};
use rustc_hash::FxHashMap;

use crate::ffi::api::{borrow_text, get_api};
use crate::ffi::functions::Call;

/// A statement's scripts, and the statements, are forgotten at these counts.
const MAX_SCRIPT_COUNT: usize = 64;
const MAX_STATEMENT_COUNT: usize = 16;
/// A statement with only these opcodes calls its functions in every run.
const UNCONDITIONAL_OPCODES: [&str; 15] = [
    "Init",
    "Goto",
    "Once",
    "Halt",
    "ResultRow",
    "Function",
    "Variable",
    "String8",
    "Integer",
    "Int64",
    "Real",
    "Null",
    "Blob",
    "Copy",
    "SCopy",
];

type Limits = [c_int; SQLITE_LIMIT_WORKER_THREADS as usize + 1];

#[derive(Default)]
pub(in crate::ffi) struct VerifiedScripts {
    /// By address, which a later statement can reuse.
    statements: FxHashMap<usize, CallingStatement>,
    /// The address of the running statement, if there is exactly one.
    current_address: Option<usize>,
    /// A change of these compiles no statement again.
    limits: Limits,
    is_disabled: bool,
}

#[derive(Default)]
struct CallingStatement {
    sql: CString,
    run_count: c_int,
    reprepare_count: c_int,
    /// The schema version of each script.
    scripts: FxHashMap<CString, Option<i64>>,
}

impl VerifiedScripts {
    /// Records a call, and forgets the scripts of its statement unless the last run was recorded.
    pub(super) fn track_statement(call: &Call<'_>) {
        let api = get_api();
        let limits: Limits = std::array::from_fn(|index| call.connection.get_limit(index as c_int));
        let mut running = call.connection.list_running_statements();
        // SAFETY: the statement is running, so it and its text outlive the call.
        let statement =
            running.next().filter(|_| running.next().is_none()).and_then(|handle| unsafe {
                let counters = [SQLITE_STMTSTATUS_RUN, SQLITE_STMTSTATUS_REPREPARE];
                let counts = counters.map(|counter| (api.stmt_status)(handle, counter, 0));
                Some((handle.addr(), borrow_text((api.sql)(handle))?, counts))
            });
        call.with_file(|file| {
            let cache = &mut file.verified_scripts;
            if std::mem::replace(&mut cache.limits, limits) != limits
                || cache.statements.len() > MAX_STATEMENT_COUNT
            {
                cache.statements.clear();
            }
            cache.current_address = statement.map(|(address, ..)| address);
            let Some((address, sql, [run_count, reprepare_count])) = statement else { return };
            let entry = cache.statements.entry(address).or_default();
            if (&*entry.sql, entry.run_count.wrapping_add(1), entry.reprepare_count)
                != (sql, run_count, reprepare_count)
            {
                *entry =
                    CallingStatement { sql: sql.into(), reprepare_count, ..Default::default() };
            }
            entry.run_count = run_count;
        });
    }

    /// Returns the schema version for which the running statement has verified `script`.
    pub(super) fn find(&mut self, script: &CStr) -> Option<Option<i64>> {
        self.get_current_statement()?.scripts.get(script).copied()
    }

    pub(super) fn insert(call: &Call<'_>, script: &CStr, schema_version: Option<i64>) {
        // Many hosts run a statement only once.
        let sql = call.with_file(|file| {
            let statement = file.verified_scripts.get_current_statement();
            statement
                .filter(|statement| statement.run_count > 1)
                .map(|statement| statement.sql.clone())
        });
        // A statement that can run without a call could be taken for an earlier one at its address.
        let program = sql.and_then(|sql| call.connection.list_instructions(sql.to_bytes()).ok());
        let is_unconditional = program.is_some_and(|(instructions, _)| {
            instructions.iter().all(|item| UNCONDITIONAL_OPCODES.contains(&item.opcode.as_str()))
        });
        call.with_file(|file| {
            let statement = file.verified_scripts.get_current_statement();
            let Some(statement) = statement.filter(|_| is_unconditional) else { return };
            if statement.scripts.len() == MAX_SCRIPT_COUNT {
                statement.scripts.clear();
            }
            statement.scripts.insert(script.into(), schema_version);
        });
    }

    pub(super) fn clear(&mut self) {
        self.statements.values_mut().for_each(|statement| statement.scripts.clear());
    }

    /// Accounts for a pragma that sets a value, since some compile no statement again.
    pub fn record_pragma(&mut self, name: &CStr) {
        self.clear();
        // This one takes effect when it runs, of which the VFS is not told.
        self.is_disabled |= name.to_bytes().eq_ignore_ascii_case(b"max_page_count");
    }

    fn get_current_statement(&mut self) -> Option<&mut CallingStatement> {
        self.statements.get_mut(&self.current_address.filter(|_| !self.is_disabled)?)
    }
}
