//! Prepared statements and their arguments, in whichever SQLite loaded the VFS.

use std::borrow::Cow;
use std::ffi::{CStr, CString, c_int};
use std::ptr::{NonNull, null, null_mut};

use rusqlite::ffi::{
    SQLITE_DONE, SQLITE_NOMEM, SQLITE_OK, SQLITE_RANGE, SQLITE_ROW, sqlite3_stmt, sqlite3_value,
};

use super::api::{borrow_text, get_api};
use super::connection::{RawConnection, create_sql_error};

/// A copy of an SQL value.
#[repr(transparent)]
pub(crate) struct OwnedValue(NonNull<sqlite3_value>);

// SAFETY: a copy refers to no connection.
unsafe impl Send for OwnedValue {}

impl OwnedValue {
    /// # Safety
    ///
    /// `value` is an argument of a running SQL function.
    pub(super) unsafe fn new(value: *mut sqlite3_value) -> rusqlite::Result<Self> {
        // SAFETY: guaranteed by the caller.
        let copy = NonNull::new(unsafe { (get_api().value_dup)(value) });
        copy.map(Self).ok_or_else(|| create_sql_error(SQLITE_NOMEM, "cannot copy an argument"))
    }

    pub(super) fn as_pointers(values: &[Self]) -> &[*mut sqlite3_value] {
        // SAFETY: the type is a transparent pointer.
        unsafe { std::slice::from_raw_parts(values.as_ptr().cast(), values.len()) }
    }
}

impl Drop for OwnedValue {
    fn drop(&mut self) {
        // SAFETY: `sqlite3_value_dup` returned the value.
        unsafe { (get_api().value_free)(self.0.as_ptr()) };
    }
}

/// The first statement of a script. It is reset whenever it is not running.
pub(super) struct Statement {
    connection: RawConnection,
    /// Null for text that has only spaces and comments.
    handle: *mut sqlite3_stmt,
    /// The length of its text in the script.
    pub text_length: usize,
}

impl Statement {
    /// # Safety
    ///
    /// The result is dropped before `connection` closes, and used only by the thread that has it.
    pub unsafe fn prepare(connection: RawConnection, script: &CStr) -> rusqlite::Result<Self> {
        let (mut handle, mut tail, start) = (null_mut(), null(), script.as_ptr());
        // SAFETY: the connection is open, and SQLite points `tail` into `script`.
        unsafe {
            match (get_api().prepare_v2)(connection.as_ptr(), start, -1, &mut handle, &mut tail) {
                SQLITE_OK => {
                    Ok(Self { connection, handle, text_length: tail.offset_from_unsigned(start) })
                }
                _ => Err(connection.get_error()),
            }
        }
    }

    pub fn as_ptr(&self) -> *mut sqlite3_stmt {
        self.handle
    }

    pub fn get_parameter_count(&self) -> usize {
        // SAFETY: the statement is prepared or null.
        unsafe { (get_api().bind_parameter_count)(self.handle) as usize }
    }

    /// Sets the parameters, from the first on.
    ///
    /// # Safety
    ///
    /// `arguments` are those of a running SQL function, or copies of them.
    pub unsafe fn bind_arguments(&self, arguments: &[*mut sqlite3_value]) -> rusqlite::Result<()> {
        for (index, &argument) in (1 as c_int..).zip(arguments) {
            // SAFETY: a statement with parameters is prepared and reset, and SQLite copies the value.
            if unsafe { (get_api().bind_value)(self.handle, index, argument) } != SQLITE_OK {
                return Err(self.connection.get_error());
            }
        }
        Ok(())
    }

    /// Runs the statement to its end.
    pub fn execute(&self, mut read_row: impl FnMut(&Row)) -> rusqlite::Result<()> {
        if self.handle.is_null() {
            return Ok(());
        }
        let api = get_api();
        // SAFETY: the statement is prepared and reset.
        unsafe {
            let result = loop {
                match (api.step)(self.handle) {
                    SQLITE_ROW => read_row(&Row(self.handle)),
                    SQLITE_DONE => break Ok(()),
                    // If this code has replaced `SQLITE_DONE`, the connection still has that one.
                    SQLITE_NOMEM => break Err(create_sql_error(SQLITE_NOMEM, "out of memory")),
                    _ => break Err(self.connection.get_error()),
                }
            };
            (api.reset)(self.handle);
            result
        }
    }
}

impl Drop for Statement {
    fn drop(&mut self) {
        // SAFETY: the statement is prepared or null, and its connection is open.
        unsafe { (get_api().finalize)(self.handle) };
    }
}

/// The current row of a running statement.
pub(super) struct Row(*mut sqlite3_stmt);

impl Row {
    pub fn get_integer(&self, column: c_int) -> i64 {
        // SAFETY: the statement is at a row. A column that it lacks is NULL.
        unsafe { (get_api().column_int64)(self.0, column) }
    }

    /// Returns an empty text for NULL.
    pub fn get_text(&self, column: c_int) -> Cow<'_, str> {
        // SAFETY: the statement is at a row, whose text lasts until the next step.
        let text = unsafe { borrow_text((get_api().column_text)(self.0, column)) };
        text.unwrap_or_default().to_string_lossy()
    }
}

/// One row of `EXPLAIN`.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Instruction {
    pub opcode: String,
    /// P1, P2, P3 and P5.
    pub operands: [i64; 4],
    pub p4: String,
}

impl RawConnection {
    /// Fails if the running statements are interrupted, which a failed allocation also causes.
    /// `sqlite3_is_interrupted` would need SQLite 3.41.
    pub fn check_interrupt(self) -> rusqlite::Result<()> {
        self.query_rows(c" ", |_| {})
    }

    /// Runs the first statement of `sql`.
    pub fn query_rows(self, sql: &CStr, read_row: impl FnMut(&Row)) -> rusqlite::Result<()> {
        // SAFETY: the statement is dropped here.
        unsafe { Statement::prepare(self, sql) }?.execute(read_row)
    }

    /// Runs `pragma`, which has no NUL, on `schema`, and discards its rows.
    pub fn run_pragma(self, schema: &CStr, pragma: &str) -> rusqlite::Result<()> {
        self.run_on_schema("PRAGMA", schema, pragma, |_| {})
    }

    /// Returns the page size that SQLite last saw in `schema`. It takes no lock.
    pub fn get_page_size(self, schema: &CStr) -> Option<i64> {
        let mut page_size = None;
        let read_row = |row: &Row| page_size = Some(row.get_integer(0));
        self.run_on_schema("PRAGMA", schema, "page_size", read_row).ok()?;
        page_size
    }

    /// Makes the open transaction lock `schema`. Many authorizers would deny a pragma.
    pub fn begin_read(self, schema: &CStr) -> rusqlite::Result<()> {
        self.run_on_schema("SELECT 1 FROM", schema, "sqlite_schema LIMIT 0", |_| {})
    }

    fn run_on_schema(
        self,
        prefix: &str,
        schema: &CStr,
        suffix: &str,
        read_row: impl FnMut(&Row),
    ) -> rusqlite::Result<()> {
        let name = schema.to_string_lossy().replace('"', "\"\"");
        let sql = CString::new(format!("{prefix} \"{name}\".{suffix}"));
        self.query_rows(&sql.expect("the text has no NUL"), read_row)
    }

    /// Compiles the first statement of `sql`, which has no NUL, and returns its bytecode, with that
    /// of its triggers, and the length of its text.
    pub fn list_instructions(self, sql: &[u8]) -> rusqlite::Result<(Vec<Instruction>, usize)> {
        const PREFIX: &[u8] = b"EXPLAIN ";
        let sql = CString::new([PREFIX, sql].concat()).expect("the text has no NUL");
        // SAFETY: the statement is dropped here.
        let statement = unsafe { Statement::prepare(self, &sql) }?;
        let mut instructions = Vec::new();
        statement.execute(|row| {
            instructions.push(Instruction {
                opcode: row.get_text(1).into(),
                operands: [2, 3, 4, 6].map(|column| row.get_integer(column)),
                p4: row.get_text(5).into(),
            });
        })?;
        Ok((instructions, statement.text_length - PREFIX.len()))
    }
}

/// Fails unless a script can use exactly `argument_count` arguments, if its statements before `rest`
/// have `parameter_count` parameters.
pub(super) fn check_parameter_count(
    parameter_count: usize,
    rest: &CStr,
    argument_count: usize,
) -> rusqlite::Result<()> {
    if parameter_count == argument_count || parameter_count < argument_count && !rest.is_empty() {
        return Ok(());
    }
    let bound = if rest.is_empty() { "" } else { "at least " };
    let text = format!(
        "the script has {bound}{parameter_count} parameters, but {argument_count} arguments were given"
    );
    Err(create_sql_error(SQLITE_RANGE, text))
}
