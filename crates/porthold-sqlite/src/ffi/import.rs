//! Imports a local SQLite file with the backup API, which also reads the commits in its WAL.

use std::ffi::{CStr, c_int};

use rusqlite::ffi::{
    SQLITE_DONE, SQLITE_FULL, SQLITE_IOERR, SQLITE_IOERR_FSYNC, SQLITE_OPEN_READONLY, SQLITE_PERM,
};

use super::api::get_api;
use super::connection::{OwnedConnection, create_sql_error};
use super::functions::Call;
use super::report::get_last_error;
use crate::{Error, Result};

/// Replaces an empty database with the file at `path`, in one transaction.
pub(super) fn import_file(call: &Call<'_>, path: &CStr) -> Result<()> {
    let api = get_api();
    let refuse = |reason: String| {
        Error::from(porthold_core::Error::Invalid(format!("cannot import {path:?}: {reason}")))
    };
    let source = OwnedConnection::open(path, SQLITE_OPEN_READONLY)
        .map_err(|error| refuse(error.to_string()))?;
    if !call.connection.is_autocommit() {
        return Err(refuse("a transaction is open".into()));
    }
    let (source, target) = (source.0.as_ptr(), call.connection.as_ptr());
    // SAFETY: both connections are open and belong to this thread. SQLite's message is copied.
    unsafe {
        let timeout_ms = call.options.timeout.as_millis().try_into().unwrap_or(c_int::MAX);
        (api.busy_timeout)(source, timeout_ms);
        let backup = (api.backup_init)(target, call.schema.as_ptr(), source, c"main".as_ptr());
        if backup.is_null() {
            return Err(refuse(call.connection.get_error().to_string()));
        }
        set_requires_empty_file(call, true);
        let code = (api.backup_step)(backup, -1);
        set_requires_empty_file(call, false);
        // It rolls back an incomplete copy, and returns `code` again.
        (api.backup_finish)(backup);
        match (code, code & 0xff) {
            (SQLITE_DONE, _) => Ok(()),
            (SQLITE_IOERR_FSYNC, _) => {
                Err(create_sql_error(code, get_last_error().unwrap_or_default()).into())
            }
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
    call.with_file(|file| file.session.requires_empty_file = is_required);
}
