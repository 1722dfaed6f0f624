//! What a script means on a connection, in a form that two connections can compare.
//!
//! The bytecode shows all that SQLite decides as it compiles: name resolution, temporary triggers,
//! the authorizer's answers, and most pragmas and options. To it are added the pragmas that are
//! read at run time, and a check of each function, collation and virtual table that it names.

use std::collections::BTreeSet;
use std::ffi::CStr;

use rusqlite::ErrorCode;
use rusqlite::ffi::SQLITE_ERROR;

use crate::ffi::callbacks::{BUILT_IN_COLLATIONS, CallbackLayout, JSON_MODULES};
use crate::ffi::connection::{RawConnection, create_sql_error};
use crate::ffi::keyword::split_keyword;
use crate::ffi::report::add_vfs_reason;
use crate::ffi::statement::Instruction;
use crate::ffi::transaction::is_interruption;

/// Checking a longer script would take longer than a commit of its own.
const MAX_SCRIPT_BYTES: usize = 64 << 10;
const QUEUED_KEYWORDS: [&str; 7] =
    ["INSERT", "UPDATE", "DELETE", "REPLACE", "SELECT", "WITH", "VALUES"];
/// `max_page_count` also starts a read transaction, which reloads a changed schema.
const RUN_TIME_PRAGMAS: [&CStr; 4] = [
    c"PRAGMA query_only",
    c"PRAGMA cell_size_check",
    c"PRAGMA main.secure_delete",
    c"PRAGMA main.max_page_count",
];
const FUNCTION_OPCODES: [&str; 6] =
    ["Function", "PureFunc", "AggStep", "AggInverse", "AggValue", "AggFinal"];
/// The built-in functions that depend on the connection, other than `last_insert_rowid` and `changes`.
const STATEFUL_FUNCTIONS: [&str; 2] = ["total_changes", "load_extension"];

/// Why the queue could give a script another meaning than the caller's connection.
pub(super) struct Mismatch(pub String);

#[derive(PartialEq, Eq, Hash)]
pub(super) struct Program {
    /// The schema that the script was compiled for, if it uses any table.
    pub schema_version: Option<i64>,
    pub enforces_foreign_keys: bool,
    settings: Vec<i64>,
    instructions: Vec<Instruction>,
}

enum Failure {
    Mismatch(String),
    Refused(&'static str),
    Sql(rusqlite::Error),
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Sql(error)
    }
}

impl Program {
    /// Compiles `script` without running any of it. The outer error is the cluster's, an
    /// interruption or a refusal.
    pub fn compile(
        connection: RawConnection,
        script: &CStr,
    ) -> rusqlite::Result<Result<Self, Mismatch>> {
        match Self::try_compile(connection, script.to_bytes()) {
            Ok(program) => Ok(Ok(program)),
            Err(Failure::Mismatch(reason)) => Ok(Err(Mismatch(reason))),
            Err(Failure::Refused(reason)) => Err(create_sql_error(SQLITE_ERROR, reason)),
            Err(Failure::Sql(error)) if is_interruption(&error) => Err(error),
            Err(Failure::Sql(error)) => match error.sqlite_error_code() {
                Some(ErrorCode::SystemIoFailure) => Err(add_vfs_reason(error)),
                _ => Ok(Err(Mismatch(error.to_string()))),
            },
        }
    }

    pub fn calls_functions(&self) -> bool {
        self.instructions.iter().any(|instruction| get_function_name(instruction).is_some())
    }

    /// Returns how this program differs from the queue's.
    pub fn compare(&self, queue_program: &Self) -> Result<(), Mismatch> {
        let reason = if self.settings != queue_program.settings {
            "the connection has changed query_only, cell_size_check, secure_delete or max_page_count"
        } else if self != queue_program {
            "a pragma, option, authorizer, temporary trigger or older statistics of the connection \
             change the compiled script"
        } else {
            return Ok(());
        };
        Err(Mismatch(reason.into()))
    }

    fn try_compile(connection: RawConnection, mut script: &[u8]) -> Result<Self, Failure> {
        if script.len() > MAX_SCRIPT_BYTES {
            return Err(Failure::Mismatch(format!("the script exceeds {MAX_SCRIPT_BYTES} bytes")));
        }
        // This is checked first, because the end of any transaction turns it off.
        let mut is_deferred = true;
        connection.query_rows(c"PRAGMA defer_foreign_keys", |row| {
            is_deferred = row.get_integer(0) != 0
        })?;
        if is_deferred {
            return Err(Failure::Mismatch("defer_foreign_keys is on".into()));
        }
        let mut settings = Vec::new();
        for pragma in RUN_TIME_PRAGMAS {
            connection.query_rows(pragma, |row| settings.push(row.get_integer(0)))?;
        }
        let (mut instructions, mut has_written) = (Vec::new(), false);
        loop {
            let keyword = split_keyword(script).0;
            if keyword.is_empty() {
                break;
            } else if !QUEUED_KEYWORDS.contains(&keyword.as_str()) {
                return Err(Failure::Mismatch(format!("the script contains {keyword}")));
            }
            let (statement, text_length) = connection.list_instructions(script)?;
            if !has_written && reads_earlier_changes(&statement) {
                return Err(Failure::Refused(
                    "a script must not call changes() before it has written; pass the value as an argument",
                ));
            }
            has_written |=
                statement.iter().any(|item| item.opcode == "Transaction" && item.operands[1] != 0);
            instructions.extend(statement);
            script = &script[text_length..];
        }
        check_functions(connection, &instructions)?;
        check_collations(connection, &instructions)?;
        normalize_virtual_tables(connection, &mut instructions)?;
        Ok(Self {
            schema_version: normalize_transactions(&mut instructions)?,
            enforces_foreign_keys: connection.configure_foreign_keys(None),
            settings,
            instructions,
        })
    }
}

/// The operand is `name(argument count)`.
fn get_function_name(instruction: &Instruction) -> Option<&str> {
    let name = instruction.p4.rsplit_once('(').map_or(&*instruction.p4, |(name, _)| name);
    FUNCTION_OPCODES.contains(&instruction.opcode.as_str()).then_some(name)
}

/// Returns whether a statement can read the count of changes from before it began. `EXPLAIN` of a
/// write sets that count to 0, and nothing can set it back.
fn reads_earlier_changes(statement: &[Instruction]) -> bool {
    // Each trigger begins with `Init`, and sets the count with `ResetCount` after each of its writes.
    statement.split(|item| item.opcode == "Init").any(|program| {
        let mut start = program.iter().take_while(|item| item.opcode != "ResetCount");
        start.any(|item| get_function_name(item) == Some("changes"))
    })
}

/// Requires that each function's name is that of a built-in one and no other.
fn check_functions(connection: RawConnection, instructions: &[Instruction]) -> Result<(), Failure> {
    let names = instructions.iter().filter_map(get_function_name).map(str::to_ascii_lowercase);
    let names: BTreeSet<_> = names.collect();
    if names.is_empty() {
        return Ok(());
    } else if let Some(name) = STATEFUL_FUNCTIONS.into_iter().find(|&name| names.contains(name)) {
        return Err(Failure::Mismatch(format!("{name}() depends on the connection")));
    }
    let (mut built_in, mut defined) = (BTreeSet::new(), BTreeSet::new());
    connection.query_rows(c"PRAGMA function_list", |row| {
        if let Some(name) = names.get(&row.get_text(0).to_ascii_lowercase()) {
            if row.get_integer(1) == 0 { &mut defined } else { &mut built_in }.insert(name);
        }
    })?;
    match names.iter().find(|name| defined.contains(name) || !built_in.contains(name)) {
        Some(name) => Err(Failure::Mismatch(format!("{name}() is defined by the connection"))),
        None => Ok(()),
    }
}

/// Replaces the addresses of `json_each` and `json_tree` with their names. Any other virtual table
/// can have state in its connection.
fn normalize_virtual_tables(
    connection: RawConnection,
    instructions: &mut [Instruction],
) -> Result<(), Failure> {
    let has_address = |instruction: &Instruction| {
        instruction.opcode.starts_with('V') && instruction.p4.starts_with("vtab:")
    };
    for module_name in JSON_MODULES {
        if !instructions.iter().any(has_address) {
            return Ok(());
        } else if !CallbackLayout::get()?.is_module_built_in(connection, module_name) {
            continue;
        }
        let name = module_name.to_str().expect("the name is ASCII");
        let sql = format!("SELECT * FROM {name}(1)");
        let address = connection.list_instructions(sql.as_bytes())?.0.into_iter().find(has_address);
        for instruction in instructions.iter_mut().filter(|instruction| has_address(instruction)) {
            if address.as_ref().is_some_and(|address| address.p4 == instruction.p4) {
                instruction.p4 = name.into();
            }
        }
    }
    match instructions.iter().any(has_address) {
        true => Err(Failure::Mismatch("the script uses a virtual table".into())),
        false => Ok(()),
    }
}

/// Removes the count of the connection's schema reloads, and returns the schema's version.
fn normalize_transactions(instructions: &mut [Instruction]) -> Result<Option<i64>, Failure> {
    let mut schema_version = None;
    for instruction in instructions.iter_mut().filter(|item| item.opcode == "Transaction") {
        let [database_index, _, version, _] = instruction.operands;
        if database_index != 0 {
            let reason = "the script uses a temporary object or an attached database";
            return Err(Failure::Mismatch(reason.into()));
        }
        instruction.p4.clear();
        schema_version.get_or_insert(version);
    }
    Ok(schema_version)
}

/// Requires that only built-in collations are used.
fn check_collations(
    connection: RawConnection,
    instructions: &[Instruction],
) -> Result<(), Failure> {
    // A key is `k(count,name,...)`, and a comparison has `name-encoding` with 18 bytes of the name.
    let operands = instructions.iter().filter(|item| item.opcode != "String8").map(|item| &item.p4);
    let operands: Vec<_> = operands.filter(|p4| p4.starts_with("k(") || p4.contains('-')).collect();
    let is_used = |name: &str| {
        let prefix = &name[..name.floor_char_boundary(18)];
        name == "BINARY" || operands.iter().any(|operand| operand.contains(prefix))
    };
    let mut names = BTreeSet::new();
    connection.query_rows(c"PRAGMA collation_list", |row| {
        names.extend(Some(row.get_text(1)).filter(|name| is_used(name)).map(String::from));
    })?;
    for name in names {
        if !BUILT_IN_COLLATIONS.contains(&name.as_str()) {
            return Err(Failure::Mismatch(format!("the collation {name} is not built in")));
        }
        let reason = match CallbackLayout::get()?.is_collation_built_in(connection, &name) {
            Some(true) => continue,
            Some(false) => "the connection has replaced a built-in collation".into(),
            None => format!("this SQLite does not show whether the collation {name} is replaced"),
        };
        return Err(Failure::Mismatch(reason));
    }
    Ok(())
}
