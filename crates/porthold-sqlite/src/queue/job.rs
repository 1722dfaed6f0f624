//! A queued transaction and its reply.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use porthold_core::{Deadline, Lsn};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{Committed, IS_QUEUE_CONTEXT};
use crate::ffi::QueueConnection;
use crate::{Error, Result};

/// The outer error is a panic.
type Reply<T> = std::thread::Result<Result<Committed<T>>>;

pub(super) struct Job {
    pub work: Box<dyn Work>,
    /// After it, the transaction is not run again.
    pub deadline: Deadline,
    /// The caller's bound on each wait for the cluster.
    pub timeout: Duration,
    pub restart_count: u32,
    _permit: OwnedSemaphorePermit,
}

impl Job {
    pub fn new(
        work: Box<dyn Work>,
        deadline: Deadline,
        timeout: Duration,
        permit: OwnedSemaphorePermit,
    ) -> Self {
        Self { work, deadline, timeout, restart_count: 0, _permit: permit }
    }

    /// Replies with the kept result if its group is durable, and otherwise with the group's error.
    pub fn send_reply(self, durability: porthold_core::Result<Lsn>) {
        let was_queue_context = IS_QUEUE_CONTEXT.replace(true);
        self.work.send_reply(durability);
        IS_QUEUE_CONTEXT.set(was_queue_context);
    }
}

/// The jobs of a group, and its outcome.
pub(super) struct Replies(pub Vec<Job>, pub porthold_core::Result<Lsn>);

impl Replies {
    pub fn send_all(self) {
        self.0.into_iter().for_each(|job| job.send_reply(self.1.clone()));
    }
}

/// A transaction's function, with its result type erased.
pub(super) trait Work: Send {
    /// Runs the function, keeps its result, and returns whether it succeeded.
    fn run_function(&mut self, connection: &QueueConnection) -> bool;
    /// Replaces the kept result.
    fn set_error(&mut self, error: Error);
    fn send_reply(self: Box<Self>, durability: porthold_core::Result<Lsn>);
}

pub(super) struct TypedWork<T, Function> {
    function: Function,
    result: Option<std::thread::Result<Result<T>>>,
    sender: oneshot::Sender<Reply<T>>,
}

impl<T, Function> TypedWork<T, Function> {
    pub fn new(function: Function, sender: oneshot::Sender<Reply<T>>) -> Self {
        Self { function, result: None, sender }
    }
}

impl<T: Send, Function> Work for TypedWork<T, Function>
where
    Function: FnMut(&QueueConnection) -> rusqlite::Result<T> + Send,
{
    fn run_function(&mut self, connection: &QueueConnection) -> bool {
        let result = catch_unwind(AssertUnwindSafe(|| Ok((self.function)(connection)?)));
        matches!(self.result.insert(result), Ok(Ok(_)))
    }

    fn set_error(&mut self, error: Error) {
        self.result = Some(Ok(Err(error)));
    }

    fn send_reply(self: Box<Self>, durability: porthold_core::Result<Lsn>) {
        let reply = match durability {
            Ok(token) => (self.result.expect("a job in a group has run"))
                .map(|result| result.map(|value| Committed { value, token })),
            Err(error) => Ok(Err(error.into())),
        };
        // The caller may have dropped its future.
        let _ = self.sender.send(reply);
    }
}
