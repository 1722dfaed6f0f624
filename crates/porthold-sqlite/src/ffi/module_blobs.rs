//! Keeps an R-tree or an FTS5 table from holding a blob open between its calls.
//!
//! SQLite's rollback keeps every shared lock while a blob is open. Such a table closes its blob only
//! afterwards, so the next transaction would inherit the lock, and its snapshot.
//! See journal/bugs/sqlite/new-trace-callback-hides-rollback.md.

use std::ffi::{CStr, CString, c_int};
use std::mem::offset_of;
use std::ptr::null_mut;
use std::sync::OnceLock;

use rusqlite::ffi::{SQLITE_OK, sqlite3_module, sqlite3_value, sqlite3_vtab, sqlite3_vtab_cursor};

use super::connection::{OwnedConnection, RawConnection};
use super::private_state::TraceLayout;
use crate::error::{VfsError, VfsResult};

const RTREE_COLUMNS: &str = "id, low, high";
/// The name of each module, the columns of a table, a row of it, and how to close its blob.
const MODULES: [(&CStr, &str, &str, BlobCloser); 4] = [
    (c"rtree", RTREE_COLUMNS, "NULL, 1, 2", BlobCloser::Savepoint),
    (c"rtree_i32", RTREE_COLUMNS, "NULL, 1, 2", BlobCloser::Savepoint),
    (c"geopoly", "", "'[[0,0],[1,0],[1,1],[0,0]]'", BlobCloser::Savepoint),
    (c"fts5", "text", "'word'", BlobCloser::Cursor),
];

/// The calls that close a table's blob, and have no other effect.
#[derive(Clone, Copy)]
enum BlobCloser {
    /// `xSavepoint`.
    Savepoint,
    /// `xOpen` and `xClose`.
    Cursor,
}

/// Version 4 of `sqlite3_module`. The bindings of an older SQLite lack its last method.
#[derive(Clone, Copy)]
#[repr(C)]
struct Methods {
    base: sqlite3_module,
    later_method: Option<unsafe extern "C" fn()>,
}

/// A copy of a module, whose methods close the blob before they return.
#[repr(C)]
struct WrappedModule {
    methods: Methods,
    original: sqlite3_module,
    original_address: usize,
}

/// Refuses a SQLite whose modules keep a blob open in spite of [`wrap_modules`].
pub(super) fn check_modules(layout: &TraceLayout) -> VfsResult<()> {
    static LEAKING_MODULE: OnceLock<Option<&CStr>> = OnceLock::new();
    let module = match LEAKING_MODULE.get() {
        Some(module) => module,
        None => {
            let module = find_leaking_module(layout).map_err(|error| {
                VfsError::Refused(format!("cannot test the virtual table modules: {error}"))
            })?;
            LEAKING_MODULE.get_or_init(|| module)
        }
    };
    match module {
        Some(name) => Err(VfsError::Refused(format!(
            "the module {name:?} of this SQLite keeps a blob open, so a transaction could read an \
             old snapshot; use another SQLite, or one that is built without that module"
        ))),
        None => Ok(()),
    }
}

/// Writes and reads a table of each module in a transaction of a scratch connection.
fn find_leaking_module(layout: &TraceLayout) -> rusqlite::Result<Option<&'static CStr>> {
    let owner = OwnedConnection::open_scratch()?;
    let scratch = owner.0;
    wrap_modules(scratch, layout);
    scratch.query_rows(c"BEGIN", |_| {})?;
    for (name, columns, row, _) in MODULES {
        if layout.find_module_methods(scratch, name).is_none() {
            continue;
        }
        let module = name.to_string_lossy();
        for sql in [
            format!("CREATE VIRTUAL TABLE probe_{module} USING {module}({columns})"),
            format!("INSERT INTO probe_{module} VALUES ({row})"),
            format!("SELECT * FROM probe_{module}"),
        ] {
            scratch.query_rows(&CString::new(sql).expect("the text has no NUL"), |_| {})?;
            if scratch.has_open_blob() {
                return Ok(Some(name));
            }
        }
    }
    Ok(None)
}

/// Applies to the tables that `connection` has not used yet.
pub(super) fn wrap_modules(connection: RawConnection, layout: &TraceLayout) {
    static WRAPPERS: [OnceLock<Option<WrappedModule>>; MODULES.len()] =
        [const { OnceLock::new() }; MODULES.len()];
    for ((name, .., closer), wrapper) in MODULES.into_iter().zip(&WRAPPERS) {
        let Some(methods) = layout.find_module_methods(connection, name) else { continue };
        // SAFETY: this thread has the connection, and SQLite's own modules are static.
        unsafe {
            if let Some(wrapper) = wrapper.get_or_init(|| WrappedModule::new(*methods, closer))
                && wrapper.original_address == (*methods).addr()
            {
                *methods = std::ptr::from_ref(wrapper).cast();
            }
        }
    }
}

impl WrappedModule {
    /// Returns `None` if `closer` needs an `xSavepoint` that is missing or keeps state.
    ///
    /// # Safety
    ///
    /// `module` has the fields of its version.
    unsafe fn new(module: *const sqlite3_module, closer: BlobCloser) -> Option<Self> {
        // SAFETY: guaranteed by the caller. Each method may be null.
        let original = unsafe {
            let length = match module.cast::<c_int>().read() {
                3 => offset_of!(sqlite3_module, xShadowName) + size_of::<usize>(),
                4.. => offset_of!(sqlite3_module, xShadowName) + 2 * size_of::<usize>(),
                _ => return None,
            };
            let mut original: Methods = std::mem::zeroed();
            (&raw mut original).cast::<u8>().copy_from(module.cast(), length);
            // SQLite treats the methods of a later version as optional.
            original.base.iVersion = original.base.iVersion.min(4);
            original
        };
        let mut methods = original;
        match (closer, original.base) {
            (
                BlobCloser::Savepoint,
                sqlite3_module { xSavepoint: Some(_), xRelease: None, xRollbackTo: None, .. },
            ) => {
                methods.base.xUpdate = methods.base.xUpdate.and(Some(update_row));
                methods.base.xClose = Some(close_cursor);
            }
            (BlobCloser::Savepoint, _) => return None,
            (BlobCloser::Cursor, _) => {
                methods.base.xUpdate = methods.base.xUpdate.and(Some(update_row_and_close_cursor));
            }
        }
        Some(Self { methods, original: original.base, original_address: module.addr() })
    }
}

/// Runs one of the original methods, and then `xSavepoint`, which only closes the blob.
///
/// # Safety
///
/// `table` is a connected table of a [`WrappedModule`].
unsafe fn run_and_close_blob(
    table: *mut sqlite3_vtab,
    run_method: impl FnOnce(&sqlite3_module) -> c_int,
) -> c_int {
    // SAFETY: guaranteed by the caller. SQLite keeps the table connected during a method.
    unsafe {
        let original = &(*(*table).pModule.cast::<WrappedModule>()).original;
        let code = run_method(original);
        original.xSavepoint.expect("the module was checked")(table, 0);
        code
    }
}

unsafe extern "C" fn update_row(
    table: *mut sqlite3_vtab,
    count: c_int,
    values: *mut *mut sqlite3_value,
    rowid: *mut i64,
) -> c_int {
    // SAFETY: these are SQLite's arguments for the method.
    unsafe {
        run_and_close_blob(table, |original| {
            original.xUpdate.expect("the module was checked")(table, count, values, rowid)
        })
    }
}

unsafe extern "C" fn update_row_and_close_cursor(
    table: *mut sqlite3_vtab,
    count: c_int,
    values: *mut *mut sqlite3_value,
    rowid: *mut i64,
) -> c_int {
    // SAFETY: these are SQLite's arguments for the method. The caller of `xOpen` sets the cursor's table.
    unsafe {
        let original = &(*(*table).pModule.cast::<WrappedModule>()).original;
        let code = original.xUpdate.expect("the module was checked")(table, count, values, rowid);
        let mut cursor = null_mut();
        let open_code = original.xOpen.expect("every module has xOpen")(table, &mut cursor);
        if open_code == SQLITE_OK {
            (*cursor).pVtab = table;
            original.xClose.expect("every module has xClose")(cursor);
        }
        // `xOpen` runs a statement, whose error can have rolled back the transaction.
        if code == SQLITE_OK { open_code } else { code }
    }
}

unsafe extern "C" fn close_cursor(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: this is SQLite's argument for the method.
    unsafe {
        run_and_close_blob((*cursor).pVtab, |original| {
            original.xClose.expect("every module has xClose")(cursor)
        })
    }
}
