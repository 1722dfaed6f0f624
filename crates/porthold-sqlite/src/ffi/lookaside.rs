//! Frees memory that SQLite has allocated for a connection. That may be a slot of the connection's
//! lookaside, which `sqlite3_free` must never get. The lookaside's bounds are located as in `private_state`.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;

use rusqlite::ffi::{SQLITE_DBCONFIG_LOOKASIDE, SQLITE_OK};

use super::api::get_api;
use super::connection::{OwnedConnection, RawConnection};

const PROBE_SLOT_BYTES: usize = 128;
const PROBE_SLOT_COUNT: usize = 4;

static BOUNDS_OFFSET: OnceLock<Option<usize>> = OnceLock::new();

/// Frees `pointer` if it is known to be on the heap. A slot of the lookaside is freed with its connection.
///
/// # Safety
///
/// `pointer` is null or an allocation of `connection` that nothing uses again. This thread has the connection.
pub(super) unsafe fn free_connection_memory(connection: RawConnection, pointer: *mut c_void) {
    if pointer.is_null() {
        return;
    }
    // SAFETY: guaranteed by the caller, and the offset is that of two pointers.
    unsafe {
        let is_outside_bounds = |offset| {
            let [start, end] = connection.read_field::<[usize; 2]>(offset);
            !(start..end).contains(&pointer.addr())
        };
        let has_no_lookaside = (get_api().compileoption_used)(c"OMIT_LOOKASIDE".as_ptr()) != 0;
        if has_no_lookaside
            || BOUNDS_OFFSET.get_or_init(locate_bounds).is_some_and(is_outside_bounds)
        {
            (get_api().free)(pointer);
        }
    }
}

/// Returns the offset of the lookaside's start, which its end follows.
fn locate_bounds() -> Option<usize> {
    let api = get_api();
    // It is declared first, so it outlives the connection.
    let mut buffer = [0_u64; PROBE_SLOT_COUNT * PROBE_SLOT_BYTES / size_of::<u64>()];
    let bounds = buffer.as_mut_ptr_range();
    let scratch = OwnedConnection::open_scratch().ok()?;
    // SAFETY: the buffer has room for the slots. Each read is aligned, and within the connection.
    unsafe {
        let (handle, option) = (scratch.0.as_ptr(), SQLITE_DBCONFIG_LOOKASIDE);
        let (slot_bytes, slot_count) = (PROBE_SLOT_BYTES as c_int, PROBE_SLOT_COUNT as c_int);
        if (api.db_config)(handle, option, bounds.start, slot_bytes, slot_count) != SQLITE_OK {
            return None;
        }
        let expected = [bounds.start.addr(), bounds.end.addr()];
        let last_offset = (api.msize)(handle.cast()) as usize - size_of_val(&expected);
        let mut offsets = (0..=last_offset)
            .step_by(size_of::<usize>())
            .filter(|&offset| scratch.0.read_field::<[usize; 2]>(offset) == expected);
        offsets.next().filter(|_| offsets.next().is_none())
    }
}

#[test]
fn locates_the_bounds_in_the_linked_sqlite() {
    crate::register_vfs().unwrap();
    assert!(locate_bounds().is_some());
}
