//! Reads a connection's hooks, collations and functions, which SQLite's interface can replace but not return.
//!
//! The fields are located as in `private_state`. See journal/bugs/sqlite/queue-skips-hooks.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, c_char, c_void};
use std::ptr::null;
use std::sync::OnceLock;

use rusqlite::ffi::{SQLITE_ERROR, SQLITE_OK, SQLITE_UTF8};

use super::api::get_api;
use super::connection::{OwnedConnection, RawConnection};
use super::hash_table::{HashTable, NamedValue};
use super::private_state::{TraceLayout, mark_field};

pub(super) const BUILT_IN_COLLATIONS: [&str; 3] = ["BINARY", "NOCASE", "RTRIM"];
/// The virtual tables that keep no state in their connection.
pub(super) const JSON_MODULES: [&CStr; 2] = [c"json_each", c"json_tree"];

static LAYOUT: OnceLock<CallbackLayout> = OnceLock::new();

/// SQLite's `CollSeq`.
#[repr(C)]
struct Collation {
    name: *const c_char,
    encoding: u8,
    argument: usize,
    compare: usize,
    destroy: usize,
}

/// One for each text encoding.
type Collations = [Collation; 3];

impl NamedValue for Collations {
    fn get_name(&self) -> *const c_char {
        self[0].name
    }
}

/// The start of SQLite's `FuncDef`.
#[repr(C)]
struct Function {
    argument_count: i16,
    flags: u32,
    pointers: [usize; 6],
    name: *const c_char,
}

impl NamedValue for Function {
    fn get_name(&self) -> *const c_char {
        self.name
    }
}

/// The byte offsets of fields in `struct sqlite3`. Those that were not found are `None`.
pub(super) struct CallbackLayout {
    /// The callbacks of the commit and rollback hooks, and of `sqlite3_autovacuum_pages`.
    transaction_hooks: Option<Vec<usize>>,
    /// The callbacks of the update hook, and of the pre-update hook if the library has one.
    row_hooks: Option<Vec<usize>>,
    collations: Option<usize>,
    /// The comparators of each of [`BUILT_IN_COLLATIONS`], unless an automatic extension replaces it.
    built_in_comparators: BTreeMap<&'static str, BTreeSet<(usize, usize)>>,
    /// The address of the methods of each of [`JSON_MODULES`] that this SQLite has.
    json_methods: BTreeMap<&'static CStr, usize>,
    /// The table of the functions that are not built in.
    functions: Option<usize>,
}

impl CallbackLayout {
    /// Fails only if the scratch connection does, as it can for lack of memory.
    pub fn get() -> rusqlite::Result<&'static Self> {
        if let Some(layout) = LAYOUT.get() {
            return Ok(layout);
        }
        let layout = Self::locate_fields(&OwnedConnection::open_scratch()?)?;
        Ok(LAYOUT.get_or_init(|| layout))
    }

    fn locate_fields(&OwnedConnection(scratch): &OwnedConnection) -> rusqlite::Result<Self> {
        let api = get_api();
        let trace = TraceLayout::find().expect("an open file has a layout");
        let update_hook = scratch.locate_hook(api.update_hook);
        // The autovacuum callback is the last of the three words between the update hook and the parser.
        let autovacuum_hook = update_hook
            .map(|offset| offset + 3 * size_of::<usize>())
            .filter(|offset| offset + size_of::<usize>() == trace.parser);
        let transaction_hooks = [
            scratch.locate_hook(api.commit_hook),
            scratch.locate_hook(api.rollback_hook),
            autovacuum_hook,
        ];
        let mut row_hooks = vec![update_hook];
        // SAFETY: the argument is a C string.
        if unsafe { (api.compileoption_used)(c"ENABLE_PREUPDATE_HOOK".as_ptr()) } != 0 {
            // An extension cannot set this hook. Its callback is the second of the three words
            // between the parser and the WAL hook.
            let distance = 2 * size_of::<usize>();
            let offset = trace.parser + distance;
            let is_located = scratch.locate_hook(api.wal_hook) == Some(offset + distance);
            row_hooks.push(is_located.then_some(offset));
        }
        // The tables of functions and of collations precede the busy handler.
        let functions = trace.busy_handler.checked_sub(2 * size_of::<HashTable>());
        let collations = trace.busy_handler.checked_sub(size_of::<HashTable>());
        let mut layout = Self {
            transaction_hooks: transaction_hooks.into_iter().collect(),
            row_hooks: row_hooks.into_iter().collect(),
            collations,
            built_in_comparators: BTreeMap::new(),
            json_methods: list_json_methods(scratch)?,
            functions,
        };
        if !layout.can_read_collations(scratch)? {
            layout.collations = None;
        }
        for name in BUILT_IN_COLLATIONS {
            // SQLite's own comparators have no argument.
            if let Some(comparators) = layout.list_comparators(scratch, name.as_bytes())
                && comparators.iter().all(|&(_, argument)| argument == 0)
            {
                layout.built_in_comparators.insert(name, comparators);
            }
        }
        if !layout.can_read_functions(scratch)? {
            layout.functions = None;
        }
        Ok(layout)
    }

    /// Returns whether [`Self::has_added_function`] sees a function of this library.
    fn can_read_functions(&self, scratch: RawConnection) -> rusqlite::Result<bool> {
        let Some(offset) = self.functions else { return Ok(false) };
        // SAFETY: the offset is within the connection.
        let table = unsafe { scratch.read_field::<HashTable>(offset) };
        Ok(table.has_structure::<Function>()?
            && self.has_added_function(scratch, b"porthold_token"))
    }

    /// Returns whether `connection` is known to have a function `name` that is not built in.
    pub fn has_added_function(&self, connection: RawConnection, name: &[u8]) -> bool {
        // SAFETY: the table's structure was checked, and this thread has the connection.
        self.functions.is_some_and(|offset| unsafe {
            connection.read_field::<HashTable>(offset).find_value::<Function>(name).is_some()
        })
    }

    /// Returns whether [`Self::list_comparators`] sees a new collation, and then its replacement.
    fn can_read_collations(&self, scratch: RawConnection) -> rusqlite::Result<bool> {
        let Some(offset) = self.collations else { return Ok(false) };
        let name = c"porthold_marker";
        let marker = mark_field as *const c_void;
        for argument in [5, 10] {
            // SAFETY: no statement uses the collation, and the offset is within the connection.
            let table = unsafe {
                let code = (get_api().create_collation_v2)(
                    scratch.as_ptr(),
                    name.as_ptr(),
                    SQLITE_UTF8,
                    std::ptr::without_provenance_mut(argument),
                    marker,
                    null(),
                );
                if code != SQLITE_OK {
                    return Err(scratch.get_error());
                }
                scratch.read_field::<HashTable>(offset)
            };
            let expected = BTreeSet::from([(marker.addr(), argument)]);
            if !table.has_structure::<Collations>()?
                || self.list_comparators(scratch, name.to_bytes()) != Some(expected)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns false only if `connection` is known to have no commit, rollback, autovacuum, update or pre-update hook.
    pub fn may_have_hooks(&self, connection: RawConnection) -> bool {
        may_have_callback(connection, self.transaction_hooks.as_deref())
            || may_have_callback(connection, self.row_hooks.as_deref())
    }

    /// Returns whether the collation `name` of `connection` is SQLite's own, if it can be read.
    pub fn is_collation_built_in(&self, connection: RawConnection, name: &str) -> Option<bool> {
        let comparators = self.list_comparators(connection, name.as_bytes())?;
        Some(self.built_in_comparators.get(name) == Some(&comparators))
    }

    /// Returns true only if `connection` is known to have SQLite's own module `name`, of [`JSON_MODULES`].
    pub fn is_module_built_in(&self, connection: RawConnection, name: &CStr) -> bool {
        let expected = self.json_methods.get(name);
        expected.is_some_and(|&expected| find_methods_address(connection, name) == Some(expected))
    }

    /// Returns the address and argument of each function of the collation `name`, if they can be read.
    fn list_comparators(
        &self,
        connection: RawConnection,
        name: &[u8],
    ) -> Option<BTreeSet<(usize, usize)>> {
        // SAFETY: the table's structure was checked, and this thread has the connection.
        unsafe {
            let table = connection.read_field::<HashTable>(self.collations?);
            let collations = &*table.find_value::<Collations>(name)?;
            let defined = collations.iter().filter(|collation| collation.compare != 0);
            Some(defined.map(|collation| (collation.compare, collation.argument)).collect())
        }
    }
}

fn list_json_methods(scratch: RawConnection) -> rusqlite::Result<BTreeMap<&'static CStr, usize>> {
    // SQLite may register a module only at its first use, or be built without JSON.
    if let Err(error) = scratch.query_rows(c"SELECT 1 FROM json_each(1), json_tree(1)", |_| {})
        && error.sqlite_extended_error_code() != Some(SQLITE_ERROR)
    {
        return Err(error);
    }
    let find_entry = |name| Some((name, find_methods_address(scratch, name)?));
    Ok(JSON_MODULES.into_iter().filter_map(find_entry).collect())
}

fn find_methods_address(connection: RawConnection, module_name: &CStr) -> Option<usize> {
    let field = TraceLayout::find()?.find_module_methods(connection, module_name)?;
    // SAFETY: the field is in a module of `connection`, which this thread has.
    Some(unsafe { *field }.addr())
}

/// `offsets` are those of a [`CallbackLayout`], or `None` if they were not found.
fn may_have_callback(connection: RawConnection, offsets: Option<&[usize]>) -> bool {
    // SAFETY: each offset is that of a pointer.
    let is_set = |&offset| unsafe { connection.read_field::<usize>(offset) } != 0;
    offsets.is_none_or(|offsets| offsets.iter().any(is_set))
}

#[test]
fn locates_every_field_in_the_linked_sqlite() {
    crate::register_vfs().unwrap();
    TraceLayout::get().unwrap();
    let layout = CallbackLayout::get().unwrap();
    assert!(
        layout.transaction_hooks.is_some()
            && layout.row_hooks.is_some()
            && layout.built_in_comparators.len() == BUILT_IN_COLLATIONS.len()
            && layout.json_methods.len() == JSON_MODULES.len()
            && layout.functions.is_some()
    );
}
