//! `porthold_execute`: runs a script as one transaction of the process's writer queue.

use std::ffi::CString;
use std::sync::Arc;

use porthold_core::{Error, Lsn};

use super::file::find_file;
use super::functions::Call;
use super::open_file::OpenFile;
use super::queue_connection::QueueConnection;
use super::statement::OwnedValue;
use crate::error::VfsError;
use crate::{Result, WriterQueue};

/// Returns the transaction's token once it is durable.
pub(super) fn execute_script(call: &Call<'_>) -> Result<Lsn> {
    if call.options.is_read_only {
        return Err(Error::ReadOnly { primary: None }.into());
    }
    // SAFETY: no file method of this connection runs during the call.
    let file = unsafe { find_file(call.connection, call.schema) };
    let file = file.and_then(|state| state.as_mut().ok()).expect("the call has a database");
    // The caller could not see the commit, and might hold the write lock that the queue needs.
    if call.snapshot_lsn.is_some()
        || file.session.pipeline.is_some()
        || !call.connection.is_autocommit()
    {
        let text = "porthold_execute must be a statement of its own, outside a transaction";
        return Err(VfsError::Refused(text.into()).into());
    }
    let script = CString::from(call.get_text("script")?);
    // SAFETY: the values are arguments of the running call.
    let arguments = call.values[1..].iter().map(|&value| unsafe { OwnedValue::new(value) });
    let arguments = arguments.collect::<rusqlite::Result<Vec<_>>>()?;
    let enforces_foreign_keys = call.connection.configure_foreign_keys(None);
    let queue = open_queue(call, file)?;
    let transaction = queue.submit_job(call.options.timeout, move |connection| {
        connection.set_foreign_keys(enforces_foreign_keys);
        connection.execute_script(&script, &arguments)
    });
    Ok(call.database.store().block_on(transaction)?.token)
}

/// Returns the process's queue, which runs until every connection that has used it is closed.
fn open_queue(call: &Call<'_>, file: &mut OpenFile) -> Result<Arc<WriterQueue>> {
    if let Some(queue) = &file.script_queue {
        return Ok(queue.clone());
    }
    let mut shared_queue = call.database.store().script_queue.lock();
    let queue = match shared_queue.upgrade() {
        Some(queue) => queue,
        None => {
            let timeout_ms = call.options.timeout.as_millis();
            let uri = format!("{}&timeout_ms={timeout_ms}", call.database.get_uri());
            let uri = CString::new(uri).expect("the name is percent-encoded");
            Arc::new(WriterQueue::start_thread(QueueConnection::open(&uri)?)?)
        }
    };
    *shared_queue = Arc::downgrade(&queue);
    Ok(file.script_queue.insert(queue).clone())
}
