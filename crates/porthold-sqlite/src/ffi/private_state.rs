//! Reads the settings of a connection that SQLite's interface can replace but not return.
//!
//! Every connection of one library has the same layout. Each field is located by setting it on a
//! scratch connection and finding the change. Nothing is written. See journal/queue-skips-hooks.md.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::OnceLock;

use rusqlite::ffi::{SQLITE_OK, SQLITE_OPEN_READWRITE, SQLITE_UTF8};

use super::api::get_api;
use super::connection::{OwnedConnection, RawConnection};

/// The first version whose source has not been compared with the structures below.
const UNVERIFIED_VERSION_NUMBER: c_int = 3_056_000;

/// SQLite's `Hash`.
#[repr(C)]
struct HashTable {
    bucket_count: u32,
    element_count: u32,
    first: *const HashElement,
    buckets: *const c_void,
}

/// The start of SQLite's `HashElem`, in the table of collations.
#[repr(C)]
struct HashElement {
    next: *const HashElement,
    previous: *const HashElement,
    /// One for each text encoding.
    collations: *const [Collation; 3],
}

/// SQLite's `CollSeq`.
#[repr(C)]
struct Collation {
    name: *const c_char,
    encoding: u8,
    argument: usize,
    compare: usize,
    destroy: usize,
}

/// The byte offsets of fields in `struct sqlite3`. Those that were not found are `None`.
pub(super) struct Layout {
    /// The callbacks of the commit, rollback and update hooks, and of the pre-update hook if the
    /// library has one.
    hooks: Option<Vec<usize>>,
    locking_mode: Option<usize>,
    collations: Option<usize>,
}

/// Only its address is used, and the scratch connection never calls it.
extern "C" fn mark_field() {}

impl Layout {
    /// Fails only if the scratch connection does, as it can for lack of memory.
    pub fn get() -> rusqlite::Result<&'static Self> {
        static LAYOUT: OnceLock<Layout> = OnceLock::new();
        if let Some(layout) = LAYOUT.get() {
            return Ok(layout);
        }
        let layout =
            Self::locate_fields(&OwnedConnection::open(c":memory:", SQLITE_OPEN_READWRITE)?)?;
        Ok(LAYOUT.get_or_init(|| layout))
    }

    fn locate_fields(&OwnedConnection(scratch): &OwnedConnection) -> rusqlite::Result<Self> {
        let (api, handle, marker) = (get_api(), scratch.as_ptr(), mark_field as *const c_void);
        // SAFETY: SQLite allocates a connection with its own allocator, and zeroes it. Each read is
        // within that allocation. No statement runs while a hook is set, and none uses the collation.
        unsafe {
            let offsets = (0..(api.msize)(handle.cast()) as usize / size_of::<usize>())
                .map(|index| index * size_of::<usize>());
            let locate_callback = |set_callback: &dyn Fn(*const c_void)| {
                set_callback(marker);
                let offset = offsets
                    .clone()
                    .find(|&offset| scratch.read_field::<usize>(offset) == marker.addr());
                set_callback(null());
                offset.filter(|&offset| scratch.read_field::<usize>(offset) == 0)
            };
            let [commit, rollback, update] = [api.commit_hook, api.rollback_hook, api.update_hook]
                .map(|set_hook| {
                    locate_callback(&|callback| _ = set_hook(handle, callback, null_mut()))
                });
            let busy_handler =
                locate_callback(&|callback| _ = (api.busy_handler)(handle, callback, null_mut()));

            let mut hooks = vec![commit, rollback, update];
            if (api.compileoption_used)(c"ENABLE_PREUPDATE_HOOK".as_ptr()) != 0 {
                // An extension cannot set this hook. Its callback is two words before the WAL hook's.
                let wal =
                    locate_callback(&|callback| _ = (api.wal_hook)(handle, callback, null_mut()));
                hooks.push(wal.and_then(|offset| offset.checked_sub(2 * size_of::<usize>())));
            }

            // The default locking mode is a byte before the hooks.
            let mut candidates: Vec<_> = (0..commit.unwrap_or(0)).collect();
            let modes = [(c"PRAGMA locking_mode=NORMAL", 0), (c"PRAGMA locking_mode=EXCLUSIVE", 1)];
            for (pragma, value) in modes.repeat(2) {
                scratch.query_rows(pragma, |_| {})?;
                candidates.retain(|&offset| scratch.read_field::<u8>(offset) == value);
            }

            let mut layout = Self {
                hooks: hooks.into_iter().collect(),
                locking_mode: <[_; 1]>::try_from(candidates).ok().map(|[offset]| offset),
                collations: None,
            };
            // The table of collations precedes the busy handler. No pointer is followed unless its count moves.
            if let Some(offset) =
                busy_handler.and_then(|offset| offset.checked_sub(size_of::<HashTable>()))
                && (api.libversion_number)() < UNVERIFIED_VERSION_NUMBER
            {
                let count_elements = || scratch.read_field::<HashTable>(offset).element_count;
                let (name, old_count) = (c"porthold_marker", count_elements());
                if (api.create_collation_v2)(
                    handle,
                    name.as_ptr(),
                    SQLITE_UTF8,
                    null_mut(),
                    marker,
                    null(),
                ) != SQLITE_OK
                {
                    return Err(scratch.get_error());
                }
                layout.collations =
                    (count_elements() == old_count.wrapping_add(1)).then_some(offset);
                if layout.list_comparators(scratch, name.to_bytes())
                    != Some([(marker.addr(), 0)].into())
                {
                    layout.collations = None;
                }
            }
            Ok(layout)
        }
    }

    /// Returns false only if `connection` is known to have no commit, rollback, update or pre-update hook.
    pub fn may_have_hooks(&self, connection: RawConnection) -> bool {
        // SAFETY: each offset is that of a pointer.
        let is_set = |offset| unsafe { connection.read_field::<usize>(offset) } != 0;
        self.hooks.as_ref().is_none_or(|offsets| offsets.iter().copied().any(is_set))
    }

    /// Returns whether the last unqualified `PRAGMA locking_mode` is known to have been `EXCLUSIVE`.
    #[inline]
    pub fn is_locking_exclusive(&self, connection: RawConnection) -> bool {
        // SAFETY: the offset is that of a byte.
        self.locking_mode.is_some_and(|offset| unsafe { connection.read_field::<u8>(offset) } != 0)
    }

    /// Returns the address and argument of each function of the collation `name`, if they can be read.
    pub fn list_comparators(
        &self,
        connection: RawConnection,
        name: &[u8],
    ) -> Option<BTreeSet<(usize, usize)>> {
        // SAFETY: the structures are those of this version of SQLite, and this thread has the connection.
        unsafe {
            let first = connection.read_field::<HashTable>(self.collations?).first.as_ref();
            let collations = std::iter::successors(first, |element| element.next.as_ref())
                .map(|element| &*element.collations)
                .find(|[first, ..]| {
                    CStr::from_ptr(first.name).to_bytes().eq_ignore_ascii_case(name)
                })?;
            let defined = collations.iter().filter(|collation| collation.compare != 0);
            Some(defined.map(|collation| (collation.compare, collation.argument)).collect())
        }
    }
}

impl RawConnection {
    /// # Safety
    ///
    /// The connection's structure has an aligned `T` at `offset`.
    unsafe fn read_field<T>(self, offset: usize) -> T {
        // SAFETY: guaranteed by the caller.
        unsafe { self.as_ptr().byte_add(offset).cast::<T>().read_volatile() }
    }
}

#[test]
fn locates_every_field_in_the_linked_sqlite() {
    super::register_vfs().unwrap();
    let layout = Layout::get().unwrap();
    assert!(layout.hooks.is_some() && layout.locking_mode.is_some() && layout.collations.is_some());
}
