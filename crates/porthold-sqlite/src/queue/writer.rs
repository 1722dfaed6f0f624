//! The thread that runs queued transactions in SQLite.

use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use porthold_core::{Deadline, Error, PageId};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::oneshot;

use super::Counters;
use super::committer::{Committer, Group, Progress, Replies, describe_dependent_failure};
use super::fetcher::spawn_fetcher;
use super::job::Job;
use crate::error::VfsError;
use crate::ffi::QueueConnection;
use crate::session::{CommitHook, Pipeline, Session};
use crate::store::Store;
use crate::write_lock::WriteGuard;
use crate::write_set::WriteSet;

/// A group is sent when no job is waiting, or at this size, which takes about 1 ms to run.
const GROUP_JOB_COUNT: usize = 64;
/// Each group in flight is one more lookup for a read. Beyond this, the open group grows instead.
const MAX_GROUPS_IN_FLIGHT: usize = 8;
/// After this many misses, a transaction runs with blocking fetches: restarts cost quadratic time,
/// and would never end for one that reads more than the cache holds.
const MAX_RESTART_COUNT: u32 = 64;

pub(super) enum Message {
    Run(Job),
    CheckProgress,
    Stop,
}

struct Writer<'a> {
    connection: &'a QueueConnection,
    store: &'a Arc<Store>,
    counters: &'a Counters,
    sender: mpsc::Sender<Message>,
    misses: UnboundedSender<(Job, PageId)>,
}

/// One hold of the write lock. It lasts while any group is in flight.
struct LockHold {
    guard: WriteGuard,
    groups: tokio::sync::mpsc::Sender<Group>,
    committer: tokio::task::JoinHandle<()>,
    progress: Arc<Mutex<Progress>>,
    in_flight_count: usize,
    /// The jobs of the open group.
    jobs: Vec<Job>,
    replies: Vec<Replies>,
}

pub(super) fn run_writer(
    connection: &QueueConnection,
    store: &Arc<Store>,
    counters: &Counters,
    (sender, receiver): (mpsc::Sender<Message>, mpsc::Receiver<Message>),
) {
    let misses = spawn_fetcher(store, sender.clone());
    let writer = Writer { connection, store, counters, sender, misses };
    loop {
        match receiver.recv().expect("the writer holds a sender") {
            Message::Run(job) => match writer.acquire_lock(job.deadline) {
                Ok(mut hold) => {
                    writer.run_job(&mut hold, job);
                    let is_stopped = writer.serve_messages(&mut hold, &receiver);
                    writer.release_lock(hold);
                    if is_stopped {
                        return;
                    }
                }
                Err(error) => job.send_reply(Err(error)),
            },
            Message::CheckProgress => {}
            Message::Stop => return,
        }
    }
}

impl Writer<'_> {
    fn acquire_lock(&self, deadline: Deadline) -> Result<LockHold, Error> {
        // SQLite validates its page cache only as it takes a shared lock.
        if self.connection.with_session(|session| session.get_snapshot_lsn()).is_some() {
            return Err(Error::Invalid(
                "a statement of the queue's connection is not reset".into(),
            ));
        }
        let guard = self.store.acquire_write_lock(deadline, || Ok::<_, Error>(()))?;
        let timeout = deadline.saturating_duration_since(Deadline::now());
        let (chain, version) = self.store.begin_chain(timeout)?;
        let progress = Arc::<Mutex<Progress>>::default();
        let committer = Committer {
            store: self.store.clone(),
            chain,
            base_lsn: version.view.lsn,
            progress: progress.clone(),
            writer: self.sender.clone(),
        };
        self.connection.with_session(|session| {
            let group = WriteSet::new(version.view.file_size);
            session.set_version(version);
            session.pipeline = Some(Pipeline {
                group,
                may_commit: false,
                may_fetch: false,
                has_discarded_changes: false,
                failure: None,
                writes_other_database: false,
                commit_hook: None,
                hook_outcome: None,
            });
        });
        // One more for the group that `release_lock` or a commit hook sends and waits for.
        let (groups, receiver) = tokio::sync::mpsc::channel(MAX_GROUPS_IN_FLIGHT + 1);
        let committer = self.store.runtime().spawn(committer.commit_groups(receiver));
        Ok(LockHold {
            guard,
            groups,
            committer,
            progress,
            in_flight_count: 0,
            jobs: Vec::new(),
            replies: Vec::new(),
        })
    }

    /// Returns when the lock should be released, and says whether the queue has stopped.
    fn serve_messages(&self, hold: &mut LockHold, receiver: &mpsc::Receiver<Message>) -> bool {
        loop {
            let message =
                receiver.try_iter().find(|message| !matches!(message, Message::CheckProgress));
            if self.retire_groups(hold).is_err() {
                // The message belongs to the next hold of the lock.
                message.into_iter().for_each(|message| self.send_message(message));
                return false;
            }
            let is_due = message.is_none() || hold.jobs.len() >= GROUP_JOB_COUNT;
            let earlier_group_count = hold.in_flight_count;
            if is_due && !hold.jobs.is_empty() && earlier_group_count < MAX_GROUPS_IN_FLIGHT {
                self.send_group(hold);
            }
            if message.is_none() && hold.in_flight_count == 0 {
                return false;
            }
            hold.replies.drain(..).for_each(Replies::send_all);
            match message.unwrap_or_else(|| receiver.recv().expect("the writer holds a sender")) {
                Message::Run(job) => self.run_job(hold, job),
                Message::CheckProgress => {}
                Message::Stop => return true,
            }
            if hold.in_flight_count > earlier_group_count && hold.guard.has_waiters() {
                return false;
            }
        }
    }

    /// Moves the view's snapshot over the groups that have become durable.
    fn retire_groups(&self, hold: &mut LockHold) -> Result<(), Error> {
        let mut progress = hold.progress.lock();
        hold.replies.append(&mut progress.last_replies);
        if let Some((count, lsn)) = progress.durable.take() {
            hold.in_flight_count -= count;
            // Not the visible LSN, which after a failover covers another primary's commits.
            self.connection.with_session(|session| {
                let view = session.view_mut();
                view.lsn = lsn;
                view.layers.drain(..count);
            });
        }
        progress.failure.clone().map_or(Ok(()), Err)
    }

    fn send_group(&self, hold: &mut LockHold) {
        let jobs = std::mem::replace(&mut hold.jobs, Vec::with_capacity(GROUP_JOB_COUNT));
        let timeout = jobs.iter().map(|job| job.timeout).max().expect("a group has a job");
        let group = self.connection.with_session(|session| seal_group(session, timeout));
        self.count_group(hold);
        submit_group(&hold.groups, Group { jobs, ..group });
    }

    fn count_group(&self, hold: &mut LockHold) {
        hold.in_flight_count += 1;
        self.counters.groups.fetch_add(1, Ordering::Relaxed);
    }

    /// Waits for every group, so that the next holder of the lock starts from a durable state.
    fn release_lock(&self, mut hold: LockHold) {
        match self.retire_groups(&mut hold) {
            Ok(()) if hold.jobs.is_empty() => {}
            Ok(()) => self.send_group(&mut hold),
            Err(cause) => {
                let error = describe_dependent_failure(&cause);
                hold.jobs.drain(..).for_each(|job| job.send_reply(Err(error.clone())));
            }
        }
        if hold.in_flight_count > 0 {
            hold.replies.drain(..).for_each(Replies::send_all);
        }
        drop(hold.groups);
        self.store.block_on(hold.committer).expect("the committer does not panic");
        self.connection.with_session(|session| {
            session.pipeline = None;
            session.forget_version();
        });
        drop(hold.guard);
        if hold.progress.lock().failure.is_some() {
            // SQLite validates its cached schema by a counter, which a lost commit may have used.
            let result = self.connection.reload_schema();
            result.expect("the queue cannot continue unless its connection allows the pragma");
        }
        hold.replies.append(&mut hold.progress.lock().last_replies);
        hold.replies.into_iter().for_each(Replies::send_all);
    }

    fn run_job(&self, hold: &mut LockHold, mut job: Job) {
        if Deadline::now() >= job.deadline {
            return job.send_reply(Err(self.store.create_timeout_error("writer-queue")));
        }
        let may_fetch = job.restart_count >= MAX_RESTART_COUNT;
        if may_fetch {
            self.counters.blocking_runs.fetch_add(1, Ordering::Relaxed);
        }
        let timeout = job.timeout;
        self.connection.with_session(|session| {
            session.options.timeout = timeout;
            let pipeline = session.pipeline_mut();
            (pipeline.may_fetch, pipeline.has_discarded_changes) = (may_fetch, false);
        });
        let result = self.run_transaction(hold, &mut job);
        let has_ended = self.connection.roll_back_transaction();
        assert!(has_ended, "the queue cannot continue: SQLite has no memory to roll back");
        let (failure, hook_outcome) = self.with_pipeline(|pipeline| {
            (pipeline.may_commit, pipeline.writes_other_database) = (false, false);
            pipeline.commit_hook = None;
            (pipeline.failure.take(), pipeline.hook_outcome.take())
        });
        match (failure, result) {
            (Some(VfsError::Miss(page)), _) if hook_outcome.is_none() => {
                return self.restart_job(job, page);
            }
            (Some(failure), _) => job.work.set_error(failure.into()),
            (None, Err(error)) => job.work.set_error(error),
            (None, Ok(())) => {}
        }
        hold.jobs.push(job);
        if let Some(outcome) = hook_outcome {
            self.count_group(hold);
            hold.replies.push(Replies(std::mem::take(&mut hold.jobs), outcome));
        }
    }

    fn run_transaction(&self, hold: &LockHold, job: &mut Job) -> crate::Result<()> {
        self.connection.validate_schema()?;
        self.connection.execute_script(c"BEGIN", &[])?;
        let has_succeeded = job.work.run_function(self.connection);
        // The function may have ignored the error of a failed read.
        let (may_commit, writes_other_database) = self.with_pipeline(|pipeline| {
            if has_succeeded && pipeline.has_discarded_changes {
                let text = "a queued transaction must not continue after a rollback";
                pipeline.failure.get_or_insert(VfsError::Refused(text.into()));
            }
            pipeline.may_commit = has_succeeded && pipeline.failure.is_none();
            (pipeline.may_commit, pipeline.writes_other_database)
        });
        if !may_commit {
            return Ok(());
        }
        // No other database can roll back after `COMMIT`, so the group must be durable first.
        if writes_other_database {
            // A WAL file commits before the hook runs, and an unchanged `main` gets no earlier call.
            if self.connection.with_session(|session| session.is_writing()) {
                self.connection.check_other_databases()?;
            }
            let hook = create_commit_hook(hold, job.timeout);
            self.connection.with_session(|session| {
                session.pipeline_mut().commit_hook = Some(hook);
                // SQLite does not tell a file that it has only read of the commit.
                if session.is_writing() { Ok(()) } else { session.run_commit_hook() }
            })?;
        }
        self.connection.commit_transaction()
    }

    /// Has `job` queued again once `page` is cached. The queue goes on meanwhile.
    fn restart_job(&self, mut job: Job, page: PageId) {
        job.restart_count += 1;
        self.counters.restarts.fetch_add(1, Ordering::Relaxed);
        assert!(self.misses.send((job, page)).is_ok(), "the fetcher outlives the writer");
    }

    fn with_pipeline<T>(&self, access: impl FnOnce(&mut Pipeline) -> T + Send) -> T {
        self.connection.with_session(|session| access(session.pipeline_mut()))
    }

    fn send_message(&self, message: Message) {
        self.sender.send(message).expect("the writer holds the receiver");
    }
}

/// Makes the open group a layer of the view, and returns it without its jobs.
fn seal_group(session: &mut Session<'_>, timeout: Duration) -> Group {
    let group = &mut session.pipeline_mut().group;
    let mut next_group = WriteSet::new(group.file_size);
    next_group.blocks.reserve(group.blocks.len().min(4 * GROUP_JOB_COUNT));
    let changes = Arc::new(std::mem::replace(group, next_group));
    let view = session.view_mut();
    let base = view.clone();
    view.file_size = changes.file_size;
    view.layers.push_back(changes.clone());
    Group { base, changes, timeout, jobs: Vec::new(), waiter: None }
}

fn submit_group(groups: &tokio::sync::mpsc::Sender<Group>, group: Group) {
    assert!(groups.try_send(group).is_ok(), "the committer has room for every group");
}

/// Returns a hook that sends the open group and waits for its outcome. The jobs stay in `hold`.
fn create_commit_hook(hold: &LockHold, timeout: Duration) -> CommitHook {
    let timeout = hold.jobs.iter().map(|job| job.timeout).fold(timeout, Duration::max);
    let groups = hold.groups.clone();
    Box::new(move |session| {
        let (sender, outcome) = oneshot::channel();
        submit_group(&groups, Group { waiter: Some(sender), ..seal_group(session, timeout) });
        let outcome = session.store.block_on(outcome);
        outcome.unwrap_or_else(|_| Err(Error::Unknown("the committer has stopped".into())))
    })
}
