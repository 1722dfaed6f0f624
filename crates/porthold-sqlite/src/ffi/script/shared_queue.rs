//! The writer queue that a process's connections share for their scripts.

use std::ffi::{CStr, CString, c_int};
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::Lsn;
use rusqlite::ffi::{
    SQLITE_LIMIT_LENGTH, SQLITE_LIMIT_LIKE_PATTERN_LENGTH, SQLITE_LIMIT_TRIGGER_DEPTH,
};
use tokio::time::timeout;

use super::cancellation::Cancellation;
use super::program::{Mismatch, Program};
use crate::ffi::QueueConnection;
use crate::ffi::functions::Call;
use crate::ffi::statement::OwnedValue;
use crate::{Result, WriterQueue};

/// SQLite has no callback for an interrupt, so a waiting caller checks this often.
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const DIGEST_SLOT_COUNT: usize = 1024;
/// The caller's connection has applied the other limits, as it compiled the script.
const RUN_TIME_LIMITS: [c_int; 3] =
    [SQLITE_LIMIT_LENGTH, SQLITE_LIMIT_LIKE_PATTERN_LENGTH, SQLITE_LIMIT_TRIGGER_DEPTH];

pub(crate) struct SharedQueue {
    uri: CString,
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
        let mut shared_queue = call.database.store().script_queue.lock();
        let queue = match shared_queue.upgrade() {
            Some(queue) => queue,
            None => {
                let timeout_ms = call.options.timeout.as_millis();
                let uri = format!("{}&timeout_ms={timeout_ms}", call.database.get_uri());
                let uri = CString::new(uri).expect("the name is percent-encoded");
                let queue = WriterQueue::start_thread(QueueConnection::open(&uri)?)?;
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
    ) -> Result<Result<(), Mismatch>> {
        let digest = self.hasher.hash_one((script, program));
        let slot = &self.digests[digest as usize % DIGEST_SLOT_COUNT];
        if slot.load(Ordering::Relaxed) == digest {
            return Ok(Ok(()));
        }
        let reference = self.references.lock().pop();
        let reference = reference.map_or_else(|| QueueConnection::open(&self.uri), Ok)?;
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
        let cancellation = Arc::new(Cancellation::default());
        let job_cancellation = cancellation.clone();
        let transaction = self.queue.submit_job(call.options.timeout, move |connection| {
            connection.set_foreign_keys(enforces_foreign_keys);
            if schema_version.is_some() && connection.read_schema_version()? != schema_version {
                return Ok(None);
            }
            let raw = connection.get_raw();
            let replace_limit = |(category, value)| (category, raw.replace_limit(category, value));
            let own_limits = limits.map(replace_limit);
            raw.set_last_rowid(last_rowid);
            let result =
                job_cancellation.run_script(raw, || connection.execute_script(&script, &arguments));
            let _ = own_limits.map(replace_limit);
            result.map(|()| Some(raw.get_last_rowid()))
        });
        let mut transaction = pin!(transaction);
        let committed = loop {
            let reply = async { timeout(INTERRUPT_POLL_INTERVAL, &mut transaction).await };
            if let Ok(result) = call.database.store().block_on(reply) {
                break result?;
            } else if let Err(error) = call.connection.check_interrupt()
                && cancellation.cancel_script()
            {
                return Err(error.into());
            }
        };
        Ok(committed.value.map(|last_rowid| {
            call.connection.set_last_rowid(last_rowid);
            committed.token
        }))
    }
}
