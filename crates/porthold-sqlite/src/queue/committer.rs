//! Sends groups of transactions to the log in order, and replies when each is durable.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use porthold_core::{Error, Lsn};
use porthold_embed::CommitChain;
use tokio::sync::mpsc::Receiver;
use tokio::sync::oneshot;

use super::job::Job;
use super::writer::Message;
use crate::difference::{encode_blocks, encode_version};
use crate::store::{Store, create_commit_deadline};
use crate::view::View;
use crate::write_set::WriteSet;

/// Transactions that share one commit.
pub(super) struct Group {
    /// The file without `changes`.
    pub base: View,
    pub changes: Arc<WriteSet>,
    /// The longest timeout of the transactions.
    pub timeout: Duration,
    pub jobs: Vec<Job>,
    /// Present if the writer thread is blocked until the group has an outcome.
    pub waiter: Option<Waiter>,
}

type Waiter = oneshot::Sender<Result<Lsn, Error>>;

/// The jobs of a group, and its outcome.
pub(super) struct Replies(pub Vec<Job>, pub Result<Lsn, Error>);

impl Replies {
    pub fn send_all(self) {
        self.0.into_iter().for_each(|job| job.send_reply(self.1.clone()));
    }
}

/// What the writer thread has not yet learned from the committer.
#[derive(Default)]
pub(super) struct Progress {
    /// The number of groups that have become durable, and the LSN of the last.
    pub durable: Option<(usize, Lsn)>,
    /// The first failure. No group counts as durable after it.
    pub failure: Option<Error>,
    /// The replies of groups that were the last in flight. The writer sends them, after it has
    /// released the lock if it is idle: their clients may write on another connection next.
    pub last_replies: Vec<Replies>,
}

pub(super) struct Committer {
    pub store: Arc<Store>,
    pub chain: CommitChain,
    /// The LSN of the version that the next group builds on.
    pub base_lsn: Lsn,
    pub progress: Arc<Mutex<Progress>>,
    pub writer: mpsc::Sender<Message>,
}

impl Committer {
    /// Returns once `groups` is closed and every group has an outcome.
    pub async fn commit_groups(mut self, mut groups: Receiver<Group>) {
        let mut pending_groups = FuturesOrdered::new();
        loop {
            tokio::select! {
                biased;
                Some(Group { base, changes, timeout, jobs, waiter }) = groups.recv() => {
                    // A group with no changes commits too: that proves its reads were current.
                    let is_unchanged = changes.is_unchanged(base.file_size);
                    let encode = if is_unchanged { encode_blocks } else { encode_version };
                    let transaction = encode(&self.store, &base, self.base_lsn, &changes);
                    let deadline = create_commit_deadline(timeout, changes.blocks.len());
                    match self.chain.submit(transaction, deadline).await {
                        Ok(pending) => {
                            self.base_lsn = pending.get_lsn().expect("the chain accepted it");
                            pending_groups.push_back(async { (jobs, waiter, pending.wait().await) });
                        }
                        Err(error) => {
                            self.finish_group(jobs, waiter, Err(error), pending_groups.is_empty());
                        }
                    }
                }
                Some((jobs, waiter, result)) = pending_groups.next() => {
                    self.finish_group(jobs, waiter, result, pending_groups.is_empty());
                }
                else => return,
            }
        }
    }

    fn finish_group(
        &self,
        jobs: Vec<Job>,
        waiter: Option<Waiter>,
        mut result: Result<Lsn, Error>,
        is_last: bool,
    ) {
        let mut progress = self.progress.lock();
        match (&mut result, &progress.failure) {
            (Ok(lsn), None) => {
                progress.durable = Some((progress.durable.unwrap_or_default().0 + 1, *lsn));
            }
            (Err(error), None) => progress.failure = Some(error.clone()),
            // The chain refuses every commit after its first error, whose cause is more useful.
            (Err(error @ Error::Invalid(_)), Some(cause)) => {
                *error = describe_dependent_failure(cause);
            }
            (_, Some(_)) => {}
        }
        if let Some(waiter) = waiter {
            let _ = waiter.send(result.clone());
        }
        let mut replies = Some(Replies(jobs, result));
        progress.last_replies.extend(replies.take_if(|_| is_last));
        drop(progress);
        // The writer outlives this task, unless it has panicked.
        let _ = self.writer.send(Message::CheckProgress);
        replies.into_iter().for_each(Replies::send_all);
    }
}

/// Returns the error of a transaction that was never sent, because an earlier commit failed.
pub(super) fn describe_dependent_failure(cause: &Error) -> Error {
    match cause {
        Error::ReadOnly { .. } | Error::Overloaded { .. } => cause.clone(),
        _ => Error::Unavailable(format!("an earlier commit of the queue failed: {cause}")),
    }
}
