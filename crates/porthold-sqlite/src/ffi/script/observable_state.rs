//! The state of a connection through which an application could observe a script that calls none of its code.
//!
//! SQLite's interface can neither set its counts of changes nor return its progress handler. The fields
//! are located as in `private_state`.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::ffi::api::{get_api, get_progress_setter};
use crate::ffi::connection::{OwnedConnection, RawConnection};

static LAYOUT: OnceLock<Option<ObservableLayout>> = OnceLock::new();

/// The byte offsets of fields in `struct sqlite3`.
pub(super) struct ObservableLayout {
    /// The results of `sqlite3_changes64` and `sqlite3_total_changes64`.
    change_counts: [usize; 2],
    /// `None` in a SQLite that has no progress handler.
    progress_handler: Option<usize>,
}

/// What a connection reports of its earlier writes.
pub(super) struct WriteResults {
    layout: &'static ObservableLayout,
    connection: RawConnection,
    last_rowid: i64,
    change_counts: [i64; 2],
}

impl ObservableLayout {
    /// Returns `None` if a field is not found. Fails only if the scratch connection does.
    pub fn get() -> rusqlite::Result<Option<&'static Self>> {
        if let Some(layout) = LAYOUT.get() {
            return Ok(layout.as_ref());
        }
        let layout = Self::locate_fields(&OwnedConnection::open_scratch()?)?;
        Ok(LAYOUT.get_or_init(|| layout).as_ref())
    }

    fn locate_fields(
        &OwnedConnection(scratch): &OwnedConnection,
    ) -> rusqlite::Result<Option<Self>> {
        scratch.query_rows(c"CREATE TABLE porthold_marker (value)", |_| {})?;
        scratch.query_rows(c"INSERT INTO porthold_marker VALUES (1), (2), (3)", |_| {})?;
        // An update leaves the last rowid unchanged.
        let before = copy_words(scratch);
        scratch.query_rows(c"UPDATE porthold_marker SET value = 0 WHERE value < 3", |_| {})?;
        let after = copy_words(scratch);
        let mut total = 0;
        scratch.query_rows(c"SELECT total_changes()", |row| total = row.get_integer(0))?;
        let find_change = |expected: (i64, i64)| {
            find_only_offset(before.iter().zip(&after).map(|(&old, &new)| (old, new) == expected))
        };
        let (Some(last), Some(total)) = (find_change((3, 2)), find_change((total - 2, total)))
        else {
            return Ok(None);
        };
        let change_counts = [last, total];
        let Some(set_handler) = get_progress_setter() else {
            return Ok(Some(Self { change_counts, progress_handler: None }));
        };
        extern "C" fn continue_statement(_: *mut c_void) -> c_int {
            0
        }
        let handler: unsafe extern "C" fn(*mut c_void) -> c_int = continue_statement;
        // SAFETY: the connection is open, and the handler uses no argument.
        unsafe { set_handler(scratch.as_ptr(), 1, Some(handler), null_mut()) };
        let is_handler = |word: i64| word as usize == handler as usize;
        let offset = find_only_offset(copy_words(scratch).into_iter().map(is_handler));
        Ok(offset.map(|offset| Self { change_counts, progress_handler: Some(offset) }))
    }

    pub fn has_progress_handler(&self, connection: RawConnection) -> bool {
        // SAFETY: the offset is that of a pointer.
        let is_set = |offset| unsafe { connection.read_field::<usize>(offset) } != 0;
        self.progress_handler.is_some_and(is_set)
    }

    pub fn save_write_results(&'static self, connection: RawConnection) -> WriteResults {
        // SAFETY: each offset is that of an `i64`.
        let change_counts =
            self.change_counts.map(|offset| unsafe { connection.read_field(offset) });
        let last_rowid = connection.get_last_rowid();
        WriteResults { layout: self, connection, last_rowid, change_counts }
    }
}

impl WriteResults {
    pub fn restore(self) {
        self.connection.set_last_rowid(self.last_rowid);
        for (offset, count) in self.layout.change_counts.into_iter().zip(self.change_counts) {
            // SAFETY: the offset is that of an `i64`, and this thread has the connection.
            unsafe { self.connection.as_ptr().byte_add(offset).cast::<i64>().write(count) };
        }
    }
}

fn copy_words(connection: RawConnection) -> Vec<i64> {
    // SAFETY: SQLite allocates a connection with its own allocator. Each read is within that allocation.
    unsafe {
        let count = (get_api().msize)(connection.as_ptr().cast()) as usize / size_of::<i64>();
        (0..count).map(|index| connection.read_field(index * size_of::<i64>())).collect()
    }
}

/// Returns the offset of the only word that matches.
fn find_only_offset(matches: impl Iterator<Item = bool>) -> Option<usize> {
    let mut indexes = matches.enumerate().filter(|&(_, is_match)| is_match);
    let (index, _) = indexes.next()?;
    indexes.next().is_none().then_some(index * size_of::<i64>())
}

#[test]
fn locates_every_field_in_the_linked_sqlite() {
    crate::register_vfs().unwrap();
    crate::ffi::private_state::TraceLayout::get().unwrap();
    assert!(ObservableLayout::get().unwrap().unwrap().progress_handler.is_some());
}
