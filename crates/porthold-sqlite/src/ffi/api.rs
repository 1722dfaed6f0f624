//! The host's SQLite functions, called through the table that it gives to extensions.
//!
//! The loadable extension must never call a linked SQLite, so from `rusqlite::ffi` the VFS uses only
//! types and constants. That crate's own table refuses hosts older than its bindings.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::sync::OnceLock;

use rusqlite::ffi::{
    sqlite3, sqlite3_api_routines, sqlite3_backup, sqlite3_context, sqlite3_module, sqlite3_stmt,
    sqlite3_value, sqlite3_vfs,
};

/// The first version whose table has `sqlite3_db_name`.
const MIN_VERSION_NUMBER: c_int = 3_039_000;
const LIBVERSION_NUMBER_INDEX: usize = 67;
const MPRINTF_INDEX: usize = 69;
const CREATE_MODULE_INDEX: usize = 47;
const DECLARE_VTAB_INDEX: usize = 50;
const PROGRESS_HANDLER_INDEX: usize = 75;
const SET_AUTHORIZER_INDEX: usize = 91;
const TRACE_V2_INDEX: usize = 214;

pub(super) type EntryPoint =
    unsafe extern "C" fn(*mut sqlite3, *mut *mut c_char, *const sqlite3_api_routines) -> c_int;
pub(super) type SqlFunction =
    unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value);
pub(super) type TraceSetter =
    unsafe extern "C" fn(*mut sqlite3, c_uint, *const c_void, *mut c_void) -> c_int;
type AuthorizerSetter = unsafe extern "C" fn(*mut sqlite3, *const c_void, *mut c_void) -> c_int;
type ProgressHandler = unsafe extern "C" fn(*mut c_void) -> c_int;
type ProgressSetter =
    unsafe extern "C" fn(*mut sqlite3, c_int, Option<ProgressHandler>, *mut c_void);
type ModuleCreator =
    unsafe extern "C" fn(*mut sqlite3, *const c_char, *const sqlite3_module, *mut c_void) -> c_int;
pub(super) type TableDeclarer = unsafe extern "C" fn(*mut sqlite3, *const c_char) -> c_int;

/// Declares functions by their index in `sqlite3_api_routines`, which only ever grows at its end.
macro_rules! declare_api {
    ($($index:literal $name:ident / $linked:ident ($($parameters:tt)*) $(-> $output:ty)?;)*) => {
        pub(super) struct Api {
            $(pub $name: unsafe extern "C" fn($($parameters)*) $(-> $output)?,)*
        }

        impl Api {
            /// # Safety
            ///
            /// `table` is from SQLite `MIN_VERSION_NUMBER` or later.
            unsafe fn read_table(table: *const sqlite3_api_routines) -> Option<Self> {
                // SAFETY: each index is that of a function with this signature.
                Some(unsafe { Self { $($name: read_entry(table, $index)?,)* } })
            }
        }

        #[test]
        fn indexes_match_the_linked_functions() {
            super::register_vfs().unwrap();
            $(assert_eq!(get_api().$name as *const (), rusqlite::ffi::$linked as *const (), stringify!($name));)*
        }
    };
}

declare_api! {
    7 bind_parameter_count / sqlite3_bind_parameter_count (*mut sqlite3_stmt) -> c_int;
    12 bind_value / sqlite3_bind_value (*mut sqlite3_stmt, c_int, *const sqlite3_value) -> c_int;
    13 busy_handler / sqlite3_busy_handler (*mut sqlite3, *const c_void, *mut c_void) -> c_int;
    14 busy_timeout / sqlite3_busy_timeout (*mut sqlite3, c_int) -> c_int;
    16 close / sqlite3_close (*mut sqlite3) -> c_int;
    17 collation_needed / sqlite3_collation_needed (*mut sqlite3, *mut c_void, *const c_void) -> c_int;
    22 column_count / sqlite3_column_count (*mut sqlite3_stmt) -> c_int;
    29 column_int64 / sqlite3_column_int64 (*mut sqlite3_stmt, c_int) -> i64;
    36 column_text / sqlite3_column_text (*mut sqlite3_stmt, c_int) -> *const c_char;
    40 commit_hook / sqlite3_commit_hook (*mut sqlite3, *const c_void, *mut c_void) -> *mut c_void;
    48 data_count / sqlite3_data_count (*mut sqlite3_stmt) -> c_int;
    53 errmsg / sqlite3_errmsg (*mut sqlite3) -> *const c_char;
    57 finalize / sqlite3_finalize (*mut sqlite3_stmt) -> c_int;
    58 free / sqlite3_free (*mut c_void);
    60 get_autocommit / sqlite3_get_autocommit (*mut sqlite3) -> c_int;
    64 interrupt / sqlite3_interrupt (*mut sqlite3);
    65 last_insert_rowid / sqlite3_last_insert_rowid (*mut sqlite3) -> i64;
    67 libversion_number / sqlite3_libversion_number () -> c_int;
    68 malloc / sqlite3_malloc (c_int) -> *mut c_void;
    77 reset / sqlite3_reset (*mut sqlite3_stmt) -> c_int;
    80 result_error / sqlite3_result_error (*mut sqlite3_context, *const c_char, c_int);
    83 result_int64 / sqlite3_result_int64 (*mut sqlite3_context, i64);
    85 result_text / sqlite3_result_text (*mut sqlite3_context, *const c_char, c_int, isize);
    90 rollback_hook / sqlite3_rollback_hook (*mut sqlite3, *const c_void, *mut c_void) -> *mut c_void;
    94 step / sqlite3_step (*mut sqlite3_stmt) -> c_int;
    100 update_hook / sqlite3_update_hook (*mut sqlite3, *const c_void, *mut c_void) -> *mut c_void;
    103 value_bytes / sqlite3_value_bytes (*mut sqlite3_value) -> c_int;
    105 value_double / sqlite3_value_double (*mut sqlite3_value) -> f64;
    107 value_int64 / sqlite3_value_int64 (*mut sqlite3_value) -> i64;
    108 value_numeric_type / sqlite3_value_numeric_type (*mut sqlite3_value) -> c_int;
    109 value_text / sqlite3_value_text (*mut sqlite3_value) -> *const c_char;
    116 prepare_v2 / sqlite3_prepare_v2
        (*mut sqlite3, *const c_char, c_int, *mut *mut sqlite3_stmt, *mut *const c_char) -> c_int;
    126 create_collation_v2 / sqlite3_create_collation_v2
        (*mut sqlite3, *const c_char, c_int, *mut c_void, *const c_void, *const c_void) -> c_int;
    127 file_control / sqlite3_file_control
        (*mut sqlite3, *const c_char, c_int, *mut c_void) -> c_int;
    135 open_v2 / sqlite3_open_v2 (*const c_char, *mut *mut sqlite3, c_int, *const c_char) -> c_int;
    141 vfs_find / sqlite3_vfs_find (*const c_char) -> *mut sqlite3_vfs;
    142 vfs_register / sqlite3_vfs_register (*mut sqlite3_vfs, c_int) -> c_int;
    146 result_error_code / sqlite3_result_error_code (*mut sqlite3_context, c_int);
    149 context_db_handle / sqlite3_context_db_handle (*mut sqlite3_context) -> *mut sqlite3;
    151 limit / sqlite3_limit (*mut sqlite3, c_int, c_int) -> c_int;
    152 next_stmt / sqlite3_next_stmt (*mut sqlite3, *mut sqlite3_stmt) -> *mut sqlite3_stmt;
    153 sql / sqlite3_sql (*mut sqlite3_stmt) -> *const c_char;
    155 backup_finish / sqlite3_backup_finish (*mut sqlite3_backup) -> c_int;
    156 backup_init / sqlite3_backup_init
        (*mut sqlite3, *const c_char, *mut sqlite3, *const c_char) -> *mut sqlite3_backup;
    159 backup_step / sqlite3_backup_step (*mut sqlite3_backup, c_int) -> c_int;
    161 compileoption_used / sqlite3_compileoption_used (*const c_char) -> c_int;
    162 create_function_v2 / sqlite3_create_function_v2 (
        *mut sqlite3, *const c_char, c_int, c_int, *mut c_void,
        SqlFunction, *const c_void, *const c_void, *const c_void
    ) -> c_int;
    163 db_config / sqlite3_db_config (*mut sqlite3, c_int, ...) -> c_int;
    164 db_mutex / sqlite3_db_mutex (*mut sqlite3) -> *mut c_void;
    166 extended_errcode / sqlite3_extended_errcode (*mut sqlite3) -> c_int;
    167 log / sqlite3_log (c_int, *const c_char, ...);
    170 stmt_status / sqlite3_stmt_status (*mut sqlite3_stmt, c_int, c_int) -> c_int;
    175 wal_hook / sqlite3_wal_hook (*mut sqlite3, *const c_void, *mut c_void) -> *mut c_void;
    180 db_filename / sqlite3_db_filename (*mut sqlite3, *const c_char) -> *const c_char;
    182 db_release_memory / sqlite3_db_release_memory (*mut sqlite3) -> c_int;
    183 errstr / sqlite3_errstr (c_int) -> *const c_char;
    184 stmt_busy / sqlite3_stmt_busy (*mut sqlite3_stmt) -> c_int;
    185 stmt_readonly / sqlite3_stmt_readonly (*mut sqlite3_stmt) -> c_int;
    189 uri_parameter / sqlite3_uri_parameter (*const c_char, *const c_char) -> *const c_char;
    192 auto_extension / sqlite3_auto_extension (EntryPoint) -> c_int;
    198 msize / sqlite3_msize (*mut c_void) -> u64;
    204 value_dup / sqlite3_value_dup (*const sqlite3_value) -> *mut sqlite3_value;
    205 value_free / sqlite3_value_free (*mut sqlite3_value);
    215 expanded_sql / sqlite3_expanded_sql (*mut sqlite3_stmt) -> *mut c_char;
    216 set_last_insert_rowid / sqlite3_set_last_insert_rowid (*mut sqlite3, i64);
    245 uri_key / sqlite3_uri_key (*const c_char, c_int) -> *const c_char;
    252 txn_state / sqlite3_txn_state (*mut sqlite3, *const c_char) -> c_int;
    264 db_name / sqlite3_db_name (*mut sqlite3, c_int) -> *const c_char;
}

/// The table's address, and its functions.
static API: OnceLock<(usize, Api)> = OnceLock::new();

/// Panics before [`load_api`], which precedes every callback.
pub(super) fn get_api() -> &'static Api {
    &API.get().expect("the extension is initialized").1
}

/// # Safety
///
/// `table` is the one that SQLite passed to an entry point.
pub(super) unsafe fn load_api(table: *const sqlite3_api_routines) -> Result<(), String> {
    // SAFETY: every version's table has this entry.
    let version = unsafe {
        read_entry::<unsafe extern "C" fn() -> c_int>(table, LIBVERSION_NUMBER_INDEX)
            .map_or(0, |get_version| get_version())
    };
    if version < MIN_VERSION_NUMBER {
        return Err(format!("SQLite version {version} is older than {MIN_VERSION_NUMBER}"));
    }
    // SAFETY: the version was checked.
    let api = unsafe { Api::read_table(table) }.ok_or("SQLite was built without a needed API")?;
    if API.get_or_init(|| (table.expose_provenance(), api)).0 != table.expose_provenance() {
        return Err("the extension is loaded in another copy of SQLite in this process".into());
    }
    Ok(())
}

/// Copies `text` to memory that SQLite frees. It needs no [`load_api`], whose errors it reports.
///
/// # Safety
///
/// As for [`load_api`].
pub(super) unsafe fn allocate_message(
    table: *const sqlite3_api_routines,
    text: &CStr,
) -> *mut c_char {
    type Mprintf = unsafe extern "C" fn(*const c_char, ...) -> *mut c_char;
    // SAFETY: every version's table has this entry, and the format takes one string.
    unsafe {
        read_entry::<Mprintf>(table, MPRINTF_INDEX)
            .map_or(std::ptr::null_mut(), |mprintf| mprintf(c"%s".as_ptr(), text.as_ptr()))
    }
}

/// Returns `sqlite3_trace_v2`, unless SQLite was built with `SQLITE_OMIT_TRACE`.
pub(super) fn get_trace_setter() -> Option<TraceSetter> {
    // SAFETY: every supported version's table has this entry.
    unsafe { read_entry(get_table(), TRACE_V2_INDEX) }
}

/// Returns `sqlite3_set_authorizer`, unless SQLite was built with `SQLITE_OMIT_AUTHORIZATION`.
pub(super) fn get_authorizer_setter() -> Option<AuthorizerSetter> {
    // SAFETY: every supported version's table has this entry.
    unsafe { read_entry(get_table(), SET_AUTHORIZER_INDEX) }
}

/// Returns `sqlite3_progress_handler`, unless SQLite was built with `SQLITE_OMIT_PROGRESS_CALLBACK`.
pub(super) fn get_progress_setter() -> Option<ProgressSetter> {
    // SAFETY: every supported version's table has this entry.
    unsafe { read_entry(get_table(), PROGRESS_HANDLER_INDEX) }
}

/// Returns `sqlite3_create_module` and `sqlite3_declare_vtab`, unless SQLite was built with
/// `SQLITE_OMIT_VIRTUALTABLE`.
pub(super) fn get_module_functions() -> Option<(ModuleCreator, TableDeclarer)> {
    let table = get_table();
    // SAFETY: every supported version's table has these entries.
    unsafe { read_entry(table, CREATE_MODULE_INDEX).zip(read_entry(table, DECLARE_VTAB_INDEX)) }
}

/// Returns the table that [`load_api`] accepted.
pub(super) fn get_table() -> *const sqlite3_api_routines {
    std::ptr::with_exposed_provenance(API.get().expect("the extension is initialized").0)
}

/// # Safety
///
/// `table` has an entry at `index`, which is null or a function of the pointer type `Function`.
unsafe fn read_entry<Function>(
    table: *const sqlite3_api_routines,
    index: usize,
) -> Option<Function> {
    // SAFETY: the table is an array of nullable function pointers.
    unsafe { table.cast::<Option<Function>>().add(index).read() }
}

/// # Safety
///
/// `text` is null or a C string that outlives `'a`.
pub(super) unsafe fn borrow_text<'a>(text: *const c_char) -> Option<&'a CStr> {
    // SAFETY: guaranteed by the caller.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) })
}
