//! The writer queue that a process's connections share for their scripts.

use std::ffi::{CStr, CString, c_int};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, Error, Lsn};
use rusqlite::ffi::{
    SQLITE_LIMIT_LENGTH, SQLITE_LIMIT_LIKE_PATTERN_LENGTH, SQLITE_LIMIT_TRIGGER_DEPTH,
};

use super::cancellation::Cancellation;
use super::program::{Mismatch, Program};
use crate::ffi::QueueConnection;
use crate::ffi::functions::Call;
use crate::ffi::statement::OwnedValue;
use crate::store::compute_commit_timeout;
use crate::{Result, WriterQueue};

const DIGEST_SLOT_COUNT: usize = 1024;
/// The caller's connection has applied the other limits, as it compiled the script.
const RUN_TIME_LIMITS: [c_int; 3] =
    [SQLITE_LIMIT_LENGTH, SQLITE_LIMIT_LIKE_PATTERN_LENGTH, SQLITE_LIMIT_TRIGGER_DEPTH];

pub(crate) struct SharedQueue {
    uri: String,
    /// A direct-mapped cache of the digests of scripts with what the queue's connection compiles them
    /// to. It has no lock, because scripts with literal values would all write it.
    digests: [AtomicU64; DIGEST_SLOT_COUNT],
    hasher: RandomState,
    /// Idle connections in the same state as the queue's, at most one for each concurrent caller.
    /// Callers compile on these, because the queue's thread is the bottleneck.
    references: Mutex<Vec<QueueConnection>>,
    queue: WriterQueue,
}

impl SharedQueue {
    /// Returns the process's queue, which runs until every connection that has used it is closed.
    pub(super) fn open(call: &Call<'_>) -> Result<Arc<Self>> {
        if let Some(queue) = call.with_file(|file| file.script_queue.clone()) {
            return Ok(queue);
        }
        let store = call.database.store();
        let mut shared_queue = (store.script_queue.try_lock_for(call.options.timeout))
            .ok_or_else(|| store.create_timeout_error("writer-queue"))?;
        let queue = match shared_queue.upgrade() {
            Some(queue) => queue,
            None => {
                let uri = call.database.get_uri();
                let queue =
                    WriterQueue::start_thread(open_connection(&uri, call.options.timeout)?)?;
                let (hasher, references) = Default::default();
                let digests = [const { AtomicU64::new(0) }; _];
                Arc::new(Self { uri, digests, hasher, references, queue })
            }
        };
        *shared_queue = Arc::downgrade(&queue);
        Ok(call.with_file(|file| file.script_queue.insert(queue).clone()))
    }

    /// Requires that the queue's connection compiles `script` to `program`.
    pub(super) fn check_program(
        &self,
        script: &CStr,
        program: &Program,
        timeout: Duration,
    ) -> Result<Result<(), Mismatch>> {
        let digest = self.hasher.hash_one((script, program));
        let slot = &self.digests[digest as usize % DIGEST_SLOT_COUNT];
        if slot.load(Ordering::Relaxed) == digest {
            return Ok(Ok(()));
        }
        let reference = self.references.lock().pop();
        let reference = reference.map_or_else(|| open_connection(&self.uri, timeout), Ok)?;
        reference.with_session(|session| session.options.timeout = timeout);
        reference.set_foreign_keys(program.enforces_foreign_keys);
        let compare = || -> Result<_> {
            let expected = Program::compile(reference.get_raw(), script)?;
            Ok(expected.and_then(|expected| program.compare(&expected)))
        };
        let mut result = compare()?;
        if result.is_err() {
            // `ANALYZE` changes query plans, and only the connections that reload their schema.
            reference.reload_schema()?;
            result = compare()?;
        }
        self.references.lock().push(reference);
        if result.is_ok() {
            slot.store(digest, Ordering::Relaxed);
        }
        Ok(result)
    }

    /// Returns the token of a verified script, or `None`, without running it, if the schema is no
    /// longer at `schema_version`.
    pub(super) fn execute_script(
        &self,
        call: &Call<'_>,
        script: &CStr,
        arguments: Vec<OwnedValue>,
        schema_version: Option<i64>,
    ) -> Result<Option<Lsn>> {
        let script = CString::from(script);
        let enforces_foreign_keys = call.connection.configure_foreign_keys(None);
        let last_rowid = call.connection.get_last_rowid();
        let limits =
            RUN_TIME_LIMITS.map(|category| (category, call.connection.get_limit(category)));
        call.connection.check_interrupt()?;
        let timeout = call.options.timeout;
        let cancellation = Arc::new(Cancellation::new(Deadline::now() + timeout));
        let job_cancellation = cancellation.clone();
        let transaction = self.queue.submit_job(timeout, move |connection| {
            connection.set_foreign_keys(enforces_foreign_keys);
            if schema_version.is_some() && connection.read_schema_version()? != schema_version {
                return Ok(None);
            }
            let raw = connection.get_raw();
            let replace_limit = |(category, value)| (category, raw.replace_limit(category, value));
            let own_limits = limits.map(replace_limit);
            raw.set_last_rowid(last_rowid);
            let create_reply_deadline = || {
                let block_count = connection.with_session(|session| session.count_pending_blocks());
                Deadline::now() + compute_commit_timeout(timeout, block_count)
            };
            let run_script = || connection.execute_script(&script, &arguments);
            let result = job_cancellation.run_script(raw, run_script, create_reply_deadline);
            let _ = own_limits.map(replace_limit);
            result.map(|()| Some(raw.get_last_rowid()))
        });
        let store = call.database.store();
        let committed = store.block_on_cancellable(transaction, || {
            if let Err(error) = call.check_interrupt()
                && cancellation.cancel_script()
            {
                return Err(error);
            }
            // The queue may be waiting on behalf of a caller with a longer timeout.
            match cancellation.cancel_if_expired() {
                None => Ok(()),
                Some(false) => Err(store.create_timeout_error("writer-queue").into()),
                Some(true) => {
                    let text =
                        format!("no acknowledgement within timeout_ms={}", timeout.as_millis());
                    Err(Error::Unknown(text).into())
                }
            }
        })??;
        Ok(committed.value.map(|last_rowid| {
            call.connection.set_last_rowid(last_rowid);
            committed.token
        }))
    }
}

fn open_connection(uri: &str, timeout: Duration) -> rusqlite::Result<QueueConnection> {
    let uri = format!("{uri}&timeout_ms={}", timeout.as_millis());
    QueueConnection::open(&CString::new(uri).expect("the name is percent-encoded"))
}
