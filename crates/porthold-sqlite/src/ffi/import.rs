//! Imports a local SQLite file with the backup API, which also reads the commits in its WAL.

use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};

use rusqlite::ffi::{
    SQLITE_DONE, SQLITE_FULL, SQLITE_IOERR, SQLITE_OK, SQLITE_OPEN_READONLY, SQLITE_PERM, sqlite3,
};

use super::api::get_api;
use super::file::find_file;
use super::functions::Call;
use super::report::get_last_error;
use crate::error::{VfsError, VfsResult};

/// Closes the connection to the imported file.
struct Source(*mut sqlite3);

impl Drop for Source {
    fn drop(&mut self) {
        // SAFETY: `sqlite3_open_v2` returned the handle, which may be null.
        unsafe { (get_api().close)(self.0) };
    }
}

/// Replaces an empty database with the file at `path`, in one transaction.
pub(super) fn import_file(call: &Call<'_>, path: &CStr) -> VfsResult<()> {
    let api = get_api();
    let refuse = |reason: String| VfsError::Refused(format!("cannot import {path:?}: {reason}"));
    // SAFETY: both connections are open and belong to this thread. SQLite's messages are copied.
    unsafe {
        let get_message = |handle| CStr::from_ptr((api.errmsg)(handle)).to_string_lossy().into();
        let mut source = Source(null_mut());
        if (api.open_v2)(path.as_ptr(), &mut source.0, SQLITE_OPEN_READONLY, null()) != SQLITE_OK {
            return Err(refuse(get_message(source.0)));
        }
        (api.busy_timeout)(source.0, call.timeout.as_millis().try_into().unwrap_or(c_int::MAX));
        let target = call.connection.as_ptr();
        if (api.get_autocommit)(target) == 0 {
            return Err(refuse("a transaction is open".into()));
        }
        let backup = (api.backup_init)(target, call.schema.as_ptr(), source.0, c"main".as_ptr());
        if backup.is_null() {
            return Err(refuse(get_message(target)));
        }
        set_requires_empty_file(call, true);
        let code = (api.backup_step)(backup, -1);
        set_requires_empty_file(call, false);
        (api.backup_finish)(backup);
        match (code, code & 0xff) {
            (SQLITE_DONE, _) => Ok(()),
            (_, SQLITE_IOERR | SQLITE_PERM | SQLITE_FULL)
                if let Some(reason) = get_last_error() =>
            {
                Err(refuse(reason))
            }
            _ => Err(refuse(CStr::from_ptr((api.errstr)(code)).to_string_lossy().into())),
        }
    }
}

/// Has the check made under the write lock, so that no concurrent commit is overwritten.
fn set_requires_empty_file(call: &Call<'_>, is_required: bool) {
    // SAFETY: no file method is running, and the borrow ends here.
    if let Some(Ok(file)) = unsafe { find_file(call.connection, call.schema) } {
        file.session.requires_empty_file = is_required;
    }
}
