//! The thread that runs queued transactions in SQLite.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::Duration;

use porthold_core::{CommitTicket, Deadline, Error, Lsn, PageId};
use tokio::sync::mpsc::UnboundedSender;

use super::Counters;
use super::fetcher::spawn_fetcher;
use super::job::{Job, Replies};
use crate::error::VfsError;
use crate::ffi::QueueConnection;
use crate::session::{LockState, Pipeline};
use crate::store::{POLL_INTERVAL, Store};
use crate::write_set::WriteSet;

/// A group is sent when no job is waiting, or at this size, which takes about 1 ms to run.
const GROUP_JOB_COUNT: usize = 64;
/// Beyond this, jobs wait, and so form larger groups.
const MAX_GROUPS_IN_FLIGHT: usize = 16;
/// While it waits for a commit, the writer looks for jobs this often, and the other way round.
const IDLE_POLL_INTERVAL: Duration = Duration::from_micros(100);
/// After this many misses, a transaction runs with blocking fetches: restarts cost quadratic time,
/// and would never end for one that reads more than the cache holds.
const MAX_RESTART_COUNT: u32 = 64;

pub(super) enum Message {
    Run(Job),
    Stop,
}

pub(super) struct Writer<'a> {
    connection: &'a QueueConnection,
    store: &'a Store,
    counters: &'a Counters,
    messages: mpsc::Receiver<Message>,
    /// `None` if transactions fetch under the lock.
    misses: Option<UnboundedSender<(Job, PageId)>>,
    /// Waking a caller takes as long as a tenth of its transaction, so another thread does it.
    replies: mpsc::Sender<Replies>,
    /// Oldest first.
    groups_in_flight: VecDeque<(CommitTicket, Vec<Job>)>,
    is_stopped: bool,
}

impl<'a> Writer<'a> {
    pub fn new(
        connection: &'a QueueConnection,
        store: &'a Store,
        counters: &'a Counters,
        (sender, messages): (mpsc::Sender<Message>, mpsc::Receiver<Message>),
        replies: mpsc::Sender<Replies>,
    ) -> Self {
        Self {
            connection,
            store,
            counters,
            messages,
            misses: (!store.is_attached()).then(|| spawn_fetcher(store, sender)),
            replies,
            groups_in_flight: VecDeque::new(),
            is_stopped: false,
        }
    }

    /// Returns once the queue has stopped. Only a job whose caller has left can be unfinished then.
    pub fn serve_jobs(mut self) {
        while !self.is_stopped {
            if let Some(job) = self.wait_for_job() {
                match self.acquire_lock(&job) {
                    Ok(()) => self.run_group(job),
                    Err(error) => self.send_replies(vec![job], Err(error)),
                }
            }
        }
    }

    /// Returns the next job, or `None` after a while.
    fn wait_for_job(&mut self) -> Option<Job> {
        self.retire_groups(Duration::ZERO);
        if self.groups_in_flight.is_empty() {
            let message = self.messages.recv().unwrap_or(Message::Stop);
            return self.accept_message(message);
        }
        let has_capacity = self.groups_in_flight.len() < MAX_GROUPS_IN_FLIGHT;
        let job = has_capacity.then(|| self.try_take_job()).flatten();
        if job.is_none() {
            self.retire_groups(IDLE_POLL_INTERVAL);
        }
        job
    }

    fn try_take_job(&mut self) -> Option<Job> {
        self.accept_message(self.messages.try_recv().ok()?)
    }

    fn accept_message(&mut self, message: Message) -> Option<Job> {
        match message {
            Message::Run(job) => return Some(job),
            Message::Stop => self.is_stopped = true,
        }
        None
    }

    /// Replies for the groups that have an outcome, and waits up to `timeout` for the oldest.
    fn retire_groups(&mut self, mut timeout: Duration) {
        while let Some(&(ticket, _)) = self.groups_in_flight.front()
            && let Some(outcome) =
                self.connection.with_session(|session| session.poll_commit(ticket, timeout))
        {
            let (_, jobs) = self.groups_in_flight.pop_front().expect("it was read above");
            self.send_replies(jobs, outcome);
            timeout = Duration::ZERO;
        }
    }

    fn send_replies(&self, jobs: Vec<Job>, outcome: Result<Lsn, Error>) {
        self.replies.send(Replies(jobs, outcome)).expect("the replier outlives the writer");
    }

    fn acquire_lock(&mut self, job: &Job) -> Result<(), Error> {
        // SQLite validates its page cache only as it takes a shared lock.
        if self.connection.with_session(|session| session.get_snapshot_lsn()).is_some() {
            let text = "a statement of the queue's connection is not reset";
            return Err(Error::Invalid(text.into()));
        }
        self.set_timeout(job.timeout);
        let mut outage = None;
        while Deadline::now() < job.deadline {
            let is_idle = self.groups_in_flight.is_empty();
            let timeout = if is_idle { POLL_INTERVAL } else { IDLE_POLL_INTERVAL };
            outage = match self.connection.with_session(|session| session.poll_lock(timeout)) {
                Ok(LockState::Held) => return Ok(()),
                Ok(LockState::Queued) => None,
                Ok(LockState::Unreachable(error)) => Some(error),
                Err(VfsError::Cluster(error)) => return Err(error),
                Err(error) => return Err(Error::Invalid(error.to_string())),
            };
            self.retire_groups(Duration::ZERO);
        }
        self.connection.with_session(|session| session.release_lock());
        Err(outage.unwrap_or_else(|| self.store.create_timeout_error("write-lock")))
    }

    /// Runs `first_job` and those that wait behind it, and commits them together. Releases the lock.
    fn run_group(&mut self, first_job: Job) {
        self.connection.with_session(|session| {
            let group = WriteSet::new(session.get_file_size());
            session.pipeline = Some(Pipeline { group, ..Pipeline::default() });
            session.is_lock_reserved = true;
            session.may_read_pending_rows = true;
        });
        let mut jobs = Vec::with_capacity(GROUP_JOB_COUNT);
        self.connection.begin_hold();
        let mut next_job = Some(first_job);
        let mut run_count = 0;
        while let Some(job) = next_job.take() {
            jobs.extend(self.run_job(job));
            self.retire_groups(Duration::ZERO);
            run_count += 1;
            let holds_lock = self.connection.with_session(|session| session.holds_lock());
            if holds_lock && jobs.len() < GROUP_JOB_COUNT && run_count < 4 * GROUP_JOB_COUNT {
                next_job = self.try_take_job();
            }
        }
        if !jobs.is_empty() {
            self.commit_group(jobs);
        }
        self.connection.with_session(|session| {
            session.end_reservation();
            session.pipeline = None;
            session.forget_version();
        });
    }

    fn commit_group(&mut self, jobs: Vec<Job>) {
        self.counters.groups.fetch_add(1, Ordering::Relaxed);
        if let Some(outcome) = self.with_pipeline(|pipeline| pipeline.outcome.take()) {
            return self.send_replies(jobs, outcome);
        }
        self.set_timeout(jobs.iter().map(|job| job.timeout).max().expect("a group has a job"));
        match self.connection.with_session(|session| session.submit_group()) {
            Ok(ticket) => self.groups_in_flight.push_back((ticket, jobs)),
            Err(error) => self.send_replies(jobs, Err(error)),
        }
    }

    /// Returns `job` if its result depends on the group.
    fn run_job(&self, mut job: Job) -> Option<Job> {
        if Deadline::now() >= job.deadline {
            self.send_replies(vec![job], Err(self.store.create_timeout_error("writer-queue")));
            return None;
        }
        let is_blocking = job.restart_count >= MAX_RESTART_COUNT;
        if is_blocking {
            self.counters.blocking_runs.fetch_add(1, Ordering::Relaxed);
        }
        self.set_timeout(job.timeout);
        let may_fetch = is_blocking || self.misses.is_none();
        self.with_pipeline(|pipeline| {
            pipeline.may_fetch = may_fetch;
            pipeline.has_discarded_changes = false;
        });
        let result = self.run_transaction(&mut job);
        let has_ended = self.connection.roll_back_transaction();
        assert!(has_ended, "the queue cannot continue: SQLite has no memory to roll back");
        let (failure, is_committed) = self.with_pipeline(|pipeline| {
            pipeline.may_commit = false;
            pipeline.writes_other_database = false;
            (pipeline.failure.take(), pipeline.outcome.is_some())
        });
        match (failure, result) {
            (Some(VfsError::Miss(page)), _) if !is_committed => {
                self.restart_job(job, page);
                return None;
            }
            (Some(failure), _) => job.work.set_error(failure.into()),
            (None, Err(error)) => job.work.set_error(error),
            (None, Ok(())) => {}
        }
        Some(job)
    }

    fn run_transaction(&self, job: &mut Job) -> crate::Result<()> {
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
        if writes_other_database {
            if self.connection.with_session(|session| session.is_writing()) {
                // A WAL file commits before `main` does, and an unchanged `main` gets no earlier call.
                self.connection.check_other_databases()?;
            } else {
                // SQLite does not tell a file that it has only read of the commit.
                self.connection.with_session(|session| session.commit_group())?;
            }
        }
        self.connection.commit_transaction()
    }

    /// Has `job` queued again once `page` is cached. The queue goes on meanwhile.
    fn restart_job(&self, mut job: Job, page: PageId) {
        job.restart_count += 1;
        self.counters.restarts.fetch_add(1, Ordering::Relaxed);
        let misses = self.misses.as_ref().expect("a job that may fetch has no miss");
        assert!(misses.send((job, page)).is_ok(), "the fetcher outlives the writer");
    }

    fn set_timeout(&self, timeout: Duration) {
        self.connection.with_session(|session| session.options.timeout = timeout);
    }

    fn with_pipeline<T>(&self, access: impl FnOnce(&mut Pipeline) -> T + Send) -> T {
        self.connection.with_session(|session| access(session.pipeline_mut()))
    }
}
